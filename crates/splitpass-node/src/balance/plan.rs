//! The decision: which partitions go where. It is a function of the nodes' reports.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use splitpass_protocol::cluster::{Cluster, Operator, Placement, ShardRange};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use super::{LoadHistory, MoveSurvey, NodeReport};
use crate::ownership::PartitionRange;

/// A node's load reflects its partitions after this long.
const MIN_STABILITY_S: u32 = 5;
/// A slow node keeps the load of this fraction of the packets that it serves.
const RETAINED_LOAD: f32 = 0.7;
/// Every destination gains the source's peers, and adds a range to the placement.
const MAX_DESTINATION_COUNT: usize = 5;
/// While a destination copies, it also forwards the requests, which costs more than serving them. So a
/// step fills only this fraction of its room, and the next step depends on how it has coped.
const STEP_FRACTION: f32 = 0.125;
/// The least and the greatest step, as fractions of the mean node's partitions. Only the destination's
/// room limits a step from a dead node, whose accounts lack an operator meanwhile.
const STEP_BOUNDS: [f32; 2] = [1.0 / 32.0, 0.25];
/// A lagging node is an outlier if a partition costs it this many times the median.
const OUTLIER_FACTOR: f32 = 2.5;
/// Any other must lag this many times longer. On busy hosts, most nodes shed for a minute now and then.
const MILD_LAG_FACTOR: u32 = 4;
/// A node that drops this fraction of its packets takes its next step without waiting for the last.
const SEVERE_DROPPED_FRACTION: f32 = 0.25;
/// A node that has given up partitions helps another after [`Policy::health_s`] divided by this.
const RELIEVED_HEALTH_DIVISOR: u32 = 10;
/// Partitions return up to this utilization even from a less busy node.
const IDLE_UTILIZATION: f32 = 0.5;
/// Makes the number of partitions decide between idle nodes.
const MIN_PARTITION_UTILIZATION: f32 = 1e-6;
/// The free space that a destination keeps, beside a quarter of its database.
const RESERVE_BYTES: u64 = 1 << 30;
/// While a takeover of lost partitions is pending, `loss_time_s` is renewed at this interval.
const LOSS_RENEWAL_S: u32 = 60;

/// When partitions move.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// A node that has lagged this long is slow.
    pub lag_s: u32,
    /// A node that its operator and three others have missed this long is dead.
    pub silence_s: u32,
    /// A node gets its partitions back once it has been healthy this long.
    pub health_s: u32,
    /// No move may take its destination's utilization above this.
    pub max_utilization: f32,
}

/// The result of [`plan_moves`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plan {
    /// No partition is in two of them.
    pub moves: Vec<Move>,
    /// The slow or dead nodes that keep partitions, and why.
    pub obstacles: BTreeMap<NodeId, Obstacle>,
    /// Whether an earlier move is in progress, or a node may soon count as slow.
    pub is_unsettled: bool,
    /// The earliest and the latest Unix time in the reports. A wrong clock then frees no lost range.
    min_time_s: u32,
    max_time_s: u32,
    /// Whether a partition that the placement lists as lost has yet to be taken over.
    has_pending_loss: bool,
}

/// Some partitions' change of owner.
#[derive(Clone, Debug, PartialEq)]
pub struct Move {
    /// Why they move.
    pub reason: Reason,
    /// The node that gives them up.
    pub source: NodeId,
    /// Their new owner.
    pub destination: NodeId,
    /// In ascending order.
    pub partitions: Vec<Partition>,
}

/// Why partitions move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The source has lagged.
    Slow,
    /// The source is dead, so the takeover does without it.
    Dead,
    /// The destination owns them in the base shard map, and is healthy again.
    Return,
    /// The source cannot complete its takeover from the destination, which still serves them.
    Cancellation,
}

