//! Times Splitpass's login cryptography against `opaque-ke`, side by side on one thread.
//!
//! Every timed login is complete and verified. Argon2id, the network and the disk are excluded.
//! An operator's login includes the HPKE decapsulation of its sealed channel; `opaque-ke`'s includes no TLS.

pub mod node;
mod peer;
mod threshold;

use std::time::Duration;

use anyhow::Result;
use cpu_time::ThreadTime;
use serde::Serialize;
use splitpass_crypto::{Backend, OPERATOR_COUNT};

use crate::peer::Peer;
pub use crate::peer::PeerSuite;
use crate::threshold::Cluster;

const PASSWORD: &[u8] = b"correct horse battery staple";
/// Minimum number of operations behind one sample.
const SAMPLE_SIZE: usize = 32;
/// Number of records that a node adopts at once during a rebuild or a repair.
const ADOPTION_BATCH_SIZE: usize = 8;

/// Command-line options of the comparison.
#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Number of rounds. Each round takes one sample of every case, so that all share the noise.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u16).range(1..))]
    pub rounds: u16,
    /// Numbers of logins that an operator evaluates in one batch.
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8,16,32,64")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub batch_sizes: Vec<u16>,
    /// Print JSON instead of a table.
    #[arg(long)]
    pub json: bool,
}

/// One case's time per operation over all rounds.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    /// What was timed.
    pub case: String,
    /// `opaque-ke`, or the name of a Splitpass back end.
    pub implementation: &'static str,
    /// The median sample, in microseconds.
    pub median_us: f64,
    /// The fastest sample, in microseconds.
    pub minimum_us: f64,
    /// The slowest sample, in microseconds.
    pub maximum_us: f64,
    /// The median of `opaque-ke` (one server, or five client logins) divided by this median.
    pub speedup: Option<f64>,
}

#[derive(Clone, Copy)]
enum Case {
    PeerServer,
    PeerClient,
    Server { batch_size: usize },
    Client { late_count: usize },
    Dealing,
    Adoption,
}

/// Runs the comparison and prints it to standard output.
pub fn run(arguments: Arguments) -> Result<()> {
    let measurements = measure_cases(&arguments)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&measurements)?);
        return Ok(());
    }
    println!("{:<42}{:<14}{:>10}{:>18}{:>9}", "case", "back end", "median us", "range", "speedup");
    for row in measurements {
        let range = format!("{:.1}-{:.1}", row.minimum_us, row.maximum_us);
        let speedup = row.speedup.map_or(String::new(), |speedup| format!("{speedup:.2}x"));
        let Measurement { case, implementation, median_us, .. } = row;
        println!("{case:<42}{implementation:<14}{median_us:>10.1}{range:>18}{speedup:>9}");
    }
    println!(
        "An operator login includes one HPKE X25519 decapsulation. opaque-ke's includes no TLS."
    );
    Ok(())
}

/// Runs the comparison. The first two results are `opaque-ke`'s server and five of its clients.
pub fn measure_cases(arguments: &Arguments) -> Result<Vec<Measurement>> {
    let mut cases = vec![(Case::PeerServer, None), (Case::PeerClient, None)];
    for backend in Backend::list_supported() {
        let servers = arguments
            .batch_sizes
            .iter()
            .map(|size| Case::Server { batch_size: usize::from(*size) });
        let clients = [
            Case::Client { late_count: 0 },
            Case::Client { late_count: 2 },
            Case::Dealing,
            Case::Adoption,
        ];
        cases.extend(servers.chain(clients).map(|case| (case, Some(backend))));
    }
    let (mut peer, mut cluster) = (Peer::new()?, Cluster::new()?);
    let mut samples = vec![Vec::new(); cases.len()];
    for _ in 0..arguments.rounds.max(1) {
        for ((case, backend), samples) in cases.iter().zip(&mut samples) {
            let backend = backend.unwrap_or(Backend::PORTABLE);
            samples.push(backend.run_with(|| case.take_sample(&mut peer, &mut cluster))?);
        }
    }
    samples.iter_mut().for_each(|samples| samples.sort_by(f64::total_cmp));
    let get_median = |index: usize| samples[index][samples[index].len() / 2];
    let measurements = cases.iter().enumerate().map(|(index, (case, backend))| Measurement {
        case: case.get_name(),
        implementation: backend.map_or("opaque-ke", Backend::get_name),
        median_us: get_median(index),
        minimum_us: samples[index][0],
        maximum_us: samples[index][samples[index].len() - 1],
        speedup: match case {
            Case::Server { .. } => Some(get_median(0) / get_median(index)),
            Case::Client { .. } => Some(get_median(1) / get_median(index)),
            Case::PeerServer | Case::PeerClient | Case::Dealing | Case::Adoption => None,
        },
    });
    Ok(measurements.collect())
}

impl Case {
    fn get_name(self) -> String {
        match self {
            Self::PeerServer => "server login".into(),
            Self::PeerClient => "five client logins".into(),
            Self::Server { batch_size } => format!("operator login, batch of {batch_size}"),
            Self::Client { late_count } => format!("client login, {late_count} of 5 answers late"),
            Self::Dealing => "client dealing of a credential".into(),
            Self::Adoption => format!("record adoption, batch of {ADOPTION_BATCH_SIZE}"),
        }
    }

    /// Returns the mean time of at least [`SAMPLE_SIZE`] operations, in microseconds.
    fn take_sample(self, peer: &mut Peer, cluster: &mut Cluster) -> Result<f64> {
        let (mut server, mut client) = (Duration::ZERO, Duration::ZERO);
        let batch_size = match self {
            Self::Server { batch_size } => batch_size,
            Self::Adoption => ADOPTION_BATCH_SIZE,
            _ => 1,
        };
        let batch_count = SAMPLE_SIZE.div_ceil(batch_size);
        for _ in 0..batch_count {
            match self {
                Self::PeerServer | Self::PeerClient => peer.run_login(&mut server, &mut client),
                Self::Server { .. } => cluster.run_logins(batch_size, 0, &mut server, &mut client),
                Self::Client { late_count } => {
                    cluster.run_logins(1, late_count, &mut server, &mut client)
                }
                Self::Dealing => cluster.run_dealing(&mut client),
                Self::Adoption => cluster.run_adoption(batch_size, &mut server),
            }?;
        }
        let total = match self {
            Self::PeerServer | Self::Adoption => server,
            Self::PeerClient => client * OPERATOR_COUNT as u32,
            Self::Server { .. } => server / OPERATOR_COUNT as u32,
            Self::Client { .. } | Self::Dealing => client,
        };
        Ok(total.as_secs_f64() * 1e6 / (batch_count * batch_size) as f64)
    }
}

/// Runs `function` and adds its thread's CPU time to `total`, which excludes time spent preempted.
fn add_elapsed<T>(total: &mut Duration, function: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = ThreadTime::now();
    let result = function();
    *total += start.elapsed();
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_case_completes_on_every_backend() {
        let arguments = Arguments { rounds: 1, batch_sizes: vec![3], json: false };
        let measurements = measure_cases(&arguments).unwrap();
        assert_eq!(measurements.len(), 2 + 5 * Backend::list_supported().len());
        assert!(measurements.iter().all(|measurement| measurement.median_us > 0.0));
    }
}
