//! Moving partitions between nodes: rebuilds, resharding and the repair of corrupt rows.
//!
//! `docs/internals/recovery.md` states the rules and why they are safe.

mod approval_copies;
mod approval_repair;
mod attempts;
pub(crate) mod claimants;
mod damage;
mod fence;
mod import;
mod lineages;
pub(crate) mod lost_votes;
mod messages;
pub(crate) mod new_cluster;
mod own_copies;
mod pages;
mod pass;
mod peers;
mod precopy;
mod predecessors;
mod release;
mod revocations;
mod source;
mod staging;
mod statistics;
pub(crate) mod succession;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;

pub(crate) use self::approval_copies::{advance_approval_copies, send_approval_copy};
pub(crate) use self::approval_repair::{fetch_pending_approvals, has_pending_approvals};
pub use self::messages::{
    ApprovalCopy, AttemptWatermark, ExportRequest, ExportedApproval, OperatorState, PeerRequest,
    PeerResponse,
};
pub use self::new_cluster::declare_new_cluster;
pub use self::own_copies::MergeError;
use self::peers::list_missing_partitions;
use self::predecessors::Predecessors;
pub(crate) use self::predecessors::{get_claim_epoch, get_previous_owner, remove_predecessor};
pub use self::statistics::{OperatorLiveness, RecoveryStatistics};
use super::{Node, NodeParameters, PeerError};
use crate::ownership::{heartbeat, position};
use crate::{StoreOrigin, repair, shares};

pub(super) struct State {
    takeovers: pass::Takeovers,
    approval_repair: approval_repair::ApprovalRepair,
    approval_copies: approval_copies::CopyIndex,
    attempt_copies: attempts::Copies,
    predecessors: Predecessors,
    claimants: claimants::Claimants,
    detection_times: damage::DetectionTimes,
    staging: staging::Staging,
    /// Distinguishes this process from another one with the same node number.
    process_nonce: [u8; 16],
    is_storing: AtomicBool,
    is_staging: AtomicBool,
    is_replacing_records: AtomicBool,
    is_repairing_approvals: AtomicBool,
    /// Shared by repairs of corrupt rows, takeovers and deletions, which must not overlap on one partition.
    is_moving_data: AtomicBool,
    is_recovering_shares: AtomicBool,
    is_examining_shares: AtomicBool,
    is_replicating_shares: AtomicBool,
}

impl State {
    pub(super) fn load(
        parameters: &NodeParameters,
        was_store_empty: bool,
    ) -> Result<Self, StoreError> {
        if parameters.store_origin == StoreOrigin::Suspect {
            new_cluster::delete_declaration(&*parameters.store)?;
            lost_votes::delete_proof(&*parameters.store)?;
        }
        Ok(Self {
            takeovers: pass::Takeovers::default(),
            approval_repair: approval_repair::ApprovalRepair::default(),
            approval_copies: approval_copies::CopyIndex::default(),
            attempt_copies: attempts::Copies::default(),
            predecessors: Predecessors::load(parameters)?,
            claimants: claimants::Claimants::load(parameters, was_store_empty)?,
            detection_times: damage::DetectionTimes::default(),
            staging: staging::Staging::default(),
            process_nonce: parameters.environment.generate_bytes(),
            is_storing: AtomicBool::new(false),
            is_staging: AtomicBool::new(false),
            is_replacing_records: AtomicBool::new(false),
            is_repairing_approvals: AtomicBool::new(false),
            is_moving_data: AtomicBool::new(false),
            is_recovering_shares: AtomicBool::new(false),
            is_examining_shares: AtomicBool::new(false),
            is_replicating_shares: AtomicBool::new(false),
        })
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {
    approval_repair::add_claimed_partitions(node);
    node.environment.spawn(Box::pin(run_maintenance(Arc::clone(node))));
}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::ExportInstances(request) => {
            source::export_instances(node, sender, request).await
        }
        PeerRequest::ExportAttempts(_) => {
            Err(Refusal::InvalidRequest("ExportNewAttempts has replaced ExportAttempts".to_owned()))
        }
        PeerRequest::ExportNewAttempts { export, copied, is_final } => {
            attempts::export_new_attempts(node, sender, export, copied, is_final).await
        }
        PeerRequest::ExportLineages(request) => {
            lineages::export_lineages(node, sender, request).await
        }
        PeerRequest::ExportRevocations(request) => {
            revocations::export_revocations(node, sender, request).await
        }
        PeerRequest::Succeed { partition, claim } => {
            succession::export_operator_state(node, sender, partition, claim).await
        }
        PeerRequest::ListClaimants { partition, claim } => {
            claimants::export_claimants(node, sender, partition, claim).await
        }
        PeerRequest::HoldApproval { epoch, copy } => {
            approval_copies::hold_copy(node, sender, epoch, copy).await
        }
        PeerRequest::GetApprovals { partition, claim } => {
            approval_copies::export_copies(node, sender, partition, claim)
        }
        PeerRequest::Identify => Ok(PeerResponse::Identity(node.takeover.process_nonce)),
        PeerRequest::Probe(partition, rule) => {
            source::answer_probe(node, sender, partition, rule).await
        }
        PeerRequest::RecordClaim { partition, rule, claim } => {
            source::grant_claim(node, sender, partition, rule, &claim).await
        }
        PeerRequest::SetLeaving { partitions, is_leaving } => {
            source::set_leaving(node, sender, partitions, is_leaving)
        }
        PeerRequest::GetUsage(partition) => new_cluster::report_usage(node, sender, partition),
        PeerRequest::GetFirstRecord(partition) => new_cluster::read_first_record(node, partition),
        PeerRequest::AnnounceClaim(claim) => {
            heartbeat::record_relayed_claims(node, &[claim]).map(|()| PeerResponse::Done)
        }
    }
}

