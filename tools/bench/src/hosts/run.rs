//! The `run` command: one host's part of a run.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools as _;
use parking_lot::Mutex;
use splitpass_protocol::OperatorIndex;
use splitpass_setup::development::DevelopmentDirectory;
use splitpass_setup::files::{Access, read_cluster, write_file};

use super::balancer::BalanceArguments;
use super::barrier::{Barrier, Timeouts, spawn_coordinator};
use super::login_service::LoginArguments;
use super::plan::{Plan, find_program, get_cluster_directory, parse_name};
use super::recorder::Recorder;
use super::{
    Fault, FaultKind, Host, HostRecord, Phase, Role, RunDescription, database, generator, server,
};
use crate::load::{Transport, WorkloadArguments};

/// From the end of the preparation to the workload. It lets the signal reach every host.
const START_DELAY_MS: u64 = 2000;
const START_DELAY_MS_PER_HOST: u64 = 10;
/// For the operations that outlast the workload, and the history checker.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// The barrier has a connection to each host.
const DESCRIPTOR_COUNT: u64 = 8192;
/// For a node's start, a generator's preparation, and its checks of a login service's tokens.
pub(super) const PHASE_TIMEOUT: Duration = Duration::from_secs(300);
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(86_400);
/// The TCP handshakes with each host. The fastest with any host of a role gives the round trip.
const PROBE_COUNT: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The arguments of `run`. All hosts need the same ones, except for the paths and `--host`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A copy of the directory that `plan` wrote. It is only read.
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// Where this host keeps its data between runs.
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Where this host writes NAME.HOST.json.gz, for `table`, and the end of its server's log.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The name of the run.
    #[arg(long, value_parser = parse_name)]
    name: String,
    /// This host's name in the plan [default: the machine's host name]
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// First register the accounts that do not exist yet.
    #[arg(long)]
    preload: bool,
    /// Hosts or roles that take no part. The plan's relays take part only with `--transport relay`.
    #[arg(long, value_name = "TARGET", value_delimiter = ',')]
    without: Vec<String>,
    /// `pause:TARGETS:START-END`, `starve:TARGETS:START-END[:PERCENT]`, `crash:TARGETS:START-END`,
    /// `kill:TARGETS:START` or `wipe:TARGETS:START`, in seconds.
    ///
    /// TARGETS are comma-separated hosts or roles. A starved process runs PERCENT of the time, by default 20.
    /// A crashed one restarts at END. A wiped one restarts at once with an empty data directory.
    #[arg(long, value_name = "FAULT")]
    fault: Vec<Fault>,
    /// Keys that replace those of node.toml in this run, such as 'worker_threads = 3'.
    #[arg(long, value_name = "TOML")]
    pub(super) node_config: Vec<toml::Table>,
    /// A further argument of `splitpass relay`.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub(super) relay_argument: Vec<String>,
    /// The splitpass program [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// A generator's threads that run clients [default: one per core]
    #[arg(long, value_name = "N")]
    pub(super) threads: Option<NonZeroUsize>,
    /// How long to wait until the command has started on all hosts.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    join_timeout: u32,
    #[command(flatten)]
    pub(super) balance: BalanceArguments,
    #[command(flatten)]
    pub(super) login: LoginArguments,
    #[command(flatten)]
    workload: WorkloadArguments,
}

/// This host's progress through a run.
pub(super) struct Participant {
    pub(super) record: HostRecord,
    /// `--state`, with a directory of its own for this host.
    pub(super) state_directory: PathBuf,
    /// This host's copy of the cluster's files.
    pub(super) cluster_directory: DevelopmentDirectory,
    /// This process and its children, whose CPU time is recorded.
    pub(super) process_ids: Arc<Mutex<Vec<u32>>>,
    barrier: Barrier,
    phase_start: Instant,
}

