//! The LMDB environment that holds checkpointed rows, each with a checksum.

use std::io::{self, Write};
use std::ops::Bound::{self, Included, Unbounded};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use heed::types::Bytes;
use heed::{CommitOrAbort, EnvFlags, EnvOpenOptions, MdbError, RoTxn, WithoutTls};
use splitpass_protocol::node::Table;

use crate::directory::{create_directory, sync_directory};
use crate::memtable::Change;

/// Address space only: the file grows with its contents.
const MAP_BYTES: usize = 1 << 40;
const MAX_READER_COUNT: u32 = 1024;
const STATE_NAME: &str = "state";
const CHECKSUM_BYTES: usize = 4;

/// LMDB's header of a page, and its header and pointer for each row.
const PAGE_HEADER_BYTES: usize = 16;
const ROW_HEADER_BYTES: usize = 10;

pub(crate) type Snapshot<'a> = RoTxn<'a, WithoutTls>;
type Rows = heed::Database<'static, Bytes, Bytes>;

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
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub(crate) struct Database {
    environment: heed::Env<WithoutTls>,
    tables: Vec<Rows>,
    state_table: Rows,
    page_bytes: usize,
}

impl Database {
    /// Opens or creates the database in the directory `path`, which the caller has locked.
    pub(crate) fn open(path: &Path) -> Result<(Self, DatabaseState), DatabaseError> {
        create_directory(path)?;
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        options.map_size(MAP_BYTES).max_readers(MAX_READER_COUNT);
        options.max_dbs(Table::ALL.len() as u32 + 1);
        #[allow(unsafe_code)]
        // SAFETY: the directory lock keeps other processes from changing the mapped file, and
        // `NO_READ_AHEAD` is only advice to the kernel.
        let environment = unsafe { options.flags(EnvFlags::NO_READ_AHEAD).open(path) }?;
        let statistics = environment.unnamed_database_stat();
        let page_bytes = statistics.page_size as usize;
        let create_table = |name: &str| -> heed::Result<Rows> {
            let outcome = environment.create_databases_and_commit(
                environment.write_txn()?,
                |opener, txn| {
                    opener.create_database(txn, Some(name)).map(CommitOrAbort::<_, ()>::Commit)
                },
            )?;
            Ok(outcome.unwrap_commit())
        };
        let tables = (Table::ALL.iter())
            .map(|table| create_table(&format!("{table:?}")))
            .collect::<Result<_, _>>()?;
        let state_table = create_table(STATE_NAME)?;
        let mut transaction = environment.write_txn()?;
        let key = STATE_NAME.as_bytes();
        let state = match state_table.get(&transaction, key)? {
            Some(stored) => borsh::from_slice(verify_value(key, stored)?)
                .map_err(|error| DatabaseError::Corrupt(error.to_string()))?,
            None => {
                let store_id = rand::random();
                let state =
                    DatabaseState { store_id, checkpoint_position: 0, required_position: 0 };
                put_row(state_table, &mut transaction, key, &borsh::to_vec(&state)?)?;
                state
            }
        };
        transaction.commit()?;
        sync_directory(path)?;
        Ok((Self { environment, tables, state_table, page_bytes }, state))
    }

    pub(crate) fn get_file_path(&self) -> PathBuf {
        self.environment.path().join("data.mdb")
    }

    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.environment.real_disk_size().unwrap_or(0)
    }

    pub(crate) fn open_snapshot(&self) -> Result<Snapshot<'_>, DatabaseError> {
        Ok(self.environment.read_txn()?)
    }

    pub(crate) fn get<'a>(
        &self,
        snapshot: &'a Snapshot,
        table: Table,
        key: &[u8],
    ) -> Result<Option<&'a [u8]>, DatabaseError> {
        let stored = self.tables[table as usize].get(snapshot, key)?;
        stored.map(|stored| verify_value(key, stored)).transpose()
    }

    /// Iterates over the rows from `first_key`, which may be empty, to the end of `table`.
    pub(crate) fn iter_from<'a>(
        &self,
        snapshot: &'a Snapshot,
        table: Table,
        first_key: &[u8],
    ) -> Result<impl Iterator<Item = Result<Change<'a>, DatabaseError>> + use<'a>, DatabaseError>
    {
        let start = if first_key.is_empty() { Unbounded } else { Included(first_key) };
        let range: (Bound<&[u8]>, Bound<&[u8]>) = (start, Unbounded);
        Ok(self.tables[table as usize].range(snapshot, &range)?.map(|row| {
            let (key, stored) = row?;
            Ok((key, Some(verify_value(key, stored)?)))
        }))
    }

    /// Applies `changes`, which are sorted by key, and sets the state in one durable transaction.
    /// Returns the number of rows written or deleted.
    pub(crate) fn commit_changes(
        &self,
        table: Table,
        changes: &[Change],
        state: &DatabaseState,
    ) -> Result<u64, DatabaseError> {
        let rows = self.tables[table as usize];
        let mut transaction = self.environment.write_txn()?;
        let mut row_count = 0;
        for (key, value) in self.order_for_packing(changes) {
            row_count += u64::from(match value {
                Some(value) => put_row(rows, &mut transaction, key, value).map(|()| true)?,
                None => rows.delete(&mut transaction, key)?,
            });
        }
        put_row(self.state_table, &mut transaction, STATE_NAME.as_bytes(), &borsh::to_vec(state)?)?;
        #[cfg(test)]
        crate::tests::faults::intercept_commit(self.environment.path())?;
        transaction.commit()?;
        Ok(row_count)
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

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

fn put_row(
    rows: Rows,
    transaction: &mut heed::RwTxn,
    key: &[u8],
    value: &[u8],
) -> heed::Result<()> {
    rows.put_reserved(transaction, key, value.len() + CHECKSUM_BYTES, |space| {
        space.write_all(value)?;
        space.write_all(&compute_checksum(key, value))
    })
}

fn verify_value<'a>(key: &[u8], stored: &'a [u8]) -> Result<&'a [u8], DatabaseError> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, value) => Ok(value),
        _ => Err(DatabaseError::Corrupt("a row does not match its checksum".to_owned())),
    }
}
