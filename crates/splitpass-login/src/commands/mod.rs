//! The commands.

pub mod serve;
mod support;

use std::path::PathBuf;
use std::process::ExitCode;

use self::support::SupportCommand;
use crate::accounts::AccountStore;
use crate::config::Config;
use crate::database::Database;
use crate::metrics::Metrics;
use crate::secrets::Secrets;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the tables of a new deployment
    CreateDatabase,
    #[command(flatten)]
    Support(SupportCommand),
}

pub async fn run_command(
    command: Command,
    config: Config,
    is_json: bool,
) -> anyhow::Result<ExitCode> {
    match command {
        Command::CreateDatabase => {
            Database::create(&config).await?;
            println!("The database has all tables.");
        }
        Command::Support(command) => {
            let (store, secrets) = open_store(&config).await?;
            let output = command.run(&config, &secrets, &store).await?;
            println!("{}", if is_json { output.json.to_string() } else { output.text });
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn open_store(config: &Config) -> anyhow::Result<(AccountStore, Secrets)> {
    let (secrets, database) = (Secrets::read(&config.secrets_file)?, Database::open(config).await?);
    Ok((AccountStore::new(database, secrets.lookup_key.clone(), &Metrics::default()), secrets))
}
