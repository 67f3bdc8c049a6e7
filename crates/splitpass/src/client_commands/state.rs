//! The state directory: `CLUSTER_ID/cluster.json` and one `CLUSTER_ID/ACCOUNT_ID.device` per account.
//!
//! Its contents can be obtained again, so a file that cannot be read or written is only a warning.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use splitpass_client::{Cluster, DeviceState, Username};
use splitpass_crypto::Zeroizing;
use splitpass_protocol::cluster::ClusterDocument;

const CLUSTER_FILE_NAME: &str = "cluster.json";

/// One cluster's subdirectory.
pub(super) struct StateDirectory {
    path: PathBuf,
    /// The pinned `cluster.json` with the updates that earlier commands have saved.
    cluster: Arc<Cluster>,
}

/// One account's state, which is saved when it is dropped.
pub(super) struct DeviceFile {
    pub state: DeviceState,
    path: PathBuf,
    initial_bytes: Zeroizing<Vec<u8>>,
}

impl StateDirectory {
    pub fn locate(root: Option<PathBuf>, pinned: Cluster) -> anyhow::Result<Self> {
        let get_default =
            || Some(dirs::state_dir().or_else(dirs::data_local_dir)?.join("splitpass"));
        let root =
            root.or_else(get_default).context("there is no home directory; use --state-dir")?;
        let path = root.join(pinned.get_id().to_string());
        let updated = load_file(&path.join(CLUSTER_FILE_NAME), |bytes| {
            Ok(pinned.merge(&ClusterDocument::from_json(std::str::from_utf8(bytes)?)?)?)
        });
        Ok(Self { path, cluster: Arc::new(updated.flatten().unwrap_or(pinned)) })
    }

    pub fn get_cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.cluster)
    }

    /// Saves `cluster` if it has updates.
    pub fn save_cluster(&self, cluster: &Cluster) {
        if cluster.get_digest() != self.cluster.get_digest() {
            let text = cluster.get_document().to_json();
            save_file(&self.path.join(CLUSTER_FILE_NAME), text.as_bytes());
        }
    }

    pub fn open_device(&self, username: &str) -> anyhow::Result<DeviceFile> {
        let account = Username::parse(username)?.derive_account(self.cluster.get_id());
        let path = self.path.join(format!("{account}.device"));
        let state = load_file(&path, |bytes| Ok(DeviceState::decode(bytes)?)).unwrap_or_default();
        Ok(DeviceFile { initial_bytes: state.encode(), state, path })
    }
}

impl Drop for DeviceFile {
    fn drop(&mut self) {
        let bytes = self.state.encode();
        if bytes != self.initial_bytes {
            save_file(&self.path, &bytes);
        }
    }
}

fn load_file<T>(path: &Path, parse: impl FnOnce(&[u8]) -> anyhow::Result<T>) -> Option<T> {
    let result = match std::fs::read(path) {
        Ok(bytes) => parse(&Zeroizing::new(bytes)),
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        Err(error) => Err(error.into()),
    };
    result.inspect_err(|error| eprintln!("warning: ignoring {}: {error:#}", path.display())).ok()
}

/// Replaces the file atomically. Only its owner can read it.
fn save_file(path: &Path, bytes: &[u8]) {
    let save = || {
        let directory = path.parent().context("the path has no parent")?;
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(bytes)?;
        anyhow::Ok(file.persist(path)?)
    };
    if let Err(error) = save() {
        eprintln!("warning: cannot save {}: {error:#}", path.display());
    }
}
