//! Reads and writes across the layers: active memtable, frozen memtable, runs and database.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::{Condvar, Mutex, RwLock};
use smallvec::SmallVec;
use splitpass_protocol::store::{Row, StoreError, Table, WriteBatch};

use crate::StoreOptions;
use crate::database::{Database, DatabaseState};
use crate::directory::DataDirectory;
use crate::error::DatabaseError;
use crate::guard::{Guard, GuardStatus};
use crate::limits::{validate_batch, validate_key};
use crate::log::queue::{LogQueue, Signal};
use crate::log::segments::SegmentPool;
use crate::memtable::{Change, Memtable, OwnedChange};
use crate::revisions::Revisions;
use crate::runs::{RunState, Runs};

/// How often background threads look for work.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long background threads wait after an I/O error.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// What a store's callers and threads share.
pub(crate) struct Engine {
    pub(crate) options: StoreOptions,
    pub(crate) store_id: u64,
    pub(crate) overlay: RwLock<Overlay>,
    /// Changed while `overlay` is locked for writing.
    pub(crate) login_revisions: Revisions,
    pub(crate) database: Database,
    /// Held for the whole of a checkpoint.
    pub(crate) database_state: Mutex<DatabaseState>,
    pub(crate) run_state: RunState,
    /// Shared by backups, whose snapshots a scrub waits for.
    pub(crate) backup_lock: RwLock<()>,
    pub(crate) log: LogQueue,
    pub(crate) segments: SegmentPool,
    pub(crate) guard: Guard,
    /// Present while bulk writers wait.
    pub(crate) capacity_signal: Mutex<Option<Signal>>,
    /// Set by each write that may replace a credential, and reset when a scrub begins.
    pub(crate) is_scrub_due: AtomicBool,
    /// Whether logins are waiting for the processor.
    pub(crate) is_backlogged: AtomicBool,
    /// Set once the node has everything that the quarantined files held.
    pub(crate) is_quarantine_obsolete: AtomicBool,
    /// Whether a record was written since the store was opened.
    pub(crate) has_new_records: AtomicBool,
    pub(crate) counters: Counters,
    pub(crate) shutdown: Shutdown,
    /// Last, so that the lock outlasts every file.
    pub(crate) directory: DataDirectory,
}

#[derive(Default)]
pub(crate) struct Overlay {
    pub(crate) active: Memtable,
    /// The memtable that a checkpoint is moving to the database, with its last position.
    pub(crate) frozen: Option<(Arc<Memtable>, u64)>,
    pub(crate) freeze_count: u64,
    pub(crate) runs: Runs,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) log_written_bytes: AtomicU64,
    pub(crate) sync_count: AtomicU64,
    pub(crate) sync_nanoseconds: AtomicU64,
    pub(crate) checkpoint_count: AtomicU64,
    pub(crate) checkpoint_row_count: AtomicU64,
    pub(crate) scrub_count: AtomicU64,
    pub(crate) io_error_count: AtomicU64,
    pub(crate) has_checkpoint_failed: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Shutdown {
    is_requested: Mutex<bool>,
    condition: Condvar,
}

impl Shutdown {
    pub(crate) fn request(&self) {
        *self.is_requested.lock() = true;
        self.condition.notify_all();
    }

    /// Waits up to `timeout` and returns whether the store is closing.
    pub(crate) fn wait_for(&self, timeout: Duration) -> bool {
        let mut is_requested = self.is_requested.lock();
        self.condition.wait_while_for(&mut is_requested, |is_requested| !*is_requested, timeout);
        *is_requested
    }
}

impl Overlay {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        let frozen_bytes = self.frozen.as_ref().map_or(0, |(frozen, _)| frozen.get_memory_bytes());
        self.active.get_memory_bytes() + frozen_bytes
    }

    /// Returns the runs that may have rows of `table`.
    fn get_runs(&self, table: Table) -> Option<Runs> {
        (table == Table::Attempts && !self.runs.is_empty()).then(|| self.runs.clone())
    }

    fn get_frozen(&self, table: Table, key: &[u8]) -> Option<Option<&[u8]>> {
        self.frozen.as_ref()?.0.get(table, key)
    }
}

