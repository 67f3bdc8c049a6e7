//! The logins that have started at this instance and not finished yet. It does no I/O.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher as _, RandomState};
use std::net::IpAddr;

use parking_lot::Mutex;

const SHARD_COUNT: usize = 64;
/// About 60 MB.
pub const MAX_START_COUNT: usize = SHARD_COUNT * 3072;
/// By then most logins have finished, so a source soon regains the token for one that has finished
/// at another instance.
pub const FIRST_CHECK_DELAY_MS: i64 = 3000;

/// A source and a username. Only a login of both finishes a start.
pub type Key = (IpAddr, String);

pub struct PendingStarts {
    shards: [Mutex<Shard>; SHARD_COUNT],
    hasher: RandomState,
}

pub struct Start {
    pub time: i64,
    pub client_id: Option<String>,
}

#[derive(Default)]
struct Shard {
    entries: HashMap<Key, Entry>,
    start_count: usize,
}

#[derive(Default)]
struct Entry {
    /// The oldest first. It is not empty.
    starts: VecDeque<Start>,
    /// That of the last login that has finished a start, and must not finish another.
    login_time: i64,
    is_checked: bool,
}

impl PendingStarts {
    pub fn new() -> Self {
        Self { shards: std::array::from_fn(|_| Mutex::default()), hasher: RandomState::new() }
    }

    /// Returns `false` if the table is full.
    pub fn add_start(&self, key: Key, start: Start) -> bool {
        let mut shard = self.get_shard(&key).lock();
        if shard.start_count == MAX_START_COUNT / SHARD_COUNT {
            return false;
        }
        shard.start_count += 1;
        let create_entry = || Entry { starts: VecDeque::with_capacity(1), ..Entry::default() };
        let entry = shard.entries.entry(key).or_insert_with(create_entry);
        entry.starts.push_back(start);
        entry.is_checked = false;
        true
    }

    /// Removes the last start before a login, by a clock that may be `skew_ms` behind. Returns
    /// whether there was one.
    pub fn finish_start(&self, key: &Key, login_time: i64, skew_ms: i64) -> bool {
        let remove = |entry: &mut Entry| {
            let index = entry.starts.iter().rposition(|it| it.time <= login_time + skew_ms);
            let index = index.filter(|_| login_time > entry.login_time)?;
            entry.login_time = login_time;
            entry.starts.remove(index)
        };
        self.update_entry(key, remove).flatten().is_some()
    }

    /// Returns the keys that need their first check or have a start at or before `expired_time`, each
    /// with the time of its oldest start.
    pub fn list_due_keys(&self, time: i64, expired_time: i64) -> Vec<(Key, i64)> {
        let mut keys = Vec::new();
        for shard in &self.shards {
            for (key, entry) in &mut shard.lock().entries {
                let (oldest, newest) = (&entry.starts[0], &entry.starts[entry.starts.len() - 1]);
                let needs_check = !entry.is_checked && newest.time + FIRST_CHECK_DELAY_MS <= time;
                if needs_check || oldest.time <= expired_time {
                    entry.is_checked |= needs_check;
                    keys.push((key.clone(), oldest.time));
                }
            }
        }
        keys
    }

    /// Removes and returns the starts at or before `expired_time`.
    pub fn take_expired(&self, key: &Key, expired_time: i64) -> Vec<Start> {
        let drain = |entry: &mut Entry| {
            let count = entry.starts.iter().take_while(|it| it.time <= expired_time).count();
            entry.starts.drain(..count).collect()
        };
        self.update_entry(key, drain).unwrap_or_default()
    }

    /// `remove` may only remove starts.
    fn update_entry<T>(&self, key: &Key, remove: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        let shard = &mut *self.get_shard(key).lock();
        let entry = shard.entries.get_mut(key)?;
        let old_count = entry.starts.len();
        let result = remove(entry);
        shard.start_count -= old_count - entry.starts.len();
        match entry.starts.len() {
            0 => drop(shard.entries.remove(key)),
            count => entry.starts.shrink_to(2 * count),
        }
        Some(result)
    }

    fn get_shard(&self, key: &Key) -> &Mutex<Shard> {
        &self.shards[self.hasher.hash_one(key) as usize % SHARD_COUNT]
    }
}
