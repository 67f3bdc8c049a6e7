//! What a node may answer for: its partitions, its clock, its `cluster.json`, and the heartbeats
//! that keep them current. `docs/internals/recovery.md` states the rules and why they are safe.

mod claim;
mod clock;
mod downtime;
pub(crate) mod heartbeat;
mod introduction;
pub(crate) mod loss_epoch;
pub(crate) mod membership;
mod messages;
pub(crate) mod partitions;
pub(crate) mod position;
mod signed_position;
mod suspension;
mod time_ranges;

use std::time::Duration;

use splitpass_protocol::cluster::{ClusterDocument, NodeAddress};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

pub use self::claim::{Claim, PartitionRange, SignedClaim};
pub use self::clock::{ClockReport, SteadyClock};
pub use self::messages::{
    HeartbeatRequest, HeartbeatResponse, PartitionClaims, PeerRequest, PeerResponse, SourceRule,
};
pub use self::partitions::{LOSS_CONSENT_LIFETIME, initialize_store};
pub use self::signed_position::{Position, RunId, SignedPosition};
use crate::peer::build_variant_error;
use crate::{Node, NodeParameters, PeerError};

pub(crate) struct State {
    pub(crate) partitions: partitions::Partitions,
    clock: clock::Clock,
    membership: membership::Membership,
    pub(crate) positions: position::Positions,
    pub(crate) links: heartbeat::Links,
}

impl State {
    pub(crate) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        Ok(Self {
            // First, because it reads the log position at which the previous run ended.
            positions: position::Positions::load(parameters)?,
            partitions: partitions::Partitions::load(parameters)?,
            clock: clock::Clock::load(parameters)?,
            membership: membership::Membership::default(),
            links: heartbeat::Links::default(),
        })
    }
}

pub(crate) fn handle_peer_request(
    node: &Node,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::ExchangeCluster(document) => {
            node.merge_pushed_document(*document)?;
            Ok(build_cluster_response(node))
        }
        PeerRequest::ExchangePlacements(placements) => {
            node.merge_placements(placements)?;
            Ok(PeerResponse::Placements(node.get_cluster().get_document().placements.clone()))
        }
        PeerRequest::GetCluster => Ok(build_cluster_response(node)),
        PeerRequest::OfferCluster(document) => {
            node.merge_offered_document(sender, *document)?;
            Ok(build_cluster_response(node))
        }
        PeerRequest::GetSteadyClock => Ok(PeerResponse::SteadyClock(
            node.ownership.clock.build_steady_clock(&*node.environment),
        )),
        PeerRequest::GetElapsedTime(start_time) => {
            Ok(PeerResponse::ElapsedTime { elapsed_ms: node.measure_time_since(start_time) })
        }
        PeerRequest::InspectMove { source, partitions } => {
            inspect_move(node, sender, source, &partitions)
        }
        PeerRequest::Heartbeat(request) => heartbeat::answer_heartbeat(node, sender, *request),
    }
}

impl Node {
    /// Returns the unverified `cluster.json` of the node at `address`, and changes nothing.
    pub async fn fetch_peer_document(
        &self,
        operator: OperatorIndex,
        address: &NodeAddress,
        timeout: Duration,
    ) -> Result<Box<ClusterDocument>, PeerError> {
        match call(self, operator, address, PeerRequest::GetCluster, timeout).await? {
            PeerResponse::Cluster(document) => Ok(document),
            _ => Err(build_variant_error()),
        }
    }
}

fn inspect_move(
    node: &Node,
    sender: OperatorIndex,
    source: NodeId,
    partitions: &[Partition],
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    if !partitions.is_sorted_by(|first, second| first < second) {
        return Err(Refusal::InvalidRequest("the partitions do not ascend".to_owned()));
    }
    for &partition in partitions {
        PartitionRange::from_partition(partition).validate(&cluster)?;
        node.lock_partition(partition).check_serving()?;
    }
    Ok(PeerResponse::MoveInspection {
        version: cluster.get_operator(sender).get_version(),
        silence_s: node.measure_silence(sender, source).as_secs() as u32,
        is_lagging: crate::upcalls::is_lagging(node),
    })
}

fn build_cluster_response(node: &Node) -> PeerResponse {
    PeerResponse::Cluster(Box::new(node.get_cluster().get_document().clone()))
}

async fn call(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
    request: PeerRequest,
    timeout: Duration,
) -> Result<PeerResponse, PeerError> {
    node.call_node(operator, address, &super::PeerRequest::Ownership(request), timeout).await
}
