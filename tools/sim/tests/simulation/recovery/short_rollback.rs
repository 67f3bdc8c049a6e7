//! Rollbacks of a whole machine that no signed position at a peer proves.

use futures::future::ready;

use super::*;

/// Changes the password through operators 1 to 3, of which only 1 reaches the other two afterwards.
/// Operator 1 then returns to its state before the change, which no heartbeat has followed.
async fn roll_back_change(simulation: &Simulation) {
    crash_nodes(simulation, &[4, 5]);
    drop_peer_requests(simulation, |sender, _, request| {
        sender == get_name(1) && matches!(request, PeerRequest::Ownership(_))
    });
    let image = simulation.get_disk(get_name(1)).copy_image();
    assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
    simulation.replace_disk(get_name(1), image, StoreOrigin::Intact);
    drop_peer_requests(simulation, |sender, receiver, _| {
        sender.operator.get() > 3 && receiver != get_name(1)
            || receiver.operator.get() > 3 && sender != get_name(1)
    });
    start_nodes(simulation, &[4, 5]);
    simulation.sleep(5 * SECOND).await;
}

#[test]
fn node_that_lost_seconds_revives_no_password_beside_an_informed_peer() {
    let simulation = &start_with_account(1);
    simulation.block_on(async {
        roll_back_change(simulation).await;
        simulation.start(get_name(1));
        simulation.wait_until_ready().await;
        assert_eq!(log_in(simulation, &[1, 4, 5], OLD_PASSWORD).await, "invalid_credentials");
        assert_eq!(get_statistics(simulation, get_name(1)).rollback_count, 0);
    });
}

/// Operator 1 loses the guesses that it answered with 2 and 3, and a registration's vote if `has_write`.
async fn roll_back_guesses(simulation: &Simulation, has_write: bool) {
    roll_back_disk(simulation, has_write).await;
    start_nodes(simulation, &[1]);
    simulation.sleep(10 * SECOND).await;
}

/// [`roll_back_guesses`] without the start of operator 1.
async fn roll_back_disk(simulation: &Simulation, has_write: bool) {
    crash_nodes(simulation, &[4, 5]);
    drop_peer_requests(simulation, |sender, _, request| {
        sender == get_name(1) && matches!(request, PeerRequest::Ownership(_))
    });
    let image = simulation.get_disk(get_name(1)).copy_image();
    for _ in 0..PUBLIC_ATTEMPT_COUNT {
        assert_eq!(log_in(simulation, &[1, 2, 3], "wrong").await, "invalid_credentials");
    }
    if has_write {
        register_account(simulation, "second").await;
    }
    simulation.replace_disk(get_name(1), image, StoreOrigin::Intact);
    drop_peer_requests(simulation, |_, _, _| false);
}

async fn assert_guesses_are_counted(simulation: &Simulation) {
    start_nodes(simulation, &[4, 5]);
    simulation.sleep(10 * SECOND).await;
    assert_eq!(get_statistics(simulation, get_name(1)).rollback_count, 0);
    let result = log_in(simulation, &[1, 4, 5], "wrong").await;
    assert_eq!(result, "throttled", "the guesses of the lost seconds are forgotten");
}

#[test]
fn node_that_lost_a_vote_serves_until_a_takeover_can_restore_its_attempts() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        roll_back_guesses(simulation, true).await;
        register_account(simulation, "third").await;
        // The proof outlasts a restart.
        simulation.restart(get_name(1));
        assert_guesses_are_counted(simulation).await;
        let count_takeovers = || get_statistics(simulation, get_name(1)).takeover_count;
        let takeover_count = count_takeovers();
        simulation.sleep(MINUTE).await;
        assert_eq!(count_takeovers(), takeover_count);
    });
}

#[test]
#[should_panic(expected = "the guesses of the lost seconds are forgotten")]
fn known_issue_node_that_lost_seconds_without_a_vote_keeps_its_attempts() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        roll_back_guesses(simulation, false).await;
        assert_guesses_are_counted(simulation).await;
    });
}

#[test]
#[should_panic(expected = "the guesses of the lost seconds are forgotten")]
fn known_issue_node_whose_lost_vote_a_later_write_has_replaced_keeps_its_attempts() {
    let simulation = &start_with_account(3);
    simulation.block_on(async {
        roll_back_disk(simulation, true).await;
        start_nodes(simulation, &[4]);
        simulation.sleep(10 * SECOND).await;
        let client = create_client(simulation, &[2, 3, 4]);
        let change =
            client.change_password("second", OLD_PASSWORD, NEW_PASSWORD, Default::default());
        assert_eq!(get_code(change.await), "ok");
        start_nodes(simulation, &[1]);
        simulation.sleep(10 * SECOND).await;
        crash_nodes(simulation, &[4]);
        assert_guesses_are_counted(simulation).await;
    });
}

#[test]
fn three_nodes_that_lost_a_vote_at_once_all_take_over_without_accepting_a_loss() {
    for seed in 5..10 {
        let simulation = &start_with_account(seed);
        simulation.block_on(async {
            drop_peer_requests(simulation, |_, _, it| matches!(it, PeerRequest::Ownership(_)));
            let names = [1, 2, 3].map(get_name);
            let images = names.map(|name| simulation.get_disk(name).copy_image());
            crash_nodes(simulation, &[4, 5]);
            assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
            drop_peer_requests(simulation, |sender, _, request| {
                sender.operator.get() <= 3 && matches!(request, PeerRequest::Ownership(_))
            });
            start_nodes(simulation, &[4, 5]);
            simulation.sleep(5 * SECOND).await;
            for (name, image) in names.into_iter().zip(images) {
                simulation.replace_disk(name, image, StoreOrigin::Intact);
            }
            drop_peer_requests(simulation, |_, _, _| false);
            start_nodes(simulation, &[1, 2, 3]);
            simulation.sleep(MINUTE).await;
            for name in names {
                assert!(simulation.get_node(name).is_ready(), "seed {seed}");
                assert_ne!(get_statistics(simulation, name).takeover_count, 0, "seed {seed}");
            }
            assert_eq!(log_in(simulation, &[1, 2, 3], NEW_PASSWORD).await, "ok");
        });
    }
}

#[test]
fn peer_that_stalls_or_refuses_its_feed_delays_a_start_by_two_seconds_at_most() {
    let simulation = &start_with_account(2);
    simulation.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Repair(_))) if call.destination == get_name(2) => pending().boxed(),
        Some((_, PeerRequest::Repair(_))) if call.destination == get_name(3) => {
            ready(Ok(encode(&Err::<(), _>(Refusal::InvalidProof)))).boxed()
        }
        _ => network.transmit(call),
    });
    simulation.restart(get_name(1));
    simulation.advance_time(2 * SECOND);
    assert!(simulation.get_node(get_name(1)).is_ready());
}
