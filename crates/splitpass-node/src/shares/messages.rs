//! The requests and responses of share recovery.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{DealingCommitment, Element, ShareProof};
use splitpass_protocol::statement::OperatorSignature;
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use super::ShareCounts;
use crate::records::{EncryptedShare, KeyId, ShareCopy, StateId};

/// The most accounts in one request. The largest response to it has 400 kB.
pub const MAX_BATCH_SIZE: usize = 2048;

/// A request about shares.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Answered by [`PeerResponse::Counts`].
    CountShares,
    /// The first round for credentials without a commitment. Answered by [`PeerResponse::Proof`] if the helper has all
    /// the shares, and otherwise by [`PeerResponse::Holdings`].
    Prove(Batch),
    /// The second round, with every helper's proof in ascending order. Answered by
    /// [`PeerResponse::Terms`].
    Contribute(Batch, Vec<SignedProof>),
    /// From a node of the same operator. Answered by [`PeerResponse::EncryptedShares`].
    GetEncryptedShares(Vec<StateId>),
    /// From a node of the same operator that is about to delete `partition`. Answered by
    /// [`PeerResponse::Done`] once the receiver durably has the sender's shares.
    TakeShares {
        /// A partition that the receiver serves.
        partition: Partition,
        /// The sender.
        source: NodeId,
    },
    /// In place of [`Self::TakeShares`], from a node that `cluster.json` no longer lists. The states
    /// ascend within one partition. Answered by [`PeerResponse::Done`] once they are durable.
    OfferShares(Vec<(StateId, EncryptedShare)>),
    /// See [`crate::Node::reserve_replacement`]. Answered by [`PeerResponse::Reservation`].
    ReserveReplacement {
        /// The operator to be replaced.
        replaced: OperatorIndex,
        /// The revision of the command's `cluster.json`.
        revision: u64,
    },
    /// The first round for credentials with a commitment. Answered by [`PeerResponse::Commitments`].
    GetCommitments(Vec<StateId>),
    /// The second round, with one dealing per state. Answered by [`PeerResponse::CommittedTerms`].
    ContributeCommitted(Batch, Vec<DealingCommitment>),
    /// Answered by [`PeerResponse::CopyCounts`].
    CountCopies {
        /// A partition that the receiver serves.
        partition: Partition,
        /// The sender's current HPKE key.
        key_id: KeyId,
    },
    /// From `owner`, or from a node of the receiver's operator that is about to delete the copies.
    /// Answered by [`PeerResponse::HeldCount`] once they are durable.
    HoldCopies {
        /// The operator whose shares these are.
        owner: OperatorIndex,
        /// Ascending by account.
        copies: Vec<(StateId, ShareCopy)>,
    },
    /// Answered by [`PeerResponse::Copies`].
    GetCopies(Vec<StateId>),
    /// Answered by [`PeerResponse::Done`] once the sender's operator has all copies of the receiver's shares.
    SendCopies,
}

/// The answer to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// See [`crate::Node::report_shares`].
    Counts(ShareCounts),
    /// See [`PeerRequest::Prove`].
    Proof(SignedProof),
    /// One element per state in the batch.
    Holdings(Vec<Holding>),
    /// See [`PeerRequest::Contribute`].
    Terms {
        /// The helper's terms for all states, sealed to the requester's transport key.
        sealed: Vec<u8>,
        /// For each state, the [`EncryptedShare::is_verified`] of the helper's own share.
        is_verified: Vec<bool>,
    },
    /// For each state, the share if the node has it.
    EncryptedShares(Vec<Option<EncryptedShare>>),
    /// The request has taken effect.
    Done,
    /// See [`PeerRequest::ReserveReplacement`].
    Reservation {
        /// False while another operator is being replaced.
        is_granted: bool,
    },
    /// For each state, the commitment to the helper's share, or why it has none.
    Commitments(Vec<Result<Element, Holding>>),
    /// See [`PeerRequest::ContributeCommitted`].
    CommittedTerms {
        /// The helper's terms for the included states, sealed to the requester's transport key.
        sealed: Vec<u8>,
        /// For each state, whether the helper has a share that matches the credential's commitment.
        is_included: Vec<bool>,
    },
    /// By bucket: how many of the sender's copies the receiver durably holds under the named key.
    CopyCounts(BTreeMap<u16, u32>),
    /// How many of the states in the request are the receiver's current ones.
    HeldCount(u32),
    /// One element per state in the request.
    Copies(Vec<CopyHolding>),
}

/// The shares that the sender asks for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// An operator that has forked its chain. Only credentials with a commitment can do without it.
    pub absent: Option<OperatorIndex>,
    /// From 1 to [`MAX_BATCH_SIZE`] states, ascending by account.
    pub states: Vec<StateId>,
}

/// A helper's proof, which the requester passes to the other helpers.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedProof {
    /// The proof.
    pub proof: ShareProof,
    /// The helper's signature over the proof and the [`super::Session`]'s context.
    pub signature: OperatorSignature,
}

/// What a peer has of the sender's share of one state.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CopyHolding {
    /// The copy, if it holds one.
    pub copy: Option<ShareCopy>,
    /// Whether the peer lacks its own share, for a reason that the account's client can cause.
    pub is_possibly_invalid: bool,
}

/// What a helper has of one state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Holding {
    /// Its share.
    Share,
    /// Another state of the account, or this one without its share.
    Nothing,
    /// This state, whose client dealt it no valid share.
    InvalidShare,
    /// An unverified share of a credential without a commitment.
    UnverifiedShare,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<PeerRequest>("version-6/peer-request-shares");
        splitpass_fixtures::check_encoding::<PeerResponse>("version-6/peer-response-shares");
    }
}
