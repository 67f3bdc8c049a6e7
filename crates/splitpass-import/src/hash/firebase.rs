//! Firebase's hash: the project's signer key, encrypted by AES-256-CTR under the password's scrypt.
//!
//! The import uses the hash XOR the signer key, so the table and the provider's servers need no such key.

use std::str::FromStr;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use splitpass_crypto::{Zeroizing, compute_digest};

use super::parse::{decode_base64, parse_number};
use super::{LegacyHash, Parameters};
use crate::RowError;

/// The limits of Firebase itself.
const MAX_ROUNDS: u64 = 8;
const MAX_MEMORY_COST: u64 = 14;
const MIN_SIGNER_KEY_BYTES: usize = 16;

/// The "password hash parameters" of a Firebase project. It parses the text that the console shows.
#[derive(Clone)]
pub struct FirebaseConfig {
    signer_key: Zeroizing<Vec<u8>>,
    salt_separator: Vec<u8>,
    rounds: u32,
    memory_cost: u8,
}

impl FirebaseConfig {
    /// Identifies the signer key, on which each digest depends although no row of the table has it.
    pub(crate) fn compute_key_id(&self) -> u64 {
        let digest = compute_digest("splitpass/1/import-source", &[&self.signer_key]);
        u64::from_le_bytes(std::array::from_fn(|offset| digest.0[offset]))
    }

    pub(super) fn parse_hash(&self, hash: &str, salt: &str) -> Result<LegacyHash, RowError> {
        let mut digest = Zeroizing::new(decode_base64("digest", hash)?);
        if digest.len() != self.signer_key.len() {
            return Err(RowError::MalformedHash("digest"));
        }
        std::iter::zip(&mut *digest, &*self.signer_key).for_each(|(byte, mask)| *byte ^= mask);
        let salt = [decode_base64("salt", salt)?, self.salt_separator.clone()].concat();
        let Self { rounds, memory_cost, .. } = *self;
        let length = digest.len();
        Ok(LegacyHash {
            parameters: Parameters::FirebaseScrypt { memory_cost, rounds, salt, length },
            digest,
        })
    }
}

impl FromStr for FirebaseConfig {
    type Err = String;

    /// Reads `hash_config { base64_signer_key: ..., ... }`, or JSON with the same names.
    fn from_str(text: &str) -> Result<Self, String> {
        let is_separator = |it: char| it.is_whitespace() || "\u{feff}:,\"{}".contains(it);
        let words = text.split(is_separator).filter(|word| !word.is_empty());
        let get_value = |name| words.clone().skip_while(|word| *word != name).nth(1);
        let build_error = |name, rule| format!("`{name}` is missing, or is not {rule}");
        let get_bytes = |name, min_length| {
            (get_value(name).and_then(|value| decode_base64(name, value).ok()))
                .filter(|bytes| bytes.len() >= min_length)
                .ok_or_else(|| build_error(name, format!("base64 of at least {min_length} bytes")))
        };
        let get_number = |name, maximum| {
            (get_value(name).and_then(|value| parse_number(name, value, 1..=maximum).ok()))
                .ok_or_else(|| build_error(name, format!("from 1 to {maximum}")))
        };
        Ok(Self {
            signer_key: get_bytes("base64_signer_key", MIN_SIGNER_KEY_BYTES)?.into(),
            salt_separator: get_bytes("base64_salt_separator", 1)?,
            rounds: get_number("rounds", MAX_ROUNDS)?,
            memory_cost: get_number("mem_cost", MAX_MEMORY_COST)? as u8,
        })
    }
}

impl std::fmt::Debug for FirebaseConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("FirebaseConfig(<redacted>)")
    }
}

pub(super) fn compute_key_stream(
    password: &[u8],
    salt: &[u8],
    memory_cost: u8,
    rounds: u32,
    length: usize,
) -> Result<Zeroizing<Vec<u8>>, Box<dyn std::error::Error>> {
    let mut key = Zeroizing::new([0; 32]);
    scrypt::scrypt(password, salt, &scrypt::Params::new(memory_cost, rounds, 1)?, &mut *key)?;
    let mut stream = Zeroizing::new(vec![0; length]);
    EncryptingKey::ctr(UnboundCipherKey::new(&AES_256, &*key)?)?
        .less_safe_encrypt(&mut stream, EncryptionContext::Iv128([0; 16].into()))?;
    Ok(stream)
}
