//! One process's part of a run: its preparation, its schedule and its progress lines.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use cpu_time::ProcessTime;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use parking_lot::Mutex;
use splitpass_history::History;
use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::cluster::Cluster;
use splitpass_setup::development::DevelopmentDirectory;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;

use super::changes::ChangePool;
use super::driver::{Clock, Driver, User};
use super::meter::Meter;
use super::operations::{CHANGING_IDS, Operations, Run};
use super::ranges::AccountRanges;
use super::schedule::Schedule;
use super::selection::AccountSelector;
use super::workload::{Connections, Step, Transport, Workload};
use crate::preload::{offer_new_accounts, register_accounts};
use crate::report::{GeneratorUsage, Kind, Latencies, Report};
use crate::{AccountSet, Shard};

/// Descriptors that are not sockets.
const RESERVED_DESCRIPTOR_COUNT: u64 = 64;
/// Keeps the connections to one node within the default range of ephemeral ports.
const MAX_DESCRIPTOR_COUNT: u64 = 100_000;
/// An operation through a relay has one connection, and a second if that is silent.
const RELAYED_CONNECTION_COUNT: usize = 2;
/// The logins before the run, whose tokens the first session checks use.
const FIRST_TOKEN_COUNT: u64 = 16;
/// The most registrations in progress per thread.
const REGISTRATION_CONCURRENCY: usize = 16;
/// The task polls after which a busy thread reads its sockets. A client's poll can take 0.5 ms.
const EVENT_INTERVAL: u32 = 8;
/// About 1 GB of address space, of which only the used part takes memory.
const MAX_RESERVED_OPERATION_COUNT: usize = 10_000_000;
const PROGRESS_PERIOD_S: usize = 5;

/// Runs one shard of a workload.
pub struct Generator {
    cluster: Arc<Cluster>,
    workload: Workload,
    shard: Shard,
    runtime: Runtime,
    schedule: Schedule,
    operations: Operations,
}

impl Generator {
    /// Validates `workload` and registers the accounts whose passwords the run changes.
    ///
    /// With the operators' keys in `key_directory`, it certifies those itself, which is far faster. It
    /// blocks, and must not be called inside a tokio runtime.
    pub fn prepare(
        cluster: Arc<Cluster>,
        workload: Workload,
        shard: Shard,
        thread_count: Option<NonZeroUsize>,
        key_directory: Option<&DevelopmentDirectory>,
    ) -> Result<Self> {
        workload.validate(shard.count)?;
        let has_oidc = workload.refresh_rate + workload.userinfo_rate > 0.0;
        ensure!(!has_oidc, "only the command oidc sends refresh_rate and userinfo_rate");
        let descriptor_count = splitpass_server::reserve_descriptors(MAX_DESCRIPTOR_COUNT)?;
        let is_relayed = workload.transport == Some(Transport::Relay);
        let max_concurrency = descriptor_count.saturating_sub(RESERVED_DESCRIPTOR_COUNT) as usize
            / if is_relayed { RELAYED_CONNECTION_COUNT } else { OPERATOR_COUNT };
        // An operation may open connections. Linux searches a nearly full range for milliseconds.
        let max_concurrency =
            max_concurrency.min(count_ephemeral_ports().unwrap_or(usize::MAX) / 2);
        ensure!(max_concurrency > 0, "the descriptor limit of {descriptor_count} is too low");
        if let Some(warning) = check_time_wait(&workload, shard) {
            eprintln!("warning: {warning}");
        }
        let thread_count = thread_count.map_or_else(std::thread::available_parallelism, Ok)?.get();
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count).event_interval(EVENT_INTERVAL).enable_all();
        let poll_interval = Duration::from_micros(workload.poll_interval_us.into());
        if !poll_interval.is_zero() {
            // A thread that has run out of tasks lets events accumulate, so that they share a wake-up.
            builder.on_thread_park(move || std::thread::sleep(poll_interval));
        }
        let runtime = builder.build()?;
        let schedule = Schedule::new(&workload, shard);
        let driver = Driver::new(&cluster, &workload, max_concurrency);
        runtime.spawn(driver.follow_cluster());

