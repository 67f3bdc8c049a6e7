//! When a [`Delivery`] transmits each request, and when it adds a carrier.
//!
//! No time is stored: each follows from the last transmission and the present [`Conditions`].

use std::time::Duration;

use splitpass_protocol::THRESHOLD;

use super::Delivery;
use super::request::{Request, RequestKind, Schedule, State};
use crate::Carrier::{self, Datagram, Https, Relay};
use crate::delivery::conditions::{Conditions, ConnectionPolicy, Mode};
use crate::delivery::timers::*;

impl Delivery {
    /// Returns since when the operator is silent, if its next carrier is a connection that only the
    /// [`crate::delivery::Scheduler`] may add.
    pub(in crate::delivery) fn get_connection_demand(
        &self,
        conditions: &Conditions,
    ) -> Option<Duration> {
        let request = &self.requests[self.find_request(self.pending?.id?)?];
        self.is_connection_rationed(request, conditions).then_some(self.fallback_time)
    }

    /// Returns when the operator will have been silent for three round trips on its first direct
    /// carrier, or on the relay if it has none. Returns `None` before it uses that one, and after a hint.
    pub fn get_silence_timeout(&self, conditions: &Conditions) -> Option<Duration> {
        let (carrier, time) = self.silence.newest_carrier.filter(|_| !self.silence.has_hint)?;
        let round_trip = conditions.round_trips.into_iter().flatten().max().unwrap_or_default();
        let timeout = MIN_OUTAGE_SILENCE.max(3 * round_trip);
        match carrier {
            Relay if self.allowed[0][Datagram as usize..].contains(&true) => None,
            // A connection's handshakes take two of the round trips.
            Https => Some(time + 2 * timeout),
            Relay | Datagram => Some(time + timeout),
        }
    }

    /// Returns whether HTTPS is the next carrier of `request`, although an earlier one works for
    /// other operators. Silence then means a slow node far more often than a blocked route.
    fn is_connection_rationed(&self, request: &Request, conditions: &Conditions) -> bool {
        self.select_carrier(request).is_some_and(|carrier| {
            self.iter_carriers(request).find(|next| *next > carrier) == Some(Https)
                && request.schedules[carrier as usize].state != State::Failed
                && request.kind != RequestKind::Download
                && (carrier == Datagram && conditions.has_datagram_path
                    || conditions.has_relay_reply && self.reply_carrier.is_none())
        })
    }

    /// Returns when an HTTP request that carries a packet for this operator counts as lost. Until then
    /// another one would only open a second connection to a slow relay.
    pub(super) fn get_relay_timeout(&self, conditions: &Conditions) -> Duration {
        let requests = self.requests.iter().filter(|it| it.kind == RequestKind::Awaited);
        let posts = requests.map(|it| it.schedules[Relay as usize]);
        let times = posts.filter(|it| it.is_in_flight && it.state == State::Sent);
        times.map(|it| it.last_time + conditions.timeout / 3).max().unwrap_or_default()
    }

    /// Returns the operator's own round trip, or a guess from the other operators' replies.
    fn get_round_trip(&self, carrier: Carrier, conditions: &Conditions) -> Option<Duration> {
        let guess = || conditions.round_trips[carrier as usize].map(get_probe_timeout);
        self.route.round_trips[carrier as usize].or_else(guess)
    }

    fn get_timeout(&self, carrier: Carrier, conditions: &Conditions) -> Duration {
        BASE_TIMEOUT.max(2 * self.get_round_trip(carrier, conditions).unwrap_or_default())
    }

    /// Returns when to add a carrier, and the next value of `fallback`.
    pub(super) fn get_fallback(&self, conditions: &Conditions) -> Option<(Duration, Carrier)> {
        let is_shed = conditions.is_congested
            || self.silence.is_shed.contains(&true) && conditions.reply_count < THRESHOLD;
        let requests = self.requests.iter().filter(|it| {
            !it.is_superseded
                && !it.kind.is_passive()
                && !self.is_connection_rationed(it, conditions)
        });
        let fallbacks =
            requests.filter(|_| conditions.mode == Mode::Blocked).filter_map(|request| {
                let carrier = self.select_carrier(request)?;
                let min_delay = match self.iter_carriers(request).find(|next| *next > carrier)? {
                    // The operator has just replied, so only the relay keeps its document away.
                    Https if request.is_sealed_download() => CONNECTION_DELAY,
                    // Connections to all would take much of the nodes' capacity, so they wait until
                    // a probe has shown that the hints are forged.
                    Https
                        if conditions.is_congested
                            && conditions.is_overloaded
                            && !conditions.has_connected =>
                    {
                        let interval = OVERLOAD_CONNECTION_DELAY.min(conditions.timeout / 5);
                        return Some((self.fallback_time + interval * self.probe_number?, Https));
                    }
                    Https if is_shed => OVERLOAD_CONNECTION_DELAY,
                    // A distant client's first round would otherwise cause five connections to the nodes.
                    Https if carrier == Relay && conditions.has_relay_ranges => REQUEST_TIMEOUT,
                    Https if conditions.round_trips[carrier as usize].is_some() => CONNECTION_DELAY,
                    Https if carrier == Datagram => BLOCKED_UDP_DELAY,
                    _ => Duration::ZERO,
                };
                let delay = match request.schedules[carrier as usize].state {
                    State::Failed => Duration::ZERO,
                    _ => min_delay.max(self.get_timeout(carrier, conditions)),
                };
                let time = self.fallback_time + delay.min(conditions.timeout / 3);
                Some((time, Carrier::ALL[carrier as usize + 1]))
            });
        fallbacks.min()
    }

