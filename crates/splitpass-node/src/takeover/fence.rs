//! The second half of a takeover: fencing the previous owner and taking the sources' state.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::store::WriteBatch;
use splitpass_protocol::{Epochs, OperatorIndex, Partition};

use super::import::import_state;
use super::pages::Source;
use super::peers::{
    REQUEST_TIMEOUT, TakeoverError, collect_quorum, list_reachable_peers, record_reported_claims,
};
use super::precopy::Sources;
use super::predecessors::{Predecessor, get_required_predecessor, remove_predecessor};
use super::{
    OperatorState, PeerRequest, PeerResponse, approval_copies, attempts, call, claimants,
    succession,
};
use crate::ownership::{SignedClaim, SourceRule};
use crate::peer::{build_response_error, build_variant_error};
use crate::records::{AuditEvent, StagedEvent};
use crate::{Node, PeerError};

/// Ends a try that two failed peers prolong, so that the next pass can use a recovered one.
const FENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Has the peers that `probed.rule` requires grant `signed` for `partition`, takes their state, and starts serving.
pub(super) async fn complete_partition(
    node: &Arc<Node>,
    partition: Partition,
    probed: Sources,
    signed: &SignedClaim,
) -> Result<(), TakeoverError> {
    let (cluster, rule) = (node.get_cluster(), probed.rule);
    // A peer that was too slow for the probe may still be a source.
    let peers = match rule {
        SourceRule::ThreeServing => list_reachable_peers(node, partition),
        SourceRule::AllWithLoss => probed.list_peers(),
    };
    let get_address = |peer| match rule {
        SourceRule::ThreeServing => node.get_holder(&cluster, peer, partition),
        SourceRule::AllWithLoss => &probed.by_peer[&peer].address,
    };
    let transfer = |peer| transfer_state(node, partition, rule, signed, (peer, get_address(peer)));
    transfer_and_serve(node, partition, (rule, signed), &peers, transfer).await
}

/// Completes the last claim to `partition` with its predecessor in place of the third peer. Does
/// nothing without a predecessor.
///
/// Each node that could have served since needed three peers, and so one of these two. That one would
/// have refused this claim, or shown its own to a probe.
pub(super) async fn complete_from_predecessor(
    node: &Arc<Node>,
    partition: Partition,
) -> Result<(), TakeoverError> {
    let Some(predecessor) = node.takeover.predecessors.get_predecessor(node, partition) else {
        return Ok(());
    };
    let (cluster, rule, signed) =
        (node.get_cluster(), SourceRule::ThreeServing, &predecessor.claim);
    let mut operators = list_reachable_peers(node, partition);
    operators.push(node.operator);
    let transfer = |operator| {
        let source = (operator, node.get_holder(&cluster, operator, partition));
        match operator == node.operator {
            true => predecessor.transfer_state(node, partition).left_future(),
            false => transfer_state(node, partition, rule, signed, source).right_future(),
        }
    };
    transfer_and_serve(node, partition, (rule, signed), &operators, transfer).await
}

/// Starts serving once `transfer` has succeeded for enough of `operators`.
async fn transfer_and_serve<F: Future<Output = Result<u32, PeerError>>>(
    node: &Arc<Node>,
    partition: Partition,
    (rule, signed): (SourceRule, &SignedClaim),
    operators: &[OperatorIndex],
    transfer: impl Fn(OperatorIndex) -> F,
) -> Result<(), TakeoverError> {
    let transfers = collect_quorum(node, "claim", operators, transfer, |sources| {
        has_current_quorum(rule, sources, node.lock_partition(partition).get_epochs())
    });
    let fetch_own_state = async {
        let (state, log) = match node.takeover.predecessors.get_predecessor(node, partition) {
            Some(predecessor) => match fetch_predecessor_state(node, partition, &predecessor).await
            {
                (_, Err(_)) if get_required_predecessor(node, partition).is_some() => {
                    return None;
                }
                (state, log) => (state, log.ok()),
            },
            None => (None, None),
        };
        let copies = match state {
            // The predecessor may itself have had copies left to fetch.
            Some(_) => None,
            None => approval_copies::fetch_copies(node, partition, signed).await,
        };
        Some((state, log, copies))
    };
    let transfers = node.environment.run_with_timeout(FENCE_TIMEOUT, transfers);
    let (result, own_state) = join(transfers, fetch_own_state).await;
    let sources = result.ok_or(TakeoverError::Timeout("claim"))??;
    let Some((operator_state, log, copies)) = own_state else {
        node.takeover.predecessors.record_failure(node, partition);
        return Err(TakeoverError::SilentPredecessor);
    };
    if let Some((page, is_complete)) = log {
        attempts::import_predecessor_log(node, partition, page, is_complete).await?;
    }
    if copies.is_none() {
        node.takeover.approval_repair.add_partition(partition, signed);
    }
    succession::import_operator_state(node, partition, operator_state, copies.unwrap_or_default())?;

    let takeovers = &node.takeover.takeovers;
    takeovers.unsynced_count.fetch_add(1, SeqCst);
    let result = async {
        begin_serving(node, partition, rule, signed, &sources)?;
        node.takeover.attempt_copies.remove_partition(partition);
        takeovers.takeover_count.fetch_add(1, SeqCst);
        Ok(node.store.flush().await?)
    }
    .await;
    takeovers.unsynced_count.fetch_sub(1, SeqCst);
    result
}

