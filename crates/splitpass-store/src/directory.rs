//! The files of a data directory, its lock and its format version.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::FORMAT_VERSION;
use crate::error::{DiskError, WithPath};

pub(crate) const DATABASE_DIRECTORY: &str = "database";
pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const RUNS_DIRECTORY: &str = "attempts";
/// The subdirectory in which a restore or a salvage prepares its copy.
pub(crate) const STAGING_DIRECTORY: &str = "restoring";
const QUARANTINE_DIRECTORY: &str = "damaged";
pub(crate) const FORMAT_FILE: &str = "format";
/// Exists in a backup until its last row is on disk.
const INCOMPLETE_FILE: &str = "incomplete";
/// Exists from the start of an initialization until its end, or until a node starts on the directory.
const INITIALIZING_FILE: &str = "initializing";
const FORMAT_PREFIX: &str = "splitpass-store ";

/// The free space that is kept for a node's log: this much, or a sixteenth of a smaller volume.
const MAX_RESERVE_BYTES: u64 = 256 << 20;

/// A file on which this process holds the exclusive lock.
pub(crate) struct LockedFile(pub(crate) File);

/// A data directory that this process has locked.
pub(crate) struct DataDirectory {
    path: PathBuf,
    _format_file: LockedFile,
}

impl LockedFile {
    /// Opens or creates the file `path`, which belongs to the data directory `directory`.
    pub(crate) fn lock(path: &Path, directory: &Path) -> Result<Self, DiskError> {
        let file = open_file(path).with_path(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DiskError::Locked(directory.to_owned()),
            TryLockError::Error(cause) => DiskError::Io { path: path.to_owned(), cause },
        })?;
        Ok(Self(file))
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // Closing the file is not enough while a child process that is being spawned shares it.
        self.0.unlock().ok();
    }
}

impl DataDirectory {
    /// Creates `path` if it is missing, locks it and raises its format version.
    pub(crate) fn lock(path: &Path) -> Result<Self, DiskError> {
        create_directory(path).with_path(path)?;
        let format_path = path.join(FORMAT_FILE);
        let format_file = LockedFile::lock(&format_path, path)?;
        if read_format_version(path)? != Some(FORMAT_VERSION) {
            let (file, text) = (&format_file.0, format!("{FORMAT_PREFIX}{FORMAT_VERSION}\n"));
            (file.set_len(0))
                .and_then(|()| file.write_all_at(text.as_bytes(), 0))
                .and_then(|()| file.sync_all())
                .with_path(&format_path)?;
        }
        Ok(Self { path: path.to_owned(), _format_file: format_file })
    }

    /// Locks `path` for a new backup. It must be missing, empty or an interrupted backup.
    pub(crate) fn begin_backup(path: &Path) -> Result<Self, DiskError> {
        let marker_path = path.join(INCOMPLETE_FILE);
        if !marker_path.exists() {
            Self::check_empty(path)?;
            create_marker(path, INCOMPLETE_FILE)?;
        }
        let directory = Self::lock(path)?;
        // A concurrent backup may have completed before the lock was free.
        marker_path.metadata().map_err(|_| DiskError::NotEmpty(path.to_owned()))?;
        Ok(directory)
    }

    pub(crate) fn complete_backup(&self) -> Result<(), DiskError> {
        let path = &self.path;
        fs::remove_file(path.join(INCOMPLETE_FILE))
            .and_then(|()| sync_directory(path))
            .with_path(path)
    }

    /// Deletes the files of the unfinished backup in `path`, its marker last.
    pub(crate) fn remove_backup(path: &Path) -> io::Result<()> {
        if path.join(INCOMPLETE_FILE).exists() {
            remove_directory(&path.join(DATABASE_DIRECTORY))?;
            remove_directory(&path.join(RUNS_DIRECTORY))?;
            remove_file(&path.join(FORMAT_FILE))?;
            remove_file(&path.join(INCOMPLETE_FILE))?;
        }
        Ok(())
    }

