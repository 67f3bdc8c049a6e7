//! What three operators do together: settings, reset approvals and the replacement of lost keys.

use splitpass_protocol::cluster::{EpochKeys, OperatorChange};
use splitpass_setup::files::write_cluster;
use splitpass_testkit::{CommandOutput, TestCluster, build_command, run_command, wait_until};

use crate::operations::{
    NEW_PASSWORD, PASSWORD, administer, fetch_node_status, run_with_crashes, sign_and_apply,
    wait_for_shares,
};
use crate::raw_http::read_metric;

fn run_program(cluster: &TestCluster, arguments: &[&str]) -> CommandOutput {
    run_command(&mut cluster.build_command(arguments), "")
}

#[test]
fn an_administrator_needs_no_client_port() {
    let cluster = TestCluster::create(Default::default());
    for operator in 1..=5 {
        let unlisted_address = cluster.reserve_address().parse().unwrap();
        cluster.edit_config(operator, 1, |config| config.listen.client = unlisted_address);
    }
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    for step in ["prepare", "activate"] {
        administer(&cluster, 2, &["rotate", step]);
    }
    let path = cluster.build_path("proposal.json");
    administer(&cluster, 1, &["propose-settings", &path, "--min-password-length", "18"]);
    sign_and_apply(&cluster, &path, [2, 3]);
    administer(&cluster, 5, &["status"]);
    assert_eq!(cluster.open_operator(5).get_cluster().get_settings().min_password_length, 18);
}

#[test]
fn three_operators_change_the_settings_and_two_cannot() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_operator(5);
    let path = cluster.build_path("proposal.json");
    let changes = ["--min-password-length", "18", "--argon2", "64,2,1"];
    administer(&cluster, 1, &[&["propose-settings", &path][..], &changes].concat());
    let preview = cluster.run_operator(2, &["sign", &path]).assert_error("--yes");
    assert!(preview.stdout.contains("min_password_length: 8 -> 18"), "{preview:?}");
    for _ in 0..2 {
        assert!(administer(&cluster, 2, &["sign", &path, "--yes"]).contains("2 of 3"));
    }
    cluster.run_operator(2, &["apply", &path]).assert_error("signatures of three operators");

    administer(&cluster, 3, &["sign", &path, "--yes"]);
    let tampered_path = cluster.build_path("tampered.json");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&tampered_path, text.replace("\"guess_limit\": 12", "\"guess_limit\": 99"))
        .unwrap();
    cluster.run_operator(3, &["apply", &tampered_path]).assert_error("not validly signed");
    assert!(run_with_crashes(&cluster, 4, &["apply", &path]) > 0);
    cluster.run_operator(1, &["sign", &tampered_path, "--yes"]).assert_error("does not follow");

    cluster.start_node(5, 1);
    run_program(&cluster, &["update-cluster"]).assert_success();
    assert_eq!(cluster.read_cluster().get_settings().current_argon2_profile, 1);
    cluster.register("bob", PASSWORD).assert_result("invalid_input");
    cluster.register("bob", NEW_PASSWORD).assert_result("ok");
    cluster.login_through("3,4,5", "bob", NEW_PASSWORD).assert_result("ok");
    cluster.login("alice", PASSWORD).assert_result("ok");
}

#[test]
fn closed_sign_up_needs_an_unused_grant_of_a_listed_registrar() {
    let cluster = TestCluster::start();
    cluster.kill_operator(5);
    let [key_path, grant_path, path] =
        ["registrar.key", "grant", "proposal.json"].map(|name| cluster.build_path(name));
    let output = run_program(&cluster, &["setup", "registrar-key", &key_path]).assert_success();
    let public_key = output.stdout.trim();
    run_program(&cluster, &["setup", "registrar-key", &key_path]).assert_error("exists");
    let issue_grant = |name| {
        run_program(&cluster, &["ticket", name, "--action=register", "--registrar-key", &key_path])
    };
    issue_grant("alice").assert_error("does not list the registrar");
    let arguments =
        ["propose-settings", &path, "--sign-up", "grant", "--add-registrar", public_key];
    administer(&cluster, 1, &arguments);
    sign_and_apply(&cluster, &path, [2, 3]);
    cluster.register("alice", PASSWORD).assert_result("invalid_credentials");

    run_program(&cluster, &["update-cluster"]).assert_success();
    let register =
        |name| cluster.run_client(&["register", name, "--ticket", &grant_path], &[PASSWORD]);
    std::fs::write(&grant_path, issue_grant("Alice").assert_success().stdout).unwrap();
    register("bob").assert_result("invalid_credentials");
    register("alice").assert_result("ok");
    register("alice").assert_result("conflict");
    cluster.run_client(&["delete", "alice"], &[PASSWORD]).assert_result("ok");
    register("alice").assert_result("invalid_credentials");

    std::fs::write(&grant_path, issue_grant("bob").assert_success().stdout).unwrap();
    administer(&cluster, 1, &["propose-settings", &path, "--remove-registrar", public_key]);
    sign_and_apply(&cluster, &path, [2, 3]);
    register("bob").assert_result("invalid_credentials");
}

