//! Per partition: the lock, whether this node serves it, and each operator's latest claim.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, MutexGuard};
use splitpass_protocol::cluster::{Cluster, NodeAddress};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{LogPosition, Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{AccountId, Epochs, NodeId, OPERATOR_COUNT, OperatorIndex, Partition};

use super::{PartitionClaims, SignedClaim, SourceRule};
use crate::{Node, NodeParameters, StoreOrigin};

/// How long [`Node::accept_data_loss`] is valid, so that it never applies to a later incident.
pub const LOSS_CONSENT_LIFETIME: Duration = Duration::from_secs(3600);

/// Marks an empty store as complete for all its partitions. It is only for a process that has just
/// generated all five operators' keys; an operator uses [`crate::takeover::declare_new_cluster`].
pub fn initialize_store(
    store: &dyn Store,
    cluster: &Cluster,
    operator: OperatorIndex,
    id: NodeId,
) -> Result<LogPosition, StoreError> {
    let row = PartitionRow { data: DataState::Complete, claims: Default::default() };
    let mut batch = WriteBatch::default();
    for partition in iter_partitions(cluster) {
        if cluster.get_owner(operator, partition).id == id {
            batch.put(Table::Metadata, &build_row_key(partition), &row);
        }
    }
    store.write(batch)
}

/// Returns whether the store has a complete partition that another node of this operator claimed, as
/// the image of that node's disk does.
pub(crate) fn is_store_of_another_node(parameters: &NodeParameters) -> Result<bool, StoreError> {
    let NodeParameters { operator, id, cluster, store, .. } = parameters;
    for partition in iter_partitions(cluster) {
        let row: PartitionRow =
            store.read(Table::Metadata, &build_row_key(partition))?.unwrap_or_default();
        let holder = (row.claims[operator.to_offset()].as_ref())
            .map_or(cluster.get_initial_owner(*operator, partition), |signed| signed.claim.node);
        if row.data == DataState::Complete && holder != *id {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What a node's store holds of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DataState {
    /// Nothing.
    #[default]
    Absent,
    /// Certified records, but possibly not everything that the operator acknowledged.
    Incomplete,
    /// Everything that the operator acknowledged under the epoch of its recorded claim.
    Complete,
}

/// The stored state of one partition.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartitionRow {
    pub(crate) data: DataState,
    pub(crate) claims: PartitionClaims,
}

/// The state of all partitions.
pub(crate) struct Partitions {
    slots: Box<[Slot]>,
    /// Set once the reachable peers were asked whether the store is current.
    is_checked: AtomicBool,
    /// Changes whenever a claim is recorded. It starts at a random value.
    claims_revision: AtomicU64,
    pub(crate) fence_count: AtomicU64,
    /// Whether a claim with this node's own number fenced it.
    pub(crate) has_duplicate_node_id: AtomicBool,
}

/// Aligned so that two partitions' locks never share a cache line.
#[repr(align(128))]
struct Slot {
    state: Mutex<SlotState>,
    /// A copy of `row.data`, for readers that do not hold the lock.
    data: AtomicU8,
    /// A copy of each claim's node, or 0 without a claim.
    claimants: [AtomicU16; OPERATOR_COUNT],
}

#[derive(Default)]
struct SlotState {
    epochs: Epochs,
    /// Whether the store refused the latest `row`.
    is_dirty: bool,
    /// Whether each claim is the first for its epoch that this operator saw. That is known only of
    /// claims that arrived while this store held the complete partition, and has kept it since.
    is_first_claim: [bool; OPERATOR_COUNT],
    /// The monotonic time until which probes report that a successor is about to claim.
    leaving_until: Duration,
    /// The monotonic time until which the administrator accepts a loss. Serving ends it.
    loss_accepted_until: Duration,
    /// The monotonic time at which this process loaded the partition or last completed it.
    serving_start: Duration,
    /// The epoch under which this store served until another node fenced it, while it has all its data.
    fenced_epoch: Option<u32>,
    /// Whether the node copies or keeps the records for a move that is not yet published.
    is_staged: bool,
    row: PartitionRow,
}

/// The lock of one partition. It makes a read, a decision and a write atomic, also against fencing.
pub(crate) struct PartitionGuard<'a> {
    node: &'a Node,
    partition: Partition,
    state: MutexGuard<'a, SlotState>,
}

impl Partitions {
    /// Reads all rows. Those of a suspect store are rewritten as incomplete.
    pub(crate) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let mut slots = Vec::new();
        let serving_start = parameters.environment.get_monotonic_time();
        for partition in iter_partitions(&parameters.cluster) {
            let key = build_row_key(partition);
            let mut row: PartitionRow =
                parameters.store.read(Table::Metadata, &key)?.unwrap_or_default();
            let mut fenced_epoch =
                parameters.store.read(Table::Metadata, &build_fence_key(partition))?;
            let is_first_claim = (parameters.store)
                .read(Table::Metadata, &build_first_claims_key(partition))?
                .unwrap_or_default();
            if parameters.store_origin == StoreOrigin::Suspect
                && (fenced_epoch.take().is_some() || row.data == DataState::Complete)
            {
                row.data = DataState::Incomplete;
                write_row(&*parameters.store, partition, &row, &SlotState::default())?;
            }
            let slot = Slot {
                state: Mutex::new(SlotState {
                    is_first_claim,
                    serving_start,
                    fenced_epoch,
                    ..SlotState::default()
                }),
                data: AtomicU8::default(),
                claimants: Default::default(),
            };
            slot.set_row(&mut slot.state.lock(), row);
            slots.push(slot);
        }
        let revision = u64::from_le_bytes(parameters.environment.generate_bytes());
        Ok(Self {
            slots: slots.into(),
            is_checked: AtomicBool::new(false),
            claims_revision: AtomicU64::new(revision),
            fence_count: AtomicU64::new(0),
            has_duplicate_node_id: AtomicBool::new(false),
        })
    }

    /// Lets the node serve its complete partitions.
    pub(crate) fn mark_checked(&self) {
        self.is_checked.store(true, SeqCst);
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.is_checked.load(SeqCst)
    }

    pub(crate) fn get_data_state(&self, partition: Partition) -> DataState {
        [DataState::Absent, DataState::Incomplete, DataState::Complete]
            [usize::from(self.get_slot(partition).data.load(SeqCst))]
    }

    pub(crate) fn get_claims_revision(&self) -> u64 {
        self.claims_revision.load(SeqCst)
    }

    fn get_slot(&self, partition: Partition) -> &Slot {
        &self.slots[usize::from(partition.0)]
    }
}

