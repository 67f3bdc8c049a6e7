//! Samples faults, undoes them, and records each as an outage until its operators are ready again.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use splitpass_history::{Outage, OutageKind};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_sim::workload::sample_duration;
use splitpass_testkit::{ClusterOptions, TestCluster, run_command, wait_until};
use tokio::runtime::Handle;

use super::clients::get_time;
use super::cluster_versions::ClusterVersions;
use super::log_tail::tear_log_tail;
use super::network::{Host, Network};

const OPERATORS: [u8; 5] = [1, 2, 3, 4, 5];
/// With three faults at once, some operations have no quorum.
const CONCURRENT_FAULT_COUNT: u64 = 3;
/// A takeover needs three intact peers.
const MAX_TAKEOVER_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Fault {
    Kill,
    KillAll,
    TornLogTail,
    Pause,
    FullDisk,
    Partition,
    OneWayPartition,
    EmptyDisk,
    OldDisk,
    Resharding,
    Replacement,
    KeyRotation,
}

/// A cluster of real processes behind proxies.
pub(super) struct FaultInjector {
    pub(super) cluster: TestCluster,
    network: Arc<Network>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// An operator under a fault gets no second one.
    active_faults: BTreeMap<u8, Fault>,
    /// Faults are taken from a shuffled list, so that a short run also has many kinds.
    next_faults: Vec<Fault>,
    fault_counts: BTreeMap<Fault, u32>,
    outages: Vec<Outage>,
}

impl Fault {
    const ALL: [Self; 12] = [
        Self::Kill,
        Self::KillAll,
        Self::TornLogTail,
        Self::Pause,
        Self::FullDisk,
        Self::Partition,
        Self::OneWayPartition,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::Resharding,
        Self::Replacement,
        Self::KeyRotation,
    ];

    fn needs_takeover(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::Resharding | Self::Replacement)
    }
}

impl FaultInjector {
    /// Starts a cluster whose guess window slides many times in a run.
    pub(super) fn start_cluster(runtime: &Handle) -> Result<Self> {
        let mut options = ClusterOptions { node_counts: [2, 1, 1, 2, 1], ..Default::default() };
        // The proxies find a connection's node in `/proc/PID/fd`.
        options.environment.push(("SPLITPASS_ALLOW_DEBUGGING".to_owned(), "1".to_owned()));
        (options.settings.guess_limit, options.settings.guess_window_s) = (30, 60);
        let injector = Self {
            cluster: TestCluster::create(options),
            network: Arc::new(Network::new(runtime.clone())),
            state: Mutex::default(),
        };
        for operator in OPERATORS {
            for node in injector.cluster.list_nodes(operator) {
                injector.add_proxies(operator, node)?;
            }
        }
        OPERATORS.into_iter().for_each(|operator| injector.spawn_stopped_nodes(operator));
        injector.cluster.start_operators(&OPERATORS);
        Ok(injector)
    }

