//! The `--cluster` option.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use splitpass_protocol::cluster::Cluster;
use splitpass_setup::development::DevelopmentDirectory;
use splitpass_setup::files::read_cluster;

/// The path of a test cluster's `cluster.json`.
#[derive(Debug, clap::Args)]
pub struct ClusterFile {
    /// The cluster.json of a test cluster with open sign-up.
    #[arg(long, env = "SPLITPASS_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
}

impl ClusterFile {
    /// Reads and verifies the file.
    pub fn load(&self) -> Result<Arc<Cluster>> {
        read_cluster(&self.cluster).map(Arc::new)
    }

    /// Returns the directory that holds the file.
    pub fn get_directory(&self) -> DevelopmentDirectory {
        DevelopmentDirectory(self.cluster.with_file_name(""))
    }
}
