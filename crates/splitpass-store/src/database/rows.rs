//! Rows with checksums, and lookups that a corrupt key cannot mislead.

use std::io::Write;
use std::ops::Bound::{self, Included, Unbounded};

use heed::RoTxn;
use heed::types::Bytes;
use splitpass_protocol::store::Table;

use super::DatabaseError;
use crate::memtable::Change;

pub(super) const CHECKSUM_BYTES: usize = 4;

/// Up to this length CRC-32 has a Hamming distance of 4, so it tells one flipped bit from two.
const MAX_CORRECTED_BYTES: usize = 11_450;

pub(super) type Rows = heed::Database<'static, Bytes, Bytes>;
pub(super) type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// One table within a transaction.
#[derive(Clone, Copy)]
pub(super) struct TableView<'a> {
    pub(super) transaction: &'a RoTxn<'a>,
    pub(super) rows: Rows,
    pub(super) table: Table,
}

impl<'a> TableView<'a> {
    /// Returns the value of `key`. Two adjacent valid rows around `key` prove that it has none.
    pub(super) fn get(self, key: &[u8]) -> Result<Option<&'a [u8]>, DatabaseError> {
        if let Some((found_key, stored)) =
            self.rows.get_greater_than_or_equal_to(self.transaction, key)?
        {
            let value = verify_value(found_key, stored).filter(|_| found_key >= key);
            let value = value.ok_or_else(|| self.build_error(key))?;
            if found_key == key {
                return Ok(Some(value));
            }
        }
        self.verify_predecessor(key).map(|()| None)
    }

    /// Iterates over the rows from `first_key`, which may be empty.
    pub(super) fn iter_from(
        self,
        first_key: &[u8],
    ) -> Result<impl Iterator<Item = Result<Change<'a>, DatabaseError>> + use<'a>, DatabaseError>
    {
        if !first_key.is_empty() {
            self.verify_predecessor(first_key)?;
        }
        let rows = self.rows.range(self.transaction, &build_range_from(first_key))?;
        let (first_key, mut previous_key) = (first_key.to_vec(), None);
        Ok(rows.map(move |row| {
            let (key, stored) = row?;
            let is_ordered = *key >= *first_key && Some(key) > previous_key;
            let value = verify_value(key, stored).filter(|_| is_ordered).ok_or_else(|| {
                self.build_error(&previous_key.map_or_else(|| first_key.clone(), build_next_key))
            })?;
            previous_key = Some(key);
            Ok((key, Some(value)))
        }))
    }

    fn verify_predecessor(self, key: &[u8]) -> Result<(), DatabaseError> {
        match self.rows.get_lower_than(self.transaction, key)? {
            Some((found_key, stored))
                if found_key >= key || verify_value(found_key, stored).is_none() =>
            {
                Err(self.build_error(key))
            }
            _ => Ok(()),
        }
    }

    fn build_error(self, key: &[u8]) -> DatabaseError {
        DatabaseError::CorruptRow(self.table, key.to_vec())
    }
}

/// Returns the lowest key above `key`.
pub(super) fn build_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

pub(super) fn build_range_from(first_key: &[u8]) -> KeyRange<'_> {
    (if first_key.is_empty() { Unbounded } else { Included(first_key) }, Unbounded)
}

pub(super) fn put_row(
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

/// Returns what [`put_row`] stores for `key` and `value`.
pub(super) fn encode_value(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &compute_checksum(key, value)].concat()
}

/// Returns the value in `stored`, unless the row is corrupt.
pub(super) fn verify_value<'a>(key: &[u8], stored: &'a [u8]) -> Option<&'a [u8]> {
    let (value, checksum) = stored.split_last_chunk()?;
    (*checksum == compute_checksum(key, value)).then_some(value)
}

/// Returns the key and value of this row if it is valid, and otherwise as [`correct_row`].
pub(super) fn recover_row(key: &[u8], stored: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let row = verify_value(key, stored).map(|value| (key.to_vec(), value.to_vec()));
    row.or_else(|| correct_row(key, stored))
}

/// Returns the key and value of the valid row that differs from this one in one bit.
fn correct_row(key: &[u8], stored: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let mut bytes =
        (key.len() + stored.len() <= MAX_CORRECTED_BYTES).then(|| [key, stored].concat())?;
    (0..8 * bytes.len()).find_map(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let (key, stored) = bytes.split_at(key.len());
        let row = verify_value(key, stored).map(|value| (key.to_vec(), value.to_vec()));
        bytes[bit / 8] ^= 1 << (bit % 8);
        row
    })
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}
