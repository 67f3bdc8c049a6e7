//! Why a node could not start, reload or be administered.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Why a node could not start, reload or be administered.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ServerError {
    /// A file or directory is missing, unreadable or invalid.
    #[error("{}: {reason}", path.display())]
    File {
        /// The file or directory.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The configuration contradicts itself or `cluster.json`.
    #[error("invalid configuration: {0}")]
    Config(String),
    /// A listening address is in use or not permitted.
    #[error("cannot listen on {address}: {reason}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The operating system's error.
        reason: std::io::Error,
    },
    /// The data directory is locked, damaged or in another format.
    #[error(transparent)]
    Store(#[from] splitpass_store::DiskError),
    /// Only a node of a new cluster is initialized.
    #[error(
        "this node or its cluster has run before; `splitpass serve` rebuilds a missing data \
         directory from the other operators"
    )]
    HasRunBefore,
    /// A start would set the data aside.
    #[error("the node cannot use its data; its next start rebuilds it from the peers: {0}")]
    DamagedData(splitpass_store::DiskError),
    /// The operating system refused a thread, a signal handler or a descriptor.
    #[error("cannot start the runtime: {0}")]
    Runtime(std::io::Error),
}

impl ServerError {
    /// Returns a function that attributes an error to `path`.
    pub(crate) fn for_file<E: Display>(path: &Path) -> impl FnOnce(E) -> Self {
        |error| Self::File { path: path.to_owned(), reason: error.to_string() }
    }
}
