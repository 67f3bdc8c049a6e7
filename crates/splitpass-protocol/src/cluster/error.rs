//! Errors in `cluster.json` and in operators' signatures.

use crate::{ClusterId, OperatorIndex};

/// Why a `cluster.json` or an update to it is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClusterError {
    /// The text is not JSON, or has a missing, unknown or mistyped key.
    #[error("{0}")]
    Syntax(String),
    /// The document was written by a release with another format.
    #[error("unknown format_version {0}; this release cannot read it")]
    UnknownFormatVersion(u32),
    /// A value is out of range or contradicts another.
    #[error("{0}")]
    InvalidValue(String),
    /// The document has another genesis.
    #[error("the document belongs to cluster {actual}, not to the pinned cluster {expected}")]
    DifferentCluster {
        /// The pinned cluster.
        expected: ClusterId,
        /// The document's cluster.
        actual: ClusterId,
    },
    /// An update to the named chain does not follow the update before it.
    #[error("the predecessor of an update to {0} is not the latest update to it")]
    WrongPredecessor(String),
    /// An update lacks the signatures that its kind of change needs.
    #[error("an update to {chain} needs {required}")]
    Unauthorized {
        /// What the update changes.
        chain: String,
        /// The signatures that it needs.
        required: &'static str,
    },
    /// A signature on an update does not verify.
    #[error("an update is not validly signed: {0}")]
    Signature(#[from] SignatureError),
    /// The named chain contradicts the pinned one.
    #[error("the updates to {0} fork from those in the pinned cluster.json")]
    Fork(String),
    /// The operator's own document contradicts the updates that it has published.
    #[error(
        "operator {0} has published other updates to its entry, from another copy of the operator \
         directory or with a stolen key; delete this copy and continue with that one"
    )]
    OwnFork(OperatorIndex),
    /// The document proves that the operator has forked its chain.
    #[error(
        "operator {0} has signed contradicting updates of cluster.json, and is in no quorum until \
         three others replace its entry"
    )]
    ForkedOperator(OperatorIndex),
    /// The private keys do not belong to the operator's entry.
    #[error("the private keys of operator {operator} lack key epoch {key_epoch} of cluster.json")]
    MissingPrivateKey {
        /// The operator.
        operator: OperatorIndex,
        /// The epoch that is missing or does not match.
        key_epoch: u32,
    },
}

/// A signature or a quorum does not verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    /// The key epoch is newer than this `cluster.json`. A newer document may list it.
    #[error("cluster.json does not list key epoch {1} of operator {0}")]
    UnknownKeyEpoch(OperatorIndex, u32),
    /// The operator has retired the key.
    #[error("operator {0} has retired key epoch {1}")]
    RetiredKeyEpoch(OperatorIndex, u32),
    /// One operator is counted twice.
    #[error("operator {0} signed more than once")]
    DuplicateSigner(OperatorIndex),
    /// The signature does not match the statement and the key.
    #[error("the signature of operator {0} is invalid")]
    Invalid(OperatorIndex),
}

/// Returns [`ClusterError::InvalidValue`] with the formatted message unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::cluster::ClusterError::InvalidValue(format!($($message)+)));
        }
    };
}
pub(super) use ensure_valid;
