//! Finding the attempts of a partition after moves that were not completed.
//!
//! A predecessor that never served lacks the attempts of its own predecessor, and one that two nodes
//! have succeeded lacks those of the first. So each node records the siblings that it has succeeded or
//! been succeeded by since it last served. A claimant follows these links, and imports from every node.
//! A node that may have lost links names all its siblings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use super::pages::Source;
use super::peers::record_reported_claims;
use super::predecessors::{
    Predecessor, get_required_predecessor, is_awaited, is_required, select_timeout,
};
use super::{PeerRequest, PeerResponse, attempts, call};
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::ownership::{PartitionRange, SignedClaim, heartbeat};
use crate::peer::build_variant_error;
use crate::records::storage::parse_key;
use crate::{Node, NodeParameters, PeerError, StoreOrigin};

const ROW_PREFIX: &[u8] = b"recovery/claimants/";
/// Stands for the links that a store may have lost. No node has the number 0.
const ANY_SIBLING: NodeId = NodeId(0);

/// This node's links by partition. Each list is a value in [`Table::Metadata`].
pub(super) struct Claimants(Mutex<Links>);

type Links = BTreeMap<Partition, Vec<NodeId>>;

impl Claimants {
    pub(super) fn load(
        parameters: &NodeParameters,
        was_store_empty: bool,
    ) -> Result<Self, StoreError> {
        let [first_key, last_key] = [0, u16::MAX].map(|it| build_row_key(Partition(it)));
        let rows = parameters.store.scan_remaining(Table::Metadata, &first_key, &last_key)?;
        let links = rows.into_iter().map(|(key, value)| {
            let partition = Partition(u16::from_be_bytes(parse_key(&key[ROW_PREFIX.len()..])?));
            Ok((partition, decode(&value)?))
        });
        let claimants = Self(Mutex::new(links.collect::<Result<_, StoreError>>()?));
        // An empty store may be a new node's, whose successors must not wait for unrelated siblings.
        if parameters.store_origin == StoreOrigin::Suspect && !was_store_empty {
            claimants.record_loss(&*parameters.store, &parameters.cluster)?;
        }
        Ok(claimants)
    }

    /// Links each partition to [`ANY_SIBLING`]. It takes effect in memory even if it fails.
    fn record_loss(&self, store: &dyn Store, cluster: &Cluster) -> Result<(), StoreError> {
        let (mut links, mut batch) = (self.0.lock(), WriteBatch::default());
        for partition in iter_partitions(cluster) {
            insert_link(&mut links, &mut batch, partition, ANY_SIBLING);
        }
        store.write(batch).map(drop)
    }

    /// The caller holds the lock of `partition`. It takes effect in memory even if it fails.
    pub(super) fn add_link(
        &self,
        node: &Node,
        partition: Partition,
        id: NodeId,
    ) -> Result<(), StoreError> {
        let (mut links, mut batch) = (self.0.lock(), WriteBatch::default());
        insert_link(&mut links, &mut batch, partition, id);
        node.store.write(batch).map(drop)
    }

    /// Stores all links again, because a corrupt row may have held some.
    pub(super) fn rewrite_rows(&self, node: &Node) -> Result<(), StoreError> {
        for (partition, ids) in self.0.lock().iter() {
            let mut batch = WriteBatch::default();
            batch.put(Table::Metadata, &build_row_key(*partition), ids);
            node.store.write(batch)?;
        }
        Ok(())
    }

    pub(super) fn list_links(&self, partition: Partition) -> Vec<NodeId> {
        self.0.lock().get(&partition).cloned().unwrap_or_default()
    }

    /// As [`Self::list_links`], with all nodes of the operator in place of [`ANY_SIBLING`].
    fn resolve_links(&self, node: &Node, partition: Partition) -> Vec<NodeId> {
        let ids = self.list_links(partition);
        if !ids.contains(&ANY_SIBLING) {
            return ids;
        }
        node.get_cluster().get_operator(node.operator).iter_nodes().map(|it| it.id).collect()
    }

    /// Must follow the completion of `partition`, under the same lock.
    pub(super) fn remove_links(&self, node: &Node, partition: Partition) -> Result<(), StoreError> {
        if self.0.lock().remove(&partition).is_none() {
            return Ok(());
        }
        let mut batch = WriteBatch::default();
        batch.delete(Table::Metadata, &build_row_key(partition));
        node.store.write(batch).map(drop)
    }
}

