//! The errors of arguments and of local resources.

use splitpass_crypto::CryptoError;
use splitpass_protocol::message::MAX_AUDIENCE_BYTES;

/// The longest username, in UTF-8 before normalization.
pub const MAX_USERNAME_BYTES: usize = 1024;
/// The longest password, in UTF-8 before normalization: at least 1024 characters of any script.
pub const MAX_PASSWORD_BYTES: usize = 4096;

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
    /// The account key's wrap does not open, and the write would replace its other one.
    #[error("nothing was written, because the account key does not decrypt and would be lost")]
    UnreadableAccountKey,
    /// The key to rotate is neither the account's current nor its previous one.
    #[error("key_id names neither the current nor the previous account key")]
    WrongAccountKeyId,
    /// A key or an Argon2 profile is unusable.
    #[error(transparent)]
    Crypto(#[from] CryptoError),
}

/// Why a [`crate::Storage`] call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct StorageError(pub String);

fn describe_character(character: char) -> String {
    let code_point = format!("U+{:04X}", u32::from(character));
    match character {
        ' ' => format!("a space ({code_point})"),
        _ if character.is_control() => format!("a control character ({code_point})"),
        _ => format!("\"{character}\" ({code_point})"),
    }
}
