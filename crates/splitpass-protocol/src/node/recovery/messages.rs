//! The requests and responses of heartbeats and takeovers.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, Signature};

use super::{ClockReport, PartitionRange, SignedClaim, SignedPosition};
use crate::cluster::ClusterDocument;
use crate::node::login::ExportedAttempts;
use crate::node::write::ExportedInstance;
use crate::{AccountId, NodeId, OPERATOR_COUNT, Partition, THRESHOLD};

/// Each operator's claim with the highest epoch for one partition, or `None` for epoch 0.
pub type PartitionClaims = [Option<SignedClaim>; OPERATOR_COUNT];

/// A request from another node.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Answered by [`PeerResponse::Instances`].
    ExportInstances(ExportRequest),
    /// Answered by [`PeerResponse::Attempts`].
    ExportAttempts(ExportRequest),
    /// Offers the sender's `cluster.json`. Answered by [`PeerResponse::Cluster`].
    ExchangeCluster(Box<ClusterDocument>),
    /// Answered by [`PeerResponse::Heartbeat`].
    Heartbeat(Box<HeartbeatRequest>),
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
}

/// The response to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// One page of undecided instances. A page that is not full is the last.
    Instances(Vec<ExportedInstance>),
    /// One page of unconfirmed attempts. A page that is not full is the last.
    Attempts(Vec<ExportedAttempts>),
    /// The receiver's `cluster.json`, with the sender's merged in.
    Cluster(Box<ClusterDocument>),
    /// See [`PeerRequest::Heartbeat`].
    Heartbeat(Box<HeartbeatResponse>),
    /// A random value that the receiving process drew at start-up.
    Identity([u8; 16]),
    /// See [`PeerRequest::Probe`].
    Probe {
        /// The node of the sender's operator that owns the partition in the receiver's shard map.
        owner: NodeId,
        /// Whether another node of the receiver's operator is about to fence it.
        is_leaving: bool,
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

/// Which peers a takeover accepts as sources, and how many it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SourceRule {
    /// Three peers that serve the partition. Nothing that was acknowledged is lost.
    ThreeServing,
    /// All four peers. Each serves the partition or has accepted its loss, as the claimant has.
    AllWithLoss,
}

/// What a node sends every second to each node with which it shares a partition.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeartbeatRequest {
    /// The sender.
    pub node: NodeId,
    /// Covers the partitions whose claims the sender asks for.
    pub partitions: Option<PartitionRange>,
    /// The [`HeartbeatResponse::claims_revision`] whose claims the sender has recorded.
    pub claims_revision: Option<u64>,
    /// The sender's latest durable position.
    pub position: Option<SignedPosition>,
    /// The signature of the [`HeartbeatResponse::position`] that the sender last checked. The
    /// receiver replaces only that position, so no evidence of a rollback is lost unread.
    pub checked_position: Option<Signature>,
}

/// The response to a [`HeartbeatRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeartbeatResponse {
    /// The receiver's clocks.
    pub clock: ClockReport,
    /// The hash of the receiver's `cluster.json`.
    pub cluster_digest: Digest,
    /// Changes whenever the receiver records a claim.
    pub claims_revision: u64,
    /// The claims for the requested partitions; empty if the sender has this revision.
    pub claims: Vec<SignedClaim>,
    /// The position of the sender that the receiver holds.
    pub position: Option<SignedPosition>,
}

impl SourceRule {
    pub(super) fn get_source_count(self) -> usize {
        match self {
            Self::ThreeServing => THRESHOLD,
            Self::AllWithLoss => OPERATOR_COUNT - 1,
        }
    }
}
