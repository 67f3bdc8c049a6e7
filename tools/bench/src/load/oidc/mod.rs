//! The `oidc` command: whole logins through the login service, as its page and an application make them.

mod flows;
mod http;
mod id_tokens;
mod socket;
pub(crate) mod users;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context as _, Result, ensure};
use cpu_time::ProcessTime;
use parking_lot::Mutex;
use splitpass_protocol::cluster::Cluster;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;

use self::flows::{Failure, Flows};
use super::generator::print_progress;
use super::schedule::Schedule;
use super::{Step, Workload, create_file};
use crate::report::{GeneratorUsage, Kind, Latencies, Report, Sample, Summary};
use crate::{ClusterFile, Shard};

/// Each operation has a connection, and all of them fit the default range of ephemeral ports.
const MAX_CONCURRENCY: u64 = 14_000;

/// The arguments of `oidc`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The number of preloaded accounts.
    #[arg(long, value_name = "N")]
    accounts: u64,
    /// The seed of the preload.
    #[arg(long, value_name = "S")]
    seed: u64,
    /// Print the SQL that adds the accounts to the service's database, and send nothing.
    #[arg(long)]
    print_users: bool,
    #[command(flatten)]
    service: ServiceArguments,
    /// Whole logins per second, or a comma-separated rate for each step.
    #[arg(long, value_name = "LOGINS_PER_S", value_delimiter = ',')]
    #[arg(required_unless_present = "print_users")]
    rate: Vec<f64>,
    /// The duration of each step.
    #[arg(long, value_name = "SECONDS", required_unless_present = "print_users")]
    duration: Option<u32>,
    /// Refreshes per second, with the tokens of earlier logins.
    #[arg(long, value_name = "PER_S", default_value_t = 0.0)]
    refresh_rate: f64,
    /// Userinfo calls per second, with the tokens of earlier logins.
    #[arg(long, value_name = "PER_S", default_value_t = 0.0)]
    userinfo_rate: f64,
    /// The timeout for one operation.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 10_000)]
    timeout_ms: u32,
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
    /// Print JSON instead of a table.
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub(crate) struct ServiceArguments {
    /// The service's origin.
    #[arg(long, value_name = "URL", required_unless_present = "print_users")]
    pub(crate) origin: Option<String>,
    /// Comma-separated instances, of which each connection takes the least busy that answers [default: the origin's]
    #[arg(long, value_name = "IP:PORT", value_delimiter = ',')]
    pub(crate) address: Vec<SocketAddr>,
    /// Certificates to trust besides the system's, in PEM.
    #[arg(long, value_name = "FILE")]
    pub(crate) ca: Option<PathBuf>,
    /// A confidential client. For --refresh-rate it needs the grant type refresh_token.
    #[arg(long, value_name = "ID", required_unless_present = "print_users")]
    pub(crate) client_id: Option<String>,
    /// Its secret.
    #[arg(long, value_name = "SECRET", required_unless_present = "print_users")]
    pub(crate) client_secret: Option<String>,
    /// One of its redirect URIs. It gets no request.
    #[arg(long, value_name = "URI", required_unless_present = "print_users")]
    pub(crate) redirect_uri: Option<String>,
}

/// One part of a workload, after its first login.
pub(crate) struct Generator {
    flows: Arc<Flows>,
    workload: Workload,
    shard: Shard,
    permit_count: usize,
    runtime: Runtime,
}

/// What the tasks of a run share.
struct Run {
    flows: Arc<Flows>,
    start: Instant,
    timeout: Duration,
    login_permits: Semaphore,
    /// For refreshes and userinfo calls, whose backlog must drop no login.
    call_permits: Semaphore,
    report: Mutex<Report>,
}

/// Runs one generator and prints its summary.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (cluster, shard) = (arguments.cluster.load()?, arguments.shard);
    if arguments.print_users {
        let indices = shard.split_range(0..arguments.accounts);
        return users::print_users(&cluster, arguments.seed, indices).map(|()| ExitCode::SUCCESS);
    }
    let duration_s = arguments.duration.unwrap_or_default();
    let create_step = |&login_rate| Step { duration_s, login_rate, ..Step::default() };
    let workload = Workload {
        account_count: arguments.accounts,
        seed: arguments.seed,
        steps: arguments.rate.iter().map(create_step).collect(),
        refresh_rate: arguments.refresh_rate,
        userinfo_rate: arguments.userinfo_rate,
        timeout_ms: arguments.timeout_ms,
        ..Workload::default()
    };
    workload.validate(shard.count)?;
    let output_file = arguments.output.as_deref().map(create_file).transpose()?;
    let generator =
        Generator::prepare(cluster, arguments.service, workload, shard, arguments.threads)?;
    let now = SystemTime::now();
    let start_time = (arguments.start_at)
        .map_or(now, |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()));
    ensure!(now <= start_time, "the generator was ready only after --start-at");
    let report = generator.run(start_time)?;
    if let Some(file) = output_file {
        report.save(file).context("cannot write the --output file")?;
    }
    Summary::compute(&report).print(arguments.json)
}

