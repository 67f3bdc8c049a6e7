//! A bounded concurrent map whose entries leave in insertion order.

use std::collections::VecDeque;
use std::hash::{BuildHasher as _, Hash};
use std::ops::Range;
use std::time::Duration;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::{Mutex, MutexGuard};
use splitpass_protocol::{AccountId, AttemptId, HandshakeId};

use super::pacer::{Pacer, TABLE_COST};

/// The number of independently locked parts of each in-memory table. A full shard rehashes in about
/// a millisecond.
pub(crate) const SHARD_COUNT: usize = 64;
/// The ring also holds removed entries, so it may be this many times longer than the capacity.
const ORDER_FACTOR: usize = 4;

/// A key with uniformly distributed bytes.
pub(crate) trait ShardKey: Copy + Eq + Hash {
    fn get_shard_byte(&self) -> u8;
}

impl ShardKey for AttemptId {
    fn get_shard_byte(&self) -> u8 {
        self.0[0]
    }
}

impl ShardKey for HandshakeId {
    fn get_shard_byte(&self) -> u8 {
        self.0[0]
    }
}

impl ShardKey for (AccountId, u64) {
    fn get_shard_byte(&self) -> u8 {
        // The first bytes select the partition, of which a node may own only a few.
        self.0.0[31]
    }
}

/// No method iterates over a hash table, so results do not depend on the hasher's random seed.
pub(crate) struct ExpiringMap<K, V>([Mutex<Shard<K, V>>; SHARD_COUNT]);

/// A ring, which is written and freed sequentially, and an index that is small enough for the caches.
pub(crate) struct Shard<K, V> {
    capacity: usize,
    /// In ascending order of time.
    entries: VecDeque<Entry<K, V>>,
    /// The sequence number of the first entry. It wraps around.
    first_number: u32,
    /// The sequence numbers of the entries that have a value.
    numbers: HashTable<u32>,
    hasher: RandomState,
}

struct Entry<K, V> {
    insertion_time_ns: u64,
    key: K,
    /// `None` after a removal.
    value: Option<V>,
}

impl<K: ShardKey, V> ExpiringMap<K, V> {
    pub(crate) fn new(capacity: usize) -> Self {
        Self(std::array::from_fn(|_| {
            Mutex::new(Shard {
                capacity: capacity.div_ceil(SHARD_COUNT),
                entries: VecDeque::new(),
                first_number: 0,
                numbers: HashTable::new(),
                hasher: RandomState::default(),
            })
        }))
    }

    /// Locks the shard that holds `key`.
    pub(crate) fn lock_shard(&self, key: &K) -> MutexGuard<'_, Shard<K, V>> {
        self.0[usize::from(key.get_shard_byte()) % SHARD_COUNT].lock()
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.0.iter().map(|shard| shard.lock().numbers.len()).sum()
    }

    /// Returns `convert` of each entry that was inserted during `period`.
    pub(crate) async fn collect_period<T>(
        &self,
        period: Range<Duration>,
        pacer: &mut Pacer<'_>,
        convert: impl Fn(&K, &V) -> T,
    ) -> Vec<T> {
        let mut results = Vec::new();
        for shard in &self.0 {
            let key_count = shard.lock().visit_period(&period, |key, value| {
                results.push(convert(key, value));
            });
            pacer.add_cost(key_count * TABLE_COST).await;
        }
        results
    }

    /// Removes the entries that were inserted before `cutoff`.
    pub(crate) async fn remove_older_than(&self, cutoff: Duration, pacer: &mut Pacer<'_>) {
        for shard in &self.0 {
            let key_count = shard.lock().remove_older_than(cutoff);
            pacer.add_cost(key_count * TABLE_COST).await;
        }
    }
}

