//! Symmetric keys: derivation, MACs and authenticated encryption.

use std::sync::OnceLock;

use hmac::{Hmac, Mac};
use rand_core::CryptoRng;
use sha2::Sha512;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::hash::create_hmac;
use crate::secret::{draw_bytes, redact_debug};
use crate::wire::get_array;
use crate::{CryptoError, Digest, aead};

/// A 32-byte secret key. Equality is evaluated in constant time.
#[derive(Clone)]
pub struct SymmetricKey {
    bytes: Zeroizing<[u8; 32]>,
    /// The HMAC state after both padded keys, computed on first use.
    keyed_hmac: OnceLock<Box<Hmac<Sha512>>>,
}

redact_debug!(SymmetricKey);

impl SymmetricKey {
    /// Length of an XChaCha20-Poly1305 nonce.
    pub const NONCE_LENGTH: usize = 24;

    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_bytes(&draw_bytes(rng))
    }

    /// Uses `bytes`, which must be uniformly random, as the key.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self { bytes: Zeroizing::new(*bytes), keyed_hmac: OnceLock::new() }
    }

    /// Returns the key's bytes.
    pub fn expose_secret(&self) -> &[u8; 32] {
        &self.bytes
    }

    /// Derives an independent key: the last 32 bytes of `HMAC-SHA-512(label || 0x00 || parts...)`.
    ///
    /// `parts` are concatenated without lengths, so at most one may have a variable length.
    pub fn derive(&self, label: &str, parts: &[&[u8]]) -> Self {
        Self::from_bytes(get_array(&*self.compute_hmac(label, parts), 32))
    }

    /// Returns the first 32 bytes of `HMAC-SHA-512(label || 0x00 || parts...)`.
    ///
    /// `parts` are concatenated without lengths, so at most one may have a variable length.
    pub fn compute_mac(&self, label: &str, parts: &[&[u8]]) -> Digest {
        Digest(*get_array(&*self.compute_hmac(label, parts), 0))
    }

    /// Compares `mac` with [`Self::compute_mac`] in constant time.
    #[must_use]
    pub fn verify_mac(&self, label: &str, parts: &[&[u8]], mac: &Digest) -> bool {
        self.compute_mac(label, parts).0.ct_eq(&mac.0).into()
    }

    /// Encrypts with XChaCha20-Poly1305 and a random nonce. Returns `nonce || ciphertext || tag`.
    pub fn encrypt(
        &self,
        associated_data: &[u8],
        plaintext: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<u8> {
        let nonce = draw_bytes(rng);
        [&nonce[..], &self.encrypt_with_nonce(&nonce, associated_data, plaintext)].concat()
    }

    /// Reverses [`Self::encrypt`].
    pub fn decrypt(
        &self,
        associated_data: &[u8],
        ciphertext: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, CryptoError> {
        let (nonce, rest) = ciphertext.split_first_chunk().ok_or(CryptoError::DecryptionFailed)?;
        self.decrypt_with_nonce(nonce, associated_data, rest)
    }

    /// Returns `ciphertext || tag`. A key must never use one `nonce` for two different inputs.
    pub fn encrypt_with_nonce(
        &self,
        nonce: &[u8; Self::NONCE_LENGTH],
        associated_data: &[u8],
        plaintext: &[u8],
    ) -> Vec<u8> {
        aead::encrypt(&self.bytes, nonce, associated_data, plaintext)
    }

    /// Reverses [`Self::encrypt_with_nonce`].
    pub fn decrypt_with_nonce(
        &self,
        nonce: &[u8; Self::NONCE_LENGTH],
        associated_data: &[u8],
        ciphertext: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, CryptoError> {
        aead::decrypt(&self.bytes, nonce, associated_data, ciphertext)
            .ok_or(CryptoError::DecryptionFailed)
    }

    fn compute_hmac(&self, label: &str, parts: &[&[u8]]) -> Zeroizing<[u8; 64]> {
        let keyed_hmac = self.keyed_hmac.get_or_init(|| Box::new(create_hmac(&*self.bytes)));
        let mut mac = Hmac::clone(keyed_hmac).chain_update(label).chain_update([0]);
        parts.iter().for_each(|part| mac.update(part));
        Zeroizing::new(mac.finalize().into_bytes().into())
    }
}

impl PartialEq for SymmetricKey {
    fn eq(&self, other: &Self) -> bool {
        self.bytes.ct_eq(&*other.bytes).into()
    }
}

impl Eq for SymmetricKey {}
