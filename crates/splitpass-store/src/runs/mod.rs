//! Runs: files that hold the attempts of a flood in place of LMDB, and are deleted whole when these
//! have expired. See `journal/attempt-runs.md`.
//!
//! A key is in LMDB or in runs, never in both. Among runs the newest has its current row, so only the
//! oldest may be deleted.

mod file;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use itertools::Itertools;
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use self::file::{Run, RunWriter};
use crate::StoreOptions;
use crate::database::Database;
use crate::directory::{check_free_space, create_directory, remove_file, sync_directory};
use crate::error::DatabaseError;
use crate::filter::KeyHash;
use crate::memtable::{Change, OwnedChange};
use crate::run_id::{EXTENSION, RunId};

/// With this much, 0.1% of the absent keys pass a run's filter.
pub(crate) const FILTER_BYTES_PER_ROW: usize = 2;

pub(crate) type Result<T> = std::result::Result<T, DatabaseError>;

/// The runs at one moment, oldest first.
#[derive(Clone, Default)]
pub(crate) struct Runs(pub(crate) Arc<[Arc<Run>]>);

/// A run that no list names yet.
pub(crate) struct NewRun(Run, NamedTempFile);

#[derive(Default)]
pub(crate) struct RunState {
    /// Held while the list changes.
    pub(crate) list: Mutex<ListState>,
    /// Held while runs are merged or deleted, so that a checkpoint's new run is the only other change.
    pub(crate) maintenance_lock: Mutex<()>,
    /// What the node last reported, in milliseconds: its aging clock and the attempts' lifetime.
    pub(crate) aging: Mutex<Option<(u64, u64)>>,
}

#[derive(Default)]
pub(crate) struct ListState {
    /// Whether a commit failed, so that the database may have another list than the overlay.
    pub(crate) is_uncertain: bool,
    /// The log position of the last checkpoint that added a run.
    pub(crate) checkpoint_position: u64,
}

impl Runs {
    /// Opens the runs `ids` in `directory`, and with `is_verified` reads them whole. Returns the intact
    /// ones, and whether those are all.
    pub(crate) fn open(
        directory: &Path,
        ids: &[RunId],
        is_verified: bool,
        mut filter_budget_bytes: usize,
    ) -> Result<(Self, bool)> {
        let mut runs = Vec::new();
        for id in ids {
            let result = Run::open(directory, *id).and_then(|run| match is_verified {
                true => run.verify_blocks().map(|()| run),
                false => Ok(run),
            });
            match result {
                Err(error @ DatabaseError::Corrupt(_)) => tracing::error!(%error, "lost attempts"),
                result => {
                    let mut run = result?;
                    match filter_budget_bytes.checked_sub(run.get_filter_bytes()) {
                        Some(remaining_bytes) => filter_budget_bytes = remaining_bytes,
                        None => run.footer.filter = Vec::new(),
                    }
                    runs.push(Arc::new(run));
                }
            }
        }
        let is_complete = runs.len() == ids.len();
        Ok((Self(runs.into()), is_complete))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.0.iter().map(|run| run.get_file_bytes()).sum()
    }

    /// Returns the runs that will remain at `time_ms`. Only the oldest are left out, since they hide no row.
    pub(crate) fn skip_expired(&self, time_ms: u64) -> Self {
        Self(self.0.iter().skip_while(|run| run.footer.expiry_ms < time_ms).cloned().collect())
    }

    /// Returns `Some(None)` for a deletion, and `None` if no run has `key`.
    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>> {
        let hash = KeyHash::new(key);
        self.0.iter().rev().find_map(|run| run.get(key, hash).transpose()).transpose()
    }

