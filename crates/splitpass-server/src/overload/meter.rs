//! Counts the served and the shed jobs of all workers, one interval at a time.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Meter {
    served_count: AtomicU64,
    shed_count: AtomicU64,
    total_delay_us: AtomicU64,
    /// Of the last interval: the bits of an `f32`, and the mean.
    shed_fraction: AtomicU32,
    delay_us: AtomicU64,
}

impl Meter {
    pub(super) fn record_served(&self, delay: Duration) {
        self.served_count.fetch_add(1, Relaxed);
        self.total_delay_us.fetch_add(delay.as_micros() as u64, Relaxed);
    }

    pub(super) fn record_shed(&self) {
        self.shed_count.fetch_add(1, Relaxed);
    }

    /// Returns the interval's numbers of served and of shed jobs.
    pub(super) fn end_interval(&self) -> [f32; 2] {
        let [served_count, shed_count, total_delay_us] =
            [&self.served_count, &self.shed_count, &self.total_delay_us]
                .map(|counter| counter.swap(0, Relaxed));
        let fraction = shed_count as f32 / (served_count + shed_count + 1) as f32;
        self.shed_fraction.store(fraction.to_bits(), Relaxed);
        self.delay_us.store(total_delay_us / served_count.max(1), Relaxed);
        [served_count as f32, shed_count as f32]
    }

    pub(super) fn get_served_fraction(&self) -> f32 {
        1.0 - f32::from_bits(self.shed_fraction.load(Relaxed))
    }

    pub(super) fn get_delay(&self) -> Duration {
        Duration::from_micros(self.delay_us.load(Relaxed))
    }
}