impl Engine {
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        validate_key(key)?;
        self.read_consistently(|| {
            let overlay = self.overlay.read();
            if let Some(value) =
                overlay.active.get(table, key).or_else(|| overlay.get_frozen(table, key))
            {
                return Ok(value.map(<[u8]>::to_vec));
            }
            let runs = overlay.get_runs(table);
            // The lower layers may read from the disk, so no lock is held meanwhile.
            drop(overlay);
            if let Some(value) = runs.map(|runs| runs.get(key)).transpose()?.flatten() {
                return Ok(value);
            }
            let value = match self.guard.is_damaged() {
                // A file with one corrupt page gets every check, also of the neighboring leaves.
                true => self.database.get_through_snapshot(table, key)?,
                false => self.database.get(table, key)?,
            };
            match value {
                Some(value) => Ok(Some(value)),
                None => {
                    self.check_pages_intact()?;
                    self.database.check_undamaged(table, key, key).map(|()| None)
                }
            }
        })
    }

    /// Runs `read` until it has met no corrupt row, and no damaged range was cleared meanwhile: it
    /// could then have missed both the replacement and the range.
    pub(crate) fn read_consistently<T>(
        &self,
        read: impl Fn() -> Result<T, DatabaseError>,
    ) -> Result<T, StoreError> {
        loop {
            let clear_count = self.database.clear_count.load(SeqCst);
            let result = self.database.run_isolating(&read);
            if self.database.clear_count.load(SeqCst) == clear_count {
                return result.map_err(|error| self.report_database_error(error));
            }
        }
    }

    /// Returns the rows that exist, whether or not the range is damaged. It may leave out attempts that
    /// expire before `min_expiry_ms`.
    pub(crate) fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
        min_expiry_ms: u64,
    ) -> Result<Vec<Row>, DatabaseError> {
        if first_key > last_key {
            return Ok(Vec::new());
        }
        self.check_pages_intact()?;
        let overlay = self.overlay.read();
        let snapshot = self.database.open_snapshot()?;
        let (frozen, runs) = (overlay.frozen.clone(), overlay.get_runs(table));
        let mut live_count = 0;
        let active_changes: Vec<_> = (overlay.active.iter_range(table, first_key, last_key))
            .take_while(|(_, value)| {
                let is_needed = live_count < limit;
                live_count += usize::from(value.is_some());
                is_needed
            })
            .map(|(key, value)| (key.to_vec(), value.map(<[u8]>::to_vec)))
            .collect();
        drop(overlay);

        let runs = runs.map(|runs| runs.skip_expired(min_expiry_ms));
        let active_rows = active_changes.into_iter().map(Ok).map(convert_owned_row);
        let frozen_rows =
            frozen.iter().flat_map(|(frozen, _)| frozen.iter_range(table, first_key, last_key));
        let is_in_range = |row: &LayerRow| !matches!(row, Ok((key, _)) if **key > *last_key);
        let run_rows = runs.iter().flat_map(|runs| runs.iter_from(first_key));
        let run_rows = run_rows.map(convert_owned_row).take_while(is_in_range);
        let stored_rows = snapshot.iter_from(table, first_key)?.map(convert_borrowed_row);
        let rows = merge_layers(run_rows, stored_rows.take_while(is_in_range));
        let rows = merge_layers(frozen_rows.map(Ok).map(convert_borrowed_row), rows);
        merge_layers(active_rows, rows)
            .filter_map_ok(|(key, value)| Some((key.into_owned(), value?.into_owned())))
            .take(limit)
            .collect()
    }

    pub(crate) fn write(&self, batch: WriteBatch) -> Result<u64, StoreError> {
        validate_batch(&batch)?;
        self.check_pages_intact().map_err(|error| self.report_database_error(error))?;
        // A deletion needs no tombstone if no lower layer has the key. That holds until the next
        // freeze, since a checkpoint changes only the frozen keys. So an attempt that is recorded
        // and confirmed leaves nothing for a checkpoint or a scan to process.
        let mut freeze_count = None;
        let mut is_stored = SmallVec::<[bool; 16]>::new();
        for mutation in batch.0.iter().filter(|mutation| mutation.value.is_none()) {
            let overlay = self.overlay.read();
            freeze_count.get_or_insert(overlay.freeze_count);
            let is_frozen = overlay.get_frozen(mutation.table, &mutation.key).is_some();
            let runs = overlay.get_runs(mutation.table);
            drop(overlay);
            is_stored.push(
                is_frozen
                    || may_be_stored(&self.database, runs.as_ref(), mutation.table, &mutation.key),
            );
        }

        let mut overlay = self.overlay.write();
        // A node must be able to start with a replayed log that exceeds the budget. Its own state is
        // small, and deletions are bounded by the rows that exist.
        if batch.0.iter().any(|it| it.table != Table::Metadata && it.value.is_some()) {
            self.check_memory_budget(overlay.get_memory_bytes())?;
        }
        let position = self.log.push_batch(&batch)?;
        let was_frozen_meanwhile = freeze_count != Some(overlay.freeze_count);
        let mut is_stored = is_stored.into_iter();
        for mutation in batch.0 {
            if mutation.table == Table::Logins {
                self.login_revisions.set_revision(&mutation.key, position);
            }
            if mutation.table.holds_credentials() {
                self.is_scrub_due.store(true, SeqCst);
                self.has_new_records.store(true, SeqCst);
            }
            let needs_tombstone = mutation.value.is_none()
                && (is_stored.next() != Some(false) || was_frozen_meanwhile);
            overlay.active.apply_mutation(mutation, needs_tombstone);
        }
        Ok(position)
    }

    pub(crate) fn check_writable(&self) -> Result<(), StoreError> {
        let memory_bytes = self.overlay.read().get_memory_bytes();
        self.check_memory_budget(memory_bytes)?;
        (self.check_pages_intact().and_then(|()| self.database.check_open()))
            .map_err(|error| self.report_database_error(error))?;
        self.log.check_writable()
    }

    /// Fails once a corrupt page was found. It may hide rows, and a write could spread the damage.
    pub(crate) fn check_pages_intact(&self) -> Result<(), DatabaseError> {
        match self.guard.is_damaged() {
            true => Err(DatabaseError::Corrupt("an earlier read found a corrupt page".to_owned())),
            false => Ok(()),
        }
    }

    fn check_memory_budget(&self, memory_bytes: usize) -> Result<(), StoreError> {
        if memory_bytes >= self.options.memory_budget_bytes {
            return Err(StoreError::Unavailable(format!(
                "writes that await a checkpoint exceed memory_budget_bytes ({})",
                self.options.memory_budget_bytes
            )));
        }
        Ok(())
    }

    /// Returns `None` if bulk writes may proceed, and otherwise a future after which to ask again.
    pub(crate) fn subscribe_to_capacity(
        &self,
    ) -> Option<BoxFuture<'static, Result<(), StoreError>>> {
        let mut signal = self.capacity_signal.lock();
        (!self.has_bulk_capacity()).then(|| signal.get_or_insert_with(Signal::new).subscribe())
    }

    pub(crate) fn notify_capacity(&self) {
        let signal = self.capacity_signal.lock().take_if(|_| self.has_bulk_capacity());
        if let Some(signal) = signal {
            signal.send(Ok(()));
        }
    }

    /// Converts `error`. A corrupt page is recorded, so that the next start rebuilds the node.
    pub(crate) fn report_database_error(&self, error: DatabaseError) -> StoreError {
        if matches!(error, DatabaseError::Corrupt(_)) && !self.guard.is_damaged() {
            tracing::error!(
                %error,
                "the node refuses requests; restart it, and it rebuilds from three other operators"
            );
            if let Err(error) = self.guard.set_status(GuardStatus::Damaged) {
                tracing::error!(%error, "cannot record the corruption in the guard file");
            }
        }
        match error {
            DatabaseError::Damaged(table) => StoreError::Damaged(table),
            _ => StoreError::Unavailable(error.to_string()),
        }
    }

    fn has_bulk_capacity(&self) -> bool {
        let memory_bytes = self.overlay.read().get_memory_bytes();
        memory_bytes < self.options.memory_budget_bytes / 2 && self.log.has_bulk_capacity()
    }
}

