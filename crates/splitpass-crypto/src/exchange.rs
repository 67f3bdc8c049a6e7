//! Diffie-Hellman keys over ristretto255.

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::backend::{Base, GroupBatch};
use crate::memoization::memoize;
use crate::opaque::derive_private_key;
use crate::secret::{draw_bytes, redact_debug};
use crate::{CryptoError, Element, SymmetricKey, compute_digest};

/// A ristretto255 private key: an operator's 3DH key, or either side of a session's key exchange.
#[derive(Clone)]
pub struct ExchangeKey {
    seed: Zeroizing<[u8; 32]>,
    pub(crate) scalar: Zeroizing<Scalar>,
    pub(crate) public_key: Element,
}

redact_debug!(ExchangeKey);

/// Checks that `element` is canonical and not the identity. `name` appears in the error.
pub fn validate_element(element: &Element, name: &'static str) -> Result<(), CryptoError> {
    let validate = || element.0 != [0; 32] && CompressedRistretto(element.0).decompress().is_some();
    let is_valid = memoize("validate_element", || element, validate);
    is_valid.then_some(()).ok_or(CryptoError::InvalidElement(name))
}

impl ExchangeKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&draw_bytes(rng))
    }

    /// Applies RFC 9807's `DeriveDiffieHellmanKeyPair` to `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let scalar = Zeroizing::new(derive_private_key(seed));
        let public_key = Element(multiply_generator(&scalar));
        Self { seed: Zeroizing::new(*seed), scalar, public_key }
    }

    /// Returns the seed from which [`Self::from_seed`] recreates the key.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> Element {
        self.public_key
    }

    /// Returns the hash of the shared element. Derive keys from it with both public keys as input.
    pub fn diffie_hellman(&self, peer_key: &Element) -> Result<SymmetricKey, CryptoError> {
        let mut batch = GroupBatch::with_capacity(1);
        let base = batch.add_base(Base::Encoded(peer_key.0));
        batch.add_sum(&[(&self.scalar, base)]);
        hash_shared_element(&batch.compute()[0])
    }
}

/// `shared` is `None` if the peer's key was invalid.
pub(crate) fn hash_shared_element(shared: &Option<[u8; 32]>) -> Result<SymmetricKey, CryptoError> {
    let shared = shared.as_ref().ok_or(CryptoError::InvalidElement("peer public key"))?;
    let key = Zeroizing::new(compute_digest("splitpass-v1 diffie-hellman", &[shared]).0);
    Ok(SymmetricKey::from_bytes(&key))
}

pub(crate) fn multiply_generator(scalar: &Scalar) -> [u8; 32] {
    let mut batch = GroupBatch::with_capacity(1);
    batch.add_sum(&[(scalar, GroupBatch::GENERATOR)]);
    batch.compute()[0].expect("the generator is a valid base")
}
