//! What a store is opened with.

use std::path::PathBuf;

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
}

impl StoreOptions {
    /// The default of [`StoreOptions::memory_budget_bytes`].
    pub const DEFAULT_MEMORY_BUDGET_BYTES: usize = 512 << 20;

    /// Returns the defaults for `directory`, with the guard file `<directory>.guard` beside it.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let directory = directory.into();
        Self {
            guard_path: directory.with_added_extension("guard"),
            directory,
            memory_budget_bytes: Self::DEFAULT_MEMORY_BUDGET_BYTES,
        }
    }
}
