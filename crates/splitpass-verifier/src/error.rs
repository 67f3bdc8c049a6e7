//! The reasons for which a login is not accepted.

use std::time::Duration;

use crate::{ClientError, ErrorCode, MalformedToken, SignatureError, StoreError};

/// Why a login was not accepted. [`Self::get_code`] tells a rejection from a failure to decide.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum VerifyError {
    /// The token is not in the encoding that operators produce.
    #[error(transparent)]
    Malformed(#[from] MalformedToken),
    /// Another cluster issued the token.
    #[error("the token was issued by another cluster")]
    WrongCluster,
    /// The token is for another application.
    #[error("the token's audience is {0:?}")]
    WrongAudience(String),
    /// The token answers another challenge.
    #[error("the token's nonce is not the expected one")]
    WrongNonce,
    /// The token was issued later than the verifier's time plus the tolerance.
    #[error("the token is issued {} s ahead of the verifier's clock", .0.as_secs())]
    NotYetValid(Duration),
    /// The token expired earlier than the verifier's time minus the tolerance.
    #[error("the token expired {} s ago", .0.as_secs())]
    Expired(Duration),
    /// Three distinct operators have not signed the token with active keys.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// The sender does not hold the session key, or used another application key.
    #[error("the proof does not match the token and the application key")]
    InvalidProof,
    /// The token is another user's than [`crate::LoginRequest::username`].
    #[error("the token is for another username")]
    WrongUsername,
    /// The token's challenge is used or has expired, or it has none and the verifier no static key.
    #[error("the token's challenge is used, expired or unknown")]
    UnknownChallenge,
    /// The login was accepted before.
    #[error("the token was already used")]
    Replayed,
    /// Three operators hold a later password, a reset or a deletion.
    #[error("the token's password was changed, reset or deleted")]
    Revoked,
    /// The login needed a revocation check or the operators' keys. The same request may be sent again.
    #[error("cannot ask the operators about the token: {0}")]
    Unavailable(ClientError),
    /// The [`crate::ExpiringStore`] failed, or a login without a challenge found none.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl VerifyError {
    /// Returns the class of the failure.
    pub fn classify(&self) -> ErrorCode {
        match self {
            Self::Unavailable(_) | Self::Store(_) => ErrorCode::Unavailable,
            _ => ErrorCode::InvalidCredentials,
        }
    }

    /// Returns the `result` that the command line prints, and the `code` of the JavaScript SDK.
    pub fn get_code(&self) -> &'static str {
        self.classify().into()
    }

    /// Returns whether a newer `cluster.json` could make the token valid.
    pub fn may_need_cluster_update(&self) -> bool {
        matches!(self, Self::Signature(SignatureError::UnknownKeyEpoch(..)))
    }
}
