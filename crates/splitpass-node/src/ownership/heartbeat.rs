//! Heartbeats, which carry time, `cluster.json`, claims and log positions between nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use splitpass_crypto::{Digest, Signature};
use splitpass_protocol::cluster::{Cluster, KeyPolicy, NodeAddress};
use splitpass_protocol::message::{PeerStatus, Refusal};
use splitpass_protocol::store::LogPosition;
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex, Partition, THRESHOLD};

use super::clock::{ClockSample, is_step, measure_wall_offset};
use super::messages::HEARTBEAT_TIMEOUT;
use super::partitions::{DataState, iter_partitions};
use super::{
    HeartbeatRequest, HeartbeatResponse, PartitionRange, PeerRequest, PeerResponse, SignedClaim,
    call, membership, position,
};
use crate::{Node, upcalls};

/// The pause between two rounds of heartbeats.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A client's default timeout. A login would have waited for a shorter silence to end.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// Three rounds beside a silent peer: one that is in progress, one to sign and one to deliver.
const POSITION_TIMEOUT: Duration = Duration::from_secs(8);

type LinkKey = (OperatorIndex, NodeId);

/// What this node remembers of the nodes in its last round.
#[derive(Default)]
pub(crate) struct Links {
    by_node: Mutex<BTreeMap<LinkKey, Link>>,
    last_wall_offset: Mutex<Option<i64>>,
}

#[derive(Clone, Copy, Default)]
struct Link {
    is_reachable: bool,
    /// Whether a heartbeat has timed out since the last response. A later one fails early when its
    /// silent connection is closed.
    is_stalled: bool,
    /// The monotonic time of the last response, or of the first heartbeat if there was none.
    contact_time: Option<Duration>,
    /// False for the node that was drawn only to spread `cluster.json`.
    shares_partition: bool,
    /// The peer's revision whose claims are recorded, for this node's `cluster.json` of that time.
    claims_revision: Option<(Digest, u64)>,
    checked_position: Option<Signature>,
    /// The last position of this process that the peer has stored.
    held_position: Option<LogPosition>,
}

struct Target<'a> {
    address: &'a NodeAddress,
    partitions: Option<PartitionRange>,
}

impl Link {
    fn get_status(&self, now: Duration) -> PeerStatus {
        match self.contact_time.filter(|_| !self.is_reachable) {
            Some(time) if time + MIN_OUTAGE_DURATION <= now => PeerStatus::Silent,
            Some(time) if self.is_stalled => {
                let remaining_ms = (time + MIN_OUTAGE_DURATION - now).as_millis();
                PeerStatus::Stalled(remaining_ms.div_ceil(1000) as u8)
            }
            _ => PeerStatus::Responsive,
        }
    }
}

impl Links {
    /// Returns how many nodes of `operator` answered the last heartbeat, and how many were asked.
    pub(crate) fn count_nodes(&self, operator: OperatorIndex) -> (usize, usize) {
        let by_node = self.by_node.lock();
        let links =
            by_node.iter().filter(|((other, _), link)| *other == operator && link.shares_partition);
        links.fold((0, 0), |(reachable_count, count), (_, link)| {
            (reachable_count + usize::from(link.is_reachable), count + 1)
        })
    }
}

impl Node {
    /// Returns, for each node of another operator with which this node shares a partition, the
    /// monotonic time at which it last answered a heartbeat.
    pub(crate) fn list_peer_contact_times(&self) -> Vec<Duration> {
        let by_node = self.ownership.links.by_node.lock();
        let links = by_node.iter().filter(|((operator, _), _)| *operator != self.operator);
        links.filter_map(|(_, link)| link.contact_time).collect()
    }