impl<K: ShardKey, V> Shard<K, V> {
    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        self.entries[self.find_key(key)?].value.as_ref()
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.remove_value(self.find_key(key)?)
    }

    /// Sets the value of `key`, evicting the oldest entry if the shard is full. A key that is
    /// already present keeps its insertion time.
    pub(crate) fn insert(&mut self, key: K, value: V, time: Duration) {
        if let Some(index) = self.find_key(&key) {
            return self.entries[index].value = Some(value);
        }
        while self.numbers.len() >= self.capacity
            || self.entries.len() >= ORDER_FACTOR * self.capacity
            || self.entries.front().is_some_and(|entry| entry.value.is_none())
        {
            self.remove_oldest();
        }
        let Self { capacity, entries, first_number, numbers, hasher } = self;
        if entries.len() == entries.capacity() && entries.len() < *capacity {
            // Doubling could exceed the capacity.
            entries.reserve_exact(entries.len().clamp(1, *capacity - entries.len()));
        }
        let last_time_ns = entries.back().map_or(0, |entry| entry.insertion_time_ns);
        let number = first_number.wrapping_add(entries.len() as u32);
        let insertion_time_ns = last_time_ns.max(time.as_nanos() as u64);
        entries.push_back(Entry { insertion_time_ns, key, value: Some(value) });
        numbers.insert_unique(hasher.hash_one(key), number, |number| {
            hasher.hash_one(entries[number.wrapping_sub(*first_number) as usize].key)
        });
    }

    /// Returns the number of entries examined.
    fn visit_period(&self, period: &Range<Duration>, mut visit: impl FnMut(&K, &V)) -> usize {
        let indices = self.find_time(period.start)..self.find_time(period.end.max(period.start));
        for Entry { key, value, .. } in self.entries.range(indices.clone()) {
            value.iter().for_each(|value| visit(key, value));
        }
        indices.len()
    }

    /// Returns the number of entries examined.
    fn remove_older_than(&mut self, cutoff: Duration) -> usize {
        let entry_count = self.find_time(cutoff);
        (0..entry_count).for_each(|_| self.remove_oldest());
        if self.entries.is_empty() {
            (self.entries, self.numbers) = Default::default();
        }
        entry_count
    }

    fn find_key(&self, key: &K) -> Option<usize> {
        let get_index = |number: &u32| number.wrapping_sub(self.first_number) as usize;
        let has_key = |number: &u32| self.entries[get_index(number)].key == *key;
        self.numbers.find(self.hasher.hash_one(key), has_key).map(get_index)
    }

    fn find_time(&self, time: Duration) -> usize {
        self.entries.partition_point(|it| u128::from(it.insertion_time_ns) < time.as_nanos())
    }

    fn remove_value(&mut self, index: usize) -> Option<V> {
        let Entry { key, value, .. } = &mut self.entries[index];
        let (value, number) = (value.take()?, self.first_number.wrapping_add(index as u32));
        let entry = self.numbers.find_entry(self.hasher.hash_one(*key), |it| *it == number);
        entry.expect("each value has a number").remove();
        Some(value)
    }

    fn remove_oldest(&mut self) {
        self.remove_value(0);
        self.entries.pop_front();
        self.first_number = self.first_number.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(index: u8) -> HandshakeId {
        HandshakeId(std::array::from_fn(|offset| if offset == 1 { index } else { 0 }))
    }

    fn list_values(map: &ExpiringMap<HandshakeId, u8>, seconds: Range<u64>) -> Vec<u8> {
        let mut values = Vec::new();
        let period = Duration::from_secs(seconds.start)..Duration::from_secs(seconds.end);
        map.lock_shard(&build_key(0)).visit_period(&period, |_, value| values.push(*value));
        values
    }

    fn insert(map: &ExpiringMap<HandshakeId, u8>, index: u8) {
        let key = build_key(index);
        map.lock_shard(&key).insert(key, index, Duration::from_secs(index.into()));
    }

    #[test]
    fn full_shard_evicts_its_oldest_entry() {
        let map = ExpiringMap::new(3 * SHARD_COUNT);
        (0..5).for_each(|index| insert(&map, index));
        assert_eq!(list_values(&map, 0..9), [2, 3, 4]);
        assert_eq!(list_values(&map, 3..4), [3]);
        map.lock_shard(&build_key(0)).remove_older_than(Duration::from_secs(4));
        assert_eq!(list_values(&map, 0..9), [4]);
    }

    #[test]
    fn removed_keys_do_not_accumulate_behind_an_old_entry() {
        let map = ExpiringMap::new(2 * SHARD_COUNT);
        insert(&map, 0);
        for index in 1..100 {
            insert(&map, index);
            let mut shard = map.lock_shard(&build_key(index));
            assert_eq!(shard.remove(&build_key(index)), Some(index));
            assert!(shard.entries.len() <= 2 * ORDER_FACTOR);
        }
    }

    #[test]
    fn keys_are_found_after_the_sequence_number_wraps_around() {
        let map = ExpiringMap::new(20 * SHARD_COUNT);
        map.lock_shard(&build_key(0)).first_number = u32::MAX - 15;
        (0..30).for_each(|index| insert(&map, index));
        let shard = map.lock_shard(&build_key(0));
        for index in 0..30 {
            assert_eq!(shard.get(&build_key(index)), (index >= 10).then_some(&index));
        }
        assert_eq!(shard.entries.capacity(), 20);
    }
}
