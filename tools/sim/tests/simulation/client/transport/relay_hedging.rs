//! A client whose relay URL names a range passes a slow or dead relay by one hedged request.

use itertools::{Itertools as _, iproduct};
use splitpass_client_core::{Carriers, PlatformFuture};
use splitpass_protocol::transport::RELAY_PATH;

use super::*;

const RELAY_URL: &str = "https://range-{range}.invalid";

/// A load balancer. The relay of the first request's range serves that request and the next ones by
/// `first_urls`, whose last repeats. `other_url` serves all other ranges.
#[derive(Clone)]
struct Balancer {
    first_urls: Vec<String>,
    other_url: String,
    /// The digit of each request.
    ranges: Arc<Mutex<Vec<String>>>,
}

struct BalancedCarriers(Box<dyn Carriers>, Balancer);

impl PlatformHooks for Balancer {
    fn wrap_carriers(&self, carriers: Box<dyn Carriers>) -> Box<dyn Carriers> {
        Box::new(BalancedCarriers(carriers, self.clone()))
    }
}

impl Carriers for BalancedCarriers {
    fn has_datagrams(&self) -> bool {
        false
    }

    fn send_datagram(&self, _: &str, _: &[u8]) {
        unreachable!("has_datagrams is false")
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        unreachable!("has_datagrams is false")
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let Some(range) = url.strip_prefix("https://range-") else { return self.0.post(url, body) };
        let (Balancer { first_urls, other_url, .. }, mut ranges) = (&self.1, self.1.ranges.lock());
        ranges.push(range[..1].to_owned());
        let url = match ranges.last() == ranges.first() {
            true => &first_urls[ranges.len().min(first_urls.len()) - 1],
            false => other_url,
        };
        self.0.post(&[url, RELAY_PATH].concat(), body)
    }
}

/// Returns a browser's client, and the ranges of its requests.
fn create_client(
    fixture: &Fixture,
    first_relays: &[RelayBehavior],
    other_relay: RelayBehavior,
) -> (Client, Arc<Mutex<Vec<String>>>) {
    let hooks = Balancer {
        first_urls: first_relays.iter().map(|it| fixture.network.add_relay(*it)).collect(),
        other_url: fixture.network.add_relay(other_relay),
        ranges: Arc::default(),
    };
    let (ranges, inner) =
        (Arc::clone(&hooks.ranges), fixture.create_client_driver_with(Udp::Absent));
    let relay = Some(RELAY_URL.to_owned());
    let config = ClientConfig { relay, ..Default::default() };
    (Client::new(fixture.get_cluster(), Arc::new(HookedPlatform { inner, hooks }), config), ranges)
}

#[test]
fn slow_or_silent_relay_costs_500_ms_in_either_round_and_no_connection_to_a_node() {
    use RelayBehavior::{Honest, Paused, Slow};

    for (seed, relays) in iproduct!(0..3, [&[Paused][..], &[Slow], &[Honest, Paused]]) {
        let fixture = Fixture::new(seed);
        let capture = fixture.capture_packets();
        let (client, ranges) = create_client(&fixture, relays, Honest);
        let duration = fixture.measure_login(&client);
        assert!(duration < 500 * MILLISECOND + 3 * ROUND_TRIP, "{relays:?}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0], "{relays:?}");
        assert_eq!(ranges.lock().iter().dedup().count(), 2, "{relays:?}");
        fixture.advance_time(SECOND);
        assert_eq!(fixture.list_attempt_counts(), [0; 5], "{relays:?}");
    }
}

#[test]
fn operation_hedges_once_and_keeps_its_relay_if_the_second_is_no_better() {
    for other_relay in [RelayBehavior::Slow, RelayBehavior::Paused, RelayBehavior::Dead] {
        let fixture = Fixture::new(0);
        let (client, ranges) = create_client(&fixture, &[RelayBehavior::Slow], other_relay);
        let duration = fixture.measure_login(&client);
        assert!(duration < 1400 * MILLISECOND + 3 * ROUND_TRIP, "{other_relay:?}: {duration:?}");
        let ranges = ranges.lock();
        assert_eq!(ranges.iter().filter(|it| **it != ranges[0]).count(), 1, "{other_relay:?}");
    }
}

#[test]
fn write_that_waits_for_its_lease_is_not_hedged() {
    let fixture = Fixture::new(0);
    let (client, ranges) = create_client(&fixture, &[RelayBehavior::Honest], RelayBehavior::Honest);
    fixture.delay_requests(|_, request| delay_if(matches!(request, Request::Write(_)), SECOND));
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    assert!(ranges.lock().iter().all_equal());
}

/// Such a relay responds sooner than one that works, if it has lost its links or limits the client.
#[test]
fn second_relay_without_replies_does_not_replace_a_slow_one() {
    for hint in [Hint::Unreachable, Hint::Overloaded, Hint::RateLimited] {
        let fixture = Fixture::new(0);
        let (client, _) =
            create_client(&fixture, &[RelayBehavior::Slow], RelayBehavior::FalseHint(hint));
        let (relay, transport) = (Some(RELAY_URL.to_owned()), Some(Carrier::Relay));
        let client = client.with_config(ClientConfig { relay, transport, ..Default::default() });
        let duration = fixture.measure_login(&client);
        assert!(duration < 1400 * MILLISECOND + 3 * ROUND_TRIP, "{hint:?}: {duration:?}");
    }
}

#[test]
fn second_relay_replaces_a_silent_one_although_the_nodes_shed_its_first_request() {
    let fixture = Fixture::new(0);
    let (client, _) = create_client(&fixture, &[RelayBehavior::Paused], RelayBehavior::Honest);
    let (scheduler, end_time) =
        (Arc::clone(&fixture.scheduler), fixture.scheduler.get_elapsed_time() + SECOND);
    fixture.intercept_packets(move |network, transmission| {
        let (id, body) = (transmission.packet.get_id(), ReplyBody::Hint(Hint::Overloaded));
        match transmission.carrier != Carrier::Relay || scheduler.get_elapsed_time() < end_time {
            true => ready(Ok(Some(ReplyPacket { id, body }))).boxed(),
            false => network.transmit_packet(transmission),
        }
    });
    let duration = fixture.measure_login(&client);
    assert!(duration < 5 * SECOND, "{duration:?}");
}

#[test]
fn wrong_password_that_two_relays_deliver_leaves_one_entry() {
    let fixture = Fixture::new(0);
    let (client, ranges) = create_client(&fixture, &[RelayBehavior::Honest], RelayBehavior::Honest);
    fixture.delay_requests(|_, _| 700 * MILLISECOND);
    let result = fixture.log_in_with(&client, "wrong", None).0;
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(!ranges.lock().iter().all_equal());
    fixture.advance_time(TIMEOUT);
    assert_eq!(fixture.list_attempt_counts(), [1; 5]);
}
