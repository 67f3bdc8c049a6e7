//! The part of the host of a node, a relay or a login instance. The server lives as long as the run.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use splitpass_protocol::NodeId;
use splitpass_server::NodeConfig;
use splitpass_setup::{NodeProcess, RelayProcess};

use super::fault::{FaultAction, list_actions};
use super::login_service::PROGRAM_NAME;
use super::plan::RELAY_IDENTITY_FILE;
use super::recorder::Recorder;
use super::run::{Arguments, PHASE_TIMEOUT, Participant, select_listen_address};
use super::{FaultKind, Phase, Role, sleep_until};

/// A longer log is cut at its beginning.
const MAX_LOG_BYTES: usize = 16 << 10;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The child process, and the recorder of its metrics.
struct Server<'a> {
    arguments: &'a Arguments,
    node: NodeId,
    process: NodeProcess,
    recorder: Recorder,
}

/// Runs the server through all phases after [`Phase::Join`], and copies its log to `log_path`.
pub(super) fn run(
    participant: &mut Participant,
    arguments: &Arguments,
    node: NodeId,
    log_path: &Path,
) -> Result<ExitCode> {
    // An instance needs its database.
    if participant.record.host.role == Role::Login {
        end_early_phases(participant)?;
    }
    let mut server = Server::start(participant, arguments, node, false)?;
    let result = server.supervise(participant);
    let own_log_path = server.process.get_log_path().to_owned();
    participant.record.metrics.append_restart(server.recorder.finish());
    server.process.stop()?;
    move_log(&own_log_path, log_path)?;
    result?;
    println!("{} ran to the end", participant.record.host.role);
    Ok(ExitCode::SUCCESS)
}

impl<'a> Server<'a> {
    fn start(
        participant: &Participant,
        arguments: &'a Arguments,
        node: NodeId,
        deletes_data: bool,
    ) -> Result<Self> {
        let metrics_port = participant.record.host.get_metrics_port();
        let process = start_process(participant, arguments, node, metrics_port, deletes_data)?;
        participant.process_ids.lock().push(process.get_id());
        let recorder =
            Recorder::start_for_metrics(SocketAddr::from((Ipv4Addr::LOCALHOST, metrics_port)))?;
        Ok(Self { arguments, node, process, recorder })
    }

    fn supervise(&mut self, participant: &mut Participant) -> Result<()> {
        self.process.wait_until_ready(PHASE_TIMEOUT)?;
        if participant.record.host.role != Role::Login {
            end_early_phases(participant)?;
        }
        self.process.ensure_running()?;
        if matches!(participant.record.host.role, Role::Relay | Role::Login) {
            participant.measure_round_trips();
        }
        let start_time_ms = participant.wait_for_start_signal()?;
        self.inject_faults(participant, start_time_ms)?;
        let (run, host) = (&participant.record.run, &participant.record.host);
        let is_killed = run.faults.iter().any(|it| it.kind == FaultKind::Kill && it.affects(host));
        // The server stays up for the workload even if the coordinator's host is lost.
        sleep_until(start_time_ms + run.workload.compute_duration().as_millis() as u64);
        let result = participant.end_phase(Phase::Load);
        if !is_killed {
            self.process.ensure_running()?;
        }
        result.map(drop)
    }

    /// Returns after the last action.
    fn inject_faults(&mut self, participant: &mut Participant, start_time_ms: u64) -> Result<()> {
        let record = &participant.record;
        for (time_ms, action) in list_actions(&record.run.faults, &record.host) {
            sleep_until(start_time_ms + time_ms);
            match action {
                FaultAction::Signal(signal) => {
                    self.process.send_signal(signal).context("cannot inject a fault")?;
                }
                FaultAction::Restart { deletes_data } => {
                    while self.process.ensure_running().is_ok() {
                        std::thread::sleep(EXIT_POLL_INTERVAL);
                    }
                    self.recorder.stop();
                    let next = Self::start(participant, self.arguments, self.node, deletes_data)?;
                    let previous = std::mem::replace(self, next);
                    participant.record.metrics.append_restart(previous.recorder.finish());
                }
            }
        }
        Ok(())
    }
}

/// Moves the end of the log at `source` to `destination`.
pub(super) fn move_log(source: &Path, destination: &Path) -> Result<()> {
    let log = std::fs::read(source)?;
    std::fs::write(destination, &log[log.len().saturating_sub(MAX_LOG_BYTES)..])
        .with_context(|| format!("cannot write {}", destination.display()))?;
    Ok(std::fs::remove_file(source)?)
}

fn end_early_phases(participant: &mut Participant) -> Result<()> {
    let mut phases = [Phase::Start, Phase::CopyUsers, Phase::Preload].into_iter();
    phases.try_for_each(|phase| participant.end_phase(phase).map(drop))
}

fn start_process(
    participant: &Participant,
    arguments: &Arguments,
    node: NodeId,
    metrics_port: u16,
    deletes_data: bool,
) -> Result<NodeProcess> {
    let program = &arguments.find_program()?;
    let (directory, host) = (&participant.cluster_directory, &participant.record.host);
    if host.role == Role::Login {
        let command = (&*program.with_file_name(PROGRAM_NAME), "serve");
        let command = participant.build_login_command(command, &arguments.login)?;
        let metrics_address = SocketAddr::from((Ipv4Addr::LOCALHOST, metrics_port));
        let (address, log_path) =
            (select_listen_address(host.address), directory.0.join("login.log"));
        return NodeProcess::spawn(command, address, Some(metrics_address), log_path);
    }
    let Role::Node(operator) = host.role else {
        let identity_path = directory.0.join(RELAY_IDENTITY_FILE);
        let mut command = directory.build_relay_command(program);
        command
            .arg("--certificate")
            .arg(&identity_path)
            .arg("--certificate-key")
            .arg(&identity_path);
        command.arg("--no-rate-limit").args(&arguments.relay_argument);
        let (address, log_path) =
            (select_listen_address(host.address), directory.0.join("relay.log"));
        return Ok(RelayProcess::start(command, address, metrics_port, log_path)?.process);
    };
    let config_path = participant.copy_node(arguments, operator, node)?;
    for overrides in &arguments.node_config {
        directory.configure_node(operator, node, overrides.clone())?;
    }
    let data_directory = NodeConfig::load(&config_path)?.files.data_directory;
    if deletes_data {
        std::fs::remove_dir_all(&data_directory)
            .and_then(|()| std::fs::create_dir(&data_directory))
            .with_context(|| format!("cannot empty {}", data_directory.display()))?;
    } else if !data_directory.exists() {
        let mut command = Command::new(program);
        let output = (command.args(["node", "init", "--config"]).arg(&config_path).output())
            .with_context(|| format!("cannot run {}", program.display()))?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`splitpass node init` failed: {}", message.trim());
    }
    NodeProcess::start(Command::new(program), &config_path)
}
