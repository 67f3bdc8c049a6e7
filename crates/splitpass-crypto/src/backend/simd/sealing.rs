//! HPKE in base mode (RFC 9180), whose X25519 operations run in lanes.
//!
//! The `hpke` crate cannot take an external Diffie-Hellman result, so its key schedule is repeated
//! here. The results equal that crate's byte for byte.

use std::sync::LazyLock;

use chacha20poly1305::ChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use hmac::{Hmac, Mac};
use hpke::Serializable;
use macro_rules_attribute::apply;
use rand_core::CryptoRng;
use sha2::Sha256;
use zeroize::Zeroizing;

use super::x25519::{compute_shared_secrets, exchange_all};
use crate::backend::{EncapsulationJob, OpenJob, SealJob};
use crate::secret::draw_bytes;
use crate::wire::{concatenate, get_array};
use crate::x25519::is_zero;
use crate::{ChannelKeys, DecapsulationJob, EncapsulatedKey, SealingKey, X25519Job, X25519Output};

/// `"HPKE-v1" || suite_id` of the KEM and of the key schedule.
const KEM_PREFIX: &[u8] = b"HPKE-v1KEM\x00\x20";
const SCHEDULE_PREFIX: &[u8] = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x03";

/// HMAC-SHA-256 after both padded keys, which are half of the work for a short message.
struct HmacKey(Hmac<Sha256>);

static EMPTY_SALT: LazyLock<HmacKey> = LazyLock::new(|| HmacKey::new(&[]));
static PSK_ID_HASH: LazyLock<[u8; 32]> =
    LazyLock::new(|| *EMPTY_SALT.extract(SCHEDULE_PREFIX, "psk_id_hash", &[]));

/// The state of HPKE's key schedule from which its keys are expanded.
struct KeySchedule {
    secret: Zeroizing<[u8; 32]>,
    context: [u8; 65],
}

