//! Limits on each source address, in constant memory.
//!
//! Each limit is a count-min sketch: a source maps to two slots, by a hash with a random key, and is
//! refused only if both are exhausted. A flood of sources evicts nothing and allocates nothing.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ipnet::IpNet;

use crate::RateLimitConfig;

const SLOT_COUNT: usize = 1 << 18;
/// One subscriber may hold a whole IPv6 /48, which gets this many times the limits of a /64.
const SITE_MULTIPLIER: u32 = 16;

/// The limits of [`RateLimitConfig`].
pub(crate) struct RateLimiter {
    hasher: RandomState,
    start_time: Instant,
    trusted_proxies: Vec<IpNet>,
    connections: RateTable,
    requests: RateTable,
    starts: RateTable,
    open_connection_counts: Box<[AtomicU32]>,
    max_open_connections: u32,
}

/// The slots of one address: for IPv6, those of its /64 and of its /48.
#[derive(Clone, Copy)]
struct Source {
    host: Slots,
    site: Option<Slots>,
}

/// One open connection of a [`Source`].
pub(crate) struct SourcePermit {
    limiter: Arc<RateLimiter>,
    source: Source,
}

type Slots = [usize; 2];

/// The generic cell rate algorithm: a slot holds the time at which its bucket is full again.
struct RateTable {
    full_times_ns: Box<[AtomicU64]>,
    interval_ns: u64,
    burst_ns: u64,
}

impl RateLimiter {
    /// Returns `None` if the limits are disabled.
    pub(crate) fn new(config: &RateLimitConfig) -> Option<Arc<Self>> {
        config.enabled.then(|| {
            Arc::new(Self {
                hasher: RandomState::new(),
                start_time: Instant::now(),
                trusted_proxies: config.trusted_proxies.clone(),
                connections: RateTable::new(config.connections_per_second, config.burst_seconds),
                requests: RateTable::new(config.requests_per_second, config.burst_seconds),
                starts: RateTable::new(config.starts_per_second, config.burst_seconds),
                open_connection_counts: (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect(),
                max_open_connections: config.max_open_connections.get(),
            })
        })
    }

    pub(crate) fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&address.to_canonical()))
    }

    /// Returns the source of a request that arrived from `address`.
    ///
    /// A client can write anything at the start of `X-Forwarded-For`, so the source is the last
    /// entry that is not itself a trusted proxy. `forwarded_addresses` begins with the last.
    pub(crate) fn identify_source(
        &self,
        mut address: IpAddr,
        mut forwarded_addresses: impl Iterator<Item = IpAddr>,
    ) -> IpAddr {
        while self.is_trusted_proxy(address)
            && let Some(forwarded_address) = forwarded_addresses.next()
        {
            address = forwarded_address;
        }
        address
    }

    /// Returns `None` if `address` opens connections too fast or has too many open.
    pub(crate) fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<SourcePermit> {
        let source = self.hash_address(address);
        let mut is_admitted = self.connections.admit(source, self.start_time.elapsed());
        for (slots, multiplier) in source.list_prefixes() {
            let [first, second] =
                slots.map(|slot| self.open_connection_counts[slot].fetch_add(1, Relaxed));
            is_admitted &= first.min(second) < self.max_open_connections.saturating_mul(multiplier);
        }
        let permit = SourcePermit { limiter: Arc::clone(self), source };
        is_admitted.then_some(permit)
    }

    pub(crate) fn admit_request(&self, address: IpAddr, is_start: bool) -> bool {
        let (source, now) = (self.hash_address(address), self.start_time.elapsed());
        // A refused start uses none of the budget that finishes the admitted ones.
        (!is_start || self.starts.admit(source, now)) && self.requests.admit(source, now)
    }

    fn hash_address(&self, address: IpAddr) -> Source {
        let hash_prefix = |prefix: &[u8]| {
            let hash = self.hasher.hash_one(prefix);
            let row_length = SLOT_COUNT / 2;
            [hash as usize % row_length, row_length + (hash >> 32) as usize % row_length]
        };
        match address.to_canonical() {
            IpAddr::V4(address) => Source { host: hash_prefix(&address.octets()), site: None },
            IpAddr::V6(address) => Source {
                host: hash_prefix(&address.octets()[..8]),
                site: Some(hash_prefix(&address.octets()[..6])),
            },
        }
    }
}

