//! Everything that a module uses of a higher one, by caller. See the table in the crate's root.

use std::sync::atomic::Ordering::Relaxed;

use splitpass_protocol::account::Instance;
use splitpass_protocol::store::StoreError;

use crate::Node;
pub(crate) use crate::paxos::has_value_at_risk;
use crate::records::Record;
pub(crate) use crate::records::{AuditEvent, StagedEvent};
pub(crate) use crate::repair::read_feeds;
pub(crate) use crate::stored_state::record_owner;
pub(crate) use crate::takeover::claimants::record_lost_links;
pub(crate) use crate::takeover::lost_votes::{check_vote, delete_proof};
pub(crate) use crate::takeover::new_cluster::{delete_declaration, is_declared_new};
pub(crate) use crate::takeover::{
    ApprovalCopy, ExportedApproval, advance_approval_copies, fetch_pending_approvals,
    get_claim_epoch, has_pending_approvals, remove_predecessor, send_approval_copy,
};

// `ownership`: a rollback voids what takeovers have stored, and an update of `cluster.json` is audited.
// `paxos`: a reset approval has copies at the peers, for a takeover.
// `shares`: an undecided write can depend on retired keys.
// `records`: these add their rows to the batch of an adoption.

/// For `records` and `repair`: the account's instances before `next_instance` are decided.
pub(crate) fn report_decision(node: &Node, next_instance: Instance) {
    node.paxos.complete_instances(next_instance);
}

/// For `records`: the tickets of a record that a takeover has copied count against their caps.
pub(crate) fn count_copied_record(node: &Node, record: &Record) -> Result<(), StoreError> {
    node.ticket_caps.count_copied_record(node, record)
}

/// For `ownership` and `shares`: readiness includes the end of all takeovers.
pub(crate) fn is_ready(node: &Node) -> bool {
    node.is_ready()
}

/// For `ownership`: a peer tells the destination of a move whether a copy from it would add to a lag.
pub(crate) fn is_lagging(node: &Node) -> bool {
    node.get_load_history().lag_s > 0
}

/// For `repair`: a download spares a node whose logins need its processor.
pub(crate) fn is_busy(node: &Node) -> bool {
    node.is_backlogged.load(Relaxed)
        || node.load_monitor.lock().is_busy(node.environment.get_monotonic_time())
}

/// For `takeover`: a node that a balancer has relieved deletes its moved partitions slowly.
pub(crate) fn has_lagged_recently(node: &Node) -> bool {
    node.load_monitor.lock().has_lagged_recently(node.environment.get_monotonic_time())
}