#[test]
fn three_approvals_reset_a_password_once_and_two_do_not() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    let request = run_program(&cluster, &["request-reset", "alice", "--json"]).assert_result("ok");
    let (reset_key, code) = (request.get_string("reset_key"), request.get_string("recovery_code"));
    let approve = |operator, username| {
        cluster.run_operator(operator, &["approve-reset", username, "--reset-key", &reset_key])
    };
    let reset = |password| cluster.run_client(&["reset", "alice"], &[&code, password]);
    approve(1, "nobody").assert_error("not registered");
    approve(1, "alice").assert_success();
    approve(2, "ALICE").assert_success();
    reset(NEW_PASSWORD).assert_result("invalid_credentials");

    cluster.kill_all();
    cluster.start_operators(&[1, 2, 3, 4]);
    approve(5, "alice").assert_error("unreachable");
    approve(3, "alice").assert_success();
    reset(NEW_PASSWORD).assert_result("ok");
    reset("a third password").assert_result("invalid_credentials");
    cluster.login("alice", PASSWORD).assert_result("invalid_credentials");
    cluster.login("alice", NEW_PASSWORD).assert_result("ok");
    let audit_path = cluster.read_config(3, 1).files.audit_log;
    wait_until("the audit log has the approval", || {
        std::fs::read_to_string(&audit_path).unwrap().contains("approve_reset")
    });
}

