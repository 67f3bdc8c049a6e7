//! I/O faults for the store under one directory.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::{Condvar, Mutex};

use crate::log::segments::Segment;

static FAULTS: Mutex<BTreeMap<PathBuf, Faults>> = Mutex::new(BTreeMap::new());
static BLOCKED_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static UNBLOCKING: Condvar = Condvar::new();

/// Until it is dropped, syncs of the log and commits of rows below its directory do not return.
pub(crate) struct CommitGate(PathBuf);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Faults {
    /// Syncs of the log fail and keep only this many bytes of their write, as a kernel may.
    pub(crate) log_kept_bytes: Option<usize>,
    /// Database commits fail after this many more have succeeded.
    pub(crate) remaining_commit_count: Option<usize>,
    /// The file system reports this much free space.
    pub(crate) available_bytes: Option<u64>,
}

pub(crate) fn set_faults(directory: &Path, faults: Faults) {
    FAULTS.lock().insert(directory.to_owned(), faults);
}

pub(crate) fn block_commits(directory: &Path) -> CommitGate {
    BLOCKED_DIRECTORIES.lock().push(directory.to_owned());
    CommitGate(directory.to_owned())
}

impl Drop for CommitGate {
    fn drop(&mut self) {
        BLOCKED_DIRECTORIES.lock().retain(|directory| *directory != self.0);
        UNBLOCKING.notify_all();
    }
}

fn wait_until_unblocked(path: &Path) {
    UNBLOCKING.wait_while(&mut BLOCKED_DIRECTORIES.lock(), |directories| {
        directories.iter().any(|directory| path.starts_with(directory))
    });
}

pub(crate) fn intercept_sync(segment: &Segment, offset: u64, length: usize) -> io::Result<()> {
    wait_until_unblocked(&segment.path);
    let Some(kept_bytes) = access_faults(&segment.path, |faults| faults.log_kept_bytes) else {
        return Ok(());
    };
    let kept_bytes = kept_bytes.min(length);
    segment.file.write_all_at(&vec![0xee; length - kept_bytes], offset + kept_bytes as u64)?;
    Err(io::Error::other("injected sync failure"))
}

pub(crate) fn intercept_commit(path: &Path) -> io::Result<()> {
    wait_until_unblocked(path);
    let take_commit = |faults: &mut Faults| {
        let count = faults.remaining_commit_count?;
        faults.remaining_commit_count = Some(count.saturating_sub(1));
        Some(count)
    };
    match access_faults(path, take_commit) {
        Some(0) => Err(io::ErrorKind::StorageFull.into()),
        _ => Ok(()),
    }
}

pub(crate) fn intercept_available_bytes(path: &Path) -> Option<u64> {
    access_faults(path, |faults| faults.available_bytes)
}

fn access_faults<T>(path: &Path, access: impl FnOnce(&mut Faults) -> Option<T>) -> Option<T> {
    let mut faults = FAULTS.lock();
    access(faults.iter_mut().find(|(directory, _)| path.starts_with(directory))?.1)
}

/// Points the `O_DSYNC` descriptor, through which this process's LMDB writes the meta pages of `path`,
/// at `/dev/full`.
#[cfg(target_os = "linux")]
pub(crate) fn fail_meta_page_writes(path: &Path) {
    use std::fs;
    use std::mem::ManuallyDrop;
    use std::os::fd::{FromRawFd, OwnedFd};

    let entries = fs::read_dir("/proc/self/fd").unwrap().map(Result::unwrap);
    let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
    for entry in entries.filter(|entry| fs::read_link(entry.path()).is_ok_and(|it| it == path)) {
        let number = entry.file_name().to_str().unwrap().parse().unwrap();
        #[allow(unsafe_code)]
        // SAFETY: the caller's store keeps the descriptor open, and it is not closed here.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number) });
        let flags = rustix::fs::fcntl_getfl(&*descriptor).unwrap();
        if flags.intersects(rustix::fs::OFlags::DSYNC) {
            rustix::io::dup2(&full_device, &mut descriptor).unwrap();
        }
    }
}
