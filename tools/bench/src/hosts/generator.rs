//! The part of a generator's host.

use std::fs::File;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use splitpass_history::{History, Outcome};
use splitpass_protocol::OperatorIndex;
use splitpass_setup::files::read_cluster;

use super::balancer::{self, BalancerProcess};
use super::database::copy_users;
use super::run::{Arguments, Participant};
use super::{Host, HostRecord, Phase, Role};
use crate::Shard;
use crate::check::save_history;
use crate::load::{Generator, MAX_ACCOUNT_COUNT, oidc};
use crate::report::{Report, Summary};

/// The wrong passwords that this host's earlier runs had tested, in its state directory.
const GUESSES_FILE: &str = "guesses.jsonl";

/// Runs this host's shard through all phases after [`Phase::Join`], and prints one line about it.
pub(super) fn run(participant: &mut Participant, arguments: &Arguments) -> Result<ExitCode> {
    let HostRecord { run, host, .. } = participant.record.clone();
    let generators = run.iter_hosts(Role::Generator);
    let shard = Shard {
        index: generators.clone().take_while(|other| **other != host).count() as u32,
        count: generators.count() as u32,
    };
    let algorithm = arguments.login.login_service.as_deref();
    participant.end_phase(Phase::Start)?;
    balancer::undo_moves(participant, arguments, shard)?;
    if run.has_preload && algorithm.is_some() {
        copy_users(participant, shard)?;
    }
    participant.end_phase(Phase::CopyUsers)?;
    balancer::update_cluster_file(participant, arguments)?;
    if run.has_preload {
        preload_accounts(participant, shard)?;
    }
    participant.end_phase(Phase::Preload)?;

    let balancers = balancer::start_balancers(participant, arguments, shard)?;
    let mut report = match algorithm {
        Some(algorithm) => load_login_service(participant, arguments, shard, algorithm)?,
        None => load_cluster(participant, arguments, shard)?,
    };
    for lines in balancers.into_iter().map(BalancerProcess::stop) {
        participant.record.balancer_lines.extend(lines?);
    }
    report.workload = run.workload;
    let summary = Summary::compute(&report);
    participant.record.report = Some(report);
    let Summary { logins, wrong_result_count, violation_count, scheduling_lag, .. } = &summary;
    println!(
        "{} of {} logins ok, p50 {:.0} ms, p99 {:.0} ms, lag p99 {:.0} ms, {wrong_result_count} \
         wrong, {violation_count} violations",
        logins.ok_count,
        logins.scheduled_count,
        logins.p50_ms,
        logins.p99_ms,
        scheduling_lag.p99_ms
    );
    participant.end_phase(Phase::Load)?;
    Ok(summary.get_exit_code())
}

fn load_cluster(
    participant: &mut Participant,
    arguments: &Arguments,
    shard: Shard,
) -> Result<Report> {
    let HostRecord { run, host, .. } = participant.record.clone();
    let cluster = read_cluster(&participant.cluster_directory.get_cluster_path())?;
    let mut workload = run.workload.clone();
    if let relays @ [_, ..] = &run.list_relays(&host)[..] {
        let urls = relays.iter().copied().map(build_relay_url).collect();
        workload.backup_relays = std::mem::replace(&mut workload.relays, urls);
        workload.backup_relays.retain(|url| !workload.relays.contains(url));
    }
    let has_all_nodes = OperatorIndex::ALL.into_iter().all(|operator| {
        cluster.get_operator(operator).iter_nodes().count()
            == run.iter_hosts(Role::Node(operator)).count()
    });
    let key_directory = has_all_nodes.then_some(&participant.cluster_directory);
    let generator =
        Generator::prepare(Arc::new(cluster), workload, shard, arguments.threads, key_directory)?;
    participant.measure_round_trips();
    let start_time = Duration::from_millis(participant.wait_for_start_signal()?);
    let (mut report, mut history) = generator.run(SystemTime::UNIX_EPOCH + start_time)?;

    carry_guesses_over(&mut history, &participant.state_directory.join(GUESSES_FILE))?;
    report.check_history(history);
    Ok(report)
}

