//! The self-contained directory of one node, which is copied to that node's machine.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_server::{FileConfig, ListenConfig, NodeConfig};
use toml::{Table, Value};

use crate::directory::{CLUSTER_FILE, KEY_FILE};

pub(crate) const CONFIG_FILE: &str = "node.toml";
pub(crate) const IDENTITY_FILE: &str = "node.pem";

/// Parses `CLIENT_HOST:PORT[,PEER_HOST:PORT]`. The peer address defaults to the next port.
pub fn parse_node_address(id: NodeId, text: &str) -> Result<NodeAddress> {
    let (client_address, peer_address) = match text.split_once(',') {
        Some((client_address, peer_address)) => (client_address, peer_address.to_owned()),
        None => {
            let (_, port) = NodeAddress::split_host_and_port(text)?;
            let host = text.trim_end_matches(|character| character != ':');
            (text, format!("{host}{}", u32::from(port) + 1))
        }
    };
    NodeAddress::split_host_and_port(client_address)?;
    NodeAddress::split_host_and_port(&peer_address)?;
    Ok(NodeAddress { id, client_address: client_address.to_owned(), peer_address })
}

/// Parses the overrides of `node.toml`, and rejects those that give no valid configuration.
pub fn parse_node_template(text: &str) -> Result<Table> {
    let template = text.parse()?;
    let operator = OperatorIndex::ALL[0];
    build_config_text(operator, &NodeAddress::build_placeholder(operator, NodeId(1)), &template)?;
    Ok(template)
}

/// Returns the `node.toml` of `node`: the defaults, overridden by `template`.
///
/// `{operator}` and `{node}` in the template's strings stand for the node's numbers. Metrics are
/// served on loopback, on the port after the peer port.
pub(crate) fn build_config_text(
    operator: OperatorIndex,
    node: &NodeAddress,
    template: &Table,
) -> Result<String> {
    let files = FileConfig {
        cluster: CLUSTER_FILE.into(),
        operator_keys: KEY_FILE.into(),
        certificate: IDENTITY_FILE.into(),
        certificate_key: IDENTITY_FILE.into(),
        data_directory: "data".into(),
        high_water_mark: "high-water-mark".into(),
        audit_log: "audit.log".into(),
    };
    let peer = choose_listen_address(&node.peer_address)?;
    let listen = ListenConfig {
        client: choose_listen_address(&node.client_address)?,
        peer,
        metrics: peer.port().checked_add(1).map(|port| (Ipv4Addr::LOCALHOST, port).into()),
    };
    let mut table = Table::try_from(NodeConfig::new(operator, node.id, files, listen))?;
    // Defaults are left out, so that a later release can improve them.
    table.retain(|key, _| ["operator", "node", "files", "listen"].contains(&key));
    let overrides = (template.to_string())
        .replace("{operator}", &operator.to_string())
        .replace("{node}", &node.id.0.to_string());
    merge_tables(&mut table, overrides.parse()?);
    table.clone().try_into::<NodeConfig>().context("invalid node template")?;
    Ok(table.to_string())
}

/// Sets every key of `overrides` in `table`, recursively.
pub(crate) fn merge_tables(table: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (table.get_mut(&key), value) {
            (Some(Value::Table(inner)), Value::Table(value)) => merge_tables(inner, value),
            (_, value) => drop(table.insert(key, value)),
        }
    }
}

/// Returns the directory of `node` within its operator's `directory`.
pub(crate) fn get_node_path(directory: &Path, node: NodeId) -> std::path::PathBuf {
    directory.join(format!("node-{}", node.0))
}

/// A public address is often not that of an interface, so only loopback is bound specifically.
fn choose_listen_address(address: &str) -> Result<SocketAddr> {
    let (host, port) = NodeAddress::split_host_and_port(address)?;
    let ip = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        // A host name may have addresses of both families, and this listens on both.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port))
}