    /// Iterates over the time, the request's index and the carrier of each planned transmission.
    pub(super) fn iter_transmissions<'a>(
        &'a self,
        conditions: &'a Conditions,
    ) -> impl Iterator<Item = (Duration, usize, Carrier)> {
        let requests = self.requests.iter().enumerate().filter(|(_, it)| !it.is_superseded);
        requests.flat_map(move |(index, request)| {
            let last = self.select_carrier(request);
            let is_used = move |it: &Carrier| {
                Some(*it) == last || Some(*it) < last && !(*it == Relay && self.avoids_relay)
            };
            self.iter_carriers(request).filter(is_used).filter_map(move |carrier| {
                let mut time = self.get_transmit_time(request, carrier, conditions)?;
                if (carrier, request.kind) == (Relay, RequestKind::Awaited)
                    && !conditions.has_relay_request
                {
                    time = time.max(self.get_relay_timeout(conditions));
                }
                Some((time, index, carrier))
            })
        })
    }

    fn get_transmit_time(
        &self,
        request: &Request,
        carrier: Carrier,
        conditions: &Conditions,
    ) -> Option<Duration> {
        let Schedule { state, count, last_time, .. } = request.schedules[carrier as usize];
        let (is_blocked, is_congested) =
            (conditions.mode == Mode::Blocked, self.is_congested(conditions));
        let timeout_count = self.pending.map_or(0, |pending| pending.timeout_count);
        let mut timeout = self.get_timeout(carrier, conditions);
        let [relay, _, https] = request.schedules;
        let lacks_one_reply = conditions.reply_count == THRESHOLD - 1;
        // A connection during congestion excludes no operator, so another one follows it.
        let connection_time = (self.silence.connection)
            .filter(|_| is_congested || self.silence.last_carrier_time.is_some())
            .and_then(|(node, time)| (node == request.packet.node).then_some(time));
        match (carrier, state) {
            (_, State::Stopped) | (Https, State::Sent) => return None,
            (Datagram, State::Sent) if conditions.sends_datagrams_once => return None,
            // Only a login that the node has admitted sends these copies, and a hint stops them. The
            // measured round trip includes the losses, and would make them too rare.
            (Datagram, State::Sent)
                if self.has_claim
                    && request.kind == RequestKind::Awaited
                    && (count > 2 || timeout_count > 0 || !is_blocked) =>
            {
                return Some(last_time + BASE_TIMEOUT);
            }
            // Only a failed connection suggests that the owner is gone, and that UDP hides it.
            (Https, _) if request.kind == RequestKind::Probe => {
                let is_needed = !conditions.has_datagram_path || self.silence.has_connection_failed;
                return (is_needed && count == 0).then_some(Duration::ZERO);
            }
            (Datagram, State::Sent) if request.kind == RequestKind::Probe => {
                return (count < 2).then_some(last_time + CONNECTION_DELAY);
            }
            (Https, _) if request.kind == RequestKind::Page => return None,
            // The next round may be about to leave, and would need a second connection.
            (Relay, State::Due | State::Late) if request.kind == RequestKind::Page => {
                let is_held = conditions.mode == Mode::Idle && !conditions.has_relay_request;
                let delay = if is_held { STRAGGLER_DELAY } else { Duration::ZERO };
                return Some(last_time.max(request.submit_time) + delay);
            }
            (Relay, _) if request.kind == RequestKind::Download && relay.is_in_flight => {
                return None;
            }
            // One copy runs at a time, and the first avoids a relay that may have stopped.
            (Relay, State::Due)
                if request.kind == RequestKind::Download
                    && self.has_direct_packet
                    && self.select_carrier(request) == Some(Https)
                    && (https.state == State::Due || https.is_in_flight) =>
            {
                let start_time = https.last_time.max(request.submit_time);
                return Some(start_time + conditions.get_download_delay());
            }
            (Https, State::Due) if request.kind == RequestKind::Download && relay.is_in_flight => {
                return Some(relay.last_time + conditions.get_download_delay());
            }
            // TCP retransmits by itself, so a silent connection is replaced only late, and only for
            // the third reply: a paused node may have dropped the request, and retries get no copies.
            (Https, _)
                if conditions.has_datagram_path
                    && request.fits_datagrams()
                    && !self.route.needs_connection()
                    && let Some(time) = connection_time =>
            {
                let has_ended =
                    self.silence.has_connection_failed || self.silence.is_shed[Https as usize];
                let is_last_candidate = lacks_one_reply && conditions.silent_count == 1;
                if !has_ended && is_last_candidate && !conditions.has_shed_datagram {
                    let time = time + conditions.timeout / 2;
                    let has_time = time + LAST_RETRY_LEAD <= self.get_deadline(conditions);
                    return (is_blocked && has_time).then_some(time);
                }
                return (is_blocked && has_ended && !self.is_shed())
                    .then_some(time + OVERLOAD_CONNECTION_DELAY * (1 + u32::from(is_congested)));
            }
            (Https, _)
                if (is_congested || self.silence.is_shed[Relay as usize])
                    && !conditions.has_connected
                    && !request.is_large
                    && let Some(time) = connection_time =>
            {
                let interval =
                    OVERLOAD_CONNECTION_DELAY * (2 << u32::from(conditions.is_overloaded));
                return is_blocked.then_some(time + interval);
            }
            (Datagram | Relay, State::Due)
                if self.defers_retry && count == 0 && request.kind == RequestKind::Awaited =>
            {
                return None;
            }
            (_, State::Due) => return Some(Duration::ZERO),
            // A retry is probably about to leave, and this request would hold the connection.
            (Relay, State::Late)
                if is_blocked
                    && !conditions.has_relay_request
                    && count > 1
                    && conditions.reply_count > THRESHOLD
                    && conditions.connection_policy == ConnectionPolicy::Quorum =>
            {
                return Some(last_time + BASE_TIMEOUT);
            }
            (Relay, State::Late)
                if is_blocked || conditions.has_relay_request && conditions.mode == Mode::Idle =>
            {
                return Some(last_time);
            }
            // An overloaded relay refuses connections, and copies of each retry would sustain that.
            (Relay, State::Failed) if timeout_count > 0 && request.kind == RequestKind::Awaited => {
                return None;
            }
            // One URL may lead to many relays.
            (Relay, State::Failed) if count == 1 && self.iter_carriers(request).count() == 1 => {
                timeout = Duration::ZERO
            }
            // Operators agree on a write before they reply, and serve it first in an overload.
            (Datagram, _) if request.is_large => {
                return is_blocked
                    .then_some(last_time + back_off(timeout, count, 2 * REQUEST_TIMEOUT));
            }
            // Operators serve the same logins, so after two replies only hints prove shedding.
            (Datagram | Relay, _)
                if is_congested
                    && (conditions.is_overloaded || conditions.reply_count < THRESHOLD - 1) =>
            {
                return None;
            }
            // In an overload an unanswered retry was shed, and its copy would be too.
            (Datagram, _) if conditions.has_shed_datagram && timeout_count > 0 => return None,
            // Three silent operators are rarely due to loss, and copies would sustain an overload.
            // A login that two have answered still sends the third copy, which raises its rank.
            (Datagram, _)
                if conditions.reply_count < THRESHOLD
                    && !request.kind.is_for_document()
                    && (timeout_count > 0 || count >= 2 + u32::from(lacks_one_reply)) =>
            {
                return None;
            }
            // A node takes the third copy of a first request to mean that its client needs the reply.
            (Datagram, _) if !is_blocked && count >= 2 && request.packet.get_id().counter == 0 => {
                return None;
            }
            // Two early copies, like TCP's tail loss probe, and only if they can shorten the operation.
            (Datagram, _) if is_blocked && count <= 2 && timeout_count == 0 => {
                timeout =
                    self.get_round_trip(carrier, conditions).map_or(timeout, get_probe_timeout);
                // A start matters less once three others have been answered.
                return Some(last_time.max(self.fallback_time) + timeout);
            }
            (Relay | Https, _) if !is_blocked => return None,
            (Relay, _) if request.is_large => timeout = timeout.max(CONNECTION_DELAY),
            _ => {}
        }
        Some(last_time + back_off(timeout, count - 1 + 2 * timeout_count, 2 * REQUEST_TIMEOUT))
    }
}
