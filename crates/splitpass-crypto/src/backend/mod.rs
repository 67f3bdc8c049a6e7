//! Batched group, signature and hash operations. The protocol code is written once on top of them.

mod batch;
mod portable;

use std::cell::Cell;

pub(crate) use batch::{Base, GroupBatch, Hash, Messages};
use zeroize::Zeroizing;

use crate::{Signature, SigningKey, VerifyJob};

thread_local! {
    static OVERRIDE: Cell<Option<Backend>> = const { Cell::new(None) };
}

/// An implementation of the batched primitives. All back ends return identical bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Portable,
}

impl Backend {
    /// `curve25519-dalek` and RustCrypto, on every target.
    pub const PORTABLE: Self = Self(Kind::Portable);

    /// Returns the back ends that this processor supports, the fastest last.
    pub fn list_supported() -> Vec<Self> {
        vec![Self::PORTABLE]
    }

    /// Returns the back end that the calling thread uses.
    pub fn get_active() -> Self {
        OVERRIDE.get().unwrap_or(Self::PORTABLE)
    }

    /// Returns `"portable"` or `"avx512-ifma"`.
    pub fn get_name(self) -> &'static str {
        match self.0 {
            Kind::Portable => "portable",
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
        Zeroizing::new(portable::compute_sums(self))
    }
}

impl Messages {
    /// Returns the SHA-512 hash of each message.
    pub(crate) fn compute_hashes(&self) -> Zeroizing<Vec<Hash>> {
        Zeroizing::new(portable::compute_hashes(self))
    }

    /// Returns the HMAC-SHA-512 of each message under `get_key(message_index)`.
    pub(crate) fn compute_macs<'a>(
        &self,
        get_key: impl Fn(usize) -> &'a Hash,
    ) -> Zeroizing<Vec<Hash>> {
        Zeroizing::new(portable::compute_macs(self, &get_key))
    }
}

pub(crate) fn sign_all(jobs: &[(&SigningKey, &[u8])]) -> Vec<Signature> {
    portable::sign_all(jobs)
}

pub(crate) fn verify_all(jobs: &[VerifyJob<'_>]) -> Vec<bool> {
    portable::verify_all(jobs)
}
