//! The `merge` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use super::{Kind, Latencies, PunctualSummary, Report, Summary, plot};
use crate::load::Workload;

/// The arguments of `merge`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Files from `load --output`.
    #[arg(required = true, value_name = "FILE")]
    results: Vec<PathBuf>,
    #[command(flatten)]
    options: Options,
    /// Print a table instead of JSON.
    #[arg(long)]
    table: bool,
}

/// The options that `merge` and `table` share.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Options {
    /// Write latency and goodput over time to this SVG file.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// The title of the plot.
    #[arg(long, default_value = "Login latency", requires = "plot")]
    title: String,
    /// A generator lags if the p99 of its scheduling lag exceeds this in any 5 s.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 20.0)]
    max_lag_ms: f64,
}

/// The reports of one run's generators.
pub(crate) struct MergedReports {
    pub(crate) all: Report,
    /// Only those of the generators that did not lag.
    pub(crate) punctual: Report,
    options: Options,
}

/// Combines the result files of one run and prints their summary.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut merged = None;
    for path in &arguments.results {
        let report = Report::load(path)?;
        let create = || MergedReports::new(report.workload.clone(), arguments.options.clone());
        (merged.get_or_insert_with(create).add_report(&report))
            .with_context(|| format!("cannot merge {}", path.display()))?;
    }
    merged.context("no result files")?.summarize()?.print(!arguments.table)
}

impl MergedReports {
    pub(crate) fn new(workload: Workload, options: Options) -> Self {
        Self { all: Report::new(workload.clone()), punctual: Report::new(workload), options }
    }

    pub(crate) fn add_report(&mut self, report: &Report) -> Result<()> {
        self.all.merge(report.clone())?;
        let max_lag_ms = self.options.max_lag_ms;
        if report.generators.iter().all(|it| it.worst_interval_lag_p99_ms <= max_lag_ms) {
            self.punctual.merge(report.clone())?;
        }
        Ok(())
    }

    /// Computes the figures, and writes any plot.
    pub(crate) fn summarize(&self) -> Result<Summary> {
        if let Some(path) = &self.options.plot {
            std::fs::write(path, plot::render_svg(&self.all, &self.options.title)?)
                .with_context(|| format!("cannot write the plot {}", path.display()))?;
        }
        let without_lagging = Some(PunctualSummary {
            max_lag_ms: self.options.max_lag_ms,
            generator_count: self.punctual.generators.len(),
            logins: Latencies::compute(self.punctual.get_latencies(Kind::Login), 0..usize::MAX),
        });
        Ok(Summary { without_lagging, ..Summary::compute(&self.all) })
    }
}