/// Returns whether a layer below the memtables may have a value of `key`.
pub(crate) fn may_be_stored(
    database: &Database,
    runs: Option<&Runs>,
    table: Table,
    key: &[u8],
) -> bool {
    let runs = runs.filter(|_| table == Table::Attempts);
    runs.is_some_and(|runs| !matches!(runs.get(key), Ok(None | Some(None))))
        || !matches!(database.get(table, key), Ok(None))
}

/// A key and its value or a tombstone, from any layer.
type LayerRow<'a> = Result<(Cow<'a, [u8]>, Option<Cow<'a, [u8]>>), DatabaseError>;

fn convert_borrowed_row(row: Result<Change<'_>, DatabaseError>) -> LayerRow<'_> {
    row.map(|(key, value)| (key.into(), value.map(Cow::from)))
}

fn convert_owned_row<'a>(row: Result<OwnedChange, DatabaseError>) -> LayerRow<'a> {
    row.map(|(key, value)| (key.into(), value.map(Cow::from)))
}

/// Merges two sorted layers. For equal keys `upper` wins, and an error precedes every row.
fn merge_layers<'a>(
    upper: impl Iterator<Item = LayerRow<'a>>,
    lower: impl Iterator<Item = LayerRow<'a>>,
) -> impl Iterator<Item = LayerRow<'a>> {
    let compare = |upper: &LayerRow, lower: &LayerRow| match (upper, lower) {
        (Ok((upper_key, _)), Ok((lower_key, _))) => upper_key.cmp(lower_key),
        (Err(_), _) => Ordering::Less,
        (_, Err(_)) => Ordering::Greater,
    };
    upper.merge_join_by(lower, compare).map(|rows| rows.reduce(|upper, _| upper))
}
