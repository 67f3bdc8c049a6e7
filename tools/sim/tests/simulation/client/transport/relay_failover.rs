//! A client whose relay URL names a range keeps a slow relay, and passes a silent one with its retry.

use itertools::{Itertools as _, iproduct};
use splitpass_client_core::{Carriers, PlatformFuture};
use splitpass_protocol::transport::RELAY_PATH;

use super::RelayBehavior::{Dead, FalseHint, Honest, Paused, Slow};
use super::*;

const RELAY_URL: &str = "https://range-{range}.invalid";

/// A load balancer. The relay of the first request's range serves that request and the next ones by
/// `first_urls`, whose last repeats. `other_url` serves all other ranges.
#[derive(Clone)]
struct Balancer {
    first_urls: Vec<String>,
    other_url: String,
    /// Delays the response to the first request.
    first_delay: Arc<Mutex<Option<PlatformFuture<()>>>>,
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
        let response = self.0.post(&[url, RELAY_PATH].concat(), body);
        match self.1.first_delay.lock().take() {
            Some(delay) => Box::pin(futures::future::join(response, delay).map(|it| it.0)),
            None => response,
        }
    }
}

/// Returns a browser's client that has only relays, and the ranges of its requests.
fn create_client(
    fixture: &Fixture,
    first_relays: &[RelayBehavior],
    other_relay: RelayBehavior,
    first_delay: Duration,
) -> (Client, Arc<Mutex<Vec<String>>>) {
    let inner = fixture.create_client_driver_with(Udp::Absent);
    let hooks = Balancer {
        first_urls: first_relays.iter().map(|it| fixture.network.add_relay(*it)).collect(),
        other_url: fixture.network.add_relay(other_relay),
        first_delay: Arc::new(Mutex::new(Some(inner.sleep(first_delay)))),
        ranges: Arc::default(),
    };
    let ranges = Arc::clone(&hooks.ranges);
    let (relay, transport) = (Some(RELAY_URL.to_owned()), Some(Carrier::Relay));
    let config = ClientConfig { relay, transport, ..Default::default() };
    (Client::new(fixture.get_cluster(), Arc::new(HookedPlatform { inner, hooks }), config), ranges)
}

#[test]
fn slow_response_causes_no_second_request() {
    for delay in [SECOND, 3 * SECOND] {
        let fixture = Fixture::new(0);
        let (client, ranges) = create_client(&fixture, &[Honest], Honest, delay);
        let duration = fixture.measure_login(&client);
        assert!(duration < delay + 3 * ROUND_TRIP, "{delay:?}: {duration:?}");
        let ranges = ranges.lock();
        assert!(ranges.len() <= 3 && ranges.iter().all_equal(), "{delay:?}: {ranges:?}");
    }
}

#[test]
fn silent_relay_costs_a_third_of_the_timeout_in_either_round() {
    for (seed, relays) in iproduct!(0..3, [&[Paused][..], &[Honest, Paused]]) {
        let fixture = Fixture::new(seed);
        let (client, ranges) = create_client(&fixture, relays, Honest, Duration::ZERO);
        let duration = fixture.measure_login(&client);
        assert!(duration < TIMEOUT / 3 + 4 * ROUND_TRIP, "{relays:?}: {duration:?}");
        assert_eq!(ranges.lock().iter().dedup().count(), 2, "{relays:?}");
        fixture.advance_time(SECOND);
        assert_eq!(fixture.list_attempt_counts(), [0; 5], "{relays:?}");
    }
}

#[test]
fn browser_with_the_default_carriers_keeps_a_slow_relay_and_passes_a_silent_one_after_a_second() {
    for (behavior, max_duration) in [(Slow, 1400 * MILLISECOND), (Paused, SECOND)] {
        let fixture = Fixture::new(0);
        let capture = fixture.capture_packets();
        let (client, _) = create_client(&fixture, &[behavior], Honest, Duration::ZERO);
        let relay = Some(RELAY_URL.to_owned());
        let client = client.with_config(ClientConfig { relay, ..Default::default() });
        let duration = fixture.measure_login(&client);
        assert!(duration < max_duration + 5 * ROUND_TRIP, "{behavior:?}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https).is_empty(), matches!(behavior, Slow));
    }
}

/// A relay that has lost its links or limits the client responds sooner than one that works.
#[test]
fn operation_returns_to_its_relay_if_the_second_is_no_better() {
    let hints = [Hint::Unreachable, Hint::Overloaded, Hint::RateLimited].map(FalseHint);
    for other_relay in [Paused, Dead].into_iter().chain(hints) {
        let fixture = Fixture::new(0);
        let (client, ranges) = create_client(&fixture, &[Honest], other_relay, 4 * SECOND);
        let duration = fixture.measure_login(&client);
        assert!(duration < 4 * SECOND + 3 * ROUND_TRIP, "{other_relay:?}: {duration:?}");
        assert_eq!(ranges.lock().iter().dedup().count(), 3, "{other_relay:?}");
    }
}

#[test]
fn login_makes_at_most_eight_attempts_at_relays_that_refuse_connections() {
    let fixture = Fixture::new(0);
    let (client, ranges) = create_client(&fixture, &[Dead], Dead, Duration::ZERO);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap_err();
    let attempt_count = ranges.lock().len();
    assert!((4..=8).contains(&attempt_count), "{attempt_count}");
}

#[test]
fn write_that_waits_for_its_lease_keeps_its_relay() {
    let fixture = Fixture::new(0);
    let (client, ranges) = create_client(&fixture, &[Honest], Honest, Duration::ZERO);
    fixture.delay_requests(|_, request| delay_if(matches!(request, Request::Write(_)), SECOND));
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    assert!(ranges.lock().iter().all_equal());
}

#[test]
fn second_relay_replaces_a_silent_one_although_the_nodes_shed_its_first_request() {
    let fixture = Fixture::new(0);
    let (client, _) = create_client(&fixture, &[Paused], Honest, Duration::ZERO);
    let (scheduler, end_time) =
        (Arc::clone(&fixture.scheduler), fixture.scheduler.get_elapsed_time() + 4 * SECOND);
    fixture.intercept_packets(move |network, transmission| {
        let (id, body) = (transmission.packet.get_id(), ReplyBody::Hint(Hint::Overloaded));
        match transmission.carrier != Carrier::Relay || scheduler.get_elapsed_time() < end_time {
            true => ready(Ok(Some(ReplyPacket { id, body }))).boxed(),
            false => network.transmit_packet(transmission),
        }
    });
    let duration = fixture.measure_login(&client);
    assert!(duration < 8 * SECOND + 3 * ROUND_TRIP, "{duration:?}");
}

#[test]
fn wrong_password_that_two_relays_deliver_leaves_one_entry() {
    let fixture = Fixture::new(0);
    let (client, ranges) = create_client(&fixture, &[Honest], Honest, 4 * SECOND);
    let result = fixture.log_in_with(&client, "wrong", None).0;
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(!ranges.lock().iter().all_equal());
    fixture.advance_time(TIMEOUT);
    assert_eq!(fixture.list_attempt_counts(), [1; 5]);
}
