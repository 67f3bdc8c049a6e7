//! Clock steps, suspensions and downtime.

mod downtime;
mod known_issues;

use futures::future::join;

use super::*;

const HOUR_MS: i64 = 3_600_000;

async fn is_throttling(simulation: &Simulation, operator: u8) -> bool {
    let mut guess = prepare_guess(simulation);
    guess.request.timestamp = simulation.get_node(get_name(operator)).get_time();
    matches!(send_guess(&mut guess, operator).await, Err(Refusal::Throttled { .. }))
}

/// Returns how far the node's time is from the true time.
fn measure_error(simulation: &Simulation, operator: u8) -> Duration {
    let true_time = simulation.create_client_driver().clock.get_wall_time();
    simulation.get_node(get_name(operator)).get_time().abs_diff(true_time)
}

#[test]
fn step_stops_evaluations_until_two_peers_confirm_the_time() {
    for offset_ms in [-2 * HOUR_MS, -20_000, 2000, 2 * HOUR_MS] {
        let simulation = &start_with_account(1);
        simulation.block_on(async {
            crash_nodes(simulation, &[3, 4, 5]);
            simulation.get_clock(get_name(1)).set_wall_offset(offset_ms);
            assert!(is_refusing(simulation, 1).await);
            simulation.sleep(MINUTE).await;
            assert!(is_refusing(simulation, 1).await, "one peer confirmed the time");

            simulation.start(get_name(3));
            simulation.sleep(5 * SECOND).await;
            assert!(measure_error(simulation, 1) < SECOND / 10);
            assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        });
    }
}

#[test]
fn node_that_is_cut_off_keeps_its_time_after_a_small_step_back_and_still_notices_a_suspension() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        simulation.partition(&[get_name(1)]);
        simulation.get_clock(get_name(1)).set_wall_offset(-2000);
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        assert!(measure_error(simulation, 1) < SECOND / 10);
        simulation.suspend(get_name(1), 2 * SECOND).await;
        simulation.sleep(MINUTE).await;
        assert!(is_refusing(simulation, 1).await);
    });
}

#[test]
fn restart_does_not_end_the_wait_for_confirmation() {
    let simulation = &start_with_account(2);
    simulation.block_on(async {
        simulation.partition(&[get_name(1)]);
        simulation.get_clock(get_name(1)).set_wall_offset(HOUR_MS);
        simulation.sleep(5 * SECOND).await;
        simulation.restart(get_name(1));
        simulation.sleep(MINUTE).await;
        assert!(is_refusing(simulation, 1).await);
        simulation.network.heal();
        simulation.wait_until_ready().await;
        assert!(measure_error(simulation, 1) < SECOND / 10);
    });
}

#[test]
fn step_frees_no_attempt_even_at_all_five_operators() {
    for stepped_count in [1, 2, 3, 5] {
        let simulation = &start_with_account(3);
        simulation.block_on(async {
            exhaust_guesses(simulation, &[1, 2, 3]).await;
            for operator in 1..=stepped_count {
                simulation.get_clock(get_name(operator)).set_wall_offset(2 * HOUR_MS);
            }
            simulation.sleep(MINUTE).await;
            assert!(is_throttling(simulation, 1).await);
            // The time follows a majority of the operators, and no minority.
            assert_eq!(measure_error(simulation, 1) > MINUTE, stepped_count >= 3);

            simulation.restart(get_name(1));
            simulation.sleep(MINUTE).await;
            assert!(is_throttling(simulation, 1).await);
        });
    }
}

#[test]
fn step_during_downtime_frees_no_attempt() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        simulation.crash(get_name(1));
        // One peer with the same wrong clock is not enough.
        for operator in [1, 2] {
            simulation.get_clock(get_name(operator)).set_wall_offset(2 * HOUR_MS);
        }
        simulation.partition(&[get_name(1)]);
        simulation.start(get_name(1));
        simulation.sleep(MINUTE).await;
        assert!(is_throttling(simulation, 1).await);
        simulation.network.heal();
        simulation.sleep(MINUTE).await;
        assert!(measure_error(simulation, 1) < SECOND / 10);
        assert!(is_throttling(simulation, 1).await);
    });
}

