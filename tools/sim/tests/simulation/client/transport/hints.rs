//! Hints and errors, which anyone on the path can forge, change only routes and timing.

use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools as _;
use splitpass_protocol::transport::Cookie;
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

const HINTS: [Hint; 6] = [
    Hint::Cookie(Cookie([1; 16])),
    Hint::TooLarge,
    Hint::UnknownKey,
    Hint::Overloaded,
    Hint::RateLimited,
    Hint::Unreachable,
];

#[test]
fn cookie_costs_one_round_trip_once() {
    let (fixture, cookie) = (Fixture::new(0), Cookie([7; 16]));
    let capture = fixture.intercept_packets(move |network, transmission| {
        match transmission.packet.cookie == Some(cookie) {
            true => network.transmit_packet(transmission),
            false => answer_with_hint(&transmission, Hint::Cookie(cookie)),
        }
    });
    for expected_count in [15, 25] {
        assert!(fixture.measure_login(&fixture.client) < 3 * ROUND_TRIP);
        assert_eq!(capture.list_transmissions().len(), expected_count);
    }
}

#[test]
fn forged_hint_on_every_datagram_leads_to_https_after_few_packets_unless_it_claims_shedding() {
    let hints = HINTS.into_iter().filter(|it| !matches!(it, Hint::Overloaded | Hint::RateLimited));
    // A client whose datagrams have just worked connects only after a third of its timeout.
    let limits = [(false, 3 * SECOND, 80), (true, TIMEOUT / 3 + 5 * ROUND_TRIP, 90)];
    for (hint, (has_history, max_duration, max_count)) in hints.cartesian_product(limits) {
        let fixture = Fixture::new(1);
        let capture =
            fixture.intercept_packets(move |network, transmission| match transmission.carrier {
                Carrier::Datagram => answer_with_hint(&transmission, hint),
                _ => network.transmit_packet(transmission),
            });
        let fresh_client = fixture.client.with_empty_route_cache();
        let duration =
            fixture.measure_login(if has_history { &fixture.client } else { &fresh_client });
        let packet_count = capture.list_transmissions().len();
        assert!(
            duration < max_duration && packet_count < max_count,
            "{hint:?}, {has_history}: {duration:?}, {packet_count}"
        );
    }
}

#[test]
fn shed_login_backs_off_with_new_tags_and_names_the_hint() {
    for hint in [Hint::Overloaded, Hint::RateLimited] {
        let fixture = Fixture::new(2);
        let capture = fixture.intercept_packets(move |_, it| answer_with_hint(&it, hint));
        let text = fixture.log_in(PASSWORD).0.unwrap_err().to_string();
        assert_eq!(text.matches(&hint.to_string()).count(), 5, "{text}");

        let get_tag = |transmission: &Transmission| match &transmission.packet.body {
            RequestBody::Sealed(sealed) => sealed.shedding_tag,
            body => panic!("{body:?}"),
        };
        let packets = capture.0.lock();
        let datagrams = packets.iter().filter(|it| it.1.carrier == Carrier::Datagram);
        let rounds =
            datagrams.map(|(time, it)| (*time, get_tag(it))).dedup_with_count().collect_vec();
        let counts = rounds.iter().map(|(count, _)| *count).collect_vec();
        assert!(matches!(counts[..], [5, 1, 1] | [5, 1, 1, 1]), "{rounds:?}");
        for ((_, earlier), (_, later)) in rounds.iter().tuple_windows() {
            assert!(later.0 - earlier.0 >= 320 * MILLISECOND && later.1 != earlier.1, "{rounds:?}");
        }
        assert!(packets.iter().all(|it| it.1.carrier == Carrier::Datagram));
    }
}

