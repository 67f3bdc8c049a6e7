//! The attempt log's part in a rebuild: export by three peers, and import of their union.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::AccountId;
use splitpass_protocol::encoding::DecodeError;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;

use super::attempts::{AttemptLog, Class, EntryClass, EntryKey, Limits};
use super::check_schedule::schedule_check;
use super::confirmation;
use super::proof::Proof;
use crate::Node;

/// An import keeps at most this many times L entries per account, for the highest L that the cluster
/// has had. Honest operators hold at most 5L together.
const MAX_LENGTH_FACTOR: usize = 8;

/// An import ends a batch, and releases the partition's lock, once its rows have this many entries.
const BATCH_ENTRY_COUNT: usize = 256;

/// One account's unconfirmed attempts, with remaining lifetimes, as a rebuilding node receives them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportedAttempts {
    /// The account.
    pub account: AccountId,
    /// The entries, then a marker for each [`EntryClass::Ticketless`] one. A marker repeats its entry's
    /// key and has the count of settings updates as `remaining_ms`, so earlier releases merge it away.
    entries: Vec<ExportedEntry>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct ExportedEntry {
    key: EntryKey,
    class: Class,
    proof: Proof,
    remaining_ms: u64,
}

impl ExportedAttempts {
    pub(crate) fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }
}

/// Returns the attempts that expire within `expiries` on the aging clock, for the first `limit`
/// accounts in `accounts` that the store lists. Fewer than `limit` means the end.
pub(crate) fn export_attempts(
    node: &Node,
    accounts: RangeInclusive<AccountId>,
    expiries: Range<Duration>,
    limit: usize,
) -> Result<Vec<ExportedAttempts>, Refusal> {
    let aging_time = node.get_aging_time();
    let export_log = |(account, log): (AccountId, AttemptLog)| {
        let entries = log.get_entries().iter().filter(|it| expiries.contains(&it.get_expiry()));
        let markers = entries.clone().filter_map(|entry| {
            let EntryClass::Ticketless(update_count) = entry.class else { return None };
            let remaining_ms = update_count.into();
            Some(ExportedEntry {
                key: entry.key,
                class: Class::Open,
                proof: Proof::Absent,
                remaining_ms,
            })
        });
        let entries = entries.map(|entry| ExportedEntry {
            key: entry.key,
            class: entry.class.get_class(),
            proof: entry.proof,
            remaining_ms: entry.get_expiry().saturating_sub(aging_time).as_millis() as u64 + 1,
        });
        ExportedAttempts { account, entries: entries.chain(markers).collect() }
    };
    let logs = scan_logs(node, &accounts.start().0, &accounts.end().0, limit, expiries.start)?;
    Ok(logs.into_iter().map(export_log).collect())
}

/// Adds an untrusted peer's attempts to this node's. The accounts are distinct and in one partition,
/// which is not being served.
pub(crate) fn import_attempts(node: &Node, attempts: Vec<ExportedAttempts>) -> Result<(), Refusal> {
    let mut rows = attempts.into_iter().filter(ExportedAttempts::has_entries).peekable();
    while let Some(first) = rows.peek() {
        let _guard = node.lock_account(&first.account);
        import_batch(node, &mut rows)?;
    }
    Ok(())
}

