//! `splitpass dev`, `demo` and `status`.

use splitpass_testkit::TestCluster;

#[test]
fn nodes_stop_gracefully_and_restart_without_peers() {
    let cluster = TestCluster::start();
    for operator in 1..=5 {
        assert!(cluster.stop_node(operator, 1).success());
    }
    cluster.start_node(3, 1);
}
