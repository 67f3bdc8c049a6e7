//! Nodes whose keys, certificate or `cluster.json` are older than the cluster's.

use splitpass_protocol::cluster::OperatorChange;
use splitpass_setup::Proposal;
use splitpass_setup::files::write_cluster;
use splitpass_testkit::{TestCluster, run_command, wait_until};

use crate::operations::{PASSWORD, ROTATION_STEPS, administer, fetch_node_status, sign_and_apply};

fn fetch_status(cluster: &TestCluster) -> serde_json::Value {
    run_command(&mut cluster.build_command(&["status", "--json"]), "").assert_success().parse_json()
}

fn is_ready(cluster: &TestCluster, operator: u8) -> bool {
    cluster.with_node(operator, 1, |process| Ok(process.is_ready()))
}

#[test]
fn a_node_rebuilds_after_five_rotations_of_all_its_peers() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    std::thread::scope(|scope| {
        for operator in 2..=5 {
            let cluster = &cluster;
            let steps = ROTATION_STEPS.repeat(5).into_iter();
            scope.spawn(move || steps.for_each(|step| drop(administer(cluster, operator, step))));
        }
    });
    cluster.wipe_node(1, 1);
    cluster.start_node(1, 1);
    cluster.login_through("1,2,3", "alice", PASSWORD).assert_result("ok");
}

#[test]
fn a_node_without_its_operators_current_keys_is_not_ready_until_it_reloads() {
    let cluster = TestCluster::start();
    let files = cluster.read_config(1, 1).files;
    let paths = [files.operator_keys, files.certificate, files.cluster];
    let read_files = || paths.each_ref().map(|path| std::fs::read(path).unwrap());
    let write_files = |texts: [Vec<u8>; 3]| {
        paths.iter().zip(texts).for_each(|(path, text)| std::fs::write(path, text).unwrap());
    };
    let old_files = read_files();
    ROTATION_STEPS[..2].iter().for_each(|step| drop(administer(&cluster, 1, step)));
    let new_files = read_files();
    // A node that learns of the new keys during its start exits instead.
    cluster.kill_all();
    cluster.wipe_node(1, 1);
    write_files(old_files);
    cluster.spawn_node(1, 1);
    wait_until("the node runs", || cluster.read_log(1, 1).matches("listening").count() == 2);
    cluster.start_operators(&[2, 3, 4, 5]);
    wait_until("the node has rebuilt", || {
        fetch_node_status(&cluster, 1)["served_partition_count"] == 16
    });
    wait_until("the node names the cause", || cluster.read_log(1, 1).contains("lack key epoch 1"));
    assert!(!is_ready(&cluster, 1));
    assert_eq!(fetch_node_status(&cluster, 1)["is_ready"], false);

    write_files(new_files);
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
    cluster.wait_until_ready(1, 1);
}

#[test]
fn a_forked_operator_is_not_ready() {
    let cluster = TestCluster::create(Default::default());
    let directory = cluster.open_operator(1);
    let nodes: Vec<_> = directory.get_entry().iter_nodes().cloned().collect();
    for (operator, nodes) in [(2, nodes), (3, Vec::new())] {
        let change = OperatorChange::PutNodes(nodes);
        let branch = directory.get_cluster().change_own_entry(directory.get_keys(), change);
        write_cluster(&cluster.read_config(operator, 1).files.cluster, &branch.unwrap()).unwrap();
    }
    cluster.spawn_node(1, 1);
    cluster.start_operators(&[2, 3, 4, 5]);
    wait_until("the node names the cause", || cluster.read_log(1, 1).contains("contradicting"));
    assert!(!is_ready(&cluster, 1));
    let status = fetch_status(&cluster);
    assert_eq!(status["operators"][0]["ready"], false, "{status}");
    let error = status["operators"][0]["nodes"][0]["error"].as_str().unwrap();
    assert!(error.contains("contradicting"), "{status}");
}

#[test]
fn status_does_not_count_a_node_that_lacks_a_settings_update() {
    let cluster = TestCluster::start();
    let path = cluster.build_path("proposal.json");
    administer(&cluster, 1, &["propose-settings", &path, "--guess-limit", "18"]);
    for signer in [2, 3] {
        administer(&cluster, signer, &["sign", &path, "--yes"]);
    }
    // The nodes are as after a restore of older backups.
    let updated = Proposal::read(path.as_ref()).unwrap().apply(&cluster.read_cluster()).unwrap();
    write_cluster(&cluster.get_directory().get_cluster_path(), &updated).unwrap();
    let status = fetch_status(&cluster);
    assert_eq!(status["ready"], false, "{status}");
    administer(&cluster, 1, &["apply", &path]);
    assert_eq!(fetch_status(&cluster)["ready"], true);
}

#[test]
fn retirement_waits_for_tokens_of_an_earlier_longer_lifetime() {
    let cluster = TestCluster::start();
    let path = cluster.build_path("proposal.json");
    administer(&cluster, 1, &["propose-settings", &path, "--token-lifetime", "1"]);
    sign_and_apply(&cluster, &path, [2, 3]);
    administer(&cluster, 1, &["rotate", "prepare"]);
    let output = administer(&cluster, 1, &["rotate", "activate"]);
    let delay_s = output.split("expire within ").nth(1).and_then(|it| it.split(' ').next());
    assert!((300..=365).contains(&delay_s.unwrap().parse::<u64>().unwrap()), "{output}");
}
