//! Requests from clients to nodes, and their replies.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{ClientSignature, Digest, Element, Ke1, Ke2, Signature};

use crate::account::{WriteIntent, WriteValue};
use crate::account_key::{KeyAccess, KeyReport};
use crate::cluster::{AcceptedEpochs, ClusterDocument, UpdatesPage, UpdatesRequest};
use crate::encoding::DecodeError;
pub use crate::finish::{FinishPayload, FinishRequest, KeyPayload, ValueRequest, ValueTerms};
use crate::statement::{Authorization, Certified, OperatorSignature, SessionClaims, Statement};
use crate::ticket::{TicketError, TicketProof};
pub use crate::transport::WriteHalf;
use crate::{AccountId, AttemptId, Epochs, HandshakeId, Nonce, OPERATOR_COUNT, Timestamp};

/// The largest encoded [`Request`].
pub const MAX_REQUEST_BYTES: usize = 4096;
/// The largest encoded [`Reply`]. Only `cluster.json` and its updates exceed 1 KiB.
pub const MAX_REPLY_BYTES: usize = 7 << 20;
/// The longest audience of a session.
pub const MAX_AUDIENCE_BYTES: usize = 255;
/// The most proofs in one [`Request::ProveAttempts`], which then fits a datagram.
pub const MAX_PASSWORD_PROOF_COUNT: usize = 8;
/// The furthest that an authorization's expiry may be ahead of an operator's time.
pub const MAX_AUTHORIZATION_LIFETIME: Duration = Duration::from_secs(4);
/// How far ahead a client proposes an authorization's expiry, which so dates the write. The remainder
/// of [`MAX_AUTHORIZATION_LIFETIME`] tolerates operators whose clocks are behind.
pub const AUTHORIZATION_LIFETIME: Duration = Duration::from_secs(3);

/// A client's request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The first round of a login. Answered by [`Response::Start`].
    Start(StartRequest),
    /// The second round of a login. Answered by [`Response::Finish`].
    Finish(FinishRequest),
    /// Gives up a reservation. Answered by [`Response::Done`].
    Release {
        /// The account.
        account: AccountId,
        /// The attempt that holds the reservation.
        attempt: AttemptId,
    },
    /// Removes an attempt that three operators confirmed. Answered by [`Response::Done`].
    Confirm(Certified<Statement>),
    /// Asks to authorize a write that needs no password. Answered by [`Response::Authorize`].
    Authorize(AuthorizeRequest),
    /// Proposes an authorized value. Answered by [`Response::Write`].
    Write(Box<WriteRequest>),
    /// Asks whether a token's password is still current. Answered by [`Response::CheckSession`].
    CheckSession(Certified<SessionClaims>),
    /// Answered by [`Response::Cluster`].
    GetCluster,
    /// Answered by [`Response::Status`].
    GetStatus,
    /// As `Start`, but a new attempt gets only a reservation, which costs no guess budget. A node
    /// serves a start in this way if other operators are likely to refuse it.
    Reserve(StartRequest),
    /// Answered by [`Response::ShareStatus`].
    GetShareStatus,
    /// Asks for the key of this audience in `cluster.json`, which itself fits no datagram. Answered
    /// by [`Response::ApplicationKey`].
    GetApplicationKey(String),
    /// Removes the entries of attempts whose `KE3` may not have arrived. Answered by
    /// [`Response::Done`], even for invalid proofs.
    ProveAttempts {
        /// The account.
        account: AccountId,
        /// The newest first, because a node ignores those after an invalid one.
        proofs: Vec<PasswordProof>,
    },
    /// Voids a registrar's tickets for writes up to the issue time of this one. Answered by
    /// [`Response::RevokeTickets`].
    RevokeTickets {
        /// The account.
        account: AccountId,
        /// A `reset` ticket, whose holder has signed [`crate::context::build_revocation_input`].
        proof: TicketProof,
    },
    /// Answered by [`Response::SilentOperators`]. It precedes [`Self::GetPeerStatuses`].
    GetSilentOperators(AccountId),
    /// Half of a [`Self::Write`], which itself fits no datagram. Release 0.4.1 refuses it as invalid.
    WriteHalf(WriteHalf),
    /// Asks for what the client's `cluster.json` lacks. Answered by
    /// [`Response::ClusterUpdates`]. Release 0.4.1 refuses it as invalid.
    GetClusterUpdates(UpdatesRequest),
    /// Answered by [`Response::PeerStatuses`]. Release 0.4.1 refuses it as invalid.
    GetPeerStatuses(AccountId),
    /// The third round of a write by password. Answered by [`Response::Authorize`].
    AuthorizeValue(ValueRequest),
    /// As [`Self::Authorize`], from a client that preserves or creates the account key. Answered by
    /// [`Response::AuthorizeWithKey`]. Release 0.4.1 refuses it as invalid.
    AuthorizeWithKey(AuthorizeRequest, KeyAccess),
}

