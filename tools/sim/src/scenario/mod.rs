//! One random run: clients and guessers under random faults, checked against the promises.

mod account_key;
mod balancing;
mod clients;
mod documents;
mod faults;
mod ingress;
mod provider;
mod reconfiguration;
mod routes;
mod shares;
mod thief;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{OptionFuture, join_all, join3, join4};
use rand::RngExt as _;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use splitpass_crypto::Backend;
use splitpass_history::{History, Outage, Report, check};
use splitpass_protocol::store::Table;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

pub use self::account_key::KEY_EVENT_PREFIX;
use self::provider::Provider;
use self::shares::{DormantAccounts, SHARE_LOSS_PROBABILITY};
use crate::malicious::{Behavior, Coalition};
use crate::workload::{Workload, sample_duration};
use crate::{IngressCounts, NetworkConditions, Simulation, SimulationConfig};

/// How long guessers run, and in most scenarios also owners and faults.
const GUESSING_DURATION: Duration = Duration::from_secs(45);
/// The share of scenarios whose owners and faults continue until after the last guess has expired.
const LONG_SCENARIO_PROBABILITY: f64 = 0.25;
/// How long they continue after that.
const POST_EXPIRY_DURATION: Duration = Duration::from_secs(30);
/// How long after the last fault every write must be decided and stored at every operator.
const SETTLING_DURATION: Duration = Duration::from_secs(10);
/// The share of scenarios in which clients have unequal round trips to the operators.
const UNEQUAL_DELAY_PROBABILITY: f64 = 0.4;
/// The additional one-way delays in those. Round trips differ by more than a client waits before a retry.
const CLIENT_DELAYS_MS: [u64; 5] = [0, 0, 5, 25, 70];
/// The accounts of the random owners. One more is the thief's victim, and one the provider's.
const ACCOUNT_COUNT: usize = 3;

