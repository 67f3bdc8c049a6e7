//! Single-use codes for a user who has lost the other factors.

use aws_lc_rs::digest;
use itertools::Itertools as _;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq as _;

use crate::secrets::encode_base64url;

const CODE_COUNT: usize = 10;
/// It omits the characters that look alike: 0, 1, I and O.
const ALPHABET: &[u8; 32] = b"23456789ABCDEFGHJKLMNPQRSTUVWXYZ";

#[derive(Deserialize, Serialize)]
pub(super) struct BackupCodes {
    /// The SHA-512 of each unused code in base64url. Keycloak stores the same hash.
    pub hashes: Vec<String>,
}

impl BackupCodes {
    /// Also returns the codes, of 60 bits each, as the user sees them.
    pub fn generate() -> (Self, Vec<String>) {
        let generate_group = || -> String {
            let bytes = rand::random::<[u8; 4]>().into_iter();
            bytes.map(|byte| char::from(ALPHABET[usize::from(byte) % ALPHABET.len()])).collect()
        };
        let codes: Vec<_> =
            (0..CODE_COUNT).map(|_| (0..3).map(|_| generate_group()).join("-")).collect();
        let hashes = codes.iter().map(|code| hash_code(&normalize_code(code))).collect();
        (Self { hashes }, codes)
    }

    /// Returns whether the normalized `code` was unused.
    pub fn use_code(&mut self, code: &str) -> bool {
        let (hash, old_count) = (hash_code(code), self.hashes.len());
        self.hashes.retain(|other| other.as_bytes().ct_ne(hash.as_bytes()).into());
        self.hashes.len() < old_count
    }
}

/// Drops separators, and converts the full-width characters of East Asian keyboards.
pub(super) fn normalize_code(text: &str) -> String {
    let characters = unicode_normalization::UnicodeNormalization::nfkc(text);
    characters.filter(|it| it.is_alphanumeric()).map(|it| it.to_ascii_uppercase()).collect()
}

fn hash_code(code: &str) -> String {
    encode_base64url(digest::digest(&digest::SHA512, code.as_bytes()))
}
