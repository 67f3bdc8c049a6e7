//! Accepting, storing and spreading updates of `cluster.json`.

use std::sync::Arc;
use std::time::Duration;

use super::{PeerRequest, PeerResponse, build_variant_error, call};
use crate::OperatorIndex;
use crate::cluster::{Cluster, ClusterDocument, ClusterError, NodeAddress};
use crate::message::Refusal;
use crate::node::{Node, NodeParameters, PeerError, StoreError, Table, WriteBatch};

const CLUSTER_KEY: &[u8] = b"recovery/cluster";
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Accepts the updates in `document` that chain from the current `cluster.json`, and persists
    /// them.
    pub fn update_cluster(&self, document: &ClusterDocument) -> Result<(), Refusal> {
        let _update_guard = self.recovery.cluster_update_lock.lock();
        let merged = self.get_cluster().merge(document).map_err(|error| {
            Refusal::InvalidRequest(format!("cluster.json is not accepted: {error}"))
        })?;
        if let Some(merged) = merged {
            let mut batch = WriteBatch::default();
            batch.put(Table::Metadata, CLUSTER_KEY, merged.get_document());
            self.store.write(batch)?;
            tracing::info!(target: "audit", revision = merged.get_revision(), "cluster.json updated");
            *self.cluster.write() = Arc::new(merged);
        }
        Ok(())
    }
}

/// Returns the pinned `cluster.json` with the updates that the store holds.
pub(in crate::node) fn load_cluster(
    parameters: &NodeParameters,
) -> Result<Arc<Cluster>, StoreError> {
    let Some(document) = parameters.store.read(Table::Metadata, CLUSTER_KEY)? else {
        return Ok(Arc::clone(&parameters.cluster));
    };
    // The stored document is the pinned one: it was verified when it was accepted, possibly under
    // keys that are retired by now, and the configured file must not replace it with a fork.
    let cluster = Cluster::verify(document).and_then(|stored| {
        match stored.merge(parameters.cluster.get_document()) {
            Err(ClusterError::Fork(_) | ClusterError::Signature(_)) => Ok(stored),
            result => Ok(result?.unwrap_or(stored)),
        }
    });
    cluster.map(Arc::new).map_err(|error| {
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
