//! The file that each host writes about a run.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpass_crypto::compute_digest;
use splitpass_protocol::OperatorIndex;

use super::{Fault, Host, Phase, Role, TimeSeries};
use crate::load::Workload;
use crate::report::{Report, load_json, save_json};

const FORMAT_VERSION: u32 = 2;
/// The samples of this time before the workload are all kept.
const LEAD_TIME_MS: u64 = 2000;

/// What all hosts of a run must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    /// The value of `--name`.
    pub name: String,
    /// The hosts that take part.
    pub hosts: Vec<Host>,
    /// With the URLs of all relays that take part.
    pub workload: Workload,
    /// The values of `--fault`.
    pub faults: Vec<Fault>,
    /// Whether the generators first preload the accounts.
    pub has_preload: bool,
}

/// What one host measured.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRecord {
    format_version: u32,
    /// The whole run.
    pub run: RunDescription,
    /// The host that wrote this.
    pub host: Host,
    /// The Unix time at which the workload began.
    pub start_time_ms: Option<u64>,
    /// How long this host worked in each phase before it waited for the others.
    pub phase_durations_s: BTreeMap<Phase, f64>,
    /// The Unix time at which all hosts had ended each phase.
    pub phase_end_times_ms: BTreeMap<Phase, u64>,
    /// The shortest time that a TCP handshake with a host of each role took, before the workload.
    pub round_trips_ms: Vec<(Role, f64)>,
    /// The kernel's counters, by the names that `recorder.rs` gives them.
    pub machine: TimeSeries,
    /// The metrics of its node or relay.
    pub metrics: TimeSeries,
    /// A generator's results.
    pub report: Option<Report>,
    /// The output of the balancers that ran on it.
    #[serde(default)]
    pub balancer_lines: Vec<BalancerLine>,
    /// Why the host did not end the run normally.
    pub error: Option<String>,
}

/// One line that a balancer printed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BalancerLine {
    /// The Unix time.
    pub time_ms: u64,
    /// The balancer's operator.
    pub operator: OperatorIndex,
    /// The line.
    pub text: String,
}

impl RunDescription {
    /// Iterates over the hosts with `role`.
    pub fn iter_hosts(&self, role: Role) -> impl Iterator<Item = &Host> + Clone {
        self.hosts.iter().filter(move |host| host.role == role)
    }

    /// Returns the relays that `generator` uses.
    pub fn list_relays(&self, generator: &Host) -> Vec<&Host> {
        let relays = self.iter_hosts(Role::Relay);
        let has_local_relay = relays.clone().any(|relay| relay.region == generator.region);
        relays.filter(|relay| !has_local_relay || relay.region == generator.region).collect()
    }

    pub(super) fn compute_digest(&self) -> Result<String> {
        Ok(hex::encode(compute_digest("splitpass-bench run", &[&serde_json::to_vec(self)?]).0))
    }
}

impl HostRecord {
    pub(super) fn new(run: RunDescription, host: Host) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            run,
            host,
            start_time_ms: None,
            phase_durations_s: BTreeMap::new(),
            phase_end_times_ms: BTreeMap::new(),
            round_trips_ms: Vec::new(),
            machine: TimeSeries::default(),
            metrics: TimeSeries::default(),
            report: None,
            balancer_lines: Vec::new(),
            error: None,
        }
    }

    /// Reads a file that `run` wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || {
            let record: Self = load_json(path)?;
            let version = record.format_version;
            ensure!(version == FORMAT_VERSION, "unknown format version {version}");
            record.run.workload.validate(1)?;
            Ok(record)
        };
        parse_file().with_context(|| format!("cannot read the record {}", path.display()))
    }

    /// Drops most samples from before the workload, since a preload can take far longer than that.
    pub(super) fn thin_early_samples(&mut self) {
        let end_ms = self.start_time_ms.map_or(u64::MAX, |time_ms| time_ms - LEAD_TIME_MS);
        self.machine.thin_samples(end_ms);
        self.metrics.thin_samples(end_ms);
    }

    pub(super) fn save(&self, path: &Path) -> Result<()> {
        let write_file = || save_json(self, File::create(path)?);
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns an element of [`Self::round_trips_ms`].
    pub fn get_round_trip_ms(&self, role: Role) -> Option<f64> {
        self.round_trips_ms.iter().find(|(other, _)| *other == role).map(|(_, time_ms)| *time_ms)
    }
}
