//! Readiness, takeover progress and peer liveness.

use std::sync::atomic::Ordering::SeqCst;

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

use crate::Node;
use crate::ownership::partitions::{DataState, iter_partitions};

/// A snapshot of a node's ownership, clock and peers. Counters restart with the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryStatistics {
    /// Partitions that the shard map assigns to the node.
    pub assigned_partition_count: usize,
    /// Assigned partitions that the node serves. The rest await a takeover.
    pub served_partition_count: usize,
    /// Partitions that are assigned to another node and not yet deleted here.
    pub outgoing_partition_count: usize,
    /// Partitions that the node copies or has copied before their move.
    pub staged_partition_count: usize,
    /// Partitions of the node in the base shard map that a placement assigns to another node.
    pub displaced_partition_count: usize,
    /// Counter: staged partitions whose copy failed or was not used.
    pub abandoned_copy_count: u64,
    /// Counter: partitions taken over.
    pub takeover_count: u64,
    /// Counter: tries to take over a partition that failed and will be repeated.
    pub failed_takeover_count: u64,
    /// Counter: partitions that the node stopped serving because of a claim.
    pub fenced_partition_count: u64,
    /// Counter: times that a peer proved the store to be rolled back.
    pub rollback_count: u64,
    /// False after a wall-clock step or suspension, until two peers confirm the time.
    pub is_time_trusted: bool,
    /// The outcome of the last heartbeats, by operator offset.
    pub liveness: [OperatorLiveness; OPERATOR_COUNT],
}

/// The nodes of one operator with which a node shares partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperatorLiveness {
    /// How many there are.
    pub node_count: usize,
    /// How many answered the last heartbeat.
    pub reachable_node_count: usize,
}

impl Node {
    /// Returns whether the node answers for all partitions that the shard map assigns to it.
    pub fn is_ready(&self) -> bool {
        let cluster = self.get_cluster();
        self.ownership.partitions.is_checked()
            && !self.ownership.positions.is_store_failing()
            && self.store.check_writable().is_ok()
            && self.get_trusted_time().is_ok()
            && iter_partitions(&cluster).all(|partition| {
                self.is_serving(partition) || !self.is_assigned(&cluster, partition)
            })
            && self.takeover.takeovers.is_durable()
    }

    /// Returns the outcome of the last heartbeats, by operator offset.
    pub fn get_liveness(&self) -> [OperatorLiveness; OPERATOR_COUNT] {
        OperatorIndex::ALL.map(|operator| {
            let (reachable_node_count, node_count) = self.ownership.links.count_nodes(operator);
            OperatorLiveness { node_count, reachable_node_count }
        })
    }

    /// Returns the progress of takeovers, and the state of the clock and the peers.
    pub fn get_recovery_statistics(&self) -> RecoveryStatistics {
        let (state, takeovers) = (&self.ownership, &self.takeover.takeovers);
        let mut statistics = RecoveryStatistics {
            abandoned_copy_count: self.takeover.staging.abandoned_count.load(SeqCst),
            takeover_count: takeovers.takeover_count.load(SeqCst),
            failed_takeover_count: takeovers.failure_count.load(SeqCst),
            fenced_partition_count: state.partitions.fence_count.load(SeqCst),
            rollback_count: state.positions.get_rollback_count(),
            is_time_trusted: self.get_trusted_time().is_ok(),
            liveness: self.get_liveness(),
            ..RecoveryStatistics::default()
        };
        let cluster = self.get_cluster();
        let base_shard_map = cluster.get_operator(self.operator).get_base_shard_map();
        for partition in iter_partitions(&cluster) {
            if self.is_assigned(&cluster, partition) {
                statistics.assigned_partition_count += 1;
                statistics.served_partition_count += usize::from(self.is_serving(partition));
                continue;
            }
            statistics.displaced_partition_count +=
                usize::from(base_shard_map.get_owner(partition) == self.id);
            if state.partitions.get_data_state(partition) != DataState::Absent {
                let is_staged = self.lock_partition(partition).is_staged();
                statistics.staged_partition_count += usize::from(is_staged);
                statistics.outgoing_partition_count += usize::from(!is_staged);
            }
        }
        statistics
    }
}