/// What [`run_scenario`] recorded and found.
pub struct ScenarioResult {
    /// The clients' operations and the outages.
    pub history: History,
    /// The checker's result.
    pub report: Report,
    /// The configuration and each fault, in words.
    pub events: Vec<String>,
    /// Zero, except after [`run_ingress_scenario`].
    pub ingress_counts: IngressCounts,
    /// The records that the nodes' last processes have downloaded with three attestations.
    pub attested_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Family {
    Basic,
    Ingress,
    Balancing,
    AccountKeys,
}

struct Scenario {
    simulation: Simulation,
    workload: Workload,
    malicious_operators: Vec<OperatorIndex>,
    replay_route: Option<(OperatorIndex, OperatorIndex)>,
    /// The network's conditions outside faults.
    conditions: NetworkConditions,
    provider: Option<Provider>,
    /// Only in scenarios that replace operators and erase keys.
    dormant_accounts: Option<DormantAccounts>,
    /// How long owners and faults run.
    active_duration: Duration,
    /// Whether owners use wrong passwords and abandon operations while the guessers run. Otherwise
    /// their accounts stay under even a small limit, so that few refusals are permitted.
    has_owner_errors: bool,
    /// Operators under a fault, which get no second one.
    is_faulty: [Cell<bool>; OPERATOR_COUNT],
    lost_disk_count: Cell<usize>,
    resharding_count: Cell<usize>,
    clock_fault_count: Cell<usize>,
    outages: RefCell<Vec<Outage>>,
    events: RefCell<Vec<String>>,
}

/// Runs the scenario that `seed` determines. One in ten is [`run_balancing_scenario`].
///
/// # Panics
///
/// If a node panics, does not recover from a fault, or leaves a write undecided.
pub fn run_scenario(seed: u64) -> ScenarioResult {
    run_with_faults(seed, if seed % 10 == 9 { Family::Balancing } else { Family::Basic })
}

/// As [`run_scenario`], with forged hints in datagrams and with exhausted rate limits.
pub fn run_ingress_scenario(seed: u64) -> ScenarioResult {
    run_with_faults(seed, Family::Ingress)
}

/// As [`run_scenario`], with two or three nodes per operator, balancers, and slow and dead nodes.
pub fn run_balancing_scenario(seed: u64) -> ScenarioResult {
    run_with_faults(seed, Family::Balancing)
}

/// As [`run_scenario`], with a provider, and an owner who checks its account key at every login.
///
/// # Panics
///
/// Also if that owner loses its key or gets another.
pub fn run_account_key_scenario(seed: u64) -> ScenarioResult {
    run_with_faults(seed, Family::AccountKeys)
}

fn run_with_faults(seed: u64, family: Family) -> ScenarioResult {
    Backend::get_fastest().run_with(|| {
        let mut scenario = Scenario::new(seed, family);
        scenario.conditions = scenario.sample_packet_faults();
        if family == Family::Ingress {
            scenario.start_ingress_faults();
        }
        scenario.simulation.network.set_conditions(scenario.conditions);
        scenario.sample_equivocation();
        scenario.simulation.block_on(scenario.run(family));
        let mut history = History::new(scenario.simulation.get_cluster().get_settings(), None);
        history.parameters.malicious_count = scenario.malicious_operators.len() as u8;
        history.parameters.replay_route = scenario.replay_route;
        history.operations = scenario.workload.take_operations();
        history.outages = scenario.outages.take();
        history.partitions = scenario.workload.list_partitions(&scenario.simulation.get_cluster());
        let mut report = check(&mut history);
        scenario.workload.explain_violations(&mut report);
        let ingress_counts = scenario.simulation.network.get_ingress_counts();
        let nodes = scenario.simulation.list_nodes().into_iter();
        let attested_count = nodes
            .map(|name| scenario.simulation.get_node(name).get_repair_statistics().attested_count)
            .sum();
        let events = scenario.events.take();
        ScenarioResult { report, history, events, ingress_counts, attested_count }
    })
}

impl Scenario {
    fn new(seed: u64, family: Family) -> Self {
        let scheduler = crate::Scheduler::new(!seed);
        let mut config = SimulationConfig::default();
        let behaviors = scheduler.sample(|rng| {
            config.settings.guess_limit = *[6, 12, 12, 90, 90].choose(rng).expect("not empty");
            config.settings.guess_window_s = *[36, 60].choose(rng).expect("not empty");
            config.node_counts =
                [(); OPERATOR_COUNT].map(|()| if rng.random_bool(0.15) { 2 } else { 1 });
            if family == Family::Balancing {
                config.settings.partition_count = 6;
                config.node_counts = config.node_counts.map(|_| rng.random_range(2..=3));
            }
            let mut operators = OperatorIndex::ALL.to_vec();
            operators.shuffle(rng);
            operators.truncate(*[0, 0, 0, 0, 0, 0, 1, 2, 2].choose(rng).expect("not empty"));
            // No takeover beside a malicious operator is within the scenarios' fault model.
            operators.retain(|_| family != Family::Balancing);
            // Together with one stale operator, old versions are a stated limit of the protocol.
            let mut behaviors = Behavior::list_all();
            behaviors.retain(|behavior| *behavior != Behavior::OldVersion);
            if family == Family::AccountKeys && rng.random_bool(0.5) {
                behaviors = vec![Behavior::ForgedKeyReport];
            }
            let first = behaviors.choose(rng).expect("not empty");
            let second = behaviors.choose(rng).filter(|_| rng.random_bool(0.5)).unwrap_or(first);
            operators.into_iter().zip([first.clone(), second.clone()]).collect::<BTreeMap<_, _>>()
        });
        let operators: Vec<_> = behaviors.keys().copied().collect();
        let mut active_duration = GUESSING_DURATION;
        if scheduler.sample_bool(LONG_SCENARIO_PROBABILITY) || family == Family::Balancing {
            active_duration += config.settings.get_attempt_lifetime() + POST_EXPIRY_DURATION;
        }
        let mut events = vec![format!(
            "L = {}, window = {} s, node_counts = {:?}, active_duration = {active_duration:?}",
            config.settings.guess_limit, config.settings.guess_window_s, config.node_counts
        )];
        let provider = Provider::select(seed, family == Family::AccountKeys, &mut config.settings);
        let account_count = ACCOUNT_COUNT + 1 + usize::from(provider.is_some());
        let simulation = Simulation::with_config(seed, config);
        if !seed.is_multiple_of(3) {
            events.push("partitions are downloaded in slices of one record".to_owned());
            simulation.network.use_small_slices();
        }
        let mut replay_route = None;
        if !operators.is_empty() {
            events.push(format!("malicious operators: {behaviors:?}"));
            let coalition = Coalition::with_behaviors(&simulation, behaviors);
            coalition.install();
            replay_route = coalition.find_replay_route();
        }
        if scheduler.sample_bool(UNEQUAL_DELAY_PROBABILITY) {
            for operator in OperatorIndex::ALL {
                let delay_ms =
                    scheduler.sample(|rng| *CLIENT_DELAYS_MS.choose(rng).expect("not empty"));
                events.push(format!("operator {operator} is {delay_ms} ms farther from clients"));
                simulation.network.set_client_delay(operator, Duration::from_millis(delay_ms));
            }
        }
        let outages = operators.iter().copied().map(Outage::build_permanent);
        let has_owner_errors = scheduler.sample_bool(0.6);
        let has_share_loss = operators.is_empty() && scheduler.sample_bool(SHARE_LOSS_PROBABILITY);
        let dormant_accounts = has_share_loss
            .then(|| DormantAccounts::register(&simulation, scheduler.sample_bool(0.3)));
        Self {
            dormant_accounts,
            workload: Workload::for_simulation(&simulation, account_count),
            provider,
            simulation,
            is_faulty: OperatorIndex::ALL.map(|operator| Cell::new(operators.contains(&operator))),
            lost_disk_count: Cell::new(0),
            resharding_count: Cell::new(0),
            clock_fault_count: Cell::new(0),
            outages: RefCell::new(outages.collect()),
            malicious_operators: operators,
            replay_route,
            conditions: NetworkConditions::default(),
            active_duration,
            has_owner_errors,
            events: RefCell::new(events),
        }
    }

