//! Deleting partitions that have moved to another node of this operator.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::Partition;
use splitpass_protocol::store::StoreError;

use super::peers::list_missing_partitions;
use super::{PeerRequest, PeerResponse, call};
use crate::ownership::SourceRule;
use crate::ownership::partitions::DataState;
use crate::{Node, records, repair, shares, upcalls};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that has lagged deletes 1,000 records a second. At full speed it would shed again.
const RECENT_LAG_PAUSE: Duration = Duration::from_millis(250);

/// Returns the partitions that this node neither serves, owns nor stages, but still has data of.
pub(super) fn list_moved_partitions(node: &Node) -> Vec<Partition> {
    let mut partitions = repair::list_unserved_partitions(node);
    partitions.retain(|partition| !node.lock_partition(*partition).is_staged());
    partitions
}

/// Deletes each moved partition that its new owner durably serves, with this node's records and shares.
pub(super) async fn run_pass(node: Arc<Node>) {
    for partition in list_moved_partitions(&node) {
        let cluster = node.get_cluster();
        if is_other_pass_due(&node) {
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

/// Takeovers and repairs are more urgent than a deletion, and cannot run at the same time.
fn is_other_pass_due(node: &Node) -> bool {
    !node.store.list_damaged_ranges().is_empty()
        || !list_missing_partitions(node).is_empty()
        || super::lost_votes::has_proof(&*node.store)
}

async fn delete_partition(node: &Arc<Node>, partition: Partition) -> Result<(), StoreError> {
    // If the fence is not stored first, a restart could serve the partition without its records.
    node.lock_partition(partition).clear_fenced_epoch()?;
    if !records::delete_partition(node, partition, || pause_deletion(node)).await? {
        return Ok(());
    }
    tracing::info!(target: "audit", partition = partition.0, "moved partition deleted");
    node.lock_partition(partition).set_data_state(DataState::Absent)
}

/// Returns whether the deletion continues.
async fn pause_deletion(node: &Node) -> bool {
    if !upcalls::has_lagged_recently(node) {
        node.yield_to_logins().await;
        return true;
    }
    node.environment.sleep(RECENT_LAG_PAUSE).await;
    !is_other_pass_due(node)
}