/// Why a slow or dead node keeps partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// See [`Policy::max_utilization`].
    #[error(
        "no other node has been healthy for long enough, and has CPU time and disk space for them"
    )]
    NoRoom,
    /// See [`Placement::lost_ranges`].
    #[error("they were already taken from a dead node within the guess window")]
    RecentLoss,
    /// An administrator's resharding is in progress.
    #[error("a resharding is in progress")]
    Resharding,
    /// See [`MoveSurvey::silence_s`].
    #[error("fewer than three other operators serve them with this release and cluster.json")]
    TooFewPeers,
    /// See [`MoveSurvey::has_healthy_sources`].
    #[error("the other operators' nodes are too busy to be copied from")]
    BusySources,
    /// See [`Policy::silence_s`].
    #[error("three other operators have not missed it for long enough")]
    ShortSilence,
    /// The operator's own network is split.
    #[error("it answers the balancer or the destination, but not both")]
    Disputed,
}

struct Planner<'a> {
    entry: &'a Operator,
    policy: &'a Policy,
    /// Only those with the balancer's version of the entry.
    reports: BTreeMap<NodeId, &'a NodeReport>,
    /// Each node's partitions by the shard map, and those that it serves.
    assigned: BTreeMap<NodeId, Vec<Partition>>,
    served: BTreeMap<NodeId, BTreeSet<Partition>>,
    /// The partitions that the plan has given to each node.
    added_counts: BTreeMap<NodeId, usize>,
    /// The nodes that lack some of their partitions in the base shard map.
    relieved_nodes: BTreeSet<NodeId>,
    /// Without its lost ranges, if they have expired.
    placement: Placement,
    /// The medians over the nodes that serve partitions.
    partition_utilization: f32,
    partition_bytes: u64,
    mean_partition_count: f32,
    plan: Plan,
}

impl Default for Policy {
    fn default() -> Self {
        Self { lag_s: 30, silence_s: 300, health_s: 600, max_utilization: 0.7 }
    }
}

/// Returns the moves that `operator` needs. Each but a cancellation must pass [`Move::check_survey`].
///
/// `reports` are those of the nodes that answer. The balancer has missed `dead_nodes` for
/// [`Policy::silence_s`].
pub fn plan_moves(
    cluster: &Cluster,
    operator: OperatorIndex,
    reports: &[NodeReport],
    dead_nodes: &BTreeSet<NodeId>,
    policy: &Policy,
) -> Plan {
    let mut planner = Planner::new(cluster, operator, reports, policy);
    let is_moving = reports.iter().any(|report| !report.awaited_ranges.is_empty());
    let is_lagging = |it: &NodeReport| it.load.lag_s > 0 && !planner.is_slow(it);
    planner.plan.is_unsettled = is_moving
        || planner.reports.len() < reports.len()
        || reports.iter().any(|it| is_lagging(it) || it.load.stability_s < MIN_STABILITY_S);
    let is_slow = |it: &&NodeReport| planner.is_slow(it);
    let mut slow_reports: Vec<_> = planner.reports.values().copied().filter(is_slow).collect();
    if is_moving && planner.entry.get_placement().is_none() {
        let nodes = slow_reports.iter().map(|it| it.node).chain(dead_nodes.iter().copied());
        planner.plan.obstacles.extend(nodes.map(|node| (node, Obstacle::Resharding)));
        return planner.plan;
    }
    planner.cancel_moves(reports);
    dead_nodes.iter().for_each(|node| planner.replace_dead_node(*node));
    slow_reports.sort_by(|a, b| b.load.dropped_fraction.total_cmp(&a.load.dropped_fraction));
    slow_reports.into_iter().for_each(|report| planner.relieve_slow_node(report));
    planner.return_partitions();
    planner.plan
}

impl Plan {
    pub(super) fn build_unsettled() -> Self {
        Self { is_unsettled: true, ..Self::default() }
    }

