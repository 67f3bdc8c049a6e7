//! What the steps of a takeover share: its errors, and the replies of a quorum of peers.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use splitpass_protocol::cluster::{Cluster, KeyPolicy};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{OperatorIndex, Partition};

use crate::ownership::PartitionClaims;
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::{Node, PeerError};

pub(super) const PROBE_STEP: &str = "probe";
/// How long a step waits for the fourth peer after three have completed it.
pub(super) const FOURTH_PEER_TIMEOUT: Duration = Duration::from_millis(250);
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Why one try to take over a partition ended. The next pass tries again.
#[derive(Debug, thiserror::Error)]
pub(super) enum TakeoverError {
    #[error("too few peers completed the {step}{}", describe_failures(.failures))]
    NoQuorum { step: &'static str, failures: Vec<(OperatorIndex, PeerError)> },
    #[error("the {0} timed out")]
    Timeout(&'static str),
    #[error("a later claim or shard map supersedes this node's claim")]
    Superseded,
    #[error("the previous owner does not answer, and the placement does not list it as lost")]
    SilentPredecessor,
    #[error("the claim's epoch depends on the time: {0}")]
    UntrustedTime(Refusal),
    #[error(transparent)]
    Peer(#[from] PeerError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl TakeoverError {
    /// Returns whether the sources were there, but did not deliver their state.
    pub(super) fn is_in_transfer(&self) -> bool {
        match self {
            Self::NoQuorum { step, .. } => *step != PROBE_STEP,
            Self::Timeout(_) | Self::Peer(_) => true,
            Self::Superseded
            | Self::SilentPredecessor
            | Self::UntrustedTime(_)
            | Self::Store(_) => false,
        }
    }
}

/// Returns whether `partition` is assigned to this node and needs a takeover.
pub(super) fn is_missing(node: &Node, cluster: &Cluster, partition: Partition) -> bool {
    node.ownership.partitions.get_data_state(partition) != DataState::Complete
        && node.is_assigned(cluster, partition)
}

pub(super) fn list_missing_partitions(node: &Node) -> Vec<Partition> {
    let cluster = node.get_cluster();
    iter_partitions(&cluster).filter(|partition| is_missing(node, &cluster, *partition)).collect()
}

/// Returns the peer operators whose holder of `partition` answered the last heartbeat.
pub(super) fn list_reachable_peers(node: &Node, partition: Partition) -> Vec<OperatorIndex> {
    let cluster = node.get_cluster();
    node.operator
        .iter_peers()
        .filter(|peer| node.is_reachable(*peer, node.get_holder(&cluster, *peer, partition).id))
        .collect()
}

/// Runs `run_step` for all `peers` at once until `is_quorum` accepts the successes, and then
/// briefly waits for the rest. A peer that stalls or streams without end delays nothing further.
pub(super) async fn collect_quorum<T, F: Future<Output = Result<T, PeerError>>>(
    node: &Node,
    step: &'static str,
    peers: &[OperatorIndex],
    run_step: impl Fn(OperatorIndex) -> F,
    is_quorum: impl Fn(&[(OperatorIndex, T)]) -> bool,
) -> Result<Vec<(OperatorIndex, T)>, TakeoverError> {
    let (mut successes, mut failures) = (Vec::new(), Vec::new());
    let mut pending: FuturesUnordered<_> =
        peers.iter().map(|&peer| run_step(peer).map(move |result| (peer, result))).collect();
    while !is_quorum(&successes) {
        let is_possible = successes.len() + pending.len() >= splitpass_protocol::THRESHOLD;
        match if is_possible { pending.next().await } else { None } {
            Some((peer, Ok(value))) => successes.push((peer, value)),
            Some((peer, Err(error))) => failures.push((peer, error)),
            None => return Err(TakeoverError::NoQuorum { step, failures }),
        }
    }
    if let Some(Some((peer, Ok(value)))) =
        node.environment.run_with_timeout(FOURTH_PEER_TIMEOUT, pending.next()).await
    {
        successes.push((peer, value));
    }
    Ok(successes)
}

/// Verifies and records those of a peer's `claims` that raise an epoch of `partition`.
pub(super) fn record_reported_claims(
    node: &Node,
    partition: Partition,
    claims: &PartitionClaims,
) -> Result<(), Refusal> {
    let recorded = node.lock_partition(partition).get_epochs();
    for (operator, signed) in OperatorIndex::ALL.into_iter().zip(claims) {
        let Some(signed) = signed else { continue };
        if signed.claim.operator != operator || !signed.claim.partitions.contains(partition) {
            return Err(Refusal::InvalidProof);
        }
        if signed.claim.epoch > recorded.get(operator) {
            signed.verify(node, KeyPolicy::Historical)?;
            node.lock_partition(partition).record_claim(signed)?;
        }
    }
    Ok(())
}

fn describe_failures(failures: &[(OperatorIndex, PeerError)]) -> String {
    failures.iter().map(|(peer, error)| format!("; operator {peer}: {error}")).collect()
}
