//! Runs the scenarios of a range of seeds on all cores.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use splitpass_sim::scenario::run_scenario;

/// Runs random fault scenarios and checks each history against the promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Prints each scenario's faults and operations.
    #[arg(long)]
    verbose: bool,
}

type Counts = BTreeMap<String, u64>;

fn main() -> ExitCode {
    let Arguments { seed, count, verbose } = Arguments::parse();
    let seeds = (seed..seed.saturating_add(count)).into_par_iter();
    let counts =
        seeds.map(|seed| run_seed(seed, verbose)).reduce(Counts::new, |mut total, counts| {
            counts.into_iter().for_each(|(name, count)| *total.entry(name).or_default() += count);
            total
        });
    let failure_count = counts.get("failed seeds").copied().unwrap_or_default();
    println!("{counts:#?}\n{} passed, {failure_count} failed", count - failure_count);
    ExitCode::from(u8::from(failure_count > 0))
}

fn run_seed(seed: u64, verbose: bool) -> Counts {
    // The panic's message and the seed are already on standard error.
    let Ok(result) = std::panic::catch_unwind(|| run_scenario(seed)) else {
        return Counts::from([("failed seeds".to_owned(), 1)]);
    };
    let mut counts = result.history.count_outcomes();
    if verbose {
        println!("{}", result.events.join("\n"));
        result.history.operations.iter().for_each(|operation| println!("{operation:?}"));
    }
    if let Some(violation) = result.report.examples.first() {
        println!("seed {seed} violates {:?}: {}", violation.promise, violation.detail);
        counts.insert("failed seeds".to_owned(), 1);
    }
    counts
}
