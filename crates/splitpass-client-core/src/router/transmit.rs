//! When a request is sent on which carrier.

use std::time::Duration;

use splitpass_protocol::THRESHOLD;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::transport::{
    Hint, MAX_RELAY_PACKET_COUNT, PACKET_PATH, PADDED_DATAGRAM_BYTES, RELAY_PATH, RelayRequest,
};

use super::{Delivery, Post, RequestKind, RouteError, Router, RouterEvent, Urgency};
use crate::Carrier;
use crate::operation::Operation;

/// A relay's round trip includes the third-fastest operator's, which varies.
const MIN_RELAY_TIMEOUT: Duration = Duration::from_millis(150);
/// The silence after which UDP counts as blocked, if no operator's datagram has arrived.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(250);
/// The silence after which one operator gets a connection, although the carrier works for others.
/// It covers a retransmission, and the second round of a login that does not need that operator.
const CONNECTION_TIMEOUT: Duration = Duration::from_millis(600);
/// As [`CONNECTION_TIMEOUT`], while operators seem to shed load, to which a connection would add.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two connections to an operator that seems to shed load, unless it replies.
/// It is twice that once three operators have sent hints.
const OVERLOAD_CONNECTION_INTERVAL: Duration = Duration::from_secs(4);
/// The first wait after a failed connection.
const RECONNECTION_DELAY: Duration = Duration::from_millis(200);
/// A lingering phase stops asking the relay for a reply after this many requests with its packet.
const MAX_LINGERING_POST_COUNT: u32 = 3;

/// Begins to open the connections that a large request will use. The small requests before it open
/// the one to a relay.
pub(crate) fn preconnect(operation: &Operation) {
    if select_carrier(operation, true, Carrier::Relay) == Some(Carrier::Https) {
        let carriers = operation.channels.lock().get_carriers(operation.get_platform()).clone();
        for operator in operation.get_operators().iter() {
            carriers.preconnect(&build_url(operation.get_owner(operator)));
        }
    }
}

/// Returns whether the platform and the configuration let `carrier` take a request.
pub(super) fn is_allowed(operation: &Operation, is_large: bool, carrier: Carrier) -> bool {
    let config = &operation.client.config;
    let fits_datagram = || {
        !is_large
            && operation.channels.lock().get_carriers(operation.get_platform()).has_datagrams()
    };
    match (carrier, config.transport) {
        (Carrier::Relay, None | Some(Carrier::Relay)) => config.relay.is_some(),
        (Carrier::Datagram, None | Some(Carrier::Datagram)) => fits_datagram(),
        (Carrier::Https, None | Some(Carrier::Https)) => true,
        (Carrier::Https, Some(Carrier::Datagram)) => !fits_datagram(),
        _ => false,
    }
}

/// Returns the first allowed carrier from `first` on, or else the last allowed one.
pub(super) fn select_carrier(
    operation: &Operation,
    is_large: bool,
    first: Carrier,
) -> Option<Carrier> {
    let mut selected = None;
    for carrier in Carrier::ALL {
        if selected < Some(first) && is_allowed(operation, is_large, carrier) {
            selected = Some(carrier);
        }
    }
    selected
}

