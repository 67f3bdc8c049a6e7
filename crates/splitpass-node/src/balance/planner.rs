//! The decision: which partitions go where. It is a function of the nodes' reports.
//!
//! A live node's partition moves in two steps. Its destination first stages it, while clients stay with the
//! owner. A later round finds the copy complete, and switches the partition in the placement.

use std::collections::{BTreeMap, BTreeSet};

use splitpass_protocol::cluster::{Cluster, Operator, Placement, ShardRange};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex, Partition};

use super::plan::{MILD_LAG_FACTOR, get_unexpired_placement};
use super::{LoadHistory, Move, NodeReport, Obstacle, Plan, Policy, Reason, Staging};

/// A node's load reflects its partitions after this long.
const MIN_STABILITY_S: u32 = 5;
/// A node's partitions are switched at most this often, because clients download each placement.
const SWITCH_INTERVAL_S: u32 = 4;
/// A destination that has begun to copy needs only this long a health to continue.
const MIN_COPYING_HEALTH_S: u32 = 2;
/// What a copy in progress adds to its destination's utilization, at least.
const COPY_UTILIZATION: f32 = 0.1;
/// A slow node keeps this fraction of the logins that it serves.
const RETAINED_LOAD: f32 = 0.7;
/// Every destination gains the source's peers, and adds ranges to the placement.
const MAX_DESTINATION_COUNT: usize = 5;
/// A destination stages [`Policy::copy_rate`] times this much at once, so that a faster one takes more. At
/// 1,650 bytes per account, five destinations and four sources, that lasts 14 s.
const CHUNK_BYTES_PER_RATE: u64 = 18_000;
/// Each chunk becomes a range of the placement, so it has at least this fraction of the mean node's partitions.
const MIN_CHUNK_FRACTION: f32 = 1.0 / 32.0;
/// A node whose capacity is in doubt grows by this fraction in one step.
const PROBATION_GROWTH: f32 = 0.25;
/// The least such step, as a fraction of the mean node's partitions.
const MIN_PROBATION_FRACTION: f32 = 1.0 / 16.0;
/// A return is not urgent, so it has [`Policy::copy_rate`] divided by this.
const RETURN_RATE_DIVISOR: usize = 8;
/// A lagging node is an outlier if a partition costs it this many times the median.
const OUTLIER_FACTOR: f32 = 2.5;
/// A node that has given up partitions helps another after [`Policy::health_s`] divided by this.
const RELIEVED_HEALTH_DIVISOR: u32 = 10;
/// Partitions return up to this utilization even from a less busy node.
const IDLE_UTILIZATION: f32 = 0.5;
/// Makes the number of partitions decide between idle nodes.
const MIN_PARTITION_UTILIZATION: f32 = 1e-6;
/// The free space that a destination keeps, beside a quarter of its database.
const RESERVE_BYTES: u64 = 1 << 30;

struct Planner<'a> {
    operator: OperatorIndex,
    entry: &'a Operator,
    policy: &'a Policy,
    /// Only those with the balancer's version of the entry.
    reports: BTreeMap<NodeId, &'a NodeReport>,
    /// Each node's partitions by the shard map, and those that it serves.
    assigned: BTreeMap<NodeId, Vec<Partition>>,
    served: BTreeMap<NodeId, BTreeSet<Partition>>,
    /// The destination of each staged partition, and whether its copy is complete.
    staged: BTreeMap<Partition, (NodeId, bool)>,
    /// The partitions that each node has staged, or that the plan has given to it.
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

