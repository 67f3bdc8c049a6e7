//! The files of a data directory, its lock and its format version.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::FORMAT_VERSION;
use crate::error::{DiskError, WithPath};

pub(crate) const DATABASE_DIRECTORY: &str = "database";
const QUARANTINE_DIRECTORY: &str = "damaged";
const FORMAT_FILE: &str = "format";
/// Exists in a backup until its last row is on disk.
const INCOMPLETE_FILE: &str = "incomplete";
const FORMAT_PREFIX: &str = "splitpass-store ";

/// A data directory that this process has locked.
pub(crate) struct DataDirectory {
    path: PathBuf,
    locked_file: File,
}

impl DataDirectory {
    /// Creates `path` if it is missing, locks it and checks its format version.
    pub(crate) fn lock(path: &Path) -> Result<Self, DiskError> {
        create_directory(path).with_path(path)?;
        let format_path = path.join(FORMAT_FILE);
        let mut file = open_file(&format_path).with_path(&format_path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DiskError::Locked(path.to_owned()),
            TryLockError::Error(cause) => DiskError::Io { path: format_path.clone(), cause },
        })?;
        let mut bytes = Vec::new();
        (&mut file).take(64).read_to_end(&mut bytes).with_path(&format_path)?;
        let text = String::from_utf8_lossy(&bytes);
        match text.strip_prefix(FORMAT_PREFIX).and_then(|version| version.trim().parse().ok()) {
            Some(FORMAT_VERSION) => {}
            Some(version) if !(1..FORMAT_VERSION).contains(&version) => {
                return Err(DiskError::UnknownFormatVersion {
                    directory: path.to_owned(),
                    version,
                });
            }
            _ => file
                .set_len(0)
                .and_then(|()| {
                    file.write_all_at(format!("{FORMAT_PREFIX}{FORMAT_VERSION}\n").as_bytes(), 0)
                })
                .and_then(|()| file.sync_all())
                .with_path(&format_path)?,
        }
        Ok(Self { path: path.to_owned(), locked_file: file })
    }

    /// Locks `path` for a new backup. It must be missing, empty or an interrupted backup.
    pub(crate) fn begin_backup(path: &Path) -> Result<Self, DiskError> {
        let marker_path = path.join(INCOMPLETE_FILE);
        if !marker_path.exists() {
            Self::check_empty(path)?;
            create_directory(path).with_path(path)?;
            open_file(&marker_path).and_then(|_| sync_directory(path)).with_path(&marker_path)?;
        }
        let directory = Self::lock(path)?;
        // A concurrent backup may have completed before the lock was free.
        marker_path.metadata().map_err(|_| DiskError::NotEmpty(path.to_owned()))?;
        remove_directory(&directory.get_database_path()).with_path(path)?;
        Ok(directory)
    }

    pub(crate) fn complete_backup(self) -> Result<(), DiskError> {
        let path = &self.path;
        fs::remove_file(path.join(INCOMPLETE_FILE))
            .and_then(|()| sync_directory(path))
            .with_path(path)
    }

    /// Fails if [`list_entries`] finds any in `path`.
    pub(crate) fn check_empty(path: &Path) -> Result<(), DiskError> {
        match list_entries(path).is_ok_and(|names| !names.is_empty()) {
            true => Err(DiskError::NotEmpty(path.to_owned())),
            false => Ok(()),
        }
    }

    pub(crate) fn get_database_path(&self) -> PathBuf {
        self.path.join(DATABASE_DIRECTORY)
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.path.join("log")
    }

    /// Deletes what [`Self::quarantine_files`] kept.
    pub(crate) fn remove_quarantine(&self) -> io::Result<()> {
        remove_directory(&self.path.join(QUARANTINE_DIRECTORY))
    }

    /// Moves the database and the log to a new directory below `damaged`.
    pub(crate) fn quarantine_files(&self) -> Result<(), DiskError> {
        let parent = self.path.join(QUARANTINE_DIRECTORY);
        let quarantine = parent.join(format!("{:016x}", rand::random::<u64>()));
        create_directory(&quarantine).with_path(&quarantine)?;
        for source in [self.get_database_path(), self.get_log_path()] {
            let destination = quarantine.join(source.file_name().unwrap_or_default());
            if source.exists() {
                fs::rename(&source, &destination).with_path(&source)?;
            }
        }
        sync_directory(&self.path).with_path(&self.path)
    }
}

impl Drop for DataDirectory {
    fn drop(&mut self) {
        // Closing the file is not enough while a child process that is being spawned shares it.
        self.locked_file.unlock().ok();
    }
}

/// Returns whether `path` is a data directory, and not that of an unfinished backup.
pub fn is_complete_backup(path: &Path) -> bool {
    path.join(FORMAT_FILE).is_file() && !path.join(INCOMPLETE_FILE).exists()
}

/// Returns the names in the directory `path`, without the `lost+found` that a new file system has.
pub fn list_entries(path: &Path) -> io::Result<Vec<OsString>> {
    let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
    names.filter(|name| !name.as_ref().is_ok_and(|name| name == "lost+found")).collect()
}

/// Opens or creates a file that only its owner can read.
pub(crate) fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Durably creates a directory that only its owner can read, unless it exists.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_parent_directory(path)
}

pub(crate) fn remove_directory(path: &Path) -> io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), sync_directory)
}
