//! A [`Storage`] with one file per item.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use splitpass_client_core::{PlatformFuture, Storage, StorageError};

/// Stores items in the layout of the command line's `--state-dir`.
///
/// The default directory is `splitpass` in the platform's state directory. Without a home
/// directory, the default holds no item and can save none.
#[derive(Clone, Debug)]
pub struct FileStorage {
    directory: Option<PathBuf>,
}

impl FileStorage {
    /// Uses `directory`, which is created when the first item is saved.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: Some(directory.into()) }
    }

    /// Returns the directory, or `None` for the default without a home directory.
    pub fn get_directory(&self) -> Option<&Path> {
        self.directory.as_deref()
    }

    /// As [`Storage::load_item`], blocking this thread.
    pub fn read_file(&self, key: &str) -> Result<Option<Vec<u8>>, StorageError> {
        self.access_existing_file(key, |path| std::fs::read(path))
    }

    /// As [`Storage::save_item`], blocking this thread. Only its owner can read the file.
    pub fn write_file(&self, key: &str, value: &[u8]) -> Result<(), StorageError> {
        let directory = (self.directory.as_ref())
            .ok_or_else(|| StorageError("there is no home directory".to_owned()))?;
        let path = directory.join(key);
        replace_file(&path, value).map_err(|error| describe_error(&path, &error))
    }

    fn access_existing_file<T>(
        &self,
        key: &str,
        access: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<Option<T>, StorageError> {
        let Some(directory) = &self.directory else { return Ok(None) };
        let path = directory.join(key);
        match access(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| describe_error(&path, &error)),
        }
    }

    fn run_blocking<T: Send + 'static>(
        &self,
        key: &str,
        run: impl FnOnce(&Self, &str) -> Result<T, StorageError> + Send + 'static,
    ) -> PlatformFuture<Result<T, StorageError>> {
        let (storage, key) = (self.clone(), key.to_owned());
        Box::pin(async move {
            let result = tokio::task::spawn_blocking(move || run(&storage, &key)).await;
            result.map_err(|error| StorageError(error.to_string()))?
        })
    }
}

impl Default for FileStorage {
    fn default() -> Self {
        let root = dirs::state_dir().or_else(dirs::data_local_dir);
        Self { directory: root.map(|root| root.join("splitpass")) }
    }
}

impl Storage for FileStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        self.run_blocking(key, Self::read_file)
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        self.run_blocking(key, move |storage, key| storage.write_file(key, &value))
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.run_blocking(key, |storage, key| {
            storage.access_existing_file(key, |path| std::fs::remove_file(path)).map(drop)
        })
    }
}

fn replace_file(path: &Path, value: &[u8]) -> io::Result<()> {
    let directory = path.parent().ok_or(ErrorKind::InvalidInput)?;
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(value)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    if cfg!(unix) {
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

fn describe_error(path: &Path, error: &io::Error) -> StorageError {
    StorageError(format!("{}: {error}", path.display()))
}
