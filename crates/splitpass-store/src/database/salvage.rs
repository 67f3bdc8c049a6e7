//! Copies the valid rows of a corrupt database to a new one, with a [`DamagedRange`] for each gap.

use std::path::Path;

use splitpass_protocol::store::{DamagedRange, Row, Table};

use super::digests::DigestFile;
use super::file::read_state_table;
use super::pages::ignore_corruption;
use super::rows::build_next_key;
use super::walk::{Item, Walk};
use super::{Database, DatabaseError, DatabaseFile, DatabaseState};
use crate::directory::check_free_space;
use crate::limits::URGENT_TRANSACTION_BYTES;

/// Collects the rows and gaps of one table.
struct TableCopy<'a> {
    database: &'a Database,
    state: &'a DatabaseState,
    table: Table,
    rows: Vec<Row>,
    row_bytes: usize,
    /// The lowest key after the last row.
    next_key: Vec<u8>,
    /// The first key of the range in which rows are missing, until a row ends it.
    gap_start: Option<Vec<u8>>,
    ranges: Vec<DamagedRange>,
}

impl DatabaseFile {
    /// Returns the state and the damaged ranges. If the state table is lost, the digest file has the
    /// state, and any row may be missing.
    pub(crate) fn recover_state(
        &self,
    ) -> Result<(DatabaseState, Vec<DamagedRange>), DatabaseError> {
        let pages = self.read_pages()?;
        if let Some((Some(state), ranges)) = ignore_corruption(read_state_table(&pages))? {
            return Ok((state, ranges));
        }
        let header = pages.digests.map(DigestFile::read_header).transpose()?.flatten();
        let build_error = || DatabaseError::Corrupt("the state row is missing".to_owned());
        let state = header.and_then(|header| header.state).ok_or_else(build_error)?;
        let build_range = |table| DamagedRange { table, first_key: Vec::new(), end_key: None };
        Ok((state, Table::ALL.map(build_range).to_vec()))
    }

    /// Creates a database in the directory `path` that continues this one's log, and opens as suspect.
    pub(crate) fn salvage(&self, path: &Path) -> Result<(), DatabaseError> {
        let (state, mut ranges) = self.recover_state()?;
        let (database, _) = Database::open(path)?;
        let pages = self.read_pages()?;
        let mut walk = Walk::new(&pages);
        if let Err(error) = walk.exclude_free_pages() {
            tracing::warn!(%error, "the list of free pages is lost");
        }
        for table in Table::ALL {
            let mut copy = TableCopy {
                database: &database,
                state: &state,
                table,
                rows: Vec::new(),
                row_bytes: 0,
                next_key: Vec::new(),
                gap_start: None,
                ranges: Vec::new(),
            };
            walk.visit_table(Some(table), &mut |item| copy.add_item(item))?;
            copy.close_gap(None);
            copy.commit_rows()?;
            ranges.extend(copy.ranges);
        }
        database.commit_run_ids(&ignore_corruption(self.read_run_ids())?.unwrap_or_default())?;
        ranges.sort();
        ranges.dedup();
        tracing::warn!(damaged_range_count = ranges.len(), "copied the valid rows");
        // Any range in this table makes the store suspect, and this one hides no row.
        let end_key = Some(Vec::new());
        ranges.push(DamagedRange { table: Table::Metadata, first_key: Vec::new(), end_key });
        database.copy_damaged_ranges(&ranges)
    }
}

impl TableCopy<'_> {
    fn add_item(&mut self, item: Item) -> Result<(), DatabaseError> {
        match item {
            Item::Row(key, value) if key >= self.next_key => {
                self.close_gap(Some(&key));
                self.add_row(key, value);
            }
            Item::DetachedRow(key, value) if key >= self.next_key => self.add_row(key, value),
            Item::Row(..) | Item::DetachedRow(..) | Item::LostRow | Item::LostPage(_) => {
                self.gap_start.get_or_insert_with(|| self.next_key.clone());
            }
            Item::WrongRowCount(_) => self.gap_start = Some(Vec::new()),
        }
        if self.row_bytes >= URGENT_TRANSACTION_BYTES { self.commit_rows() } else { Ok(()) }
    }

    fn add_row(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.next_key = build_next_key(&key);
        self.row_bytes += key.len() + value.len();
        self.rows.push((key, value));
    }

    fn close_gap(&mut self, end_key: Option<&[u8]>) {
        if let Some(first_key) = self.gap_start.take() {
            let end_key = end_key.map(<[u8]>::to_vec);
            self.ranges.push(DamagedRange { table: self.table, first_key, end_key });
        }
    }

    fn commit_rows(&mut self) -> Result<(), DatabaseError> {
        check_free_space(&self.database.path, 2 * std::mem::take(&mut self.row_bytes) as u64)?;
        let rows = std::mem::take(&mut self.rows);
        let changes: Vec<_> =
            rows.iter().map(|(key, value)| (&key[..], Some(&value[..]))).collect();
        self.database.commit_changes(self.table, &changes, self.state).map(drop)
    }
}
