//! Batched group, signature and hash operations. The protocol code is written once on top of them.
//!
//! Both SIMD back ends compile `simd`, which has the curve formulas, SHA-512 and the assignment of work
//! to lanes. Each adds `instructions.rs` and the field product in `product.rs`. The `unsafe` code is in
//! `instructions.rs` (no instruction has a pointer operand), `simd/vector.rs` and `simd/mod.rs` (entry
//! after feature detection). `field.rs` and `product.rs` prove the limb bounds at compile time. The
//! feature `fuzzing` exports the comparison of the back ends as `compare_backends`.
//!
//! WebAssembly builds have no precomputed tables. They need `-C target-feature=+simd128` for Argon2, and
//! an allocator that erases freed memory, as in `splitpass-wasm`.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod batch;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod differential;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;

use std::cell::Cell;
use std::sync::LazyLock;

pub(crate) use batch::{Base, EncapsulationJob, GroupBatch, Hash, Messages, OpenJob, SealJob};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::{
    ChannelKeys, DecapsulationJob, EncapsulatedKey, SealingKey, Signature, SigningKey, VerifyJob,
    X25519Job, X25519Output,
};

const IFMA_NAME: &str = "avx512-ifma";

static DEFAULT: LazyLock<Backend> = LazyLock::new(|| {
    let is_set =
        |name| std::env::var_os(name).is_some_and(|value| !value.is_empty() && value != "0");
    let mut backends = Backend::list_supported();
    if is_set("SPLITPASS_DISABLE_IFMA") {
        backends.retain(|backend| backend.get_name() != IFMA_NAME);
    }
    backends.pop().filter(|_| !is_set("SPLITPASS_FORCE_PORTABLE")).unwrap_or(Backend::PORTABLE)
});

thread_local! {
    static OVERRIDE: Cell<Option<Backend>> = const { Cell::new(None) };
}

/// An implementation of the batched primitives. All back ends return identical bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Simd),
    #[cfg(target_arch = "x86_64")]
    Ifma(ifma::Simd),
}

/// A verifying key's fixed-base table for each SIMD back end, built on first use.
#[cfg(target_arch = "x86_64")]
#[derive(Default)]
pub(crate) struct KeyTables {
    avx2: std::sync::OnceLock<Box<avx2::FixedBaseTable>>,
    ifma: std::sync::OnceLock<Box<ifma::FixedBaseTable>>,
}

/// Calls the function of that name in the given back end.
macro_rules! dispatch {
    ($backend:expr, $function:ident($($argument:expr),+)) => {
        match $backend.0 {
            Kind::Portable => portable::$function($($argument),+),
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2(avx2) => avx2.$function($($argument),+),
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma(ifma) => ifma.$function($($argument),+),
        }
    };
}

impl Backend {
    /// `curve25519-dalek` and RustCrypto, on every target.
    pub const PORTABLE: Self = Self(Kind::Portable);

    /// Returns the back ends that this processor supports, the fastest last.
    pub fn list_supported() -> Vec<Self> {
        let kinds = [
            Some(Kind::Portable),
            #[cfg(target_arch = "x86_64")]
            avx2::Simd::detect().map(Kind::Avx2),
            #[cfg(target_arch = "x86_64")]
            ifma::Simd::detect().map(Kind::Ifma),
        ];
        kinds.into_iter().flatten().map(Self).collect()
    }

    /// Returns the fastest back end that this processor supports.
    pub fn get_fastest() -> Self {
        Self::list_supported().pop().unwrap_or(Self::PORTABLE)
    }

    /// Returns the back end that the calling thread uses.
    ///
    /// The environment variable `SPLITPASS_FORCE_PORTABLE=1` makes [`Self::PORTABLE`] the default,
    /// and `SPLITPASS_DISABLE_IFMA=1` the back end of a processor without IFMA.
    pub fn get_active() -> Self {
        OVERRIDE.get().unwrap_or_else(|| *DEFAULT)
    }

    /// Returns `"portable"`, `"avx2"` or `"avx512-ifma"`.
    pub fn get_name(self) -> &'static str {
        match self.0 {
            Kind::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2(_) => "avx2",
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma(_) => IFMA_NAME,
        }
    }

    /// Runs `function` with this back end active on the calling thread, for comparisons and tests.
    pub fn run_with<T>(self, function: impl FnOnce() -> T) -> T {
        let previous = OVERRIDE.replace(Some(self));
        let result = function();
        OVERRIDE.set(previous);
        result
    }
}

impl GroupBatch {
    /// Returns each sum's encoding, or `None` if one of its bases is invalid or the identity.
    pub(crate) fn compute(&self) -> Zeroizing<Vec<Option<[u8; 32]>>> {
        Zeroizing::new(dispatch!(Backend::get_active(), compute_sums(self)))
    }
}

impl Messages {
    /// Returns the SHA-512 hash of each message.
    pub(crate) fn compute_hashes(&self) -> Zeroizing<Vec<Hash>> {
        Zeroizing::new(dispatch!(self.choose_backend(), compute_hashes(self)))
    }

    /// Returns the HMAC-SHA-512 of each message under `get_key(message_index)`.
    pub(crate) fn compute_macs<'a>(
        &self,
        get_key: impl Fn(usize) -> &'a Hash,
    ) -> Zeroizing<Vec<Hash>> {
        Zeroizing::new(dispatch!(self.choose_backend(), compute_macs(self, &get_key)))
    }

    /// One message is hashed faster without lanes.
    fn choose_backend(&self) -> Backend {
        if self.len() > 1 { Backend::get_active() } else { Backend::PORTABLE }
    }
}

pub(crate) fn sign_all(jobs: &[(&SigningKey, &[u8])]) -> Vec<Signature> {
    dispatch!(Backend::get_active(), sign_all(jobs))
}

pub(crate) fn verify_all(jobs: &[VerifyJob<'_>]) -> Vec<bool> {
    dispatch!(Backend::get_active(), verify_all(jobs))
}

/// Returns `encapsulated key || ciphertext || tag`, or `None` for a recipient key of small order.
pub(crate) fn seal_all<const N: usize>(
    jobs: &[SealJob<'_>; N],
    mut rng: &mut (impl CryptoRng + ?Sized),
) -> [Option<Vec<u8>>; N] {
    dispatch!(Backend::get_active(), seal_all(jobs, &mut rng))
}

/// Returns each plaintext, or `None` if its job does not authenticate.
pub(crate) fn open_all(key: &SealingKey, jobs: &[OpenJob<'_>]) -> Vec<Option<Zeroizing<Vec<u8>>>> {
    dispatch!(Backend::get_active(), open_all(key, jobs))
}

pub(crate) fn exchange_all(jobs: &[X25519Job]) -> Vec<X25519Output> {
    dispatch!(Backend::get_active(), exchange_all(jobs))
}

pub(crate) fn encapsulate_all(
    jobs: &[EncapsulationJob<'_>],
    mut rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<Option<(EncapsulatedKey, ChannelKeys)>> {
    dispatch!(Backend::get_active(), encapsulate_all(jobs, &mut rng))
}

pub(crate) fn decapsulate_all(jobs: &[DecapsulationJob]) -> Vec<Option<ChannelKeys>> {
    dispatch!(Backend::get_active(), decapsulate_all(jobs))
}
