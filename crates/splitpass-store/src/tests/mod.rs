//! Tests that need access to checkpoints or injected faults.

mod corruption;
mod digests;
mod durability;
mod erasure;
pub(crate) mod faults;
mod files;
mod internal_pages;
mod lookups;
mod model;
mod origin;
mod pages;
mod prefetch;
mod resources;
mod revisions;
mod runs;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use splitpass_protocol::store::{
    LogPosition, Mutation, Store, StoreError, StoreOrigin, Table, WriteBatch,
};
use tempfile::TempDir;

use self::faults::{Faults, set_faults};
use crate::checkpoint::{CheckpointMode, write_checkpoint};
use crate::{DiskStore, StoreOptions};

/// An initialized, empty store.
struct Fixture {
    root: PathBuf,
    options: StoreOptions,
    _directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let mut options = StoreOptions::new(root.join("data"));
        options.checkpoint_grace_period = Duration::ZERO;
        DiskStore::initialize(&options, |store| Ok(store.get_written_position())).unwrap();
        Self { root, options, _directory: directory }
    }

    #[track_caller]
    fn open_expecting(&self, expected_origin: StoreOrigin) -> DiskStore {
        let store = DiskStore::open(&self.options).unwrap();
        assert_eq!(store.get_origin(), expected_origin);
        store
    }

    fn set_faults(&self, faults: Faults) {
        set_faults(&self.root, faults);
    }

    /// Inverts the first byte of each occurrence of `pattern` in the files of `subdirectory`.
    fn corrupt_pattern(&self, subdirectory: &str, pattern: &[u8]) {
        self.flip_bits(subdirectory, pattern, 0xff);
    }

    /// Flips the bits of `mask` in the first byte of each occurrence of `pattern`.
    fn flip_bits(&self, subdirectory: &str, pattern: &[u8], mask: u8) {
        let mut match_count = 0;
        for entry in fs::read_dir(self.options.directory.join(subdirectory)).unwrap() {
            let path = entry.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            while let Some(index) = bytes.windows(pattern.len()).position(|found| found == pattern)
            {
                bytes[index] ^= mask;
                match_count += 1;
            }
            fs::write(path, bytes).unwrap();
        }
        assert_ne!(match_count, 0);
    }
}

fn write_row(
    store: &DiskStore,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<LogPosition, StoreError> {
    let (key, value) = (key.to_vec(), value.map(<[u8]>::to_vec));
    store.write(WriteBatch(vec![Mutation { table: Table::Records, key, value }]))
}

fn put_durably(store: &DiskStore, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
    block_on(store.wait_until_durable(write_row(store, key, Some(value))?))
}

fn list_keys(store: &DiskStore) -> Vec<String> {
    let rows = store.scan(Table::Records, &[], &[0xff], usize::MAX).unwrap();
    rows.into_iter().map(|(key, _)| String::from_utf8(key).unwrap()).collect()
}

fn run_checkpoint(store: &DiskStore, mode: CheckpointMode) -> Result<(), StoreError> {
    write_checkpoint(&store.engine, &mut store.engine.database_state.lock(), mode)
}

/// Copies files over those in `destination`, which keep their inodes.
fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap() {
        let path = entry.unwrap().path();
        let target = destination.join(path.file_name().unwrap());
        match path.is_dir() {
            true => copy_directory(&path, &target),
            false => fs::write(target, fs::read(path).unwrap()).unwrap(),
        }
    }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        std::thread::sleep(Duration::from_millis(5));
    }
}
