//! Takes corrupt rows out of their tables. One flipped bit is corrected; any other row becomes a
//! [`DamagedRange`] from its valid predecessor to its valid successor, since its key may be wrong too.

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::SeqCst;

use heed::RwTxn;
use splitpass_protocol::store::{DamagedRange, Row, Table};

use super::rows::{KeyRange, Rows, build_next_key, build_range_from, put_row, verify_value};
use super::{DAMAGE_KEY, Database, DatabaseError, get_table_name};

/// The corrupt rows on one side of a key, up to the next valid one.
#[derive(Default)]
struct Side {
    nearest_corrupt_row: Option<Row>,
    valid_key: Option<Vec<u8>>,
}

impl Database {
    /// Runs `operation` again after isolating each corrupt row that it reports.
    pub(crate) fn run_isolating<T>(
        &self,
        mut operation: impl FnMut() -> Result<T, DatabaseError>,
    ) -> Result<T, DatabaseError> {
        loop {
            let corrupt_row_count = self.corrupt_row_count.load(SeqCst);
            let result = operation();
            let Err(DatabaseError::CorruptRow(table, key)) = result else { return result };
            self.isolate_rows(table, key)?;
            if self.corrupt_row_count.load(SeqCst) == corrupt_row_count {
                return Err(DatabaseError::Corrupt(format!("the index of {table:?} is invalid")));
            }
        }
    }

    pub(crate) fn list_damaged_ranges(&self) -> Vec<DamagedRange> {
        self.damaged_ranges.read().clone()
    }

    /// Fails if a key from `first_key` to `last_key` may have lost its row.
    pub(crate) fn check_undamaged(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<(), DatabaseError> {
        let ranges = self.damaged_ranges.read();
        let is_damaged = ranges.iter().any(|range| range.overlaps(table, first_key, last_key));
        if is_damaged { Err(DatabaseError::Damaged(table)) } else { Ok(()) }
    }

    /// Durably removes the damaged ranges that `is_cleared` selects.
    pub(crate) fn clear_damaged_ranges(
        &self,
        is_cleared: impl Fn(&DamagedRange) -> bool,
    ) -> Result<(), DatabaseError> {
        let _writer = self.writer_lock.lock();
        let mut ranges = self.list_damaged_ranges();
        if ranges.extract_if(.., |range| is_cleared(range)).count() > 0 {
            self.commit_state_row(DAMAGE_KEY, &ranges)?;
            self.clear_count.fetch_add(1, SeqCst);
            *self.damaged_ranges.write() = ranges;
        }
        Ok(())
    }

    /// Durably adds `ranges` to a database that nobody reads yet.
    pub(crate) fn copy_damaged_ranges(&self, ranges: &[DamagedRange]) -> Result<(), DatabaseError> {
        self.commit_state_row(DAMAGE_KEY, &ranges)
    }

    /// Isolates the corrupt rows next to which a search for `key` ends.
    fn isolate_rows(&self, table: Table, key: Vec<u8>) -> Result<(), DatabaseError> {
        let _writer = self.writer_lock.lock();
        let environment = self.get_environment()?;
        let rows = environment.tables[table as usize];
        let mut transaction = self.begin_transaction(&environment)?;
        let mut ranges = self.list_damaged_ranges();
        let (mut corrected_count, mut lost_count) = (0, 0);
        // A corrected row is inserted once no other corrupt row misleads the search for its key.
        let mut pending = vec![(key, None::<Vec<u8>>)];
        while let Some((key, value)) = pending.last() {
            let Some((corrected_row, range)) =
                self.remove_corrupt_row(&mut transaction, rows, table, key)?
            else {
                value.iter().try_for_each(|value| put_row(rows, &mut transaction, key, value))?;
                pending.pop();
                continue;
            };
            if let Some((key, value)) = corrected_row {
                corrected_count += 1;
                pending.push((key, Some(value)));
            } else {
                lost_count += 1;
                ranges.extend((!ranges.contains(&range)).then_some(range));
            }
        }
        if corrected_count + lost_count > 0 {
            put_row(
                environment.state_table,
                &mut transaction,
                DAMAGE_KEY,
                &borsh::to_vec(&ranges)?,
            )?;
            // Before the commit, so that no reader finds the row absent and its range undamaged.
            *self.damaged_ranges.write() = ranges;
            self.commit_transaction(transaction)?;
            self.corrupt_row_count.fetch_add(corrected_count + lost_count, SeqCst);
            self.update_trees()?;
            tracing::error!(
                ?table,
                corrected_count,
                lost_count,
                "rows do not match their checksums; the node repairs them while it serves"
            );
        }
        Ok(())
    }

    /// Returns the correction of the removed row, if it has one, and the range of its key.
    fn remove_corrupt_row(
        &self,
        transaction: &mut RwTxn,
        rows: Rows,
        table: Table,
        key: &[u8],
    ) -> Result<Option<(Option<Row>, DamagedRange)>, DatabaseError> {
        let (below, above): (KeyRange, _) = ((Unbounded, Excluded(key)), build_range_from(key));
        let lower = match key.is_empty() {
            true => Side::default(),
            false => Side::read(rows.rev_range(transaction, &below)?)?,
        };
        let upper = Side::read(rows.range(transaction, &above)?)?;
        let is_lower = lower.nearest_corrupt_row.is_some();
        let Some(row) = lower.nearest_corrupt_row.or(upper.nearest_corrupt_row) else {
            return Ok(None);
        };
        // LMDB would spread the damage if it deleted a row whose stored length is wrong.
        let first_key = lower.valid_key.as_deref().unwrap_or_default();
        let (pages, mut corrected_row) = (self.read_pages()?, None);
        let _ = pages.visit_table(&get_table_name(table), first_key, |leaf| {
            for node in leaf.iter().filter(|node| node.key == row.0) {
                if pages.read_value(node)? == row.1 {
                    corrected_row = pages.recover_node(node)?;
                }
            }
            let is_last = leaf.iter().any(|node| Some(node.key) == upper.valid_key.as_deref());
            Ok(if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        #[allow(unsafe_code)]
        // SAFETY: `row` is a copy, so nothing refers to the deleted bytes.
        let is_deleted = unsafe {
            if is_lower {
                let mut cursor = rows.rev_range_mut(transaction, &below)?;
                cursor.next().transpose()?.is_some() && cursor.del_current()?
            } else {
                let mut cursor = rows.range_mut(transaction, &above)?;
                cursor.next().transpose()?.is_some() && cursor.del_current()?
            }
        };
        let first_key = lower.valid_key.as_deref().map(build_next_key).unwrap_or_default();
        let range = DamagedRange { table, first_key, end_key: upper.valid_key };
        Ok(is_deleted.then_some((corrected_row, range)))
    }
}

impl Side {
    fn read<'a>(
        rows: impl Iterator<Item = heed::Result<(&'a [u8], &'a [u8])>>,
    ) -> heed::Result<Self> {
        let mut side = Self::default();
        for row in rows {
            let (key, stored) = row?;
            if verify_value(key, stored).is_some() {
                side.valid_key = Some(key.to_vec());
                break;
            }
            side.nearest_corrupt_row.get_or_insert_with(|| (key.to_vec(), stored.to_vec()));
        }
        Ok(side)
    }
}