impl Slot {
    fn set_row(&self, state: &mut SlotState, row: PartitionRow) {
        for (offset, signed) in row.claims.iter().enumerate() {
            let (epoch, node) =
                signed.as_ref().map_or((0, 0), |signed| (signed.claim.epoch, signed.claim.node.0));
            state.epochs.0[offset] = epoch;
            self.claimants[offset].store(node, SeqCst);
        }
        if row.data != DataState::Complete {
            state.is_first_claim = [false; OPERATOR_COUNT];
        } else {
            (state.loss_accepted_until, state.is_staged) = (Duration::ZERO, false);
        }
        self.data.store(row.data as u8, SeqCst);
        state.row = row;
    }
}

impl PartitionGuard<'_> {
    /// Fails unless this node currently answers and votes for the partition; returns the recorded
    /// epochs.
    pub(crate) fn check_serving(&self) -> Result<Epochs, Refusal> {
        if self.state.row.data != DataState::Complete {
            return Err(Refusal::NotReady(format!(
                "node {} does not serve partition {}: it is being rebuilt or belongs to another node",
                self.node.id.0, self.partition.0
            )));
        }
        if !self.node.ownership.partitions.is_checked() {
            return Err(Refusal::NotReady(
                "the node is asking its peers whether its store is current".to_owned(),
            ));
        }
        Ok(self.state.epochs)
    }

    /// Returns a monotonic time after which no other process of this operator signed a session for
    /// the partition that can still be completed with a new challenge.
    pub(crate) fn get_serving_start(&self) -> Duration {
        self.state.serving_start
    }

    /// Fails unless this node may be a takeover's source under `rule`; returns the recorded epochs.
    pub(crate) fn check_source(&self, rule: SourceRule) -> Result<Epochs, Refusal> {
        if rule == SourceRule::AllWithLoss && self.is_loss_accepted() {
            return Ok(self.state.epochs);
        }
        self.check_serving()
    }

    pub(crate) fn is_loss_accepted(&self) -> bool {
        self.node.environment.get_monotonic_time() < self.state.loss_accepted_until
    }

    /// As `check_serving`, and returns the epochs to bind: `requested` if permitted, else
    /// `StaleEpochs`.
    pub(crate) fn check_epochs(&self, requested: Option<Epochs>) -> Result<Epochs, Refusal> {
        let recorded = self.check_serving()?;
        match requested {
            None => Ok(recorded),
            Some(requested) if recorded.permits(self.node.operator, &requested) => Ok(requested),
            Some(_) => Err(Refusal::StaleEpochs(recorded)),
        }
    }

    /// Fails unless the node holds the whole partition or is to serve it. A transfer that outlasts
    /// a move would otherwise leave records that nothing deletes.
    pub(crate) fn admit_records(&mut self) -> Result<(), Refusal> {
        if self.state.row.data == DataState::Complete || self.state.is_staged {
            Ok(())
        } else if self.node.is_assigned(&self.node.get_cluster(), self.partition) {
            Ok(self.set_data_state(DataState::Incomplete)?)
        } else {
            self.check_serving().map(drop)
        }
    }

    /// Returns false unless the partition is absent. A fenced owner thus keeps what its successor needs.
    pub(crate) fn begin_staging(&mut self) -> Result<bool, StoreError> {
        let is_absent = self.state.row.data == DataState::Absent;
        if is_absent {
            self.set_data_state(DataState::Incomplete)?;
            self.state.is_staged = true;
        }
        Ok(is_absent)
    }

    pub(crate) fn end_staging(&mut self) {
        self.state.is_staged = false;
    }

    pub(crate) fn is_staged(&self) -> bool {
        self.state.is_staged
    }

    /// Returns the epoch under which this store last served, if it still holds everything that it
    /// acknowledged until it was fenced. Peers have yet to check that while the node starts.
    pub(crate) fn get_fenced_epoch(&self) -> Option<u32> {
        self.state.fenced_epoch
    }

    /// Must precede any removal of the partition's rows. It takes effect in memory even if it fails.
    pub(crate) fn clear_fenced_epoch(&mut self) -> Result<(), StoreError> {
        self.state.is_dirty |= self.state.fenced_epoch.take().is_some();
        self.write_if_dirty()
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.node.environment.get_monotonic_time() < self.state.leaving_until
    }

    pub(crate) fn set_leaving_for(&mut self, duration: Duration) {
        self.state.leaving_until = self.node.environment.get_monotonic_time() + duration;
    }

    pub(crate) fn get_row(&self) -> &PartitionRow {
        &self.state.row
    }

    pub(crate) fn get_epochs(&self) -> Epochs {
        self.state.epochs
    }

    /// Records the verified claim `signed` if its epoch is the highest so far. A claim by this
    /// node's own operator ends the node's service of the partition.
    pub(crate) fn record_claim(&mut self, signed: &SignedClaim) -> Result<(), StoreError> {
        let operator = signed.claim.operator;
        if signed.claim.epoch <= self.state.epochs.get(operator) {
            return self.write_if_dirty();
        }
        let mut row = self.state.row.clone();
        row.claims[operator.to_offset()] = Some(signed.clone());
        if operator == self.node.operator && row.data == DataState::Complete {
            row.data = DataState::Incomplete;
            let partitions = &self.node.ownership.partitions;
            self.state.fenced_epoch =
                (signed.claim.node != self.node.id).then(|| self.state.epochs.get(operator));
            partitions.fence_count.fetch_add(1, SeqCst);
            partitions.has_duplicate_node_id.fetch_or(signed.claim.node == self.node.id, SeqCst);
            tracing::warn!(
                target: "audit",
                partition = self.partition.0,
                claimant = signed.claim.node.0,
                epoch = signed.claim.epoch,
                "partition fenced"
            );
        }
        self.state.is_first_claim[operator.to_offset()] = true;
        let result = self.replace_row(row);
        self.node.ownership.partitions.claims_revision.fetch_add(1, SeqCst);
        result
    }

    /// Returns whether `signed` is the only claim for its epoch that this operator ever granted.
    /// A node that has accepted a loss cannot know that, so the other three sources decide.
    pub(crate) fn is_granted(&self, signed: &SignedClaim) -> bool {
        let offset = signed.claim.operator.to_offset();
        (self.state.is_first_claim[offset] || self.is_loss_accepted())
            && self.state.row.claims[offset].as_ref() == Some(signed)
    }

    /// Sets the data state. It takes effect in memory even if the store refuses it, except that a
    /// partition becomes complete only in both.
    pub(crate) fn set_data_state(&mut self, data: DataState) -> Result<(), StoreError> {
        self.state.is_dirty |= self.state.fenced_epoch.take().is_some();
        match data {
            _ if self.state.row.data == data => self.write_if_dirty(),
            DataState::Complete => self.set_complete(WriteBatch::default()),
            _ => self.replace_row(PartitionRow { data, claims: self.state.row.claims.clone() }),
        }
    }

    /// Makes the partition complete, atomically with the changes in `batch`.
    pub(crate) fn set_complete(&mut self, mut batch: WriteBatch) -> Result<(), StoreError> {
        self.state.is_dirty |= self.state.fenced_epoch.take().is_some();
        let row = PartitionRow { data: DataState::Complete, claims: self.state.row.claims.clone() };
        put_row(&mut batch, self.partition, &row, &SlotState::default());
        self.node.store.write(batch)?;
        self.state.serving_start = self.node.environment.get_monotonic_time();
        self.node.ownership.partitions.get_slot(self.partition).set_row(&mut self.state, row);
        self.state.is_dirty = false;
        Ok(())
    }

    /// Writes the row again if the store refused it.
    pub(crate) fn write_if_dirty(&mut self) -> Result<(), StoreError> {
        if self.state.is_dirty {
            write_row(&*self.node.store, self.partition, &self.state.row, &self.state)?;
            self.state.is_dirty = false;
        }
        Ok(())
    }

    pub(crate) fn rewrite_row(&mut self) -> Result<(), StoreError> {
        self.replace_row(self.state.row.clone())
    }

    fn replace_row(&mut self, row: PartitionRow) -> Result<(), StoreError> {
        self.node.ownership.partitions.get_slot(self.partition).set_row(&mut self.state, row);
        self.state.is_dirty = true;
        self.write_if_dirty()
    }
}

