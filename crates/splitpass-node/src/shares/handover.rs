//! Moving shares between two nodes of one operator, which have the same storage key.
//!
//! The new owner of a partition copies its records from peers, and may lack the keys that open them.
//! If it had to recover those shares, three operators that reshard at once would lose them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{NodeId, Partition};

use super::pass::{list_missing_states, list_states, sum_partition};
use super::requester::store_in_chunks;
use super::session::check_states;
use super::{BATCH_TIMEOUT, PeerRequest, PeerResponse};
use crate::pacer::{Pacer, ROW_COST};
use crate::peer::build_variant_error;
use crate::records::login_record::LocalShare;
use crate::records::shares::read_login;
use crate::records::summary::ShareStatus;
use crate::records::{EncryptedShare, LoginCredential, StateId};
use crate::{Node, PeerError};

/// The timeout for a partition grows with its records, because a lost request delays the node's
/// deletions and takeovers for that long. What was copied before it passes is kept.
const MIN_HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
const HANDOVER_TIMEOUT_PER_RECORD: Duration = Duration::from_millis(10);
const MAX_HANDOVER_TIMEOUT: Duration = Duration::from_secs(60);

/// Copies the shares that this node lacks in `partition` from `source`, a node of its operator.
pub(crate) async fn copy_shares(
    node: &Node,
    partition: Partition,
    source: &NodeAddress,
) -> Result<(), PeerError> {
    let mut after = None;
    while let states = list_missing_states(node, partition, after).await.map_err(Refusal::from)?
        && let Some(last) = states.last()
    {
        after = Some(last.account);
        let request = PeerRequest::GetEncryptedShares(states.clone());
        let shares = match call_own_node(node, source, request, BATCH_TIMEOUT).await? {
            PeerResponse::EncryptedShares(shares) if shares.len() == states.len() => shares,
            _ => return Err(build_variant_error()),
        };
        let (mut held_shares, mut lacking_states) = (Vec::new(), Vec::new());
        for (id, share) in std::iter::zip(states, shares) {
            match share {
                Some(share) => held_shares.push((id, share)),
                None => lacking_states.push(id),
            }
        }
        store_encrypted_shares(node, &held_shares).await.map_err(Refusal::from)?;
        if !lacking_states.is_empty() {
            copy_marks(node, lacking_states, source).await?;
        }
    }
    Ok(())
}

/// Marks those shares of `states` as possibly invalid that `source` has marked.
async fn copy_marks(
    node: &Node,
    states: Vec<StateId>,
    source: &NodeAddress,
) -> Result<(), PeerError> {
    let timeout = compute_handover_timeout(states.len() as u64);
    let PeerResponse::Copies(holdings) =
        call_own_node(node, source, PeerRequest::GetCopies(states.clone()), timeout).await?
    else {
        return Err(build_variant_error());
    };
    let marked = std::iter::zip(states, holdings).filter(|(_, it)| it.is_possibly_invalid);
    let marked_states = Vec::from_iter(marked.map(|(id, _)| (id, ())));
    let result =
        store_in_chunks(node, &marked_states, |_, _, ()| LocalShare::PossiblyInvalid).await;
    Ok(result.map(drop).map_err(Refusal::from)?)
}

/// Stores those of `shares`, from another node of this operator, that this node lacks.
async fn store_encrypted_shares(
    node: &Node,
    shares: &[(StateId, EncryptedShare)],
) -> Result<(), StoreError> {
    let keys = node.get_keys();
    let stored_count = store_in_chunks(node, shares, |account, credential, share| {
        let encrypted_share = Some(share.ciphertext.clone());
        match (LoginCredential { encrypted_share, ..credential.clone() })
            .decrypt_share(&keys, account)
        {
            Some(_) => LocalShare::Held(share.clone()),
            None => LocalShare::Missing,
        }
    });
    node.shares.recovered_count.fetch_add(stored_count.await? as u64, Ordering::Relaxed);
    Ok(())
}