#[test]
fn downtime_counts_once_two_peers_agree_with_the_wall_clock() {
    let simulation = &start_with_account(5);
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        crash_nodes(simulation, &[1, 2, 3, 4, 5]);
        simulation.sleep(62 * MINUTE).await;
        start_nodes(simulation, &[1, 2]);
        simulation.sleep(10 * SECOND).await;
        assert!(is_throttling(simulation, 1).await);
        simulation.start(get_name(3));
        simulation.sleep(10 * SECOND).await;
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn suspended_node_does_not_evaluate_a_context_from_before_the_suspension() {
    let simulation = &start_with_account(6);
    simulation.block_on(async {
        let mut guess = prepare_guess(simulation);
        let late_request = async {
            simulation.sleep(10 * MINUTE - SECOND).await;
            send_guess(&mut guess, 1).await
        };
        let ((), result) = join(simulation.suspend(get_name(1), 10 * MINUTE), late_request).await;
        assert!(matches!(result, Err(Refusal::NotReady(_))), "{result:?}");
        simulation.wait_until_ready().await;
        assert_eq!(send_guess(&mut guess, 1).await, Err(Refusal::ClockSkew));
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        assert_eq!(get_statistics(simulation, get_name(1)).takeover_count, 0);
    });
}

#[test]
fn suspension_counts_only_if_three_peers_have_had_no_step() {
    for (stepped_operators, is_credited) in [(&[][..], true), (&[2], true), (&[2, 3], false)] {
        let simulation = &start_with_account(2);
        simulation.block_on(async {
            exhaust_guesses(simulation, &[1, 2, 3]).await;
            let step_clocks = async {
                simulation.sleep(MINUTE).await;
                for operator in stepped_operators {
                    simulation.get_clock(get_name(*operator)).set_wall_offset(2000);
                }
            };
            join(simulation.suspend(get_name(1), 70 * MINUTE), step_clocks).await;
            simulation.sleep(10 * SECOND).await;
            simulation.wait_until_ready().await;
            assert_eq!(is_throttling(simulation, 1).await, !is_credited, "{stepped_operators:?}");
        });
    }
}

#[test]
fn paused_process_answers_at_once_without_peers() {
    let simulation = &start_with_account(7);
    simulation.block_on(async {
        simulation.pause(get_name(1));
        simulation.sleep(10 * MINUTE).await;
        simulation.partition(&[get_name(1)]);
        simulation.resume(get_name(1));
        assert!(!is_refusing(simulation, 1).await);
    });
}

#[test]
fn three_ready_operators_commit_a_change_beside_a_clock_that_is_four_seconds_fast() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        simulation.crash(get_name(1));
        simulation.get_clock(get_name(1)).set_wall_offset(4000);
        simulation.start(get_name(1));
        simulation.sleep(10 * SECOND).await;
        simulation.wait_until_ready().await;
        crash_nodes(simulation, &[4, 5]);
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
        let code = change_password(simulation, &[1, 2, 3]).await;
        assert_eq!(code, "ok", "one fast clock blocks the writes of three ready operators");
    });
}

#[test]
fn two_clocks_that_are_seconds_off_move_no_other_operator() {
    let simulation = &start_with_account(9);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        [4, 5].iter().for_each(|it| simulation.get_clock(get_name(*it)).set_wall_offset(14_000));
        start_nodes(simulation, &[4, 5]);
        simulation.sleep(10 * SECOND).await;
        assert!((1..=5).all(|it| measure_error(simulation, it) < SECOND / 10));
    });
}

#[test]
fn small_correction_survives_a_restart_beside_too_few_correct_clocks() {
    for (fast, stopped) in [(&[4, 5][..], &[1][..]), (&[5], &[1, 2])] {
        let simulation = &start_with_account(10);
        simulation.block_on(async {
            let restart_with_offset = async |offset_ms| {
                for name in fast.iter().copied().map(get_name) {
                    simulation.crash(name);
                    simulation.sleep(10 * SECOND).await;
                    simulation.get_clock(name).set_wall_offset(offset_ms);
                    simulation.start(name);
                    simulation.sleep(20 * SECOND).await;
                }
            };
            restart_with_offset(5000).await;
            crash_nodes(simulation, stopped);
            // In the second restart, the administrators have corrected the clocks.
            for offset_ms in [5000, 0] {
                restart_with_offset(offset_ms).await;
                let is_correct = |it: &u8| measure_error(simulation, *it) < SECOND / 10;
                assert!(fast.iter().all(is_correct), "{fast:?}, {offset_ms}");
            }
        });
    }
}

#[test]
fn pause_during_a_round_of_heartbeats_does_not_move_the_time() {
    let simulation = &start_with_account(11);
    simulation.block_on(async {
        // A round begins when the node resumes, so the next pause falls within it.
        for _ in 0..4 {
            simulation.pause(get_name(1));
            simulation.sleep(8 * SECOND).await;
            simulation.resume(get_name(1));
            simulation.sleep(Duration::from_micros(100)).await;
            assert!(measure_error(simulation, 1) < SECOND / 10);
        }
    });
}
