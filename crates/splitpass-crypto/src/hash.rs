//! Domain-separated hashing.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::Digest;
use crate::backend::{Hash, Messages};
use crate::wire::get_array;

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

/// Equals [`compute_digest`] for each input, which begins with its domain and a zero, but is faster.
pub fn compute_digests(inputs: &[Vec<u8>]) -> Vec<Digest> {
    let messages = Messages::build(inputs, |input, add_message| add_message(&[input]));
    messages.compute_hashes().iter().map(|hash| Digest(*get_array(hash, 0))).collect()
}

pub(crate) fn create_hmac(key: &[u8]) -> Hmac<Sha512> {
    Hmac::new_from_slice(key).expect("HMAC accepts keys of every length")
}

/// Returns the HMAC-SHA-512 of the concatenation of `parts`.
pub(crate) fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> Zeroizing<Hash> {
    let mac = parts.iter().fold(create_hmac(key), Mac::chain_update);
    Zeroizing::new(mac.finalize().into_bytes().into())
}
