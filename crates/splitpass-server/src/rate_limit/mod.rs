//! Limits on each source address, for every kind of request and independent of its carrier.
//!
//! A limit must not cost an account guess budget, which happens if an operator evaluates a login that
//! then cannot finish. Two rules prevent that:
//! - An admitted start pays for the requests that complete it, so no limit refuses those.
//! - Operators see nearly the same traffic from a source. When one of them refuses a start, the
//!   source has used over half of its burst at the others, and they answer with a reservation. The
//!   client claims reservations only if it has three.

mod credits;
mod table;

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ipnet::IpNet;
use splitpass_protocol::message::{Refusal, Request};

use self::credits::{Credits, FollowUp};
use self::table::SLOT_COUNT;
pub(crate) use self::table::{RateTable, Source};
use crate::RateLimitConfig;
use crate::config::require_nonzero;

/// A source whose requests are refused more often than this is flooding the node.
const REFUSALS_PER_SECOND: NonZeroU32 = require_nonzero::<1_000>();
/// The burst of the high rates. A longer one would fill a worker's queue and cause shedding.
const SHORT_BURST_SECONDS: NonZeroU32 = NonZeroU32::MIN;

/// The limits of [`RateLimitConfig`].
pub(crate) struct RateLimiter {
    start_time: Instant,
    trusted_proxies: Vec<IpNet>,
    back_ends: Vec<IpNet>,
    starts: RequestLimit,
    session_checks: RequestLimit,
    requests: RequestLimit,
    refusals: RateTable,
    credits: Credits,
    connections: RateTable,
    open_connection_counts: Box<[AtomicU32]>,
    max_open_connections: u32,
}

/// A request that is over a limit.
#[derive(Debug)]
pub(crate) struct Excess {
    /// Names the limit.
    pub(crate) refusal: Refusal,
    /// Whether even the refusals are too many. The carrier must then drop the request, or delay the
    /// reply and all further input.
    pub(crate) is_flood: bool,
}

/// One open connection of a [`Source`].
pub(crate) struct SourcePermit {
    limiter: Arc<RateLimiter>,
    source: Source,
}

struct RequestLimit {
    table: RateTable,
    description: String,
}

impl RateLimiter {
    /// Returns `None` if the limits are disabled.
    pub(crate) fn new(config: &RateLimitConfig) -> Option<Arc<Self>> {
        let build_limit = |key: &str, rate: NonZeroU32, burst_seconds| RequestLimit {
            table: RateTable::new(rate, burst_seconds),
            description: format!("rate_limit.{key} is {rate}"),
        };
        let burst = config.burst_seconds;
        config.enabled.then(|| {
            Arc::new(Self {
                start_time: Instant::now(),
                trusted_proxies: config.trusted_proxies.clone(),
                back_ends: config.back_ends.clone(),
                starts: build_limit("starts_per_second", config.starts_per_second, burst),
                session_checks: build_limit(
                    "session_checks_per_second",
                    config.session_checks_per_second,
                    SHORT_BURST_SECONDS,
                ),
                requests: build_limit("requests_per_second", config.requests_per_second, burst),
                refusals: RateTable::new(REFUSALS_PER_SECOND, SHORT_BURST_SECONDS),
                credits: Credits::new(),
                connections: RateTable::new(config.connections_per_second, burst),
                open_connection_counts: (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect(),
                max_open_connections: config.max_open_connections.get(),
            })
        })
    }

    pub(crate) fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        contains_address(&self.trusted_proxies, address)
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
        let source = Source::new(address);
        let mut is_admitted = self.connections.admit(source, self.start_time.elapsed());
        for (slots, multiplier) in source.list_prefixes() {
            let [first, second] =
                slots.map(|slot| self.open_connection_counts[slot].fetch_add(1, Relaxed));
            is_admitted &= first.min(second) < self.max_open_connections.saturating_mul(multiplier);
        }
        let permit = SourcePermit { limiter: Arc::clone(self), source };
        is_admitted.then_some(permit)
    }

    /// Counts a request from `address`, and turns a start into [`Request::Reserve`] near a limit.
    ///
    /// `request` is `None` for a message that is not a valid request.
    pub(crate) fn admit_request(
        &self,
        address: IpAddr,
        request: Option<&mut Request>,
    ) -> Result<(), Excess> {
        let (source, now) = (Source::new(address), self.start_time.elapsed());
        let Some(request) = request else { return self.charge(&self.requests, source, now) };
        if let Some((follow_up, account)) = FollowUp::classify(request).zip(request.get_account())
            && self.credits.spend(source, &account, follow_up, now)
        {
            return Ok(());
        }
        match request {
            Request::Start(start) | Request::Reserve(start) => {
                self.charge(&self.starts, source, now)?;
                self.credits.grant(source, &start.account, now);
                if self.is_near_limit(source, now) {
                    *request = Request::Reserve(start.clone());
                }
                Ok(())
            }
            Request::Authorize(_) => self.charge(&self.starts, source, now),
            Request::CheckSession(_) if contains_address(&self.back_ends, address) => Ok(()),
            Request::CheckSession(_) => self.charge(&self.session_checks, source, now),
            _ => self.charge(&self.requests, source, now),
        }
    }

