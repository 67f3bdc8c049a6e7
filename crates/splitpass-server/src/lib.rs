//! Runs one Splitpass node.
#![allow(unused_variables)]

mod config;
mod error;

use std::path::Path;

pub use config::{
    FileConfig, LimitConfig, ListenConfig, LogConfig, LogFormat, NodeConfig,
    PublicCertificateConfig, RateLimitConfig,
};
pub use error::ServerError;

/// Creates the data directory of a node of a new cluster.
pub fn initialize_data_directory(config: &NodeConfig) -> Result<(), ServerError> {
    todo!()
}

/// Serves until SIGTERM or SIGINT. Blocks; must not be called inside a tokio runtime.
pub fn run(config: NodeConfig) -> Result<(), ServerError> {
    todo!()
}

/// Checks everything that [`run`] reads, apart from the data directory.
pub fn check_config(config: &NodeConfig) -> Result<(), ServerError> {
    todo!()
}
