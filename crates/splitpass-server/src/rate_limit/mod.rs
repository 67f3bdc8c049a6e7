//! Limits on each source address, for every kind of request.
//!
//! Each [`SourceClass`] has budgets of its own, so neither a forged address nor a relay can use up
//! the budget of an address that is validated.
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
use splitpass_crypto::EncapsulatedKey;
use splitpass_protocol::message::{Refusal, Request};

use self::credits::{Credits, FollowUp};
use self::table::SLOT_COUNT;
pub use self::table::{RateTable, Source};
use crate::RateLimitConfig;
use crate::config::require_nonzero;
use crate::ingress::{Origin, SourceClass};

/// A source whose key exchanges end in refusals more often than this gets no further ones.
const REFUSALS_PER_SECOND: NonZeroU32 = require_nonzero::<100>();
/// A source that needs more hints than this is flooding the node.
const HINTS_PER_SECOND: NonZeroU32 = require_nonzero::<900>();
/// The packets that may follow one key exchange, on average and with retransmissions.
const PACKETS_PER_CHANNEL: NonZeroU32 = require_nonzero::<4>();
/// The burst of the high rates. A longer one would fill a worker's queue and cause shedding.
const SHORT_BURST_SECONDS: NonZeroU32 = NonZeroU32::MIN;

/// The limits of [`RateLimitConfig`].
pub struct RateLimiter {
    start_time: Instant,
    back_ends: Vec<IpNet>,
    providers: Vec<IpNet>,
    /// By [`SourceClass`].
    budgets: [Budgets; 3],
    credits: Credits,
    connections: RateTable,
    open_connection_counts: Box<[AtomicU32]>,
    max_open_connections: u32,
}

/// How far a packet is over a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Excess {
    /// The carrier answers with a hint.
    Limited,
    /// Even the hints are too many. The carrier drops the packet, or delays all further input.
    Flood,
}

/// One open connection of a [`Source`].
pub struct SourcePermit {
    limiter: Arc<RateLimiter>,
    source: Source,
}

struct Budgets {
    starts: RequestLimit,
    session_checks: RequestLimit,
    requests: RequestLimit,
    /// The sum of the three, which is all that is known before a packet is opened.
    key_exchanges: RateTable,
    channel_packets: RateTable,
    refusals: RateTable,
    hints: RateTable,
}

struct RequestLimit {
    table: RateTable,
    description: String,
}

impl Budgets {
    fn new(config: &RateLimitConfig) -> Self {
        let build_limit = |key: &str, rate: NonZeroU32, burst_seconds| RequestLimit {
            table: RateTable::new(rate, burst_seconds),
            description: format!("rate_limit.{key} is {rate}"),
        };
        let (burst, check_rate) = (config.burst_seconds, config.session_checks_per_second);
        let other_rate = config.starts_per_second.saturating_add(config.requests_per_second.get());
        let total_rate = other_rate.saturating_add(check_rate.get());
        let total_count = other_rate.saturating_mul(burst).saturating_add(check_rate.get());
        let total_burst = total_count.div_ceil(total_rate);
        Self {
            starts: build_limit("starts_per_second", config.starts_per_second, burst),
            session_checks: build_limit(
                "session_checks_per_second",
                check_rate,
                SHORT_BURST_SECONDS,
            ),
            requests: build_limit("requests_per_second", config.requests_per_second, burst),
            key_exchanges: RateTable::new(total_rate, total_burst),
            channel_packets: RateTable::new(
                total_rate.saturating_mul(PACKETS_PER_CHANNEL),
                total_burst,
            ),
            refusals: RateTable::new(REFUSALS_PER_SECOND, SHORT_BURST_SECONDS),
            hints: RateTable::new(HINTS_PER_SECOND, SHORT_BURST_SECONDS),
        }
    }

    /// Turns a decision about a packet into the carrier's duty.
    fn convert_decision(
        &self,
        is_admitted: bool,
        source: Source,
        now: Duration,
    ) -> Result<(), Excess> {
        match is_admitted {
            true => Ok(()),
            false if self.hints.admit(source, now) => Err(Excess::Limited),
            false => Err(Excess::Flood),
        }
    }

    fn charge(&self, limit: &RequestLimit, source: Source, now: Duration) -> Result<(), Refusal> {
        limit.table.admit(source, now).then_some(()).ok_or_else(|| {
            self.refusals.admit(source, now);
            Refusal::RateLimited(limit.description.clone())
        })
    }
}

