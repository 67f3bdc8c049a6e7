//! Today's program on the files that release 0.1.0 wrote.
//!
//! `write-development-cluster` in `splitpass-fixtures` lists the commands that produced them.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use splitpass_fixtures::get_path;
use splitpass_protocol::cluster::Cluster;
use splitpass_setup::OperatorDirectory;
use splitpass_setup::development::BACKUP_PASSPHRASE;
use splitpass_testkit::{CommandOutput, TestCluster, build_command, run_command, wait_until};

use crate::accounts::verify_login;

/// The fixture's signed `cluster.json` fixes the ports from 19400, so concurrent runs take turns
/// by binding this address.
const LOCK_ADDRESS: &str = "127.0.0.1:19399";
const OPERATORS: [u8; 5] = [1, 2, 3, 4, 5];
const NON_ASCII_USERNAME: &str = "Zoë-Νίκος";
const CHANGED_PASSWORD: &str = "second password of changed";
const NEW_PASSWORD: &str = "a password after the upgrade";

#[test]
fn a_development_cluster_of_version_1_opens_whole() {
    let (_lock, cluster) = extract_cluster();
    check_key_backups(&cluster);
    upgrade_cluster(&cluster);
    check_guess_counts_and_device_keys(&cluster);
    cluster.start_operators(&OPERATORS);
    check_accounts(&cluster);
    check_recovery_codes(&cluster);
    check_data_backup(&cluster);
}

/// Follows "Upgrading a running cluster" in `CHANGELOG.md`. Nodes of 0.1.0 and of this release refuse
/// each other, so a stopped node stands for one that is not yet upgraded.
#[test]
fn a_running_cluster_of_version_1_follows_the_upgrade_steps() {
    let (_lock, cluster) = extract_cluster();
    renew_certificates(&cluster);
    let upgrade_node = |operator| {
        cluster.run_node_command(operator, 1, &["check"]).assert_success();
        cluster.spawn_node(operator, 1);
    };
    let run_program = |arguments| run_command(&mut cluster.build_command(arguments), "");
    let old_document = fs::read(cluster.get_directory().get_cluster_path()).unwrap();

    // Steps 2 and 3.
    for operator in [4, 5] {
        upgrade_node(operator);
        cluster.wait_until_ready(operator, 1);
    }
    upgrade_node(3);
    cluster.start_operators(&[3, 4, 5]);
    for operator in [3, 4, 5] {
        cluster.run_operator(operator, &["upgrade"]).assert_success();
    }
    // Step 4.
    run_program(&["update-cluster"]).assert_success();
    run_program(&["status", "--check"]).assert_success();
    let relay = cluster.start_relay(&[]);
    let arguments = ["passwd", "changed", "--relay", &relay.url, "--transport", "relay"];
    cluster.run_client(&arguments, &[CHANGED_PASSWORD, NEW_PASSWORD]).assert_result("ok");

    // Step 5.
    for operator in [1, 2] {
        upgrade_node(operator);
        cluster.wait_until_ready(operator, 1);
        cluster.run_operator(operator, &["upgrade"]).assert_success();
    }
    run_program(&["update-cluster"]).assert_success();
    check_transport_keys(&cluster, &cluster.read_cluster());
    cluster.login_through("1,2,3", "changed", NEW_PASSWORD).assert_result("ok");

    // An upgraded client also works with the old cluster.json.
    fs::write(cluster.get_directory().get_cluster_path(), old_document).unwrap();
    cluster.login("dormant", &build_first_password("dormant")).assert_result("ok");
}

/// Also returns the lock on the fixture's ports.
fn extract_cluster() -> (Option<TcpListener>, TestCluster) {
    let mut lock = None;
    wait_until("no other process uses the fixture's ports", || {
        lock = TcpListener::bind(LOCK_ADDRESS).ok();
        lock.is_some()
    });
    let cluster = TestCluster::extract(&get_path("version-1/development-cluster.tar.gz"));
    for operator in OPERATORS {
        rebind_guard_file(&cluster.get_operator_path(operator).join("node-1"));
    }
    (lock, cluster)
}

