//! `splitpass operator balance`: drives a [`Balancer`] over the operator's peer ports.
//!
//! It only reads the operator directory, and needs only `operator.key`, `admin.pem` and `cluster.json`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use splitpass_node::balance::{
    Administrator, Balancer, Move, MoveSurvey, NodeReport, Obstacle, Plan, Policy, ROUND_INTERVAL,
};
use splitpass_protocol::cluster::{Cluster, ClusterDocument, NodeAddress};
use splitpass_protocol::{NodeId, Partition};
use splitpass_server::{AdminRequest, AdminResponse, PeerClient};
use splitpass_setup::OperatorDirectory;

use super::session::create_client;
use crate::probe::Unavailable;

/// A paused node must not delay a round for longer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a single run waits for the nodes without a change in its plan.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(600);

/// The options of `splitpass operator balance`.
#[derive(clap::Args)]
pub struct BalanceArguments {
    /// Keep running, instead of ending once the nodes need no further move
    #[arg(long)]
    watch: bool,
    /// Only print the nodes' load and the moves that they need
    #[arg(long)]
    dry_run: bool,
    /// A node is slow once it has shed packets, queued them for 25 ms or been 90% busy for this long
    #[arg(long, value_name = "SECONDS", default_value_t = Policy::default().lag_s)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    slow_after: u32,
    /// A node is dead once three other operators have missed it for this long
    #[arg(long, value_name = "SECONDS", default_value_t = Policy::default().silence_s)]
    #[arg(value_parser = clap::value_parser!(u32).range(5..))]
    dead_after: u32,
    /// A node gets its partitions back once it has been healthy for this long
    #[arg(long, value_name = "SECONDS", default_value_t = Policy::default().health_s)]
    return_after: u32,
    /// No move may keep its destination's workers busy for more of the time than this
    #[arg(long, value_name = "PERCENT")]
    #[arg(default_value_t = (Policy::default().max_utilization * 100.0).round() as u8)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    max_utilization: u8,
    /// The most accounts per second that a slow node's successors together copy from one other operator
    #[arg(long, value_name = "ACCOUNTS_PER_S", default_value_t = Policy::default().copy_rate)]
    #[arg(value_parser = clap::value_parser!(u32).range(100..))]
    copy_rate: u32,
    /// Exit when standard input ends, so that a child process never outlives its parent
    #[arg(long, hide = true)]
    stop_at_end_of_input: bool,
}

struct PeerPorts(PeerClient);

/// What the command has printed, so that it prints only changes.
#[derive(Default)]
struct Printed {
    obstacles: BTreeMap<NodeId, Obstacle>,
    problem: Option<String>,
}

pub(super) async fn balance(path: &Path, arguments: BalanceArguments) -> Result<()> {
    if arguments.stop_at_end_of_input {
        splitpass_setup::terminate_at_end_of_input();
    }
    let directory = OperatorDirectory::open(path)?;
    let (operator, cluster) = (directory.get_operator(), directory.get_cluster());
    let mut ports = PeerPorts(create_client(&directory, cluster)?);
    let mut balancer = Balancer::new(cluster.clone(), operator, arguments.build_policy());
    if !arguments.watch {
        balancer = balancer.skip_own_silence();
    }
    let (start, mut printed) = (Instant::now(), Printed::default());
    let (mut revision, mut move_time) = (directory.get_entry().get_revision(), start);
    loop {
        let plan = balancer.plan_round(&ports, start.elapsed()).await;
        let has_reports = !balancer.get_reports().is_empty();
        let result = async {
            // After a rotation, the nodes may have other roots and the directory other certificates.
            let new_revision = balancer.get_cluster().get_operator(operator).get_revision();
            if new_revision != revision || !has_reports {
                ports.0 = create_client(&OperatorDirectory::open(path)?, balancer.get_cluster())?;
                revision = new_revision;
            }
            let message = "no node of this operator answers, or all run an earlier release";
            ensure!(has_reports, Unavailable(message.to_owned()));
            let intended_moves = plan.stagings.iter().map(|it| &it.intended_move);
            if arguments.dry_run {
                print_moves(&balancer, plan.moves.iter().chain(intended_moves), "Would move");
                return Ok(());
            }
            balancer.begin_stagings(&ports, &plan).await;
            print_moves(&balancer, intended_moves, "Copying");
            if plan.build_placement(balancer.get_cluster(), operator).is_some() {
                let directory = OperatorDirectory::open(path)?;
                let is_taken = balancer.publish_plan(&ports, &plan, directory.get_keys()).await?;
                ensure!(is_taken, Unavailable("no node has accepted the moves".to_owned()));
                print_moves(&balancer, plan.moves.iter(), "Moving");
                move_time = Instant::now();
            }
            Ok(())
        }
        .await;
        printed.print_obstacles(&plan);
        if arguments.watch {
            printed.print_problem(result);
        } else {
            result?;
            if arguments.dry_run || plan.is_empty() && !plan.is_unsettled {
                return print_summary(&balancer, &plan, directory.get_operator(), &arguments);
            }
            let message = "the nodes have not settled; see `splitpass operator status`";
            ensure!(move_time.elapsed() < SETTLING_TIMEOUT, Unavailable(message.to_owned()));
        }
        tokio::time::sleep(ROUND_INTERVAL).await;
    }
}

