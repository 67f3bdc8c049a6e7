//! What a store is opened with.

use std::path::PathBuf;
use std::time::Duration;

use crate::DiskError;

const MIN_MEMORY_BUDGET_BYTES: usize = 1 << 20;

/// Where a store lives and how much memory it uses.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The data directory. It is created if it is missing.
    pub directory: PathBuf,
    /// A small file outside `directory` that records the directory's identity and high-water mark.
    /// It must not be part of backups.
    pub guard_path: PathBuf,
    /// The bound on writes that are held in memory until a checkpoint.
    pub memory_budget_bytes: usize,
    /// The time between the starts of two group commits under sustained load. A longer interval
    /// adds latency and saves system calls.
    pub commit_interval: Duration,
    /// The longest time between two checkpoints, and the shortest between two scrubs.
    pub checkpoint_interval: Duration,
    /// How long a checkpoint lets open handshakes finish and delete their rows before it writes.
    pub checkpoint_grace_period: Duration,
}

impl StoreOptions {
    /// The default of [`StoreOptions::memory_budget_bytes`].
    pub const DEFAULT_MEMORY_BUDGET_BYTES: usize = 512 << 20;
    /// The default of [`StoreOptions::commit_interval`], in microseconds.
    pub const DEFAULT_COMMIT_INTERVAL_US: u32 = 3000;

    /// Returns the defaults for `directory`, with the guard file `<directory>.guard` beside it.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let directory = directory.into();
        Self {
            guard_path: directory.with_added_extension("guard"),
            directory,
            memory_budget_bytes: Self::DEFAULT_MEMORY_BUDGET_BYTES,
            commit_interval: Duration::from_micros(Self::DEFAULT_COMMIT_INTERVAL_US.into()),
            checkpoint_interval: Duration::from_secs(30),
            checkpoint_grace_period: Duration::from_secs(1),
        }
    }

    /// Fails if no store can open with these options.
    pub fn validate(&self) -> Result<(), DiskError> {
        if self.memory_budget_bytes < MIN_MEMORY_BUDGET_BYTES {
            return Err(DiskError::InvalidOption(format!(
                "memory_budget_bytes is {}; the minimum is {MIN_MEMORY_BUDGET_BYTES}",
                self.memory_budget_bytes
            )));
        }
        if self.guard_path.starts_with(&self.directory) {
            return Err(DiskError::InvalidOption(format!(
                "guard_path {} must be outside the data directory {}",
                self.guard_path.display(),
                self.directory.display()
            )));
        }
        if self.guard_path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(DiskError::InvalidOption(format!(
                "the high-water mark {} must be a regular file, which keeps what is written to it",
                self.guard_path.display()
            )));
        }
        Ok(())
    }
}
