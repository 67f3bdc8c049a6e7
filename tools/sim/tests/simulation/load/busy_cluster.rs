//! The scenarios in which the code of release 0.4.1 collapses. `journal/load-model.md` has its figures.

use splitpass_sim::load::{BusyCluster, NetworkCosts};

use super::*;

/// Half of the peak, on the nodes and machines of that release's run.
const HALF_PEAK: BusyCluster = BusyCluster {
    node_count: 8,
    login_rate: 15_000.0,
    period_s: 0..16,
    change_kind: LoginKind::Change,
    speed: 1.0,
    network: NetworkCosts::TUNNEL,
};
const MEDIAN_STEALS: [f64; 5] = [0.5; 5];

/// Returns the packets and the connections per operation.
fn measure_traffic(interval: &Interval) -> [f64; 2] {
    [interval.packet_counts.iter().sum(), interval.begun_connection_count]
        .map(|count| count as f64 / interval.operation_count as f64)
}

#[test]
fn paused_and_starved_nodes_beside_a_quorum_cause_no_connections() {
    let healthy = HALF_PEAK.build_range(MEDIAN_STEALS);
    let faulty = healthy.clone().with_fault(0, 0..40, 0.0).with_starvation(1, 11..16);
    let [healthy, faulty] = [healthy, faulty].map(|scenario| run_load(&scenario, 1));
    assert_eq!(Interval::count_failures(&faulty.get_interval(ALL_SECONDS).latencies), 0);
    let [healthy_packets, _] = measure_traffic(&healthy.get_interval(11..16));
    let [packets, connections] = measure_traffic(&faulty.get_interval(11..16));
    assert!(packets <= 1.5 * healthy_packets, "{packets} packets against {healthy_packets}");
    assert!(connections <= 0.02, "{connections} connections per operation");
}

#[test]
fn overload_of_five_nodes_on_one_core_leaves_most_of_the_capacity_to_logins() {
    let idle = Scenario::build_shared_core(40, 1);
    let utilization = idle.find_max_utilization(1);
    let capacity = utilization * idle.compute_capacity();
    let report = run_load(&idle.with_peak_load(0..24, 3.0 * utilization), 1);
    // Only the correct logins of the mix can succeed.
    let fraction = report.get_interval(12..24).success_count as f64 / (12.0 * 0.939 * capacity);
    assert!(fraction >= 0.85, "the goodput is {fraction} of the capacity");
}

/// The nodes and the network have the costs that a real run of this scenario showed.
#[test]
fn range_without_a_quorum_recovers_within_three_seconds_of_the_relief() {
    let network = NetworkCosts { packet: 29.0, core_count: 2.2 };
    let cluster = BusyCluster {
        node_count: 6,
        login_rate: 30_000.0,
        speed: 2.5,
        network,
        period_s: 0..19,
        ..HALF_PEAK
    };
    let scenario = cluster.build_range([0.2; 5]).with_fault(0, 0..40, 0.0);
    let report = run_load(&scenario.with_starvation(1, 1..13).with_starvation(2, 1..13), 1);
    let compute_p99 =
        |period_s| Interval::compute_quantile(&report.get_interval(period_s).latencies, 0.99);
    assert!(compute_p99(4..9) > 1000.0);
    assert!(
        compute_p99(16..19) <= 300.0,
        "service is not normal 3 s after the relief: {}",
        compute_p99(16..19)
    );
}