#[test]
fn three_operators_replace_the_keys_that_one_has_lost() {
    let cluster = replace_fifth_operator(false, |_| {});
    cluster.login_through("3,4,5", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn an_operator_that_is_replaced_after_a_breach_keeps_serving_dormant_accounts() {
    let cluster = replace_fifth_operator(true, |_| {});
    cluster.login_through("3,4,5", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn three_operators_replace_one_whose_fork_splits_them_two_against_two() {
    let cluster = replace_fifth_operator(true, |cluster| {
        cluster.kill_all();
        install_fork(cluster, &[1, 2]);
        install_fork(cluster, &[3, 4]);
        cluster.start_operators(&[1, 2, 3, 4]);
    });
    cluster.login_through("3,4,5", "alice", PASSWORD).assert_result("ok");
    wait_until("both keys are reported", || {
        read_metric(&cluster, r#"splitpass_forked_keys{owner="5"}"#) == 2.0
    });
}

#[test]
fn an_operator_whose_rotation_a_replacement_supersedes_keeps_serving_dormant_accounts() {
    let cluster = replace_fifth_operator(true, |cluster| {
        cluster.kill_operator(4);
        install_fork(cluster, &[4]);
        administer(cluster, 5, &["rotate", "prepare"]);
        administer(cluster, 5, &["rotate", "activate", "--immediately"]);
        wait_until("a login has refreshed the credential", || {
            cluster.login("alice", PASSWORD).assert_result("ok");
            fetch_node_status(cluster, 5)["account_counts_by_key_epoch"]["1"] == 1
        });
        cluster.start_operators(&[4]);
    });
    cluster.login_through("3,4,5", "alice", PASSWORD).assert_result("ok");
}

/// Gives the stopped `operators` a `cluster.json` in which the fifth operator has added random keys.
fn install_fork(cluster: &TestCluster, operators: &[u8]) {
    let directory = cluster.open_operator(5);
    let tls_root = directory.get_entry().get_current_keys().tls_root.clone();
    let keys = EpochKeys::generate(&mut rand::rng()).build_public_keys(tls_root);
    let change = OperatorChange::AddKeys(keys);
    let branch = directory.get_cluster().change_own_entry(directory.get_keys(), change).unwrap();
    for &operator in operators {
        let own_path = cluster.get_operator_path(operator).join("cluster.json");
        for path in [own_path, cluster.read_config(operator, 1).files.cluster] {
            write_cluster(&path, &branch).unwrap();
        }
    }
}

/// `prepare` runs before the fifth operator stops.
fn replace_fifth_operator(has_old_keys: bool, prepare: impl FnOnce(&TestCluster)) -> TestCluster {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    prepare(&cluster);
    cluster.kill_operator(5);
    let old_path = cluster.build_path("old-operator-5");
    std::fs::rename(cluster.get_operator_path(5), &old_path).unwrap();
    let run_setup = |arguments: &[&str]| {
        let mut command = build_command(&["setup"]);
        command.args(arguments).arg("--dir").arg(cluster.get_operator_path(5));
        run_command(&mut command, "a long backup passphrase\n")
    };
    let output = run_setup(&["init", "--operator", "5", "--node", &cluster.reserve_address()]);
    let fingerprint = output.stdout.split_whitespace().nth(1).unwrap();

    let path = cluster.build_path("proposal.json");
    let entry_path = cluster.get_operator_path(5).join("entry-5.json").display().to_string();
    let summary = administer(&cluster, 1, &["propose-replacement", &path, "--entry", &entry_path]);
    assert!(summary.contains(fingerprint), "{summary}");
    administer(&cluster, 2, &["sign", &path, "--yes"]);
    cluster.run_operator(2, &["apply", &path]).assert_error("signatures of three operators");
    let cluster_path = cluster.get_operator_path(3).join("cluster.json").display().to_string();
    let old_keys_option = format!("--old-keys={old_path}/operator.key");
    let mut arguments = vec!["rejoin", &path, "--cluster", &cluster_path, "--password-stdin"];
    arguments.extend(has_old_keys.then_some(&*old_keys_option));
    let rejoin = || run_setup(&arguments);
    rejoin().assert_error("differs");
    cluster.kill_operator(4);
    cluster
        .run_operator(3, &["sign", &path, "--yes"])
        .assert_error("operator 4 may lack its share");
    administer(&cluster, 3, &["sign", &path, "--yes", "--accept-share-loss"]);
    cluster.run_operator(3, &["apply", &path]).assert_error("operator 4 may lack its share");
    assert!(run_with_crashes(&cluster, 3, &["apply", &path, "--accept-share-loss"]) > 0);
    rejoin().assert_success();
    let has_old_template = cluster.read_config(5, 1).worker_threads.is_some();
    assert_eq!(has_old_template, has_old_keys);
    cluster.run_node_command(5, 1, &["init"]).assert_error("has run before");
    cluster.start_operators(&[4, 5]);

    wait_for_shares(&cluster, 5);
    cluster.login_through("3,4,5", "nobody", PASSWORD).assert_result("invalid_credentials");
    let mut old_command = build_command(&["operator", "--dir", &old_path, "rotate", "prepare"]);
    run_command(&mut old_command, "").assert_error("certificate is unusable");
    cluster
}

#[test]
fn an_operator_sees_the_attempts_of_one_account() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    let show_attempts = |arguments: &[&str]| {
        let arguments = [&["show-attempts", "--json"], arguments].concat();
        cluster.run_operator(1, &arguments).assert_success().parse_json()
    };
    let report = show_attempts(&["Alice"]);
    assert!(report["is_registered"] == true && report["has_capacity"]["open"] == true, "{report}");
    assert_eq!(report["attempt_count"], 0);

    // A free username has no device key, so all of its attempts are in the open part.
    for _ in 0..6 {
        cluster.login_through("1,2,3", "bob", PASSWORD).assert_result("invalid_credentials");
    }
    cluster.login_through("1,2,3", "bob", PASSWORD).assert_result("throttled");
    let account = show_attempts(&["bob"])["account"].as_str().unwrap().to_owned();
    let report = show_attempts(&["--account", &account]);
    assert!(report["is_registered"] == false && report["attempt_count"] == 6, "{report}");
    let expected_capacity = serde_json::json!({ "open": false, "ticket": true, "owner": true });
    assert_eq!(report["has_capacity"], expected_capacity);
    let attempt = &report["attempts"][0];
    assert!(
        attempt["class"] == "open" && attempt["expires_in_s"].as_u64() > Some(3000),
        "{report}"
    );
    let output = cluster.run_operator(4, &["show-attempts", "bob"]).assert_success();
    assert!(output.stdout.contains("Operator 4 counts 0 of 12 attempts"), "{output:?}");
    let audit_text = std::fs::read_to_string(cluster.read_config(1, 1).files.audit_log).unwrap();
    assert!(audit_text.contains("get_attempts"), "{audit_text}");
    cluster.run_operator(1, &["show-attempts", "--account", "12"]).assert_error("--account");
}

#[test]
fn apply_of_an_argon2_profile_names_the_stopped_owner_of_partition_0() {
    let options =
        splitpass_testkit::ClusterOptions { node_counts: [2, 1, 1, 1, 1], ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let path = cluster.build_path("proposal.json");
    administer(&cluster, 1, &["propose-settings", &path, "--argon2", "65536,4,4"]);
    for operator in [2, 3] {
        administer(&cluster, operator, &["sign", &path, "--yes"]);
    }
    cluster.kill_node(1, 1);
    cluster
        .run_operator(1, &["apply", &path])
        .assert_error("owns partition 0 at three operators, among them node 1 of this one");
    administer(&cluster, 2, &["apply", &path]);
}