/// A proof that an attempt has opened the envelope, which needs no handshake to verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PasswordProof {
    /// The node derives the attempt from it, so that a proof cannot name another account's attempt.
    pub blinded_element: Element,
    /// By the credential's client key, over [`crate::context::build_password_proof_input`].
    pub signature: ClientSignature,
}

/// What a login is for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A session with an application.
    Session {
        /// The application's name, at most [`MAX_AUDIENCE_BYTES`] long.
        audience: String,
        /// The application's challenge.
        nonce: Nonce,
        /// The client's ephemeral public key.
        client_key: Element,
    },
    /// A write [by password](crate::account::WriteKind::is_by_password). The intent may be
    /// [deferred](WriteIntent::is_deferred).
    Write(WriteIntent),
}

/// The first round of a login.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartRequest {
    /// The account.
    pub account: AccountId,
    /// The same message for all operators.
    pub ke1: Ke1,
    /// The client's time, the same for all operators.
    pub timestamp: Timestamp,
    /// What the operator will sign.
    pub purpose: Purpose,
    /// The ownership epochs to bind, or `None` for those that the operator has recorded.
    pub epochs: Option<Epochs>,
    /// Asks the operator to pull the account from its peers first.
    pub sync: bool,
    /// Asks for the evaluation that an earlier request reserved.
    pub claim_reservation: bool,
    /// The [`StartResponse::version_tag`] of the claimed reservation. If the account has changed
    /// since, a delayed or replayed claim only gets a new reservation.
    pub reservation_tag: Option<Digest>,
    /// Admits the request to the reserved part of the guess limit.
    pub owner_proof: Option<OwnerProof>,
}

/// A signature over [`crate::context::build_owner_proof_input`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OwnerProof {
    /// By the credential's device key.
    Device(Signature),
    /// By the account's recovery key.
    Recovery(Signature),
    /// By the holder of an `admit` ticket.
    Ticket(TicketProof),
}

/// A request to authorize a write that needs no password.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuthorizeRequest {
    /// The account.
    pub account: AccountId,
    /// A registration, a reset or an erasure.
    pub intent: WriteIntent,
    /// The expiry of the authorization.
    pub expiry: Timestamp,
    /// As in [`StartRequest`].
    pub epochs: Option<Epochs>,
    /// As in [`StartRequest`].
    pub sync: bool,
    /// Why the operator should sign.
    pub evidence: Evidence,
}

/// The grounds for a registration, a reset or an erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// None: a registration where sign-up is open.
    OpenSignUp,
    /// A signature over [`crate::context::build_reset_proof_input`] by the recovery key, or by a key
    /// that this operator's administrator approved.
    Reset(Signature),
    /// As `Reset`, with a `change` ticket.
    ResetWithTicket(Signature, TicketProof),
    /// A `register`, `reset` or `erase` ticket.
    Ticket(TicketProof),
}

/// An authorized value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteRequest {
    /// Three operators' permission.
    pub authorization: Certified<Authorization>,
    /// The value that the authorization names.
    pub value: WriteValue,
}

