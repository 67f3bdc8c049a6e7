//! Ownership of partitions, the node's clock, heartbeats and rebuilds.
#![allow(missing_docs, unused)]

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::*;

use super::*;
use crate::{account::*, message::*, statement::*, *};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    Placeholder,
}
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    Placeholder,
}

pub(super) struct State {}

impl State {
    pub(super) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        Ok(Self {})
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    todo!()
}
/// Marks the empty store of a node of a new cluster as complete for all its partitions.
pub fn initialize_store(
    store: &dyn Store,
    cluster: &crate::cluster::Cluster,
    operator: OperatorIndex,
    id: NodeId,
) -> Result<LogPosition, StoreError> {
    todo!()
}

/// The lock of one partition. It makes a read, a decision and a write atomic, also against fencing.
pub(super) struct PartitionGuard<'a>(parking_lot::MutexGuard<'a, ()>);

impl PartitionGuard<'_> {
    /// Fails unless this node currently answers and votes for the partition; returns the recorded epochs.
    pub(super) fn check_serving(&self) -> Result<Epochs, Refusal> {
        todo!()
    }
    /// As `check_serving`, and returns the epochs to bind: `requested` if permitted, else `StaleEpochs`.
    pub(super) fn check_epochs(&self, requested: Option<Epochs>) -> Result<Epochs, Refusal> {
        todo!()
    }
}

impl Node {
    /// Locks the partition of `account`, whether or not this node serves it.
    pub(super) fn lock_account(&self, account: &AccountId) -> PartitionGuard<'_> {
        todo!()
    }
    /// Returns the partitions for which this node answers and votes.
    pub fn list_served_partitions(&self) -> Vec<Partition> {
        todo!()
    }
    /// Returns the time used for freshness, which steps only toward the peers' median.
    pub fn get_time(&self) -> Timestamp {
        todo!()
    }
    /// As `get_time`, but fails after a wall-clock step or suspension until two peers confirm the time.
    pub(super) fn get_trusted_time(&self) -> Result<Timestamp, Refusal> {
        todo!()
    }
    /// Returns the clock on which attempts age. It never runs ahead of real time, also across restarts.
    pub(super) fn get_aging_time(&self) -> std::time::Duration {
        todo!()
    }
    /// Returns whether the node answers for all partitions that the shard map assigns to it.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    /// Accepts the updates in `document` that chain from the current `cluster.json`, and persists them.
    pub fn update_cluster(
        &self,
        document: &crate::cluster::ClusterDocument,
    ) -> Result<(), Refusal> {
        todo!()
    }
}
