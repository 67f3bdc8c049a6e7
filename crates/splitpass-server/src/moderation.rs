//! Makes a busy worker wake less often, as interrupt moderation does. See `journal/node-cpu.md`.

use std::time::{Duration, Instant};

/// The period over which a worker's utilization is measured.
const WINDOW: Duration = Duration::from_millis(100);
/// Below this utilization, a worker wakes for every event.
const MIN_UTILIZATION: f64 = 0.5;

/// Decides how long one worker ignores events after it has run out of tasks.
///
/// The events that arrive meanwhile share one wake-up and fill SIMD batches.
pub(crate) struct PollModerator {
    poll_interval: Duration,
    wake_time: Instant,
    window_start_time: Instant,
    busy_duration: Duration,
    is_busy: bool,
}

impl PollModerator {
    pub(crate) fn new(poll_interval: Duration, now: Instant) -> Self {
        Self {
            poll_interval,
            wake_time: now,
            window_start_time: now,
            busy_duration: Duration::ZERO,
            is_busy: false,
        }
    }

    pub(crate) fn record_wake(&mut self, now: Instant) {
        self.wake_time = now;
    }

    /// Records that the worker has no runnable task, and returns the delay before its next poll.
    pub(crate) fn record_idle(&mut self, now: Instant) -> Duration {
        let run_duration = now - self.wake_time;
        self.busy_duration += run_duration;
        let window_duration = now - self.window_start_time;
        if window_duration >= WINDOW {
            self.is_busy = self.busy_duration >= window_duration.mul_f64(MIN_UTILIZATION);
            (self.window_start_time, self.busy_duration) = (now, Duration::ZERO);
        }
        if self.is_busy { self.poll_interval.saturating_sub(run_duration) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLL_INTERVAL: Duration = Duration::from_millis(1);

    /// Runs for `run_us` once per `period_us`, `count` times. Returns the last delay.
    fn run_cycles(moderator: &mut PollModerator, run_us: u64, period_us: u64, count: u32) -> u128 {
        let mut delay = Duration::ZERO;
        for _ in 0..count {
            let wake_time = moderator.wake_time + Duration::from_micros(period_us);
            moderator.record_wake(wake_time);
            delay = moderator.record_idle(wake_time + Duration::from_micros(run_us));
        }
        delay.as_micros()
    }

    #[test]
    fn delays_only_a_busy_worker_and_only_until_the_interval_ends() {
        let moderator = &mut PollModerator::new(POLL_INTERVAL, Instant::now());
        assert_eq!(run_cycles(moderator, 400, 1000, 300), 0);
        assert_eq!(run_cycles(moderator, 600, 1000, 300), 400);
        assert_eq!(run_cycles(moderator, 1500, 2000, 1), 0);
    }

    #[test]
    fn does_not_delay_the_first_request_after_an_idle_period() {
        let moderator = &mut PollModerator::new(POLL_INTERVAL, Instant::now());
        assert_eq!(run_cycles(moderator, 900, 1000, 300), 100);
        assert_eq!(run_cycles(moderator, 100, 200_000, 1), 0);
    }
}
