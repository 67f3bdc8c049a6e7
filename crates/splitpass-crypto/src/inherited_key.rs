//! A secret that a credential passes on to the one that replaces it.
//!
//! The end of the envelope's nonce holds it under a pad that the randomized password derives, so
//! only a login reveals it. Any other nonce gives a random key, and every record has the same form.

use rand_core::CryptoRng;
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::commitment::COMMITMENT_LENGTH;
use crate::opaque::RandomizedPassword;
use crate::secret::{draw_bytes, redact_debug};
use crate::{OpenedEnvelope, SymmetricKey, compute_digest};

/// 96 random bits. Equality is evaluated in constant time.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct InheritedKey([u8; 32 - COMMITMENT_LENGTH]);

redact_debug!(InheritedKey);

impl InheritedKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self(*draw_bytes(rng))
    }

    /// Derives a key for `account`. A search for one account's key thus finds no other's.
    pub fn derive_key(&self, account: &[u8; 32]) -> SymmetricKey {
        let mut digest = compute_digest("splitpass-v5 inherited-key", &[account, &self.0]);
        let key = SymmetricKey::from_bytes(&digest.0);
        digest.0.zeroize();
        key
    }

    pub(crate) fn read_from_nonce(nonce: &[u8; 32], password: &RandomizedPassword) -> Self {
        let (start, end) = nonce.split_at(COMMITMENT_LENGTH);
        let pad = password.derive_inheritance_pad(start);
        Self(std::array::from_fn(|offset| end[offset] ^ pad[offset]))
    }

    pub(crate) fn write_to_nonce(&self, nonce: &mut [u8; 32], password: &RandomizedPassword) {
        let (start, end) = nonce.split_at_mut(COMMITMENT_LENGTH);
        let pad = password.derive_inheritance_pad(start);
        for (offset, byte) in end.iter_mut().enumerate() {
            *byte = self.0[offset] ^ pad[offset];
        }
    }
}

impl OpenedEnvelope {
    /// Returns the key that [`crate::Dealer::set_inherited_key`] was given, or else a random one.
    pub fn get_inherited_key(&self) -> &InheritedKey {
        &self.contents.inherited_key
    }
}

impl PartialEq for InheritedKey {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for InheritedKey {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OprfOutput, StretchedOutput};

    /// Stored credentials and backups depend on these bytes.
    #[test]
    fn key_of_a_fixed_nonce_is_unchanged() {
        let build_password = |byte| {
            let output = OprfOutput::from_bytes(&[1; 64]);
            RandomizedPassword::new(&output, &StretchedOutput::from_bytes(&[byte; 64]))
        };
        let key = InheritedKey::read_from_nonce(&[3; 32], &build_password(2));
        assert_eq!(
            hex::encode(key.derive_key(&[4; 32]).expose_secret()),
            "df0df0aebeb7d06cf90df4228217793abb21fe6847711de05be48931a1b46e99"
        );

        let mut nonce = [5; 32];
        key.write_to_nonce(&mut nonce, &build_password(6));
        assert_eq!(nonce[..COMMITMENT_LENGTH], [5; COMMITMENT_LENGTH]);
        assert_eq!(InheritedKey::read_from_nonce(&nonce, &build_password(6)), key);
        assert_ne!(InheritedKey::read_from_nonce(&nonce, &build_password(2)), key);
    }
}
