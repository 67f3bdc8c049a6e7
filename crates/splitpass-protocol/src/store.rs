//! The ordered key-value store that holds all of a node's state.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;

use crate::encoding::{DecodeError, decode, encode};
use crate::message::Refusal;

const DELETION_PAGE_SIZE: usize = 1024;
/// Begins the header of a value in [`Table::Attempts`]. No encoding has this format version.
const ATTEMPTS_HEADER_TAG: u8 = 0xa7;
/// The expiry in a header that stands for every later one.
const MAX_EXPIRY_MS: u64 = (1 << 48) - 1;

/// A key space. Keys are 1 to 255 bytes long.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Table {
    /// By account: the part of the committed record that a login reads.
    Logins,
    /// By account: the rest of the committed record, with its certificates.
    Records,
    /// By account: the promise and the accepted value of the undecided instance.
    Instances,
    /// By partition and sequence number: the accounts that were committed.
    Feed,
    /// By account: unconfirmed attempts. See [`build_attempts_header`].
    Attempts,
    /// Confirmed attempts that a silent peer may ask about.
    Confirmations,
    /// By account: administrators' approvals of resets.
    Approvals,
    /// By partition: digests of account ranges.
    Digests,
    /// By name: clock, cursors, ownership, log positions and `cluster.json`.
    Metadata,
}

/// The number of batches written to a store since it was created.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LogPosition(pub u64);

/// One change to a key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mutation {
    /// The table.
    pub table: Table,
    /// The key.
    pub key: Vec<u8>,
    /// The new value, or `None` to delete the key.
    pub value: Option<Vec<u8>>,
}

/// Mutations that take effect atomically, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteBatch(pub Vec<Mutation>);

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// Keys among which a corrupt row was lost. The row's own key is unknown, since it may be corrupt too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DamagedRange {
    /// The table.
    pub table: Table,
    /// The lowest key in the range. It may be empty.
    pub first_key: Vec<u8>,
    /// The lowest key after the range, or `None` at the end of the table.
    pub end_key: Option<Vec<u8>>,
}

/// Whether a store holds everything that its node ever made durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreOrigin {
    /// The store is as the node left it, or as it was initialized for a new cluster.
    Intact,
    /// The store is new, restored from a copy or damaged. The node rebuilds before it answers.
    Suspect,
}

/// A store could not read or write. The node refuses the request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The disk is full or failing, or too many writes await it.
    #[error("storage is unavailable: {0}")]
    Unavailable(String),
    /// The answer depends on a [`DamagedRange`].
    #[error("a corrupt row of {0:?} awaits its replacement")]
    Damaged(Table),
    /// A stored value does not decode.
    #[error("stored value: {0}")]
    Decode(#[from] DecodeError),
}

/// Storage with one ordered log.
///
/// A batch is visible as soon as [`Store::write`] returns, and durable later. A crash keeps a prefix
/// of the batches that includes every durable one. A reply that depends on a batch, including one
/// that it only read, must therefore wait for [`Store::wait_until_durable`].
pub trait Store: Send + Sync + 'static {
    /// Returns the value of `key`. Fails if it has none and is in a [`DamagedRange`].
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Returns `true` if the row of `key` in [`Table::Logins`] needs a disk read, which it then begins.
    fn prefetch_login(&self, _key: &[u8]) -> bool {
        false
    }

    /// Returns a number that changes with each write of the row of `key` in [`Table::Logins`], and may
    /// change with others. A value that was read after this call is current for as long as it stays.
    fn get_login_revision(&self, _key: &[u8]) -> u64 {
        self.get_written_position().0
    }

    /// Returns the first `limit` rows with `first_key <= key <= last_key`, in key order. Fails if a
    /// [`DamagedRange`] may hide one of them.
    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, StoreError>;

    /// As [`Store::scan`] of [`Table::Attempts`], but may leave out the rows whose headers expire before
    /// `_min_expiry`.
    fn scan_attempts(
        &self,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
        _min_expiry: Duration,
    ) -> Result<Vec<Row>, StoreError> {
        self.scan(Table::Attempts, first_key, last_key, limit)
    }

    /// Returns all rows with `first_key <= key <= last_key` that were not lost to corruption.
    fn scan_remaining(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<Vec<Row>, StoreError>;

    /// Returns the ranges that have lost a row. They survive a restart, but a store that opens with
    /// one in [`Table::Metadata`] clears it and is suspect.
    fn list_damaged_ranges(&self) -> Vec<DamagedRange>;

    /// Durably declares `range` complete. Its replacements must be durable already.
    fn clear_damaged_range(&self, range: &DamagedRange) -> Result<(), StoreError>;

    /// Tells the store that the node lacks no partition, so that it may delete the corrupt files that
    /// it has kept.
    fn confirm_complete(&self) {}

    /// Lets the store delete the rows of [`Table::Attempts`] whose headers expire by `aging_time`. A new
    /// row expires after about `lifetime`.
    fn expire_attempts(&self, _aging_time: Duration, _lifetime: Duration) {}

    /// Returns whether [`Store::expire_attempts`] will delete the row of `key`, which then needs no write.
    fn is_expired_in_bulk(&self, _key: &[u8]) -> bool {
        false
    }

    /// Tells the store whether logins are waiting for the processor, so that its scrub must slow down.
    fn set_backlogged(&self, _is_backlogged: bool) {}

    /// Applies `batch` without blocking and returns its position. An error changes nothing.
    fn write(&self, batch: WriteBatch) -> Result<LogPosition, StoreError>;

    /// Fails if the store is in a state in which [`Store::write`] refuses every batch.
    fn check_writable(&self) -> Result<(), StoreError>;

    /// Returns the position of the last batch written.
    fn get_written_position(&self) -> LogPosition;

    /// Completes when every batch up to `position` survives a power loss. After an error those
    /// batches stay visible and may still become durable.
    fn wait_until_durable(
        &self,
        position: LogPosition,
    ) -> BoxFuture<'static, Result<(), StoreError>>;

    /// Completes when the store has room for bulk writes. Rebuilds and imports wait for it before
    /// each batch, so that they never make [`Store::write`] fail for a login.
    fn wait_for_capacity(&self) -> BoxFuture<'static, ()>;
}

