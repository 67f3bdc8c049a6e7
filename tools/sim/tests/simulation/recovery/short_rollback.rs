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
