//! The commands.

mod import_users;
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
    /// Add the users of a CSV or JSON file with the columns id and email
    ImportUsers {
        file: PathBuf,
        /// Treat these columns as absent
        #[arg(long, value_name = "NAMES", value_delimiter = ',')]
        ignore_columns: Vec<String>,
    },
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
        Command::ImportUsers { file, ignore_columns } => {
            let (store, _) = open_store(&config).await?;
            return import_users::import_users(&store, &file, ignore_columns).await;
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
