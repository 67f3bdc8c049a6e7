//! Schnorr signatures under a credential's client key, which only the password recovers.
//!
//! Unlike `KE3`, a signature needs no state at the operator, so it outlasts the handshake.

use curve25519_dalek::Scalar;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::backend::{Base, GroupBatch};
use crate::exchange::multiply_generator;
use crate::hash::compute_hmac;
use crate::opaque::EnvelopeContents;
use crate::wire::{concatenate, get_array};
use crate::{ClientSignature, CryptoError, OpaqueRecord, OpenedEnvelope};

const NONCE_TAG: &[u8] = b"splitpass-v1 client-signature-nonce\x00";
const CHALLENGE_TAG: &[u8] = b"splitpass-v1 client-signature\x00";

impl OpenedEnvelope {
    /// Signs `message` with the client's private key. The signature is deterministic.
    pub fn sign(&self, message: &[u8]) -> ClientSignature {
        let EnvelopeContents { private_key, public_key, .. } = &self.contents;
        let hash = compute_hmac(private_key.as_bytes(), &[NONCE_TAG, message]);
        let nonce = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&hash));
        let commitment = multiply_generator(&nonce);
        let response = *nonce + compute_challenge(&commitment, public_key, message) * private_key;
        ClientSignature(concatenate(&[&commitment, response.as_bytes()]))
    }
}

impl OpaqueRecord {
    /// Verifies a result of [`OpenedEnvelope::sign`] under this record's client public key.
    pub fn verify(&self, message: &[u8], signature: &ClientSignature) -> Result<(), CryptoError> {
        let (public_key, commitment) = (get_array(&self.0, 0), get_array(&signature.0, 0));
        let response: Scalar =
            Option::from(Scalar::from_canonical_bytes(*get_array(&signature.0, 32)))
                .ok_or(CryptoError::InvalidSignature)?;
        let challenge = compute_challenge(commitment, public_key, message);
        let mut batch = GroupBatch::with_capacity(2);
        let base = batch.add_base(Base::Encoded(*public_key));
        batch.add_sum(&[(&response, GroupBatch::GENERATOR), (&-challenge, base)]);
        (batch.compute()[0] == Some(*commitment)).then_some(()).ok_or(CryptoError::InvalidSignature)
    }
}

fn compute_challenge(commitment: &[u8; 32], public_key: &[u8; 32], message: &[u8]) -> Scalar {
    let parts = [CHALLENGE_TAG, commitment, public_key, message];
    let hash = parts.into_iter().fold(Sha512::new(), Sha512::chain_update).finalize();
    Scalar::from_bytes_mod_order_wide(&hash.into())
}
