//! Expected failures: the targets that an overload or stalls make the cluster miss.

use super::*;

#[test]
#[should_panic(expected = "the goodput through a relay is below 90% of the capacity")]
fn ten_times_the_capacity_through_a_relay_leaves_it_to_logins() {
    let fraction = measure_goodput(Carrier::Relay);
    assert!(fraction >= 0.9, "the goodput through a relay is below 90% of the capacity");
}

/// Handshakes make the capacity for such logins about a third of the nominal one.
#[test]
#[should_panic(expected = "returning devices fail in an overload by handshakes")]
fn returning_devices_log_in_during_an_overload_by_handshakes_alone() {
    let scenario = Scenario { speed: 0.25, ..build_scenario() };
    let scenario = (scenario.with_load(0..14, 0.02, &[(LoginKind::Returning, 1.0)]))
        .with_load(0..14, 1.0, &[(LoginKind::Correct, 1.0)])
        .with_carrier(Carrier::Https);
    let latencies = run_load(&scenario, 1).get_interval(ALL_SECONDS).returning_latencies;
    assert!(latencies.len() > 200);
    let failure_count = Interval::count_failures(&latencies);
    assert_eq!(failure_count, 0, "returning devices fail in an overload by handshakes");
}

#[test]
#[should_panic(expected = "p99 exceeds 300 ms in an interval of 5 s")]
fn p99_stays_within_300_ms_beside_one_paused_and_one_slow_operator_with_stalls() {
    let scenario = Scenario { has_stalls: true, ..build_scenario() }.with_peak_load(0..20, 0.6);
    let report = run_load(&scenario.with_fault(0, 0..30, 0.0).with_fault(1, 0..30, 0.5), 1);
    for start_s in (0..20).step_by(5) {
        let latencies = report.get_interval(start_s..start_s + 5).latencies;
        assert!(latencies.len() > 1000);
        let p99 = Interval::compute_quantile(&latencies, 0.99);
        assert!(p99 <= 300.0, "p99 exceeds 300 ms in an interval of 5 s");
    }
}
