//! Ed25519 (RFC 8032) signatures.

use std::fmt;
use std::sync::{Arc, OnceLock};

use ed25519_dalek::hazmat::ExpandedSecretKey;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::memoization::memoize;
use crate::secret::{draw_bytes, redact_debug};
use crate::{CryptoError, PublicSigningKey, Signature, backend};

/// An Ed25519 private key.
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    pub(crate) expanded: ExpandedSecretKey,
    /// Computed on first use: most unwrapped device keys never sign.
    public_key: OnceLock<ed25519_dalek::VerifyingKey>,
    /// Computed when the portable back end first signs.
    #[cfg(feature = "aws-lc")]
    key_pair: OnceLock<aws_lc_rs::signature::Ed25519KeyPair>,
}

/// A validated Ed25519 public key. Parse a long-lived key once and keep it: on a SIMD back end its
/// first [`verify_batch`] builds a 60 KiB table, which later calls and clones reuse.
#[derive(Clone)]
pub struct VerifyingKey {
    dalek_key: ed25519_dalek::VerifyingKey,
    #[cfg(target_arch = "x86_64")]
    pub(crate) tables: Arc<backend::KeyTables>,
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
    let list_inputs = || {
        Vec::from_iter(jobs.iter().map(|it| (it.key.get_public_key(), it.message, it.signature)))
    };
    memoize("verify_batch", list_inputs, || backend::verify_all(jobs))
}

impl SigningKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&draw_bytes(rng))
    }

    /// Expands an RFC 8032 private key.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            seed: Zeroizing::new(*seed),
            expanded: ExpandedSecretKey::from(seed),
            public_key: OnceLock::new(),
            #[cfg(feature = "aws-lc")]
            key_pair: OnceLock::new(),
        }
    }

    /// Returns the RFC 8032 private key.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicSigningKey {
        PublicSigningKey(self.get_dalek_key().to_bytes())
    }

    /// Signs `message` deterministically.
    pub fn sign(&self, message: &[u8]) -> Signature {
        backend::sign_all(&[(self, message)])[0]
    }

    #[cfg(feature = "aws-lc")]
    pub(crate) fn sign_with_library(&self, message: &[u8]) -> Signature {
        let key_pair = self.key_pair.get_or_init(|| {
            aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(&*self.seed)
                .expect("the seed has 32 bytes")
        });
        Signature(*crate::wire::get_array(key_pair.sign(message).as_ref(), 0))
    }

    #[cfg(not(feature = "aws-lc"))]
    pub(crate) fn sign_with_library(&self, message: &[u8]) -> Signature {
        use ed25519_dalek::hazmat::raw_sign;
        Signature(
            raw_sign::<sha2::Sha512>(&self.expanded, message, self.get_dalek_key()).to_bytes(),
        )
    }

    fn get_dalek_key(&self) -> &ed25519_dalek::VerifyingKey {
        self.public_key.get_or_init(|| (&self.expanded).into())
    }
}

impl Clone for SigningKey {
    fn clone(&self) -> Self {
        let ExpandedSecretKey { scalar, hash_prefix } = self.expanded;
        Self {
            seed: self.seed.clone(),
            expanded: ExpandedSecretKey { scalar, hash_prefix },
            public_key: self.public_key.clone(),
            #[cfg(feature = "aws-lc")]
            key_pair: OnceLock::new(),
        }
    }
}

impl VerifyingKey {
    /// Parses `public_key`, rejecting points off the curve and points of small order.
    pub fn parse(public_key: &PublicSigningKey) -> Result<Self, CryptoError> {
        let parse = || {
            ed25519_dalek::VerifyingKey::from_bytes(&public_key.0)
                .ok()
                .filter(|key| !key.is_weak())
                .map(|dalek_key| Self {
                    dalek_key,
                    #[cfg(target_arch = "x86_64")]
                    tables: Arc::default(),
                })
        };
        memoize("parse", || public_key, parse).ok_or(CryptoError::InvalidPublicSigningKey)
    }

    /// Returns the key's encoding.
    pub fn get_public_key(&self) -> PublicSigningKey {
        PublicSigningKey(self.dalek_key.to_bytes())
    }

    /// Verifies strictly: canonical `S`, canonical `R` of large order, cofactorless equation.
    ///
    /// This builds no table, so it suits a key that is used once, such as a device key.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), CryptoError> {
        let verify = || {
            self.dalek_key
                .verify_strict(message, &ed25519_dalek::Signature::from_bytes(&signature.0))
                .map_err(|_| CryptoError::InvalidSignature)
        };
        memoize("verify", || (self.get_public_key(), message, signature), verify)
    }
}

impl PartialEq for VerifyingKey {
    fn eq(&self, other: &Self) -> bool {
        self.dalek_key == other.dalek_key
    }
}

impl Eq for VerifyingKey {}

impl fmt::Debug for VerifyingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("VerifyingKey").field(&self.get_public_key()).finish()
    }
}
