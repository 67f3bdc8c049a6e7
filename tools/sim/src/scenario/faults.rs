//! Injects random faults, undoes them, and records each as an outage until its operators are ready again.

use std::time::Duration;

use futures::future::join_all;
use splitpass_history::{Outage, OutageKind};
use splitpass_node::StoreOrigin;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::Cluster;

use super::Scenario;
use super::shares::DormantAccounts;
use crate::{DiskImage, Host, NetworkConditions, NodeName};

/// A rebuild needs three intact peers, and the median time needs three correct clocks.
const MAX_CONCURRENT_COUNT: usize = 2;
/// How long a node may take to become ready. It includes waiting for other faults to end.
pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    PowerLoss,
    PowerLossOfAll,
    Pause,
    Suspension,
    Partition,
    OneWayPartition,
    LossyNetwork,
    FullDisk,
    SlowDisk,
    EmptyDisk,
    OldDisk,
    ClockStep,
    Resharding,
    Replacement,
    KeyRotation,
    KeyErasure,
    OperatorReplacement,
}

/// Each fault as often as it should be sampled.
const FAULTS: [Fault; 19] = {
    use Fault::*;
    [
        PowerLoss,
        PowerLoss,
        PowerLoss,
        PowerLossOfAll,
        Pause,
        Suspension,
        Partition,
        Partition,
        OneWayPartition,
        LossyNetwork,
        FullDisk,
        SlowDisk,
        EmptyDisk,
        EmptyDisk,
        OldDisk,
        ClockStep,
        Resharding,
        Replacement,
        KeyRotation,
    ]
};

/// What scenarios with dormant accounts sample in addition.
const SHARE_FAULTS: [Fault; 10] = {
    use Fault::{EmptyDisk, KeyErasure as Erasure, OperatorReplacement as Replacement};
    [
        Replacement,
        Replacement,
        Replacement,
        Replacement,
        Replacement,
        Erasure,
        Erasure,
        Erasure,
        EmptyDisk,
        EmptyDisk,
    ]
};

impl Fault {
    /// Returns `None` for a fault that permits no refusal.
    fn get_outage_kind(self, has_restarted: bool) -> Option<OutageKind> {
        use Fault::*;
        match self {
            KeyRotation | KeyErasure | SlowDisk => None,
            Pause | Partition | OneWayPartition | LossyNetwork | FullDisk => {
                Some(OutageKind::Unreachable)
            }
            Suspension => Some(OutageKind::Suspension),
            PowerLoss | PowerLossOfAll => Some(OutageKind::Restart),
            ClockStep if has_restarted => Some(OutageKind::RestartWithWrongClock),
            ClockStep => Some(OutageKind::Unreachable),
            EmptyDisk | OldDisk | Resharding | Replacement | OperatorReplacement => {
                Some(OutageKind::Takeover)
            }
        }
    }
}

impl Scenario {
    pub(super) async fn run_faults(&self) {
        loop {
            self.sleep_randomly(0.05, 6.0).await;
            if !self.is_active() {
                return;
            }
            let share_faults = self.dormant_accounts.iter().flat_map(|_| SHARE_FAULTS);
            let faults = Vec::from_iter(FAULTS.into_iter().chain(share_faults));
            let fault = faults[self.sample_range(0..faults.len())];
            let operators = match fault {
                Fault::PowerLossOfAll | Fault::LossyNetwork => OperatorIndex::ALL.to_vec(),
                _ => vec![OperatorIndex::ALL[self.sample_range(0..OperatorIndex::ALL.len())]],
            };
            let counter = match fault {
                Fault::EmptyDisk
                | Fault::OldDisk
                | Fault::Replacement
                | Fault::OperatorReplacement => Some(&self.lost_disk_count),
                Fault::Resharding => Some(&self.resharding_count),
                Fault::ClockStep | Fault::Suspension => Some(&self.clock_fault_count),
                _ => None,
            };
            let get_flag = |operator: &OperatorIndex| &self.is_faulty[operator.to_offset()];
            let is_exclusive = fault != Fault::LossyNetwork;
            if is_exclusive && operators.iter().any(|operator| get_flag(operator).get())
                || !self.is_within_fault_model(fault)
            {
                continue;
            }
            let set_active = |is_active| {
                counter.inspect(|counter| {
                    counter.update(|count| if is_active { count + 1 } else { count - 1 })
                });
                for operator in operators.iter().filter(|_| is_exclusive) {
                    get_flag(operator).set(is_active);
                }
            };
            set_active(true);
            self.log_event(format!("{fault:?} begins at {operators:?}"));
            let start_us = self.workload.get_time_us();
            let names = self.list_operator_nodes(operators[0]);
            let name = names[self.sample_range(0..names.len())];
            let get_shard_map = || {
                self.simulation.get_cluster().get_operator(name.operator).get_shard_map().clone()
            };
            let old_map = get_shard_map();
            let has_restarted = self.inject_fault(fault, name).await;
            for operator in operators.iter().filter(|_| is_exclusive) {
                self.wait_until_recovered(*operator).await;
            }
            let end_us = self.workload.get_time_us();
            self.log_event(format!("{fault:?} ends at {operators:?}"));
            if let Some(kind) = fault.get_outage_kind(has_restarted) {
                let lost_node = (fault != Fault::Resharding).then_some(name.id);
                let outages = operators.iter().flat_map(|&operator| {
                    let outage = Outage::new(operator, start_us, end_us, kind);
                    match fault {
                        Fault::OperatorReplacement => vec![outage],
                        _ => outage.split_takeover(&old_map, &get_shard_map(), lost_node),
                    }
                });
                self.outages.borrow_mut().extend(outages);
            }
            set_active(false);
        }
    }

