//! `chaos` and `audit` against real node processes.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::process::Command;

use serde_json::Value;
use splitpass_client_core::{RecoveryCode, Username};
use splitpass_crypto::Share;
use splitpass_node::records::{LoginRecord, decode_key_state};
use splitpass_protocol::store::{Store, Table};
use splitpass_store::{DiskStore, StoreOptions};
use splitpass_testkit::{ClusterOptions, CommandOutput, TestCluster, run_command, wait_until};

const PASSWORD: &str = "tulip anchor nine";

fn run_bench(arguments: &str) -> CommandOutput {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitpass-bench"));
    run_command(command.args(arguments.split_whitespace()), "")
}

/// Returns a stopped cluster that has logged a registration, each kind of login and a recovery of
/// shares at trace level.
fn create_breached_cluster() -> TestCluster {
    let environment = vec![("SPLITPASS_LOG".to_owned(), "trace".to_owned())];
    let cluster = TestCluster::start_with(ClusterOptions { environment, ..Default::default() });
    let output =
        cluster.run_client(&["register", "alice", "--account-key"], &["the first password"]);
    let code = output.assert_result("ok").get_string("recovery_code");
    fs::write(cluster.build_path("recovery-code"), code).unwrap();
    cluster.run_client(&["passwd", "alice"], &["the first password", PASSWORD]).assert_result("ok");
    cluster.run_client(&["login", "alice", "--account-key"], &[PASSWORD]).assert_result("ok");
    cluster.login("alice", "a mistyped password").assert_result("invalid_credentials");
    for operators in ["1,2,3", "1,4,5"] {
        cluster.login_through(operators, "alice", PASSWORD).assert_result("ok");
    }
    for step in [&["prepare"][..], &["activate"], &["retire", "--immediately"], &["erase"]] {
        cluster.run_operator(2, &[&["rotate"], step].concat()).assert_success();
    }
    cluster.wipe_node(2, 1);
    cluster.start_node(2, 1);
    wait_until("operator 2 has recovered its share", || {
        let metrics = cluster.with_node(2, 1, |process| process.fetch_page("/metrics"));
        metrics.contains("splitpass_recovered_shares_total 1\n")
    });
    (1..=5).for_each(|operator| assert!(cluster.stop_node(operator, 1).success()));
    let dictionary = format!("a mistyped password\nthe first password\n{PASSWORD}\nnever tried");
    fs::write(cluster.build_path("dictionary"), dictionary).unwrap();
    cluster
}

fn run_audit(cluster: &TestCluster, options: &str) -> CommandOutput {
    let (directory, dictionary) = (cluster.build_path("cluster"), cluster.build_path("dictionary"));
    run_bench(&format!(
        "audit --dir {directory} --username alice --dictionary {dictionary} {options}"
    ))
}

fn read_share(cluster: &TestCluster, operator: u8) -> Share {
    let account = Username::parse("alice").unwrap().derive_account(cluster.read_cluster().get_id());
    let options = StoreOptions::new(cluster.read_config(operator, 1).files.data_directory);
    let store: &dyn Store = &DiskStore::open(&options).unwrap();
    let record: LoginRecord = store.read(Table::Logins, &account.0).unwrap().unwrap();
    let directory = cluster.open_operator(operator);
    record.account.unwrap().decrypt_share(directory.get_keys(), &account).unwrap()
}

#[test]
fn no_pair_confirms_the_password_and_three_need_one_argon2_run_per_guess() {
    let output = run_audit(&create_breached_cluster(), "").assert_success();
    println!("{}", output.stdout);
    let lines: Vec<Value> = output.stdout.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(lines.len(), 20);
    for pair in &lines[..10] {
        assert!(pair["password"].is_null() && pair["share_count"] == 2, "{pair}");
        assert_eq!(pair["is_account_key_found"], false);
    }
    for triple in &lines[10..] {
        assert!(triple["password"] == PASSWORD && triple["argon2_run_count"] == 3, "{triple}");
        assert_eq!(triple["is_account_key_found"], true);
    }
}

#[test]
fn a_pair_confirms_the_password_after_each_kind_of_leak() {
    let cluster = create_breached_cluster();
    let share = read_share(&cluster, 3).to_bytes();
    for (name, contents) in [
        ("leak.log", format!("password={PASSWORD}").into_bytes()),
        ("leak.log", format!("key_share={}", hex::encode(&share[..32])).into_bytes()),
        ("leak.log", format!("share={:?}", *share).into_bytes()),
        ("leak.bin", share.to_vec()),
        ("leak.key", cluster.open_operator(3).get_keys().to_file_text().as_bytes().to_vec()),
    ] {
        let path = cluster.get_operator_path(1).join(name);
        fs::write(&path, contents).unwrap();
        let output = run_audit(&cluster, "--operators 1,2");
        assert_eq!((output.code, output.get_string("password")), (Some(1), PASSWORD.to_owned()));
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn a_pair_finds_the_account_key_after_a_leak_of_it_or_of_its_wrapping_key() {
    let cluster = create_breached_cluster();
    let account = Username::parse("alice").unwrap().derive_account(cluster.read_cluster().get_id());
    let code = fs::read_to_string(cluster.build_path("recovery-code")).unwrap();
    let code_key = RecoveryCode::parse(&code).unwrap().derive_wrapping_key(&account);
    let options = StoreOptions::new(cluster.read_config(1, 1).files.data_directory);
    let row = DiskStore::open(&options).unwrap().get(Table::Records, &account.0).unwrap().unwrap();
    let key_box = decode_key_state(&row).unwrap().get_box().unwrap().clone();
    let associated_data = [account.0, key_box.password_wrap.key_id.0].concat();
    let cipher_key = code_key.derive("splitpass-v8 account-key-wrap", &[]);
    let root_key = cipher_key.decrypt(&associated_data, &key_box.code_wrap.0).unwrap();
    for (name, contents) in [
        ("leak.log", format!("key={}", hex::encode(code_key.expose_secret())).into_bytes()),
        ("leak.bin", root_key.to_vec()),
    ] {
        let path = cluster.get_operator_path(1).join(name);
        fs::write(&path, contents).unwrap();
        let output = run_audit(&cluster, "--operators 1,2");
        assert_eq!(
            (output.code, &output.parse_json()["is_account_key_found"]),
            (Some(1), &true.into())
        );
        fs::remove_file(path).unwrap();
    }
}

/// Every timeout is a violation, so this needs spare cores.
#[test]
fn a_short_run_under_random_faults_violates_no_promise() {
    let directory = tempfile::tempdir().unwrap();
    let history = directory.path().join("history.json.gz").display().to_string();
    let arguments = format!("chaos --operations 3000 --rate 75 --seed 1 --history {history}");
    let summary = run_bench(&arguments).assert_success().parse_json();
    assert!(summary["fault_counts"].as_object().unwrap().len() >= 3, "{summary}");
    assert!(summary["obligation_count"].as_u64() > Some(1000), "{summary}");
    let report = run_bench(&format!("check {history}")).assert_success().parse_json();
    assert_eq!(report["obligation_count"], summary["obligation_count"]);
}
