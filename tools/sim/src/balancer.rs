//! The production [`Balancer`] on the simulated network, and a model of the nodes' load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use futures::future::{Either, select};
use parking_lot::Mutex;
use splitpass_node::Node;
use splitpass_node::balance::{
    Administrator, Balancer, DiskUsage, LoadSample, MoveSurvey, NodeReport, Plan, Policy,
    ROUND_INTERVAL, SAMPLE_INTERVAL,
};
use splitpass_protocol::cluster::{Cluster, ClusterDocument, NodeAddress};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use crate::{Host, NodeName, ProcessId, Simulation};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The utilization of a node of normal speed that serves all partitions.
const FULL_UTILIZATION: f32 = 0.6;
const DISK: DiskUsage = DiskUsage { database_bytes: 1 << 20, available_bytes: 1 << 40 };

/// Gives every running node its samples. Work takes no time, so a slow node only reports that it is.
#[derive(Default)]
pub struct LoadModel {
    /// How many times longer than normal each node takes.
    slowdowns: Arc<Mutex<BTreeMap<NodeName, f32>>>,
}

/// One `splitpass operator balance --watch`.
pub struct SimulatedBalancer<'a> {
    balancer: Balancer,
    administrator: SimulatedAdministrator<'a>,
}

struct SimulatedAdministrator<'a> {
    simulation: &'a Simulation,
    operator: OperatorIndex,
    /// The host whose links it shares.
    host: Host,
}

impl LoadModel {
    /// A `factor` of 1 makes the node normal again.
    pub fn set_slowdown(&self, name: NodeName, factor: f32) {
        self.slowdowns.lock().insert(name, factor);
    }

    /// Runs until it is dropped.
    pub async fn sample_nodes(&self, simulation: &Simulation) {
        let mut processes = BTreeMap::<NodeName, ProcessId>::new();
        loop {
            for name in simulation.list_nodes() {
                if let Some((process, node)) = simulation.network.get_listener(name)
                    && processes.insert(name, process) != Some(process)
                {
                    let (scheduler, slowdowns) =
                        (Arc::clone(&simulation.scheduler), Arc::clone(&self.slowdowns));
                    let task = async move {
                        loop {
                            let slowdown = slowdowns.lock().get(&name).copied().unwrap_or(1.0);
                            node.record_load(build_sample(&node, slowdown));
                            scheduler.sleep(SAMPLE_INTERVAL).await;
                        }
                    };
                    simulation.scheduler.spawn(process, task.boxed());
                }
            }
            simulation.sleep(SAMPLE_INTERVAL).await;
        }
    }
}

impl<'a> SimulatedBalancer<'a> {
    /// The balancer reaches the nodes that `host` reaches.
    pub fn new(
        simulation: &'a Simulation,
        operator: OperatorIndex,
        host: Host,
        policy: Policy,
    ) -> Self {
        Self {
            balancer: Balancer::new((*simulation.get_cluster()).clone(), operator, policy),
            administrator: SimulatedAdministrator { simulation, operator, host },
        }
    }

    /// Returns the `cluster.json` of the last plan, or with its moves once they are published.
    pub fn get_cluster(&self) -> &Cluster {
        self.balancer.get_cluster()
    }

    /// Waits for the next round, and returns its plan.
    pub async fn plan_round(&mut self) -> Plan {
        let simulation = self.administrator.simulation;
        simulation.sleep(ROUND_INTERVAL).await;
        self.balancer.plan_round(&self.administrator, simulation.scheduler.get_elapsed_time()).await
    }

    /// Has the plan's destinations begin their copies.
    pub async fn begin_stagings(&self, plan: &Plan) {
        self.balancer.begin_stagings(&self.administrator, plan).await;
    }

    /// Returns whether a node has taken a new placement.
    pub async fn publish_plan(&mut self, plan: &Plan) -> bool {
        let keys = self.administrator.simulation.get_keys(self.administrator.operator);
        self.balancer.publish_plan(&self.administrator, plan, &keys).await.unwrap_or(false)
    }

    /// Runs until it is dropped.
    pub async fn watch_nodes(mut self) {
        loop {
            let plan = self.plan_round().await;
            self.begin_stagings(&plan).await;
            self.publish_plan(&plan).await;
        }
    }
}

impl SimulatedAdministrator<'_> {
    /// Runs `handle` in the process of the node at `address`.
    async fn call_node<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
        &self,
        address: &NodeAddress,
        handle: impl FnOnce(Arc<Node>) -> F + Send + 'static,
    ) -> Option<T> {
        let (network, name) =
            (&self.simulation.network, NodeName { operator: self.operator, id: address.id });
        let exchange = async {
            network.cross_link(self.host, Host::Node(name)).await.then_some(())?;
            let ((process, node), (sender, receiver)) =
                (network.get_listener(name)?, oneshot::channel());
            network
                .scheduler
                .spawn(process, async { drop(sender.send(handle(node).await)) }.boxed());
            let response = receiver.await.ok()?;
            network.cross_link(Host::Node(name), self.host).await.then_some(response)?
        };
        match select(exchange.boxed_local(), network.scheduler.sleep(REQUEST_TIMEOUT)).await {
            Either::Left((response, _)) => response,
            Either::Right(_) => None,
        }
    }
}

impl Administrator for SimulatedAdministrator<'_> {
    async fn fetch_report(&self, node: &NodeAddress) -> Option<NodeReport> {
        self.call_node(node, async |node| Some(node.build_report(DISK))).await
    }

    async fn fetch_document(&self, node: &NodeAddress) -> Option<ClusterDocument> {
        self.call_node(node, async |node| Some(node.get_cluster().get_document().clone())).await
    }

    async fn survey_move(
        &self,
        node: &NodeAddress,
        source: NodeId,
        partitions: &[Partition],
    ) -> Option<MoveSurvey> {
        let partitions = partitions.to_vec();
        let survey =
            move |node: Arc<Node>| async move { node.survey_move(source, &partitions).await.ok() };
        self.call_node(node, survey).await
    }

    async fn stage_partitions(
        &self,
        node: &NodeAddress,
        partitions: &[Partition],
        max_rate: u32,
    ) -> Option<()> {
        let partitions = partitions.to_vec();
        let stage =
            move |node: Arc<Node>| async move { node.stage_partitions(&partitions, max_rate).ok() };
        self.call_node(node, stage).await
    }

    async fn update_cluster(&self, node: &NodeAddress, cluster: &Cluster) -> Option<()> {
        let document = cluster.get_document().clone();
        self.call_node(node, |node| async move { node.update_cluster(&document).ok() }).await
    }
}

fn build_sample(node: &Node, slowdown: f32) -> LoadSample {
    let partition_count = f32::from(node.get_cluster().get_settings().partition_count);
    let demand =
        FULL_UTILIZATION * slowdown * node.list_served_partitions().len() as f32 / partition_count;
    LoadSample {
        served_count: (1000.0 * demand.min(1.0)) as u64,
        dropped_count: (1000.0 * (demand - 1.0)) as u64,
        queueing_delay: Duration::ZERO,
        utilization: demand.min(1.0),
    }
}
