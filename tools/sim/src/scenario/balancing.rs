//! Balancers beside the random faults, and the slow and dead nodes on which they act.

use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{join, join_all, select};
use splitpass_history::{Outage, OutageKind};
use splitpass_node::balance::{Plan, Policy, Reason};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::ShardMap;

use super::Scenario;
use super::faults::{Fault, RECOVERY_TIMEOUT};
use crate::balancer::{LoadModel, SimulatedBalancer};
use crate::{Host, NodeName};

/// Short enough for a scenario. The silence outlasts every other fault.
const POLICY: Policy =
    Policy { lag_s: 3, silence_s: 18, health_s: 10, max_utilization: 0.85, copy_rate: 1000 };
/// How long a destroyed node stays down if its partitions are not taken over.
const MAX_DOWNTIME: Duration = Duration::from_secs(45);

impl Scenario {
    /// Runs one or two balancers for each operator, until their last moves have ended.
    pub(super) async fn run_balancing(&self) {
        let model = LoadModel::default();
        let operators = OperatorIndex::ALL;
        let second_operators = operators.iter().filter(|_| self.sample_bool(0.3));
        let balancers = operators.iter().chain(second_operators).map(|it| self.run_balancer(*it));
        let slowdowns = operators.iter().map(|it| self.run_slowdowns(*it, &model));
        let tasks = join(join(join_all(balancers), join_all(slowdowns)), self.destroy_nodes());
        select(tasks.boxed_local(), model.sample_nodes(&self.simulation).boxed_local()).await;
    }

    async fn run_balancer(&self, operator: OperatorIndex) {
        // Beside a node, it is cut off with that node.
        let host = if self.sample_bool(0.5) { Host::Client } else { Host::Node(operator.into()) };
        let mut balancer = SimulatedBalancer::new(&self.simulation, operator, host, POLICY);
        self.sleep_randomly(0.01, 2.0).await;
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        let run_rounds = async move {
            while self.is_active() {
                let plan = balancer.plan_round().await;
                balancer.begin_stagings(&plan).await;
                if let Some(placement) = plan.build_placement(balancer.get_cluster(), operator)
                    && let Some(counter) = self.admit_moves(&plan)
                {
                    let start_us = self.workload.get_time_us();
                    let old_map =
                        balancer.get_cluster().get_operator(operator).get_shard_map().clone();
                    counter.update(|count| count + 1);
                    self.log_event(format!(
                        "operator {operator} moves {:?} to {placement:?}",
                        plan.moves
                    ));
                    // A node may have the placement although its response was lost.
                    balancer.publish_plan(&plan).await;
                    let moved = plan.moves.iter().flat_map(|it| it.partitions.clone()).collect();
                    sender.unbounded_send((start_us, old_map, moved, counter)).expect("it is open");
                }
            }
        };
        let record_moves = futures::StreamExt::for_each_concurrent(
            receiver,
            None,
            async |(start_us, old_map, moved, counter): (
                _,
                ShardMap,
                Vec<_>,
                &std::cell::Cell<_>,
            )| {
                let new_map = self.wait_until_moved(operator).await;
                let outage = Outage::new(
                    operator,
                    start_us,
                    self.workload.get_time_us(),
                    OutageKind::Takeover,
                );
                // A placement that loses against another also moves that one's partitions.
                let mut outages = outage.split_takeover(&old_map, &new_map, None);
                outages.retain(|it| it.kind == OutageKind::Takeover);
                outages.extend(
                    moved.into_iter().map(|it| Outage { partitions: Some((it, it)), ..outage }),
                );
                self.outages.borrow_mut().extend(outages);
                self.log_event(format!("the moves of operator {operator} have ended"));
                counter.update(|count| count - 1);
            },
        );
        join(run_rounds, record_moves).await;
    }

