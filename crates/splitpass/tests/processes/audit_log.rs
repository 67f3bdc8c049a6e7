//! The audit log on a full disk, and after a rotation.

mod atomicity;

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Stdio;

use splitpass_testkit::{Signal, TIMEOUT, TestCluster, wait_until};

use crate::raw_http::{read_metric, start_single_node};

const PASSWORD: &str = "correct horse battery";

#[test]
fn without_the_audit_log_audited_actions_fail_and_logins_continue() {
    let cluster = TestCluster::create(Default::default());
    let path = cluster.read_config(1, 1).files.audit_log;
    std::os::unix::fs::symlink("/dev/full", &path).unwrap();
    cluster.start_operators(&[1, 2, 3]);
    let code = cluster.register("alice", PASSWORD).assert_result("ok").get_string("recovery_code");
    let is_healthy = || read_metric(&cluster, "splitpass_audit_log_healthy") == 1.0;
    wait_until("the metric reports the failure", || !is_healthy());
    cluster.login("alice", PASSWORD).assert_result("ok");
    let count_unwritten_lines = || read_metric(&cluster, "splitpass_audit_log_unwritten_lines");
    wait_until("the start and the registration are counted", || count_unwritten_lines() >= 2.0);

    let reset_key = splitpass_crypto::SigningKey::generate(&mut rand::rng()).get_public_key();
    let approval = ["approve-reset", "alice", "--reset-key", &reset_key.to_string()];
    cluster.run_operator(1, &approval).assert_error("No space left on device");
    let backup = cluster.build_path("backup");
    cluster.run_node_command(1, 1, &["backup", &backup]).assert_error("audit log");
    assert!(!fs::exists(&backup).unwrap());
    let secrets = [&code, "second secret phrase"];
    cluster
        .run_client(&["reset", "alice", "--timeout", "2"], &secrets)
        .assert_result("unavailable");

    fs::remove_file(&path).unwrap();
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    wait_until("the audit log recovers", is_healthy);
    cluster.run_operator(1, &approval).assert_success();
    cluster.run_client(&["reset", "alice"], &secrets).assert_result("ok");
    wait_until("every line is written", || count_unwritten_lines() == 0.0);
    let text = fs::read_to_string(&path).unwrap();
    for message in ["node started", "committed a write", "approved a reset", "authorized a reset"] {
        assert!(text.contains(message), "{message}: {text}");
    }
    assert_eq!(text.matches("approved a reset").count(), 1, "{text}");
}

#[test]
fn sighup_reopens_a_renamed_audit_log() {
    let cluster = start_single_node(|_| {});
    let path = cluster.read_config(1, 1).files.audit_log;
    let old_path = path.with_added_extension("1");
    fs::rename(&path, &old_path).unwrap();
    cluster.with_node(1, 1, |node| node.send_signal(Signal::HUP));
    wait_until("the new file has the reload", || {
        fs::read_to_string(&path).is_ok_and(|text| text.contains("reloaded"))
    });
    assert!(!fs::read_to_string(old_path).unwrap().contains("reloaded"));
}

#[test]
fn a_node_that_stops_on_a_full_disk_logs_the_number_of_lost_lines() {
    let cluster = start_single_node(|config| config.files.audit_log = "/dev/full".into());
    cluster.stop_node(1, 1);
    let log = cluster.read_log(1, 1);
    let line = log.lines().find(|line| line.contains("audit lines are lost")).unwrap();
    let line_count =
        serde_json::from_str::<serde_json::Value>(line).unwrap()["line_count"].as_u64();
    assert!(line_count >= Some(2), "the start and the stop are lost: {line}");
}

#[test]
fn the_audit_log_can_be_a_standard_output_that_is_a_socket() {
    let cluster = TestCluster::create(Default::default());
    cluster.edit_config(1, 1, |config| config.files.audit_log = "/dev/stdout".into());
    let (reader, writer) = UnixStream::pair().unwrap();
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let get_socket = || OwnedFd::from(writer.try_clone().unwrap());
    assert!(
        cluster
            .build_node_command(1, 1, &["check"])
            .stdout(get_socket())
            .status()
            .unwrap()
            .success()
    );

    let mut command = cluster.build_command(&["serve", "--stop-at-end-of-input", "--config"]);
    command.arg(cluster.get_config_path(1, 1)).stdin(Stdio::piped()).stdout(get_socket());
    let mut node = command.spawn().unwrap();
    let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("node started")));
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    assert!(lines.any(|line| line.contains("reloaded")));
    assert!(node.wait().unwrap().success());

    let path = cluster.build_path("audit.socket");
    let _listener = UnixListener::bind(&path).unwrap();
    cluster.edit_config(1, 1, |config| config.files.audit_log = path.into());
    cluster.run_node_command(1, 1, &["check"]).assert_error("it is a socket");
}

