//! Limits the rate of group commits. See `journal/node-cpu.md` and `journal/commit-cadence.md`.

use std::time::{Duration, Instant};

/// The commits that may follow one another without a delay after a quiet period. A password change
/// needs several in sequence.
const BURST_COUNT: u32 = 8;

/// While requests wait for a worker, the interval is this many times as long. A commit costs as much
/// CPU time as three logins.
const BACKLOG_FACTOR: u32 = 4;

/// The interval is twice the mean duration of a commit, up to this many times the configured one.
///
/// Slow commits show a busy disk, or a busy host, which is slow to run a thread that has slept. Each
/// interval wakes threads about fourteen times.
const MAX_STRETCH_FACTOR: u32 = 2;

/// The mean duration follows about this many commits.
const SMOOTHING_COUNT: u32 = 32;

/// When the next group commits begin under sustained load.
#[derive(Clone, Copy, Debug)]
pub struct CommitSchedule {
    /// The earliest time of the next.
    pub next_time: Instant,
    /// The time between two: [`crate::StoreOptions::commit_interval`], or up to twice that while
    /// commits are slow.
    pub interval: Duration,
}

/// A token bucket that gains one commit per interval.
pub(crate) struct CommitPacer {
    min_interval: Duration,
    mean_duration: Duration,
    /// When the bucket is full again.
    refill_time: Instant,
}

impl CommitPacer {
    pub(crate) fn new(min_interval: Duration, now: Instant) -> Self {
        Self { min_interval, mean_duration: Duration::ZERO, refill_time: now }
    }

    /// Records a commit that begins at `start_time`.
    pub(crate) fn record_commit(
        &mut self,
        start_time: Instant,
        is_backlogged: bool,
    ) -> CommitSchedule {
        let interval = (2 * self.mean_duration)
            .clamp(self.min_interval, MAX_STRETCH_FACTOR * self.min_interval);
        let cost = if is_backlogged { BACKLOG_FACTOR * self.min_interval } else { interval };
        self.refill_time = self.refill_time.max(start_time) + cost;
        let burst_duration = self.min_interval * (BURST_COUNT - 1);
        let next_time = self.refill_time.checked_sub(burst_duration).unwrap_or(start_time);
        CommitSchedule { next_time, interval }
    }

    /// Records how long a commit took. One stall counts no more than a slow commit.
    pub(crate) fn record_duration(&mut self, duration: Duration) {
        let duration = duration.min(BACKLOG_FACTOR * self.min_interval);
        self.mean_duration =
            (self.mean_duration * (SMOOTHING_COUNT - 1) + duration) / SMOOTHING_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permits_a_burst_after_each_quiet_period_and_then_one_commit_per_interval() {
        let mut now = Instant::now();
        let mut pacer = CommitPacer::new(Duration::from_millis(3), now);
        for _ in 0..2 {
            let delays_ms = [(); 10].map(|()| {
                let delay =
                    pacer.record_commit(now, false).next_time.saturating_duration_since(now);
                now += delay;
                delay.as_millis()
            });
            assert_eq!(delays_ms, [0, 0, 0, 0, 0, 0, 0, 3, 3, 3]);
            now += Duration::from_secs(1);
        }
        let times = [(); 3].map(|()| pacer.record_commit(now, true).next_time);
        assert_eq!(times[2] - times[1], Duration::from_millis(12));
    }

    #[test]
    fn slow_commits_stretch_the_interval_to_at_most_twice_its_length() {
        let now = Instant::now();
        let mut pacer = CommitPacer::new(Duration::from_millis(3), now);
        for (duration_us, expected_ms) in [(1000, 3), (2600, 5), (900_000, 6), (1000, 3)] {
            (0..300).for_each(|_| pacer.record_duration(Duration::from_micros(duration_us)));
            let [first, second] = [(); 2].map(|()| pacer.record_commit(now, false));
            assert_eq!(second.next_time - first.next_time, second.interval);
            assert_eq!(second.interval.as_millis(), expected_ms, "commits of {duration_us} us");
        }
    }
}