    /// Returns whether, within [`POSITION_TIMEOUT`], three peers hold a signed position at or after
    /// `position`. Any of them then proves a rollback of that batch.
    pub(crate) async fn wait_for_position_holders(&self, position: LogPosition) -> bool {
        let count_holders = || {
            let by_node = self.ownership.links.by_node.lock();
            let holders = by_node.iter().filter(|(_, link)| link.held_position >= Some(position));
            holders.map(|((operator, _), _)| *operator).collect::<OperatorSet>().count()
        };
        let end_time = self.environment.get_monotonic_time() + POSITION_TIMEOUT;
        while count_holders() < THRESHOLD && self.environment.get_monotonic_time() < end_time {
            self.environment.sleep(HEARTBEAT_INTERVAL / 10).await;
        }
        count_holders() >= THRESHOLD
    }

    /// Returns, for each operator, the lower status of the owner and the holder of `partition`.
    pub(crate) fn list_peer_statuses(&self, partition: Partition) -> [PeerStatus; OPERATOR_COUNT] {
        let (cluster, now) = (self.get_cluster(), self.environment.get_monotonic_time());
        OperatorIndex::ALL.map(|operator| {
            let addresses = [
                cluster.get_owner(operator, partition),
                self.get_holder(&cluster, operator, partition),
            ];
            let by_node = self.ownership.links.by_node.lock();
            let [owner, holder] = addresses.map(|address| {
                by_node.get(&(operator, address.id)).copied().unwrap_or_default().get_status(now)
            });
            owner.min(holder)
        })
    }

    /// Returns for how long node `id` of `operator` has answered none of this node's heartbeats.
    pub(crate) fn measure_silence(&self, operator: OperatorIndex, id: NodeId) -> Duration {
        let link = self.ownership.links.by_node.lock().get(&(operator, id)).copied();
        let contact_time = link.filter(|it| !it.is_reachable).and_then(|it| it.contact_time);
        contact_time.map_or(Duration::ZERO, |time| self.environment.get_monotonic_time() - time)
    }

    /// Returns false if node `id` of `operator` failed to answer this node's last heartbeat.
    pub(crate) fn is_reachable(&self, operator: OperatorIndex, id: NodeId) -> bool {
        self.ownership
            .links
            .by_node
            .lock()
            .get(&(operator, id))
            .is_none_or(|link| link.is_reachable)
    }
}

/// Sends one heartbeat to every target and applies the responses.
pub(crate) async fn run_round(node: &Arc<Node>) {
    let state = &node.ownership;
    let wall_offset = measure_wall_offset(&*node.environment);
    let last_wall_offset = state.links.last_wall_offset.lock().replace(wall_offset);
    if last_wall_offset.is_some_and(|last_offset| is_step(last_offset, wall_offset)) {
        tracing::warn!(target: "audit", "the wall clock stepped or the machine was suspended");
        state.positions.mark_clock_changed();
        // A store that refuses this batch refuses the others too, so its position does not grow.
        position::begin_run(node).ok();
    }

    let cluster = node.get_cluster();
    let targets = select_targets(node, &cluster);
    state.links.by_node.lock().retain(|key, _| targets.contains_key(key));
    let heartbeats = targets.iter().map(|(key, target)| send_heartbeat(node, key.0, target));
    let results = join_all(heartbeats).await;
    // The machine may have returned to a snapshot of its disk, or of its memory too.
    if !state.partitions.is_checked() || node.get_trusted_time().is_err() {
        upcalls::read_feeds(node).await;
    }

    // Each operator has one vote on the time: that of its node with the shortest round trip.
    let mut samples: BTreeMap<OperatorIndex, (Duration, ClockSample)> = BTreeMap::new();
    let mut peers = BTreeMap::new();
    for (((operator, _), target), result) in targets.iter().zip(results) {
        if let Some((round_trip, sample)) = result
            && *operator != node.operator
            && round_trip <= state.clock.get_max_round_trip()
            && samples.get(operator).is_none_or(|(shortest, _)| round_trip < *shortest)
        {
            samples.insert(*operator, (round_trip, sample));
            peers.insert(*operator, target.address);
        }
    }
    let max_downtime = match state.clock.find_downtime_start() {
        Some(start_time) => super::downtime::measure_downtime(node, start_time, &peers).await,
        None => Some(Duration::MAX),
    };
    super::suspension::detect_suspension(node, wall_offset, peers).await;
    // A verdict settles the downtime, so it waits until two peers have measured that.
    let samples: Vec<_> = samples
        .into_values()
        .map(|(_, sample)| sample)
        .filter(|_| max_downtime.is_some())
        .collect();
    let (now, max_downtime) =
        (node.environment.get_monotonic_time(), max_downtime.unwrap_or_default());
    // Samples from before a suspension would confirm the time at which it began.
    if !is_step(wall_offset, measure_wall_offset(&*node.environment))
        && state.clock.apply_samples(now, wall_offset, &samples, max_downtime)
    {
        state.positions.mark_clock_changed();
    }
}

