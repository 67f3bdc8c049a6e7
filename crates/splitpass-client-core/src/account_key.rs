//! The account key as an application receives it.

use splitpass_crypto::{AccountKeyId, AccountRootKey, SymmetricKey};
use splitpass_protocol::AccountId;
use splitpass_protocol::account_key::{KeyReport, KeyWrap};

/// A key for one account and audience, which outlasts changes of password and resets by recovery code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountKey {
    /// Never send it to a back end.
    pub key: SymmetricKey,
    /// Store it with the data that `key` encrypts, and encrypt nothing more under another one
    /// without the user's consent. It is not secret.
    pub key_id: AccountKeyId,
}

/// What a login has learned about the account key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccountKeyStatus {
    /// The account has a key.
    Available {
        /// The key for new data.
        current: AccountKey,
        /// The key that the last rotation has replaced.
        previous: Option<AccountKey>,
    },
    /// The account has had no key since its registration.
    Absent,
    /// A reset by the provider or by approval has destroyed the key with this ID.
    Destroyed(AccountKeyId),
    /// Whoever set the password has stored no valid wrap of the key with this ID. A reset by the
    /// recovery code restores it.
    Unreadable(AccountKeyId),
}

/// An operator's report, with the root key if the client's secret opens it.
#[derive(Clone, PartialEq)]
pub(crate) struct OpenedReport {
    pub report: KeyReport,
    pub root_key: Option<AccountRootKey>,
}

impl AccountKeyStatus {
    /// Returns the current key, if it is available.
    pub fn get_key(&self) -> Option<&AccountKey> {
        match self {
            Self::Available { current, .. } => Some(current),
            _ => None,
        }
    }

    pub(crate) fn new(opened: Option<&OpenedReport>, account: &AccountId, audience: &str) -> Self {
        let Some(OpenedReport { report, root_key }) = opened else { return Self::Absent };
        let derive_key = |root_key: &AccountRootKey| AccountKey {
            key: root_key.derive_audience_key(audience),
            key_id: root_key.compute_id(),
        };
        match (report, root_key) {
            (KeyReport::Destroyed(key_id), _) => Self::Destroyed(*key_id),
            (KeyReport::Wrapped { current_wrap, .. }, None) => {
                Self::Unreadable(current_wrap.key_id)
            }
            (KeyReport::Wrapped { previous_wrap, .. }, Some(root_key)) => {
                let wrapping_key = root_key.derive_wrapping_key();
                let previous = previous_wrap.and_then(|it| open_wrap(&it, &wrapping_key, account));
                let previous = previous.as_ref().map(derive_key);
                Self::Available { current: derive_key(root_key), previous }
            }
        }
    }
}

impl OpenedReport {
    /// `wrapping_key` is the export key, or the recovery code's key, that the operator has verified.
    pub fn open(report: KeyReport, wrapping_key: &SymmetricKey, account: &AccountId) -> Box<Self> {
        let root_key = match &report {
            KeyReport::Wrapped { current_wrap, .. } => {
                open_wrap(current_wrap, wrapping_key, account)
            }
            KeyReport::Destroyed(_) => None,
        };
        Box::new(Self { report, root_key })
    }
}

fn open_wrap(wrap: &KeyWrap, key: &SymmetricKey, account: &AccountId) -> Option<AccountRootKey> {
    AccountRootKey::unwrap(&wrap.ciphertext, key, &account.0, &wrap.key_id).ok()
}
