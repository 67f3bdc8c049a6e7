//! Signed log positions, by which peers prove to a node that its store was rolled back.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_crypto::Signature;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{LogPosition, Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{NodeId, OperatorIndex, Timestamp};

use super::PartitionRange;
use super::clock::{CLOCK_KEY, CLOCK_STORE_INTERVAL, LAST_JUMP_KEY};
use super::partitions::{DataState, iter_partitions};
use super::signed_position::{Position, RunId, SignedPosition};
use super::time_ranges::TIME_RANGES_KEY;
use crate::{Environment, Node, NodeParameters, upcalls};

const RUNS_KEY: &[u8] = b"recovery/runs";
/// How many runs the [`RunLog`] holds. Each earlier one has an [`ArchivedRun`].
const MAX_RUN_COUNT: usize = 256;

/// The latest runs in ascending order, each with the log position before its first batch.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct RunLog(Vec<(RunId, LogPosition)>);

/// A run that has left the [`RunLog`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct ArchivedRun {
    run: RunId,
    /// The position of its last batch.
    end: LogPosition,
}

pub(crate) struct Positions {
    runs: Mutex<RunLog>,
    /// The wall time at which the current run began.
    run_start: Mutex<Timestamp>,
    checkpoint: Mutex<Checkpoint>,
    /// Batches of clocks and of peers' positions. They need no new signature, so an idle cluster
    /// stops signing and writing.
    bookkeeping_batch_count: AtomicU64,
    is_clock_changed: AtomicBool,
    is_store_failing: AtomicBool,
    rollback_count: AtomicU64,
}

#[derive(Default)]
struct Checkpoint {
    signed: Option<SignedPosition>,
    /// The result of `count_data_batches` that `signed` covers.
    data_batch_count: Option<u64>,
    clock_stored_at: Duration,
}

impl RunLog {
    /// Returns this log with a new run, which it has written to `store`.
    fn begin_run(
        &self,
        store: &dyn Store,
        environment: &Arc<dyn Environment>,
    ) -> Result<Self, StoreError> {
        let index = self.0.last().map_or(0, |(run, _)| run.index + 1);
        let archived_count = self.0.len().saturating_sub(MAX_RUN_COUNT - 1);
        let mut batch = WriteBatch::default();
        for (&(run, _), &(_, end)) in self.0[..archived_count].iter().zip(self.0.iter().skip(1)) {
            batch.put(Table::Metadata, &build_archive_key(run), &ArchivedRun { run, end });
        }
        let mut runs = self.0[archived_count..].to_vec();
        runs.push((
            RunId { index, nonce: environment.generate_bytes() },
            store.get_written_position(),
        ));
        let log = Self(runs);
        batch.put(Table::Metadata, RUNS_KEY, &log);
        store.write(batch)?;
        Ok(log)
    }

    /// Returns whether these runs show that their store, written up to `end`, lacks `position` of
    /// `run`. They show nothing of an earlier run.
    fn lacks(&self, run: RunId, position: LogPosition, end: LogPosition) -> bool {
        match self.0.iter().position(|(known_run, _)| *known_run == run) {
            Some(offset) => position > self.0.get(offset + 1).map_or(end, |(_, start)| *start),
            None => self.0.first().is_none_or(|(oldest_run, _)| run.index >= oldest_run.index),
        }
    }
}

impl Positions {
    pub(crate) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let runs: RunLog = parameters.store.read(Table::Metadata, RUNS_KEY)?.unwrap_or_default();
        Ok(Self {
            runs: Mutex::new(runs.begin_run(&*parameters.store, &parameters.environment)?),
            run_start: Mutex::new(parameters.environment.get_wall_time()),
            checkpoint: Mutex::default(),
            bookkeeping_batch_count: AtomicU64::new(0),
            is_clock_changed: AtomicBool::new(true),
            is_store_failing: AtomicBool::new(false),
            rollback_count: AtomicU64::new(0),
        })
    }

    pub(crate) fn get_run_start(&self) -> Timestamp {
        *self.run_start.lock()
    }

    pub(crate) fn get_signed_position(&self) -> Option<SignedPosition> {
        self.checkpoint.lock().signed.clone()
    }

    /// Makes the next checkpoint store the clocks.
    pub(crate) fn mark_clock_changed(&self) {
        self.is_clock_changed.store(true, SeqCst);
    }

    pub(crate) fn is_store_failing(&self) -> bool {
        self.is_store_failing.load(SeqCst)
    }

    pub(crate) fn get_rollback_count(&self) -> u64 {
        self.rollback_count.load(SeqCst)
    }
}

/// Ends the current run, because the machine may have resumed from a snapshot of its memory.
pub(crate) fn begin_run(node: &Node) -> Result<(), StoreError> {
    *node.ownership.positions.run_start.lock() = node.environment.get_wall_time();
    let mut runs = node.ownership.positions.runs.lock();
    *runs = runs.begin_run(&*node.store, &node.environment)?;
    Ok(())
}

