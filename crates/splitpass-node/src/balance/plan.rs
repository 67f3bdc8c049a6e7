//! What a round of balancing decides, and the placement that results.

use std::collections::BTreeMap;
use std::fmt;

use splitpass_protocol::cluster::{Cluster, Operator, Placement, ShardRange};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use super::MoveSurvey;
use crate::ownership::PartitionRange;

/// A node that is hardly slower than others must lag this many times longer. On busy hosts, most nodes shed
/// for a minute now and then.
pub(super) const MILD_LAG_FACTOR: u32 = 4;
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
    /// The most records per second that a slow node's destinations together copy from one other operator.
    pub copy_rate: u32,
}

/// The result of [`super::plan_moves`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plan {
    /// The changes of the placement. No partition is in two of them.
    pub moves: Vec<Move>,
    /// The copies to begin.
    pub stagings: Vec<Staging>,
    /// The slow or dead nodes that keep partitions, and why.
    pub obstacles: BTreeMap<NodeId, Obstacle>,
    /// Whether an earlier move is in progress, or a node may soon count as slow.
    pub is_unsettled: bool,
    /// The earliest and the latest Unix time in the reports. A wrong clock then frees no lost range.
    pub(super) min_time_s: u32,
    pub(super) max_time_s: u32,
    /// Whether a partition that the placement lists as lost has yet to be taken over.
    pub(super) has_pending_loss: bool,
    /// The unexpired losses that a competing placement has displaced.
    pub(super) displaced_losses: BTreeMap<Partition, NodeId>,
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

/// A copy that precedes a move.
#[derive(Clone, Debug, PartialEq)]
pub struct Staging {
    /// What a later plan has once the copy is complete, if the reason persists.
    pub intended_move: Move,
    /// The most records per second from each other operator.
    pub max_rate: u32,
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

impl Default for Policy {
    fn default() -> Self {
        Self { lag_s: 30, silence_s: 300, health_s: 600, max_utilization: 0.8, copy_rate: 14_000 }
    }
}

impl Plan {
    pub(super) fn build_unsettled() -> Self {
        Self { is_unsettled: true, ..Self::default() }
    }

    pub(super) fn has_loss_expired(&self, cluster: &Cluster, loss_time_s: u32) -> bool {
        let lifetime_s = cluster.get_settings().get_attempt_lifetime().as_secs();
        u64::from(self.min_time_s) > u64::from(loss_time_s) + u64::from(LOSS_RENEWAL_S) + lifetime_s
    }

    /// Returns whether it neither moves nor stages a partition.
    pub fn is_empty(&self) -> bool {
        self.moves.is_empty() && self.stagings.is_empty()
    }

    /// Returns the placement of `operator` after the moves, or `None` if the current one stays.
    pub fn build_placement(&self, cluster: &Cluster, operator: OperatorIndex) -> Option<Placement> {
        let entry = cluster.get_operator(operator);
        let current = get_unexpired_placement(cluster, entry, self);
        let is_renewal_due = self.has_pending_loss
            && self.max_time_s >= current.loss_time_s.saturating_add(LOSS_RENEWAL_S);
        if self.moves.is_empty() && !is_renewal_due && self.displaced_losses.is_empty() {
            return None;
        }
        let mut owners: Vec<_> = entry.get_shard_map().iter_owners().collect();
        let mut lost_nodes = self.displaced_losses.clone();
        lost_nodes.extend(iter_lost_nodes(&current));
        for Move { reason, source, destination, partitions } in &self.moves {
            partitions.iter().for_each(|it| owners[usize::from(it.0)] = *destination);
            if *reason == Reason::Dead {
                lost_nodes.extend(partitions.iter().map(|it| (*it, *source)));
            }
        }
        let moved = std::iter::zip(owners, entry.get_base_shard_map().iter_owners())
            .zip((0..=u16::MAX).map(Partition))
            .filter_map(|((owner, base_owner), it)| (owner != base_owner).then_some((it, owner)));
        let has_loss = self.has_pending_loss
            || !self.displaced_losses.is_empty()
            || self.moves.iter().any(|it| it.reason == Reason::Dead);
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

/// The lost ranges expire once the attempts that their takeovers may have forgotten have.
pub(super) fn get_unexpired_placement(
    cluster: &Cluster,
    entry: &Operator,
    plan: &Plan,
) -> Placement {
    let mut placement = entry.get_placement().unwrap_or_default();
    if !plan.has_pending_loss && plan.has_loss_expired(cluster, placement.loss_time_s) {
        placement.lost_ranges.clear();
    }
    placement
}

pub(super) fn iter_lost_nodes(placement: &Placement) -> impl Iterator<Item = (Partition, NodeId)> {
    placement
        .lost_ranges
        .iter()
        .flat_map(|range| range.iter_partitions().map(|it| (it, range.node)))
}

fn build_ranges(owners: impl IntoIterator<Item = (Partition, NodeId)>) -> Vec<ShardRange> {
    let ranges = PartitionRange::coalesce(owners).into_iter();
    ranges.map(|(PartitionRange { first, last }, node)| ShardRange { first, last, node }).collect()
}
