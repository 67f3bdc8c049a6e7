//! Admission and delivery together, in the load model.

mod busy_cluster;
mod known_issues;

use std::ops::Range;
use std::time::Duration;

use splitpass_client_core::Carrier;
use splitpass_sim::load::{Fault, Interval, LoginKind, Report, Scenario, run_load};

const ALL_SECONDS: Range<u64> = 0..u64::MAX;

/// Slow cores need fewer logins for the same utilization.
fn build_scenario() -> Scenario {
    Scenario { speed: 0.5, ..Scenario::build_idle() }
}

fn convert_milliseconds(period_ms: Range<u64>) -> Range<Duration> {
    Duration::from_millis(period_ms.start)..Duration::from_millis(period_ms.end)
}

/// Checks that the logins of `period_s` all succeed, with a p99 of at most 300 ms.
#[track_caller]
fn assert_normal_service(report: &Report, period_s: Range<u64>) {
    let latencies = report.get_interval(period_s).latencies;
    assert!(latencies.len() > 1000);
    assert_eq!(Interval::count_failures(&latencies), 0);
    let p99 = Interval::compute_quantile(&latencies, 0.99);
    assert!(p99 <= 300.0, "p99 is {p99} ms");
}

/// Three times the capacity for 16 s, of which 1% has only HTTPS and 2% a priority token.
fn run_overload(scenario: Scenario, carrier: Carrier) -> (Report, f64) {
    let scenario = (scenario.with_load(0..16, 0.03, &[(LoginKind::Correct, 1.0)]))
        .with_carrier(Carrier::Https)
        .with_load(0..16, 0.06, &[(LoginKind::Returning, 1.0)])
        .with_peak_load(0..16, 2.91)
        .with_carrier(carrier);
    (run_load(&scenario, 1), scenario.compute_capacity())
}

/// Checks the last 5 s of [`run_overload`], and that no returning device fails.
#[track_caller]
fn assert_goodput(report: &Report, capacity: f64, min_fraction: f64) {
    let fraction = report.get_interval(11..16).success_count as f64 / (5.0 * capacity);
    assert!(fraction >= min_fraction, "the goodput is {fraction} of the capacity");
    let latencies = report.get_interval(ALL_SECONDS).returning_latencies;
    assert!(latencies.len() > 1000 && Interval::count_failures(&latencies) == 0);
}

#[test]
fn the_seed_determines_every_latency() {
    let scenario = Scenario { has_stalls: true, ..build_scenario() }.with_peak_load(0..2, 0.6);
    let list_latencies = |seed| run_load(&scenario, seed).get_interval(ALL_SECONDS).latencies;
    assert!(list_latencies(1) == list_latencies(1));
    assert!(list_latencies(1) != list_latencies(2));
}

#[test]
fn stalls_and_a_burst_within_the_capacity_of_a_second_shed_nothing() {
    let scenario = Scenario { has_stalls: true, ..build_scenario() };
    let mut scenario = scenario.with_peak_load(0..10, 0.6).with_peak_load(0..1, 0.9);
    scenario.loads[1].period = convert_milliseconds(7000..7350);
    let period = convert_milliseconds(2000..2500);
    scenario.faults.push(Fault { operator: 0, period, speed: 0.0 });
    let total = run_load(&scenario, 1).get_interval(ALL_SECONDS);
    assert_eq!((total.shed_counts, Interval::count_failures(&total.latencies)), ([0; 5], 0));
}

#[test]
fn a_slow_node_serves_the_logins_that_a_pause_and_a_stall_leave_without_a_quorum() {
    let scenario = Scenario::build_idle().with_peak_load(0..8, 0.6);
    let mut scenario = scenario.with_fault(0, 0..20, 0.0).with_fault(1, 0..20, 0.5);
    let period = convert_milliseconds(4000..4500);
    scenario.faults.push(Fault { operator: 2, period, speed: 0.0 });
    let Interval { latencies, .. } = run_load(&scenario, 1).get_interval(3..8);
    // The limit is the stall plus one round trip to the farthest operator.
    let p99 = Interval::compute_quantile(&latencies, 0.99);
    assert!(p99 <= 620.0, "p99 is {p99} ms");
}

#[test]
fn shedding_ends_within_two_seconds_of_a_pause_or_a_slow_host_at_80_percent() {
    for speed in [0.0, 0.5] {
        let scenario = build_scenario().with_peak_load(0..12, 0.8).with_fault(0, 1..6, speed);
        let report = run_load(&scenario, 1);
        let total = report.get_interval(ALL_SECONDS);
        assert!(total.shed_counts[0] + total.drop_counts[0] > 1000);
        assert_eq!(Interval::count_failures(&total.latencies), 0);
        let recovery = report.get_interval(8..u64::MAX);
        assert_eq!([recovery.shed_counts, recovery.drop_counts], [[0; 5]; 2], "speed {speed}");
    }
}

