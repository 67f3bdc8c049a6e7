//! Typed access to one cluster's items in the client's [`Storage`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;
use splitpass_protocol::ClusterId;
use splitpass_protocol::encoding::{decode, encode};
use zeroize::Zeroizing;

use super::timed_storage::TimedStorage;
use super::{Client, PlatformFuture, Storage, StorageError};

/// The items `CLUSTER_ID/NAME.EXTENSION`.
#[derive(Clone)]
pub(super) struct Items {
    pub storage: Arc<dyn Storage>,
    cluster_id: ClusterId,
}

impl Items {
    /// Returns `None` if `client` has no storage.
    pub fn open(client: &Client) -> Option<Self> {
        let storage = Arc::new(TimedStorage::new(client, client.storage.clone()?));
        Some(Self { storage, cluster_id: *client.get_cluster().get_id() })
    }

    /// An item that does not decode counts as absent.
    pub async fn load<T: BorshDeserialize>(
        &self,
        name: &Digest,
        extension: &str,
    ) -> Result<Option<T>, StorageError> {
        let bytes = self.load_bytes(name, extension).await?;
        Ok(bytes.as_ref().and_then(|bytes| decode(bytes).ok()))
    }

    pub async fn load_bytes(
        &self,
        name: &Digest,
        extension: &str,
    ) -> Result<Zeroizing<Option<Vec<u8>>>, StorageError> {
        self.storage.load_item(&self.build_key(name, extension)).await.map(Zeroizing::new)
    }

    pub fn save(
        &self,
        name: &Digest,
        extension: &str,
        value: &impl BorshSerialize,
    ) -> PlatformFuture<Result<(), StorageError>> {
        self.storage.save_item(&self.build_key(name, extension), encode(value))
    }

    pub fn remove(
        &self,
        name: &Digest,
        extension: &str,
    ) -> PlatformFuture<Result<(), StorageError>> {
        self.storage.remove_item(&self.build_key(name, extension))
    }

    pub fn build_key(&self, name: &Digest, extension: &str) -> String {
        format!("{}/{name}.{extension}", self.cluster_id)
    }
}

/// For a storage failure that does not fail the operation.
pub(super) fn log_failure<T>(result: Result<T, StorageError>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "the client's storage failed")).ok()
}
