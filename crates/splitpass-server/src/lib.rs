//! Runs one Splitpass node.
//!
//! This crate drives [`splitpass_node::Node`] with real sockets, clocks and storage. It
//! holds no protocol logic. [`run`] serves the node that a [`NodeConfig`] describes, and
//! [`PeerClient`] talks to nodes as one of the operators.

mod admin;
mod admin_messages;
mod anonymous_connections;
mod audit_log;
mod check;
mod cluster_watch;
mod config;
mod datagrams;
mod environment;
mod error;
mod files;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod https;
mod ingress;
mod link_messages;
mod link_replies;
mod load_samples;
mod logging;
mod memory;
mod metrics;
mod monitoring;
mod padding;
mod peer;
mod private_files;
mod relay_link;
mod runtimes;
mod server;
mod shutdown;
mod sockets;
mod state;
mod tls;

pub use splitpass_node::admission::RateLimitConfig;
pub use splitpass_store::is_complete_backup;

pub use self::admin_messages::{AdminError, AdminRequest, AdminResponse, NodeStatus};
pub use self::check::{check_config, check_credentials};
pub use self::cluster_watch::MIN_HOLDER_COUNT;
pub use self::config::{
    FileConfig, LimitConfig, ListedRelayConfig, ListenConfig, LogConfig, LogFormat, NodeConfig,
    PublicCertificateConfig, StorageConfig,
};
pub use self::error::ServerError;
pub use self::files::{
    force_rebuild, initialize_data_directory, initialize_development_directory,
    restore_data_directory,
};
pub use self::peer::PeerClient;
pub use self::private_files::read_private_file;
pub use self::server::run;
pub use self::sockets::reserve_descriptors;

/// The threads, sockets, limits and monitoring that a relay has in common with a node.
pub mod service {
    pub use splitpass_node::admission::{
        ConnectionLimiter, RateTable, SourcePermit, contains_address,
    };

    pub use crate::https::bind_client_listeners;
    pub use crate::https::proxy::identify_source;
    pub use crate::logging::{LogGuard, install_diagnostic_log};
    pub use crate::memory::read_memory_limit_bytes;
    pub use crate::monitoring::{Monitored, serve_monitoring};
    pub use crate::runtimes::{Executors, Runtimes};
    pub use crate::shutdown::{InFlightRequest, Shutdown};
    pub use crate::sockets::{
        ConnectionLimit, ConnectionPermit, accept_connection, bind_listener,
        count_dropped_datagrams, reserve_client_descriptors, set_datagram_buffers,
    };
    pub use crate::tls::load_certified_key;
}
