//! The nodes of its own operator that a claimant awaits, and their timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_protocol::cluster::{Cluster, NodeAddress, Operator, Placement};
use splitpass_protocol::encoding::decode;
use splitpass_protocol::store::{StoreError, Table, WriteBatch};
use splitpass_protocol::{Epochs, NodeId, Partition};

use super::pages::Source;
use crate::ownership::{SignedClaim, SourceRule};
use crate::records::storage::parse_key;
use crate::{Node, NodeParameters, StoreOrigin};

/// A takeover waits once for a silent predecessor this long, while the operator is absent.
pub(super) const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(1);
/// The same if it must not do without the predecessor, whose silence then costs another claim. Each
/// failure doubles it, up to [`MAX_PREDECESSOR_TIMEOUT`].
const REQUIRED_PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(64);
/// A predecessor that still serves this long after three peers granted the claim has been cut off for
/// as long as one that a balancer lists as lost.
const MAX_FENCE_DELAY: Duration = Duration::from_secs(300);
/// No node has served under it, so a predecessor with this epoch gives only attempts and links.
const UNKNOWN_EPOCH: u32 = Epochs::EXCLUDED;
const ROW_PREFIX: &[u8] = b"recovery/predecessor/";

#[derive(Default)]
pub(super) struct Predecessors {
    /// The predecessor of each partition that this store has claimed and not completed.
    by_partition: Mutex<BTreeMap<Partition, Predecessor>>,
    /// The nodes that did not answer the last request for their state.
    pub(super) silent_nodes: Mutex<BTreeSet<NodeId>>,
    /// The partitions whose takeover lacks only the required predecessor's state.
    waits: Mutex<BTreeMap<Partition, Wait>>,
    /// The version of the last shard map under which this process has seen a placement.
    placement_base: Mutex<Option<u64>>,
}

/// A restart begins it again.
#[derive(Clone, Copy)]
struct Wait {
    /// See [`Predecessor::epoch`].
    epoch: u32,
    /// The monotonic time of the first failure.
    start_time: Duration,
    failure_count: u32,
}

/// A value in [`Table::Metadata`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Predecessor {
    pub(super) address: NodeAddress,
    /// The operator's highest epoch before this store first claimed the partition, or [`UNKNOWN_EPOCH`].
    pub(super) epoch: u32,
    /// This store's latest claim. It has signed every claim after `epoch`.
    pub(super) claim: SignedClaim,
}

