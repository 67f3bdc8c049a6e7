//! Virtual time, the event queue and the network.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt as _, SeedableRng as _};
use splitpass_protocol::OPERATOR_COUNT;

use super::node::NodeEvent;
use super::{Report, Scenario};

/// What clients and nodes share.
pub(super) struct World<'a> {
    pub scenario: &'a Scenario,
    pub now: Duration,
    pub rng: Xoshiro256PlusPlus,
    pub report: Report,
    /// The time in nanoseconds, and the index in `events`.
    queue: BinaryHeap<Reverse<(u64, usize)>>,
    events: Vec<Event>,
    free_indices: Vec<usize>,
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
    pub counter: u8,
    pub request: Request,
    pub shedding_tag: u32,
    pub has_token: bool,
    pub is_connection: bool,
    /// The client's round trip to the operator, without jitter.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Request {
    Start,
    Finish,
    /// One operator's part in a password change. It has no reply.
    Write,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    Sealed,
    Overloaded,
    Reset,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        Self {
            scenario,
            now: Duration::ZERO,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            report: Report::default(),
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free_indices: Vec::new(),
        }
    }

    pub fn schedule(&mut self, time: Duration, event: Event) {
        let index = self.free_indices.pop().unwrap_or(self.events.len());
        match self.events.get_mut(index) {
            Some(slot) => *slot = event,
            None => self.events.push(event),
        }
        self.queue.push(Reverse((time.max(self.now).as_nanos() as u64, index)));
    }

    /// Advances the time to the earliest event, and returns that.
    pub fn pop_event(&mut self) -> Option<Event> {
        let Reverse((time_ns, index)) = self.queue.pop()?;
        self.now = Duration::from_nanos(time_ns);
        self.free_indices.push(index);
        Some(self.events[index])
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

    pub fn send_request(&mut self, packet: Packet) {
        self.transmit(self.now, packet, Event::Request(packet));
    }

    pub fn send_reply(&mut self, time: Duration, packet: Packet, reply: Reply) {
        self.transmit(time, packet, Event::Reply(packet, reply));
    }

    fn transmit(&mut self, time: Duration, packet: Packet, event: Event) {
        let is_reliable = packet.is_connection || packet.request == Request::Write;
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
}

/// Is several times faster than [`Duration::mul_f64`].
fn scale_duration(duration: Duration, factor: f64) -> Duration {
    Duration::from_nanos((duration.as_nanos() as u64 as f64 * factor) as u64)
}
