//! The ordered key-value store that holds all of a node's state.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;

use crate::encoding::{DecodeError, decode, encode};
use crate::message::Refusal;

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
    /// By account: unconfirmed attempts.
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

/// A store could not read or write. The node refuses the request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The disk is full or failing, or too many writes await it.
    #[error("storage is unavailable: {0}")]
    Unavailable(String),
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
    /// Returns the value of `key`.
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Returns the first `limit` rows with `first_key <= key <= last_key`, in key order.
    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, StoreError>;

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

    /// Requests that the batches up to `position` become durable, and completes once the sync that
    /// covers them is about to begin, or cannot. It promises nothing: it lets the callers of one
    /// sync compute together while they would otherwise wait for the disk.
    fn wait_for_sync_start(&self, position: LogPosition) -> BoxFuture<'static, ()>;

    /// Completes when the store has room for bulk writes. Rebuilds and imports wait for it before
    /// each batch, so that they never make [`Store::write`] fail for a login.
    fn wait_for_capacity(&self) -> BoxFuture<'static, ()>;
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

    /// Completes when everything written so far is durable.
    pub fn flush(&self) -> BoxFuture<'static, Result<(), StoreError>> {
        self.wait_until_durable(self.get_written_position())
    }
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Decode(DecodeError::UnknownVersion(version)) => {
                Self::UnknownFormatVersion(version)
            }
            _ => Self::NotReady(error.to_string()),
        }
    }
}
