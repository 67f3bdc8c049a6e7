//! Which carrier a request takes, and when it is sent again.

use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools as _;
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::message::MAX_AUDIENCE_BYTES;

use super::*;

const ROUND_TRIPS_MS: [u32; 5] = [10, 20, 35, 50, 100];

#[test]
fn login_without_loss_sends_two_datagrams_to_each_operator() {
    let fixture = Fixture::new(0);
    fixture.set_round_trips(ROUND_TRIPS_MS);
    let client = fixture.create_routed_client(Udp::Open, None);
    for _ in 0..2 {
        let capture = fixture.capture_packets();
        assert!(fixture.measure_login(&client) < 80 * MILLISECOND);
        let receivers = capture.list_receivers(Carrier::Datagram).into_iter().sorted();
        assert_eq!(receivers.collect_vec(), [1, 1, 2, 2, 3, 3, 4, 4, 5, 5]);
        assert_eq!(capture.list_transmissions().len(), 10);
        assert_eq!(fixture.list_attempt_counts(), [0; 5]);
    }
}

#[test]
fn any_single_loss_beside_a_paused_operator_leaves_a_login_under_300_ms() {
    let fixture = Fixture::new(1);
    fixture.set_round_trips(ROUND_TRIPS_MS);
    fixture.pause(get_name(1));
    for (operator, counter, is_reply) in itertools::iproduct!(2..=5, 0..2, [false, true]) {
        let is_first = AtomicBool::new(true);
        let capture = fixture.intercept_packets(move |network, transmission| {
            let is_lost = (transmission.destination, get_counter(&transmission))
                == (get_name(operator), counter)
                && is_first.swap(false, Ordering::Relaxed);
            match (is_lost, is_reply) {
                (true, false) => drop_packet(),
                (true, true) => network.transmit_packet(transmission).map(|_| Ok(None)).boxed(),
                _ => network.transmit_packet(transmission),
            }
        });
        let duration = fixture.measure_login(&fixture.create_routed_client(Udp::Open, None));
        assert!(duration < 210 * MILLISECOND, "{operator}, {counter}, {is_reply}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
        assert_eq!(fixture.list_attempt_counts(), [0; 5]);
    }
}

#[test]
fn retransmission_follows_the_round_trips_and_repeats_the_sealed_request() {
    for (round_trip_ms, expected_ms) in [(10, 22..26), (100, 135..139)] {
        let fixture = Fixture::new(2);
        fixture.set_round_trips([round_trip_ms; 5]);
        let client = fixture.create_client_through(&[1, 2, 3]);
        fixture.measure_login(&client);
        let is_first = AtomicBool::new(true);
        let capture = fixture.intercept_packets(move |network, transmission| {
            match is_first.swap(false, Ordering::Relaxed) {
                true => drop_packet(),
                false => network.transmit_packet(transmission),
            }
        });
        fixture.measure_login(&client);
        let packets = capture.0.lock();
        let ((first_time, first), (second_time, second)) = (&packets[0], &packets[3]);
        assert_eq!(first.packet, second.packet);
        let timeout = *second_time - *first_time;
        assert!(expected_ms.contains(&timeout.as_millis()), "{timeout:?}");
    }
}

#[test]
fn paused_operators_get_no_connection_in_a_login_that_succeeds() {
    let relays = [(Udp::Open, None), (Udp::Absent, Some(RelayBehavior::Honest))];
    for ((udp, relay), stretch_ms) in itertools::iproduct!(relays, [0, 400, 3000]) {
        let fixture = Fixture::new(3);
        fixture.set_round_trips(ROUND_TRIPS_MS);
        [1, 2].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
        let capture = fixture.capture_packets();
        fixture.measure_login(&fixture.create_slow_client(udp, relay, stretch_ms * MILLISECOND));
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0], "{udp:?}, {stretch_ms}");
    }
}

