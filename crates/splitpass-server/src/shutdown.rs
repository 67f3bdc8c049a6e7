//! Lets the logins and writes in progress finish before the node stops.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

/// How long requests in progress may outlast the grace period.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The requests in progress, and whether the process is stopping.
pub struct Shutdown {
    start_time: Instant,
    /// How long after its start request a client may still be running Argon2id.
    grace_period: Duration,
    is_draining: AtomicBool,
    /// Milliseconds after `start_time`.
    grace_period_end_ms: AtomicU64,
    /// Each request in progress holds a reference.
    in_flight: Arc<()>,
}

/// One request that the node is serving.
pub struct InFlightRequest {
    _reference: Arc<()>,
}

impl Shutdown {
    /// `grace_period` is how long after an admitted start its finish is awaited.
    pub fn new(grace_period: Duration) -> Self {
        Self {
            start_time: Instant::now(),
            grace_period,
            is_draining: AtomicBool::new(false),
            grace_period_end_ms: AtomicU64::new(0),
            in_flight: Arc::default(),
        }
    }

    /// Returns whether [`Self::drain`] has begun.
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    /// Returns whether a login or a write may begin.
    pub(crate) fn admit_start(&self) -> bool {
        let is_admitted = !self.is_draining();
        if is_admitted {
            let end_ms = (self.start_time.elapsed() + self.grace_period).as_millis() as u64;
            self.grace_period_end_ms.store(end_ms, Relaxed);
        }
        is_admitted
    }

    /// Delays the end of [`Self::drain`] until the result is dropped.
    pub fn track_request(&self) -> InFlightRequest {
        InFlightRequest { _reference: Arc::clone(&self.in_flight) }
    }

    pub(crate) fn get_in_flight_count(&self) -> usize {
        Arc::strong_count(&self.in_flight) - 1
    }

    /// Refuses further starts, and completes when those admitted have had time to finish.
    pub async fn drain(&self) {
        self.is_draining.store(true, Relaxed);
        let wait_until_idle = async {
            while self.get_in_flight_count() > 0
                || self.start_time.elapsed().as_millis()
                    < self.grace_period_end_ms.load(Relaxed).into()
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(self.grace_period + DRAIN_TIMEOUT, wait_until_idle).await;
    }
}

/// Runs `clean_up` in a thread, and abandons it after `timeout`. A stalled disk or pipe must not keep
/// the process from ending.
pub(crate) fn clean_up_within(timeout: Duration, clean_up: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = std::sync::mpsc::channel();
    let run = move || {
        clean_up();
        sender.send(())
    };
    if std::thread::Builder::new().name("clean-up".to_owned()).spawn(run).is_ok() {
        receiver.recv_timeout(timeout).ok();
    }
}