impl RateLimiter {
    /// Returns `None` if the limits are disabled.
    pub fn new(config: &RateLimitConfig) -> Option<Arc<Self>> {
        config.enabled.then(|| {
            Arc::new(Self {
                start_time: Instant::now(),
                back_ends: [&config.back_ends[..], &config.providers].concat(),
                providers: config.providers.clone(),
                budgets: std::array::from_fn(|_| Budgets::new(config)),
                credits: Credits::new(),
                connections: RateTable::new(config.connections_per_second, config.burst_seconds),
                open_connection_counts: (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect(),
                max_open_connections: config.max_open_connections.get(),
            })
        })
    }

    /// Returns `None` if `address` opens connections too fast or has too many open.
    pub fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<SourcePermit> {
        let source = Source::new(address);
        let mut is_admitted = self.connections.admit(source, self.start_time.elapsed());
        for (slots, multiplier) in source.list_prefixes() {
            let [first, second] =
                slots.map(|slot| self.open_connection_counts[slot].fetch_add(1, Relaxed));
            is_admitted &= first.min(second) < self.max_open_connections.saturating_mul(multiplier);
        }
        let permit = SourcePermit { limiter: Arc::clone(self), source };
        (is_admitted || contains_address(&self.providers, address)).then_some(permit)
    }

    /// Counts a packet that needs a key exchange.
    pub(crate) fn admit_key_exchange(&self, origin: Origin) -> Result<(), Excess> {
        let (budgets, source, now) = self.locate_budgets(origin);
        let is_admitted = self.is_back_end(origin)
            || !budgets.refusals.is_exhausted(source, now)
                && budgets.key_exchanges.admit(source, now);
        budgets.convert_decision(is_admitted, source, now)
    }

    /// Counts a packet that names a channel in memory.
    pub(crate) fn admit_channel_packet(&self, origin: Origin) -> Result<(), Excess> {
        let (budgets, source, now) = self.locate_budgets(origin);
        let is_admitted = self.is_back_end(origin) || budgets.channel_packets.admit(source, now);
        budgets.convert_decision(is_admitted, source, now)
    }

    /// Counts a request that is answered without a channel.
    pub(crate) fn admit_unsealed_request(&self, origin: Origin) -> Result<(), Excess> {
        let (budgets, source, now) = self.locate_budgets(origin);
        budgets.convert_decision(budgets.requests.table.admit(source, now), source, now)
    }

    /// Counts a packet that did not open.
    pub(crate) fn record_refusal(&self, origin: Origin) {
        let (budgets, source, now) = self.locate_budgets(origin);
        budgets.refusals.admit(source, now);
    }

    /// Counts an opened request, and turns a start into [`Request::Reserve`] near a limit.
    pub(crate) fn admit_request(
        &self,
        origin: Origin,
        channel: &EncapsulatedKey,
        request: &mut Request,
    ) -> Result<(), Refusal> {
        if self.is_back_end(origin) && contains_address(&self.providers, origin.address) {
            return Ok(());
        }
        let (budgets, source, now) = self.locate_budgets(origin);
        if let Some((follow_up, account)) = FollowUp::classify(request).zip(request.get_account())
            && self.credits.spend(channel, &account, follow_up, now)
        {
            return Ok(());
        }
        match request {
            Request::Start(start) | Request::Reserve(start) => {
                budgets.charge(&budgets.starts, source, now)?;
                self.credits.grant(channel, &start.account, now);
                if self.is_near_limit(budgets, source, now) {
                    *request = Request::Reserve(start.clone());
                }
                Ok(())
            }
            Request::Authorize(_) => budgets.charge(&budgets.starts, source, now),
            Request::CheckSession(_) if self.is_back_end(origin) => Ok(()),
            Request::CheckSession(_) => budgets.charge(&budgets.session_checks, source, now),
            _ => budgets.charge(&budgets.requests, source, now),
        }
    }

    fn locate_budgets(&self, origin: Origin) -> (&Budgets, Source, Duration) {
        (
            &self.budgets[origin.class as usize],
            Source::new(origin.address),
            self.start_time.elapsed(),
        )
    }

    /// A relay can name any address, so it earns none an exemption.
    fn is_back_end(&self, origin: Origin) -> bool {
        origin.class == SourceClass::Validated && contains_address(&self.back_ends, origin.address)
    }

    /// Returns whether another operator may be refusing the starts or connections of `source`.
    fn is_near_limit(&self, budgets: &Budgets, source: Source, now: Duration) -> bool {
        // A cookie gives a source a fresh budget here, which it may have used up at other operators.
        let unvalidated_budgets = &self.budgets[SourceClass::Unvalidated as usize];
        ([budgets, unvalidated_budgets].iter())
            .flat_map(|it| [&it.starts.table, &it.key_exchanges, &it.refusals])
            .any(|table| table.is_half_used(source, now))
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

/// Returns whether any of `networks` contains `address`.
pub fn contains_address(networks: &[IpNet], address: IpAddr) -> bool {
    networks.iter().any(|network| network.contains(&address.to_canonical()))
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::EncapsulatedKey;
    use splitpass_fixtures::generate_value;
    use splitpass_protocol::message::{FinishRequest, StartRequest};
    use splitpass_protocol::{AccountId, AttemptId};

    use super::*;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const ORIGIN: Origin = Origin { address: ADDRESS, class: SourceClass::Validated };
    const CHANNEL: &EncapsulatedKey = &EncapsulatedKey([1; 32]);

    fn build_limiter() -> Arc<RateLimiter> {
        let config = RateLimitConfig {
            starts_per_second: NonZeroU32::MIN,
            requests_per_second: NonZeroU32::MIN,
            burst_seconds: NonZeroU32::new(100).unwrap(),
            max_open_connections: NonZeroU32::new(2).unwrap(),
            back_ends: vec!["198.51.100.0/24".parse().unwrap()],
            ..RateLimitConfig::default()
        };
        RateLimiter::new(&config).unwrap()
    }

    fn build_start(account: AccountId, claim_reservation: bool) -> Request {
        Request::Start(StartRequest {
            account,
            claim_reservation,
            reservation_tag: None,
            ..generate_value(&mut rand::rng())
        })
    }

    #[test]
    fn an_admitted_start_pays_once_for_each_request_that_completes_it() {
        let (limiter, account) = (build_limiter(), AccountId([1; 32]));
        let admit = |mut request| limiter.admit_request(ORIGIN, CHANNEL, &mut request).is_ok();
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
            limiter.admit_request(ORIGIN, CHANNEL, &mut request).unwrap();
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
        let mut find_refusal = |address, class| {
            let origin = Origin { address, class };
            (0..100_000).find(|_| {
                limiter.admit_key_exchange(origin).is_err()
                    || limiter.admit_request(origin, CHANNEL, &mut check).is_err()
            })
        };
        let back_end = [198, 51, 100, 1].into();
        assert!(find_refusal(ADDRESS, SourceClass::Validated).unwrap() >= 1000);
        assert!(find_refusal(back_end, SourceClass::Unvalidated).is_some());
        assert_eq!(find_refusal(back_end, SourceClass::Validated), None);
        for mut request in [Request::GetStatus, build_start(AccountId([1; 32]), false)] {
            limiter.admit_request(ORIGIN, CHANNEL, &mut request).unwrap();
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
    fn each_class_has_its_own_budget_for_every_kind_of_request() {
        let limiter = build_limiter();
        let check = Request::CheckSession(generate_value(&mut rand::rng()));
        let requests = [build_start(AccountId([1; 32]), false), check, Request::GetStatus];
        for class in [SourceClass::Unvalidated, SourceClass::Relayed, SourceClass::Validated] {
            let origin = Origin { class, ..ORIGIN };
            let count_admitted = |admit: &dyn Fn() -> bool| (0..).take_while(|_| admit()).count();
            assert!(count_admitted(&|| limiter.admit_key_exchange(origin).is_ok()) >= 1200);
            assert!(count_admitted(&|| limiter.admit_channel_packet(origin).is_ok()) >= 4800);
            for request in &requests {
                let admit = || limiter.admit_request(origin, CHANNEL, &mut request.clone()).is_ok();
                assert!(count_admitted(&admit) >= 100, "{class:?} {request:?}");
            }
        }
    }

    #[test]
    fn a_source_that_is_refused_often_gets_no_key_exchange_and_then_no_hint() {
        let limiter = build_limiter();
        let submit = || limiter.admit_key_exchange(ORIGIN).map(|()| limiter.record_refusal(ORIGIN));
        let results: Vec<_> = (0..5000).map(|_| submit()).collect();
        let count = |expected| results.iter().filter(|result| **result == expected).count();
        assert!((100..1000).contains(&count(Ok(()))), "{}", count(Ok(())));
        assert!(count(Err(Excess::Limited)) >= 900 && count(Err(Excess::Flood)) > 0);
    }
}