/// Imports some of `rows`. The caller holds the lock of their partition.
fn import_batch(node: &Node, rows: impl Iterator<Item = ExportedAttempts>) -> Result<(), Refusal> {
    let cluster = node.get_cluster();
    let (limits, document) = (Limits::new(cluster.get_settings()), cluster.get_document());
    let max_guess_limit = document.iter_settings().map(|it| it.guess_limit).fold(0, u32::max);
    let max_length = MAX_LENGTH_FACTOR * max_guess_limit as usize;
    // A suspension that the peers have yet to confirm would age the imported entries.
    node.get_trusted_time()?;
    let (stamp, mut changed_logs) = (node.get_aging_stamp(), Vec::new());
    let (mut entry_count, mut checks) = (0, Vec::new());
    for ExportedAttempts { account, entries } in rows {
        let (mut log, mut is_changed) = (AttemptLog::load(node, &account)?, false);
        let is_covered = |key, version| confirmation::is_covered(node, &account, key, version);
        for (imported, class) in apply_markers(entries, max_length, document.settings_updates.len())
        {
            let remaining = Duration::from_millis(imported.remaining_ms);
            let expiry = stamp + remaining.min(limits.attempt_lifetime);
            let previous = log.find_entry(&imported.key.attempt).copied();
            let entry = log.record(imported.key, class, imported.proof, expiry, is_covered);
            // Each source repeats most entries of the others.
            is_changed |= previous.is_none_or(|previous| !previous.is_equivalent(&entry));
            let is_new = previous.is_none_or(|previous| previous.key != entry.key);
            // The peer has already asked about older entries itself.
            if is_new && entry.get_age(&limits, stamp) <= super::CONFIRMED_LIFETIME {
                checks.push(entry.key.to_confirmation(account));
            }
        }
        entry_count += log.get_entries().len();
        if is_changed {
            log.truncate(max_length);
            changed_logs.push((account, log));
        }
        if entry_count >= BATCH_ENTRY_COUNT {
            break;
        }
    }
    AttemptLog::store_all(node, changed_logs)?;
    // A check that finds no entry is dropped.
    checks.into_iter().for_each(|confirmation| schedule_check(node, confirmation));
    Ok(())
}

/// Deletes those of the first `limit` rows in `accounts` that `is_selected` accepts. Their partition
/// is not being served.
pub(crate) fn delete_attempts(
    node: &Node,
    accounts: RangeInclusive<AccountId>,
    limit: usize,
    is_selected: impl Fn(&AccountId) -> bool,
) -> Result<(), Refusal> {
    let logs = scan_logs(node, &accounts.start().0, &accounts.end().0, limit, Duration::ZERO)?;
    for (account, mut log) in logs.into_iter().filter(|(account, _)| is_selected(account)) {
        let _guard = node.lock_account(&account);
        log.clear();
        log.store(node, &account)?;
    }
    Ok(())
}

/// Returns the first `max_length` of `entries` that are no markers, with their classes.
///
/// A marker counts only if its source knew all `update_count` settings updates, and so every registrar.
fn apply_markers(
    entries: Vec<ExportedEntry>,
    max_length: usize,
    update_count: usize,
) -> Vec<(ExportedEntry, EntryClass)> {
    let mut classified: Vec<(ExportedEntry, EntryClass)> = Vec::new();
    for entry in entries.into_iter().take(2 * max_length) {
        match classified.iter_mut().find(|(earlier, _)| earlier.key == entry.key) {
            Some((_, class @ EntryClass::Open)) if entry.remaining_ms == update_count as u64 => {
                *class = EntryClass::Ticketless(update_count as u32);
            }
            Some(_) => {}
            None => {
                let class = entry.class.into();
                classified.push((entry, class));
            }
        }
    }
    classified.truncate(max_length);
    classified
}

/// Returns the first `limit` rows from `first_key` to `last_key`, including wholly expired ones. Those
/// that expire before `min_expiry` may be left out.
pub(super) fn scan_logs(
    node: &Node,
    first_key: &[u8],
    last_key: &[u8],
    limit: usize,
    min_expiry: Duration,
) -> Result<Vec<(AccountId, AttemptLog)>, StoreError> {
    let aging_time = node.get_aging_time();
    let decode_row = |(key, value): (Vec<u8>, Vec<u8>)| {
        let account = key.try_into().map(AccountId).map_err(|key: Vec<u8>| {
            DecodeError::Malformed(format!("an attempt key has {} bytes, not 32", key.len()))
        })?;
        Ok((account, AttemptLog::decode(&value, aging_time)?))
    };
    node.store
        .scan_attempts(first_key, last_key, limit, min_expiry)?
        .into_iter()
        .map(decode_row)
        .collect()
}