    /// Returns whether the promises still apply if `fault` joins the current ones.
    pub(super) fn is_within_fault_model(&self, fault: Fault) -> bool {
        let lost_disk_count = self.lost_disk_count.get();
        let takeover_count = lost_disk_count + self.resharding_count.get();
        let is_within_limit = match fault {
            Fault::EmptyDisk | Fault::OldDisk | Fault::Replacement => {
                let needs_four_helpers =
                    self.dormant_accounts.as_ref().is_some_and(DormantAccounts::needs_four_helpers);
                takeover_count < MAX_CONCURRENT_COUNT
                    && !(needs_four_helpers && lost_disk_count > 0)
            }
            Fault::OperatorReplacement => {
                takeover_count < MAX_CONCURRENT_COUNT && self.has_all_shares()
            }
            Fault::Resharding => lost_disk_count == 0 || takeover_count < MAX_CONCURRENT_COUNT,
            Fault::ClockStep | Fault::Suspension => {
                self.clock_fault_count.get() < MAX_CONCURRENT_COUNT
            }
            _ => return true,
        };
        // A malicious operator is no intact peer and has no correct clock.
        is_within_limit && self.malicious_operators.is_empty()
    }

    pub(super) fn list_operator_nodes(&self, operator: OperatorIndex) -> Vec<NodeName> {
        self.simulation.list_nodes().into_iter().filter(|name| name.operator == operator).collect()
    }

    pub(super) async fn wait_until_recovered(&self, operator: OperatorIndex) {
        let names = self.list_operator_nodes(operator);
        // A node that has not received the shard map yet is ready, and its takeovers are still to come.
        let get_version =
            |cluster: &Cluster| cluster.get_operator(operator).get_shard_map_version();
        let version = get_version(&self.simulation.get_cluster());
        let is_ready = || {
            let mut nodes = names.iter().map(|name| self.simulation.get_node(*name));
            nodes.all(|node| {
                node.is_ready()
                    && get_version(&node.get_cluster()) >= version
                    && node.count_shares().missing_count == 0
            })
        };
        let has_recovered = self.simulation.wait_until(RECOVERY_TIMEOUT, is_ready).await;
        assert!(has_recovered, "operator {operator} is not ready after {RECOVERY_TIMEOUT:?}");
    }