fn load_login_service(
    participant: &mut Participant,
    arguments: &Arguments,
    shard: Shard,
    algorithm: &str,
) -> Result<Report> {
    let cluster = Arc::new(read_cluster(&participant.cluster_directory.get_cluster_path())?);
    let (service, run) = (participant.describe_service(algorithm)?, participant.record.run.clone());
    let has_standby = run.iter_hosts(Role::Standby).count() > 0;
    let generator =
        oidc::Generator::prepare(cluster, service, run.workload, shard, arguments.threads)?;
    participant.measure_round_trips();
    let start_time = Duration::from_millis(participant.wait_for_start_signal()?);
    let mut report = generator.run(SystemTime::UNIX_EPOCH + start_time)?;
    if has_standby {
        let count = generator.check_kept_logins(&mut report);
        println!("checked the tokens of {count} logins");
    }
    Ok(report)
}

pub(super) fn build_relay_url(relay: &Host) -> String {
    format!("https://{}", relay.address)
}

/// Uses another process, so that the workload starts without the preload's memory and threads.
fn preload_accounts(participant: &Participant, shard: Shard) -> Result<()> {
    let workload = &participant.record.run.workload;
    let cluster_path = participant.cluster_directory.get_cluster_path();
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["preload", "--bulk", "--cluster"]).arg(cluster_path).args([
        format!("--accounts={}", workload.account_count),
        format!("--seed={}", workload.seed),
        format!("--shard={shard}"),
    ]);
    let mut child = command.spawn().context("cannot run the preload")?;
    participant.process_ids.lock().push(child.id());
    let status = child.wait()?;
    ensure!(status.success(), "the preload failed ({status}); its standard error has the cause");
    Ok(())
}

/// Adds the guesses in the file at `path` to `history`, and saves all guesses there.
///
/// The guess limit's window outlasts a run. Preloaded passwords never change, so nothing else that
/// an earlier run did bears on this one's results.
fn carry_guesses_over(history: &mut History, path: &Path) -> Result<()> {
    if path.exists() {
        let earlier = History::read_from(File::open(path)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
        history.operations.extend(earlier.operations);
    }
    let last_end_us = history.operations.iter().map(|it| it.end_us).max().unwrap_or_default();
    let window_us = u64::from(history.parameters.guess_window_s) * 1_000_000;
    let operations = history.operations.iter().copied().filter(|operation| {
        operation.outcome == Outcome::Rejected
            && operation.account < MAX_ACCOUNT_COUNT
            && operation.start_us + window_us > last_end_us
    });
    let guesses = History {
        parameters: history.parameters,
        operations: operations.collect(),
        outages: Vec::new(),
        partitions: Default::default(),
    };
    save_history(&guesses, path)
}

#[cfg(test)]
mod tests {
    use splitpass_history::{Action, Operation};
    use splitpass_protocol::cluster::Settings;

    use super::*;
    use crate::load::Workload;

    #[test]
    fn guesses_of_two_runs_within_one_window_count_together() {
        let directory = tempfile::tempdir().unwrap();
        let count_violations = |start_s: u64| {
            let mut history = History::new(&Settings::default(), Some(0));
            history.operations.extend((start_s..start_s + 12).map(|time_s| Operation {
                outcome: Outcome::Rejected,
                end_us: time_s * 1_000_000 + 1,
                ..Operation::new(7, Action::Guess, time_s * 1_000_000)
            }));
            carry_guesses_over(&mut history, &directory.path().join(GUESSES_FILE)).unwrap();
            let mut report = Report::new(Workload::default());
            report.check_history(history);
            report.history.count_violations().min(1)
        };
        assert_eq!([0, 4000, 4100].map(count_violations), [0, 0, 1]);
    }
}
