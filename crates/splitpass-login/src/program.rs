//! The command line.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context as _;
use clap::{Parser, Subcommand};
use rustix::fs::Mode;
use rustix::process::{Signal, getpid, kill_process};

use crate::commands::{self, create_secrets_file, serve};
use crate::config::Config;
use crate::database::Database;

/// An OpenID Connect provider whose passwords a Splitpass cluster checks.
#[derive(Parser)]
#[command(name = "splitpass-login", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The service's configuration
    #[arg(long, global = true, value_name = "FILE", default_value = "login.json")]
    config: PathBuf,
    /// Print the command's result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Write the secrets file, unless it exists, and run create-database
    CreateSecrets,
    /// Print a new token for the administrative API, and its hash for login.json
    CreateToken,
    /// Run the service until SIGINT or SIGTERM, and reload its files on SIGHUP
    Serve {
        /// Also stop when standard input ends, as it does at the death of a supervising process
        #[arg(long, hide = true)]
        stop_at_end_of_input: bool,
    },
    #[command(flatten)]
    Other(commands::Command),
}

/// Runs the command that the process's arguments name.
pub fn run_program() -> ExitCode {
    let arguments = Arguments::parse();
    // Only the owner may read the SQLite files.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let _log_guard = crate::log::install_log();
    run_in_runtime(arguments).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_in_runtime(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_command(arguments));
    // A stalled name lookup or legacy hash must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let read_config = || Config::read(&arguments.config);
    match arguments.command {
        Command::CreateSecrets => create_secrets(&read_config()?).await?,
        Command::CreateToken => match crate::administration::create_token() {
            (token, sha256) if arguments.json => {
                println!("{}", serde_json::json!({ "token": token, "sha256": sha256 }));
            }
            (token, sha256) => println!("token   {token}\nsha256  {sha256}"),
        },
        Command::Serve { stop_at_end_of_input } => {
            if stop_at_end_of_input {
                std::thread::spawn(|| {
                    let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                    kill_process(getpid(), Signal::TERM)
                });
            }
            serve::serve(read_config()?, &arguments.config).await?;
        }
        Command::Other(command) => {
            return commands::run_command(command, read_config()?, arguments.json).await;
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn create_secrets(config: &Config) -> anyhow::Result<()> {
    let path = config.secrets_file.display();
    create_secrets_file(&config.secrets_file).with_context(|| format!("cannot create {path}"))?;
    println!("Wrote {path}. Back it up, and give every instance a copy.");
    Database::create(config).await.context("cannot create the database, so run create-database")
}
