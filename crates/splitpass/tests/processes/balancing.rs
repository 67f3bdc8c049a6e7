//! `splitpass operator balance`, between an administrator's other commands.

use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::{ClusterOptions, TestCluster, build_command, run_command, wait_until};

use crate::background_load::BackgroundLoad;
use crate::operations::administer;

#[test]
fn a_dead_nodes_partitions_stay_moved_through_a_rotation_until_it_is_removed() {
    let node_counts = [3, 1, 1, 1, 1];
    let cluster = TestCluster::start_with(ClusterOptions { node_counts, ..Default::default() });
    let accounts = BackgroundLoad::start(&cluster).wait_for_progress().finish();
    let directory = tempfile::tempdir().unwrap();
    for name in ["operator.key", "admin.pem", "cluster.json"] {
        std::fs::copy(cluster.get_operator_path(1).join(name), directory.path().join(name))
            .unwrap();
    }
    let run_balancer = |options: &[&str]| {
        let mut command = build_command(&[&["operator", "balance"], options].concat());
        run_command(command.current_dir(directory.path()), "")
    };
    let count_partitions = || {
        administer(&cluster, 1, &["status"]);
        cluster
            .open_operator(1)
            .get_cluster()
            .list_partitions(OperatorIndex::ALL[0], NodeId(2))
            .len()
    };
    let check_logins = || {
        for (username, password) in &accounts {
            cluster.login_through("1,2,3", username, password).assert_result("ok");
        }
    };
    assert!(run_balancer(&[]).assert_success().stdout.contains("No partition needs to move."));

    cluster.kill_node(1, 2);
    run_balancer(&[]).assert_error("1 slow or silent nodes keep partitions");
    wait_until("the node counts as dead", || {
        run_balancer(&["--dry-run", "--dead-after", "5"]).stdout.contains("because node 2 is dead")
    });
    assert_eq!(count_partitions(), 5);
    let output = run_balancer(&["--dead-after", "5"]).assert_success().stdout;
    assert!(output.contains("node 2: 0 partitions, no answer"), "{output}");
    check_logins();

    cluster.start_node(1, 2);
    for step in [&["prepare"][..], &["activate"], &["retire", "--immediately"]] {
        administer(&cluster, 1, &[&["rotate"], step].concat());
    }
    assert_eq!(count_partitions(), 0);
    cluster.kill_node(1, 2);
    administer(&cluster, 1, &["reshard", "--remove", "2"]);
    assert_eq!(cluster.open_operator(1).get_entry().get_placement(), None);
    check_logins();
}
