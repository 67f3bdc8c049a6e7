//! Replacing corrupt rows of `Table::Logins`, `Table::Records` and `Table::Digests`.
//!
//! A record has two rows, and each names its version. So the remaining row says which record to ask
//! for, and one peer's certified answer suffices.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use futures::future::select_ok;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table};
use splitpass_protocol::{AccountId, OperatorIndex};

use super::compare::{SHORT_TIMEOUT, build_invalid_response};
use super::{PeerRequest, PeerResponse};
use crate::records::adoption::{PreparedRecord, prepare_records};
use crate::records::storage::{RecordBatch, RecordRow, parse_key};
use crate::records::{AcceptorState, BucketRange, LoginRecord, Record, SignatureChecks};
use crate::{Node, PeerError};

/// A record's version and abort count.
type Progress = (u64, u32);

/// Gives each record in `range`, which lies in one partition, both its rows and recomputes the
/// digests. Unless the partition `is_complete`, such records are left to its takeover.
pub(crate) async fn replace_partial_records(
    node: &Node,
    range: BucketRange,
    is_complete: bool,
) -> Result<(), PeerError> {
    let first_account = *range.get_accounts().start();
    let partial_records = {
        let _guard = node.lock_account(&first_account);
        list_partial_records(node, range).map_err(Refusal::from)?
    };
    let mut records = Vec::new();
    for (account, progress) in partial_records.into_iter().filter(|_| is_complete) {
        let fetch = |peer| Box::pin(fetch_record(node, peer, account, progress));
        records.push(select_ok(node.operator.iter_peers().map(fetch)).await?.0);
    }
    let records: Vec<_> = records.iter().map(|it| (it, it.state.compute_digest())).collect();
    let prepared = prepare_records(node, &node.get_cluster(), &records);
    Ok(store_replacements(node, range, &prepared, is_complete).map_err(Refusal::from)?)
}

/// Returns the accounts in `range` that have only one of their two rows.
fn list_partial_records(
    node: &Node,
    range: BucketRange,
) -> Result<BTreeMap<AccountId, Progress>, StoreError> {
    let mut partial_records = BTreeMap::new();
    for (account, row) in RecordRow::scan_remaining(&*node.store, range)? {
        let version = row.get_version();
        partial_records.insert(account, (version.version, version.abort_count));
    }
    let (first, last) = range.get_accounts().into_inner();
    for (key, value) in node.store.scan_remaining(Table::Logins, &first.0, &last.0)? {
        let (account, login): (_, LoginRecord) = (AccountId(parse_key(&key)?), decode(&value)?);
        if partial_records.remove(&account).is_none() {
            partial_records.insert(account, (login.version, login.abort_count));
        }
    }
    Ok(partial_records)
}

/// Returns the certified record of `account` at `peer`, if it has reached `progress`.
async fn fetch_record(
    node: &Node,
    peer: OperatorIndex,
    account: AccountId,
    progress: Progress,
) -> Result<Record, PeerError> {
    let request = crate::PeerRequest::Repair(PeerRequest::GetNewerRecord { account, held: None });
    let response = node.call_owner(peer, node.get_partition(&account), &request, SHORT_TIMEOUT);
    let build_error = || build_invalid_response("a record that is not older than the corrupt one");
    let PeerResponse::Records { mut records, .. } = response.await? else {
        return Err(build_error());
    };
    let record = records.pop().filter(|it| it.account == account).ok_or_else(build_error)?;
    let version = record.compute_version();
    if (version.version, version.abort_count) < progress {
        return Err(build_error());
    }
    let cluster = node.get_cluster();
    let mut checks = SignatureChecks::new(node, &cluster, KeyPolicy::Historical);
    record.add_checks(version.digest, &mut checks)?;
    checks.verify()?;
    node.repair.counters.fetched_count.fetch_add(1, Ordering::Relaxed);
    Ok(record)
}

fn store_replacements(
    node: &Node,
    range: BucketRange,
    prepared: &[PreparedRecord<'_>],
    is_complete: bool,
) -> Result<(), StoreError> {
    let guard = node.lock_account(range.get_accounts().start());
    let mut rows = RecordRow::scan_remaining(&*node.store, range)?;
    let mut changes = RecordBatch::new(node);
    let mut replacements = Vec::new();
    for (account, progress) in list_partial_records(node, range)? {
        rows.remove(&account);
        let is_replacement = |it: &&PreparedRecord<'_>| {
            it.record.account == account && (it.login.version, it.login.abort_count) >= progress
        };
        let key = &account.0;
        match prepared.iter().find(is_replacement) {
            Some(replacement @ PreparedRecord { record, row, login }) => {
                changes.batch.put(Table::Records, key, row).put(Table::Logins, key, login);
                let undecided = AcceptorState::read(node, &account)?;
                if undecided.is_some_and(|it| it.get_instance() < record.get_next_instance()) {
                    changes.batch.delete(Table::Instances, key);
                }
                replacements.push(replacement);
            }
            None if is_complete => return Err(StoreError::Damaged(Table::Records)),
            None => drop(changes.batch.delete(Table::Records, key).delete(Table::Logins, key)),
        }
    }
    let replaced_rows = replacements.iter().map(|it| (&it.record.account, &it.row));
    changes.recompute_buckets(range, rows.iter().chain(replaced_rows));
    changes.commit()?;
    drop(guard);
    for PreparedRecord { record, .. } in replacements {
        crate::upcalls::report_decision(node, record.get_next_instance());
    }
    Ok(())
}
