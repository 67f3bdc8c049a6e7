//! Ownership of partitions, the node's clock, heartbeats and takeovers.
//!
//! `docs/recovery.md` states the rules and why they are safe.

mod claim;
mod clock;
mod damage;
mod heartbeat;
mod membership;
mod messages;
mod ownership;
mod position;
mod release;
mod source;
mod statistics;
mod takeover;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

pub use self::claim::{Claim, PartitionRange, SignedClaim};
pub use self::clock::ClockReport;
pub(super) use self::membership::load_cluster;
pub use self::messages::{
    ExportRequest, HeartbeatRequest, HeartbeatResponse, PartitionClaims, PeerRequest, PeerResponse,
    SourceRule,
};
pub use self::ownership::{LOSS_CONSENT_LIFETIME, initialize_store};
pub use self::position::{Position, RunId, SignedPosition};
pub use self::statistics::{OperatorLiveness, RecoveryStatistics};
use super::{Node, NodeParameters, PeerError, StoreError};
use crate::OperatorIndex;
use crate::cluster::NodeAddress;
use crate::encoding::DecodeError;
use crate::message::Refusal;

pub(super) struct State {
    ownership: ownership::Ownership,
    clock: clock::Clock,
    /// Held during an update of `cluster.json`, so that concurrent updates merge.
    membership: membership::Membership,
    positions: position::Positions,
    links: heartbeat::Links,
    takeovers: takeover::Takeovers,
    detection_times: damage::DetectionTimes,
    /// Distinguishes this process from another one with the same node number.
    process_nonce: [u8; 16],
    is_storing: AtomicBool,
    /// Shared by repairs of corrupt rows, takeovers and deletions, which must not overlap on one partition.
    is_moving_data: AtomicBool,
}

impl State {
    pub(super) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        Ok(Self {
            // First, because it reads the log position at which the previous run ended.
            positions: position::Positions::load(parameters)?,
            ownership: ownership::Ownership::load(parameters)?,
            clock: clock::Clock::load(parameters)?,
            membership: membership::Membership::default(),
            links: heartbeat::Links::default(),
            takeovers: takeover::Takeovers::default(),
            detection_times: damage::DetectionTimes::default(),
            process_nonce: parameters.environment.generate_bytes(),
            is_storing: AtomicBool::new(false),
            is_moving_data: AtomicBool::new(false),
        })
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {
    node.environment.spawn(Box::pin(run_maintenance(Arc::clone(node))));
}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::ExportInstances(request) => source::export_instances(node, request),
        PeerRequest::ExportAttempts(request) => source::export_attempts(node, request),
        PeerRequest::ExchangeCluster(document) => membership::answer_exchange(node, *document),
        PeerRequest::Heartbeat(request) => heartbeat::answer_heartbeat(node, sender, *request),
        PeerRequest::Identify => Ok(PeerResponse::Identity(node.recovery.process_nonce)),
        PeerRequest::Probe(partition, rule) => {
            source::answer_probe(node, sender, partition, rule).await
        }
        PeerRequest::RecordClaim { partition, rule, claim } => {
            source::grant_claim(node, sender, partition, rule, &claim).await
        }
        PeerRequest::SetLeaving { partitions, is_leaving } => {
            source::set_leaving(node, sender, partitions, is_leaving)
        }
        PeerRequest::AnnounceClaim(claim) => {
            heartbeat::record_relayed_claims(node, &[claim]).map(|()| PeerResponse::Done)
        }
    }
}

/// The module's only timer: sends heartbeats, then starts whatever work they revealed.
async fn run_maintenance(node: Arc<Node>) {
    loop {
        heartbeat::run_round(&node).await;
        node.recovery.ownership.mark_checked();
        if position::is_checkpoint_due(&node) {
            spawn_exclusive(&node, |state| &state.is_storing, position::write_checkpoint);
        }
        if !node.store.list_damaged_ranges().is_empty() {
            spawn_exclusive(&node, |state| &state.is_moving_data, damage::run_pass);
        } else if !takeover::list_missing_partitions(&node).is_empty() {
            spawn_exclusive(&node, |state| &state.is_moving_data, takeover::run_pass);
        } else if !release::list_moved_partitions(&node).is_empty() {
            spawn_exclusive(&node, |state| &state.is_moving_data, release::run_pass);
        } else if node.is_ready() {
            node.store.confirm_complete();
        }
        node.environment.sleep(heartbeat::HEARTBEAT_INTERVAL).await;
    }
}

/// Spawns `run_task` unless a task that was spawned with the same flag is still running.
fn spawn_exclusive<F: Future<Output = ()> + Send + 'static>(
    node: &Arc<Node>,
    get_flag: fn(&State) -> &AtomicBool,
    run_task: fn(Arc<Node>) -> F,
) {
    if !get_flag(&node.recovery).swap(true, SeqCst) {
        let owned_node = Arc::clone(node);
        node.environment.spawn(Box::pin(async move {
            run_task(Arc::clone(&owned_node)).await;
            get_flag(&owned_node.recovery).store(false, SeqCst);
        }));
    }
}

async fn call(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
    request: PeerRequest,
    timeout: Duration,
) -> Result<PeerResponse, PeerError> {
    node.call_node(operator, address, &super::PeerRequest::Recovery(request), timeout).await
}

fn build_response_error(reason: &str) -> PeerError {
    DecodeError::Malformed(reason.to_owned()).into()
}

fn build_variant_error() -> PeerError {
    build_response_error("the response's variant does not match the request")
}
