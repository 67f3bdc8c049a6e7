//! The LMDB environment that holds checkpointed rows, each with a checksum.

mod cache;
mod digest_writer;
mod digests;
mod file;
mod isolation;
mod lock_table;
mod lookup;
mod pages;
mod paths;
mod prefetch;
mod rows;
mod salvage;
pub(crate) mod scrub;
mod stale_pages;
mod verification;
mod walk;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use borsh::{BorshDeserialize, BorshSerialize};
use heed::{CommitOrAbort, EnvFlags, EnvOpenOptions, MdbError, RoTxn, RwTxn, WithoutTls};
use parking_lot::{Mutex, RwLock};
use splitpass_protocol::store::{DamagedRange, Row, Table};

use self::cache::CacheBudget;
pub(crate) use self::digests::DigestFile;
pub(crate) use self::file::DatabaseFile;
use self::lock_table::LockTable;
use self::pages::PageFile;
use self::paths::Trees;
use self::prefetch::HitCounter;
use self::rows::{CHECKSUM_BYTES, Rows, TableView, put_row};
use self::stale_pages::StalePages;
use crate::directory::{create_directory, sync_directory};
use crate::error::DatabaseError;
use crate::guard::FileIdentity;
use crate::memtable::Change;
use crate::run_id::RunId;

const FILE_NAME: &str = "data.mdb";
/// Address space only: the file grows with its contents.
const MAP_BYTES: usize = 1 << 40;
const MAX_READER_COUNT: u32 = 1024;
const STATE_NAME: &str = "state";
/// The key of the damaged ranges in the table [`STATE_NAME`].
const DAMAGE_KEY: &[u8] = b"damage";
/// The key of the list of runs in that table.
const RUNS_KEY: &[u8] = b"runs";

/// LMDB's header of a page, and its header and pointer for each row.
const PAGE_HEADER_BYTES: usize = 16;
const ROW_HEADER_BYTES: usize = 10;

/// How the database relates to the log.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct DatabaseState {
    /// Ties the database to its log and guard file.
    pub(crate) store_id: u64,
    /// Replay starts after this position.
    pub(crate) checkpoint_position: u64,
    /// The rows equal a prefix of the batches only after a replay up to this position.
    pub(crate) required_position: u64,
}

pub(crate) struct Database {
    path: PathBuf,
    file: Arc<File>,
    digests: Arc<DigestFile>,
    identity: FileIdentity,
    /// The highest transaction that `file` is known to have had.
    transaction_id: AtomicU64,
    map_bytes: usize,
    /// `None` for a database that one thread uses, with no snapshot open during a write.
    lock_table: Option<LockTable>,
    page_bytes: usize,
    /// `None` from a fatal error until [`Database::reopen_if_failed`] succeeds.
    environment: RwLock<Option<Arc<Environment>>>,
    /// Held for each write transaction and each step of a scrub.
    writer_lock: Mutex<()>,
    /// Of the last transaction. `None` if they could not be read.
    trees: RwLock<Option<Arc<Trees>>>,
    /// Locked under `writer_lock`.
    stale_pages: Mutex<StalePages>,
    cache_budget: Arc<CacheBudget>,
    login_hits: HitCounter,
    damaged_ranges: RwLock<Vec<DamagedRange>>,
    /// Changes before a damaged range is cleared.
    pub(crate) clear_count: AtomicU64,
    pub(crate) corrupt_row_count: AtomicU64,
    pub(crate) scrubbed_bytes: AtomicU64,
}

/// A read transaction.
pub(crate) struct Snapshot {
    transaction: RoTxn<'static, WithoutTls>,
    trees: Arc<Trees>,
    /// Last, so that a scrub counts the snapshot until its transaction has ended.
    environment: Arc<Environment>,
}

#[derive(Clone)]
struct Environment {
    handle: heed::Env<WithoutTls>,
    tables: Vec<Rows>,
    state_table: Rows,
}

