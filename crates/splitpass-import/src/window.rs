//! The number of rows in progress, which follows the cluster's latency. See `journal/import.md`.

use std::time::Duration;

const MIN_SIZE: usize = 16;
/// The queueing delay that an import may cause. Beyond about 120 ms a second operator proposes each
/// write too, which lowers the throughput.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// Grows while the median latency is near its lowest value, and shrinks otherwise.
pub(crate) struct Window {
    size: usize,
    max_size: usize,
    base_latency: Duration,
    /// The latencies since the last change of `size`.
    latencies: Vec<Duration>,
}

impl Window {
    pub fn new(max_size: usize) -> Self {
        let size = MIN_SIZE.min(max_size);
        Self { size, max_size, base_latency: Duration::MAX, latencies: Vec::new() }
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.latencies.push(latency);
        if self.latencies.len() < self.size {
            return;
        }
        let median = *self.latencies.select_nth_unstable(self.size / 2).1;
        self.latencies.clear();
        // The smallest window causes no queue, so its latency is the network's, which may change.
        if self.size <= MIN_SIZE || median < self.base_latency {
            self.base_latency = median;
        }
        let is_queueing = median > self.base_latency + MAX_QUEUEING_DELAY;
        let size = if is_queueing { self.size * 3 / 4 } else { self.size * 9 / 8 };
        self.size = size.max(MIN_SIZE).min(self.max_size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size after many rows on a cluster that completes `rate` rows a second.
    fn run_rows(window: &mut Window, base_latency_s: f64, rate: f64) -> usize {
        for _ in 0..100_000 {
            let latency_s = base_latency_s.max(window.get_size() as f64 / rate);
            window.record_latency(Duration::from_secs_f64(latency_s));
        }
        window.get_size()
    }

    #[test]
    fn size_follows_the_capacity_and_the_round_trip() {
        let window = &mut Window::new(2000);
        assert!((700..=1250).contains(&run_rows(window, 0.01, 10_000.0)));
        assert!((35..=65).contains(&run_rows(window, 0.01, 500.0)));
        assert_eq!(run_rows(window, 0.4, 10_000.0), 2000);
        assert_eq!(run_rows(&mut Window::new(3), 0.01, 10_000.0), 3);
    }
}
