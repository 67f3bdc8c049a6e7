//! Updates of `cluster.json` that fail to be published, or that compete with another one.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use splitpass_setup::Proposal;
use splitpass_setup::files::{read_cluster, write_cluster};
use splitpass_testkit::{
    ClusterOptions, CommandOutput, TestCluster, build_command, run_command, wait_until,
};

use crate::operations::{administer, fetch_node_status};

/// Has operators 1 to 3 sign the proposal that `command` writes to `name`. Returns its path.
fn sign_proposal(cluster: &TestCluster, name: &str, command: &[&str]) -> String {
    let path = cluster.build_path(name);
    administer(cluster, 1, &[command, &[&path]].concat());
    for signer in [2, 3] {
        administer(cluster, signer, &["sign", &path, "--yes"]);
    }
    path
}

fn sign_argon2_profile(cluster: &TestCluster, profile: &str) -> String {
    sign_proposal(cluster, profile, &["propose-settings", "--argon2", profile])
}

fn sign_replacement(cluster: &TestCluster) -> String {
    let (path, address) = (cluster.build_path("new"), cluster.reserve_address());
    let arguments = ["setup", "init", "--operator=5", "--dir", &path, "--node", &address];
    run_command(&mut build_command(&arguments), "").assert_success();
    let entry_option = format!("--entry={path}/entry-5.json");
    sign_proposal(cluster, "replacement.json", &["propose-replacement", &entry_option])
}

/// Adds the proposal to the `cluster.json` at `path`, and tells no node.
fn store_proposal(proposal_path: &str, path: &Path) {
    let proposal = Proposal::read(proposal_path.as_ref()).unwrap();
    write_cluster(path, &proposal.apply(&read_cluster(path).unwrap()).unwrap()).unwrap();
}

fn copy_operator_directory(cluster: &TestCluster, operator: u8) -> String {
    let path = cluster.build_path("copy");
    let mut command = Command::new("cp");
    command.arg("-Rp").arg(cluster.get_operator_path(operator)).arg(&path);
    run_command(&mut command, "").assert_success();
    path
}

fn run_in_directory(path: &str, arguments: &[&str]) -> CommandOutput {
    run_command(build_command(&["operator", "--dir", path]).args(arguments), "")
}

fn get_iteration_count(cluster: &TestCluster, operator: u8) -> u32 {
    administer(cluster, operator, &["status"]);
    let directory = cluster.open_operator(operator);
    directory.get_cluster().get_settings().argon2_profiles.last().unwrap().iterations
}

fn wait_for_equal_documents(cluster: &TestCluster) {
    let get_digest = |operator| fetch_node_status(cluster, operator)["cluster_digest"].clone();
    wait_until("all nodes have one cluster.json", || {
        (2..=5).all(|it| get_digest(it) == get_digest(1))
    });
}

#[test]
fn a_failed_apply_leaves_the_operators_cluster_json_unchanged() {
    let cluster = TestCluster::start();
    let path = sign_argon2_profile(&cluster, "64,2,1");
    cluster.kill_operator(1);
    cluster.run_operator(1, &["apply", &path]).assert_error("no node");
    assert_eq!(cluster.open_operator(1).get_cluster().get_revision(), 0);
    cluster.start_node(1, 1);
    administer(&cluster, 1, &["apply", &path]);
    assert_eq!(cluster.open_operator(1).get_cluster().get_revision(), 1);
}

#[test]
fn nodes_and_directories_follow_the_proposal_that_three_operators_hold() {
    let cluster = TestCluster::start();
    let [first_path, second_path] =
        ["64,2,1", "64,3,1"].map(|it| sign_argon2_profile(&cluster, it));
    // Two simultaneous commands have each reached a part of the nodes.
    cluster.kill_all();
    for operator in 1..=5 {
        let path = if operator <= 2 { &first_path } else { &second_path };
        store_proposal(path, &cluster.read_config(operator, 1).files.cluster);
    }
    store_proposal(&first_path, &cluster.get_operator_path(1).join("cluster.json"));
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    wait_for_equal_documents(&cluster);
    assert_eq!(get_iteration_count(&cluster, 1), 3);
    cluster.run_operator(1, &["apply", &first_path]).assert_error("not the latest update");

    // The node's configured file still holds the other proposal.
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    assert_eq!(get_iteration_count(&cluster, 1), 3);
}