#[test]
fn retry_goes_to_all_operators_once_one_has_answered_it_although_another_still_sheds() {
    for (seed, liar) in (0..4).cartesian_product(1..=5) {
        let fixture = Fixture::new(seed);
        let scheduler = Arc::clone(&fixture.scheduler);
        let end_time = scheduler.get_elapsed_time() + 300 * MILLISECOND;
        fixture.intercept_packets(move |network, it| {
            let is_shed =
                scheduler.get_elapsed_time() < end_time || it.destination.operator.get() == liar;
            match it.carrier {
                Carrier::Https => drop_packet(),
                _ if is_shed => answer_with_hint(&it, Hint::Overloaded),
                _ => network.transmit_packet(it),
            }
        });
        let duration = fixture.measure_login(&fixture.client);
        assert!(duration < 6 * SECOND, "seed {seed}, liar {liar}: {duration:?}");
    }
}

#[test]
fn login_with_a_short_timeout_retries_again_after_a_shed_retry() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        fixture.intercept_packets(|network, it| {
            match (it.destination.operator.get(), get_counter(&it)) {
                (1 | 2, _) => drop_packet(),
                (3, ..2) => answer_with_hint(&it, Hint::Overloaded),
                _ => network.transmit_packet(it),
            }
        });
        fixture.measure_login(&fixture.configure_client(|config| config.timeout = 3 * SECOND));
    }
}

#[test]
fn sustained_shedding_causes_few_datagrams_and_connections() {
    // A saturated node also resets connections, and under a flood only some operators send hints.
    let cases = [(false, 0), (true, 0), (true, 2), (true, 3), (true, 4)];
    let counts = cases.map(|(resets_connections, silent_count)| {
        let fixture = Fixture::new(9);
        let capture = fixture.intercept_packets(move |_, it| match it.carrier {
            Carrier::Https if resets_connections => {
                ready(Err(CarrierError("connection reset".to_owned()))).boxed()
            }
            Carrier::Datagram if it.destination.operator.get() <= silent_count => drop_packet(),
            _ => answer_with_hint(&it, Hint::Overloaded),
        });
        fixture.log_in(PASSWORD).0.unwrap_err();
        let packets = capture.0.lock().clone();
        let connection = packets.iter().find(|it| it.1.carrier == Carrier::Https);
        let [datagram_count, connection_count] =
            [Carrier::Datagram, Carrier::Https].map(|it| capture.list_receivers(it).len());
        (silent_count, datagram_count, connection_count, connection.map(|it| it.0 - packets[0].0))
    });
    for (silent_count, datagram_count, connection_count, connection_delay) in counts {
        let limits = if silent_count <= 2 { (20, 0) } else { (40, 10) };
        assert!(datagram_count <= limits.0 && connection_count <= limits.1, "{counts:?}");
        assert!(connection_delay.is_none_or(|delay| delay >= TIMEOUT / 3), "{counts:?}");
    }
}

#[test]
fn sustained_shedding_through_a_relay_causes_few_connections() {
    let fixture = Fixture::new(10);
    let relay = Some(RelayBehavior::FalseHint(Hint::Overloaded));
    let client = fixture.create_routed_client(Udp::Absent, relay);
    let reset = || CarrierError("connection reset".to_owned());
    let capture = fixture.intercept_packets(move |_, _| ready(Err(reset())).boxed());
    let request = Default::default();
    fixture.block_on(client.login(USERNAME, PASSWORD, &request, Default::default())).unwrap_err();
    let receivers = capture.list_receivers(Carrier::Https);
    assert!(receivers.len() == 5 && receivers.iter().all_unique(), "{receivers:?}");
}

#[test]
fn one_forged_hint_and_one_lost_datagram_cost_under_a_second() {
    let fixture = Fixture::new(11);
    let has_lost = AtomicBool::new(false);
    fixture.intercept_packets(move |network, it| match it.destination.operator.get() {
        1 => answer_with_hint(&it, Hint::Overloaded),
        2 => drop_packet(),
        3 if !has_lost.swap(true, Ordering::Relaxed) => drop_packet(),
        _ => network.transmit_packet(it),
    });
    let duration = fixture.measure_login(&fixture.client);
    assert!(duration < SECOND, "{duration:?}");
}

