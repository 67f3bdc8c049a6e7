//! The figures that `load` and `merge` print.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;

use super::{GeneratorUsage, Histogram, Kind, Report, TrafficPerOperation, slice_seconds};

/// The length of the sliding interval whose worst quantiles are reported.
const INTERVAL_S: usize = 5;

/// The figures of a run. In JSON, an infinite latency is `null`.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Logins with the correct password.
    #[serde(flatten)]
    pub logins: Latencies,
    /// See [`Report::wrong_result_count`].
    pub wrong_result_count: u64,
    /// The sum of the violations in `history`.
    pub violation_count: u64,
    /// See [`Report::history`].
    pub history: splitpass_history::Report,
    /// The traffic of all kinds of operations.
    pub per_operation: TrafficPerOperation,
    /// Logins in each step of the workload.
    pub steps: Vec<StepSummary>,
    /// Every kind of operation.
    pub operations: BTreeMap<Kind, KindSummary>,
    /// From the scheduled time of an operation to its start. It is part of each latency.
    pub scheduling_lag: Latencies,
    /// Each generator's lag and cost.
    pub generators: Vec<GeneratorUsage>,
    /// The logins of the generators that did not lag. Only `merge` computes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub without_lagging: Option<PunctualSummary>,
    /// The generators whose results are included.
    pub generator_count: usize,
    /// The generators of the run whose results are not included.
    pub missing_generator_count: usize,
    /// The generators' processor time for all operations, divided by the number of logins.
    pub generator_cpu_us_per_login: f64,
    /// The highest of the generators' mean utilizations of their threads, from 0 to 1.
    pub max_generator_utilization: f64,
    /// See [`Report::wrong_results`].
    pub wrong_results: Vec<String>,
    /// See [`Report::failures`].
    pub failures: Vec<String>,
}

/// The logins of the generators whose lag stayed within a limit.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PunctualSummary {
    /// The limit on [`GeneratorUsage::worst_interval_lag_p99_ms`].
    pub max_lag_ms: f64,
    /// The generators within it.
    pub generator_count: usize,
    /// Their logins with the correct password.
    #[serde(flatten)]
    pub logins: Latencies,
}

/// Quantiles over a period, in milliseconds from the scheduled time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latencies {
    /// The operations that were due in the period.
    pub scheduled_count: u64,
    /// Those that had the expected result. The others count as infinite.
    pub ok_count: u64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The maximum.
    pub max_ms: f64,
    /// The highest 99th percentile of any five consecutive seconds.
    pub worst_interval_p99_ms: f64,
    /// The first of those seconds.
    pub worst_interval_start_s: usize,
    /// The highest 99.9th percentile of any five consecutive seconds.
    pub worst_interval_p999_ms: f64,
}

/// The logins of one step.
#[derive(Clone, Debug, Serialize)]
pub struct StepSummary {
    start_s: usize,
    login_rate: f64,
    goodput_per_s: f64,
    #[serde(flatten)]
    latencies: Latencies,
    per_operation: TrafficPerOperation,
}

/// The operations of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct KindSummary {
    #[serde(flatten)]
    latencies: Latencies,
    results: BTreeMap<String, u64>,
    per_operation: TrafficPerOperation,
    rounds: [RoundSummary; 2],
}

/// Quantiles of one element of [`super::Sample::rounds`].
#[derive(Clone, Copy, Debug, Serialize)]
struct RoundSummary {
    p50_ms: f64,
    p99_ms: f64,
}

