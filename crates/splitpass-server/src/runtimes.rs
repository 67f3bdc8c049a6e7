//! The threads of a node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::shutdown::clean_up_within;

const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// One single-threaded runtime per worker, and one shared runtime for everything else.
///
/// Workers serve clients and short peer requests. Rebuilds, repair and administration run on the
/// background runtime, where a long computation or a cold read delays no login.
pub struct Runtimes {
    workers: Vec<Worker>,
    /// For everything but the hot path.
    pub background: Runtime,
}

/// Spawns tasks on [`Runtimes`].
#[derive(Clone)]
pub struct Executors {
    /// One runtime per worker thread.
    pub workers: Arc<[Handle]>,
    pub(crate) background: Handle,
    next_worker_index: Arc<AtomicUsize>,
}

struct Worker {
    handle: Handle,
    stop_sender: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

/// Leaves a third of the cores to the receiver, the log and the kernel's network stack. All workers
/// depend on those, and more workers only compete with them. See `journal/wake-ups.md`.
pub(crate) fn count_default_workers() -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    core_count - core_count / 3
}

impl Runtimes {
    /// Starts the threads.
    pub fn start(worker_count: usize) -> io::Result<Self> {
        // With two threads, one computation cannot delay the heartbeats.
        let background = Builder::new_multi_thread()
            .worker_threads(worker_count.clamp(2, 16))
            .thread_name("background")
            .enable_all()
            .build()?;
        let workers = (0..worker_count).map(Worker::start).collect::<io::Result<_>>()?;
        Ok(Self { workers, background })
    }

    /// Returns handles to all runtimes.
    pub fn get_executors(&self) -> Executors {
        Executors {
            workers: self.workers.iter().map(|worker| worker.handle.clone()).collect(),
            background: self.background.handle().clone(),
            next_worker_index: Arc::default(),
        }
    }

    /// Drops every task, but returns after 2 s even if threads still run. A backup in progress is
    /// abandoned.
    pub fn stop(self) {
        clean_up_within(STOP_TIMEOUT, || {
            for worker in self.workers {
                drop(worker.stop_sender);
                let _ = worker.thread.join();
            }
            drop(self.background);
        });
    }
}

impl Executors {
    /// Uses the calling thread's runtime for every task.
    pub(crate) fn from_current_runtime() -> Self {
        let handle = Handle::current();
        Self {
            workers: Arc::new([handle.clone()]),
            background: handle,
            next_worker_index: Arc::default(),
        }
    }

    /// Returns the upper half of the workers, because admission fills the lowest first.
    pub(crate) fn get_peer_workers(&self) -> &[Handle] {
        &self.workers[self.workers.len() / 2..]
    }

    /// Returns [`Self::get_peer_workers`] in rotation.
    pub(crate) fn select_peer_worker(&self) -> &Handle {
        let workers = self.get_peer_workers();
        &workers[self.next_worker_index.fetch_add(1, Ordering::Relaxed) % workers.len()]
    }
}

impl Worker {
    fn start(index: usize) -> io::Result<Self> {
        // The log thread wakes tasks through the global queue. By default a busy worker serves that
        // queue once in 31 polls, so durable replies would wait behind new connections, unmeasured.
        let mut builder = Builder::new_current_thread();
        builder.global_queue_interval(1).enable_all();
        let runtime = builder.build()?;
        let handle = runtime.handle().clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread =
            std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
                let _ = runtime.block_on(stop_receiver);
                runtime.shutdown_background();
            })?;
        Ok(Self { handle, stop_sender, thread })
    }
}
