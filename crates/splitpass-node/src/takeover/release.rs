//! Deleting partitions that have moved to another node of this operator.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::Partition;
use splitpass_protocol::store::StoreError;

use super::{PeerRequest, PeerResponse, call};
use crate::ownership::SourceRule;
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::{Node, records, repair, shares};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the partitions that this node neither serves nor owns, but still has data of.
pub(super) fn list_moved_partitions(node: &Node) -> Vec<Partition> {
    let cluster = node.get_cluster();
    iter_partitions(&cluster)
        .filter(|partition| {
            node.ownership.partitions.get_data_state(*partition) == DataState::Incomplete
                && !node.is_assigned(&cluster, *partition)
        })
        .collect()
}

/// Deletes each moved partition that its new owner durably serves, with this node's records and shares.
pub(super) async fn run_pass(node: Arc<Node>) {
    for partition in list_moved_partitions(&node) {
        let cluster = node.get_cluster();
        if iter_partitions(&cluster).any(|other| super::pass::is_missing(&node, &cluster, other)) {
            // A takeover is more urgent, and cannot run at the same time.
            return;
        }
        let owner = cluster.get_owner(node.operator, partition);
        if !node.is_reachable(node.operator, owner.id) {
            continue;
        }
        let request = PeerRequest::Probe(partition, SourceRule::ThreeServing);
        let response = call(&node, node.operator, owner, request, PROBE_TIMEOUT).await;
        if matches!(response, Ok(PeerResponse::Probe { .. }))
            && repair::hand_over_records(&node, partition, owner).await.is_ok()
            && shares::hand_over_shares(&node, partition, owner).await.is_ok()
            && shares::hand_over_copies(&node, partition, owner).await.is_ok()
            && let Err(error) = delete_partition(&node, partition).await
        {
            tracing::warn!(partition = partition.0, %error, "a moved partition was not deleted");
            return;
        }
    }
}

async fn delete_partition(node: &Arc<Node>, partition: Partition) -> Result<(), StoreError> {
    // If the fence is not stored first, a restart could serve the partition without its records.
    node.lock_partition(partition).clear_fenced_epoch()?;
    records::delete_partition(node, partition).await?;
    tracing::info!(target: "audit", partition = partition.0, "moved partition deleted");
    node.lock_partition(partition).set_data_state(DataState::Absent)
}
