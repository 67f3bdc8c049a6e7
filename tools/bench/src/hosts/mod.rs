//! The `plan` and `run` commands: one workload on many hosts.
//!
//! `plan` writes the keys and the list of hosts into a directory. Every host gets a copy and runs the
//! same `run` command, which finds the host's role by its name. The hosts exchange only their arrival
//! at each [`Phase`]. Each writes one [`HostRecord`], which [`crate::table`] reads.

mod balancer;
mod barrier;
mod database;
mod fault;
mod generator;
mod login_service;
pub mod plan;
mod postgresql;
mod record;
mod recorder;
pub mod run;
mod series;
mod server;

pub use self::barrier::Phase;
pub(crate) use self::fault::parse_seconds;
pub use self::fault::{Fault, FaultKind};
pub use self::plan::{Host, Role};
pub use self::record::{BalancerLine, HostRecord, RunDescription};
pub use self::series::TimeSeries;

use std::time::{Duration, SystemTime};

fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn sleep_until(unix_time_ms: u64) {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_time_ms);
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}
