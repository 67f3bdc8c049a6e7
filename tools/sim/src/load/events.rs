//! Virtual time, the event queue and the network.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt as _, SeedableRng as _};
use splitpass_client_core::Carrier;
use splitpass_crypto::EncapsulatedKey;
use splitpass_protocol::transport::{Hint, RequestBody, RequestPacket, SealedRequest};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex, Timestamp};

use super::node::NodeEvent;
use super::{Report, Scenario};

/// Every operator's only node.
pub(super) const NODE_ID: NodeId = NodeId(1);
const BUCKET_NS: u64 = 1_000_000;

/// What clients and nodes share.
pub(super) struct World<'a> {
    pub scenario: &'a Scenario,
    pub now: Duration,
    pub rng: Xoshiro256PlusPlus,
    pub report: Report,
    /// The events of each millisecond after the current one, with their times in nanoseconds.
    buckets: VecDeque<Vec<(u64, Event)>>,
    /// The end of the current millisecond, in nanoseconds.
    bucket_end_ns: u64,
    /// The events of the current millisecond. One heap of all events would take a fifth of a run.
    events: Vec<(u64, Event)>,
    /// The time and the index in `events` of those that are pending.
    heap: BinaryHeap<Reverse<(u64, usize)>>,
}

#[derive(Clone, Copy)]
pub(super) enum Event {
    /// An operation of the load with this index begins.
    Arrival(usize),
    Request(Packet),
    Reply(Packet, Reply),
    Node(usize, NodeEvent),
    ClientTimer(u32),
}

/// A request, of which a reply repeats the header.
#[derive(Clone, Copy)]
pub(super) struct Packet {
    /// Also identifies the channel.
    pub login: u32,
    pub operator: u8,
    pub counter: u32,
    pub request: Request,
    pub shedding_tag: u32,
    /// When the client proved its priority token, if it has one.
    pub proof_time: Option<Timestamp>,
    /// Whether the reply to its finish authorizes a [`Request::HttpsWrite`].
    pub expects_write: bool,
    pub has_cookie: bool,
    pub carrier: Carrier,
    /// Whether this is only the handshake of a connection, on which the request is to follow.
    pub is_handshake: bool,
    /// Whether it is the first request of its connection, which the node has admitted.
    pub follows_handshake: bool,
    /// The client's round trip to the operator, without jitter.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Request {
    Start,
    /// A start that claims its reservation.
    Claim,
    Finish,
    Confirm,
    /// One operator's part in a password change. It bypasses admission and has no reply.
    Write,
    /// The same through admission. Its reply does not wait for the other operators.
    HttpsWrite,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    /// The sealed reply that the request asks for.
    Answer,
    /// A sealed reply to a start, without the evaluation.
    Reservation,
    Hint(Hint),
    /// The TLS handshake has succeeded.
    Connected,
    Reset,
    /// The accept queue was full, and it is time for the client's kernel to repeat the SYN.
    SynTimeout,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        Self {
            scenario,
            now: Duration::ZERO,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            report: Report::default(),
            buckets: VecDeque::new(),
            bucket_end_ns: 0,
            events: Vec::new(),
            heap: BinaryHeap::new(),
        }
    }

    pub fn schedule(&mut self, time: Duration, event: Event) {
        let time_ns = time.max(self.now).as_nanos() as u64;
        let Some(offset_ns) = time_ns.checked_sub(self.bucket_end_ns) else {
            self.heap.push(Reverse((time_ns, self.events.len())));
            return self.events.push((time_ns, event));
        };
        let index = (offset_ns / BUCKET_NS) as usize;
        self.buckets.resize_with(self.buckets.len().max(index + 1), Vec::new);
        self.buckets[index].push((time_ns, event));
    }

    /// Advances the time to the earliest event, and returns that.
    pub fn pop_event(&mut self) -> Option<Event> {
        while self.heap.is_empty() {
            self.events = self.buckets.pop_front()?;
            self.bucket_end_ns += BUCKET_NS;
            let events = self.events.iter().enumerate();
            self.heap.extend(events.map(|(index, (time_ns, _))| Reverse((*time_ns, index))));
        }
        let Reverse((time_ns, index)) = self.heap.pop()?;
        self.now = Duration::from_nanos(time_ns);
        Some(self.events[index].1)
    }

    pub fn get_wall_time(&self) -> Timestamp {
        Timestamp(0) + self.now
    }

    pub fn draw_round_trips(&mut self) -> [Duration; OPERATOR_COUNT] {
        self.scenario
            .round_trips
            .clone()
            .map(|range| range.start + scale_duration(range.end - range.start, self.rng.random()))
    }

    /// Returns the delay in one direction.
    pub fn draw_delay(&mut self, round_trip: Duration) -> Duration {
        (round_trip + scale_duration(self.scenario.jitter, self.rng.random())) / 2
    }

    pub fn send_request(&mut self, time: Duration, packet: Packet) {
        self.transmit(time, packet, Event::Request(packet));
    }

    pub fn send_reply(&mut self, time: Duration, packet: Packet, reply: Reply) {
        self.transmit(time, packet, Event::Reply(packet, reply));
    }

    fn transmit(&mut self, time: Duration, packet: Packet, event: Event) {
        let is_reliable = packet.carrier == Carrier::Https || packet.request == Request::Write;
        if is_reliable || self.rng.random::<f64>() >= self.scenario.loss {
            let delay = self.draw_delay(packet.round_trip);
            self.schedule(time + delay, event);
        }
    }
}

impl Packet {
    pub fn get_operator(&self) -> usize {
        self.operator.into()
    }

    /// Returns the production packet, without a ciphertext, a cookie or a proof.
    pub fn build_header(&self) -> RequestPacket {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&self.login.to_le_bytes());
        key[4] = self.operator;
        let body = RequestBody::Sealed(SealedRequest {
            key_epoch: 0,
            shedding_tag: self.shedding_tag,
            encapsulated_key: EncapsulatedKey(key),
            counter: self.counter,
            ciphertext: Vec::new(),
        });
        let operator = OperatorIndex::ALL[self.get_operator()];
        RequestPacket { operator, node: NODE_ID, cookie: None, priority: None, body }
    }

    /// Returns whether `other` is the same request of the same login, on any carrier.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        (self.operator, self.counter) == (other.operator, other.counter)
    }
}

/// Is several times faster than [`Duration::mul_f64`].
fn scale_duration(duration: Duration, factor: f64) -> Duration {
    Duration::from_nanos((duration.as_nanos() as u64 as f64 * factor) as u64)
}
