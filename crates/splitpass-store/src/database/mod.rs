//! The LMDB environment that holds checkpointed rows, each with a checksum.

mod isolation;
mod pages;
mod prefetch;
mod rows;
pub(crate) mod scrub;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use borsh::{BorshDeserialize, BorshSerialize};
use heed::{CommitOrAbort, EnvFlags, EnvOpenOptions, MdbError, RoTxn, WithoutTls};
use parking_lot::{Mutex, RwLock};
use splitpass_protocol::store::{DamagedRange, Table};

use self::pages::{PageFile, Tree};
use self::prefetch::HitCounter;
use self::rows::{CHECKSUM_BYTES, Rows, TableView, put_row, verify_value};
use crate::directory::{create_directory, open_file, sync_directory};
use crate::memtable::Change;

const FILE_NAME: &str = "data.mdb";
/// Address space only: the file grows with its contents.
const MAP_BYTES: usize = 1 << 40;
const MAX_READER_COUNT: u32 = 1024;
const STATE_NAME: &str = "state";
/// The key of the damaged ranges in the table [`STATE_NAME`].
const DAMAGE_KEY: &[u8] = b"damage";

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

#[derive(Debug, thiserror::Error)]
pub(crate) enum DatabaseError {
    #[error("the database is corrupt: {0}")]
    Corrupt(String),
    /// A search for the key ends next to a corrupt row. See [`Database::run_isolating`].
    #[error("a row of {0:?} does not match its checksum")]
    CorruptRow(Table, Vec<u8>),
    #[error("{}", splitpass_protocol::store::StoreError::Damaged(*.0))]
    Damaged(Table),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub(crate) struct Database {
    path: PathBuf,
    file: File,
    page_bytes: usize,
    /// `None` from a fatal error until [`Database::reopen_if_failed`] succeeds.
    environment: RwLock<Option<Arc<Environment>>>,
    /// Held for each write transaction and each step of a scrub.
    writer_lock: Mutex<()>,
    login_tree: RwLock<Option<Tree>>,
    login_hits: HitCounter,
    damaged_ranges: RwLock<Vec<DamagedRange>>,
    /// Changes before a damaged range is cleared.
    pub(crate) clear_count: AtomicU64,
    pub(crate) corrupt_row_count: AtomicU64,
}

/// A read transaction.
pub(crate) struct Snapshot {
    transaction: RoTxn<'static, WithoutTls>,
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
    fn open(path: &Path) -> Result<Self, DatabaseError> {
        Database::check_file(path)?;
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        options.map_size(MAP_BYTES).max_readers(MAX_READER_COUNT);
        options.max_dbs(Table::ALL.len() as u32 + 1);
        #[allow(unsafe_code)]
        // SAFETY: the directory lock keeps other processes from changing the mapped file, and
        // `NO_READ_AHEAD` is only advice to the kernel.
        let handle = unsafe { options.flags(EnvFlags::NO_READ_AHEAD).open(path) }?;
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

    /// Reads the whole state table, so that a corrupt key cannot hide the damaged ranges.
    fn read_state(&self) -> Result<(Option<DatabaseState>, Vec<DamagedRange>), DatabaseError> {
        let (mut state, mut ranges) = (None, Vec::new());
        let transaction = self.handle.read_txn()?;
        for row in self.state_table.iter(&transaction)? {
            let (key, stored) = row?;
            let build_error = || DatabaseError::Corrupt("the state row is invalid".to_owned());
            let (key, value) = match verify_value(key, stored) {
                Some(value) => (key.to_vec(), value.to_vec()),
                None => rows::correct_row(key, stored)
                    .filter(|row| row.0 == key)
                    .ok_or_else(build_error)?,
            };
            if key == DAMAGE_KEY {
                ranges = borsh::from_slice(&value).map_err(|_| build_error())?;
            } else {
                state = Some(borsh::from_slice(&value).map_err(|_| build_error())?);
            }
        }
        Ok((state, ranges))
    }
}

impl Snapshot {
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<&[u8]>, DatabaseError> {
        self.environment.view_table(&self.transaction, table).get(key)
    }

