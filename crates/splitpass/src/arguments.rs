//! Arguments that several commands share.

use std::path::PathBuf;

use splitpass_protocol::cluster::Cluster;

/// The `--cluster` option.
#[derive(clap::Args)]
pub struct ClusterFile {
    /// The pinned cluster.json [default: that of `splitpass dev`]
    #[arg(long, env = "SPLITPASS_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
}

impl ClusterFile {
    /// Returns the path of `cluster.json`.
    pub fn get_path(&self) -> PathBuf {
        self.cluster.clone().unwrap_or_else(|| get_default_dev_directory().join("cluster.json"))
    }

    /// Reads and verifies `cluster.json`. Print the error with `{:#}`, which names the file.
    pub fn load(&self) -> anyhow::Result<Cluster> {
        splitpass_setup::files::read_cluster(&self.get_path())
    }
}

/// Returns the directory of `splitpass dev` without `--dir`.
pub fn get_default_dev_directory() -> PathBuf {
    dirs::data_local_dir().unwrap_or_default().join("splitpass").join("dev")
}