#[test]
fn blocked_udp_costs_250_ms_once_and_is_used_again_when_it_works() {
    let (fixture, is_blocked) = (Fixture::new(4), Arc::new(AtomicBool::new(true)));
    let (flag, scheduler) = (Arc::clone(&is_blocked), Arc::clone(&fixture.scheduler));
    let capture = fixture.intercept_packets(move |network, transmission| {
        let network = Arc::clone(network);
        match transmission.carrier {
            Carrier::Datagram if flag.load(Ordering::Relaxed) => drop_packet(),
            Carrier::Datagram => network.transmit_packet(transmission),
            _ => scheduler
                .sleep(MILLISECOND)
                .then(move |()| network.transmit_packet(transmission))
                .boxed(),
        }
    });
    let client = fixture.create_routed_client(Udp::Open, None);
    let [first, second] = [(); 2].map(|()| fixture.measure_login(&client));
    assert!(second < 3 * ROUND_TRIP, "{second:?}");
    assert!((245..255).contains(&(first - second).as_millis()), "{first:?}");
    assert!(fixture.measure_login(&client.with_empty_route_cache()) > 250 * MILLISECOND);

    is_blocked.store(false, Ordering::Relaxed);
    fixture.measure_login(&client);
    capture.0.lock().clear();
    fixture.measure_login(&client);
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn login_connects_to_the_operators_whose_udp_alone_is_blocked_if_it_needs_them() {
    let fixture = Fixture::new(5);
    fixture.intercept_packets(|network, transmission| {
        match transmission.carrier == Carrier::Datagram
            && transmission.destination.operator.get() > 2
        {
            true => drop_packet(),
            false => network.transmit_packet(transmission),
        }
    });
    assert!(fixture.measure_login(&fixture.client) < TIMEOUT / 3 + 100 * MILLISECOND);
}

#[test]
fn every_reply_fits_its_datagram_and_no_operation_needs_a_connection() {
    let fixture = Fixture::new(6);
    let capture = fixture.capture_packets();
    let application_key =
        fixture.get_cluster().get_settings().applications[Settings::DEFAULT_AUDIENCE];
    let request = SessionRequest {
        audience: "a".repeat(MAX_AUDIENCE_BYTES),
        application_key: Some(application_key),
        ..Default::default()
    };
    let client = &fixture.client;
    fixture.block_on(async {
        let session = client.login(USERNAME, PASSWORD, &request, Default::default()).await.unwrap();
        assert_eq!(client.check_session(&session.certified).await, Ok(true));
        fixture.sleep(LEASE_DURATION).await;
        client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()).await.unwrap();
        client.delete(USERNAME, NEW_PASSWORD, Default::default()).await.unwrap();
        // This value is the largest.
        client.register("bob", PASSWORD, Default::default()).await.unwrap();
    });
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn transport_option_allows_one_carrier_for_what_fits_it() {
    let fixture = Fixture::new(7);
    let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
    [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
    for carrier in Carrier::ALL {
        let client = fixture
            .configure_client(|it| (it.relay, it.transport) = (relay.clone(), Some(carrier)));
        let capture = fixture.capture_packets();
        fixture.log_in_with(&client, "wrong", None).0.unwrap_err();
        fixture.measure_login(&client);
        assert!(capture.list_transmissions().iter().all(|it| it.carrier == carrier));
        let username = format!("{carrier:?}");
        fixture.block_on(client.register(&username, PASSWORD, Default::default())).unwrap();
        fixture.block_on(client.wait_until_idle());
    }
    let client = fixture.configure_client(|config| config.transport = Some(Carrier::Relay));
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    let text = result.unwrap_err().to_string();
    assert!(text.contains("none is configured") && duration.is_zero(), "{text} in {duration:?}");
}

#[test]
fn raw_request_reaches_a_chosen_node_even_after_its_keys_were_retired() {
    let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
    let fixture = Fixture::with_config(8, config);
    fixture.rotate_keys();
    let (name, request) = (NodeName::new(3, 2), Request::GetStatus);
    let reply =
        fixture.block_on(fixture.client.send_request(name.operator, Some(name.id), &request));
    assert!(matches!(reply.unwrap().result, Ok(Response::Status { is_ready: true, .. })));
    assert_eq!(*fixture.requests.lock(), [(name, request)]);
}
