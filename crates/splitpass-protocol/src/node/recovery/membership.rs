//! Accepting, storing and spreading updates of `cluster.json`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::Digest;

use super::{PeerRequest, PeerResponse, build_variant_error, call};
use crate::OperatorIndex;
use crate::cluster::{Cluster, ClusterDocument, NodeAddress};
use crate::encoding::hash_with_domain;
use crate::message::Refusal;
use crate::node::{Node, NodeParameters, PeerError, StoreError, Table, WriteBatch};

const CLUSTER_KEY: &[u8] = b"recovery/cluster";
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Membership {
    /// Held during an update, so that concurrent updates merge instead of replacing each other.
    update_lock: Mutex<()>,
    /// Two documents can have one revision, because operators update them concurrently.
    digest: Mutex<Digest>,
}

impl Membership {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let digest = Mutex::new(compute_digest(cluster.get_document()));
        Self { update_lock: Mutex::new(()), digest }
    }

    pub(super) fn get_digest(&self) -> Digest {
        *self.digest.lock()
    }
}

impl Node {
    /// Accepts the updates in `document` that chain from the current `cluster.json`, and persists
    /// them.
    pub fn update_cluster(&self, document: &ClusterDocument) -> Result<(), Refusal> {
        let membership = &self.recovery.membership;
        let _update_guard = membership.update_lock.lock();
        let current = self.get_cluster();
        if current.get_document() == document {
            return Ok(());
        }
        let merged = current.merge(document).map_err(|error| {
            Refusal::InvalidRequest(format!("cluster.json is not accepted: {error}"))
        })?;
        if merged.get_document() != current.get_document() {
            let mut batch = WriteBatch::default();
            batch.put(Table::Metadata, CLUSTER_KEY, merged.get_document());
            self.store.write(batch)?;
            tracing::info!(target: "audit", revision = merged.get_revision(), "cluster.json updated");
            let digest = compute_digest(merged.get_document());
            *self.cluster.write() = Arc::new(merged);
            *membership.digest.lock() = digest;
        }
        Ok(())
    }
}

/// Returns the pinned `cluster.json` with the updates that the store holds.
pub(in crate::node) fn load_cluster(parameters: &NodeParameters) -> Result<Arc<Cluster>, StoreError> {
    let Some(document) = parameters.store.read(Table::Metadata, CLUSTER_KEY)? else {
        return Ok(Arc::clone(&parameters.cluster));
    };
    parameters.cluster.merge(&document).map(Arc::new).map_err(|error| {
        StoreError::Unavailable(format!(
            "the stored cluster.json does not merge with the configured one: {error}"
        ))
    })
}

/// Sends this node's `cluster.json` to `address` and merges the one that comes back.
pub(super) async fn exchange_cluster(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
) -> Result<(), PeerError> {
    let request = PeerRequest::ExchangeCluster(Box::new(node.get_cluster().get_document().clone()));
    match call(node, operator, address, request, EXCHANGE_TIMEOUT).await? {
        PeerResponse::Cluster(document) => Ok(node.update_cluster(&document)?),
        _ => Err(build_variant_error()),
    }
}

pub(super) fn answer_exchange(
    node: &Node,
    document: &ClusterDocument,
) -> Result<PeerResponse, Refusal> {
    node.update_cluster(document)?;
    Ok(PeerResponse::Cluster(Box::new(node.get_cluster().get_document().clone())))
}

fn compute_digest(document: &ClusterDocument) -> Digest {
    hash_with_domain("splitpass/1/cluster-gossip", document)
}
