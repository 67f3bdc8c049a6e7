//! A node's receiver thread, workers and channels, around the production [`Admission`].

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use rand::RngExt as _;
use splitpass_client_core::Carrier;
use splitpass_crypto::SymmetricKey;
use splitpass_node::admission::{
    Admission, AdmissionParameters, Arrival, Now, Origin, PacketResult, REQUEST_LIFETIME,
    RateLimitConfig, Rejection, SourceClass,
};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::PriorityKey;
use splitpass_protocol::{AccountId, AttemptId, OperatorIndex};

use super::client::Clients;
use super::events::{Event, NODE_ID, Packet, Reply, Request, World};
use super::host::Host;
use super::network::NetworkQueue;

/// The datagrams in four sockets of 8 MiB, at the 2,304 bytes that Linux charges for each.
const SOCKET_CAPACITY: usize = 4 * 3640;
/// Of each worker's listener.
const ACCEPT_QUEUE_CAPACITY: usize = 4096;
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
/// Linux's least timeout after a lost TCP segment.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The receiver's least time slice in microseconds.
const TIME_SLICE: f64 = 3000.0;
/// How long the receiver waits for a datagram while jobs are queued.
const POLL_TIMEOUT: Duration = Duration::from_millis(1);
/// The time from a peer's pause until a heartbeat to it has failed.
const HEARTBEAT_DELAY: Duration = Duration::from_secs(2);
/// The defaults of `node.toml`.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(60);
const BATCH_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub(super) enum NodeEvent {
    /// The packet has passed the machine's network.
    Deliver(Packet),
    Receive,
    Accept,
    /// The worker with this index takes its next pass.
    Pass(usize),
}

pub(super) struct Node {
    pub host: Host,
    operator: usize,
    admission: Admission<Packet>,
    priority_key: PriorityKey,
    network: Option<NetworkQueue>,
    /// With their arrival times.
    socket: VecDeque<(Duration, Packet)>,
    accept_queue: VecDeque<Packet>,
    /// Whether a [`NodeEvent::Accept`] is scheduled.
    is_accepting: bool,
    /// What the network and overflows have cost since the node last ran.
    kernel_cost: f64,
    /// What the workers have spent since the receiver last ran.
    worker_cost: f64,
    /// Whether the receiver waits for a datagram, and so has no [`NodeEvent::Receive`] scheduled.
    is_receiver_idle: bool,
    /// When the node last noted which peers are paused.
    heartbeat_time: Duration,
    /// By login.
    channels: Vec<Channel>,
}

/// A bit for each of the first counters. A channel with no bit set does not exist.
#[derive(Clone, Copy, Default)]
struct Channel {
    served_counters: u32,
    reserved_counters: u32,
    has_write: bool,
}

impl Node {
    pub fn new(world: &mut World, operator: usize, host: Host) -> Self {
        let enumeration_key = &SymmetricKey::from_bytes(&[1; 32]);
        let admission = Admission::new(AdmissionParameters {
            node: (OperatorIndex::ALL[operator], NODE_ID),
            enumeration_key,
            local_key: world.rng.random(),
            // Each client has an address of its own, so none would reach a limit.
            rate_limit: &RateLimitConfig { enabled: false, ..Default::default() },
            worker_count: world.scenario.core_count,
            overload_timeout: OVERLOAD_TIMEOUT,
            batch_delay: BATCH_DELAY,
        });
        Self {
            host,
            operator,
            admission,
            priority_key: PriorityKey::new(enumeration_key),
            network: (world.scenario.network)
                .map(|costs| NetworkQueue::new(costs, world.scenario.machine_speeds[operator])),
            socket: VecDeque::new(),
            accept_queue: VecDeque::new(),
            is_accepting: false,
            kernel_cost: 0.0,
            worker_cost: 0.0,
            is_receiver_idle: true,
            heartbeat_time: Duration::ZERO,
            channels: Vec::new(),
        }
    }

