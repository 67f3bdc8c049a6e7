//! A [`Platform`] whose Argon2 runs take a chosen time.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, StretchedOutput};
use splitpass_protocol::client::{Channel, Platform, PlatformFuture};
use splitpass_protocol::cluster::{Cluster, NodeAddress};
use splitpass_protocol::{OperatorIndex, Timestamp};

pub(super) struct SlowPlatform {
    inner: Arc<dyn Platform>,
    stretch_delay: Duration,
    first_stretch_time: Arc<OnceLock<Duration>>,
}

impl SlowPlatform {
    pub(super) fn new(inner: Arc<dyn Platform>, stretch_delay: Duration) -> Self {
        Self { inner, stretch_delay, first_stretch_time: Arc::default() }
    }

    /// Returns the monotonic time at which the first delay ended.
    pub(super) fn get_first_stretch_time(&self) -> Option<Duration> {
        self.first_stretch_time.get().copied()
    }
}

impl Platform for SlowPlatform {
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
        self.inner.spawn(task);
    }

    fn stretch(
        &self,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> PlatformFuture<Result<StretchedOutput, CryptoError>> {
        let (inner, first_stretch_time) =
            (Arc::clone(&self.inner), Arc::clone(&self.first_stretch_time));
        let delay = inner.sleep(self.stretch_delay);
        Box::pin(async move {
            delay.await;
            first_stretch_time.get_or_init(|| inner.get_monotonic_time());
            inner.stretch(oprf_output, profile).await
        })
    }

    fn open_channel(
        &self,
        cluster: &Arc<Cluster>,
        operator: OperatorIndex,
        node: &NodeAddress,
        operation_id: u32,
    ) -> Box<dyn Channel> {
        self.inner.open_channel(cluster, operator, node, operation_id)
    }
}
