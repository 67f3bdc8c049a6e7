//! A bounded map whose entries expire.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

/// Holds at most the latest `capacity` insertions. Its keys are random, so none is inserted twice.
pub struct ExpiringMap<K, V> {
    lifetime: Duration,
    capacity: usize,
    entries: HashMap<K, V>,
    insertions: VecDeque<(K, Instant)>,
}

impl<K: Clone + Eq + Hash, V: Clone> ExpiringMap<K, V> {
    pub fn new(lifetime: Duration, capacity: usize) -> Self {
        Self { lifetime, capacity, entries: HashMap::new(), insertions: VecDeque::new() }
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.entries.insert(key.clone(), value);
        self.insertions.push_back((key, Instant::now()));
        self.remove_oldest();
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        self.remove_oldest();
        self.entries.get(key).cloned()
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key)
    }

    fn remove_oldest(&mut self) {
        while let Some((key, time)) = self.insertions.front()
            && (time.elapsed() >= self.lifetime || self.insertions.len() > self.capacity)
        {
            self.entries.remove(key);
            self.insertions.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_end_with_their_lifetime_or_the_capacity() {
        let mut map = ExpiringMap::new(Duration::MAX, 2);
        (1..=3).for_each(|key| map.insert(key, key));
        assert_eq!([1, 2, 3].map(|key| map.get(&key)), [None, Some(2), Some(3)]);
        map.lifetime = Duration::ZERO;
        assert_eq!(map.get(&3), None);
    }
}
