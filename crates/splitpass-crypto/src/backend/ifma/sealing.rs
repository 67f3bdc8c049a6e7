//! HPKE base-mode encryption and decryption (RFC 9180) whose X25519 operations run in lanes.
//!
//! The `hpke` crate cannot take an external Diffie-Hellman result, so its key schedule is repeated
//! here. The results equal that crate's byte for byte.

use chacha20poly1305::ChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use hmac::{Hmac, Mac};
use hpke::Serializable;
use rand_core::CryptoRng;
use sha2::Sha256;
use zeroize::Zeroizing;

use super::x25519::{compute_shared_secrets, exchange_all};
use crate::backend::{OpenJob, SealJob};
use crate::secret::draw_bytes;
use crate::wire::{concatenate, get_array};
use crate::x25519::is_zero;
use crate::{SealingKey, X25519Job, X25519Output};

/// `"HPKE-v1" || suite_id` of the KEM and of the key schedule.
const KEM_PREFIX: &[u8] = b"HPKE-v1KEM\x00\x20";
const SCHEDULE_PREFIX: &[u8] = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x03";

#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn seal_all<const N: usize>(
    jobs: &[SealJob<'_>; N],
    rng: &mut dyn CryptoRng,
) -> [Option<Vec<u8>>; N] {
    let outputs = exchange_all(&jobs.each_ref().map(|job| {
        let key = extract(KEM_PREFIX, &[], "dkp_prk", &*draw_bytes::<32>(rng));
        X25519Job {
            private_key: expand(KEM_PREFIX, &key, "sk", &[], 32),
            peer_key: job.recipient.0,
        }
    }));
    std::array::from_fn(|index| {
        let (job, X25519Output { public_key, shared_secret }) = (&jobs[index], &outputs[index]);
        let (cipher, nonce) =
            derive_cipher(shared_secret, &[*public_key, job.recipient.0], job.info)?;
        let payload = Payload { msg: job.plaintext, aad: job.associated_data };
        Some([&public_key[..], &cipher.encrypt(&nonce.into(), payload).ok()?].concat())
    })
}

#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn open_all(key: &SealingKey, jobs: &[OpenJob<'_>]) -> Vec<Option<Zeroizing<Vec<u8>>>> {
    let private_key = Zeroizing::new(<[u8; 32]>::from(key.private_key.to_bytes()));
    let exchanges = jobs
        .iter()
        .map(|job| X25519Job { private_key: private_key.clone(), peer_key: *job.encapsulated_key });
    let shared_values = compute_shared_secrets(&exchanges.collect::<Vec<_>>());
    let plaintexts = jobs.iter().zip(&*shared_values).map(|(job, shared_value)| {
        let public_keys = [*job.encapsulated_key, key.get_public_key().0];
        let (cipher, nonce) = derive_cipher(shared_value, &public_keys, job.info)?;
        let payload = Payload { msg: job.ciphertext, aad: job.associated_data };
        cipher.decrypt(&nonce.into(), payload).ok().map(Zeroizing::new)
    });
    plaintexts.collect()
}

/// Returns the cipher and its nonce, or `None` if a public key has small order.
///
/// `public_keys` are the encapsulated key and the recipient's key.
fn derive_cipher(
    shared_value: &[u8; 32],
    public_keys: &[[u8; 32]; 2],
    info: &[u8],
) -> Option<(ChaCha20Poly1305, [u8; 12])> {
    if is_zero(shared_value) {
        return None;
    }
    let key = extract(KEM_PREFIX, &[], "eae_prk", shared_value);
    let shared_secret = expand(KEM_PREFIX, &key, "shared_secret", public_keys.as_flattened(), 32);

    let psk_id_hash = extract(SCHEDULE_PREFIX, &[], "psk_id_hash", &[]);
    let info_hash = extract(SCHEDULE_PREFIX, &[], "info_hash", info);
    let context: [u8; 65] = concatenate(&[&[0], &*psk_id_hash, &*info_hash]);
    let secret = extract(SCHEDULE_PREFIX, &*shared_secret, "secret", &[]);
    let key = expand(SCHEDULE_PREFIX, &secret, "key", &context, 32);
    let nonce = expand(SCHEDULE_PREFIX, &secret, "base_nonce", &context, 12);
    Some((ChaCha20Poly1305::new((&*key).into()), *get_array(&*nonce, 0)))
}

/// The RFC's `LabeledExtract`.
fn extract(prefix: &[u8], salt: &[u8], label: &str, input: &[u8]) -> Zeroizing<[u8; 32]> {
    compute_hmac(salt, &[prefix, label.as_bytes(), input])
}

/// The RFC's `LabeledExpand` for a `length` of at most 32. The result is the first `length` bytes.
fn expand(
    prefix: &[u8],
    key: &[u8; 32],
    label: &str,
    info: &[u8],
    length: u16,
) -> Zeroizing<[u8; 32]> {
    compute_hmac(key, &[&length.to_be_bytes(), prefix, label.as_bytes(), info, &[1]])
}

fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts keys of every length");
    Zeroizing::new(parts.iter().fold(mac, Mac::chain_update).finalize().into_bytes().into())
}
