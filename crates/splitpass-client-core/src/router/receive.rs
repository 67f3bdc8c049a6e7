//! What datagrams and HTTP responses do to the outstanding requests. None of them is trusted.

use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::transport::{Hint, RelayResponse, ReplyBody, ReplyPacket};

use super::transmit::select_carrier;
use super::{Post, RequestKind, RouteError, Router, RouterEvent};
use crate::error::sanitize_text;
use crate::operation::Operation;
use crate::{Carrier, CarrierError};

/// A cookie causes an immediate retransmission only of a datagram that was sent fewer times.
const MAX_COOKIE_TRANSMISSION_COUNT: u32 = 4;
/// The most datagrams that one poll reads, so that a flood cannot starve the timers.
const MAX_DATAGRAM_BATCH_SIZE: usize = 64;

impl Router {
    /// Handles everything that has arrived.
    pub(super) fn receive(&mut self, operation: &Operation, context: &mut Context<'_>) {
        for count in 1.. {
            let Some(socket) = &self.socket else { break };
            let datagram = self.next_datagram.get_or_insert_with(|| socket.receive_datagram());
            let Poll::Ready(datagram) = datagram.poll_unpin(context) else { break };
            self.next_datagram = None;
            if let Ok(packet) = ReplyPacket::decode(&datagram) {
                self.handle_packet(operation, Carrier::Datagram, packet);
            }
            if count == MAX_DATAGRAM_BATCH_SIZE {
                context.waker().wake_by_ref();
                break;
            }
        }
        let mut index = 0;
        while let Some(post) = self.posts.get_mut(index) {
            match post.response.poll_unpin(context) {
                Poll::Ready(response) => {
                    let post = self.posts.remove(index);
                    self.handle_response(operation, &post, response);
                }
                Poll::Pending => index += 1,
            }
        }
    }

    fn handle_response(
        &mut self,
        operation: &Operation,
        post: &Post,
        response: Result<Vec<u8>, CarrierError>,
    ) {
        let packets = response.and_then(|bytes| {
            let packets = match post.carrier {
                Carrier::Relay => RelayResponse::decode(&bytes).map(|response| response.0),
                _ => ReplyPacket::decode(&bytes).map(|packet| vec![packet]),
            };
            packets.map_err(|_| build_response_error(&bytes))
        });
        let (mut has_sealed_reply, now) = (false, operation.get_monotonic_time());
        let error = packets.map(|packets| {
            // A relay could otherwise have the client verify any number of documents.
            for packet in packets.into_iter().take(post.sequences.len()) {
                has_sealed_reply |= self.handle_packet(operation, post.carrier, packet);
            }
        });
        if has_sealed_reply && post.is_sample {
            operation.client.routes.lock().relay_round_trip.add_sample(now - post.send_time);
        }
        for delivery in &mut self.deliveries {
            if delivery.is_superseded || !post.sequences.contains(&delivery.sequence) {
                continue;
            }
            let operator = delivery.packet.operator;
            let schedule = delivery.get_schedule(post.carrier);
            if let Err(error) = &error {
                if schedule.count == 1 && delivery.kind == RequestKind::Awaited {
                    let is_last = select_carrier(operation, delivery.is_large, Carrier::Https)
                        == Some(post.carrier);
                    if is_last {
                        let duration = now - delivery.send_time;
                        operation.get_platform().report_reply(operator, duration, Some(&error.0));
                    }
                }
                delivery.has_failed |= delivery.carrier == post.carrier;
                let state = &mut self.states[operator.to_offset()];
                if post.carrier == Carrier::Https {
                    state.error = Some(RouteError::Https(error.clone()));
                } else if delivery.carrier == Carrier::Relay {
                    state.error = Some(RouteError::Relay(error.clone()));
                }
            } else if has_sealed_reply && schedule.next_time != Duration::MAX {
                // The relay responded before this reply. It gives it to the next request.
                schedule.next_time = now;
            }
        }
    }

    /// Returns whether `packet` is an operator's reply to an outstanding request.
    fn handle_packet(
        &mut self,
        operation: &Operation,
        carrier: Carrier,
        packet: ReplyPacket,
    ) -> bool {
        let Some(index) = self.deliveries.iter().position(|it| it.packet.get_id() == packet.id)
        else {
            return false;
        };
        if carrier == Carrier::Datagram {
            operation.channels.lock().has_working_datagrams = true;
        }
        match (packet.body, self.deliveries[index].channel) {
            (ReplyBody::Sealed(reply), Some(channel)) => {
                let reply =
                    operation.channels.lock().open_reply(channel, packet.id.counter, &reply);
                let Some(reply) = reply else { return false };
                let (operator, sequence) = self.finish_delivery(operation, index, carrier);
                self.events.push_back(RouterEvent::Reply(operator, sequence, reply));
                return true;
            }
            (ReplyBody::Hint(hint), _) if !self.deliveries[index].is_superseded => {
                self.handle_hint(operation, index, carrier, hint);
            }
            (ReplyBody::Cluster(bytes), None) => {
                let delivery = &mut self.deliveries[index];
                if let Ok(document) = decode(&bytes) {
                    let shared = &operation.client.shared;
                    shared.record_unsealed_document(delivery.packet.operator, &document);
                }
                delivery.get_schedule(carrier).next_time = Duration::MAX;
                // A relay may serve an old document.
                if operation.has_newer_cluster() || carrier != Carrier::Relay {
                    self.deliveries.remove(index);
                }
                if operation.has_newer_cluster() {
                    self.events.push_back(RouterEvent::NewRoute);
                }
            }
            _ => {}
        }
        false
    }

