//! The times of recent writes, by which a login recognizes a start that a write has overtaken.
//! The table is advisory.

use std::time::Duration;

use splitpass_protocol::{AccountId, Timestamp};

use super::Record;
use crate::TableScale;
use crate::expiring_map::ExpiringMap;
use crate::pacer::Pacer;

/// The most writes, at about 75 bytes each. The oldest is evicted.
const MAX_WRITE_COUNT: usize = 1 << 17;
/// Longer than a start from before the write stays fresh.
const LIFETIME: Duration = Duration::from_secs(60);

/// The ballot time of each recent write that replaced a version, by account and new version.
pub(crate) struct WriteTimes(ExpiringMap<(AccountId, u64), Timestamp>);

impl WriteTimes {
    pub(super) fn new(scale: TableScale) -> Self {
        Self(ExpiringMap::new(scale.scale_capacity(MAX_WRITE_COUNT)))
    }

    /// Records the adoption of `record` at the monotonic time `now`.
    pub(super) fn insert(&self, record: &Record, now: Duration) {
        let key = (record.account, record.state.version);
        if let Some(certificate) = record.write_certificate.filter(|_| key.1 > 1) {
            self.0.lock_shard(&key).insert(key, certificate.ballot.time, now);
        }
    }

    /// Returns whether `version` of `account` is known to have replaced another after `time`.
    pub(crate) fn is_written_after(
        &self,
        account: AccountId,
        version: u64,
        time: Timestamp,
    ) -> bool {
        let key = (account, version);
        self.0.lock_shard(&key).get(&key).is_some_and(|write_time| *write_time > time)
    }

    pub(crate) async fn remove_expired(&self, now: Duration, pacer: &mut Pacer<'_>) {
        self.0.remove_older_than(now.saturating_sub(LIFETIME), pacer).await;
    }
}
