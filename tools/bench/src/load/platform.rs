//! The native client's platform, with a choice of what happens between a handshake's two rounds.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use splitpass_client::{ConnectionMode, NativeOptions, NativePlatform};
use splitpass_client_core::{Carrier, Platform, PlatformFuture};
use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, stretch};
use splitpass_sim::hooks::{PlatformHooks, StretchFuture};

use super::{Connections, Transport};

/// The error with which [`Stretching::Abandoned`] ends a login.
pub(super) const ABANDONMENT: CryptoError = CryptoError::InvalidArgon2Profile(Argon2Profile {
    memory_kib: 0,
    iterations: 0,
    parallelism: 0,
});

/// What a client does where it runs Argon2id.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stretching {
    /// It runs the credential's profile, and waits for the workload's hold time.
    Held,
    /// It runs the credential's profile, and also the default one, whose output it discards.
    DefaultProfile,
    /// It stops, and never sends the second round.
    Abandoned,
}

/// Applies a [`Stretching`].
pub(super) struct StretchHooks {
    pub(super) stretching: Stretching,
    pub(super) hold_time: Duration,
}

/// Returns the client library's platform.
pub(crate) fn create_platform(
    connections: Connections,
    max_connections_per_operator: usize,
) -> Arc<dyn Platform> {
    Arc::new(create_native_platform(connections, max_connections_per_operator))
}

/// As [`create_platform`], but it sends from the address 127.1.0.0 plus `index`.
pub(super) fn create_loopback_platform(
    connections: Connections,
    max_connections_per_operator: usize,
    index: u16,
) -> Arc<dyn Platform> {
    let [high, low] = index.to_be_bytes();
    let platform = create_native_platform(connections, max_connections_per_operator);
    Arc::new(platform.with_source_address([127, 1, high, low].into()))
}

fn create_native_platform(
    connections: Connections,
    max_connections_per_operator: usize,
) -> NativePlatform {
    let connections = match connections {
        Connections::Fresh => ConnectionMode::Fresh,
        Connections::Reused => ConnectionMode::Reused,
    };
    NativePlatform::new(NativeOptions { connections, max_connections_per_operator })
}

impl From<Transport> for Carrier {
    fn from(transport: Transport) -> Self {
        match transport {
            Transport::Datagram => Self::Datagram,
            Transport::Relay => Self::Relay,
            Transport::Https => Self::Https,
        }
    }
}

/// Runs on one thread of the lowest priority. By default Argon2id's lanes would take four cores from
/// the other clients, which stand for separate devices.
async fn run_default_profile(oprf_output: OprfOutput) {
    static POOL: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(1);
        // Other systems apply the value to the whole process.
        #[cfg(target_os = "linux")]
        let builder = builder.start_handler(|_| _ = rustix::process::nice(19));
        builder.build().expect("a thread can be created")
    });
    let (sender, end) = tokio::sync::oneshot::channel();
    POOL.spawn(move || drop(sender.send(stretch(&oprf_output, &Argon2Profile::DEFAULT))));
    drop(end.await);
}

impl PlatformHooks for StretchHooks {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        let delay: PlatformFuture<()> = match self.stretching {
            Stretching::Held if self.hold_time.is_zero() => {
                return inner.stretch(oprf_output, profile);
            }
            Stretching::Held => inner.sleep(self.hold_time),
            Stretching::DefaultProfile => Box::pin(run_default_profile(oprf_output.clone())),
            Stretching::Abandoned => return Box::pin(std::future::ready(Err(ABANDONMENT))),
        };
        let output = inner.stretch(oprf_output, profile);
        Box::pin(async move {
            delay.await;
            output.await
        })
    }
}
