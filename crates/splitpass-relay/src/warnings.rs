//! Two mistakes that make all clients share one rate limit. The log and `/readyz` report them.
//!
//! Neither ends readiness: a small deployment may live with them, and any client can imitate a proxy.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use http::HeaderMap;
use parking_lot::Mutex;

pub(crate) const UNLISTED: &str = "a node does not list this relay, and limits all of its clients as \
    one; set --relay-key, or the login service's relayKeyFile, and send the output of \
    `splitpass relay-key` to the operator";
pub(crate) const PROXY: &str = "requests seem to come through a proxy, whose clients share one rate \
    limit; give its address as --trusted-proxy, and make it send X-Forwarded-For";

/// How long [`PROXY`] is reported after its last log line, and the least time between two lines.
const PROXY_WARNING_LIFETIME: Duration = Duration::from_secs(60);

/// When [`PROXY`] was last logged.
#[derive(Default)]
pub(crate) struct ProxyWarning(Mutex<Option<Instant>>);

impl ProxyWarning {
    /// Examines a request that is attributed to its TCP peer at `address`. Two signs make a proxy.
    pub(crate) fn observe_request(
        &self,
        address: IpAddr,
        has_proxy_header: bool,
        is_limited: bool,
    ) {
        let is_private = match address {
            IpAddr::V4(address) => address.is_private() || address.is_loopback(),
            IpAddr::V6(address) => address.is_unique_local() || address.is_loopback(),
        };
        if u8::from(is_private) + u8::from(has_proxy_header) + u8::from(is_limited) >= 2
            && !self.is_active()
        {
            *self.0.lock() = Some(Instant::now());
            tracing::warn!(%address, "{PROXY}");
        }
    }

    pub(crate) fn is_active(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < PROXY_WARNING_LIFETIME)
    }
}

pub(crate) fn has_proxy_header(headers: &HeaderMap) -> bool {
    ["x-forwarded-for", "x-real-ip", "forwarded"].iter().any(|name| headers.contains_key(*name))
}
