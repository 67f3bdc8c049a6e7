//! The `splitpass` command.

mod arguments;
mod client_commands;
mod dev;
mod node;
mod settings;
mod setup;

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
    /// Run a development cluster on this machine
    Dev(dev::DevArguments),
    #[command(flatten)]
    Client(client_commands::ClientCommand),
    /// Run one node in the foreground
    Serve(node::ServeArguments),
    /// Create a cluster together with four other operators
    #[command(subcommand)]
    Setup(setup::SetupCommand),
    /// Maintain one node, on its own machine
    #[command(subcommand)]
    Node(node::NodeCommand),
}

fn main() -> ExitCode {
    let result = match Arguments::parse().command {
        Command::Client(command) => return client_commands::run(command),
        Command::Dev(arguments) => dev::run(arguments),
        Command::Serve(arguments) => node::serve(arguments),
        Command::Setup(command) => setup::run(command),
        Command::Node(command) => node::run(command),
    };
    result.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

/// Runs `future` on a runtime of this thread.
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
