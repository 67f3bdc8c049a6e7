//! Limits the processor time that one operator's requests take, over all its connections.

use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// How long an operator may exceed its share.
const BURST_DURATION: Duration = Duration::from_millis(500);

/// A share of half of some threads' time (the generic cell rate algorithm).
pub(super) struct ProcessorBudget {
    thread_count: u32,
    /// When the share will have covered all the time that was used.
    settlement_time: Mutex<Instant>,
    /// Orders the waiting tasks, so that only the first has a timer.
    queue: tokio::sync::Mutex<()>,
}

impl ProcessorBudget {
    pub(super) fn new(thread_count: usize) -> Self {
        Self {
            thread_count: thread_count as u32,
            settlement_time: Mutex::new(Instant::now()),
            queue: Default::default(),
        }
    }

    /// Completes when the operator is within its share.
    pub(super) async fn wait_for_capacity(&self) {
        if self.compute_delay().is_some() {
            let _guard = self.queue.lock().await;
            while let Some(delay) = self.compute_delay() {
                tokio::time::sleep(delay).await;
            }
        }
    }

    /// Awaits `future`, and charges its processor time. A starved thread's waiting does not count.
    pub(super) async fn charge_future<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| {
            let start_time = read_thread_time();
            let result = future.as_mut().poll(context);
            let cost = read_thread_time().saturating_sub(start_time) * 2 / self.thread_count;
            let mut settlement_time = self.settlement_time.lock();
            *settlement_time = Instant::now().max(*settlement_time) + cost;
            result
        })
        .await
    }

    fn compute_delay(&self) -> Option<Duration> {
        self.settlement_time.lock().checked_duration_since(Instant::now() + BURST_DURATION)
    }
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
