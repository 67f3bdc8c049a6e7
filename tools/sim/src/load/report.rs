//! The results of a run, by the second in which each operation was scheduled.

use std::ops::Range;
use std::time::Duration;

use splitpass_client_core::Carrier;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use super::LoginKind;
use super::events::Packet;

/// Stands for the latency of a correct login that failed.
const INFINITY_US: u32 = u32::MAX;

/// The results of a run.
#[derive(Default)]
pub struct Report {
    seconds: Vec<Interval>,
    /// By login, a bit for each operator that has evaluated it, and that has shed its first request.
    operator_sets: Vec<[u8; 2]>,
}

/// The results of a period. Times are in microseconds.
#[derive(Clone, Default)]
pub struct Interval {
    /// Of the logins with a correct password that use datagrams or a relay.
    pub latencies: Vec<u32>,
    /// Of those with a priority token.
    pub returning_latencies: Vec<u32>,
    /// Of the correct logins whose only carrier is HTTPS.
    pub https_latencies: Vec<u32>,
    /// The latency of each correct login if no packet were lost, and a running node answered at
    /// once, however slow it is.
    pub floors: Vec<u32>,
    /// The same if a slow node answered only a random part of the logins, up to its capacity.
    pub capacity_floors: Vec<u32>,
    /// Of the writes of [`LoginKind::HttpsChange`], from their authorization to the third reply.
    pub write_latencies: Vec<u32>,
    /// For each typo, the time of its verdict beyond a round trip to the slowest operator.
    pub verdict_delays: Vec<u32>,
    /// The logins that succeeded in this period, whenever they began.
    pub success_count: usize,
    /// The operations, abandoned ones included, that a third operator evaluated in this period.
    pub quorum_count: usize,
    /// The operations that began.
    pub operation_count: usize,
    /// The packets that arrived at each node.
    pub packet_counts: [usize; OPERATOR_COUNT],
    /// The packets that each node shed.
    pub shed_counts: [usize; OPERATOR_COUNT],
    /// The operations of which three operators shed the first request.
    pub first_shed_count: usize,
    /// The packets that each node dropped because they were too old, or because its socket or its network was full.
    pub drop_counts: [usize; OPERATOR_COUNT],
    /// The connection attempts that arrived at each node, with repeated SYNs.
    pub connection_counts: [usize; OPERATOR_COUNT],
    /// The connections that clients began, to all nodes.
    pub begun_connection_count: usize,
    /// The starts that each node evaluated.
    pub evaluation_counts: [usize; OPERATOR_COUNT],
    /// The finishes that each node signed.
    pub finish_counts: [usize; OPERATOR_COUNT],
    /// The processor time of each machine's network.
    pub network_times: [f64; OPERATOR_COUNT],
    /// The processor time of each node.
    pub cpu_times: [f64; OPERATOR_COUNT],
}

impl Report {
    /// Returns the results of `period_s`, which may exceed the run.
    pub fn get_interval(&self, period_s: Range<u64>) -> Interval {
        let mut total = Interval::default();
        let seconds = self.seconds.iter().take(period_s.end as usize);
        for second in seconds.skip(period_s.start as usize) {
            total.merge(second);
        }
        total
    }