/// The logins that the flood has delayed exceed the spare capacity, so their retries are shed for longer.
#[test]
fn new_logins_are_served_within_two_seconds_of_a_flood_at_80_percent() {
    let scenario = build_scenario().with_peak_load(0..12, 0.8);
    let report = run_load(&scenario.with_load(1..5, 3.0, &[(LoginKind::Abandoned, 1.0)]), 1);
    assert!(report.get_interval(1..5).shed_counts[0] > 10_000);
    assert_normal_service(&report, 7..12);
}

#[test]
fn new_logins_are_served_within_two_seconds_of_an_outage_of_three_operators() {
    let scenario = build_scenario().with_peak_load(0..20, 0.6);
    let scenario = (0..3).fold(scenario, |it, operator| it.with_fault(operator, 0..12, 0.0));
    let report = run_load(&scenario, 1);
    let outage = report.get_interval(10..12);
    assert!(outage.packet_counts[0] <= 11 * outage.operation_count, "{}", outage.packet_counts[0]);
    assert_normal_service(&report, 14..20);
}

#[test]
fn no_login_fails_two_seconds_after_an_overload_or_an_outage_at_80_percent() {
    let scenario = build_scenario().with_peak_load(0..22, 0.8);
    let outage = (0..3).fold(scenario.clone(), |it, operator| it.with_fault(operator, 0..11, 0.0));
    for scenario in [scenario.with_peak_load(1..11, 2.2), outage] {
        let report = run_load(&scenario, 1);
        assert!(Interval::count_failures(&report.get_interval(7..11).latencies) > 2000);
        let latencies = report.get_interval(13..22).latencies;
        assert!(latencies.len() > 10_000);
        assert_eq!(Interval::count_failures(&latencies), 0);
    }
}

#[test]
fn in_an_overload_retries_and_connections_leave_most_of_the_capacity_to_logins() {
    let (report, capacity) = run_overload(build_scenario(), Carrier::Datagram);
    // From 10 s on, as many logins time out as begin. A repeated SYN counts as a connection.
    let Interval { operation_count, packet_counts, connection_counts, .. } =
        report.get_interval(11..16);
    let [packet_count, connection_count] =
        [packet_counts[0], connection_counts[0]].map(|it| it as f64 / operation_count as f64);
    assert!(packet_count <= 2.2 && connection_count <= 2.0, "{packet_count}, {connection_count}");
    assert_goodput(&report, capacity, 0.8);
}

/// Returns how many returning devices with only HTTPS fail at `utilization` times the capacity.
fn count_https_failures(utilization: f64) -> usize {
    let scenario = Scenario { speed: 0.25, ..build_scenario() };
    let scenario = (scenario.with_load(0..14, 0.02, &[(LoginKind::Returning, 1.0)]))
        .with_carrier(Carrier::Https)
        .with_peak_load(0..14, utilization - 0.02);
    let latencies = run_load(&scenario, 1).get_interval(ALL_SECONDS).returning_latencies;
    assert!(latencies.len() > 200);
    Interval::count_failures(&latencies)
}

#[test]
fn returning_devices_that_have_only_https_log_in_during_an_overload() {
    assert_eq!([3.0, 4.0].map(count_https_failures), [0; 2]);
}

#[test]
fn service_is_normal_within_two_seconds_of_an_overload_by_logins_that_retry() {
    let scenario = build_scenario().with_peak_load(0..15, 0.8).with_peak_load(1..11, 2.2);
    let report = run_load(&scenario, 1);
    let latencies = report.get_interval(13..15).latencies;
    assert!(latencies.len() > 1000);
    let p99 = Interval::compute_quantile(&latencies, 0.99);
    assert!(p99 <= 300.0, "{p99} ms");
}

/// Five nodes take turns of 12 ms on one core, for 35 s. A load of 0.2 is their capacity.
fn build_shared_core_scenario() -> Scenario {
    let mut scenario = build_scenario();
    for turn in 0..35_000 / 12 {
        let period = convert_milliseconds(12 * (turn + 1)..12 * (turn + 5));
        scenario.faults.push(Fault { operator: turn as usize % 5, period, speed: 0.0 });
    }
    scenario
}

#[test]
fn returning_devices_log_in_during_an_overload_of_five_nodes_on_one_core() {
    let scenario =
        build_shared_core_scenario().with_load(0..16, 0.01, &[(LoginKind::Returning, 1.0)]);
    let scenario = scenario.with_peak_load(0..16, 0.6);
    for seed in 1..=3 {
        let latencies = run_load(&scenario, seed).get_interval(ALL_SECONDS).returning_latencies;
        assert!(latencies.len() > 300);
        assert_eq!(Interval::count_failures(&latencies), 0, "seed {seed}");
    }
}