impl BalanceArguments {
    fn build_policy(&self) -> Policy {
        Policy {
            lag_s: self.slow_after,
            silence_s: self.dead_after,
            health_s: self.return_after,
            max_utilization: f32::from(self.max_utilization) / 100.0,
            copy_rate: self.copy_rate,
        }
    }
}

impl Printed {
    fn print_obstacles(&mut self, plan: &Plan) {
        for (node, obstacle) in &plan.obstacles {
            if self.obstacles.get(node) != Some(obstacle) {
                eprintln!(
                    "warning: node {} is slow or silent, but keeps partitions: {obstacle}",
                    node.0
                );
            }
        }
        self.obstacles.clone_from(&plan.obstacles);
    }

    fn print_problem(&mut self, result: Result<()>) {
        let problem = result.err().map(|error| format!("{error:#}"));
        if let Some(problem) = problem.as_ref().filter(|it| self.problem.as_ref() != Some(it)) {
            eprintln!("warning: {problem}");
        }
        self.problem = problem;
    }
}

fn print_moves<'a>(balancer: &Balancer, moves: impl Iterator<Item = &'a Move>, verb: &str) {
    let describe_node = |id: NodeId| {
        let report = balancer.get_reports().iter().find(|report| report.node == id);
        format!("node {}: {}", id.0, report.map_or("no answer".to_owned(), describe_load))
    };
    for planned in moves {
        let [source, destination] = [planned.source, planned.destination].map(describe_node);
        println!("{verb} {planned} ({source}; {destination}).");
    }
}

/// Fails if a slow or dead node keeps partitions.
fn print_summary(
    balancer: &Balancer,
    plan: &Plan,
    operator: splitpass_protocol::OperatorIndex,
    arguments: &BalanceArguments,
) -> Result<()> {
    let cluster = balancer.get_cluster();
    for node in cluster.get_operator(operator).iter_nodes() {
        let report = balancer.get_reports().iter().find(|report| report.node == node.id);
        let count = cluster.list_partitions(operator, node.id).len();
        let load = report.map_or("no answer".to_owned(), describe_load);
        println!("  node {}: {count} partitions, {load}", node.id.0);
    }
    if !plan.obstacles.is_empty() && !arguments.dry_run {
        bail!("{} slow or silent nodes keep partitions", plan.obstacles.len());
    }
    if plan.is_empty() && plan.obstacles.is_empty() {
        println!("No partition needs to move.");
    }
    Ok(())
}

fn describe_load(NodeReport { load, .. }: &NodeReport) -> String {
    let (busy_percent, dropped_percent) = (load.utilization * 100.0, load.dropped_fraction * 100.0);
    let history = match load.lag_s {
        0 => format!("healthy for {} s", load.health_s),
        lag_s => format!("lagging for {lag_s} s"),
    };
    format!("{busy_percent:.0}% busy, {dropped_percent:.0}% dropped, {history}")
}

impl PeerPorts {
    async fn send_request(
        &self,
        node: &NodeAddress,
        request: AdminRequest,
    ) -> Option<AdminResponse> {
        tokio::time::timeout(REQUEST_TIMEOUT, self.0.administer(node, &request)).await.ok()?.ok()
    }
}

impl Administrator for PeerPorts {
    async fn fetch_report(&self, node: &NodeAddress) -> Option<NodeReport> {
        match self.send_request(node, AdminRequest::GetReport).await? {
            AdminResponse::Report(report) => Some(report),
            _ => None,
        }
    }

    async fn fetch_document(&self, node: &NodeAddress) -> Option<ClusterDocument> {
        match self.send_request(node, AdminRequest::GetCluster).await? {
            AdminResponse::Cluster(document) => Some(*document),
            _ => None,
        }
    }

    async fn survey_move(
        &self,
        node: &NodeAddress,
        source: NodeId,
        partitions: &[Partition],
    ) -> Option<MoveSurvey> {
        match self.send_request(node, AdminRequest::SurveyMove(source, partitions.to_vec())).await?
        {
            AdminResponse::Survey(survey) => Some(survey),
            _ => None,
        }
    }

    async fn stage_partitions(
        &self,
        node: &NodeAddress,
        partitions: &[Partition],
        max_rate: u32,
    ) -> Option<()> {
        let request = AdminRequest::StagePartitions { partitions: partitions.to_vec(), max_rate };
        self.send_request(node, request).await.map(drop)
    }

    async fn update_cluster(&self, node: &NodeAddress, cluster: &Cluster) -> Option<()> {
        let request = AdminRequest::UpdateCluster(Box::new(cluster.get_document().clone()));
        self.send_request(node, request).await.map(drop)
    }
}
