//! The errors of client operations.

use splitpass_crypto::CryptoError;
use splitpass_protocol::THRESHOLD;
use splitpass_protocol::message::MAX_AUDIENCE_BYTES;
use splitpass_protocol::ticket::TicketError;

use super::input::{MAX_PASSWORD_BYTES, MAX_USERNAME_BYTES};
use super::{RecoveryCode, StorageError};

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
    /// An argument was rejected. Only `min_password_length` and storage can fail after requests.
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

/// An argument or a local resource that prevents an operation. No variant contains a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    /// The username is empty or too long.
    #[error("the username has {0} bytes; it must have 1 to {MAX_USERNAME_BYTES}")]
    UsernameLength(usize),
    /// The username has only spaces and invisible characters.
    #[error("the username is blank")]
    BlankUsername,
    /// RFC 8264's IdentifierClass does not allow this character of the username.
    #[error(
        "the username contains {}; it may have only ASCII punctuation, and letters and digits of Unicode 6.3",
        describe_character(*.0)
    )]
    UsernameCharacter(char),
    /// The JavaScript engine cannot normalize the text.
    #[error("the username and password must be ASCII, because this engine lacks Unicode 14.0")]
    OutdatedUnicode,
    /// The password is empty.
    #[error("the password is empty")]
    EmptyPassword,
    /// The password is too long.
    #[error("the password has more than {MAX_PASSWORD_BYTES} bytes")]
    PasswordTooLong,
    /// The password has a character that cannot be typed or normalized reliably.
    #[error(
        "the password contains a control, private-use, unassigned or recent combining character"
    )]
    PasswordCharacters,
    /// A new password is below the policy's minimum.
    #[error("the new password has fewer than {minimum_length} characters")]
    PasswordTooShort {
        /// [`super::PasswordPolicy::minimum_length`].
        minimum_length: usize,
    },
    /// A new password is on the list of common passwords.
    #[error("the new password is a commonly used password")]
    CommonPassword,
    /// A new password is a repetition, a sequence or blank.
    #[error("the new password consists of spaces, repetitions or sequences such as abcd")]
    PredictablePassword,
    /// A new password is little more than the username.
    #[error("the new password consists mostly of the username")]
    PasswordIsUsername,
    /// A new password has a character that the user cannot see.
    #[error("the new password contains the invisible character U+{:04X}; type it instead of pasting it", u32::from(*.0))]
    InvisibleCharacter(char),
    /// The application's [`super::PasswordCheck`] refused a new password for this reason.
    #[error("{0}")]
    PasswordRefused(String),
    /// The text is not a recovery code.
    #[error("the recovery code must consist of 32 letters and digits, apart from hyphens")]
    MalformedRecoveryCode,
    /// The text has a visible character that no recovery code has.
    #[error("the recovery code contains {}; it has only ASCII letters, digits and hyphens", describe_character(*.0))]
    RecoveryCodeCharacter(char),
    /// The text is not a ticket.
    #[error("the ticket is truncated or malformed")]
    MalformedTicket,
    /// The application's [`super::TicketSource`] failed for this reason.
    #[error("another write voided the ticket, and its source gave no other: {0}")]
    TicketSource(String),
    /// The registrar key may not issue tickets for this action.
    #[error("cluster.json does not list the registrar key with the action {0}")]
    ActionNotPermitted(splitpass_protocol::ticket::Action),
    /// The audience is too long.
    #[error("the audience has {0} bytes; the maximum is {MAX_AUDIENCE_BYTES}")]
    AudienceTooLong(usize),
    /// The challenge is another application's than the client's.
    #[error(
        "the challenge is for the audience {actual:?}, but the client's audience is {expected:?}"
    )]
    WrongAudience {
        /// The client's setting.
        expected: String,
        /// The challenge's.
        actual: String,
    },
    /// `cluster.json` has no static key for the audience.
    #[error("cluster.json lists no application with the audience {0:?}")]
    UnknownAudience(String),
    /// A recovery code that the user may not have could not be saved, so the write was not sent.
    #[error("nothing was written, because `storage` cannot save the new recovery code: {0}")]
    Storage(StorageError),
    /// A key or an Argon2 profile is unusable.
    #[error(transparent)]
    Crypto(#[from] CryptoError),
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

fn describe_character(character: char) -> String {
    let code_point = format!("U+{:04X}", u32::from(character));
    match character {
        ' ' => format!("a space ({code_point})"),
        _ if character.is_control() => format!("a control character ({code_point})"),
        _ => format!("\"{character}\" ({code_point})"),
    }
}

impl From<CryptoError> for ClientError {
    fn from(error: CryptoError) -> Self {
        Self::InvalidInput(error.into())
    }
}