    async fn run(&self, family: Family) {
        let fault_loops = join_all((0..self.sample_range(1..=4)).map(|_| self.run_faults()));
        let balancing = OptionFuture::from(
            (family == Family::Balancing).then(|| Box::pin(self.run_balancing())),
        );
        let users = join3(self.run_clients(), self.run_thief(), self.run_provider());
        let key_owner = OptionFuture::from(
            (family == Family::AccountKeys).then(|| Box::pin(self.run_key_owner())),
        );
        let (.., key_owner) = join4(fault_loops, users, balancing, key_owner).await;
        self.simulation.sleep(SETTLING_DURATION).await;
        let names = self.simulation.list_nodes();
        for name in names.iter().filter(|name| !self.malicious_operators.contains(&name.operator)) {
            let instances = self.simulation.get_disk(*name).list_rows(Table::Instances);
            assert!(instances.is_empty(), "{name:?} has {} undecided instances", instances.len());
        }
        self.check_dormant_shares();
        // With no links between nodes, a stale operator cannot catch up during the last logins.
        self.log_event("all nodes are isolated".to_owned());
        for name in &names {
            self.simulation.partition(&[*name]);
        }
        let settings = self.simulation.get_cluster().get_settings().clone();
        self.simulation
            .sleep(settings.get_guess_window() + 4 * settings.get_context_lifetime())
            .await;
        self.log_in_on_all_subsets().await;
        if let Some(mut owner) = key_owner {
            Box::pin(self.check_last_key(&mut owner)).await;
        }
    }

    fn is_active(&self) -> bool {
        self.simulation.scheduler.get_elapsed_time() < self.active_duration
    }

    fn sample_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.simulation.scheduler.sample(|rng| rng.random_range(range))
    }

    fn sample_bool(&self, probability: f64) -> bool {
        self.simulation.scheduler.sample_bool(probability)
    }

    fn sample_duration(&self, minimum_s: f64, maximum_s: f64) -> Duration {
        self.simulation.scheduler.sample(|rng| sample_duration(rng, minimum_s, maximum_s))
    }

    async fn sleep_randomly(&self, minimum_s: f64, maximum_s: f64) {
        self.simulation.sleep(self.sample_duration(minimum_s, maximum_s)).await;
    }

    fn log_event(&self, event: String) {
        self.events.borrow_mut().push(format!("{} us: {event}", self.workload.get_time_us()));
    }
}

impl Drop for Scenario {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.events.borrow().join("\n"));
        }
    }
}
