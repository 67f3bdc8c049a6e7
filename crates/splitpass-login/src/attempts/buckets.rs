//! Token buckets for any number of keys, in fixed memory.

use std::hash::{BuildHasher as _, Hash, RandomState};
use std::time::Duration;

use parking_lot::Mutex;

/// An empty bucket is full again after this time.
pub const REFILL_DURATION: Duration = Duration::from_secs(1200);
/// 2 MiB of slots.
const SET_COUNT: usize = 1 << 14;
const SLOTS_PER_SET: usize = 8;

/// No two keys share a bucket. A new key evicts the fullest bucket of its set, so a flood of keys
/// neither refuses another key nor refills an empty bucket.
pub struct Buckets {
    sets: Box<[Mutex<[Slot; SLOTS_PER_SET]>]>,
    hasher: RandomState,
    capacity: u64,
    /// The nanoseconds in which a bucket gains a token.
    interval: u64,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u64,
    /// When the bucket is full, in nanoseconds.
    full_time: u64,
}

impl Buckets {
    /// `capacity` must be positive.
    pub fn new(capacity: u64) -> Self {
        Self {
            sets: (0..SET_COUNT).map(|_| Mutex::default()).collect(),
            hasher: RandomState::new(),
            capacity,
            interval: (REFILL_DURATION.as_nanos() as u64 / capacity).max(1),
        }
    }

    pub fn get_interval(&self) -> Duration {
        Duration::from_nanos(self.interval)
    }

    /// Returns whether the bucket of `key` had a token.
    pub fn take_token(&self, key: impl Hash, now: Duration) -> bool {
        let (hash, now) = (self.hasher.hash_one(key), now.as_nanos() as u64);
        let mut set = self.sets[hash as usize % SET_COUNT].lock();
        let slot = set.iter_mut().min_by_key(|slot| (slot.hash != hash, slot.full_time));
        let slot = slot.expect("a set has slots");
        let full_time = if slot.hash == hash { slot.full_time.max(now) } else { now };
        let has_token = (full_time - now).div_ceil(self.interval) < self.capacity;
        if has_token {
            *slot = Slot { hash, full_time: full_time + self.interval };
        }
        has_token
    }

    /// Tokens beyond the capacity are lost.
    pub fn add_tokens(&self, key: impl Hash, count: u64) {
        self.use_slot(key, |slot| {
            slot.full_time = slot.full_time.saturating_sub(count * self.interval)
        });
    }

    pub fn count_missing_tokens(&self, key: impl Hash, now: Duration) -> u64 {
        let full_time = self.use_slot(key, |slot| slot.full_time).unwrap_or(0);
        full_time.saturating_sub(now.as_nanos() as u64).div_ceil(self.interval)
    }

    fn use_slot<T>(&self, key: impl Hash, function: impl FnOnce(&mut Slot) -> T) -> Option<T> {
        let hash = self.hasher.hash_one(key);
        let mut set = self.sets[hash as usize % SET_COUNT].lock();
        set.iter_mut().find(|slot| slot.hash == hash).map(function)
    }
}
