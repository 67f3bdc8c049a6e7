//! Random scenarios with forged hints and exhausted rate limits violate no promise.

use futures::future::join;
use splitpass_protocol::message::Request;
use splitpass_sim::Simulation;
use splitpass_sim::scenario::run_ingress_scenario;

use crate::support::{SECOND, create_client, get_name, get_operator};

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

/// A budget that is spent at the suspended node's clock would stay so for as long as the suspension.
#[test]
fn flood_during_a_suspension_leaves_no_rate_limit_after_it() {
    let simulation = &Simulation::new(1);
    simulation.network.enable_rate_limits();
    let client = create_client(simulation, &[1, 2, 3]);
    let register = |username| client.register(username, "correct horse", Default::default());
    simulation.block_on(register("alice")).expect("no limit is spent");
    let flood = async {
        simulation.sleep(59 * SECOND).await;
        simulation.network.exhaust_rate_limits(&[get_operator(1)], &Request::GetStatus);
    };
    simulation.block_on(join(simulation.suspend(get_name(1), 60 * SECOND), flood));
    simulation.advance_time(10 * SECOND);
    simulation.block_on(register("bob")).expect("the flood has ended");
}