/// Returns once `owner` durably has each share of `partition` that this node could give it.
pub(crate) async fn hand_over_shares(
    node: &Node,
    partition: Partition,
    owner: &NodeAddress,
) -> Result<(), PeerError> {
    let request = PeerRequest::TakeShares { partition, source: node.id };
    let timeout = compute_handover_timeout(sum_partition(node, partition).summary.record_count);
    match call_own_node(node, owner, request, timeout).await {
        Ok(PeerResponse::Done) => Ok(()),
        Ok(_) => Err(build_variant_error()),
        // The owner has no address of this node.
        Err(PeerError::Refused(_))
            if node.get_cluster().get_operator(node.operator).get_node(node.id).is_none() =>
        {
            offer_shares(node, partition, owner).await
        }
        Err(error) => Err(error),
    }
}

pub(super) fn compute_handover_timeout(record_count: u64) -> Duration {
    let timeout = MIN_HANDOVER_TIMEOUT
        + HANDOVER_TIMEOUT_PER_RECORD * u32::try_from(record_count).unwrap_or(u32::MAX);
    timeout.min(MAX_HANDOVER_TIMEOUT)
}

async fn offer_shares(
    node: &Node,
    partition: Partition,
    owner: &NodeAddress,
) -> Result<(), PeerError> {
    let is_held = |status: ShareStatus| status.get_key_epoch().is_some();
    let mut after = None;
    while let states = list_states(node, partition, is_held, after).await.map_err(Refusal::from)?
        && let Some(last) = states.last()
    {
        after = Some(last.account);
        let shares = read_encrypted_shares(node, &states).await?;
        let shares = std::iter::zip(states, shares).filter_map(|(id, it)| Some((id, it?)));
        call_own_node(node, owner, PeerRequest::OfferShares(shares.collect()), BATCH_TIMEOUT)
            .await?;
    }
    Ok(())
}

pub(super) async fn accept_shares(
    node: &Node,
    shares: &[(StateId, EncryptedShare)],
) -> Result<PeerResponse, Refusal> {
    let states: Vec<_> = shares.iter().map(|(id, _)| *id).collect();
    if !states.is_empty() {
        check_states(&states)?;
    }
    let get_partition = |(id, _): &(StateId, _)| node.get_partition(&id.account);
    for group in shares.chunk_by(|left, right| get_partition(left) == get_partition(right)) {
        store_encrypted_shares(node, group).await?;
    }
    node.store.flush().await?;
    Ok(PeerResponse::Done)
}

pub(super) async fn take_shares(
    node: &Node,
    partition: Partition,
    source: NodeId,
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    check_serving(node, partition)?;
    if sum_partition(node, partition).count_missing_shares() > 0 {
        let address = cluster.get_operator(node.operator).get_node(source);
        let address =
            address.ok_or_else(|| Refusal::NotReady(format!("node {} is removed", source.0)))?;
        let result = copy_shares(node, partition, address).await;
        result.map_err(|error| Refusal::NotReady(error.to_string()))?;
    }
    node.store.flush().await?;
    Ok(PeerResponse::Done)
}

pub(super) async fn read_encrypted_shares(
    node: &Node,
    states: &[StateId],
) -> Result<Vec<Option<EncryptedShare>>, Refusal> {
    check_states(states)?;
    let (mut shares, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    for id in states {
        let login = read_login(node, id)?;
        shares.push(login.and_then(|(status, login)| EncryptedShare::from_rows(status, login)));
        pacer.add_cost(2 * ROW_COST).await;
    }
    Ok(shares)
}

/// Fails unless `partition`, which a peer has named, exists and this node serves it.
pub(super) fn check_serving(node: &Node, partition: Partition) -> Result<(), Refusal> {
    let partition_count = node.get_cluster().get_settings().partition_count;
    if partition.0 >= partition_count || !node.is_serving(partition) {
        return Err(Refusal::NotReady(format!("partition {} is not served", partition.0)));
    }
    Ok(())
}

pub(super) async fn call_own_node(
    node: &Node,
    address: &NodeAddress,
    request: PeerRequest,
    timeout: Duration,
) -> Result<PeerResponse, PeerError> {
    node.call_node(node.operator, address, &crate::PeerRequest::Shares(request), timeout).await
}
