//! Domain-separated hashing.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::Digest;
use crate::backend::Hash;

/// Returns the first 32 bytes of `SHA-512(domain || 0x00 || parts...)`.
///
/// `parts` are concatenated without lengths, so at most one may have a variable length.
pub fn compute_digest(domain: &str, parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha512::new().chain_update(domain).chain_update([0]);
    for part in parts {
        hasher.update(part);
    }
    let mut digest = [0; 32];
    digest.copy_from_slice(&hasher.finalize()[..32]);
    Digest(digest)
}

pub(crate) fn create_hmac(key: &[u8]) -> Hmac<Sha512> {
    Hmac::new_from_slice(key).expect("HMAC accepts keys of every length")
}

/// Returns the HMAC-SHA-512 of the concatenation of `parts`.
pub(crate) fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> Zeroizing<Hash> {
    let mac = parts.iter().fold(create_hmac(key), Mac::chain_update);
    Zeroizing::new(mac.finalize().into_bytes().into())
}
