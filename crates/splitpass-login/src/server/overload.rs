//! Refuses new logins while the CPU or the database cannot keep up, so that those in progress finish.
//!
//! `journal/login-overload.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize};
use std::time::{Duration, Instant};

use tokio::runtime::Handle;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A login waits in the scheduler's queues about 20 times.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(15);
/// For each worker. At full load, these are the requests of about a fifth of a second.
const MAX_PENDING_COUNT: usize = 512;
/// Beyond this multiple, every request is refused, which bounds the memory.
const HARD_LIMIT_FACTOR: usize = 16;
/// The level after a calm period. A shorter burst than its 10 probes refuses nothing.
const MIN_LEVEL: i32 = -20;
/// From 0 to 100 the level is the percentage of refused lookups, and above that also of pages.
const MAX_LEVEL: i32 = 200;

/// The order in which requests are refused.
#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    /// The first request after a password was typed, with which a login's work begins.
    Lookup,
    /// The page of a login. It is cheap, and refusing it lowers the load only after the typing.
    Page,
    InProgress,
}

pub struct OverloadControl {
    level: AtomicI32,
    pending_count: AtomicUsize,
    max_pending_count: usize,
}

/// A request whose body has arrived, and whose response is not ready.
pub struct PendingRequest(Arc<OverloadControl>);

impl OverloadControl {
    /// Starts a thread that probes `workers` in turn, until the result is dropped. Each of them
    /// sets `has_idled` when it runs out of tasks.
    pub fn start(workers: Vec<Handle>, has_idled: Arc<AtomicBool>) -> std::io::Result<Arc<Self>> {
        let control = Arc::new(Self::new(workers.len()));
        let weak_control = Arc::downgrade(&control);
        std::thread::Builder::new().name("overload".to_owned()).spawn(move || {
            let mut start_time = Instant::now();
            for worker in workers.iter().cycle() {
                std::thread::sleep(PROBE_INTERVAL.saturating_sub(start_time.elapsed()));
                let Some(control) = weak_control.upgrade() else { return };
                let (sender, receiver) = std::sync::mpsc::channel();
                start_time = Instant::now();
                // The task passes through the worker's queue for other threads, and then through its own.
                worker.spawn(async move {
                    tokio::task::yield_now().await;
                    sender.send(())
                });
                let _ = receiver.recv();
                // If a worker has run out of tasks, another process has caused the delay.
                let has_parked = has_idled.swap(false, Relaxed);
                control.record_probe(if has_parked {
                    Duration::ZERO
                } else {
                    start_time.elapsed()
                });
            }
        })?;
        Ok(control)
    }

    pub fn admits(&self, priority: Priority) -> bool {
        let level = self.level.load(Relaxed);
        let refused_percentage = match priority {
            Priority::Lookup => level,
            Priority::Page => level - 100,
            Priority::InProgress => 0,
        };
        (refused_percentage <= 0 || rand::random_range(0..100) >= refused_percentage)
            && self.get_pending_count() < HARD_LIMIT_FACTOR * self.max_pending_count
    }

    /// Becomes true before any request is refused.
    pub fn is_near_limit(&self) -> bool {
        self.level.load(Relaxed) > MIN_LEVEL / 2
    }

    pub fn track_request(self: &Arc<Self>) -> PendingRequest {
        self.pending_count.fetch_add(1, Relaxed);
        PendingRequest(Arc::clone(self))
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending_count.load(Relaxed)
    }

    fn new(worker_count: usize) -> Self {
        Self {
            level: AtomicI32::new(MIN_LEVEL),
            pending_count: AtomicUsize::new(0),
            max_pending_count: worker_count * MAX_PENDING_COUNT,
        }
    }

    fn record_probe(&self, delay: Duration) {
        // One pause of the process is no overload, however long it is.
        let step = match delay.div_duration_f32(MAX_SCHEDULING_DELAY) {
            ratio if ratio > 1.0 => (2.0 * ratio).min(10.0) as i32,
            _ if self.get_pending_count() > self.max_pending_count => 2,
            _ => -1,
        };
        self.level.store((self.level.load(Relaxed) + step).clamp(MIN_LEVEL, MAX_LEVEL), Relaxed);
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        self.0.pending_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether all, and whether any, of many requests of each priority are admitted.
    fn list_admissions(control: &OverloadControl) -> [(bool, bool); 3] {
        [Priority::Lookup, Priority::Page, Priority::InProgress].map(|priority| {
            let admitted_count = (0..1000).filter(|_| control.admits(priority)).count();
            (admitted_count == 1000, admitted_count > 0)
        })
    }

    const ALL: (bool, bool) = (true, true);
    const SOME: (bool, bool) = (false, true);
    const NONE: (bool, bool) = (false, false);

    #[test]
    fn refuses_lookups_first_and_recovers() {
        let control = OverloadControl::new(1);
        let record_probes = |count, delay_ms| {
            (0..count).for_each(|_| control.record_probe(Duration::from_millis(delay_ms)));
            list_admissions(&control)
        };
        assert_eq!(record_probes(1, 60_000), [ALL; 3]);
        assert_eq!(record_probes(30, 18), [SOME, ALL, ALL]);
        assert_eq!(record_probes(50, 18), [NONE, SOME, ALL]);
        assert_eq!(record_probes(50, 18), [NONE, NONE, ALL]);
        assert_eq!(record_probes(200, 1), [ALL; 3]);
    }

    #[test]
    fn counts_requests_that_wait_for_the_database() {
        let control = Arc::new(OverloadControl::new(1));
        let mut requests: Vec<_> =
            (0..=MAX_PENDING_COUNT).map(|_| control.track_request()).collect();
        (0..60).for_each(|_| control.record_probe(Duration::ZERO));
        assert_eq!(list_admissions(&control), [NONE, ALL, ALL]);
        requests.resize_with(HARD_LIMIT_FACTOR * MAX_PENDING_COUNT, || control.track_request());
        assert_eq!(list_admissions(&control), [NONE; 3]);
        drop(requests);
        (0..100).for_each(|_| control.record_probe(Duration::ZERO));
        assert_eq!(list_admissions(&control), [ALL; 3]);
    }
}
