//! An in-memory [`Store`] that loses unsynced writes in a crash.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt as _;
use splitpass_protocol::store::{
    DamagedRange, LogPosition, Mutation, Row, Store, StoreError, Table, WriteBatch,
};

use crate::Scheduler;

/// How long a batch that nobody waits for stays unsynced.
const BACKGROUND_SYNC_INTERVAL: Duration = Duration::from_millis(100);

/// One node's simulated disk.
pub struct Disk {
    scheduler: Arc<Scheduler>,
    state: Arc<Mutex<State>>,
}

/// The contents of a disk at one log position.
#[derive(Clone, Default)]
pub struct DiskImage {
    rows: BTreeMap<(Table, Vec<u8>), Vec<u8>>,
    damaged_ranges: Vec<DamagedRange>,
    position: u64,
}

struct State {
    image: DiskImage,
    /// For each unsynced batch, the time of its write and the mutations that undo it.
    unsynced_batches: VecDeque<(Duration, Vec<Mutation>)>,
    /// By key of [`Table::Logins`]: the number of writes since the start.
    login_revisions: BTreeMap<Vec<u8>, u64>,
    sync_latency: Duration,
    /// How long a read of an existing row of [`Table::Logins`] blocks.
    login_read_latency: Duration,
    is_failing: bool,
    is_detached: bool,
}

impl Disk {
    /// The longest time that a sync takes on a healthy disk.
    pub const DEFAULT_SYNC_LATENCY: Duration = Duration::from_millis(2);

    /// Returns a disk that durably holds `image`.
    pub fn new(scheduler: &Arc<Scheduler>, image: DiskImage) -> Arc<Self> {
        let state = State {
            image,
            unsynced_batches: VecDeque::new(),
            login_revisions: BTreeMap::new(),
            sync_latency: Self::DEFAULT_SYNC_LATENCY,
            login_read_latency: Duration::ZERO,
            is_failing: false,
            is_detached: false,
        };
        Arc::new(Self { scheduler: Arc::clone(scheduler), state: Arc::new(Mutex::new(state)) })
    }

    /// Sets the longest time that a sync takes.
    pub fn set_sync_latency(&self, sync_latency: Duration) {
        self.state.lock().sync_latency = sync_latency;
    }

    /// Makes each read of an existing row of [`Table::Logins`] block the simulation for `latency`.
    pub fn set_login_read_latency(&self, latency: Duration) {
        self.state.lock().login_read_latency = latency;
    }

    /// Makes writes and syncs fail, as on a full disk, or succeed again.
    pub fn set_failing(&self, is_failing: bool) {
        self.state.lock().is_failing = is_failing;
    }

    /// Loses the durable row of `key` to corruption, as the real store does when it reads such a row.
    pub fn corrupt_row(&self, table: Table, key: &[u8]) {
        let image = &mut self.state.lock().image;
        let lost_key = (table, key.to_vec());
        image.rows.remove(&lost_key).expect("the row exists");
        let get_key = |row: Option<(&(Table, Vec<u8>), _)>| {
            row.filter(|((row_table, _), _)| *row_table == table).map(|((_, key), _)| key.clone())
        };
        let previous_key = get_key(image.rows.range(..&lost_key).next_back());
        let first_key = previous_key.map(|key| [key, vec![0]].concat()).unwrap_or_default();
        let end_key = get_key(image.rows.range(&lost_key..).next());
        image.damaged_ranges.push(DamagedRange { table, first_key, end_key });
    }

    /// Returns a copy of everything written so far.
    pub fn copy_image(&self) -> DiskImage {
        self.state.lock().image.clone()
    }

    /// Returns all rows of `table`.
    pub fn list_rows(&self, table: Table) -> Vec<Row> {
        self.state.lock().image.scan(table, &[], &[0xff; 255], usize::MAX)
    }

    /// Fails all later writes and returns what a power loss leaves: the synced batches and a random
    /// prefix of the others.
    pub(crate) fn cut_power(&self) -> DiskImage {
        let mut state = self.state.lock();
        state.sync_in_background(self.scheduler.get_elapsed_time());
        state.is_detached = true;
        let kept_count = match self.scheduler.sample_bool(0.5) {
            true => 0,
            false => {
                self.scheduler.sample(|rng| rng.random_range(0..=state.unsynced_batches.len()))
            }
        };
        let mut image = state.image.clone();
        for (_, undo_mutations) in state.unsynced_batches.iter().skip(kept_count).rev() {
            for mutation in undo_mutations.iter().rev() {
                image.apply(mutation.clone());
            }
            image.position -= 1;
        }
        image
    }
}

impl DiskImage {
    /// Returns the position of the last batch.
    pub fn get_position(&self) -> LogPosition {
        LogPosition(self.position)
    }

