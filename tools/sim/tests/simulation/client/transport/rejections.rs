//! When a password that opens nothing causes a connection, and what two liars gain from that time.

use itertools::iproduct;
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;
use crate::client::login::outages::{OUTAGE_DURATION, install_liars};

#[test]
fn two_liars_do_not_reject_the_password_where_udp_to_honest_operators_is_blocked_or_shed() {
    for (blocked, is_shed) in iproduct!([&[5][..], &[4, 5]], [false, true]) {
        let fixture = Fixture::new(5);
        Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::ForeignEnvelope).install();
        fixture.intercept_packets(move |network, it| {
            match it.carrier == Carrier::Datagram
                && blocked.contains(&it.destination.operator.get())
            {
                true if is_shed => answer_with_hint(&it, Hint::Overloaded),
                true => drop_packet(),
                false => network.transmit_packet(it),
            }
        });
        fixture.measure_login(&fixture.client);
    }
}

/// Returns the error of a correct password beside two liars, whose requests take `liar_delay`. Only HTTPS
/// reaches operator 5, and its first request takes `connection_delay`.
fn log_in_over_slow_connection(
    seed: u64,
    liar_delay: Duration,
    connection_delay: Duration,
) -> Option<ClientError> {
    let fixture = Fixture::new(seed);
    install_liars(&fixture);
    let (scheduler, open_time) = (Arc::clone(&fixture.scheduler), Mutex::new(None));
    let liar_time = scheduler.get_elapsed_time() + liar_delay;
    fixture.intercept_packets(move |network, it| {
        let (now, network) = (scheduler.get_elapsed_time(), Arc::clone(network));
        let arrival_time = match (it.destination.operator.get(), it.carrier) {
            (1 | 2, _) => liar_time,
            (5, Carrier::Datagram) => return drop_packet(),
            (5, _) => *open_time.lock().get_or_insert(now + connection_delay),
            _ => now,
        };
        let delay = scheduler.sleep(arrival_time.saturating_sub(now));
        delay.then(move |()| network.transmit_packet(it)).boxed()
    });
    fixture.log_in_with(&fixture.create_routed_client(Udp::Open, None), PASSWORD, None).0.err()
}

#[test]
fn two_liars_do_not_reject_the_password_beside_an_operator_that_has_only_a_slow_connection() {
    for delay_ms in [1500, 2500, 7000, 8500] {
        let error = log_in_over_slow_connection(5, Duration::ZERO, delay_ms * MILLISECOND);
        assert_eq!(error, None, "{delay_ms} ms");
    }
}

#[test]
fn two_liars_that_evaluate_late_leave_a_slow_connection_4_s() {
    for (seed, liar_delay_ms) in iproduct!(0..3, [900, 1500, 3200, 5250]) {
        let error = log_in_over_slow_connection(seed, liar_delay_ms * MILLISECOND, 4 * SECOND);
        assert_eq!(error, None, "seed {seed}, {liar_delay_ms} ms");
    }
}

/// The liars keep reporting an outage, and the two honest members only while it lasts.
#[test]
fn operator_that_only_https_reaches_gets_a_connection_once_its_peers_hear_it_again() {
    let fixture = Fixture::new(9);
    install_liars(&fixture);
    fixture.pause(get_name(5));
    fixture.advance_time(3 * SECOND);
    fixture.intercept_packets(|network, it| {
        match it.destination == get_name(5) && it.carrier == Carrier::Datagram {
            true => drop_packet(),
            false => network.transmit_packet(it),
        }
    });
    let resume = fixture.sleep(3 * SECOND).map(|()| fixture.resume(get_name(5)));
    let request = SessionRequest::default();
    let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
    fixture.block_on(futures::future::join(login, resume)).0.unwrap();
}