impl Source {
    /// Returns each prefix's slots, with the multiplier of its limits.
    fn list_prefixes(self) -> impl Iterator<Item = (Slots, u32)> {
        [(self.host, 1)].into_iter().chain(self.site.map(|slots| (slots, SITE_MULTIPLIER)))
    }
}

impl Drop for SourcePermit {
    fn drop(&mut self) {
        for slot in self.source.list_prefixes().flat_map(|(slots, _)| slots) {
            self.limiter.open_connection_counts[slot].fetch_sub(1, Relaxed);
        }
    }
}

impl RateTable {
    fn new(rate_per_second: NonZeroU32, burst_seconds: NonZeroU32) -> Self {
        Self {
            full_times_ns: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            interval_ns: 1_000_000_000 / u64::from(rate_per_second.get()),
            burst_ns: 1_000_000_000 * u64::from(burst_seconds.get()),
        }
    }

    fn admit(&self, source: Source, now: Duration) -> bool {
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
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_limiter() -> Arc<RateLimiter> {
        let config = RateLimitConfig {
            max_open_connections: NonZeroU32::new(2).unwrap(),
            trusted_proxies: vec!["10.0.0.0/8".parse().unwrap()],
            ..RateLimitConfig::default()
        };
        RateLimiter::new(&config).unwrap()
    }

    fn count_admitted_starts(limiter: &RateLimiter, address: &str, now_s: u64) -> usize {
        let source = limiter.hash_address(address.parse().unwrap());
        (0..1000).filter(|_| limiter.starts.admit(source, Duration::from_secs(now_s))).count()
    }

    #[test]
    fn admits_a_burst_and_then_the_rate() {
        let limiter = build_limiter();
        assert_eq!(count_admitted_starts(&limiter, "192.0.2.1", 0), 200);
        assert_eq!(count_admitted_starts(&limiter, "::ffff:192.0.2.1", 1), 20);
        assert_eq!(count_admitted_starts(&limiter, "192.0.2.2", 1), 200);
    }

    #[test]
    fn limits_ipv6_by_prefix() {
        let limiter = build_limiter();
        assert_eq!(count_admitted_starts(&limiter, "2001:db8:0:1::1", 0), 200);
        assert_eq!(count_admitted_starts(&limiter, "2001:db8:0:1::2", 0), 0);
        let count_subnet = |n| count_admitted_starts(&limiter, &format!("2001:db8:1:{n:x}::"), 0);
        assert_eq!((0..100).map(count_subnet).sum::<usize>(), 16 * 200);
    }

    #[test]
    fn bounds_open_connections() {
        let limiter = build_limiter();
        let admit = || limiter.admit_connection("192.0.2.1".parse().unwrap());
        let (first, _second) = (admit().unwrap(), admit().unwrap());
        assert!(admit().is_none());
        drop(first);
        assert!(admit().is_some());
    }

    #[test]
    fn believes_only_entries_that_a_trusted_proxy_added() {
        let limiter = build_limiter();
        let parse_address = |text: &str| text.parse().unwrap();
        for (address, entries, expected_address) in [
            ("192.0.2.1", "192.0.2.9", "192.0.2.1"),
            ("10.0.0.1", "192.0.2.9,192.0.2.2", "192.0.2.2"),
            ("10.0.0.1", "192.0.2.9,2001:db8::1,10.0.0.2", "2001:db8::1"),
        ] {
            let forwarded_addresses = entries.rsplit(',').map(parse_address);
            let source = limiter.identify_source(parse_address(address), forwarded_addresses);
            assert_eq!(source, parse_address(expected_address), "{entries}");
        }
    }
}
