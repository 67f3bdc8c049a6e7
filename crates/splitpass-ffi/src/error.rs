//! One exception per `result` of the command line.

use std::fmt::Display;

use splitpass_client::{ClientError, ErrorCode, ErrorSubcode, InputError};
use splitpass_verifier::VerifyError;

/// Why a call failed. Only after `OutcomeUnknown` may the account have changed.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum SplitpassError {
    /// The password, recovery code, ticket or token is wrong, or the username is not registered.
    #[error("{reason}")]
    InvalidCredentials {
        /// The description, for a log.
        reason: String,
        /// The cause, if it has a name.
        subcode: Option<ErrorSubcode>,
    },
    /// An argument was rejected.
    #[error("{reason}")]
    InvalidInput {
        /// The argument and the rule.
        reason: String,
        /// The cause, if it has a name.
        subcode: Option<ErrorSubcode>,
    },
    /// The account is at its guess limit.
    #[error("{}", ClientError::Throttled { retry_after_s: *retry_after_seconds as u32 })]
    Throttled {
        /// When three operators admit another attempt.
        retry_after_seconds: i64,
    },
    /// Nothing changed, and the call may be repeated.
    #[error("{reason}")]
    Unavailable {
        /// Each operator's last reply.
        reason: String,
        /// The cause, if it has a name.
        subcode: Option<ErrorSubcode>,
    },
    /// The write may or may not take effect.
    #[error("{reason}")]
    OutcomeUnknown {
        /// Each operator's last reply.
        reason: String,
        /// The account's recovery code if the write takes effect.
        recovery_code: Option<String>,
    },
    /// The username is taken, or another write won.
    #[error("{reason}")]
    Conflict {
        /// Which of the two happened.
        reason: String,
        /// The cause, if it has a name.
        subcode: Option<ErrorSubcode>,
    },
}

/// The cause of a failure, where an application answers differently within one class.
#[uniffi::remote(Enum)]
pub enum ErrorSubcode {
    InvalidUsername,
    InvalidPassword,
    PasswordTooShort,
    WeakPassword,
    MalformedRecoveryCode,
    TicketRequired,
    TicketSuperseded,
    TicketExpired,
    InvalidTicket,
    RegistrarLimited,
    StorageFailed,
    UsernameTaken,
    UnreadableAccountKey,
    WrongAccountKeyId,
}

impl SplitpassError {
    /// Returns a function that reports an error as one of the argument `name`.
    pub(crate) fn blame_argument<E: Display>(name: &str) -> impl FnOnce(E) -> Self {
        move |error| Self::InvalidInput { reason: format!("{name}: {error}"), subcode: None }
    }

    fn from_code(code: ErrorCode, reason: String, subcode: Option<ErrorSubcode>) -> Self {
        match code {
            ErrorCode::InvalidCredentials => Self::InvalidCredentials { reason, subcode },
            ErrorCode::InvalidInput => Self::InvalidInput { reason, subcode },
            ErrorCode::Conflict => Self::Conflict { reason, subcode },
            ErrorCode::OutcomeUnknown => Self::OutcomeUnknown { reason, recovery_code: None },
            // Only `ClientError::Throttled` has that code, and it is converted with its delay.
            ErrorCode::Unavailable | ErrorCode::Throttled => Self::Unavailable { reason, subcode },
        }
    }
}

impl From<ClientError> for SplitpassError {
    fn from(error: ClientError) -> Self {
        let reason = error.to_string();
        match error {
            ClientError::Throttled { retry_after_s } => {
                Self::Throttled { retry_after_seconds: retry_after_s.into() }
            }
            ClientError::OutcomeUnknown { recovery_code, .. } => Self::OutcomeUnknown {
                reason,
                recovery_code: recovery_code.map(|code| code.expose_text().to_string()),
            },
            _ => Self::from_code(error.classify(), reason, error.get_subcode()),
        }
    }
}

impl From<InputError> for SplitpassError {
    fn from(error: InputError) -> Self {
        ClientError::from(error).into()
    }
}

impl From<VerifyError> for SplitpassError {
    fn from(error: VerifyError) -> Self {
        Self::from_code(error.classify(), error.to_string(), None)
    }
}

/// An exception in a caller's [`crate::ExpiringStore`] or [`crate::TicketSource`].
impl From<uniffi::UnexpectedUniFFICallbackError> for SplitpassError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Unavailable { reason: error.reason, subcode: None }
    }
}