    /// Iterates over the rows from `first_key`, which may be empty, to the end of `table`.
    pub(crate) fn iter_from<'a>(
        &'a self,
        table: Table,
        first_key: &[u8],
    ) -> Result<impl Iterator<Item = Result<Change<'a>, DatabaseError>> + use<'a>, DatabaseError>
    {
        self.environment.view_table(&self.transaction, table).iter_from(first_key)
    }
}

impl Database {
    /// Opens or creates the database in the directory `path`, which the caller has locked.
    pub(crate) fn open(path: &Path) -> Result<(Self, DatabaseState), DatabaseError> {
        create_directory(path)?;
        let environment = Environment::open(path)?;
        let (stored_state, damaged_ranges) = environment.read_state()?;
        let database = Self {
            path: environment.handle.path().to_owned(),
            file: open_file(&path.join(FILE_NAME))?,
            page_bytes: environment.handle.unnamed_database_stat().page_size as usize,
            environment: RwLock::new(Some(Arc::new(environment))),
            writer_lock: Mutex::new(()),
            login_tree: RwLock::new(None),
            login_hits: HitCounter::default(),
            damaged_ranges: RwLock::new(damaged_ranges),
            clear_count: AtomicU64::new(0),
            corrupt_row_count: AtomicU64::new(0),
        };
        let new_state = DatabaseState {
            store_id: rand::random(),
            checkpoint_position: 0,
            required_position: 0,
        };
        if stored_state.is_none() {
            database.commit_state_row(STATE_NAME.as_bytes(), &new_state)?;
        }
        database.update_login_tree();
        sync_directory(path)?;
        Ok((database, stored_state.unwrap_or(new_state)))
    }

    /// Fails if the directory `path` has a database file that is unsafe to map.
    pub(crate) fn check_file(path: &Path) -> Result<(), DatabaseError> {
        match File::open(path.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => PageFile::read(&file?)?.check_length(),
        }
    }

    /// Returns whether LMDB refuses all transactions, as it does after a failed write of a meta page.
    pub(crate) fn has_failed(&self) -> bool {
        let environment = self.environment.read();
        environment.as_ref().is_none_or(|environment| {
            matches!(environment.handle.read_txn(), Err(heed::Error::Mdb(MdbError::Panic)))
        })
    }

    /// Replaces a failed environment. That fails until its last snapshot has ended. The transaction
    /// that failed may or may not be in the file, as after a crash.
    pub(crate) fn reopen_if_failed(&self) -> Result<(), DatabaseError> {
        if self.has_failed() {
            let _writer = self.writer_lock.lock();
            *self.environment.write() = None;
            let environment = Environment::open(&self.path)?;
            *self.environment.write() = Some(Arc::new(environment));
            tracing::warn!("reopened the database after a failed write of its meta page");
        }
        Ok(())
    }

    pub(crate) fn get_file_path(&self) -> PathBuf {
        self.path.join(FILE_NAME)
    }

    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.len())
    }

    pub(crate) fn open_snapshot(&self) -> Result<Snapshot, DatabaseError> {
        let environment = self.get_environment()?;
        Ok(Snapshot { transaction: environment.handle.clone().static_read_txn()?, environment })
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
            let environment = self.get_environment()?;
            let rows = environment.tables[table as usize];
            let mut transaction = environment.handle.write_txn()?;
            let mut row_count = 0;
            for (key, value) in self.order_for_packing(changes) {
                // A corrupt key could make LMDB duplicate the row, or miss its deletion.
                environment.view_table(&transaction, table).get(key)?;
                row_count += u64::from(match value {
                    Some(value) => put_row(rows, &mut transaction, key, value).map(|()| true)?,
                    None => rows.delete(&mut transaction, key)?,
                });
            }
            let state = borsh::to_vec(state)?;
            put_row(environment.state_table, &mut transaction, STATE_NAME.as_bytes(), &state)?;
            #[cfg(test)]
            crate::tests::faults::intercept_commit(&self.path)?;
            transaction.commit()?;
            if table == Table::Logins {
                self.update_login_tree();
            }
            Ok(row_count)
        })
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
        let mut transaction = environment.handle.write_txn()?;
        put_row(environment.state_table, &mut transaction, key, &borsh::to_vec(value)?)?;
        Ok(transaction.commit()?)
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

fn get_table_name(table: Table) -> String {
    format!("{table:?}")
}

fn build_reopening_error() -> DatabaseError {
    io::Error::other("the database is being reopened after a failed write").into()
}