impl Latencies {
    /// Summarizes the part `seconds` of `histograms`, which has one element per second.
    pub fn compute(histograms: &[Histogram], seconds: Range<usize>) -> Self {
        let histograms = slice_seconds(histograms, &seconds);
        let (mut worst_p99, mut worst_interval_p999_ms) = ((0.0, seconds.start), 0.0_f64);
        let windows = histograms.windows(histograms.len().clamp(1, INTERVAL_S));
        for (start_s, interval) in (seconds.start..).zip(windows.map(sum_histograms)) {
            let p99_ms = interval.compute_quantile_ms(0.99);
            if p99_ms > worst_p99.0 {
                worst_p99 = (p99_ms, start_s);
            }
            worst_interval_p999_ms =
                worst_interval_p999_ms.max(interval.compute_quantile_ms(0.999));
        }
        let total = sum_histograms(histograms);
        Self {
            scheduled_count: total.count_all(),
            ok_count: total.count_finite(),
            p50_ms: total.compute_quantile_ms(0.5),
            p99_ms: total.compute_quantile_ms(0.99),
            p999_ms: total.compute_quantile_ms(0.999),
            max_ms: total.compute_quantile_ms(1.0),
            worst_interval_p99_ms: worst_p99.0,
            worst_interval_start_s: worst_p99.1,
            worst_interval_p999_ms,
        }
    }
}

impl Summary {
    /// Computes the figures of `report`.
    pub fn compute(report: &Report) -> Self {
        let duration = report.workload.compute_duration();
        let compute_total = |histograms| Latencies::compute(histograms, 0..usize::MAX);
        let login_latencies = report.get_latencies(Kind::Login);
        let mut end_s = 0;
        let steps = report.workload.steps.iter().map(|step| {
            let start_s = end_s;
            end_s += step.duration_s as usize;
            let latencies = Latencies::compute(login_latencies, start_s..end_s);
            let goodput_per_s = (latencies.ok_count as f64 / f64::from(step.duration_s)).round();
            let per_operation = report.compute_mean_traffic(start_s..end_s);
            let login_rate = step.login_rate;
            StepSummary { start_s, login_rate, goodput_per_s, latencies, per_operation }
        });
        let operations = report.series.iter().map(|(kind, series)| {
            let latencies = compute_total(&series.latencies);
            let per_operation = series.packets.compute_means(latencies.scheduled_count);
            let rounds = series.rounds.each_ref().map(|histogram| RoundSummary {
                p50_ms: histogram.compute_quantile_ms(0.5),
                p99_ms: histogram.compute_quantile_ms(0.99),
            });
            (
                *kind,
                KindSummary { latencies, results: series.results.clone(), per_operation, rounds },
            )
        });
        let logins = compute_total(login_latencies);
        let generators = &report.generators;
        let shard_count = generators.first().map_or(0, |usage| usage.shard.count as usize);
        let cpu_time_s: f64 = generators.iter().map(|usage| usage.cpu_time_s).sum();
        let utilizations = generators
            .iter()
            .map(|usage| usage.cpu_time_s / f64::from(usage.thread_count) / duration.as_secs_f64());
        Self {
            logins,
            wrong_result_count: report.wrong_result_count,
            violation_count: report.history.count_violations(),
            history: report.history.clone(),
            per_operation: report.compute_mean_traffic(0..usize::MAX),
            steps: steps.collect(),
            operations: operations.collect(),
            scheduling_lag: compute_total(&report.scheduling_lag),
            generators: generators.clone(),
            without_lagging: None,
            generator_count: generators.len(),
            missing_generator_count: shard_count.saturating_sub(generators.len()),
            generator_cpu_us_per_login: (cpu_time_s * 1e6 / logins.scheduled_count as f64).round(),
            max_generator_utilization: (utilizations.fold(0.0, f64::max) * 100.0).round() / 100.0,
            wrong_results: report.wrong_results.clone(),
            failures: report.failures.clone(),
        }
    }