/// Returns the first bytes of a value in [`Table::Attempts`] that is obsolete from `expiry` on, and that
/// expiry in milliseconds. Values from before format version 7 have no header.
pub fn build_attempts_header(expiry: Duration) -> ([u8; 7], u64) {
    let expiry_ms = expiry.as_nanos().div_ceil(1_000_000).min(MAX_EXPIRY_MS.into()) as u64;
    let [_, mut header @ ..] = expiry_ms.to_be_bytes();
    header[0] = ATTEMPTS_HEADER_TAG;
    (header, expiry_ms)
}

/// Reverses [`build_attempts_header`], and also returns the rest of `value`.
pub fn split_attempts_header(value: &[u8]) -> Option<(u64, &[u8])> {
    let (expiry, rest) = value.strip_prefix(&[ATTEMPTS_HEADER_TAG])?.split_first_chunk::<6>()?;
    Some((expiry.iter().fold(0, |number, byte| number << 8 | u64::from(*byte)), rest))
}

impl Table {
    /// Every table.
    pub const ALL: [Self; 9] = [
        Self::Logins,
        Self::Records,
        Self::Instances,
        Self::Feed,
        Self::Attempts,
        Self::Confirmations,
        Self::Approvals,
        Self::Digests,
        Self::Metadata,
    ];

    /// Returns whether the table's replaced and deleted rows must be erased from the files.
    pub fn holds_credentials(self) -> bool {
        matches!(self, Self::Logins | Self::Records | Self::Instances | Self::Approvals)
    }
}

impl DamagedRange {
    /// Returns whether the range has a key of `table` with `first_key <= key <= last_key`.
    pub fn overlaps(&self, table: Table, first_key: &[u8], last_key: &[u8]) -> bool {
        self.table == table
            && *self.first_key <= *last_key
            && self.end_key.as_deref().is_none_or(|end_key| first_key < end_key)
    }
}

impl WriteBatch {
    /// Sets `key` to the encoding of `value`.
    pub fn put(&mut self, table: Table, key: &[u8], value: &impl BorshSerialize) -> &mut Self {
        self.0.push(Mutation { table, key: key.to_vec(), value: Some(encode(value)) });
        self
    }

    /// Deletes `key`.
    pub fn delete(&mut self, table: Table, key: &[u8]) -> &mut Self {
        self.0.push(Mutation { table, key: key.to_vec(), value: None });
        self
    }
}

impl dyn Store {
    /// Returns the decoded value of `key`.
    pub fn read<T: BorshDeserialize>(
        &self,
        table: Table,
        key: &[u8],
    ) -> Result<Option<T>, StoreError> {
        Ok(self.get(table, key)?.map(|bytes| decode(&bytes)).transpose()?)
    }

    /// Deletes the rows with `first_key <= key <= last_key`, in several batches.
    pub fn delete_range(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
    ) -> Result<(), StoreError> {
        let mut first_key = first_key.to_vec();
        while let rows = self.scan(table, &first_key, last_key, DELETION_PAGE_SIZE)?
            && let Some((last_deleted_key, _)) = rows.last()
        {
            let mut batch = WriteBatch::default();
            for (key, _) in &rows {
                batch.delete(table, key);
            }
            self.write(batch)?;
            first_key.clone_from(last_deleted_key);
        }
        Ok(())
    }

    /// Completes when everything written so far is durable.
    pub fn flush(&self) -> BoxFuture<'static, Result<(), StoreError>> {
        self.wait_until_durable(self.get_written_position())
    }
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Decode(DecodeError::UnknownVersion { found: version, .. }) => {
                Self::UnknownFormatVersion(version)
            }
            _ => Self::NotReady(error.to_string()),
        }
    }
}
