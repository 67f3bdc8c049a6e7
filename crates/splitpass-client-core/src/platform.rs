//! The time, randomness, tasks and network that a client's driver provides.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rand_core::{TryCryptoRng, TryRng};
use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, StretchedOutput};
use splitpass_protocol::{OperatorIndex, Timestamp};

use super::{Carriers, PlatformFuture, Storage, ThreadSafe};

/// Everything nondeterministic or slow that a [`super::Client`] uses.
pub trait Platform: ThreadSafe + 'static {
    /// Returns the time since an arbitrary start. It never steps.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns the wall clock, which may be wrong.
    fn get_wall_time(&self) -> Timestamp;

    /// Fills `bytes` from a cryptographically secure generator.
    fn fill_random(&self, bytes: &mut [u8]);

    /// Completes after `duration` on the monotonic clock.
    fn sleep(&self, duration: Duration) -> PlatformFuture<()>;

    /// Runs `task` in the background. Every task ends by itself within a bounded time.
    fn spawn(&self, task: PlatformFuture<()>);

    /// Runs [`splitpass_crypto::stretch`] without blocking other tasks for long.
    fn stretch(
        &self,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> PlatformFuture<Result<StretchedOutput, CryptoError>>;

    /// Returns the sockets and connections of one operation.
    fn open_carriers(&self) -> Box<dyn Carriers>;

    /// Completes when an operation that has read its storage may compute, and before its timeout
    /// begins. A busy platform paces operations here, so that those in progress get their replies in time.
    fn wait_for_time_slice(&self) -> PlatformFuture<()> {
        Box::pin(std::future::ready(()))
    }

    /// Returns whether the operation that is being polled may send its write. If not, it waits
    /// forever. A driver that offers cancellation decides here between that and the write.
    fn admit_write(&self) -> bool {
        true
    }

    /// Returns whether the caller will receive the result of the login that is being polled, which
    /// then cannot be cancelled. If not, the login returns no recovery code and starts no refresh.
    fn admit_result(&self) -> bool {
        true
    }

    /// Reports an operator's sealed reply, or with `error` a failed request, after `duration`.
    fn report_reply(&self, _operator: OperatorIndex, _duration: Duration, _error: Option<&str>) {}

    /// Returns the storage for backups of new recovery codes, if the platform has one.
    fn create_storage(&self) -> Option<Arc<dyn Storage>> {
        None
    }
}

/// Adapts [`Platform::fill_random`] to the interface of the cryptography crate.
pub struct PlatformRng<'a>(pub &'a dyn Platform);

impl dyn Platform {
    /// Returns `N` random bytes.
    pub fn generate_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill_random(&mut bytes);
        bytes
    }
}

impl TryRng for PlatformRng<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.0.generate_bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.0.generate_bytes()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill_random(bytes);
        Ok(())
    }
}

impl TryCryptoRng for PlatformRng<'_> {}
