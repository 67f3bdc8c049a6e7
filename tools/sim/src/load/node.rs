//! A port of the admission of release 0.2.0: a socket and a queue for each worker.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash as _, Hasher as _};
use std::time::Duration;

use super::Scenario;
use super::events::{Event, Packet, Reply, Request, World};
use super::host::Host;

/// A buffer of 8 MiB holds about this many datagrams.
const SOCKET_CAPACITY: usize = 3600;
const MAX_QUEUE_LENGTH: usize = 8192;
const PASS_BUDGET: usize = 8;
const BURST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PASS_DURATION: Duration = Duration::from_millis(25);
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The level (token, ordinary, retry, handshake), the hash and the order of arrival.
type Key = (u8, u64, u64);

#[derive(Clone, Copy)]
pub(super) enum NodeEvent {
    Pass(usize),
}

pub(super) struct Node {
    pub host: Host,
    operator: usize,
    workers: Vec<Worker>,
    queues: Vec<Queue>,
    /// By login: a bit for each counter that was served.
    channels: Vec<u32>,
    /// The served and the shed first requests, retries and handshakes of this interval.
    counts: [[f32; 2]; 3],
    served_fractions: [f32; 3],
    hint_fraction: f32,
    has_excess_demand: bool,
    measurement_time: Duration,
}

#[derive(Default)]
struct Worker {
    is_scheduled: bool,
    next_poll_time: Duration,
}

#[derive(Default)]
struct Queue {
    socket: VecDeque<(Duration, Packet)>,
    jobs: BTreeMap<Key, Packet>,
    /// Of packets, and of handshakes.
    arrivals: [VecDeque<(Duration, Key)>; 2],
    arrival_count: u64,
    pass_time: Option<Duration>,
    backlog_duration: Duration,
}

impl Node {
    pub fn new(operator: usize, host: Host, scenario: &Scenario) -> Self {
        let worker_count = (scenario.core_count - 1).max(1);
        let queue_count = if scenario.rules.has_shared_queue { 1 } else { worker_count };
        Self {
            host,
            operator,
            workers: (0..worker_count).map(|_| Worker::default()).collect(),
            queues: (0..queue_count).map(|_| Queue::default()).collect(),
            channels: Vec::new(),
            counts: Default::default(),
            served_fractions: [1.0; 3],
            hint_fraction: 1.0,
            has_excess_demand: false,
            measurement_time: Duration::ZERO,
        }
    }

    pub fn receive_packet(&mut self, world: &mut World, packet: Packet) {
        let index = packet.login as usize % self.workers.len();
        let capacity = SOCKET_CAPACITY * self.workers.len() / self.queues.len();
        let queue_count = self.queues.len();
        let socket = &mut self.queues[index % queue_count].socket;
        if socket.len() < capacity {
            socket.push_back((world.now, packet));
        }
        let worker = &mut self.workers[index];
        if !std::mem::replace(&mut worker.is_scheduled, true) {
            let cost = world.scenario.costs.wake_up;
            let time = self.host.run_work(world.now, cost).max(worker.next_poll_time);
            let time = self.host.skip_stall(time);
            world.report.get_second(time).cpu_times[self.operator] += cost;
            worker.next_poll_time = time + POLL_INTERVAL;
            world.schedule(time, Event::Node(self.operator, NodeEvent::Pass(index)));
        }
    }

