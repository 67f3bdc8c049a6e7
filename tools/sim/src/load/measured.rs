//! Scenarios that imitate runs of real processes. `journal/load-model.md` compares the figures.

use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng as _;
use rand::seq::SliceRandom as _;
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::Carrier;
use splitpass_protocol::OPERATOR_COUNT;

use super::{Costs, Fault, Interval, Load, LoginKind, NetworkCosts, Scenario, run_load};

/// The speed at which the model's node uses the 700 us per login that release 0.4.1 used there.
const CLUSTER_SPEED: f64 = 0.38;
const CLUSTER_CORE_COUNT: usize = 4;
/// The cores that the seven worst of 40 machines lost to their hosts. The first two shared a range.
const HIGH_STEALS: [f64; 7] = [2.55, 2.0, 2.7, 2.6, 1.6, 1.4, 1.25];
const CHANGE_RATE: f64 = 500.0;
/// The speed at which it uses the 314 us per login of that release on a saturated core of its own.
const LOOPBACK_SPEED: f64 = 0.63;
/// How long a node keeps a shared core: a time slice of 3 ms for each of four busy threads.
const TURN: Duration = Duration::from_millis(12);

/// Many nodes per operator, on virtual machines with tunnels and busy hosts.
#[derive(Clone, Debug)]
pub struct BusyCluster {
    /// The nodes of each operator, and so the ranges of accounts.
    pub node_count: usize,
    /// Correct logins per second, over all ranges.
    pub login_rate: f64,
    /// When they arrive.
    pub period_s: Range<u64>,
    /// [`LoginKind::Change`], or [`LoginKind::HttpsChange`] for the clients of release 0.4.1.
    pub change_kind: LoginKind,
    /// The speed of the nodes' code, relative to that release.
    pub speed: f64,
    /// What packets cost a machine.
    pub network: NetworkCosts,
}

impl BusyCluster {
    /// Returns one scenario for each range of accounts. Ranges share no node, so they run separately.
    ///
    /// The steal time has the measured distribution. Operators 4 and 5 of the first range are slow,
    /// and `seed` assigns the rest.
    pub fn list_ranges(&self, seed: u64) -> Vec<Scenario> {
        let machine_count = OPERATOR_COUNT * self.node_count;
        let high_count = (machine_count * HIGH_STEALS.len() / 40).max(2);
        let low_count = machine_count - high_count;
        let low_steals = (0..low_count).map(|rank| {
            let fraction = (rank as f64 + 0.5) / low_count as f64;
            0.1 + 1.1 * fraction * fraction
        });
        let mut steals: Vec<_> =
            HIGH_STEALS.into_iter().cycle().take(high_count).chain(low_steals).collect();
        steals[2..].shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        steals.rotate_right(3);
        steals.as_chunks().0.iter().map(|steals| self.build_range(*steals)).collect()
    }

    /// Returns a range whose five machines lose `steals` of their four cores.
    pub fn build_range(&self, steals: [f64; OPERATOR_COUNT]) -> Scenario {
        let mix = vec![
            (LoginKind::Correct, self.login_rate),
            (LoginKind::Typo, 0.06 * self.login_rate),
            (LoginKind::Abandoned, 0.005 * self.login_rate + 555.0),
            (self.change_kind, CHANGE_RATE),
        ];
        let Range { start, end } = self.period_s;
        let load = Load {
            period: Duration::from_secs(start)..Duration::from_secs(end),
            rate: mix.iter().map(|(_, rate)| rate).sum::<f64>() / self.node_count as f64,
            mix,
            carrier: Carrier::Datagram,
        };
        Scenario {
            loads: vec![load],
            round_trips: [8, 20, 35, 50, 110]
                .map(|time_ms| Duration::from_millis(time_ms)..Duration::from_millis(time_ms + 10)),
            loss: 0.0003,
            core_count: CLUSTER_CORE_COUNT,
            speed: CLUSTER_SPEED * self.speed,
            machine_speeds: steals.map(|steal| 1.0 - steal / CLUSTER_CORE_COUNT as f64),
            network: Some(self.network),
            ..Scenario::build_idle()
        }
    }
}

impl Scenario {
    /// Returns five nodes on loopback that share one core for `duration_s`, without load.
    ///
    /// In each round, they take their turns in a random order.
    pub fn build_shared_core(duration_s: u64, seed: u64) -> Self {
        let mut scenario = Self {
            round_trips: std::array::from_fn(|_| Duration::ZERO..Duration::from_micros(100)),
            jitter: Duration::ZERO,
            loss: 0.0,
            speed: LOOPBACK_SPEED,
            costs: Costs::LOOPBACK,
            ..Self::build_idle()
        };
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut order, mut time) = ([0, 1, 2, 3, 4], Duration::ZERO);
        let mut stop_times = [Duration::ZERO; OPERATOR_COUNT];
        while time < Duration::from_secs(duration_s) {
            order.shuffle(rng);
            for operator in order {
                let period = std::mem::replace(&mut stop_times[operator], time + TURN)..time;
                scenario.faults.push(Fault { operator, period, speed: 0.0 });
                time += TURN;
            }
        }
        scenario
    }

    /// Returns the highest utilization at which the peak's mix keeps a p99 of 300 ms, within 2%.
    ///
    /// `scripts/measure-overload` defines the capacity of real nodes so. The scenario must have no load.
    pub fn find_max_utilization(&self, seed: u64) -> f64 {
        let (mut low, mut high) = (0.0_f64, 2.0);
        while high - low > 0.02 * low.max(0.01) {
            let middle = (low + high) / 2.0;
            let report = run_load(&self.clone().with_peak_load(0..6, middle), seed);
            match Interval::compute_quantile(&report.get_interval(1..6).latencies, 0.99) <= 300.0 {
                true => low = middle,
                false => high = middle,
            }
        }
        low
    }
}