/// A node's reply to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// The operator's time.
    pub time: Timestamp,
    /// The revision of the operator's `cluster.json`. The upper 32 bits are a hash of its placements.
    pub cluster_revision: u64,
    /// The digest of its chains. Clients compare [`Self::get_cluster_digest`], because one operator can
    /// raise a client's revision at will.
    pub cluster_digest: Digest,
    /// The signing keys that it accepts.
    pub accepted_epochs: AcceptedEpochs,
    /// The outcome.
    pub result: Result<Response, Refusal>,
}

/// A successful outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// See [`Request::Start`].
    Start(Box<StartResponse>),
    /// An encoded [`FinishPayload`] or [`KeyPayload`], encrypted under the OPAQUE session key.
    Finish(Vec<u8>),
    /// The request needs no answer.
    Done,
    /// See [`Request::Authorize`] and [`Request::AuthorizeValue`].
    Authorize {
        /// The statement.
        authorization: Authorization,
        /// The operator's signature over it.
        signature: OperatorSignature,
    },
    /// The instance is durably decided at this operator. Three such replies count together only if
    /// [`Epochs::reconcile`] accepts their `epochs`.
    Write {
        /// The decision.
        outcome: WriteOutcome,
        /// The ownership epochs that the operator had recorded when it held the decision.
        epochs: Epochs,
    },
    /// See [`Request::CheckSession`]. Replies count together as for [`Response::Write`].
    CheckSession {
        /// Whether the operator knows of no later password, reset or deletion.
        is_current: bool,
        /// The ownership epochs that the operator has recorded.
        epochs: Epochs,
    },
    /// The operator's `cluster.json`.
    Cluster(Box<ClusterDocument>),
    /// The node's readiness and version.
    Status {
        /// Whether the node answers for all partitions that its shard map assigns to it.
        is_ready: bool,
        /// The version of the node's program.
        version: String,
    },
    /// The progress of the node's share recovery.
    ShareStatus {
        /// The part of its accounts whose share it lacks, rounded up.
        missing_percent: u8,
    },
    /// See [`Request::GetApplicationKey`]. `None` if the settings list no such application.
    ApplicationKey(Option<Element>),
    /// The revocation is durable at this operator. Replies count together as for [`Response::Write`].
    RevokeTickets {
        /// The ownership epochs that the operator has recorded.
        epochs: Epochs,
    },
    /// For each operator, whether its nodes for the account have answered no heartbeat for 10 s.
    SilentOperators([bool; OPERATOR_COUNT]),
    /// From [`crate::cluster::Cluster::build_updates_page`].
    ClusterUpdates(Option<UpdatesPage>),
    /// One for each operator.
    PeerStatuses([PeerStatus; OPERATOR_COUNT]),
    /// See [`Request::AuthorizeWithKey`].
    AuthorizeWithKey {
        /// The statement.
        authorization: Authorization,
        /// The operator's signature over it.
        signature: OperatorSignature,
        /// The key under the recovery code, if the account has one and the recovery key has signed.
        key_report: Option<Box<KeyReport>>,
    },
}

/// What a node's heartbeats show about another operator's nodes for an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PeerStatus {
    /// One of them has answered its last heartbeat, or has refused the connection.
    Responsive,
    /// Their last heartbeats have timed out. They are [`Self::Silent`] within this many seconds.
    Stalled(u8),
    /// They have answered no heartbeat for 10 s.
    Silent,
}

/// The answer to a [`StartRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartResponse {
    /// Equal at two operators exactly if their OPRF contexts are equal.
    pub version_tag: Digest,
    /// The ownership epochs in the contexts.
    pub epochs: Epochs,
    /// The evaluation, or `None` for a reservation.
    pub evaluation: Option<Evaluation>,
}

/// One operator's half of the handshake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evaluation {
    /// Names the handshake in [`FinishRequest`].
    pub handshake: HandshakeId,
    /// Carries this operator's partial OPRF evaluation.
    pub ke2: Ke2,
    /// Index into the cluster's Argon2 profiles.
    pub argon2_profile: u8,
    /// The epoch of the operator's 3DH key.
    pub key_epoch: u32,
}

