//! The one path by which a record enters the store: commits, repair, rebuilds and preloads.

use std::sync::atomic::Ordering;

use splitpass_crypto::Digest;
use splitpass_protocol::cluster::{Cluster, KeyPolicy};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::Certified;
use splitpass_protocol::store::{StoreError, Table};
use splitpass_protocol::{AccountId, Partition};

use super::attestation::{AttestedRecord, compute_chunk_digest};
use super::audit_backlog::AuditLines;
use super::login_record::reencrypt_shares;
use super::shares::inherit_shares;
use super::signatures::report_retired_signatures;
use super::storage::{RecordBatch, RecordRow, read_version};
use super::{AcceptorState, History, LoginRecord, ProviderWrites, Record, SignatureChecks};
use crate::ownership::partitions::DataState;
use crate::{Node, upcalls};

/// Records adopted between two yields: about a millisecond of work, in whole verification batches.
/// [`super::Attestation`] depends on it.
pub(super) const CHUNK_SIZE: usize = 32;
const DELETION_CHUNK_SIZE: usize = 256;

/// How a record reached this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// As one recent decision. It enters this node's feed.
    Live,
    /// With a whole range, which the peers already have or get by comparing digests.
    Bulk,
    /// For a partition that this node does not serve. It is stored only in place of an older record.
    Replacement,
}

/// A verified record, ready to store.
pub(crate) struct PreparedRecord<'a> {
    pub(crate) record: &'a Record,
    pub(crate) row: RecordRow,
    pub(crate) login: LoginRecord,
}

/// Stores those of `records` that supersede this node's, and returns their number.
///
/// The accounts must ascend. Nothing is stored if one of the superseding records is not certified.
pub(crate) fn adopt_records(
    node: &Node,
    records: &[Record],
    source: Source,
) -> Result<usize, Refusal> {
    adopt_chunk(node, records, source, &[])
}

/// Verifies no certificate if the digest of `records` is one of `attested_digests`.
fn adopt_chunk(
    node: &Node,
    records: &[Record],
    source: Source,
    attested_digests: &[Digest],
) -> Result<usize, Refusal> {
    if !records.is_sorted_by(|left, right| left.account < right.account) {
        return Err(Refusal::InvalidRequest("records must ascend by account".to_owned()));
    }
    let cluster = node.get_cluster();
    let mut checks = match source == Source::Live && records.len() < CHUNK_SIZE {
        true => SignatureChecks::new(node, &cluster, KeyPolicy::Historical),
        false => SignatureChecks::without_cache(&cluster, KeyPolicy::Historical),
    };
    let mut relevant = Vec::new();
    let is_new_range = is_range_empty(node, records.iter().map(|record| &record.account));
    let versions = Record::compute_versions(records);
    let is_attested = !attested_digests.is_empty() && {
        let chunk = records.iter().zip(&versions);
        let chunk = chunk.map(|(record, version)| AttestedRecord::new(record, version.digest));
        attested_digests.contains(&compute_chunk_digest(&Vec::from_iter(chunk)))
    };
    for (record, version) in records.iter().zip(versions) {
        let held = if is_new_range { None } else { read_version(node, &record.account)? };
        if version.supersedes(held.as_ref()) || held.is_some_and(|it| it.conflicts_with(&version)) {
            if !is_attested {
                record.add_checks(version.digest, &mut checks)?;
            }
            relevant.push((record, version.digest));
        }
    }
    checks.verify()?;

    let get_partition = |(record, _): &(&Record, _)| cluster.get_partition(&record.account);
    let (mut prepared, mut adopted_count) = (prepare_records(node, &cluster, &relevant), 0);
    for group in relevant.chunk_by(|left, right| get_partition(left) == get_partition(right)) {
        let rest = prepared.split_off(group.len());
        adopted_count += store_records(node, std::mem::replace(&mut prepared, rest), source)?;
    }
    if is_attested {
        node.records.counters.attested_count.fetch_add(adopted_count as u64, Ordering::Relaxed);
    }
    Ok(adopted_count)
}

