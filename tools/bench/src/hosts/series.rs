//! Named values over time.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The endings of the names of Prometheus's counters and histograms.
const COUNTER_SUFFIXES: [&str; 4] = ["_total", "_bucket", "_sum", "_count"];

/// Values are multiples of its reciprocal. Further digits would only enlarge the file.
const VALUE_SCALE: f64 = 1e4;
/// [`TimeSeries::thin_samples`] keeps one of this many.
const THINNING_FACTOR: usize = 10;

/// Samples of counters and gauges. A value that a sample lacks keeps its previous one, at first 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "EncodedSeries", try_from = "EncodedSeries")]
pub struct TimeSeries {
    /// Ascending Unix times.
    times_ms: Vec<u64>,
    /// One value for each time. Values that were always 0 have no column.
    columns: BTreeMap<String, Vec<f64>>,
}

/// The differences between successive values, which compress to a fraction of the values' size.
#[derive(Serialize, Deserialize)]
struct EncodedSeries {
    times_ms: Vec<i64>,
    /// A divisor, and the differences after a multiplication with it.
    columns: BTreeMap<String, (f64, Vec<i64>)>,
}

impl From<TimeSeries> for EncodedSeries {
    fn from(series: TimeSeries) -> Self {
        let encode_column = |(name, values): (String, Vec<f64>)| {
            let scale = if values.iter().all(|it| it.fract() == 0.0) { 1.0 } else { VALUE_SCALE };
            (name, (scale, list_differences(values.iter().map(|it| (it * scale).round() as i64))))
        };
        Self {
            times_ms: list_differences(series.times_ms.iter().map(|it| *it as i64)),
            columns: series.columns.into_iter().map(encode_column).collect(),
        }
    }
}

impl TryFrom<EncodedSeries> for TimeSeries {
    type Error = String;

    fn try_from(series: EncodedSeries) -> Result<Self, String> {
        let times_ms: Vec<_> = iter_sums(series.times_ms).map(|it| it as u64).collect();
        let decode_column = |(name, (scale, differences)): (String, (f64, Vec<i64>))| {
            if differences.len() != times_ms.len() {
                return Err(format!("{name} does not have {} values", times_ms.len()));
            }
            Ok((name, iter_sums(differences).map(|it| it as f64 / scale).collect()))
        };
        let columns = series.columns.into_iter().map(decode_column).collect::<Result<_, _>>()?;
        Ok(Self { times_ms, columns })
    }
}

fn list_differences(values: impl Iterator<Item = i64>) -> Vec<i64> {
    values.scan(0, |last, value| Some(value.wrapping_sub(std::mem::replace(last, value)))).collect()
}

fn iter_sums(differences: Vec<i64>) -> impl Iterator<Item = i64> {
    differences.into_iter().scan(0, |sum, difference| {
        *sum = difference.wrapping_add(*sum);
        Some(*sum)
    })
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
                column.push((value * VALUE_SCALE).round() / VALUE_SCALE);
            }
        }
    }

    /// Drops most samples before `end_ms`.
    pub(super) fn thin_samples(&mut self, end_ms: u64) {
        fn thin_values<T: Copy>(values: &mut Vec<T>, count: usize) {
            let kept: Vec<_> = values[..count].iter().copied().step_by(THINNING_FACTOR).collect();
            values.splice(..count, kept);
        }
        let count = self.times_ms.partition_point(|time_ms| *time_ms < end_ms);
        thin_values(&mut self.times_ms, count);
        self.columns.values_mut().for_each(|column| thin_values(column, count));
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
    fn encoding_and_thinning_keep_the_values() {
        let mut series = TimeSeries::default();
        for index in 0..30 {
            let values =
                [("bytes", 1e13 + f64::from(index)), ("gauge", f64::from(index % 7) / 3.0)];
            series.add_sample(index as u64 * 1000, values.map(|it| (it.0.to_owned(), it.1)).into());
        }
        series.thin_samples(28_000);
        assert_eq!(series.times_ms, [0, 10_000, 20_000, 28_000, 29_000]);
        assert_eq!(series.compute_rate(&(5000..29_000), |name| name == "bytes"), 1.0);
        let json = serde_json::to_string(&series).unwrap();
        assert!(json.contains("[1.0,[10000000000000,10,10,8,1]]"), "{json}");
        assert_eq!(serde_json::from_str::<TimeSeries>(&json).unwrap(), series);
        assert!(serde_json::from_str::<TimeSeries>(&json.replace(",8,1]", "]")).is_err());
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