/// How an instance was decided, relative to the request's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WriteOutcome {
    /// The value was committed.
    Committed,
    /// Another value was committed.
    Conflict,
    /// The value has not been committed, and may be authorized again: the instance decided an abort,
    /// or a write that this one [overrides](crate::account::WriteKind::overrides).
    Aborted,
}

/// Why a node did not serve a request. A refusal costs no guess budget.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// The request or a stored record has a format that this node does not read.
    #[error("unknown format version {0}")]
    UnknownFormatVersion(u8),
    /// The request is malformed or too large. Do not retry.
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    /// The timestamp or expiry is too far from [`Reply::time`]. Retry with the operators' time.
    #[error("the timestamp or expiry is too far from the operator's time")]
    ClockSkew,
    /// The requested epochs are not permitted. Holds the recorded ones.
    #[error("the ownership epochs are out of date; the operator has recorded {0:?}")]
    StaleEpochs(Epochs),
    /// Logins in progress fill the account's guess limit. Retry shortly.
    #[error("other logins to this account are in progress")]
    Busy,
    /// The account is at its guess limit.
    #[error("the account is at its guess limit for {retry_after_s} s")]
    Throttled {
        /// Seconds until an attempt expires.
        retry_after_s: u32,
        /// As [`StartResponse::version_tag`]. A stale operator refuses the current device key.
        version_tag: Digest,
    },
    /// The handshake is unknown or expired, or the account changed since it started.
    #[error("the handshake is unknown, expired or superseded")]
    UnknownHandshake,
    /// KE3, a reset proof or a quorum of signatures does not verify.
    #[error("the proof or signature does not verify")]
    InvalidProof,
    /// The username is registered.
    #[error("the username is taken")]
    UsernameTaken,
    /// The node cannot tell how the instance was decided. Resend the write.
    #[error("the write is not decided at this operator")]
    Undecided,
    /// The node sheds load. Retry with backoff.
    #[error("the node is overloaded")]
    Overloaded,
    /// The source address exceeded a rate limit. Holds the limit's name and value.
    #[error("too many requests from this address: {0}")]
    RateLimited(String),
    /// The node is rebuilding, unsure of its clock, unable to write or not the owner.
    #[error("the node is not ready: {0}")]
    NotReady(String),
    /// A reset takes precedence over this write by password. Retry shortly.
    #[error("a reset of the account is in progress")]
    ResetPending,
    /// The write lacks a valid ticket.
    #[error(transparent)]
    InvalidTicket(#[from] TicketError),
}

impl Request {
    /// Returns the account whose owner must serve the request.
    pub fn get_account(&self) -> Option<AccountId> {
        match self {
            Self::Start(request) | Self::Reserve(request) => Some(request.account),
            Self::Finish(request) => Some(request.account),
            Self::Release { account, .. }
            | Self::ProveAttempts { account, .. }
            | Self::RevokeTickets { account, .. } => Some(*account),
            Self::GetSilentOperators(account) | Self::GetPeerStatuses(account) => Some(*account),
            Self::Confirm(certified) => Some(certified.statement.get_account()),
            Self::Authorize(request) | Self::AuthorizeWithKey(request, _) => Some(request.account),
            Self::AuthorizeValue(request) => Some(request.account),
            Self::Write(request) => Some(request.authorization.statement.instance.account),
            Self::CheckSession(certified) => Some(certified.statement.account),
            Self::WriteHalf(_)
            | Self::GetCluster
            | Self::GetClusterUpdates(_)
            | Self::GetStatus
            | Self::GetShareStatus
            | Self::GetApplicationKey(_) => None,
        }
    }
}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::UnknownVersion { found: version, .. } => {
                Self::UnknownFormatVersion(version)
            }
            DecodeError::Malformed(_) => Self::InvalidRequest(error.to_string()),
        }
    }
}