    fn write_traffic(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:<24}", "rounds; per operation")?;
        for title in ["1st p50", "1st p99", "2nd p50", "2nd p99", "UDP sent", "received", "HTTP"] {
            write!(formatter, "{title:>10}")?;
        }
        writeln!(formatter, " connections")?;
        for (kind, KindSummary { per_operation, rounds, .. }) in &self.operations {
            write!(formatter, "{:<24}", format!("{kind:?}"))?;
            for RoundSummary { p50_ms, p99_ms } in rounds {
                write!(formatter, "{p50_ms:>10.1}{p99_ms:>10.1}")?;
            }
            writeln!(formatter, "{per_operation}")?;
        }
        for step in self.steps.iter().filter(|_| self.steps.len() > 1) {
            let title = format!("All operations from {} s", step.start_s);
            writeln!(formatter, "{title:<64}{}", step.per_operation)?;
        }
        writeln!(formatter, "{:<64}{}", "All operations", self.per_operation)
    }

    /// Prints the figures, and returns [`Self::get_exit_code`].
    pub fn print(&self, as_json: bool) -> Result<ExitCode> {
        if as_json {
            println!("{}", serde_json::to_string(self)?);
        } else {
            print!("{self}");
        }
        Ok(self.get_exit_code())
    }

    /// Returns failure if a result was wrong or a promise was violated.
    pub fn get_exit_code(&self) -> ExitCode {
        ExitCode::from(u8::from(self.wrong_result_count + self.violation_count > 0))
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:>10}{:>10}", self.scheduled_count, self.ok_count)?;
        let worst = [self.worst_interval_p99_ms, self.worst_interval_p999_ms];
        ([self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms].iter().chain(&worst))
            .try_for_each(|value| write!(formatter, "{value:>10.1}"))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:<24}", "milliseconds")?;
        for title in ["scheduled", "ok", "p50", "p99", "p99.9", "max", "5s p99", "5s p99.9"] {
            write!(formatter, "{title:>10}")?;
        }
        writeln!(formatter)?;
        for (kind, KindSummary { latencies, results, .. }) in &self.operations {
            writeln!(formatter, "{:<24}{latencies}  {results:?}", format!("{kind:?}"))?;
        }
        writeln!(formatter, "{:<24}{}", "Scheduling lag", self.scheduling_lag)?;
        if let Some(PunctualSummary { max_lag_ms, generator_count, logins }) = self.without_lagging
        {
            let note =
                format!("{generator_count} generators whose lag stayed within {max_lag_ms} ms");
            writeln!(formatter, "{:<24}{logins}  {note}", "Login, without lagging")?;
        }
        for step in self.steps.iter().filter(|_| self.steps.len() > 1) {
            let StepSummary { start_s, login_rate, goodput_per_s, latencies, .. } = step;
            let title = format!("From {start_s} s, {login_rate:.0}/s");
            writeln!(formatter, "{title:<24}{latencies}  goodput {goodput_per_s}/s")?;
        }
        self.write_traffic(formatter)?;
        writeln!(
            formatter,
            "{} generators ({} missing): {} us of CPU per login, utilization at most {}",
            self.generator_count,
            self.missing_generator_count,
            self.generator_cpu_us_per_login,
            self.max_generator_utilization
        )?;
        writeln!(
            formatter,
            "{} wrong results; {} violations in {} operations; at most {} guesses per account",
            self.wrong_result_count,
            self.violation_count,
            self.history.operation_count,
            self.history.max_window_guess_count
        )?;
        self.history.examples.iter().try_for_each(|it| writeln!(formatter, "  {it:?}"))?;
        (self.wrong_results.iter().chain(&self.failures))
            .try_for_each(|message| writeln!(formatter, "  {}", message.escape_debug()))
    }
}

fn sum_histograms(histograms: &[Histogram]) -> Histogram {
    let mut sum = Histogram::default();
    histograms.iter().for_each(|histogram| sum.merge(histogram));
    sum
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_worst_interval_shows_a_stall_that_the_total_hides() {
        let mut histograms = vec![Histogram::default(); 100];
        for histogram in &mut histograms {
            (0..100).for_each(|_| histogram.record(Some(Duration::from_millis(1))));
        }
        // Neither fixed interval, 40 to 45 or 45 to 50, has over 1% of failures.
        for second in [44, 45] {
            (0..4).for_each(|_| histograms[second].record(None));
        }
        let latencies = Latencies::compute(&histograms, 0..100);
        assert_eq!((latencies.scheduled_count, latencies.ok_count), (10_008, 10_000));
        assert!(latencies.p999_ms < 1.1);
        assert_eq!(latencies.worst_interval_p99_ms, f64::INFINITY);
        assert_eq!(latencies.worst_interval_start_s, 41);
        assert!(Latencies::compute(&histograms, 46..200).worst_interval_p999_ms < 1.1);
    }
}
