//! Accepting, storing and spreading updates of `cluster.json`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, ClusterError, NodeAddress, Reports, SignatureError,
};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

use super::{PeerRequest, PeerResponse, call};
use crate::peer::build_variant_error;
use crate::{Node, PeerError};

const CLUSTER_KEY: &[u8] = b"recovery/cluster";
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Membership {
    update_lock: Mutex<()>,
    /// Each operator's last document of which this node could not take every update.
    reports: Mutex<[Option<Cluster>; OPERATOR_COUNT]>,
}

impl Node {
    /// Accepts the updates in `document` that chain from the current `cluster.json`, and persists
    /// them.
    pub fn update_cluster(&self, document: &ClusterDocument) -> Result<(), Refusal> {
        self.advance_cluster(|cluster| cluster.merge(document))
    }

    fn advance_cluster(
        &self,
        advance: impl FnOnce(&Cluster) -> Result<Option<Cluster>, ClusterError>,
    ) -> Result<(), Refusal> {
        let _update_guard = self.ownership.membership.update_lock.lock();
        let merged = advance(&self.get_cluster()).map_err(|error| {
            Refusal::InvalidRequest(format!("cluster.json is not accepted: {error}"))
        })?;
        if let Some(merged) = merged {
            let mut batch = WriteBatch::default();
            batch.put(Table::Metadata, CLUSTER_KEY, merged.get_document());
            self.store.write(batch)?;
            log_update(&merged);
            *self.cluster.write() = Arc::new(merged);
        }
        Ok(())
    }
}

/// Writes the current `cluster.json` again.
pub(crate) fn rewrite_cluster(node: &Node) -> Result<(), StoreError> {
    let _update_guard = node.ownership.membership.update_lock.lock();
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, CLUSTER_KEY, node.get_cluster().get_document());
    node.store.write(batch).map(drop)
}

/// Stores and logs the updates that the node has only from the configured file.
pub(crate) fn record_configured_updates(node: &Node) -> Result<(), StoreError> {
    let cluster = node.get_cluster();
    let is_stored = match node.store.read::<ClusterDocument>(Table::Metadata, CLUSTER_KEY)? {
        Some(stored) => stored == *cluster.get_document(),
        None => cluster.get_revision() == 0,
    };
    if !is_stored {
        rewrite_cluster(node)?;
        log_update(&cluster);
    }
    Ok(())
}

fn log_update(cluster: &Cluster) {
    tracing::info!(target: "audit", revision = cluster.get_revision(), "cluster.json updated");
}

/// Returns the `configured` `cluster.json` with the updates that `store` holds.
pub(crate) fn load_cluster(
    store: &dyn Store,
    configured: &Arc<Cluster>,
) -> Result<Arc<Cluster>, StoreError> {
    let Some(document) = store.read(Table::Metadata, CLUSTER_KEY)? else {
        return Ok(Arc::clone(configured));
    };
    // The stored document is the pinned one: it was verified when it was accepted, possibly under
    // keys that are retired by now, and the configured file must not replace it with a fork.
    let cluster = Cluster::verify(document).and_then(|stored| {
        match stored.merge(configured.get_document()) {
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
pub(crate) async fn exchange_cluster(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
) -> Result<(), PeerError> {
    let request = PeerRequest::ExchangeCluster(Box::new(node.get_cluster().get_document().clone()));
    let PeerResponse::Cluster(document) =
        call(node, operator, address, request, EXCHANGE_TIMEOUT).await?
    else {
        return Err(build_variant_error());
    };
    merge_peer_document(node, (*document).clone())?;
    if node.get_cluster().lacks_quorum_updates(&document) {
        record_report(node, operator, *document)?;
    }
    Ok(())
}

pub(crate) fn answer_exchange(
    node: &Node,
    document: ClusterDocument,
) -> Result<PeerResponse, Refusal> {
    merge_peer_document(node, document)?;
    Ok(PeerResponse::Cluster(Box::new(node.get_cluster().get_document().clone())))
}

/// Merges a peer's document, and keeps the proof of any fork between it and this node's.
fn merge_peer_document(node: &Node, mut document: ClusterDocument) -> Result<(), Refusal> {
    node.advance_cluster(|cluster| {
        cluster.attach_fork_proofs(&mut document);
        match cluster.merge(&document) {
            Err(
                ClusterError::Fork(_)
                | ClusterError::Signature(SignatureError::RetiredKeyEpoch(..)),
            ) => Ok(None),
            result => result,
        }
    })
}

/// Takes the refused updates once three operators hold them. A signer could otherwise make this node
/// refuse one for ever, by showing it the retirement of the signing key first.
fn record_report(
    node: &Node,
    operator: OperatorIndex,
    document: ClusterDocument,
) -> Result<(), Refusal> {
    node.advance_cluster(|cluster| {
        let mut reports = node.ownership.membership.reports.lock();
        reports[operator.to_offset()] = Some(cluster.verify_report(document)?);
        Ok(cluster.merge_reports(&Reports(reports.each_ref().map(Option::as_ref))))
    })
}