#[test]
fn forged_hints_of_two_operators_do_not_hide_that_a_third_has_returned() {
    for (seed, has_udp) in (0..20).cartesian_product([true, false]) {
        let fixture = Fixture::new(seed);
        let scheduler = Arc::clone(&fixture.scheduler);
        let return_time = scheduler.get_elapsed_time() + 3900 * MILLISECOND;
        fixture.intercept_packets(move |network, it| {
            let is_down = scheduler.get_elapsed_time() < return_time;
            match (it.destination.operator.get(), it.carrier) {
                (1 | 2, _) => answer_with_hint(&it, Hint::Overloaded),
                (3, Carrier::Https) if is_down => {
                    ready(Err(CarrierError("connection refused".to_owned()))).boxed()
                }
                (3, Carrier::Datagram) if is_down || !has_udp => drop_packet(),
                _ => network.transmit_packet(it),
            }
        });
        fixture.log_in(PASSWORD).0.unwrap();
    }
}

#[test]
fn connection_that_failed_before_the_third_reply_does_not_exclude_an_operator() {
    for (seed, has_udp) in (0..20).cartesian_product([true, false]) {
        let fixture = Fixture::new(seed);
        Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::ForeignEnvelope).install();
        let scheduler = Arc::clone(&fixture.scheduler);
        let return_time = scheduler.get_elapsed_time() + 2400 * MILLISECOND;
        fixture.intercept_packets(move |network, it| {
            let downtime = return_time.saturating_sub(scheduler.get_elapsed_time());
            let (is_down, network) = (!downtime.is_zero(), Arc::clone(network));
            match (it.destination.operator.get(), it.carrier) {
                (1, Carrier::Datagram) if is_down => answer_with_hint(&it, Hint::Overloaded),
                // The liars reply as soon as operator 5 has returned.
                (1 | 2, _) => {
                    scheduler.sleep(downtime).then(move |()| network.transmit_packet(it)).boxed()
                }
                (5, Carrier::Https) if is_down => {
                    ready(Err(CarrierError("connection refused".to_owned()))).boxed()
                }
                (5, Carrier::Datagram) if is_down || !has_udp => drop_packet(),
                _ => network.transmit_packet(it),
            }
        });
        assert_eq!(fixture.log_in(PASSWORD).0.err(), None, "seed {seed}, has_udp: {has_udp}");
    }
}

#[test]
fn forged_hints_and_resets_do_not_let_two_liars_reject_the_password() {
    for hint in HINTS.map(Some).into_iter().chain([None]) {
        let fixture = Fixture::new(3);
        fixture.edit_replies(corrupt_evaluations(2));
        // The two honest operators that the verdict lacks are slow, and only datagrams reach them.
        let scheduler = Arc::clone(&fixture.scheduler);
        fixture.intercept_packets(move |network, transmission| {
            let network = Arc::clone(network);
            match (transmission.destination.operator.get() >= 4, transmission.carrier, hint) {
                (false, ..) => network.transmit_packet(transmission),
                (_, Carrier::Datagram, _) => {
                    let delay = scheduler.sleep(1600 * MILLISECOND);
                    delay.then(move |()| network.transmit_packet(transmission)).boxed()
                }
                (.., Some(hint)) => answer_with_hint(&transmission, hint),
                (.., None) => ready(Err(CarrierError("connection reset".to_owned()))).boxed(),
            }
        });
        let result = fixture.log_in(PASSWORD).0;
        assert!(result.is_ok(), "{hint:?}: {result:?}");
    }
}

#[test]
fn write_whose_replies_become_errors_or_hints_has_an_unknown_outcome() {
    for hint in HINTS.map(Some).into_iter().chain([None]) {
        let fixture = Fixture::new(4);
        fixture.intercept_packets(move |network, transmission| {
            let reply = network.transmit_packet(transmission.clone());
            if !is_write(&transmission) {
                return reply;
            }
            let forge_reply = move |_| match hint {
                Some(hint) => answer_with_hint(&transmission, hint),
                None => ready(Err(CarrierError("connection refused".to_owned()))).boxed(),
            };
            reply.then(forge_reply).boxed()
        });
        let change =
            fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        let result = fixture.block_on(change);
        assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{hint:?}: {result:?}");
        fixture.log_in(NEW_PASSWORD).0.unwrap();
    }
}

