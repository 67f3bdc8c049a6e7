//! The time, randomness, tasks and network that a node's driver provides.

use std::time::Duration;

use futures::future::{BoxFuture, Either, FutureExt, RemoteHandle, ready, select};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{OperatorIndex, Timestamp};

use super::TableScale;

/// The largest encoded request or response between nodes.
pub const MAX_PEER_MESSAGE_BYTES: usize = 8 << 20;

/// See [`Environment::get_min_slice_record_count`].
pub const MIN_SLICE_RECORD_COUNT: u64 = 448;

/// Everything nondeterministic that a node uses, apart from its [`splitpass_protocol::store::Store`].
pub trait Environment: Send + Sync + 'static {
    /// Returns the time since an arbitrary start. It never steps, and may stop during a suspension.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns the wall clock, which may step in either direction.
    fn get_wall_time(&self) -> Timestamp;

    /// Fills `bytes` from a cryptographically secure generator.
    fn fill_random(&self, bytes: &mut [u8]);

    /// Completes after `duration` on the monotonic clock.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Completes a fixed time after the monotonic `start_time`, to hide how long the work since then
    /// took. A driver in which work takes time overrides this.
    fn pad_duration(&self, _start_time: Duration) -> BoxFuture<'static, ()> {
        Box::pin(ready(()))
    }

    /// Returns how many threads serve clients.
    fn get_worker_count(&self) -> usize {
        1
    }

    /// Returns the CPU time that the process has used. Without it, refreshes keep their lowest rate.
    fn get_cpu_time(&self) -> Option<Duration> {
        None
    }

    /// Returns how much of their full capacities the tables in memory may have.
    fn get_table_scale(&self) -> TableScale {
        TableScale::default()
    }

    /// A slice of a download has from this to twice as many records, or is one bucket. A smaller partition
    /// is only compared. A simulation lowers it, so that its few accounts are downloaded.
    fn get_min_slice_record_count(&self) -> u64 {
        MIN_SLICE_RECORD_COUNT
    }

    /// Runs `task` in the background until it completes or the node stops.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Sends `request` to `node` of `operator` over a mutually authenticated channel and returns the
    /// result of its [`super::Node::handle_peer_request`]. The future may never complete.
    fn call_peer(
        &self,
        operator: OperatorIndex,
        node: &NodeAddress,
        class: PeerRequestClass,
        request: Vec<u8>,
    ) -> BoxFuture<'static, Result<Vec<u8>, NetworkError>>;

    /// Calls `emit_event`, which emits a `tracing` event with the target `audit`, and completes when
    /// that line is durable. After an error the caller must not carry out the action that it records.
    /// A driver that has an audit log overrides this.
    fn write_audit_event(
        &self,
        emit_event: &dyn Fn(),
    ) -> BoxFuture<'static, Result<(), AuditError>> {
        emit_event();
        Box::pin(ready(Ok(())))
    }

    /// Returns whether the driver has an audit log, and so calls [`crate::Node::settle_audit_backlog`].
    fn has_audit_log(&self) -> bool {
        false
    }
}

/// The two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The time since an arbitrary start.
    pub monotonic_time: Duration,
    /// The time on which the operators agree.
    pub wall_time: Timestamp,
}

/// A request was not answered. It may still have been processed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct NetworkError(pub String);

/// A line of the audit log is not durable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot write the audit log: {0}")]
pub struct AuditError(pub String);

/// How a transport should schedule a [`crate::PeerRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRequestClass {
    /// A client's start request, which is abandoned when the client disconnects.
    ForwardedStart,
    /// A short request that a login, a write or a heartbeat waits for.
    Interactive,
    /// A background transfer, which may be large.
    Bulk,
    /// As `Bulk`, for one of many pages of records, which the other requests must not wait behind.
    Download,
}

/// The cause names a path, which clients must not learn.
impl From<AuditError> for Refusal {
    fn from(_: AuditError) -> Self {
        Self::NotReady("cannot write the audit log".to_owned())
    }
}

impl dyn Environment {
    /// Returns `N` random bytes.
    pub fn generate_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill_random(&mut bytes);
        bytes
    }

    /// Runs `future` on a task of its own, so that several use several cores. Dropping the result
    /// cancels it.
    pub(crate) fn run_in_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, handle) = future.remote_handle();
        self.spawn(Box::pin(task));
        handle
    }

    /// Returns the output of `future`, or drops it and returns `None` after `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        match select(std::pin::pin!(future), self.sleep(timeout)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }
}
