//! Durable storage of a Splitpass node.
#![allow(unused)]
mod error;
mod options;
mod statistics;

use std::path::Path;

use futures::future::BoxFuture;
use splitpass_protocol::node::*;

pub use self::error::DiskError;
pub use self::options::StoreOptions;
pub use self::statistics::StoreStatistics;

/// The version of the files in a data directory.
pub const FORMAT_VERSION: u32 = 1;

/// A [`Store`] in a directory. Dropping it flushes the log and stops its threads.
pub struct DiskStore {}

impl DiskStore {
    /// Creates the data directory of a node of a new cluster, filled by `fill`.
    pub fn initialize(
        options: &StoreOptions,
        fill: impl FnOnce(&dyn Store) -> Result<LogPosition, StoreError>,
    ) -> Result<(), DiskError> {
        todo!()
    }
    /// Opens or creates the store and replays its log. Blocks.
    pub fn open(options: &StoreOptions) -> Result<Self, DiskError> {
        todo!()
    }
    /// Returns what `open` found.
    pub fn get_origin(&self) -> StoreOrigin {
        todo!()
    }
    /// Flushes, then lets later opens report `Intact`. Call after `Node::start`. Blocks.
    pub fn acknowledge_origin(&self) -> Result<(), DiskError> {
        todo!()
    }
    /// Makes the next `open` report `Suspect`, which forces a rebuild. The store must be closed.
    pub fn mark_suspect(options: &StoreOptions) -> Result<(), DiskError> {
        todo!()
    }
    /// Writes a consistent copy to the new directory `destination`. Blocks.
    pub fn write_backup(&self, destination: &Path) -> Result<LogPosition, DiskError> {
        todo!()
    }
    /// Returns counters for metrics.
    pub fn get_statistics(&self) -> StoreStatistics {
        todo!()
    }
}

impl Store for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        todo!()
    }
    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        todo!()
    }
    fn write(&self, batch: WriteBatch) -> Result<LogPosition, StoreError> {
        todo!()
    }
    fn get_written_position(&self) -> LogPosition {
        todo!()
    }
    fn wait_until_durable(
        &self,
        position: LogPosition,
    ) -> BoxFuture<'static, Result<(), StoreError>> {
        todo!()
    }
    fn wait_for_capacity(&self) -> BoxFuture<'static, ()> {
        todo!()
    }
}
