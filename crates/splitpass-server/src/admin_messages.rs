//! The requests of an operator's administrators, and their responses.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use splitpass_crypto::{Digest, PublicSigningKey};
use splitpass_node::NetworkError;
use splitpass_node::balance::{MoveSurvey, NodeReport};
use splitpass_node::login::AttemptReport;
use splitpass_node::shares::{OutdatedAccounts, ShareCounts};
use splitpass_protocol::cluster::ClusterDocument;
use splitpass_protocol::encoding::DecodeError;
use splitpass_protocol::{AccountId, NodeId, OperatorIndex, Partition};

/// An administrator's request to one node.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AdminRequest {
    /// Answered by [`AdminResponse::Status`].
    GetStatus,
    /// Answered by [`AdminResponse::Cluster`].
    GetCluster,
    /// Merges a `cluster.json`, which the node then passes on to its peers. Answered by
    /// [`AdminResponse::Cluster`].
    UpdateCluster(Box<ClusterDocument>),
    /// Reopens the audit log, and reads `cluster.json`, keys and certificates again. Answered by
    /// [`AdminResponse::Done`].
    Reload,
    /// Gives this operator's approval of a reset. The node must own the account. Answered by
    /// [`AdminResponse::Done`].
    ApproveReset {
        /// The account.
        account: AccountId,
        /// The temporary recovery key.
        reset_key: PublicSigningKey,
        /// How long the approval is valid.
        lifetime_s: u64,
    },
    /// Copies the data directory while the node serves. Answered by [`AdminResponse::Done`], or by
    /// [`AdminResponse::ShareCounts`] whose `missing_count` accounts lack a copy of a peer's share.
    Backup {
        /// The absolute path of an empty or missing directory on the node's machine.
        destination: String,
    },
    /// Consents to a takeover that may lose writes. Answered by [`AdminResponse::Done`].
    AcceptDataLoss,
    /// Asks any node for its `cluster.json` through this one, because other operators' peer ports
    /// are closed to an administrator. Answered by [`AdminResponse::Cluster`].
    GetPeerCluster(OperatorIndex, NodeId),
    /// The node must own the account. Answered by [`AdminResponse::Attempts`].
    GetAttempts(AccountId),
    /// Asks any node through this one. Answered by [`AdminResponse::ShareCounts`].
    CountShares(OperatorIndex, NodeId),
    /// Always refused. It keeps the numbers of the later variants.
    AllowRecovery(OperatorIndex),
    /// Answered by [`AdminResponse::Description`].
    Describe,
    /// Imports what the operator's other nodes, except these, hold of the partitions that the node
    /// lacks. It must precede [`Self::AcceptDataLoss`]. Answered by [`AdminResponse::Done`].
    MergeOwnCopies(Vec<NodeId>),
    /// Fetches every acknowledged record that the node lacks. Answered by [`AdminResponse::Done`].
    CatchUp,
    /// Asks any node, through this one, to exclude the replacement of other operators. Answered by
    /// [`AdminResponse::Reservation`].
    ReserveReplacement {
        /// The node to ask.
        target: (OperatorIndex, NodeId),
        /// The operator to be replaced.
        replaced: OperatorIndex,
        /// The revision of the command's `cluster.json`.
        revision: u64,
    },
    /// Stores at each peer a copy of every share whose key is retired. Answered by [`AdminResponse::Done`].
    ReplicateShares,
    /// Answered by [`AdminResponse::Report`].
    GetReport,
    /// Asks whether the node could take these partitions over from that one. Answered by
    /// [`AdminResponse::Survey`].
    SurveyMove(NodeId, Vec<Partition>),
    /// Answered by [`AdminResponse::OutdatedAccounts`].
    ListOutdatedAccounts {
        /// The lowest key epoch that is not outdated.
        key_epoch: u32,
        /// [`OutdatedAccounts::next`] of the previous page.
        after: Option<AccountId>,
    },
    /// Copies another node's partitions, which that keeps serving. Answered at once by
    /// [`AdminResponse::Done`].
    StagePartitions {
        /// The partitions.
        partitions: Vec<Partition>,
        /// The most records per second from each other operator.
        max_rate: u32,
    },
}

