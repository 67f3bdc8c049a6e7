//! What a node tells its operator's balancer.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::{EntryVersion, ShardRange};
use splitpass_protocol::{NodeId, THRESHOLD, Timestamp};

use super::monitor::Activity;
use super::{LoadHistory, LoadSample};
use crate::Node;
use crate::ownership::PartitionRange;
use crate::ownership::partitions::iter_partitions;
use crate::takeover::get_previous_owner;

/// A slow node may miss a few heartbeats.
const MAX_SIBLING_SILENCE: Duration = Duration::from_secs(20);

/// One node's partitions, load and disk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    /// The node's number. Its certificate names only its operator.
    pub node: NodeId,
    /// The node's time.
    pub time: Timestamp,
    /// Of its operator's entry in its `cluster.json`.
    pub version: EntryVersion,
    /// Whether it serves all its partitions with all their shares, and can store more.
    pub is_ready: bool,
    /// The partitions for which it answers, even if they are assigned to another node.
    pub served_ranges: Vec<PartitionRange>,
    /// The partitions that it has yet to take over from another node, and that node.
    pub awaited_ranges: Vec<ShardRange>,
    /// The nodes in `awaited_ranges` that have not answered its heartbeats for 20 s.
    pub unreachable_nodes: Vec<NodeId>,
    /// The partitions of other nodes that it copies or has copied, and whether their copy is complete.
    pub staged_ranges: Vec<(PartitionRange, bool)>,
    /// Its load.
    pub load: LoadHistory,
    /// Its disk.
    pub disk: DiskUsage,
}

/// The volume of a node's data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskUsage {
    /// The size of the node's database.
    pub database_bytes: u64,
    /// The free space of the volume.
    pub available_bytes: u64,
}

impl Node {
    /// Adds the load of the last [`super::SAMPLE_INTERVAL`] to the node's history.
    pub fn record_load(&self, sample: LoadSample) {
        let statistics = self.get_recovery_statistics();
        let is_reachable = |peer: &splitpass_protocol::OperatorIndex| {
            statistics.liveness[peer.to_offset()].reachable_node_count > 0
        };
        let is_connected = self.operator.iter_peers().filter(is_reachable).count() + 1 >= THRESHOLD;
        let activity = Activity {
            served_partition_count: self.list_served_partitions().len(),
            is_connected,
            is_taking_over: statistics.served_partition_count < statistics.assigned_partition_count,
        };
        self.load_monitor.lock().add_sample(
            sample,
            activity,
            self.environment.get_monotonic_time(),
        );
    }

    /// Returns the summary of the recorded load.
    pub fn get_load_history(&self) -> LoadHistory {
        self.load_monitor.lock().get_history(self.environment.get_monotonic_time())
    }

    /// Returns the report for a balancer.
    pub fn build_report(&self, disk: DiskUsage) -> NodeReport {
        let cluster = self.get_cluster();
        let served = self.list_served_partitions().into_iter().map(|partition| (partition, ()));
        let awaited = iter_partitions(&cluster)
            .filter(|it| self.is_assigned(&cluster, *it) && !self.is_serving(*it))
            .map(|it| (it, get_previous_owner(self, &cluster, it)))
            .filter(|(_, previous_owner)| *previous_owner != self.id);
        let awaited_ranges: Vec<_> = (PartitionRange::coalesce(awaited).into_iter())
            .map(|(PartitionRange { first, last }, node)| ShardRange { first, last, node })
            .collect();
        let awaited_nodes = awaited_ranges.iter().map(|range| range.node);
        NodeReport {
            node: self.id,
            time: self.get_time(),
            version: cluster.get_operator(self.operator).get_version(),
            is_ready: self.can_join_quorum() && !self.is_awaiting_shares(),
            served_ranges: PartitionRange::coalesce(served).into_iter().map(|it| it.0).collect(),
            unreachable_nodes: awaited_nodes
                .filter(|id| self.measure_silence(self.operator, *id) >= MAX_SIBLING_SILENCE)
                .collect(),
            awaited_ranges,
            staged_ranges: PartitionRange::coalesce(self.list_staged_partitions()),
            load: self.get_load_history(),
            disk,
        }
    }
}