/// Returns the owners and holders, at all operators, of the partitions that this node tracks, and
/// one neighbor at its own operator.
fn select_targets<'a>(node: &Node, cluster: &'a Cluster) -> BTreeMap<LinkKey, Target<'a>> {
    let mut partitions: Vec<_> = iter_partitions(cluster)
        .filter(|partition| is_tracked(node, cluster, *partition))
        .collect();
    if partitions.is_empty() {
        // A node without partitions still needs peers for its time and its `cluster.json`.
        partitions.push(Partition(node.id.0 % cluster.get_settings().partition_count));
    }
    let mut targets = BTreeMap::new();
    for partition in partitions {
        for operator in OperatorIndex::ALL {
            let holder = node.get_holder(cluster, operator, partition);
            for address in [cluster.get_owner(operator, partition), holder] {
                let target = targets
                    .entry((operator, address.id))
                    .or_insert(Target { address, partitions: None });
                target.partitions.get_or_insert(PartitionRange::from_partition(partition)).last =
                    partition;
            }
        }
    }
    if let Some(address) = draw_neighbor(node, cluster) {
        targets.entry((node.operator, address.id)).or_insert(Target { address, partitions: None });
    }
    targets.remove(&(node.operator, node.id));
    targets
}

/// Draws one of three nodes of this node's operator. They form a ring and a de Bruijn graph, so an
/// update spreads in a logarithmic number of rounds over a constant number of connections per node.
fn draw_neighbor<'a>(node: &Node, cluster: &'a Cluster) -> Option<&'a NodeAddress> {
    let iter_nodes = || cluster.get_operator(node.operator).iter_nodes();
    let draw = u32::from_le_bytes(node.environment.generate_bytes()) as usize;
    // A node that is not listed has no fixed neighbors.
    let index = iter_nodes().position(|address| address.id == node.id).unwrap_or(draw >> 8);
    let neighbor_index = [index + 1, 2 * index, 2 * index + 1][draw % 3];
    iter_nodes().nth(neighbor_index % iter_nodes().len())
}

/// Returns the round trip and the clock sample, if the target answers.
async fn send_heartbeat(
    node: &Node,
    operator: OperatorIndex,
    target: &Target<'_>,
) -> Option<(Duration, ClockSample)> {
    let state = &node.ownership;
    let key = (operator, target.address.id);
    let mut link = state.links.by_node.lock().get(&key).copied().unwrap_or_default();
    let cluster_digest = *node.get_cluster().get_digest();
    let offered = state.positions.get_signed_position().filter(|_| operator != node.operator);
    let request = PeerRequest::Heartbeat(Box::new(HeartbeatRequest {
        node: node.id,
        partitions: target.partitions,
        claims_revision: link
            .claims_revision
            .and_then(|(digest, revision)| (digest == cluster_digest).then_some(revision)),
        position: offered.clone(),
        checked_position: link.checked_position,
    }));
    let sent_at = node.environment.get_monotonic_time();
    let result = call(node, operator, target.address, request, HEARTBEAT_TIMEOUT).await;
    let round_trip = node.environment.get_monotonic_time() - sent_at;

    let mut sample = None;
    if let Ok(PeerResponse::Heartbeat(response)) = result {
        sample = Some((round_trip, ClockSample::new(response.clock, sent_at, round_trip)));
        // First, because the position and the claims may be signed with a new key.
        let exchange =
            membership::exchange_updates(node, operator, target.address, response.cluster_digest);
        if let Err(error) = exchange.await {
            tracing::debug!(%operator, %error, "the exchange of cluster.json failed");
        }
        if let Some(offered) = offered.filter(|it| response.position.as_ref() == Some(it)) {
            link.held_position = Some(offered.position.log_position);
        }
        link.checked_position = response
            .position
            .filter(|signed| position::check_position(node, signed))
            .map(|signed| signed.signature.signature);
        link.claims_revision = (record_relayed_claims(node, &response.claims).is_ok()
            && target.partitions.is_some())
        .then_some((cluster_digest, response.claims_revision));
    }
    link.is_reachable = sample.is_some();
    link.is_stalled =
        !link.is_reachable && (link.is_stalled || round_trip >= HEARTBEAT_TIMEOUT / 2);
    link.contact_time = link.contact_time.filter(|_| !link.is_reachable).or(Some(sent_at));
    link.shares_partition = target.partitions.is_some();
    state.links.by_node.lock().insert(key, link);
    sample
}

