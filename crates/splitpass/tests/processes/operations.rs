//! Steps that several tests of operator commands share.

use std::process::Stdio;
use std::time::Duration;

use splitpass_testkit::{TestCluster, wait_until};

pub const PASSWORD: &str = "tulip anchor nine";
pub const NEW_PASSWORD: &str = "walnut harbor seven";

/// Runs `splitpass operator ARGUMENTS`, which must succeed. Returns its standard output.
#[track_caller]
pub fn administer(cluster: &TestCluster, operator: u8, arguments: &[&str]) -> String {
    cluster.run_operator(operator, arguments).assert_success().stdout
}

/// Returns the admin status of the first node of `operator`.
pub fn fetch_node_status(cluster: &TestCluster, operator: u8) -> serde_json::Value {
    let output = cluster.run_operator(operator, &["status", "--json"]).assert_success();
    output.parse_json()["nodes"][0]["status"].clone()
}

/// Waits until the only node of `operator` holds `expected_count` records.
pub fn wait_for_records(cluster: &TestCluster, operator: u8, expected_count: u64) {
    wait_until("the operator has all records", || {
        fetch_node_status(cluster, operator)["record_count"] == expected_count
    });
}

/// Kills `splitpass operator ARGUMENTS` after ever longer delays, until one run completes.
///
/// Returns the number of runs that were killed. A run that fails by itself fails the test.
pub fn run_with_crashes(cluster: &TestCluster, operator: u8, arguments: &[&str]) -> u32 {
    let mut delay = Duration::from_millis(2);
    for crash_count in 0.. {
        let mut command = cluster.build_operator_command(operator, arguments);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        std::thread::sleep(delay);
        child.kill().unwrap();
        let output = child.wait_with_output().unwrap();
        if let Some(code) = output.status.code() {
            assert_eq!(code, 0, "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
            return crash_count;
        }
        delay = delay.mul_f64(1.25);
        assert!(delay < splitpass_testkit::TIMEOUT, "{arguments:?} does not complete");
    }
    unreachable!("the delay is bounded")
}

/// Has the other `signers` sign the proposal at `path`, and the last of them apply it.
pub fn sign_and_apply(cluster: &TestCluster, path: &str, signers: [u8; 2]) {
    for signer in signers {
        administer(cluster, signer, &["sign", path, "--yes"]);
    }
    administer(cluster, signers[1], &["apply", path]);
}
