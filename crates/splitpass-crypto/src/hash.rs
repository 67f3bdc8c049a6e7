//! Domain-separated hashing.

use sha2::{Digest as _, Sha512};

use crate::Digest;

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
