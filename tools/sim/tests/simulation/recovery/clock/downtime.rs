//! A node that is down while its own and its peers' wall clocks step forward.

use futures::future::ready;
use splitpass_node::ownership;

use super::*;

fn step_clocks(simulation: &Simulation, operators: &[u8]) {
    operators
        .iter()
        .for_each(|it| simulation.get_clock(get_name(*it)).set_wall_offset(2 * HOUR_MS));
}

#[test]
fn step_at_running_peers_is_no_downtime() {
    // The operators that are down, those that step meanwhile, and those that restart after their step.
    let cases: [(&[u8], &[u8], &[u8]); 4] = [
        (&[1], &[1, 2, 3, 4, 5], &[]),
        (&[1], &[1, 2, 3], &[]),
        (&[1, 2], &[1, 2, 3, 4, 5], &[]),
        (&[1], &[1, 2, 3, 4, 5], &[2, 3, 4, 5]),
    ];
    for case @ (stopped, stepped, restarted) in cases {
        let simulation = &start_with_account(11);
        simulation.block_on(async {
            exhaust_guesses(simulation, &[1, 2, 3]).await;
            crash_nodes(simulation, stopped);
            step_clocks(simulation, stepped);
            simulation.sleep(MINUTE).await;
            for operator in restarted {
                simulation.restart(get_name(*operator));
                simulation.sleep(10 * SECOND).await;
            }
            start_nodes(simulation, stopped);
            simulation.sleep(MINUTE).await;
            for operator in stopped {
                assert!(is_throttling(simulation, *operator).await, "{case:?}");
            }
        });
    }
}

/// Returns whether operator 1 still throttles after a step during its downtime, while `refusing_peers`
/// refuse `GetElapsedTime` as invalid.
fn is_throttling_beside_refusing_peers(refusing_peers: &'static [u8]) -> bool {
    let simulation = &start_with_account(14);
    simulation.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Ownership(ownership::PeerRequest::GetElapsedTime(_))))
            if refusing_peers.contains(&call.destination.operator.get()) =>
        {
            let refusal = Refusal::InvalidRequest("unknown variant".to_owned());
            ready(Ok(encode(&Err::<(), _>(refusal)))).boxed()
        }
        _ => network.transmit(call),
    });
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        crash_nodes(simulation, &[1]);
        step_clocks(simulation, &[1, 2, 3, 4, 5]);
        simulation.sleep(MINUTE).await;
        start_nodes(simulation, &[1]);
        simulation.sleep(MINUTE).await;
        is_throttling(simulation, 1).await
    })
}

#[test]
fn step_beside_peers_that_refuse_the_question_is_no_downtime() {
    assert!(is_throttling_beside_refusing_peers(&[2]));
    assert!(is_throttling_beside_refusing_peers(&[2, 3]));
}

#[test]
fn downtime_after_a_step_counts() {
    let simulation = &start_with_account(12);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        simulation.crash(get_name(1));
        step_clocks(simulation, &[1, 2, 3, 4, 5]);
        simulation.sleep(62 * MINUTE).await;
        simulation.start(get_name(1));
        simulation.sleep(10 * SECOND).await;
        let account =
            splitpass_protocol::AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
        assert_eq!(simulation.get_node(get_name(1)).count_attempts(&account), Ok(0));
    });
}

#[test]
fn downtime_counts_at_a_round_trip_of_600_ms() {
    let simulation = &start_with_account(13);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        simulation.crash(get_name(1));
        simulation.sleep(62 * MINUTE).await;
        let delay = 3 * SECOND / 10;
        simulation.network.set_conditions(splitpass_sim::NetworkConditions {
            minimum_delay: delay,
            maximum_delay: delay,
            ..Default::default()
        });
        simulation.start(get_name(1));
        simulation.sleep(MINUTE).await;
        let account =
            splitpass_protocol::AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
        assert_eq!(simulation.get_node(get_name(1)).count_attempts(&account), Ok(0));
    });
}

#[test]
fn suspension_counts_at_a_round_trip_of_600_ms() {
    let simulation = &start_with_account(14);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        let delay = 3 * SECOND / 10;
        simulation.network.set_conditions(splitpass_sim::NetworkConditions {
            minimum_delay: delay,
            maximum_delay: delay,
            ..Default::default()
        });
        simulation.suspend(get_name(1), 62 * MINUTE).await;
        simulation.sleep(MINUTE).await;
        let account =
            splitpass_protocol::AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
        assert_eq!(simulation.get_node(get_name(1)).count_attempts(&account), Ok(0));
    });
}
