//! One round of balancing, over any transport.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, ClusterError, NodeAddress, OperatorKeys,
};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use super::losses::KnownLosses;
use super::{Move, MoveSurvey, NodeReport, Obstacle, Plan, Policy, Reason, plan_moves};

/// The pause between two rounds.
pub const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// Requests to the operator's own nodes. Each returns `None` if it fails.
pub trait Administrator {
    /// Calls [`crate::Node::build_report`].
    fn fetch_report(&self, node: &NodeAddress) -> impl Future<Output = Option<NodeReport>>;

    /// Returns the node's `cluster.json`.
    fn fetch_document(&self, node: &NodeAddress) -> impl Future<Output = Option<ClusterDocument>>;

    /// Calls [`crate::Node::survey_move`].
    fn survey_move(
        &self,
        node: &NodeAddress,
        source: NodeId,
        partitions: &[Partition],
    ) -> impl Future<Output = Option<MoveSurvey>>;

    /// Calls [`crate::Node::stage_partitions`].
    fn stage_partitions(
        &self,
        node: &NodeAddress,
        partitions: &[Partition],
        max_rate: u32,
    ) -> impl Future<Output = Option<()>>;

    /// Calls [`crate::Node::update_cluster`].
    fn update_cluster(
        &self,
        node: &NodeAddress,
        cluster: &Cluster,
    ) -> impl Future<Output = Option<()>>;
}

/// Balances one operator. Any number may run at once, and beside an administrator.
pub struct Balancer {
    operator: OperatorIndex,
    policy: Policy,
    cluster: Cluster,
    reports: Vec<NodeReport>,
    /// Since when each node has failed to answer in every round in which another node has answered.
    silence_starts: BTreeMap<NodeId, Duration>,
    own_silence: Duration,
    losses: KnownLosses,
}

impl Balancer {
    /// `cluster` only has to list one of the operator's running nodes.
    pub fn new(cluster: Cluster, operator: OperatorIndex, policy: Policy) -> Self {
        let own_silence = Duration::from_secs(policy.silence_s.into());
        let (reports, silence_starts, losses) = Default::default();
        Self { operator, policy, cluster, reports, silence_starts, own_silence, losses }
    }

    /// Makes it take the caller's word that a silent node has been so for [`Policy::silence_s`].
    /// The other operators must still confirm that.
    #[must_use]
    pub fn skip_own_silence(self) -> Self {
        Self { own_silence: Duration::ZERO, ..self }
    }

    /// Returns the newest `cluster.json` of the operator's nodes in the last round.
    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns the reports of the last round.
    pub fn get_reports(&self) -> &[NodeReport] {
        &self.reports
    }

    /// Returns the moves that the nodes need and the other operators confirm. It changes nothing.
    ///
    /// `now` is on any monotonic clock.
    pub async fn plan_round(&mut self, administrator: &impl Administrator, now: Duration) -> Plan {
        let nodes = || self.cluster.get_operator(self.operator).iter_nodes();
        let fetch_report = async |node: &NodeAddress| {
            administrator.fetch_report(node).await.filter(|report| report.node == node.id)
        };
        self.reports = join_all(nodes().map(fetch_report)).await.into_iter().flatten().collect();
        let answering_nodes: BTreeSet<_> = self.reports.iter().map(|report| report.node).collect();
        let silent_nodes = nodes().map(|it| it.id).filter(|id| !answering_nodes.contains(id));
        self.silence_starts = (silent_nodes.filter(|_| !answering_nodes.is_empty()))
            .map(|id| (id, self.silence_starts.get(&id).copied().unwrap_or(now)))
            .collect();
        self.losses.record_placement(self.cluster.get_operator(self.operator));
        if !self.follow_nodes(administrator).await {
            return Plan::build_unsettled();
        }
        let is_dead = |start: &Duration| *start + self.own_silence <= now;
        let dead_nodes =
            self.silence_starts.iter().filter(|it| is_dead(it.1)).map(|it| *it.0).collect();
        let mut plan =
            plan_moves(&self.cluster, self.operator, &self.reports, &dead_nodes, &self.policy);
        let entry = self.cluster.get_operator(self.operator);
        self.losses.record_placement(entry);
        self.losses.restore_losses(&self.cluster, entry, &mut plan);

        let intended_moves = plan.stagings.iter().map(|it| &it.intended_move);
        let all_moves = Vec::from_iter(plan.moves.iter().chain(intended_moves).cloned());
        let results =
            join_all(all_moves.iter().map(|it| self.survey_move(administrator, it, &plan))).await;
        for (result, planned) in results.into_iter().zip(&all_moves) {
            let Err(obstacle) = result else { continue };
            plan.moves.retain(|it| it != planned);
            plan.stagings.retain(|it| it.intended_move != *planned);
            if planned.reason != Reason::Return {
                plan.obstacles.insert(planned.source, obstacle);
            }
        }
        plan
    }

