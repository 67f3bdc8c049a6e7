//! The errors of client operations.

use splitpass_crypto::CryptoError;
use splitpass_protocol::THRESHOLD;
use splitpass_protocol::ticket::TicketError;

use super::{InputError, RecoveryCode};

/// Why an operation failed. Only after [`Self::OutcomeUnknown`] may the account have changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The password or recovery code is wrong, or the username is not registered.
    #[error("the username, password or recovery code is incorrect")]
    InvalidCredentials,
    /// Sign-up is closed and the registration has no ticket.
    #[error("registration requires a ticket for this username")]
    InvalidGrant,
    /// The ticket is missing or unusable.
    #[error(transparent)]
    InvalidTicket(#[from] TicketError),
    /// An argument was rejected. Only `min_password_length`, storage and the account key can fail
    /// after requests.
    #[error(transparent)]
    InvalidInput(#[from] InputError),
    /// The account is at its guess limit. A login with the recovery code or an `admit` ticket uses a
    /// reserved part of the limit. So does a known device, until the password is set on another one.
    #[error(
        "the account is at its guess limit; retry after {retry_after_s} s, or log in now with the \
         recovery code (a known device needs it too after the password was set on another device)"
    )]
    Throttled {
        /// Seconds until three operators have capacity.
        retry_after_s: u32,
    },
    /// No three operators agreed before the timeout. Holds each operator's last reply.
    #[error("no {THRESHOLD} operators completed the request ({0})")]
    Unavailable(String),
    /// The operators and this client have no format in common.
    #[error(
        "unknown format version {0}; the releases of this client and the operators are incompatible"
    )]
    UnknownFormatVersion(u8),
    /// The write was sent but not acknowledged. The operators decide it within seconds.
    #[error("the write may or may not take effect ({detail})")]
    OutcomeUnknown {
        /// Each operator's last reply.
        detail: String,
        /// The account's recovery code if this registration or reset takes effect.
        recovery_code: Option<RecoveryCode>,
    },
    /// The username is registered.
    #[error("the username is taken")]
    UsernameTaken,
    /// Another write to the account was committed instead.
    #[error("another write to the account was committed first")]
    Conflict,
}

impl ClientError {
    pub(super) fn build_wrong_statement_error() -> Self {
        Self::Unavailable("three operators signed a statement of another kind".to_owned())
    }
}

/// Shortens another party's `text`, and replaces its control characters.
pub(super) fn sanitize_text(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 200;
    let characters = text.chars().take(MAX_CHARACTER_COUNT);
    characters.map(|c| if c.is_control() { '\u{fffd}' } else { c }).collect()
}

impl From<CryptoError> for ClientError {
    fn from(error: CryptoError) -> Self {
        Self::InvalidInput(error.into())
    }
}
