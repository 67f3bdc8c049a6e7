//! The kinds of message. None contains text that a user chose.

use serde::{Deserialize, Serialize};

/// `locales/*/mail.ftl` has the keys `NAME-subject` and `NAME-text` for each.
#[derive(
    Clone, Copy, Deserialize, PartialEq, Serialize, strum::IntoStaticStr, strum::VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Template {
    SignUp,
    AlreadyRegistered,
    NoAccount,
    ForgotPassword,
    Login,
    Address,
    PasswordChanged,
    AddressChanged,
    CodeRequested,
    FactorAdded,
    FactorRemoved,
    BackupCodeUsed,
    WrongCodes,
    Deleted,
}
