//! Credentials for unknown and deleted accounts.

use std::sync::LazyLock;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{RistrettoPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::secret::{expand_seed, redact_debug};
use crate::share::Polynomials;
use crate::wire::{concatenate, get_array};
use crate::{OpaqueRecord, OperatorIndex, PublicSigningKey, Share, SymmetricKey, compute_digest};

// Both public keys are hashed to the curve, so nobody knows their discrete logarithms. Neither is
// ever sent to a client, so all fake credentials can share them.
static CLIENT_PUBLIC_KEY: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let hash = Sha512::digest("splitpass-v1 fake-client-key");
    RistrettoPoint::from_uniform_bytes(&hash.into()).compress().0
});
static DEVICE_PUBLIC_KEY: LazyLock<PublicSigningKey> = LazyLock::new(|| {
    let point = (0..=u8::MAX).find_map(|counter| {
        CompressedEdwardsY(compute_digest("splitpass-v1 fake-device-key", &[&[counter]]).0)
            .decompress()
    });
    let point = point.expect("half of all y coordinates are on the curve");
    PublicSigningKey(point.mul_by_cofactor().compress().0)
});

/// What an operator evaluates for an account that does not exist. No `KE3` is valid for it.
#[derive(Clone)]
pub struct FakeCredential {
    /// This operator's share. The five operators' shares interpolate like real ones.
    pub share: Share,
    /// A record whose client private key nobody knows.
    pub record: OpaqueRecord,
}

redact_debug!(FakeCredential);

impl FakeCredential {
    /// Returns a valid public key whose private key nobody knows.
    pub fn get_device_key() -> PublicSigningKey {
        *DEVICE_PUBLIC_KEY
    }

    /// Derives the credential of `account_id` with one HMAC, one key stream and no group operation.
    pub fn derive(
        enumeration_key: &SymmetricKey,
        account_id: &[u8],
        operator: OperatorIndex,
    ) -> Self {
        let seed = enumeration_key.derive("splitpass-v1 fake-credential", &[account_id]);
        let mut stream = expand_seed(seed.expose_secret());
        // The group order is 2^252 + 2^124.4, so 252 bits are uniform to within 2^-127.
        let polynomials = Polynomials(std::array::from_fn(|index| {
            stream[32 * index + 31] &= 0x0f;
            Scalar::from_bytes_mod_order(*get_array(&*stream, 32 * index))
        }));
        Self {
            share: polynomials.compute_share(operator),
            record: OpaqueRecord(concatenate(&[&*CLIENT_PUBLIC_KEY, &stream[160..224], &[0; 96]])),
        }
    }
}
