//! The state directory: `CLUSTER_ID/cluster.json`, one `CLUSTER_ID/ACCOUNT_ID.device` per account,
//! and the client's backups of recovery codes.
//!
//! A file that cannot be read or written is only a warning. A recovery code that cannot be saved is
//! printed before its write is sent, and the other contents can be obtained again.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use splitpass_client::{
    Cluster, DeviceState, FileStorage, PlatformFuture, RecoveryCode, Storage, StorageError,
    Username,
};
use splitpass_crypto::Zeroizing;
use splitpass_protocol::cluster::ClusterDocument;

use super::output::{Output, print_warning};
use super::used_tokens::UsedTokens;

/// One cluster's subdirectory.
pub(super) struct StateDirectory {
    files: FileStorage,
    /// The pinned `cluster.json` with the updates that earlier commands have saved.
    cluster: Arc<Cluster>,
}

/// One account's state, which is saved when it is dropped.
pub(super) struct DeviceFile {
    pub state: DeviceState,
    files: FileStorage,
    key: String,
    initial_state: DeviceState,
}

struct CodeStorage {
    files: FileStorage,
    output: Arc<Output>,
}

impl StateDirectory {
    pub fn locate(root: Option<PathBuf>, pinned: Cluster) -> Self {
        let files = root.map(FileStorage::new).unwrap_or_default();
        let updated = load_file(&files, &build_cluster_key(&pinned), |bytes| {
            Ok(pinned.merge(&ClusterDocument::from_json(std::str::from_utf8(bytes)?)?)?)
        });
        Self { files, cluster: Arc::new(updated.flatten().unwrap_or(pinned)) }
    }

    pub fn get_cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.cluster)
    }

    /// Saves `cluster` if it has updates.
    pub fn save_cluster(&self, cluster: &Cluster) {
        if cluster.get_digest() != self.cluster.get_digest() {
            let text = cluster.get_document().to_json();
            save_file(&self.files, &build_cluster_key(cluster), text.as_bytes());
        }
    }

    /// Unlike the other files, these must be written, or `verify` would accept a replay.
    pub fn open_used_tokens(&self) -> anyhow::Result<UsedTokens> {
        let root =
            self.files.get_directory().context("there is no home directory; use --state-dir")?;
        Ok(UsedTokens(root.join(self.cluster.get_id().to_string()).join("used-tokens")))
    }

    pub fn open_device(&self, username: &str) -> anyhow::Result<DeviceFile> {
        let (files, cluster_id) = (self.files.clone(), self.cluster.get_id());
        let account = Username::parse(username)?.derive_account(cluster_id);
        let key = format!("{cluster_id}/{account}.device");
        let state = load_device(&files, &key);
        Ok(DeviceFile { initial_state: state.clone(), state, files, key })
    }

    /// Returns the client's storage, which prints to `output` a recovery code that it cannot save.
    pub fn create_code_storage(&self, output: Arc<Output>) -> Arc<dyn Storage> {
        Arc::new(CodeStorage { files: self.files.clone(), output })
    }
}

fn load_device(files: &FileStorage, key: &str) -> DeviceState {
    load_file(files, key, |bytes| Ok(DeviceState::decode(bytes)?)).unwrap_or_default()
}

impl Drop for DeviceFile {
    fn drop(&mut self) {
        let bytes = self.state.encode();
        let is_superseded = self.state.has_same_keys(&self.initial_state)
            && !load_device(&self.files, &self.key).has_same_keys(&self.initial_state);
        if bytes != self.initial_state.encode() && !is_superseded {
            save_file(&self.files, &self.key, &bytes);
        }
    }
}

impl Storage for CodeStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        self.files.load_item(key)
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        self.files.save_item(key, value)
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.files.remove_item(key)
    }

    fn show_unsaved_code(
        &self,
        code: &RecoveryCode,
        error: StorageError,
    ) -> Result<(), StorageError> {
        (self.output.print_code_before_write(code))
            .map_err(|output_error| StorageError(format!("{error}; {output_error:#}")))
    }
}

fn build_cluster_key(cluster: &Cluster) -> String {
    format!("{}/cluster.json", cluster.get_id())
}

fn load_file<T>(
    files: &FileStorage,
    key: &str,
    parse: impl FnOnce(&[u8]) -> anyhow::Result<T>,
) -> Option<T> {
    let load = || files.read_file(key)?.map(|bytes| parse(&Zeroizing::new(bytes))).transpose();
    let warn = |error: &_| print_warning(&format!("ignoring {key} in --state-dir: {error:#}"));
    load().inspect_err(warn).ok()?
}

fn save_file(files: &FileStorage, key: &str, bytes: &[u8]) {
    if let Err(error) = files.write_file(key, bytes) {
        print_warning(&format!("cannot save a file in --state-dir: {error}"));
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
        let open_device = || {
            let (files, key) = (files.clone(), "account.device".to_owned());
            let state = load_device(&files, &key);
            DeviceFile { initial_state: state.clone(), state, files, key }
        };
        let key = PriorityKey::new(&SymmetricKey::from_bytes(&[1; 32]));
        let token = key.issue(&AccountId([2; 32]), &AttemptId([3; 32]), Timestamp(0));
        let mut login_device = open_device();
        open_device().state.device_key = Some(SigningKey::from_seed(&[4; 32]));
        login_device.state.priority_token = Some(token);
        drop(login_device);
        assert!(open_device().state.device_key.is_some());
    }
}
