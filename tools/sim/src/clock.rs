//! One machine's wall clock and monotonic clock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::Timestamp;

use crate::Scheduler;

/// The true wall-clock time at which every simulation begins.
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);

/// The clocks of one machine.
pub struct Clock {
    scheduler: Arc<Scheduler>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    wall_offset_ms: i64,
    /// The virtual time that the monotonic clock has not counted.
    monotonic_lag: Duration,
    padded_duration: Duration,
}

impl Clock {
    /// Returns a clock that shows the true time.
    pub fn new(scheduler: &Arc<Scheduler>) -> Arc<Self> {
        Arc::new(Self { scheduler: Arc::clone(scheduler), state: Mutex::default() })
    }

    /// Returns the wall clock.
    pub fn get_wall_time(&self) -> Timestamp {
        let true_time = START_TIME + self.scheduler.get_elapsed_time();
        Timestamp(true_time.0.saturating_add_signed(self.state.lock().wall_offset_ms))
    }

    /// Steps the wall clock to `offset_ms` ahead of the true time.
    pub fn set_wall_offset(&self, offset_ms: i64) {
        self.state.lock().wall_offset_ms = offset_ms;
    }

    /// Returns the monotonic clock.
    pub fn get_monotonic_time(&self) -> Duration {
        self.scheduler.get_elapsed_time() - self.state.lock().monotonic_lag
    }

    /// Sets the monotonic clock while no task of the machine runs: at a boot or after a suspension.
    pub(crate) fn set_monotonic_time(&self, time: Duration) {
        self.state.lock().monotonic_lag = self.scheduler.get_elapsed_time() - time;
    }

    /// Sets how long work lasts that the machine's node pads. It is zero at first, as is the work.
    pub fn set_padded_duration(&self, duration: Duration) {
        self.state.lock().padded_duration = duration;
    }

    pub(crate) fn get_padded_duration(&self) -> Duration {
        self.state.lock().padded_duration
    }

    /// Completes when the monotonic clock shows `deadline`.
    pub(crate) async fn sleep_until(self: Arc<Self>, deadline: Duration) {
        loop {
            let remaining = deadline.saturating_sub(self.get_monotonic_time());
            if remaining.is_zero() {
                return;
            }
            self.scheduler.sleep(remaining).await;
        }
    }
}
