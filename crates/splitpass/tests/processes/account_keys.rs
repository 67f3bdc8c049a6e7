//! `--account-key`, `create-account-key`, and the switch in `node.toml`.

use splitpass_testkit::{CommandOutput, TestCluster};

use crate::tickets::run_with_ticket;

const PASSWORD: &str = "correct horse battery";
const NEW_PASSWORD: &str = "second secret phrase";

fn log_in(cluster: &TestCluster, password: &str) -> CommandOutput {
    cluster.run_client(&["login", "alice", "--account-key"], &[password]).assert_result("ok")
}

fn get_key(output: &CommandOutput) -> [String; 2] {
    ["account_key", "key_id"].map(|name| output.get_string(name))
}

fn restart_with_switch(cluster: &TestCluster, is_enabled: bool) {
    for operator in 1..=5 {
        cluster.edit_config(operator, 1, |config| config.account_keys = is_enabled);
        assert!(cluster.stop_node(operator, 1).success());
        cluster.start_node(operator, 1);
    }
    (1..=5).for_each(|operator| cluster.wait_until_ready(operator, 1));
}

#[test]
fn key_of_a_new_cluster_survives_writes_until_the_provider_resets_the_account() {
    let cluster = TestCluster::start();
    let output = cluster.run_client(&["register", "alice", "--account-key"], &[PASSWORD]);
    let code = output.assert_result("ok").get_string("recovery_code");
    let key = get_key(&log_in(&cluster, PASSWORD));
    assert!(!cluster.login("alice", PASSWORD).assert_result("ok").stdout.contains("account_key"));

    cluster.run_client(&["passwd", "alice"], &[PASSWORD, NEW_PASSWORD]).assert_result("ok");
    assert_eq!(get_key(&log_in(&cluster, NEW_PASSWORD)), key);
    cluster.run_client(&["reset", "alice"], &[&code, PASSWORD]).assert_result("ok");
    assert_eq!(get_key(&log_in(&cluster, PASSWORD)), key);

    let rotation = ["create-account-key", "--rotate", &key[1]];
    run_with_ticket(&cluster, &rotation, "recovery-code", &[PASSWORD]).assert_result("ok");
    let output = log_in(&cluster, PASSWORD);
    assert_eq!(["previous_account_key", "previous_key_id"].map(|it| output.get_string(it)), key);
    let [_, key_id] = get_key(&output);

    run_with_ticket(&cluster, &["reset"], "reset", &[NEW_PASSWORD]).assert_result("ok");
    let output = log_in(&cluster, NEW_PASSWORD);
    assert_eq!(output.get_string("account_key_status"), "destroyed");
    assert_eq!(output.get_string("key_id"), key_id);
    assert!(output.parse_json().get("account_key").is_none());
}

#[test]
fn existing_account_gets_a_key_once_the_operators_have_enabled_keys() {
    let cluster = TestCluster::start();
    restart_with_switch(&cluster, false);
    cluster.run_client(&["register", "alice"], &[PASSWORD]).assert_result("ok");
    let create =
        || run_with_ticket(&cluster, &["create-account-key"], "recovery-code", &[PASSWORD]);
    assert!(create().assert_result("unavailable").get_string("message").contains("account_keys"));
    assert_eq!(log_in(&cluster, PASSWORD).get_string("account_key_status"), "absent");

    restart_with_switch(&cluster, true);
    create().assert_result("ok");
    assert_eq!(log_in(&cluster, PASSWORD).get_string("account_key_status"), "available");
}
