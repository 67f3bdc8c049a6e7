//! The public interface of the store, and the lifetime of its threads.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use futures::FutureExt;
use futures::executor::block_on;
use futures::future::BoxFuture;
use splitpass_protocol::store::{
    DamagedRange, LogPosition, Row, Store, StoreError, StoreOrigin, Table, WriteBatch,
};

use crate::directory::{DataDirectory, is_complete_backup, is_initializing};
use crate::engine::Engine;
use crate::error::{DiskError, WithPath};
use crate::guard::{Guard, GuardRecord, GuardStatus};
use crate::log::pacer::CommitSchedule;
use crate::log_writer::{LogWriter, maintain_files};
use crate::{StoreOptions, StoreStatistics, backup, checkpoint, recovery, run_maintenance, scrub};

/// A [`Store`] in a directory. Dropping it flushes the log and stops its threads.
pub struct DiskStore {
    pub(crate) engine: Arc<Engine>,
    origin: StoreOrigin,
    threads: Vec<JoinHandle<()>>,
}

impl DiskStore {
    /// Creates the data directory of a node of a new cluster, with the rows that `fill` writes.
    ///
    /// This is the only way to get a directory that is both new and intact. Until its first
    /// [`DiskStore::open`], it may be copied to another machine together with its guard file.
    /// A call that was interrupted, or whose store was never opened, may be repeated.
    pub fn initialize(
        options: &StoreOptions,
        fill: impl FnOnce(&dyn Store) -> Result<LogPosition, StoreError>,
    ) -> Result<(), DiskError> {
        let path = &options.directory;
        if is_newly_initialized(options)? {
            return Ok(());
        }
        DataDirectory::begin_initialization(path)?;
        let store = Self::start_threads(recovery::recover_store(options)?)?;
        fill(&store)?;
        store.flush_and_set_status(GuardStatus::Unbound)?;
        store.engine.directory.end_initialization()
    }

    /// Returns whether the guard file shows that a node has opened a store there.
    pub fn has_run_before(options: &StoreOptions) -> Result<bool, DiskError> {
        Ok(options.guard_path.exists()
            && !is_initializing(&options.directory)
            && !is_newly_initialized(options)?)
    }

    /// Opens or creates the store and replays its log. Blocks.
    pub fn open(options: &StoreOptions) -> Result<Self, DiskError> {
        let recovered = recovery::recover_store(options)?;
        recovered.0.directory.end_initialization()?;
        Self::start_threads(recovered)
    }

    fn start_threads(
        (engine, writer, origin): (Engine, LogWriter, StoreOrigin),
    ) -> Result<Self, DiskError> {
        let mut store = Self { engine: Arc::new(engine), origin, threads: Vec::new() };
        store.spawn_thread("store-log", |engine| writer.commit_groups(engine))?;
        store.spawn_thread("store-files", maintain_files)?;
        store.spawn_thread("store-checkpoint", checkpoint::run_checkpoints)?;
        store.spawn_thread("store-runs", run_maintenance::run_maintenance)?;
        store.spawn_thread("store-scrub", scrub::run_scrubs)?;
        Ok(store)
    }

    /// Returns what [`DiskStore::open`] found. Every later open also reports
    /// [`StoreOrigin::Suspect`] until [`DiskStore::acknowledge_origin`] has succeeded.
    pub fn get_origin(&self) -> StoreOrigin {
        self.origin
    }

    /// Flushes the log, then lets later opens report [`StoreOrigin::Intact`]. Call it once the node
    /// has written that it must rebuild. Blocks.
    pub fn acknowledge_origin(&self) -> Result<(), DiskError> {
        self.flush_and_set_status(GuardStatus::Intact(self.engine.database.get_identity()))
    }

    /// Makes the next open report [`StoreOrigin::Suspect`], which forces a rebuild. Fails while
    /// the store is open.
    pub fn mark_suspect(options: &StoreOptions) -> Result<(), DiskError> {
        let guard_file = Guard::lock_existing_file(options)?;
        let _directory = DataDirectory::lock(&options.directory)?;
        guard_file.map(|file| Guard::mark_suspect(file, options)).transpose().map(drop)
    }

    /// Writes a data directory to `destination`, which must be empty, missing or an interrupted backup,
    /// while the store keeps serving.
    /// It holds exactly the batches up to the returned position. Blocks.
    pub fn write_backup(&self, destination: &Path) -> Result<LogPosition, DiskError> {
        backup::write_backup(&self.engine, destination).map(LogPosition)
    }

    /// Returns counters for metrics.
    pub fn get_statistics(&self) -> StoreStatistics {
        let Engine { log, counters, overlay, database, guard, .. } = &*self.engine;
        let memory_bytes = overlay.read().get_memory_bytes() as u64;
        let runs = overlay.read().runs.clone();
        StoreStatistics {
            is_healthy: log.check_writable().is_ok()
                && !counters.has_checkpoint_failed.load(Relaxed)
                && database.check_open().is_ok(),
            has_corrupt_page: guard.is_damaged(),
            corrupt_row_count: database.corrupt_row_count.load(Relaxed),
            damaged_range_count: database.list_damaged_ranges().len() as u64,
            scrub_count: counters.scrub_count.load(Relaxed),
            scrubbed_bytes: database.scrubbed_bytes.load(Relaxed),
            durable_position: log.get_durable_position(),
            written_position: log.get_written_position(),
            memory_bytes,
            database_bytes: database.get_file_bytes() + runs.get_file_bytes(),
            log_written_bytes: counters.log_written_bytes.load(Relaxed),
            sync_count: counters.sync_count.load(Relaxed),
            sync_duration: Duration::from_nanos(counters.sync_nanoseconds.load(Relaxed)),
            checkpoint_count: counters.checkpoint_count.load(Relaxed),
            checkpoint_row_count: counters.checkpoint_row_count.load(Relaxed),
            io_error_count: counters.io_error_count.load(Relaxed),
        }
    }

