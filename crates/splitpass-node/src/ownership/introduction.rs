//! How a new node publishes the update that lists it, if no other node of its operator could.
//!
//! Two copies of an operator directory may each have added a node. Both nodes offer their update to
//! the same peer first, which takes only one, so that no honest node ever sees a fork.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, ClusterError, NodeAddress, OperatorChange};

use super::{PeerRequest, PeerResponse, call};
use crate::{Node, PeerError};

pub(super) const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Introduction {
    /// Whether a peer has shown another branch of this operator's chain.
    is_rejected: AtomicBool,
}

/// Returns whether the node may exchange `cluster.json` with the peer at `address`.
pub(super) async fn publish_own_updates(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
) -> Result<bool, PeerError> {
    let cluster = node.get_cluster();
    if !is_new_node(node, &cluster) {
        return Ok(true);
    }
    let head = cluster.get_operator(node.operator).get_head();
    let decide = |report: &Cluster| {
        let is_fork = cluster.check_same_branch(node.operator, report.get_document()).is_err();
        let is_published = report.has_link(node.operator, head);
        (is_fork || is_published).then(|| {
            node.ownership.membership.introduction.is_rejected.store(is_fork, Relaxed);
            !is_fork
        })
    };
    let document = node.fetch_peer_document(operator, address, EXCHANGE_TIMEOUT).await?;
    if let Some(may_exchange) = cluster.verify_report(*document).ok().as_ref().and_then(decide) {
        return Ok(may_exchange);
    }
    for arbiter in node.operator.iter_peers() {
        let request = PeerRequest::OfferCluster(Box::new(cluster.get_document().clone()));
        let address = cluster.get_voter(arbiter);
        if let Ok(PeerResponse::Cluster(document)) =
            call(node, arbiter, address, request, EXCHANGE_TIMEOUT).await
            && let Some(may_exchange) =
                cluster.verify_report(*document).ok().as_ref().and_then(decide)
        {
            return Ok(may_exchange);
        }
    }
    Ok(false)
}

/// Fails if the update that lists this node has lost against another one.
pub(super) fn check_not_rejected(node: &Node, cluster: &Cluster) -> Result<(), ClusterError> {
    let is_rejected = node.ownership.membership.introduction.is_rejected.load(Relaxed);
    match is_rejected && is_new_node(node, cluster) {
        true => Err(ClusterError::OwnFork(node.operator)),
        false => Ok(()),
    }
}

/// Only `add-node` signs while no node can publish the update, and its nodes own no partition.
fn is_new_node(node: &Node, cluster: &Cluster) -> bool {
    let last_update = cluster.get_document().operator_updates[node.operator.to_offset()].last();
    last_update.is_some_and(|signed| matches!(signed.update.change, OperatorChange::PutNodes(_)))
        && cluster.list_partitions(node.operator, node.id).is_empty()
}