impl Router {
    /// Makes the transmissions that are due, and returns the time of the next.
    pub(super) fn transmit(
        &mut self,
        operation: &Operation,
        urgency: Urgency,
        now: Duration,
    ) -> Duration {
        let mut next_time = self.post_to_relay(operation, urgency, now);
        for index in 0..self.deliveries.len() {
            if self.deliveries[index].is_superseded {
                continue;
            }
            if urgency == Urgency::Waiting {
                next_time = next_time.min(self.reroute(operation, index, now));
            }
            let is_congested = self.is_congested(self.deliveries[index].packet.operator);
            let delivery = &mut self.deliveries[index];
            let (operator, node) = (delivery.packet.operator, delivery.packet.node);
            let (sequence, schedule) =
                (delivery.sequence, *delivery.get_schedule(Carrier::Datagram));
            if is_congested
                && schedule.count > 0
                && schedule.next_time <= now
                && !delivery.has_new_cookie
            {
                delivery.get_schedule(Carrier::Datagram).next_time = Duration::MAX;
                self.events.push_back(RouterEvent::Shed(operator, sequence, None));
            }
            let get_node = || operation.get_route(operator).get_operator(operator).get_node(node);
            if delivery.get_schedule(Carrier::Datagram).next_time <= now {
                let routes = operation.client.routes.lock();
                let timeout = routes.datagram_round_trips[operator.to_offset()].get_timeout();
                delivery.packet.cookie = routes.get_cookie(operator, node);
                drop(routes);
                delivery.get_schedule(Carrier::Datagram).record_transmission(now, timeout);
                let socket = self.socket.get_or_insert_with(|| {
                    operation.channels.lock().open_socket(operation.get_platform())
                });
                if let Some(node) = get_node() {
                    let datagram = delivery.packet.encode(PADDED_DATAGRAM_BYTES);
                    socket.send_datagram(&node.client_address, &datagram);
                }
                (delivery.packet.cookie, delivery.has_new_cookie) = (None, false);
            }
            next_time = next_time.min(delivery.get_schedule(Carrier::Datagram).next_time);

            let may_reconnect = urgency == Urgency::Waiting
                && (delivery.is_large
                    || !is_congested
                        && self.states[operator.to_offset()].next_connection_time.is_zero());
            let schedule = delivery.get_schedule(Carrier::Https);
            let is_in_flight =
                |post: &Post| post.carrier == Carrier::Https && post.sequences == [sequence];
            if schedule.count > 0 && (!may_reconnect || self.posts.iter().any(is_in_flight)) {
                continue;
            }
            if schedule.next_time > now {
                next_time = next_time.min(schedule.next_time);
                continue;
            }
            schedule.record_transmission(now, RECONNECTION_DELAY);
            if let Some(node) = get_node() {
                let (url, body) = (build_url(node), delivery.packet.encode(0));
                self.post(operation, Carrier::Https, &url, body, vec![sequence], false);
            }
        }
        next_time
    }

    /// Adds the next carrier to a delivery if that is due. Returns when to call this again.
    fn reroute(&mut self, operation: &Operation, index: usize, now: Duration) -> Duration {
        let delivery = &self.deliveries[index];
        let successor = match delivery.carrier {
            Carrier::Relay => Carrier::Datagram,
            Carrier::Datagram => Carrier::Https,
            Carrier::Https => return Duration::MAX,
        };
        let carrier = select_carrier(operation, delivery.is_large, successor);
        let Some(carrier) = carrier.filter(|carrier| *carrier > delivery.carrier) else {
            return Duration::MAX;
        };
        let time = delivery.carrier_time + self.get_silence_timeout(operation, delivery, carrier);
        let mut time = if delivery.has_failed { now } else { time };
        let offset = delivery.packet.operator.to_offset();
        let is_fallback = carrier == Carrier::Https && !delivery.is_large;
        if is_fallback {
            time = time.max(self.states[offset].next_connection_time);
        }
        if time > now {
            return time;
        }
        // One connection shows whether the hints are forged. More would add to a real overload.
        let is_probe = is_fallback && (self.states[offset].is_shedding || self.is_overloaded());
        let interval = OVERLOAD_CONNECTION_INTERVAL * if self.has_three_hints() { 2 } else { 1 };
        let delivery = &mut self.deliveries[index];
        (delivery.carrier, delivery.carrier_time, delivery.has_failed) = (carrier, now, false);
        delivery.get_schedule(carrier).next_time = now;
        let state = &mut self.states[offset];
        if is_probe {
            state.next_connection_time = now + interval;
        } else {
            state.carrier = state.carrier.max(Some(successor));
        }
        self.record_carrier(operation, index, now);
        self.reroute(operation, index, now)
    }

    /// Returns how long `delivery` may go unanswered before it also uses `next_carrier`.
    fn get_silence_timeout(
        &self,
        operation: &Operation,
        delivery: &Delivery,
        next_carrier: Carrier,
    ) -> Duration {
        let offset = delivery.packet.operator.to_offset();
        let channels = operation.channels.lock();
        let (is_working, timeout) = match delivery.carrier {
            Carrier::Relay => (channels.has_working_relay, get_relay_timeout(operation)),
            _ => {
                let round_trip = operation.client.routes.lock().datagram_round_trips[offset];
                (channels.has_working_datagrams, round_trip.get_timeout().max(BLOCKED_TIMEOUT))
            }
        };
        let is_shed = matches!(
            self.states[offset].error,
            Some(RouteError::Hint(Hint::Overloaded | Hint::RateLimited))
        ) && !self.has_three_replies();
        let timeout = match next_carrier {
            Carrier::Https if is_shed || self.is_overloaded() => OVERLOAD_TIMEOUT,
            Carrier::Https if is_working => timeout.max(CONNECTION_TIMEOUT),
            _ => timeout,
        };
        timeout.min(operation.client.config.timeout / 3)
    }

