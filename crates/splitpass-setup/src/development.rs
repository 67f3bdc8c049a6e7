//! A cluster whose five operators' files are all in one directory, for development and load tests.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_crypto::{Argon2Profile, ExchangeKey, SealingKey, SigningKey};
use splitpass_protocol::cluster::{
    Cluster, NodeAddress, Settings, encode_application_key, encode_registrar_key, encode_relay_key,
};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex};
use splitpass_server::{NodeConfig, initialize_development_directory};

use crate::ceremony::set_default_account_keys;
use crate::ceremony::{assemble_cluster, contribute_key, finish_setup, generate_keys};
use crate::directory::CLUSTER_FILE;
use crate::directory::TEMPLATE_FILE;
use crate::files::{
    Access, create_empty_directory, create_file, parse_file, read_cluster, write_cluster,
    write_file,
};
use crate::node_directory::{CONFIG_FILE, get_node_path, merge_tables};
use crate::{BackupPassphrase, OperatorDirectory, parse_node_address};

/// The passphrase of every development backup. The keys lie next to it unencrypted.
pub const BACKUP_PASSPHRASE: &str = "development cluster";
/// A node's ports for clients, peers and metrics are consecutive.
pub const PORTS_PER_NODE: u16 = 3;
/// The number of ports that the nodes on one host may use, from the base port.
const PORT_RANGE_LENGTH: u16 = 200;

/// Where the nodes run.
#[derive(Clone, Debug)]
pub enum Placement {
    /// On loopback, with this many nodes per operator. Their data directories are created.
    Loopback([u16; OPERATOR_COUNT]),
    /// On these hosts, by operator. `splitpass node init` creates each data directory there.
    Hosts([Vec<String>; OPERATOR_COUNT]),
}

/// The parameters of [`DevelopmentDirectory::create_cluster`].
#[derive(Clone, Debug)]
pub struct DevelopmentOptions {
    /// Where the nodes run.
    pub placement: Placement,
    /// The first port on each host.
    pub base_port: u16,
    /// The settings, to which the default application and a registrar are added.
    pub settings: Settings,
    /// Overrides of every `node.toml`. By default, all origins are allowed and rates are unlimited.
    pub node_template: toml::Table,
}

/// The layout of a development cluster's files.
#[derive(Clone, Debug)]
pub struct DevelopmentDirectory(pub PathBuf);

impl Placement {
    /// Parses lines of the form `OPERATOR HOST`, one per node. `#` starts a comment.
    pub fn parse_hosts(text: &str) -> Result<Self> {
        let mut hosts: [Vec<String>; OPERATOR_COUNT] = Default::default();
        for (line_number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
            let content = line.split('#').next().unwrap_or_default();
            let mut add_node = || match content.split_whitespace().collect::<Vec<_>>()[..] {
                [] => Ok(()),
                [operator, host] => {
                    let operator = OperatorIndex::try_from(operator.parse::<u8>()?)?;
                    NodeAddress::split_host_and_port(&format!("{host}:1")).map_err(|_| {
                        anyhow::anyhow!("{host:?} is not a host name or IP address")
                    })?;
                    hosts[operator.to_offset()].push(host.to_owned());
                    Ok(())
                }
                _ => bail!("wrong number of fields"),
            };
            add_node()
                .with_context(|| format!("line {line_number} is not OPERATOR HOST: {line:?}"))?;
        }
        Ok(Self::Hosts(hosts))
    }

    fn assign_addresses(&self, base_port: u16) -> Result<Vec<Vec<NodeAddress>>> {
        let hosts = match self {
            Self::Loopback(counts) => {
                &counts.map(|count| vec!["127.0.0.1".to_owned(); count.into()])
            }
            Self::Hosts(hosts) => hosts,
        };
        let mut next_offsets = BTreeMap::new();
        let mut addresses = Vec::new();
        for (operator, operator_hosts) in OperatorIndex::ALL.into_iter().zip(hosts) {
            ensure!(!operator_hosts.is_empty(), "operator {operator} has no node");
            let mut nodes = Vec::new();
            for (id, host) in (1..=u16::MAX).map(NodeId).zip(operator_hosts) {
                let offset = next_offsets.entry(host).or_insert(0);
                let port = u32::from(base_port) + u32::from(*offset);
                *offset += PORTS_PER_NODE;
                ensure!(
                    *offset <= PORT_RANGE_LENGTH,
                    "{host} has more than the maximum of {} nodes",
                    PORT_RANGE_LENGTH / PORTS_PER_NODE
                );
                nodes.push(parse_node_address(id, &format!("{host}:{port}"))?);
            }
            addresses.push(nodes);
        }
        Ok(addresses)
    }
}

