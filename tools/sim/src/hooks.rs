//! A [`Platform`] that lets a test or a load generator intercept another one's Argon2 runs and carriers.

use std::sync::Arc;
use std::time::Duration;

use splitpass_client_core::{Carriers, Platform, PlatformFuture};
use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, StretchedOutput};
use splitpass_protocol::Timestamp;

/// The result of [`Platform::stretch`].
pub type StretchFuture = PlatformFuture<Result<StretchedOutput, CryptoError>>;

/// What a [`HookedPlatform`] does differently. The defaults change nothing.
pub trait PlatformHooks: Send + Sync + 'static {
    /// Replaces [`Platform::stretch`] of `inner`. The handshake stays open until it completes.
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        inner.stretch(oprf_output, profile)
    }

    /// Runs just before the client sends a write.
    fn observe_write(&self) {}

    /// Replaces a background task that the client spawns.
    fn wrap_task(&self, task: PlatformFuture<()>) -> PlatformFuture<()> {
        task
    }

    /// Replaces the carriers that the client opens.
    fn wrap_carriers(&self, carriers: Box<dyn Carriers>) -> Box<dyn Carriers> {
        carriers
    }
}

/// Delegates to `inner` through `hooks`.
pub struct HookedPlatform<H> {
    /// The real or simulated platform.
    pub inner: Arc<dyn Platform>,
    /// The differences from it.
    pub hooks: H,
}

impl<H: PlatformHooks> Platform for HookedPlatform<H> {
    fn get_monotonic_time(&self) -> Duration {
        self.inner.get_monotonic_time()
    }

    fn get_wall_time(&self) -> Timestamp {
        self.inner.get_wall_time()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.inner.fill_random(bytes);
    }

    fn sleep(&self, duration: Duration) -> PlatformFuture<()> {
        self.inner.sleep(duration)
    }

    fn spawn(&self, task: PlatformFuture<()>) {
        self.inner.spawn(self.hooks.wrap_task(task));
    }

    fn stretch(&self, oprf_output: OprfOutput, profile: Argon2Profile) -> StretchFuture {
        self.hooks.stretch(&self.inner, oprf_output, profile)
    }

    fn admit_write(&self) -> bool {
        self.hooks.observe_write();
        self.inner.admit_write()
    }

    fn open_carriers(&self) -> Box<dyn Carriers> {
        self.hooks.wrap_carriers(self.inner.open_carriers())
    }
}
