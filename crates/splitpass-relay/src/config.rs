//! A relay's addresses, files and limits.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};

use ipnet::IpNet;
use splitpass_crypto::SealingKey;
use splitpass_protocol::cluster::Cluster;
use splitpass_server::{LogConfig, PublicCertificateConfig};

/// The parameters of [`crate::run`].
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// The pinned `cluster.json`. The relay follows its updates in memory.
    pub cluster: Cluster,
    /// Where clients connect.
    pub listen_address: SocketAddr,
    /// Plain HTTP for metrics, liveness and readiness. It must not be public.
    pub metrics_address: Option<SocketAddr>,
    /// Without it, the relay serves plain HTTP.
    pub certificate: Option<PublicCertificateConfig>,
    /// Identifies the relay to the operators that list it.
    pub relay_key: Option<SealingKey>,
    /// Networks of the reverse proxies whose `X-Forwarded-For` header names the source.
    pub trusted_proxies: Vec<IpNet>,
    /// The operations that one source may begin. `None` disables all limits on sources.
    pub operations_per_second: Option<NonZeroU32>,
    /// Open client connections. The descriptor limit may lower it.
    pub max_connections: NonZeroUsize,
    /// Lowers the memory limit that sizes the tables, which is otherwise that of the control group.
    pub memory_mib: Option<NonZeroU32>,
    /// The default is one per core.
    pub worker_threads: Option<NonZeroUsize>,
    /// The diagnostic log on standard error.
    pub log: LogConfig,
}

/// The parameters of [`crate::Relay::start`].
#[derive(Clone, Debug)]
pub struct RelayOptions {
    /// As [`RelayConfig::cluster`].
    pub cluster: Cluster,
    /// As [`RelayConfig::relay_key`].
    pub relay_key: Option<SealingKey>,
    /// As [`RelayConfig::operations_per_second`].
    pub operations_per_second: Option<NonZeroU32>,
    /// The threads that serve requests. The relay starts one of its own for every four.
    pub worker_count: usize,
}