impl DevelopmentDirectory {
    /// Returns the path of the public `cluster.json`, which setup writes last.
    pub fn get_cluster_path(&self) -> PathBuf {
        self.0.join(CLUSTER_FILE)
    }

    /// Returns the path of the default application's private key.
    pub fn get_application_key_path(&self) -> PathBuf {
        self.0.join("application.key")
    }

    /// Returns the path of the registrar's private key.
    pub fn get_registrar_key_path(&self) -> PathBuf {
        self.0.join("registrar.key")
    }

    /// Returns the path of the private key of the relay that every node lists.
    pub fn get_relay_key_path(&self) -> PathBuf {
        self.0.join("relay.key")
    }

    /// Returns `program relay` with this cluster's files. One of release 0.1.0 has no relay key.
    pub fn build_relay_command(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command.args(["relay", "--cluster"]).arg(self.get_cluster_path());
        if self.get_relay_key_path().exists() {
            command.arg("--relay-key").arg(self.get_relay_key_path());
        }
        command
    }

    /// Returns the directory of `operator`.
    pub fn get_operator_path(&self, operator: OperatorIndex) -> PathBuf {
        self.0.join(format!("operator-{operator}"))
    }

    /// Returns the path of one node's `node.toml`.
    pub fn get_config_path(&self, operator: OperatorIndex, node: NodeId) -> PathBuf {
        get_node_path(&self.get_operator_path(operator), node).join(CONFIG_FILE)
    }

    /// Runs every step of setup for all five operators. The directory must be absent or empty.
    pub fn create_cluster(&self, options: &DevelopmentOptions) -> Result<Cluster> {
        let addresses = options.placement.assign_addresses(options.base_port)?;
        options.settings.validate()?;
        create_empty_directory(&self.0)?;
        let relay_key = SealingKey::generate(&mut UnwrapErr(SysRng));
        create_file(&self.get_relay_key_path(), Access::Private, &encode_relay_key(&relay_key))?;
        let template = build_template(options, addresses.iter().map(Vec::len).sum(), &relay_key);
        let entry_paths = map_operators(|operator| {
            let nodes = addresses[operator.to_offset()].clone();
            generate_keys(&self.get_operator_path(operator), operator, nodes, &template)
        })?;
        let cluster = assemble_cluster(&entry_paths, self.generate_service_keys(options)?)?;
        let contribution_paths =
            map_operators(|operator| contribute_key(&self.get_operator_path(operator), &cluster))?;
        let passphrase = BackupPassphrase::parse(BACKUP_PASSPHRASE, Argon2Profile::MINIMAL)?;
        map_operators(|operator| {
            finish_setup(&self.get_operator_path(operator), &contribution_paths, &passphrase)?;
            if let Placement::Loopback(_) = options.placement {
                for node in cluster.get_operator(operator).iter_nodes() {
                    let config = NodeConfig::load(&self.get_config_path(operator, node.id))?;
                    initialize_development_directory(&config)?;
                }
            }
            Ok(())
        })?;
        write_roots(&self.0.join("ca.pem"), &cluster)?;
        write_cluster(&self.get_cluster_path(), &cluster)?;
        Ok(cluster)
    }

    /// Makes every node accept clients on `ip`.
    pub fn set_client_ip(&self, ip: IpAddr) -> Result<()> {
        let cluster = read_cluster(&self.get_cluster_path())?;
        for operator in OperatorIndex::ALL {
            for node in cluster.get_operator(operator).iter_nodes() {
                let path = self.get_config_path(operator, node.id);
                let port = NodeConfig::load(&path)?.listen.client.port();
                let address = SocketAddr::new(ip, port).to_string();
                self.configure_node(operator, node.id, toml::toml! { listen.client = address })?;
            }
        }
        Ok(())
    }

