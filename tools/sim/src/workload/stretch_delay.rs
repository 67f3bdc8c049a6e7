//! Argon2 runs that take a chosen time.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use splitpass_client_core::Platform;
use splitpass_crypto::{Argon2Profile, OprfOutput};

use crate::hooks::{PlatformHooks, StretchFuture};

#[derive(Default)]
pub(super) struct StretchDelay {
    pub(super) duration: Duration,
    /// The monotonic time at which the first delay ended.
    pub(super) first_end_time: Arc<OnceLock<Duration>>,
    /// The number of runs that have started.
    pub(super) run_count: AtomicUsize,
}

impl PlatformHooks for StretchDelay {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        let (inner, first_end_time) = (Arc::clone(inner), Arc::clone(&self.first_end_time));
        self.run_count.fetch_add(1, Ordering::Relaxed);
        let delay = inner.sleep(self.duration);
        Box::pin(async move {
            delay.await;
            first_end_time.get_or_init(|| inner.get_monotonic_time());
            inner.stretch(oprf_output, profile).await
        })
    }
}
