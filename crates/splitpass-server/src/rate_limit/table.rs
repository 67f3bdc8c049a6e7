//! Rates per source address, in constant memory.
//!
//! A table is a count-min sketch: a source maps to two slots, by a hash with a random key, and is
//! refused only if both are exhausted. A flood of sources evicts nothing and allocates nothing.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(super) const SLOT_COUNT: usize = 1 << 18;
/// One subscriber may hold a whole IPv6 /48, which gets this many times the limits of a /64.
const SITE_MULTIPLIER: u32 = 16;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The slots of one address: for IPv6, those of its /64 and of its /48.
#[derive(Clone, Copy, Hash)]
pub struct Source {
    host: Slots,
    site: Option<Slots>,
}

type Slots = [usize; 2];

/// The generic cell rate algorithm: a slot holds the time at which its bucket is full again.
pub struct RateTable {
    full_times_ns: Box<[AtomicU64]>,
    interval_ns: u64,
    burst_ns: u64,
}

impl Source {
    /// Hashes `address`.
    pub fn new(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address) => Self { host: compute_slots(&address.octets()), site: None },
            IpAddr::V6(address) => Self {
                host: compute_slots(&address.octets()[..8]),
                site: Some(compute_slots(&address.octets()[..6])),
            },
        }
    }

    /// Returns a source that is not an address.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self { host: compute_slots(bytes), site: None }
    }

    /// Returns each prefix's slots, with the multiplier of its limits.
    pub(super) fn list_prefixes(self) -> impl Iterator<Item = (Slots, u32)> {
        [(self.host, 1)].into_iter().chain(self.site.map(|slots| (slots, SITE_MULTIPLIER)))
    }
}

fn compute_slots(bytes: &[u8]) -> Slots {
    let (hash, row_length) = (HASHER.hash_one(bytes), SLOT_COUNT / 2);
    [hash as usize % row_length, row_length + (hash >> 32) as usize % row_length]
}

impl RateTable {
    /// Creates a table of 2 MiB in which every bucket is full.
    pub fn new(rate_per_second: NonZeroU32, burst_seconds: NonZeroU32) -> Self {
        let second = Duration::from_secs(1);
        Self::with_interval(second / rate_per_second.get(), second * burst_seconds.get())
    }

    /// Admits one request per `interval`, and those of `burst_duration` at once.
    pub(crate) fn with_interval(interval: Duration, burst_duration: Duration) -> Self {
        Self {
            full_times_ns: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            interval_ns: interval.as_nanos() as u64,
            burst_ns: burst_duration.as_nanos() as u64,
        }
    }

    /// Counts one event of `source` unless it is over the rate. `now` is monotonic.
    pub fn admit(&self, source: Source, now: Duration) -> bool {
        let now_ns = now.as_nanos() as u64;
        source.list_prefixes().all(|(slots, multiplier)| {
            let cost_ns = self.interval_ns / u64::from(multiplier);
            let [first, second] = slots.map(|slot| {
                let charge = |full_time_ns: u64| {
                    let full_time_ns = full_time_ns.max(now_ns) + cost_ns;
                    (full_time_ns <= now_ns + self.burst_ns).then_some(full_time_ns)
                };
                self.full_times_ns[slot].try_update(Relaxed, Relaxed, charge).is_ok()
            });
            first || second
        })
    }

    /// Returns whether [`Self::admit`] would refuse `source`.
    pub(super) fn is_exhausted(&self, source: Source, now: Duration) -> bool {
        self.is_used_beyond(source, now, self.burst_ns.saturating_sub(self.interval_ns))
    }

    /// Returns whether `source` has used more than half of its burst.
    pub(super) fn is_half_used(&self, source: Source, now: Duration) -> bool {
        self.is_used_beyond(source, now, self.burst_ns / 2)
    }

    fn is_used_beyond(&self, source: Source, now: Duration, used_ns: u64) -> bool {
        let threshold_ns = now.as_nanos() as u64 + used_ns;
        source.list_prefixes().any(|(slots, _)| {
            slots.iter().all(|slot| self.full_times_ns[*slot].load(Relaxed) > threshold_ns)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RateLimitConfig;

    fn build_table() -> RateTable {
        let config = RateLimitConfig::default();
        RateTable::new(config.starts_per_second, config.burst_seconds)
    }

    fn count_admitted(table: &RateTable, address: &str, now_s: u64) -> usize {
        let source = Source::new(address.parse().unwrap());
        (0..1000).filter(|_| table.admit(source, Duration::from_secs(now_s))).count()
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
