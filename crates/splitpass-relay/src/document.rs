//! The relay's copy of `cluster.json`, from which it answers unsealed requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use splitpass_client::{Client, ClientConfig, create_client};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::encoding::encode;
use tokio::sync::Notify;

use crate::link::Links;

/// How often the operators are asked for updates.
const POLL_INTERVAL: Duration = Duration::from_secs(30);
/// The same, while clients ask for the document or name nodes that it lacks.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct ClusterCopy {
    client: Client,
    /// `None` unless three operators answered the last poll.
    encoded_document: RwLock<Option<Bytes>>,
    may_be_stale: Notify,
}

impl ClusterCopy {
    pub(crate) fn new(cluster: Cluster) -> Self {
        Self {
            client: create_client(Arc::new(cluster), ClientConfig::default()),
            encoded_document: RwLock::default(),
            may_be_stale: Notify::new(),
        }
    }

    pub(crate) fn get_cluster(&self) -> Arc<Cluster> {
        self.client.get_cluster()
    }

    /// Returns `None` if the relay cannot follow the updates, so that only a node can answer.
    pub(crate) fn get_encoded_document(&self) -> Option<Bytes> {
        self.encoded_document.read().clone()
    }

    /// Makes the next poll begin within [`MIN_POLL_INTERVAL`].
    pub(crate) fn request_poll(&self) {
        self.may_be_stale.notify_one();
    }

    /// Adopts the updates that three operators hold, as every client does.
    pub(crate) async fn follow_updates(&self, links: &Links) {
        let mut encoded_digest = None;
        loop {
            let result = self.client.update_cluster().await;
            let cluster = self.get_cluster();
            links.follow_cluster(&cluster);
            let digest = result.is_ok().then(|| *cluster.get_digest());
            if std::mem::replace(&mut encoded_digest, digest) != digest {
                let bytes = digest.map(|_| encode(cluster.get_document()).into());
                *self.encoded_document.write() = bytes;
            }
            if let Err(error) = result {
                tracing::warn!(%error, "cannot fetch updates of cluster.json");
            }
            tokio::time::sleep(MIN_POLL_INTERVAL).await;
            let _ = tokio::time::timeout(POLL_INTERVAL, self.may_be_stale.notified()).await;
        }
    }
}
