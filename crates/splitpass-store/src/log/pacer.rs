//! Limits the rate of group commits. See `journal/node-cpu.md` and `journal/commit-cadence.md`.

use std::time::{Duration, Instant};

/// The commits that may follow one another without a delay after a quiet period. A password change
/// needs several in sequence.
const BURST_COUNT: u32 = 8;

/// While requests wait for a worker, the interval is this many times as long. A commit costs as much
/// CPU time as three logins.
const BACKLOG_FACTOR: u32 = 4;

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

    /// Records a commit that began at `start_time`. Returns the earliest time for the next.
    pub(super) fn record_commit(&mut self, start_time: Instant, is_backlogged: bool) -> Instant {
        let token_count = if is_backlogged { BACKLOG_FACTOR } else { 1 };
        self.refill_time = self.refill_time.max(start_time) + self.interval * token_count;
        self.refill_time.checked_sub(self.interval * (BURST_COUNT - 1)).unwrap_or(start_time)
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
                let delay = pacer.record_commit(now, false).saturating_duration_since(now);
                now += delay;
                delay.as_millis()
            });
            assert_eq!(delays_ms, [0, 0, 0, 0, 0, 0, 0, 3, 3, 3]);
            now += Duration::from_secs(1);
        }
        let times = [(); 3].map(|()| pacer.record_commit(now, true));
        assert_eq!(times[2] - times[1], Duration::from_millis(12));
    }
}