impl Environment {
    /// Opens the database in the directory `path`. If `identity` is given, its file must have that.
    fn open(
        path: &Path,
        map_bytes: usize,
        lock_table: Option<&LockTable>,
        identity: Option<FileIdentity>,
    ) -> Result<Self, DatabaseError> {
        if let Some(file) = DatabaseFile::open(path)? {
            file.check_mappable()?;
        }
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        options.map_size(map_bytes).max_readers(MAX_READER_COUNT);
        options.max_dbs(Table::ALL.len() as u32 + 1);
        let lock_flag = if lock_table.is_some() { EnvFlags::empty() } else { EnvFlags::NO_LOCK };
        #[allow(unsafe_code)]
        // SAFETY: the directory lock keeps other processes from changing the mapped file,
        // `NO_READ_AHEAD` is only advice to the kernel, and without a lock table no transactions overlap.
        let mut open = || unsafe { options.flags(EnvFlags::NO_READ_AHEAD | lock_flag).open(path) };
        let handle = match lock_table {
            Some(lock_table) => lock_table.provide_during(path, open)??,
            None => open()?,
        };
        let opened_identity =
            FileIdentity::from_metadata(&handle.try_clone_inner_file()?.metadata()?);
        if identity.is_some_and(|identity| identity != opened_identity) {
            return Err(build_replacement_error());
        }
        let create_table = |name: &str| -> heed::Result<Rows> {
            let outcome =
                handle.create_databases_and_commit(handle.write_txn()?, |opener, txn| {
                    opener.create_database(txn, Some(name)).map(CommitOrAbort::<_, ()>::Commit)
                })?;
            Ok(outcome.unwrap_commit())
        };
        let tables = (Table::ALL.into_iter())
            .map(|table| create_table(&get_table_name(table)))
            .collect::<Result<_, _>>()?;
        let state_table = create_table(STATE_NAME)?;
        Ok(Self { handle, tables, state_table })
    }

    fn view_table<'a>(&self, transaction: &'a RoTxn<'a>, table: Table) -> TableView<'a> {
        TableView { transaction, rows: self.tables[table as usize], table }
    }

    fn read_state(&self) -> Result<(Option<DatabaseState>, Vec<DamagedRange>), DatabaseError> {
        let transaction = self.handle.read_txn()?;
        let rows = self.state_table.iter(&transaction)?;
        let rows = rows.map(|row| row.map(|(key, stored)| (key.to_vec(), stored.to_vec())));
        let (state, ranges) = decode_state(&rows.collect::<Result<Vec<_>, _>>()?)?;
        for table in self.tables.iter().filter(|_| state.is_none()) {
            if !table.is_empty(&transaction)? {
                return Err(DatabaseError::Corrupt("the state row is missing".to_owned()));
            }
        }
        Ok((state, ranges))
    }
}

impl Snapshot {
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<&[u8]>, DatabaseError> {
        let mut checker = self.trees.create_checker(table);
        checker.check_key(key)?;
        let value = self.environment.view_table(&self.transaction, table).get(key)?;
        checker.check_value(key, value.map_or(0, <[u8]>::len)).map(|()| value)
    }

    /// Iterates over the rows from `first_key`, which may be empty, to the end of `table`.
    pub(crate) fn iter_from<'a>(
        &'a self,
        table: Table,
        first_key: &[u8],
    ) -> Result<impl Iterator<Item = Result<Change<'a>, DatabaseError>> + use<'a>, DatabaseError>
    {
        let mut checker = self.trees.create_checker(table);
        let mut leaf = checker.check_key(first_key)?;
        let mut rows =
            self.environment.view_table(&self.transaction, table).iter_from(first_key)?;
        let mut previous_key = None;
        Ok(std::iter::from_fn(move || {
            if let Some(key) = previous_key
                && let Err(error) = checker.check_successor(key, &mut leaf)
            {
                return Some(Err(error));
            }
            Some(rows.next()?.and_then(|(key, value)| {
                previous_key = Some(key);
                checker.check_value(key, value.map_or(0, <[u8]>::len))?;
                Ok((key, value))
            }))
        }))
    }
}

impl Database {
    /// Opens or creates the database in the directory `path`, which the caller has locked.
    pub(crate) fn open(path: &Path) -> Result<(Self, DatabaseState), DatabaseError> {
        Self::open_with_map(path, MAP_BYTES, Some(LockTable::create()?))
    }

