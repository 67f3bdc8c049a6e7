//! Copies of an operator's approvals at its peers, for a takeover without a predecessor.
//!
//! A node restores an approval only if all four peers return it. A withdrawal succeeds once three have
//! it, so one honest peer contradicts the withdrawn approval. Nor can two peers invent one.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table, WriteBatch};
use splitpass_protocol::{AccountId, OperatorIndex, Partition, THRESHOLD};

use super::peers::{REQUEST_TIMEOUT, list_reachable_peers};
use super::{ApprovalCopy, ExportedApproval, PeerRequest, PeerResponse, call};
use crate::Node;
use crate::ownership::{PartitionRange, SignedClaim, heartbeat};
use crate::paxos::{Approval, MAX_APPROVAL_LIFETIME};
use crate::records::Record;

/// The partition is not served meanwhile. [`super::approval_repair`] repeats a fetch that times out.
const TAKEOVER_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The most copies for one operator and partition. It bounds what a malicious operator can store.
const MAX_COPY_COUNT: usize = 256;
const ROW_PREFIX: &[u8] = b"approvals/copy/";

/// Whether each partition that has had a write may hold copies. Nearly all hold none, and their writes
/// then need no lookups. An entry changes only under its partition's lock.
#[derive(Default)]
pub(super) struct CopyIndex(Mutex<BTreeMap<Partition, bool>>);

/// A value in [`Table::Metadata`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct CopyRow {
    copy: ApprovalCopy,
    /// The sender's when the copy arrived. A retirement voids it, because a thief may have sent it.
    oldest_active_epoch: u32,
}

/// Gives `copy` to the peers, and returns whether three of them now hold no earlier one. The node
/// serves the account under `epoch`.
pub(crate) async fn send_approval_copy(node: &Node, epoch: u32, copy: ApprovalCopy) -> bool {
    let (cluster, partition) = (node.get_cluster(), node.get_partition(&copy.approval.account));
    let calls = node.operator.iter_peers().map(|peer| {
        let request = PeerRequest::HoldApproval { epoch, copy: copy.clone() };
        call(node, peer, node.get_holder(&cluster, peer, partition), request, REQUEST_TIMEOUT)
    });
    let is_done = |result: &_| matches!(result, Ok(PeerResponse::Done));
    join_all(calls).await.into_iter().filter(is_done).count() >= THRESHOLD
}

/// Returns the approvals in `partition` on which all four peers agree, or `None` if one did not answer.
pub(super) async fn fetch_copies(
    node: &Node,
    partition: Partition,
    claim: &SignedClaim,
) -> Option<Vec<ExportedApproval>> {
    let peers = list_reachable_peers(node, partition);
    if peers.len() <= THRESHOLD {
        return None;
    }
    fetch_common_copies(node, partition, claim, &peers, TAKEOVER_FETCH_TIMEOUT).await
}

/// Returns the approvals in `partition` on which `peers` agree, or `None` if that depends on one that did
/// not answer, or if `peers` is empty.
pub(super) async fn fetch_common_copies(
    node: &Node,
    partition: Partition,
    claim: &SignedClaim,
    peers: &[OperatorIndex],
    timeout: Duration,
) -> Option<Vec<ExportedApproval>> {
    let cluster = &node.get_cluster();
    // The first empty list ends the wait, so that a slow peer rarely delays a takeover.
    let fetch_list = |peer| async move {
        let request = PeerRequest::GetApprovals { partition, claim: claim.clone() };
        match call(node, peer, node.get_holder(cluster, peer, partition), request, timeout).await {
            Ok(PeerResponse::Approvals(list)) if (1..=MAX_COPY_COUNT).contains(&list.len()) => {
                Ok(Some(list))
            }
            Ok(_) => Err(()),
            Err(_) => Ok(None),
        }
    };
    let Ok(lists) = try_join_all(peers.iter().copied().map(fetch_list)).await else {
        return Some(Vec::new());
    };
    let lists: Vec<_> = lists.into_iter().collect::<Option<_>>()?;
    // The peers may have different repetitions of one approval. The lowest version is the strictest.
    let find_common = |ApprovalCopy { approval, .. }| {
        lists[1..].iter().try_fold(approval, |common: ExportedApproval, list| {
            let mut others = list.iter().map(|copy| &copy.approval);
            let other = others.find(|it| it.account == common.account && it.row == common.row)?;
            Some(ExportedApproval { version: common.version.min(other.version), ..common })
        })
    };
    Some(lists.first()?.iter().cloned().filter_map(find_common).collect())
}