    /// Injects faults until `run_clients` returns, and returns the outages once all have ended.
    pub(super) fn inject_faults_during(
        &self,
        seed: u64,
        cluster_versions: &Mutex<ClusterVersions>,
        run_clients: impl Fn(),
    ) -> Vec<Outage> {
        let is_finished = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            for stream in 0..CONCURRENT_FAULT_COUNT {
                let mut rng = ChaCha8Rng::seed_from_u64(seed);
                rng.set_stream(stream);
                scope.spawn(move || {
                    while !is_finished.load(Ordering::Relaxed) {
                        sleep(sample_duration(&mut rng, 0.5, 8.0));
                        self.run_next_fault(cluster_versions, &mut rng)
                            .expect("the fault can be injected");
                    }
                });
            }
            run_clients();
            is_finished.store(true, Ordering::Relaxed);
        });
        std::mem::take(&mut self.state.lock().outages)
    }

    pub(super) fn count_faults(&self) -> BTreeMap<Fault, u32> {
        self.state.lock().fault_counts.clone()
    }

    pub(super) fn isolate_all_nodes(&self) {
        for operator in OPERATORS {
            let links = OPERATORS.map(|other| (Host::Operator(operator), Host::Operator(other)));
            let links = links.into_iter().filter(|(source, destination)| source != destination);
            self.network.set_blocked_links(operator, links.collect());
        }
    }

    fn run_next_fault(
        &self,
        cluster_versions: &Mutex<ClusterVersions>,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let Some((fault, operators)) = self.state.lock().begin_fault(rng) else { return Ok(()) };
        let start_us = get_time().as_micros() as u64;
        eprintln!("{start_us} us: {fault:?} begins at {operators:?}");
        let nodes = self.cluster.list_nodes(operators[0]);
        let node = nodes[rng.random_range(0..nodes.len())];
        let old_cluster = self.cluster.open_operator(operators[0]).get_cluster().clone();
        self.inject_fault(fault, operators[0], node, rng)?;
        operators.iter().for_each(|&operator| self.spawn_stopped_nodes(operator));
        self.cluster.start_operators(&operators);
        // Before the outage ends, so that no client is then given a version that has become useless.
        let cluster = self.cluster.open_operator(operators[0]).get_cluster().clone();
        cluster_versions.lock().insert(Arc::new(cluster.clone()));
        let end_us = get_time().as_micros() as u64;
        eprintln!("{end_us} us: {fault:?} ends at {operators:?}");
        let mut state = self.state.lock();
        for operator in operators {
            state.active_faults.remove(&operator);
            if fault != Fault::KeyRotation {
                let operator = OperatorIndex::try_from(operator)?;
                let kind = match fault {
                    _ if fault.needs_takeover() => OutageKind::Takeover,
                    Fault::Kill | Fault::KillAll | Fault::TornLogTail => OutageKind::Restart,
                    _ => OutageKind::Unreachable,
                };
                let [old_map, new_map] =
                    [&old_cluster, &cluster].map(|it| it.get_operator(operator).get_shard_map());
                let lost_node = (fault != Fault::Resharding).then_some(NodeId(node));
                let outage = Outage::new(operator, start_us, end_us, kind);
                state.outages.extend(outage.split_takeover(old_map, new_map, lost_node));
            }
        }
        Ok(())
    }

    /// Applies `fault` and undoes it after a random time, except that it restarts no node.
    fn inject_fault(
        &self,
        fault: Fault,
        operator: u8,
        node: u16,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let cluster = &self.cluster;
        let nodes = cluster.list_nodes(operator);
        let data_directory = cluster.read_config(operator, node).files.data_directory;
        let duration = sample_duration(rng, 0.05, 12.0);
        match fault {
            Fault::Kill => {
                cluster.kill_node(operator, node);
                match nodes.len() {
                    1 => self.record_stop(operator, duration)?,
                    _ => sleep(duration),
                }
            }
            Fault::KillAll => cluster.kill_all(),
            Fault::TornLogTail => {
                cluster.kill_node(operator, node);
                tear_log_tail(&data_directory)?;
            }
            Fault::Pause => {
                cluster.pause_operator(operator);
                self.record_stop(operator, duration)?;
                cluster.resume_operator(operator);
            }
            Fault::FullDisk => {
                cluster.set_disk_full(operator, node, true);
                sleep(duration);
                cluster.set_disk_full(operator, node, false);
            }
            Fault::Partition | Fault::OneWayPartition => {
                let own_host = Host::Operator(operator);
                let hosts = OPERATORS.map(Host::Operator).into_iter().filter(|it| *it != own_host);
                let hosts = hosts.chain(rng.random_bool(0.5).then_some(Host::Client));
                let links = hosts.flat_map(|host| [(own_host, host), (host, own_host)]);
                let links = links.filter(|_| fault == Fault::Partition || rng.random_bool(0.5));
                self.network.set_blocked_links(operator, links.collect());
                sleep(duration);
                self.network.set_blocked_links(operator, BTreeSet::new());
            }
            Fault::EmptyDisk => {
                cluster.wipe_node(operator, node);
                self.interrupt_randomly(operator, node, rng);
            }
            Fault::OldDisk => {
                let copy_path = data_directory.with_extension("copy");
                cluster.pause_operator(operator);
                let mut command = Command::new("cp");
                run_command(command.arg("-R").args([&data_directory, &copy_path]), "")
                    .assert_success();
                cluster.resume_operator(operator);
                sleep(duration);
                cluster.wipe_node(operator, node);
                std::fs::rename(copy_path, data_directory)?;
                self.interrupt_randomly(operator, node, rng);
            }
            Fault::Resharding if nodes.len() > 1 => {
                self.administer(operator, &["reshard", "--remove", &node.to_string()]);
                self.remove_node(operator, node);
            }
            Fault::Resharding => {
                self.add_node(operator)?;
                self.administer(operator, &["reshard"]);
            }
            Fault::Replacement => {
                cluster.kill_node(operator, node);
                let replacement = format!("{node}={}", self.add_node(operator)?);
                self.administer(operator, &["reshard", "--replace", &replacement]);
                // The replaced node comes back with a `cluster.json` that still lists it.
                self.spawn_node(operator, node);
                sleep(duration);
                self.remove_node(operator, node);
            }
            Fault::KeyRotation => {
                for step in
                    [&["prepare"][..], &["activate", "--immediately"], &["retire", "--immediately"]]
                {
                    self.administer(operator, &[&["rotate"], step].concat());
                }
            }
        }
        Ok(())
    }

    /// Sleeps for `duration`, and records that no node of `operator` ran meanwhile.
    fn record_stop(&self, operator: u8, duration: Duration) -> Result<()> {
        let start_us = get_time().as_micros() as u64;
        sleep(duration);
        let end_us = get_time().as_micros() as u64;
        let outage = Outage::new(operator.try_into()?, start_us, end_us, OutageKind::Stopped);
        self.state.lock().outages.push(outage);
        Ok(())
    }

    /// Sometimes kills a stopped node again in the middle of its recovery.
    fn interrupt_randomly(&self, operator: u8, node: u16, rng: &mut ChaCha8Rng) {
        while rng.random_bool(0.35) {
            self.spawn_node(operator, node);
            sleep(sample_duration(rng, 0.05, 3.0));
            self.cluster.kill_node(operator, node);
        }
    }

    /// Repeats an operator's command until it succeeds, as an administrator does in an outage. If an
    /// error asks for a newer `cluster.json`, the administrator gets the other operators' newest.
    fn administer(&self, operator: u8, arguments: &[&str]) {
        let mut cluster_path = None;
        wait_until(&format!("{arguments:?} succeeds at operator {operator}"), || {
            let mut command = self.cluster.build_operator_command(operator, arguments);
            if let Some(path) = cluster_path.take() {
                command.arg("--cluster").arg(path);
            }
            let output = run_command(&mut command, "");
            if output.stderr.contains("--cluster") {
                let get_revision =
                    |it: &u8| self.cluster.open_operator(*it).get_cluster().get_revision();
                cluster_path = (OPERATORS.into_iter().max_by_key(get_revision))
                    .map(|newest| self.cluster.get_operator_path(newest).join("cluster.json"));
            }
            if output.code != Some(0) {
                eprintln!("{arguments:?} at operator {operator}: {}", output.stderr.trim_end());
                sleep(Duration::from_secs(1));
            }
            output.code == Some(0)
        });
    }

    fn add_node(&self, operator: u8) -> Result<u16> {
        self.administer(operator, &["add-node", &self.cluster.reserve_address()]);
        let node = self.cluster.list_nodes(operator).into_iter().max().unwrap_or_default();
        self.add_proxies(operator, node)?;
        self.spawn_node(operator, node);
        self.cluster.wait_until_ready(operator, node);
        Ok(node)
    }

    fn remove_node(&self, operator: u8, node: u16) {
        self.network.process_ids.lock().remove(&(operator, node));
        self.cluster.wipe_node(operator, node);
    }

    fn add_proxies(&self, operator: u8, node: u16) -> Result<()> {
        let mut listen = self.cluster.read_config(operator, node).listen;
        self.network.add_proxies(operator, &mut listen)?;
        self.cluster.edit_config(operator, node, |config| config.listen = listen);
        Ok(())
    }

    fn spawn_stopped_nodes(&self, operator: u8) {
        for node in self.cluster.list_nodes(operator) {
            if !self.cluster.is_running(operator, node) {
                self.spawn_node(operator, node);
            }
        }
    }

    fn spawn_node(&self, operator: u8, node: u16) {
        // The proxies wait for this lock, so they know the process of its first connection.
        let mut process_ids = self.network.process_ids.lock();
        self.cluster.spawn_node(operator, node);
        let process_id = self.cluster.with_node(operator, node, |process| Ok(process.get_id()));
        process_ids.insert((operator, node), process_id);
    }
}

impl State {
    /// Returns the next fault and its operators, or `None` if it must wait for others to end.
    fn begin_fault(&mut self, rng: &mut ChaCha8Rng) -> Option<(Fault, Vec<u8>)> {
        if self.next_faults.is_empty() {
            self.next_faults.extend(Fault::ALL);
            self.next_faults.shuffle(rng);
        }
        let mut operators = OPERATORS.to_vec();
        operators.retain(|operator| !self.active_faults.contains_key(operator));
        let takeover_count = self.active_faults.values().filter(|it| it.needs_takeover()).count();
        let fault = self.next_faults.pop_if(|fault| match fault {
            Fault::KillAll => self.active_faults.is_empty(),
            _ if fault.needs_takeover() && takeover_count == MAX_TAKEOVER_COUNT => false,
            _ => !operators.is_empty(),
        })?;
        if fault != Fault::KillAll {
            operators = vec![*operators.choose(rng)?];
        }
        self.active_faults.extend(operators.iter().map(|&operator| (operator, fault)));
        *self.fault_counts.entry(fault).or_default() += 1;
        Some((fault, operators))
    }
}
