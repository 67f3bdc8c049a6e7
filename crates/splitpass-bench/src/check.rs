//! The `check` command.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use splitpass_history::History;

/// The arguments of `check`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Files from `load --history`, all of one run.
    #[arg(required = true, value_name = "FILE")]
    histories: Vec<PathBuf>,
}

/// Checks the union of the histories and prints the checker's report as JSON.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut input: Box<dyn Read> = Box::new(std::io::empty());
    for path in &arguments.histories {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        input = Box::new(input.chain(file));
    }
    let mut history = History::read_from(input).context("cannot read the history")?;
    let report = splitpass_history::check(&mut history);
    println!("{}", serde_json::to_string(&report)?);
    Ok(ExitCode::from(u8::from(report.count_violations() > 0)))
}
