//! The commands of users and applications.

use std::process::ExitCode;

/// A command of a user or an application.
#[derive(clap::Subcommand)]
pub enum ClientCommand {}

/// Runs `command` and prints its result.
pub fn run(command: ClientCommand) -> ExitCode {
    match command {}
}
