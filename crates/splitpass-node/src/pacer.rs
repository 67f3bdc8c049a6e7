//! Keeps background work from delaying the logins that share its thread.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use crate::{Environment, Node};

/// The cost of one operation on an in-memory table, which is the unit of all costs.
pub(crate) const TABLE_COST: usize = 1;
/// The cost of reading or writing one row of the store.
pub(crate) const ROW_COST: usize = 16;
/// The cost of verifying three signatures.
pub(crate) const QUORUM_COST: usize = 512;
/// The work between two pauses: about half a millisecond.
const SLICE_COST: usize = 2048;
const PAUSE: Duration = Duration::from_millis(1);
/// The pause between two slices of bulk work while clients' requests wait.
const BACKLOG_PAUSE: Duration = Duration::from_millis(20);
/// The least time between the slices of any two tasks meanwhile, however many pages are in progress.
const BACKLOG_SLICE_INTERVAL: Duration = Duration::from_millis(4);
/// A task that is dropped keeps its turn, so a peer could otherwise postpone all bulk work without limit.
const MAX_BACKLOG_PAUSE: Duration = Duration::from_millis(250);

/// Counts a task's work. It does not read a clock, so that simulations stay deterministic.
pub(crate) struct Pacer<'a> {
    environment: &'a dyn Environment,
    /// The node's flag, if the task is bulk work.
    is_backlogged: Option<&'a AtomicBool>,
    cost: usize,
}

impl<'a> Pacer<'a> {
    pub(crate) fn new(environment: &'a dyn Environment) -> Self {
        Self { environment, is_backlogged: None, cost: 0 }
    }

    /// Returns a pacer that also slows its task down while clients' requests wait.
    pub(crate) fn for_bulk_work(node: &'a Node) -> Self {
        Self { is_backlogged: Some(&node.is_backlogged), ..Self::new(&*node.environment) }
    }

    /// Adds `cost`, and pauses the task if its slice is used up.
    pub(crate) async fn add_cost(&mut self, cost: usize) {
        self.cost += cost;
        if self.cost >= SLICE_COST {
            self.cost = 0;
            let is_backlogged = self.is_backlogged.is_some_and(|flag| flag.load(Relaxed));
            self.environment.sleep(if is_backlogged { BACKLOG_PAUSE } else { PAUSE }).await;
        }
    }
}

impl Node {
    /// Tells the node whether clients' requests have to wait for a worker.
    ///
    /// Meanwhile repairs, rebuilds and scrubs run at a fraction of their speed, and refreshes are refused.
    pub fn set_backlogged(&self, is_backlogged: bool) {
        if self.is_backlogged.load(Relaxed) != is_backlogged {
            self.is_backlogged.store(is_backlogged, Relaxed);
            self.store.set_backlogged(is_backlogged);
        }
    }

    /// Ends a slice of bulk work, which takes up to about 2 ms.
    pub(crate) async fn yield_to_logins(&self) {
        if !self.is_backlogged.load(Relaxed) {
            return yield_to_scheduler().await;
        }
        let now = self.environment.get_monotonic_time();
        let resume_time = {
            let mut last_time = self.last_slice_time.lock();
            *last_time = (*last_time + BACKLOG_SLICE_INTERVAL)
                .clamp(now + BACKLOG_PAUSE, now + MAX_BACKLOG_PAUSE);
            *last_time
        };
        self.environment.sleep(resume_time - now).await;
    }
}

/// Lets the other ready tasks run.
pub async fn yield_to_scheduler() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
