//! The audit log on a full disk, and after a rotation.

use std::fs;

use splitpass_testkit::{Signal, TestCluster, wait_until};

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
