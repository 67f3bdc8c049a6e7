//! The requests and responses of heartbeats.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, Signature};
use splitpass_protocol::cluster::{ClusterDocument, EntryVersion, OperatorUpdate, SignedUpdate};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, Partition, THRESHOLD, Timestamp};

use super::{ClockReport, PartitionRange, SignedClaim, SignedPosition, SteadyClock};

/// Also the longest that an unreachable peer delays a starting node.
pub(super) const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Each operator's claim with the highest epoch for one partition, or `None` for epoch 0.
pub type PartitionClaims = [Option<SignedClaim>; OPERATOR_COUNT];

/// A request from another node.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Offers the sender's `cluster.json`. Answered by [`PeerResponse::Cluster`].
    ExchangeCluster(Box<ClusterDocument>),
    /// Answered by [`PeerResponse::Heartbeat`].
    Heartbeat(Box<HeartbeatRequest>),
    /// Answered by [`PeerResponse::Cluster`], even if the sender's document is on another branch.
    GetCluster,
    /// As [`Self::ExchangeCluster`], but a fork of the sender's own chain changes nothing.
    OfferCluster(Box<ClusterDocument>),
    /// Answered by [`PeerResponse::SteadyClock`].
    GetSteadyClock,
    /// Answered by [`PeerResponse::ElapsedTime`].
    GetElapsedTime(Timestamp),
    /// Answered by [`PeerResponse::MoveInspection`], if the receiver serves all `partitions`.
    InspectMove {
        /// The node of the sender's operator that would give them up.
        source: NodeId,
        /// In ascending order.
        partitions: Vec<Partition>,
    },
    /// As [`Self::ExchangeCluster`], between nodes with the same chains. Answered by
    /// [`PeerResponse::Placements`].
    ExchangePlacements(Vec<SignedUpdate<OperatorUpdate>>),
}

/// The response to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// The receiver's `cluster.json`, with any offered one merged in.
    Cluster(Box<ClusterDocument>),
    /// See [`PeerRequest::Heartbeat`].
    Heartbeat(Box<HeartbeatResponse>),
    /// See [`PeerRequest::GetSteadyClock`].
    SteadyClock(SteadyClock),
    /// See [`PeerRequest::GetElapsedTime`].
    ElapsedTime {
        /// Since the requested time, or since the receiver's time last stepped forward if that is less.
        elapsed_ms: u64,
    },
    /// See [`PeerRequest::InspectMove`].
    MoveInspection {
        /// Of the sender's entry in the receiver's `cluster.json`.
        version: EntryVersion,
        /// For how long the source has answered no heartbeat.
        silence_s: u32,
        /// Whether the receiver itself is overloaded.
        is_lagging: bool,
    },
    /// The placements in the receiver's `cluster.json`, with the offered ones merged in.
    Placements(Vec<SignedUpdate<OperatorUpdate>>),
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
    pub(crate) fn get_source_count(self) -> usize {
        match self {
            Self::ThreeServing => THRESHOLD,
            Self::AllWithLoss => OPERATOR_COUNT - 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<PeerRequest>("version-8/peer-request-ownership");
        splitpass_fixtures::check_encoding::<PeerResponse>("version-8/peer-response-ownership");
    }
}
