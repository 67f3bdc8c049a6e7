//! The `load` command and its engine.

mod changes;
mod driver;
mod generator;
mod meter;
mod network;
pub mod oidc;
mod operations;
mod platform;
mod ranges;
mod relays;
mod schedule;
mod selection;
mod sessions;
mod workload;

use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};

pub use self::generator::Generator;
pub(crate) use self::platform::create_platform;
pub(crate) use self::selection::AccountSelector;
pub(crate) use self::workload::MAX_ACCOUNT_COUNT;
pub use self::workload::{
    Botnet, Connections, Mix, Network, Popularity, Returning, Step, Transport, Workload,
};
use crate::report::Summary;
use crate::{ClusterFile, Shard};

/// The arguments of `load`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Run only this part of the workload, counting from 0.
    #[arg(long, value_name = "INDEX/COUNT", default_value_t = Shard::WHOLE)]
    shard: Shard,
    /// Begin at this time, in seconds since the Unix epoch [default: when ready]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Threads that run clients [default: one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Write the result file for `merge`.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write every operation, for `check`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Print JSON instead of a table.
    #[arg(long)]
    json: bool,
}

/// The options that define a [`Workload`].
#[derive(Debug, clap::Args)]
pub struct WorkloadArguments {
    /// A TOML workload. It is scaled first; the other options then replace its values.
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Multiply the workload's rates and numbers of accounts.
    #[arg(long, value_name = "FACTOR", requires = "workload")]
    scale: Option<f64>,
    /// The number of preloaded accounts.
    #[arg(long, value_name = "N", required_unless_present = "workload")]
    accounts: Option<u64>,
    /// The seed of the preload.
    #[arg(long, value_name = "S", required_unless_present = "workload")]
    seed: Option<u64>,
    /// The login rate, or a comma-separated rate for each step.
    #[arg(long, value_name = "LOGINS_PER_S", value_delimiter = ',')]
    #[arg(required_unless_present = "workload")]
    rate: Vec<f64>,
    /// The duration of every step, or a comma-separated duration for each.
    #[arg(long, value_name = "SECONDS", value_delimiter = ',')]
    #[arg(required_unless_present = "workload")]
    duration: Vec<u32>,
    /// The rate of attempts with unregistered usernames, or a comma-separated rate for each step.
    #[arg(long, value_name = "PER_S", value_delimiter = ',')]
    stuffing_rate: Vec<f64>,
    /// The only carrier for messages that fit it [default: the client's choice]
    #[arg(long, value_name = "CARRIER")]
    transport: Option<Transport>,
    /// A relay, or comma-separated relays over which the operations are balanced.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    relay: Vec<String>,
    /// [default: fresh]
    #[arg(long)]
    connections: Option<Connections>,
    /// Password changes per second [default: 0]
    #[arg(long, value_name = "PER_S")]
    change_rate: Option<f64>,
    /// Checks per second of whether an earlier login's session is current [default: 0]
    #[arg(long, value_name = "PER_S")]
    session_check_rate: Option<f64>,
    /// Hold each handshake open for this long, as a real Argon2id run does [default: 0]
    #[arg(long, value_name = "MILLISECONDS")]
    hold_ms: Option<u32>,
    /// Let an idle thread collect events for this long, which saves CPU and adds latency [default: 0]
    #[arg(long, value_name = "MICROSECONDS")]
    poll_interval_us: Option<u16>,
    /// The client's timeout for one operation [default: 10000]
    #[arg(long, value_name = "MILLISECONDS")]
    timeout_ms: Option<u32>,
}

/// Runs one generator and prints its summary.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let workload = arguments.workload.build_workload()?;
    let cluster = arguments.cluster.load()?;
    let generator =
        Generator::prepare(cluster, workload, arguments.shard, arguments.threads, None)?;
    let output_file = arguments.output.as_deref().map(create_file).transpose()?;
    let history_file = arguments.history.as_deref().map(create_file).transpose()?;

    let now = SystemTime::now();
    let start_time = (arguments.start_at)
        .map_or(now, |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()));
    let delay_s = now.duration_since(start_time).unwrap_or_default().as_secs_f64();
    ensure!(now <= start_time, "the generator was ready {delay_s:.1} s after --start-at");
    let (mut report, history) = generator.run(start_time)?;

    if let Some(file) = history_file {
        history.write_to(file).context("cannot write the --history file")?;
    }
    report.check_history(history);
    if let Some(file) = output_file {
        report.save(file).context("cannot write the --output file")?;
    }
    Summary::compute(&report).print(arguments.json)
}

impl WorkloadArguments {
    /// Reads the workload's file and applies the options.
    pub fn build_workload(&self) -> Result<Workload> {
        let mut workload =
            self.workload.as_deref().map(Workload::load).transpose()?.unwrap_or_default();
        if let Some(factor) = self.scale {
            ensure!(factor > 0.0, "--scale is {factor}; it must be above 0");
            workload.apply_scale(factor);
        }
        let steps = &workload.steps;
        let rates = select_values(&self.rate, steps.iter().map(|step| step.login_rate));
        let durations = select_values(&self.duration, steps.iter().map(|step| step.duration_s));
        let stuffing_rates = steps.iter().map(|step| step.stuffing_rate);
        let mut stuffing_rates = select_values(&self.stuffing_rate, stuffing_rates);
        if stuffing_rates.iter().all(|rate| *rate == 0.0) {
            stuffing_rates = vec![0.0];
        }
        let steps = itertools::izip!(
            &rates,
            repeat_for_steps(&durations, rates.len(), "--duration")?,
            repeat_for_steps(&stuffing_rates, rates.len(), "--stuffing-rate")?
        );
        Ok(Workload {
            account_count: self.accounts.unwrap_or(workload.account_count),
            seed: self.seed.unwrap_or(workload.seed),
            connections: self.connections.unwrap_or(workload.connections),
            timeout_ms: self.timeout_ms.unwrap_or(workload.timeout_ms),
            hold_ms: self.hold_ms.unwrap_or(workload.hold_ms),
            poll_interval_us: self.poll_interval_us.unwrap_or(workload.poll_interval_us),
            steps: steps
                .map(|(&login_rate, &duration_s, &stuffing_rate)| Step {
                    duration_s,
                    login_rate,
                    stuffing_rate,
                })
                .collect(),
            transport: self.transport.or(workload.transport),
            relays: select_values(&self.relay, workload.relays.iter().cloned()),
            change_rate: self.change_rate.unwrap_or(workload.change_rate),
            session_check_rate: self.session_check_rate.unwrap_or(workload.session_check_rate),
            ..workload
        })
    }
}

/// Returns the values of an option, or `defaults` if it has none.
fn select_values<T: Clone>(values: &[T], defaults: impl Iterator<Item = T>) -> Vec<T> {
    if values.is_empty() { defaults.collect() } else { values.to_vec() }
}

/// Returns one of the `values` of `option` for each of `step_count` steps.
fn repeat_for_steps<'a, T>(
    values: &'a [T],
    step_count: usize,
    option: &str,
) -> Result<impl Iterator<Item = &'a T> + use<'a, T>> {
    ensure!(
        values.len() == 1 || values.len() == step_count,
        "there are {} values of {option} for {step_count} rates; give one, or one for each --rate",
        values.len()
    );
    Ok(values.iter().cycle())
}

fn create_file(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}