    pub fn receive_packet(&mut self, world: &mut World, packet: Packet) {
        let second = world.report.get_second(world.now);
        match packet.is_handshake {
            true => second.connection_counts[self.operator] += 1,
            false => {
                second.packet_counts[self.operator] += usize::from(packet.request != Request::Write)
            }
        }
        match self.pass_network(world, &packet, false) {
            Some(Duration::ZERO) => self.deliver_packet(world, packet),
            Some(delay) => {
                world.schedule(
                    world.now + delay,
                    Event::Node(self.operator, NodeEvent::Deliver(packet)),
                );
            }
            None if packet.is_handshake => {
                world.send_reply(world.now + SYN_TIMEOUT, packet, Reply::SynTimeout)
            }
            None if packet.carrier == Carrier::Https => {
                let event = Event::Node(self.operator, NodeEvent::Deliver(packet));
                world.schedule(world.now + RETRANSMISSION_TIMEOUT, event);
            }
            None => {}
        }
    }

    /// Returns how long the machine's network holds `packet` or its reply, or `None` if it drops it.
    fn pass_network(
        &mut self,
        world: &mut World,
        packet: &Packet,
        is_reply: bool,
    ) -> Option<Duration> {
        let Some(network) = &mut self.network else { return Some(Duration::ZERO) };
        let result = network.carry_packet(world.now, packet, is_reply);
        let second = world.report.get_second(world.now);
        let Some((delay, cost)) = result else {
            second.drop_counts[self.operator] += 1;
            return None;
        };
        second.network_times[self.operator] += cost;
        // A stopped node leaves its cores to the network.
        if self.host.skip_stall(world.now) == world.now {
            self.kernel_cost += cost * world.scenario.speed;
        }
        Some(delay)
    }

    fn send_reply(&mut self, world: &mut World, time: Duration, packet: Packet, reply: Reply) {
        let delay = self.pass_network(world, &packet, true);
        let repaired = (packet.carrier == Carrier::Https).then_some(RETRANSMISSION_TIMEOUT);
        if let Some(delay) = delay.or(repaired) {
            world.send_reply(time + delay, packet, reply);
        }
    }

    fn deliver_packet(&mut self, world: &mut World, packet: Packet) {
        let second = world.report.get_second(world.now);
        let is_full = if packet.is_handshake {
            self.accept_queue.len() == ACCEPT_QUEUE_CAPACITY * world.scenario.core_count
        } else {
            second.drop_counts[self.operator] += usize::from(self.socket.len() == SOCKET_CAPACITY);
            self.socket.len() == SOCKET_CAPACITY
        };
        if is_full {
            if self.host.skip_stall(world.now) == world.now {
                self.kernel_cost += world.scenario.costs.overflow;
            }
            if packet.is_handshake {
                world.send_reply(world.now + SYN_TIMEOUT, packet, Reply::SynTimeout);
            }
            return;
        }
        if packet.is_handshake {
            self.accept_queue.push_back(packet);
            if !std::mem::replace(&mut self.is_accepting, true) {
                self.wake_thread(world, world.now, NodeEvent::Accept);
            }
            return;
        }
        self.socket.push_back((world.now, packet));
        if std::mem::take(&mut self.is_receiver_idle) {
            self.wake_thread(world, world.now, NodeEvent::Receive);
        }
    }

    pub fn handle_event(&mut self, world: &mut World, clients: &Clients, event: NodeEvent) {
        match event {
            NodeEvent::Deliver(packet) => self.deliver_packet(world, packet),
            NodeEvent::Receive => self.run_receiver(world),
            NodeEvent::Accept => self.accept_connections(world, clients),
            NodeEvent::Pass(worker_index) => self.run_pass(world, worker_index),
        }
    }

