//! The classification of errors that the command line, the npm package and the bindings share.

use splitpass_protocol::ticket::TicketError;
use strum::IntoStaticStr;

use super::{ClientError, InputError};

/// The class of a failure. Its name in snake case is the `result` that the command line prints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// A wrong password, recovery code, ticket or token, or an unknown username.
    InvalidCredentials,
    /// An argument was rejected, and nothing was written.
    InvalidInput,
    /// The account is at its guess limit.
    Throttled,
    /// Nothing changed, and the call may be repeated.
    Unavailable,
    /// The write may or may not take effect.
    OutcomeUnknown,
    /// The username is taken, or another write won.
    Conflict,
}

/// The cause of a failure, where an application answers differently within one [`ErrorCode`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorSubcode {
    /// The username is empty, too long or has a forbidden character.
    InvalidUsername,
    /// The password is empty, too long or has a forbidden character.
    InvalidPassword,
    /// The new password is below the minimum length.
    PasswordTooShort,
    /// The new password is common or predictable, or the application's check refused it.
    WeakPassword,
    /// The text is not a recovery code.
    MalformedRecoveryCode,
    /// The write needs a ticket and has none.
    TicketRequired,
    /// The ticket is used, or older than the account's last write.
    TicketSuperseded,
    /// The ticket is outside its validity period.
    TicketExpired,
    /// The ticket is malformed, or for another account, action or cluster.
    InvalidTicket,
    /// Operators have suspended the ticket's key, or it is at their cap.
    RegistrarLimited,
    /// The storage cannot save the new recovery code.
    StorageFailed,
    /// The username is registered.
    UsernameTaken,
    /// The password does not decrypt the account key, which a new recovery code would lose.
    UnreadableAccountKey,
    /// The key to rotate is neither the account's current nor its previous one.
    WrongAccountKeyId,
}

impl ClientError {
    /// Returns the class of the failure.
    pub fn classify(&self) -> ErrorCode {
        match self {
            Self::InvalidTicket(TicketError::Suspended | TicketError::CapReached)
            | Self::InvalidInput(InputError::TicketSource(_))
            | Self::Unavailable(_)
            | Self::UnknownFormatVersion(_) => ErrorCode::Unavailable,
            Self::InvalidCredentials | Self::InvalidGrant | Self::InvalidTicket(_) => {
                ErrorCode::InvalidCredentials
            }
            Self::InvalidInput(_) => ErrorCode::InvalidInput,
            Self::Throttled { .. } => ErrorCode::Throttled,
            Self::OutcomeUnknown { .. } => ErrorCode::OutcomeUnknown,
            Self::UsernameTaken | Self::Conflict => ErrorCode::Conflict,
        }
    }

    /// Returns the `result` that the command line prints, and the `code` of the JavaScript SDK.
    pub fn get_code(&self) -> &'static str {
        self.classify().into()
    }

    /// Returns the cause within [`Self::classify`], if it has a name.
    pub fn get_subcode(&self) -> Option<ErrorSubcode> {
        use {ErrorSubcode as Subcode, InputError as Input};
        Some(match self {
            Self::UsernameTaken => Subcode::UsernameTaken,
            Self::InvalidGrant => Subcode::TicketRequired,
            Self::InvalidTicket(error) => match error {
                TicketError::Missing => Subcode::TicketRequired,
                TicketError::Superseded => Subcode::TicketSuperseded,
                TicketError::OutsideValidity => Subcode::TicketExpired,
                TicketError::Suspended | TicketError::CapReached => Subcode::RegistrarLimited,
                _ => Subcode::InvalidTicket,
            },
            Self::InvalidInput(error) => match error {
                Input::UsernameLength(_) | Input::BlankUsername | Input::UsernameCharacter(_) => {
                    Subcode::InvalidUsername
                }
                Input::EmptyPassword
                | Input::PasswordTooLong
                | Input::PasswordCharacters
                | Input::InvisibleCharacter(_) => Subcode::InvalidPassword,
                Input::PasswordTooShort { .. } => Subcode::PasswordTooShort,
                Input::CommonPassword
                | Input::PredictablePassword
                | Input::PasswordIsUsername
                | Input::PasswordRefused(_) => Subcode::WeakPassword,
                Input::MalformedRecoveryCode | Input::RecoveryCodeCharacter(_) => {
                    Subcode::MalformedRecoveryCode
                }
                Input::MalformedTicket => Subcode::InvalidTicket,
                Input::Storage(_) => Subcode::StorageFailed,
                Input::UnreadableAccountKey => Subcode::UnreadableAccountKey,
                Input::WrongAccountKeyId => Subcode::WrongAccountKeyId,
                _ => return None,
            },
            _ => return None,
        })
    }
}
