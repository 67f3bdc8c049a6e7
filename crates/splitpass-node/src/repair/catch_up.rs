//! Fetching every acknowledged record on an administrator's request, before a key is erased.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{Partition, THRESHOLD};

use super::copy_partition;
use crate::Node;

const CONCURRENT_PARTITION_COUNT: usize = 64;

impl Node {
    /// Returns once this node durably has, for each partition that it serves, the records of two
    /// peers. Every write that was acknowledged before the call is at one of three operators.
    pub async fn catch_up(self: &Arc<Self>) -> Result<(), Refusal> {
        stream::iter(self.list_served_partitions())
            .map(|partition| copy_from_peers(self, partition))
            .buffer_unordered(CONCURRENT_PARTITION_COUNT)
            .try_collect::<()>()
            .await?;
        Ok(self.store.flush().await?)
    }
}

async fn copy_from_peers(node: &Arc<Node>, partition: Partition) -> Result<(), Refusal> {
    let cluster = node.get_cluster();
    let copies = (node.operator.iter_peers())
        .map(|peer| (peer, node.get_holder(&cluster, peer, partition)))
        .filter(|(peer, holder)| node.is_reachable(*peer, holder.id))
        .map(|(peer, holder)| copy_partition(node, partition, peer, holder));
    let source_count = join_all(copies.collect::<Vec<_>>()).await.iter().flatten().count();
    if source_count + 1 < THRESHOLD {
        return Err(Refusal::NotReady(format!(
            "it may lack records of partition {}, because only {source_count} of its peers answer",
            partition.0
        )));
    }
    Ok(())
}
