//! Runs the scenarios of a range of seeds on all cores.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use itertools::Itertools as _;
use rayon::prelude::*;
#[cfg(feature = "sweep")]
use splitpass_allocator as _;
use splitpass_history::{Excuse, check_without};
use splitpass_sim::attack::run_attack;
use splitpass_sim::scenario::{
    KEY_EVENT_PREFIX, run_account_key_scenario, run_balancing_scenario, run_ingress_scenario,
    run_scenario,
};

/// Runs random fault scenarios and checks each history against the promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Runs the timed attacks instead of random faults.
    #[arg(long)]
    attacks: bool,
    /// Adds forged hints in datagrams and exhausted rate limits to the random faults.
    #[arg(long, conflicts_with = "attacks")]
    ingress_faults: bool,
    /// Adds balancers, and slow and dead nodes, to every seed instead of every tenth.
    #[arg(long, conflicts_with_all = ["attacks", "ingress_faults"])]
    balancers: bool,
    /// Adds an owner who checks its account key through writes of every kind.
    #[arg(long, conflicts_with_all = ["attacks", "ingress_faults", "balancers"])]
    account_keys: bool,
    /// Prints each scenario's faults and operations.
    #[arg(long)]
    verbose: bool,
    /// Also counts the seeds that would fail without each of the checker's excuses.
    #[arg(long)]
    count_excuses: bool,
}

type Counts = BTreeMap<String, u64>;

fn main() -> ExitCode {
    let arguments @ Arguments { seed, count, .. } = Arguments::parse();
    // A scenario's futures need nearly all of the default 2 MiB.
    rayon::ThreadPoolBuilder::new().stack_size(8 << 20).build_global().expect("no pool exists yet");
    // Each thread takes one seed at a time, because a few seeds take ten times as long as most.
    let seeds = (seed..seed.saturating_add(count)).par_bridge();
    let counts =
        seeds.map(|seed| run_seed(&arguments, seed)).reduce(Counts::new, |mut total, counts| {
            counts.into_iter().for_each(|(name, count)| *total.entry(name).or_default() += count);
            total
        });
    let failure_count = counts.get("failed seeds").copied().unwrap_or_default();
    println!("{counts:#?}\n{} passed, {failure_count} failed", count - failure_count);
    ExitCode::from(u8::from(failure_count > 0))
}

fn run_seed(arguments: &Arguments, seed: u64) -> Counts {
    let run = match arguments {
        Arguments { attacks: true, .. } => run_attack,
        Arguments { ingress_faults: true, .. } => run_ingress_scenario,
        Arguments { balancers: true, .. } => run_balancing_scenario,
        Arguments { account_keys: true, .. } => run_account_key_scenario,
        _ => run_scenario,
    };
    // The panic's message and the seed are already on standard error.
    let Ok(result) = std::panic::catch_unwind(|| run(seed)) else {
        return Counts::from([("failed seeds".to_owned(), 1)]);
    };
    let mut counts = result.history.count_outcomes();
    counts.insert("obligations".to_owned(), result.report.obligation_count);
    counts.insert("seeds with attested downloads".to_owned(), (result.attested_count > 0).into());
    let has_moves = result.events.iter().any(|event| event.contains(" moves [Move"));
    counts.insert("seeds with a balancer's moves".to_owned(), has_moves.into());
    for excuse in Excuse::ALL.iter().filter(|_| arguments.count_excuses) {
        let report = check_without(&mut result.history.clone(), Some(*excuse));
        let is_needed = report.count_violations() > result.report.count_violations();
        counts.insert(format!("seeds that need {excuse:?}"), is_needed.into());
    }
    for (_, name) in result.events.iter().filter_map(|event| event.split_once(KEY_EVENT_PREFIX)) {
        *counts.entry(format!("{KEY_EVENT_PREFIX}{name}")).or_default() += 1;
    }
    if arguments.verbose {
        println!("{}", result.events.join("\n"));
        result.history.operations.iter().for_each(|operation| println!("{operation:?}"));
    }
    for violation in result.report.examples.iter().unique_by(|violation| violation.promise as u8) {
        println!("seed {seed} violates {:?}: {}", violation.promise, violation.detail);
        counts.insert("failed seeds".to_owned(), 1);
    }
    counts
}
