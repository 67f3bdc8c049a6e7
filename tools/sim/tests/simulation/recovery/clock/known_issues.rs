//! Expected failures: clock faults that refuse correct passwords.

use super::*;

#[test]
#[should_panic(expected = "a clock step stops logins at three reachable operators")]
fn three_operators_that_are_cut_off_from_each_other_serve_after_a_clock_step() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        simulation.partition(&[get_name(1)]);
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        simulation.get_clock(get_name(1)).set_wall_offset(2000);
        let code = log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await;
        assert_ne!(code, "unavailable", "a clock step stops logins at three reachable operators");
        assert_eq!(code, "ok");
    });
}

#[test]
#[should_panic(expected = "a step back by over 15 s stops logins")]
fn three_operators_that_are_cut_off_from_each_other_serve_after_a_step_back_by_16_s() {
    let log_in_after_step = |offset_ms| {
        let simulation = &start_with_account(1);
        simulation.block_on(async {
            crash_nodes(simulation, &[4, 5]);
            simulation.partition(&[get_name(1)]);
            simulation.get_clock(get_name(1)).set_wall_offset(offset_ms);
            simulation.sleep(MINUTE).await;
            log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await
        })
    };
    assert_eq!(log_in_after_step(-14_000), "ok");
    let code = log_in_after_step(-16_000);
    assert_ne!(code, "unavailable", "a step back by over 15 s stops logins");
    assert_eq!(code, "ok");
}

#[test]
#[should_panic(expected = "a clock that only two peers have seen blocks writes")]
fn node_that_starts_with_a_fast_clock_beside_only_two_peers_commits_a_change() {
    let simulation = &start_with_account(8);
    simulation.block_on(async {
        crash_nodes(simulation, &[1, 4, 5]);
        simulation.get_clock(get_name(1)).set_wall_offset(4000);
        simulation.start(get_name(1));
        simulation.sleep(MINUTE).await;
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        let code = change_password(simulation, &[1, 2, 3]).await;
        assert_ne!(code, "unavailable", "a clock that only two peers have seen blocks writes");
        assert_eq!(code, "ok");
    });
}

#[test]
#[should_panic(expected = "entries outlast a downtime that no peer confirms")]
fn entries_expire_during_the_downtime_of_a_node_that_is_cut_off() {
    let simulation = &start_with_account(13);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        crash_nodes(simulation, &[1, 2, 3, 4, 5]);
        simulation.sleep(62 * MINUTE).await;
        simulation.partition(&[get_name(1)]);
        start_nodes(simulation, &[1]);
        simulation.sleep(10 * SECOND).await;
        assert!(!is_refusing(simulation, 1).await);
        let is_throttling = is_throttling(simulation, 1).await;
        assert!(!is_throttling, "entries outlast a downtime that no peer confirms");
    });
}