    fn run_receiver(&mut self, world: &mut World) {
        let (costs, is_socket_empty) = (&world.scenario.costs, self.socket.is_empty());
        // A fair scheduler gives the receiver as much time as the workers have had.
        let max_cost = std::mem::take(&mut self.worker_cost).max(TIME_SLICE * world.scenario.speed);
        if self.heartbeat_time + HEARTBEAT_DELAY / 5 <= world.now {
            self.heartbeat_time = world.now;
            self.admission.set_unreachable_operators(OperatorSet::from_fn(|it| {
                world.scenario.has_been_paused(it.to_offset(), world.now, HEARTBEAT_DELAY)
            }));
        }
        let mut cost = 0.0;
        while cost < max_cost
            && let Some((arrival_time, packet)) = self.socket.pop_front()
        {
            let age = world.now - arrival_time;
            cost += match packet {
                // A node that has missed a write repairs it later, in its idle time.
                Packet { request: Request::Write, .. } if age > REQUEST_LIFETIME => 0.0,
                // A worker does this, so on several cores it must not hold up the receiver.
                Packet { request: Request::Write, .. } if world.scenario.core_count > 1 => {
                    self.run_work(world, costs.change);
                    0.0
                }
                Packet { request: Request::Write, .. } => costs.change,
                _ => costs.receive + self.admit_packet(world, packet, age),
            };
        }
        let end_time = self.run_work(world, cost);
        self.wake_workers(world, end_time);
        if !self.socket.is_empty() {
            world.schedule(end_time, Event::Node(self.operator, NodeEvent::Receive));
        } else if !is_socket_empty {
            let time = end_time + self.admission.get_load().batch_delay;
            self.wake_thread(world, time, NodeEvent::Receive);
        } else if self.admission.count_jobs() > 0 {
            self.wake_thread(world, end_time + POLL_TIMEOUT, NodeEvent::Receive);
        } else {
            self.is_receiver_idle = true;
        }
    }

    /// Accepts the connections of one pass through each worker's run queue.
    fn accept_connections(&mut self, world: &mut World, clients: &Clients) {
        let mut cost = 0.0;
        for _ in 0..self.admission.get_accept_limit() * world.scenario.core_count {
            let Some(packet) = self.accept_queue.pop_front() else { break };
            cost += world.scenario.costs.connection;
            if clients.is_active(packet.login) {
                cost += self.admit_packet(world, packet, Duration::ZERO);
            }
        }
        self.worker_cost += cost;
        let end_time = self.run_work(world, cost);
        self.wake_workers(world, end_time);
        self.is_accepting = !self.accept_queue.is_empty();
        if self.is_accepting {
            world.schedule(end_time, Event::Node(self.operator, NodeEvent::Accept));
        }
    }

    /// Returns the cost of the refusal, if there is one.
    fn admit_packet(&mut self, world: &mut World, packet: Packet, age: Duration) -> f64 {
        let now = Now { monotonic_time: world.now, wall_time: world.get_wall_time() };
        let class = match packet.carrier {
            Carrier::Relay => SourceClass::Relayed,
            Carrier::Datagram if !packet.has_cookie => SourceClass::Unvalidated,
            Carrier::Datagram | Carrier::Https => SourceClass::Validated,
        };
        let origin = Origin { address: get_address(packet), class };
        let token = packet.proof_time.map(|time| {
            let account = AccountId(std::array::from_fn(|it| packet.login.to_le_bytes()[it % 4]));
            (self.priority_key.issue(&account, &AttemptId([0; 32]), time), time)
        });
        let mut header = packet.build_header();
        let rank = if packet.is_handshake {
            let (rank, _) =
                self.admission.admit_connection(origin.address, now).expect("no limit applies");
            let protocol = (token.filter(|_| self.admission.get_load().has_backlog))
                .and_then(|(token, time)| token.prove_connection(&header, time));
            Ok(protocol.map_or(rank, |it| self.admission.rank_handshake(rank, it.as_bytes(), now)))
        } else {
            header.priority = token.and_then(|(token, time)| token.prove(&header, time));
            let datagram_age = (packet.carrier != Carrier::Https).then_some(age);
            let has_channel =
                packet.follows_handshake || self.get_channel(packet).served_counters != 0;
            self.admission.admit_packet(&header, Arrival { origin, datagram_age, has_channel }, now)
        };
        match rank.map(|rank| self.admission.enqueue(rank, origin, packet, world.now)) {
            Err(rejection) => self.reject_packet(world, packet, rejection),
            Ok(Some((packet, Err(rejection)))) => self.reject_packet(world, packet, rejection),
            Ok(_) => 0.0,
        }
    }