/// Answers [`PeerRequest::HoldApproval`].
pub(super) async fn hold_copy(
    node: &Node,
    sender: OperatorIndex,
    epoch: u32,
    copy: ApprovalCopy,
) -> Result<PeerResponse, Refusal> {
    let (account, now) = (copy.approval.account, node.get_time());
    decode::<Approval>(&copy.approval.row).map_err(|_| Refusal::InvalidProof)?;
    let (partition, mut batch) = (node.get_partition(&account), WriteBatch::default());
    {
        let guard = node.lock_partition(partition);
        let epochs = guard.check_serving()?;
        if epochs.get(sender) > epoch {
            return Err(Refusal::StaleEpochs(epochs));
        }
        let mut other_count = 0;
        for CopyRow { copy: held, .. } in scan_copies(node, sender, partition)? {
            if held.approval.account == account {
                if held.issued_at >= copy.issued_at && held != copy {
                    return Err(Refusal::ClockSkew);
                }
            } else if held.issued_at + MAX_APPROVAL_LIFETIME < now {
                batch.delete(Table::Metadata, &build_row_key(sender, &held.approval.account));
            } else {
                other_count += 1;
            }
        }
        // A copy that replaces another always has room.
        if other_count < MAX_COPY_COUNT {
            let oldest_active_epoch =
                node.get_cluster().get_operator(sender).get_oldest_active_epoch();
            let row = CopyRow { copy, oldest_active_epoch };
            batch.put(Table::Metadata, &build_row_key(sender, &account), &row);
            node.takeover.approval_copies.0.lock().insert(partition, true);
            node.store.write(batch)?;
        }
    }
    node.store.flush().await?;
    Ok(PeerResponse::Done)
}

/// Answers [`PeerRequest::GetApprovals`]. After `claim`, the previous node can withdraw no approval.
pub(super) fn export_copies(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
    claim: SignedClaim,
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    PartitionRange::from_partition(partition).validate(&cluster)?;
    let epoch = cluster.get_operator(sender).get_oldest_active_epoch();
    if scan_copies(node, sender, partition)?.is_empty() {
        return Ok(PeerResponse::Approvals(Vec::new()));
    }
    heartbeat::record_relayed_claims(node, &[claim])?;
    let guard = node.lock_partition(partition);
    guard.check_serving()?;
    let rows = scan_copies(node, sender, partition)?.into_iter();
    let copies = rows.filter(|row| row.oldest_active_epoch == epoch).map(|row| row.copy);
    Ok(PeerResponse::Approvals(copies.collect()))
}

/// Adds to `batch` that no write up to `record` has ended the copies for its account, where that holds.
/// A takeover can check only the last few writes itself. The caller holds the account's lock.
pub(crate) fn advance_approval_copies(node: &Node, record: &Record, batch: &mut WriteBatch) {
    if !may_hold_copies(node, node.get_partition(&record.account)) {
        return;
    }
    for peer in node.operator.iter_peers() {
        let key = build_row_key(peer, &record.account);
        if let Ok(Some(mut row)) = node.store.read::<CopyRow>(Table::Metadata, &key)
            && row.copy.approval.version < record.state.version
            && record.state.has_kept_recovery_key_since(row.copy.approval.version)
        {
            row.copy.approval.version = record.state.version;
            batch.put(Table::Metadata, &key, &row);
        }
    }
}

/// Deletes the copies in `partition`. A node that takes it over may have missed their withdrawals.
pub(super) fn delete_copies(node: &Node, partition: Partition) -> Result<(), StoreError> {
    let mut batch = WriteBatch::default();
    for peer in node.operator.iter_peers() {
        for row in scan_copies(node, peer, partition)? {
            batch.delete(Table::Metadata, &build_row_key(peer, &row.copy.approval.account));
        }
    }
    if !batch.0.is_empty() {
        node.store.write(batch)?;
    }
    Ok(())
}

/// The caller holds the partition's lock.
fn may_hold_copies(node: &Node, partition: Partition) -> bool {
    let index = &node.takeover.approval_copies.0;
    if let Some(is_possible) = index.lock().get(&partition) {
        return *is_possible;
    }
    let is_empty = |peer| scan_copies(node, peer, partition).is_ok_and(|rows| rows.is_empty());
    let is_possible = !node.operator.iter_peers().all(is_empty);
    index.lock().insert(partition, is_possible);
    is_possible
}

fn scan_copies(
    node: &Node,
    operator: OperatorIndex,
    partition: Partition,
) -> Result<Vec<CopyRow>, StoreError> {
    let accounts = partition.get_account_range(node.get_cluster().get_settings().partition_count);
    let [first_key, last_key] =
        [accounts.start(), accounts.end()].map(|it| build_row_key(operator, it));
    let rows = node.store.scan_remaining(Table::Metadata, &first_key, &last_key)?;
    rows.iter().map(|(_, value)| Ok(decode(value)?)).collect()
}

fn build_row_key(operator: OperatorIndex, account: &AccountId) -> Vec<u8> {
    [ROW_PREFIX, &[operator.get()], &account.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<CopyRow>("version-5/row-approval-copy");
    }
}