    /// Removes a delivery whose reply came by `carrier`. Returns its operator and its number.
    fn finish_delivery(
        &mut self,
        operation: &Operation,
        index: usize,
        carrier: Carrier,
    ) -> (OperatorIndex, u32) {
        let mut delivery = self.deliveries.remove(index);
        let (operator, now) = (delivery.packet.operator, operation.get_monotonic_time());
        let had_three_replies = self.has_three_replies();
        let state = &mut self.states[operator.to_offset()];
        (state.error, state.has_replied, state.is_relayed) =
            (None, true, carrier == Carrier::Relay);
        if carrier == Carrier::Https && !state.next_connection_time.is_zero() && !delivery.is_large
        {
            // The hints may be forged, so later requests use HTTPS from the start.
            state.carrier = Some(Carrier::Https);
        }
        (state.is_shedding, state.is_shedding_by_relay) = (false, false);
        (state.next_connection_time, state.last_carrier_time) = (Duration::ZERO, None);
        if !had_three_replies && self.has_three_replies() {
            // Hints may have kept requests from the others, so their silence counts only after
            // another connection.
            for state in self.states.iter_mut().filter(|it| !it.next_connection_time.is_zero()) {
                (state.next_connection_time, state.last_carrier_time) = (now, None);
            }
        }
        if carrier == Carrier::Relay {
            operation.channels.lock().has_working_relay = true;
        }
        if !delivery.is_large && operation.client.config.transport.is_none() {
            operation.client.routes.lock().set_carrier(operator, carrier, now);
        }
        if carrier == Carrier::Datagram {
            let sample = now - delivery.get_schedule(carrier).first_time;
            let mut routes = operation.client.routes.lock();
            routes.datagram_round_trips[operator.to_offset()].add_sample(sample);
        }
        operation.get_platform().report_reply(operator, now - delivery.send_time, None);
        (operator, delivery.sequence)
    }

    fn handle_hint(&mut self, operation: &Operation, index: usize, carrier: Carrier, hint: Hint) {
        let delivery = &mut self.deliveries[index];
        let (operator, node) = (delivery.packet.operator, delivery.packet.node);
        let (state, now) = (&mut self.states[operator.to_offset()], operation.get_monotonic_time());
        let is_last_carrier = delivery.carrier == carrier;
        let is_shed = matches!(hint, Hint::Overloaded | Hint::RateLimited);
        state.is_shedding |= is_shed && carrier == Carrier::Datagram;
        state.is_shedding_by_relay |= is_shed && carrier == Carrier::Relay;
        match (hint, carrier) {
            (Hint::Cookie(cookie), Carrier::Datagram) => {
                operation.client.routes.lock().set_cookie(operator, node, cookie);
                let schedule = delivery.get_schedule(carrier);
                if (1..MAX_COOKIE_TRANSMISSION_COUNT).contains(&schedule.count) {
                    schedule.next_time = now;
                    delivery.has_new_cookie = true;
                }
                return;
            }
            (Hint::TooLarge, Carrier::Datagram) => {
                delivery.is_large = true;
                delivery.has_failed |= is_last_carrier;
            }
            // A relay's claim does not stop the retransmission of a datagram.
            (Hint::Overloaded | Hint::RateLimited, _) if is_last_carrier => {
                // A node serves logins in progress first, so another route may do better.
                delivery.has_failed |= state.has_replied;
                self.events.push_back(RouterEvent::Shed(operator, delivery.sequence, Some(hint)));
            }
            _ => {}
        }
        delivery.get_schedule(carrier).next_time = Duration::MAX;
        if is_last_carrier {
            state.error = Some(RouteError::Hint(hint));
        }
        if hint == Hint::UnknownKey && delivery.channel.is_some() {
            if operation.has_newer_cluster() {
                self.events.push_back(RouterEvent::NewRoute);
            } else {
                self.fetch_document(operation, (operator, node));
            }
        }
    }
}

/// Quotes the start of a response that is not a packet, such as a proxy's error page.
fn build_response_error(body: &[u8]) -> CarrierError {
    if body.first() == Some(&1) {
        return CarrierError("the node runs release 0.1.0, which needs an upgrade".to_owned());
    }
    let text = String::from_utf8_lossy(&body[..body.len().min(120)]);
    CarrierError(
        ["the response is not a packet of version 2: ", &sanitize_text(text.trim())].concat(),
    )
}
