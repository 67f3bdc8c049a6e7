//! Rates and recent values in constant memory: a flood evicts nothing and allocates nothing.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use siphasher::sip::SipHasher13;

pub(super) const SLOT_COUNT: usize = 1 << 18;
/// One subscriber may hold a whole IPv6 /48, which gets this many times the limits of a /64.
const SITE_MULTIPLIER: u32 = 16;

/// A count-min sketch of rates: a source maps to two slots, and is refused only if both are exhausted.
///
/// A slot holds the time at which its bucket is full again (the generic cell rate algorithm).
pub struct RateTable {
    hasher: SipHasher13,
    full_times_ns: Box<[AtomicU64]>,
    interval_ns: u64,
    burst_ns: u64,
}

/// A direct-mapped set of random values. A value is forgotten when a later one takes its slot.
pub(super) struct RecentHashes(Box<[AtomicU32]>);

impl RateTable {
    /// Creates a table of 2 MiB in which every bucket is full. No source may know `key`.
    pub fn new(rate_per_second: NonZeroU32, burst_seconds: NonZeroU32, key: &[u8; 16]) -> Self {
        let second = Duration::from_secs(1);
        Self::with_interval(second / rate_per_second.get(), second * burst_seconds.get(), key)
    }

    /// Admits one event per `interval`, and those of `burst_duration` at once.
    pub fn with_interval(interval: Duration, burst_duration: Duration, key: &[u8; 16]) -> Self {
        Self {
            hasher: SipHasher13::new_with_key(key),
            full_times_ns: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            interval_ns: interval.as_nanos() as u64,
            burst_ns: burst_duration.as_nanos() as u64,
        }
    }

    /// Counts one event of `address` unless it is over the rate. `now` is monotonic.
    pub fn admit(&self, address: IpAddr, now: Duration) -> bool {
        self.list_prefixes(address)
            .all(|(slots, multiplier)| self.charge_slots(slots, multiplier, now))
    }

    /// As [`Self::admit`], for a source that is not an address.
    pub fn admit_key(&self, key: &[u8], now: Duration) -> bool {
        self.charge_slots(self.compute_slots(key), 1, now)
    }

    /// Returns whether [`Self::admit`] would refuse `address`.
    pub(super) fn is_exhausted(&self, address: IpAddr, now: Duration) -> bool {
        self.is_used_beyond(address, now, self.burst_ns.saturating_sub(self.interval_ns))
    }

    /// Returns whether `address` has used more than half of its burst.
    pub(super) fn is_half_used(&self, address: IpAddr, now: Duration) -> bool {
        self.is_used_beyond(address, now, self.burst_ns / 2)
    }

    /// Returns the slots of `address`, or for IPv6 of its /64 and /48, with their limits' multipliers.
    pub(super) fn list_prefixes(&self, address: IpAddr) -> impl Iterator<Item = ([usize; 2], u32)> {
        let (host, site) = match address.to_canonical() {
            IpAddr::V4(address) => (self.compute_slots(&address.octets()), None),
            IpAddr::V6(address) => {
                let octets = address.octets();
                (self.compute_slots(&octets[..8]), Some(self.compute_slots(&octets[..6])))
            }
        };
        [(host, 1)].into_iter().chain(site.map(|slots| (slots, SITE_MULTIPLIER)))
    }

    fn compute_slots(&self, bytes: &[u8]) -> [usize; 2] {
        let (hash, row_length) = (self.hasher.hash(bytes), SLOT_COUNT / 2);
        [hash as usize % row_length, row_length + (hash >> 32) as usize % row_length]
    }

    fn charge_slots(&self, slots: [usize; 2], multiplier: u32, now: Duration) -> bool {
        let (now_ns, cost_ns) = (now.as_nanos() as u64, self.interval_ns / u64::from(multiplier));
        let charge = |full_time_ns: u64| {
            Some(full_time_ns.max(now_ns) + cost_ns).filter(|time| *time <= now_ns + self.burst_ns)
        };
        slots
            .map(|slot| self.full_times_ns[slot].try_update(Relaxed, Relaxed, charge).is_ok())
            .contains(&true)
    }

    fn is_used_beyond(&self, address: IpAddr, now: Duration, used_ns: u64) -> bool {
        let threshold_ns = now.as_nanos() as u64 + used_ns;
        self.list_prefixes(address).any(|(slots, _)| {
            slots.iter().all(|slot| self.full_times_ns[*slot].load(Relaxed) > threshold_ns)
        })
    }
}

impl RecentHashes {
    pub(super) fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }

    /// Returns whether `hash` is new.
    pub(super) fn insert(&self, hash: u64) -> bool {
        self.0[hash as usize % SLOT_COUNT].swap((hash >> 32) as u32, Relaxed) != (hash >> 32) as u32
    }

    /// Returns whether `hash` was present.
    pub(super) fn remove(&self, hash: u64) -> bool {
        let slot = &self.0[hash as usize % SLOT_COUNT];
        slot.compare_exchange((hash >> 32) as u32, 0, Relaxed, Relaxed).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::RateLimitConfig;

    fn build_table() -> RateTable {
        let config = RateLimitConfig::default();
        RateTable::new(config.starts_per_second, config.burst_seconds, &[1; 16])
    }

    fn count_admitted(table: &RateTable, address: &str, now_s: u64) -> usize {
        let address = address.parse().unwrap();
        (0..1000).filter(|_| table.admit(address, Duration::from_secs(now_s))).count()
    }

    #[test]
    fn admits_a_burst_and_then_the_rate() {
        let table = build_table();
        assert_eq!(count_admitted(&table, "192.0.2.1", 0), 200);
        assert_eq!(count_admitted(&table, "::ffff:192.0.2.1", 1), 20);
        assert_eq!(count_admitted(&table, "192.0.2.2", 1), 200);
    }

    #[test]
    fn limits_ipv6_by_prefix() {
        let table = build_table();
        assert_eq!(count_admitted(&table, "2001:db8:0:1::1", 0), 200);
        assert_eq!(count_admitted(&table, "2001:db8:0:1::2", 0), 0);
        let count_subnet = |n| count_admitted(&table, &format!("2001:db8:1:{n:x}::"), 0);
        assert_eq!((0..100).map(count_subnet).sum::<usize>(), 16 * 200);
    }
}
