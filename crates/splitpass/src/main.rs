//! The `splitpass` command.

// First, so that its macros replace those of `std` in the other modules.
#[macro_use]
mod process;

mod arguments;
mod client_commands;
#[cfg(feature = "development")]
mod demo;
#[cfg(feature = "development")]
mod dev;
mod enrollment;
mod import;
mod node;
mod operator;
mod probe;
mod relay;
mod settings;
mod setup;
mod status;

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
    /// Show registration, login, outages and a password change on a temporary cluster
    #[cfg(feature = "development")]
    Demo(demo::DemoArguments),
    /// Run a development cluster on this machine
    #[cfg(feature = "development")]
    Dev(dev::DevArguments),
    #[command(flatten)]
    Client(client_commands::ClientCommand),
    /// Begin a reset that three operators approve, for a user without a recovery code
    RequestReset(enrollment::RequestResetArguments),
    /// Sign a ticket as a registrar
    Ticket(enrollment::TicketArguments),
    /// Move a provider's bcrypt, Argon2 and PBKDF2 hashes into the cluster
    Import(import::ImportArguments),
    /// Show which operators are ready
    Status(status::StatusArguments),
    /// Add the operators' signed updates to cluster.json
    UpdateCluster(arguments::ClusterFile),
    /// Run one node in the foreground
    Serve(node::ServeArguments),
    /// Run a relay, which forwards browsers' sealed requests to the operators
    Relay(relay::RelayArguments),
    /// Create a relay's key, and print the lines with which an operator lists it
    RelayKey(relay::RelayKeyArguments),
    /// Create a cluster together with four other operators
    #[command(subcommand)]
    Setup(setup::SetupCommand),
    /// Administer one operator: nodes, keys, settings and reset approvals
    Operator(operator::OperatorArguments),
    /// Maintain one node, on its own machine
    #[command(subcommand)]
    Node(node::NodeCommand),
}

fn main() -> ExitCode {
    if let Err(error) = process::disable_core_dumps() {
        eprintln!("error: cannot disable core dumps: {error}");
        return ExitCode::FAILURE;
    }
    match Arguments::try_parse() {
        Ok(arguments) => process::check_output(run_command(arguments.command)),
        Err(error) => client_commands::print_usage_error(&error).unwrap_or_else(|| error.exit()),
    }
}

fn run_command(command: Command) -> ExitCode {
    let result = match command {
        Command::Client(command) => return client_commands::run(command),
        #[cfg(feature = "development")]
        Command::Demo(arguments) => block_on(demo::run(arguments)),
        Command::RequestReset(arguments) => enrollment::request_reset(arguments),
        Command::Ticket(arguments) => enrollment::issue_ticket(arguments),
        Command::Import(arguments) => import::run(arguments),
        Command::Status(arguments) => block_on(status::print_status(arguments)),
        Command::UpdateCluster(file) => block_on(status::update_cluster(file)),
        Command::Operator(arguments) => block_on(operator::run(arguments)),
        #[cfg(feature = "development")]
        Command::Dev(arguments) => dev::run(arguments),
        Command::Serve(arguments) => process::end_service(node::serve(arguments)),
        Command::Relay(arguments) => process::end_service(relay::serve(arguments)),
        Command::RelayKey(arguments) => relay::print_key(arguments),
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
