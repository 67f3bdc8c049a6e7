//! The table `rate_limit` of `node.toml`.

use std::num::NonZeroU32;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Bounds on each IPv4 address or IPv6 /64 prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RateLimitConfig {
    /// Whether the limits apply.
    pub enabled: bool,
    /// Requests that begin a login, a registration or a reset.
    pub starts_per_second: NonZeroU32,
    /// Requests that ask whether a session's password is current. The burst is one second.
    pub session_checks_per_second: NonZeroU32,
    /// All other requests, except those that complete an admitted login.
    pub requests_per_second: NonZeroU32,
    /// New connections.
    pub connections_per_second: NonZeroU32,
    /// A source may use this many seconds of each rate at once.
    pub burst_seconds: NonZeroU32,
    /// Connections open at the same time.
    pub max_open_connections: NonZeroU32,
    /// Networks of the proxies that terminate TLS and append the source to `X-Forwarded-For`.
    pub trusted_proxies: Vec<IpNet>,
    /// Networks of the proxies that pass TCP, and begin each connection with a PROXY header.
    pub proxy_protocol_sources: Vec<IpNet>,
    /// Networks of the applications' back ends, whose session checks are not limited.
    pub back_ends: Vec<IpNet>,
    /// Networks of the provider's servers, which import and check legacy accounts without a limit.
    pub providers: Vec<IpNet>,
}

impl Default for RateLimitConfig {
    fn default() -> Self {
        Self {
            enabled: true,
            starts_per_second: require_nonzero::<20>(),
            session_checks_per_second: require_nonzero::<1_000>(),
            requests_per_second: require_nonzero::<100>(),
            connections_per_second: require_nonzero::<50>(),
            burst_seconds: require_nonzero::<10>(),
            max_open_connections: require_nonzero::<512>(),
            trusted_proxies: Vec::new(),
            proxy_protocol_sources: Vec::new(),
            back_ends: Vec::new(),
            providers: Vec::new(),
        }
    }
}

/// Returns `VALUE`, and fails to compile if it is zero.
pub const fn require_nonzero<const VALUE: u32>() -> NonZeroU32 {
    const { NonZeroU32::new(VALUE).expect("VALUE is not zero") }
}
