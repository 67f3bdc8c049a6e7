//! Replacing operators without their old keys, and the refusals that keep passwords from being lost.

use std::sync::Arc;

use borsh::BorshDeserialize as _;
use splitpass_client::{Client, ClientConfig, NativePlatform};
use splitpass_crypto::Digest;
use splitpass_node::records::{EncryptedShare, LoginRecord, StateId};
use splitpass_node::{PeerRequest, shares};
use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{Row, Table};
use splitpass_protocol::{AccountId, Partition};
use splitpass_server::PeerClient;
use splitpass_sim::dealing::build_uncommitted_registration;
use splitpass_testkit::{
    CommandOutput, Signal, TIMEOUT, TestCluster, build_command, run_command, wait_until,
};

use crate::accounts::verify_login;
use crate::operations::{
    NEW_PASSWORD, PASSWORD, ROTATION_STEPS, administer, fetch_node_status, sign_and_apply,
    wait_for_records, wait_for_shares,
};
use crate::recovery::list_rows;

const USERNAMES: [&str; 3] = ["alice", "bob", "carol"];

#[test]
fn an_operator_that_lacks_shares_says_so_and_prevents_another_replacement() {
    let cluster = TestCluster::start();
    register_uncommitted_accounts(&cluster);
    replace_operator(&cluster, 5);
    // Until operator 5 runs, nobody can count its shares.
    for options in [&[][..], &["--accept-share-loss=100"]] {
        propose_replacement(&cluster, 4, options)
            .assert_error("operator 5 may lack its share of any");
    }
    cluster.kill_operator(4);
    start_without_shares(&cluster);

    let output = check_status(&cluster).assert_error("operator 5 lacks shares");
    assert!(output.stdout.contains("lacks its share of 100% of the accounts"), "{output:?}");
    assert!(output.stdout.contains("3 of 5 operators are ready"), "{output:?}");
    assert!(administer(&cluster, 5, &["status"]).contains("3 shares missing"));
    let metrics = cluster.with_node(5, 1, |process| process.fetch_page("/metrics"));
    assert!(metrics.contains("splitpass_missing_shares 3\n"), "{metrics}");
    let refusal = "operator 5 lacks its share of 3 accounts";
    propose_replacement(&cluster, 4, &[]).assert_error(refusal);
    ROTATION_STEPS.iter().for_each(|step| _ = administer(&cluster, 5, step));
    cluster.run_operator(5, &["rotate", "erase"]).assert_error(refusal);
    propose_replacement(&cluster, 4, &["--accept-share-loss=2"]).assert_error("share-loss=3");
    propose_replacement(&cluster, 4, &["--accept-share-loss=3"]).assert_success();

    cluster.start_node(4, 1);
    cluster.wait_until_ready(5, 1);
    check_status(&cluster).assert_success();
    cluster.login_through("1,2,5", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn three_helpers_recover_shares_with_a_commitment_without_a_command() {
    let cluster = TestCluster::start();
    register_accounts(&cluster);
    replace_operator(&cluster, 5);
    cluster.kill_operator(4);
    cluster.start_node(5, 1);
    wait_for_shares(&cluster, 5);
    assert!(
        administer(&cluster, 5, &["status"]).contains("{0: 3}, 0 shares missing, 0 unverified")
    );
    cluster.login_through("1,2,5", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn unverified_shares_of_an_earlier_release_are_counted_and_a_replacement_warns_of_them() {
    let cluster = TestCluster::start();
    register_uncommitted_accounts(&cluster);
    let old_keys = cluster.open_operator(5).get_keys().clone();
    let [records, logins] = [Table::Records, Table::Logins].map(|it| list_rows(&cluster, 5, it));
    replace_operator(&cluster, 5);
    cluster.kill_operator(4);
    start_without_shares(&cluster);
    offer_unverified_shares(&cluster, &old_keys, &records, &logins);

    assert!(administer(&cluster, 5, &["status"]).contains("0 shares missing, 3 unverified"));
    let output = propose_replacement(&cluster, 4, &[]).assert_success();
    assert!(output.stderr.contains("operator 5 has 3 unverified shares"), "{output:?}");
    cluster.login_through("1,2,5", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn tolerated_missing_shares_pass_the_status_check_and_still_prevent_a_replacement() {
    let cluster = TestCluster::start();
    register_uncommitted_accounts(&cluster);
    replace_operator(&cluster, 5);
    cluster.kill_operator(4);
    let tolerate_shares =
        |count| cluster.edit_config(5, 1, |config| config.tolerated_missing_shares = Some(count));
    tolerate_shares(2);
    start_without_shares(&cluster);
    check_status(&cluster).assert_error("operator 5 lacks shares");
    cluster.stop_node(5, 1);
    tolerate_shares(3);
    cluster.start_node(5, 1);
    check_status(&cluster).assert_success();
    let metrics = cluster.with_node(5, 1, |process| process.fetch_page("/metrics"));
    assert!(metrics.contains("splitpass_missing_shares 3\n"), "{metrics}");
    assert!(metrics.contains("splitpass_tolerated_missing_shares 3\n"), "{metrics}");
    propose_replacement(&cluster, 4, &[]).assert_error("operator 5 lacks its share of 3 accounts");

    cluster.start_node(4, 1);
    wait_for_shares(&cluster, 5);
}

#[test]
fn node_that_lacks_shares_writes_no_backup() {
    let cluster = TestCluster::start();
    register_uncommitted_accounts(&cluster);
    replace_operator(&cluster, 5);
    cluster.kill_operator(4);
    start_without_shares(&cluster);
    let write_backup =
        || cluster.run_node_command(5, 1, &["backup", &cluster.build_path("backup")]);
    write_backup().assert_error("it lacks 3 shares");
    cluster.start_node(4, 1);
    cluster.wait_until_ready(5, 1);
    write_backup().assert_success();
}

#[test]
fn a_running_node_does_not_load_the_keys_of_its_operators_successor() {
    let cluster = TestCluster::start();
    register_accounts(&cluster);
    apply_replacement(&cluster, 5);
    for name in ["operator.key", "node.pem", "cluster.json"] {
        let destination = cluster.get_config_path(5, 1).with_file_name(name);
        std::fs::copy(cluster.build_path(&format!("new/node-1/{name}")), destination).unwrap();
    }
    cluster.with_node(5, 1, |process| process.send_signal(Signal::HUP));
    wait_until("the reload fails", || {
        cluster.read_log(5, 1).contains("the storage key has changed")
    });
}

#[test]
fn all_five_operators_are_replaced_in_turn_without_a_login_in_between() {
    let cluster = TestCluster::start();
    let [_, _, registration] = register_accounts(&cluster);
    let read_subject = |login: CommandOutput| {
        verify_login(&cluster, &login.assert_result("ok"), &[]).get_string("subject")
    };
    let subject = read_subject(cluster.login("alice", PASSWORD));
    for operator in [5, 4, 2, 1, 3] {
        replace_operator(&cluster, operator);
        cluster.start_node(operator, 1);
        wait_for_shares(&cluster, operator);
        run_command(&mut cluster.build_command(&["update-cluster"]), "").assert_success();
    }
    assert!(check_status(&cluster).assert_success().stdout.contains("5 of 5 operators are ready"));
    // A login refreshes its account, so only each account's first one needs recovered shares.
    assert_eq!(read_subject(cluster.login_through("1,2,3", "alice", PASSWORD)), subject);
    cluster.login_through("3,4,5", "bob", PASSWORD).assert_result("ok");
    let code = registration.get_string("recovery_code");
    cluster.run_client(&["reset", "carol"], &[&code, NEW_PASSWORD]).assert_result("ok");
}

#[test]
fn a_node_is_not_removed_before_its_successor_has_the_shares() {
    let cluster = TestCluster::start();
    register_accounts(&cluster);
    for step in ROTATION_STEPS.into_iter().chain([&["rotate", "erase"][..]]) {
        administer(&cluster, 1, step);
    }
    administer(&cluster, 1, &["add-node", &cluster.reserve_address()]);
    cluster.start_node(1, 2);
    cluster.kill_node(1, 1);
    administer(&cluster, 1, &["reshard", "--replace", "1=2"]);
    assert!(administer(&cluster, 1, &["status"]).contains("{0: 3}, 0 shares missing"));
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn only_one_of_two_simultaneous_replacements_is_applied() {
    let cluster = TestCluster::start();
    register_accounts(&cluster);
    let paths = [4, 5].map(|operator| {
        propose_replacement(&cluster, operator, &[]).assert_success();
        let path = cluster.build_path(&format!("proposal-{operator}.json"));
        std::fs::rename(cluster.build_path("proposal.json"), &path).unwrap();
        std::fs::remove_dir_all(cluster.build_path("new")).unwrap();
        [2, 3].into_iter().for_each(|it| _ = administer(&cluster, it, &["sign", &path, "--yes"]));
        path
    });
    let outputs = std::thread::scope(|scope| {
        let spawn = |(operator, path): (u8, &String)| {
            let mut command = cluster.build_operator_command(operator, &["apply", path]);
            scope.spawn(move || run_command(&mut command, ""))
        };
        [(1, &paths[0]), (2, &paths[1])].map(spawn).map(|thread| thread.join().unwrap())
    });
    assert_eq!(outputs.iter().filter(|it| it.code == Some(0)).count(), 1, "{outputs:?}");
}

/// Only operators 1 to 3 may hold a record that is sealed to the key.
#[test]
fn a_key_is_not_erased_before_its_nodes_have_fetched_every_acknowledged_record() {
    let cluster = TestCluster::start();
    ROTATION_STEPS.iter().for_each(|step| _ = administer(&cluster, 5, step));
    (1..=3).for_each(|operator| cluster.kill_operator(operator));
    cluster.run_operator(5, &["rotate", "erase", "--timeout=0"]).assert_error("may lack records");
    cluster.start_node(3, 1);
    administer(&cluster, 5, &["rotate", "erase"]);
}

#[test]
fn passwords_survive_three_lost_disks_right_after_rotate_erase() {
    let cluster = TestCluster::start();
    register_uncommitted_accounts(&cluster);
    for operator in 1..=3 {
        ROTATION_STEPS.iter().for_each(|step| _ = administer(&cluster, operator, step));
    }
    (1..=3).for_each(|operator| _ = administer(&cluster, operator, &["rotate", "erase"]));
    (1..=3).for_each(|operator| cluster.wipe_node(operator, 1));
    accept_loss(&cluster, &[1, 2, 3]);
    for username in USERNAMES {
        cluster.login_through("1,2,3", username, PASSWORD).assert_result("ok");
    }
}

#[test]
fn backup_right_after_a_rebuild_restores_the_shares_of_all_operators() {
    let cluster = TestCluster::start();
    register_accounts(&cluster);
    for operator in 1..=4 {
        for step in ROTATION_STEPS.into_iter().chain([&["rotate", "erase"][..]]) {
            administer(&cluster, operator, step);
        }
    }
    cluster.wipe_node(5, 1);
    cluster.start_node(5, 1);
    let path = cluster.build_path("backup");
    cluster.run_node_command(5, 1, &["backup", &path]).assert_success();
    (1..=5).for_each(|operator| cluster.wipe_node(operator, 1));
    cluster.run_node_command(5, 1, &["restore", &path]).assert_success();
    accept_loss(&cluster, &[1, 2, 3, 4, 5]);
    for username in USERNAMES {
        cluster.login_through("1,2,3", username, PASSWORD).assert_result("ok");
    }
}

#[test]
fn backup_that_lacks_copies_warns_and_fails_if_it_has_fewer_than_three_shares() {
    let cluster = TestCluster::start();
    register_accounts(&cluster);
    cluster.kill_operator(5);
    for operator in 1..=3 {
        ROTATION_STEPS.iter().for_each(|step| _ = administer(&cluster, operator, step));
    }
    let get_revision = |operator| fetch_node_status(&cluster, operator)["cluster_revision"].clone();
    wait_until("operator 4 has all updates", || {
        (1..=3).all(|it| get_revision(it) == get_revision(4))
    });
    (1..=3).for_each(|operator| cluster.kill_operator(operator));
    cluster.start_node(5, 1);
    wait_until("operator 5 has all updates", || get_revision(5) == get_revision(4));
    let write_backup =
        |name| cluster.run_node_command(5, 1, &["backup", &cluster.build_path(name)]);

    write_backup("first").assert_error("may not restore 3 accounts: operators 1, 2, 3 have not");
    assert!(splitpass_server::is_complete_backup(cluster.build_path("first").as_ref()));
    cluster.start_operators(&[1, 2]);
    let output = write_backup("second").assert_success();
    assert!(output.stderr.contains("incomplete: 3 of 3 accounts lack a copy"), "{output:?}");
    cluster.start_node(3, 1);
    assert_eq!(write_backup("third").assert_success().stderr, "");
}

/// Starts the nodes of `operators`, accepts their loss, and waits until they are ready.
fn accept_loss(cluster: &TestCluster, operators: &[u8]) {
    operators.iter().for_each(|operator| cluster.spawn_node(*operator, 1));
    for &operator in operators {
        let run = || cluster.run_operator(operator, &["accept-data-loss", "--yes"]);
        wait_until("the node accepts the loss", || run().code == Some(0));
    }
    cluster.start_operators(operators);
}

/// Starts operator 5, which cannot recover its three shares, and checks that it is not ready for that reason.
fn start_without_shares(cluster: &TestCluster) {
    cluster.spawn_node(5, 1);
    wait_until("the node serves all partitions", || {
        run_command(&mut cluster.build_command(&["status"]), "").stdout.contains("100% of the")
    });
    assert!(!cluster.with_node(5, 1, |process| Ok(process.is_ready())));
}

/// Returns the results of the registrations, once all operators have the records.
fn register_accounts(cluster: &TestCluster) -> [CommandOutput; 3] {
    let outputs =
        USERNAMES.map(|username| cluster.register(username, PASSWORD).assert_result("ok"));
    (1..=5).for_each(|operator| wait_for_records(cluster, operator, USERNAMES.len() as u64));
    outputs
}

/// Registers as a client of an earlier release, whose shares only four helpers can recover.
#[tokio::main]
async fn register_uncommitted_accounts(cluster: &TestCluster) {
    let (document, platform) = (cluster.read_cluster(), NativePlatform::new(Default::default()));
    let config = ClientConfig { timeout: TIMEOUT, ..ClientConfig::default() };
    let client = Client::new(Arc::clone(&document), Arc::new(platform), config);
    for username in USERNAMES {
        let registration =
            build_uncommitted_registration(&document, username, PASSWORD, &mut rand::rng());
        client.submit_registration(registration, Default::default()).await.unwrap();
    }
    (1..=5).for_each(|operator| wait_for_records(cluster, operator, USERNAMES.len() as u64));
}

/// Gives operator 5 the shares in its earlier rows, as one of its nodes that holds them unverified.
#[tokio::main]
async fn offer_unverified_shares(
    cluster: &TestCluster,
    old_keys: &OperatorKeys,
    records: &[Row],
    logins: &[Row],
) {
    let (config, directory) = (cluster.read_config(5, 1), cluster.open_operator(5));
    let build_share = |((key, record), (_, login)): (&Row, &Row)| {
        // A row begins with its format, and the state's version and digest.
        let (_, _, digest) = <(u8, u64, Digest)>::deserialize(&mut &record[..]).unwrap();
        let login: LoginRecord = decode(login).unwrap();
        let id = StateId { account: AccountId(key[..].try_into().unwrap()), digest };
        let credential = login.account.unwrap();
        let share = credential.decrypt_share(old_keys, &id.account).unwrap().to_bytes();
        let associated_data = [id.account.0, credential.credential_digest.0].concat();
        let storage_key = directory.get_keys().get_storage_key();
        let ciphertext = storage_key.encrypt(&associated_data, &*share, &mut rand::rng());
        (id, EncryptedShare { ciphertext, is_verified: false })
    };
    let offered = std::iter::zip(records, logins).map(build_share).collect();
    let request = PeerRequest::Shares(shares::PeerRequest::OfferShares(offered));
    let client = PeerClient::for_local_node(&config, directory.get_cluster()).unwrap();
    let node = directory.get_cluster().get_owner(config.operator, Partition(0));
    let response = client.call(config.operator, node, request.get_class(), encode(&request)).await;
    decode::<Result<shares::PeerResponse, Refusal>>(&response.unwrap()).unwrap().unwrap();
}

fn check_status(cluster: &TestCluster) -> CommandOutput {
    run_command(&mut cluster.build_command(&["status", "--check"]), "")
}

/// Returns the three operators that sign the replacement of `operator`.
fn list_signers(operator: u8) -> [u8; 3] {
    let signers: Vec<_> = (1..=5).filter(|signer| *signer != operator).take(3).collect();
    signers.try_into().unwrap()
}

fn run_setup(cluster: &TestCluster, arguments: &[&str]) {
    let mut command = build_command(&["setup"]);
    command.args(arguments).args(["--dir", &cluster.build_path("new")]);
    run_command(&mut command, "a long backup passphrase\n").assert_success();
}

/// Generates new keys for `operator` unless there are unused ones, and proposes them.
fn propose_replacement(cluster: &TestCluster, operator: u8, options: &[&str]) -> CommandOutput {
    let entry_path = cluster.build_path(&format!("new/entry-{operator}.json"));
    if !std::fs::exists(&entry_path).unwrap() {
        let template_path = cluster.get_operator_path(operator).join("node-template.toml");
        let template_option = format!("--node-template={}", template_path.display());
        let (index, address) = (operator.to_string(), cluster.reserve_address());
        run_setup(cluster, &["init", "--operator", &index, "--node", &address, &template_option]);
    }
    let path = cluster.build_path("proposal.json");
    let arguments = [&["propose-replacement", &path, "--entry", &entry_path], options].concat();
    cluster.run_operator(list_signers(operator)[0], &arguments)
}

/// Destroys the keys and the data of `operator`, and writes the files of its successor.
fn replace_operator(cluster: &TestCluster, operator: u8) {
    cluster.kill_operator(operator);
    apply_replacement(cluster, operator);
    std::fs::remove_dir_all(cluster.get_operator_path(operator)).unwrap();
    std::fs::rename(cluster.build_path("new"), cluster.get_operator_path(operator)).unwrap();
}

/// Publishes new keys for `operator`, and writes its files to the directory `new`.
fn apply_replacement(cluster: &TestCluster, operator: u8) {
    propose_replacement(cluster, operator, &[]).assert_success();
    let ([_, second, third], path) = (list_signers(operator), cluster.build_path("proposal.json"));
    sign_and_apply(cluster, &path, [second, third]);
    let cluster_path = cluster.get_operator_path(third).join("cluster.json");
    let cluster_option = format!("--cluster={}", cluster_path.display());
    run_setup(cluster, &["rejoin", &path, &cluster_option, "--password-stdin"]);
}