    /// Returns the counter of the faults that the moves count as, if the promises apply with them.
    fn admit_moves(&self, plan: &Plan) -> Option<&std::cell::Cell<usize>> {
        let has_reason = |reason| plan.moves.iter().any(|it| it.reason == reason);
        match has_reason(Reason::Dead) {
            true => self.is_within_fault_model(Fault::EmptyDisk).then_some(&self.lost_disk_count),
            false => (has_reason(Reason::Cancellation)
                || self.is_within_fault_model(Fault::Resharding))
            .then_some(&self.resharding_count),
        }
    }

    /// Waits until the operator's running nodes agree on a shard map and serve it, and returns that.
    ///
    /// New clients, nodes and the administrator then start from their placement.
    async fn wait_until_moved(&self, operator: OperatorIndex) -> ShardMap {
        let simulation = &self.simulation;
        let list_nodes = || {
            let names = self.list_operator_nodes(operator).into_iter();
            Vec::from_iter(
                names.filter(|it| simulation.is_running(*it)).map(|it| simulation.get_node(it)),
            )
        };
        let is_settled = || {
            let nodes = list_nodes();
            for node in &nodes {
                let (cluster, mut document) =
                    (simulation.get_cluster(), simulation.get_cluster().get_document().clone());
                document.placements.clone_from(&node.get_cluster().get_document().placements);
                if let Ok(Some(merged)) = cluster.merge(&document) {
                    simulation.set_cluster(merged.into());
                }
            }
            let version = simulation.get_cluster().get_operator(operator).get_version();
            !nodes.is_empty()
                && nodes.iter().all(|it| {
                    it.get_cluster().get_operator(operator).get_version() == version
                        && it.is_ready()
                })
        };
        let has_settled = simulation.wait_until(RECOVERY_TIMEOUT, is_settled).await;
        assert!(has_settled, "the moves of operator {operator} last over {RECOVERY_TIMEOUT:?}");
        simulation.get_cluster().get_operator(operator).get_shard_map().clone()
    }

    async fn run_slowdowns(&self, operator: OperatorIndex, model: &LoadModel) {
        while self.is_active() {
            self.sleep_randomly(1.0, 40.0).await;
            let names = self.list_operator_nodes(operator);
            let name = names[self.sample_range(0..names.len())];
            self.log_event(format!("{name:?} is slow"));
            model.set_slowdown(name, 8.0);
            self.sleep_randomly(5.0, 30.0).await;
            model.set_slowdown(name, 1.0);
        }
    }

    /// Once a destroyed node's partitions are served elsewhere, its operator has no outage.
    async fn destroy_nodes(&self) {
        let simulation = &self.simulation;
        loop {
            self.sleep_randomly(10.0, 40.0).await;
            let operator = OperatorIndex::ALL[self.sample_range(0..OperatorIndex::ALL.len())];
            let is_faulty = &self.is_faulty[operator.to_offset()];
            if !self.is_active() {
                return;
            } else if is_faulty.replace(true) {
                continue;
            }
            let names = self.list_operator_nodes(operator);
            let name: NodeName = names[self.sample_range(0..names.len())];
            self.log_event(format!("{name:?} is destroyed"));
            let mut start_us = self.workload.get_time_us();
            let record_outage = |start_us| {
                let outage = Outage::new(
                    operator,
                    start_us,
                    self.workload.get_time_us(),
                    OutageKind::Restart,
                );
                self.outages.borrow_mut().push(outage);
            };
            simulation.crash(name);
            let is_replaced = || {
                let nodes =
                    names.iter().filter(|it| **it != name).map(|it| simulation.get_node(*it));
                nodes.into_iter().all(|node| {
                    node.is_ready()
                        && node.get_cluster().list_partitions(operator, name.id).is_empty()
                }) && simulation.get_cluster().list_partitions(operator, name.id).is_empty()
            };
            if simulation.wait_until(MAX_DOWNTIME, is_replaced).await {
                self.log_event(format!("{name:?} is replaced"));
                record_outage(start_us);
                self.sleep_randomly(1.0, 15.0).await;
                start_us = self.workload.get_time_us();
            }
            self.log_event(format!("{name:?} returns"));
            simulation.start(name);
            self.wait_until_recovered(operator).await;
            record_outage(start_us);
            is_faulty.set(false);
        }
    }
}