    /// Prepares `path`, which must be missing, empty or left by an interrupted initialization.
    pub(crate) fn begin_initialization(path: &Path) -> Result<(), DiskError> {
        if !is_initializing(path) {
            Self::check_empty(path)?;
            create_marker(path, INITIALIZING_FILE)?;
        }
        let directory = Self::lock(path)?;
        for subdirectory in [directory.get_database_path(), directory.get_log_path()] {
            remove_directory(&subdirectory).with_path(&subdirectory)?;
        }
        Ok(())
    }

    /// Durably keeps any later initialization from deleting the data.
    pub(crate) fn end_initialization(&self) -> Result<(), DiskError> {
        let path = &self.path;
        (remove_file(&path.join(INITIALIZING_FILE)).and_then(|()| sync_directory(path)))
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
        self.path.join(LOG_DIRECTORY)
    }

    pub(crate) fn get_runs_path(&self) -> PathBuf {
        self.path.join(RUNS_DIRECTORY)
    }

    pub(crate) fn has_quarantine(&self) -> bool {
        self.path.join(QUARANTINE_DIRECTORY).exists()
    }

    /// Deletes what [`Self::quarantine_files`] kept.
    pub(crate) fn remove_quarantine(&self) -> io::Result<()> {
        remove_directory(&self.path.join(QUARANTINE_DIRECTORY))
    }

    /// Moves the subdirectories `names` to a new directory below `damaged`.
    pub(crate) fn quarantine_files(&self, names: &[&str]) -> io::Result<()> {
        let parent = self.path.join(QUARANTINE_DIRECTORY);
        let quarantine = parent.join(format!("{:016x}", rand::random::<u64>()));
        create_directory(&quarantine)?;
        for name in names.iter().filter(|name| self.path.join(name).exists()) {
            fs::rename(self.path.join(name), quarantine.join(name))?;
        }
        sync_directory(&self.path)
    }
}

/// Returns the format version of the data directory `path`, unless its file is missing or invalid.
/// Fails if this release cannot read that version.
pub(crate) fn read_format_version(path: &Path) -> Result<Option<u32>, DiskError> {
    let (format_path, mut bytes) = (path.join(FORMAT_FILE), Vec::new());
    match File::open(&format_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.and_then(|it| it.take(64).read_to_end(&mut bytes)).with_path(&format_path)?,
    };
    let text = String::from_utf8_lossy(&bytes);
    match text.strip_prefix(FORMAT_PREFIX).and_then(|version| version.trim().parse().ok()) {
        Some(version) if !(1..=FORMAT_VERSION).contains(&version) => {
            Err(DiskError::UnknownFormatVersion { directory: path.to_owned(), version })
        }
        version => Ok(version),
    }
}

/// Fails unless the volume of `path` can take `needed_bytes` and keep its reserve.
pub(crate) fn check_free_space(path: &Path, needed_bytes: u64) -> io::Result<()> {
    let volume = rustix::fs::statvfs(path)?;
    let (total_bytes, available_bytes) = (
        volume.f_blocks.saturating_mul(volume.f_frsize),
        volume.f_bavail.saturating_mul(volume.f_frsize),
    );
    #[cfg(test)]
    let available_bytes =
        crate::tests::faults::intercept_available_bytes(path).unwrap_or(available_bytes);
    let reserve_bytes = MAX_RESERVE_BYTES.min(total_bytes / 16);
    // Some network file systems report no size.
    if total_bytes > 0 && available_bytes < reserve_bytes + needed_bytes {
        return Err(io::Error::new(
            io::ErrorKind::StorageFull,
            format!("too little free space; the last {} MiB are kept free", reserve_bytes >> 20),
        ));
    }
    Ok(())
}

/// Returns whether `path` is a data directory, and not that of an unfinished backup.
pub fn is_complete_backup(path: &Path) -> bool {
    path.join(FORMAT_FILE).is_file() && !path.join(INCOMPLETE_FILE).exists()
}

/// Returns whether an initialization of the data directory `path` is unfinished.
pub(crate) fn is_initializing(path: &Path) -> bool {
    path.join(INITIALIZING_FILE).exists()
}

/// Durably creates `directory`, and the empty file `name` in it.
fn create_marker(directory: &Path, name: &str) -> Result<(), DiskError> {
    (create_directory(directory).and_then(|()| open_file(&directory.join(name))))
        .and_then(|_| sync_directory(directory))
        .with_path(directory)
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

pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), sync_directory)
}
