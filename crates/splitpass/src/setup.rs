//! `splitpass setup`: the steps by which five operators create a cluster.

use std::path::PathBuf;

use anyhow::Result;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_crypto::{Argon2Profile, ExchangeKey, SigningKey};
use splitpass_protocol::cluster::{
    Cluster, NodeAddress, Settings, encode_application_key, encode_registrar_key,
};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_setup::files::{Access, create_file, parse_file, read_cluster};
use splitpass_setup::{
    BackupPassphrase, OperatorDirectory, Proposal, ceremony, parse_node_address,
    parse_node_template, restore_keys,
};

use crate::client_commands::SecretReader;
use crate::settings::InitialSettings;

/// A backup is decrypted rarely, so each guess at its passphrase may cost more than a login.
const BACKUP_PROFILE: Argon2Profile =
    Argon2Profile { memory_kib: 256 << 10, iterations: 3, parallelism: 4 };

/// A step of setup.
#[derive(clap::Subcommand)]
pub enum SetupCommand {
    /// Step 1, each operator: generate keys, and an entry file for whoever assembles cluster.json
    Init {
        #[command(flatten)]
        directory: OperatorPath,
        /// This operator's index, from 1 to 5
        #[arg(long, value_name = "INDEX", value_parser = parse_operator)]
        operator: OperatorIndex,
        /// A node's address for clients. Its peer address defaults to the next port
        #[arg(long, value_name = "HOST:PORT[,PEER_HOST:PORT]", required = true)]
        node: Vec<String>,
        #[command(flatten)]
        node_template: NodeTemplate,
    },
    /// Step 2, anyone: build cluster.json from the five entry files
    Assemble {
        /// The five entry files
        #[arg(required = true)]
        entries: Vec<PathBuf>,
        /// The file to create
        #[arg(long, value_name = "FILE", default_value = "cluster.json")]
        output: PathBuf,
        #[command(flatten)]
        settings: InitialSettings,
    },
    /// Step 3, each operator: check and pin cluster.json, and write a contribution to publish
    Contribute {
        #[command(flatten)]
        directory: OperatorPath,
        /// The assembled cluster.json
        #[arg(long, value_name = "FILE")]
        cluster: PathBuf,
    },
    /// Step 5, each operator: write the nodes' directories and the encrypted key backup
    Finish {
        #[command(flatten)]
        directory: OperatorPath,
        /// The other four operators' contribution files
        #[arg(required = true)]
        contributions: Vec<PathBuf>,
        #[command(flatten)]
        passphrase: PassphraseSource,
    },
    /// After step 1, join an existing cluster in place of an entry whose keys were lost or stolen
    Rejoin {
        #[command(flatten)]
        directory: OperatorPath,
        /// The cluster.json of an operator that has applied the proposal
        #[arg(long, value_name = "FILE")]
        cluster: PathBuf,
        /// The replacement that three operators signed
        proposal: PathBuf,
        /// The previous operator.key, if it still exists. Its HPKE keys spare the recovery of shares
        #[arg(long, value_name = "FILE")]
        old_keys: Option<PathBuf>,
        #[command(flatten)]
        passphrase: PassphraseSource,
    },
    /// Recreate an operator's directory from its encrypted key backup
    RestoreKeys {
        #[command(flatten)]
        directory: OperatorPath,
        /// The keys.backup file
        backup: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseSource,
    },
    /// Generate an application's private key, and print its public key
    ApplicationKey {
        /// The file to create
        output: PathBuf,
    },
    /// Generate a registrar's private key, and print its public key
    RegistrarKey {
        /// The file to create
        output: PathBuf,
    },
}

/// The `--dir` option of an operator's commands.
#[derive(clap::Args)]
pub struct OperatorPath {
    /// The operator's private directory
    #[arg(long = "dir", env = "SPLITPASS_OPERATOR_DIR", value_name = "DIR")]
    pub path: PathBuf,
}

/// The `--node-template` option.
#[derive(clap::Args)]
pub struct NodeTemplate {
    /// Keys to set in every node.toml; {operator} and {node} stand for the node's numbers
    #[arg(long, value_name = "FILE")]
    node_template: Option<PathBuf>,
}

/// Where the backup's passphrase comes from.
#[derive(clap::Args)]
pub struct PassphraseSource {
    /// Read the backup's passphrase from a line of standard input instead of a hidden prompt
    #[arg(long)]
    password_stdin: bool,
}

