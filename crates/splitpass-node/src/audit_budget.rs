//! Limits the audit lines that a peer can cause by repeating a request.

use std::time::Duration;

use parking_lot::Mutex;

/// The lines that are admitted at once.
const BURST_LINE_COUNT: u32 = 4096;
/// The time between two lines after those.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// The budget of one kind of line (the generic cell rate algorithm).
#[derive(Default)]
pub(crate) struct AuditBudget(Mutex<State>);

#[derive(Default)]
struct State {
    /// The monotonic time at which the whole burst is available again.
    refill_time: Duration,
    omitted_count: u64,
}

impl AuditBudget {
    /// Returns `None` if the line must be omitted, and otherwise the number omitted since the last one.
    pub(crate) fn admit_line(&self, now: Duration) -> Option<u64> {
        let mut state = self.0.lock();
        let refill_time = state.refill_time.max(now) + LINE_INTERVAL;
        if refill_time > now + BURST_LINE_COUNT * LINE_INTERVAL {
            state.omitted_count += 1;
            return None;
        }
        state.refill_time = refill_time;
        Some(std::mem::take(&mut state.omitted_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_beyond_the_burst_are_counted_in_one_line_per_interval() {
        let budget = AuditBudget::default();
        let admit_lines =
            |now| (0..5000).filter_map(|_| budget.admit_line(now)).collect::<Vec<_>>();
        assert_eq!(admit_lines(Duration::ZERO), [0; 4096]);
        assert_eq!(admit_lines(LINE_INTERVAL), [5000 - 4096]);
    }
}
