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

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ipnet::IpNet;
use splitpass_protocol::message::{Refusal, Request};

use super::rate_table::SLOT_COUNT;
use super::{Origin, RateLimitConfig, RateTable, SourceClass, require_nonzero};

/// A source whose key exchanges end in refusals more often than this gets no further ones.
const REFUSALS_PER_SECOND: NonZeroU32 = require_nonzero::<100>();
/// A source that needs more hints than this is flooding the node.
const HINTS_PER_SECOND: NonZeroU32 = require_nonzero::<900>();
/// The packets that may follow one key exchange, on average and with retransmissions.
const PACKETS_PER_CHANNEL: NonZeroU32 = require_nonzero::<4>();
/// The burst of the high rates. A longer one would fill the queue and cause shedding.
const SHORT_BURST_SECONDS: NonZeroU32 = NonZeroU32::MIN;

/// Limits how fast each source connects, and how many connections it has open.
pub struct ConnectionLimiter {
    rates: RateTable,
    open_counts: Box<[AtomicU32]>,
    max_open_count: u32,
}

/// One open connection in a [`ConnectionLimiter`].
pub struct SourcePermit {
    limiter: Arc<ConnectionLimiter>,
    address: IpAddr,
}

/// The limits of a [`RateLimitConfig`].
pub(super) struct SourceLimits {
    config: RateLimitConfig,
    /// By [`SourceClass`].
    budgets: [Budgets; 3],
    pub(super) connections: Arc<ConnectionLimiter>,
}

pub(super) struct Budgets {
    starts: RateTable,
    session_checks: RateTable,
    pub(super) requests: RateTable,
    /// The sum of the three, which is all that is known before a packet is opened.
    key_exchanges: RateTable,
    channel_packets: RateTable,
    pub(super) refusals: RateTable,
    pub(super) hints: RateTable,
}

impl ConnectionLimiter {
    /// Applies the limits on connections of `config`. No source may know `key`.
    pub fn new(config: &RateLimitConfig, key: &[u8; 16]) -> Arc<Self> {
        Arc::new(Self {
            rates: RateTable::new(config.connections_per_second, config.burst_seconds, key),
            open_counts: (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect(),
            max_open_count: config.max_open_connections.get(),
        })
    }

    /// Returns `None` if `address` opens connections too fast or has too many open.
    pub fn admit_connection(
        self: &Arc<Self>,
        address: IpAddr,
        now: Duration,
    ) -> Option<SourcePermit> {
        self.list_counts(address).for_each(|count| _ = count.fetch_add(1, Relaxed));
        let permit = SourcePermit { limiter: Arc::clone(self), address };
        (self.rates.admit(address, now) && !self.has_more_open(address, self.max_open_count))
            .then_some(permit)
    }

    fn has_more_open(&self, address: IpAddr, count: u32) -> bool {
        self.rates.list_prefixes(address).any(|(slots, multiplier)| {
            slots.iter().all(|slot| {
                self.open_counts[*slot].load(Relaxed) > count.saturating_mul(multiplier)
            })
        })
    }

    fn list_counts(&self, address: IpAddr) -> impl Iterator<Item = &AtomicU32> {
        self.rates
            .list_prefixes(address)
            .flat_map(|(slots, _)| slots)
            .map(|slot| &self.open_counts[slot])
    }
}

impl Drop for SourcePermit {
    fn drop(&mut self) {
        self.limiter.list_counts(self.address).for_each(|count| _ = count.fetch_sub(1, Relaxed));
    }
}

impl SourceLimits {
    pub(super) fn new(config: &RateLimitConfig, key: &[u8; 16]) -> Self {
        let (burst, check_rate) = (config.burst_seconds, config.session_checks_per_second);
        let other_rate = config.starts_per_second.saturating_add(config.requests_per_second.get());
        let total_rate = other_rate.saturating_add(check_rate.get());
        let total_count = other_rate.saturating_mul(burst).saturating_add(check_rate.get());
        let total_burst = total_count.div_ceil(total_rate);
        let packet_rate = total_rate.saturating_mul(PACKETS_PER_CHANNEL);
        let budgets = std::array::from_fn(|_| Budgets {
            starts: RateTable::new(config.starts_per_second, burst, key),
            session_checks: RateTable::new(check_rate, SHORT_BURST_SECONDS, key),
            requests: RateTable::new(config.requests_per_second, burst, key),
            key_exchanges: RateTable::new(total_rate, total_burst, key),
            channel_packets: RateTable::new(packet_rate, total_burst, key),
            refusals: RateTable::new(REFUSALS_PER_SECOND, SHORT_BURST_SECONDS, key),
            hints: RateTable::new(HINTS_PER_SECOND, SHORT_BURST_SECONDS, key),
        });
        Self { config: config.clone(), budgets, connections: ConnectionLimiter::new(config, key) }
    }