impl Generator {
    /// `workload` must be valid.
    pub(crate) fn prepare(
        cluster: Arc<Cluster>,
        service: ServiceArguments,
        workload: Workload,
        shard: Shard,
        thread_count: Option<NonZeroUsize>,
    ) -> Result<Self> {
        let schedule = Schedule::new(&workload, shard);
        let counts =
            [Kind::Login, Kind::Refresh, Kind::Userinfo].map(|it| schedule.count_arrivals(it));
        ensure!(
            counts.iter().sum::<u64>() == schedule.count_all_arrivals(),
            "a workload for the login service can have only logins, refreshes and userinfo calls"
        );
        let descriptor_count = splitpass_server::reserve_descriptors(3 * MAX_CONCURRENCY)?;
        let thread_count = thread_count.map_or_else(std::thread::available_parallelism, Ok)?.get();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(thread_count).event_interval(8).enable_all().build()?;
        let flows = Arc::new(runtime.block_on(Flows::prepare(cluster, service, &workload, shard))?);
        Ok(Self { flows, workload, shard, permit_count: descriptor_count as usize / 3, runtime })
    }

    /// Runs the schedule from `start_time`, and returns when all operations have ended.
    pub(crate) fn run(&self, start_time: SystemTime) -> Result<Report> {
        let delay = start_time.duration_since(SystemTime::now()).unwrap_or_default();
        let run = Arc::new(Run {
            flows: Arc::clone(&self.flows),
            start: Instant::now() + delay,
            timeout: Duration::from_millis(self.workload.timeout_ms.into()),
            login_permits: Semaphore::new(self.permit_count),
            call_permits: Semaphore::new(self.permit_count / 2),
            report: Mutex::new(Report::new(self.workload.clone())),
        });
        let cpu_start = ProcessTime::try_now()?;
        run_schedule(&run, Schedule::new(&self.workload, self.shard), &self.runtime);

        let mut report = run.report.lock().clone();
        let lag = Latencies::compute(&report.scheduling_lag, 0..usize::MAX);
        report.generators.push(GeneratorUsage {
            lag_p99_ms: lag.p99_ms,
            worst_interval_lag_p99_ms: lag.worst_interval_p99_ms,
            shard: self.shard,
            start_time_ms: start_time.duration_since(SystemTime::UNIX_EPOCH)?.as_millis() as u64,
            thread_count: self.runtime.metrics().num_workers() as u32,
            cpu_time_s: cpu_start.try_elapsed()?.as_secs_f64(),
        });
        Ok(report)
    }

    /// Counts each kept login whose access token no longer works as a wrong result. Returns how many
    /// it has checked.
    pub(crate) fn check_kept_logins(&self, report: &mut Report) -> usize {
        let results = self.runtime.block_on(self.flows.check_kept_logins());
        for failure in results.iter().filter_map(|result| result.as_ref().err()) {
            report.record_wrong_result(format!("after the run: {failure}"));
        }
        results.len()
    }
}

fn run_schedule(run: &Arc<Run>, schedule: Schedule, runtime: &Runtime) {
    std::thread::scope(|scope| {
        let (_end_sender, end) = mpsc::channel();
        scope.spawn(move || print_progress(&run.report, run.start, &end));
        let tasks = TaskTracker::new();
        for (time, kind) in schedule {
            std::thread::sleep((run.start + time).saturating_duration_since(Instant::now()));
            tasks.spawn_on(Arc::clone(run).run_operation(kind, time), runtime.handle());
        }
        tasks.close();
        runtime.block_on(tasks.wait());
    });
}

impl Run {
    async fn run_operation(self: Arc<Self>, kind: Kind, scheduled_time: Duration) {
        // The runtime starts a task from another thread ahead of its backlog, which the lag must show.
        tokio::task::yield_now().await;
        let due = self.start + scheduled_time;
        let lag = Some(due.elapsed());
        let operation = async {
            let permits =
                if kind == Kind::Login { &self.login_permits } else { &self.call_permits };
            let _permit = permits.try_acquire().map_err(|_| Failure::Dropped)?;
            match kind {
                Kind::Refresh => self.flows.refresh().await,
                Kind::Userinfo => self.flows.fetch_userinfo().await,
                _ => Box::pin(self.flows.log_in()).await,
            }
        };
        let result = tokio::time::timeout(self.timeout, operation).await;
        let failure = result.unwrap_or(Err(Failure::Timeout)).err();
        let (latency, mut report) = (failure.is_none().then(|| due.elapsed()), self.report.lock());
        let describe = |it| format!("{:.1} s: {kind:?}: {it}", scheduled_time.as_secs_f64());
        match &failure {
            Some(failure @ Failure::WrongResult(_)) => {
                report.record_wrong_result(describe(failure))
            }
            Some(failure) => report.record_failure(describe(failure)),
            None => {}
        }
        let result = failure.as_ref().map_or("ok", Into::into);
        let (rounds, range) = (None, None);
        report.record_sample(Sample { kind, scheduled_time, lag, latency, rounds, range, result });
    }
}