    /// Returns the placement of `operator` after the moves, or `None` if the current one stays.
    pub fn build_placement(&self, cluster: &Cluster, operator: OperatorIndex) -> Option<Placement> {
        let entry = cluster.get_operator(operator);
        let current = get_unexpired_placement(cluster, entry, self);
        let is_renewal_due = self.has_pending_loss
            && self.max_time_s >= current.loss_time_s.saturating_add(LOSS_RENEWAL_S);
        if self.moves.is_empty() && !is_renewal_due {
            return None;
        }
        let mut owners: Vec<_> = entry.get_shard_map().iter_owners().collect();
        let mut lost_nodes: BTreeMap<_, _> = (current.lost_ranges.iter())
            .flat_map(|range| range.iter_partitions().map(|it| (it, range.node)))
            .collect();
        for Move { reason, source, destination, partitions } in &self.moves {
            partitions.iter().for_each(|it| owners[usize::from(it.0)] = *destination);
            if *reason == Reason::Dead {
                lost_nodes.extend(partitions.iter().map(|it| (*it, *source)));
            }
        }
        let moved = std::iter::zip(owners, entry.get_base_shard_map().iter_owners())
            .zip((0..=u16::MAX).map(Partition))
            .filter_map(|((owner, base_owner), it)| (owner != base_owner).then_some((it, owner)));
        let has_loss =
            self.has_pending_loss || self.moves.iter().any(|it| it.reason == Reason::Dead);
        Some(Placement {
            moved_ranges: build_ranges(moved),
            lost_ranges: build_ranges(lost_nodes),
            loss_time_s: current.loss_time_s.max(if has_loss { self.max_time_s } else { 0 }),
        })
    }
}

impl Move {
    /// Fails unless the destination's `survey` permits the move. The source has lagged for `lag_s`.
    pub fn check_survey(
        &self,
        survey: MoveSurvey,
        lag_s: u32,
        policy: &Policy,
    ) -> Result<(), Obstacle> {
        // A range whose nodes are all slow has no other remedy.
        let is_overdue = lag_s >= policy.lag_s.saturating_mul(MILD_LAG_FACTOR);
        let silence_s = survey.silence_s.ok_or(Obstacle::TooFewPeers)?;
        match (self.reason == Reason::Dead, survey.is_source_reachable) {
            (true, true) | (false, false) => Err(Obstacle::Disputed),
            (true, false) if silence_s < policy.silence_s => Err(Obstacle::ShortSilence),
            _ if !survey.has_healthy_sources && !is_overdue => Err(Obstacle::BusySources),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Move {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, source, destination) =
            (self.partitions.len(), self.source.0, self.destination.0);
        write!(formatter, "{count} partitions from node {source} to node {destination}, because ")?;
        match self.reason {
            Reason::Slow => write!(formatter, "node {source} is slow"),
            Reason::Dead => write!(formatter, "node {source} is dead"),
            Reason::Return => write!(formatter, "node {destination} is healthy again"),
            Reason::Cancellation => write!(formatter, "node {source} cannot take them over"),
        }
    }
}

impl<'a> Planner<'a> {
    fn new(
        cluster: &'a Cluster,
        operator: OperatorIndex,
        all_reports: &'a [NodeReport],
        policy: &'a Policy,
    ) -> Self {
        let entry = cluster.get_operator(operator);
        let current_reports = all_reports.iter().filter(|it| it.version == entry.get_version());
        let list_served = |report: &NodeReport| {
            (report.node, report.served_ranges.iter().flat_map(|it| it.iter_partitions()).collect())
        };
        let served: BTreeMap<_, BTreeSet<_>> = all_reports.iter().map(list_served).collect();
        let mut assigned: BTreeMap<_, _> =
            entry.iter_nodes().map(|it| (it.id, Vec::new())).collect();
        for range in entry.get_shard_map().get_ranges() {
            assigned.entry(range.node).or_default().extend(range.iter_partitions());
        }
        let owners =
            entry.get_shard_map().iter_owners().zip(entry.get_base_shard_map().iter_owners());
        let compute_median = |get_total: fn(&NodeReport) -> f32| {
            let serving_reports = all_reports.iter().filter(|it| !served[&it.node].is_empty());
            let mut values: Vec<_> =
                serving_reports.map(|it| get_total(it) / served[&it.node].len() as f32).collect();
            values.sort_by(f32::total_cmp);
            values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
        };
        let placement = entry.get_placement().unwrap_or_default();
        let is_pending = |range: &ShardRange| {
            range.iter_partitions().any(|it| placement.get_lost_node(it) == Some(range.node))
        };
        let iter_times = || all_reports.iter().map(|it| (it.time.0 / 1000) as u32);
        let plan = Plan {
            min_time_s: iter_times().min().unwrap_or(0),
            max_time_s: iter_times().max().unwrap_or(0),
            has_pending_loss: all_reports.iter().flat_map(|it| &it.awaited_ranges).any(is_pending),
            ..Plan::default()
        };
        let partition_count = usize::from(cluster.get_settings().partition_count);
        Self {
            entry,
            policy,
            reports: current_reports.map(|report| (report.node, report)).collect(),
            added_counts: BTreeMap::new(),
            relieved_nodes: owners.filter(|(owner, base)| owner != base).map(|it| it.1).collect(),
            placement: get_unexpired_placement(cluster, entry, &plan),
            partition_utilization: compute_median(|it| it.load.utilization),
            partition_bytes: compute_median(|it| it.disk.database_bytes as f32) as u64,
            mean_partition_count: partition_count as f32 / assigned.len() as f32,
            assigned,
            served,
            plan,
        }
    }

