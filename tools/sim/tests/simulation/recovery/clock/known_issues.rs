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
        assert_eq!(code, "ok", "a clock step stops logins at three reachable operators");
    });
}

#[test]
#[should_panic(expected = "throttling outlasts the guess window")]
fn throttling_ends_on_time_after_a_suspension() {
    let simulation = &start_with_account(2);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        simulation.suspend(get_name(1), 70 * MINUTE).await;
        simulation.sleep(10 * SECOND).await;
        simulation.wait_until_ready().await;
        let code = log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await;
        assert_ne!(code, "throttled", "throttling outlasts the guess window");
        assert_eq!(code, "ok");
    });
}
