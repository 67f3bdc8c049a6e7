//! Backups, forced rebuilds, key files and the configuration check.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use splitpass_setup::development::BACKUP_PASSPHRASE;
use splitpass_testkit::{ClusterOptions, TestCluster, build_command, run_command};

use crate::operations::{
    NEW_PASSWORD, PASSWORD, ROTATION_STEPS, administer, fetch_node_status, wait_for_records,
};

#[test]
fn a_restored_backup_revives_no_password_account_or_guess_budget() {
    let cluster = TestCluster::start();
    for username in ["changed", "deleted", "guessed"] {
        cluster.register(username, PASSWORD).assert_result("ok");
    }
    wait_for_records(&cluster, 1, 3);
    let backup = cluster.build_path("backup");
    cluster.run_node_command(1, 1, &["backup", &backup]).assert_success();
    cluster.run_node_command(1, 1, &["backup", &backup]).assert_error("not empty");

    // Operators 4 and 5 miss everything, so with the restored node they form a stale quorum.
    cluster.kill_operator(4);
    cluster.kill_operator(5);
    cluster.run_client(&["passwd", "changed"], &[PASSWORD, NEW_PASSWORD]).assert_result("ok");
    cluster.run_client(&["delete", "deleted"], &[PASSWORD]).assert_result("ok");
    let guess = |operators| cluster.login_through(operators, "guessed", NEW_PASSWORD);
    let is_evaluated = |_: &u32| guess("1,2,3").get_string("result") == "invalid_credentials";
    assert_eq!((0..13).take_while(is_evaluated).count(), 6);

    cluster.kill_all();
    cluster.run_node_command(1, 1, &["restore", &backup]).assert_error("move it away");
    cluster.wipe_node(1, 1);
    cluster
        .run_node_command(1, 1, &["restore", &cluster.build_path("")])
        .assert_error("not a backup");
    cluster.run_node_command(1, 1, &["restore", &backup]).assert_success();
    cluster.spawn_node(1, 1);
    cluster.start_operators(&[4, 5]);
    cluster
        .run_client(&["login", "changed", "--timeout", "3"], &[PASSWORD])
        .assert_result("unavailable");

    cluster.kill_node(1, 1);
    cluster.start_operators(&[1, 2]);
    cluster.login_through("1,4,5", "changed", PASSWORD).assert_result("invalid_credentials");
    cluster.login_through("1,4,5", "changed", NEW_PASSWORD).assert_result("ok");
    cluster.login_through("1,4,5", "deleted", PASSWORD).assert_result("invalid_credentials");
    guess("1,4,5").assert_result("throttled");
}

#[test]
fn a_forced_rebuild_waits_for_three_peers() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.run_node_command(1, 1, &["rebuild"]).assert_error("data");
    cluster.kill_all();
    cluster.run_node_command(1, 1, &["rebuild"]).assert_success();
    cluster.spawn_node(1, 1);
    cluster.start_operators(&[2, 3]);
    cluster
        .run_client(&["login", "alice", "--timeout", "3"], &[PASSWORD])
        .assert_result("unavailable");
    cluster.start_operators(&[1, 4]);
    assert_eq!(fetch_node_status(&cluster, 1)["record_count"], 1);
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn the_key_backup_follows_rotations_and_restores_a_lost_operator() {
    let cluster = TestCluster::start();
    cluster.register("dormant", PASSWORD).assert_result("ok");
    for step in ROTATION_STEPS {
        administer(&cluster, 1, step);
    }
    let (directory, backup) = (cluster.open_operator(1), cluster.build_path("keys.backup"));
    fs::copy(directory.get_backup_path(), &backup).unwrap();
    let restore = |passphrase: &str| {
        let mut command = build_command(&["setup", "restore-keys", &backup, "--password-stdin"]);
        run_command(command.arg("--dir").arg(cluster.get_operator_path(1)), passphrase)
    };
    let mut command = build_command(&["setup", "restore-keys", &backup, "--password-stdin"]);
    run_command(command.arg("--dir").arg(cluster.get_operator_path(2)), BACKUP_PASSPHRASE)
        .assert_error("existing keys are never replaced");

    cluster.kill_operator(1);
    cluster.kill_operator(5);
    fs::remove_dir_all(cluster.get_operator_path(1)).unwrap();
    restore("not the passphrase").assert_error("passphrase is wrong");
    restore(&format!("\u{feff}{BACKUP_PASSPHRASE}\r\n")).assert_success();
    assert_eq!(
        cluster.open_operator(1).get_keys().to_file_text(),
        directory.get_keys().to_file_text()
    );
    cluster.start_node(1, 1);
    cluster.login_through("1,2,3", "dormant", PASSWORD).assert_result("ok");
}

#[test]
fn an_outdated_key_backup_signs_nothing_and_overwrites_no_key() {
    let cluster = TestCluster::start();
    let [backup, path] = ["keys.backup", "restored"].map(|name| cluster.build_path(name));
    fs::copy(cluster.open_operator(1).get_backup_path(), &backup).unwrap();
    administer(&cluster, 1, &["rotate", "prepare"]);
    let arguments = ["setup", "restore-keys", &backup, "--password-stdin", "--dir", &path];
    run_command(&mut build_command(&arguments), BACKUP_PASSPHRASE).assert_success();
    let address = cluster.reserve_address();
    for arguments in [&["renew-certificates"][..], &["rotate", "prepare"], &["add-node", &address]]
    {
        let mut command = build_command(&["operator", "--dir", &path]);
        run_command(command.args(arguments), "").assert_error("lacks key epoch 1");
    }
}

#[test]
fn a_missing_exposed_or_foreign_key_file_stops_a_node() {
    let (cluster, other) = [(); 2].map(|()| TestCluster::create(ClusterOptions::default())).into();
    cluster.run_node_command(1, 1, &["check"]).assert_success();
    let path = cluster.read_config(1, 1).files.operator_keys;
    let assert_refused = |expected: &str| {
        cluster
            .run_node_command(1, 1, &["check"])
            .assert_error(expected)
            .assert_error("operator.key");
        let mut command = build_command(&["serve", "--config"]);
        run_command(command.arg(cluster.get_config_path(1, 1)), "").assert_error(expected);
    };
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert_refused("chmod 600");
    fs::copy(cluster.read_config(2, 1).files.operator_keys, &path).unwrap();
    assert_refused("keys of operator 2");
    fs::copy(other.read_config(1, 1).files.operator_keys, &path).unwrap();
    assert_refused("lack key epoch 0");
    fs::remove_file(&path).unwrap();
    assert_refused("No such file");
    assert!(!path.exists());
}

#[test]
fn a_lost_data_directory_cannot_be_initialized_again() {
    let cluster = TestCluster::create(ClusterOptions::default());
    cluster.wipe_node(1, 1);
    cluster.run_node_command(1, 1, &["init"]).assert_error("has run before");
}

#[test]
fn edited_files_load_with_byte_order_mark_and_crlf_and_errors_name_the_key_and_file() {
    let cluster = TestCluster::create(ClusterOptions::default());
    let files = [
        (cluster.read_config(1, 1).files.cluster, "guess_limit"),
        (cluster.get_config_path(1, 1), "audit_log"),
    ];
    for (path, key) in files {
        let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));
        fs::write(&path, text.replace(key, "misspelled_key")).unwrap();
        let output = cluster.run_node_command(1, 1, &["check"]);
        output.assert_error("misspelled_key").assert_error(path.to_str().unwrap());
        fs::write(&path, text).unwrap();
        cluster.run_node_command(1, 1, &["check"]).assert_success();
    }
}
