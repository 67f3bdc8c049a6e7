//! The messages' texts. None contains text that a user chose.

use serde::{Deserialize, Serialize};

const LINK_FOOTER: &str =
    "The link works once, for an hour. If you did not ask for it, ignore this message.";

#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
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

impl Template {
    /// Returns the subject and the body.
    pub(super) fn render(self, name: &str, origin: &str, link: Option<&str>) -> (String, String) {
        let (subject, paragraph) = self.get_texts();
        let body = match link {
            Some(url) => format!("{paragraph}\n\n{url}\n\n{LINK_FOOTER}"),
            None => format!("{paragraph}\n\n{origin}"),
        };
        (format!("{name}: {subject}"), body)
    }

    fn get_texts(self) -> (&'static str, &'static str) {
        match self {
            Self::SignUp => (
                "Confirm your address",
                "Open this link to choose a password and finish signing up.",
            ),
            Self::AlreadyRegistered => (
                "You already have an account",
                "Someone tried to sign up with this address, which already has an account. If you \
                 forgot its password, open this link to choose a new one.",
            ),
            Self::NoAccount => (
                "This address has no account",
                "Someone asked for a link to log in with this address, which has no account. You may \
                 have used another address. To create an account for this one, open this link.",
            ),
            Self::ForgotPassword => {
                ("Choose a new password", "Open this link to choose a new password.")
            }
            Self::Login => {
                ("Confirm that it is you", "Open this link and enter your password to continue.")
            }
            Self::Address => (
                "Confirm your new address",
                "Open this link and enter your password to use this address for your account.",
            ),
            Self::PasswordChanged => (
                "Your password was changed",
                "All other sessions have ended. If you did not change it, use \"Forgot your \
                 password?\" on the login page now.",
            ),
            Self::AddressChanged => (
                "Your address was changed",
                "Your account no longer uses this address. If you did not change it, contact us now.",
            ),
            Self::CodeRequested => (
                "A new recovery code was requested",
                "Once it is created, your earlier code stops working. If you did not ask for it, use \
                 \"Forgot your password?\" on the login page now.",
            ),
            Self::FactorAdded => (
                "A second factor was added",
                "Your account has a new passkey, a new authenticator app or new backup codes. If \
                 you did not add them, contact us now.",
            ),
            Self::FactorRemoved => (
                "A second factor was removed",
                "All other sessions have ended. If you did not ask for this, contact us now.",
            ),
            Self::BackupCodeUsed => (
                "A backup code was used",
                "If you did not log in with it, change your password, create new backup codes and \
                 contact us now.",
            ),
            Self::WrongCodes => (
                "Too many wrong codes were entered",
                "Someone has entered your password, and then wrong codes. If that was not you, use \
                 \"Forgot your password?\" on the login page now.",
            ),
            Self::Deleted => {
                ("Your account was deleted", "If you did not delete it, contact us now.")
            }
        }
    }
}
