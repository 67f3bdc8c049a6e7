//! The result file of a load run, its summary and its plot.

mod histogram;
pub mod merge;
mod plot;
mod summary;
mod traffic;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpass_history::History;

pub use self::histogram::Histogram;
pub use self::summary::{Latencies, PunctualSummary, Summary};
pub use self::traffic::{Packets, Traffic, TrafficPerOperation};
use crate::Shard;
use crate::load::Workload;

const FORMAT_VERSION: u32 = 5;
const MAX_JSON_BYTES: u64 = 1 << 30;
/// The most messages that a report keeps of each sort.
const MAX_EXAMPLE_COUNT: usize = 20;

/// What one generator, or several merged ones, measured.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    format_version: u32,
    /// The whole workload, of which each generator ran a part.
    pub workload: Workload,
    /// The processes that took part.
    pub generators: Vec<GeneratorUsage>,
    /// The operations by kind.
    pub series: BTreeMap<Kind, Series>,
    /// The latencies of [`Kind::Login`] for each second, by the first partition of a range of accounts.
    pub logins_by_range: BTreeMap<u16, Vec<Histogram>>,
    /// For each second, how long after their scheduled times its operations began.
    pub scheduling_lag: Vec<Histogram>,
    /// For each second, what all operations sent in it. The last also has what they sent later.
    pub traffic: Vec<Traffic>,
    /// Results that contradict the password, or whose token, proof or session key does not verify.
    pub wrong_result_count: u64,
    /// The first of those.
    pub wrong_results: Vec<String>,
    /// The history checker's findings.
    pub history: splitpass_history::Report,
    /// The first failed operations.
    pub failures: Vec<String>,
}

/// One generator's part and its cost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeneratorUsage {
    /// Its part of the workload.
    pub shard: Shard,
    /// The start of its schedule, in milliseconds since the Unix epoch.
    pub start_time_ms: u64,
    /// The number of its threads that ran clients.
    pub thread_count: u32,
    /// Its user and system time during the schedule.
    pub cpu_time_s: f64,
    /// The 99th percentile of its [`Report::scheduling_lag`].
    pub lag_p99_ms: f64,
    /// The same in its worst five seconds.
    pub worst_interval_lag_p99_ms: f64,
}

/// The purpose of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A login with the correct password.
    Login,
    /// The same, by a client that runs Argon2id with the default profile.
    DefaultProfileLogin,
    /// The same, with a device key, to an account that the botnet attacks.
    AttackedOwnerLogin,
    /// The same, by a device that keeps its state from an earlier login.
    ReturningLogin,
    /// A change to a new password.
    Change,
    /// A login with a wrong password.
    Typo,
    /// A login with a username that is not registered.
    UnknownUsername,
    /// A login whose client leaves after the first round.
    AbandonedLogin,
    /// A wrong password from the botnet, sent to three operators.
    Guess,
    /// A start for a username that is not registered, sent to all five operators.
    Stuffing,
    /// A login with the old password, right after a change was acknowledged.
    RevokedPasswordLogin,
    /// An application's check that an earlier login's password is still current.
    SessionCheck,
    /// An application's refresh of its tokens at the login service.
    Refresh,
    /// An application's userinfo call to the login service.
    Userinfo,
}

/// All operations of one [`Kind`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// For each second, the latencies of the operations scheduled in it. A failure is infinite.
    pub latencies: Vec<Histogram>,
    /// The number of operations by result.
    pub results: BTreeMap<String, u64>,
    /// See [`Sample::rounds`].
    pub rounds: [Histogram; 2],
    /// The messages of the operations and of their background tasks.
    pub packets: Packets,
}

/// One finished operation.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Its purpose.
    pub kind: Kind,
    /// The scheduled time, from the start of the run.
    pub scheduled_time: Duration,
    /// From the scheduled time to the start, or `None` for one that follows another operation.
    pub lag: Option<Duration>,
    /// From the scheduled time to the expected result, or `None` for any other result.
    pub latency: Option<Duration>,
    /// From the start to Argon2id, and from its end to the expected result. A change's second
    /// duration includes its write. `None` for any other result, or without Argon2id.
    pub rounds: Option<[Duration; 2]>,
    /// Its key in [`Report::logins_by_range`], if it has one.
    pub range: Option<u16>,
    /// The name of the result.
    pub result: &'static str,
}

