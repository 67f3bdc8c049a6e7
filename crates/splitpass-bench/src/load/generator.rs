//! One process's part of a run: its threads, its descriptor budget and its progress lines.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use cpu_time::ProcessTime;
use parking_lot::Mutex;
use splitpass_history::History;
use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::cluster::Cluster;

use super::driver::Clock;
use super::worker::{Assignment, Worker};
use super::workload::Workload;
use crate::Shard;
use crate::report::{GeneratorUsage, Kind, Latencies, Report};

/// The default number of threads gives each this many logins and changes per second.
const RATE_PER_THREAD: f64 = 200.0;
/// Descriptors that are not sockets, per thread and for the process.
const RESERVED_DESCRIPTOR_COUNT: u64 = 16;
/// Keeps the connections to one node within the default range of ephemeral ports.
const MAX_DESCRIPTOR_COUNT: u64 = 100_000;
const PROGRESS_PERIOD_S: usize = 5;

/// Runs one shard of a workload.
///
/// Each thread has its own runtime, clients and schedule, so a login never moves between cores.
pub struct Generator {
    cluster: Arc<Cluster>,
    workload: Workload,
    shard: Shard,
    workers: Vec<Worker>,
}

impl Generator {
    /// Validates `workload` and registers the accounts whose passwords the run changes.
    ///
    /// It blocks, and must not be called inside a tokio runtime.
    pub fn prepare(
        cluster: Arc<Cluster>,
        workload: Workload,
        shard: Shard,
        thread_count: Option<NonZeroU32>,
    ) -> Result<Self> {
        workload.validate(shard.count)?;
        let thread_count =
            thread_count.map_or_else(|| choose_thread_count(&workload, shard), u32::from);
        let descriptor_count = splitpass_server::reserve_descriptors(MAX_DESCRIPTOR_COUNT)?;
        let socket_count = (descriptor_count / (u64::from(thread_count) + 1))
            .saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        let max_concurrency = socket_count as usize / OPERATOR_COUNT;
        ensure!(
            max_concurrency > 0,
            "the descriptor limit of {descriptor_count} is too low for {thread_count} threads"
        );
        let prepare_worker = |thread| {
            let assignment = Assignment { generator: shard, thread, max_concurrency };
            Worker::prepare(&cluster, &workload, assignment)
        };
        let workers = map_in_threads(Shard::iter_all(thread_count), prepare_worker);
        let workers = workers.into_iter().collect::<Result<_>>()?;
        Ok(Self { cluster, workload, shard, workers })
    }

    /// Runs the schedule from `start_time`, and blocks until every operation has ended.
    ///
    /// The history's times are microseconds since the Unix epoch. It lists no outages.
    pub fn run(self, start_time: SystemTime) -> Result<(Report, History)> {
        let start_us = (start_time.duration_since(SystemTime::UNIX_EPOCH))
            .context("the start time is before 1970")?
            .as_micros() as u64;
        let delay = start_time.duration_since(SystemTime::now()).unwrap_or_default();
        let clock = Clock { start: Instant::now() + delay, start_us };
        let thread_count = self.workers.len() as u32;
        let report = Arc::new(Mutex::new(Report::new(self.workload)));
        let cpu_start = ProcessTime::try_now()?;
        let (end_sender, end) = mpsc::channel();
        let operations = std::thread::scope(|scope| {
            let report = &report;
            scope.spawn(move || print_progress(report, clock.start, &end));
            let operations = map_in_threads(self.workers, |worker| worker.run(clock, report));
            drop(end_sender);
            operations
        });

        let mut report = report.lock().clone();
        report.generators.push(GeneratorUsage {
            shard: self.shard,
            start_time_ms: start_us / 1000,
            thread_count,
            cpu_time_s: cpu_start.try_elapsed()?.as_secs_f64(),
        });
        let mut history = History::new(self.cluster.get_settings(), Some(0));
        history.operations.extend(operations.into_iter().flatten());
        Ok((report, history))
    }
}

fn choose_thread_count(workload: &Workload, shard: Shard) -> u32 {
    let login_rate = workload.steps.iter().map(|step| step.login_rate).fold(0.0, f64::max);
    let rate = (login_rate + workload.change_rate) / f64::from(shard.count);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ((rate / RATE_PER_THREAD).ceil() as u32).clamp(1, core_count as u32)
}

/// Calls `function` for each input on its own thread.
fn map_in_threads<Input: Send, Output: Send>(
    inputs: impl IntoIterator<Item = Input>,
    function: impl Fn(Input) -> Output + Sync,
) -> Vec<Output> {
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            inputs.into_iter().map(|input| scope.spawn(|| function(input))).collect();
        let outputs = threads.into_iter().map(|thread| thread.join());
        outputs
            .map(|output| output.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Prints the logins of each period that have ended one second after it, until `end` is closed.
fn print_progress(report: &Mutex<Report>, start: Instant, end: &mpsc::Receiver<()>) {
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
