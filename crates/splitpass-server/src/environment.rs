//! The real clock, randomness, tasks and network behind a node.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use rand::Rng;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use rustix::time::{ClockId, clock_gettime};
use splitpass_node::{AuditError, Environment, NetworkError, PeerRequestClass, TableScale};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{OperatorIndex, Timestamp};

use crate::PeerClient;
use crate::audit_log::AuditLog;
use crate::padding::PaddingTimer;

/// Exceeds the time to read a record from a solid-state disk. See `journal/fake-credential-timing.md`.
const PADDED_DURATION: Duration = Duration::from_millis(1);

/// Timers and tasks belong to the runtime of the calling thread, so a request stays on its worker.
pub(crate) struct SystemEnvironment {
    start_time: Instant,
    padding_timer: PaddingTimer,
    worker_count: usize,
    table_scale: TableScale,
    peers: PeerClient,
    audit_log: Arc<AuditLog>,
}

impl SystemEnvironment {
    pub(crate) fn new(
        worker_count: usize,
        table_scale: TableScale,
        peers: PeerClient,
        audit_log: Arc<AuditLog>,
    ) -> std::io::Result<Self> {
        let start_time = Instant::now();
        Ok(Self {
            start_time,
            padding_timer: PaddingTimer::start(start_time)?,
            worker_count,
            table_scale,
            peers,
            audit_log,
        })
    }
}

impl Environment for SystemEnvironment {
    fn get_monotonic_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        UnwrapErr(SysRng).fill_bytes(bytes);
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn pad_duration(&self, start_time: Duration) -> BoxFuture<'static, ()> {
        self.padding_timer.sleep_until(start_time + PADDED_DURATION).boxed()
    }

    fn get_worker_count(&self) -> usize {
        self.worker_count
    }

    fn get_cpu_time(&self) -> Option<Duration> {
        clock_gettime(ClockId::ProcessCPUTime).try_into().ok()
    }

    fn get_table_scale(&self) -> TableScale {
        self.table_scale
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn call_peer(
        &self,
        operator: OperatorIndex,
        node: &NodeAddress,
        class: PeerRequestClass,
        request: Vec<u8>,
    ) -> BoxFuture<'static, Result<Vec<u8>, NetworkError>> {
        self.peers.call(operator, node, class, request)
    }

    fn write_audit_event(
        &self,
        emit_event: &dyn Fn(),
    ) -> BoxFuture<'static, Result<(), AuditError>> {
        self.audit_log.write_event(emit_event).boxed()
    }

    fn has_audit_log(&self) -> bool {
        true
    }
}