    /// Creates a database in the directory `path` that has room for the rows of this one. One thread
    /// may write it, and nothing may read it.
    pub(crate) fn create_copy_target(
        &self,
        path: &Path,
    ) -> Result<(Self, DatabaseState), DatabaseError> {
        // A second mapping of `MAP_BYTES` would exceed the address space that a node asks for.
        Self::open_with_map(
            path,
            (2 * self.get_file_bytes() as usize).next_multiple_of(1 << 30),
            None,
        )
    }

    fn open_with_map(
        path: &Path,
        map_bytes: usize,
        lock_table: Option<LockTable>,
    ) -> Result<(Self, DatabaseState), DatabaseError> {
        create_directory(path)?;
        let environment = Environment::open(path, map_bytes, lock_table.as_ref(), None)?;
        let (stored_state, damaged_ranges) = environment.read_state()?;
        let file = Arc::new(environment.handle.try_clone_inner_file()?);
        let database = Self {
            path: environment.handle.path().to_owned(),
            identity: FileIdentity::from_metadata(&file.metadata()?),
            transaction_id: AtomicU64::new(PageFile::read(&file)?.transaction_id),
            file,
            digests: Arc::new(DigestFile::open_or_create(path)?),
            map_bytes,
            lock_table,
            page_bytes: environment.handle.unnamed_database_stat().page_size as usize,
            environment: RwLock::new(Some(Arc::new(environment))),
            writer_lock: Mutex::new(()),
            trees: RwLock::new(None),
            stale_pages: Mutex::default(),
            cache_budget: Arc::default(),
            login_hits: HitCounter::default(),
            damaged_ranges: RwLock::new(damaged_ranges),
            clear_count: AtomicU64::new(0),
            corrupt_row_count: AtomicU64::new(0),
            scrubbed_bytes: AtomicU64::new(0),
        };
        let new_state = DatabaseState {
            store_id: rand::random(),
            checkpoint_position: 0,
            required_position: 0,
        };
        if stored_state.is_none() {
            database.commit_state_row(STATE_NAME.as_bytes(), &new_state)?;
        }
        database.update_trees()?;
        sync_directory(path)?;
        Ok((database, stored_state.unwrap_or(new_state)))
    }

    /// Returns whether LMDB refuses all transactions, as it does after a failed write of a meta page.
    fn has_failed(&self) -> bool {
        let environment = self.environment.read();
        environment.as_ref().is_none_or(|environment| {
            matches!(environment.handle.read_txn(), Err(heed::Error::Mdb(MdbError::Panic)))
        })
    }

    /// Replaces the environment if it has failed, or if its file is gone. That fails until its last
    /// snapshot has ended and the file is back. A transaction that failed may or may not be in the
    /// file, as after a crash.
    pub(crate) fn reopen_if_failed(&self) -> Result<(), DatabaseError> {
        let _writer = self.writer_lock.lock();
        if self.has_failed() || self.get_trees().is_err() || self.check_file().is_err() {
            *self.environment.write() = None;
            let environment = self.reopen_environment()?;
            *self.environment.write() = Some(Arc::new(environment));
            tracing::warn!("reopened the database after a failure of its file");
        }
        Ok(())
    }

    /// The caller holds the writer's lock, and has closed the environment.
    fn reopen_environment(&self) -> Result<Environment, DatabaseError> {
        let lock_table = self.lock_table.as_ref();
        // LMDB would create a missing file.
        (self.check_file().and_then(|()| self.update_trees()))
            .and_then(|()| {
                Environment::open(&self.path, self.map_bytes, lock_table, Some(self.identity))
            })
            // Lookups need no environment, but must fail with it.
            .inspect_err(|_| *self.trees.write() = None)
    }