impl Report {
    /// Returns a report with no operations.
    pub fn new(workload: Workload) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            workload,
            generators: Vec::new(),
            series: BTreeMap::new(),
            logins_by_range: BTreeMap::new(),
            scheduling_lag: Vec::new(),
            traffic: Vec::new(),
            wrong_result_count: 0,
            wrong_results: Vec::new(),
            history: splitpass_history::Report::default(),
            failures: Vec::new(),
        }
    }

    /// Reads the output of [`Self::save`].
    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || {
            let report: Self = load_json(path)?;
            let version = report.format_version;
            ensure!(version == FORMAT_VERSION, "unknown format version {version}");
            report.workload.validate(1)?;
            Ok(report)
        };
        parse_file().with_context(|| format!("cannot read the result file {}", path.display()))
    }

    /// Writes the report as gzip-compressed JSON.
    pub fn save(&self, file: File) -> Result<()> {
        save_json(self, file)
    }

    /// Adds one operation.
    pub fn record_sample(&mut self, sample: Sample) {
        let second = sample.scheduled_time.as_secs() as usize;
        if let Some(lag) = sample.lag {
            get_or_extend(&mut self.scheduling_lag, second).record_coarsely(lag);
        }
        if let Some(range) = sample.range {
            get_or_extend(self.logins_by_range.entry(range).or_default(), second)
                .record(sample.latency);
        }
        let series = self.series.entry(sample.kind).or_default();
        get_or_extend(&mut series.latencies, second).record(sample.latency);
        for (histogram, duration) in series.rounds.iter_mut().zip(sample.rounds.iter().flatten()) {
            histogram.record(Some(*duration));
        }
        *series.results.entry(sample.result.to_owned()).or_default() += 1;
    }

    /// Counts a wrong result and keeps the first descriptions.
    pub fn record_wrong_result(&mut self, message: String) {
        self.wrong_result_count += 1;
        append_examples(&mut self.wrong_results, [message]);
    }

    /// Keeps the first descriptions of failed operations.
    pub fn record_failure(&mut self, message: String) {
        append_examples(&mut self.failures, [message]);
    }

    /// Checks `history` against every promise but availability.
    ///
    /// A generator does not know which faults were injected, so it permits every refusal here. The
    /// refusals appear as failed operations with infinite latency.
    pub fn check_history(&mut self, mut history: History) {
        history.permit_all_refusals();
        self.history.merge(splitpass_history::check(&mut history));
    }

    /// Adds the report of other generators of the same run.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(self.workload == other.workload, "the workloads differ");
        for GeneratorUsage { shard, start_time_ms, .. } in &other.generators {
            for held in &self.generators {
                ensure!(
                    held.shard.count == shard.count && held.shard.index != shard.index,
                    "shard {shard} overlaps shard {}",
                    held.shard
                );
                ensure!(
                    held.start_time_ms == *start_time_ms,
                    "shards {shard} and {} started at different times; give all generators the \
                     same --start-at",
                    held.shard
                );
            }
        }
        self.generators.extend(other.generators);
        for (kind, other_series) in other.series {
            let series = self.series.entry(kind).or_default();
            merge_histograms(&mut series.latencies, &other_series.latencies);
            for (histogram, other) in series.rounds.iter_mut().zip(&other_series.rounds) {
                histogram.merge(other);
            }
            series.packets = [series.packets, other_series.packets].into_iter().sum();
            for (result, count) in other_series.results {
                *series.results.entry(result).or_default() += count;
            }
        }
        for (range, histograms) in other.logins_by_range {
            merge_histograms(self.logins_by_range.entry(range).or_default(), &histograms);
        }
        merge_histograms(&mut self.scheduling_lag, &other.scheduling_lag);
        for (second, traffic) in other.traffic.into_iter().enumerate() {
            let total = get_or_extend(&mut self.traffic, second);
            *total = [*total, traffic].into_iter().sum();
        }
        self.wrong_result_count += other.wrong_result_count;
        self.history.merge(other.history);
        append_examples(&mut self.wrong_results, other.wrong_results);
        append_examples(&mut self.failures, other.failures);
        Ok(())
    }

    /// Returns the traffic in `seconds`, divided by the operations of all kinds that were due then.
    pub fn compute_mean_traffic(&self, seconds: Range<usize>) -> TrafficPerOperation {
        let iter_histograms = |series| slice_seconds(series, &seconds);
        let histograms = self.series.values().flat_map(|it| iter_histograms(&it.latencies[..]));
        let traffic: Traffic = slice_seconds(&self.traffic, &seconds).iter().copied().sum();
        traffic.compute_means(histograms.map(Histogram::count_all).sum())
    }

    /// Returns the latencies of `kind` for each second.
    pub fn get_latencies(&self, kind: Kind) -> &[Histogram] {
        self.series.get(&kind).map_or(&[], |series| &series.latencies)
    }
}

/// Reads the output of [`save_json`].
pub(crate) fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let json = GzDecoder::new(File::open(path)?).take(MAX_JSON_BYTES);
    Ok(serde_json::from_reader(BufReader::new(json))?)
}

/// Writes `value` as gzip-compressed JSON.
pub(crate) fn save_json(value: &impl Serialize, file: File) -> Result<()> {
    let mut encoder = GzEncoder::new(file, Compression::best());
    encoder.write_all(&serde_json::to_vec(value)?)?;
    Ok(encoder.try_finish()?)
}

fn get_or_extend<T: Default>(values: &mut Vec<T>, index: usize) -> &mut T {
    values.resize_with(values.len().max(index + 1), T::default);
    &mut values[index]
}

/// Returns the elements of `values`, which has one per second, that exist in `seconds`.
fn slice_seconds<'a, T>(values: &'a [T], seconds: &Range<usize>) -> &'a [T] {
    let end = seconds.end.min(values.len());
    &values[seconds.start.min(end)..end]
}

fn merge_histograms(histograms: &mut Vec<Histogram>, others: &[Histogram]) {
    for (index, other) in others.iter().enumerate() {
        get_or_extend(histograms, index).merge(other);
    }
}

fn append_examples(examples: &mut Vec<String>, messages: impl IntoIterator<Item = String>) {
    let free_count = MAX_EXAMPLE_COUNT.saturating_sub(examples.len());
    examples.extend(messages.into_iter().take(free_count));
}
