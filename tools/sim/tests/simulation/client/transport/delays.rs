//! Waits and requests that a login must not add to those of a fault.

use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools as _;

use super::*;

#[test]
fn forged_shedding_is_probed_only_at_operators_that_the_client_contacts() {
    for (seed, operator) in (0..8).cartesian_product(3..=5) {
        let fixture = Fixture::new(seed);
        let is_first = AtomicBool::new(true);
        fixture.intercept_packets(move |network, it| {
            match it.destination.operator.get() == operator
                && is_first.swap(false, Ordering::Relaxed)
            {
                true => drop_packet(),
                false => network.transmit_packet(it),
            }
        });
        let relay = Some(fixture.network.add_relay(RelayBehavior::FalseHint(Hint::Overloaded)));
        let config =
            ClientConfig { relay, ..Simulation::build_client_config(&OperatorIndex::ALL[2..]) };
        let driver = fixture.create_client_driver_with(Udp::Absent);
        let client = Client::new(fixture.get_cluster(), driver, config);
        let (result, _) = fixture.log_in_with(&client, PASSWORD, None);
        assert!(result.is_ok(), "seed {seed}, operator {operator}: {:?}", result.err());
    }
}

#[test]
fn reply_that_no_honest_relay_forwards_adds_the_next_carrier_at_once() {
    for body in [ReplyBody::Sealed(vec![0; 64]), ReplyBody::Hint(Hint::TooLarge)] {
        let fixture = Fixture::new(0);
        let forged_body = body.clone();
        fixture.intercept_packets(move |network, it| match it.carrier {
            Carrier::Relay => {
                let reply = ReplyPacket { id: it.packet.get_id(), body: forged_body.clone() };
                ready(Ok(Some(reply))).boxed()
            }
            _ => network.transmit_packet(it),
        });
        let client = fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest));
        let duration = fixture.measure_login(&client);
        assert!(duration < 4 * ROUND_TRIP, "{body:?}: {duration:?}");
    }
}

#[test]
fn late_reservation_is_not_claimed_while_three_finishes_are_outstanding() {
    let fixture = Fixture::new(0);
    // From L/4 entries on, operators reserve instead of evaluating.
    for _ in 0..3 {
        fixture.log_in("wrong password").0.unwrap_err();
    }
    fixture.set_round_trips([20, 20, 20, 50, 50]);
    let driver = fixture.create_client_driver();
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    let client = Client::new(fixture.get_cluster(), Arc::clone(&driver) as _, config);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    // Neither the client nor a third witness can confirm the attempt to the distant operators.
    fixture.scheduler.kill(driver.process);
    fixture.crash(get_name(1));
    fixture.advance_time(10 * SECOND);
    assert_eq!([2, 3, 4, 5].map(|operator| fixture.count_attempts(operator)), [3; 4]);
}

#[test]
fn late_reservation_is_claimed_once_a_finish_is_overdue() {
    let fixture = Fixture::new(0);
    for _ in 0..3 {
        fixture.log_in("wrong password").0.unwrap_err();
    }
    fixture.set_round_trips([20, 20, 20, 50, 50]);
    fixture.delay_requests(|operator, it| delay_if(operator == 1 && is_finish(it), NEVER));
    let (result, duration) = fixture.log_in_with(&fixture.create_client(), PASSWORD, None);
    assert!(result.is_ok() && duration < 300 * MILLISECOND, "{:?} {duration:?}", result.err());
}

/// Returns a client of three operators, of which the last has activated keys that it lacks.
fn create_outdated_client(fixture: &Fixture, relay: Option<RelayBehavior>) -> Client {
    let relay = relay.map(|behavior| fixture.network.add_relay(behavior));
    let mut config = Simulation::build_client_config(&OperatorIndex::ALL[2..]);
    (config.relay, config.refresh_at_login) = (relay, false);
    let client = Client::new(fixture.get_cluster(), fixture.create_client_driver(), config);
    let [_, activated, _] = fixture.prepare_rotation(OperatorIndex::ALL[4]);
    fixture.publish_cluster(activated);
    client
}

#[test]
fn update_that_follows_an_adopted_one_is_fetched_at_once() {
    let fixture = Fixture::new(0);
    let client = create_outdated_client(&fixture, None);
    let first_duration = fixture.log_in_with(&client, PASSWORD, None).1;
    let [_, activated, _] = fixture.prepare_rotation(OperatorIndex::ALL[3]);
    fixture.publish_cluster(activated);
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    assert!(result.is_ok() && duration <= first_duration + ROUND_TRIP, "{duration:?}");
}

#[test]
fn adopted_update_ends_the_backoff() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        let client = create_outdated_client(&fixture, None);
        let (scheduler, delay) = (Arc::clone(&fixture.scheduler), 3 * SECOND);
        let end_time = scheduler.get_elapsed_time() + delay;
        fixture.delay_requests(move |_, request| {
            let remaining = end_time.saturating_sub(scheduler.get_elapsed_time());
            delay_if(is_download(request), remaining)
        });
        let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
        assert!(result.is_ok() && duration < delay + 6 * ROUND_TRIP, "seed {seed}: {duration:?}");
    }
}

#[test]
fn unsealed_request_for_the_document_does_not_replace_the_sealed_one() {
    let fixture = Fixture::new(0);
    let client = create_outdated_client(&fixture, Some(RelayBehavior::Honest));
    // The second request on a channel is the sealed one for the document.
    fixture.intercept_packets(|network, it| match it.carrier {
        Carrier::Relay if get_counter(&it) == 1 => answer_with_hint(&it, Hint::UnknownKey),
        _ => network.transmit_packet(it),
    });
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    assert!(result.is_ok() && duration < SECOND, "{:?} {duration:?}", result.err());
}