#[test]
fn of_two_simultaneous_applies_exactly_one_succeeds() {
    let cluster = TestCluster::start();
    let paths = ["64,2,1", "64,3,1"].map(|profile| sign_argon2_profile(&cluster, profile));
    let successes = std::thread::scope(|scope| {
        let cluster = &cluster;
        [(1, &paths[0]), (5, &paths[1])]
            .map(|(operator, path)| {
                scope.spawn(move || cluster.run_operator(operator, &["apply", path]))
            })
            .map(|thread| thread.join().unwrap().stdout.contains("Published"))
    });
    assert_ne!(successes[0], successes[1]);
    wait_for_equal_documents(&cluster);
    let expected = if successes[0] { 2 } else { 3 };
    assert_eq!([1, 5].map(|operator| get_iteration_count(&cluster, operator)), [expected; 2]);
}

#[test]
fn apply_fails_while_unreachable_owners_of_partition_0_may_hold_another_proposal() {
    let options = ClusterOptions { node_counts: [2; 5], ..Default::default() };
    let cluster = TestCluster::start_with(options);
    let [losing_path, winning_path] = ["11", "12"].map(|length| {
        sign_proposal(&cluster, length, &["propose-settings", "--min-password-length", length])
    });
    for operator in 3..=5 {
        cluster.kill_node(operator, 1);
        store_proposal(&winning_path, &cluster.read_config(operator, 1).files.cluster);
    }
    let output = cluster.run_operator(1, &["apply", &losing_path]);

    (3..=5).for_each(|operator| cluster.start_node(operator, 1));
    wait_until("the directory has the other proposal", || {
        cluster.run_operator(1, &["status"]);
        cluster.open_operator(1).get_cluster().get_settings().min_password_length == 12
    });
    output.assert_error("owns partition 0 at three operators");
}

#[test]
fn a_replacement_that_no_node_holds_is_checked_for_missing_shares() {
    let cluster = TestCluster::start();
    let path = sign_replacement(&cluster);
    // An interrupted `apply` of release 0.2.0 leaves this.
    store_proposal(&path, &cluster.get_operator_path(1).join("cluster.json"));
    cluster.kill_operator(4);
    cluster.run_operator(1, &["apply", &path]).assert_error("operator 4 may lack its share");
    assert_eq!(fetch_node_status(&cluster, 2)["cluster_revision"], 0);
}

#[test]
fn a_replacement_does_not_undo_a_later_suspension() {
    let cluster = TestCluster::start();
    let path = sign_replacement(&cluster);
    let registrar = cluster.read_cluster().get_settings().registrars[0];
    administer(&cluster, 5, &["limit-registrar", &registrar.to_string(), "--suspend"]);
    cluster.run_operator(1, &["apply", &path]).assert_error("would undo its later limits");
    assert_eq!(fetch_node_status(&cluster, 2)["cluster_revision"], 1);
    administer(&cluster, 1, &["apply", &path, "--discard-registrar-limits"]);
}

#[test]
fn a_rebuilt_node_takes_settings_that_a_superseded_key_has_signed() {
    let cluster = TestCluster::start();
    let replacement_path = sign_replacement(&cluster);
    for step in ["prepare", "activate"] {
        administer(&cluster, 5, &["rotate", step]);
    }
    let path = cluster.build_path("settings.json");
    administer(&cluster, 5, &["propose-settings", &path, "--argon2", "64,2,1"]);
    crate::operations::sign_and_apply(&cluster, &path, [2, 1]);
    administer(&cluster, 1, &["apply", &replacement_path]);
    assert_eq!(get_iteration_count(&cluster, 4), 2);

    cluster.wipe_node(4, 1);
    cluster.start_node(4, 1);
    let get_digest = |operator| fetch_node_status(&cluster, operator)["cluster_digest"].clone();
    wait_until("the node has the settings", || get_digest(4) == get_digest(1));
}

#[test]
fn an_outdated_directory_signs_nothing_until_other_operators_confirm_its_chain() {
    let cluster = TestCluster::start();
    let copy_path = copy_operator_directory(&cluster, 1);
    let registrar = cluster.read_cluster().get_settings().registrars[0].to_string();
    administer(&cluster, 1, &["limit-registrar", &registrar, "--suspend"]);
    cluster.kill_all();
    cluster.wipe_node(1, 1);
    cluster.spawn_node(1, 1);
    wait_until("the empty node answers", || {
        run_in_directory(&copy_path, &["status"]).stdout.contains("not ready")
    });
    let arguments = ["add-node", &cluster.reserve_address()];
    run_in_directory(&copy_path, &arguments).assert_error("confirm");

    cluster.start_operators(&[1, 2, 3, 4, 5]);
    run_in_directory(&copy_path, &arguments).assert_success();
    wait_for_equal_documents(&cluster);
    let directory = cluster.open_operator(1);
    assert_eq!(
        (directory.get_entry().get_revision(), directory.get_entry().is_forked()),
        (2, false)
    );
}