    /// Sets the keys of `overrides` in one node's `node.toml`.
    pub fn configure_node(
        &self,
        operator: OperatorIndex,
        node: NodeId,
        overrides: toml::Table,
    ) -> Result<()> {
        let path = self.get_config_path(operator, node);
        let mut table = parse_file(&path, Access::Public, str::parse)?;
        merge_tables(&mut table, overrides);
        write_file(&path, Access::Public, &table.to_string())
    }

    /// Sets `account_keys` for each node and template that lacks a value. All nodes must then run
    /// this release.
    pub fn enable_account_keys(&self) -> Result<()> {
        let cluster = read_cluster(&self.get_cluster_path())?;
        for operator in OperatorIndex::ALL {
            let nodes = cluster.get_operator(operator).iter_nodes();
            (nodes.map(|node| self.get_config_path(operator, node.id)))
                .chain([self.get_operator_path(operator).join(TEMPLATE_FILE)])
                .filter(|path| path.exists())
                .try_for_each(|path| set_default_account_keys(&path))?;
        }
        Ok(())
    }

    /// Runs `operator upgrade` for all five operators without their nodes, unless the public
    /// `cluster.json` lists all transport keys. Returns whether it did.
    pub fn upgrade_cluster(&self) -> Result<bool> {
        let mut cluster = read_cluster(&self.get_cluster_path())?;
        let is_upgraded = |operator| {
            cluster.get_operator(operator).iter_epochs_without_transport_key().count() == 0
        };
        if OperatorIndex::ALL.into_iter().all(is_upgraded) {
            return Ok(false);
        }
        let mut directories =
            map_operators(|operator| OperatorDirectory::open(&self.get_operator_path(operator)))?;
        for directory in &mut directories {
            directory.add_transport_keys()?;
            cluster = cluster.merge(directory.get_cluster().get_document())?.unwrap_or(cluster);
        }
        for directory in &mut directories {
            directory.merge_document(cluster.get_document())?;
            directory.write_derived_files()?;
        }
        write_cluster(&self.get_cluster_path(), &cluster)?;
        Ok(true)
    }

    /// Returns the settings with a new default application and a new registrar.
    fn generate_service_keys(&self, options: &DevelopmentOptions) -> Result<Settings> {
        let rng = &mut UnwrapErr(SysRng);
        let (application, registrar) = (ExchangeKey::generate(rng), SigningKey::generate(rng));
        let text = encode_application_key(&application);
        create_file(&self.get_application_key_path(), Access::Private, &text)?;
        let text = encode_registrar_key(&registrar);
        create_file(&self.get_registrar_key_path(), Access::Private, &text)?;
        let mut settings = options.settings.clone();
        let audience = Settings::DEFAULT_AUDIENCE.to_owned();
        settings.applications.entry(audience).or_insert(application.get_public_key());
        settings
            .put_registrar(registrar.get_public_key(), &splitpass_protocol::ticket::Action::ALL);
        Ok(settings)
    }
}

fn build_template(
    options: &DevelopmentOptions,
    node_count: usize,
    relay_key: &SealingKey,
) -> toml::Table {
    let public_key = relay_key.get_public_key().to_string();
    let mut template = toml::toml! {
        cors_origins = ["*"]
        [rate_limit]
        enabled = false
        [[relays]]
        public_key = public_key
    };
    if let Placement::Loopback(_) = options.placement {
        // The nodes share this machine's cores.
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = core_count.div_ceil(node_count) as i64;
        template.insert("worker_threads".to_owned(), thread_count.into());
    }
    merge_tables(&mut template, options.node_template.clone());
    template
}

/// Runs `step` for all operators in parallel, because it mostly waits for the disk.
fn map_operators<T: Send>(step: impl Fn(OperatorIndex) -> Result<T> + Sync) -> Result<Vec<T>> {
    let step = &step;
    std::thread::scope(|scope| {
        let threads = OperatorIndex::ALL.map(|operator| scope.spawn(move || step(operator)));
        threads.into_iter().map(|thread| thread.join().expect("a setup step panicked")).collect()
    })
}

fn write_roots(path: &Path, cluster: &Cluster) -> Result<()> {
    let roots = OperatorIndex::ALL.map(|operator| {
        let root = cluster.get_operator(operator).get_current_keys().tls_root.clone();
        pem::Pem::new("CERTIFICATE", root)
    });
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    write_file(path, Access::Public, &pem::encode_many_config(&roots, config))
}