impl Predecessors {
    pub(super) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let [first_key, last_key] = [0, u16::MAX].map(|it| build_row_key(Partition(it)));
        let predecessors = Self::default();
        for (key, value) in
            parameters.store.scan_remaining(Table::Metadata, &first_key, &last_key)?
        {
            let partition = Partition(u16::from_be_bytes(parse_key(&key[ROW_PREFIX.len()..])?));
            let mut predecessor: Predecessor = decode(&value)?;
            if parameters.store_origin == StoreOrigin::Suspect {
                predecessor.epoch = UNKNOWN_EPOCH;
                predecessor.write_row(&*parameters.store, partition)?;
            }
            // The store may be an image of another node's.
            if predecessor.claim.claim.node == parameters.id {
                predecessors.by_partition.lock().insert(partition, predecessor);
            }
        }
        Ok(predecessors)
    }

    /// Records this node's new claim `signed`, and remembers whom it fences.
    pub(super) fn record_claim(
        &self,
        node: &Node,
        partition: Partition,
        signed: &SignedClaim,
    ) -> Result<(), StoreError> {
        let cluster = node.get_cluster();
        let mut guard = node.lock_partition(partition);
        let last_claim = guard.get_row().claims[node.operator.to_offset()].as_ref();
        let holder = node.get_holder(&cluster, node.operator, partition);
        let mut predecessors = self.by_partition.lock();
        let earlier =
            predecessors.get(&partition).filter(|it| Some(&it.claim) == last_claim).cloned();
        let epoch = guard.get_epochs().get(node.operator);
        let predecessor = (earlier.map(|earlier| (earlier.address, earlier.epoch)))
            .or_else(|| (holder.id != node.id).then(|| (holder.clone(), epoch)))
            .or_else(|| {
                Some((find_linked_node(node, &cluster, partition)?.clone(), UNKNOWN_EPOCH))
            });
        if let Some((address, epoch)) = predecessor {
            node.takeover.claimants.add_link(node, partition, address.id)?;
            let predecessor = Predecessor { address, epoch, claim: signed.clone() };
            predecessor.write_row(&*node.store, partition)?;
            predecessors.insert(partition, predecessor);
        }
        guard.record_claim(signed)
    }

    /// Links each unfinished claim to the partition's new owner, which may serve under a claim that this
    /// one hides. The predecessor does not know that owner if a placement lists it as lost.
    pub(super) fn link_later_owners(&self, node: &Node) {
        let cluster = node.get_cluster();
        let partitions = Vec::from_iter(self.by_partition.lock().keys().copied());
        for partition in partitions {
            let owner = cluster.get_owner(node.operator, partition).id;
            let guard = node.lock_partition(partition);
            let last_claim = guard.get_row().claims[node.operator.to_offset()].as_ref();
            let mut predecessors = self.by_partition.lock();
            if let Some(predecessor) = predecessors.get_mut(&partition)
                && last_claim == Some(&predecessor.claim)
                && ![node.id, predecessor.address.id].contains(&owner)
                && (predecessor.epoch != UNKNOWN_EPOCH
                    || !node.takeover.claimants.list_links(partition).contains(&owner))
            {
                predecessor.epoch = UNKNOWN_EPOCH;
                // Both take effect in memory even if the store refuses them.
                node.takeover.claimants.add_link(node, partition, owner).ok();
                predecessor.write_row(&*node.store, partition).ok();
            }
        }
    }

    /// Returns the operator's placement. If a key's retirement has dropped it, returns an empty one,
    /// because the partitions then return without an administrator's resharding.
    pub(super) fn track_placement(&self, entry: &Operator) -> Option<Placement> {
        let (placement, base) = (entry.get_placement(), Some(entry.get_shard_map_version()));
        let mut placement_base = self.placement_base.lock();
        if placement.is_some() {
            *placement_base = base;
        }
        placement.or_else(|| (*placement_base == base).then(Placement::default))
    }

    /// Returns `None` once another claim has followed this store's.
    pub(super) fn get_predecessor(&self, node: &Node, partition: Partition) -> Option<Predecessor> {
        let guard = node.lock_partition(partition);
        let last_claim = guard.get_row().claims[node.operator.to_offset()].as_ref();
        self.by_partition.lock().get(&partition).filter(|it| Some(&it.claim) == last_claim).cloned()
    }

    /// Notes that three peers have granted the claim to `partition`, and its predecessor has failed.
    pub(super) fn record_failure(&self, node: &Node, partition: Partition) {
        let Some(Predecessor { epoch, .. }) = self.get_predecessor(node, partition) else { return };
        let start_time = node.environment.get_monotonic_time();
        let wait = self.get_wait(node, partition);
        let mut wait = wait.unwrap_or(Wait { epoch, start_time, failure_count: 0 });
        wait.failure_count = wait.failure_count.saturating_add(1);
        self.waits.lock().insert(partition, wait);
    }

    fn get_wait(&self, node: &Node, partition: Partition) -> Option<Wait> {
        let wait = self.waits.lock().get(&partition).copied()?;
        (self.get_predecessor(node, partition)?.epoch == wait.epoch).then_some(wait)
    }
}

impl Predecessor {
    pub(super) fn build_source<'a>(
        &'a self,
        node: &'a Arc<Node>,
        partition: Partition,
    ) -> Source<'a> {
        let (rule, operator, address) = (SourceRule::ThreeServing, node.operator, &self.address);
        Source { node, partition, rule, operator, address, epoch: self.epoch }
    }
}

