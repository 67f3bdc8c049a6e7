//! Steps that several tests of operator commands share.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use splitpass_testkit::{TestCluster, wait_until};

/// The commands of a rotation that waits neither for stopped operators nor for tokens to expire.
pub const ROTATION_STEPS: [&[&str]; 3] = [
    &["rotate", "prepare"],
    &["rotate", "activate", "--immediately"],
    &["rotate", "retire", "--immediately"],
];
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

/// Waits until the only node of `operator` lacks no share.
pub fn wait_for_shares(cluster: &TestCluster, operator: u8) {
    wait_until("the operator has all shares", || {
        let output = cluster.run_operator(operator, &["status", "--json"]).assert_success();
        output.parse_json()["nodes"][0]["missing_share_count"] == 0
    });
}

/// Kills `splitpass operator ARGUMENTS` after ever longer delays, until one run completes.
///
/// Returns the number of runs that were killed. A run that fails by itself fails the test.
pub fn run_with_crashes(cluster: &TestCluster, operator: u8, arguments: &[&str]) -> u32 {
    let is_killed = |delay: &Duration| {
        !run_until_killed(cluster.build_operator_command(operator, arguments), "", *delay)
    };
    iter_crash_delays().take_while(is_killed).count() as u32
}

/// Iterates over ever longer delays. Panics instead of ending.
pub fn iter_crash_delays() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(Duration::from_millis(2)), |delay| {
        assert!(*delay < splitpass_testkit::TIMEOUT, "the command does not complete");
        Some(delay.mul_f64(1.25))
    })
}

/// Kills `command` after `delay`. Returns whether it had exited, in which case it must succeed.
#[track_caller]
pub fn run_until_killed(mut command: Command, input: &str, delay: Duration) -> bool {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    std::thread::sleep(delay);
    child.kill().unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(matches!(output.status.code(), None | Some(0)), "{command:?}: {output:?}");
    output.status.success()
}

/// Has the other `signers` sign the proposal at `path`, and the last of them apply it.
pub fn sign_and_apply(cluster: &TestCluster, path: &str, signers: [u8; 2]) {
    for signer in signers {
        administer(cluster, signer, &["sign", path, "--yes"]);
    }
    administer(cluster, signers[1], &["apply", path]);
}