pub(crate) fn answer_heartbeat(
    node: &Node,
    sender: OperatorIndex,
    request: HeartbeatRequest,
) -> Result<PeerResponse, Refusal> {
    let state = &node.ownership;
    let claims_revision = state.partitions.get_claims_revision();
    let claims = match request.partitions {
        Some(partitions) if request.claims_revision != Some(claims_revision) => {
            partitions.validate(&node.get_cluster())?;
            list_claims(node, partitions)
        }
        _ => Vec::new(),
    };
    let HeartbeatRequest { node: id, position, checked_position, .. } = request;
    Ok(PeerResponse::Heartbeat(Box::new(HeartbeatResponse {
        position: position::hold_position(node, sender, id, position, checked_position)?,
        clock: state.clock.build_report(&*node.environment),
        cluster_digest: *node.get_cluster().get_digest(),
        claims_revision,
        claims,
    })))
}

/// Records each of `claims` for the tracked partitions whose epoch it raises. Stops at the first
/// invalid one.
pub(crate) fn record_relayed_claims(node: &Node, claims: &[SignedClaim]) -> Result<(), Refusal> {
    let cluster = node.get_cluster();
    let max_count = OPERATOR_COUNT * usize::from(cluster.get_settings().partition_count);
    if claims.len() > max_count {
        return Err(Refusal::InvalidRequest(format!("{} claims exceed {max_count}", claims.len())));
    }
    for signed in claims {
        let claim = &signed.claim;
        claim.partitions.validate(&cluster)?;
        let raised_partitions: Vec<_> = claim
            .partitions
            .iter_partitions()
            .filter(|partition| is_tracked(node, &cluster, *partition))
            .filter(|partition| {
                node.lock_partition(*partition).get_epochs().get(claim.operator) < claim.epoch
            })
            .collect();
        if !raised_partitions.is_empty() {
            signed.verify(node, KeyPolicy::Historical)?;
            // Every partition is fenced in memory, even if the store refuses the first row.
            let results: Vec<_> = raised_partitions
                .into_iter()
                .map(|partition| node.lock_partition(partition).record_claim(signed))
                .collect();
            results.into_iter().collect::<Result<(), _>>()?;
        }
    }
    Ok(())
}

/// Returns the recorded claims for `partitions`, without consecutive repetitions.
fn list_claims(node: &Node, partitions: PartitionRange) -> Vec<SignedClaim> {
    let mut claims_by_operator: [Vec<SignedClaim>; OPERATOR_COUNT] = Default::default();
    for partition in partitions.iter_partitions() {
        let guard = node.lock_partition(partition);
        for (claims, signed) in claims_by_operator.iter_mut().zip(&guard.get_row().claims) {
            if claims.last() != signed.as_ref() {
                claims.extend(signed.clone());
            }
        }
    }
    claims_by_operator.concat()
}

/// Returns whether this node holds data of `partition` or is to serve it.
fn is_tracked(node: &Node, cluster: &Cluster, partition: Partition) -> bool {
    node.is_assigned(cluster, partition)
        || node.ownership.partitions.get_data_state(partition) != DataState::Absent
}
