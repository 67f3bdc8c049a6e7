//! LMDB's table of readers, which every transaction changes through a shared mapping.
//!
//! If the table were a file beside the database, a file system that cannot allocate a block for such a
//! change would end the process with `SIGBUS`. A full copy-on-write file system needs one after every
//! writeback. No other process opens the database, so on Linux the table is in memory.

use std::io;
use std::path::Path;

#[cfg(target_os = "linux")]
pub(super) struct LockTable(std::os::fd::OwnedFd);

#[cfg(not(target_os = "linux"))]
pub(super) struct LockTable;

#[cfg(target_os = "linux")]
impl LockTable {
    pub(super) fn create() -> io::Result<Self> {
        Ok(Self(rustix::fs::memfd_create("lmdb-lock", rustix::fs::MemfdFlags::CLOEXEC)?))
    }

    /// Runs `open` while the lock file's name in `directory`, which LMDB fixes, links to this table.
    /// On a volume that creates or follows no symbolic links, LMDB uses a file after all.
    pub(super) fn provide_during<T>(
        &self,
        directory: &Path,
        open: impl FnOnce() -> T,
    ) -> io::Result<T> {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        use std::os::fd::AsRawFd;
        let path = directory.join("lock.mdb");
        crate::directory::remove_file(&path)?;
        let target = format!("/proc/self/fd/{}", self.0.as_raw_fd());
        match std::os::unix::fs::symlink(target, &path).and_then(|()| path.metadata()) {
            Ok(_) => {}
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => return Err(error),
            Err(_) => crate::directory::remove_file(&path)?,
        }
        let result = open();
        crate::directory::remove_file(&path).map(|()| result)
    }
}

#[cfg(not(target_os = "linux"))]
impl LockTable {
    pub(super) fn create() -> io::Result<Self> {
        Ok(Self)
    }

    pub(super) fn provide_during<T>(&self, _: &Path, open: impl FnOnce() -> T) -> io::Result<T> {
        Ok(open())
    }
}
