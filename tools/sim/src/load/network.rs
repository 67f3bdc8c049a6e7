//! A machine whose packets all pass a process of its own, such as a tunnel, before and after the node.

use std::time::Duration;

use splitpass_client_core::Carrier;

use super::events::{Packet, Request};

/// A packet that would wait longer is dropped, whatever its priority at the node.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);
/// The TCP segments that open and close a connection, and carry the ClientHello.
const CONNECTION_SEGMENT_COUNT: f64 = 7.0;
/// A message on a connection, and its acknowledgement.
const MESSAGE_SEGMENT_COUNT: f64 = 2.0;
/// Two phases of Paxos and a commit with each of four peers.
const PAXOS_SEGMENT_COUNT: f64 = 24.0;

/// What the network costs a node's machine, beyond the node's own system calls.
#[derive(Clone, Copy, Debug)]
pub struct NetworkCosts {
    /// Microseconds for each packet in either direction. They take precedence over the node's work.
    pub packet: f64,
    /// The most cores that the network can use.
    pub core_count: f64,
}

/// The queue that both directions share.
pub(super) struct NetworkQueue {
    costs: NetworkCosts,
    /// The part of its cores' time that the machine gets.
    machine_speed: f64,
    idle_time: Duration,
}

impl NetworkCosts {
    /// The user-space tunnel of the machines in `journal/load-model.md`.
    pub const TUNNEL: Self = Self { packet: 65.0, core_count: 1.7 };
}

impl NetworkQueue {
    pub fn new(costs: NetworkCosts, machine_speed: f64) -> Self {
        Self { costs, machine_speed, idle_time: Duration::ZERO }
    }

    /// Returns the delay and the cost of `packet` or of its reply, or `None` if it is dropped.
    pub fn carry_packet(
        &mut self,
        now: Duration,
        packet: &Packet,
        is_reply: bool,
    ) -> Option<(Duration, f64)> {
        let delay = self.idle_time.saturating_sub(now);
        if delay > MAX_QUEUEING_DELAY {
            return None;
        }
        let packet_count = match (packet.request, packet.carrier) {
            _ if packet.is_handshake && !is_reply => CONNECTION_SEGMENT_COUNT,
            (Request::HttpsWrite, _) if is_reply => MESSAGE_SEGMENT_COUNT + PAXOS_SEGMENT_COUNT,
            (Request::Write, _) => 3.0 + PAXOS_SEGMENT_COUNT,
            (_, Carrier::Https) => MESSAGE_SEGMENT_COUNT,
            (_, Carrier::Datagram | Carrier::Relay) => 1.0,
        };
        let cost = packet_count * self.costs.packet;
        let duration_us = cost / (self.costs.core_count * self.machine_speed);
        self.idle_time = now + delay + Duration::from_secs_f64(duration_us / 1e6);
        Some((self.idle_time - now, cost))
    }
}