#[apply(enable_features)]
pub(super) fn seal_all<const N: usize>(
    jobs: &[SealJob<'_>; N],
    rng: &mut dyn CryptoRng,
) -> [Option<Vec<u8>>; N] {
    let senders =
        jobs.each_ref().map(|it| EncapsulationJob { recipient: it.recipient, info: it.info });
    let senders = set_up_senders(&senders, rng);
    std::array::from_fn(|index| {
        let (job, (encapsulated_key, schedule)) = (&jobs[index], senders[index].as_ref()?);
        let (key, nonce) = schedule.derive_message_key();
        let cipher = ChaCha20Poly1305::new((&*key).into());
        let payload = Payload { msg: job.plaintext, aad: job.associated_data };
        Some([&encapsulated_key.0[..], &cipher.encrypt(&nonce.into(), payload).ok()?].concat())
    })
}

#[apply(enable_features)]
pub(super) fn open_all(key: &SealingKey, jobs: &[OpenJob<'_>]) -> Vec<Option<Zeroizing<Vec<u8>>>> {
    let schedules = set_up_receivers(jobs.iter().map(|job| (key, job.encapsulated_key, job.info)));
    let plaintexts = jobs.iter().zip(&schedules).map(|(job, schedule)| {
        let (key, nonce) = schedule.as_ref()?.derive_message_key();
        crate::aead::decrypt_rfc8439(&key, &nonce, job.associated_data, job.ciphertext)
    });
    plaintexts.collect()
}

#[apply(enable_features)]
pub(super) fn encapsulate_all(
    jobs: &[EncapsulationJob<'_>],
    rng: &mut dyn CryptoRng,
) -> Vec<Option<(EncapsulatedKey, ChannelKeys)>> {
    let senders = set_up_senders(jobs, rng);
    senders.iter().map(|it| it.as_ref().map(|(key, it)| (*key, it.export_keys()))).collect()
}

#[apply(enable_features)]
pub(super) fn decapsulate_all(jobs: &[DecapsulationJob]) -> Vec<Option<ChannelKeys>> {
    let jobs = jobs.iter().map(|job| (&*job.key, &job.encapsulated_key.0, &job.info[..]));
    set_up_receivers(jobs).iter().map(|it| it.as_ref().map(KeySchedule::export_keys)).collect()
}

/// The RFC's `SetupBaseS` for each job.
#[apply(enable_features)]
fn set_up_senders(
    jobs: &[EncapsulationJob<'_>],
    rng: &mut dyn CryptoRng,
) -> Vec<Option<(EncapsulatedKey, KeySchedule)>> {
    let exchanges = jobs.iter().map(|job| {
        let key = EMPTY_SALT.extract(KEM_PREFIX, "dkp_prk", &*draw_bytes::<32>(rng));
        X25519Job {
            private_key: HmacKey::new(&*key).expand(KEM_PREFIX, "sk", &[], 32),
            peer_key: job.recipient.0,
        }
    });
    let outputs = exchange_all(&exchanges.collect::<Vec<_>>());
    let senders =
        jobs.iter().zip(&outputs).map(|(job, X25519Output { public_key, shared_secret })| {
            let schedule =
                KeySchedule::new(shared_secret, &[*public_key, job.recipient.0], job.info)?;
            Some((EncapsulatedKey(*public_key), schedule))
        });
    senders.collect()
}

/// The RFC's `SetupBaseR` for each private key, encapsulated key and `info`.
#[apply(enable_features)]
fn set_up_receivers<'a>(
    jobs: impl Iterator<Item = (&'a SealingKey, &'a [u8; 32], &'a [u8])> + Clone,
) -> Vec<Option<KeySchedule>> {
    let shared_values = compute_shared_values(
        &jobs.clone().map(|(key, peer_key, _)| (key, peer_key)).collect::<Vec<_>>(),
    );
    let schedules =
        jobs.zip(&*shared_values).map(|((key, encapsulated_key, info), shared_value)| {
            KeySchedule::new(shared_value, &[*encapsulated_key, key.get_public_key().0], info)
        });
    schedules.collect()
}

/// Returns at least one X25519 result per pair of private key and encapsulated key.
#[apply(enable_features)]
fn compute_shared_values(jobs: &[(&SealingKey, &[u8; 32])]) -> Zeroizing<Vec<[u8; 32]>> {
    let get_private_key = |key: &SealingKey| Zeroizing::new(key.private_key.to_bytes().into());
    #[cfg(feature = "aws-lc")]
    if jobs.len() < super::super::MIN_DECAPSULATION_COUNT {
        let values = jobs.iter().map(|(key, peer_key)| {
            let create_key = || crate::x25519::LibraryKey::new(&get_private_key(key));
            *key.library_key.get_or_init(create_key).compute_shared_secret(peer_key)
        });
        return Zeroizing::new(values.collect());
    }
    let exchanges = jobs.iter().map(|(key, peer_key)| X25519Job {
        private_key: get_private_key(key),
        peer_key: **peer_key,
    });
    compute_shared_secrets(&exchanges.collect::<Vec<_>>())
}

impl KeySchedule {
    /// Returns `None` if a public key has small order.
    ///
    /// `public_keys` are the encapsulated key and the recipient's key.
    fn new(shared_value: &[u8; 32], public_keys: &[[u8; 32]; 2], info: &[u8]) -> Option<Self> {
        if is_zero(shared_value) {
            return None;
        }
        let key = HmacKey::new(&*EMPTY_SALT.extract(KEM_PREFIX, "eae_prk", shared_value));
        let shared_secret = key.expand(KEM_PREFIX, "shared_secret", public_keys.as_flattened(), 32);
        let info_hash = EMPTY_SALT.extract(SCHEDULE_PREFIX, "info_hash", info);
        Some(Self {
            secret: HmacKey::new(&*shared_secret).extract(SCHEDULE_PREFIX, "secret", &[]),
            context: concatenate(&[&[0], &*PSK_ID_HASH, &*info_hash]),
        })
    }

    /// Returns the key and the nonce of the first message.
    fn derive_message_key(&self) -> (Zeroizing<[u8; 32]>, [u8; 12]) {
        let secret = HmacKey::new(&*self.secret);
        let key = secret.expand(SCHEDULE_PREFIX, "key", &self.context, 32);
        let nonce = secret.expand(SCHEDULE_PREFIX, "base_nonce", &self.context, 12);
        (key, *get_array(&*nonce, 0))
    }

    fn export_keys(&self) -> ChannelKeys {
        let secret = HmacKey::new(&*self.secret).expand(SCHEDULE_PREFIX, "exp", &self.context, 32);
        let exporter_secret = HmacKey::new(&*secret);
        ChannelKeys::export(|name| exporter_secret.expand(SCHEDULE_PREFIX, "sec", name, 32))
    }
}

impl HmacKey {
    fn new(key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("HMAC accepts keys of every length"))
    }

    /// The RFC's `LabeledExtract`, with this key as the salt.
    fn extract(&self, prefix: &[u8], label: &str, input: &[u8]) -> Zeroizing<[u8; 32]> {
        self.compute_mac(&[prefix, label.as_bytes(), input])
    }

    /// The RFC's `LabeledExpand` for a `length` of at most 32. The result is the first `length` bytes.
    fn expand(&self, prefix: &[u8], label: &str, info: &[u8], length: u16) -> Zeroizing<[u8; 32]> {
        self.compute_mac(&[&length.to_be_bytes(), prefix, label.as_bytes(), info, &[1]])
    }

    fn compute_mac(&self, parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
        let mut mac = self.0.clone();
        parts.iter().for_each(|part| mac.update(part));
        Zeroizing::new(mac.finalize().into_bytes().into())
    }
}