#[test]
fn unsealed_document_routes_but_only_three_sealed_replies_confirm_it() {
    let fixture = Fixture::new(5);
    // Earlier reports of the old document would undo a premature adoption.
    let client = fixture.create_client();
    fixture.rotate_keys();
    let capture =
        fixture.intercept_packets(|network, transmission| match &transmission.packet.body {
            RequestBody::Sealed(sealed)
                if sealed.key_epoch == 1 && transmission.packet.operator.get() > 2 =>
            {
                drop_packet()
            }
            _ => network.transmit_packet(transmission),
        });
    assert!(fixture.block_on(client.update_cluster()).is_err());
    assert_eq!(client.get_cluster().get_key_epochs(), [0; 5]);
    let is_provisional = |it: &&Transmission| matches!(&it.packet.body, RequestBody::Sealed(sealed) if sealed.key_epoch == 1);
    let transmissions = capture.list_transmissions();
    assert_eq!(
        transmissions
            .iter()
            .filter(is_provisional)
            .unique_by(|it| it.destination.operator.get())
            .count(),
        5
    );

    fixture.capture_packets();
    fixture.measure_login(&client);
    assert_eq!(client.get_cluster().get_key_epochs(), [1; 5]);
}

#[test]
fn unsealed_document_that_does_not_chain_changes_no_key() {
    for fixture in [Fixture::new(6), Fixture::without_pages(6)] {
        let other = Simulation::new(7);
        other.rotate_keys();
        let mut document = other.get_cluster().get_document().clone();
        document.genesis = fixture.get_cluster().get_document().genesis.clone();
        let page = build_forged_page(&fixture.get_cluster(), &document);
        let capture = fixture.intercept_packets(move |network, transmission| {
            match (&transmission.packet.body, transmission.carrier) {
                (&RequestBody::GetClusterUpdates(id, _), _) => {
                    let body = ReplyBody::ClusterUpdates(Some(page.clone()));
                    ready(Ok(Some(ReplyPacket { id, body }))).boxed()
                }
                (&RequestBody::GetCluster(id), _) => {
                    ready(Ok(Some(ReplyPacket { id, body: ReplyBody::Cluster(encode(&document)) })))
                        .boxed()
                }
                (_, Carrier::Datagram) => answer_with_hint(&transmission, Hint::UnknownKey),
                _ => network.transmit_packet(transmission),
            }
        });
        fixture.measure_login(&fixture.client);
        let key_epochs = capture.list_transmissions().into_iter().map(|it| match it.packet.body {
            RequestBody::Sealed(sealed) => Some(sealed.key_epoch),
            _ => None,
        });
        assert_eq!(key_epochs.unique().collect_vec(), [Some(0), None]);
    }
}

/// The connections to the paused operators open while the hints last, and so exclude neither.
#[test]
fn wrong_password_is_rejected_beside_two_paused_operators_after_a_third_has_shed_it() {
    for seed in 0..10 {
        let fixture = Fixture::new(seed);
        [1, 3].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
        let scheduler = Arc::clone(&fixture.scheduler);
        let end_time = scheduler.get_elapsed_time() + 3500 * MILLISECOND;
        fixture.intercept_packets(move |network, it| {
            match it.destination == get_name(2) && scheduler.get_elapsed_time() < end_time {
                true => answer_with_hint(&it, Hint::Overloaded),
                false => network.transmit_packet(it),
            }
        });
        let error = fixture.log_in("wrong").0.unwrap_err();
        assert_eq!(error, ClientError::InvalidCredentials, "seed {seed}");
    }
}
