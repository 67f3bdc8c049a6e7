//! The AVX-512 IFMA back end: eight independent operations, one per 64-bit lane.
//!
//! - `vector` wraps the instructions. It and this file contain all the `unsafe` code.
//! - The **kernels** (`field`, `edwards`, `paired`, `ristretto`, `montgomery`, `sha512`) compute.
//!   They do not allocate, and hold data only in vector registers, so that no branch or address can
//!   depend on it. `scripts/check-constant-time` checks that on the generated machine code.
//! - The other modules assign work to lanes, by public counts and indices alone.

mod constants;
mod ed25519;
mod edwards;
mod field;
mod group;
mod hashing;
mod lanes;
mod montgomery;
mod paired;
mod ristretto;
mod schedule;
mod sealing;
mod sha512;
#[cfg(test)]
mod tests;
mod vector;
mod x25519;

pub(crate) use edwards::FixedBaseTable;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use super::{EncapsulationJob, GroupBatch, Hash, Messages, OpenJob, SealJob};
use crate::{
    ChannelKeys, DecapsulationJob, EncapsulatedKey, SealingKey, Signature, SigningKey, VerifyJob,
    X25519Job, X25519Output,
};

/// Proof that the processor supports AVX-512 F, BW, DQ and IFMA.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ifma(());

#[allow(unsafe_code)]
impl Ifma {
    pub(super) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    pub(super) fn compute_sums(self, batch: &GroupBatch) -> Vec<Option<[u8; 32]>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { group::compute_sums(batch) }
    }

    pub(super) fn compute_hashes(self, messages: &Messages) -> Vec<Hash> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { hashing::compute_hashes(messages) }
    }

    pub(super) fn compute_macs<'a>(
        self,
        messages: &Messages,
        get_key: &dyn Fn(usize) -> &'a Hash,
    ) -> Vec<Hash> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { hashing::compute_macs(messages, get_key) }
    }

    pub(super) fn sign_all(self, jobs: &[(&SigningKey, &[u8])]) -> Vec<Signature> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { ed25519::sign_all(jobs) }
    }

    pub(super) fn verify_all(self, jobs: &[VerifyJob<'_>]) -> Vec<bool> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { ed25519::verify_all(jobs) }
    }

    pub(super) fn exchange_all(self, jobs: &[X25519Job]) -> Vec<X25519Output> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { x25519::exchange_all(jobs) }
    }

    pub(super) fn seal_all<const N: usize>(
        self,
        jobs: &[SealJob<'_>; N],
        rng: &mut dyn CryptoRng,
    ) -> [Option<Vec<u8>>; N] {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::seal_all(jobs, rng) }
    }

    pub(super) fn encapsulate_all(
        self,
        jobs: &[EncapsulationJob<'_>],
        rng: &mut dyn CryptoRng,
    ) -> Vec<Option<(EncapsulatedKey, ChannelKeys)>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::encapsulate_all(jobs, rng) }
    }

    pub(super) fn decapsulate_all(self, jobs: &[DecapsulationJob]) -> Vec<Option<ChannelKeys>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::decapsulate_all(jobs) }
    }

    pub(super) fn open_all(
        self,
        key: &SealingKey,
        jobs: &[OpenJob<'_>],
    ) -> Vec<Option<Zeroizing<Vec<u8>>>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::open_all(key, jobs) }
    }
}