/// As [`adopt_records`] for any number of records, leaving the processor and the store's capacity to
/// logins. An error may follow some adoptions. Three operators have signed each of `attested_digests`.
pub(crate) async fn adopt_in_chunks(
    node: &Node,
    records: &[Record],
    source: Source,
    attested_digests: &[Digest],
) -> Result<usize, Refusal> {
    let mut adopted_count = 0;
    for chunk in records.chunks(CHUNK_SIZE) {
        // A follower after an outage would otherwise fill the store's memory, and fail logins.
        if source != Source::Live || records.len() > CHUNK_SIZE {
            node.store.wait_for_capacity().await;
        }
        adopted_count += adopt_chunk(node, chunk, source, attested_digests)?;
        // A write in progress waits for the adoption of its one record.
        if records.len() > 1 {
            node.yield_to_logins().await;
        }
    }
    Ok(adopted_count)
}

/// Deletes the records and undecided instances of `partition`, which this node does not serve. It awaits
/// `pause` after each chunk, and returns false as soon as that does.
pub(crate) async fn delete_partition<F: Future<Output = bool>>(
    node: &Node,
    partition: Partition,
    pause: impl Fn() -> F,
) -> Result<bool, StoreError> {
    loop {
        node.store.wait_for_capacity().await;
        if !delete_chunk(node, partition)? {
            return Ok(true);
        } else if !pause().await {
            return Ok(false);
        }
    }
}

/// Returns false if no row was left.
fn delete_chunk(node: &Node, partition: Partition) -> Result<bool, StoreError> {
    let accounts = partition.get_account_range(node.get_cluster().get_settings().partition_count);
    let (first_key, last_key) = (&accounts.start().0, &accounts.end().0);
    let _guard = node.lock_account(accounts.start());
    let mut changes = RecordBatch::new(node);
    for (account, row) in RecordRow::scan(node, &accounts, DELETION_CHUNK_SIZE)? {
        changes.replace_record(&account, Some(&row), None);
    }
    if changes.batch.0.is_empty() {
        let table = Table::Instances;
        for (key, _) in node.store.scan(table, first_key, last_key, DELETION_CHUNK_SIZE)? {
            changes.batch.delete(table, &key);
        }
    }
    let has_rows = !changes.batch.0.is_empty();
    changes.commit().map(|()| has_rows)
}

pub(crate) fn prepare_records<'a>(
    node: &Node,
    cluster: &Cluster,
    records: &[(&'a Record, Digest)],
) -> Vec<PreparedRecord<'a>> {
    let credentials = records.iter().map(|(record, _)| {
        (&record.account, record.state.live.as_ref().map(|live| &live.credential))
    });
    let shares = reencrypt_shares(cluster, &node.get_keys(), &credentials.collect::<Vec<_>>());
    let prepared = records.iter().zip(shares).map(|(&(record, digest), opened)| {
        let (row, login) = RecordRow::split_record(node, record, digest, opened);
        PreparedRecord { record, row, login }
    });
    prepared.collect()
}

/// Returns whether the store has no record from the first to the last of several `accounts`. One scan
/// then replaces a lookup for each.
fn is_range_empty<'a>(
    node: &Node,
    mut accounts: impl DoubleEndedIterator<Item = &'a AccountId>,
) -> bool {
    accounts.next().zip(accounts.next_back()).is_some_and(|(first, last)| {
        node.store.scan(Table::Records, &first.0, &last.0, 1).is_ok_and(|rows| rows.is_empty())
    })
}

