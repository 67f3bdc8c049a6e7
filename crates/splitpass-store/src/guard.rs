//! The guard file: the identity and high-water mark of a data directory, kept outside it.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::StoreOptions;
use crate::directory::{LockedFile, sync_parent_directory};
use crate::error::{DiskError, WithPath};

/// The file is overwritten in place and fits in one sector, so an update is atomic.
const FILE_BYTES: usize = 64;

/// What no copy of a file shares with it. The device number is left out: a reboot may change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileIdentity {
    inode: u64,
    /// `None` on file systems without birth times.
    birth_nanoseconds: Option<u128>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum GuardStatus {
    /// Initialized and never opened since, so the files may still be copied to another machine.
    Unbound,
    /// Complete, in the database file with this identity.
    Intact(FileIdentity),
    /// Possibly incomplete, and the node has not yet recorded that.
    Suspect,
    /// A page of the database is corrupt. The next open verifies the files, which may be others by then.
    Damaged,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct GuardRecord {
    pub(crate) store_id: u64,
    /// A position that has been durable.
    pub(crate) high_water_mark: u64,
    pub(crate) status: GuardStatus,
}

pub(crate) struct Guard {
    file: LockedFile,
    record: Mutex<GuardRecord>,
    /// Apart from `record`, whose lock is held during a write that may stall.
    is_damaged: AtomicBool,
    synced_mark: AtomicU64,
}

impl FileIdentity {
    pub(crate) fn from_metadata(metadata: &Metadata) -> Self {
        let birth_time =
            metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self { inode: metadata.ino(), birth_nanoseconds: birth_time.map(|time| time.as_nanos()) }
    }
}

impl GuardRecord {
    /// Returns `None` if the file is missing or corrupt.
    pub(crate) fn read(path: &Path) -> io::Result<Option<Self>> {
        let mut bytes = [0; FILE_BYTES];
        match File::open(path).and_then(|file| file.read_exact_at(&mut bytes, 0)) {
            Ok(()) => {}
            Err(error) => {
                let is_absent =
                    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
                return if is_absent { Ok(None) } else { Err(error) };
            }
        }
        let (checksum, mut fields) = bytes.split_at(4);
        let is_valid = checksum == crc32fast::hash(fields).to_le_bytes();
        Ok(Self::deserialize(&mut fields).ok().filter(|_| is_valid))
    }

    fn write_to(&self, file: &File) -> io::Result<()> {
        let mut bytes = [0; FILE_BYTES];
        let (checksum, fields) = bytes.split_at_mut(4);
        self.serialize(&mut &mut *fields)?;
        checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
        file.write_all_at(&bytes, 0)
    }
}

impl Guard {
    /// Locks the guard file. Unlike the data directory's own lock, it outlasts a deletion of that
    /// directory.
    pub(crate) fn lock_file(options: &StoreOptions) -> Result<LockedFile, DiskError> {
        LockedFile::lock(&options.guard_path, &options.directory)
    }

    /// As [`Self::lock_file`], but creates no file.
    pub(crate) fn lock_existing_file(
        options: &StoreOptions,
    ) -> Result<Option<LockedFile>, DiskError> {
        options.guard_path.exists().then(|| Self::lock_file(options)).transpose()
    }

    /// Durably replaces the contents of `file`, which is at `path`, with `record`.
    pub(crate) fn create(file: LockedFile, path: &Path, record: GuardRecord) -> io::Result<Self> {
        record.write_to(&file.0)?;
        file.0.sync_all()?;
        sync_parent_directory(path)?;
        let synced_mark = AtomicU64::new(record.high_water_mark);
        let is_damaged = AtomicBool::new(record.status == GuardStatus::Damaged);
        Ok(Self { file, record: Mutex::new(record), is_damaged, synced_mark })
    }

    /// Makes the next open of the store of `options`, whose guard file is `file`, suspect.
    pub(crate) fn mark_suspect(
        file: LockedFile,
        options: &StoreOptions,
    ) -> Result<Option<Self>, DiskError> {
        let path = &options.guard_path;
        // Without a valid record it is suspect already.
        let Some(record) = GuardRecord::read(path).with_path(path)? else { return Ok(None) };
        let guard = Self::create(file, path, record).with_path(path)?;
        guard.set_status(GuardStatus::Suspect).with_path(path)?;
        Ok(Some(guard))
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(SeqCst)
    }

    /// Records that `position` is durable, without a sync: the mark is exact after a crash of the
    /// process, and lags after a power loss.
    pub(crate) fn raise_high_water_mark(&self, position: u64) -> io::Result<()> {
        let mut record = self.record.lock();
        record.high_water_mark = position;
        record.write_to(&self.file.0)
    }

    #[cfg(test)]
    pub(crate) fn get_synced_mark(&self) -> u64 {
        self.synced_mark.load(Relaxed)
    }

    pub(crate) fn sync_high_water_mark(&self) -> io::Result<()> {
        let mark = self.record.lock().high_water_mark;
        if self.synced_mark.load(Relaxed) < mark {
            self.file.0.sync_data()?;
            self.synced_mark.fetch_max(mark, Relaxed);
        }
        Ok(())
    }

    /// Durably sets the status. `Damaged` is final.
    pub(crate) fn set_status(&self, status: GuardStatus) -> io::Result<()> {
        self.is_damaged.fetch_or(status == GuardStatus::Damaged, SeqCst);
        let mut record = self.record.lock();
        if record.status != GuardStatus::Damaged {
            record.status = status;
        }
        record.write_to(&self.file.0)?;
        drop(record);
        self.file.0.sync_data()
    }
}