/// Writes the runs, the store's owner and the clocks again.
pub(crate) fn rewrite_rows(node: &Node) -> Result<(), StoreError> {
    upcalls::record_owner(node)?;
    begin_run(node)?;
    write_clocks(node)
}

fn write_clocks(node: &Node) -> Result<(), StoreError> {
    let row = node.ownership.clock.build_row(&*node.environment);
    // A time from after a step must not be stored without that step.
    if let Some(ranges) = node.ownership.clock.get_time_ranges() {
        write_bookkeeping(node, TIME_RANGES_KEY, &ranges)?;
    }
    if let Some(aging_time) = node.ownership.clock.get_last_jump() {
        write_bookkeeping(node, LAST_JUMP_KEY, &aging_time)?;
    }
    write_bookkeeping(node, CLOCK_KEY, &row)
}

pub(crate) fn is_checkpoint_due(node: &Node) -> bool {
    let signed_batch_count = node.ownership.positions.checkpoint.lock().data_batch_count;
    signed_batch_count != Some(count_data_batches(node)) || is_clock_due(node)
}

/// Stores the clocks if due, and signs the log position once it is durable.
pub(crate) async fn write_checkpoint(node: Arc<Node>) {
    let positions = &node.ownership.positions;
    let result = try_write_checkpoint(&node).await;
    if let Err(error) = &result {
        positions.mark_clock_changed();
        if !positions.is_store_failing() {
            tracing::error!(%error, "the recovery checkpoint cannot be stored");
        }
    }
    positions.is_store_failing.store(result.is_err(), SeqCst);
}

async fn try_write_checkpoint(node: &Node) -> Result<(), StoreError> {
    let positions = &node.ownership.positions;
    if is_clock_due(node) {
        positions.is_clock_changed.store(false, SeqCst);
        write_clocks(node)?;
        positions.checkpoint.lock().clock_stored_at = node.environment.get_monotonic_time();
    }
    let data_batch_count = Some(count_data_batches(node));
    let cluster = node.get_cluster();
    let mut served = Vec::new();
    for partition in iter_partitions(&cluster) {
        // A new position replaces the evidence of a rollback, so its consequence must be stored.
        let mut guard = node.lock_partition(partition);
        guard.write_if_dirty()?;
        if guard.get_row().data == DataState::Complete {
            served.push((partition, guard.get_epochs().get(node.operator)));
        }
    }
    let (run, log_position) = {
        let runs = positions.runs.lock();
        (runs.0.last().expect("load begins a run").0, node.store.get_written_position())
    };
    node.store.wait_until_durable(log_position).await?;
    if positions.checkpoint.lock().data_batch_count != data_batch_count {
        let served = PartitionRange::coalesce(served);
        let position = Position { node: node.id, run, log_position, served };
        let signed = (!position.served.is_empty()).then(|| SignedPosition {
            signature: node.get_keys().sign(&cluster, &position),
            position,
        });
        let mut checkpoint = positions.checkpoint.lock();
        (checkpoint.signed, checkpoint.data_batch_count) = (signed, data_batch_count);
    }
    Ok(())
}

/// Checks a position of this node that a peer held, and stops serving if the store lacks it.
/// Returns whether the peer may replace the position.
pub(crate) fn check_position(node: &Node, signed: &SignedPosition) -> bool {
    let SignedPosition { position, signature } = signed;
    let positions = &node.ownership.positions;
    let cluster = node.get_cluster();
    let Ok(is_lacking) = lacks_position(node, position) else { return false };
    if !is_lacking {
        return true;
    }
    if position.node != node.id
        || signature.operator != node.operator
        || position.served.iter().any(|(range, _)| range.validate(&cluster).is_err())
    {
        return true;
    }
    let mut served = position.served.iter().flat_map(|(range, epoch)| {
        range.iter_partitions().map(move |partition| (partition, *epoch))
    });
    let is_still_served = served.any(|(partition, epoch)| {
        // This store would then serve again from a predecessor that lacks the later writes.
        let has_served_since_claim = upcalls::get_claim_epoch(node, partition) == Some(epoch);
        let guard = node.lock_partition(partition);
        has_served_since_claim
            || guard.get_fenced_epoch() == Some(epoch)
            || guard.get_row().data == DataState::Complete
                && guard.get_epochs().get(node.operator) == epoch
    });
    // A store that is declared new would soon serve them.
    // Otherwise the position is void, whichever key signed it.
    if !is_still_served && !matches!(upcalls::is_declared_new(node), Ok(true)) {
        return true;
    }
    if cluster.verify_signature(position, signature, KeyPolicy::Listed).is_err() {
        // The rollback may have lost the update that lists the key.
        return signature.key_epoch <= cluster.get_operator(node.operator).get_key_epoch();
    }
    tracing::error!(
        target: "audit",
        signed_position = position.log_position.0,
        "the store is behind a position that this node signed; rebuilding from the peers"
    );
    positions.rollback_count.fetch_add(1, SeqCst);
    positions.checkpoint.lock().signed = None;
    // If the store refuses this, the peer keeps the position and the count has the same effect.
    upcalls::delete_declaration(&*node.store).ok();
    upcalls::record_lost_links(node).ok();
    for partition in iter_partitions(&cluster) {
        let mut guard = node.lock_partition(partition);
        upcalls::remove_predecessor(node, partition).ok();
        if guard.get_row().data == DataState::Complete || guard.get_fenced_epoch().is_some() {
            // The next checkpoint writes a row that the store refuses now.
            guard.set_data_state(DataState::Incomplete).ok();
        }
    }
    upcalls::delete_proof(&*node.store).ok();
    false
}

