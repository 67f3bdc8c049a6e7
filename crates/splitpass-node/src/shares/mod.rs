//! Recovering the shares that this node cannot open. See `docs/internals/recovery.md`.

mod backup;
mod committed;
mod copy_holder;
mod handover;
mod helper;
mod invalid;
mod messages;
mod outdated;
mod pass;
mod recovery;
mod replacement;
mod replication;
mod requester;
mod restoration;
mod session;
mod uncommitted;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

pub use self::backup::MissingCopies;
pub(crate) use self::copy_holder::hand_over_copies;
pub(crate) use self::handover::{copy_shares, hand_over_shares};
pub(crate) use self::invalid::{examine_invalid_shares, is_examination_due};
pub use self::messages::{
    Batch, CopyHolding, Holding, MAX_BATCH_SIZE, PeerRequest, PeerResponse, SignedProof,
};
pub use self::outdated::OutdatedAccounts;
pub(crate) use self::pass::recover_shares;
pub use self::replacement::RESERVATION_LIFETIME;
pub use self::replication::ReplicationError;
pub(crate) use self::replication::{has_retired_keys, maintain_copies};
pub use self::session::Session;
use crate::audit_budget::AuditBudget;
use crate::peer::build_variant_error;
use crate::records::summary::ShareStatus;
use crate::{Node, PeerError};

/// The timeout of a request about one [`Batch`], whose rows a peer may have to read from disk.
const BATCH_TIMEOUT: Duration = Duration::from_secs(15);
/// The [`crate::pacer`] cost of computing or interpolating one commitment.
const COMMITMENT_COST: usize = 128;

#[derive(Default)]
pub(super) struct State {
    /// By requester.
    reservations: Mutex<[Option<replacement::Reservation>; OPERATOR_COUNT]>,
    /// By peer.
    complete_partitions: [replication::CompletePartitions; OPERATOR_COUNT],
    /// Limits each requester's lines in the audit log.
    audit_budgets: [AuditBudget; OPERATOR_COUNT],
    /// This operator's newest key epoch when the invalid shares were last examined.
    examined_key_epoch: Mutex<Option<u32>>,
    /// See [`Node::tolerate_missing_shares`].
    tolerated_count: AtomicU64,
    recovered_count: AtomicU64,
    contributed_count: AtomicU64,
    dispute_count: AtomicU64,
    suspect_counts: [AtomicU64; OPERATOR_COUNT],
}

/// A node's counters of share recovery since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShareStatistics {
    /// Own shares that it recovered from peers, or copied from another node of its operator.
    pub recovered_count: u64,
    /// Other operators' shares for which it sent its terms.
    pub contributed_count: u64,
    /// Times that the helpers contradicted each other about one of its shares. A helper lied, or
    /// the account's client dealt inconsistent shares.
    pub dispute_count: u64,
    /// By operator offset: how often that helper was in every set whose terms gave a wrong share.
    pub suspect_counts: [u64; OPERATOR_COUNT],
}

/// The shares of the partitions that one node serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareCounts {
    /// Whether the node is ready, so that the counts cover all its partitions.
    pub is_complete: bool,
    /// Registered accounts.
    pub account_count: u64,
    /// Those whose share the node has yet to recover.
    pub missing_count: u64,
    /// Those whose share an earlier release recovered from three helpers, without a check.
    pub unverified_count: u64,
}

impl Node {
    /// Counts the shares of the partitions that this node serves.
    pub fn count_shares(&self) -> ShareCounts {
        // First, so that the ranges include a partition whose takeover completes meanwhile.
        let is_complete = crate::upcalls::is_ready(self);
        let total = self.records.index.sum_ranges(&self.list_served_ranges());
        ShareCounts {
            is_complete,
            account_count: total.count_accounts(),
            missing_count: total.count_missing_shares(),
            unverified_count: total.count_unverified_shares(),
        }
    }

    /// Counts the shares for a command that may destroy one. The counts are incomplete while an undecided
    /// write has three shares under retired keys.
    pub fn report_shares(&self) -> ShareCounts {
        // First, so that the counts include a write that is decided meanwhile.
        let has_value_at_risk = crate::upcalls::has_value_at_risk(self);
        let counts = self.count_shares();
        ShareCounts { is_complete: counts.is_complete && !has_value_at_risk, ..counts }
    }

    /// Makes the public status report no missing share while at most `count` are missing.
    ///
    /// Any user can deal shares that cannot be recovered, and nothing distinguishes that from
    /// helpers' lies. Recovery continues, and [`Self::count_shares`] still counts them.
    pub fn tolerate_missing_shares(&self, count: u64) {
        self.shares.tolerated_count.store(count, Ordering::Relaxed);
    }

