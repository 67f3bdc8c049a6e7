//! What a client remembers about its routes. None of it affects an operation's result.

use std::time::Duration;

use splitpass_protocol::transport::Cookie;
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex};

use crate::Carrier;

/// The retransmission timeout before the first round trip is measured.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(200);
/// Added to two round trips, for a node's queue and its disk.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(50);
/// Longer round trips count as this, because an operator may delay a reply on purpose.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(475);
/// How long datagrams accompany the requests to a relay that they have overtaken.
const RELAY_BYPASS_DURATION: Duration = Duration::from_secs(60);
/// The oldest cookie is evicted.
const MAX_COOKIE_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct RouteCache {
    pub(super) datagram_round_trips: [RoundTrip; OPERATOR_COUNT],
    pub(super) relay_round_trip: RoundTrip,
    /// For each operator, the carrier that delivered its last reply, and since when it has.
    carriers: [Option<(Carrier, Duration)>; OPERATOR_COUNT],
    cookies: Vec<(OperatorIndex, NodeId, Cookie)>,
}

/// A moving average of the time from a request's first transmission to its reply.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundTrip(Option<Duration>);

impl RouteCache {
    /// Returns the last carrier that a request to `operator` uses from the start.
    ///
    /// The earlier ones are used too, so a carrier that works again replaces HTTPS by being faster.
    pub(super) fn get_carrier(&self, operator: OperatorIndex, now: Duration) -> Carrier {
        match self.carriers[operator.to_offset()] {
            Some((Carrier::Datagram, since)) if now >= since + RELAY_BYPASS_DURATION => None,
            entry => entry.map(|(carrier, _)| carrier),
        }
        .unwrap_or(Carrier::Relay)
    }

    pub(super) fn set_carrier(&mut self, operator: OperatorIndex, carrier: Carrier, now: Duration) {
        if self.get_carrier(operator, now) != carrier {
            self.carriers[operator.to_offset()] = Some((carrier, now));
        }
    }

    pub(super) fn get_cookie(&self, operator: OperatorIndex, node: NodeId) -> Option<Cookie> {
        self.cookies.iter().find(|it| (it.0, it.1) == (operator, node)).map(|it| it.2)
    }

    pub(super) fn set_cookie(&mut self, operator: OperatorIndex, node: NodeId, cookie: Cookie) {
        self.cookies.retain(|it| (it.0, it.1) != (operator, node));
        if self.cookies.len() == MAX_COOKIE_COUNT {
            self.cookies.remove(0);
        }
        self.cookies.push((operator, node, cookie));
    }
}

impl RoundTrip {
    /// After a loss `sample` is too long, which only delays the next retransmissions.
    pub fn add_sample(&mut self, sample: Duration) {
        let sample = sample.min(MAX_ROUND_TRIP);
        self.0 = Some(self.0.map_or(sample, |average| (3 * average + sample) / 4));
    }

    pub fn get_timeout(self) -> Duration {
        self.0.map_or(INITIAL_TIMEOUT, |average| 2 * average + TIMEOUT_MARGIN)
    }
}