    /// Has the destinations of the last round's `plan` begin their copies. The next round repeats those
    /// that fail.
    pub async fn begin_stagings(&self, administrator: &impl Administrator, plan: &Plan) {
        join_all(plan.stagings.iter().map(|staging| {
            let Move { destination, partitions, .. } = &staging.intended_move;
            administrator.stage_partitions(
                self.get_address(*destination),
                partitions,
                staging.max_rate,
            )
        }))
        .await;
    }

    /// Signs the placement for the last round's `plan`, and gives it to the nodes that it concerns.
    ///
    /// Returns whether one has taken it.
    pub async fn publish_plan(
        &mut self,
        administrator: &impl Administrator,
        plan: &Plan,
        keys: &OperatorKeys,
    ) -> Result<bool, ClusterError> {
        let Some(placement) = plan.build_placement(&self.cluster, self.operator) else {
            return Ok(false);
        };
        let cluster = self.cluster.set_placement(keys, &placement)?;
        let mut recipients: BTreeSet<_> =
            plan.moves.iter().flat_map(|it| [it.source, it.destination]).collect();
        recipients.retain(|id| !self.silence_starts.contains_key(id));
        recipients.extend(self.reports.first().map(|report| report.node));
        let update = |id| administrator.update_cluster(self.get_address(id), &cluster);
        let is_taken = join_all(recipients.into_iter().map(update)).await.contains(&Some(()));
        if is_taken {
            self.cluster = cluster;
        }
        Ok(is_taken)
    }

    async fn survey_move(
        &self,
        administrator: &impl Administrator,
        planned: &Move,
        plan: &Plan,
    ) -> Result<(), Obstacle> {
        if planned.reason == Reason::Cancellation {
            return Ok(());
        }
        let node = self.get_address(planned.destination);
        let survey = administrator.survey_move(node, planned.source, &planned.partitions).await;
        let report = self.reports.iter().find(|report| report.node == planned.source);
        let lag_s = report.map_or(0, |report| report.load.lag_s);
        let mut survey = survey.ok_or(Obstacle::Disputed)?;
        // The switch of a complete copy asks little of the sources.
        survey.has_healthy_sources |=
            planned.reason != Reason::Dead && plan.moves.contains(planned);
        planned.check_survey(survey, lag_s, &self.policy)
    }

    /// Replaces the balancer's `cluster.json` with the nodes' newest, so that it never publishes a link of
    /// a chain. Returns whether the reports cover that document's nodes.
    async fn follow_nodes(&mut self, administrator: &impl Administrator) -> bool {
        let Some(newest) = self.reports.iter().max_by_key(|report| report.version) else {
            return false;
        };
        let entry = self.cluster.get_operator(self.operator);
        if newest.version == entry.get_version() {
            return true;
        }
        let document = administrator.fetch_document(self.get_address(newest.node)).await;
        let Some(Ok(cluster)) = document.map(|it| self.cluster.verify_report(it)) else {
            return false;
        };
        let has_same_nodes =
            entry.iter_nodes().eq(cluster.get_operator(self.operator).iter_nodes());
        self.cluster = cluster;
        has_same_nodes
    }

    fn get_address(&self, id: NodeId) -> &NodeAddress {
        self.cluster.get_operator(self.operator).get_node(id).expect("reports are of listed nodes")
    }
}
