//! Tells, without a read, that a row has not changed.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use twox_hash::XxHash3_64;

/// At 500 changes a second on one node, 4% of the logins that take 300 ms share a slot with a change.
const SLOT_COUNT: usize = 4096;

/// By hash of the key: the position of the last batch that wrote such a key.
pub(crate) struct Revisions(Box<[AtomicU64]>);

impl Default for Revisions {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Revisions {
    pub(crate) fn get_revision(&self, key: &[u8]) -> u64 {
        self.get_slot(key).load(SeqCst)
    }

    pub(crate) fn set_revision(&self, key: &[u8], position: u64) {
        self.get_slot(key).store(position, SeqCst);
    }

    fn get_slot(&self, key: &[u8]) -> &AtomicU64 {
        &self.0[XxHash3_64::oneshot(key) as usize % SLOT_COUNT]
    }
}
