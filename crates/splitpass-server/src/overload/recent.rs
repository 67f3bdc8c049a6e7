//! Remembers recent random values in constant memory.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// Exceeds the logins that a node serves in several seconds.
const SLOT_COUNT: usize = 1 << 19;

/// A direct-mapped set: a value is forgotten when a later one takes its slot.
pub(crate) struct RecentHashes(Box<[AtomicU32]>);

impl RecentHashes {
    pub(crate) fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }

    /// Returns whether `hash` is new.
    pub(crate) fn insert(&self, hash: u64) -> bool {
        let fingerprint = (hash / SLOT_COUNT as u64) as u32;
        self.0[hash as usize % SLOT_COUNT].swap(fingerprint, Relaxed) != fingerprint
    }
}