/// Applies the adoption rule to one or more `records` of one partition, under its lock.
fn store_records(
    node: &Node,
    records: Vec<PreparedRecord<'_>>,
    source: Source,
) -> Result<usize, Refusal> {
    let (mut adopted, mut conflicting): (Vec<&Record>, Vec<&Record>) = Default::default();
    let mut guard = node.lock_account(&records[0].record.account);
    if source != Source::Replacement {
        guard.admit_records()?;
    }
    let (is_complete, mut new_writes) = (guard.get_row().data == DataState::Complete, Vec::new());
    let (mut changes, mut audit_lines) = (RecordBatch::new(node), AuditLines::default());
    let is_new_range = is_range_empty(node, records.iter().map(|it| &it.record.account));
    for PreparedRecord { record, mut row, mut login } in records {
        let account = &record.account;
        let held = if is_new_range { None } else { RecordRow::read(node, account)? };
        let (version, held_version) =
            (row.get_version(), held.as_ref().map(RecordRow::get_version));
        conflicting.extend(held_version.filter(|it| it.conflicts_with(&version)).map(|_| record));
        if !version.supersedes(held_version.as_ref())
            || source == Source::Replacement && held.is_none()
        {
            continue;
        }
        log_provider_writes(node, record);
        if !is_complete {
            upcalls::count_copied_record(node, record)?;
        }
        inherit_shares(node, account, held.as_ref(), (&mut row, &mut login), is_complete);
        held.iter().for_each(|held| row.inherit_lineage(node, record, held));
        changes.replace_record(account, held.as_ref(), Some((&row, &login)));
        if held_version.is_some_and(|held| record.state.has_set_recovery_key_since(held.version)) {
            changes.batch.delete(Table::Approvals, &account.0);
        }
        let undecided = AcceptorState::read(node, account)?;
        let votes = record.list_votes(version.digest);
        for vote in votes.iter().flatten().filter(|_| is_complete) {
            let stored = (held_version, undecided.as_ref());
            upcalls::check_vote(node, vote, guard.get_epochs(), stored, &mut changes.batch);
        }
        if undecided.as_ref().is_some_and(|state| state.get_instance() < record.get_next_instance())
        {
            changes.batch.delete(Table::Instances, &account.0);
        }
        if source == Source::Live {
            changes.feed_entries.push((*account, version));
        }
        if is_complete && held_version.is_none_or(|held| held.digest != version.digest) {
            let [write_vote, _] = votes;
            new_writes.extend(write_vote);
        }
        if held.is_some() {
            upcalls::advance_approval_copies(node, record, &mut changes.batch);
            let now = node.environment.get_monotonic_time();
            node.records.write_times.insert(record, undecided.as_ref(), now);
        }
        // A takeover copies records whose writes the previous owner logged.
        if is_complete || source == Source::Live {
            audit_lines.add_decisions(record, held_version.map_or(0, |held| held.version));
        }
        adopted.push(record);
    }
    // These lines precede the records in the store's log, so that no crash keeps only the records.
    for Certified { statement, signatures } in new_writes {
        report_retired_signatures(node, &statement.instance.account, &statement, &signatures);
    }
    audit_lines.add_row(node, &mut changes.batch);
    changes.commit()?;
    drop(guard);

    let counters = &node.records.counters;
    counters.adopted_count.fetch_add(adopted.len() as u64, Ordering::Relaxed);
    for Record { account, state, .. } in conflicting {
        counters.conflict_count.fetch_add(1, Ordering::Relaxed);
        let (version, now) = (state.version, node.environment.get_monotonic_time());
        if let Some(omitted_count) = node.records.conflict_budget.admit_line(now) {
            tracing::error!(
                target: "audit",
                %account, version, omitted_count,
                "two states are certified for one version; an operator is malicious"
            );
        }
    }
    adopted.iter().for_each(|record| upcalls::report_decision(node, record.get_next_instance()));
    audit_lines.emit(node);
    Ok(adopted.len())
}

/// Logs the resets and erasures in `record` that the stored one lacks, before it replaces that.
///
/// The state names them, so an operator that missed the write itself, or rebuilds, logs them too.
fn log_provider_writes(node: &Node, record: &Record) {
    let (account, writes) = (record.account, History::get_provider_writes(record.state.history));
    let ProviderWrites { count, reset_version, erasure_version, .. } = writes;
    if count == 0 {
        return;
    }
    // A row that is lost to corruption must not prevent its own repair.
    let held = node.store.read::<LoginRecord>(Table::Logins, &account.0).ok().flatten();
    if History::get_provider_writes(held.and_then(|held| held.history)) != writes {
        // The write is decided, so a failure of the log cannot prevent it. The line then waits in the
        // log's queue.
        tracing::info!(
            target: "audit",
            %account, count, reset_version, erasure_version,
            "the provider reset or erased an account"
        );
        let durability = node.environment.write_audit_event(&|| ());
        node.environment.spawn(Box::pin(async { drop(durability.await) }));
    }
}
