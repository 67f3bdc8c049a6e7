//! Compares the CPU time per login of a whole node with that of `opaque-ke` and of a server built
//! on it. It reads `/proc`, so it runs only on Linux.

mod peer_client;
mod peer_server;
mod subjects;

use anyhow::Result;
use serde::Serialize;

pub use self::peer_server::{PeerServerArguments, run_peer_server};
use self::subjects::{NodeCluster, PeerProcess, Sample};

const CALIBRATION_RUN_COUNT: usize = 4;
const CALIBRATION_DURATION_S: u32 = 2;
/// For the peer server and for its load generator.
const PEER_DESCRIPTOR_COUNT: u64 = 1 << 16;
const INITIAL_RATE_PER_THREAD: f64 = 1000.0;

/// Command-line options of the comparison of whole nodes.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Whole nodes")]
pub struct NodeArguments {
    /// Compare whole server processes under load, instead of the cryptography alone.
    #[arg(long)]
    pub whole_node: bool,
    /// The number of accounts in each server.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub accounts: u64,
    /// Threads that serve clients in each server.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub worker_threads: u16,
    /// The load on each server, in percent of one core per worker thread.
    #[arg(long, default_value_t = 85, value_parser = clap::value_parser!(u8).range(1..=100))]
    pub utilization: u8,
    /// The duration of one run.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub run_seconds: u32,
    /// Runs of each case. The cases alternate.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub runs: u16,
}

/// One case's CPU time (user and system) per verified login.
#[derive(Serialize)]
struct Row {
    case: &'static str,
    /// The offered load.
    logins_per_s: Option<f64>,
    /// One value per run, ascending.
    samples_us: Vec<f64>,
    /// Logins that were scheduled and did not succeed, over all runs.
    failed_count: u64,
    /// This case's median divided by the node's.
    node_speedup: Option<f64>,
}

/// Runs the comparison and prints it to standard output.
///
/// The running program must be `splitpass-bench`, with `splitpass` in the same directory.
pub fn run(arguments: &NodeArguments, is_json: bool) -> Result<()> {
    let rows = measure_rows(arguments)?;
    if is_json {
        println!("{}", serde_json::to_string_pretty(&rows)?);
        return Ok(());
    }
    println!(
        "{:<38}{:>9}{:>8}{:>11}{:>10}  runs",
        "case", "logins/s", "failed", "median us", "vs. node"
    );
    for row @ Row { case, failed_count, samples_us, .. } in &rows {
        let rate = row.logins_per_s.map_or(String::new(), |rate| format!("{rate:.0}"));
        let speedup = row.node_speedup.map_or(String::new(), |speedup| format!("{speedup:.2}x"));
        let median_us = row.get_median_us();
        println!(
            "{case:<38}{rate:>9}{failed_count:>8}{median_us:>11.1}{speedup:>10}  {samples_us:.1?}"
        );
    }
    Ok(())
}

fn measure_rows(arguments: &NodeArguments) -> Result<[Row; 3]> {
    splitpass_server::reserve_descriptors(PEER_DESCRIPTOR_COUNT)?;
    eprintln!("registering {} accounts in each server", arguments.accounts);
    let (cluster, peer) = (NodeCluster::start(arguments)?, PeerProcess::start(arguments)?);
    let subjects: [&dyn Fn(f64, u32) -> Result<Sample>; 2] =
        [&|rate, duration_s| peer.measure_load(rate, duration_s), &|rate, duration_s| {
            cluster.measure_load(rate, duration_s)
        }];
    let mut rows = [
        "opaque-ke cryptography alone",
        "opaque-ke server, new connections",
        "Splitpass node, no client state",
    ]
    .map(|case| Row {
        case,
        logins_per_s: None,
        samples_us: vec![],
        failed_count: 0,
        node_speedup: None,
    });
    let [cryptography_row, server_rows @ ..] = &mut rows;

    eprintln!("finding the rates for {}% utilization", arguments.utilization);
    let thread_count = f64::from(arguments.worker_threads);
    let budget_us = 1e4 * f64::from(arguments.utilization) * thread_count;
    let mut rates = [INITIAL_RATE_PER_THREAD * thread_count; 2];
    for (measure_load, rate) in subjects.iter().zip(&mut rates) {
        for _ in 0..CALIBRATION_RUN_COUNT {
            *rate = (budget_us / measure_load(*rate, CALIBRATION_DURATION_S)?.cpu_us).round();
        }
    }
    for run in 1..=arguments.runs {
        eprintln!("run {run} of {}", arguments.runs);
        cryptography_row.samples_us.push(subjects::measure_peer_cryptography()?);
        for ((measure_load, rate), row) in subjects.iter().zip(rates).zip(&mut *server_rows) {
            let sample = measure_load(rate, arguments.run_seconds)?;
            row.logins_per_s = Some(rate);
            row.samples_us.push(sample.cpu_us);
            row.failed_count += sample.failed_count;
        }
    }
    rows.iter_mut().for_each(|row| row.samples_us.sort_by(f64::total_cmp));
    let [peer_rows @ .., node_row] = &mut rows;
    for row in peer_rows {
        row.node_speedup = Some(row.get_median_us() / node_row.get_median_us());
    }
    Ok(rows)
}

impl Row {
    fn get_median_us(&self) -> f64 {
        self.samples_us[self.samples_us.len() / 2]
    }
}
