//! Random scenarios with forged hints and exhausted rate limits violate no promise.

use splitpass_sim::scenario::run_ingress_scenario;

#[test]
fn forged_hints_and_rate_limits_violate_no_promise() {
    // A scenario's futures need nearly all of the default 2 MiB.
    let builder = std::thread::Builder::new().stack_size(8 << 20);
    let results = builder.spawn(|| Vec::from_iter((0..6).map(run_ingress_scenario)));
    let results = results.unwrap().join().unwrap();
    for (seed, result) in results.iter().enumerate() {
        assert_eq!(result.report.examples, [], "seed {seed}: {:?}", result.events);
    }
    let counts = Vec::from_iter(results.iter().map(|result| result.ingress_counts));
    assert!(counts.iter().any(|it| it.forged_hint_count > 0), "{counts:?}");
    assert!(counts.iter().any(|it| it.limited_packet_count > 0), "{counts:?}");
    assert!(counts.iter().any(|it| it.limited_request_count > 0), "{counts:?}");
}
