//! `splitpass dev`: a cluster whose nodes and relay are child processes.

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use splitpass_protocol::cluster::{NodeAddress, Settings, SignUp};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use splitpass_setup::development::{
    DevelopmentDirectory, DevelopmentOptions, PORTS_PER_NODE, Placement,
};
use splitpass_setup::files::{Access, parse_file, read_cluster, write_file};
use splitpass_setup::{NodeProcess, OperatorDirectory, RelayProcess, Signal};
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
    /// The relay's plain HTTP port [default: the first after the nodes' ports]
    #[arg(long, value_name = "PORT", conflicts_with = "init_only")]
    relay_port: Option<u16>,
    /// The address on which the nodes and the relay accept clients, for a container
    #[arg(long, value_name = "IP", conflicts_with = "hosts")]
    listen_ip: Option<IpAddr>,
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
        directory.enable_account_keys()?;
    } else {
        directory.create_cluster(&build_options(&arguments)?)?;
        arguments.listen_ip.map(|ip| directory.set_client_ip(ip)).transpose()?;
        println!("Created a cluster in {}.", arguments.dir.display());
    }
    if arguments.init_only {
        return Ok(());
    }
    crate::block_on(async {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut nodes = start_nodes(&directory)?;
        let RelayProcess { url, process } =
            start_relay(&directory, arguments.listen_ip, arguments.relay_port)?;
        let mut relay = Some(process);
        println!("Browsers need the option relay: \"{url}\"");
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
            let is_running = |process: &mut NodeProcess| {
                process.ensure_running().inspect_err(|error| eprintln!("warning: {error}")).is_ok()
            };
            nodes.retain_mut(is_running);
            relay.take_if(|relay| !is_running(relay));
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

/// Starts the relay of `directory`, waits until it is ready, and writes its URL to `relay.url`.
pub fn start_relay(
    directory: &DevelopmentDirectory,
    ip: Option<IpAddr>,
    port: Option<u16>,
) -> Result<RelayProcess> {
    let cluster = read_cluster(&directory.get_cluster_path())?;
    let mut last_node_port = 0;
    for (_, node) in crate::probe::list_targets(&cluster, usize::MAX) {
        last_node_port =
            NodeAddress::split_host_and_port(&node.client_address)?.1.max(last_node_port);
    }
    let metrics_port = (last_node_port.checked_add(PORTS_PER_NODE + 1))
        .context("no port is left for the relay; lower --base-port")?;
    let mut command = directory.build_relay_command(&std::env::current_exe()?);
    command.args(["--no-rate-limit", "--trusted-proxy", "127.0.0.1", "--worker-threads", "2"]);
    let address = (ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), port.unwrap_or(metrics_port - 1));
    let log_path = directory.0.join("relay.log");
    let mut relay = RelayProcess::start(command, address.into(), metrics_port, log_path)?;
    relay.process.wait_until_ready(Duration::from_secs(120))?;
    write_file(&directory.0.join("relay.url"), Access::Public, &relay.url)?;
    Ok(relay)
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