/// Puts the identity of the extracted database file into the guard file, in the layout of version
/// 1. An upgrade happens in place, whereas a node distrusts a copy of its data.
fn rebind_guard_file(node_directory: &Path) {
    let metadata = node_directory.join("data/database/data.mdb").metadata().unwrap();
    let birth_time = metadata.created().ok().map(|time| time.duration_since(UNIX_EPOCH).unwrap());
    let identity = (metadata.ino(), birth_time.map(|time| time.as_nanos()));
    let path = node_directory.join("high-water-mark");
    let mut bytes = fs::read(&path).unwrap();
    // The checksum, the store's identifier and its position precede the status.
    assert_eq!(bytes[20], 1, "the status is not `Intact`");
    borsh::to_writer(&mut bytes[21..], &identity).unwrap();
    let checksum = crc32fast::hash(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
}

/// Not part of an upgrade: the fixture's node certificates have expired. Its roots last until 2044.
fn renew_certificates(cluster: &TestCluster) {
    for operator in OPERATORS {
        cluster.run_operator(operator, &["renew-certificates"]).assert_success();
    }
}

/// The one upgrade step of a development cluster.
fn upgrade_cluster(cluster: &TestCluster) {
    renew_certificates(cluster);
    let mut command = build_command(&["dev", "--init-only", "--dir"]);
    run_command(command.arg(&cluster.get_directory().0), "").assert_success();
    check_transport_keys(cluster, &cluster.read_cluster());
}

fn check_transport_keys(cluster: &TestCluster, document: &Cluster) {
    for operator in OPERATORS {
        let directory = cluster.open_operator(operator);
        let key_epoch = directory.get_entry().get_key_epoch();
        let key = directory.get_keys().get_transport_key(key_epoch).unwrap().get_public_key();
        let entry = document.get_operator(directory.get_operator());
        assert_eq!(entry.get_transport_key(key_epoch), Some(&key));
    }
}

fn check_key_backups(cluster: &TestCluster) {
    for operator in OPERATORS {
        let path = cluster.build_path(&format!("restored-{operator}"));
        let mut command = build_command(&["setup", "restore-keys", "--password-stdin", "--dir"]);
        command.arg(&path).arg(cluster.get_operator_path(operator).join("keys.backup"));
        run_command(&mut command, BACKUP_PASSPHRASE).assert_success();
        let restored = OperatorDirectory::open(Path::new(&path)).unwrap();
        assert_eq!(
            restored.get_keys().to_file_text(),
            cluster.open_operator(operator).get_keys().to_file_text()
        );
    }
}

/// Downtime ages guesses only once peers confirm the clock. The nodes cannot reach each other
/// here, so the fixture's guesses count however old they are.
fn check_guess_counts_and_device_keys(cluster: &TestCluster) {
    let addresses = OPERATORS.map(|operator| cluster.read_config(operator, 1).listen.peer);
    for operator in OPERATORS {
        let unlisted_address = cluster.reserve_address().parse().unwrap();
        cluster.edit_config(operator, 1, |config| config.listen.peer = unlisted_address);
    }
    cluster.start_operators(&OPERATORS);

    // The open part of the limit has 8 attempts, of which `guessed` has used 5.
    for expected in ["invalid_credentials"; 3].into_iter().chain(["throttled"]) {
        cluster.login_through("1,2,3", "guessed", "a wrong guess").assert_result(expected);
    }
    let password = build_first_password("throttled");
    cluster.login("throttled", &password).assert_result("throttled");
    log_in_on_device(cluster, "throttled", &password).assert_result("ok");
    let code = read_recovery_code(cluster, "throttled");
    let arguments = ["login", "throttled", "--with-recovery-code"];
    cluster.run_client(&arguments, &[&code, &password]).assert_result("ok");

    for (operator, address) in OPERATORS.into_iter().zip(addresses) {
        assert!(cluster.stop_node(operator, 1).success());
        cluster.edit_config(operator, 1, |config| config.listen.peer = address);
    }
}

/// The two sets of operators cover all five. Operator 2 has rotated its keys, and `dormant`
/// still has a share that is sealed to the retired ones.
fn check_accounts(cluster: &TestCluster) {
    for operators in ["1,2,3", "2,4,5"] {
        for username in ["dormant", "rotated", NON_ASCII_USERNAME] {
            let login = cluster.login_through(operators, username, &build_first_password(username));
            verify_login(cluster, &login.assert_result("ok"), &[]).assert_result("ok");
        }
        cluster.login_through(operators, "changed", CHANGED_PASSWORD).assert_result("ok");
        for username in ["changed", "deleted"] {
            let login = cluster.login_through(operators, username, &build_first_password(username));
            login.assert_result("invalid_credentials");
        }
    }
    let password = build_first_password(NON_ASCII_USERNAME);
    log_in_on_device(cluster, "ZOE\u{308}-ΝΊΚΟΣ", &password).assert_result("ok");
    log_in_on_device(cluster, "changed", CHANGED_PASSWORD).assert_result("ok");
    cluster.register("dormant", NEW_PASSWORD).assert_result("conflict");
}

fn check_recovery_codes(cluster: &TestCluster) {
    let reset_password = |username| {
        let code = read_recovery_code(cluster, username);
        cluster.run_client(&["reset", username], &[&code, NEW_PASSWORD])
    };
    reset_password("deleted").assert_result("invalid_credentials");
    for username in ["changed", NON_ASCII_USERNAME] {
        reset_password(username).assert_result("ok");
        cluster.login(username, NEW_PASSWORD).assert_result("ok");
    }
}

/// Operator 5's backup predates the change and the deletion. It becomes the only copy of the data.
fn check_data_backup(cluster: &TestCluster) {
    OPERATORS.into_iter().for_each(|operator| cluster.wipe_node(operator, 1));
    let backup = cluster.build_path("data-backup");
    cluster.run_node_command(5, 1, &["restore", &backup]).assert_success();
    OPERATORS.into_iter().for_each(|operator| cluster.spawn_node(operator, 1));
    for operator in OPERATORS {
        let accept_loss = || cluster.run_operator(operator, &["accept-data-loss", "--yes"]);
        wait_until("the node accepts the loss", || accept_loss().code == Some(0));
    }
    cluster.start_operators(&OPERATORS);
    for username in ["changed", "deleted"] {
        cluster.login(username, &build_first_password(username)).assert_result("ok");
    }
}

/// A client only warns of a device file or a saved `cluster.json` that it cannot read.
fn log_in_on_device(cluster: &TestCluster, username: &str, password: &str) -> CommandOutput {
    let arguments = ["login", username, "--state-dir", &cluster.build_path("devices")];
    let output = cluster.run_client(&arguments, &[password]);
    assert!(!output.stderr.contains("warning"), "{output:?}");
    output
}

fn build_first_password(username: &str) -> String {
    format!("first password of {username}")
}

fn read_recovery_code(cluster: &TestCluster, username: &str) -> String {
    let path = cluster.build_path(&format!("recovery-codes/{username}"));
    fs::read_to_string(path).unwrap().trim().to_owned()
}
