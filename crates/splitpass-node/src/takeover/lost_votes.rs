//! Rollbacks that are too short for a signed position to prove them, but that lost a vote.
//!
//! A node stores a vote before it releases its signature. A certificate with that signature therefore
//! proves a rollback to a store that lacks the vote. The same rollback may have lost other votes and
//! attempts, which only a takeover restores.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use splitpass_protocol::statement::Certified;
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{Epochs, Partition, Timestamp};

use super::peers::TakeoverError;
use super::{damage, pass, precopy};
use crate::Node;
use crate::records::{AcceptorState, RecordVersion, Vote};

/// The row exists from the proof until the node has given up its partitions.
const PROOF_KEY: &[u8] = b"recovery/lost-vote";

/// Adds the proof's row to `batch` if this node's signature in `certified` is of a vote that it has
/// lost. It serves the partition under `epochs`, and has `held` and `undecided` of the account.
pub(crate) fn check_vote(
    node: &Node,
    certified: &Certified<Vote>,
    epochs: Epochs,
    (held, undecided): (Option<RecordVersion>, Option<&AcceptorState>),
    batch: &mut WriteBatch,
) {
    let Vote { instance, ballot, .. } = certified.statement;
    let own_signature = certified.signatures.iter().find(|it| it.operator == node.operator);
    // A development cluster's preload has certificates without a time, which no node has voted for.
    let is_own_vote = own_signature.is_some()
        && ballot.epochs.get(node.operator) == epochs.get(node.operator)
        && ballot.time != Timestamp::default();
    let is_decided = held.is_some_and(|held| {
        (instance.version, instance.abort_count)
            < (held.version.saturating_add(1), held.abort_count)
    });
    let is_stored = undecided.is_some_and(|state| {
        let accepted_ballot = state.accepted.as_ref().map(|accepted| accepted.ballot);
        (state.get_instance(), accepted_ballot) >= (instance, Some(ballot))
    });
    if !is_own_vote || is_decided || is_stored {
        return;
    }
    // Every rollback ends a run. A machine that has just resumed has yet to notice that.
    let is_before_run =
        ballot.time < node.ownership.positions.get_run_start() || node.get_trusted_time().is_err();
    // A thief of a retired key must not start takeovers, which raise no alarm for its records.
    if is_before_run && own_signature.is_some_and(|it| !node.get_cluster().has_retired_key(it)) {
        tracing::error!(
            target: "audit",
            account = %instance.account,
            "the store lacks a vote that this node signed; rebuilding once three peers serve"
        );
        batch.put(Table::Metadata, PROOF_KEY, &());
    }
}

pub(super) fn has_proof(store: &dyn Store) -> bool {
    matches!(store.get(Table::Metadata, PROOF_KEY), Ok(Some(_)))
}

/// Call it once the node has given up all its partitions, for whichever reason.
pub(crate) fn delete_proof(store: &dyn Store) -> Result<(), StoreError> {
    if has_proof(store) {
        let mut batch = WriteBatch::default();
        batch.delete(Table::Metadata, PROOF_KEY);
        store.write(batch)?;
    }
    Ok(())
}

/// Takes over all partitions again if three peers can be the sources. Until then the node serves,
/// because a power loss can roll back three operators at once.
pub(super) async fn run_pass(node: Arc<Node>) {
    let partitions = node.list_served_partitions();
    if let Err(error) = give_up_partitions(&node, &partitions).await {
        partitions.iter().for_each(|it| node.lock_partition(*it).set_leaving_for(Duration::ZERO));
        tracing::warn!(%error, "the takeover after a rollback has not begun yet");
        return;
    }
    pass::run_pass(node).await;
}

async fn give_up_partitions(node: &Node, partitions: &[Partition]) -> Result<(), TakeoverError> {
    // A node that marks itself as leaving is no source for a peer that rebuilds.
    try_join_all(partitions.iter().map(|it| precopy::probe_peers(node, *it))).await?;
    damage::give_up_partitions(node, partitions.to_vec()).await?;
    Ok(delete_proof(&*node.store)?)
}
