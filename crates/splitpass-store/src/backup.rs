//! Copies the rows of a running store to a new data directory.

use std::fs;
use std::io;
use std::path::Path;

use splitpass_protocol::store::{DamagedRange, Table};

use crate::checkpoint::{CheckpointMode, take_chunk, write_checkpoint};
use crate::database::Snapshot;
use crate::directory::{DataDirectory, check_free_space, remove_directory};
use crate::engine::Engine;
use crate::error::{DatabaseError, DiskError, WithPath};
use crate::limits::URGENT_TRANSACTION_BYTES;
use crate::runs::Runs;

/// Writes a data directory that holds exactly the batches up to the returned position. After an error
/// `destination` has none of its files.
pub(crate) fn write_backup(engine: &Engine, destination: &Path) -> Result<u64, DiskError> {
    let is_new = !destination.exists();
    let directory = DataDirectory::begin_backup(destination);
    // Its lock outlasts the deletion.
    let (result, _directory) = match directory {
        Err(error @ (DiskError::Locked(_) | DiskError::NotEmpty(_))) => return Err(error),
        Err(error) => (Err(error), None),
        Ok(directory) => (fill_directory(engine, &directory, destination), Some(directory)),
    };
    if result.is_err() {
        if let Err(error) = DataDirectory::remove_backup(destination) {
            tracing::warn!(%error, path = %destination.display(), "cannot delete a failed backup");
        }
        if is_new {
            fs::remove_dir(destination).ok();
        }
    }
    result
}

fn fill_directory(
    engine: &Engine,
    directory: &DataDirectory,
    destination: &Path,
) -> Result<u64, DiskError> {
    let _backup_guard = engine.backup_lock.read();
    // A copy that meets a corrupt row begins again, from a snapshot in which that row is isolated.
    let result = engine.database.run_isolating(|| {
        let mut state = engine.database_state.lock();
        let checkpoint_count = 1 + usize::from(engine.overlay.read().frozen.is_some());
        for _ in 0..checkpoint_count {
            write_checkpoint(engine, &mut state, CheckpointMode::Exact)
                .map_err(io::Error::other)?;
        }
        let position = state.checkpoint_position;
        // A range may be cleared or added while the snapshot is opened.
        let mut ranges = engine.database.list_damaged_ranges();
        let snapshot = engine.database.open_snapshot()?;
        ranges.extend(engine.database.list_damaged_ranges());
        let runs = engine.overlay.read().runs.clone();
        drop(state);
        copy_rows(engine, (&snapshot, &runs), &ranges, directory, position)?;
        engine.check_pages_intact().map(|()| position)
    });
    let position = match result {
        Err(DatabaseError::Io(error)) => Err(error).with_path(destination)?,
        result => result.map_err(|error| engine.report_database_error(error))?,
    };
    directory.complete_backup()?;
    Ok(position)
}

fn copy_rows(
    engine: &Engine,
    (snapshot, runs): (&Snapshot, &Runs),
    damaged_ranges: &[DamagedRange],
    directory: &DataDirectory,
    position: u64,
) -> Result<(), DatabaseError> {
    // A corrupt copy says nothing about the store's own database.
    let convert_error = |error| DatabaseError::Io(io::Error::other(error));
    let path = &directory.get_database_path();
    remove_directory(path)?;
    remove_directory(&directory.get_runs_path())?;
    let (copy, mut state) = engine.database.create_copy_target(path).map_err(convert_error)?;
    // No replay reaches this position, so an interrupted backup is never mistaken for a whole one.
    state.required_position = position;
    for table in Table::ALL {
        let mut rows = snapshot.iter_from(table, &[])?;
        while let chunk = take_chunk(&mut rows, URGENT_TRANSACTION_BYTES)?
            && !chunk.is_empty()
        {
            // A failed database cannot be reopened while this snapshot exists.
            engine.database.check_open()?;
            // The volume may be that of the store, or of the node's audit log.
            let row_bytes =
                chunk.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len));
            check_free_space(path, 2 * row_bytes.sum::<usize>() as u64)?;
            copy.commit_changes(table, &chunk, &state).map_err(convert_error)?;
        }
    }
    if let Some(run) = runs.write_copy(&directory.get_runs_path())? {
        copy.commit_run_ids(&[run]).map_err(convert_error)?;
    }
    copy.copy_damaged_ranges(damaged_ranges).map_err(convert_error)?;
    state.checkpoint_position = position;
    copy.commit_changes(Table::Metadata, &[], &state).map(drop).map_err(convert_error)
}
