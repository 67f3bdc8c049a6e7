//! The `chaos` command: random operations on real processes under random faults.
//!
//! It starts seven nodes with L = 30 and a 60 s window, behind proxies that inject partitions. Up to
//! three faults are active at once. After the last one it cuts all links between operators, and
//! logs in to every account on all ten subsets.

mod clients;
mod cluster_versions;
mod faults;
mod log_tail;
mod network;
mod timeouts;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use splitpass_history::{History, Report, check};
use splitpass_setup::development::DevelopmentDirectory;
use tokio::runtime::Runtime;

use self::clients::Clients;
use self::faults::{Fault, FaultInjector};
use crate::Shard;
use crate::check::save_history;

/// How long after the last fault every write must be decided and stored at every operator.
const SETTLING_DURATION: Duration = Duration::from_secs(10);

/// The arguments of `chaos`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The number of operations, without the final logins on all ten subsets.
    #[arg(long, value_name = "N", default_value = "100000")]
    operations: NonZeroU32,
    /// The most operations that begin per second.
    #[arg(long, value_name = "PER_S", default_value = "1000")]
    rate: NonZeroU32,
    /// Determines the order of faults, but not the operating system's scheduling [default: random]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Use this test cluster, with its application.key next to it, and inject no faults.
    ///
    /// The result then leaves out availability: give `check` the histories and the outages.
    #[arg(long, value_name = "FILE", requires = "history")]
    cluster: Option<PathBuf>,
    /// A relay of the --cluster. Without --cluster, the run starts its own.
    #[arg(long, value_name = "URL", requires = "cluster")]
    relay: Option<String>,
    /// Run only this part of the operations and of the rate, counting from 0.
    #[arg(long, value_name = "INDEX/COUNT", default_value_t = Shard::WHOLE, requires = "cluster")]
    shard: Shard,
    /// Record a timeout as an outage if the kernel reports that tasks stalled for 2 s of the operation.
    ///
    /// Every other refusal, and a timeout of the final logins, is still a violation.
    #[arg(long, conflicts_with = "cluster")]
    permit_timeouts: bool,
    /// Write every operation and outage, for `check`. A name that ends in .gz selects gzip.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

#[derive(Serialize)]
struct Summary {
    seed: u64,
    fault_counts: BTreeMap<Fault, u32>,
    outcome_counts: BTreeMap<String, u64>,
    /// With `--permit-timeouts`, how many timeouts were permitted.
    #[serde(skip_serializing_if = "Option::is_none")]
    timeout_count: Option<usize>,
    #[serde(flatten)]
    report: Report,
}

/// Runs the operations, checks their history, and prints a summary as JSON.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let seed = arguments.seed.unwrap_or_else(rand::random);
    eprintln!("seed {seed}");
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let injector = match arguments.cluster {
        Some(_) => None,
        None => Some(FaultInjector::start_cluster(runtime.handle())?),
    };
    let cluster_path = (arguments.cluster.clone())
        .or(injector.as_ref().map(|injector| injector.cluster.get_directory().get_cluster_path()))
        .unwrap_or_default();
    let directory = DevelopmentDirectory(cluster_path.with_file_name(""));
    let relay = injector.as_ref().map(|it| it.cluster.start_relay(&["--no-rate-limit"]));
    let relay_url = relay.as_ref().map(|relay| relay.url.clone()).or(arguments.relay.clone());
    let key_path = directory.get_application_key_path();
    let clients = Clients::new(&cluster_path, &key_path, relay_url, &arguments)?;
    let clients = Arc::new(clients);
    let (mut history, stalls) =
        timeouts::record_stalls(|| run_phases(&runtime, &clients, injector.as_ref(), seed));
    let timeout_count =
        arguments.permit_timeouts.then(|| timeouts::add_outages(&mut history, &stalls));
    if let Some(path) = &arguments.history {
        save_history(&history, path)?;
    }
    if injector.is_none() {
        history.permit_all_refusals();
    }
    let mut summary = Summary {
        seed,
        fault_counts: injector.as_ref().map(FaultInjector::count_faults).unwrap_or_default(),
        outcome_counts: history.count_outcomes(),
        timeout_count,
        report: check(&mut history),
    };
    clients.workload.explain_violations(&mut summary.report);
    println!("{}", serde_json::to_string_pretty(&summary)?);
    let has_violations = summary.report.count_violations() > 0;
    if let Some(mut injector) = injector.filter(|_| has_violations) {
        injector.cluster.keep_files();
    }
    Ok(ExitCode::from(u8::from(has_violations)))
}

fn run_phases(
    runtime: &Runtime,
    clients: &Arc<Clients>,
    injector: Option<&FaultInjector>,
    seed: u64,
) -> History {
    let run_operations = || runtime.block_on(Arc::clone(clients).run_operations());
    let outages = match injector {
        Some(injector) => {
            injector.inject_faults_during(seed, &clients.cluster_versions, run_operations)
        }
        None => {
            run_operations();
            Vec::new()
        }
    };
    std::thread::sleep(SETTLING_DURATION);
    // With no links between nodes, a stale operator cannot catch up during the last logins.
    injector.inspect(|injector| injector.isolate_all_nodes());
    runtime.block_on(Arc::clone(clients).log_in_on_all_subsets());
    History { outages, ..clients.take_history() }
}
