//! Holding copies of other operators' shares. Only its owner can store, replace or read a copy.

use std::collections::BTreeMap;

use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, OperatorIndex, Partition};

use super::handover::{call_own_node, check_serving, compute_handover_timeout};
use super::pass::{get_range, list_bucket_states};
use super::requester::STORE_CHUNK_SIZE;
use super::session::check_states;
use super::{CopyHolding, PeerRequest, PeerResponse};
use crate::pacer::{Pacer, ROW_COST};
use crate::records::shares::{read_row, store_copies};
use crate::records::storage::RecordRow;
use crate::records::summary::ShareStatus::{Invalid, PossiblyInvalid};
use crate::records::{KeyId, ShareCopy, StateId};
use crate::{Node, PeerError};

/// Answers [`PeerRequest::CountCopies`].
pub(super) async fn count_copies(
    node: &Node,
    owner: OperatorIndex,
    partition: Partition,
    key_id: KeyId,
) -> Result<BTreeMap<u16, u32>, Refusal> {
    check_serving(node, partition)?;
    let counts = node.records.index.count_by_bucket(get_range(node, partition), |bucket| {
        bucket.copy_counts.get(&(owner, key_id)).copied().unwrap_or_default()
    });
    // The owner may erase a key because of this answer.
    node.store.flush().await?;
    Ok(counts)
}

/// Answers [`PeerRequest::HoldCopies`].
pub(super) async fn hold_copies(
    node: &Node,
    sender: OperatorIndex,
    owner: OperatorIndex,
    copies: &[(StateId, ShareCopy)],
) -> Result<PeerResponse, Refusal> {
    check_states(&Vec::from_iter(copies.iter().map(|(id, _)| *id)))?;
    if owner == node.operator || ![owner, node.operator].contains(&sender) {
        let reason = format!("operator {sender} cannot store the copies of operator {owner} here");
        return Err(Refusal::InvalidRequest(reason));
    }
    let key_id = KeyId::new(&node.get_cluster().get_operator(owner).get_current_keys().sealing_key);
    if sender == owner && copies.iter().any(|(_, copy)| copy.key_id != key_id) {
        let reason = format!("a copy is not under the current key of operator {owner}");
        return Err(Refusal::NotReady(reason));
    }
    let (mut held_count, mut pacer) = (0, Pacer::for_bulk_work(node));
    let get_partition = |(id, _): &(StateId, _)| node.get_partition(&id.account);
    for group in copies.chunk_by(|left, right| get_partition(left) == get_partition(right)) {
        for chunk in group.chunks(STORE_CHUNK_SIZE) {
            node.store.wait_for_capacity().await;
            held_count += store_copies(node, owner, chunk, sender == owner)?;
            pacer.add_cost(2 * ROW_COST * chunk.len()).await;
        }
    }
    node.store.flush().await?;
    Ok(PeerResponse::HeldCount(held_count as u32))
}

/// Answers [`PeerRequest::GetCopies`].
pub(super) async fn read_copies(
    node: &Node,
    owner: OperatorIndex,
    states: &[StateId],
) -> Result<Vec<CopyHolding>, Refusal> {
    check_states(states)?;
    let (mut copies, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    for id in states {
        // A corrupt row concerns only its own account.
        let holding = read_row(node, id).ok().flatten().map(|mut row| CopyHolding {
            copy: row.share_copies.remove(&owner),
            is_possibly_invalid: matches!(row.get_share_status(), Some(Invalid | PossiblyInvalid)),
        });
        copies.push(holding.unwrap_or_default());
        pacer.add_cost(ROW_COST).await;
    }
    Ok(copies)
}

/// Returns once `successor`, a node of this operator, durably has the copies of `partition`. If this
/// node runs on the only remaining backup, their owners cannot send them again.
pub(crate) async fn hand_over_copies(
    node: &Node,
    partition: Partition,
    successor: &NodeAddress,
) -> Result<(), PeerError> {
    for owner in node.operator.iter_peers() {
        let counts = node.records.index.count_by_bucket(get_range(node, partition), |bucket| {
            bucket.copy_counts.keys().any(|(it, _)| *it == owner).into()
        });
        let (buckets, mut after) = (Vec::from_iter(counts.into_keys()), None);
        while let states =
            list_copied_states(node, owner, &buckets, after).await.map_err(Refusal::from)?
            && let Some(last) = states.last()
        {
            after = Some(last.account);
            let timeout = compute_handover_timeout(states.len() as u64);
            let copies = read_copies(node, owner, &states).await?;
            let copies = std::iter::zip(states, copies).filter_map(|(id, it)| Some((id, it.copy?)));
            let request = PeerRequest::HoldCopies { owner, copies: copies.collect() };
            call_own_node(node, successor, request, timeout).await?;
        }
    }
    Ok(())
}

async fn list_copied_states(
    node: &Node,
    owner: OperatorIndex,
    buckets: &[u16],
    after: Option<AccountId>,
) -> Result<Vec<StateId>, StoreError> {
    let has_copy = |row: &RecordRow| row.share_copies.contains_key(&owner);
    list_bucket_states(node, buckets, has_copy, after).await
}
