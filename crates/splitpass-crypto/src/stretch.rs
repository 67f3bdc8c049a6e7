//! Argon2id: OPAQUE's key stretching function, and passphrase encryption for key backups.

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::secret::{draw_bytes, redact_debug};
use crate::wire::{concatenate, get_array};
use crate::{CryptoError, OprfOutput, SymmetricKey};

/// Length of the Argon2 parameters and the salt that precede a passphrase ciphertext.
const HEADER_LENGTH: usize = 12 + 16;

/// Argon2id cost parameters.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Argon2Profile {
    /// Memory size `m`, in KiB.
    pub memory_kib: u32,
    /// Number of passes `t`.
    pub iterations: u32,
    /// Number of lanes `p`.
    pub parallelism: u32,
}

/// The Argon2id output for an [`OprfOutput`].
#[derive(Clone)]
pub struct StretchedOutput(Zeroizing<[u8; 64]>);

redact_debug!(StretchedOutput);

/// Runs Argon2id with a zero salt on `oprf_output`. This is the one slow step of a client flow.
pub fn stretch(
    oprf_output: &OprfOutput,
    profile: &Argon2Profile,
) -> Result<StretchedOutput, CryptoError> {
    profile.compute_hash(oprf_output.expose_secret(), &[0; 16]).map(StretchedOutput)
}

/// Encrypts under a passphrase. Returns `m || t || p || salt || nonce || ciphertext || tag`.
pub fn encrypt_with_passphrase(
    passphrase: &[u8],
    profile: &Argon2Profile,
    plaintext: &[u8],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Vec<u8>, CryptoError> {
    let parameters = [profile.memory_kib, profile.iterations, profile.parallelism];
    let parameters = parameters.map(u32::to_le_bytes);
    let header = concatenate(&[parameters.as_flattened(), &*draw_bytes::<16>(rng)]);
    let key = derive_passphrase_key(passphrase, &header)?;
    Ok([&header[..], &key.encrypt(&header, plaintext, rng)].concat())
}

/// Reverses [`encrypt_with_passphrase`].
pub fn decrypt_with_passphrase(
    passphrase: &[u8],
    ciphertext: &[u8],
) -> Result<Zeroizing<Vec<u8>>, CryptoError> {
    let (header, rest) = ciphertext.split_first_chunk().ok_or(CryptoError::DecryptionFailed)?;
    derive_passphrase_key(passphrase, header)?.decrypt(header, rest)
}

impl Argon2Profile {
    /// RFC 9106's second recommended option: 64 MiB, three passes, four lanes.
    pub const DEFAULT: Self = Self { memory_kib: 64 * 1024, iterations: 3, parallelism: 4 };
    /// The smallest legal parameters. They protect nothing: for development and load tests only.
    pub const MINIMAL: Self = Self { memory_kib: 8, iterations: 1, parallelism: 1 };

    /// Checks RFC 9106's minimums, and maximums of 2 GiB, 64 passes and 64 lanes.
    pub fn validate(&self) -> Result<(), CryptoError> {
        let is_valid = (1..=64).contains(&self.iterations)
            && (1..=64).contains(&self.parallelism)
            && (8 * self.parallelism..=2 << 20).contains(&self.memory_kib);
        is_valid.then_some(()).ok_or(CryptoError::InvalidArgon2Profile(*self))
    }

    fn compute_hash<const N: usize>(
        &self,
        password: &[u8],
        salt: &[u8; 16],
    ) -> Result<Zeroizing<[u8; N]>, CryptoError> {
        self.validate()?;
        let mut output = Zeroizing::new([0; N]);
        self.run_argon2id(password, salt, &mut *output)
            .ok_or(CryptoError::InvalidArgon2Profile(*self))?;
        Ok(output)
    }

    #[cfg(not(target_family = "wasm"))]
    fn run_argon2id(&self, password: &[u8], salt: &[u8], output: &mut [u8]) -> Option<()> {
        use argon2::{Algorithm, Argon2, Block, Params, Version};
        let parameters =
            Params::new(self.memory_kib, self.iterations, self.parallelism, None).ok()?;
        let mut memory = Vec::new();
        memory.try_reserve_exact(parameters.block_count()).ok()?;
        memory.resize(parameters.block_count(), Block::new());
        // A `Vec` would be erased twice: its elements, then its capacity.
        let mut memory = Zeroizing::new(memory.into_boxed_slice());
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
            .hash_password_into_with_memory(password, salt, output, &mut *memory)
            .ok()
    }

    #[cfg(target_family = "wasm")]
    fn run_argon2id(&self, password: &[u8], salt: &[u8], output: &mut [u8]) -> Option<()> {
        use argon2_rust::params::{Memory, TagLen};
        use argon2_rust::{Algorithm, Argon2, Params, Version};
        let parameters = Params::builder()
            .memory(Memory::kib(self.memory_kib.into()))
            .passes(self.iterations)
            .lanes(self.parallelism)
            .tag_len(TagLen::bytes(output.len() as u64));
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters.build().ok()?)
            .hash_into(password, salt, output)
            .ok()
    }
}

impl StretchedOutput {
    /// Wraps an Argon2id output that was computed elsewhere, such as in a browser worker.
    pub fn from_bytes(bytes: &[u8; 64]) -> Self {
        Self(Zeroizing::new(*bytes))
    }

    /// Returns the Argon2id output.
    pub fn expose_secret(&self) -> &[u8; 64] {
        &self.0
    }
}

fn derive_passphrase_key(
    passphrase: &[u8],
    header: &[u8; HEADER_LENGTH],
) -> Result<SymmetricKey, CryptoError> {
    let [memory_kib, iterations, parallelism] =
        [0, 4, 8].map(|offset| u32::from_le_bytes(*get_array(header, offset)));
    let profile = Argon2Profile { memory_kib, iterations, parallelism };
    Ok(SymmetricKey::from_bytes(&*profile.compute_hash(passphrase, get_array(header, 12))?))
}
