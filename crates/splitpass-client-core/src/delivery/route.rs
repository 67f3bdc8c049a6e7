//! What a client remembers about its way to one operator.

use std::time::Duration;

use splitpass_protocol::NodeId;
use splitpass_protocol::transport::Cookie;

use super::conditions::PerCarrier;
use super::timers::{DATAGRAM_PATH_LIFETIME, RELAY_BYPASS_DURATION};
use crate::Carrier::{self, Datagram, Https, Relay};

/// It outlasts an operation, and affects no result.
#[derive(Clone, Default)]
pub struct Route {
    /// The carrier of the last reply, and since when it has been that.
    carrier: Option<(Carrier, Duration)>,
    /// When the last sealed datagram arrived.
    pub(super) datagram_time: Option<Duration>,
    pub(super) round_trips: PerCarrier<Option<Duration>>,
    cookies: Vec<(NodeId, Cookie)>,
}

impl Route {
    /// Returns the last carrier that a request uses from the start. The earlier ones are used too,
    /// so one that works again replaces it by being faster.
    pub(super) fn get_carrier(&self, now: Duration) -> Carrier {
        match self.carrier {
            Some((Datagram, since)) if now >= since + RELAY_BYPASS_DURATION => Relay,
            entry => entry.map_or(Relay, |(carrier, _)| carrier),
        }
    }

    pub(super) fn record_carrier(&mut self, now: Duration, carrier: Carrier) {
        if self.get_carrier(now) != carrier {
            self.carrier = Some((carrier, now));
        }
    }

    /// Returns whether only HTTPS delivered the last reply.
    pub(super) fn needs_connection(&self) -> bool {
        matches!(self.carrier, Some((Https, _)))
    }

    pub(super) fn has_recent_datagram(&self, now: Duration) -> bool {
        self.datagram_time.is_some_and(|time| now < time + DATAGRAM_PATH_LIFETIME)
    }

    pub(super) fn get_cookie(&self, node: NodeId) -> Option<Cookie> {
        self.cookies.iter().find(|it| it.0 == node).map(|it| it.1)
    }

    pub(super) fn record_cookie(&mut self, node: NodeId, cookie: Cookie) {
        self.cookies.retain(|it| it.0 != node);
        self.cookies.push((node, cookie));
    }
}
