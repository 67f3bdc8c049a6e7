//! Whether a node can start on a store: whose it is, and the `cluster.json` that it holds.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{ClusterId, OperatorIndex};

use crate::ownership::membership;
use crate::{Node, records};

const OWNER_KEY: &[u8] = b"recovery/owner";

/// Whose records a store holds. Any node of that operator may use them. The partitions' claims name the
/// node that may serve them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct OwnerRow {
    cluster: ClusterId,
    operator: OperatorIndex,
}

/// Returns the `cluster.json` with which a node would start on `store`, or fails if it would refuse
/// `store`. It reads only [`Table::Metadata`] and the first rows of [`Table::Logins`].
pub fn check_stored_state(
    store: &dyn Store,
    configured_cluster: &Arc<Cluster>,
    keys: &OperatorKeys,
) -> Result<Arc<Cluster>, StoreError> {
    if let Some(OwnerRow { cluster, operator }) = store.read(Table::Metadata, OWNER_KEY)? {
        let (expected_cluster, expected_operator) =
            (configured_cluster.get_id(), keys.get_operator());
        if cluster != *expected_cluster {
            return Err(StoreError::Unavailable(format!(
                "the data belongs to the cluster {cluster}, and cluster.json describes \
                 {expected_cluster}"
            )));
        }
        if operator != expected_operator {
            return Err(StoreError::Unavailable(format!(
                "the data belongs to operator {operator}, and this node to operator \
                 {expected_operator}"
            )));
        }
    }
    records::shares::check_storage_key(store, keys)?;
    membership::load_cluster(store, configured_cluster, keys.get_operator())
}

/// Stores the node's cluster and operator, unless the store has them.
pub(crate) fn record_owner(node: &Node) -> Result<(), StoreError> {
    if !matches!(node.store.get(Table::Metadata, OWNER_KEY), Ok(Some(_))) {
        let row = OwnerRow { cluster: *node.get_cluster().get_id(), operator: node.operator };
        let mut batch = WriteBatch::default();
        batch.put(Table::Metadata, OWNER_KEY, &row);
        node.store.write(batch)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<OwnerRow>("version-4/row-owner");
    }
}
