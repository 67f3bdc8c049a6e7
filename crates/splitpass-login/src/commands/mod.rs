//! The commands.

pub mod serve;

use std::process::ExitCode;

use crate::accounts::AccountStore;
use crate::administration::{Actor, Context, Files, Operation};
use crate::config::Config;
use crate::database::Database;
use crate::metrics::Metrics;
use crate::secrets::Secrets;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the tables of a new deployment
    CreateDatabase,
    #[command(flatten)]
    Operation(Operation),
}

pub async fn run_command(
    command: Command,
    config: Config,
    is_json: bool,
) -> anyhow::Result<ExitCode> {
    let Command::Operation(operation) = command else {
        Database::create(&config).await?;
        println!("The database has all tables.");
        return Ok(ExitCode::SUCCESS);
    };
    let (secrets, database) =
        (Secrets::read(&config.secrets_file)?, Database::open(&config).await?);
    let store = AccountStore::new(database, secrets.lookup_key.clone(), &Metrics::default());
    let files = Files { config, secrets };
    let output = operation.run(&Context::new(&files, &store, None), &Actor::for_command()).await?;
    println!("{}", if is_json { output.json.to_string() } else { output.text });
    Ok(if output.has_rejections { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