/// Notes that a rollback of the store may have lost links.
pub(crate) fn record_lost_links(node: &Node) -> Result<(), StoreError> {
    node.takeover.claimants.record_loss(&*node.store, &node.get_cluster())
}

/// Fences each node that `predecessor` is linked to, directly or not, and imports its attempts. Fails
/// only for a node without which the takeover must not serve.
pub(super) async fn import_linked_attempts(
    node: &Arc<Node>,
    partition: Partition,
    predecessor: &Predecessor,
) -> Result<(), PeerError> {
    let (cluster, first_source) = (node.get_cluster(), predecessor.build_source(node, partition));
    let has_required_nodes = get_required_predecessor(node, partition).is_some();
    let timeout = select_timeout(node, partition);
    let (mut pending_ids, mut visited_ids) =
        (vec![node.id, first_source.address.id], BTreeSet::new());
    while let Some(id) = pending_ids.pop() {
        let address = cluster.get_operator(node.operator).get_node(id);
        let Some(address) = address.filter(|_| visited_ids.insert(id)) else { continue };
        let is_required = has_required_nodes && is_required(node, partition, id);
        if id == node.id {
            pending_ids.extend(node.takeover.claimants.resolve_links(node, partition));
        } else if is_required || node.is_reachable(node.operator, id) {
            let import = async {
                let request =
                    PeerRequest::ListClaimants { partition, claim: predecessor.claim.clone() };
                match call(node, node.operator, address, request, timeout).await {
                    Ok(PeerResponse::Claimants { ids, claims }) => {
                        // A higher claim supersedes this takeover.
                        record_reported_claims(node, partition, &claims)?;
                        pending_ids.extend(ids);
                    }
                    Ok(_) => return Err(build_variant_error()),
                    // Release 0.4.1 lacks the request.
                    Err(PeerError::Refused(Refusal::InvalidRequest(_))) => {}
                    Err(error) => return Err(error),
                }
                if id == first_source.address.id {
                    return Ok(());
                }
                let source = Source { address, ..first_source };
                attempts::import_final_pages(&source, Some(source.get_first_account()), timeout)
                    .await
            };
            import.await.or_else(|error| if is_required { Err(error) } else { Ok(()) })?;
        }
    }
    Ok(())
}

/// Answers [`PeerRequest::ListClaimants`].
pub(super) async fn export_claimants(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
    signed: SignedClaim,
) -> Result<PeerResponse, Refusal> {
    record_successor(node, sender, partition, signed).await?;
    let guard = node.lock_partition(partition);
    let claims = Box::new(guard.get_row().claims.clone());
    Ok(PeerResponse::Claimants {
        ids: node.takeover.claimants.resolve_links(node, partition),
        claims,
    })
}

/// Records the claim `signed` of a sibling, and a link to it unless this node serves a later epoch.
pub(super) async fn record_successor(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
    signed: SignedClaim,
) -> Result<(), Refusal> {
    PartitionRange::from_partition(partition).validate(&node.get_cluster())?;
    if sender != node.operator {
        let reason = format!("operator {sender} is not operator {}", node.operator);
        return Err(Refusal::InvalidRequest(reason));
    }
    let id = signed.claim.node;
    heartbeat::record_relayed_claims(node, &[signed])?;
    let result = {
        let guard = node.lock_partition(partition);
        match guard.get_row().data {
            DataState::Complete => Ok(()),
            _ => node.takeover.claimants.add_link(node, partition, id),
        }
    };
    match result.and(node.store.flush().await) {
        Err(error) if is_awaited(node, partition, node.id) => Err(error.into()),
        // An administrator must be able to replace a node whose disk fails.
        _ => Ok(()),
    }
}

fn insert_link(links: &mut Links, batch: &mut WriteBatch, partition: Partition, id: NodeId) {
    let ids = links.entry(partition).or_default();
    if !ids.contains(&id) {
        ids.push(id);
    }
    batch.put(Table::Metadata, &build_row_key(partition), ids);
}

fn build_row_key(partition: Partition) -> Vec<u8> {
    [ROW_PREFIX, &partition.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Vec<NodeId>>("version-8/row-claimants");
    }
}
