//! The code that both SIMD back ends share: one independent operation per 64-bit lane.
//!
//! A function's target features cannot be generic, so `avx2` and `ifma` each compile this module.
//! They supply `instructions`, `product`, and the attribute macro `enable_features`.
//!
//! - `vector` is the lane type. It, `instructions` and this file contain all the `unsafe` code.
//! - The **kernels** (`field`, `edwards`, `paired`, `ristretto`, `montgomery`, `sha512`) compute.
//!   They do not allocate, and hold data only in vector registers, so that no branch or address can
//!   depend on it. `scripts/check-constant-time` checks that on the generated machine code.
//! - The other modules assign work to lanes, by public counts and indices alone.

mod constants;
mod ed25519;
mod edwards;
pub(super) mod field;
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
pub(super) mod vector;
mod x25519;

pub(crate) use edwards::FixedBaseTable;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use super::{MIN_EXCHANGE_COUNT, MIN_SIGNATURE_COUNT, get_table_cell, instructions, product};
use crate::backend::{EncapsulationJob, GroupBatch, Hash, Messages, OpenJob, SealJob};
use crate::{
    ChannelKeys, DecapsulationJob, EncapsulatedKey, SealingKey, Signature, SigningKey, VerifyJob,
    X25519Job, X25519Output,
};

/// Proof that the processor supports the back end's target features.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Simd(());

#[allow(unsafe_code)]
impl Simd {
    pub(crate) fn detect() -> Option<Self> {
        super::detect_features().then_some(Self(()))
    }

    pub(crate) fn compute_sums(self, batch: &GroupBatch) -> Vec<Option<[u8; 32]>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { group::compute_sums(batch) }
    }

    pub(crate) fn compute_hashes(self, messages: &Messages) -> Vec<Hash> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { hashing::compute_hashes(messages) }
    }

    pub(crate) fn compute_macs<'a>(
        self,
        messages: &Messages,
        get_key: &dyn Fn(usize) -> &'a Hash,
    ) -> Vec<Hash> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { hashing::compute_macs(messages, get_key) }
    }

    pub(crate) fn sign_all(self, jobs: &[(&SigningKey, &[u8])]) -> Vec<Signature> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { ed25519::sign_all(jobs) }
    }

    pub(crate) fn verify_all(self, jobs: &[VerifyJob<'_>]) -> Vec<bool> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { ed25519::verify_all(jobs) }
    }

    pub(crate) fn exchange_all(self, jobs: &[X25519Job]) -> Vec<X25519Output> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { x25519::exchange_all(jobs) }
    }

    pub(crate) fn seal_all<const N: usize>(
        self,
        jobs: &[SealJob<'_>; N],
        rng: &mut dyn CryptoRng,
    ) -> [Option<Vec<u8>>; N] {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::seal_all(jobs, rng) }
    }

    pub(crate) fn encapsulate_all(
        self,
        jobs: &[EncapsulationJob<'_>],
        rng: &mut dyn CryptoRng,
    ) -> Vec<Option<(EncapsulatedKey, ChannelKeys)>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::encapsulate_all(jobs, rng) }
    }

    pub(crate) fn decapsulate_all(self, jobs: &[DecapsulationJob]) -> Vec<Option<ChannelKeys>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::decapsulate_all(jobs) }
    }

    pub(crate) fn open_all(
        self,
        key: &SealingKey,
        jobs: &[OpenJob<'_>],
    ) -> Vec<Option<Zeroizing<Vec<u8>>>> {
        // SAFETY: the callee's only requirement is its target features, which `self` proves.
        unsafe { sealing::open_all(key, jobs) }
    }
}