#[test]
fn operator_stays_stalled_when_a_later_heartbeat_fails_early() {
    let fixture = Fixture::new(12);
    fixture.pause(get_name(1));
    fixture.advance_time(3 * SECOND);
    fixture.crash(get_name(1));
    fixture.advance_time(2 * SECOND);
    let capture = fixture.capture_packets();
    assert_eq!(fixture.log_in("wrong").0.unwrap_err(), ClientError::InvalidCredentials);
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn wrong_password_is_reported_within_2_s_of_a_crash() {
    let fixture = Fixture::new(10);
    fixture.crash(get_name(1));
    fixture.advance_time(3 * SECOND);
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(duration <= 2 * SECOND, "{duration:?}");
}

#[test]
fn wrong_password_beside_a_paused_and_a_shedding_operator_waits_for_a_retry_without_a_connection() {
    let fixture = Fixture::new(11);
    fixture.pause(get_name(1));
    fixture.advance_time(OUTAGE_DURATION);
    // The node sheds the first five shedding tags that it sees.
    let shed_tags = Mutex::new(Vec::new());
    let capture = fixture.intercept_packets(move |network, it| {
        let RequestBody::Sealed(sealed) = &it.packet.body else { panic!("{:?}", it.packet) };
        let mut shed_tags = shed_tags.lock();
        if shed_tags.len() < 5 && !shed_tags.contains(&sealed.shedding_tag) {
            shed_tags.push(sealed.shedding_tag);
        }
        match it.destination == get_name(2) && shed_tags.contains(&sealed.shedding_tag) {
            true => answer_with_hint(&it, Hint::Overloaded),
            false => network.transmit_packet(it),
        }
    });
    assert_eq!(fixture.log_in("wrong").0.unwrap_err(), ClientError::InvalidCredentials);
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn wrong_password_is_reported_within_600_ms_and_without_a_connection_in_an_outage() {
    for (operator, has_relay) in iproduct!(1..=5, [false, true]) {
        let fixture = Fixture::new(6);
        fixture.set_round_trips([8, 30, 60, 80, 110]);
        fixture.pause(get_name(operator));
        fixture.advance_time(OUTAGE_DURATION);
        let relay = has_relay.then(|| fixture.network.add_relay(RelayBehavior::Honest));
        let transport = has_relay.then_some(Carrier::Relay);
        let client = fixture.configure_client(|it| (it.relay, it.transport) = (relay, transport));
        let capture = fixture.capture_packets();
        let (result, duration) =
            fixture.log_in_with(&client.with_empty_route_cache(), "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        assert!(duration < 600 * MILLISECOND, "operator {operator}, {has_relay}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
    }
}

#[test]
fn wrong_password_opens_no_connection_once_the_heartbeats_of_a_paused_operator_time_out() {
    for (pause_s, timeout_s) in iproduct!([3, 6, 9], [5, 10]) {
        let fixture = Fixture::new(7);
        fixture.pause(get_name(1));
        fixture.advance_time(pause_s * SECOND);
        let capture = fixture.capture_packets();
        let client = fixture.configure_client(|config| config.timeout = timeout_s * SECOND);
        let (result, duration) = fixture.log_in_with(&client, "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        // The last answered heartbeat may precede the pause by 1 s.
        let expected_duration = ((9 - pause_s) * SECOND).min(timeout_s * SECOND);
        assert!(
            (expected_duration..expected_duration + 3 * SECOND).contains(&duration),
            "{pause_s} s, {timeout_s} s: {duration:?}"
        );
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0], "{pause_s} s, {timeout_s} s");
    }
}

/// Its peers miss the fifth operator, but it answers the client within three round trips, or sheds.
#[test]
fn two_liars_do_not_reject_the_password_beside_a_partitioned_operator_that_sends_anything() {
    for is_shed in [false, true] {
        let fixture = Fixture::new(8);
        Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::ForeignEnvelope).install();
        fixture.partition(&[get_name(5)]);
        fixture.advance_time(OUTAGE_DURATION);
        fixture.set_round_trips([150, 150, 150, 150, if is_shed { 150 } else { 430 }]);
        fixture.intercept_packets(move |network, it| {
            match is_shed && it.destination == get_name(5) && get_counter(&it) == 0 {
                true => answer_with_hint(&it, Hint::Overloaded),
                false => network.transmit_packet(it),
            }
        });
        fixture.measure_login(&fixture.create_routed_client(Udp::Open, None));
    }
}
