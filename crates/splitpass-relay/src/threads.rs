//! The threads of the workers and of the links. Each wakes at most once per interval, so the events
//! that arrive meanwhile share one context switch: see `journal/relay-cpu.md`.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

/// The least time between two wake-ups of a thread.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(1000);

/// Starts `count` threads that run until the process ends, and returns their runtimes.
pub(crate) fn start_threads(name: &str, count: usize) -> io::Result<Vec<Handle>> {
    thread_local!(static WAKE_TIME: Cell<Instant> = Cell::new(Instant::now()));
    let interval = std::env::var(format!("X_{name}")).map_or(MIN_POLL_INTERVAL, |it| Duration::from_micros(it.parse().unwrap()));
    let start_thread = |index| {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_unpark(|| WAKE_TIME.set(Instant::now()))
            .on_thread_park(move || {
                std::thread::sleep(interval.saturating_sub(WAKE_TIME.get().elapsed()))
            })
            .build()?;
        let handle = runtime.handle().clone();
        let run = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name(format!("{name}-{index}")).spawn(run).map(|_| handle)
    };
    (0..count).map(start_thread).collect()
}
