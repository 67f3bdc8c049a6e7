//! Updates of `cluster.json` that nodes fetch from client ports, because the peer connections fail.

use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, OperatorChange};
use splitpass_setup::files::write_cluster;
use splitpass_testkit::{TestCluster, wait_until};

use crate::operations::{PASSWORD, ROTATION_STEPS, administer};

/// Returns the initial `cluster.json` with `update_count` updates to the entry of `operator`.
fn sign_updates(cluster: &TestCluster, operator: u8, update_count: usize) -> Cluster {
    let directory = cluster.open_operator(operator);
    (0..update_count).fold(directory.get_cluster().clone(), |current, _| {
        let change = OperatorChange::PutNodes(Vec::new());
        current.change_own_entry(directory.get_keys(), change).unwrap()
    })
}

/// Returns the last revision of `cluster.json` in the audit log of `operator`.
fn read_revision(cluster: &TestCluster, operator: u8) -> u64 {
    let path = cluster.read_config(operator, 1).files.audit_log;
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let lines = text.lines().filter_map(|it| serde_json::from_str::<serde_json::Value>(it).ok());
    lines.filter_map(|line| line["revision"].as_u64()).next_back().unwrap_or(0)
}

#[test]
fn client_ports_give_a_node_only_the_updates_that_two_operators_hold() {
    let cluster = TestCluster::create(Default::default());
    let (rotated, stolen) = (sign_updates(&cluster, 3, 1), sign_updates(&cluster, 5, 2));
    for (operator, document) in [(3, &rotated), (4, &rotated), (5, &stolen)] {
        write_cluster(&cluster.read_config(operator, 1).files.cluster, document).unwrap();
    }
    // The thief's node runs first, so every poll that reaches the others reaches it too.
    for operator in [5, 4, 3, 2, 1] {
        let address = cluster.reserve_address();
        cluster.edit_config(operator, 1, |config| config.listen.peer = address.parse().unwrap());
        cluster.spawn_node(operator, 1);
        wait_until("the node runs", || cluster.read_log(operator, 1).contains("listening"));
    }
    wait_until("all nodes have the update of operator 3", || {
        [(1, 0), (2, 0), (5, 2)].iter().all(|it| read_revision(&cluster, it.0) > it.1)
    });
    for operator in 1..=4 {
        cluster.stop_node(operator, 1);
        assert_eq!(read_revision(&cluster, operator), 1, "operator {operator}");
    }
}

#[test]
fn client_ports_give_a_directory_only_the_updates_that_two_operators_hold() {
    let cluster = TestCluster::create(Default::default());
    let (rotated, stolen) = (sign_updates(&cluster, 3, 1), sign_updates(&cluster, 5, 2));
    // Only operator 1's directory and node know where its peer port has moved.
    let (mut directory, own_address) = (cluster.open_operator(1), cluster.reserve_address());
    let mut nodes: Vec<_> = directory.get_entry().iter_nodes().cloned().collect();
    nodes[0].peer_address.clone_from(&own_address);
    directory.change_entry(OperatorChange::PutNodes(nodes)).unwrap();
    for (operator, document) in
        [(1, directory.get_cluster()), (3, &rotated), (4, &rotated), (5, &stolen)]
    {
        write_cluster(&cluster.read_config(operator, 1).files.cluster, document).unwrap();
        let address = if operator == 1 { own_address.clone() } else { cluster.reserve_address() };
        cluster.edit_config(operator, 1, |config| config.listen.peer = address.parse().unwrap());
        cluster.spawn_node(operator, 1);
        wait_until("the node runs", || cluster.read_log(operator, 1).contains("listening"));
    }
    let read_revisions = || {
        let directory = cluster.open_operator(1);
        OperatorIndex::ALL.map(|it| directory.get_cluster().get_operator(it).get_revision())
    };
    wait_until("the directory has the update of operator 3", || {
        cluster.run_operator(1, &["status"]).assert_success();
        read_revisions()[2] == 1
    });
    assert_eq!(read_revisions(), [1, 0, 1, 0, 0]);
}

#[test]
fn one_operator_with_an_open_peer_port_updates_two_that_missed_five_of_its_rotations() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
    [1, 2].into_iter().for_each(|operator| _ = cluster.stop_node(operator, 1));
    ROTATION_STEPS.repeat(5).into_iter().for_each(|step| drop(administer(&cluster, 3, step)));
    [4, 5].into_iter().for_each(|operator| cluster.kill_operator(operator));
    cluster.start_operators(&[1, 2]);
    wait_until("both have all updates", || [1, 2].map(|it| read_revision(&cluster, it)) == [15; 2]);
    cluster.login("alice", PASSWORD).assert_result("ok");
}
