//! The requests and responses of takeovers.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::{AccountId, NodeId, Partition, Timestamp};

use crate::login::ExportedAttempts;
use crate::ownership::{PartitionClaims, PartitionRange, SignedClaim, SourceRule};
use crate::paxos::ExportedInstance;
use crate::records::ExportedLineage;
use crate::tickets::ExportedTicket;
use crate::tickets::revocations::Revocations;

/// A request from another node.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Answered by [`PeerResponse::Instances`].
    ExportInstances(ExportRequest),
    /// Refused. It only keeps the tags of the later variants.
    ExportAttempts(ExportRequest),
    /// Sent by a node to its own address. Answered by [`PeerResponse::Identity`].
    Identify,
    /// Answered by [`PeerResponse::Probe`] if the receiver durably qualifies as a source.
    Probe(Partition, SourceRule),
    /// Asks the receiver to fence the sender's previous owner. Answered by [`PeerResponse::Grant`].
    RecordClaim {
        /// One of the claim's partitions.
        partition: Partition,
        /// What the receiver must hold of `partition`.
        rule: SourceRule,
        /// The sender's claim.
        claim: SignedClaim,
    },
    /// Tells the previous owner of a claim. Answered by [`PeerResponse::Done`].
    AnnounceClaim(SignedClaim),
    /// Tells the previous owner that a claim is imminent, or no longer so. Answered by
    /// [`PeerResponse::Done`].
    SetLeaving {
        /// The partitions to be claimed.
        partitions: PartitionRange,
        /// See [`PeerResponse::Probe`].
        is_leaving: bool,
    },
    /// Sent at a node's first start. Answered by [`PeerResponse::Usage`].
    GetUsage(Partition),
    /// Answered by [`PeerResponse::NewAttempts`].
    ExportNewAttempts {
        /// Where the page begins.
        export: ExportRequest,
        /// From the first page of the sender's last complete copy, whose entries are left out.
        copied: Option<AttemptWatermark>,
        /// Whether to include the entries from the response's watermark on.
        is_final: bool,
    },
    /// Fences the previous owner. Answered by [`PeerResponse::OperatorState`] if it still has all
    /// that it had when it last served, and has had no other successor.
    Succeed {
        /// One of the claim's partitions.
        partition: Partition,
        /// The claim of the sender, which is a node of the same operator.
        claim: SignedClaim,
    },
    /// Answered by [`PeerResponse::Lineages`].
    ExportLineages(ExportRequest),
    /// Answered by [`PeerResponse::FirstRecord`], even if the receiver does not serve the partition.
    GetFirstRecord(Partition),
    /// Stores the sender's latest approval for an account. Answered by [`PeerResponse::Done`] once it
    /// is durable.
    HoldApproval {
        /// The epoch under which the sender serves the account.
        epoch: u32,
        /// The approval.
        copy: ApprovalCopy,
    },
    /// Fences the sender's previous node. Answered by [`PeerResponse::Approvals`].
    GetApprovals {
        /// The partition.
        partition: Partition,
        /// The claim of the sender.
        claim: SignedClaim,
    },
    /// Answered by [`PeerResponse::Revocations`].
    ExportRevocations(ExportRequest),
    /// Fences a node of the sender's operator. Answered by [`PeerResponse::Claimants`].
    ListClaimants {
        /// One of the claim's partitions.
        partition: Partition,
        /// The claim of the sender.
        claim: SignedClaim,
    },
}

/// The response to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// One page of undecided instances. A page that is not full is the last.
    Instances(Vec<ExportedInstance>),
    /// Never sent. It only keeps the tags of the later variants.
    Attempts(Vec<ExportedAttempts>),
    /// A random value that the receiving process drew at start-up.
    Identity([u8; 16]),
    /// See [`PeerRequest::Probe`].
    Probe {
        /// The node of the sender's operator that owns the partition in the receiver's shard map.
        owner: NodeId,
        /// Whether another node of the receiver's operator is about to fence it.
        is_leaving: bool,
        /// The receiver's records in the partition. It only sets how many copies run at once.
        record_count: u64,
        /// The claims that the receiver has recorded.
        claims: Box<PartitionClaims>,
    },
    /// See [`PeerRequest::RecordClaim`].
    Grant {
        /// Whether the claim is durable, and the only one for its epoch at this operator.
        is_granted: bool,
        /// The claims that the receiver has recorded.
        claims: Box<PartitionClaims>,
    },
    /// The request needs no answer.
    Done,
    /// See [`PeerRequest::GetUsage`].
    Usage {
        /// Whether the receiver holds a record, an instance or a claim of the sender's operator.
        is_used: bool,
    },
    /// One page of unconfirmed attempts.
    NewAttempts {
        /// Ascending by account.
        rows: Vec<ExportedAttempts>,
        /// The first account of the next page, if there is one.
        next_account: Option<AccountId>,
        /// `None` if the receiver does not serve the partition.
        watermark: Option<AttemptWatermark>,
    },
    /// See [`PeerRequest::Succeed`].
    OperatorState(OperatorState),
    /// One page of lineages. A page that is not full is the last.
    Lineages(Vec<ExportedLineage>),
    /// The record with the lowest account in the partition.
    FirstRecord(Option<Box<crate::records::Record>>),
    /// What the requester has sent in [`PeerRequest::HoldApproval`].
    Approvals(Vec<ApprovalCopy>),
    /// One page of ticket revocations. A page that is not full is the last.
    Revocations(Vec<Revocations>),
    /// See [`PeerRequest::ListClaimants`].
    Claimants {
        /// The receiver's predecessors and successors since it last served the partition.
        ids: Vec<NodeId>,
        /// The claims that the receiver has recorded.
        claims: Box<PartitionClaims>,
    },
}

/// What a fenced node has of a partition, and no other operator.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct OperatorState {
    /// The epoch under which the node served.
    pub served_epoch: u32,
    /// The administrators' approvals of resets.
    pub approvals: Vec<ExportedApproval>,
    pub(super) tickets: Vec<ExportedTicket>,
}

/// One approval of a reset.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportedApproval {
    /// The account.
    pub account: AccountId,
    /// The account's version at the sender. No write up to it has ended the approval.
    pub version: u64,
    /// The stored row.
    pub row: Vec<u8>,
}

/// An approval as other operators hold it. A withdrawal is one that has expired.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovalCopy {
    /// Orders the approvals of one account.
    pub issued_at: Timestamp,
    /// The approval.
    pub approval: ExportedApproval,
}

/// Separates the entries that a node has from those that it will record or renew.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AttemptWatermark {
    /// The node's process. A restart may set its aging clock back.
    pub process_nonce: [u8; 16],
    /// The node's epoch. Its next takeover adds entries of any age.
    pub epoch: u32,
    /// Every later entry expires at or after this time on the node's aging clock.
    pub expiry_ms: u64,
}

/// A request for one page of a partition's rows.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportRequest {
    /// The lowest account of the page. The page ends within that account's partition.
    pub first_account: AccountId,
    /// The receiver's own epoch when it granted the sender's claim. It must still have it.
    pub source_epoch: u32,
    /// What the receiver must hold of the partition.
    pub rule: SourceRule,
}
