//! Updates of one operator's entry in `cluster.json`: resharding, replacement and key rotation.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::cluster::{EpochKeys, NodeAddress, OperatorChange};
use splitpass_protocol::{NodeId, OperatorIndex};

use super::Scenario;
use crate::NodeName;

/// How long an update may take to reach every node. It includes waiting for other faults to end.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(150);

impl Scenario {
    /// Gives a new node its share of the operator's partitions.
    pub(super) async fn add_node(&self, operator: OperatorIndex) {
        let new_name = self.put_node(operator);
        let ids: Vec<_> = self.list_operator_nodes(operator).iter().map(|name| name.id).collect();
        let shard_map =
            self.simulation.get_cluster().get_operator(operator).get_shard_map().rebalance(&ids);
        self.change_entry(operator, OperatorChange::SetShardMap(shard_map));
        self.simulation.start(new_name);
        self.interrupt_randomly(NodeName { operator, id: ids[self.sample_range(0..ids.len())] })
            .await;
    }

    /// Replaces a paused node, which later resumes without having heard of it.
    pub(super) async fn replace_node(&self, old_name: NodeName, pause_duration: Duration) {
        let operator = old_name.operator;
        self.simulation.pause(old_name);
        let new_name = self.put_node(operator);
        let cluster = self.simulation.get_cluster();
        let shard_map =
            cluster.get_operator(operator).get_shard_map().replace_node(old_name.id, new_name.id);
        self.change_entry(operator, OperatorChange::SetShardMap(shard_map));
        self.simulation.start(new_name);
        self.interrupt_randomly(new_name).await;
        self.simulation.sleep(pause_duration).await;
        self.simulation.resume(old_name);
    }

    /// Adds keys, and activates them once every node knows them.
    pub(super) async fn rotate_keys(&self, operator: OperatorIndex) {
        let simulation = &self.simulation;
        let key_epoch = simulation.get_cluster().get_operator(operator).get_key_epoch() + 1;
        let epoch_keys = simulation.scheduler.sample(EpochKeys::generate);
        let public_keys =
            epoch_keys.build_public_keys(format!("{operator}.{key_epoch}").into_bytes());
        simulation
            .set_keys(&Arc::new(simulation.get_keys(operator).with_epoch(key_epoch, epoch_keys)));
        self.spread_change(operator, OperatorChange::AddKeys(public_keys)).await;
        self.spread_change(operator, OperatorChange::ActivateKeys(key_epoch)).await;
    }

    /// Gives `change` to one node of `operator`, and waits until every honest node has it.
    pub(super) async fn spread_change(&self, operator: OperatorIndex, change: OperatorChange) {
        let simulation = &self.simulation;
        self.change_entry(operator, change);
        let (cluster, first_name) =
            (simulation.get_cluster(), self.list_operator_nodes(operator)[0]);
        simulation
            .get_node(first_name)
            .update_cluster(cluster.get_document())
            .expect("the update is valid");
        let revision = cluster.get_operator(operator).get_revision();
        let has_update = |name: &NodeName| {
            self.malicious_operators.contains(&name.operator)
                || simulation.is_running(*name)
                    && simulation
                        .get_node(*name)
                        .get_cluster()
                        .get_operator(operator)
                        .get_revision()
                        >= revision
        };
        let has_spread = simulation
            .wait_until(GOSSIP_TIMEOUT, || simulation.list_nodes().iter().all(has_update))
            .await;
        assert!(has_spread, "operator {operator}'s update has not spread after {GOSSIP_TIMEOUT:?}");
    }

    fn put_node(&self, operator: OperatorIndex) -> NodeName {
        let id = NodeId(self.list_operator_nodes(operator).len() as u16 + 1);
        self.change_entry(
            operator,
            OperatorChange::PutNodes(vec![NodeAddress::build_placeholder(operator, id)]),
        );
        NodeName { operator, id }
    }

    fn change_entry(&self, operator: OperatorIndex, change: OperatorChange) {
        let cluster = self
            .simulation
            .get_cluster()
            .change_own_entry(&self.simulation.get_keys(operator), change);
        self.simulation.set_cluster(Arc::new(cluster.expect("the change is valid")));
        self.workload.record_retirements(&self.simulation.get_cluster());
    }
}
