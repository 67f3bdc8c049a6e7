//! Before a loss is accepted: collecting what the other nodes of this operator hold of a partition.
//!
//! Peers take an operator's state from one node. A backup from before a resharding, or the data of a
//! fenced owner, is on another.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{NodeId, Partition};

use super::import::import_state;
use super::pages::Source;
use super::peers::list_missing_partitions;
use crate::ownership::SourceRule;
use crate::records::BucketRange;
use crate::{Node, PeerError, shares};

const CONCURRENT_COPY_COUNT: usize = 16;

/// Why [`Node::merge_own_copies`] is incomplete. It may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot copy partition {} from node {}: {cause}", .partition.0, .node.0)]
pub struct MergeError {
    node: NodeId,
    partition: Partition,
    cause: PeerError,
}

impl Node {
    /// Imports the records, shares, instances and attempts that each other node of this operator,
    /// except `absent_nodes`, holds of the partitions that this node owns and lacks.
    ///
    /// It must succeed before [`Self::accept_data_loss`], which makes this node a source.
    pub async fn merge_own_copies(
        self: &Arc<Self>,
        absent_nodes: &[NodeId],
    ) -> Result<(), MergeError> {
        let (cluster, partitions) = (self.get_cluster(), list_missing_partitions(self));
        for address in cluster.get_operator(self.operator).iter_nodes() {
            if address.id == self.id || absent_nodes.contains(&address.id) {
                continue;
            }
            stream::iter(partitions.clone())
                .map(|partition| merge_copy(self, partition, address))
                .buffer_unordered(CONCURRENT_COPY_COUNT)
                .try_collect::<()>()
                .await?;
        }
        Ok(())
    }

    /// Returns the number of records in the store, whether or not the node serves them.
    pub fn count_stored_records(&self) -> u64 {
        let range = BucketRange::from_partition(Partition(0), 1);
        self.records.index.summarize_ranges(&[range]).record_count
    }
}

async fn merge_copy(
    node: &Arc<Node>,
    partition: Partition,
    address: &NodeAddress,
) -> Result<(), MergeError> {
    let (operator, rule) = (node.operator, SourceRule::AllWithLoss);
    let source = Source { node, partition, rule, operator, address, epoch: 0 };
    let merge = async {
        import_state(&source).await?;
        shares::copy_shares(node, partition, address).await
    };
    merge.await.map_err(|cause| MergeError { node: address.id, partition, cause })
}
