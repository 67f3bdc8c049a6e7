//! What losses, stalls and outages cost a login in time, and a node in packets and entries.

use std::sync::atomic::{AtomicBool, Ordering};

use itertools::{Itertools as _, iproduct};
use splitpass_protocol::message::Refusal;

use super::*;

/// Loses the first copy of the request with `counter` to `operator`.
fn lose_first_copy(fixture: &Fixture, operator: u8, counter: u32) -> Capture {
    let is_first = AtomicBool::new(true);
    fixture.intercept_packets(move |network, it| {
        let is_match = (it.destination, get_counter(&it)) == (get_name(operator), counter);
        match is_match && is_first.swap(false, Ordering::Relaxed) {
            true => drop_packet(),
            false => network.transmit_packet(it),
        }
    })
}

/// Returns the most packets that one node got on `carrier`.
fn count_max_packets(capture: &Capture, carrier: Carrier) -> usize {
    capture.list_receivers(carrier).into_iter().counts().into_values().max().unwrap_or(0)
}

#[test]
fn one_loss_without_a_spare_operator_or_history_costs_about_one_round_trip() {
    for (round_trip_ms, counter) in iproduct!([5, 20, 55, 100], 0..2) {
        let fixture = Fixture::new(0);
        fixture.set_round_trips([round_trip_ms; 5]);
        [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
        // A random sync would be part of the measured round trip, and differ between the logins.
        (1..=3).for_each(|operator| {
            fixture.get_disk(get_name(operator)).set_sync_latency(Duration::ZERO)
        });
        let measure = || fixture.measure_login(&fixture.create_routed_client(Udp::Open, None));
        let normal_duration = measure();
        lose_first_copy(&fixture, 1, counter);
        let cost = measure() - normal_duration;
        // The start's round trip is a guess from other operators', so it has the margin twice.
        let limit_ms = [round_trip_ms * 8 / 5 + 26, round_trip_ms * 5 / 4 + 13][counter as usize];
        assert!(cost <= limit_ms * MILLISECOND, "{round_trip_ms} ms, request {counter}: {cost:?}");
    }
}

#[test]
fn third_operator_that_loses_an_early_connection_and_all_datagrams_gets_a_second_connection() {
    let fixture = Fixture::new(0);
    let is_first_connection = AtomicBool::new(true);
    fixture.intercept_packets(move |network, it| {
        let is_lost = it.destination == get_name(3)
            && (it.carrier == Carrier::Datagram
                || is_first_connection.swap(false, Ordering::Relaxed));
        if is_lost { drop_packet() } else { network.transmit_packet(it) }
    });
    // No datagram arrives within 250 ms, so the client connects to all operators.
    fixture.set_round_trips([300; 5]);
    fixture.measure_login(&fixture.create_client_through(&[1, 2, 3]));
}

#[test]
fn each_round_ends_with_its_own_three_fastest_operators() {
    for (start_stall, finish_stall) in iproduct!(2..=4, 2..=4).filter(|it| it.0 != it.1) {
        let fixture = Fixture::new(1);
        fixture.set_round_trips([10, 20, 20, 20, 100]);
        fixture.pause(get_name(1));
        fixture.delay_requests(move |operator, request| match is_finish(request) {
            true => delay_if(operator == finish_stall, SECOND / 2),
            false => delay_if(operator == start_stall, 150 * MILLISECOND),
        });
        let capture = fixture.capture_packets();
        let duration = fixture.measure_login(&fixture.create_routed_client(Udp::Open, None));
        // The distant operator's two round trips, or the stalled start and its finish.
        assert!(duration < 205 * MILLISECOND, "{start_stall}, {finish_stall}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
    }
}

#[test]
fn stall_of_every_node_for_500_ms_costs_each_two_more_datagrams_per_request() {
    let fixture = Fixture::new(2);
    fixture.measure_login(&fixture.client);
    fixture.delay_requests(|_, request| delay_if(is_finish(request), SECOND / 2));
    let capture = fixture.capture_packets();
    fixture.measure_login(&fixture.client);
    assert!(count_max_packets(&capture, Carrier::Datagram) <= 2 + 2);
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn login_that_fails_for_10_s_costs_a_node_at_most_12_datagrams_and_10_connections() {
    for (seed, fault, down_count) in iproduct!(0..4, ["silence", "reset", "hint", "refusal"], 3..=5)
    {
        let fixture = Fixture::new(seed);
        fixture.edit_replies(move |operator, reply| {
            if operator <= down_count {
                reply.result = Err(Refusal::Overloaded);
            }
        });
        let capture = fixture.intercept_packets(move |network, it| match (fault, it.carrier) {
            _ if it.destination.operator.get() > down_count => network.transmit_packet(it),
            ("refusal", _) => network.transmit_packet(it),
            ("hint", _) => answer_with_hint(&it, Hint::Overloaded),
            ("reset", Carrier::Https) => ready(Err(CarrierError("reset".to_owned()))).boxed(),
            _ => drop_packet(),
        });
        fixture.log_in(PASSWORD).0.unwrap_err();
        let counts = [Carrier::Datagram, Carrier::Https].map(|it| count_max_packets(&capture, it));
        assert!(counts[0] <= 12 && counts[1] <= 10, "{fault} at {down_count}: {counts:?}");
    }
}

#[test]
fn wrong_password_takes_one_round_trip_to_the_slowest_operator() {
    for (slowest_ms, relay) in iproduct!([20, 70, 120, 180], [None, Some(RelayBehavior::Honest)]) {
        let fixture = Fixture::new(3);
        fixture.set_round_trips([5, 10, 15, 20, slowest_ms]);
        let client = fixture.create_routed_client(Udp::Open, relay);
        let (result, duration) = fixture.log_in_with(&client, "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        assert!(duration < (slowest_ms + 10) * MILLISECOND, "{slowest_ms} ms: {duration:?}");
    }
}

#[test]
fn short_timeout_does_not_turn_a_wrong_password_into_unavailable() {
    for timeout_ms in [300, 1000, 1700, 2000] {
        let fixture = Fixture::new(4);
        fixture.pause(get_name(5));
        let client = fixture.configure_client(|config| config.timeout = timeout_ms * MILLISECOND);
        let (result, duration) = fixture.log_in_with(&client, "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials, "{timeout_ms} ms");
        let max_duration = (timeout_ms * MILLISECOND).max(2 * SECOND - MILLISECOND);
        assert!(duration <= max_duration, "{timeout_ms} ms: {duration:?}");
    }
}

#[test]
fn password_that_is_repeated_through_an_outage_is_one_attempt_and_its_success_removes_it() {
    let fixture = Fixture::new(5);
    let client = fixture.configure_client(|config| config.is_single_user = true);
    let shed_at = |operators: &'static [u8]| {
        fixture.intercept_packets(move |network, it| {
            let is_start = get_counter(&it) == 0 || operators.len() > 1;
            match operators.contains(&it.destination.operator.get()) && is_start {
                true => answer_with_hint(&it, Hint::Overloaded),
                false => network.transmit_packet(it),
            }
        })
    };
    shed_at(&[3, 4, 5]);
    for _ in 0..5 {
        assert!(matches!(
            fixture.log_in_with(&client, PASSWORD, None).0,
            Err(ClientError::Unavailable(_))
        ));
        fixture.advance_time(6 * TIMEOUT);
    }
    assert_eq!(fixture.list_attempt_counts(), [1, 1, 0, 0, 0]);
    shed_at(&[1]);
    fixture.measure_login(&client);
    assert_eq!(fixture.list_attempt_counts(), [0; 5]);
}

#[test]
fn blinded_element_is_kept_only_by_a_single_user_for_consecutive_tries_without_a_verdict() {
    let fixture = Fixture::new(6);
    let device = fixture.configure_client(|config| config.is_single_user = true);
    let get_element = |client: &Client, password, is_refused| {
        fixture.edit_replies(move |operator, reply| {
            if is_refused && operator > 1 {
                reply.result = Err(Refusal::Throttled {
                    retry_after_s: 60,
                    version_tag: splitpass_crypto::Digest([0; 32]),
                });
            }
        });
        let _ = fixture.log_in_with(client, password, None);
        fixture.list_starts()[0].ke1.get_blinded_element()
    };
    let first = get_element(&device, PASSWORD, true);
    for password in [PASSWORD, "wrong", PASSWORD] {
        let element = get_element(&device, password, true);
        assert_eq!(element, first, "an operator could compare guesses that nobody counts");
    }
    assert_eq!(get_element(&device, PASSWORD, false), first);
    assert_ne!(get_element(&device, PASSWORD, false), first);
    assert_ne!(get_element(&device, "wrong", false), get_element(&device, "wrong", false));
    for back_end in [&fixture.client, &device.for_legacy_accounts()] {
        assert_ne!(get_element(back_end, PASSWORD, true), get_element(back_end, PASSWORD, true));
    }
}
