//! Backpressure on the starts that a node forwards to a sibling.
//!
//! A sibling's admission does not see them. Without a bound, a slow previous owner would queue them
//! ahead of the heartbeats and requests that its successor needs to relieve it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::{AccountId, NodeId};

/// A start that has waited longer for a sibling is late.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// While starts of this many accounts are late, further ones are refused. Those of a busy account wait
/// for each other, which shows no backlog.
const MAX_LATE_ACCOUNT_COUNT: usize = 8;
/// The same for the starts of any accounts.
const MAX_LATE_START_COUNT: usize = 512;

/// The target, the monotonic time and a sequence number.
type Key = (NodeId, Duration, u64);

/// The forwarded starts that await their responses.
#[derive(Default)]
pub(crate) struct ForwardedStarts(Mutex<(BTreeMap<Key, AccountId>, u64)>);

/// Counts one start until it is dropped.
pub(super) struct ForwardingPermit<'a>(&'a ForwardedStarts, Key);

impl ForwardedStarts {
    /// Returns `None` if `target` has a backlog.
    pub(super) fn acquire_permit(
        &self,
        target: NodeId,
        account: AccountId,
        now: Duration,
    ) -> Option<ForwardingPermit<'_>> {
        let (starts, sequence_number) = &mut *self.0.lock();
        let late_end = (target, now.saturating_sub(MAX_DELAY), 0);
        let mut late_accounts = BTreeSet::new();
        for (count, (_, account)) in (1..).zip(starts.range((target, Duration::ZERO, 0)..late_end))
        {
            late_accounts.insert(account);
            if late_accounts.len() == MAX_LATE_ACCOUNT_COUNT || count == MAX_LATE_START_COUNT {
                return None;
            }
        }
        *sequence_number += 1;
        let key = (target, now, *sequence_number);
        starts.insert(key, account);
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
    fn starts_are_refused_only_while_several_accounts_are_late_at_their_target() {
        let (starts, late_time) = (ForwardedStarts::default(), 2 * MAX_DELAY);
        let acquire = |target, account: usize, now| {
            starts.acquire_permit(NodeId(target), AccountId([account as u8; 32]), now)
        };
        let accounts = [0; 100].into_iter().chain(1..MAX_LATE_ACCOUNT_COUNT);
        let mut permits = Vec::from_iter(accounts.map(|it| acquire(1, it, Duration::ZERO)));
        assert!(acquire(1, 0, MAX_DELAY).is_some() && acquire(2, 0, late_time).is_some());
        assert!(acquire(1, 0, late_time).is_none());
        permits.pop();
        assert!(acquire(1, 0, late_time).is_some());
    }
}