/// Returns whether the store's log never reached `position`.
fn lacks_position(node: &Node, position: &Position) -> Result<bool, StoreError> {
    let Position { run, log_position, .. } = *position;
    let end = node.store.get_written_position();
    let runs = node.ownership.positions.runs.lock();
    if runs.0.first().is_none_or(|(oldest_run, _)| run.index >= oldest_run.index) {
        return Ok(runs.lacks(run, log_position, end));
    }
    // Format versions 1 to 3 dropped old runs, whose positions prove nothing.
    let archived: Option<ArchivedRun> =
        node.store.read(Table::Metadata, &build_archive_key(run))?;
    Ok(archived.is_some_and(|archived| archived.run != run || log_position > archived.end))
}

fn build_archive_key(run: RunId) -> Vec<u8> {
    [b"recovery/run/".as_slice(), &run.index.to_be_bytes()].concat()
}

/// Stores `offered` for node `id` of `sender` if that node has checked the position that it
/// replaces. Returns the position that is now held. Only its signer ever verifies it.
pub(crate) fn hold_position(
    node: &Node,
    sender: OperatorIndex,
    id: NodeId,
    offered: Option<SignedPosition>,
    checked: Option<Signature>,
) -> Result<Option<SignedPosition>, Refusal> {
    let cluster = node.get_cluster();
    let key = [b"recovery/position/".as_slice(), &[sender.get()], &id.0.to_be_bytes()].concat();
    let held: Option<SignedPosition> = node.store.read(Table::Metadata, &key)?;
    let is_replaceable = cluster.get_operator(sender).get_node(id).is_some()
        && held.as_ref().is_none_or(|held| Some(held.signature.signature) == checked);
    let max_range_count = usize::from(cluster.get_settings().partition_count);
    let offered = offered.filter(|offered| {
        is_replaceable
            && Some(offered) != held.as_ref()
            && offered.position.served.len() <= max_range_count
    });
    // A node with a full disk still reports its time and the position that it holds.
    Ok(offered.filter(|offered| write_bookkeeping(node, &key, offered).is_ok()).or(held))
}

fn is_clock_due(node: &Node) -> bool {
    let positions = &node.ownership.positions;
    let due_at = positions.checkpoint.lock().clock_stored_at + CLOCK_STORE_INTERVAL;
    positions.is_clock_changed.load(SeqCst) || node.environment.get_monotonic_time() >= due_at
}

fn count_data_batches(node: &Node) -> u64 {
    let bookkeeping_batch_count = node.ownership.positions.bookkeeping_batch_count.load(SeqCst);
    node.store.get_written_position().0.saturating_sub(bookkeeping_batch_count)
}

fn write_bookkeeping(
    node: &Node,
    key: &[u8],
    value: &impl BorshSerialize,
) -> Result<(), StoreError> {
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, key, value);
    node.store.write(batch)?;
    node.ownership.positions.bookkeeping_batch_count.fetch_add(1, SeqCst);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_run(index: u64, nonce: u8) -> RunId {
        RunId { index, nonce: [nonce; 16] }
    }

    #[test]
    fn a_log_that_grew_again_still_lacks_the_position_of_an_earlier_run() {
        let log =
            RunLog(vec![(build_run(3, 1), LogPosition(10)), (build_run(4, 2), LogPosition(20))]);
        let lacks = |run, position| log.lacks(run, LogPosition(position), LogPosition(1000));
        assert!(!lacks(build_run(3, 1), 20));
        assert!(lacks(build_run(3, 1), 21));
        assert!(!lacks(build_run(4, 2), 1000));
        assert!(lacks(build_run(4, 2), 1001));
        assert!(lacks(build_run(4, 9), 21), "another run had this index");
        assert!(lacks(build_run(5, 9), 21), "the log never reached this run");
        assert!(!lacks(build_run(2, 9), 5), "the log has forgotten this run");
    }

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<RunLog>("version-1/row-runs");
        splitpass_fixtures::check_encoding::<ArchivedRun>("version-4/row-archived-run");
        splitpass_fixtures::check_encoding::<SignedPosition>("version-1/row-position");
    }
}
