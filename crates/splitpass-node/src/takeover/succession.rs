//! What a claimant takes from its predecessor: the node of its own operator that its claim fences.
//!
//! Only the predecessor has the operator's approvals and its count of tickets. It also has everything
//! else that the operator acknowledged, so it replaces the third source if too few peers serve. Both
//! hold only if no node has served since it did, which the two stores record. A suspect or rolled-back store
//! takes only the predecessor's attempts.

use std::sync::Arc;

use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{AccountId, OperatorIndex, Partition, Timestamp};

use super::import::import_state;
use super::messages::{ExportedApproval, OperatorState};
use super::predecessors::{PREDECESSOR_TIMEOUT, Predecessor, build_row_key, select_timeout};
use super::{PeerRequest, PeerResponse, call, claimants};
use crate::ownership::SignedClaim;
use crate::paxos::Approval;
use crate::peer::{build_response_error, build_variant_error};
use crate::records::storage::{parse_key, read_version};
use crate::{NetworkError, Node, PeerError, records};

/// The most approvals, and the most tickets, in one response: about 3.5 MB together.
const MAX_ROW_COUNT: usize = 16_384;

impl Predecessor {
    pub(super) fn write_row(
        &self,
        store: &dyn Store,
        partition: Partition,
    ) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Metadata, &build_row_key(partition), self);
        store.write(batch).map(drop)
    }

    /// Fences the predecessor, and returns what only it has. Fails unless it was the last to serve
    /// `partition` and has kept its data since.
    pub(super) async fn fetch_operator_state(
        &self,
        node: &Node,
        partition: Partition,
    ) -> Result<OperatorState, PeerError> {
        let request = PeerRequest::Succeed { partition, claim: self.claim.clone() };
        let (id, silent_nodes) = (self.address.id, &node.takeover.predecessors.silent_nodes);
        // One lost heartbeat alone must not drop the approvals.
        let timeout = select_timeout(node, partition);
        if timeout == PREDECESSOR_TIMEOUT
            && !node.is_reachable(node.operator, id)
            && silent_nodes.lock().contains(&id)
        {
            return Err(NetworkError("it missed the last request and heartbeat".to_owned()).into());
        }
        let result = call(node, node.operator, &self.address, request, timeout).await;
        match result {
            Err(PeerError::Unreachable(_)) => silent_nodes.lock().insert(id),
            _ => silent_nodes.lock().remove(&id),
        };
        match result? {
            PeerResponse::OperatorState(state) if state.served_epoch == self.epoch => Ok(state),
            PeerResponse::OperatorState(_) => Err(build_response_error("it served an older epoch")),
            _ => Err(build_variant_error()),
        }
    }

    /// Imports the predecessor's instances, records and attempts. Returns the claim's epoch.
    pub(super) async fn transfer_state(
        &self,
        node: &Arc<Node>,
        partition: Partition,
    ) -> Result<u32, PeerError> {
        self.fetch_operator_state(node, partition).await?;
        import_state(&self.build_source(node, partition)).await?;
        // Its data may have been damaged meanwhile.
        self.fetch_operator_state(node, partition).await?;
        Ok(self.claim.claim.epoch)
    }
}

/// Returns whether `error` of [`Predecessor::fetch_operator_state`] shows that the predecessor no longer
/// has the partition as it was last served. After any other, a repetition may succeed.
pub(super) fn is_state_lost(error: &PeerError) -> bool {
    matches!(error, PeerError::Refused(Refusal::StaleEpochs(_)) | PeerError::Invalid(_))
}

/// Answers [`PeerRequest::Succeed`].
pub(super) async fn export_operator_state(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
    signed: SignedClaim,
) -> Result<PeerResponse, Refusal> {
    let successor = signed.claim.node;
    claimants::record_successor(node, sender, partition, signed).await?;
    let guard = node.lock_partition(partition);
    // Another successor may have served since, under a claim that the sender never saw.
    let is_only_successor = node.takeover.claimants.list_links(partition) == [successor];
    let served_epoch = guard.get_fenced_epoch().filter(|_| is_only_successor);
    let served_epoch = served_epoch.ok_or(Refusal::StaleEpochs(guard.get_epochs()))?;
    if !node.ownership.partitions.is_checked() {
        return Err(Refusal::NotReady("the node has yet to check its store".to_owned()));
    }
    let mut approvals = Vec::new();
    for (account, row) in scan_approvals(node, partition)? {
        let version = read_version(node, &account)?.map_or(0, |it| it.version);
        approvals.push(ExportedApproval { account, version, row });
    }
    let tickets = node.ticket_caps.export_tickets(node, partition, MAX_ROW_COUNT)?;
    Ok(PeerResponse::OperatorState(OperatorState { served_epoch, approvals, tickets }))
}