/// Runs `command`, and prints what to do next.
pub fn run(command: SetupCommand) -> Result<()> {
    match command {
        SetupCommand::Init { directory, operator, node, node_template } => {
            let nodes = std::iter::zip((1..).map(NodeId), &node)
                .map(|(id, address)| parse_node_address(id, address))
                .collect::<Result<_>>()?;
            let path =
                ceremony::generate_keys(&directory.path, operator, nodes, &node_template.load()?)?;
            println!("Fingerprint: {}", ceremony::read_fingerprint(&path)?);
            println!(
                "Send {} to whoever runs `setup assemble`, or `operator propose-replacement`.",
                path.display()
            );
        }
        SetupCommand::Assemble { entries, output, settings } => {
            let cluster =
                ceremony::assemble_cluster(&entries, settings.apply(Settings::default())?)?;
            create_file(&output, Access::Public, &cluster.get_document().to_json())?;
            print_cluster(&cluster)?;
            println!("Send {} to all five operators.", output.display());
        }
        SetupCommand::Contribute { directory, cluster } => {
            let cluster = read_cluster(&cluster)?;
            let path = ceremony::contribute_key(&directory.path, &cluster)?;
            print_cluster(&cluster)?;
            println!("Confirm this identifier with each operator over a channel that you trust.");
            println!("Send {} to the other operators.", path.display());
        }
        SetupCommand::Finish { directory, contributions, passphrase } => {
            let passphrase = passphrase.read_new_passphrase()?;
            let directory = ceremony::finish_setup(&directory.path, &contributions, &passphrase)?;
            let fingerprint = directory.get_keys().compute_enumeration_fingerprint();
            println!("Enumeration key fingerprint: {fingerprint}");
            println!("Confirm that each operator has the same one.");
            print_next_steps(&directory);
            println!("There, run `splitpass node init` once, and then `splitpass serve`.");
        }
        SetupCommand::Rejoin { directory, cluster, proposal, old_keys, passphrase } => {
            let (cluster, proposal) = (read_cluster(&cluster)?, Proposal::read(&proposal)?);
            let passphrase = passphrase.read_new_passphrase()?;
            let directory = ceremony::rejoin_cluster(
                &directory.path,
                &cluster,
                &proposal,
                old_keys.as_deref(),
                &passphrase,
            )?;
            print_next_steps(&directory);
            println!(
                "There, run `splitpass serve` without a data directory: the node rebuilds it."
            );
            println!(
                "Once it has its shares, run `splitpass node backup` on each node: backups from before the replacement cannot be restored."
            );
        }
        SetupCommand::RestoreKeys { directory, backup, passphrase } => {
            let passphrase =
                SecretReader::new(passphrase.password_stdin).read_secret("backup passphrase")?;
            print_next_steps(&restore_keys(&backup, &passphrase, &directory.path)?);
        }
        SetupCommand::ApplicationKey { output } => {
            let key = ExchangeKey::generate(&mut UnwrapErr(SysRng));
            create_file(&output, Access::Private, &encode_application_key(&key))?;
            println!("{}", key.get_public_key());
        }
        SetupCommand::RegistrarKey { output } => {
            let key = SigningKey::generate(&mut UnwrapErr(SysRng));
            create_file(&output, Access::Private, &encode_registrar_key(&key))?;
            println!("{}", key.get_public_key());
        }
    }
    Ok(())
}

impl NodeTemplate {
    /// Reads and checks the template. Without the option, it is empty.
    pub fn load(&self) -> Result<toml::Table> {
        let read_template = |path| parse_file(path, Access::Public, parse_node_template);
        self.node_template.as_deref().map_or_else(|| Ok(toml::Table::new()), read_template)
    }
}

impl PassphraseSource {
    fn read_new_passphrase(&self) -> Result<BackupPassphrase> {
        let text = SecretReader::new(self.password_stdin).read_new_secret("backup passphrase")?;
        BackupPassphrase::parse(&text, BACKUP_PROFILE)
    }
}

/// Parses an operator's index.
pub fn parse_operator(text: &str) -> Result<OperatorIndex> {
    Ok(text.parse::<u8>()?.try_into()?)
}

fn print_cluster(cluster: &Cluster) -> Result<()> {
    println!("Settings: {}", serde_json::to_string_pretty(cluster.get_settings())?);
    if cluster.get_settings().is_change_ticket_required() {
        println!("{}", splitpass_setup::CHANGE_TICKET_NOTICE);
    }
    println!("Cluster identifier: {}", cluster.get_id());
    Ok(())
}

fn print_next_steps(directory: &OperatorDirectory) {
    println!("Store a copy of {} offline.", directory.get_backup_path().display());
    println!("Copy each node's directory to its machine:");
    print_node_directories(directory, directory.get_entry().iter_nodes());
}

/// Prints the directory and the address of each of `nodes`.
pub fn print_node_directories<'a>(
    directory: &OperatorDirectory,
    nodes: impl IntoIterator<Item = &'a NodeAddress>,
) {
    for node in nodes {
        println!("    {}  {}", directory.get_node_path(node.id).display(), node.client_address);
    }
}
