//! Timers that hide how long a piece of work took. See `journal/fake-credential-timing.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

/// Deadlines are rounded up to a multiple of this, so that close ones share a wake-up.
const RESOLUTION: Duration = Duration::from_micros(500);

/// One thread that sleeps until absolute times. A tokio timer sleeps for whole milliseconds from the
/// end of the work, which would preserve the work's duration.
pub(crate) struct PaddingTimer {
    start_time: Instant,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Dropping a sender wakes its task.
    senders: BTreeMap<Instant, Vec<oneshot::Sender<()>>>,
    is_stopped: bool,
}

impl PaddingTimer {
    pub(crate) fn start(start_time: Instant) -> std::io::Result<Self> {
        let timer = Self { start_time, shared: Arc::default() };
        let shared = Arc::clone(&timer.shared);
        std::thread::Builder::new().name("padding".to_owned()).spawn(move || shared.run())?;
        Ok(timer)
    }

    /// Completes at `time` after the timer's start, or up to [`RESOLUTION`] later.
    pub(crate) fn sleep_until(&self, time: Duration) -> impl Future<Output = ()> + use<> {
        let time_ns = (time.as_nanos() as u64).next_multiple_of(RESOLUTION.as_nanos() as u64);
        let deadline = self.start_time + Duration::from_nanos(time_ns);
        let (sender, receiver) = oneshot::channel();
        // An evaluation's disk sync has usually outlasted the deadline.
        if deadline > Instant::now() {
            let mut state = self.shared.state.lock();
            if state.senders.first_key_value().is_none_or(|(first, _)| deadline < *first) {
                self.shared.has_changed.notify_one();
            }
            state.senders.entry(deadline).or_default().push(sender);
        }
        async { drop(receiver.await) }
    }
}

impl Drop for PaddingTimer {
    fn drop(&mut self) {
        self.shared.state.lock().is_stopped = true;
        self.shared.has_changed.notify_one();
    }
}

impl Shared {
    fn run(&self) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            match state.senders.first_key_value().map(|(deadline, _)| *deadline) {
                Some(deadline) if deadline <= Instant::now() => {
                    let senders = state.senders.pop_first();
                    parking_lot::MutexGuard::unlocked(&mut state, || drop(senders));
                }
                Some(deadline) => drop(self.has_changed.wait_until(&mut state, deadline)),
                None => self.has_changed.wait(&mut state),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_earlier_deadline_overtakes_a_later_one_and_is_never_early() {
        let start_time = Instant::now();
        let timer = PaddingTimer::start(start_time).unwrap();
        let late_sleep = timer.sleep_until(Duration::from_secs(3600));
        for time in [20_100, 40_700].map(Duration::from_micros) {
            timer.sleep_until(time).await;
            assert!(start_time.elapsed() >= time);
        }
        assert_eq!(late_sleep.now_or_never(), None);
    }
}
