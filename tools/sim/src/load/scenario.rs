//! The inputs of a run: loads, network, machines and faults.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::Carrier;
use splitpass_protocol::OPERATOR_COUNT;

use super::{Costs, NetworkCosts};

/// The operations per second of `peak.toml`. Its 30,000 logins include 3% typos, 1% unknown usernames
/// and 0.5% abandoned ones. A botnet's guess never finishes.
pub const PEAK_MIX: [(LoginKind, f64); 4] = [
    (LoginKind::Correct, 28_650.0 + 100.0),
    (LoginKind::Typo, 1_200.0),
    (LoginKind::Abandoned, 150.0 + 555.0),
    (LoginKind::Change, 500.0),
];

/// Everything that a run depends on, apart from its seed.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Open-loop Poisson arrivals. Every operation has a new client.
    pub loads: Vec<Load>,
    /// The range from which each client draws its round trip to each operator.
    pub round_trips: [Range<Duration>; OPERATOR_COUNT],
    /// The most that a round trip exceeds the client's own.
    pub jitter: Duration,
    /// The probability that a datagram is lost, in each direction.
    pub loss: f64,
    /// The cores of each node.
    pub core_count: usize,
    /// The speed of every core, relative to `costs`.
    pub speed: f64,
    /// The part of its cores' time that each node's machine gets from its host.
    pub machine_speeds: [f64; OPERATOR_COUNT],
    /// What packets cost a machine, or `None` if its network card does the work.
    pub network: Option<NetworkCosts>,
    /// What each kind of work costs.
    pub costs: Costs,
    /// Whether each node stops for 20 to 100 ms about every 2 s, and for 500 ms once a minute.
    pub has_stalls: bool,
    /// Pauses and slow periods.
    pub faults: Vec<Fault>,
    /// The round trip between a client and its relay.
    pub relay_round_trip: Duration,
    /// How many copies of each start a [`LoginKind::Abandoned`] client sends at once.
    pub abandoned_copy_count: usize,
}

/// Operations that arrive at a constant mean rate.
#[derive(Clone, Debug)]
pub struct Load {
    /// When they arrive.
    pub period: Range<Duration>,
    /// Operations per second.
    pub rate: f64,
    /// The relative frequency of each kind.
    pub mix: Vec<(LoginKind, f64)>,
    /// The clients' first carrier. They fall back to HTTPS.
    pub carrier: Carrier,
}

/// What a client does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoginKind {
    /// Has the correct password and no saved state.
    Correct,
    /// Has the correct password and a priority token.
    Returning,
    /// Proves the password, after which every operator takes part in a write.
    Change,
    /// As [`Self::Change`], but its write uses only HTTPS, and needs three operators' replies.
    HttpsChange,
    /// Has a wrong password or an unknown username, and waits for the verdict.
    Typo,
    /// Sends its starts once and never finishes, as a stuffing attempt does.
    Abandoned,
}

/// A period in which one node is slow or paused.
#[derive(Clone, Debug)]
pub struct Fault {
    /// The operator's offset, from 0.
    pub operator: usize,
    /// When it applies.
    pub period: Range<Duration>,
    /// The factor of the node's speed. With 0 it is paused, and its socket buffer fills.
    pub speed: f64,
}

impl Scenario {
    /// Returns the reference network and machines, without load or faults.
    pub fn build_idle() -> Self {
        let round_trips = [(5, 55), (5, 55), (5, 55), (5, 55), (70, 120)];
        Self {
            loads: Vec::new(),
            round_trips: round_trips
                .map(|(min, max)| Duration::from_millis(min)..Duration::from_millis(max)),
            jitter: Duration::from_millis(5),
            loss: 0.001,
            core_count: 1,
            speed: 1.0,
            machine_speeds: [1.0; OPERATOR_COUNT],
            network: None,
            costs: Costs::VIRTUAL_MACHINE,
            has_stalls: false,
            faults: Vec::new(),
            relay_round_trip: Duration::from_millis(8),
            abandoned_copy_count: 1,
        }
    }

    /// Adds three minutes of load with stalls. One operator is paused for the second
    /// minute, and another runs at half speed for 20 s. `seed` selects both, and the time of the latter.
    pub fn with_reference_schedule(mut self, seed: u64, utilization: f64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let paused = rng.random_range(0..OPERATOR_COUNT);
        let slow = (paused + rng.random_range(1..OPERATOR_COUNT)) % OPERATOR_COUNT;
        let slow_start = rng.random_range(0..=160);
        self.has_stalls = true;
        self.with_peak_load(0..180, utilization).with_fault(paused, 60..120, 0.0).with_fault(
            slow,
            slow_start..slow_start + 20,
            0.5,
        )
    }

