//! Begins new operations only as fast as the runtime completes the work of those in progress.
//!
//! Otherwise a backlog of operations shares the CPU, and each one's replies wait in the run queue until
//! its timers add hedged requests, retries and connections. `journal/starved-clients.md` has the measurements.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;

/// An operation begins after this long, whatever the backlog.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(30);

/// Admits one operation per worker thread and pass through that thread's run queue, oldest first.
///
/// In the steady state a pass then holds one operation's work, whatever that costs, so no rate is configured.
#[derive(Default)]
pub(crate) struct Pacer {
    /// A runtime has an entry while it has an [`AdmissionTask`].
    queues: Mutex<HashMap<runtime::Id, Queue>>,
}

#[derive(Default)]
struct Queue {
    task_count: usize,
    waiters: VecDeque<oneshot::Sender<()>>,
}

/// The waiters do not pass a permit among themselves, because a caller may stop polling one.
struct AdmissionTask {
    pacer: Arc<Pacer>,
    runtime: runtime::Id,
}

impl Pacer {
    /// Returns when the caller may begin an operation: at once, unless each worker has begun one in this pass.
    pub async fn wait_for_admission(self: Arc<Self>) {
        let handle = Handle::current();
        let receiver = {
            let mut queues = self.queues.lock();
            let queue = queues.entry(handle.id()).or_default();
            if queue.task_count < handle.metrics().num_workers() {
                queue.task_count += 1;
                None
            } else {
                let (sender, receiver) = oneshot::channel();
                queue.waiters.push_back(sender);
                Some(receiver)
            }
        };
        match receiver {
            Some(receiver) => drop(tokio::time::timeout(MAX_QUEUEING_DELAY, receiver).await),
            None => drop(handle.spawn(AdmissionTask { pacer: self, runtime: handle.id() }.run())),
        }
    }
}

impl AdmissionTask {
    async fn run(self) {
        loop {
            // Tokio runs the tasks that are ready, and polls its sockets, before it resumes this one.
            tokio::task::yield_now().await;
            let mut queues = self.pacer.queues.lock();
            let waiters = &mut queues.entry(self.runtime).or_default().waiters;
            if !std::iter::from_fn(|| waiters.pop_front()).any(|it| it.send(()).is_ok()) {
                return;
            }
        }
    }
}

impl Drop for AdmissionTask {
    /// The last task admits the waiters that have arrived since its last pass.
    fn drop(&mut self) {
        if let Entry::Occupied(mut queue) = self.pacer.queues.lock().entry(self.runtime) {
            queue.get_mut().task_count -= 1;
            if queue.get().task_count == 0 {
                queue.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::join_all;
    use futures::poll;
    use splitpass_client_core::Platform;
    use tokio::time::Instant;

    use super::*;
    use crate::{NativeOptions, NativePlatform};

    #[tokio::test]
    async fn backlog_begins_in_order_and_only_as_fast_as_operations_end() {
        const PASS_COUNT: usize = 10;
        let platform = NativePlatform::new(NativeOptions::default());
        let counts = Arc::new([AtomicUsize::new(0), AtomicUsize::new(0)]);
        let tasks = (0..1000).map(|index| {
            let (admission, counts) = (platform.wait_for_time_slice(), Arc::clone(&counts));
            tokio::spawn(async move {
                let [begun_count, ended_count] = &*counts;
                admission.await;
                assert_eq!(begun_count.fetch_add(1, Relaxed), index);
                let running_count = index - ended_count.load(Relaxed);
                for _ in 0..PASS_COUNT {
                    tokio::task::yield_now().await;
                }
                ended_count.fetch_add(1, Relaxed);
                running_count
            })
        });
        let max_count = join_all(tasks).await.into_iter().map(Result::unwrap).max().unwrap();
        assert!(max_count <= 2 * PASS_COUNT, "{max_count} operations ran at once");
    }

    #[tokio::test(start_paused = true)]
    async fn waiter_that_is_dropped_or_no_longer_polled_delays_no_other() {
        let (pacer, start_time) = (Arc::new(Pacer::default()), Instant::now());
        let [mut first, mut dropped, mut unpolled, last] =
            [(); 4].map(|()| Box::pin(Arc::clone(&pacer).wait_for_admission()));
        assert!(poll!(&mut first).is_ready());
        assert!(poll!(&mut dropped).is_pending() && poll!(&mut unpolled).is_pending());
        drop(dropped);
        last.await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(pacer.queues.lock().is_empty());
    }
}