/// Plays this host's role until the run has ended on all hosts, and writes its record.
pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let plan = Plan::load(&arguments.plan)?;
    let run = arguments.describe_run(&plan)?;
    let machine_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
    let name = arguments.host.clone().unwrap_or_else(machine_name);
    let host = (plan.hosts.iter().find(|host| host.name == name).cloned())
        .with_context(|| format!("the plan has no host {name:?}; give --host"))?;
    if !run.hosts.contains(&host) {
        println!("{name} takes no part");
        return Ok(ExitCode::SUCCESS);
    }
    std::fs::create_dir_all(&arguments.output)
        .with_context(|| format!("cannot create {}", arguments.output.display()))?;
    let output_prefix = format!("{}.{name}", run.name);

    rlimit::increase_nofile_limit(DESCRIPTOR_COUNT)?;
    let drain_timeout = match arguments.login.login_service {
        Some(_) => PHASE_TIMEOUT,
        None => DRAIN_TIMEOUT + 2 * Duration::from_millis(run.workload.timeout_ms.into()),
    };
    let timeouts = Timeouts::from([
        (Phase::Join, Duration::from_secs(arguments.join_timeout.into())),
        (Phase::Start, 2 * PHASE_TIMEOUT),
        (Phase::CopyUsers, PRELOAD_TIMEOUT),
        (Phase::Preload, PRELOAD_TIMEOUT),
        (Phase::Prepare, PHASE_TIMEOUT),
        (Phase::Load, run.workload.compute_duration() + drain_timeout),
    ]);
    let digest = run.compute_digest()?;
    let address = SocketAddr::new(run.hosts[0].address.ip(), plan.barrier_port);
    let coordinator = (host == run.hosts[0]).then(|| {
        let listener = TcpListener::bind(select_listen_address(address))
            .with_context(|| format!("cannot listen on port {}", plan.barrier_port))?;
        let names = run.hosts.iter().map(|host| host.name.clone()).collect();
        anyhow::Ok(spawn_coordinator(
            listener,
            names,
            (&run.name, digest.clone()),
            timeouts.clone(),
        ))
    });
    let coordinator = coordinator.transpose()?;

    let state_directory = arguments.state.join(&name);
    let mut participant = Participant {
        barrier: Barrier::connect(address, &name, (&run.name, digest), timeouts)?,
        record: HostRecord::new(run, host.clone()),
        cluster_directory: get_cluster_directory(&state_directory),
        state_directory,
        process_ids: Arc::new(Mutex::new(vec![std::process::id()])),
        phase_start: Instant::now(),
    };
    let recorder = Recorder::start_for_machine(Arc::clone(&participant.process_ids))?;
    let result = participant.copy_cluster(&arguments.plan).and_then(|_lock| {
        participant.end_phase(Phase::Join)?;
        let log_path = arguments.output.join(format!("{output_prefix}.log"));
        match host.role {
            Role::Generator => generator::run(&mut participant, arguments),
            Role::Database | Role::Standby => database::run(&mut participant, arguments, &log_path),
            _ => server::run(&mut participant, arguments, plan.get_node_id(&host), &log_path),
        }
    });
    let Participant { mut record, barrier, .. } = participant;
    if let Err(error) = &result {
        barrier.report_failure(error);
        record.error = Some(format!("{error:#}"));
    }
    record.machine = recorder.finish();
    record.thin_early_samples();
    record.save(&arguments.output.join(format!("{output_prefix}.json.gz")))?;
    if let Some(thread) = coordinator {
        thread.join().expect("the coordinator does not panic");
    }
    result
}

impl Arguments {
    pub(super) fn find_program(&self) -> Result<PathBuf> {
        find_program(self.program.as_deref())
    }

    fn describe_run(&self, plan: &Plan) -> Result<RunDescription> {
        let mut workload = self.workload.build_workload()?;
        let uses_relays =
            workload.transport == Some(Transport::Relay) && workload.relays.is_empty();
        let takes_part = |host: &&Host| {
            (uses_relays || host.role != Role::Relay)
                && (self.login.login_service.is_some() || !host.role.is_of_login_service())
                && !self.without.iter().any(|target| host.matches(target))
        };
        let hosts: Vec<_> = plan.hosts.iter().filter(takes_part).cloned().collect();
        let relays = hosts.iter().filter(|host| host.role == Role::Relay);
        workload.relays.extend(relays.map(generator::build_relay_url));
        let generator_count = hosts.iter().filter(|host| host.role == Role::Generator).count();
        ensure!(generator_count > 0, "no generator takes part");
        ensure!(matches!(hosts[0].role, Role::Node(_)), "no node takes part");
        workload.validate(generator_count as u32)?;
        if self.login.login_service.is_some() {
            let counts = [Role::Login, Role::Database, Role::Standby]
                .map(|role| hosts.iter().filter(|host| host.role == role).count());
            ensure!(
                matches!(counts, [(1..), 1, 0..=1]),
                "--login-service needs login hosts, one database and at most one standby"
            );
        }
        for target in &self.without {
            let is_known = plan.hosts.iter().any(|host| host.matches(target));
            ensure!(is_known, "--without names {target:?}, which is not in the plan");
        }
        let duration_s = workload.compute_duration().as_secs() as usize;
        for fault in &self.fault {
            ensure!(fault.seconds.end <= duration_s, "{fault} ends after the run's {duration_s} s");
            for target in &fault.targets {
                ensure!(
                    hosts.iter().any(|host| host.role != Role::Generator && host.matches(target)),
                    "{fault} names {target:?}, which is no server of this run"
                );
            }
            ensure!(
                hosts.iter().filter(|host| fault.affects(host)).all(|host| match host.role {
                    Role::Database => fault.kind == FaultKind::Kill,
                    role => role != Role::Standby,
                }),
                "{fault} names a PostgreSQL server; the only such fault is a kill of the database"
            );
        }
        let (name, faults) = (self.name.clone(), self.fault.clone());
        Ok(RunDescription { name, hosts, workload, faults, has_preload: self.preload })
    }
}