    /// Adds the mix of `peak.toml` at `utilization` times the capacity.
    pub fn with_peak_load(self, period_s: Range<u64>, utilization: f64) -> Self {
        self.with_load(period_s, utilization, &PEAK_MIX)
    }

    /// Adds `mix` at `utilization` times [`Self::compute_capacity`].
    pub fn with_load(
        mut self,
        period_s: Range<u64>,
        utilization: f64,
        mix: &[(LoginKind, f64)],
    ) -> Self {
        let rate = utilization * self.compute_capacity();
        self.loads.push(Load {
            period: convert_seconds(period_s),
            rate,
            mix: mix.to_vec(),
            carrier: Carrier::Datagram,
        });
        self
    }

    /// Gives the clients of the loads so far that use datagrams another first carrier.
    pub fn with_carrier(mut self, carrier: Carrier) -> Self {
        let loads = self.loads.iter_mut().filter(|load| load.carrier == Carrier::Datagram);
        loads.for_each(|load| load.carrier = carrier);
        self
    }

    /// Adds a [`Fault`].
    pub fn with_fault(mut self, operator: usize, period_s: Range<u64>, speed: f64) -> Self {
        self.faults.push(Fault { operator, period: convert_seconds(period_s), speed });
        self
    }

    /// Lets a node run for only a fifth of every 20 ms of `period_s`, as `splitpass-bench run` does.
    pub fn with_starvation(mut self, operator: usize, period_s: Range<u64>) -> Self {
        let ([run_time, cycle], period) =
            ([4, 20].map(Duration::from_millis), convert_seconds(period_s));
        let starts = (0..).map(|index| period.start + cycle * index);
        let stops = starts.take_while(|start| *start < period.end);
        let build_fault =
            |start| Fault { operator, period: start + run_time..start + cycle, speed: 0.0 };
        self.faults.extend(stops.map(build_fault));
        self
    }

    /// Returns the operations per second of the peak's mix that use all of a node's processor time,
    /// with full batches, no retransmission and no [`Self::network`].
    pub fn compute_capacity(&self) -> f64 {
        let [start, finish] = self.costs.get_round_costs();
        let get_cost = |kind| match kind {
            LoginKind::Correct | LoginKind::Returning => start + finish,
            LoginKind::Change | LoginKind::HttpsChange => start + finish + self.costs.change,
            LoginKind::Typo | LoginKind::Abandoned => start,
        };
        let total_cost: f64 = PEAK_MIX.iter().map(|(kind, rate)| rate * get_cost(*kind)).sum();
        let total_rate: f64 = PEAK_MIX.iter().map(|it| it.1).sum();
        let commit_cost = self.costs.commit / self.costs.commit_interval.as_secs_f64();
        (1e6 * self.speed * self.core_count as f64 - commit_cost) * total_rate / total_cost
    }

    /// Returns whether one fault has stopped `operator` for the whole `duration` before `now`.
    pub(super) fn has_been_paused(
        &self,
        operator: usize,
        now: Duration,
        duration: Duration,
    ) -> bool {
        self.faults.iter().any(|Fault { operator: other, period, speed }| {
            *other == operator
                && *speed == 0.0
                && (period.start + duration..period.end).contains(&now)
        })
    }

    /// Returns when the last load ends.
    pub fn get_duration(&self) -> Duration {
        self.loads.iter().map(|load| load.period.end).max().unwrap_or_default()
    }
}

impl Load {
    pub(super) fn draw_kind(&self, rng: &mut impl Rng) -> LoginKind {
        let mut weight = rng.random::<f64>() * self.mix.iter().map(|it| it.1).sum::<f64>();
        let entry = self.mix.iter().find(|it| {
            weight -= it.1;
            weight < 0.0
        });
        entry.unwrap_or(&self.mix[0]).0
    }
}

impl LoginKind {
    pub(super) fn is_correct(self) -> bool {
        matches!(self, Self::Correct | Self::Returning | Self::Change | Self::HttpsChange)
    }
}

fn convert_seconds(period_s: Range<u64>) -> Range<Duration> {
    Duration::from_secs(period_s.start)..Duration::from_secs(period_s.end)
}
