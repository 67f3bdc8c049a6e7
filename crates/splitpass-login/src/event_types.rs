//! The types of an account's events.

use strum::EnumIter;

/// Only the page learns the result of a login, so anyone can send a `Reported` failure.
#[derive(
    Clone,
    Copy,
    Debug,
    EnumIter,
    PartialEq,
    serde::Deserialize,
    strum::Display,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventType {
    Login,
    Logout,
    ReportedWrongPassword,
    ReportedThrottled,
    ReportedUnavailable,
    /// No login of the same source has followed the lookup of the username.
    UnfinishedLogin,
    WrongLegacyPassword,
    SuspendedLogin,
    /// The password was correct, but the account needs a new one.
    FlaggedLogin,
    /// The password was correct.
    FactorRequested,
    WrongFactor,
    PasswordLinkRequested,
    LoginLinkRequested,
    AddressLinkRequested,
    Registered,
    PasswordChanged,
    PasswordReset,
    AddressChanged,
    RecoveryCodeRequested,
    FactorAdded,
    FactorRemoved,
    /// Support staff have removed all factors.
    FactorsReset,
    BackupCodesCreated,
    BackupCodeUsed,
    SessionEnded,
    SessionsEnded,
    GrantEnded,
    RefreshTokenReused,
    NewPasswordRequired,
    Suspended,
    Resumed,
    Deleted,
}

/// Each is listed with its own limit, so that a flood of failures hides no change.
#[derive(Clone, Copy, EnumIter, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum EventCategory {
    Logins,
    Failures,
    Links,
    Changes,
}

impl EventType {
    pub fn get_category(self) -> EventCategory {
        match self {
            Self::Login | Self::Logout | Self::FactorRequested => EventCategory::Logins,
            Self::ReportedWrongPassword
            | Self::ReportedThrottled
            | Self::ReportedUnavailable
            | Self::UnfinishedLogin
            | Self::WrongLegacyPassword
            | Self::WrongFactor
            | Self::FlaggedLogin
            | Self::SuspendedLogin => EventCategory::Failures,
            Self::PasswordLinkRequested | Self::LoginLinkRequested | Self::AddressLinkRequested => {
                EventCategory::Links
            }
            _ => EventCategory::Changes,
        }
    }
}
