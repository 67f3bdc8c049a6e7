//! The `splitpass` command.

mod arguments;
mod client_commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Password login in which any three of five independent operators log a user in.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(client_commands::ClientCommand),
}

fn main() -> ExitCode {
    match Arguments::parse().command {
        Command::Client(command) => client_commands::run(command),
    }
}
