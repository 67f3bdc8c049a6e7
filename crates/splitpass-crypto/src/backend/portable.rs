//! The portable back end: library calls only. It is also the oracle for the SIMD back ends.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use super::batch::{Base, EncapsulationJob, GroupBatch, Hash, Messages, OpenJob, SealJob, Term};
use crate::hash::compute_hmac;
use crate::{
    ChannelKeys, DecapsulationJob, EncapsulatedKey, SealingKey, Signature, SigningKey, VerifyJob,
    X25519Job, X25519Output,
};

pub(super) fn compute_sums(batch: &GroupBatch) -> Vec<Option<[u8; 32]>> {
    let bases = Zeroizing::new(batch.bases.iter().map(decode_base).collect::<Vec<_>>());
    // Encoding the double of a point needs no square root, so one inversion serves the batch.
    let halves: Zeroizing<Vec<_>> = Zeroizing::new(
        batch.sums.iter().map(|sum| compute_half(&batch.terms[sum.clone()], &bases)).collect(),
    );
    let encodings =
        Zeroizing::new(RistrettoPoint::double_and_compress_batch(halves.iter().flatten()));
    let mut encodings = encodings.iter();
    halves.iter().map(|half| half.and_then(|_| encodings.next()).map(|bytes| bytes.0)).collect()
}

fn decode_base(base: &Base) -> Option<RistrettoPoint> {
    match base {
        Base::Encoded(bytes) if *bytes == [0; 32] => None,
        Base::Encoded(bytes) => CompressedRistretto(*bytes).decompress(),
        Base::Uniform(bytes) => Some(RistrettoPoint::from_uniform_bytes(bytes)),
    }
}

fn compute_half(terms: &[Term], bases: &[Option<RistrettoPoint>]) -> Option<RistrettoPoint> {
    if let [Term { scalar, base: GroupBatch::GENERATOR }] = terms {
        return Some(RistrettoPoint::mul_base(&Zeroizing::new(scalar.div_by_2())));
    }
    let points: Option<Vec<_>> = terms
        .iter()
        .map(|term| term.base.0.map_or(Some(RISTRETTO_BASEPOINT_POINT), |index| bases[index]))
        .collect();
    let scalars = terms.iter().map(|term| Scalar::div_by_2(&term.scalar));
    Some(RistrettoPoint::multiscalar_mul(scalars, Zeroizing::new(points?).iter()))
}

pub(super) fn compute_hashes(messages: &Messages) -> Vec<Hash> {
    (0..messages.len()).map(|index| Sha512::digest(messages.get(index)).into()).collect()
}

pub(super) fn compute_macs<'a>(
    messages: &Messages,
    get_key: &dyn Fn(usize) -> &'a Hash,
) -> Vec<Hash> {
    (0..messages.len()).map(|index| *compute_hmac(get_key(index), &[messages.get(index)])).collect()
}

pub(super) fn sign_all(jobs: &[(&SigningKey, &[u8])]) -> Vec<Signature> {
    jobs.iter().map(|(key, message)| key.sign_with_library(message)).collect()
}

pub(super) fn verify_all(jobs: &[VerifyJob<'_>]) -> Vec<bool> {
    jobs.iter().map(|job| job.key.verify(job.message, job.signature).is_ok()).collect()
}

pub(super) fn seal_all<const N: usize>(
    jobs: &[SealJob<'_>; N],
    rng: &mut dyn CryptoRng,
) -> [Option<Vec<u8>>; N] {
    jobs.each_ref().map(|job| seal(job, rng))
}

fn seal(job: &SealJob<'_>, mut rng: &mut dyn CryptoRng) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&job.recipient.0).ok()?,
            job.info,
            job.plaintext,
            job.associated_data,
            &mut rng,
        )
        .ok()?;
    Some([&encapsulated_key.to_bytes()[..], &ciphertext].concat())
}

pub(super) fn open_all(key: &SealingKey, jobs: &[OpenJob<'_>]) -> Vec<Option<Zeroizing<Vec<u8>>>> {
    let open_job = |job: &OpenJob<'_>| {
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &key.private_key,
            &Deserializable::from_bytes(job.encapsulated_key).ok()?,
            job.info,
            job.ciphertext,
            job.associated_data,
        );
        plaintext.ok().map(Zeroizing::new)
    };
    jobs.iter().map(open_job).collect()
}

#[cfg(feature = "aws-lc")]
pub(super) fn exchange_all(jobs: &[X25519Job]) -> Vec<X25519Output> {
    let exchange_keys = |job: &X25519Job| {
        let key = crate::x25519::LibraryKey::new(&job.private_key);
        X25519Output {
            public_key: key.get_public_key(),
            shared_secret: key.compute_shared_secret(&job.peer_key),
        }
    };
    jobs.iter().map(exchange_keys).collect()
}

#[cfg(not(feature = "aws-lc"))]
pub(super) fn exchange_all(jobs: &[X25519Job]) -> Vec<X25519Output> {
    use curve25519_dalek::MontgomeryPoint;
    let exchange_keys = |job: &X25519Job| X25519Output {
        public_key: MontgomeryPoint::mul_base_clamped(*job.private_key).0,
        shared_secret: Zeroizing::new(
            MontgomeryPoint(job.peer_key).mul_clamped(*job.private_key).0,
        ),
    };
    jobs.iter().map(exchange_keys).collect()
}

pub(super) fn encapsulate_all(
    jobs: &[EncapsulationJob<'_>],
    mut rng: &mut dyn CryptoRng,
) -> Vec<Option<(EncapsulatedKey, ChannelKeys)>> {
    let encapsulate = |job: &EncapsulationJob<'_>| {
        let (encapsulated_key, context) =
            hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(&job.recipient.0).ok()?,
                job.info,
                &mut rng,
            )
            .ok()?;
        let keys = export_keys(|name, key| context.export(name, key));
        Some((EncapsulatedKey(encapsulated_key.to_bytes().into()), keys))
    };
    jobs.iter().map(encapsulate).collect()
}

pub(super) fn decapsulate_all(jobs: &[DecapsulationJob]) -> Vec<Option<ChannelKeys>> {
    let decapsulate = |job: &DecapsulationJob| {
        let context = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &job.key.private_key,
            &Deserializable::from_bytes(&job.encapsulated_key.0).ok()?,
            &job.info,
        )
        .ok()?;
        Some(export_keys(|name, key| context.export(name, key)))
    };
    jobs.iter().map(decapsulate).collect()
}

fn export_keys(export: impl Fn(&[u8], &mut [u8]) -> Result<(), hpke::HpkeError>) -> ChannelKeys {
    ChannelKeys::export(|name| {
        let mut key = Zeroizing::new([0; 32]);
        export(name, &mut *key).expect("HKDF-SHA256 can export 32 bytes");
        key
    })
}