    pub(super) fn get_second(&mut self, time: Duration) -> &mut Interval {
        let index = time.as_secs() as usize;
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Interval::default);
        }
        &mut self.seconds[index]
    }

    pub(super) fn record_evaluation(&mut self, packet: Packet, time: Duration) {
        let is_third = self.add_operator(packet, 0);
        let second = self.get_second(time);
        second.evaluation_counts[packet.get_operator()] += 1;
        second.quorum_count += usize::from(is_third);
    }

    pub(super) fn record_shedding(&mut self, packet: Packet, is_first: bool, time: Duration) {
        let is_third = is_first && self.add_operator(packet, 1);
        let second = self.get_second(time);
        second.shed_counts[packet.get_operator()] += 1;
        second.first_shed_count += usize::from(is_third);
    }

    /// Returns whether the operator of `packet` has become the third of that set.
    fn add_operator(&mut self, packet: Packet, set_index: usize) -> bool {
        let index = packet.login as usize;
        self.operator_sets.resize(self.operator_sets.len().max(index + 1), [0; 2]);
        let set = &mut self.operator_sets[index][set_index];
        let old_set = std::mem::replace(set, *set | 1 << packet.operator);
        old_set != *set && set.count_ones() as usize == THRESHOLD
    }

    /// `latency` is `None` if the write's outcome is unknown.
    pub(super) fn record_write(&mut self, start_time: Duration, latency: Option<Duration>) {
        self.get_second(start_time).write_latencies.push(convert_latency(latency));
    }

    /// `latency` is `None` if the operation timed out.
    pub(super) fn record_result(
        &mut self,
        (kind, carrier): (LoginKind, Carrier),
        start_time: Duration,
        latency: Option<Duration>,
        slowest_round_trip: Duration,
    ) {
        let second = self.get_second(start_time);
        if kind == LoginKind::Typo {
            let delay = latency.map(|it| it.saturating_sub(slowest_round_trip));
            return second.verdict_delays.push(convert_latency(delay));
        }
        match carrier {
            Carrier::Https => second.https_latencies.push(convert_latency(latency)),
            Carrier::Datagram | Carrier::Relay => second.latencies.push(convert_latency(latency)),
        }
        if kind == LoginKind::Returning {
            second.returning_latencies.push(convert_latency(latency));
        }
        if let Some(latency) = latency {
            self.get_second(start_time + latency).success_count += 1;
        }
    }
}

impl Interval {
    /// Adds the results of another period or another range of accounts.
    pub fn merge(&mut self, other: &Self) {
        self.latencies.extend(&other.latencies);
        self.returning_latencies.extend(&other.returning_latencies);
        self.https_latencies.extend(&other.https_latencies);
        self.write_latencies.extend(&other.write_latencies);
        self.floors.extend(&other.floors);
        self.capacity_floors.extend(&other.capacity_floors);
        self.verdict_delays.extend(&other.verdict_delays);
        self.begun_connection_count += other.begun_connection_count;
        self.success_count += other.success_count;
        self.quorum_count += other.quorum_count;
        self.first_shed_count += other.first_shed_count;
        self.operation_count += other.operation_count;
        for operator in 0..OPERATOR_COUNT {
            self.packet_counts[operator] += other.packet_counts[operator];
            self.shed_counts[operator] += other.shed_counts[operator];
            self.drop_counts[operator] += other.drop_counts[operator];
            self.connection_counts[operator] += other.connection_counts[operator];
            self.evaluation_counts[operator] += other.evaluation_counts[operator];
            self.finish_counts[operator] += other.finish_counts[operator];
            self.network_times[operator] += other.network_times[operator];
            self.cpu_times[operator] += other.cpu_times[operator];
        }
    }

    /// Returns the `fraction` quantile of `samples` in milliseconds, or 0 if there are none.
    pub fn compute_quantile(samples: &[u32], fraction: f64) -> f64 {
        if samples.is_empty() {
            return 0.0;
        }
        let rank = ((samples.len() as f64 * fraction).ceil() as usize).max(1);
        match *samples.to_vec().select_nth_unstable(rank - 1).1 {
            INFINITY_US => f64::INFINITY,
            time_us => f64::from(time_us) / 1e3,
        }
    }

    /// Returns how many of `samples` timed out.
    pub fn count_failures(samples: &[u32]) -> usize {
        samples.iter().filter(|it| **it == INFINITY_US).count()
    }
}

fn convert_latency(latency: Option<Duration>) -> u32 {
    latency.map_or(INFINITY_US, |it| it.as_micros() as u32)
}
