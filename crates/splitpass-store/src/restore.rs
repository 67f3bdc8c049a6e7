//! Copies a backup to a data directory, and verifies the copy before it is in place.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use splitpass_protocol::store::{Store, StoreError};

use crate::database::{DatabaseFile, DigestFile};
use crate::directory::{
    DATABASE_DIRECTORY, FORMAT_FILE, LOG_DIRECTORY, RUNS_DIRECTORY, STAGING_DIRECTORY,
    create_directory, is_complete_backup, list_entries, read_format_version, remove_directory,
    sync_directory,
};
use crate::error::{DatabaseError, DiskError, WithPath};
use crate::guard::Guard;
use crate::log::replay::{ReplayedLog, list_segments};
use crate::runs::Runs;
use crate::{DiskStore, StoreExcerpt, StoreOptions};

impl DiskStore {
    /// Copies `backup` to the data directory, which must be missing, empty or left by an interrupted
    /// restore. The store then opens as suspect. Blocks.
    ///
    /// Fails, and keeps no file, unless the copy is whole and `check` accepts its [`StoreExcerpt`].
    pub fn restore(
        options: &StoreOptions,
        backup: &Path,
        check: impl FnOnce(&dyn Store) -> Result<(), StoreError>,
    ) -> Result<(), DiskError> {
        if !is_complete_backup(backup) {
            return Err(DiskError::IncompleteBackup(backup.to_owned()));
        }
        read_format_version(backup)?;
        // The data directory itself may be a mount point, which cannot be renamed.
        let (destination, staging_path) =
            (&options.directory, &options.directory.join(STAGING_DIRECTORY));
        let names = match destination.exists() {
            true => list_entries(destination).with_path(destination)?,
            false => Vec::new(),
        };
        let is_interrupted =
            staging_path.exists() && names.iter().all(|name| destination.join(name).is_dir());
        if !names.is_empty() && !is_interrupted {
            return Err(DiskError::Occupied(destination.clone()));
        }
        let guard_file = Guard::lock_existing_file(options)?;
        for name in [DATABASE_DIRECTORY, LOG_DIRECTORY, RUNS_DIRECTORY, STAGING_DIRECTORY] {
            remove_directory(&destination.join(name)).with_path(destination)?;
        }

        let prepare_copy = || {
            copy_files(backup, staging_path)?;
            verify_files(staging_path).with_path(backup)?;
            Ok(check(&StoreExcerpt::read(staging_path)?)?)
        };
        prepare_copy().inspect_err(|_: &DiskError| _ = remove_directory(staging_path))?;
        let _guard = guard_file.map(|file| Guard::mark_suspect(file, options)).transpose()?;
        // The format file completes the move.
        for name in [DATABASE_DIRECTORY, LOG_DIRECTORY, RUNS_DIRECTORY, FORMAT_FILE] {
            (fs::rename(staging_path.join(name), destination.join(name)))
                .and_then(|()| sync_directory(destination))
                .with_path(destination)?;
        }
        fs::remove_dir(staging_path).with_path(staging_path)
    }
}

/// Durably copies the database, its runs, the log, which only a stopped node's directory has, and the format file.
fn copy_files(source: &Path, destination: &Path) -> Result<(), DiskError> {
    let copy_file = |path: &Path, directory: &Path| -> io::Result<()> {
        let copy_path = directory.join(path.file_name().unwrap_or_default());
        fs::copy(path, &copy_path)?;
        // An archive may have made the backup read-only, or readable by others.
        fs::set_permissions(&copy_path, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        File::open(copy_path)?.sync_all()
    };
    let database_path = source.join(DATABASE_DIRECTORY);
    let database_paths = [DatabaseFile::build_path, DigestFile::build_path]
        .map(|build_path| build_path(&database_path));
    let runs_path = source.join(RUNS_DIRECTORY);
    let run_names = runs_path.exists().then(|| list_entries(&runs_path)).transpose();
    let run_names = run_names.with_path(source)?.unwrap_or_default();
    for (name, paths) in [
        (RUNS_DIRECTORY, run_names.iter().map(|name| runs_path.join(name)).collect()),
        (DATABASE_DIRECTORY, database_paths.into_iter().filter(|path| path.exists()).collect()),
        (LOG_DIRECTORY, list_segments(&source.join(LOG_DIRECTORY)).with_path(source)?),
        ("", vec![source.join(FORMAT_FILE)]),
    ] {
        let directory = destination.join(name);
        create_directory(&directory).with_path(&directory)?;
        paths.iter().try_for_each(|path| copy_file(path, &directory).with_path(path))?;
        sync_directory(&directory).with_path(&directory)?;
    }
    Ok(())
}

/// Fails unless the data directory `path` would open with all its rows.
fn verify_files(path: &Path) -> Result<(), DatabaseError> {
    let build_error = |reason: &str| DatabaseError::Corrupt(reason.to_owned());
    let file = DatabaseFile::open(&path.join(DATABASE_DIRECTORY))?;
    let file = file.ok_or_else(|| build_error("its file is missing"))?;
    let lost_row_count = file.verify()?;
    if lost_row_count > 0 {
        return Err(build_error(&format!("{lost_row_count} rows do not match their checksums")));
    }
    let (_, is_complete) = Runs::open(&path.join(RUNS_DIRECTORY), &file.read_run_ids()?, true, 0)?;
    if !is_complete {
        return Err(build_error("a run of attempts is missing or invalid"));
    }
    let state = file.read_state()?.ok_or_else(|| build_error("the state row is missing"))?;
    let log = ReplayedLog::read(&path.join(LOG_DIRECTORY), &state, drop)?;
    match log.replay.has_gap() {
        true => Err(build_error("a synced part of the log is missing")),
        false => log.check_end(&state),
    }
}
