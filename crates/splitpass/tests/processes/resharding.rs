//! Adding, removing and replacing nodes.

mod data_loss;

use splitpass_protocol::{AccountId, OperatorIndex};
use splitpass_testkit::{ClusterOptions, TestCluster};

use crate::background_load::BackgroundLoad;
use crate::operations::{NEW_PASSWORD, PASSWORD, administer, run_with_crashes};

fn add_node(cluster: &TestCluster, operator: u8) -> u16 {
    let address = cluster.reserve_address();
    run_with_crashes(cluster, operator, &["add-node", &address]);
    let node = *cluster.list_nodes(operator).last().unwrap();
    cluster.start_node(operator, node);
    node
}

fn list_served_counts(cluster: &TestCluster, operator: u8) -> Vec<u64> {
    let output = cluster.run_operator(operator, &["status", "--json"]).parse_json();
    let nodes = output["nodes"].as_array().unwrap().iter();
    nodes.map(|node| node["status"]["served_partition_count"].as_u64().unwrap()).collect()
}

/// Each login needs operator 1.
fn assert_logins_through_first_operator(cluster: &TestCluster, accounts: &[(String, String)]) {
    for (username, password) in accounts {
        cluster.login_through("1,2,3", username, password).assert_result("ok");
    }
}

#[test]
fn an_operator_grows_and_shrinks_under_load() {
    let node_counts = [2, 1, 3, 1, 1];
    let cluster = TestCluster::start_with(ClusterOptions { node_counts, ..Default::default() });
    let load = BackgroundLoad::start(&cluster);
    assert_eq!([add_node(&cluster, 1), add_node(&cluster, 1)], [3, 4]);
    assert!(administer(&cluster, 1, &["reshard"]).contains("Moving 8 partitions"));
    assert_eq!(list_served_counts(&cluster, 1), [4, 4, 4, 4]);
    let load = load.wait_for_progress();

    administer(&cluster, 1, &["reshard", "--remove", "1,4"]);
    assert_eq!(cluster.list_nodes(1), [2, 3]);
    cluster.kill_node(1, 1);
    cluster.kill_node(1, 4);
    assert_eq!(list_served_counts(&cluster, 1), [8, 8]);
    assert_logins_through_first_operator(&cluster, &load.finish());
    assert_eq!(add_node(&cluster, 1), 5, "the number of a removed node is not reused");
}

#[test]
fn resharding_resumes_after_crashes_while_another_operator_is_down() {
    let cluster = TestCluster::start();
    let load = BackgroundLoad::start(&cluster);
    cluster.kill_operator(5);
    let node = add_node(&cluster, 1);

    // With only two peers running, the takeover cannot complete before the new node is killed.
    let load_accounts = load.finish();
    cluster.kill_operator(4);
    let mut command = cluster.build_operator_command(1, &["reshard"]).spawn().unwrap();
    splitpass_testkit::wait_until("the node has the new shard map", || {
        !cluster.with_node(1, node, |process| Ok(process.is_ready()))
    });
    command.kill().unwrap();
    assert_eq!(command.wait().unwrap().code(), None);
    cluster.kill_node(1, node);
    cluster.spawn_node(1, node);
    cluster.start_node(4, 1);

    assert!(run_with_crashes(&cluster, 1, &["reshard"]) > 0);
    assert_eq!(list_served_counts(&cluster, 1), [8, 8]);
    assert_eq!(cluster.open_operator(1).get_entry().get_revision(), 2);
    assert_logins_through_first_operator(&cluster, &load_accounts);
}

#[test]
fn a_replaced_node_that_comes_back_does_not_answer() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_operator(1);
    let node = add_node(&cluster, 1);
    run_with_crashes(&cluster, 1, &["reshard", "--replace", "1=2"]);
    assert_eq!(cluster.list_nodes(1), [node]);
    let arguments = ["passwd", "alice", "--operators", "1,2,3"];
    cluster.run_client(&arguments, &[PASSWORD, NEW_PASSWORD]).assert_result("ok");

    // The client's cluster.json and the old node's own still assign everything to the old node.
    cluster.kill_node(1, node);
    cluster.spawn_node(1, 1);
    for password in [PASSWORD, NEW_PASSWORD] {
        let arguments = ["login", "alice", "--operators", "1,4,5", "--timeout", "3"];
        cluster.run_client(&arguments, &[password]).assert_result("unavailable");
    }
    cluster.start_node(1, node);
    cluster.login_through("1,4,5", "alice", NEW_PASSWORD).assert_result("ok");
}

#[test]
fn an_administrator_that_knows_only_replaced_nodes_continues_with_a_newer_cluster_json() {
    let cluster = TestCluster::start();
    for operator in 1..=4 {
        cluster.kill_operator(operator);
        administer(&cluster, operator, &["add-node", &cluster.reserve_address()]);
        cluster.start_node(operator, 2);
        administer(&cluster, operator, &["reshard", "--replace", "1=2"]);
    }
    cluster.kill_operator(5);
    let address = cluster.reserve_address();
    let output = cluster.run_operator(5, &["add-node", &address]);
    assert!(output.code != Some(0) && output.stderr.contains("--cluster"), "{output:?}");

    let path = cluster.get_operator_path(4).join("cluster.json").display().to_string();
    administer(&cluster, 5, &["add-node", &address, "--cluster", &path]);
    cluster.start_node(5, 2);
    administer(&cluster, 5, &["reshard", "--replace", "1=2"]);
    assert_eq!(list_served_counts(&cluster, 5), [16]);
}

#[test]
fn a_client_that_knows_only_removed_owners_asks_the_other_nodes() {
    let node_counts = [2; 5];
    let cluster = TestCluster::start_with(ClusterOptions { node_counts, ..Default::default() });
    cluster.register("alice", PASSWORD).assert_result("ok");
    let genesis = cluster.read_cluster();
    let partition = genesis.get_partition(&AccountId::derive(genesis.get_id(), "alice"));
    for operator in OperatorIndex::ALL {
        let owner = genesis.get_owner(operator, partition).id.0;
        administer(&cluster, operator.get(), &["reshard", "--remove", &owner.to_string()]);
        cluster.kill_node(operator.get(), owner);
    }
    cluster.login("alice", PASSWORD).assert_result("ok");
}

#[test]
fn an_impossible_plan_changes_nothing() {
    let cluster = TestCluster::start();
    cluster.run_operator(1, &["add-node", "no-port"]).assert_error("is not HOST:PORT");
    cluster.run_operator(1, &["reshard", "--remove", "1"]).assert_error("no node would remain");
    cluster.run_operator(1, &["reshard", "--remove", "7"]).assert_error("has no node 7");
    administer(&cluster, 1, &["add-node", &cluster.reserve_address()]);
    cluster.run_operator(1, &["reshard", "--replace", "1=3"]).assert_error("node 3 is not listed");
    cluster.run_operator(1, &["reshard"]).assert_error("must be running");
    assert_eq!(cluster.open_operator(1).get_entry().get_shard_map_version(), 0);
}