        let change_count = schedule.count_arrivals(Kind::Change);
        let fraction =
            f64::from(workload.change_period_s) / workload.compute_duration().as_secs_f64();
        let indices = 0..((change_count as f64 * fraction) as u64 + 2).min(change_count);
        let concurrency = max_concurrency.min(REGISTRATION_CONCURRENCY * thread_count);
        let accounts = runtime.block_on(async {
            if let Some(directory) = key_directory {
                let (cluster, accounts) = (Arc::clone(&cluster), AccountSet::generate());
                match offer_new_accounts(cluster, directory, accounts.clone(), indices.end).await {
                    Ok(()) => return Ok(accounts),
                    // An offer needs all five operators, and a registration only three.
                    Err(error) => eprintln!("registering through the client, because: {error:#}"),
                }
            }
            // Paxos could certify a second state for an account that some operators were offered.
            let (client, accounts) = (driver.get_setup_client(), AccountSet::generate());
            register_accounts(client, &accounts, indices.clone(), concurrency, |_| ()).await?;
            anyhow::Ok(accounts)
        })?;
        let mut pool = ChangePool::new(workload.change_login_delay_s);
        for (index, id) in std::iter::zip(indices, shard.split_range(CHANGING_IDS)) {
            pool.add_idle(User::new(id, &accounts, index).with_device_key());
        }

        let selector = AccountSelector::new(&workload, shard);
        let preloaded_accounts = AccountSet::from_seed(workload.seed);
        let device_count = shard.split_count(workload.returning.device_count);
        let token_count = if workload.session_check_rate > 0.0 { FIRST_TOKEN_COUNT } else { 0 };
        let returning_users = (0..device_count.max(token_count)).map(|_| {
            let index = selector.choose_uniform(&mut rand::rng());
            driver.log_in_first(User::new(index, &preloaded_accounts, index).with_device_key())
        });
        let returning_users = stream::iter(returning_users).buffer_unordered(concurrency);
        let mut returning_users: VecDeque<_> = runtime.block_on(returning_users.try_collect())?;
        returning_users.truncate(device_count as usize);

        let operations = Operations {
            driver,
            selector,
            ranges: AccountRanges::new(&cluster),
            preloaded_accounts,
            returning_users: Mutex::new(returning_users),
            unknown_accounts: AccountSet::generate(),
            pool: Mutex::new(pool),
            try_revoked_passwords: workload.mix.try_revoked_passwords,
            permits: Semaphore::new(max_concurrency),
            check_permits: Semaphore::new(max_concurrency),
        };
        Ok(Self { cluster, workload, shard, runtime, schedule, operations })
    }

    /// Runs the schedule from `start_time`, and blocks until every operation has ended.
    ///
    /// The history's times are microseconds since the Unix epoch. It lists no outages.
    pub fn run(self, start_time: SystemTime) -> Result<(Report, History)> {
        let Self { cluster, workload, shard, runtime, schedule, operations } = self;
        let start_us = (start_time.duration_since(SystemTime::UNIX_EPOCH))
            .context("the start time is before 1970")?
            .as_micros() as u64;
        let start =
            Instant::now() + start_time.duration_since(SystemTime::now()).unwrap_or_default();
        let poll_interval = Duration::from_micros(workload.poll_interval_us.into());
        // A change is followed by at most one unscheduled login.
        let operation_count =
            (schedule.count_all_arrivals() + schedule.count_arrivals(Kind::Change)) as usize;
        let run = Arc::new(Run {
            operations,
            clock: Clock { start, start_us },
            meter: Meter::new(),
            // Copying it as it grows would stop every thread.
            history: Mutex::new(Vec::with_capacity(
                operation_count.min(MAX_RESERVED_OPERATION_COUNT),
            )),
            report: Mutex::new(Report::new(workload)),
        });
        let cpu_start = ProcessTime::try_now()?;
        let mut traffic = Vec::new();
        std::thread::scope(|scope| {
            let (report, (_end_sender, end)) = (&run.report, mpsc::channel());
            scope.spawn(move || print_progress(report, start, &end));
            let tasks = TaskTracker::new();
            // This thread only keeps time: the runtime's timers would add up to a millisecond.
            for (time, kind) in schedule {
                let (run, due) = (Arc::clone(&run), start + time);
                if let Some(delay) = due.checked_duration_since(Instant::now()) {
                    std::thread::sleep(delay.max(poll_interval));
                }
                while traffic.len() < time.as_secs() as usize {
                    traffic.push(run.meter.take_traffic());
                }
                let task =
                    async move { run.meter.measure(kind, run.run_operation(kind, due)).await };
                tasks.spawn_on(task, runtime.handle());
            }
            tasks.close();
            runtime.block_on(tasks.wait());
            runtime.block_on(run.operations.driver.wait_until_idle());
        });

        let mut report = run.report.lock().clone();
        traffic.push(run.meter.take_traffic());
        report.traffic = traffic;
        for (kind, packets) in run.meter.count_packets() {
            report.series.entry(kind).or_default().packets = packets;
        }
        let lag = Latencies::compute(&report.scheduling_lag, 0..usize::MAX);
        report.generators.push(GeneratorUsage {
            lag_p99_ms: lag.p99_ms,
            worst_interval_lag_p99_ms: lag.worst_interval_p99_ms,
            shard,
            start_time_ms: start_us / 1000,
            thread_count: runtime.metrics().num_workers() as u32,
            cpu_time_s: cpu_start.try_elapsed()?.as_secs_f64(),
        });
        let mut history = History::new(cluster.get_settings(), Some(0));
        history.operations = std::mem::take(&mut run.history.lock());
        Ok((report, history))
    }
}

