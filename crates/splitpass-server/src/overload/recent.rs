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
        let (slot, fingerprint) = self.locate_slot(hash);
        slot.swap(fingerprint, Relaxed) != fingerprint
    }

    /// Returns whether `hash` was present.
    pub(crate) fn remove(&self, hash: u64) -> bool {
        let (slot, fingerprint) = self.locate_slot(hash);
        slot.compare_exchange(fingerprint, 0, Relaxed, Relaxed).is_ok()
    }

    fn locate_slot(&self, hash: u64) -> (&AtomicU32, u32) {
        (&self.0[hash as usize % SLOT_COUNT], (hash / SLOT_COUNT as u64) as u32)
    }
}
