//! Runs clusters of real node processes for tests and fault injection.
//!
//! ```no_run
//! let cluster = splitpass_testkit::TestCluster::start();
//! cluster.register("alice", "correct horse battery").assert_result("ok");
//! cluster.kill_operator(1);
//! cluster.login("alice", "correct horse battery").assert_result("ok");
//! ```
//!
//! Operators are numbered from 1 to 5, and each operator's nodes from 1. Every function panics on
//! failure. Clusters use disjoint ports, also across processes.

mod cluster;
mod command;

use std::time::{Duration, Instant};

pub use cluster::{ClusterOptions, TestCluster};
pub use command::{CommandOutput, build_command, get_binary_path, run_command};
pub use splitpass_setup::{NodeProcess, PortRange, RelayProcess, Signal};

/// The longest wait for anything that must happen. It is generous, for heavily loaded machines.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `condition` until it holds. Panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Unwraps a result, with the whole chain of causes in the panic message.
#[track_caller]
fn require<T>(result: Result<T, impl Into<anyhow::Error>>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("{:#}", error.into()),
    }
}