/// The response to an [`AdminRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AdminResponse {
    /// The request has taken effect.
    Done,
    /// See [`AdminRequest::GetStatus`].
    Status(NodeStatus),
    /// The newest `cluster.json` that the node has accepted.
    Cluster(Box<ClusterDocument>),
    /// See [`AdminRequest::GetAttempts`].
    Attempts(AttemptReport),
    /// See [`AdminRequest::CountShares`].
    ShareCounts(ShareCounts),
    /// See [`AdminRequest::Describe`].
    Description {
        /// The node's number. Its certificate names only its operator.
        node: NodeId,
        /// Records in all partitions, served or not, tombstones included.
        stored_record_count: u64,
    },
    /// See [`AdminRequest::ReserveReplacement`].
    Reservation {
        /// False while another operator is being replaced.
        is_granted: bool,
    },
    /// See [`AdminRequest::GetReport`].
    Report(NodeReport),
    /// See [`AdminRequest::SurveyMove`].
    Survey(MoveSurvey),
    /// See [`AdminRequest::ListOutdatedAccounts`].
    OutdatedAccounts(OutdatedAccounts),
}

/// A node's readiness, and the progress of takeovers and key rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct NodeStatus {
    /// Whether the node answers for all partitions that the shard map assigns to it.
    pub is_ready: bool,
    /// The revision of the node's `cluster.json`.
    pub cluster_revision: u64,
    /// The hash of the node's `cluster.json`.
    pub cluster_digest: Digest,
    /// The highest key epoch whose private keys the node has loaded.
    pub newest_key_epoch: u32,
    /// Partitions that the shard map assigns to the node.
    pub assigned_partition_count: u64,
    /// Assigned partitions that the node serves. The rest await a takeover.
    pub served_partition_count: u64,
    /// Partitions that are assigned to another node and not yet deleted here.
    pub outgoing_partition_count: u64,
    /// Records in served partitions, tombstones included.
    pub record_count: u64,
    /// Registered accounts by the key epoch to which this operator's share is sealed.
    pub account_counts_by_key_epoch: BTreeMap<u32, u64>,
}

/// Why an [`AdminRequest`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// No response arrived. The request may still have taken effect.
    #[error("the node is unreachable")]
    Unreachable(#[from] NetworkError),
    /// The node did not carry out the request.
    #[error("the node refused: {0}")]
    Refused(String),
    /// The node cannot decode the request.
    #[error("the node runs an earlier release that lacks this request; upgrade it first")]
    Unsupported,
    /// The response does not decode.
    #[error("the node's response is invalid: {0}")]
    Invalid(#[from] DecodeError),
}

impl AdminError {
    /// Converts the `reason` in a node's response. Every release sends only that text.
    pub(crate) fn from_refusal(reason: String) -> Self {
        let prefix = DecodeError::Malformed("Unexpected variant tag".to_owned()).to_string();
        if reason.starts_with(&prefix) { Self::Unsupported } else { Self::Refused(reason) }
    }
}

impl AdminRequest {
    /// Returns the request's name in the audit log, or `None` if it changes and reveals nothing.
    pub(crate) fn get_audited_action(&self) -> Option<&'static str> {
        match self {
            Self::GetStatus
            | Self::GetReport
            | Self::SurveyMove(..)
            | Self::StagePartitions { .. }
            | Self::Describe
            | Self::CatchUp
            | Self::ReplicateShares
            | Self::GetCluster
            | Self::GetPeerCluster(..)
            | Self::CountShares(..) => None,
            Self::UpdateCluster(_) => Some("update_cluster"),
            Self::GetAttempts(_) => Some("get_attempts"),
            Self::ListOutdatedAccounts { .. } => Some("list_outdated_accounts"),
            Self::Reload => Some("reload"),
            Self::ApproveReset { .. } => Some("approve_reset"),
            Self::Backup { .. } => Some("backup"),
            Self::MergeOwnCopies(_) => Some("merge_own_copies"),
            Self::ReserveReplacement { .. } => Some("reserve_replacement"),
            Self::AcceptDataLoss => Some("accept_data_loss"),
            Self::AllowRecovery(_) => Some("allow_recovery"),
        }
    }
}

#[cfg(test)]
mod tests {
    use splitpass_protocol::encoding::encode;

    use super::*;

    #[test]
    fn refusal_of_an_unknown_request_names_the_upgrade() {
        let error = splitpass_protocol::encoding::decode::<AdminRequest>(&encode(&u8::MAX));
        // The second is the response to `CatchUp` of the release before it.
        let released_reason = "malformed encoding: Unexpected variant tag: 13".to_owned();
        for reason in [error.unwrap_err().to_string(), released_reason] {
            assert_eq!(AdminError::from_refusal(reason), AdminError::Unsupported);
        }
        let reason = "the disk is full".to_owned();
        assert_eq!(AdminError::from_refusal(reason.clone()), AdminError::Refused(reason));
    }

    #[test]
    fn message_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<AdminRequest>("version-2/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-2/admin-response");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-3/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-3/admin-response");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-4/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-4/admin-response");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-6/admin-request");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-8/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-8/admin-response");
    }
}
