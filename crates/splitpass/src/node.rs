//! `splitpass serve` and `splitpass node`: commands that run on a node's own machine.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_server::{AdminRequest, AdminResponse, NodeConfig, PeerClient};
use splitpass_setup::files::read_cluster;

/// The options of `splitpass serve`.
#[derive(clap::Args)]
pub struct ServeArguments {
    #[command(flatten)]
    config: ConfigFile,
    /// Threads that serve clients, unless node.toml sets worker_threads [default: two per three cores]
    #[arg(long, value_name = "N")]
    worker_threads: Option<NonZeroUsize>,
    /// Shut down when standard input ends, so that a child process never outlives its parent
    #[arg(long, hide = true)]
    stop_at_end_of_input: bool,
}

/// A command for one node.
#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Create the data directory of a node of a new cluster. If the peers hold data, the node rebuilds
    Init(ConfigFile),
    /// Check node.toml, cluster.json, the keys, the certificates and the stored data
    Check(ConfigFile),
    /// Make a running node read its keys, certificates and cluster.json again
    Reload(ConfigFile),
    /// Copy the data directory of a running node
    Backup {
        #[command(flatten)]
        config: ConfigFile,
        /// The directory to create
        destination: PathBuf,
    },
    /// Verify a backup and copy it to the empty or missing data directory. The node catches up before it serves
    Restore {
        #[command(flatten)]
        config: ConfigFile,
        /// The directory that `node backup` created
        backup: PathBuf,
    },
    /// Make a stopped node rebuild from its peers at its next start
    Rebuild(ConfigFile),
}

/// The `--config` option.
#[derive(clap::Args)]
pub struct ConfigFile {
    /// The node's node.toml
    #[arg(long, env = "SPLITPASS_CONFIG", value_name = "FILE")]
    config: PathBuf,
}

/// Serves until SIGTERM or SIGINT.
pub fn serve(arguments: ServeArguments) -> Result<()> {
    splitpass_allocator::disable_huge_pages();
    let mut config = arguments.config.load()?;
    config.worker_threads = config.worker_threads.or(arguments.worker_threads);
    if arguments.stop_at_end_of_input {
        splitpass_setup::terminate_at_end_of_input();
    }
    Ok(splitpass_server::run(config)?)
}

/// Runs `command`, and prints its result.
pub fn run(command: NodeCommand) -> Result<()> {
    match command {
        NodeCommand::Init(config) => {
            let config = config.load()?;
            splitpass_server::check_credentials(&config)?;
            splitpass_server::initialize_data_directory(&config)?;
            println!("Created {}.", config.files.data_directory.display());
        }
        NodeCommand::Check(config) => {
            splitpass_server::check_config(&config.load()?)?;
            println!("The configuration is valid.");
        }
        NodeCommand::Reload(config) => {
            administer_local_node(&config.load()?, AdminRequest::Reload)?;
            println!("The node has reloaded its files.");
        }
        NodeCommand::Backup { config, destination } => {
            let path = std::path::absolute(&destination)?.into_os_string().into_string();
            let Ok(path) = path else { bail!("{} is not UTF-8", destination.display()) };
            let response =
                administer_local_node(&config.load()?, AdminRequest::Backup { destination: path })?;
            ensure!(
                splitpass_server::is_complete_backup(&destination),
                "the node wrote a backup to {}, but this command sees none there. The node may have \
                 its own view of that path, as with systemd's PrivateTmp; choose another destination",
                destination.display()
            );
            println!("Wrote {}.", destination.display());
            if let AdminResponse::ShareCounts(counts) = response {
                eprintln!(
                    "warning: the backup is incomplete: {} of {} accounts lack a copy of another \
                     operator's share. The node's log names the operators. Keep the earlier backups, \
                     and take another once those operators are ready",
                    counts.missing_count, counts.account_count
                );
            }
        }
        NodeCommand::Restore { config, backup } => {
            splitpass_server::restore_data_directory(&config.load()?, &backup)
                .with_context(|| format!("cannot restore {}", backup.display()))?;
            println!("Restored. The node will catch up with three operators before it serves.");
        }
        NodeCommand::Rebuild(config) => {
            splitpass_server::force_rebuild(&config.load()?)?;
            println!("The node will rebuild from three operators at its next start.");
        }
    }
    Ok(())
}

impl ConfigFile {
    fn load(&self) -> Result<NodeConfig> {
        Ok(NodeConfig::load(&self.config)?)
    }
}

/// Sends `request` to the node's listening address, authenticated by the node's own certificate.
fn administer_local_node(config: &NodeConfig, request: AdminRequest) -> Result<AdminResponse> {
    let (files, peer_address) = (&config.files, config.listen.peer.to_string());
    let cluster = read_cluster(&files.cluster)?;
    let client_address = config.listen.client.to_string();
    let address = NodeAddress { id: config.node, client_address, peer_address };
    crate::block_on(async {
        let client = PeerClient::for_local_node(config, &cluster)?;
        Ok(client.administer(&address, &request).await?)
    })
}
