//! Confirmed attempts that a silent peer may still count, stored for one attempt lifetime.
//!
//! A peer that is paused or killed holds only the attempts that were in progress when it fell
//! silent. A peer that is cut off from the other operators can also collect later ones, but its
//! clients still confirm nearly all of them, so those are kept only within a smaller budget.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use splitpass_protocol::AttemptId;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table, WriteBatch};

use super::attempts::{EntryKey, Limits};
use super::confirmation::ConfirmedAttempt;
use super::evaluations::CredentialId;
use super::{CONFIRMED_LIFETIME, MAINTENANCE_INTERVAL};
use crate::expiring_map::ExpiringMap;
use crate::pacer::{Pacer, TABLE_COST};
use crate::{Node, TableScale};

/// A peer that has answered no heartbeat for this long is silent.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(3);
/// Attempts confirmed within this time of a silent peer's last contact are always kept.
const LAST_CONTACT_MARGIN: Duration = Duration::from_secs(10);
/// The most attempts in the in-memory index, at about 90 bytes each. The oldest is evicted.
const MAX_RETAINED_COUNT: usize = 1 << 20;
/// Attempts outside every such margin are kept only while the index has fewer than this.
const MAX_OPTIONAL_COUNT: usize = 1 << 18;
/// The most attempts in one row.
const MAX_ROW_LENGTH: usize = 1024;
/// The number of rows read or deleted at one time.
const PAGE_LENGTH: usize = 16;

/// A row's key: big-endian milliseconds on the aging clock, then the row's first attempt.
type RowKey = [u8; 40];

/// A row's value: attempts, and the credential that each proved. The second list is absent before format
/// version 6.
type Row = (Vec<EntryKey>, Vec<Option<CredentialId>>);

/// The index of [`Table::Confirmations`]. Its insertion times are on the aging clock.
pub(super) struct Retention {
    versions: ExpiringMap<AttemptId, ConfirmedAttempt>,
    is_loaded: AtomicBool,
}

impl Retention {
    pub(super) fn new(scale: TableScale) -> Self {
        let versions = ExpiringMap::new(scale.scale_capacity(MAX_RETAINED_COUNT));
        Self { versions, is_loaded: AtomicBool::new(false) }
    }

    /// Fails while the index is incomplete, because a peer would take a missing attempt as final.
    pub(super) fn check_loaded(&self) -> Result<(), Refusal> {
        (self.is_loaded.load(Ordering::Acquire).then_some(()))
            .ok_or_else(|| Refusal::NotReady("loading stored confirmations".to_owned()))
    }

    /// Returns what `attempt` proved.
    pub(super) fn get_attempt(&self, attempt: &AttemptId) -> Option<ConfirmedAttempt> {
        self.versions.lock_shard(attempt).get(attempt).copied()
    }

    pub(super) fn count_attempts(&self) -> usize {
        self.versions.count_entries()
    }

    fn index_row(&self, (keys, credentials): &Row, stamp: Duration) {
        for (index, &EntryKey { attempt, version }) in keys.iter().enumerate() {
            let confirmed =
                ConfirmedAttempt { version, credential: credentials.get(index).copied().flatten() };
            self.versions.lock_shard(&attempt).insert(attempt, confirmed, stamp);
        }
    }
}

/// Builds the index from the stored rows.
pub(super) async fn load(node: &Node, pacer: &mut Pacer<'_>) {
    let retention = &node.login.retention;
    let mut first_key = vec![0];
    loop {
        let page = node.store.scan(Table::Confirmations, &first_key, &[0xff; 41], PAGE_LENGTH);
        let Ok(rows) = page else {
            node.environment.sleep(MAINTENANCE_INTERVAL).await;
            continue;
        };
        for (key, value) in &rows {
            let row =
                decode::<Row>(value).or_else(|_| decode(value).map(|keys| (keys, Vec::new())));
            if let (Some(stamp_ms), Ok(row)) = (key.first_chunk(), row) {
                retention.index_row(&row, Duration::from_millis(u64::from_be_bytes(*stamp_ms)));
                pacer.add_cost(row.0.len() * TABLE_COST).await;
            }
            first_key = [key, &[0][..]].concat();
        }
        if rows.len() < PAGE_LENGTH {
            return retention.is_loaded.store(true, Ordering::Release);
        }
    }
}

/// Stores the attempts confirmed from `retained_until` to `now` that a silent peer may hold.
pub(super) async fn retain_for_silent_peers(
    node: &Node,
    retained_until: &mut Duration,
    now: Duration,
    pacer: &mut Pacer<'_>,
) -> Result<(), StoreError> {
    let retention = &node.login.retention;
    let max_optional_count = node.environment.get_table_scale().scale_capacity(MAX_OPTIONAL_COUNT);
    let has_optional_capacity = || retention.count_attempts() < max_optional_count;
    let first_time = (node.list_peer_contact_times().into_iter())
        .filter(|contact| now.saturating_sub(*contact) > SILENCE_THRESHOLD)
        .filter(|contact| {
            *retained_until < *contact + LAST_CONTACT_MARGIN || has_optional_capacity()
        })
        .map(|contact| contact.saturating_sub(LAST_CONTACT_MARGIN).max(*retained_until))
        .min();
    let Some(first_time) = first_time else { return Ok(()) };

    let split_attempt = |attempt: &_, it: &ConfirmedAttempt| {
        (EntryKey { attempt: *attempt, version: it.version }, it.credential)
    };
    let attempts = node.login.confirmed.collect_period(first_time..now, pacer, split_attempt).await;
    let stamp = node.get_aging_stamp();
    for chunk in attempts.chunks(MAX_ROW_LENGTH) {
        let (row, mut batch): (Row, _) = (chunk.iter().copied().unzip(), WriteBatch::default());
        batch.put(Table::Confirmations, &build_row_key(stamp, &row.0[0].attempt), &row);
        node.store.write(batch)?;
        retention.index_row(&row, stamp);
        pacer.add_cost(2 * chunk.len() * TABLE_COST).await;
    }
    *retained_until = now;
    Ok(())
}

/// Deletes a page of the rows that no peer can still need. Returns whether more may remain.
pub(super) async fn remove_expired_page(
    node: &Node,
    limits: &Limits,
    pacer: &mut Pacer<'_>,
) -> Result<bool, StoreError> {
    let lifetime = limits.attempt_lifetime.max(CONFIRMED_LIFETIME);
    let Some(cutoff) = node.get_aging_time().checked_sub(lifetime) else { return Ok(false) };
    node.login.retention.versions.remove_older_than(cutoff, pacer).await;
    let last_key = build_row_key(cutoff, &AttemptId([0; 32]));
    let rows = node.store.scan(Table::Confirmations, &[0], &last_key, PAGE_LENGTH)?;
    if !rows.is_empty() {
        let mut batch = WriteBatch::default();
        for (key, _) in &rows {
            batch.delete(Table::Confirmations, key);
        }
        node.store.write(batch)?;
    }
    Ok(rows.len() == PAGE_LENGTH)
}

fn build_row_key(stamp: Duration, first_attempt: &AttemptId) -> RowKey {
    let mut key = [0; 40];
    key[..8].copy_from_slice(&(stamp.as_millis() as u64).to_be_bytes());
    key[8..].copy_from_slice(&first_attempt.0);
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Row>("version-6/row-confirmations");
    }
}