    /// Iterates over the current rows and deletions from `first_key` on, up to the first error.
    pub(crate) fn iter_from<'a>(
        &'a self,
        first_key: &'a [u8],
    ) -> impl Iterator<Item = Result<OwnedChange>> {
        let rows = (self.0.iter().rev().enumerate())
            .map(|(age, run)| run.iter_from(first_key).map_ok(move |row| (row, age)));
        let rows = rows.kmerge_by(|left, right| match (left, right) {
            (Ok((left, left_age)), Ok((right, right_age))) => {
                (&left.0, left_age) < (&right.0, right_age)
            }
            (left, _) => left.is_err(),
        });
        rows.dedup_by(|left, right| matches!((left, right), (Ok(a), Ok(b)) if a.0.0 == b.0.0))
            .map_ok(|(row, _)| row)
            .take_while_inclusive(Result::is_ok)
    }

    /// Durably writes the current rows as one run in `directory`, unless there is no run.
    pub(crate) fn write_copy(&self, directory: &Path) -> Result<Option<RunId>> {
        if self.is_empty() {
            return Ok(None);
        }
        let copy = self.merge_runs(directory, self.get_filter_bytes(), true, || Ok(()))?;
        Ok(Some(copy.persist_file(directory)?.id))
    }

    /// Durably makes these the runs of `database`, and deletes the files of all others.
    pub(crate) fn commit_list(&self, directory: &Path, database: &Database) -> Result<()> {
        database.commit_run_ids(&self.0.iter().map(|run| run.id).collect::<Vec<_>>())?;
        let is_complete = |path: &Path| path.extension() == Some(EXTENSION.as_ref());
        if let Err(error) = self.remove_other_files(directory, is_complete) {
            tracing::warn!(%error, "cannot delete a run of attempts");
        }
        Ok(())
    }

    /// Deletes the files in `directory` that `is_selected` accepts, except those of these runs.
    pub(crate) fn remove_other_files(
        &self,
        directory: &Path,
        is_selected: impl Fn(&Path) -> bool,
    ) -> io::Result<()> {
        let paths: BTreeSet<PathBuf> =
            self.0.iter().map(|it| it.id.build_path(directory)).collect();
        let entries = directory.exists().then(|| fs::read_dir(directory)).transpose()?;
        for entry in entries.into_iter().flatten() {
            let path = entry?.path();
            if is_selected(&path) && !paths.contains(&path) {
                remove_file(&path)?;
            }
        }
        Ok(())
    }

    pub(crate) fn get_filter_bytes(&self) -> usize {
        self.0.iter().map(|run| run.get_filter_bytes()).sum()
    }

    pub(crate) fn count_rows(&self) -> usize {
        self.0.iter().map(|run| run.footer.row_count as usize).sum()
    }

    /// Writes one run with the rows of all. If they include the store's oldest, it needs no deletions. `pause` is called
    /// after each sync.
    pub(crate) fn merge_runs(
        &self,
        directory: &Path,
        filter_bytes: usize,
        is_oldest: bool,
        mut pause: impl FnMut() -> Result<()>,
    ) -> Result<NewRun> {
        create_directory(directory)?;
        check_free_space(directory, self.get_file_bytes())?;
        let level = self.0.iter().map(|run| run.footer.level).max().unwrap_or_default();
        let mut writer = RunWriter::create(directory, level.saturating_add(1), filter_bytes)?;
        for row in self.iter_from(&[]).filter_ok(|(_, value)| value.is_some() || !is_oldest) {
            let (key, value) = row?;
            if writer.append_row((&key, value.as_deref()))? {
                pause()?;
            }
        }
        NewRun::complete(writer)
    }
}

/// Returns the most memory that the filters of all runs take.
pub(crate) fn get_filter_budget_bytes(options: &StoreOptions) -> usize {
    options.memory_budget_bytes / 4
}

impl NewRun {
    /// Writes `changes`, which are sorted by key.
    pub(crate) fn write(directory: &Path, changes: &[Change], filter_bytes: usize) -> Result<Self> {
        create_directory(directory)?;
        let mut writer = RunWriter::create(directory, 0, filter_bytes)?;
        changes.iter().try_for_each(|change| writer.append_row(*change).map(drop))?;
        Self::complete(writer)
    }

    fn complete(writer: RunWriter) -> Result<Self> {
        let (run, file) = writer.complete_run()?;
        Ok(Self(run, file))
    }

    pub(crate) fn persist_file(self, directory: &Path) -> io::Result<Arc<Run>> {
        let Self(run, file) = self;
        file.persist(run.id.build_path(directory))?;
        sync_directory(directory).map(|()| Arc::new(run))
    }
}