/// Returns a warning if closed connections to one relay would hold over half of the ephemeral ports.
fn check_time_wait(workload: &Workload, shard: Shard) -> Option<String> {
    const TIME_WAIT_S: f64 = 60.0;
    let relay_count = NonZeroUsize::new(workload.relays.len())?.get() as f64;
    let get_rate =
        |step: &Step| step.login_rate * (1.0 + workload.mix.typo_fraction) + step.stuffing_rate;
    let rate = workload.steps.iter().map(get_rate).fold(0.0, f64::max) / f64::from(shard.count);
    let (needed_count, port_count) = (rate * TIME_WAIT_S / relay_count, count_ephemeral_ports()?);
    let reuse = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_tw_reuse").ok()?;
    let is_reused = reuse.trim() == "1" || workload.relays[0].contains("//127.");
    let is_fresh = workload.connections == Connections::Fresh;
    (is_fresh && !is_reused && 2.0 * needed_count > port_count as f64).then(|| {
        format!(
            "connections in TIME_WAIT will hold {needed_count:.0} of the {port_count} ephemeral \
             ports for each relay; set net.ipv4.tcp_tw_reuse to 1"
        )
    })
}

/// Returns `None` on other systems than Linux.
fn count_ephemeral_ports() -> Option<usize> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    last.parse::<usize>().ok()?.checked_sub(first.parse().ok()?)
}

/// Prints the logins of each period that have ended one second after it, until `end` is closed.
pub(super) fn print_progress(report: &Mutex<Report>, start: Instant, end: &mpsc::Receiver<()>) {
    for start_s in (0..).step_by(PROGRESS_PERIOD_S) {
        let seconds = start_s..start_s + PROGRESS_PERIOD_S;
        let time = start + Duration::from_secs(seconds.end as u64 + 1);
        let timeout = time.saturating_duration_since(Instant::now());
        if end.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout) {
            return;
        }
        let [logins, lag] = {
            let report = report.lock();
            [report.get_latencies(Kind::Login), &report.scheduling_lag]
                .map(|histograms| Latencies::compute(histograms, seconds.clone()))
        };
        eprintln!(
            "{seconds:?} s: {} logins ok, {} failed, p50 {:.1} ms, p99 {:.1} ms, lag p99 {:.1} ms",
            logins.ok_count,
            logins.scheduled_count - logins.ok_count,
            logins.p50_ms,
            logins.p99_ms,
            lag.p99_ms
        );
    }
}
