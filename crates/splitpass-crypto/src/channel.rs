//! The keys of a sealed channel: one HPKE (RFC 9180) key exchange, and one export per direction.
//!
//! The suite is that of [`crate::seal`]. As in RFC 9458, the receiver replies under an exported key.

use std::sync::Arc;

use rand_core::CryptoRng;

use crate::backend::{EncapsulationJob, decapsulate_all, encapsulate_all};
use crate::{EncapsulatedKey, PublicSealingKey, SealingKey, SymmetricKey};

/// The HPKE exporter contexts of [`ChannelKeys::request_key`] and [`ChannelKeys::reply_key`].
const EXPORTER_CONTEXTS: [&[u8]; 2] = [b"request", b"reply"];

/// The keys that both ends of a channel derive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelKeys {
    /// Encrypts what the sender of the encapsulated key sends.
    pub request_key: SymmetricKey,
    /// Encrypts what the holder of the private key sends.
    pub reply_key: SymmetricKey,
}

/// The receiver's inputs to one key exchange.
#[derive(Clone, Debug)]
pub struct DecapsulationJob {
    /// The receiver's key.
    pub key: Arc<SealingKey>,
    /// The HPKE `info`. Any other value than the sender's gives unrelated keys.
    pub info: Vec<u8>,
    /// From [`encapsulate_batch`].
    pub encapsulated_key: EncapsulatedKey,
}

/// Opens a channel for each pair of recipient and HPKE `info`. A key of small order gives `None`.
pub fn encapsulate_batch(
    recipients: &[(PublicSealingKey, Vec<u8>)],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<Option<(EncapsulatedKey, ChannelKeys)>> {
    let jobs = recipients.iter().map(|(recipient, info)| EncapsulationJob { recipient, info });
    encapsulate_all(&jobs.collect::<Vec<_>>(), rng)
}

/// Returns each job's keys, or `None` if its encapsulated key has small order.
pub fn decapsulate_batch(jobs: &[DecapsulationJob]) -> Vec<Option<ChannelKeys>> {
    decapsulate_all(jobs)
}

impl ChannelKeys {
    /// `export` returns the 32-byte HPKE export of its argument.
    pub(crate) fn export(export: impl Fn(&[u8]) -> zeroize::Zeroizing<[u8; 32]>) -> Self {
        let [request_key, reply_key] =
            EXPORTER_CONTEXTS.map(|context| SymmetricKey::from_bytes(&export(context)));
        Self { request_key, reply_key }
    }
}
