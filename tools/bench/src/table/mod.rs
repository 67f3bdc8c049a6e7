//! The `table` command: where a run's time went, as Markdown, from the hosts' records.

mod logins;
mod machines;
mod markdown;
mod moves;
mod recovery;

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use itertools::Itertools as _;
use rayon::prelude::*;

use crate::hosts::{HostRecord, RunDescription, parse_seconds};
use crate::report::merge::{self, MergedReports};

const MAX_ERROR_COUNT: usize = 3;

/// The arguments of `table`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The files NAME.HOST.json.gz of one run.
    #[arg(required = true, value_name = "FILE")]
    records: Vec<PathBuf>,
    /// The period of the tables about machines, in seconds of the workload [default: all]
    #[arg(long, value_name = "START-END", value_parser = parse_seconds)]
    seconds: Option<Range<usize>>,
    /// The latency that a range of accounts must keep in order to count as recovered.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 300.0)]
    target_p99_ms: f64,
    /// How many of the slowest nodes, relays and generators to list.
    #[arg(long, value_name = "N", default_value_t = 6)]
    slowest: usize,
    /// Also print the rate of every counter of the nodes and relays.
    #[arg(long)]
    metrics: bool,
    /// Print only the JSON that `merge` prints.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    merge: merge::Options,
}

/// The records of one run.
struct RunRecords {
    run: RunDescription,
    records: Vec<HostRecord>,
    reports: MergedReports,
    start_time_ms: u64,
    duration_s: usize,
}

/// Prints the tables.
pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let records = RunRecords::load(arguments)?;
    let seconds = arguments.seconds.clone().unwrap_or(0..records.duration_s);
    let duration_s = records.duration_s;
    ensure!(seconds.end <= duration_s, "--seconds ends after the run's {duration_s} s");
    let summary = records.reports.summarize()?;
    if arguments.json {
        return summary.print(true);
    }

    let RunDescription { name, hosts, faults, .. } = &records.run;
    let counts = hosts.iter().map(|host| host.role).dedup_with_count();
    let counts = counts.map(|(count, role)| format!("{role} {count}")).join(", ");
    println!("# Run {name}\n\nHosts: {counts}. Accounts: {}.", records.run.workload.account_count);
    if !faults.is_empty() {
        println!("Faults: {}.", faults.iter().join(", "));
    }
    let has_record = |name: &&String| records.records.iter().any(|it| it.host.name == **name);
    let missing_names = hosts.iter().map(|host| &host.name).filter(|it| !has_record(it)).join(", ");
    if !missing_names.is_empty() {
        println!("**Hosts without a record:** {missing_names}.");
    }
    for error in records
        .records
        .iter()
        .filter_map(|record| record.error.as_ref())
        .unique()
        .take(MAX_ERROR_COUNT)
    {
        println!("**Error:** {}", error.escape_debug());
    }
    print!("{}", logins::format_tables(&records, arguments.target_p99_ms));
    print!("{}", recovery::format_tables(&records));
    print!("{}", moves::format_moves(&records));
    println!("\n## All operations\n\n```\n{summary}```");
    print!("{}", machines::format_tables(&records, seconds, arguments.slowest, arguments.metrics));
    Ok(summary.get_exit_code())
}

impl RunRecords {
    fn load(arguments: &Arguments) -> Result<Self> {
        let mut records: Vec<_> = arguments
            .records
            .par_iter()
            .map(|path| HostRecord::load(path))
            .collect::<Result<_>>()?;
        // A host that failed before the start signal has no time.
        let start_time_ms = records.iter().find_map(|record| record.start_time_ms);
        let run = records[0].run.clone();
        let error = records[0].error.clone().unwrap_or_default();
        for (record, path) in records.iter().zip(&arguments.records) {
            ensure!(
                record.run == run && record.start_time_ms.or(start_time_ms) == start_time_ms,
                "{} and {} are from different runs",
                arguments.records[0].display(),
                path.display()
            );
        }
        let start_time_ms =
            start_time_ms.with_context(|| format!("the workload never began: {error}"))?;
        records.sort_by_key(|record| run.hosts.iter().position(|host| *host == record.host));
        if let Some(name) = records.iter().map(|record| &record.host.name).duplicates().next() {
            anyhow::bail!("there are two records of {name}");
        }
        let mut reports = MergedReports::new(run.workload.clone(), arguments.merge.clone());
        for report in records.iter().filter_map(|record| record.report.as_ref()) {
            reports.add_report(report)?;
        }
        let duration_s = run.workload.compute_duration().as_secs() as usize;
        Ok(Self { run, records, reports, start_time_ms, duration_s })
    }

    /// Converts seconds of the workload to Unix times.
    fn convert_to_unix_ms(&self, seconds: &Range<usize>) -> Range<u64> {
        let convert = |second: usize| self.start_time_ms + second as u64 * 1000;
        convert(seconds.start)..convert(seconds.end)
    }
}

/// Returns the nearest-rank `quantile` of `items`, ordered by their numbers.
fn select_quantile<T: Copy>(items: &[(f64, T)], quantile: f64) -> Option<(f64, T)> {
    let sorted = items.iter().sorted_by(|left, right| left.0.total_cmp(&right.0));
    sorted.copied().nth(((quantile * items.len() as f64).ceil() as usize).saturating_sub(1))
}
