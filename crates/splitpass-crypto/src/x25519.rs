//! Ephemeral X25519 key exchanges (RFC 7748), such as those of concurrent TLS handshakes.

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::backend;
use crate::secret::redact_debug;

/// The inputs of one key exchange.
#[derive(Clone)]
pub struct X25519Job {
    /// Fresh random bytes, which need not be clamped.
    pub private_key: Zeroizing<[u8; 32]>,
    /// The peer's public key.
    pub peer_key: [u8; 32],
}

/// The result of one [`X25519Job`].
#[derive(Clone)]
pub struct X25519Output {
    /// The public key of the job's private key.
    pub public_key: [u8; 32],
    /// The shared `u` coordinate.
    pub shared_secret: Zeroizing<[u8; 32]>,
}

redact_debug!(X25519Job, X25519Output);

/// Computes each job's public key and shared secret, or `None` if its peer key has small order.
pub fn exchange_x25519_batch(jobs: &[X25519Job]) -> Vec<Option<X25519Output>> {
    let outputs = backend::exchange_all(jobs);
    // Cloned, so that dropping `outputs` erases its buffer.
    outputs.iter().map(|output| (!is_zero(&output.shared_secret)).then(|| output.clone())).collect()
}

pub(crate) fn is_zero(shared_secret: &[u8; 32]) -> bool {
    shared_secret.ct_eq(&[0; 32]).into()
}
