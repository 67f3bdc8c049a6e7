//! The `merge` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use super::{Kind, Latencies, PunctualSummary, Report, Summary, plot};

/// The arguments of `merge`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Files from `load --output`.
    #[arg(required = true, value_name = "FILE")]
    results: Vec<PathBuf>,
    /// Write latency and goodput over time to this SVG file.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// The title of the plot.
    #[arg(long, default_value = "Login latency", requires = "plot")]
    title: String,
    /// A generator lags if the p99 of its scheduling lag exceeds this in any 5 s.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 20.0)]
    max_lag_ms: f64,
    /// Print a table instead of JSON.
    #[arg(long)]
    table: bool,
}

/// Combines the result files of one run and prints their summary.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let max_lag_ms = arguments.max_lag_ms;
    let (mut report, mut punctual_report) = (None::<Report>, None::<Report>);
    for path in &arguments.results {
        let part = Report::load(path)?;
        let merge_into = |total: &mut Option<Report>| {
            let total = total.get_or_insert_with(|| Report::new(part.workload.clone()));
            total.merge(part.clone()).with_context(|| format!("cannot merge {}", path.display()))
        };
        merge_into(&mut report)?;
        if part.generators.iter().all(|it| it.worst_interval_lag_p99_ms <= max_lag_ms) {
            merge_into(&mut punctual_report)?;
        }
    }
    let report = report.context("no result files")?;
    let punctual_report = punctual_report.unwrap_or_else(|| Report::new(report.workload.clone()));
    let without_lagging = Some(PunctualSummary {
        max_lag_ms,
        generator_count: punctual_report.generators.len(),
        logins: Latencies::compute(punctual_report.get_latencies(Kind::Login), 0..usize::MAX),
    });
    if let Some(path) = &arguments.plot {
        std::fs::write(path, plot::render_svg(&report, &arguments.title)?)
            .with_context(|| format!("cannot write the plot {}", path.display()))?;
    }
    Summary { without_lagging, ..Summary::compute(&report) }.print(!arguments.table)
}