#[test]
fn an_overload_through_a_relay_leaves_most_of_the_capacity_to_logins() {
    let (report, capacity) = run_overload(build_scenario(), Carrier::Relay);
    assert_goodput(&report, capacity, 0.7);
}

/// Returns the goodput at ten times the capacity, as a fraction of the capacity.
fn measure_goodput(carrier: Carrier) -> f64 {
    let scenario = Scenario { speed: 0.25, ..build_scenario() };
    let scenario = scenario.with_peak_load(0..5, 10.0).with_carrier(carrier);
    let success_count = run_load(&scenario, 1).get_interval(2..5).success_count;
    assert!(success_count > 0);
    success_count as f64 / (3.0 * scenario.compute_capacity())
}

#[test]
fn ten_times_the_capacity_by_datagram_leaves_it_to_logins() {
    let fraction = measure_goodput(Carrier::Datagram);
    assert!(fraction >= 0.9, "the goodput is {fraction} of the capacity");
}

#[test]
fn two_faster_operators_do_not_make_clients_flood_the_other_three() {
    let scenario = build_scenario().with_fault(2, 0..30, 1.5).with_fault(3, 0..30, 1.5);
    let (report, capacity) = run_overload(scenario, Carrier::Datagram);
    assert_goodput(&report, capacity, 0.65);
}

#[test]
fn stuffing_at_ten_times_the_capacity_leaves_it_to_evaluations_and_fails_no_returning_device() {
    let scenario = (build_scenario().with_load(0..5, 0.1, &[(LoginKind::Returning, 1.0)]))
        .with_load(0..5, 9.9, &[(LoginKind::Abandoned, 1.0)]);
    let Interval { quorum_count, returning_latencies, .. } =
        run_load(&scenario, 1).get_interval(2..5);
    assert!(quorum_count as f64 >= 0.9 * 3.0 * scenario.compute_capacity(), "{quorum_count}");
    assert!(returning_latencies.len() > 500 && Interval::count_failures(&returning_latencies) == 0);
}

#[test]
fn in_an_overload_clients_that_have_only_https_get_a_share() {
    let latencies =
        run_overload(build_scenario(), Carrier::Datagram).0.get_interval(2..6).https_latencies;
    let success_count = latencies.len() - Interval::count_failures(&latencies);
    assert!(success_count * 50 > latencies.len(), "{success_count} of {}", latencies.len());
}

/// Each pulse ends before it counts as an overload, so its third copies precede first requests.
#[test]
fn pulses_of_third_copies_do_not_delay_returning_devices() {
    let mut scenario = Scenario { abandoned_copy_count: 3, ..build_scenario() };
    for start_ms in [500, 3000] {
        scenario = scenario.with_load(0..1, 2.0, &[(LoginKind::Abandoned, 1.0)]);
        scenario.loads.last_mut().unwrap().period = convert_milliseconds(start_ms..start_ms + 800);
    }
    let scenario = scenario.with_load(0..5, 0.3, &[(LoginKind::Returning, 1.0)]);
    assert_normal_service(&run_load(&scenario, 1), ALL_SECONDS);
}

/// Returns how many writes by HTTPS get no three replies at three times the capacity, after a login
/// by `login_carrier`.
fn count_unknown_outcomes(login_carrier: Carrier) -> usize {
    let scenario = Scenario { speed: 0.25, ..build_scenario() };
    let scenario = (scenario.with_load(0..14, 0.02, &[(LoginKind::HttpsChange, 1.0)]))
        .with_carrier(login_carrier)
        .with_peak_load(0..14, 2.98);
    let latencies = run_load(&scenario, 1).get_interval(ALL_SECONDS).write_latencies;
    assert!(latencies.len() > 30);
    Interval::count_failures(&latencies)
}

/// The write has no datagram, and its login has opened no connection.
#[test]
fn writes_that_need_new_connections_get_replies_in_an_overload() {
    assert_eq!(count_unknown_outcomes(Carrier::Datagram), 0);
}

#[test]
fn writes_on_the_connections_of_their_logins_get_replies_in_an_overload() {
    assert_eq!(count_unknown_outcomes(Carrier::Https), 0);
}

#[test]
fn no_login_fails_two_seconds_after_an_outage_of_five_nodes_on_one_core() {
    let scenario = build_shared_core_scenario().with_peak_load(0..24, 0.16);
    let scenario = (0..3).fold(scenario, |it, operator| it.with_fault(operator, 0..11, 0.0));
    let report = run_load(&scenario, 1);
    let latencies = report.get_interval(20..24).latencies;
    assert!(latencies.len() > 1000 && Interval::count_failures(&latencies) == 0);
    let failure_count = Interval::count_failures(&report.get_interval(13..20).latencies);
    assert_eq!(failure_count, 0, "logins fail 2 s after the outage");
}
