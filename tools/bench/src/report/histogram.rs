//! A sparse histogram of durations that is small enough to keep for every second of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The ratio of adjacent bucket bounds: a quantile is overstated by at most 2%, never understated.
const GROWTH_FACTOR: f64 = 1.02;

/// Durations, some of which may be infinite.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Bucket `i` counts durations of at most `GROWTH_FACTOR^i` microseconds.
    buckets: BTreeMap<u16, u64>,
    infinite_count: u64,
}

impl Histogram {
    /// Adds one duration. `None` is infinite.
    pub fn record(&mut self, duration: Option<Duration>) {
        match duration {
            Some(duration) => {
                let bucket = (duration.as_secs_f64() * 1e6).log(GROWTH_FACTOR).ceil() as u16;
                *self.buckets.entry(bucket).or_default() += 1;
            }
            None => self.infinite_count += 1,
        }
    }

    /// Adds all durations of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (bucket, count) in &other.buckets {
            *self.buckets.entry(*bucket).or_default() += count;
        }
        self.infinite_count += other.infinite_count;
    }

    /// Returns the number of finite durations.
    pub fn count_finite(&self) -> u64 {
        self.buckets.values().sum()
    }

    /// Returns the number of all durations.
    pub fn count_all(&self) -> u64 {
        self.count_finite() + self.infinite_count
    }

    /// Returns the nearest-rank `quantile` in milliseconds: possibly infinite, and 0 when empty.
    pub fn compute_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.count_all() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        for (&bucket, count) in &self.buckets {
            cumulative_count += count;
            if cumulative_count >= rank {
                return GROWTH_FACTOR.powi(bucket.into()).ceil() / 1e3;
            }
        }
        if rank == 0 { 0.0 } else { f64::INFINITY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_at_most_two_percent_above_the_exact_value() {
        let mut halves = [Histogram::default(), Histogram::default()];
        for millis in 1..=1000 {
            halves[millis % 2].record(Some(Duration::from_millis(millis as u64)));
        }
        let [mut histogram, other] = halves;
        histogram.merge(&other);
        for (quantile, exact_ms) in [(0.001, 1.0), (0.5, 500.0), (0.99, 990.0), (1.0, 1000.0)] {
            let actual_ms = histogram.compute_quantile_ms(quantile);
            assert!((exact_ms..=exact_ms * 1.021).contains(&actual_ms), "{quantile}: {actual_ms}");
        }
    }

    #[test]
    fn failures_rank_above_every_finite_duration() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.compute_quantile_ms(0.99), 0.0);
        (0..99).for_each(|_| histogram.record(Some(Duration::ZERO)));
        histogram.record(None);
        assert_eq!(histogram.compute_quantile_ms(0.99), 0.001);
        assert_eq!(histogram.compute_quantile_ms(0.999), f64::INFINITY);
    }
}