/// Replaces the approvals of `partition`, which the node does not serve, by those in `state`, or else by
/// the peers' `copies`. A restored store cannot tell which of its own were withdrawn or replaced.
pub(super) fn import_operator_state(
    node: &Node,
    partition: Partition,
    state: Option<OperatorState>,
    copies: Vec<ExportedApproval>,
) -> Result<(), StoreError> {
    let _guard = node.lock_partition(partition);
    super::approval_copies::delete_copies(node, partition)?;
    let approvals = match state {
        Some(OperatorState { approvals, tickets, .. }) => {
            node.ticket_caps.remove_copied_records(node, partition)?;
            node.ticket_caps.import_tickets(node, tickets)?;
            let approvals = approvals.into_iter().map(|it| expire_uncertain_approval(node, it));
            approvals.collect::<Result<_, _>>()?
        }
        None => copies,
    };
    // A corrupt row has its own repair.
    for (account, _) in scan_approvals(node, partition).unwrap_or_default() {
        if approvals.iter().all(|approval| approval.account != account) {
            tracing::warn!(target: "audit", %account, "a takeover ended any approval of a reset");
        }
    }
    let accounts = partition.get_account_range(node.get_cluster().get_settings().partition_count);
    node.store.delete_range(Table::Approvals, &accounts.start().0, &accounts.end().0)?;
    add_approvals(node, partition, approvals)
}

/// Turns a predecessor's `approval` into a withdrawal if the record no longer shows whether a write has
/// ended it. Without a row, the peers' copies could restore an approval that it had withdrawn or replaced.
fn expire_uncertain_approval(
    node: &Node,
    approval: ExportedApproval,
) -> Result<ExportedApproval, StoreError> {
    let state = records::read_record(node, &approval.account)?.state;
    if state.has_kept_recovery_key_since(approval.version)
        || state.has_set_recovery_key_since(approval.version)
    {
        return Ok(approval);
    }
    let mut withdrawal: Approval = decode(&approval.row)?;
    withdrawal.expiry = Timestamp(0);
    Ok(ExportedApproval { version: state.version, row: encode(&withdrawal), ..approval })
}

/// Stores those of `approvals` that no write has ended. A stored approval or withdrawal is later, and
/// stays. The caller holds the lock of `partition`.
pub(super) fn add_approvals(
    node: &Node,
    partition: Partition,
    approvals: Vec<ExportedApproval>,
) -> Result<(), StoreError> {
    let mut batch = WriteBatch::default();
    for approval in approvals {
        if is_approval_missing(node, partition, &approval)? {
            batch.put(Table::Approvals, &approval.account.0, &decode::<Approval>(&approval.row)?);
        }
    }
    if !batch.0.is_empty() {
        node.store.write(batch)?;
    }
    Ok(())
}

/// Returns whether [`add_approvals`] would store `approval`.
pub(super) fn is_approval_missing(
    node: &Node,
    partition: Partition,
    approval: &ExportedApproval,
) -> Result<bool, StoreError> {
    let ExportedApproval { account, version, .. } = approval;
    // A corrupt row may have been a withdrawal.
    Ok(node.get_partition(account) == partition
        && node.store.get(Table::Approvals, &account.0) == Ok(None)
        && records::read_record(node, account)?.state.has_kept_recovery_key_since(*version))
}

fn scan_approvals(
    node: &Node,
    partition: Partition,
) -> Result<Vec<(AccountId, Vec<u8>)>, StoreError> {
    let accounts = partition.get_account_range(node.get_cluster().get_settings().partition_count);
    let (first_key, last_key) = (&accounts.start().0, &accounts.end().0);
    let rows = node.store.scan(Table::Approvals, first_key, last_key, MAX_ROW_COUNT)?;
    rows.into_iter().map(|(key, value)| Ok((AccountId(parse_key(&key)?), value))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Predecessor>("version-5/row-predecessor");
    }
}
