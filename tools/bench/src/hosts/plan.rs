//! The `plan` command, and the directory that it writes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use splitpass_crypto::Argon2Profile;
use splitpass_protocol::cluster::{Settings, SignUp};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_setup::development::{
    DevelopmentDirectory, DevelopmentOptions, PORTS_PER_NODE, Placement,
};
use splitpass_setup::files::{Access, parse_file, write_file};

use super::login_service::{PROGRAM_NAME, create_keys};

/// From the client port to the metrics port, as the cluster's setup assigns them to nodes.
const METRICS_PORT_OFFSET: u16 = 2;
const PLAN_FILE: &str = "plan.json";
const CLUSTER_DIRECTORY: &str = "cluster";
/// The relays' self-signed certificate and its key, in the cluster's directory.
pub(super) const RELAY_IDENTITY_FILE: &str = "relay.pem";

/// The arguments of `plan`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// One line `NAME IP_ADDRESS ROLE [REGION]` per host. ROLE is operator-1 to operator-5, relay,
    /// generator, or for the login service login, database or standby.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The plan's directory. An existing plan keeps its keys, and its nodes must stay the same.
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// The first port. Each node or relay on an address takes three further ones.
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=65_000))]
    base_port: u16,
    /// The partitions of a new cluster [default: as for `splitpass dev`]
    #[arg(long, value_name = "COUNT")]
    partitions: Option<u16>,
    /// The guess window of a new cluster [default: an hour]
    #[arg(long, value_name = "SECONDS")]
    guess_window: Option<u32>,
    /// The splitpass program, beside which splitpass-login is [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

/// The hosts of a test cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    /// The port of the barrier, on the first node's host.
    pub(super) barrier_port: u16,
    /// The nodes come first, by operator.
    pub(super) hosts: Vec<Host>,
}

/// One machine, or one of several parts that a machine plays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The machine's host name, or the value of `run --host`.
    pub name: String,
    /// Where a node or relay takes clients. A generator's port is unused.
    pub address: SocketAddr,
    /// What it runs.
    pub role: Role,
    /// A generator uses the relays of its region, or all if that has none that is up.
    pub region: Option<String>,
}

/// What a host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// A node of this operator. Its nodes are numbered from 1 in the order of the hosts.
    Node(OperatorIndex),
    /// A relay.
    Relay,
    /// The login service's PostgreSQL primary.
    Database,
    /// A synchronous standby of that, which is promoted a second after the primary is killed.
    Standby,
    /// An instance of the login service.
    Login,
    /// A load generator, which also preloads.
    Generator,
}

/// Writes or updates a plan.
pub fn run(arguments: &Arguments) -> Result<()> {
    let barrier_port = arguments.base_port;
    let hosts =
        parse_file(&arguments.hosts, Access::Public, |text| parse_hosts(text, barrier_port))?;
    let plan = Plan { barrier_port, hosts };
    if arguments.plan.join(PLAN_FILE).exists() {
        let list_nodes = |plan: &Plan| -> Vec<_> {
            let nodes = plan.hosts.iter().filter(|host| matches!(host.role, Role::Node(_)));
            nodes.map(|host| (host.address, host.role)).collect()
        };
        ensure!(
            list_nodes(&Plan::load(&arguments.plan)?) == list_nodes(&plan),
            "the plan in {} has other nodes or another --base-port; choose a new directory",
            arguments.plan.display()
        );
    } else {
        plan.create_cluster(&get_cluster_directory(&arguments.plan), arguments)?;
    }
    if plan.hosts.iter().any(|host| host.role == Role::Login) {
        let program = find_program(arguments.program.as_deref())?.with_file_name(PROGRAM_NAME);
        create_keys(&get_cluster_directory(&arguments.plan), &program)?;
    }
    let json = serde_json::to_string_pretty(&plan)?;
    write_file(&arguments.plan.join(PLAN_FILE), Access::Public, &json)?;
    for hosts in plan.hosts.chunk_by(|left, right| left.role == right.role) {
        println!("{}: {} hosts", hosts[0].role, hosts.len());
    }
    Ok(())
}

/// Returns the value of `--program`, or its default.
pub(super) fn find_program(argument: Option<&Path>) -> Result<PathBuf> {
    let default_program = std::env::current_exe()?.with_file_name("splitpass");
    Ok(argument.map_or(default_program, Path::to_owned))
}

/// Returns the cluster's files in a plan's directory, or in a host's state directory.
pub(super) fn get_cluster_directory(directory: &Path) -> DevelopmentDirectory {
    DevelopmentDirectory(directory.join(CLUSTER_DIRECTORY))
}

impl Plan {
    pub(super) fn load(directory: &Path) -> Result<Self> {
        parse_file(&directory.join(PLAN_FILE), Access::Public, |text| serde_json::from_str(text))
    }

    /// Returns the number of the node on `host`.
    pub(super) fn get_node_id(&self, host: &Host) -> NodeId {
        let earlier_hosts = self.hosts.iter().take_while(|other| *other != host);
        NodeId(1 + earlier_hosts.filter(|other| other.role == host.role).count() as u16)
    }