    /// Applies `fault` and undoes it after a random time. Returns whether a node restarted with a wrong clock.
    async fn inject_fault(&self, fault: Fault, name: NodeName) -> bool {
        let (simulation, operator) = (&self.simulation, name.operator);
        let duration = self.sample_duration(0.01, 15.0);
        match fault {
            Fault::PowerLoss => self.cut_power(name, duration).await,
            Fault::PowerLossOfAll => {
                let cut_power = |name| self.cut_power(name, self.sample_duration(0.01, 3.0));
                join_all(simulation.list_nodes().into_iter().map(cut_power)).await;
            }
            Fault::Pause => {
                simulation.pause(name);
                self.record_stop(name, simulation.sleep(duration)).await;
                simulation.resume(name);
            }
            Fault::Suspension => self.record_stop(name, simulation.suspend(name, duration)).await,
            Fault::Partition | Fault::OneWayPartition => {
                let hosts = simulation
                    .list_nodes()
                    .into_iter()
                    .filter(|other| *other != name)
                    .map(Host::Node);
                let hosts = hosts.chain(self.sample_bool(0.5).then_some(Host::Client));
                let links =
                    hosts.flat_map(|host| [(Host::Node(name), host), (host, Host::Node(name))]);
                let links: Vec<_> =
                    links.filter(|_| fault == Fault::Partition || self.sample_bool(0.5)).collect();
                links.iter().for_each(|&(source, destination)| {
                    simulation.network.block_link(source, destination)
                });
                simulation.sleep(duration).await;
                links.iter().for_each(|&(source, destination)| {
                    simulation.network.unblock_link(source, destination)
                });
            }
            Fault::LossyNetwork => {
                simulation.network.set_conditions(NetworkConditions {
                    maximum_delay: self.sample_duration(0.005, 1.0),
                    loss_probability: self.sample_range(0.0..0.3),
                    duplication_probability: self.sample_range(0.0..0.3),
                    ..self.conditions
                });
                simulation.sleep(duration).await;
                simulation.network.set_conditions(self.conditions);
            }
            Fault::FullDisk => {
                simulation.get_disk(name).set_failing(true);
                simulation.sleep(duration).await;
                simulation.get_disk(name).set_failing(false);
            }
            Fault::SlowDisk => {
                simulation.get_disk(name).set_sync_latency(self.sample_duration(0.01, 0.2));
                simulation.sleep(duration).await;
                simulation.get_disk(name).set_sync_latency(crate::Disk::DEFAULT_SYNC_LATENCY);
            }
            Fault::EmptyDisk | Fault::OldDisk => {
                let mut image = DiskImage::default();
                if fault == Fault::OldDisk {
                    image = simulation.get_disk(name).copy_image();
                    self.sleep_randomly(0.5, 10.0).await;
                }
                simulation.replace_disk(name, image, StoreOrigin::Suspect);
                self.cut_power(name, duration).await;
                self.interrupt_randomly(name).await;
            }
            Fault::ClockStep => {
                let step_ms = self.sample_duration(1.0, 1e6).as_millis() as i64;
                simulation.get_clock(name).set_wall_offset(if self.sample_bool(0.5) {
                    step_ms
                } else {
                    -step_ms
                });
                let has_restarted = self.interrupt_randomly(name).await;
                simulation.sleep(duration).await;
                simulation.get_clock(name).set_wall_offset(0);
                // A node notices a step when it next reads its clocks.
                simulation.sleep(Duration::from_secs(1)).await;
                return has_restarted;
            }
            Fault::Resharding => self.add_node(operator).await,
            Fault::Replacement => self.replace_node(name, duration).await,
            Fault::KeyRotation => self.rotate_keys(operator).await,
            Fault::KeyErasure => self.erase_keys(operator).await,
            Fault::OperatorReplacement => self.replace_operator(operator, duration).await,
        }
        false
    }

    /// Awaits `downtime` of a node, and records it if its operator has no other node to answer.
    async fn record_stop(&self, name: NodeName, downtime: impl Future<Output = ()>) {
        let (operator, start_us) = (name.operator, self.workload.get_time_us());
        downtime.await;
        if self.list_operator_nodes(operator).len() == 1 {
            let (end_us, kind) = (self.workload.get_time_us(), OutageKind::Stopped);
            self.outages.borrow_mut().push(Outage::new(operator, start_us, end_us, kind));
        }
    }

    async fn cut_power(&self, name: NodeName, duration: Duration) {
        self.simulation.crash(name);
        self.record_stop(name, self.simulation.sleep(duration)).await;
        self.simulation.start(name);
    }

    /// Sometimes restarts a node that is in the middle of a recovery. Returns whether it did.
    pub(super) async fn interrupt_randomly(&self, name: NodeName) -> bool {
        let mut has_restarted = false;
        while self.sample_bool(0.35) {
            self.sleep_randomly(0.002, 1.5).await;
            self.log_event(format!("{name:?} restarts"));
            self.simulation.restart(name);
            has_restarted = true;
        }
        has_restarted
    }
}
