//! The account key in an account's state, and the rules by which no write loses it.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{AccountKeyId, WrappedRootKey};
use splitpass_protocol::account::WriteKind;
use splitpass_protocol::account_key::{KeyReport, KeyUpdate, KeyWrap};
use splitpass_protocol::message::Refusal;

pub(super) const DISABLED_REASON: &str = "this operator has not set account_keys in node.toml";

/// The key of an account that has had one since its registration.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyState {
    /// The key exists.
    Stored(Box<KeyBox>),
    /// A reset without the recovery code has dropped the box of this key.
    Destroyed(AccountKeyId),
}

/// The wraps of an account's root key. Operators can open none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyBox {
    /// The key under the current credential's export key.
    pub password_wrap: KeyWrap,
    /// The same key under the current recovery code.
    pub code_wrap: WrappedRootKey,
    /// The key before the last rotation, under the current one.
    pub previous_wrap: Option<KeyWrap>,
}

impl KeyState {
    /// Returns the key after a write of `kind` with `update`. Fails if that would lose the key, or
    /// replace another key than the one that it names.
    ///
    /// A reset without `update` may be by approval. Operators authorize one by the recovery key only
    /// for a client that has their report.
    pub(super) fn apply_write(
        state: Option<&Self>,
        kind: WriteKind,
        update: Option<&KeyUpdate>,
    ) -> Result<Option<Self>, Refusal> {
        use WriteKind::{
            Change, Delete, Erase, ProviderReset, Refresh, Register, ReplaceRecoveryCode, Reset,
        };
        let held = state.and_then(Self::get_box);
        let Some(&KeyUpdate { password_wrap, code_wrap, previous_wrap }) = update else {
            return match (kind, held) {
                (Delete | Erase, _) => Ok(None),
                (_, None) => Ok(state.cloned()),
                (Reset | ProviderReset, Some(held)) => Ok(Some(Self::Destroyed(held.get_id()))),
                (_, Some(_)) => Err(build_outdated_client_refusal()),
            };
        };
        let kept = held.filter(|held| held.get_id() == password_wrap.key_id);
        let (code_wrap, previous_wrap) = match (kind, code_wrap, previous_wrap, held, kept) {
            (Change | Refresh, None, None, _, Some(kept)) => (kept.code_wrap, kept.previous_wrap),
            (Reset | ReplaceRecoveryCode, Some(code_wrap), None, _, Some(kept)) => {
                (code_wrap, kept.previous_wrap)
            }
            (Register | ReplaceRecoveryCode, Some(code_wrap), None, None, _) => (code_wrap, None),
            (ReplaceRecoveryCode, Some(code_wrap), Some(previous_wrap), Some(held), None)
                if previous_wrap.key_id == held.get_id() =>
            {
                (code_wrap, Some(previous_wrap))
            }
            _ => {
                return Err(Refusal::InvalidRequest(format!(
                    "the wraps in a write of kind {kind:?} do not match the account key"
                )));
            }
        };
        Ok(Some(Self::Stored(Box::new(KeyBox { password_wrap, code_wrap, previous_wrap }))))
    }

    /// Returns the wraps, unless the key is destroyed.
    pub fn get_box(&self) -> Option<&KeyBox> {
        match self {
            Self::Stored(key_box) => Some(key_box),
            Self::Destroyed(_) => None,
        }
    }

    /// Returns the report for a client that has proved the password.
    pub fn build_password_report(&self) -> KeyReport {
        match self {
            Self::Stored(key_box) => key_box.build_report(key_box.password_wrap.ciphertext),
            Self::Destroyed(key_id) => KeyReport::Destroyed(*key_id),
        }
    }
}

impl KeyBox {
    /// Returns the report for a client that has signed with the recovery key.
    pub fn build_code_report(&self) -> KeyReport {
        self.build_report(self.code_wrap)
    }

    fn build_report(&self, ciphertext: WrappedRootKey) -> KeyReport {
        let current_wrap = KeyWrap { key_id: self.get_id(), ciphertext };
        KeyReport::Wrapped { current_wrap, previous_wrap: self.previous_wrap }
    }

