//! The updates of `cluster.json` that a device keeps between runs, in `CLUSTER_ID/cluster.json`.

use std::error::Error;
use std::sync::Arc;

use splitpass_protocol::cluster::{Cluster, ClusterDocument};

use crate::FileStorage;

/// One cluster's files in a [`FileStorage`]. Its methods block.
///
/// A file that cannot be read or written is only a warning, because a login obtains its contents again.
pub struct StateDirectory {
    files: FileStorage,
    /// The pinned `cluster.json` with the updates that earlier runs have saved.
    cluster: Arc<Cluster>,
    report_warning: fn(&str),
}

impl StateDirectory {
    /// Reads the saved updates of `pinned`.
    pub fn open(files: FileStorage, pinned: Cluster, report_warning: fn(&str)) -> Self {
        let mut directory = Self { files, cluster: Arc::new(pinned), report_warning };
        let updated = directory.load_file(&directory.build_cluster_key(), |bytes| {
            let document = ClusterDocument::from_json(std::str::from_utf8(bytes)?)?;
            Ok(directory.cluster.merge(&document)?)
        });
        if let Some(updated) = updated.flatten() {
            directory.cluster = Arc::new(updated);
        }
        directory
    }

    /// Returns the storage that holds the files.
    pub fn get_files(&self) -> &FileStorage {
        &self.files
    }

    /// Returns the `cluster.json` to create a client with.
    pub fn get_cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.cluster)
    }

    /// Saves a client's `cluster` if it differs from [`Self::get_cluster`].
    pub fn save_cluster(&self, cluster: &Cluster) {
        if cluster.get_digest() != self.cluster.get_digest() {
            self.save_file(&self.build_cluster_key(), cluster.get_document().to_json().as_bytes());
        }
    }

    fn build_cluster_key(&self) -> String {
        format!("{}/cluster.json", self.cluster.get_id())
    }

    fn load_file<T>(
        &self,
        key: &str,
        parse: impl FnOnce(&[u8]) -> Result<T, Box<dyn Error>>,
    ) -> Option<T> {
        let load = || self.files.read_file(key)?.map(|bytes| parse(&bytes)).transpose();
        let warn = |error: &_| {
            (self.report_warning)(&format!("ignoring {key} in the state directory: {error}"))
        };
        load().inspect_err(warn).ok()?
    }

    fn save_file(&self, key: &str, bytes: &[u8]) {
        if let Err(error) = self.files.write_file(key, bytes) {
            (self.report_warning)(&format!("cannot save a file in the state directory: {error}"));
        }
    }
}
