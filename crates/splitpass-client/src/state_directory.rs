//! What a device keeps between runs: `CLUSTER_ID/cluster.json`, and one
//! `CLUSTER_ID/ACCOUNT_ID.device` per account.

use std::error::Error;
use std::sync::Arc;

use splitpass_client_core::{DeviceState, InputError, Username};
use splitpass_crypto::Zeroizing;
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

/// One account's state, which is saved when it is dropped.
pub struct DeviceFile<'a> {
    /// Pass it to the client's operation.
    pub state: DeviceState,
    directory: &'a StateDirectory,
    key: String,
    initial_state: DeviceState,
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

    /// Returns the saved state of `username`, or an empty one.
    pub fn open_device(&self, username: &str) -> Result<DeviceFile<'_>, InputError> {
        let cluster_id = self.cluster.get_id();
        let account = Username::parse(username)?.derive_account(cluster_id);
        let key = format!("{cluster_id}/{account}.device");
        let state = self.load_device(&key);
        Ok(DeviceFile { initial_state: state.clone(), state, directory: self, key })
    }

    fn build_cluster_key(&self) -> String {
        format!("{}/cluster.json", self.cluster.get_id())
    }

    fn load_device(&self, key: &str) -> DeviceState {
        self.load_file(key, |bytes| Ok(DeviceState::decode(bytes)?)).unwrap_or_default()
    }

    fn load_file<T>(
        &self,
        key: &str,
        parse: impl FnOnce(&[u8]) -> Result<T, Box<dyn Error>>,
    ) -> Option<T> {
        let load =
            || self.files.read_file(key)?.map(|bytes| parse(&Zeroizing::new(bytes))).transpose();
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

impl Drop for DeviceFile<'_> {
    fn drop(&mut self) {
        let bytes = self.state.encode();
        let is_superseded = self.state.has_same_keys(&self.initial_state)
            && !self.directory.load_device(&self.key).has_same_keys(&self.initial_state);
        if bytes != self.initial_state.encode() && !is_superseded {
            self.directory.save_file(&self.key, &bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::{SigningKey, SymmetricKey};
    use splitpass_protocol::transport::PriorityKey;
    use splitpass_protocol::{AccountId, AttemptId, Timestamp};

    use super::*;

    #[test]
    fn a_new_priority_token_does_not_undo_a_concurrent_password_change() {
        let directory = tempfile::tempdir().unwrap();
        let files = FileStorage::new(directory.path().to_owned());
        let document = include_str!("../../splitpass-setup/tests/fixtures/cluster.json");
        let state = StateDirectory::open(files, Cluster::from_json(document).unwrap(), |text| {
            panic!("{text}")
        });
        let open_device = || state.open_device("alice").unwrap();
        let key = PriorityKey::new(&SymmetricKey::from_bytes(&[1; 32]));
        let token = key.issue(&AccountId([2; 32]), &AttemptId([3; 32]), Timestamp(0));
        let mut login_device = open_device();
        open_device().state.device_key = Some(SigningKey::from_seed(&[4; 32]));
        login_device.state.priority_token = Some(token);
        drop(login_device);
        assert!(open_device().state.device_key.is_some());
    }
}
