//! The `check` command.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::MultiGzDecoder;
use flate2::write::GzEncoder;
use splitpass_history::History;

/// The arguments of `check`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The histories and outages of one run. A name that ends in .gz selects gzip.
    #[arg(required = true, value_name = "FILE")]
    histories: Vec<PathBuf>,
}

/// Checks the union of the histories and prints the checker's report as JSON.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut input: Box<dyn Read> = Box::new(std::io::empty());
    for path in &arguments.histories {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        input = match is_compressed(path) {
            true => Box::new(input.chain(MultiGzDecoder::new(file))),
            false => Box::new(input.chain(file)),
        };
    }
    let mut history = History::read_from(input).context("cannot read the history")?;
    let report = splitpass_history::check(&mut history);
    println!("{}", serde_json::to_string(&report)?);
    Ok(ExitCode::from(u8::from(report.count_violations() > 0)))
}

/// Writes a file that [`run`] reads.
pub(crate) fn save_history(history: &History, path: &Path) -> Result<()> {
    let save = || {
        let file = File::create(path)?;
        if !is_compressed(path) {
            return history.write_to(file);
        }
        let mut encoder = GzEncoder::new(file, Compression::default());
        history.write_to(&mut encoder)?;
        encoder.try_finish()
    };
    save().with_context(|| format!("cannot write {}", path.display()))
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "gz")
}