    pub(super) fn get_budgets(&self, class: SourceClass) -> &Budgets {
        &self.budgets[class as usize]
    }

    /// Counts a sealed packet. Without `has_channel` it needs a key exchange.
    pub(super) fn admit_sealed_packet(
        &self,
        origin: Origin,
        has_channel: bool,
        now: Duration,
    ) -> bool {
        let (budgets, address) = (self.get_budgets(origin.class), origin.address);
        match has_channel {
            _ if self.is_back_end(origin) => true,
            true => budgets.channel_packets.admit(address, now),
            false => {
                !budgets.refusals.is_exhausted(address, now)
                    && budgets.key_exchanges.admit(address, now)
            }
        }
    }

    /// Counts an opened request.
    pub(super) fn admit_request(
        &self,
        origin: Origin,
        request: &Request,
        now: Duration,
    ) -> Result<(), Refusal> {
        let (budgets, config) = (self.get_budgets(origin.class), &self.config);
        let (table, name, rate) = match request {
            _ if self.is_provider(origin) => return Ok(()),
            Request::CheckSession(_) if self.is_back_end(origin) => return Ok(()),
            Request::CheckSession(_) => {
                (&budgets.session_checks, "session_checks", config.session_checks_per_second)
            }
            Request::Start(_)
            | Request::Reserve(_)
            | Request::Authorize(_)
            | Request::AuthorizeWithKey(..) => {
                (&budgets.starts, "starts", config.starts_per_second)
            }
            _ => (&budgets.requests, "requests", config.requests_per_second),
        };
        table.admit(origin.address, now).then_some(()).ok_or_else(|| {
            budgets.refusals.admit(origin.address, now);
            Refusal::RateLimited(format!("rate_limit.{name}_per_second is {rate}"))
        })
    }

    /// Returns whether another operator may be refusing the starts or connections of `origin`.
    pub(super) fn is_near_limit(&self, origin: Origin, now: Duration) -> bool {
        // A cookie gives a source a fresh budget here, which it may have used up at other operators.
        let budgets = [origin.class, SourceClass::Unvalidated].map(|class| self.get_budgets(class));
        let tables =
            budgets.into_iter().flat_map(|it| [&it.starts, &it.key_exchanges, &it.refusals]);
        let connections = &self.connections;
        !self.is_provider(origin)
            && (tables
                .chain([&connections.rates])
                .any(|table| table.is_half_used(origin.address, now))
                || connections.has_more_open(origin.address, connections.max_open_count / 2))
    }

    /// A relay can name any address, so it earns none an exemption.
    pub(super) fn is_provider(&self, origin: Origin) -> bool {
        origin.class == SourceClass::Validated
            && contains_address(&self.config.providers, origin.address)
    }

    fn is_back_end(&self, origin: Origin) -> bool {
        self.is_provider(origin)
            || origin.class == SourceClass::Validated
                && contains_address(&self.config.back_ends, origin.address)
    }
}

/// Returns whether any of `networks` contains `address`.
pub fn contains_address(networks: &[IpNet], address: IpAddr) -> bool {
    networks.iter().any(|network| network.contains(&address.to_canonical()))
}