/// Starts operators 1 to 3, the first with an audit log on a full disk. Returns that log's path.
fn start_with_full_audit_log(cluster: &TestCluster) -> std::path::PathBuf {
    let path = cluster.read_config(1, 1).files.audit_log;
    std::os::unix::fs::symlink("/dev/full", &path).unwrap();
    cluster.start_operators(&[1, 2, 3]);
    path
}

fn count_write_lines(path: &std::path::Path) -> usize {
    fs::read_to_string(path).unwrap_or_default().matches("committed a write").count()
}

#[test]
fn line_of_a_write_that_a_crash_loses_is_written_at_the_next_start() {
    let cluster = TestCluster::create(Default::default());
    let path = start_with_full_audit_log(&cluster);
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_node(1, 1);
    fs::remove_file(&path).unwrap();
    cluster.start_node(1, 1);
    wait_until("the log has the write", || count_write_lines(&path) == 1);
    assert!(fs::read_to_string(&path).unwrap().contains(r#""is_repeated":true"#));
}

#[test]
fn line_of_a_write_that_a_full_queue_drops_is_written_when_the_log_recovers() {
    let cluster = TestCluster::create(Default::default());
    let path = start_with_full_audit_log(&cluster);
    // Each reload now fails at once, with a line.
    let key_path = cluster.read_config(1, 1).files.operator_keys;
    fs::remove_file(key_path).unwrap();
    let reload = || cluster.with_node(1, 1, |node| node.send_signal(Signal::HUP));
    while read_metric(&cluster, "splitpass_audit_log_dropped_lines_total") == 0.0 {
        for _ in 0..2000 {
            reload();
            std::thread::sleep(std::time::Duration::from_micros(20));
        }
    }
    cluster.register("alice", PASSWORD).assert_result("ok");
    fs::remove_file(&path).unwrap();
    reload();
    wait_until("the log has the write", || count_write_lines(&path) == 1);
}

#[test]
fn lines_that_record_no_write_survive_a_crash_too() {
    let cluster = TestCluster::create(Default::default());
    let path = start_with_full_audit_log(&cluster);
    // Its acknowledgement shows that the store has synced the earlier rows.
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_node(1, 1);
    fs::remove_file(&path).unwrap();
    let list_starts = || {
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.lines().filter(|line| line.contains("node started"));
        let parse = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
        lines.map(|line| parse(line)["is_repeated"] == true).collect::<Vec<_>>()
    };
    cluster.start_node(1, 1);
    wait_until("the line of the first start is repeated", || list_starts().contains(&true));
    assert!(cluster.stop_node(1, 1).success());
    let mut starts = list_starts();
    starts.sort();
    assert_eq!(starts, [false, true]);
}

#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "a crash loses a line that neither the store nor the log could write")]
fn known_issue_line_survives_a_crash_while_the_store_and_the_audit_log_fail() {
    let cluster = TestCluster::create(Default::default());
    let path = start_with_full_audit_log(&cluster);
    cluster.register("alice", PASSWORD).assert_result("ok");
    let count_unwritten_lines = || read_metric(&cluster, "splitpass_audit_log_unwritten_lines");
    cluster.set_disk_full(1, 1, true);
    let line_count = count_unwritten_lines();
    cluster.with_node(1, 1, |node| node.send_signal(Signal::HUP));
    wait_until("the reload's line is queued", || count_unwritten_lines() > line_count);
    cluster.kill_node(1, 1);
    fs::remove_file(&path).unwrap();
    cluster.start_node(1, 1);
    wait_until("the stored lines are repeated", || count_write_lines(&path) > 0);
    cluster.stop_node(1, 1);
    assert!(
        fs::read_to_string(&path).unwrap().contains("reloaded"),
        "a crash loses a line that neither the store nor the log could write"
    );
}
