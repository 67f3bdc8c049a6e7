//! The batches that await the log writer, and the callers that await them.

use std::mem;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{self, BoxFuture, Shared};
use parking_lot::{Condvar, Mutex};
use splitpass_protocol::store::{StoreError, WriteBatch};

use super::format::GroupBuilder;
use super::pacer::CommitSchedule;

/// How long an idle writer leaves a batch that nobody waits for in memory only. A crash before the
/// commit restores a login's attempt.
const UNREQUESTED_COMMIT_DELAY: Duration = Duration::from_millis(2);

/// The size at which a group is committed without a request, and bulk writers wait.
const FULL_GROUP_BYTES: usize = 1 << 20;

/// The size at which writes are refused because the disk does not keep up.
const MAX_GROUP_BYTES: usize = 64 << 20;

/// A group commit that takes longer has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

type Outcome = Result<(), StoreError>;

/// Completes all waiters of one event. A dropped waiter leaves nothing behind.
pub(crate) struct Signal {
    sender: oneshot::Sender<Outcome>,
    receiver: Shared<oneshot::Receiver<Outcome>>,
}

pub(crate) struct LogQueue {
    state: Mutex<State>,
    writer_condition: Condvar,
    written_position: AtomicU64,
    durable_position: AtomicU64,
    pub(crate) schedule: Mutex<CommitSchedule>,
}

struct State {
    group: GroupBuilder,
    group_signal: Signal,
    is_requested: bool,
    /// Whether the writer waits without a timeout, so that a batch must wake it.
    is_writer_idle: bool,
    /// The last position and the signal of the group that the writer holds.
    committing: Option<(u64, Signal)>,
    /// When the writer took the group in `committing`.
    commit_start_time: Instant,
    is_stall_logged: bool,
    /// Set from a failed commit until it has been repeated successfully.
    failure: Option<StoreError>,
    is_closing: bool,
}

impl Signal {
    pub(crate) fn new() -> Self {
        let (sender, receiver) = oneshot::channel();
        Self { sender, receiver: receiver.shared() }
    }

    pub(crate) fn subscribe(&self) -> BoxFuture<'static, Outcome> {
        self.receiver.clone().map(|outcome| outcome.unwrap_or(Err(build_closed_error()))).boxed()
    }

    pub(crate) fn send(self, outcome: Outcome) {
        self.sender.send(outcome).ok();
    }
}

impl State {
    fn check_capacity(&self) -> Outcome {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if self.group.get_payload_bytes() >= MAX_GROUP_BYTES {
            return Err(StoreError::Unavailable(format!(
                "more than {MAX_GROUP_BYTES} bytes await the disk"
            )));
        }
        Ok(())
    }
}

impl LogQueue {
    pub(crate) fn new(position: u64) -> Self {
        Self {
            state: Mutex::new(State {
                group: GroupBuilder::default(),
                group_signal: Signal::new(),
                is_requested: false,
                is_writer_idle: false,
                committing: None,
                commit_start_time: Instant::now(),
                is_stall_logged: false,
                failure: None,
                is_closing: false,
            }),
            writer_condition: Condvar::new(),
            written_position: AtomicU64::new(position),
            durable_position: AtomicU64::new(position),
            schedule: Mutex::new(CommitSchedule {
                next_time: Instant::now(),
                interval: Duration::ZERO,
            }),
        }
    }

    pub(crate) fn get_written_position(&self) -> u64 {
        self.written_position.load(Ordering::Acquire)
    }

    pub(crate) fn get_durable_position(&self) -> u64 {
        self.durable_position.load(Ordering::Acquire)
    }

    /// Fails if a new batch would be refused, or wait behind a commit that has stalled.
    pub(crate) fn check_writable(&self) -> Outcome {
        let mut state = self.state.lock();
        state.check_capacity()?;
        if state.committing.is_some() && state.commit_start_time.elapsed() >= STALL_TIMEOUT {
            let message = format!("a write of the log has stalled for {STALL_TIMEOUT:?}");
            if !mem::replace(&mut state.is_stall_logged, true) {
                tracing::error!("{message}; the node is not ready until the disk answers");
            }
            return Err(StoreError::Unavailable(message));
        }
        Ok(())
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.state.lock().failure.is_some()
    }

