//! Ed25519 (RFC 8032) signatures.

use ed25519_dalek::hazmat::ExpandedSecretKey;
use rand_core::CryptoRng;
use std::sync::Arc;
use zeroize::Zeroizing;

use crate::secret::{draw_bytes, redact_debug};
use crate::{CryptoError, PublicSigningKey, Signature, backend};

/// An Ed25519 private key.
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    pub(crate) expanded: ExpandedSecretKey,
    public_key: ed25519_dalek::VerifyingKey,
}

/// A validated Ed25519 public key. Parse a long-lived key once and keep it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    pub(crate) dalek_key: ed25519_dalek::VerifyingKey,
}

/// One message for [`sign_batch`].
#[derive(Clone, Debug)]
pub struct SignJob {
    /// The signer's key.
    pub key: Arc<SigningKey>,
    /// The bytes to sign.
    pub message: Vec<u8>,
}

/// One signature for [`verify_batch`].
#[derive(Clone, Copy, Debug)]
pub struct VerifyJob<'a> {
    /// The signer's public key.
    pub key: &'a VerifyingKey,
    /// The signed bytes.
    pub message: &'a [u8],
    /// The signature to verify.
    pub signature: &'a Signature,
}

redact_debug!(SigningKey);

/// Signs every job's message. Equals [`SigningKey::sign`] per job, but is faster.
pub fn sign_batch(jobs: &[SignJob]) -> Vec<Signature> {
    backend::sign_all(&jobs.iter().map(|job| (&*job.key, &job.message[..])).collect::<Vec<_>>())
}

/// Returns whether each signature is valid. Equals [`VerifyingKey::verify`] per job, but is faster.
#[must_use]
pub fn verify_batch(jobs: &[VerifyJob<'_>]) -> Vec<bool> {
    backend::verify_all(jobs)
}

impl SigningKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&draw_bytes(rng))
    }

    /// Expands an RFC 8032 private key.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let expanded = ExpandedSecretKey::from(seed);
        Self { seed: Zeroizing::new(*seed), public_key: (&expanded).into(), expanded }
    }

    /// Returns the RFC 8032 private key.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicSigningKey {
        PublicSigningKey(self.public_key.to_bytes())
    }

    /// Signs `message` deterministically.
    pub fn sign(&self, message: &[u8]) -> Signature {
        backend::sign_all(&[(self, message)])[0]
    }

    pub(crate) fn get_dalek_key(&self) -> &ed25519_dalek::VerifyingKey {
        &self.public_key
    }
}

impl Clone for SigningKey {
    fn clone(&self) -> Self {
        let expanded = ExpandedSecretKey::from(self.expose_seed());
        Self { seed: self.seed.clone(), expanded, public_key: self.public_key }
    }
}

impl VerifyingKey {
    /// Parses `public_key`, rejecting points off the curve and points of small order.
    pub fn parse(public_key: &PublicSigningKey) -> Result<Self, CryptoError> {
        ed25519_dalek::VerifyingKey::from_bytes(&public_key.0)
            .ok()
            .filter(|key| !key.is_weak())
            .map(|dalek_key| Self { dalek_key })
            .ok_or(CryptoError::InvalidPublicSigningKey)
    }

    /// Returns the key's encoding.
    pub fn get_public_key(&self) -> PublicSigningKey {
        PublicSigningKey(self.dalek_key.to_bytes())
    }

    /// Verifies strictly: canonical `S`, canonical `R` of large order, cofactorless equation.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), CryptoError> {
        let is_valid = verify_batch(&[VerifyJob { key: self, message, signature }])[0];
        is_valid.then_some(()).ok_or(CryptoError::InvalidSignature)
    }
}
