//! Legacy password hashes: their parameters, which the table keeps, and their digests.

mod firebase;
mod parse;
#[cfg(test)]
mod tests;

use std::num::NonZeroU32;

use aws_lc_rs::{digest, pbkdf2};
use base64::Engine as _;
use serde::{Deserialize, Serialize};
use splitpass_crypto::Zeroizing;

pub use self::firebase::FirebaseConfig;
use crate::Error;

/// The characters of a bcrypt hash that encode its digest.
const BCRYPT_DIGEST_LENGTH: usize = 31;
/// The bytes of a password that bcrypt reads.
const BCRYPT_KEY_LENGTH: usize = 72;

/// What an import must be told about its hashes.
#[derive(Clone, Debug, Default)]
pub struct HashOptions {
    /// Digest lengths in bytes to accept besides the usual ones. A hash does not state its length,
    /// so a column that was too narrow gives a valid hash of another password.
    pub digest_lengths: Vec<usize>,
    /// The parameters of a Firebase project.
    pub firebase: Option<FirebaseConfig>,
}

/// One parsed hash.
pub(crate) struct LegacyHash {
    pub parameters: Parameters,
    /// For bcrypt, the canonical text of the digest. For Firebase, the key stream. Otherwise its bytes.
    pub digest: Zeroizing<Vec<u8>>,
}

/// All of a hash but its digest. The table holds it as JSON, which `sdk/src/node/legacy-hash.ts` reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "algorithm", rename_all = "snake_case")]
pub(crate) enum Parameters {
    Bcrypt {
        cost: u32,
        /// The canonical text of the salt.
        salt: String,
        /// Whether the input is the password's SHA-256 in hexadecimal, as in Django.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_prehashed: bool,
    },
    Argon2 {
        variant: String,
        version: u32,
        memory_kib: u32,
        iterations: u32,
        parallelism: u32,
        #[serde(with = "hex")]
        salt: Vec<u8>,
        length: usize,
    },
    Pbkdf2 {
        function: HashFunction,
        iterations: NonZeroU32,
        #[serde(with = "hex")]
        salt: Vec<u8>,
        length: usize,
    },
    FirebaseScrypt {
        /// The base-2 logarithm of scrypt's N.
        memory_cost: u8,
        /// scrypt's r.
        rounds: u32,
        /// The user's salt, followed by the project's separator.
        #[serde(with = "hex")]
        salt: Vec<u8>,
        length: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum HashFunction {
    Sha1,
    Sha256,
    Sha512,
}

impl LegacyHash {
    /// Returns the valid hash that a narrow column can make of this one: see `input.rs`.
    pub fn truncate_digest(&self) -> Option<Self> {
        let parameters = self.parameters.truncate_length()?;
        Some(Self { parameters, digest: self.digest[..self.digest.len() / 2].to_vec().into() })
    }
}

impl Parameters {
    /// Returns the parameters of [`LegacyHash::truncate_digest`].
    pub fn truncate_length(&self) -> Option<Self> {
        let mut parameters = self.clone();
        let Self::Argon2 { length: length @ 64, .. } = &mut parameters else { return None };
        *length /= 2;
        Some(parameters)
    }

    /// Returns each digest that the old system may have computed for `password`.
    ///
    /// Some libraries' `$2a$` takes the length of the terminated password modulo 256, and repeats
    /// that many bytes. Nothing in a hash shows which library made it.
    pub fn compute_digests(&self, password: &[u8]) -> Result<Vec<Zeroizing<Vec<u8>>>, Error> {
        let mut digests = vec![self.compute_digest(password)?];
        let wrapped_length = (password.len() + 1) % 256;
        if matches!(self, Self::Bcrypt { is_prehashed: false, .. })
            && password.len() >= 255
            && wrapped_length < BCRYPT_KEY_LENGTH
        {
            let key = password[..wrapped_length.max(1)].iter().cycle().take(BCRYPT_KEY_LENGTH);
            digests.push(self.compute_digest(&Zeroizing::new(Vec::from_iter(key.copied())))?);
        }
        Ok(digests)
    }

    /// Returns [`LegacyHash::digest`] for `password`. It blocks for as long as the hash's cost says.
    fn compute_digest(&self, password: &[u8]) -> Result<Zeroizing<Vec<u8>>, Error> {
        self.run_hash_function(password).map_err(|error| Error::Hash(error.to_string()))
    }

    fn run_hash_function(
        &self,
        password: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, Box<dyn std::error::Error>> {
        match self {
            Self::Bcrypt { cost, salt, is_prehashed } => {
                let prehash =
                    Zeroizing::new(hex::encode(digest::digest(&digest::SHA256, password)));
                let input = if *is_prehashed { prehash.as_bytes() } else { password };
                let salt = parse::BCRYPT_BASE64.decode(salt)?.as_slice().try_into()?;
                // Like the library that made the hash, this ignores all bytes after the 72nd.
                let text = Zeroizing::new(bcrypt::hash_with_salt(input, *cost, salt)?.to_string());
                Ok(Zeroizing::new(text[text.len() - BCRYPT_DIGEST_LENGTH..].into()))
            }
            Self::Argon2 {
                variant,
                version,
                memory_kib,
                iterations,
                parallelism,
                salt,
                length,
            } => {
                let parameters = argon2::Params::new(*memory_kib, *iterations, *parallelism, None)?;
                let mut output = Zeroizing::new(vec![0; *length]);
                argon2::Argon2::new(variant.parse()?, (*version).try_into()?, parameters)
                    .hash_password_into(password, salt, &mut output)?;
                Ok(output)
            }
            Self::Pbkdf2 { function, iterations, salt, length } => {
                let algorithm = match function {
                    HashFunction::Sha1 => pbkdf2::PBKDF2_HMAC_SHA1,
                    HashFunction::Sha256 => pbkdf2::PBKDF2_HMAC_SHA256,
                    HashFunction::Sha512 => pbkdf2::PBKDF2_HMAC_SHA512,
                };
                let mut output = Zeroizing::new(vec![0; *length]);
                pbkdf2::derive(algorithm, *iterations, salt, password, &mut output);
                Ok(output)
            }
            Self::FirebaseScrypt { memory_cost, rounds, salt, length } => {
                firebase::compute_key_stream(password, salt, *memory_cost, *rounds, *length)
            }
        }
    }
}