    pub(crate) fn has_bulk_capacity(&self) -> bool {
        let state = self.state.lock();
        state.failure.is_none() && state.group.get_payload_bytes() < FULL_GROUP_BYTES
    }

    /// Adds `batch` to the next group and returns its position.
    pub(crate) fn push_batch(&self, batch: &WriteBatch) -> Result<u64, StoreError> {
        let mut state = self.state.lock();
        state.check_capacity()?;
        state.group.push_batch(batch);
        if mem::take(&mut state.is_writer_idle)
            || state.group.get_payload_bytes() >= FULL_GROUP_BYTES
        {
            self.writer_condition.notify_one();
        }
        Ok(self.written_position.fetch_add(1, Ordering::AcqRel) + 1)
    }

    pub(crate) fn wait_until_durable(&self, position: u64) -> BoxFuture<'static, Outcome> {
        if position <= self.get_durable_position() {
            return future::ok(()).boxed();
        }
        let mut state = self.state.lock();
        let written_position = self.get_written_position();
        match (&state.failure, &state.committing) {
            _ if position <= self.get_durable_position() => future::ok(()).boxed(),
            _ if position > written_position => future::err(StoreError::Unavailable(format!(
                "position {position} is after the last written position {written_position}"
            )))
            .boxed(),
            (Some(failure), _) => future::err(failure.clone()).boxed(),
            (_, Some((last_position, signal))) if position <= *last_position => signal.subscribe(),
            _ => {
                state.is_requested = true;
                self.writer_condition.notify_one();
                state.group_signal.subscribe()
            }
        }
    }

    /// Blocks until a group is due and returns it with its last position, or `None` after `close`.
    ///
    /// Batches that arrive within `busy_duration` do not wake the writer before one is requested.
    pub(crate) fn take_group(
        &self,
        buffer: Vec<u8>,
        busy_duration: Duration,
    ) -> Option<(GroupBuilder, u64)> {
        let mut state = self.state.lock();
        let may_wait = |state: &mut State| {
            !state.is_requested
                && !state.is_closing
                && state.group.get_payload_bytes() < FULL_GROUP_BYTES
        };
        if !busy_duration.is_zero() {
            self.writer_condition.wait_while_for(&mut state, may_wait, busy_duration);
        }
        if busy_duration.is_zero() || state.group.is_empty() {
            self.writer_condition.wait_while(&mut state, |state| {
                state.is_writer_idle = state.group.is_empty() && !state.is_closing;
                state.is_writer_idle
            });
            self.writer_condition.wait_while_for(&mut state, may_wait, UNREQUESTED_COMMIT_DELAY);
        }
        if state.group.is_empty() {
            return None;
        }
        let last_position = self.get_written_position();
        let signal = mem::replace(&mut state.group_signal, Signal::new());
        state.committing = Some((last_position, signal));
        (state.commit_start_time, state.is_stall_logged) = (Instant::now(), false);
        state.is_requested = false;
        let group = mem::replace(&mut state.group, GroupBuilder::reuse_buffer(buffer));
        Some((group, last_position))
    }

    /// Announces that the group from `take_group` is durable.
    pub(crate) fn complete_group(&self, last_position: u64) {
        let mut state = self.state.lock();
        self.durable_position.store(last_position, Ordering::Release);
        state.failure = None;
        let committing = state.committing.take();
        drop(state);
        if let Some((_, signal)) = committing {
            signal.send(Ok(()));
        }
    }

    /// Fails all waiters, and refuses writes until `complete_group`.
    pub(crate) fn fail_group(&self, failure: &StoreError) {
        let mut state = self.state.lock();
        state.failure = Some(failure.clone());
        let committing = state.committing.take().map(|(_, signal)| signal);
        let next_signal = mem::replace(&mut state.group_signal, Signal::new());
        drop(state);
        for signal in [committing, Some(next_signal)].into_iter().flatten() {
            signal.send(Err(failure.clone()));
        }
    }

    /// Makes the writer commit what remains and exit.
    pub(crate) fn close(&self) {
        self.state.lock().is_closing = true;
        self.writer_condition.notify_one();
    }
}

pub(crate) fn build_closed_error() -> StoreError {
    StoreError::Unavailable("the store is closed".to_owned())
}
