//! The times of recent writes, by which a login recognizes a start that a write has overtaken.
//! The table is advisory.

use std::time::Duration;

use splitpass_protocol::{AccountId, AttemptId, Timestamp};

use super::{AcceptorState, Record};
use crate::TableScale;
use crate::expiring_map::ExpiringMap;
use crate::pacer::Pacer;

/// The most writes, at about 115 bytes each. The oldest is evicted.
const MAX_WRITE_COUNT: usize = 1 << 17;
/// Longer than a start from before the write stays fresh.
const LIFETIME: Duration = Duration::from_secs(60);

/// Each recent write that replaced a version, by account and new version.
pub(crate) struct WriteTimes(ExpiringMap<(AccountId, u64), Write>);

struct Write {
    ballot_time: Timestamp,
    /// Of a login that was authorized to replace the previous version, if this node knows one.
    attempt: Option<AttemptId>,
}

impl WriteTimes {
    pub(super) fn new(scale: TableScale) -> Self {
        Self(ExpiringMap::new(scale.scale_capacity(MAX_WRITE_COUNT)))
    }

    /// Records the adoption of `record` at the monotonic time `now`. `state` is the account's last instance.
    pub(super) fn insert(&self, record: &Record, state: Option<&AcceptorState>, now: Duration) {
        let key = (record.account, record.state.version);
        if let Some(certificate) = record.write_certificate.filter(|_| key.1 > 1) {
            let state = state.filter(|state| state.get_instance().version == key.1);
            let attempt = state.and_then(|state| state.authorization.statement.attempt);
            let write = Write { ballot_time: certificate.ballot.time, attempt };
            self.0.lock_shard(&key).insert(key, write, now);
        }
    }

    /// Returns whether `version` of `account` is known to have replaced another after the start of `attempt`.
    ///
    /// A fast client's `timestamp` hides that, and a deferred intent does not identify its write.
    pub(crate) fn is_written_after(
        &self,
        account: AccountId,
        version: u64,
        attempt: AttemptId,
        timestamp: Timestamp,
    ) -> bool {
        let key = (account, version);
        (self.0.lock_shard(&key).get(&key))
            .is_some_and(|write| write.ballot_time > timestamp || write.attempt == Some(attempt))
    }

    pub(crate) async fn remove_expired(&self, now: Duration, pacer: &mut Pacer<'_>) {
        self.0.remove_older_than(now.saturating_sub(LIFETIME), pacer).await;
    }
}
