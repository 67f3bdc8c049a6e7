//! The account key as other languages receive it.

use std::sync::Arc;

use crate::Session;

/// A completed login, with the account's key for the client's audience.
#[derive(uniffi::Record)]
pub struct AccountKeyLogin {
    /// The result of `login`.
    pub session: Session,
    /// Whether `current` is set, or why not.
    pub status: AccountKeyStatus,
    /// The key for new data.
    pub current: Option<Arc<AccountKey>>,
    /// The key that the last rotation has replaced.
    pub previous: Option<Arc<AccountKey>>,
    /// The ID of the current, destroyed or unreadable key.
    pub key_id: Option<String>,
}

/// What a login has learned about the account key.
#[derive(uniffi::Enum)]
pub enum AccountKeyStatus {
    /// The account has a key.
    Available,
    /// The account has had no key since its registration.
    Absent,
    /// A reset without the recovery code has destroyed the key.
    Destroyed,
    /// The password does not decrypt the key. A reset by the recovery code restores it.
    Unreadable,
}

/// A key for one account and audience, which outlasts changes of password and resets by recovery code.
/// It is an object, because the string form of a record would put the key in logs.
#[derive(uniffi::Object)]
pub struct AccountKey(splitpass_client::AccountKey);

#[uniffi::export]
impl AccountKey {
    /// Returns the key's 32 bytes. Never send them to a back end.
    pub fn expose_secret(&self) -> Vec<u8> {
        self.0.key.expose_secret().to_vec()
    }

    /// Returns the key's ID in hexadecimal, which is not secret. Pin it: use no other key without the
    /// user's consent.
    pub fn get_key_id(&self) -> String {
        self.0.key_id.to_string()
    }
}

impl AccountKeyLogin {
    pub(crate) fn new(session: Session, status: splitpass_client::AccountKeyStatus) -> Self {
        use splitpass_client::AccountKeyStatus::{Absent, Available, Destroyed, Unreadable};
        let (status, key_id, current, previous) = match status {
            Available { current, previous } => {
                (AccountKeyStatus::Available, Some(current.key_id), Some(current), previous)
            }
            Absent => (AccountKeyStatus::Absent, None, None, None),
            Destroyed(key_id) => (AccountKeyStatus::Destroyed, Some(key_id), None, None),
            Unreadable(key_id) => (AccountKeyStatus::Unreadable, Some(key_id), None, None),
        };
        let [current, previous] = [current, previous].map(|key| key.map(AccountKey).map(Arc::new));
        Self { session, status, current, previous, key_id: key_id.map(|id| id.to_string()) }
    }
}
