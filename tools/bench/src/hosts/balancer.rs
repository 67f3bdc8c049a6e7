//! The operators' balancers, which run on the generators' hosts because no fault hits those.

use std::io::{BufRead as _, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use splitpass_protocol::OperatorIndex;

use super::run::{Arguments, Participant};
use super::{BalancerLine, get_unix_time_ms};
use crate::Shard;

/// The options of `run` that move partitions.
#[derive(Debug, clap::Args)]
pub(super) struct BalanceArguments {
    /// Run `splitpass operator balance --watch` for each operator during the workload.
    #[arg(long)]
    balance: bool,
    /// A further argument of that command.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true, requires = "balance")]
    balance_argument: Vec<String>,
    /// First undo the moves of earlier runs, with `splitpass operator reshard`.
    #[arg(long)]
    reshard: bool,
}

/// A running balancer. It ends with its standard input.
pub(super) struct BalancerProcess {
    child: Child,
    reader: JoinHandle<Vec<BalancerLine>>,
}

/// Reshards this generator's operators, if the arguments say so.
pub(super) fn undo_moves(
    participant: &Participant,
    arguments: &Arguments,
    shard: Shard,
) -> Result<()> {
    for operator in list_operators(shard).filter(|_| arguments.balance.reshard) {
        let mut command = build_command(participant, arguments, operator)?;
        command.arg("reshard");
        run_to_end(command)?;
    }
    Ok(())
}

/// Adds the moves of earlier runs to this host's `cluster.json`.
pub(super) fn update_cluster_file(participant: &Participant, arguments: &Arguments) -> Result<()> {
    let mut command = Command::new(arguments.find_program()?);
    command
        .args(["update-cluster", "--cluster"])
        .arg(participant.cluster_directory.get_cluster_path());
    run_to_end(command)
}

/// Starts the balancers of this generator's operators, if the arguments say so.
pub(super) fn start_balancers(
    participant: &Participant,
    arguments: &Arguments,
    shard: Shard,
) -> Result<Vec<BalancerProcess>> {
    let start_balancer = |operator| {
        let (output, writer) = std::io::pipe()?;
        let mut command = build_command(participant, arguments, operator)?;
        command.args(["balance", "--watch", "--stop-at-end-of-input"]);
        command.args(&arguments.balance.balance_argument);
        command.stdin(Stdio::piped()).stdout(writer.try_clone()?).stderr(writer);
        let child = command.spawn().context("cannot run `splitpass operator balance`")?;
        let reader = std::thread::spawn(move || {
            let lines = BufReader::new(output).lines().map_while(Result::ok);
            lines.map(|text| BalancerLine { time_ms: get_unix_time_ms(), operator, text }).collect()
        });
        Ok(BalancerProcess { child, reader })
    };
    list_operators(shard).filter(|_| arguments.balance.balance).map(start_balancer).collect()
}

impl BalancerProcess {
    /// Returns its output. Fails if it has ended by itself.
    pub(super) fn stop(mut self) -> Result<Vec<BalancerLine>> {
        let early_status = self.child.try_wait()?;
        self.child.wait()?;
        let lines = self.reader.join().expect("the reader does not panic");
        let texts: Vec<_> = lines.iter().map(|line| line.text.as_str()).collect();
        ensure!(early_status.is_none(), "a balancer has exited: {}", texts.join(" "));
        Ok(lines)
    }
}

fn run_to_end(mut command: Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", message.trim());
    Ok(())
}

fn list_operators(shard: Shard) -> impl Iterator<Item = OperatorIndex> {
    OperatorIndex::ALL.into_iter().skip(shard.index as usize).step_by(shard.count as usize)
}

fn build_command(
    participant: &Participant,
    arguments: &Arguments,
    operator: OperatorIndex,
) -> Result<Command> {
    let mut command = Command::new(arguments.find_program()?);
    command
        .args(["operator", "--dir"])
        .arg(participant.cluster_directory.get_operator_path(operator));
    Ok(command)
}
