//! The operating system's clocks, randomness and network.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rand::Rng;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_client_core::{Carriers, Platform, PlatformFuture, Storage};
use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, StretchedOutput, stretch};
use splitpass_protocol::Timestamp;
use splitpass_protocol::message::MAX_REPLY_BYTES;
use tokio::time::Instant;

use crate::FileStorage;
use crate::carriers::NativeCarriers;
use crate::datagrams::Datagrams;
use crate::https::{Pool, RequestLimits};
use crate::pacer::Pacer;
use crate::sockets::SocketPool;

/// Argon2id with at most this many KiB times passes takes less time than a thread hand-off.
const MAX_INLINE_STRETCH_COST: u64 = 64;

/// A [`Platform`] on the Tokio runtime of the calling task, with the default [`FileStorage`].
pub struct NativePlatform {
    options: NativeOptions,
    start_time: Instant,
    source_address: Option<IpAddr>,
    max_response_bytes: usize,
    sockets: Arc<SocketPool>,
    pool: Arc<Pool>,
    limits: Arc<RequestLimits>,
    pacer: Arc<Pacer>,
}

/// The options of a [`NativePlatform`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NativeOptions {
    /// Default: [`ConnectionMode::Reused`].
    pub connections: ConnectionMode,
    /// The most HTTP requests in progress to one node or relay, so that a paused one cannot exhaust
    /// the process's descriptors. Further requests to it fail at once. Default: 128.
    pub max_connections_per_operator: usize,
}

/// Whether TCP connections outlive an operation. All operations share at most 16 UDP sockets per
/// address family and runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionMode {
    /// Each operation opens the connections that it needs, with a full TLS handshake.
    Fresh,
    /// Operations share a pool of connections to each node.
    Reused,
}

impl Default for NativeOptions {
    fn default() -> Self {
        Self { connections: ConnectionMode::Reused, max_connections_per_operator: 128 }
    }
}

impl NativePlatform {
    /// Creates a platform without connections.
    pub fn new(options: NativeOptions) -> Self {
        Self {
            options,
            start_time: Instant::now(),
            max_response_bytes: MAX_REPLY_BYTES,
            sockets: Arc::new(SocketPool::new(None)),
            pool: Arc::new(Pool::new(None)),
            source_address: None,
            limits: Arc::new(RequestLimits::new(options.max_connections_per_operator)),
            pacer: Arc::default(),
        }
    }

    /// Makes the platform send from the local `address`, instead of the operating system's choice.
    #[must_use]
    pub fn with_source_address(self, address: IpAddr) -> Self {
        let source_address = Some(address);
        let (pool, sockets) =
            (Arc::new(Pool::new(source_address)), Arc::new(SocketPool::new(source_address)));
        Self { source_address, pool, sockets, ..self }
    }

    /// Fails HTTP requests whose responses are longer. A client needs the default, 7 MiB.
    pub fn with_max_response_bytes(self, max_response_bytes: usize) -> Self {
        Self { max_response_bytes, ..self }
    }
}

impl Platform for NativePlatform {
    fn get_monotonic_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp::from(SystemTime::now())
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        UnwrapErr(SysRng).fill_bytes(bytes);
    }

    fn sleep(&self, duration: Duration) -> PlatformFuture<()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: PlatformFuture<()>) {
        // A login that is dropped spawns its cleanup, and that can happen outside a runtime.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(task);
        }
    }

    fn stretch(
        &self,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> PlatformFuture<Result<StretchedOutput, CryptoError>> {
        let cost = u64::from(profile.memory_kib) * u64::from(profile.iterations);
        let run = move || stretch(&oprf_output, &profile);
        Box::pin(async move {
            if cost <= MAX_INLINE_STRETCH_COST {
                return run();
            }
            match tokio::task::spawn_blocking(run).await {
                Ok(result) => result,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and drops this task next.
                Err(_) => std::future::pending().await,
            }
        })
    }

    fn open_carriers(&self) -> Box<dyn Carriers> {
        let source_address = self.source_address;
        let datagrams = Datagrams::new(Arc::clone(&self.sockets));
        let pool = match self.options.connections {
            ConnectionMode::Fresh => Arc::new(Pool::new(source_address)),
            ConnectionMode::Reused => Arc::clone(&self.pool),
        };
        Box::new(NativeCarriers {
            datagrams: Arc::new(datagrams),
            pool,
            limits: Arc::clone(&self.limits),
            max_response_bytes: self.max_response_bytes,
            body_guard: Arc::default(),
        })
    }

    fn wait_for_time_slice(&self) -> PlatformFuture<()> {
        Box::pin(Arc::clone(&self.pacer).wait_for_admission())
    }

    fn create_storage(&self) -> Option<Arc<dyn Storage>> {
        Some(Arc::new(FileStorage::default()))
    }
}
