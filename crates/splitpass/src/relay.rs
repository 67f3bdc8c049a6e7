//! `splitpass relay` and `splitpass relay-key`.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ipnet::IpNet;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_crypto::SealingKey;
use splitpass_protocol::cluster::{encode_relay_key, parse_relay_key};
use splitpass_relay::RelayConfig;
use splitpass_server::{LogConfig, PublicCertificateConfig};
use splitpass_setup::files::{Access, create_file, parse_file};

use crate::arguments::ClusterFile;

/// The options of `splitpass relay`.
#[derive(clap::Args)]
pub struct RelayArguments {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The IP address and port for clients
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Serve HTTPS with this certificate chain, in PEM. SIGHUP reloads it
    #[arg(long, value_name = "FILE", requires = "certificate_key")]
    certificate: Option<PathBuf>,
    /// The private key of the certificate, in PEM
    #[arg(long, value_name = "FILE", requires = "certificate")]
    certificate_key: Option<PathBuf>,
    /// The file from `splitpass relay-key`. Operators that list it limit each client separately
    #[arg(long, value_name = "FILE")]
    relay_key: Option<PathBuf>,
    /// A reverse proxy whose X-Forwarded-For header names the client, such as 10.0.0.0/8
    #[arg(long, value_name = "NETWORK", value_delimiter = ',', value_parser = parse_network)]
    trusted_proxy: Vec<IpNet>,
    /// A private address for /metrics, /livez and /readyz
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
    /// The logins and other operations that one client address may begin
    #[arg(long, value_name = "N", default_value = "40")]
    operations_per_second: NonZeroU32,
    /// Do not limit client addresses, for development and load tests
    #[arg(long, conflicts_with = "operations_per_second")]
    no_rate_limit: bool,
    /// Open client connections. The descriptor limit may lower it
    #[arg(long, value_name = "N", default_value = "100000")]
    max_connections: NonZeroUsize,
    /// Size all tables for this much memory [default: the control group's limit, or the machine's memory]
    #[arg(long, value_name = "N")]
    memory_mib: Option<NonZeroU32>,
    /// Threads that serve clients [default: one per core]
    #[arg(long, value_name = "N")]
    worker_threads: Option<NonZeroUsize>,
    /// Shut down when standard input ends, so that a child process never outlives its parent
    #[arg(long, hide = true)]
    stop_at_end_of_input: bool,
}

/// The options of `splitpass relay-key`.
#[derive(clap::Args)]
pub struct RelayKeyArguments {
    /// The private key. It is created if it does not exist
    file: PathBuf,
}

/// Serves until SIGTERM or SIGINT.
pub fn serve(arguments: RelayArguments) -> Result<()> {
    splitpass_allocator::disable_huge_pages();
    let certificate = arguments.certificate.zip(arguments.certificate_key);
    let config = RelayConfig {
        cluster: arguments.cluster.load()?,
        listen_address: arguments.listen,
        metrics_address: arguments.metrics_listen,
        certificate: certificate.map(|(certificate, certificate_key)| PublicCertificateConfig {
            certificate,
            certificate_key,
        }),
        relay_key: arguments.relay_key.as_deref().map(load_key).transpose()?,
        trusted_proxies: arguments.trusted_proxy,
        operations_per_second: (!arguments.no_rate_limit)
            .then_some(arguments.operations_per_second),
        max_connections: arguments.max_connections,
        memory_mib: arguments.memory_mib,
        worker_threads: arguments.worker_threads,
        log: LogConfig::default(),
    };
    if arguments.stop_at_end_of_input {
        splitpass_setup::terminate_at_end_of_input();
    }
    Ok(splitpass_relay::run(&config)?)
}

/// Prints the lines of `node.toml` that list the relay.
pub fn print_key(RelayKeyArguments { file }: RelayKeyArguments) -> Result<()> {
    if !file.exists() {
        let key = SealingKey::generate(&mut UnwrapErr(SysRng));
        create_file(&file, Access::Private, &encode_relay_key(&key))?;
    }
    println!("[[relays]]\npublic_key = \"{}\"", load_key(&file)?.get_public_key());
    Ok(())
}

fn load_key(path: &Path) -> Result<SealingKey> {
    parse_file(path, Access::Private, parse_relay_key)
}

fn parse_network(text: &str) -> Result<IpNet> {
    let address = text.parse::<std::net::IpAddr>().map(IpNet::from);
    address.or_else(|_| text.parse()).context("expected an IP address or ADDRESS/PREFIX_LENGTH")
}
