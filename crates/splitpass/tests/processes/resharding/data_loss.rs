//! `accept-data-loss` and `reshard` beside nodes that are outdated, lost or at the wrong address.

use std::process::Stdio;

use splitpass_protocol::NodeId;
use splitpass_testkit::{TestCluster, wait_until};

const PASSWORD: &str = "tulip anchor nine";
const OPERATORS: [u8; 5] = [1, 2, 3, 4, 5];

/// Lists node 2 at operator 1.
fn add_node(cluster: &TestCluster) {
    let addresses = format!("{},{}", cluster.reserve_address(), cluster.reserve_address());
    cluster.run_operator(1, &["add-node", &addresses]).assert_success();
}

fn wait_until_running(cluster: &TestCluster, operator: u8, node_count: usize) {
    wait_until("the nodes answer", || {
        let output = cluster.run_operator(operator, &["status"]);
        output.stdout.matches(" partitions, ").count() == node_count
    });
}

#[test]
fn backups_from_before_a_resharding_restore_the_accounts_under_the_newest_cluster_json() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    add_node(&cluster);
    cluster.start_node(1, 2);
    wait_until("operator 1 has the record", || {
        cluster.run_operator(1, &["status"]).stdout.contains(" 1 records")
    });
    let backup = cluster.build_path("backup");
    cluster.run_node_command(1, 1, &["backup", &backup]).assert_success();
    cluster.run_operator(1, &["reshard", "--replace", "1=2"]).assert_success();

    // Node 1 is removed, so its backup goes to node 2. No node's file has the new shard map.
    OPERATORS.into_iter().for_each(|operator| cluster.wipe_node(operator, 1));
    cluster.wipe_node(1, 2);
    cluster.run_node_command(1, 2, &["restore", &backup]).assert_success();
    let nodes = [(1, 2), (2, 1), (3, 1), (4, 1), (5, 1)];
    nodes.into_iter().for_each(|(operator, node)| cluster.spawn_node(operator, node));
    OPERATORS.into_iter().for_each(|operator| wait_until_running(&cluster, operator, 1));

    let output = cluster.run_operator(1, &["accept-data-loss"]).assert_error("--yes");
    assert!(output.stdout.contains("node 2 holds 1 records"), "{output:?}");
    for operator in OPERATORS {
        cluster.run_operator(operator, &["accept-data-loss", "--yes"]).assert_success();
    }
    nodes.into_iter().for_each(|(operator, node)| cluster.wait_until_ready(operator, node));
    cluster.login("alice", PASSWORD).assert_result("ok");
}

#[test]
fn operator_that_lost_the_address_of_its_node_accepts_a_loss() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    wait_until("operator 5 has the record", || {
        cluster.run_operator(5, &["status"]).stdout.contains(" 1 records")
    });
    (1..=3).for_each(|operator| cluster.wipe_node(operator, 1));
    for operator in [2, 3] {
        cluster.spawn_node(operator, 1);
        wait_until_running(&cluster, operator, 1);
    }
    add_node(&cluster);
    cluster.spawn_node(1, 2);
    wait_until_running(&cluster, 1, 1);
    cluster.run_operator(1, &["accept-data-loss", "--yes"]).assert_error("reshard --replace");

    // The resharding waits for the consent, so the administrator interrupts it.
    let mut command = cluster.build_operator_command(1, &["reshard", "--replace", "1=2"]);
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("node 2 has the shard map", || {
        let output = cluster.run_operator(1, &["status"]);
        output.stdout.contains("not ready, 0/")
    });
    process.kill().unwrap();
    process.wait().unwrap();
    let output = cluster.run_operator(1, &["accept-data-loss", "--yes"]).assert_success();
    assert!(output.stdout.contains("node 1 does not answer"), "{output:?}");
    for operator in [2, 3] {
        cluster.run_operator(operator, &["accept-data-loss", "--yes"]).assert_success();
    }
    cluster.run_operator(1, &["reshard", "--replace", "1=2"]).assert_success();
    cluster.start_operators(&[2, 3]);
    cluster.login_through("2,3,4", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn reshard_refuses_a_node_whose_address_reaches_another_node() {
    let cluster = TestCluster::start();
    let directory = cluster.open_operator(1);
    let peer_address = directory.get_entry().get_node(NodeId(1)).unwrap().peer_address.clone();
    drop(directory);
    let add_node = |peer_address: &str| {
        let addresses = format!("{},{peer_address}", cluster.reserve_address());
        cluster.run_operator(1, &["add-node", &addresses])
    };
    add_node(&peer_address).assert_error("node 1 has the peer address");

    // The same socket under another name, as with a wrong DNS record.
    add_node(&peer_address.replace("127.0.0.1", "localhost")).assert_success();
    cluster.run_operator(1, &["reshard", "--remove", "1"]).assert_error("reaches node 1");
    let output = cluster.run_operator(1, &["status"]);
    assert!(output.stdout.contains("reaches node 1"), "{output:?}");
}
