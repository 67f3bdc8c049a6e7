//! The account key in messages: what a write does to it, and what operators release of it.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{AccountKeyId, WrappedRootKey};

/// A root key's identifier, and one encryption of that key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyWrap {
    /// Names the plaintext of `ciphertext`.
    pub key_id: AccountKeyId,
    /// The root key.
    pub ciphertext: WrappedRootKey,
}

/// The wraps that a write stores. Operators keep those that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyUpdate {
    /// The root key under the new credential's export key.
    pub password_wrap: KeyWrap,
    /// The same key under the new recovery code. Present exactly if the write sets a code.
    pub code_wrap: Option<WrappedRootKey>,
    /// The account's current key under the new one. Present exactly if the write rotates the key.
    pub previous_wrap: Option<KeyWrap>,
}

/// What an operator tells the holder of the password or of the recovery code. An account that has
/// never had a key has no report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyReport {
    /// The account has a key.
    Wrapped {
        /// The root key, under the secret that the client has proved.
        current_wrap: KeyWrap,
        /// The key before the last rotation, under the current one.
        previous_wrap: Option<KeyWrap>,
    },
    /// A reset by the provider or by approval has destroyed this key.
    Destroyed(AccountKeyId),
}

/// Why a request asks for the [`KeyReport`]. It also declares that the client preserves a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyAccess {
    /// To use the key, or to pass it on to a new credential.
    Read,
    /// To create a key unless there is one. An operator that has not enabled account keys refuses.
    Create,
}
