//! Counts the packets of each kind of operation, and times its rounds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use splitpass_client_core::{CarrierError, Carriers, Platform, PlatformFuture};
use splitpass_crypto::{Argon2Profile, OprfOutput};
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks, StretchFuture};

use crate::report::{Kind, Packets, Traffic};

tokio::task_local! {
    /// The operation that is being polled, or that spawned the task that is being polled.
    static OPERATION: Arc<MeteredOperation>;
}

/// The packets of one run.
pub(super) struct Meter {
    counters: Mutex<BTreeMap<Kind, Arc<PacketCounters>>>,
    /// The totals at the last call of [`Self::take_traffic`].
    last_totals: Mutex<Traffic>,
}

#[derive(Default)]
struct PacketCounters {
    sent_datagram_count: AtomicU64,
    received_datagram_count: AtomicU64,
    http_request_count: AtomicU64,
}

struct MeteredOperation {
    counters: Arc<PacketCounters>,
    /// From the start of its first Argon2id run to the end of its last.
    stretch_period: Mutex<Option<(Instant, Instant)>>,
}

struct MeterHooks;

struct MeteredCarriers {
    inner: Box<dyn Carriers>,
    counters: Arc<PacketCounters>,
}

/// Returns a platform whose traffic counts toward the operation that [`Meter::measure`] runs.
pub(super) fn wrap_platform(inner: Arc<dyn Platform>) -> Arc<dyn Platform> {
    Arc::new(HookedPlatform { inner, hooks: MeterHooks })
}

/// Returns the time of the current operation from `start` to Argon2id, and from Argon2id to now.
pub(super) fn measure_rounds(start: Instant) -> Option<[Duration; 2]> {
    let (first_end, second_start) = OPERATION.with(|it| *it.stretch_period.lock())?;
    Some([first_end - start, second_start.elapsed()])
}

impl Meter {
    pub(super) fn new() -> Self {
        let connection_count = splitpass_client::count_connection_attempts();
        let last_totals = Mutex::new(Traffic { connection_count, ..Traffic::default() });
        Self { counters: Mutex::default(), last_totals }
    }

    /// Runs `operation`, and attributes its packets and those of its background tasks to `kind`.
    pub(super) fn measure<F: Future>(
        &self,
        kind: Kind,
        operation: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let counters = Arc::clone(self.counters.lock().entry(kind).or_default());
        let stretch_period = Mutex::default();
        OPERATION.scope(Arc::new(MeteredOperation { counters, stretch_period }), operation)
    }

    pub(super) fn count_packets(&self) -> BTreeMap<Kind, Packets> {
        let read_counters = |counters: &PacketCounters| Packets {
            sent_datagram_count: counters.sent_datagram_count.load(Relaxed),
            received_datagram_count: counters.received_datagram_count.load(Relaxed),
            http_request_count: counters.http_request_count.load(Relaxed),
        };
        self.counters.lock().iter().map(|(kind, it)| (*kind, read_counters(it))).collect()
    }

    /// Returns the traffic since the last call. Its connections are those of the whole process.
    pub(super) fn take_traffic(&self) -> Traffic {
        let totals = Traffic {
            packets: self.count_packets().into_values().sum(),
            connection_count: splitpass_client::count_connection_attempts(),
        };
        totals - std::mem::replace(&mut self.last_totals.lock(), totals)
    }
}

impl PlatformHooks for MeterHooks {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        let (start, output) = (Instant::now(), inner.stretch(oprf_output, profile));
        let Ok(operation) = OPERATION.try_with(Arc::clone) else { return output };
        Box::pin(async move {
            let output = output.await;
            operation.stretch_period.lock().get_or_insert((start, start)).1 = Instant::now();
            output
        })
    }

    fn wrap_task(&self, task: PlatformFuture<()>) -> PlatformFuture<()> {
        match OPERATION.try_with(Arc::clone) {
            Ok(operation) => Box::pin(OPERATION.scope(operation, task)),
            Err(_) => task,
        }
    }

    fn wrap_carriers(&self, inner: Box<dyn Carriers>) -> Box<dyn Carriers> {
        match OPERATION.try_with(|operation| Arc::clone(&operation.counters)) {
            Ok(counters) => Box::new(MeteredCarriers { inner, counters }),
            Err(_) => inner,
        }
    }
}

impl Carriers for MeteredCarriers {
    fn has_datagrams(&self) -> bool {
        self.inner.has_datagrams()
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        self.counters.sent_datagram_count.fetch_add(1, Relaxed);
        self.inner.send_datagram(address, datagram);
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        let (datagram, counters) = (self.inner.receive_datagram(), Arc::clone(&self.counters));
        Box::pin(async move {
            let datagram = datagram.await;
            counters.received_datagram_count.fetch_add(1, Relaxed);
            datagram
        })
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.post_with_protocol(url, body, None)
    }

    fn post_with_protocol(
        &self,
        url: &str,
        body: Vec<u8>,
        protocol: Option<String>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.counters.http_request_count.fetch_add(1, Relaxed);
        self.inner.post_with_protocol(url, body, protocol)
    }

    fn is_receiving(&self) -> bool {
        self.inner.is_receiving()
    }
}
