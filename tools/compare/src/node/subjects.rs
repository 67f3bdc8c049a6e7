//! The processes that are compared, and their CPU time.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use splitpass_protocol::cluster::Settings;
use splitpass_testkit::{ClusterOptions, TestCluster};

use super::NodeArguments;
use super::peer_client::PeerClient;
use crate::peer::Peer;

const CRYPTOGRAPHY_LOGIN_COUNT: u32 = 4000;
/// The rates of the seconds before a measurement.
const RAMP_FRACTIONS: [f64; 4] = [0.25, 0.5, 0.75, 1.0];
/// Leaves a load generator at least 1 s to start.
const START_DELAY_S: u64 = 2;

/// Logins per second, and the duration in seconds.
pub(super) type Step = (f64, u32);

/// The result of one run.
pub(super) struct Sample {
    /// Per verified login and process.
    pub(super) cpu_us: f64,
    pub(super) failed_count: u64,
}

/// Five nodes with preloaded accounts.
pub(super) struct NodeCluster {
    cluster: TestCluster,
    account_count: u64,
}

/// The peer server. It exits when this value is dropped, which closes its standard input.
pub(super) struct PeerProcess {
    child: Child,
    client: PeerClient,
}

#[derive(Deserialize)]
struct LoadSummary {
    scheduled_count: u64,
    ok_count: u64,
}

/// Returns the time of `opaque-ke`'s server start and finish, in microseconds.
pub(super) fn measure_peer_cryptography() -> Result<f64> {
    let (mut peer, mut server_time, mut client_time) =
        (Peer::new()?, Duration::ZERO, Duration::ZERO);
    for _ in 0..CRYPTOGRAPHY_LOGIN_COUNT {
        peer.run_login(&mut server_time, &mut client_time)?;
    }
    Ok((server_time / CRYPTOGRAPHY_LOGIN_COUNT).as_secs_f64() * 1e6)
}

impl NodeCluster {
    pub(super) fn start(arguments: &NodeArguments) -> Result<Self> {
        let mut options = ClusterOptions::default();
        options.settings.partition_count = Settings::default().partition_count;
        options
            .node_template
            .insert("worker_threads".into(), i64::from(arguments.worker_threads).into());
        let this =
            Self { cluster: TestCluster::start_with(options), account_count: arguments.accounts };
        this.run_bench(&["preload", "--bulk"])?;
        Ok(this)
    }

    /// Each login is a new client's, which has no connection, cookie or round-trip estimate.
    pub(super) fn measure_load(&self, rate: f64, duration_s: u32) -> Result<Sample> {
        let get_id = |operator| self.cluster.with_node(operator, 1, |node| Ok(node.get_id()));
        measure_processes(&[1, 2, 3, 4, 5].map(get_id), rate, duration_s, |start_time, steps| {
            let start_s = start_time.duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
            let mut arguments = vec![format!("--start-at={start_s}")];
            for (rate, duration_s) in steps {
                arguments.extend([format!("--rate={rate}"), format!("--duration={duration_s}")]);
            }
            let arguments = arguments.iter().map(String::as_str);
            let arguments: Vec<_> =
                ["load", "--json", "--connections=fresh"].into_iter().chain(arguments).collect();
            Ok(serde_json::from_slice(&self.run_bench(&arguments)?)?)
        })
    }

    /// Returns the command's standard output. `load` fails on a wrong result.
    fn run_bench(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let output = Command::new(std::env::current_exe()?)
            .args(arguments)
            .args(["--seed=1", &format!("--accounts={}", self.account_count), "--cluster"])
            .arg(self.cluster.get_directory().get_cluster_path())
            .output()?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments:?} ended with {}: {stderr}", output.status);
        Ok(output.stdout)
    }
}

impl PeerProcess {
    pub(super) fn start(arguments: &NodeArguments) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .arg("peer-server")
            .args([arguments.accounts.to_string(), arguments.worker_threads.to_string()])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let line = child.stdout.take().and_then(|stdout| BufReader::new(stdout).lines().next());
        let endpoint = serde_json::from_str(&line.context("the peer server exited")??)?;
        Ok(Self { child, client: PeerClient::new(endpoint, arguments.accounts)? })
    }

    pub(super) fn measure_load(&self, rate: f64, duration_s: u32) -> Result<Sample> {
        measure_processes(&[self.child.id()], rate, duration_s, |start_time, steps| {
            sleep_until(start_time);
            let ok_count = self.client.run_load(steps)?;
            Ok(LoadSummary { scheduled_count: ok_count, ok_count })
        })
    }
}

/// Ramps the load up, so that caches and allocators are warm, and measures only the last step.
fn measure_processes(
    process_ids: &[u32],
    rate: f64,
    duration_s: u32,
    run_load: impl FnOnce(SystemTime, &[Step]) -> Result<LoadSummary> + Send,
) -> Result<Sample> {
    let ramp = RAMP_FRACTIONS.map(|fraction| (rate * fraction, 1));
    let steps = [&ramp[..], &[(rate, duration_s)]].concat();
    let start_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + START_DELAY_S;
    let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(start_s);
    let read_total_at = |offset_s: u32| {
        sleep_until(start_time + Duration::from_secs(ramp.len() as u64 + u64::from(offset_s)));
        process_ids.iter().map(|id| read_cpu_us(*id)).sum::<Result<f64>>()
    };
    std::thread::scope(|scope| {
        let load = scope.spawn(|| run_load(start_time, &steps));
        let (start_us, end_us) = (read_total_at(0)?, read_total_at(duration_s)?);
        let LoadSummary { scheduled_count, ok_count } = load.join().expect("the load panicked")?;
        // Every failure is charged to the measured step.
        let failed_count = scheduled_count - ok_count;
        let login_count = rate * f64::from(duration_s) - failed_count as f64;
        let cpu_us = (end_us - start_us) / process_ids.len() as f64 / login_count.max(1.0);
        Ok(Sample { cpu_us, failed_count })
    })
}

fn sleep_until(time: SystemTime) {
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

/// Returns the user and system time of all threads of a process.
fn read_cpu_us(process_id: u32) -> Result<f64> {
    const TICK_US: f64 = 1e4;
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat"))?;
    // `utime` and `stime` are fields 14 and 15. Field 2, in parentheses, may contain spaces.
    let fields = text.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).map(|ticks| Ok(ticks.parse::<f64>()? * TICK_US)).sum()
}
