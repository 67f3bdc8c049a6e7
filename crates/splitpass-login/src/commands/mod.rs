//! The commands.

pub mod serve;

use std::process::ExitCode;

use crate::config::Config;
use crate::database::Database;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the tables of a new deployment
    CreateDatabase,
}

pub async fn run_command(
    command: Command,
    config: Config,
    _is_json: bool,
) -> anyhow::Result<ExitCode> {
    match command {
        Command::CreateDatabase => Database::create(&config).await?,
    }
    Ok(ExitCode::SUCCESS)
}