impl Node {
    /// Returns the partitions for which this node answers and votes.
    pub fn list_served_partitions(&self) -> Vec<Partition> {
        iter_partitions(&self.get_cluster())
            .filter(|partition| self.is_serving(*partition))
            .collect()
    }

    /// Consents to [`SourceRule::AllWithLoss`] for the partitions that this node owns or last claimed
    /// but lacks, and returns their number.
    ///
    /// The consent ends after [`LOSS_CONSENT_LIFETIME`], at a restart, or when the partition is served.
    pub fn accept_data_loss(&self) -> usize {
        let cluster = self.get_cluster();
        let expiry = self.environment.get_monotonic_time() + LOSS_CONSENT_LIFETIME;
        let mut partition_count = 0;
        for partition in iter_partitions(&cluster) {
            let is_holder = self.get_holder(&cluster, self.operator, partition).id == self.id;
            let mut guard = self.lock_partition(partition);
            if guard.state.row.data != DataState::Complete
                && (is_holder || self.is_assigned(&cluster, partition))
            {
                guard.state.loss_accepted_until = expiry;
                partition_count += 1;
            }
        }
        partition_count
    }

    /// Locks the partition of `account`, whether or not this node serves it.
    pub(crate) fn lock_account(&self, account: &AccountId) -> PartitionGuard<'_> {
        self.lock_partition(self.get_partition(account))
    }

    /// Returns the partition of `account`, without the lock that guards `cluster.json`.
    pub(crate) fn get_partition(&self, account: &AccountId) -> Partition {
        account.get_partition(self.ownership.partitions.slots.len() as u16)
    }

    /// Locks `partition`, which must be below the cluster's `partition_count`.
    pub(crate) fn lock_partition(&self, partition: Partition) -> PartitionGuard<'_> {
        let state = self.ownership.partitions.get_slot(partition).state.lock();
        PartitionGuard { node: self, partition, state }
    }

    /// Returns, without locking, whether this node answers and votes for `partition`.
    pub(crate) fn is_serving(&self, partition: Partition) -> bool {
        let partitions = &self.ownership.partitions;
        partitions.get_data_state(partition) == DataState::Complete && partitions.is_checked()
    }

    /// Returns, without locking, the node of `operator` that last claimed `partition`.
    ///
    /// It differs from the shard map's owner from a resharding until the new owner's claim. If
    /// `cluster` no longer lists that node, the result is the shard map's owner.
    pub(crate) fn get_holder<'a>(
        &self,
        cluster: &'a Cluster,
        operator: OperatorIndex,
        partition: Partition,
    ) -> &'a NodeAddress {
        let claimants = &self.ownership.partitions.get_slot(partition).claimants;
        let id = match claimants[operator.to_offset()].load(SeqCst) {
            0 => cluster.get_initial_owner(operator, partition),
            id => NodeId(id),
        };
        cluster
            .get_operator(operator)
            .get_node(id)
            .unwrap_or_else(|| cluster.get_owner(operator, partition))
    }

    /// Returns whether the shard map in `cluster` assigns `partition` to this node.
    pub(crate) fn is_assigned(&self, cluster: &Cluster, partition: Partition) -> bool {
        // Several loops ask this for every partition each second, so it looks up no address.
        cluster.get_operator(self.operator).get_shard_map().get_owner(partition) == self.id
    }
}