    /// Fails unless the database's path still names its file, and that has not been rolled back. The
    /// caller holds the writer's lock.
    fn check_file(&self) -> Result<(), DatabaseError> {
        let metadata = self.get_file_path().metadata();
        if !metadata.is_ok_and(|metadata| FileIdentity::from_metadata(&metadata) == self.identity) {
            return Err(build_replacement_error());
        }
        let transaction_id = PageFile::read(&self.file)?.transaction_id;
        match self.transaction_id.fetch_max(transaction_id, SeqCst) {
            expected_id if expected_id > transaction_id => Err(DatabaseError::Corrupt(format!(
                "the file went back from transaction {expected_id} to {transaction_id}"
            ))),
            _ => Ok(()),
        }
    }

    pub(crate) fn get_identity(&self) -> FileIdentity {
        self.identity
    }

    pub(crate) fn get_file_path(&self) -> PathBuf {
        self.path.join(FILE_NAME)
    }

    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.len())
    }

    pub(crate) fn open_snapshot(&self) -> Result<Snapshot, DatabaseError> {
        let environment = self.get_environment()?;
        let transaction = environment.handle.clone().static_read_txn()?;
        // After the transaction, which keeps their pages in place.
        Ok(Snapshot { transaction, trees: self.get_trees()?, environment })
    }

    /// Applies `changes`, which are sorted by key, and sets the state in one durable transaction.
    /// Returns the number of rows written or deleted.
    pub(crate) fn commit_changes(
        &self,
        table: Table,
        changes: &[Change],
        state: &DatabaseState,
    ) -> Result<u64, DatabaseError> {
        self.run_isolating(|| {
            let _writer = self.writer_lock.lock();
            self.check_file()?;
            let environment = self.get_environment()?;
            // Deletions can merge further leaves than those that were checked.
            let are_paths_intact =
                self.get_trees()?.create_checker(table).check_changes(changes)?
                    && changes.iter().all(|(_, value)| value.is_some());
            let rows = environment.tables[table as usize];
            let mut transaction = self.begin_transaction(&environment)?;
            let mut row_count = 0;
            for (key, value) in self.order_for_packing(changes) {
                // A corrupt key could make LMDB duplicate the row, or miss its deletion.
                if !are_paths_intact {
                    environment.view_table(&transaction, table).get(key)?;
                }
                row_count += u64::from(match value {
                    Some(value) => put_row(rows, &mut transaction, key, value).map(|()| true)?,
                    None => rows.delete(&mut transaction, key)?,
                });
            }
            let state = borsh::to_vec(state)?;
            put_row(environment.state_table, &mut transaction, STATE_NAME.as_bytes(), &state)?;
            #[cfg(test)]
            crate::tests::faults::intercept_commit(&self.path)?;
            let transaction_id = transaction.id() as u64;
            self.commit_transaction(transaction)?;
            self.transaction_id.store(transaction_id, SeqCst);
            self.update_trees()?;
            Ok(row_count)
        })
    }

    /// Durably replaces the list of runs.
    pub(crate) fn commit_run_ids(&self, ids: &[RunId]) -> Result<(), DatabaseError> {
        let _writer = self.writer_lock.lock();
        self.check_file()?;
        #[cfg(test)]
        crate::tests::faults::intercept_commit(&self.path)?;
        self.commit_state_row(RUNS_KEY, &ids)
    }

    /// Fails from the moment that a failed environment is closed until it is open again.
    pub(crate) fn check_open(&self) -> Result<(), DatabaseError> {
        self.environment.read().is_some().then_some(()).ok_or_else(build_reopening_error)
    }

    fn commit_state_row(
        &self,
        key: &[u8],
        value: &impl BorshSerialize,
    ) -> Result<(), DatabaseError> {
        let environment = self.get_environment()?;
        let mut transaction = self.begin_transaction(&environment)?;
        put_row(environment.state_table, &mut transaction, key, &borsh::to_vec(value)?)?;
        self.commit_transaction(transaction)?;
        self.update_trees()
    }

    /// Fails unless the digests describe the last transaction, and the pages that every transaction
    /// reads match them. The caller holds the writer's lock.
    fn begin_transaction<'a>(
        &self,
        environment: &'a Environment,
    ) -> Result<RwTxn<'a>, DatabaseError> {
        self.record_transaction()?;
        self.read_pages()?.check_internal_pages()?;
        Ok(environment.handle.write_txn()?)
    }

    fn commit_transaction(&self, transaction: RwTxn) -> Result<(), DatabaseError> {
        Ok(transaction.commit().inspect_err(|_| self.distrust_free_pages())?)
    }

    fn record_transaction(&self) -> Result<(), DatabaseError> {
        self.digests.record_transaction(&self.file, &mut self.stale_pages.lock())
    }

    /// Returns the pages of the last transaction. The caller holds the writer's lock.
    fn read_pages(&self) -> Result<PageFile<'_>, DatabaseError> {
        PageFile::read(&self.file)?.with_digests(Some(&self.digests))
    }

    /// Must follow each transaction, before the next begins.
    fn update_trees(&self) -> Result<(), DatabaseError> {
        // Reads continue on a full disk. The next transaction repeats this, and reports its error.
        if let Err(error) = self.record_transaction() {
            tracing::warn!(%error, "cannot write the digests of the database's pages");
        }
        let previous_trees = self.trees.read().clone();
        let trees =
            Trees::read(&self.file, &self.digests, &self.cache_budget, previous_trees.as_deref());
        let trees = trees.map(Arc::new);
        *self.trees.write() = trees.as_ref().ok().cloned();
        trees.map(drop)
    }

    fn get_trees(&self) -> Result<Arc<Trees>, DatabaseError> {
        self.trees.read().clone().ok_or_else(build_reopening_error)
    }

    fn get_environment(&self) -> Result<Arc<Environment>, DatabaseError> {
        self.environment.read().clone().ok_or_else(build_reopening_error)
    }

    /// Ascending inserts leave each page one row short, a third of a page of account records, and
    /// `MDB_APPEND` works only at the end of a table. So one row of each page is inserted last.
    fn order_for_packing<'a>(&self, changes: &[Change<'a>]) -> impl Iterator<Item = Change<'a>> {
        let row_bytes = changes.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len));
        let mean_row_bytes = row_bytes.sum::<usize>() / changes.len().max(1);
        let stored_bytes = (mean_row_bytes + CHECKSUM_BYTES + ROW_HEADER_BYTES).next_multiple_of(2);
        let rows_per_page = ((self.page_bytes - PAGE_HEADER_BYTES) / stored_bytes).max(2);
        let pages = changes.chunks(rows_per_page);
        pages.clone().flat_map(|page| &page[1..]).chain(pages.map(|page| &page[0])).copied()
    }
}

