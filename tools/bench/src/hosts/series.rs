//! Named values over time.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The endings of the names of Prometheus's counters and histograms.
const COUNTER_SUFFIXES: [&str; 4] = ["_total", "_bucket", "_sum", "_count"];

/// Samples of counters and gauges. A value that a sample lacks keeps its previous one, at first 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeSeries {
    /// Ascending Unix times.
    times_ms: Vec<u64>,
    /// One value for each time. Values that were always 0 have no column.
    columns: BTreeMap<String, Vec<f64>>,
}

impl TimeSeries {
    pub(super) fn add_sample(&mut self, time_ms: u64, values: Vec<(String, f64)>) {
        for column in self.columns.values_mut() {
            column.push(column.last().copied().unwrap_or_default());
        }
        self.times_ms.push(time_ms);
        for (name, value) in values.into_iter().filter(|(_, value)| value.is_finite()) {
            if value != 0.0 || self.columns.contains_key(&name) {
                let column = self.columns.entry(name).or_default();
                column.resize(self.times_ms.len() - 1, 0.0);
                // Further digits would only enlarge the file.
                column.push((value * 1e4).round() / 1e4);
            }
        }
    }

    /// Appends the samples of a restarted server. Its counters continue from their last values.
    pub(super) fn append_restart(&mut self, next: Self) {
        let offsets: BTreeMap<_, _> = (self.columns.iter())
            .map(|(name, column)| {
                let family = name.split('{').next().unwrap_or_default();
                let is_counter = COUNTER_SUFFIXES.iter().any(|suffix| family.ends_with(suffix));
                (name.clone(), column.last().copied().filter(|_| is_counter).unwrap_or_default())
            })
            .collect();
        for (index, time_ms) in next.times_ms.into_iter().enumerate() {
            let mut values = offsets.clone();
            for (name, column) in &next.columns {
                *values.entry(name.clone()).or_default() += column[index];
            }
            self.add_sample(time_ms, values.into_iter().collect());
        }
    }

    /// Iterates over the Unix times and values of `name`.
    pub fn iter_samples(&self, name: &str) -> impl Iterator<Item = (u64, f64)> {
        let values = self.columns.get(name).into_iter().flatten().copied();
        self.times_ms.iter().copied().zip(values.chain(std::iter::repeat(0.0)))
    }

    /// Iterates over the names of the values.
    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        self.columns.keys().map(String::as_str)
    }

    /// Returns the increase per second in `period_ms` of the counters whose names `select` accepts.
    pub fn compute_rate(&self, period_ms: &Range<u64>, select: impl Fn(&str) -> bool) -> f64 {
        let columns = self.columns.iter().filter(|(name, _)| select(name));
        let increase = columns.fold(0.0, |sum, (_, column)| {
            sum + self.interpolate(column, period_ms.end)
                - self.interpolate(column, period_ms.start)
        });
        increase * 1e3 / (period_ms.end - period_ms.start) as f64
    }

    /// Returns the highest sample of the gauge `name` in `period_ms`, or 0.
    pub fn find_maximum(&self, period_ms: &Range<u64>, name: &str) -> f64 {
        let samples = self.iter_samples(name).filter(|(time_ms, _)| period_ms.contains(time_ms));
        samples.fold(0.0, |maximum, (_, value)| value.max(maximum))
    }

    fn interpolate(&self, column: &[f64], time_ms: u64) -> f64 {
        let next_index = self.times_ms.partition_point(|time| *time <= time_ms);
        let index = next_index.saturating_sub(1);
        match (self.times_ms.get(index..=next_index), column.get(index..=next_index)) {
            (Some(&[start_ms, end_ms]), Some(&[first, second])) => {
                first + (second - first) * (time_ms - start_ms) as f64 / (end_ms - start_ms) as f64
            }
            _ => column.get(index).copied().unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_interpolates_between_samples_and_stops_at_the_last() {
        let mut series = TimeSeries::default();
        for (time_ms, values) in [
            (1000, vec![("a", 10.0), ("b", 0.0)]),
            (2000, vec![("a", 20.0), ("b", 4.0)]),
            (4000, vec![("a", 60.0)]),
        ] {
            let values = values.into_iter().map(|(name, value)| (name.to_owned(), value));
            series.add_sample(time_ms, values.collect());
        }
        assert_eq!(series.compute_rate(&(1500..3500), |name| name == "a"), 17.5);
        assert_eq!(series.compute_rate(&(0..9000), |_| true), 6.0);
        assert_eq!(series.compute_rate(&(2000..4000), |name| name == "b"), 0.0);
        assert_eq!(series.find_maximum(&(0..3000), "a"), 20.0);
    }

    #[test]
    fn counters_continue_after_a_restart_and_gauges_do_not() {
        let build_series = |time_ms, values: &[(&str, f64)]| {
            let mut series = TimeSeries::default();
            series.add_sample(time_ms, values.iter().map(|it| (it.0.to_owned(), it.1)).collect());
            series
        };
        let mut series = build_series(1000, &[("a_total{b=\"c\"}", 5.0), ("records", 7.0)]);
        series.append_restart(build_series(2000, &[("a_total{b=\"c\"}", 2.0), ("records", 0.0)]));
        assert_eq!(series.compute_rate(&(1000..2000), |name| name.starts_with("a_total")), 2.0);
        assert_eq!(Vec::from_iter(series.iter_samples("records")), [(1000, 7.0), (2000, 0.0)]);
    }
}