/// Returns the moves that `operator` needs. Each but a cancellation, and each staging, must pass [`Move::check_survey`].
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
    planner.switch_copied_partitions();
    dead_nodes.iter().for_each(|node| planner.replace_dead_node(*node));
    slow_reports.sort_by(|a, b| b.load.dropped_fraction.total_cmp(&a.load.dropped_fraction));
    slow_reports.into_iter().for_each(|report| planner.relieve_slow_node(report));
    planner.return_partitions();
    planner.plan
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
        let mut planner = Self {
            operator,
            entry,
            policy,
            reports: current_reports.map(|report| (report.node, report)).collect(),
            staged: BTreeMap::new(),
            added_counts: BTreeMap::new(),
            relieved_nodes: owners.filter(|(owner, base)| owner != base).map(|it| it.1).collect(),
            placement: get_unexpired_placement(cluster, entry, &plan),
            partition_utilization: compute_median(|it| it.load.utilization),
            partition_bytes: compute_median(|it| it.disk.database_bytes as f32) as u64,
            mean_partition_count: partition_count as f32 / assigned.len() as f32,
            assigned,
            served,
            plan,
        };
        all_reports.iter().for_each(|report| planner.add_staged_partitions(report));
        for (destination, _) in planner.staged.values() {
            *planner.added_counts.entry(*destination).or_default() += 1;
        }
        planner
    }

    /// Two balancers may have staged a partition at two nodes. The first complete copy counts.
    fn add_staged_partitions(&mut self, report: &NodeReport) {
        if self.is_slow(report) {
            return;
        }
        for &(range, is_copied) in &report.staged_ranges {
            for partition in range.iter_partitions() {
                if self.entry.get_shard_map().get_owner(partition) != report.node
                    && self.staged.get(&partition).is_none_or(|it| is_copied && !it.1)
                {
                    self.staged.insert(partition, (report.node, is_copied));
                }
            }
        }
    }

    /// A source gives up what was staged for it even if its lag has just ended, which leaves it a margin.
    fn switch_copied_partitions(&mut self) {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&partition, &(destination, is_copied)) in &self.staged {
            let source = self.entry.get_shard_map().get_owner(partition);
            let (Some(&source_report), Some(&report)) =
                (self.reports.get(&source), self.reports.get(&destination))
            else {
                continue;
            };
            let LoadHistory { lag_s, health_s, connection_s, stability_s, .. } = source_report.load;
            // All nodes lag briefly after a pause of their operator, which a staged copy can outlast.
            let min_connection_s = self.policy.lag_s.saturating_mul(MILD_LAG_FACTOR);
            let counts_brief_lag = report.load.connection_s >= min_connection_s;
            // A start or a pause ends the health too, but also the connection.
            let has_lagged = self.is_slow(source_report)
                || counts_brief_lag
                    && (lag_s > 0 || health_s < connection_s.min(self.policy.lag_s));
            let is_return = self.entry.get_base_shard_map().get_owner(partition) == destination
                && report.load.health_s >= self.policy.health_s;
            if !(has_lagged || is_return) || !self.is_movable(source, partition) {
                continue;
            }
            self.plan.is_unsettled = true;
            if is_copied && stability_s >= SWITCH_INTERVAL_S && report.is_ready && is_coping(report)
            {
                groups.entry((source, destination, is_return)).or_default().push(partition);
            }
        }
        for ((source, destination, is_return), mut partitions) in groups {
            let moved = self.plan.moves.iter().filter(|it| it.source == source);
            let moved_count: usize = moved.map(|it| it.partitions.len()).sum();
            let kept_count = moved_count + usize::from(!is_return);
            partitions.truncate(self.assigned[&source].len().saturating_sub(kept_count));
            let reason = if is_return { Reason::Return } else { Reason::Slow };
            self.plan.moves.extend(build_move(reason, source, destination, partitions));
        }
    }

    /// A successor of a node that is listed as lost could do without its predecessor a second time.
    fn is_movable(&self, source: NodeId, partition: Partition) -> bool {
        self.served[&source].contains(&partition)
            && self.placement.get_lost_node(partition).is_none()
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
        // The lag must have continued after the last move.
        if load.health_s + MIN_STABILITY_S / 2 > load.stability_s {
            self.plan.is_unsettled = true;
            return;
        }
        let (mut partitions, served) = (self.assigned[&source].clone(), &self.served[&source]);
        partitions.retain(|it| served.contains(it) && !self.staged.contains_key(it));
        // A login that is served has two packets, and one that is dropped has one.
        let served_fraction = (1.0 - load.dropped_fraction) / (1.0 + load.dropped_fraction);
        let retained_count = (served.len() as f32 * served_fraction * RETAINED_LOAD) as usize;
        let count = partitions.len().saturating_sub(retained_count.max(served.len() / 4).max(1));
        partitions.retain(|it| self.is_movable(source, *it));
        // Those that it took from other nodes go first. Each operator begins at another of the rest, so
        // that two slow nodes of one range soon have few partitions in common.
        let own = self.entry.get_base_shard_map().list_partitions(source);
        let offset = own.len() / OPERATOR_COUNT * self.operator.to_offset();
        let get_rank =
            |it: &_| own.binary_search(it).map_or(usize::MAX, |it| (it + offset) % own.len());
        partitions.sort_by_cached_key(get_rank);
        let count = count.min(partitions.len());
        self.distribute_partitions(Reason::Slow, source, partitions, count);
    }

    /// Gives up to `count` of `partitions`, from the last, to the least busy nodes with room. Only a dead node's are
    /// not staged first.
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
            // It would otherwise idle after each switch.
            let may_continue = !is_dead
                && self.is_destination(report.node, source)
                && !self.is_on_probation(report)
                && is_coping(report);
            (may_continue || self.can_receive(report, min_health_s))
                && (!is_dead || report.load.connection_s >= self.policy.silence_s)
                && self.has_room(report, 1, self.policy.max_utilization)
        });
        let is_new = |it: &NodeReport| !self.is_destination(it.node, source);
        let predict = |it: &NodeReport| self.predict_utilization(it, 1);
        candidates
            .sort_by(|a, b| is_new(a).cmp(&is_new(b)).then(predict(a).total_cmp(&predict(b))));
        candidates.truncate(MAX_DESTINATION_COUNT);
        let mut shares: Vec<_> =
            candidates.into_iter().map(|it| (it, 0, self.compute_step(it, is_dead))).collect();
        let pending_counts: BTreeMap<_, _> =
            shares.iter().map(|it| (it.0.node, self.count_staged(it.0.node, None).1)).collect();
        for _ in 0..count {
            let open_shares = shares.iter_mut().filter(|(report, count, step)| {
                count < step && self.has_room(report, count + 1, self.policy.max_utilization)
            });
            // The longest queue decides when the source is relieved.
            match open_shares.min_by_key(|(report, count, _)| pending_counts[&report.node] + count)
            {
                Some((_, count, _)) => *count += 1,
                None => break,
            }
        }
        let is_copying = |(node, count): &(NodeId, usize)| {
            *count > 0 || self.count_staged(*node, Some(source)).1 > 0
        };
        let copier_count = shares.iter().map(|it| (it.0.node, it.1)).filter(is_copying).count();
        for &(report, count, _) in &shares {
            let moved = partitions.split_off(partitions.len() - count);
            match is_dead {
                true => self.add_move(reason, source, report.node, moved),
                false => self.add_staging(reason, source, report.node, moved, copier_count),
            }
        }
        // The siblings may only be busy with the last step.
        let is_waiting = self.reports.values().any(|it| !self.is_settled(it))
            || !self.staged.is_empty()
            || !self.plan.stagings.is_empty();
        if count > 0 && shares.iter().all(|(_, count, _)| *count == 0) && !is_waiting {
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
            let (mut count, step) = (0, self.compute_step(report, false));
            for partition in self.entry.get_base_shard_map().list_partitions(destination) {
                let source = self.entry.get_shard_map().get_owner(partition);
                let Some(source_report) = self.reports.get(&source) else { continue };
                let max_utilization = (source_report.load.utilization.max(IDLE_UTILIZATION))
                    .min(self.policy.max_utilization);
                if source != destination
                    && count < step
                    && self.is_movable(source, partition)
                    && !self.staged.contains_key(&partition)
                    && self.has_room(report, count + 1, max_utilization)
                {
                    by_source.entry(source).or_default().push(partition);
                    count += 1;
                }
            }
            for (source, partitions) in by_source {
                self.add_staging(
                    Reason::Return,
                    source,
                    destination,
                    partitions,
                    RETURN_RATE_DIVISOR,
                );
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

    /// Returns whether `node` stages partitions of `source`, or already has some.
    fn is_destination(&self, node: NodeId, source: NodeId) -> bool {
        let is_displaced =
            |it: &Partition| self.entry.get_base_shard_map().get_owner(*it) == source;
        self.count_staged(node, Some(source)).0 > 0
            || node != source
                && self.assigned.get(&node).is_some_and(|it| it.iter().any(is_displaced))
    }

    /// Returns whether the node has been slow, or has no partition by which to measure it.
    fn is_on_probation(&self, report: &NodeReport) -> bool {
        self.relieved_nodes.contains(&report.node) || self.served[&report.node].is_empty()
    }

    /// Returns the most partitions that the node takes in this round, apart from its room.
    fn compute_step(&self, report: &NodeReport, is_dead: bool) -> usize {
        let chunk_bytes = CHUNK_BYTES_PER_RATE * u64::from(self.policy.copy_rate);
        let chunk_count = ((chunk_bytes / self.partition_bytes.max(1)) as usize)
            .max((MIN_CHUNK_FRACTION * self.mean_partition_count).ceil() as usize);
        let (_, pending_count) = self.count_staged(report.node, None);
        let step = match pending_count > chunk_count.div_ceil(2) {
            _ if is_dead => usize::MAX,
            true => 0,
            false => chunk_count,
        };
        if !self.is_on_probation(report) {
            return step;
        }
        let growth = (PROBATION_GROWTH * self.served[&report.node].len() as f32)
            .max(MIN_PROBATION_FRACTION * self.mean_partition_count);
        if self.get_added_count(report.node) > 0 { 0 } else { step.min(growth.ceil() as usize) }
    }

    /// Returns how many partitions `destination` has staged, of `source` or of any node, and how many of
    /// those it has yet to copy.
    fn count_staged(&self, destination: NodeId, source: Option<NodeId>) -> (usize, usize) {
        let is_selected = |partition| {
            source.is_none_or(|it| it == self.entry.get_shard_map().get_owner(partition))
        };
        (self.staged.iter())
            .filter(|(partition, (node, _))| *node == destination && is_selected(**partition))
            .fold((0, 0), |counts, (_, it)| (counts.0 + 1, counts.1 + usize::from(!it.1)))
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
        let assigned_count = self.assigned.get(&report.node).map_or(0, Vec::len);
        let held_count = self.served[&report.node].len().max(assigned_count);
        let total_count = held_count + self.get_added_count(report.node) + count;
        self.estimate_partition_utilization(report) * total_count as f32
    }

    fn estimate_partition_utilization(&self, report: &NodeReport) -> f32 {
        let is_copying = report.staged_ranges.iter().any(|(_, is_copied)| !is_copied);
        let copy_utilization = if is_copying { COPY_UTILIZATION } else { 0.0 };
        let utilization = match self.served[&report.node].len() {
            0 => self.partition_utilization,
            count => (report.load.utilization - copy_utilization) / count as f32,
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
        partitions: Vec<Partition>,
    ) {
        *self.added_counts.entry(destination).or_default() += partitions.len();
        self.plan.moves.extend(build_move(reason, source, destination, partitions));
    }

    fn add_staging(
        &mut self,
        reason: Reason,
        source: NodeId,
        destination: NodeId,
        partitions: Vec<Partition>,
        rate_divisor: usize,
    ) {
        let Some(intended_move) = build_move(reason, source, destination, partitions) else {
            return;
        };
        *self.added_counts.entry(destination).or_default() += intended_move.partitions.len();
        self.staged.extend(intended_move.partitions.iter().map(|it| (*it, (destination, false))));
        let max_rate = self.policy.copy_rate.div_ceil(rate_divisor as u32);
        self.plan.stagings.push(Staging { intended_move, max_rate });
    }
}

fn is_coping(report: &NodeReport) -> bool {
    report.load.lag_s == 0 && report.load.health_s >= MIN_COPYING_HEALTH_S
}

fn build_move(
    reason: Reason,
    source: NodeId,
    destination: NodeId,
    mut partitions: Vec<Partition>,
) -> Option<Move> {
    partitions.sort_unstable();
    (!partitions.is_empty()).then_some(Move { reason, source, destination, partitions })
}