/// The module's only timer: sends heartbeats, then starts whatever work they revealed.
async fn run_maintenance(node: Arc<Node>) {
    loop {
        heartbeat::run_round(&node).await;
        node.ownership.partitions.mark_checked();
        if position::is_checkpoint_due(&node) {
            spawn_exclusive(&node, |state| &state.is_storing, position::write_checkpoint);
        }
        node.takeover.predecessors.track_placement(node.get_cluster().get_operator(node.operator));
        node.takeover.predecessors.link_later_owners(&node);
        if staging::update_entries(&node) {
            spawn_exclusive(&node, |state| &state.is_staging, staging::run_pass);
        }
        if !repair::list_unserved_partitions(&node).is_empty() {
            spawn_exclusive(
                &node,
                |state| &state.is_replacing_records,
                repair::replace_stale_records,
            );
        }
        if !node.store.list_damaged_ranges().is_empty() {
            spawn_exclusive(&node, |state| &state.is_moving_data, damage::run_pass);
        } else if !list_missing_partitions(&node).is_empty() {
            spawn_exclusive(&node, |state| &state.is_moving_data, pass::run_pass);
        } else if lost_votes::has_proof(&*node.store) {
            spawn_exclusive(&node, |state| &state.is_moving_data, lost_votes::run_pass);
        } else if !release::list_moved_partitions(&node).is_empty() {
            spawn_exclusive(&node, |state| &state.is_moving_data, release::run_pass);
        } else if node.is_ready() {
            node.store.confirm_complete();
            // The next round repeats a deletion that the store refuses.
            new_cluster::delete_declaration(&*node.store).ok();
        }
        if approval_repair::is_pass_due(&node) {
            spawn_exclusive(
                &node,
                |state| &state.is_repairing_approvals,
                approval_repair::run_pass,
            );
        }
        if shares::is_examination_due(&node) {
            spawn_exclusive(
                &node,
                |state| &state.is_examining_shares,
                shares::examine_invalid_shares,
            );
        }
        if node.records.index.has_missing_shares() {
            spawn_exclusive(&node, |state| &state.is_recovering_shares, shares::recover_shares);
        }
        if shares::has_retired_keys(&node) {
            spawn_exclusive(&node, |state| &state.is_replicating_shares, shares::maintain_copies);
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
    if !get_flag(&node.takeover).swap(true, SeqCst) {
        let owned_node = Arc::clone(node);
        node.environment.spawn(Box::pin(async move {
            run_task(Arc::clone(&owned_node)).await;
            get_flag(&owned_node.takeover).store(false, SeqCst);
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
    node.call_node(operator, address, &super::PeerRequest::Takeover(request), timeout).await
}
