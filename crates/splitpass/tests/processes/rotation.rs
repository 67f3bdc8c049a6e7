//! Key rotation, certificate renewal and rolling restarts.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use splitpass_protocol::OperatorIndex;
use splitpass_testkit::{TestCluster, wait_until};

use crate::background_load::BackgroundLoad;
use crate::operations::{
    PASSWORD, ROTATION_STEPS, administer, fetch_node_status, run_with_crashes, wait_for_records,
    wait_for_shares,
};

fn rotate_keys(cluster: &TestCluster, operator: u8) {
    for step in ROTATION_STEPS {
        administer(cluster, operator, step);
    }
}

#[test]
fn rolling_restart_and_rotation_of_all_operators_fail_no_login() {
    let cluster = TestCluster::start();
    cluster.register("dormant", PASSWORD).assert_result("ok");
    let mut load = BackgroundLoad::start(&cluster);
    for operator in 1..=5 {
        rotate_keys(&cluster, operator);
        load = load.wait_for_progress();
    }
    for operator in 1..=5 {
        assert!(cluster.stop_node(operator, 1).success());
        load = load.wait_for_progress();
        cluster.start_node(operator, 1);
    }
    load.finish();

    // The client's cluster.json lists no key or TLS root that is still in use.
    assert_eq!(cluster.read_cluster().get_revision(), 0);
    cluster.login("dormant", PASSWORD).assert_result("ok");
    let genesis = cluster.read_cluster();
    let updated = cluster.open_operator(5).get_cluster().clone();
    for operator in OperatorIndex::ALL {
        let (old, new) = (genesis.get_operator(operator), updated.get_operator(operator));
        assert_eq!(new.get_oldest_active_epoch(), 1);
        let (old, new) = (old.get_current_keys(), new.get_current_keys());
        assert!(old.signing_key != new.signing_key && old.exchange_key != new.exchange_key);
        assert!(old.sealing_key != new.sealing_key && old.tls_root != new.tls_root);
    }
}

