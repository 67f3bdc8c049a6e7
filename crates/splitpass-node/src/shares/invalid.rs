//! Examining invalid shares again. One under a key epoch that the node did not know may be valid.

use std::sync::Arc;

use splitpass_protocol::store::StoreError;

use super::pass::list_states;
use crate::Node;
use crate::ownership::partitions::iter_partitions;
use crate::pacer::{Pacer, QUORUM_COST};
use crate::records::login_record::LocalShare;
use crate::records::shares::{reopen_share, store_shares};
use crate::records::summary::ShareStatus;

/// Returns whether `cluster.json` has gained a key epoch of this operator since the last examination.
pub(crate) fn is_examination_due(node: &Node) -> bool {
    *node.shares.examined_key_epoch.lock() != Some(get_newest_key_epoch(node))
}

/// Opens each invalid share that now opens, and marks those as missing whose key the node lacks.
pub(crate) async fn examine_invalid_shares(node: Arc<Node>) {
    let key_epoch = get_newest_key_epoch(&node);
    match examine_partitions(&node).await {
        Ok(()) => *node.shares.examined_key_epoch.lock() = Some(key_epoch),
        Err(error) => tracing::warn!(%error, "the examination of invalid shares will be retried"),
    }
}

async fn examine_partitions(node: &Node) -> Result<(), StoreError> {
    let (cluster, keys) = (node.get_cluster(), node.get_keys());
    let mut pacer = Pacer::for_bulk_work(node);
    for partition in iter_partitions(&cluster) {
        let mut after = None;
        while let states =
            list_states(node, partition, |it| it == ShareStatus::Invalid, after).await?
            && let Some(last) = states.last()
        {
            after = Some(last.account);
            for id in states {
                if !reopen_share(node, &id.account)? {
                    store_shares(node, &[(id, ())], |_, credential, ()| {
                        let key_epoch = credential.header.key_epochs[node.operator.to_offset()];
                        match key_epoch > keys.get_newest_key_epoch() {
                            true => LocalShare::from_failure(&cluster, &keys, key_epoch),
                            false => LocalShare::Invalid,
                        }
                    })?;
                }
                pacer.add_cost(QUORUM_COST).await;
            }
        }
    }
    Ok(())
}

fn get_newest_key_epoch(node: &Node) -> u32 {
    node.get_cluster().get_operator(node.operator).get_newest_key_epoch()
}