    /// Applies `mutation` and returns the one that undoes it.
    fn apply(&mut self, Mutation { table, key, value }: Mutation) -> Mutation {
        assert!((1..=255).contains(&key.len()), "a key of {table:?} has {} bytes", key.len());
        let previous_value = match value {
            Some(value) => self.rows.insert((table, key.clone()), value),
            None => self.rows.remove(&(table, key.clone())),
        };
        Mutation { table, key, value: previous_value }
    }

    fn check_undamaged(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<(), StoreError> {
        match self.damaged_ranges.iter().any(|range| range.overlaps(table, first_key, last_key)) {
            true => Err(StoreError::Damaged(table)),
            false => Ok(()),
        }
    }

    fn scan(&self, table: Table, first_key: &[u8], last_key: &[u8], limit: usize) -> Vec<Row> {
        self.rows
            .range((table, first_key.to_vec())..)
            .take_while(|((row_table, key), _)| *row_table == table && key.as_slice() <= last_key)
            .take(limit)
            .map(|((_, key), value)| (key.clone(), value.clone()))
            .collect()
    }
}

impl State {
    fn check_available(&self) -> Result<(), StoreError> {
        match self.is_failing || self.is_detached {
            true => Err(StoreError::Unavailable("the simulated disk is failing".to_owned())),
            false => Ok(()),
        }
    }

    fn get_durable_position(&self) -> u64 {
        self.image.position - self.unsynced_batches.len() as u64
    }

    fn sync_in_background(&mut self, now: Duration) {
        let delay = BACKGROUND_SYNC_INTERVAL + self.sync_latency;
        while !self.is_failing
            && self.unsynced_batches.pop_front_if(|(time, _)| *time + delay <= now).is_some()
        {
        }
    }
}

impl Store for Disk {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let State { image, login_read_latency, .. } = &*self.state.lock();
        match image.rows.get(&(table, key.to_vec())) {
            Some(value) => {
                if table == Table::Logins && !login_read_latency.is_zero() {
                    self.scheduler.block_for(*login_read_latency);
                }
                Ok(Some(value.clone()))
            }
            None => image.check_undamaged(table, key, key).map(|()| None),
        }
    }

    fn get_login_revision(&self, key: &[u8]) -> u64 {
        self.state.lock().login_revisions.get(key).copied().unwrap_or(0)
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        let image = &self.state.lock().image;
        let rows = image.scan(table, first_key, last_key, limit);
        let last_row = rows.last().filter(|_| rows.len() == limit);
        let last_key = last_row.map_or(last_key, |(key, _)| key);
        image.check_undamaged(table, first_key, last_key).map(|()| rows)
    }

    fn scan_remaining(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<Vec<Row>, StoreError> {
        Ok(self.state.lock().image.scan(table, first_key, last_key, usize::MAX))
    }

    fn list_damaged_ranges(&self) -> Vec<DamagedRange> {
        self.state.lock().image.damaged_ranges.clone()
    }

    fn clear_damaged_range(&self, range: &DamagedRange) -> Result<(), StoreError> {
        let mut state = self.state.lock();
        state.check_available()?;
        state.image.damaged_ranges.retain(|other| other != range);
        Ok(())
    }

    fn write(&self, batch: WriteBatch) -> Result<LogPosition, StoreError> {
        let now = self.scheduler.get_elapsed_time();
        let mut state = self.state.lock();
        state.check_available()?;
        state.sync_in_background(now);
        for mutation in batch.0.iter().filter(|mutation| mutation.table == Table::Logins) {
            *state.login_revisions.entry(mutation.key.clone()).or_default() += 1;
        }
        let undo_mutations =
            batch.0.into_iter().map(|mutation| state.image.apply(mutation)).collect();
        state.unsynced_batches.push_back((now, undo_mutations));
        state.image.position += 1;
        Ok(LogPosition(state.image.position))
    }

    fn check_writable(&self) -> Result<(), StoreError> {
        self.state.lock().check_available()
    }

    fn get_written_position(&self) -> LogPosition {
        LogPosition(self.state.lock().image.position)
    }

    fn wait_until_durable(
        &self,
        position: LogPosition,
    ) -> BoxFuture<'static, Result<(), StoreError>> {
        let (scheduler, state) = (Arc::clone(&self.scheduler), Arc::clone(&self.state));
        async move {
            let sync_latency = {
                let state = state.lock();
                if state.get_durable_position() >= position.0 {
                    return Ok(());
                }
                state.sync_latency
            };
            scheduler.sleep(scheduler.sample_duration(sync_latency / 4, sync_latency)).await;
            let mut state = state.lock();
            state.check_available()?;
            let batch_count = position.0.saturating_sub(state.get_durable_position());
            state.unsynced_batches.drain(..batch_count as usize);
            Ok(())
        }
        .boxed()
    }

    fn wait_for_capacity(&self) -> BoxFuture<'static, ()> {
        std::future::ready(()).boxed()
    }
}
