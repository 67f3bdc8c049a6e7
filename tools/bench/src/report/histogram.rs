//! A sparse histogram of durations that is small enough to keep for every second of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The ratio of adjacent bucket bounds: a quantile is overstated by at most 2%, never understated.
const GROWTH_FACTOR: f64 = 1.02;

/// [`Histogram::record_coarsely`] uses one of this many buckets, which overstates by at most 10%.
const COARSE_STRIDE: u16 = 5;

/// Durations, some of which may be infinite.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<i64>", try_from = "Vec<i64>")]
pub struct Histogram {
    /// Bucket `i` counts durations of at most `GROWTH_FACTOR^i` microseconds.
    buckets: BTreeMap<u16, u64>,
    infinite_count: u64,
}

/// The infinite count, and then the buckets' counts from bucket 0. `-n` stands for `n` empty buckets.
impl From<Histogram> for Vec<i64> {
    fn from(histogram: Histogram) -> Self {
        let (mut numbers, mut next_bucket) = (vec![histogram.infinite_count as i64], 0);
        for (bucket, count) in histogram.buckets {
            numbers.extend(Some(next_bucket - i64::from(bucket)).filter(|gap| *gap < 0));
            numbers.push(count as i64);
            next_bucket = i64::from(bucket) + 1;
        }
        numbers
    }
}

impl TryFrom<Vec<i64>> for Histogram {
    type Error = std::num::TryFromIntError;

    fn try_from(numbers: Vec<i64>) -> Result<Self, Self::Error> {
        let mut numbers = numbers.into_iter();
        let infinite_count = numbers.next().unwrap_or_default().try_into()?;
        let (mut buckets, mut next_bucket) = (BTreeMap::new(), 0_u64);
        for number in numbers {
            if number >= 0 {
                buckets.insert(next_bucket.try_into()?, number.unsigned_abs());
            }
            next_bucket = next_bucket.saturating_add(number.min(-1).unsigned_abs());
        }
        Ok(Self { buckets, infinite_count })
    }
}

impl Histogram {
    /// Adds one duration. `None` is infinite.
    pub fn record(&mut self, duration: Option<Duration>) {
        match duration {
            Some(duration) => *self.buckets.entry(find_bucket(duration)).or_default() += 1,
            None => self.infinite_count += 1,
        }
    }

    /// Adds one of durations that span several orders of magnitude, and would fill hundreds of buckets.
    pub fn record_coarsely(&mut self, duration: Duration) {
        *self.buckets.entry(find_bucket(duration).next_multiple_of(COARSE_STRIDE)).or_default() +=
            1;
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

fn find_bucket(duration: Duration) -> u16 {
    (duration.as_secs_f64() * 1e6).log(GROWTH_FACTOR).ceil() as u16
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
    fn encoding_lists_counts_and_gaps() {
        let histogram = Histogram { buckets: [(0, 4), (7, 1), (8, 2)].into(), infinite_count: 3 };
        assert_eq!(serde_json::to_string(&histogram).unwrap(), "[3,4,-6,1,2]");
        assert_eq!(serde_json::from_str::<Histogram>("[3,4,-6,1,2]").unwrap(), histogram);
        for text in ["[-1]", "[0,-65536,1]"] {
            assert!(serde_json::from_str::<Histogram>(text).is_err(), "{text}");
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
