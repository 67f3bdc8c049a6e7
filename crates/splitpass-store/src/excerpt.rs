//! The rows that decide whether a node can start, read without a lock and without a change.

use std::path::Path;

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use splitpass_protocol::store::{
    DamagedRange, LogPosition, Mutation, Row, Store, StoreError, Table, WriteBatch,
};

use crate::database::DatabaseFile;
use crate::directory::{DATABASE_DIRECTORY, LOG_DIRECTORY, read_format_version};
use crate::error::{DatabaseError, DiskError, WithPath};
use crate::log::replay::ReplayedLog;
use crate::memtable::Memtable;

/// How many rows of [`Table::Logins`] are read from the database.
const LOGIN_ROW_COUNT: usize = 256;

/// A read-only [`Store`] with [`Table::Metadata`] and the first rows of [`Table::Logins`], as
/// [`crate::DiskStore::open`] would find them.
#[derive(Default)]
pub struct StoreExcerpt {
    rows: Memtable,
    position: LogPosition,
}

impl StoreExcerpt {
    /// Reads the data directory `path`, which may be missing or in use.
    ///
    /// Fails with [`DiskError::Damaged`] if the database is truncated, or a page that it reads is
    /// corrupt.
    pub fn read(path: &Path) -> Result<Self, DiskError> {
        read_format_version(path)?;
        Self::read_rows(path).with_path(path)
    }

    fn read_rows(path: &Path) -> Result<Self, DatabaseError> {
        let mut rows = Memtable::default();
        let Some(file) = DatabaseFile::open(&path.join(DATABASE_DIRECTORY))? else {
            return Ok(Self::default());
        };
        file.check_mappable()?;
        let Some(state) = file.read_state()? else { return Ok(Self::default()) };
        for (table, limit) in [(Table::Metadata, usize::MAX), (Table::Logins, LOGIN_ROW_COUNT)] {
            for (key, value) in file.read_first_rows(table, limit)? {
                rows.apply_mutation(Mutation { table, key, value: Some(value) }, false);
            }
        }
        let log = ReplayedLog::read(&path.join(LOG_DIRECTORY), &state, |batch| {
            for mutation in batch.0.into_iter().filter(|it| check_table(it.table).is_ok()) {
                rows.apply_mutation(mutation, false);
            }
        })?;
        Ok(Self { rows, position: LogPosition(log.replay.get_position()) })
    }
}

impl Store for StoreExcerpt {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.scan(table, key, key, 1)?.pop().map(|(_, value)| value))
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        check_table(table)?;
        let rows =
            self.rows.iter_table(table).filter(|(key, _)| (first_key..=last_key).contains(key));
        Ok(rows
            .filter_map(|(key, value)| Some((key.to_vec(), value?.to_vec())))
            .take(limit)
            .collect())
    }

    fn scan_remaining(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<Vec<Row>, StoreError> {
        self.scan(table, first_key, last_key, usize::MAX)
    }

    fn list_damaged_ranges(&self) -> Vec<DamagedRange> {
        Vec::new()
    }

    fn clear_damaged_range(&self, _: &DamagedRange) -> Result<(), StoreError> {
        Err(build_read_only_error())
    }

    fn write(&self, _: WriteBatch) -> Result<LogPosition, StoreError> {
        Err(build_read_only_error())
    }

    fn check_writable(&self) -> Result<(), StoreError> {
        Err(build_read_only_error())
    }

    fn get_written_position(&self) -> LogPosition {
        self.position
    }

    fn wait_until_durable(&self, _: LogPosition) -> BoxFuture<'static, Result<(), StoreError>> {
        future::err(build_read_only_error()).boxed()
    }

    fn wait_for_capacity(&self) -> BoxFuture<'static, ()> {
        future::ready(()).boxed()
    }
}

fn check_table(table: Table) -> Result<(), StoreError> {
    match table {
        Table::Metadata | Table::Logins => Ok(()),
        _ => Err(StoreError::Unavailable(format!("an excerpt of a store lacks {table:?}"))),
    }
}

fn build_read_only_error() -> StoreError {
    StoreError::Unavailable("an excerpt of a store is read-only".to_owned())
}