#[test]
fn rotation_resumes_after_crashes_while_another_operator_is_down() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_operator(5);
    for step in ROTATION_STEPS {
        assert!(run_with_crashes(&cluster, 1, step) > 0);
        cluster.kill_operator(1);
        cluster.start_node(1, 1);
        cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
    }
    wait_until("a login has refreshed the credential", || {
        fetch_node_status(&cluster, 1)["account_counts_by_key_epoch"]["1"] == 1
    });
    let entry = cluster.open_operator(1).get_entry().clone();
    assert_eq!((entry.get_revision(), entry.get_oldest_active_epoch()), (3, 1));
    cluster.start_node(5, 1);
    cluster.login_through("1,4,5", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn steps_wait_for_the_nodes_to_have_the_new_files() {
    let cluster = TestCluster::start();
    cluster.run_operator(1, &["rotate", "activate"]).assert_error("rotate prepare");
    cluster.run_operator(1, &["rotate", "retire"]).assert_error("rotate activate");
    let files = cluster.read_config(1, 1).files;
    let paths = [files.operator_keys, files.certificate];
    let read_files = || paths.each_ref().map(|path| std::fs::read(path).unwrap());
    let old_files = read_files();
    administer(&cluster, 1, &["rotate", "prepare"]);
    let new_files = read_files();
    for (path, bytes) in paths.iter().zip(old_files) {
        std::fs::write(path, bytes).unwrap();
    }

    cluster.run_operator(1, &["rotate", "activate"]).assert_error("node 1 lacks key epoch 1");
    std::fs::write(&paths[0], &new_files[0]).unwrap();
    administer(&cluster, 1, &["rotate", "activate"]);
    cluster.run_operator(1, &["rotate", "retire", "--timeout=0"]).assert_error("node.pem");
    assert_eq!(cluster.open_operator(1).get_entry().get_oldest_active_epoch(), 0);
    std::fs::write(&paths[1], &new_files[1]).unwrap();
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    administer(&cluster, 1, &["rotate", "retire", "--immediately"]);
}

#[test]
fn retirement_waits_until_the_old_keys_tokens_have_expired() {
    let cluster = TestCluster::start();
    ROTATION_STEPS[..2].iter().for_each(|step| drop(administer(&cluster, 1, step)));
    let get_oldest_epoch = || cluster.open_operator(1).get_entry().get_oldest_active_epoch();
    let mut command = cluster.build_operator_command(1, &["rotate", "retire"]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    let delay_s: u64 = line.split(' ').nth(1).and_then(|it| it.parse().ok()).expect(&line);
    // The lifetime, the lead of a login's timestamp and the verifier's tolerance.
    let validity_s = 300 + 30 + 35;
    assert!((300..=validity_s).contains(&delay_s), "{line}");
    assert_eq!(get_oldest_epoch(), 0);

    // A repetition waits only for the rest of the period.
    let path = cluster.get_operator_path(1).join("activation.json");
    let mut record: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    record["time_ms"] = (record["time_ms"].as_u64().unwrap() - 1000 * validity_s).into();
    std::fs::write(&path, record.to_string()).unwrap();
    assert!(!administer(&cluster, 1, &["rotate", "retire"]).contains("Waiting"));
    assert_eq!(get_oldest_epoch(), 1);
}

#[test]
fn a_sealing_key_is_erased_although_an_account_is_dormant() {
    let cluster = TestCluster::start();
    cluster.register("dormant", PASSWORD).assert_result("ok");
    wait_for_records(&cluster, 1, 1);
    rotate_keys(&cluster, 1);
    cluster.kill_operator(5);
    let erase = || cluster.run_operator(1, &["rotate", "erase", "--timeout=0"]);
    erase().assert_error("operator 5 may lack its share");
    assert!(cluster.open_operator(1).get_keys().get_sealing_key(0).is_some());

    cluster.start_node(5, 1);
    wait_until("operator 5 answers", || erase().stdout.contains("Erased the HPKE key of epoch 0"));
    assert!(cluster.open_operator(1).get_keys().get_sealing_key(0).is_none());
    cluster.wipe_node(1, 1);
    cluster.start_node(1, 1);
    wait_for_shares(&cluster, 1);
    assert_eq!(fetch_node_status(&cluster, 1)["account_counts_by_key_epoch"]["0"], 1);
    cluster.login_through("1,2,3", "dormant", PASSWORD).assert_result("ok");
}

#[test]
fn a_client_that_missed_four_rotations_still_connects() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    for _ in 0..4 {
        (1..=3).for_each(|operator| rotate_keys(&cluster, operator));
    }
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn a_rotation_waits_for_a_third_operator_that_is_briefly_unreachable() {
    let cluster = TestCluster::start();
    administer(&cluster, 1, &["rotate", "prepare"]);
    (3..=5).for_each(|operator| cluster.kill_operator(operator));
    cluster
        .run_operator(1, &["rotate", "activate", "--timeout=0"])
        .assert_error("only 2 operators");
    let audit_path = cluster.read_config(1, 1).files.audit_log;
    let count_updates =
        || std::fs::read_to_string(&audit_path).unwrap().matches("update_cluster").count();
    let initial_count = count_updates();
    std::thread::scope(|scope| {
        scope.spawn(|| administer(&cluster, 1, &["rotate", "activate", "--immediately"]));
        wait_until("the command has published cluster.json", || count_updates() > initial_count);
        cluster.start_operators(&[3]);
    });
}

#[test]
fn activation_waits_until_every_node_of_all_five_operators_has_the_new_keys() {
    let options =
        splitpass_testkit::ClusterOptions { node_counts: [1, 1, 1, 1, 2], ..Default::default() };
    let cluster = TestCluster::start_with(options);
    cluster.kill_node(5, 2);
    administer(&cluster, 1, &["rotate", "prepare"]);
    cluster
        .run_operator(1, &["rotate", "activate", "--timeout=0"])
        .assert_error("not confirmed by node 2 of operator 5");
    assert_eq!(cluster.open_operator(1).get_entry().get_key_epoch(), 0);
    cluster.start_node(5, 2);
    administer(&cluster, 1, &["rotate", "activate"]);
}

#[test]
fn each_step_is_retried_while_the_operators_own_node_is_down() {
    let cluster = TestCluster::start();
    for step in ROTATION_STEPS.into_iter().chain([&["rotate", "erase"][..]]) {
        cluster.kill_operator(1);
        let mut command = cluster.build_operator_command(1, step);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("Retrying")), "{step:?}");
        cluster.start_node(1, 1);
        assert!(child.wait().unwrap().success(), "{step:?}");
    }
    assert!(cluster.open_operator(1).get_keys().get_sealing_key(0).is_none());
}

#[test]
fn renewed_certificates_load_without_a_restart() {
    let cluster = TestCluster::start();
    let path = cluster.read_config(1, 1).files.certificate;
    let old_certificate = std::fs::read(&path).unwrap();
    administer(&cluster, 1, &["renew-certificates"]);
    assert_ne!(std::fs::read(&path).unwrap(), old_certificate);
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    cluster
        .run_client(&["register", "alice", "--operators", "1,2,3"], &[PASSWORD])
        .assert_result("ok");
}

#[test]
fn an_operator_lists_the_accounts_that_a_rotation_has_not_reached() {
    let cluster = TestCluster::start();
    for username in ["active", "dormant"] {
        cluster.register(username, PASSWORD).assert_result("ok");
    }
    wait_for_records(&cluster, 1, 2);
    let list_accounts = |options: &[&str]| {
        administer(&cluster, 1, &[&["list-outdated-accounts"], options].concat())
    };
    assert_eq!(list_accounts(&[]), "audit_account_id\n");
    rotate_keys(&cluster, 1);
    assert_eq!(list_accounts(&[]).lines().count(), 3);
    wait_until("a login has refreshed the credential", || {
        cluster.login("active", PASSWORD).assert_result("ok");
        fetch_node_status(&cluster, 1)["account_counts_by_key_epoch"]["1"] == 1
    });
    let username = splitpass_client::Username::parse("dormant").unwrap();
    let account = username.derive_account(cluster.read_cluster().get_id());
    assert_eq!(list_accounts(&[]), format!("audit_account_id\n{account}\n"));
    assert_eq!(list_accounts(&["--key-epoch=2"]).lines().count(), 3);

    cluster.kill_operator(1);
    cluster.run_operator(1, &["list-outdated-accounts"]).assert_error("the list lacks");
}