/// Returns a sibling that this node has succeeded without serving since, if a placement exists. A store
/// that has lost its predecessor's row finds the attempts through that node's links and its own.
fn find_linked_node<'a>(
    node: &Node,
    cluster: &'a Cluster,
    partition: Partition,
) -> Option<&'a NodeAddress> {
    let ids = node.takeover.claimants.list_links(partition);
    let id = ids.into_iter().find(|id| is_required(node, partition, *id))?;
    cluster.get_operator(node.operator).get_node(id)
}

/// Returns the epoch of the claim that the predecessor of `partition` could complete.
pub(crate) fn get_claim_epoch(node: &Node, partition: Partition) -> Option<u32> {
    let predecessor = node.takeover.predecessors.get_predecessor(node, partition)?;
    (predecessor.epoch != UNKNOWN_EPOCH).then_some(predecessor.claim.claim.epoch)
}

/// Returns the node from which this one takes `partition` over. After a rebuild that is this one.
pub(crate) fn get_previous_owner(node: &Node, cluster: &Cluster, partition: Partition) -> NodeId {
    let predecessor = node.takeover.predecessors.get_predecessor(node, partition);
    predecessor.map_or(node.get_holder(cluster, node.operator, partition).id, |it| it.address.id)
}

/// Returns the previous owner of `partition`, if the takeover must wait while that is unreachable.
///
/// Otherwise whoever can make a node slow, and then silent for a second, would make its operator forget
/// the attempts that only it and two liars knew. An administrator's resharding has no placement.
///
/// The wait ends once all the attempts of a fenced predecessor have expired.
pub(super) fn get_required_predecessor(node: &Node, partition: Partition) -> Option<NodeId> {
    let cluster = node.get_cluster();
    let max_duration = cluster.get_settings().get_attempt_lifetime() + MAX_FENCE_DELAY;
    let wait = node.takeover.predecessors.get_wait(node, partition);
    let now = node.environment.get_monotonic_time();
    let id = get_previous_owner(node, &cluster, partition);
    (wait.is_none_or(|it| now < it.start_time + max_duration) && is_required(node, partition, id))
        .then_some(id)
}

/// Returns whether a placement forbids a takeover of `partition` without the previous owner `id`.
pub(super) fn is_required(node: &Node, partition: Partition, id: NodeId) -> bool {
    id != node.id && is_awaited(node, partition, id)
}

/// Returns whether a placement makes the successors of node `id` in `partition` wait for it.
pub(super) fn is_awaited(node: &Node, partition: Partition, id: NodeId) -> bool {
    let cluster = node.get_cluster();
    let entry = cluster.get_operator(node.operator);
    node.takeover
        .predecessors
        .track_placement(entry)
        .is_some_and(|it| it.get_lost_node(partition) != Some(id))
        && entry.get_node(id).is_some()
}

pub(super) fn build_row_key(partition: Partition) -> Vec<u8> {
    [ROW_PREFIX, &partition.0.to_be_bytes()].concat()
}

/// Returns how long a request of the takeover of `partition` waits for the predecessor.
pub(super) fn select_timeout(node: &Node, partition: Partition) -> Duration {
    if get_required_predecessor(node, partition).is_none() {
        return PREDECESSOR_TIMEOUT;
    }
    let wait = node.takeover.predecessors.get_wait(node, partition);
    let factor = 2_u32.saturating_pow(wait.map_or(0, |it| it.failure_count));
    REQUIRED_PREDECESSOR_TIMEOUT.saturating_mul(factor).min(MAX_PREDECESSOR_TIMEOUT)
}

/// Must precede the service of `partition`. It takes effect in memory even if it fails.
pub(crate) fn remove_predecessor(node: &Node, partition: Partition) -> Result<(), StoreError> {
    node.takeover.predecessors.by_partition.lock().remove(&partition);
    node.takeover.predecessors.waits.lock().remove(&partition);
    let mut batch = WriteBatch::default();
    batch.delete(Table::Metadata, &build_row_key(partition));
    node.store.write(batch).map(drop)
}