    fn run_pass(&mut self, world: &mut World, worker_index: usize) {
        let (costs, jobs) =
            (&world.scenario.costs, self.admission.take_pass(worker_index, world.now));
        if jobs.is_empty() {
            return;
        }
        let (mut cost, mut key_exchange_count, mut signature_count) = (0.0, 0, 0);
        let (mut replies, mut evaluations) = (Vec::new(), Vec::new());
        for (packet, verdict) in jobs {
            let permit = match verdict {
                Ok(permit) => permit,
                Err(rejection) => {
                    cost += self.reject_packet(world, packet, rejection);
                    continue;
                }
            };
            cost += costs.send;
            if packet.is_handshake {
                cost += costs.handshake;
                replies.push((packet, Reply::Connected));
                continue;
            }
            let (channel, bit) = (self.get_channel(packet), 1 << (packet.counter % u32::BITS));
            key_exchange_count += usize::from(channel.served_counters == 0);
            let is_duplicate = channel.served_counters & bit != 0;
            channel.served_counters |= bit;
            if !is_duplicate && packet.request == Request::Start && permit.needs_reservation {
                channel.reserved_counters |= bit;
            }
            let is_reserved = channel.reserved_counters & bit != 0;
            match packet.request {
                _ if is_duplicate || is_reserved => cost += costs.other_request,
                Request::Start | Request::Claim => {
                    evaluations.push(packet);
                    continue;
                }
                Request::Finish => {
                    signature_count += 1;
                    world.report.get_second(world.now).finish_counts[self.operator] += 1;
                    if packet.expects_write {
                        self.admission.expect_write(get_address(packet));
                    }
                }
                Request::HttpsWrite => {
                    let is_repeated = std::mem::replace(&mut channel.has_write, true);
                    cost += if is_repeated { costs.other_request } else { costs.change };
                }
                Request::Confirm => cost += costs.confirmation,
                Request::Write => unreachable!("a write is never queued"),
            }
            replies.push((packet, if is_reserved { Reply::Reservation } else { Reply::Answer }));
        }
        cost += costs.key_exchange.sum_jobs(key_exchange_count)
            + costs.evaluation.sum_jobs(evaluations.len())
            + costs.signature.sum_jobs(signature_count);
        self.worker_cost += cost;
        // The evaluations are computed while their attempts are synced.
        let commit_time =
            (!evaluations.is_empty()).then(|| self.host.join_commit(world.now, costs));
        let end_time = self.run_work(world, cost);
        for packet in evaluations {
            world.report.record_evaluation(packet, world.now);
            self.send_reply(
                world,
                end_time.max(commit_time.unwrap_or_default()),
                packet,
                Reply::Answer,
            );
        }
        replies
            .into_iter()
            .for_each(|(packet, reply)| self.send_reply(world, end_time, packet, reply));
        world.schedule(end_time, Event::Node(self.operator, NodeEvent::Pass(worker_index)));
    }

    /// Returns the cost of the hint, if there is one.
    fn reject_packet(&mut self, world: &mut World, packet: Packet, rejection: Rejection) -> f64 {
        if packet.is_handshake {
            world.send_reply(world.now, packet, Reply::Reset);
            return 0.0;
        }
        match rejection.result {
            PacketResult::Stale => {
                world.report.get_second(world.now).drop_counts[self.operator] += 1
            }
            _ => {
                let is_first = packet.counter == 0 && self.get_channel(packet).served_counters == 0;
                world.report.record_shedding(packet, is_first, world.now);
            }
        }
        let Some(hint) = rejection.hint else { return 0.0 };
        self.send_reply(world, world.now, packet, Reply::Hint(hint));
        world.scenario.costs.send
    }

    fn get_channel(&mut self, packet: Packet) -> &mut Channel {
        let index = packet.login as usize;
        self.channels.resize(self.channels.len().max(index + 1), Channel::default());
        &mut self.channels[index]
    }

    fn wake_workers(&mut self, world: &mut World, time: Duration) {
        while let Some(worker_index) = self.admission.poll_worker(world.now) {
            self.wake_thread(world, time, NodeEvent::Pass(worker_index));
        }
    }

    /// Schedules `event` for when its thread runs, at `time` or later.
    fn wake_thread(&mut self, world: &mut World, time: Duration, event: NodeEvent) {
        let time = self.run_work(world, world.scenario.costs.wake_up).max(time);
        world.schedule(self.host.skip_stall(time), Event::Node(self.operator, event));
    }

    fn run_work(&mut self, world: &mut World, cost: f64) -> Duration {
        world.report.get_second(world.now).cpu_times[self.operator] += cost / world.scenario.speed;
        self.host.run_work(world.now, std::mem::take(&mut self.kernel_cost));
        self.host.run_work(world.now, cost)
    }
}

fn get_address(packet: Packet) -> IpAddr {
    IpAddr::V4(Ipv4Addr::from_bits(packet.login))
}
