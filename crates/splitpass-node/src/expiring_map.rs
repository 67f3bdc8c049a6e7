//! A bounded concurrent map whose entries leave in insertion order.

use std::collections::VecDeque;
use std::hash::Hash;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use splitpass_protocol::{AccountId, AttemptId, HandshakeId};

use super::pacer::{Pacer, TABLE_COST};

/// The number of independently locked parts of each in-memory table. A full shard rehashes in about
/// a millisecond.
pub(crate) const SHARD_COUNT: usize = 64;
/// The order queue also holds removed keys, so it may be this many times longer than the map.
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

/// No method iterates over a hash map, so results do not depend on the hasher's random seed.
pub(crate) struct ExpiringMap<K, V>([Mutex<Shard<K, V>>; SHARD_COUNT]);

pub(crate) struct Shard<K, V> {
    capacity: usize,
    values: HashMap<K, V>,
    /// Keys with their insertion times, in ascending order of time.
    order: VecDeque<(Duration, K)>,
}

impl<K: ShardKey, V> ExpiringMap<K, V> {
    pub(crate) fn new(capacity: usize) -> Self {
        let capacity = capacity.div_ceil(SHARD_COUNT);
        Self(std::array::from_fn(|_| {
            Mutex::new(Shard { capacity, values: HashMap::default(), order: VecDeque::new() })
        }))
    }

    /// Locks the shard that holds `key`.
    pub(crate) fn lock_shard(&self, key: &K) -> MutexGuard<'_, Shard<K, V>> {
        self.0[usize::from(key.get_shard_byte()) % SHARD_COUNT].lock()
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.0.iter().map(|shard| shard.lock().values.len()).sum()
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
        self.values.get(key)
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.values.remove(key)
    }

    /// Sets the value of `key`, evicting the oldest entry if the shard is full. A key that is
    /// already present keeps its insertion time.
    pub(crate) fn insert(&mut self, key: K, value: V, time: Duration) {
        if self.values.insert(key, value).is_some() {
            return;
        }
        // Before the push, which would double a full queue's allocation.
        while self.values.len() > self.capacity || self.order.len() >= ORDER_FACTOR * self.capacity
        {
            self.remove_oldest();
        }
        let last_time = self.order.back().map_or(time, |(last_time, _)| *last_time);
        self.order.push_back((time.max(last_time), key));
    }

    /// Returns the number of keys examined.
    fn visit_period(&self, period: &Range<Duration>, mut visit: impl FnMut(&K, &V)) -> usize {
        let indices = self.find_index(period.start)..self.find_index(period.end.max(period.start));
        for (_, key) in self.order.range(indices.clone()) {
            if let Some(value) = self.values.get(key) {
                visit(key, value);
            }
        }
        indices.len()
    }

    /// Returns the number of keys examined.
    fn remove_older_than(&mut self, cutoff: Duration) -> usize {
        let key_count = self.find_index(cutoff);
        (0..key_count).for_each(|_| self.remove_oldest());
        if self.order.is_empty() {
            self.values.shrink_to(0);
            self.order.shrink_to(0);
        }
        key_count
    }

    fn find_index(&self, time: Duration) -> usize {
        self.order.partition_point(|(insertion_time, _)| *insertion_time < time)
    }

    fn remove_oldest(&mut self) {
        if let Some((_, key)) = self.order.pop_front() {
            self.values.remove(&key);
        }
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
    fn removed_keys_do_not_accumulate() {
        let map = ExpiringMap::new(SHARD_COUNT);
        for index in 0..100 {
            insert(&map, index);
            map.lock_shard(&build_key(index)).remove(&build_key(index));
        }
        assert_eq!(map.lock_shard(&build_key(0)).order.len(), ORDER_FACTOR);
    }
}