    /// Clients send their requests to the owner, so an owner that cannot forward them is an outage.
    fn cancel_moves(&mut self, all_reports: &[NodeReport]) {
        if self.entry.get_placement().is_none() {
            return;
        }
        let mut cancelled: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&holder, partitions) in self.served.iter().filter(|it| self.reports.contains_key(it.0))
        {
            for &partition in partitions {
                let owner = self.entry.get_shard_map().get_owner(partition);
                let report = all_reports.iter().find(|report| report.node == owner);
                if report.is_none_or(|it| it.unreachable_nodes.contains(&holder)) {
                    cancelled.entry((owner, holder)).or_default().push(partition);
                }
            }
        }
        for ((source, destination), partitions) in cancelled {
            self.add_move(Reason::Cancellation, source, destination, partitions);
        }
    }

    fn replace_dead_node(&mut self, source: NodeId) {
        // It died during a move, whose destination now needs the permission to do without it.
        for report in self.reports.clone().into_values() {
            let ranges = report.awaited_ranges.iter().filter(|range| range.node == source);
            let mut partitions: Vec<_> = ranges.flat_map(ShardRange::iter_partitions).collect();
            partitions.retain(|it| self.placement.get_lost_node(*it) != Some(source));
            self.remove_recent_losses(source, &mut partitions);
            if report.load.connection_s >= self.policy.silence_s {
                self.add_move(Reason::Dead, source, report.node, partitions);
            }
        }
        let mut partitions = self.assigned.get(&source).cloned().unwrap_or_default();
        partitions.retain(|it| self.served.values().all(|served| !served.contains(it)));
        self.remove_recent_losses(source, &mut partitions);
        let count = partitions.len();
        self.distribute_partitions(Reason::Dead, source, partitions, count);
    }

    fn remove_recent_losses(&mut self, source: NodeId, partitions: &mut Vec<Partition>) {
        let count = partitions.len();
        partitions.retain(|it| self.placement.get_lost_node(*it).is_none());
        if partitions.len() < count {
            self.plan.obstacles.insert(source, Obstacle::RecentLoss);
        }
    }

    fn is_slow(&self, report: &NodeReport) -> bool {
        let LoadHistory { lag_s, utilization, dropped_fraction, .. } = report.load;
        let served_count = self.served[&report.node].len() as f32 * (1.0 - dropped_fraction);
        let is_outlier = utilization >= OUTLIER_FACTOR * self.partition_utilization * served_count;
        lag_s >= self.policy.lag_s.saturating_mul(if is_outlier { 1 } else { MILD_LAG_FACTOR })
    }

