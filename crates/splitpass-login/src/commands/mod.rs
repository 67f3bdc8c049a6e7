//! The commands.

pub mod serve;

use std::fs::File;
use std::io::Write as _;
use std::path::Path;
use std::process::ExitCode;

use crate::accounts::AccountStore;
use crate::administration::{Actor, Context, Operation};
use crate::config::Config;
use crate::database::Database;
use crate::metrics::Metrics;
use crate::provider::Files;
use crate::provider::rules::keys::generate_signing_keys;
use crate::secrets::{Secrets, create_secret};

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

/// Fails if `path` exists.
pub fn create_secrets_file(path: &Path) -> anyhow::Result<()> {
    let secrets = Secrets {
        lookup_key: create_secret(),
        cookie_keys: vec![create_secret()],
        signing_keys: generate_signing_keys()?,
    };
    let mut file = File::create_new(path)?;
    file.write_all(&serde_json::to_vec_pretty(&secrets)?)?;
    Ok(file.sync_all()?)
}
