//! The threads that accept and serve connections.
//!
//! Each has its own runtime and wakes at most once per interval, so the events that arrive meanwhile
//! share a context switch and warm caches. See `journal/login-cpu.md`.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    static WAKE_TIME: Cell<Instant> = Cell::new(Instant::now());
    /// Each further reference is a [`PacingExemption`].
    static EXEMPTIONS: Arc<()> = Arc::new(());
}

/// While it exists, the thread that created it wakes for every event.
pub struct PacingExemption(#[allow(dead_code, reason = "it is only held")] Arc<()>);

impl PacingExemption {
    pub fn acquire() -> Self {
        Self(EXEMPTIONS.with(Arc::clone))
    }
}

/// Starts a thread that runs until the process ends, and returns its runtime.
///
/// The thread sets `has_idled` whenever it runs out of tasks, and when its sleep ends.
pub fn start_paced_thread(name: String, has_idled: Arc<AtomicBool>) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        // Results of queries and of the relay's links arrive through that queue.
        .global_queue_interval(2)
        .on_thread_unpark(|| WAKE_TIME.set(Instant::now()))
        .on_thread_park(move || {
            has_idled.store(true, Relaxed);
            if EXEMPTIONS.with(Arc::strong_count) == 1 {
                std::thread::sleep(MIN_WAKE_INTERVAL.saturating_sub(WAKE_TIME.get().elapsed()));
                has_idled.store(true, Relaxed);
            }
        })
        .build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name).spawn(run).map(|_| handle)
}
