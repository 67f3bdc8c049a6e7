//! The `merge` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use super::{Report, Summary, plot};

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
    /// Print a table instead of JSON.
    #[arg(long)]
    table: bool,
}

/// Combines the result files of one run and prints their summary.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (first_path, other_paths) = arguments.results.split_first().context("no result files")?;
    let mut report = Report::load(first_path)?;
    for path in other_paths {
        (report.merge(Report::load(path)?))
            .with_context(|| format!("cannot merge {}", path.display()))?;
    }
    if let Some(path) = &arguments.plot {
        std::fs::write(path, plot::render_svg(&report, &arguments.title)?)
            .with_context(|| format!("cannot write the plot {}", path.display()))?;
    }
    Summary::compute(&report).print(!arguments.table)
}