impl Participant {
    /// Waits until all hosts have ended `phase`, and returns the Unix time of that in milliseconds.
    pub(super) fn end_phase(&mut self, phase: Phase) -> Result<u64> {
        self.record.phase_durations_s.insert(phase, self.phase_start.elapsed().as_secs_f64());
        let time_ms = self.barrier.wait(phase)?;
        self.record.phase_end_times_ms.insert(phase, time_ms);
        self.phase_start = Instant::now();
        Ok(time_ms)
    }

    /// Ends [`Phase::Prepare`], and returns the Unix time in milliseconds at which the workload begins.
    pub(super) fn wait_for_start_signal(&mut self) -> Result<u64> {
        let delay_ms =
            START_DELAY_MS + START_DELAY_MS_PER_HOST * self.record.run.hosts.len() as u64;
        let time_ms = (self.end_phase(Phase::Prepare)? + delay_ms).next_multiple_of(1000);
        Ok(*self.record.start_time_ms.insert(time_ms))
    }

    /// Records the round trips to the operators, and a generator's to its relays or login instances.
    ///
    /// It probes every such host, because the first packet to one may wait for ARP or for a tunnel.
    pub(super) fn measure_round_trips(&mut self) {
        let HostRecord { run, host, round_trips_ms, .. } = &mut self.record;
        let nodes =
            OperatorIndex::ALL.map(|operator| run.iter_hosts(Role::Node(operator)).collect());
        let relays = (host.role == Role::Generator).then(|| run.list_relays(host));
        let instances = relays.as_ref().map(|_| run.iter_hosts(Role::Login).collect());
        let probe_host = |host: &Host| {
            let time_handshake = |_| {
                let start = Instant::now();
                TcpStream::connect_timeout(&host.address, PROBE_TIMEOUT).ok()?;
                Some((host.role, start.elapsed()))
            };
            (0..PROBE_COUNT).filter_map(time_handshake).min()
        };
        let hosts = nodes.into_iter().chain(relays).chain(instances).flatten();
        let times = std::thread::scope(|scope| {
            let threads = hosts.map(|host| scope.spawn(move || probe_host(host))).collect_vec();
            threads.into_iter().filter_map(|it| it.join().expect("a probe does not panic")).sorted()
        });
        let fastest = times.dedup_by(|left, right| left.0 == right.0);
        round_trips_ms.extend(fastest.map(|(role, time)| (role, time.as_secs_f64() * 1e3)));
    }

    /// Locks the state directory, and copies the plan's keys and configuration into it.
    ///
    /// The programs refuse keys that others can read, and a copy of the plan may have any permissions.
    fn copy_cluster(&self, plan_directory: &Path) -> Result<File> {
        let (source, destination) =
            (get_cluster_directory(plan_directory), &self.cluster_directory);
        let state_name = self.state_directory.display();
        std::fs::create_dir_all(&self.state_directory)
            .with_context(|| format!("cannot create {state_name}"))?;
        let lock = File::create(self.state_directory.join("lock"))?;
        lock.try_lock().with_context(|| format!("another run is using {state_name}"))?;
        if destination.get_cluster_path().exists() {
            ensure!(
                read_cluster(&destination.get_cluster_path())?.get_id()
                    == read_cluster(&source.get_cluster_path())?.get_id(),
                "{state_name} has the data of another plan; delete it or choose another --state"
            );
        }
        // The operators' own files, without their nodes' directories.
        copy_files(&source.0, &destination.0, 2)?;
        Ok(lock)
    }

    /// Copies the plan's directory of one node, and returns the path of its `node.toml`.
    pub(super) fn copy_node(
        &self,
        arguments: &Arguments,
        operator: OperatorIndex,
        node: splitpass_protocol::NodeId,
    ) -> Result<PathBuf> {
        let [source, destination] =
            [&get_cluster_directory(&arguments.plan), &self.cluster_directory]
                .map(|directory| directory.get_config_path(operator, node));
        copy_files(&source.with_file_name(""), &destination.with_file_name(""), 1)?;
        Ok(destination)
    }
}

/// Returns where to listen in order to be reached at `address`, which may be no interface's.
pub(super) fn select_listen_address(address: SocketAddr) -> SocketAddr {
    let ip = match address.ip() {
        ip if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, address.port())
}

fn copy_files(source: &Path, destination: &Path, max_depth: usize) -> Result<()> {
    for entry in walkdir::WalkDir::new(source).max_depth(max_depth) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        let copy_file = || {
            std::fs::create_dir_all(path.with_file_name(""))?;
            write_file(&path, Access::Private, &std::fs::read_to_string(entry.path())?)
        };
        if entry.file_type().is_file() {
            copy_file().with_context(|| format!("cannot copy {}", entry.path().display()))?;
        }
    }
    Ok(())
}