    /// The node keeps one partition, whose load shows when it is healthy again.
    fn relieve_slow_node(&mut self, report: &NodeReport) {
        let (source, load) = (report.node, report.load);
        let (mut partitions, served) = (self.assigned[&source].clone(), &self.served[&source]);
        let may_step = self.is_settled(report)
            || load.dropped_fraction >= SEVERE_DROPPED_FRACTION
                && load.stability_s >= MIN_STABILITY_S
                && partitions.iter().all(|it| served.contains(it));
        // The lag must have continued after the last move.
        if !may_step || load.health_s + MIN_STABILITY_S / 2 > load.stability_s {
            return;
        }
        let retained_count = served.len() as f32 * (1.0 - load.dropped_fraction) * RETAINED_LOAD;
        let count =
            partitions.len().saturating_sub((retained_count as usize).max(served.len() / 2).max(1));
        // A successor of the node that is listed as lost could do without it a second time.
        partitions.retain(|it| self.placement.get_lost_node(*it).is_none());
        let count = count.min(partitions.len());
        // Those that it took from other nodes go first.
        partitions.sort_by_key(|it| self.entry.get_base_shard_map().get_owner(*it) != source);
        self.distribute_partitions(Reason::Slow, source, partitions, count);
    }

    /// Moves up to `count` of `partitions`, from the last, to the least busy nodes.
    fn distribute_partitions(
        &mut self,
        reason: Reason,
        source: NodeId,
        mut partitions: Vec<Partition>,
        count: usize,
    ) {
        let is_dead = reason == Reason::Dead;
        let mut candidates: Vec<_> = self.reports.values().copied().collect();
        candidates.retain(|report| {
            let Policy { lag_s, silence_s, health_s, .. } = *self.policy;
            let min_health_s = if is_dead {
                // A longer history would delay the takeover beyond `silence_s`.
                lag_s.min(silence_s)
            } else if self.relieved_nodes.contains(&report.node) {
                lag_s.max(health_s / RELIEVED_HEALTH_DIVISOR)
            } else {
                lag_s
            };
            self.can_receive(report, min_health_s)
                && (!is_dead || report.load.connection_s >= self.policy.silence_s)
                && self.has_room(report, 1, self.policy.max_utilization)
        });
        let compare = |a: (&NodeReport, usize), b: (&NodeReport, usize)| {
            self.predict_utilization(a.0, a.1).total_cmp(&self.predict_utilization(b.0, b.1))
        };
        candidates.sort_by(|a, b| compare((a, 1), (b, 1)));
        let mut shares: Vec<_> =
            candidates.into_iter().take(MAX_DESTINATION_COUNT).map(|it| (it, 0)).collect();
        for _ in 0..count {
            let open_shares = shares.iter_mut().filter(|(report, count)| {
                self.get_added_count(report.node) + count < self.compute_step(report, is_dead)
                    && self.has_room(report, count + 1, self.policy.max_utilization)
            });
            match open_shares.min_by(|a, b| compare((a.0, a.1 + 1), (b.0, b.1 + 1))) {
                Some((_, count)) => *count += 1,
                None => break,
            }
        }
        for &(report, count) in &shares {
            let moved = partitions.split_off(partitions.len() - count);
            self.add_move(reason, source, report.node, moved);
        }
        // The siblings may only be busy with the last step.
        let is_waiting = self.reports.values().any(|it| !self.is_settled(it));
        if count > 0 && shares.iter().all(|(_, count)| *count == 0) && !is_waiting {
            self.plan.obstacles.insert(source, Obstacle::NoRoom);
        }
    }

    fn return_partitions(&mut self) {
        for destination in self.relieved_nodes.clone() {
            let report = self.reports.get(&destination).copied();
            let min_health_s = self.policy.health_s.max(self.policy.lag_s);
            let Some(report) = report.filter(|it| self.can_receive(it, min_health_s)) else {
                continue;
            };
            let mut by_source: BTreeMap<_, Vec<_>> = BTreeMap::new();
            let mut count = 0;
            for partition in self.entry.get_base_shard_map().list_partitions(destination) {
                let source = self.entry.get_shard_map().get_owner(partition);
                let Some(source_report) = self.reports.get(&source) else { continue };
                let max_utilization = (source_report.load.utilization.max(IDLE_UTILIZATION))
                    .min(self.policy.max_utilization);
                let is_planned = |it: &Move| it.partitions.binary_search(&partition).is_ok();
                if source != destination
                    && self.served[&source].contains(&partition)
                    && self.placement.get_lost_node(partition).is_none()
                    && !self.plan.moves.iter().any(is_planned)
                    && self.get_added_count(destination) + count < self.compute_step(report, false)
                    && self.has_room(report, count + 1, max_utilization)
                {
                    by_source.entry(source).or_default().push(partition);
                    count += 1;
                }
            }
            for (source, partitions) in by_source {
                self.add_move(Reason::Return, source, destination, partitions);
            }
        }
    }

