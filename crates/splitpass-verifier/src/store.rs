//! Where a verifier keeps its open challenges and used tokens.

use std::collections::{BTreeMap, VecDeque};
use std::future::ready;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::Zeroizing;

use crate::clock::ClockReading;
use crate::{Client, PlatformFuture, ThreadSafe};

/// The result of a call to an [`ExpiringStore`].
pub type StoreFuture<T> = PlatformFuture<Result<T, StoreError>>;

/// A map that all of an application's verifiers share. The values of challenges are secret.
///
/// A key is `challenge/` or `token/`, and then hexadecimal digits.
pub trait ExpiringStore: ThreadSafe + 'static {
    /// Atomically inserts `key` for at least `lifetime` unless it exists, and returns whether it
    /// did: Redis `SET NX PX`.
    fn add(&self, key: &str, value: &str, lifetime: Duration) -> StoreFuture<bool>;

    /// Returns the value of `key`.
    fn get(&self, key: &str) -> StoreFuture<Option<String>>;

    /// Atomically removes `key`, and returns whether it existed.
    fn delete(&self, key: &str) -> StoreFuture<bool>;
}

/// Why an [`ExpiringStore`] could not serve a call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the verifier's store failed: {0}")]
pub struct StoreError(pub String);

/// Holds the latest `capacity` insertions. An entry expires once both clocks have passed its
/// lifetime, and all older entries have expired.
pub(crate) struct ExpiringMap {
    capacity: usize,
    entries: BTreeMap<String, Entry>,
    /// Each insertion's key, time and lifetime. A removed entry stays here.
    insertions: VecDeque<(String, ClockReading, Duration)>,
}

pub(crate) struct Entry {
    value: Zeroizing<String>,
    pub time: ClockReading,
}

/// The default store, which one process has to itself. It evicts, so it must hold no used token.
pub(crate) struct MemoryStore {
    client: Client,
    map: Mutex<ExpiringMap>,
}

impl ExpiringMap {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, entries: BTreeMap::new(), insertions: VecDeque::new() }
    }

    pub fn add(&mut self, key: &str, value: &str, lifetime: Duration, now: ClockReading) -> bool {
        if self.get(key, now).is_some() {
            return false;
        }
        if self.insertions.len() >= self.capacity {
            self.remove_oldest();
        }
        let value = Zeroizing::new(value.to_owned());
        self.entries.insert(key.to_owned(), Entry { value, time: now });
        self.insertions.push_back((key.to_owned(), now, lifetime));
        true
    }

    pub fn get(&mut self, key: &str, now: ClockReading) -> Option<&Entry> {
        while (self.insertions.front())
            .is_some_and(|(_, time, lifetime)| time.get_min_age(now) >= *lifetime)
        {
            self.remove_oldest();
        }
        self.entries.get(key)
    }

    pub fn remove(&mut self, key: &str) -> bool {
        self.entries.remove(key).is_some()
    }

    fn remove_oldest(&mut self) {
        if let Some((key, time, _)) = self.insertions.pop_front()
            && self.entries.get(&key).is_some_and(|entry| entry.time == time)
        {
            self.entries.remove(&key);
        }
    }
}

impl MemoryStore {
    pub fn new(client: &Client, capacity: usize) -> Self {
        Self { client: client.clone(), map: Mutex::new(ExpiringMap::new(capacity)) }
    }
}

impl ExpiringStore for MemoryStore {
    fn add(&self, key: &str, value: &str, lifetime: Duration) -> StoreFuture<bool> {
        let now = ClockReading::read(&self.client);
        Box::pin(ready(Ok(self.map.lock().add(key, value, lifetime, now))))
    }

    fn get(&self, key: &str) -> StoreFuture<Option<String>> {
        let now = ClockReading::read(&self.client);
        Box::pin(ready(Ok(self.map.lock().get(key, now).map(|entry| (*entry.value).clone()))))
    }

    fn delete(&self, key: &str) -> StoreFuture<bool> {
        Box::pin(ready(Ok(self.map.lock().remove(key))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;

    const LIFETIME: Duration = Duration::from_millis(10);

    fn build_time(wall_ms: u64, monotonic_ms: u64) -> ClockReading {
        let monotonic_time = Duration::from_millis(monotonic_ms);
        ClockReading { wall_time: Timestamp(wall_ms), monotonic_time }
    }

    #[test]
    fn full_map_evicts_the_oldest_challenge() {
        let (mut map, now) = (ExpiringMap::new(2), build_time(0, 0));
        for key in ["a", "b", "c"] {
            assert!(map.add(key, key, LIFETIME, now));
        }
        assert_eq!(["a", "b", "c"].map(|key| map.get(key, now).is_some()), [false, true, true]);
    }

    #[test]
    fn entry_stays_until_both_clocks_pass_its_lifetime() {
        let mut map = ExpiringMap::new(2);
        let mut add = |key, now| map.add(key, key, LIFETIME, now);
        assert_eq!(["a", "b", "a"].map(|key| add(key, build_time(0, 0))), [true, true, false]);
        assert!(!add("a", build_time(1000, 9)));
        assert!(!add("a", build_time(9, 1000)));
        assert!(add("a", build_time(10, 10)));
    }
}
