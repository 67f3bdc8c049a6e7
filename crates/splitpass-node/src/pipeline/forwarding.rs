//! Backpressure on the starts that a node forwards to a sibling.
//!
//! A sibling's admission does not see them. Without a bound, a slow previous owner would queue them
//! ahead of the heartbeats and requests that its successor needs to relieve it.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::NodeId;

/// A start that has waited longer for a sibling is late.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// While this many are late, further ones are refused. A few may only wait for a busy account.
const MAX_LATE_COUNT: usize = 8;

/// The target, the monotonic time and a sequence number.
type Key = (NodeId, Duration, u64);

/// The forwarded starts that await their responses.
#[derive(Default)]
pub(crate) struct ForwardedStarts(Mutex<(BTreeSet<Key>, u64)>);

/// Counts one start until it is dropped.
pub(super) struct ForwardingPermit<'a>(&'a ForwardedStarts, Key);

impl ForwardedStarts {
    /// Returns `None` if `target` has a backlog.
    pub(super) fn acquire_permit(
        &self,
        target: NodeId,
        now: Duration,
    ) -> Option<ForwardingPermit<'_>> {
        let (keys, sequence_number) = &mut *self.0.lock();
        let late_end = (target, now.saturating_sub(MAX_DELAY), 0);
        if keys.range((target, Duration::ZERO, 0)..late_end).nth(MAX_LATE_COUNT - 1).is_some() {
            return None;
        }
        *sequence_number += 1;
        let key = (target, now, *sequence_number);
        keys.insert(key);
        Some(ForwardingPermit(self, key))
    }
}

impl Drop for ForwardingPermit<'_> {
    fn drop(&mut self) {
        self.0.0.lock().0.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_are_refused_only_while_several_are_late_at_their_target() {
        let (starts, late_time) = (ForwardedStarts::default(), 2 * MAX_DELAY);
        let acquire = |target, now| starts.acquire_permit(NodeId(target), now);
        let mut permits = Vec::from_iter((0..MAX_LATE_COUNT).map(|_| acquire(1, Duration::ZERO)));
        assert!(acquire(1, MAX_DELAY).is_some() && acquire(2, late_time).is_some());
        assert!(acquire(1, late_time).is_none());
        permits.pop();
        assert!(acquire(1, late_time).is_some());
    }
}