/// Iterates over all partitions of `cluster` in ascending order.
pub(crate) fn iter_partitions(cluster: &Cluster) -> impl Iterator<Item = Partition> + use<> {
    (0..cluster.get_settings().partition_count).map(Partition)
}

/// Writes `row`, and the `fenced_epoch` and `is_first_claim` of `state`.
fn write_row(
    store: &dyn Store,
    partition: Partition,
    row: &PartitionRow,
    state: &SlotState,
) -> Result<(), StoreError> {
    let mut batch = WriteBatch::default();
    put_row(&mut batch, partition, row, state);
    store.write(batch).map(drop)
}

fn put_row(batch: &mut WriteBatch, partition: Partition, row: &PartitionRow, state: &SlotState) {
    batch.put(Table::Metadata, &build_row_key(partition), row);
    match state.fenced_epoch {
        Some(epoch) => batch.put(Table::Metadata, &build_fence_key(partition), &epoch),
        None => batch.delete(Table::Metadata, &build_fence_key(partition)),
    };
    let key = build_first_claims_key(partition);
    match state.is_first_claim.contains(&true) {
        true => batch.put(Table::Metadata, &key, &state.is_first_claim),
        false => batch.delete(Table::Metadata, &key),
    };
}

fn build_first_claims_key(partition: Partition) -> Vec<u8> {
    [b"recovery/first-claims/".as_slice(), &partition.0.to_be_bytes()].concat()
}

fn build_fence_key(partition: Partition) -> Vec<u8> {
    [b"recovery/fenced/".as_slice(), &partition.0.to_be_bytes()].concat()
}

fn build_row_key(partition: Partition) -> Vec<u8> {
    [b"recovery/partition/".as_slice(), &partition.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<PartitionRow>("version-1/row-partition");
    }
}
