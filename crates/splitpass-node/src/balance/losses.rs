//! A balancer's memory of lost ranges. The placement of a concurrent balancer or of a key rotation may
//! lack them, and would then permit a second loss in the guess window.

use std::collections::BTreeMap;

use splitpass_protocol::cluster::{Cluster, Operator};
use splitpass_protocol::{NodeId, Partition};

use super::Plan;
use super::plan::iter_lost_nodes;

#[derive(Default)]
pub(super) struct KnownLosses {
    /// A new shard map ends the losses with the placement.
    shard_map_version: u64,
    /// Each partition's lost node, and the `loss_time_s` of the last placement that listed it.
    by_partition: BTreeMap<Partition, (NodeId, u32)>,
}

impl KnownLosses {
    pub(super) fn record_placement(&mut self, entry: &Operator) {
        if self.shard_map_version != entry.get_shard_map_version() {
            *self = Self { shard_map_version: entry.get_shard_map_version(), ..Self::default() };
        }
        let placement = entry.get_placement().unwrap_or_default();
        let losses = iter_lost_nodes(&placement).map(|it| (it.0, (it.1, placement.loss_time_s)));
        self.by_partition.extend(losses);
    }

    /// Makes `plan` restore the unexpired losses that `entry` lacks. Its moves ignore those, and so wait
    /// for the next round.
    pub(super) fn restore_losses(&mut self, cluster: &Cluster, entry: &Operator, plan: &mut Plan) {
        self.by_partition.retain(|_, (_, time_s)| !plan.has_loss_expired(cluster, *time_s));
        let placement = entry.get_placement().unwrap_or_default();
        plan.displaced_losses = (self.by_partition.iter())
            .filter(|(partition, _)| placement.get_lost_node(**partition).is_none())
            .map(|(partition, (node, _))| (*partition, *node))
            .collect();
        if !plan.displaced_losses.is_empty() {
            (plan.moves, plan.stagings, plan.is_unsettled) = (Vec::new(), Vec::new(), true);
        }
    }
}
