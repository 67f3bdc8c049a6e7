//! The key that outlasts an account's passwords, and its encryption under other keys.

use rand_core::CryptoRng;

use crate::wire::get_array;
use crate::{CryptoError, SymmetricKey, compute_digest, define_byte_array};

define_byte_array!(
    /// The hash of an account's root key. It is public, and equal for all audiences.
    AccountKeyId, 32
);
define_byte_array!(
    /// An [`AccountRootKey`] under XChaCha20-Poly1305: `nonce || ciphertext || tag`.
    WrappedRootKey, 72
);

/// 32 random bytes from which each audience's account key derives. No application receives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountRootKey(SymmetricKey);

impl AccountRootKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self(SymmetricKey::generate(rng))
    }

    /// Reverses [`Self::wrap`]. Fails unless the plaintext is the key that `key_id` names.
    pub fn unwrap(
        wrapped: &WrappedRootKey,
        wrapping_key: &SymmetricKey,
        account: &[u8; 32],
        key_id: &AccountKeyId,
    ) -> Result<Self, CryptoError> {
        let associated_data = [*account, key_id.0];
        let bytes =
            derive_cipher_key(wrapping_key).decrypt(associated_data.as_flattened(), &wrapped.0)?;
        // The holder of `wrapping_key` could have encrypted any key with this associated data.
        let key = Self(SymmetricKey::from_bytes(get_array(&bytes, 0)));
        (key.compute_id() == *key_id).then_some(key).ok_or(CryptoError::DecryptionFailed)
    }

    /// Encrypts the key under `wrapping_key` with a random nonce, bound to `account` and to its ID.
    pub fn wrap(
        &self,
        wrapping_key: &SymmetricKey,
        account: &[u8; 32],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> WrappedRootKey {
        let associated_data = [*account, self.compute_id().0];
        let (cipher_key, plaintext) = (derive_cipher_key(wrapping_key), self.0.expose_secret());
        let bytes = cipher_key.encrypt(associated_data.as_flattened(), plaintext, rng);
        WrappedRootKey(*get_array(&bytes, 0))
    }

    /// Returns the key's public identifier.
    pub fn compute_id(&self) -> AccountKeyId {
        AccountKeyId(compute_digest("splitpass-v8 account-key-id", &[self.0.expose_secret()]).0)
    }

    /// Derives the key of one application.
    pub fn derive_audience_key(&self, audience: &str) -> SymmetricKey {
        self.0.derive("splitpass-v8 audience-key", &[audience.as_bytes()])
    }

    /// Derives the key that wraps the root key which this one has replaced.
    pub fn derive_wrapping_key(&self) -> SymmetricKey {
        self.0.derive("splitpass-v8 previous-key", &[])
    }
}

/// Uses a key of unknown origin, for an audit of what an intruder could do with it.
impl From<SymmetricKey> for AccountRootKey {
    fn from(key: SymmetricKey) -> Self {
        Self(key)
    }
}

fn derive_cipher_key(wrapping_key: &SymmetricKey) -> SymmetricKey {
    wrapping_key.derive("splitpass-v8 account-key-wrap", &[])
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng as _;

    use super::*;

    const ACCOUNT: [u8; 32] = [3; 32];

    fn build_keys() -> (AccountRootKey, SymmetricKey, ChaCha8Rng) {
        let key = AccountRootKey(SymmetricKey::from_bytes(&[1; 32]));
        (key, SymmetricKey::from_bytes(&[2; 32]), ChaCha8Rng::seed_from_u64(0))
    }

    /// Applications' data depends on these bytes. Python's `hashlib` and `hmac` give the same.
    #[test]
    fn id_and_audience_key_are_unchanged() {
        let (key, ..) = build_keys();
        assert_eq!(
            key.compute_id().to_string(),
            "a36fa4b63e75a3b5d5b794154899d3af419c64622a2c131416318a7201ee723d"
        );
        assert_eq!(
            hex::encode(key.derive_audience_key("notes").expose_secret()),
            "f592ca8ca500d0db07c057fc738d376ed2a8b38ca1451c49b20274550df1f182"
        );
    }

    #[test]
    fn wrap_opens_only_with_its_key_account_and_id() {
        let (key, wrapping_key, mut rng) = build_keys();
        let (wrapped, id) = (key.wrap(&wrapping_key, &ACCOUNT, &mut rng), key.compute_id());
        assert_eq!(AccountRootKey::unwrap(&wrapped, &wrapping_key, &ACCOUNT, &id), Ok(key.clone()));
        assert_ne!(key.wrap(&wrapping_key, &ACCOUNT, &mut rng), wrapped);
        for (wrapping_key, account, id) in [
            (&key.derive_wrapping_key(), ACCOUNT, id),
            (&wrapping_key, [4; 32], id),
            (&wrapping_key, ACCOUNT, AccountKeyId([0; 32])),
        ] {
            let result = AccountRootKey::unwrap(&wrapped, wrapping_key, &account, &id);
            assert_eq!(result, Err(CryptoError::DecryptionFailed));
        }
    }

    #[test]
    fn other_key_under_a_pinned_id_is_rejected() {
        let (key, wrapping_key, mut rng) = build_keys();
        let (id, cipher_key) = (key.compute_id(), derive_cipher_key(&wrapping_key));
        let forged = cipher_key.encrypt([ACCOUNT, id.0].as_flattened(), &[9; 32], &mut rng);
        let forged = WrappedRootKey(*get_array(&forged, 0));
        let result = AccountRootKey::unwrap(&forged, &wrapping_key, &ACCOUNT, &id);
        assert_eq!(result, Err(CryptoError::DecryptionFailed));
    }
}