    fn charge(&self, limit: &RequestLimit, source: Source, now: Duration) -> Result<(), Excess> {
        limit.table.admit(source, now).then_some(()).ok_or_else(|| Excess {
            refusal: Refusal::RateLimited(limit.description.clone()),
            is_flood: !self.refusals.admit(source, now),
        })
    }

    /// Returns whether another operator may be refusing the starts or connections of `source`.
    fn is_near_limit(&self, source: Source, now: Duration) -> bool {
        self.starts.table.is_half_used(source, now)
            || self.connections.is_half_used(source, now)
            || source.list_prefixes().any(|(slots, multiplier)| {
                let threshold = self.max_open_connections.saturating_mul(multiplier) / 2;
                slots
                    .iter()
                    .all(|slot| self.open_connection_counts[*slot].load(Relaxed) > threshold)
            })
    }
}

impl Drop for SourcePermit {
    fn drop(&mut self) {
        for slot in self.source.list_prefixes().flat_map(|(slots, _)| slots) {
            self.limiter.open_connection_counts[slot].fetch_sub(1, Relaxed);
        }
    }
}

fn contains_address(networks: &[IpNet], address: IpAddr) -> bool {
    networks.iter().any(|network| network.contains(&address.to_canonical()))
}

#[cfg(test)]
mod tests {
    use splitpass_fixtures::generate_value;
    use splitpass_protocol::message::{FinishRequest, StartRequest};
    use splitpass_protocol::{AccountId, AttemptId};

    use super::*;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));

    fn build_limiter() -> Arc<RateLimiter> {
        let config = RateLimitConfig {
            starts_per_second: NonZeroU32::MIN,
            requests_per_second: NonZeroU32::MIN,
            burst_seconds: NonZeroU32::new(100).unwrap(),
            max_open_connections: NonZeroU32::new(2).unwrap(),
            trusted_proxies: vec!["10.0.0.0/8".parse().unwrap()],
            back_ends: vec!["198.51.100.0/24".parse().unwrap()],
            ..RateLimitConfig::default()
        };
        RateLimiter::new(&config).unwrap()
    }

    fn build_start(account: AccountId, claim_reservation: bool) -> Request {
        Request::Start(StartRequest {
            account,
            claim_reservation,
            ..generate_value(&mut rand::rng())
        })
    }

    #[test]
    fn an_admitted_start_pays_once_for_each_request_that_completes_it() {
        let (limiter, account) = (build_limiter(), AccountId([1; 32]));
        let admit = |mut request| limiter.admit_request(ADDRESS, Some(&mut request)).is_ok();
        assert!(admit(build_start(account, false)));
        while admit(build_start(AccountId([2; 32]), false)) | admit(Request::GetStatus) {}
        for request in [
            build_start(account, true),
            Request::Finish(FinishRequest { account, ..generate_value(&mut rand::rng()) }),
            Request::Release { account, attempt: AttemptId([0; 32]) },
        ] {
            assert!(admit(request.clone()), "{request:?}");
            assert!(!admit(request.clone()), "{request:?}");
        }
    }

    #[test]
    fn a_source_near_any_limit_gets_only_reservations() {
        let is_reserved = |limiter: &RateLimiter| {
            let mut request = build_start(AccountId([1; 32]), false);
            limiter.admit_request(ADDRESS, Some(&mut request)).unwrap();
            matches!(request, Request::Reserve(_))
        };
        let limiter = build_limiter();
        let results: Vec<_> = (0..100).map(|_| is_reserved(&limiter)).collect();
        assert!(!results[..50].contains(&true) && !results[60..].contains(&false), "{results:?}");

        let limiter = build_limiter();
        let permits = [(); 2].map(|()| limiter.admit_connection(ADDRESS));
        assert!(is_reserved(&limiter));
        drop(permits);
        assert!(!is_reserved(&limiter));
        while limiter.admit_connection(ADDRESS).is_some() {}
        assert!(is_reserved(&limiter));
    }

    #[test]
    fn session_checks_have_their_own_limit_except_from_a_listed_back_end() {
        let limiter = build_limiter();
        let mut check = Request::CheckSession(generate_value(&mut rand::rng()));
        let mut find_refusal = |address| {
            (0..100_000).find(|_| limiter.admit_request(address, Some(&mut check)).is_err())
        };
        assert!(find_refusal(ADDRESS).unwrap() >= 1000);
        assert_eq!(find_refusal([198, 51, 100, 1].into()), None);
        for mut request in [Request::GetStatus, build_start(AccountId([1; 32]), false)] {
            limiter.admit_request(ADDRESS, Some(&mut request)).unwrap();
        }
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
