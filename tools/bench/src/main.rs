//! The `splitpass-bench` command.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use splitpass_bench::{audit, chaos, check, hosts, load, one_node, preload, report, stall, table};
use splitpass_compare::node;

/// Load generator and benchmarks for Splitpass.
///
/// The exit status is 1 for a wrong result or a violated promise, and 2 for any other error.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Register test accounts, skipping those that exist.
    Preload(preload::Arguments),
    /// Send open-loop load to preloaded accounts and verify every result.
    Load(Box<load::Arguments>),
    /// Log in at the first operator alone, to measure its saturated node.
    OneNode(one_node::Arguments),
    /// Send whole OpenID Connect logins to a login service and verify every ID token.
    Oidc(Box<load::oidc::Arguments>),
    /// Combine the result files of the generators of one run.
    Merge(report::merge::Arguments),
    /// Write the keys and the roles of a test cluster on a list of hosts.
    Plan(hosts::plan::Arguments),
    /// Play this host's role in one run of a workload. Start it on every host of the plan.
    Run(Box<hosts::run::Arguments>),
    /// Print where the time of a run went, from its hosts' records.
    Table(table::Arguments),
    /// Stop and resume node processes as the reference scenario does.
    Stall(stall::Arguments),
    /// Run random operations on real processes under random faults, and check the history.
    Chaos(chaos::Arguments),
    /// Try to confirm a password offline with the keys, data and logs of some operators.
    Audit(audit::Arguments),
    /// Check recorded histories against the promises.
    Check(check::Arguments),
    /// Time the login cryptography, or whole nodes, against opaque-ke.
    Compare {
        #[command(flatten)]
        cryptography: splitpass_compare::Arguments,
        #[command(flatten)]
        node: node::NodeArguments,
    },
    /// Run the opaque-ke server of `compare --whole-node`.
    #[command(hide = true)]
    PeerServer(node::PeerServerArguments),
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Preload(arguments) => preload::run(arguments).map(|()| ExitCode::SUCCESS),
        Command::Load(arguments) => load::run(*arguments),
        Command::OneNode(arguments) => one_node::run(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Oidc(arguments) => load::oidc::run(*arguments),
        Command::Merge(arguments) => report::merge::run(arguments),
        Command::Plan(arguments) => hosts::plan::run(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Run(arguments) => hosts::run::run(&arguments),
        Command::Table(arguments) => table::run(&arguments),
        Command::Stall(arguments) => stall::run(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Chaos(arguments) => chaos::run(arguments),
        Command::Audit(arguments) => audit::run(arguments),
        Command::Check(arguments) => check::run(arguments),
        Command::Compare { cryptography, node } if node.whole_node => {
            node::run(&node, cryptography.json).map(|()| ExitCode::SUCCESS)
        }
        Command::Compare { cryptography, .. } => {
            splitpass_compare::run(cryptography).map(|()| ExitCode::SUCCESS)
        }
        Command::PeerServer(arguments) => {
            node::run_peer_server(arguments).map(|()| ExitCode::SUCCESS)
        }
    }
}

fn main() -> ExitCode {
    splitpass_allocator::disable_huge_pages();
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
