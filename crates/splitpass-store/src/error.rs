//! Errors of opening, initializing and backing up a store.

use std::io;
use std::path::{Path, PathBuf};

use splitpass_protocol::store::{StoreError, Table};

/// A store could not be opened, initialized or backed up.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum DiskError {
    /// Another process has the data directory open.
    #[error("data directory {0} is in use by another process")]
    Locked(PathBuf),
    /// The directory must be empty or missing.
    #[error("directory {0} is not empty")]
    NotEmpty(PathBuf),
    /// A restore would overwrite the files in the data directory.
    #[error("{0} is not empty; stop the node, and move it away or empty it")]
    Occupied(PathBuf),
    /// The directory is no backup, or an unfinished one.
    #[error("{0} is not a backup, or `node backup` did not complete it")]
    IncompleteBackup(PathBuf),
    /// The files of a data directory or backup are truncated or corrupt.
    #[error("{directory} is damaged: {reason}")]
    Damaged {
        /// The data directory or backup.
        directory: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The data directory was written by a release with another format.
    #[error(
        "data directory {directory} has storage format version {version}; this release reads versions 1 to {}",
        crate::FORMAT_VERSION
    )]
    UnknownFormatVersion {
        /// The data directory.
        directory: PathBuf,
        /// The version found.
        version: u32,
    },
    /// A value in [`crate::StoreOptions`] is invalid.
    #[error("invalid storage option: {0}")]
    InvalidOption(String),
    /// A file operation failed.
    #[error("cannot access {path}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A read or write of rows failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Attaches a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, DiskError>;
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum DatabaseError {
    #[error("the database is corrupt: {0}")]
    Corrupt(String),
    /// A search for the key ends next to a corrupt row. See `Database::run_isolating`.
    #[error("a row of {0:?} does not match its checksum")]
    CorruptRow(Table, Vec<u8>),
    #[error("{}", splitpass_protocol::store::StoreError::Damaged(*.0))]
    Damaged(Table),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|cause| DiskError::Io { path: path.to_owned(), cause })
    }
}

impl<T> WithPath<T> for Result<T, DatabaseError> {
    fn with_path(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|error| match error {
            DatabaseError::Io(cause) => DiskError::Io { path: path.to_owned(), cause },
            _ => DiskError::Damaged { directory: path.to_owned(), reason: error.to_string() },
        })
    }
}
