//! Counters and gauges for metrics.

/// A snapshot of a store's state. Counts and durations are totals since the store was opened.
#[derive(Clone, Debug, Default)]
pub struct StoreStatistics {
    /// Whether the last log write and the last checkpoint succeeded, and no log write has stalled.
    pub is_healthy: bool,
    /// Whether a page of the database is corrupt, so that the next start rebuilds the node.
    pub has_corrupt_page: bool,
    /// The number of rows that failed their checksums.
    pub corrupt_row_count: u64,
    /// The number of key ranges that await the replacement of a corrupt row.
    pub damaged_range_count: u64,
    /// The number of completed scrubs.
    pub scrub_count: u64,
    /// The bytes of the database that scrubs have read.
    pub scrubbed_bytes: u64,
    /// The position of the last batch written.
    pub written_position: u64,
    /// The position of the last durable batch.
    pub durable_position: u64,
    /// The memory held by writes that await a checkpoint.
    pub memory_bytes: u64,
    /// The size of the LMDB file and of the runs of attempts.
    pub database_bytes: u64,
    /// The bytes appended to the log.
    pub log_written_bytes: u64,
    /// The number of group commits.
    pub sync_count: u64,
    /// The time spent in group commits.
    pub sync_duration: std::time::Duration,
    /// The number of completed checkpoints.
    pub checkpoint_count: u64,
    /// The number of rows that checkpoints wrote to or deleted from LMDB.
    pub checkpoint_row_count: u64,
    /// The number of failed group commits, checkpoints and scrubs.
    pub io_error_count: u64,
}
