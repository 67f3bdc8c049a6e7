//! How many logins each source may still start, at this instance. It does no I/O.

use std::net::IpAddr;
use std::time::Duration;

use ipnet::IpNet;

use super::buckets::Buckets;

/// The further starts that a finished login earns, so that a crowd's typos slow nobody down.
const BONUS_START_COUNT: u64 = 3;
/// The requests to the relay that a start may need, with repetitions.
const RELAY_REQUESTS_PER_START: u64 = 10;

/// Each start takes a token at once, and a finished login returns it.
pub struct Sources {
    starts: Buckets,
    relay_requests: Buckets,
    /// One for each source and account, or an attacker's own account would pay for any guesses.
    bonuses: Buckets,
}

impl Sources {
    pub fn new(allowance: u64) -> Self {
        Self {
            starts: Buckets::new(allowance),
            relay_requests: Buckets::new(allowance * RELAY_REQUESTS_PER_START),
            bonuses: Buckets::new(1),
        }
    }

    pub fn admit_start(&self, source: IpAddr, now: Duration) -> bool {
        self.starts.take_token(find_network(source), now)
    }

    /// The packets are sealed, and their claim to be a login's first is the sender's. So all count.
    pub fn admit_relay_request(&self, source: IpAddr, now: Duration) -> bool {
        self.relay_requests.take_token(find_network(source), now)
    }

    /// Includes the logins in progress.
    pub fn count_unfinished(&self, source: IpAddr, now: Duration) -> u64 {
        self.starts.count_missing_tokens(find_network(source), now)
    }

    pub fn get_retry_delay(&self) -> Duration {
        self.starts.get_interval()
    }

    /// `has_started_here` is whether this instance has charged the login's start.
    pub fn credit_login(
        &self,
        (source, username): (IpAddr, &str),
        has_started_here: bool,
        now: Duration,
    ) {
        let network = find_network(source);
        let has_bonus = self.bonuses.take_token((network, username), now);
        let bonus_count = if has_bonus { BONUS_START_COUNT } else { 0 };
        self.starts.add_tokens(network, u64::from(has_started_here) + bonus_count);
        self.relay_requests.add_tokens(network, (1 + bonus_count) * RELAY_REQUESTS_PER_START);
    }
}

/// Returns the IPv4 address or the IPv6 /56.
pub fn find_network(source: IpAddr) -> IpNet {
    IpNet::new_assert(source, if source.is_ipv4() { 32 } else { 56 }).trunc()
}
