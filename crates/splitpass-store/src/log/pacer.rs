//! Limits the rate of group commits. See `journal/node-cpu.md`.

use std::time::{Duration, Instant};

/// The commits that may follow one another without a delay after a quiet period. A password change
/// needs several in sequence.
const BURST_COUNT: u32 = 8;

/// A token bucket that gains one commit per interval.
pub(super) struct CommitPacer {
    interval: Duration,
    /// When the bucket is full again.
    refill_time: Instant,
}

impl CommitPacer {
    pub(super) fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, refill_time: now }
    }

    /// Records a commit that lasted from `start_time` until `now`. Returns the delay until the next.
    pub(super) fn record_commit(&mut self, start_time: Instant, now: Instant) -> Duration {
        self.refill_time = self.refill_time.max(start_time) + self.interval;
        (self.refill_time - now).saturating_sub(self.interval * (BURST_COUNT - 1))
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
                let delay = pacer.record_commit(now, now);
                now += delay;
                delay.as_millis()
            });
            assert_eq!(delays_ms, [0, 0, 0, 0, 0, 0, 0, 3, 3, 3]);
            now += Duration::from_secs(1);
        }
    }
}