#[test]
fn a_rotation_in_two_copies_of_a_directory_forks_no_chain() {
    let cluster = TestCluster::start();
    let copy_path = copy_operator_directory(&cluster, 1);
    // The copy has signed, and publishes only after the original.
    splitpass_setup::OperatorDirectory::open(copy_path.as_ref())
        .unwrap()
        .prepare_next_keys()
        .unwrap();
    administer(&cluster, 1, &["rotate", "prepare"]);
    run_in_directory(&copy_path, &["rotate", "prepare", "--timeout=0"])
        .assert_error("another copy of the operator directory");
    administer(&cluster, 1, &["rotate", "activate"]);
    assert!(!cluster.open_operator(1).get_entry().is_forked());
}

/// Operators 1 and 2 have taken a proposal while its third signer retired its key.
fn retire_beside_proposal(cluster: &TestCluster, proposal_path: &str) {
    for step in ["prepare", "activate"] {
        administer(cluster, 3, &["rotate", step]);
    }
    [1, 2].into_iter().for_each(|operator| cluster.kill_operator(operator));
    administer(cluster, 3, &["rotate", "retire", "--immediately"]);
    for operator in [1, 2] {
        store_proposal(proposal_path, &cluster.read_config(operator, 1).files.cluster);
    }
    cluster.start_operators(&[1, 2]);
}

/// Returns a reader, and a writer whose next write blocks until that reads.
fn create_full_stream() -> (UnixStream, OwnedFd) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (reader, writer.into())
}

#[test]
fn first_retirement_completes_a_proposal_that_two_operators_take_while_it_runs() {
    for is_replacement in [false, true] {
        let cluster = TestCluster::start();
        let (path, final_revision) = match is_replacement {
            true => (sign_replacement(&cluster), 10_003),
            false => (sign_argon2_profile(&cluster, "64,2,1"), 4),
        };
        for step in ["prepare", "activate"] {
            administer(&cluster, 3, &["rotate", step]);
        }
        for operator in [1, 2] {
            cluster.kill_operator(operator);
            store_proposal(&path, &cluster.read_config(operator, 1).files.cluster);
        }
        // The command blocks at its first output, which precedes its search for proposals.
        let (mut reader, writer) = create_full_stream();
        let arguments = ["rotate", "retire", "--immediately"];
        let mut child =
            cluster.build_operator_command(3, &arguments).stdout(writer).spawn().unwrap();
        let get_revision =
            |operator| fetch_node_status(&cluster, operator)["cluster_revision"].clone();
        wait_until("the others have the retirement", || [4, 5].map(get_revision) == [3, 3]);
        cluster.start_operators(&[1, 2]);
        wait_until("the holders have it", || [1, 2].map(get_revision) == [final_revision; 2]);
        assert_eq!(get_revision(4), 3);

        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        assert!(child.wait().unwrap().success());
        assert!(output.contains("Signed a proposal again"), "{}", output.trim());
        assert_eq!([1, 2, 3, 4].map(get_revision), [final_revision; 4]);
    }
}

#[test]
fn retirement_completes_a_proposal_that_its_operator_has_signed_and_no_other() {
    for is_replacement in [false, true] {
        let cluster = TestCluster::start();
        let path = match is_replacement {
            true => sign_replacement(&cluster),
            false => sign_argon2_profile(&cluster, "64,2,1"),
        };
        retire_beside_proposal(&cluster, &path);
        let get_revision =
            |operator| fetch_node_status(&cluster, operator)["cluster_revision"].clone();
        let final_revision = if is_replacement { 10_003 } else { 4 };
        wait_until("operator 1 has the retirement too", || get_revision(1) == final_revision);

        // Without its record, the directory cannot tell the signature from a thief's.
        let record_path = cluster.get_operator_path(3).join("signed-proposals.json");
        let moved_path = cluster.build_path("signed-proposals.json");
        std::fs::rename(&record_path, &moved_path).ok();
        administer(&cluster, 3, &["rotate", "retire"]);
        assert_eq!([3, 4].map(get_revision), [3, 3]);

        std::fs::rename(&moved_path, &record_path).unwrap();
        administer(&cluster, 3, &["rotate", "retire"]);
        assert_eq!([1, 2, 3, 4].map(get_revision), [final_revision; 4]);
    }
}
