//! Background work yields to a backlog of logins, and still finishes.

use super::*;

const ACCOUNT_COUNT: u64 = 640;

/// Returns how long operator 1 takes to adopt the records that it missed.
fn measure_catch_up(is_backlogged: impl Fn(u8) -> bool) -> Duration {
    let simulation = Simulation::new(1);
    let client = crate::support::create_client(&simulation, &[2, 3, 4, 5]);
    simulation.block_on(simulation.wait_until_ready());
    simulation.crash(get_name(1));
    for index in 0..ACCOUNT_COUNT {
        simulation
            .block_on(client.register(&format!("user{index}"), "password", Default::default()))
            .unwrap();
    }
    simulation.advance_time(20 * SECOND);
    simulation.start(get_name(1));
    (1..=5).for_each(|it| simulation.get_node(get_name(it)).set_backlogged(is_backlogged(it)));
    let (node, start_time) =
        (simulation.get_node(get_name(1)), simulation.scheduler.get_elapsed_time());
    while node.get_repair_statistics().record_count < ACCOUNT_COUNT {
        simulation.advance_time(PASS_DURATION);
        assert!(simulation.scheduler.get_elapsed_time() < start_time + 30 * SECOND);
    }
    simulation.scheduler.get_elapsed_time() - start_time
}

#[test]
fn a_catch_up_pauses_at_either_end_that_has_a_backlog_and_finishes() {
    let idle_duration = measure_catch_up(|_| false);
    // Twenty chunks are adopted, and at least two are read.
    assert!(measure_catch_up(|it| it == 1) >= idle_duration + 300 * PASS_DURATION);
    assert!(measure_catch_up(|it| it != 1) >= idle_duration + 30 * PASS_DURATION);
}

#[test]
fn a_node_refuses_refreshes_while_its_queue_is_slow() {
    let fixture = Fixture::without_limits();
    let (simulation, client) = (&fixture.simulation, fixture.simulation.create_client());
    simulation.block_on(client.register("alice", "password", Default::default())).unwrap();
    simulation.rotate_keys();
    simulation.advance_time(5 * SECOND);
    let log_in = || {
        let session = simulation.block_on(client.login(
            "alice",
            "password",
            &Default::default(),
            Default::default(),
        ));
        simulation.block_on(client.wait_until_idle());
        session.unwrap().certified.statement.version
    };
    // Each queue takes 32 ms for a burst. The driver reports that until it next wakes its workers.
    for (operator, ingress) in (1..).zip(&fixture.ingresses) {
        let packet = fixture.open_channel(operator).seal(&Request::GetStatus);
        (0..1000).for_each(|_| drop(ingress.post_packet(packet.clone(), SOURCE)));
        simulation.advance_time(SECOND / 5);
        ingress.wake_workers();
    }
    assert_eq!([log_in(), log_in()], [1, 1]);
    fixture.ingresses.iter().for_each(|ingress| ingress.wake_workers());
    assert_eq!([log_in(), log_in()], [1, 2]);
}