    fn create_cluster(
        &self,
        directory: &DevelopmentDirectory,
        arguments: &Arguments,
    ) -> Result<()> {
        let format_ip = |host: &Host| match host.address.ip() {
            IpAddr::V4(ip) => ip.to_string(),
            IpAddr::V6(ip) => format!("[{ip}]"),
        };
        let addresses = OperatorIndex::ALL.map(|operator| {
            let nodes = self.hosts.iter().filter(|host| host.role == Role::Node(operator));
            nodes.map(format_ip).collect()
        });
        let defaults = Settings::default();
        directory.create_cluster(&DevelopmentOptions {
            placement: Placement::Hosts(addresses),
            base_port: self.barrier_port + 1,
            settings: Settings {
                sign_up: SignUp::Open,
                argon2_profiles: vec![Argon2Profile::MINIMAL],
                partition_count: arguments.partitions.unwrap_or(defaults.partition_count),
                guess_window_s: arguments.guess_window.unwrap_or(defaults.guess_window_s),
                ..defaults
            },
            node_template: toml::Table::new(),
        })?;
        // The usual key of a public certificate. rcgen's default is P-384, which signs far more slowly.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new(["relay".to_owned()])?.self_signed(&key)?;
        let text = certificate.pem() + &key.serialize_pem();
        write_file(&directory.0.join(RELAY_IDENTITY_FILE), Access::Private, &text)
    }
}

impl Role {
    pub(super) fn is_of_login_service(self) -> bool {
        matches!(self, Self::Database | Self::Standby | Self::Login)
    }
}

impl Host {
    pub(super) fn get_metrics_port(&self) -> u16 {
        self.address.port() + METRICS_PORT_OFFSET
    }

    /// Returns whether `target` is this host's name or its role.
    pub fn matches(&self, target: &str) -> bool {
        self.name == target || self.role.to_string() == target
    }
}

/// Returns the hosts in the order of their roles, with the ports that the cluster's setup assigns.
fn parse_hosts(text: &str, barrier_port: u16) -> Result<Vec<Host>> {
    let (mut hosts, mut names) = (Vec::new(), BTreeSet::new());
    for (line_number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let content = line.split('#').next().unwrap_or_default();
        let mut add_host = || match content.split_whitespace().collect::<Vec<_>>()[..] {
            [] => Ok(()),
            [name, ip, role, ref region @ ..] if region.len() <= 1 => {
                ensure!(names.insert(name), "{name} is listed twice");
                hosts.push(Host {
                    name: parse_name(name)?,
                    address: SocketAddr::new(ip.parse()?, 0),
                    role: role.parse()?,
                    region: region.first().copied().map(str::to_owned),
                });
                Ok(())
            }
            _ => bail!("wrong number of fields"),
        };
        add_host().with_context(|| {
            format!("line {line_number} is not NAME IP_ADDRESS ROLE [REGION]: {line:?}")
        })?;
    }
    hosts.sort_by_key(|host| host.role);
    let mut next_ports = BTreeMap::new();
    for host in hosts.iter_mut().filter(|host| host.role != Role::Generator) {
        let port = next_ports.entry(host.address.ip()).or_insert(barrier_port + 1);
        host.address.set_port(*port);
        *port = (port.checked_add(PORTS_PER_NODE))
            .with_context(|| format!("no port is left for {}; lower --base-port", host.name))?;
    }
    Ok(hosts)
}

/// Accepts the name of a host or a run, which becomes part of a file name.
pub(super) fn parse_name(text: &str) -> Result<String> {
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    ensure!(
        text.starts_with(char::is_alphanumeric) && text.chars().all(is_allowed),
        "{text:?} must begin with a letter or digit, and may also have '-', '_' and '.'"
    );
    Ok(text.to_owned())
}

impl FromStr for Role {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let roles = OperatorIndex::ALL.map(Self::Node).into_iter();
        let others = [Self::Relay, Self::Database, Self::Standby, Self::Login, Self::Generator];
        roles.chain(others).find(|role| role.to_string() == text).with_context(|| {
            format!(
                "{text:?} is not operator-1 to operator-5, relay, generator, login, database or \
                 standby"
            )
        })
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(operator) => write!(formatter, "operator-{operator}"),
            Self::Relay => formatter.write_str("relay"),
            Self::Database => formatter.write_str("database"),
            Self::Standby => formatter.write_str("standby"),
            Self::Login => formatter.write_str("login"),
            Self::Generator => formatter.write_str("generator"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_on_one_address_get_separate_ports() {
        let text = "g 10.0.0.1 generator\r\nr 10.0.0.1 relay west # comment\n\n\
                    b 10.0.0.1 operator-2\na\t10.0.0.2\toperator-1";
        let hosts = parse_hosts(text, 7400).unwrap();
        let addresses: Vec<_> = hosts.iter().map(|host| host.address.to_string()).collect();
        assert_eq!(addresses, ["10.0.0.2:7401", "10.0.0.1:7401", "10.0.0.1:7404", "10.0.0.1:0"]);
        assert_eq!(hosts[2].region.as_deref(), Some("west"));
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (text, cause) in [
            ("a 10.0.0.1 relay\na 10.0.0.2 relay", "listed twice"),
            ("\na 10.0.0.1 operator-6", "\"operator-6\" is not"),
            ("\na example.com relay", "invalid IP address"),
            ("\n../a 10.0.0.1 relay", "must begin with"),
            ("\na 10.0.0.1", "number of fields"),
        ] {
            let message = format!("{:#}", parse_hosts(text, 7400).unwrap_err());
            assert!(message.starts_with("line 2") && message.contains(cause), "{message}");
        }
    }
}