    /// Posts the packets that are due in one request, with those whose replies are late.
    /// Returns the time of the next request.
    fn post_to_relay(
        &mut self,
        operation: &Operation,
        urgency: Urgency,
        now: Duration,
    ) -> Duration {
        let Some(relay) = &operation.client.config.relay else { return Duration::MAX };
        let get_time = |delivery: &Delivery| {
            let schedule = &delivery.schedules[Carrier::Relay as usize];
            let is_posted = |post: &Post| post.sequences.contains(&delivery.sequence);
            let is_allowed = match urgency {
                _ if delivery.is_superseded => false,
                _ if schedule.count == 0 => true,
                Urgency::Idle => false,
                Urgency::Lingering => {
                    schedule.count < MAX_LINGERING_POST_COUNT && !self.posts.iter().any(is_posted)
                }
                Urgency::Waiting => true,
            };
            if is_allowed { schedule.next_time } else { Duration::MAX }
        };
        let next_time = self.deliveries.iter().map(get_time).min().unwrap_or(Duration::MAX);
        if next_time > now {
            return next_time;
        }

        // The response waits for new requests only, and not for an operator that is already silent.
        let is_new = |delivery: &Delivery| {
            delivery.schedules[Carrier::Relay as usize].count == 0
                && delivery.silent_since == delivery.send_time
                && delivery.kind != RequestKind::Document
        };
        let timeout = get_relay_timeout(operation);
        let (mut packets, mut sequences, mut awaited_count) = (Vec::new(), Vec::new(), 0);
        let mut has_large_request = false;
        for delivery in &mut self.deliveries {
            if delivery.is_superseded
                || delivery.get_schedule(Carrier::Relay).next_time > now
                || packets.len() == MAX_RELAY_PACKET_COUNT
            {
                continue;
            }
            let index = if is_new(delivery) { awaited_count } else { packets.len() };
            awaited_count += usize::from(is_new(delivery));
            packets.insert(index, delivery.packet.clone());
            sequences.push(delivery.sequence);
            has_large_request |= delivery.is_large;
            // Operators agree on a write before they reply.
            let timeout = if delivery.is_large { timeout.max(CONNECTION_TIMEOUT) } else { timeout };
            delivery.get_schedule(Carrier::Relay).record_transmission(now, timeout);
        }
        let request = RelayRequest {
            reply_count: awaited_count.clamp(1, THRESHOLD) as u8,
            awaited_count: if awaited_count == 0 { packets.len() } else { awaited_count } as u8,
            packets,
        };
        let url = build_relay_url(relay);
        let is_sample = awaited_count >= THRESHOLD && !has_large_request;
        self.post(operation, Carrier::Relay, &url, request.encode(), sequences, is_sample);
        now
    }

    fn post(
        &mut self,
        operation: &Operation,
        carrier: Carrier,
        url: &str,
        body: Vec<u8>,
        sequences: Vec<u32>,
        is_sample: bool,
    ) {
        let carriers = operation.channels.lock().get_carriers(operation.get_platform()).clone();
        let (send_time, response) = (operation.get_monotonic_time(), carriers.post(url, body));
        self.posts.push(Post { carrier, send_time, sequences, is_sample, response });
    }
}

fn get_relay_timeout(operation: &Operation) -> Duration {
    operation.client.routes.lock().relay_round_trip.get_timeout().max(MIN_RELAY_TIMEOUT)
}

fn build_relay_url(relay: &str) -> String {
    [relay.trim_end_matches('/'), RELAY_PATH].concat()
}

fn build_url(node: &NodeAddress) -> String {
    ["https://", &node.client_address, PACKET_PATH].concat()
}
