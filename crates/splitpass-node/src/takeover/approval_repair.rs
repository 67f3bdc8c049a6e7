//! Repeats what an absent peer has missed of [`super::approval_copies`]: the copies, and their return.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::Table;
use splitpass_protocol::{AccountId, Partition, THRESHOLD};

use super::approval_copies::{fetch_common_copies, send_approval_copy};
use super::peers::{REQUEST_TIMEOUT, list_reachable_peers};
use super::{ApprovalCopy, ExportedApproval, succession};
use crate::Node;
use crate::ownership::SignedClaim;
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::paxos::Approval;
use crate::records::storage::{parse_key, read_version};

const PASS_INTERVAL: Duration = Duration::from_secs(30);
/// The most partitions or approvals with requests in progress.
const MAX_CONCURRENCY: usize = 16;

#[derive(Default)]
pub(super) struct ApprovalRepair {
    /// The claim to each partition whose takeover did not fetch all peers' copies, or preceded the
    /// node's start.
    pending_claims: Mutex<BTreeMap<Partition, SignedClaim>>,
    /// On the monotonic clock.
    next_pass_time: Mutex<Duration>,
}

impl ApprovalRepair {
    /// Makes later passes fetch the copies for `partition`, while it is served under `claim`.
    pub(super) fn add_partition(&self, partition: Partition, claim: &SignedClaim) {
        self.pending_claims.lock().insert(partition, claim.clone());
    }
}

/// Makes the passes fetch the copies for each partition that this store has taken over. It does not
/// record which takeovers lacked them.
pub(super) fn add_claimed_partitions(node: &Node) {
    for partition in iter_partitions(&node.get_cluster()) {
        let row = node.lock_partition(partition).get_row().clone();
        if let Some(claim) = &row.claims[node.operator.to_offset()]
            && row.data == DataState::Complete
        {
            node.takeover.approval_repair.add_partition(partition, claim);
        }
    }
}

/// Returns whether the peers may hold approvals in `partition` that this node has yet to restore.
pub(crate) fn has_pending_approvals(node: &Node, partition: Partition) -> bool {
    node.takeover.approval_repair.pending_claims.lock().contains_key(&partition)
}

/// Tries once to restore the approvals in `partition`, if [`has_pending_approvals`] holds.
pub(crate) async fn fetch_pending_approvals(node: &Node, partition: Partition) {
    let pending_claims = &node.takeover.approval_repair.pending_claims;
    let Some(claim) = pending_claims.lock().get(&partition).cloned() else { return };
    if restore_approvals(node, partition, &claim).await.is_some() {
        let mut claims = pending_claims.lock();
        if claims.get(&partition) == Some(&claim) {
            claims.remove(&partition);
        }
    }
}

pub(super) fn is_pass_due(node: &Node) -> bool {
    node.environment.get_monotonic_time() >= *node.takeover.approval_repair.next_pass_time.lock()
}

/// Restores the approvals that takeovers lacked, and sends each valid one to the peers again. The next
/// pass repeats whatever fails.
pub(super) async fn run_pass(node: Arc<Node>) {
    let (node, repair) = (&*node, &node.takeover.approval_repair);
    *repair.next_pass_time.lock() = node.environment.get_monotonic_time() + PASS_INTERVAL;
    let partitions: Vec<_> = repair.pending_claims.lock().keys().copied().collect();
    stream::iter(partitions)
        .for_each_concurrent(MAX_CONCURRENCY, |partition| fetch_pending_approvals(node, partition))
        .await;

    let rows = node.store.scan_remaining(Table::Approvals, &[0; 32], &[0xff; 32]);
    let now = node.get_time();
    let accounts: Vec<_> = (rows.unwrap_or_default().iter())
        .filter(|(_, value)| decode::<Approval>(value).is_ok_and(|it| now < it.expiry))
        .filter_map(|(key, _)| parse_key(key).ok().map(AccountId))
        .collect();
    stream::iter(accounts)
        .for_each_concurrent(MAX_CONCURRENCY, |account| async move {
            // Without their heartbeats, the approval may be from a rollback that they could prove.
            if list_reachable_peers(node, node.get_partition(&account)).len() >= THRESHOLD
                && let Ok(Some((epoch, copy))) = build_copy(node, account)
            {
                send_approval_copy(node, epoch, copy).await;
            }
        })
        .await;
}

/// Returns `None` if it needs to be repeated.
async fn restore_approvals(node: &Node, partition: Partition, claim: &SignedClaim) -> Option<()> {
    let epoch = claim.claim.epoch;
    if node.lock_partition(partition).get_epochs().get(node.operator) != epoch {
        return Some(());
    }
    let peers = list_reachable_peers(node, partition);
    let approvals = fetch_common_copies(node, partition, claim, &peers, REQUEST_TIMEOUT).await?;
    let guard = node.lock_partition(partition);
    (guard.check_serving().ok()?.get(node.operator) == epoch).then_some(())?;
    if peers.len() > THRESHOLD {
        return succession::add_approvals(node, partition, approvals).ok();
    }
    // The absent peers' copies could only remove some of `approvals`.
    let is_missing = |it| succession::is_approval_missing(node, partition, it) != Ok(false);
    (!approvals.iter().any(is_missing)).then_some(())
}

/// Returns the approval for `account`, dated before any later withdrawal, and the epoch that serves it.
fn build_copy(node: &Node, account: AccountId) -> Result<Option<(u32, ApprovalCopy)>, Refusal> {
    let guard = node.lock_account(&account);
    let (epoch, issued_at) = (guard.check_serving()?.get(node.operator), node.get_trusted_time()?);
    let version = read_version(node, &account)?.map_or(0, |it| it.version);
    let approval: Option<Approval> = node.store.read(Table::Approvals, &account.0)?;
    let approval = approval.map(|it| ExportedApproval { account, version, row: encode(&it) });
    Ok(approval.map(|approval| (epoch, ApprovalCopy { issued_at, approval })))
}
