//! Copies the valid rows of a corrupt database to a new one, with a [`DamagedRange`] for each gap.

use std::path::Path;

use splitpass_protocol::store::{DamagedRange, Row, Table};

use super::pages::PageFile;
use super::rows::build_next_key;
use super::walk::{Item, Walk};
use super::{Database, DatabaseError, DatabaseFile, DatabaseState, get_table_name};
use crate::checkpoint::URGENT_TRANSACTION_BYTES;
use crate::directory::check_free_space;

/// Collects the rows and gaps of one table.
struct TableCopy<'a> {
    database: &'a Database,
    state: &'a DatabaseState,
    table: Table,
    rows: Vec<Row>,
    row_bytes: usize,
    /// The lowest key after the last row.
    next_key: Vec<u8>,
    has_open_gap: bool,
    ranges: Vec<DamagedRange>,
}

impl DatabaseFile {
    /// Creates a database in the directory `path` that continues this one's log, and opens as suspect.
    pub(crate) fn salvage(&self, path: &Path) -> Result<(), DatabaseError> {
        let (Some(state), mut ranges) = self.read_state_table()? else {
            return Err(DatabaseError::Corrupt("the state row is missing".to_owned()));
        };
        let (database, _) = Database::open(path)?;
        let pages = PageFile::read(&self.0)?;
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
                has_open_gap: false,
                ranges: Vec::new(),
            };
            walk.visit_table(&get_table_name(table), &mut |item| copy.add_item(item))?;
            copy.close_gap(None);
            copy.commit_rows()?;
            ranges.extend(copy.ranges);
        }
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
                self.next_key = build_next_key(&key);
                self.row_bytes += key.len() + value.len();
                self.rows.push((key, value));
            }
            Item::Row(..) | Item::LostRow | Item::LostPage(_) => self.has_open_gap = true,
            Item::WrongRowCount(_) => (self.next_key, self.has_open_gap) = (Vec::new(), true),
        }
        if self.row_bytes >= URGENT_TRANSACTION_BYTES { self.commit_rows() } else { Ok(()) }
    }

    fn close_gap(&mut self, end_key: Option<&[u8]>) {
        if std::mem::take(&mut self.has_open_gap) {
            let (first_key, end_key) = (self.next_key.clone(), end_key.map(<[u8]>::to_vec));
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
