//! The threads of the links. Apart from the workers, they never wait behind TLS handshakes, and a
//! worker that stalls delays only its own connections.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

/// The links take about a sixth of a relay's CPU time.
const WORKERS_PER_THREAD: usize = 4;
/// The least time between two wake-ups of a thread. The replies that arrive meanwhile share one, and
/// one of each worker.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(1000);

/// Starts threads that run until the process ends, and returns their runtimes.
pub(super) fn start_threads(worker_count: usize) -> io::Result<Vec<Handle>> {
    thread_local!(static WAKE_TIME: Cell<Instant> = Cell::new(Instant::now()));
    let start_thread = |index| {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_unpark(|| WAKE_TIME.set(Instant::now()))
            .on_thread_park(|| {
                std::thread::sleep(MIN_POLL_INTERVAL.saturating_sub(WAKE_TIME.get().elapsed()))
            })
            .build()?;
        let handle = runtime.handle().clone();
        let run = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name(format!("link-{index}")).spawn(run).map(|_| handle)
    };
    (0..worker_count.div_ceil(WORKERS_PER_THREAD)).map(start_thread).collect()
}