    fn get_id(&self) -> AccountKeyId {
        self.password_wrap.key_id
    }
}

/// Returns the refusal of a write that would lose the key. Only a client that has proved the password
/// or the recovery code may get it, because it shows that the account exists.
pub(crate) fn build_outdated_client_refusal() -> Refusal {
    let reason = "the account has an account key, which this write would lose; upgrade the client";
    Refusal::InvalidRequest(reason.to_owned())
}

#[cfg(test)]
mod tests {
    use WriteKind::*;

    use super::*;

    const KINDS: [WriteKind; 8] =
        [Register, Change, Refresh, Reset, Delete, ReplaceRecoveryCode, ProviderReset, Erase];

    fn build_wrap(id_byte: u8, byte: u8) -> KeyWrap {
        KeyWrap { key_id: AccountKeyId([id_byte; 32]), ciphertext: WrappedRootKey([byte; 72]) }
    }

    fn build_state(id_byte: u8, [password, code]: [u8; 2], previous: Option<KeyWrap>) -> KeyState {
        let (password_wrap, code_wrap) =
            (build_wrap(id_byte, password), WrappedRootKey([code; 72]));
        KeyState::Stored(Box::new(KeyBox { password_wrap, code_wrap, previous_wrap: previous }))
    }

    /// Returns each accepted write among all kinds and all forms of update, with its result. The
    /// updates name the keys 1 and 2, and their wraps have the bytes 20, 21 and 22.
    fn list_accepted_updates(state: Option<&KeyState>) -> Vec<(WriteKind, KeyState)> {
        let mut results = Vec::new();
        for kind in KINDS {
            for password_wrap in [1, 2].map(|id_byte| build_wrap(id_byte, 20)) {
                for code_wrap in [None, Some(WrappedRootKey([21; 72]))] {
                    for previous_wrap in [None, Some(build_wrap(1, 22)), Some(build_wrap(3, 22))] {
                        let update = KeyUpdate { password_wrap, code_wrap, previous_wrap };
                        let result = KeyState::apply_write(state, kind, Some(&update));
                        results.extend(result.map(|state| (kind, state.unwrap())));
                    }
                }
            }
        }
        results
    }

    #[test]
    fn update_keeps_the_key_or_wraps_it_under_its_successor() {
        let previous = Some(build_wrap(0, 12));
        let expected = [
            (Change, build_state(1, [20, 11], previous)),
            (Refresh, build_state(1, [20, 11], previous)),
            (Reset, build_state(1, [20, 21], previous)),
            (ReplaceRecoveryCode, build_state(1, [20, 21], previous)),
            (ReplaceRecoveryCode, build_state(2, [20, 21], Some(build_wrap(1, 22)))),
        ];
        assert_eq!(list_accepted_updates(Some(&build_state(1, [10, 11], previous))), expected);
    }

    #[test]
    fn only_a_registration_or_a_new_code_creates_a_key() {
        let expected = [Register, ReplaceRecoveryCode]
            .map(|kind| [1, 2].map(|id_byte| (kind, build_state(id_byte, [20, 21], None))));
        for state in [None, Some(&KeyState::Destroyed(AccountKeyId([1; 32])))] {
            assert_eq!(list_accepted_updates(state), expected.as_flattened());
        }
    }

    #[test]
    fn write_without_an_update_drops_a_key_only_by_reset_or_deletion() {
        let (stored, destroyed) =
            (build_state(1, [10, 11], None), KeyState::Destroyed(AccountKeyId([1; 32])));
        for kind in KINDS {
            let (expected, expected_after_destruction) = match kind {
                Delete | Erase => (Ok(None), None),
                Reset | ProviderReset => (Ok(Some(destroyed.clone())), Some(destroyed.clone())),
                _ => (Err(build_outdated_client_refusal()), Some(destroyed.clone())),
            };
            assert_eq!(KeyState::apply_write(Some(&stored), kind, None), expected);
            let result = KeyState::apply_write(Some(&destroyed), kind, None);
            assert_eq!(result, Ok(expected_after_destruction));
        }
    }
}