/// Fences `predecessor`. Returns its state, the first page of its attempts, and whether it has lost none
/// of them. Those that remain after a loss count too, so they are fetched even without the state.
async fn fetch_predecessor_state(
    node: &Arc<Node>,
    partition: Partition,
    predecessor: &Predecessor,
) -> (Option<OperatorState>, Result<(attempts::Page, bool), PeerError>) {
    let fetch_state = async || match predecessor.fetch_operator_state(node, partition).await {
        Err(error) if succession::is_state_lost(&error) => Ok(None),
        result => result.map(Some),
    };
    let state = match fetch_state().await {
        Ok(state) => state,
        Err(error) => return (None, Err(error)),
    };
    if state.is_none()
        && let Err(error) = claimants::import_linked_attempts(node, partition, predecessor).await
    {
        return (None, Err(error));
    }
    let log = attempts::fetch_predecessor_log(node, partition, predecessor).await;
    // Its data may have been damaged meanwhile.
    let is_complete = log.is_ok() && state.is_some() && matches!(fetch_state().await, Ok(Some(_)));
    (state, log.map(|page| (page, is_complete)))
}

fn begin_serving(
    node: &Node,
    partition: Partition,
    rule: SourceRule,
    signed: &SignedClaim,
    sources: &[(OperatorIndex, u32)],
) -> Result<(), TakeoverError> {
    let is_assigned = node.is_assigned(&node.get_cluster(), partition);
    let mut guard = node.lock_partition(partition);
    if !is_assigned
        || guard.get_row().claims[node.operator.to_offset()].as_ref() != Some(signed)
        || !has_current_quorum(rule, sources, guard.get_epochs())
    {
        return Err(TakeoverError::Superseded);
    }
    remove_predecessor(node, partition)?;
    let event = AuditEvent::Takeover { partition: partition.0, epoch: signed.claim.epoch, rule };
    let mut batch = WriteBatch::default();
    let event = StagedEvent::new(node, event, &mut batch);
    // Every reply waits for the log, in which the imported state precedes this row.
    guard.set_complete(batch)?;
    event.emit_when_durable(node);
    Ok(node.takeover.claimants.remove_links(node, partition)?)
}

/// Returns whether enough of `sources` served under their operator's highest known epoch. A source
/// that is itself fenced does not count: its successor may not know of this node's claim.
fn has_current_quorum(
    rule: SourceRule,
    sources: &[(OperatorIndex, u32)],
    recorded: Epochs,
) -> bool {
    sources.iter().filter(|(peer, epoch)| recorded.get(*peer) == *epoch).count()
        >= rule.get_source_count()
}

/// Has `peer` grant the claim and imports its state. Returns the epoch under which it served.
async fn transfer_state(
    node: &Arc<Node>,
    partition: Partition,
    rule: SourceRule,
    signed: &SignedClaim,
    (peer, address): (OperatorIndex, &NodeAddress),
) -> Result<u32, PeerError> {
    let request = PeerRequest::RecordClaim { partition, rule, claim: signed.clone() };
    let PeerResponse::Grant { is_granted, claims } =
        call(node, peer, address, request, REQUEST_TIMEOUT).await?
    else {
        return Err(build_variant_error());
    };
    record_reported_claims(node, partition, &claims)?;
    if !is_granted {
        return Err(build_response_error("it has recorded a competing claim"));
    }
    let epoch = claims[peer.to_offset()].as_ref().map_or(0, |signed| signed.claim.epoch);
    import_state(&Source { node, partition, rule, operator: peer, address, epoch }).await?;
    Ok(epoch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fenced_source_does_not_count() {
        let [_, second, third, fourth, _] = OperatorIndex::ALL;
        let sources = [(second, 0), (third, 0), (fourth, 2)];
        assert!(has_current_quorum(SourceRule::ThreeServing, &sources, Epochs([1, 0, 0, 2, 0])));
        assert!(!has_current_quorum(SourceRule::ThreeServing, &sources, Epochs([1, 1, 0, 2, 0])));
    }
}
