//! Ephemeral X25519 key exchanges (RFC 7748), such as those of concurrent TLS handshakes.

#[cfg(feature = "aws-lc")]
use aws_lc_rs::agreement;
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

/// A private key of AWS-LC, whose assembly is the fastest for one exchange.
#[cfg(feature = "aws-lc")]
pub(crate) struct LibraryKey(agreement::PrivateKey);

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

#[cfg(feature = "aws-lc")]
impl LibraryKey {
    pub(crate) fn new(private_key: &[u8; 32]) -> Self {
        let key = agreement::PrivateKey::from_private_key(&agreement::X25519, private_key);
        Self(key.expect("every 32 bytes are an X25519 private key"))
    }

    pub(crate) fn get_public_key(&self) -> [u8; 32] {
        let public_key = self.0.compute_public_key().expect("an X25519 key has a public key");
        *crate::wire::get_array(public_key.as_ref(), 0)
    }

    /// Returns zero if `peer_key` has small order.
    pub(crate) fn compute_shared_secret(&self, peer_key: &[u8; 32]) -> Zeroizing<[u8; 32]> {
        let peer_key = agreement::UnparsedPublicKey::new(&agreement::X25519, peer_key);
        let copy_secret = |secret: &[u8]| Ok(Zeroizing::new(*crate::wire::get_array(secret, 0)));
        agreement::agree(&self.0, peer_key, (), copy_secret).unwrap_or_default()
    }
}
