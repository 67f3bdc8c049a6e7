//! HPKE (RFC 9180) in base mode: DHKEM(X25519, HKDF-SHA256), HKDF-SHA256, ChaCha20-Poly1305.

use curve25519_dalek::MontgomeryPoint;
use hpke::kem::X25519HkdfSha256;
use hpke::{Kem, Serializable};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::backend::{OpenJob, SealJob, open_all, seal_all};
use crate::memoization::memoize;
use crate::secret::{draw_bytes, redact_debug};
use crate::wire::get_array;
use crate::{CryptoError, OPERATOR_COUNT, PublicSealingKey, SealedShare, Share};

/// The HPKE `info` of sealed shares.
const SHARE_INFO: &[u8] = b"splitpass-v1 share";
/// The HPKE `info` of all other messages, so that [`SealingKey::open`] never opens a share.
const MESSAGE_INFO: &[u8] = b"splitpass-v1 message";

/// An HPKE private key.
#[derive(Clone)]
pub struct SealingKey {
    seed: Zeroizing<[u8; 32]>,
    pub(crate) private_key: <X25519HkdfSha256 as Kem>::PrivateKey,
    public_key: PublicSealingKey,
    /// Computed when a SIMD back end first gets a batch that is too small for its lanes.
    #[cfg(all(feature = "aws-lc", target_arch = "x86_64"))]
    pub(crate) library_key: std::sync::Arc<std::sync::OnceLock<crate::x25519::LibraryKey>>,
}

redact_debug!(SealingKey);

/// Checks that `key` has large order. [`seal`] and [`seal_shares`] fail for every other key.
pub fn validate_sealing_key(key: &PublicSealingKey) -> Result<(), CryptoError> {
    // The cofactors of the curve and of its twist both divide 8.
    let multiply = || MontgomeryPoint(key.0).mul_bits_be([true, false, false, false].into_iter());
    let multiple = memoize("validate_sealing_key", || key, multiply);
    (multiple.0 != [0; 32]).then_some(()).ok_or(CryptoError::InvalidPublicSealingKey)
}

/// Encrypts `plaintext` to `recipient`. Returns `encapsulated key || ciphertext || tag`.
pub fn seal(
    recipient: &PublicSealingKey,
    associated_data: &[u8],
    plaintext: &[u8],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Vec<u8>, CryptoError> {
    let job = SealJob { recipient, info: MESSAGE_INFO, associated_data, plaintext };
    let [sealed] = seal_all(&[job], rng);
    sealed.ok_or(CryptoError::InvalidPublicSealingKey)
}

/// Seals each operator's share to its key, with its own associated data. Arrays are in index order.
pub fn seal_shares(
    shares: &[Share; OPERATOR_COUNT],
    recipients: &[PublicSealingKey; OPERATOR_COUNT],
    associated_data: &[impl AsRef<[u8]>; OPERATOR_COUNT],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<[SealedShare; OPERATOR_COUNT], CryptoError> {
    let plaintexts = shares.each_ref().map(Share::to_bytes);
    let jobs: [_; OPERATOR_COUNT] = std::array::from_fn(|offset| SealJob {
        recipient: &recipients[offset],
        info: SHARE_INFO,
        associated_data: associated_data[offset].as_ref(),
        plaintext: &*plaintexts[offset],
    });
    let mut sealed_shares = [SealedShare([0; _]); OPERATOR_COUNT];
    for (sealed_share, sealed) in sealed_shares.iter_mut().zip(seal_all(&jobs, rng)) {
        sealed_share.0 = *get_array(&sealed.ok_or(CryptoError::InvalidPublicSealingKey)?, 0);
    }
    Ok(sealed_shares)
}

impl SealingKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&draw_bytes(rng))
    }

    /// Applies RFC 9180's `DeriveKeyPair` to `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let (private_key, public_key) = X25519HkdfSha256::derive_keypair(seed);
        let public_key = PublicSealingKey(public_key.to_bytes().into());
        Self {
            seed: Zeroizing::new(*seed),
            private_key,
            public_key,
            #[cfg(all(feature = "aws-lc", target_arch = "x86_64"))]
            library_key: Default::default(),
        }
    }

    /// Returns the seed from which [`Self::from_seed`] recreates the key.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicSealingKey {
        self.public_key
    }

    /// Reverses [`seal`].
    pub fn open(
        &self,
        associated_data: &[u8],
        sealed: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, CryptoError> {
        let (encapsulated_key, ciphertext) =
            sealed.split_first_chunk().ok_or(CryptoError::DecryptionFailed)?;
        let job = OpenJob { info: MESSAGE_INFO, associated_data, encapsulated_key, ciphertext };
        open_all(self, &[job]).remove(0).ok_or(CryptoError::DecryptionFailed)
    }

    /// Opens this operator's element of the output of [`seal_shares`].
    pub fn open_share(
        &self,
        associated_data: &[u8],
        sealed_share: &SealedShare,
    ) -> Result<Share, CryptoError> {
        self.open_shares(&[(associated_data, sealed_share)]).remove(0)
    }

    /// Equals [`Self::open_share`] for each pair of associated data and share, but is faster.
    pub fn open_shares(
        &self,
        sealed_shares: &[(impl AsRef<[u8]>, &SealedShare)],
    ) -> Vec<Result<Share, CryptoError>> {
        let jobs = sealed_shares.iter().map(|(associated_data, sealed_share)| OpenJob {
            info: SHARE_INFO,
            associated_data: associated_data.as_ref(),
            encapsulated_key: get_array(&sealed_share.0, 0),
            ciphertext: &sealed_share.0[32..],
        });
        let shares = open_all(self, &jobs.collect::<Vec<_>>()).into_iter().map(|plaintext| {
            Share::from_bytes(get_array(&plaintext.ok_or(CryptoError::DecryptionFailed)?, 0))
        });
        shares.collect()
    }
}