    fn scan_undamaged(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
        min_expiry_ms: u64,
    ) -> Result<Vec<Row>, StoreError> {
        self.engine.read_consistently(|| {
            let rows = self.engine.scan(table, first_key, last_key, limit, min_expiry_ms)?;
            let last_row = rows.last().filter(|_| rows.len() == limit);
            let last_key = last_row.map_or(last_key, |(key, _)| key);
            self.engine.database.check_undamaged(table, first_key, last_key).map(|()| rows)
        })
    }

    fn flush_and_set_status(&self, status: GuardStatus) -> Result<(), DiskError> {
        block_on(self.wait_until_durable(self.get_written_position()))?;
        self.engine.guard.set_status(status).with_path(&self.engine.options.guard_path)
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&Engine) + Send + 'static,
    ) -> Result<(), DiskError> {
        let engine = Arc::clone(&self.engine);
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || run(&engine));
        self.threads.push(thread.with_path(&self.engine.options.directory)?);
        Ok(())
    }
}

impl DiskStore {
    /// Returns when the next group commits begin under sustained load.
    pub fn get_commit_schedule(&self) -> CommitSchedule {
        *self.engine.log.schedule.lock()
    }
}

/// Returns whether an initialization has completed, and nothing has opened its store since.
fn is_newly_initialized(options: &StoreOptions) -> Result<bool, DiskError> {
    let record = GuardRecord::read(&options.guard_path).with_path(&options.guard_path)?;
    Ok(record.is_some_and(|record| record.status == GuardStatus::Unbound)
        && is_complete_backup(&options.directory)
        && !is_initializing(&options.directory))
}

impl Store for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.engine.get(table, key)
    }

    fn prefetch_login(&self, key: &[u8]) -> bool {
        self.engine.database.prefetch_login(key)
    }

    fn get_login_revision(&self, key: &[u8]) -> u64 {
        self.engine.login_revisions.get_revision(key)
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        self.scan_undamaged(table, first_key, last_key, limit, 0)
    }

    fn scan_attempts(
        &self,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
        min_expiry: Duration,
    ) -> Result<Vec<Row>, StoreError> {
        let min_expiry_ms = min_expiry.as_millis() as u64;
        self.scan_undamaged(Table::Attempts, first_key, last_key, limit, min_expiry_ms)
    }

    fn scan_remaining(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<Vec<Row>, StoreError> {
        self.engine
            .read_consistently(|| self.engine.scan(table, first_key, last_key, usize::MAX, 0))
    }

    fn list_damaged_ranges(&self) -> Vec<DamagedRange> {
        self.engine.database.list_damaged_ranges()
    }

    fn clear_damaged_range(&self, range: &DamagedRange) -> Result<(), StoreError> {
        (self.engine.database.clear_damaged_ranges(|other| other == range))
            .map_err(|error| self.engine.report_database_error(error))
    }

    fn confirm_complete(&self) {
        self.engine.is_quarantine_obsolete.store(true, Relaxed);
    }

    fn expire_attempts(&self, aging_time: Duration, lifetime: Duration) {
        let times_ms = (aging_time.as_millis() as u64, lifetime.as_millis() as u64);
        *self.engine.run_state.aging.lock() = Some(times_ms);
    }

    fn is_expired_in_bulk(&self, key: &[u8]) -> bool {
        let runs = self.engine.overlay.read().runs.clone();
        matches!(runs.get(key), Ok(Some(_)))
    }

    fn set_backlogged(&self, is_backlogged: bool) {
        self.engine.is_backlogged.store(is_backlogged, Relaxed);
    }

    fn write(&self, batch: WriteBatch) -> Result<LogPosition, StoreError> {
        self.engine.write(batch).map(LogPosition)
    }

    fn check_writable(&self) -> Result<(), StoreError> {
        self.engine.check_writable()
    }

    fn get_written_position(&self) -> LogPosition {
        LogPosition(self.engine.log.get_written_position())
    }

    fn wait_until_durable(
        &self,
        position: LogPosition,
    ) -> BoxFuture<'static, Result<(), StoreError>> {
        self.engine.log.wait_until_durable(position.0)
    }

    fn wait_for_capacity(&self) -> BoxFuture<'static, ()> {
        let engine = Arc::downgrade(&self.engine);
        async move {
            while let Some(signal) =
                engine.upgrade().and_then(|engine| engine.subscribe_to_capacity())
            {
                signal.await.ok();
            }
        }
        .boxed()
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        self.engine.log.close();
        self.engine.shutdown.request();
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
        if let Err(error) = self.engine.guard.sync_high_water_mark() {
            tracing::warn!(%error, "cannot sync the guard file");
        }
    }
}