    pub fn handle_event(&mut self, world: &mut World, NodeEvent::Pass(index): NodeEvent) {
        let (now, costs, rules) = (world.now, &world.scenario.costs, &world.scenario.rules);
        let queue_index = index % self.queues.len();
        let mut queue = std::mem::take(&mut self.queues[queue_index]);
        if queue.socket.is_empty() && queue.jobs.is_empty() {
            self.workers[index].is_scheduled = false;
            self.queues[queue_index] = queue;
            return;
        }
        self.end_interval(now);
        let (mut served, mut shed, mut cost) = (Vec::new(), Vec::new(), 0.0);
        let is_overloaded = queue.backlog_duration >= rules.onset;
        for (arrival_time, packet) in queue.socket.drain(..queue.socket.len().min(1024)) {
            let second = world.report.get_second(now);
            second.packet_counts[self.operator] += 1;
            second.connection_count += usize::from(packet.is_connection);
            cost += if packet.is_connection { costs.connection } else { costs.receive };
            if self.channels.len() <= packet.login as usize {
                self.channels.resize(packet.login as usize + 1, 0);
            }
            let has_channel = self.channels[packet.login as usize] != 0;
            if !has_channel && arrival_time + BURST_TIMEOUT < now {
                continue;
            }
            let is_continuation = packet.request != Request::Start || packet.counter < 4;
            if packet.request == Request::Write
                || has_channel && is_continuation && !packet.is_connection
            {
                served.push(packet);
                continue;
            }
            let level = match packet {
                Packet { is_connection: true, .. } => 3,
                Packet { has_token: true, .. } => 0,
                _ if packet.counter > 0 && !self.has_excess_demand => 2,
                _ => 1,
            };
            let mut hasher = DefaultHasher::new();
            (packet.shedding_tag, now.as_secs() / 2).hash(&mut hasher);
            queue.arrival_count += 1;
            let key = (level, hasher.finish(), queue.arrival_count);
            if is_overloaded
                && (1..=2).contains(&level)
                && key.1 as f32 / u64::MAX as f32 > 2.0 * self.served_fractions[level as usize - 1]
            {
                shed.push((key, packet));
                continue;
            }
            queue.jobs.insert(key, packet);
            queue.arrivals[usize::from(packet.is_connection)].push_back((now, key));
            if queue.jobs.len() > MAX_QUEUE_LENGTH {
                shed.extend(queue.jobs.pop_last());
            }
        }
        let mut pass_cost = 0;
        while pass_cost < PASS_BUDGET
            && let Some((_, packet)) = queue.jobs.pop_first()
        {
            self.counts[get_class(&packet)][0] += 1.0;
            pass_cost += if packet.is_connection { PASS_BUDGET } else { 1 };
            cost += if packet.is_connection { costs.handshake } else { 0.0 };
            served.push(packet);
        }
        let pass_duration = queue.pass_time.replace(now).map_or(Duration::ZERO, |time| now - time);
        queue.backlog_duration += pass_duration.min(MAX_PASS_DURATION);
        if queue.jobs.is_empty() {
            (queue.pass_time, queue.backlog_duration) = (None, Duration::ZERO);
            queue.arrivals.iter_mut().for_each(VecDeque::clear);
        }
        let is_overloaded = queue.backlog_duration >= rules.onset;
        let timeout = if is_overloaded { rules.overload_timeout } else { BURST_TIMEOUT };
        for (arrivals, timeout) in queue.arrivals.iter_mut().zip([timeout, BURST_TIMEOUT]) {
            let count = arrivals.partition_point(|(time, _)| *time + timeout <= now);
            shed.extend(arrivals.drain(..count).filter_map(|it| queue.jobs.remove_entry(&it.1)));
        }
        self.queues[queue_index] = queue;

        let (mut replies, mut starts, mut finish_count) = (Vec::new(), Vec::new(), 0);
        for ((level, hash, _), packet) in shed {
            self.counts[get_class(&packet)][1] += 1.0;
            let shed_count = &mut world.report.get_second(now).shed_counts[self.operator];
            *shed_count += usize::from(!packet.is_connection);
            let position = (f32::from(hash as u16) / 65_536.0 + self.operator as f32 / 5.0).fract();
            match level {
                3 => replies.push((packet, Reply::Reset)),
                1.. if packet.counter > 0 && self.hint_fraction < 1.0 => {}
                1.. if position >= self.hint_fraction.max(0.6) => {}
                _ => replies.push((packet, Reply::Overloaded)),
            }
        }
        for packet in served {
            let (channel, bit) =
                (&mut self.channels[packet.login as usize], 1 << (packet.counter % 32));
            match packet.request {
                Request::Write => cost += costs.change,
                _ if *channel & bit != 0 => {
                    cost += costs.other_request;
                    replies.push((packet, Reply::Sealed));
                }
                Request::Start => starts.push(packet),
                Request::Finish => {
                    finish_count += 1;
                    replies.push((packet, Reply::Sealed));
                }
            }
            *channel |= if packet.request == Request::Write { 0 } else { bit };
        }
        cost += costs.sum_batches(starts.len(), finish_count);
        cost += costs.send * (replies.len() + starts.len()) as f64;
        world.report.get_second(now).cpu_times[self.operator] += cost;
        let end_time = self.host.run_work(now, cost) + rules.read_latency * starts.len() as u32;
        let end_time = self.host.skip_stall(end_time);
        if !starts.is_empty() {
            let time = self.host.join_commit(now, costs).max(end_time);
            starts.into_iter().for_each(|packet| world.send_reply(time, packet, Reply::Sealed));
        }
        replies.into_iter().for_each(|(packet, reply)| world.send_reply(end_time, packet, reply));
        world.schedule(end_time, Event::Node(self.operator, NodeEvent::Pass(index)));
    }

    fn end_interval(&mut self, now: Duration) {
        if now < self.measurement_time + MEASUREMENT_INTERVAL {
            return;
        }
        self.measurement_time = now;
        let counts @ [first, retries, _] = std::mem::take(&mut self.counts);
        self.served_fractions = counts.map(|[served, shed]| 1.0 - shed / (served + shed + 1.0));
        let [served_count, shed_count] = [0, 1].map(|index| first[index] + retries[index]);
        self.hint_fraction = (served_count + 1.0) / (shed_count + 1.0);
        self.has_excess_demand = first[0] + first[1] > 1.5 * served_count;
    }
}

fn get_class(packet: &Packet) -> usize {
    if packet.is_connection { 2 } else { usize::from(packet.counter > 0) }
}
