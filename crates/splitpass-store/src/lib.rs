//! Durable storage of a Splitpass node: a write-ahead log in front of LMDB.
//!
//! [`DiskStore`] implements [`splitpass_protocol::store::Store`]. A write goes to an in-memory
//! overlay and to the log, which one thread makes durable in groups. Checkpoints move the overlay
//! to LMDB in the background. A guard file outside the data directory exposes restored copies.
//! `docs/internals/storage.md` describes the files and the handling of each fault.

mod backup;
mod checkpoint;
mod database;
mod directory;
mod engine;
mod error;
mod excerpt;
mod filter;
mod guard;
mod limits;
mod log;
mod log_writer;
mod memtable;
mod options;
mod recovery;
mod restore;
mod revisions;
mod run_id;
mod run_maintenance;
mod runs;
mod scrub;
mod statistics;
mod store;
#[cfg(test)]
mod tests;

pub use self::directory::{is_complete_backup, list_entries};
pub use self::error::DiskError;
pub use self::excerpt::StoreExcerpt;
pub use self::log::format as log_format;
pub use self::log::pacer::CommitSchedule;
pub use self::options::StoreOptions;
pub use self::statistics::StoreStatistics;
pub use self::store::DiskStore;

/// The version of the files in a data directory. Each one reads the earlier ones as they are: version 2
/// added damaged ranges, version 3 the status of an invalid share, version 4 the store's owner and its
/// archived runs, version 5 a record's lineage, version 6 the digest file and further rows, version 7
/// the runs and the header of attempts, and version 8 the account key.
pub const FORMAT_VERSION: u32 = 8;