    /// Returns whether the node serves exactly its partitions, and its load reflects them.
    fn is_settled(&self, report: &NodeReport) -> bool {
        report.load.stability_s >= MIN_STABILITY_S
            && self
                .assigned
                .get(&report.node)
                .is_some_and(|it| it.iter().eq(&self.served[&report.node]))
    }

    /// Returns the most partitions that the node takes at once. A dead node's need no forwarding.
    fn compute_step(&self, report: &NodeReport, is_dead: bool) -> usize {
        let free_utilization = self.policy.max_utilization - report.load.utilization;
        let room = free_utilization / self.estimate_partition_utilization(report);
        let [min_count, max_count] = STEP_BOUNDS.map(|it| it * self.mean_partition_count);
        // The room of a node that serves no partition is not measured.
        let is_unbounded = is_dead && !self.served[&report.node].is_empty();
        let max_count = if is_unbounded { f32::INFINITY } else { max_count };
        let count = (room * STEP_FRACTION).clamp(min_count, max_count).ceil() as usize;
        if is_dead { count.saturating_mul(2) } else { count }
    }

    fn can_receive(&self, report: &NodeReport, min_health_s: u32) -> bool {
        report.is_ready
            && self.is_settled(report)
            && report.load.lag_s == 0
            && report.load.health_s >= min_health_s
    }

    fn has_room(&self, report: &NodeReport, count: usize, max_utilization: f32) -> bool {
        let added_bytes = (self.get_added_count(report.node) + count) as u64 * self.partition_bytes;
        let reserve_bytes = RESERVE_BYTES + (report.disk.database_bytes + added_bytes) / 4;
        self.predict_utilization(report, count) <= max_utilization
            && added_bytes + reserve_bytes <= report.disk.available_bytes
    }

    /// Returns the node's utilization with `count` partitions more than the plan has given it.
    fn predict_utilization(&self, report: &NodeReport, count: usize) -> f32 {
        let total_count =
            self.served[&report.node].len() + self.get_added_count(report.node) + count;
        self.estimate_partition_utilization(report) * total_count as f32
    }

    fn estimate_partition_utilization(&self, report: &NodeReport) -> f32 {
        let utilization = match self.served[&report.node].len() {
            0 => self.partition_utilization,
            count => report.load.utilization / count as f32,
        };
        utilization.max(MIN_PARTITION_UTILIZATION)
    }

    fn get_added_count(&self, node: NodeId) -> usize {
        self.added_counts.get(&node).copied().unwrap_or(0)
    }

    fn add_move(
        &mut self,
        reason: Reason,
        source: NodeId,
        destination: NodeId,
        mut partitions: Vec<Partition>,
    ) {
        if !partitions.is_empty() {
            partitions.sort_unstable();
            *self.added_counts.entry(destination).or_default() += partitions.len();
            self.plan.moves.push(Move { reason, source, destination, partitions });
        }
    }
}

/// The lost ranges expire once the attempts that their takeovers may have forgotten have.
fn get_unexpired_placement(cluster: &Cluster, entry: &Operator, plan: &Plan) -> Placement {
    let mut placement = entry.get_placement().unwrap_or_default();
    let lifetime_s = cluster.get_settings().get_attempt_lifetime().as_secs();
    let expiry_s = u64::from(placement.loss_time_s) + u64::from(LOSS_RENEWAL_S) + lifetime_s;
    if !plan.has_pending_loss && u64::from(plan.min_time_s) > expiry_s {
        placement.lost_ranges.clear();
    }
    placement
}

fn build_ranges(owners: impl IntoIterator<Item = (Partition, NodeId)>) -> Vec<ShardRange> {
    let ranges = PartitionRange::coalesce(owners).into_iter();
    ranges.map(|(PartitionRange { first, last }, node)| ShardRange { first, last, node }).collect()
}
