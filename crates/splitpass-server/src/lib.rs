//! Runs one Splitpass node.
//!
//! This crate drives [`splitpass_node::Node`] with real sockets, clocks and storage. It
//! holds no protocol logic. [`run`] serves the node that a [`NodeConfig`] describes, and
//! [`PeerClient`] talks to nodes as one of the operators.

mod admin;
mod anonymous_connections;
mod audit_log;
mod batch;
mod check;
mod config;
mod datagrams;
mod environment;
mod error;
mod files;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod https;
mod ingress;
mod logging;
mod memory;
mod moderation;
mod monitoring;
mod overload;
mod peer;
mod rate_limit;
mod runtimes;
mod server;
mod shutdown;
mod sockets;
mod tls;

pub use self::admin::{AdminError, AdminRequest, AdminResponse, NodeStatus};
pub use self::check::{check_config, check_credentials};
pub use self::config::{
    FileConfig, LimitConfig, ListenConfig, LogConfig, LogFormat, NodeConfig,
    PublicCertificateConfig, RateLimitConfig, StorageConfig,
};
pub use self::error::ServerError;
pub use self::files::{force_rebuild, initialize_data_directory, read_private_file};
pub use self::peer::PeerClient;
pub use self::server::run;
pub use self::sockets::reserve_descriptors;
