//! `splitpass serve` and `splitpass node`: commands that run on a node's own machine.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_server::{AdminRequest, AdminResponse, NodeConfig, PeerClient};
use splitpass_setup::files::read_cluster;
use splitpass_store::list_entries;

/// The subdirectory of the data directory in which `node restore` prepares its copy.
const STAGING_DIRECTORY: &str = "restoring";

/// The options of `splitpass serve`.
#[derive(clap::Args)]
pub struct ServeArguments {
    #[command(flatten)]
    config: ConfigFile,
    /// Shut down when standard input ends, so that a child process never outlives its parent
    #[arg(long, hide = true)]
    stop_at_end_of_input: bool,
}

/// A command for one node.
#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Create the data directory of a node of a new cluster. If the peers hold data, the node rebuilds
    Init(ConfigFile),
    /// Check node.toml, cluster.json, the keys, the certificates and the database file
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
    /// Copy a backup to the empty or missing data directory. The node catches up before it serves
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
    let config = arguments.config.load()?;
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
            ensure!(
                read_cluster(&config.files.cluster)?.get_revision() == 0
                    && !config.files.high_water_mark.exists(),
                "this node or its cluster has run before; `splitpass serve` rebuilds a missing \
                 data directory from the other operators"
            );
            splitpass_server::initialize_data_directory(&config)?;
            println!("Created {}.", config.files.data_directory.display());
        }
        NodeCommand::Check(config) => {
            let config = config.load()?;
            splitpass_server::check_config(&config)?;
            splitpass_store::DiskStore::check_files(&config.files.data_directory).context(
                "the node cannot use its data; its next start rebuilds it from the peers",
            )?;
            println!("The configuration is valid.");
        }
        NodeCommand::Reload(config) => {
            administer_local_node(&config.load()?, AdminRequest::Reload)?;
            println!("The node has reloaded its files.");
        }
        NodeCommand::Backup { config, destination } => {
            let path = std::path::absolute(&destination)?.into_os_string().into_string();
            let Ok(path) = path else { bail!("{} is not UTF-8", destination.display()) };
            administer_local_node(&config.load()?, AdminRequest::Backup { destination: path })?;
            println!("Wrote {}.", destination.display());
        }
        NodeCommand::Restore { config, backup } => {
            restore_data_directory(&config.load()?, &backup)?;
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
        let client =
            PeerClient::new(config.operator, &files.certificate, &files.certificate_key, &cluster)?;
        Ok(client.administer(&address, &request).await?)
    })
}

/// Prepares the copy in a subdirectory, so that a crash leaves no partial file in use. The data
/// directory itself may be a mount point, which cannot be renamed.
fn restore_data_directory(config: &NodeConfig, backup: &Path) -> Result<()> {
    let destination = &config.files.data_directory;
    ensure!(
        splitpass_store::is_complete_backup(backup),
        "{} is not a backup, or `node backup` did not complete it",
        backup.display()
    );
    let staging_path = destination.join(STAGING_DIRECTORY);
    let names = match destination.exists() {
        true => list_entries(destination).with_context(|| destination.display().to_string())?,
        false => Vec::new(),
    };
    let is_interrupted =
        staging_path.exists() && names.iter().all(|name| destination.join(name).is_dir());
    ensure!(
        names.is_empty() || is_interrupted,
        "{} is not empty; stop the node, and move it away or empty it",
        destination.display()
    );
    let copy_files = || {
        for name in names.iter().filter(|name| *name != STAGING_DIRECTORY) {
            fs::remove_dir_all(destination.join(name))?;
        }
        if is_interrupted {
            fs::remove_dir_all(&staging_path)?;
        }
        copy_directory(backup, &staging_path)?;
        let mut staging_config = config.clone();
        staging_config.files.data_directory.clone_from(&staging_path);
        splitpass_server::force_rebuild(&staging_config)?;
        // A data directory's only file is its format marker, which therefore completes the move.
        let mut names = list_entries(&staging_path)?;
        names.sort_by_key(|name| staging_path.join(name).is_file());
        for name in names {
            fs::rename(staging_path.join(&name), destination.join(&name))?;
        }
        fs::remove_dir(&staging_path)?;
        anyhow::Ok(fs::File::open(destination)?.sync_all()?)
    };
    copy_files().with_context(|| format!("cannot restore {}", backup.display()))
}

fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(destination)?;
    for name in list_entries(source)? {
        let (source_path, path) = (source.join(&name), destination.join(&name));
        if source_path.is_dir() {
            copy_directory(&source_path, &path)?;
        } else {
            fs::copy(source_path, &path)?;
        }
        fs::File::open(&path)?.sync_all()?;
    }
    Ok(())
}