impl From<heed::Error> for DatabaseError {
    fn from(error: heed::Error) -> Self {
        use MdbError::{Corrupted, Incompatible, Invalid, PageNotFound, VersionMismatch};
        match error {
            heed::Error::Io(error) => Self::Io(error),
            heed::Error::Mdb(
                Corrupted | Incompatible | Invalid | PageNotFound | VersionMismatch,
            ) => Self::Corrupt(error.to_string()),
            _ => Self::Io(io::Error::other(error.to_string())),
        }
    }
}

/// Decodes all `rows` of the table [`STATE_NAME`], so that a corrupt key cannot hide the damaged ranges.
fn decode_state(rows: &[Row]) -> Result<(Option<DatabaseState>, Vec<DamagedRange>), DatabaseError> {
    let (mut state, mut ranges) = (None, Vec::new());
    let build_error = || DatabaseError::Corrupt("the state row is invalid".to_owned());
    for (key, stored) in rows {
        let (_, value) =
            rows::recover_row(key, stored).filter(|row| row.0 == *key).ok_or_else(build_error)?;
        if key == DAMAGE_KEY {
            ranges = borsh::from_slice(&value).map_err(|_| build_error())?;
        } else if key != RUNS_KEY {
            state = Some(borsh::from_slice(&value).map_err(|_| build_error())?);
        }
    }
    Ok((state, ranges))
}

fn get_table_name(table: Table) -> String {
    format!("{table:?}")
}

fn build_reopening_error() -> DatabaseError {
    io::Error::other("the database is being reopened after a failure of its file").into()
}

fn build_replacement_error() -> DatabaseError {
    io::Error::other(format!(
        "{FILE_NAME} was deleted or replaced while the node ran; put it back, or restart the node"
    ))
    .into()
}
