//! Passes the account key on to a write's credential and recovery code.
//!
//! Every authorization comes with three operators' report of the key at the version that the write
//! replaces. A value is sent only if it was built from that key.

use parking_lot::Mutex;
use splitpass_crypto::{AccountKeyId, AccountRootKey, SymmetricKey, WrappedRootKey};
use splitpass_protocol::AccountId;
use splitpass_protocol::account_key::{KeyAccess, KeyReport, KeyUpdate, KeyWrap};

use super::account_key::OpenedReport;
use super::{InputError, Platform, PlatformRng, RecoveryCode};

/// What a write does with the account key.
#[derive(Default)]
pub(super) enum KeyAction {
    /// Keeps any key, which the password opens.
    #[default]
    Keep,
    /// Keeps any key, which this [`RecoveryCode::derive_wrapping_key`] opens.
    Recover(SymmetricKey),
    /// Keeps any key, and otherwise stores this one.
    Create(AccountRootKey),
    /// Replaces the key with this ID, unless the last rotation has.
    Rotate(AccountKeyId, AccountRootKey),
}

/// The account key of one write, across its dealings.
#[derive(Default)]
pub(super) struct KeyTransfer {
    action: KeyAction,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held: Option<HeldKey>,
    /// Whether `held` has changed since the last [`KeyTransfer::build_update`].
    is_changed: bool,
}

/// The part of a report that an update depends on.
#[derive(PartialEq)]
struct HeldKey {
    key_id: AccountKeyId,
    root_key: Option<AccountRootKey>,
    previous_id: Option<AccountKeyId>,
}

impl KeyTransfer {
    pub fn new(action: KeyAction) -> Self {
        Self { action, state: Mutex::default() }
    }

    pub fn get_action(&self) -> &KeyAction {
        &self.action
    }

    pub fn get_access(&self) -> KeyAccess {
        if let KeyAction::Create(_) = self.action { KeyAccess::Create } else { KeyAccess::Read }
    }

    /// Returns whether the value has wraps, as far as the reports show.
    pub fn has_key(&self) -> bool {
        self.get_access() == KeyAccess::Create || self.state.lock().held.is_some()
    }

    /// Returns whether the last update must not be sent, because the account has another key.
    pub fn is_changed(&self) -> bool {
        self.state.lock().is_changed
    }

    /// Records what three operators have reported.
    pub fn record_report(&self, opened: Option<&OpenedReport>) {
        let held = opened.and_then(|OpenedReport { report, root_key }| match report {
            KeyReport::Wrapped { current_wrap, previous_wrap } => Some(HeldKey {
                key_id: current_wrap.key_id,
                root_key: root_key.clone(),
                previous_id: previous_wrap.map(|wrap| wrap.key_id),
            }),
            KeyReport::Destroyed(_) => None,
        });
        let mut state = self.state.lock();
        state.is_changed |= state.held != held;
        state.held = held;
    }

    /// Returns the wraps for a new credential, and for `new_code` if the write sets one.
    pub fn build_update(
        &self,
        account: &AccountId,
        derive_export_key: impl FnOnce() -> SymmetricKey,
        new_code: Option<&RecoveryCode>,
        platform: &dyn Platform,
    ) -> Result<Option<KeyUpdate>, InputError> {
        let mut state = self.state.lock();
        state.is_changed = false;
        let (root_key, previous_key) = match (&self.action, &state.held) {
            (KeyAction::Rotate(key_id, new_key), Some(held)) if held.key_id == *key_id => {
                (new_key, Some(held.root_key.as_ref().ok_or(InputError::UnreadableAccountKey)?))
            }
            // A second rotation would drop the key that the application's data is still under.
            (KeyAction::Rotate(key_id, _), held)
                if held.as_ref().is_none_or(|held| held.previous_id != Some(*key_id)) =>
            {
                return Err(InputError::WrongAccountKeyId);
            }
            (_, Some(HeldKey { root_key: Some(root_key), .. })) => (root_key, None),
            // The code's wrap is the only copy, and this write would replace it.
            (_, Some(_)) if new_code.is_some() => return Err(InputError::UnreadableAccountKey),
            (_, Some(HeldKey { key_id, .. })) => {
                let password_wrap = KeyWrap { key_id: *key_id, ciphertext: WrappedRootKey([0; _]) };
                return Ok(Some(KeyUpdate { password_wrap, code_wrap: None, previous_wrap: None }));
            }
            (KeyAction::Create(new_key), None) => (new_key, None),
            (_, None) => return Ok(None),
        };
        let wrap_key = |key: &AccountRootKey, wrapping_key: SymmetricKey| KeyWrap {
            key_id: key.compute_id(),
            ciphertext: key.wrap(&wrapping_key, &account.0, &mut PlatformRng(platform)),
        };
        let code_key = new_code.map(|code| code.derive_wrapping_key(account));
        Ok(Some(KeyUpdate {
            password_wrap: wrap_key(root_key, derive_export_key()),
            code_wrap: code_key.map(|code_key| wrap_key(root_key, code_key).ciphertext),
            previous_wrap: previous_key.map(|key| wrap_key(key, root_key.derive_wrapping_key())),
        }))
    }
}