    /// Returns whether the node lacks more shares than it tolerates, not counting those that their own
    /// client may have made unrecoverable. Otherwise one user could keep it from being ready.
    pub fn is_awaiting_shares(&self) -> bool {
        let index = &self.records.index;
        index.has_missing_shares()
            && index.sum_ranges(&self.list_served_ranges()).count_shares(ShareStatus::Unreadable)
                > self.shares.tolerated_count.load(Ordering::Relaxed)
    }

    /// Returns the missing part in percent, rounded up. Outsiders learn no number of accounts from it.
    pub(crate) fn get_missing_percent(&self) -> u8 {
        let ShareCounts { account_count, missing_count, .. } = self.count_shares();
        match missing_count > self.shares.tolerated_count.load(Ordering::Relaxed) {
            true => (100 * missing_count).div_ceil(account_count) as u8,
            false => 0,
        }
    }

    /// Returns what the node at `address` reports as its [`Self::report_shares`].
    pub async fn fetch_share_counts(
        &self,
        operator: OperatorIndex,
        address: &NodeAddress,
        timeout: Duration,
    ) -> Result<ShareCounts, PeerError> {
        let request = crate::PeerRequest::Shares(PeerRequest::CountShares);
        match self.call_node(operator, address, &request, timeout).await? {
            PeerResponse::Counts(counts) => Ok(counts),
            _ => Err(build_variant_error()),
        }
    }

    /// Returns the counters of share recovery.
    pub fn get_share_statistics(&self) -> ShareStatistics {
        ShareStatistics {
            recovered_count: self.shares.recovered_count.load(Ordering::Relaxed),
            contributed_count: self.shares.contributed_count.load(Ordering::Relaxed),
            dispute_count: self.shares.dispute_count.load(Ordering::Relaxed),
            suspect_counts: self
                .shares
                .suspect_counts
                .each_ref()
                .map(|it| it.load(Ordering::Relaxed)),
        }
    }
}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::CountShares => {
            // The sender may destroy a share because of this answer.
            let counts = node.report_shares();
            node.store.flush().await?;
            Ok(PeerResponse::Counts(counts))
        }
        PeerRequest::ReserveReplacement { replaced, revision } => Ok(PeerResponse::Reservation {
            is_granted: node.reserve_replacement(sender, replaced, revision),
        }),
        PeerRequest::Prove(batch) => helper::prove_shares(node, sender, &batch).await,
        PeerRequest::Contribute(batch, proofs) => {
            helper::contribute_terms(node, sender, &batch, &proofs).await
        }
        PeerRequest::GetCommitments(states) => helper::list_commitments(node, &states).await,
        PeerRequest::ContributeCommitted(batch, dealings) => {
            helper::contribute_committed_terms(node, sender, &batch, &dealings).await
        }
        PeerRequest::CountCopies { partition, key_id } => {
            let counts = copy_holder::count_copies(node, sender, partition, key_id).await;
            counts.map(PeerResponse::CopyCounts)
        }
        PeerRequest::HoldCopies { owner, copies } => {
            copy_holder::hold_copies(node, sender, owner, &copies).await
        }
        PeerRequest::SendCopies if sender == node.operator => {
            Err(Refusal::InvalidRequest(format!("operator {sender} holds no copies of its own")))
        }
        PeerRequest::SendCopies => {
            // A pass covers only the partitions and shares that the node has at its start.
            let has_all_shares = crate::upcalls::is_ready(node) && !node.is_awaiting_shares();
            match replication::run_pass(node, sender, Duration::ZERO).await {
                Ok(()) if has_all_shares => Ok(PeerResponse::Done),
                Ok(()) => Err(Refusal::NotReady("it lacks partitions or shares".to_owned())),
                Err(error) => Err(Refusal::NotReady(error.to_string())),
            }
        }
        PeerRequest::GetCopies(states) => {
            copy_holder::read_copies(node, sender, &states).await.map(PeerResponse::Copies)
        }
        PeerRequest::GetEncryptedShares(_)
        | PeerRequest::TakeShares { .. }
        | PeerRequest::OfferShares(_)
            if sender != node.operator =>
        {
            let reason = format!("operator {sender} is not operator {}", node.operator);
            Err(Refusal::InvalidRequest(reason))
        }
        PeerRequest::GetEncryptedShares(states) => {
            handover::read_encrypted_shares(node, &states).await.map(PeerResponse::EncryptedShares)
        }
        PeerRequest::OfferShares(shares) => handover::accept_shares(node, &shares).await,
        PeerRequest::TakeShares { partition, source } => {
            handover::take_shares(node, partition, source).await
        }
    }
}
