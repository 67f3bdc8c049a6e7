//! Runs the comparison without building the rest of the benchmark tool.

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    arguments: splitpass_compare::Arguments,
}

fn main() -> anyhow::Result<()> {
    splitpass_compare::run(Command::parse().arguments)
}
