//! `splitpass dev`: a cluster whose nodes are child processes.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail};
use splitpass_protocol::cluster::{Cluster, Settings, SignUp};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use splitpass_setup::development::{DevelopmentDirectory, DevelopmentOptions, Placement};
use splitpass_setup::files::{Access, parse_file};
use splitpass_setup::{NodeProcess, OperatorDirectory, Signal};
use tokio::signal::unix::{SignalKind, signal};

use crate::arguments::get_default_dev_directory;
use crate::settings::InitialSettings;
use crate::setup::NodeTemplate;

/// The options of `splitpass dev`.
#[derive(clap::Args)]
pub struct DevArguments {
    /// The cluster's files. An existing cluster is reused, and upgraded if it is an earlier release's
    #[arg(long, default_value_os_t = get_default_dev_directory())]
    dir: PathBuf,
    /// The first of the 200 ports that the nodes may use
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    base_port: u16,
    /// One count for all operators, or five separated by commas
    #[arg(long, value_name = "N", default_value = "1", value_parser = parse_node_counts)]
    nodes_per_operator: [u16; OPERATOR_COUNT],
    /// Write the files and start nothing
    #[arg(long)]
    init_only: bool,
    /// Also relay browsers' requests from this plain HTTP port, so that they need no certificate
    #[arg(long, value_name = "PORT", conflicts_with = "init_only")]
    browser_relay: Option<u16>,
    /// Place the nodes on other machines: one line `OPERATOR HOST` per node
    #[arg(
        long,
        value_name = "FILE",
        requires = "init_only",
        conflicts_with = "nodes_per_operator"
    )]
    hosts: Option<PathBuf>,
    #[command(flatten)]
    node_template: NodeTemplate,
    #[command(flatten)]
    settings: InitialSettings,
}

/// Creates the cluster unless it exists, and runs its nodes until SIGINT or SIGTERM.
pub fn run(arguments: DevArguments) -> Result<()> {
    let directory = DevelopmentDirectory(arguments.dir.clone());
    let cluster_path = directory.get_cluster_path();
    if cluster_path.exists() {
        println!("Reusing {}; options apply only to a new cluster.", arguments.dir.display());
        if directory.upgrade_cluster()? {
            println!("Added the operators' transport keys to cluster.json.");
        }
    } else {
        directory.create_cluster(&build_options(&arguments)?)?;
        println!("Created a cluster in {}.", arguments.dir.display());
    }
    if arguments.init_only {
        return Ok(());
    }
    crate::block_on(async {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut nodes = start_nodes(&directory)?;
        if let Some(port) = arguments.browser_relay {
            let cluster = parse_file(&cluster_path, Access::Public, Cluster::from_json)?;
            let url = crate::relay::start_relay(cluster.into(), port).await?;
            println!("Browsers need the option developmentRelay: \"{url}\"");
        }
        println!("{} nodes are ready. Press Ctrl-C to stop them.", nodes.len());
        println!("In another terminal:");
        if arguments.dir != get_default_dev_directory() {
            let path = std::path::absolute(&cluster_path)?.display().to_string();
            println!("    export SPLITPASS_CLUSTER='{}'", path.replace('\'', r"'\''"));
        }
        println!("    splitpass register alice\n    splitpass login alice");
        loop {
            tokio::select! {
                _ = interrupts.recv() => break,
                _ = terminations.recv() => break,
                () = tokio::time::sleep(Duration::from_millis(250)) => {}
            }
            nodes.retain_mut(|node| {
                node.ensure_running().inspect_err(|error| eprintln!("warning: {error}")).is_ok()
            });
            if nodes.is_empty() {
                bail!("all nodes have exited");
            }
        }
        nodes.iter_mut().try_for_each(|node| node.send_signal(Signal::TERM))?;
        nodes.into_iter().try_for_each(|node| node.stop().map(drop))
    })
}

/// Starts every node in `directory`, ordered by operator, and waits until all are ready.
pub fn start_nodes(directory: &DevelopmentDirectory) -> Result<Vec<NodeProcess>> {
    let mut nodes = Vec::new();
    for operator in OperatorIndex::ALL {
        let operator_directory = OperatorDirectory::open(&directory.get_operator_path(operator))?;
        for node in operator_directory.get_entry().iter_nodes() {
            let command = Command::new(std::env::current_exe()?);
            nodes.push(NodeProcess::start(command, &directory.get_config_path(operator, node.id))?);
        }
    }
    nodes.iter_mut().try_for_each(|node| node.wait_until_ready(Duration::from_secs(120)))?;
    Ok(nodes)
}

fn build_options(arguments: &DevArguments) -> Result<DevelopmentOptions> {
    let defaults = Settings { sign_up: SignUp::Open, ..Settings::default() };
    Ok(DevelopmentOptions {
        placement: match &arguments.hosts {
            Some(path) => parse_file(path, Access::Public, Placement::parse_hosts)?,
            None => Placement::Loopback(arguments.nodes_per_operator),
        },
        base_port: arguments.base_port,
        settings: arguments.settings.apply(defaults)?,
        node_template: arguments.node_template.load()?,
    })
}

fn parse_node_counts(text: &str) -> Result<[u16; OPERATOR_COUNT]> {
    let counts = text.split(',').map(str::parse).collect::<Result<Vec<u16>, _>>()?;
    match counts[..] {
        [count] => Ok([count; OPERATOR_COUNT]),
        _ => counts.try_into().or_else(|_| bail!("expected one count or {OPERATOR_COUNT}")),
    }
}
