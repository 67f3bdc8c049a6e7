//! A relay is trusted for nothing, and an honest one gets few requests.

use std::sync::atomic::{AtomicUsize, Ordering};

use itertools::Itertools as _;
use splitpass_client_core::{Carriers, PlatformFuture};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::transport::RelayResponse;
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;
use crate::support::get_operator;

/// Counts HTTP requests.
#[derive(Clone, Default)]
struct PostCounter {
    count: Arc<AtomicUsize>,
    /// The index of the response that lacks the reply to one finish, as if that were overdue.
    incomplete_index: Option<usize>,
    /// The digit in each URL that has one.
    ranges: Arc<Mutex<Vec<String>>>,
}

struct CountingCarriers(Box<dyn Carriers>, PostCounter);

impl PlatformHooks for PostCounter {
    fn wrap_carriers(&self, carriers: Box<dyn Carriers>) -> Box<dyn Carriers> {
        Box::new(CountingCarriers(carriers, self.clone()))
    }
}

impl Carriers for CountingCarriers {
    fn has_datagrams(&self) -> bool {
        false
    }

    fn send_datagram(&self, _: &str, _: &[u8]) {
        unreachable!("the platform has no datagrams")
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        unreachable!("the platform has no datagrams")
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let index = self.1.count.fetch_add(1, Ordering::Relaxed);
        // The simulated relay has no ranges.
        let url = match url.split_once("/range-") {
            Some((origin, path)) => {
                self.1.ranges.lock().push(path[..1].to_owned());
                [origin, &path[1..]].concat()
            }
            None => url.to_owned(),
        };
        let response = self.0.post(&url, body);
        if self.1.incomplete_index != Some(index) {
            return response;
        }
        Box::pin(async move {
            let mut response = RelayResponse::decode(&response.await?).unwrap();
            let finish_index = response.0.iter().position(|reply| reply.id.counter > 0).unwrap();
            response.0.remove(finish_index);
            Ok(response.encode())
        })
    }
}

fn list_behaviors() -> Vec<RelayBehavior> {
    RelayBehavior::list_all([4, 5].map(get_operator))
}

#[test]
fn login_takes_three_relay_requests_and_finishes_at_every_running_operator() {
    for paused in [&[][..], &[1], &[1, 2]] {
        let (fixture, hooks) = (Fixture::new(0), PostCounter::default());
        fixture.set_round_trips([10, 20, 35, 50, 60]);
        paused.iter().for_each(|operator| fixture.pause(get_name(*operator)));
        let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
        let platform =
            HookedPlatform { inner: fixture.create_client_driver(), hooks: hooks.clone() };
        let config = ClientConfig { relay, ..Default::default() };
        let client = Client::new(fixture.get_cluster(), Arc::new(platform), config);
        assert!(fixture.measure_login(&client) < 135 * MILLISECOND);
        // The relay responds to the last request before it has forwarded it.
        fixture.advance_time(60 * MILLISECOND);
        assert_eq!(hooks.count.load(Ordering::Relaxed), 3, "{paused:?}");
        assert_eq!(fixture.list_receivers(is_finish).len(), 5 - paused.len());
        assert_eq!(fixture.list_attempt_counts(), [0; 5]);
    }
}

#[test]
fn login_takes_two_relay_requests_if_the_first_response_has_every_running_operator() {
    for crashed in [&[][..], &[1], &[1, 2]] {
        let (fixture, hooks) = (Fixture::new(0), PostCounter::default());
        crashed.iter().for_each(|operator| fixture.crash(get_name(*operator)));
        let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
        let platform =
            HookedPlatform { inner: fixture.create_client_driver(), hooks: hooks.clone() };
        let config = ClientConfig { relay, ..Default::default() };
        fixture.measure_login(&Client::new(fixture.get_cluster(), Arc::new(platform), config));
        fixture.advance_time(ROUND_TRIP);
        assert_eq!(hooks.count.load(Ordering::Relaxed), 2, "{crashed:?}");
        assert_eq!(fixture.list_receivers(is_finish).len(), 5 - crashed.len());
    }
}

#[test]
fn each_client_replaces_the_placeholder_in_the_url_by_one_digit() {
    let fixture = Fixture::new(0);
    let relay = Some(fixture.network.add_relay(RelayBehavior::Honest) + "/range-{range}");
    let log_in_twice = |_| {
        let hooks = PostCounter::default();
        let platform =
            HookedPlatform { inner: fixture.create_client_driver(), hooks: hooks.clone() };
        let config = ClientConfig { relay: relay.clone(), ..Default::default() };
        let client = Client::new(fixture.get_cluster(), Arc::new(platform), config);
        (0..2).for_each(|_| _ = fixture.measure_login(&client));
        let ranges = hooks.ranges.lock().clone();
        assert!(ranges.len() >= 4 && ranges.iter().all(|it| *it == ranges[0]), "{ranges:?}");
        u8::from_str_radix(&ranges[0], 16).unwrap()
    };
    // With one node per operator, every range has the same owners.
    assert!(std::collections::BTreeSet::from_iter((0..20).map(log_in_twice)).len() > 4);
}

#[test]
fn slow_response_causes_no_second_request_to_the_relay() {
    for delay_ms in [300, 900, 2500] {
        let (fixture, hooks) = (Fixture::new(0), PostCounter::default());
        fixture.delay_requests(move |_, _| delay_ms * MILLISECOND);
        let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
        let platform =
            HookedPlatform { inner: fixture.create_client_driver(), hooks: hooks.clone() };
        let config = ClientConfig { relay, transport: Some(Carrier::Relay), ..Default::default() };
        let client = Client::new(fixture.get_cluster(), Arc::new(platform), config);
        fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
        assert_eq!(hooks.count.load(Ordering::Relaxed), 2, "{delay_ms} ms");
    }
}

#[test]
fn overdue_finish_ends_the_login_without_waiting_for_the_spare_operators() {
    let fixture = Fixture::new(0);
    fixture.set_round_trips([10, 20, 35, 60, 60]);
    let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
    let hooks = PostCounter { incomplete_index: Some(1), ..Default::default() };
    let platform = HookedPlatform { inner: fixture.create_client_driver(), hooks };
    let config = ClientConfig { relay, ..Default::default() };
    let duration =
        fixture.measure_login(&Client::new(fixture.get_cluster(), Arc::new(platform), config));
    // Two rounds of 35 ms, and none of 60 ms.
    assert!(duration < 100 * MILLISECOND, "{duration:?}");
}

#[test]
fn evaluation_that_misses_both_relay_responses_is_confirmed_by_the_token() {
    let fixture = Fixture::new(0);
    fixture.set_round_trips([10, 10, 10, 10, 100]);
    fixture.measure_login(&fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest)));
    fixture.advance_time(100 * MILLISECOND);
    assert!(fixture.list_receivers(|it| matches!(it, Request::Confirm(_))).contains(&5));
    assert_eq!(fixture.list_attempt_counts(), [0; 5]);
}

/// With three entries, each operator evaluates only after a claim. Peers confirm nothing within 1 s.
#[test]
fn claimed_evaluation_that_misses_the_relay_responses_is_confirmed_by_the_token() {
    for (fourth_ms, fifth_ms) in itertools::iproduct!([10, 15, 20, 30], [15, 20, 25, 30, 40, 100]) {
        let fixture = Fixture::new(0);
        (0..3).for_each(|_| _ = fixture.log_in("wrong").0.unwrap_err());
        fixture.set_round_trips([10, 10, 10, fourth_ms, fifth_ms]);
        fixture
            .measure_login(&fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest)));
        fixture.advance_time(300 * MILLISECOND);
        assert_eq!(fixture.list_attempt_counts(), [3; 5], "{fourth_ms} ms, {fifth_ms} ms");
    }
}

/// Their reservations need no sync, so they precede the others' evaluations and are claimed.
/// Returns the evaluations that operators 4 and 5 count afterwards.
fn log_in_beside_slow_operators_without_peers(fixture: &Fixture) -> [usize; 2] {
    fixture.set_round_trips([10; 5]);
    for (operator, latency_ms) in (1..=5).zip([2, 2, 2, 60, 60]) {
        fixture.get_disk(get_name(operator)).set_sync_latency(latency_ms * MILLISECOND);
    }
    fixture.partition(&[4, 5].map(get_name));
    let create_client = || fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest));
    for _ in 0..fixture.get_cluster().get_settings().guess_limit + 2 {
        fixture.measure_login(&create_client());
        fixture.advance_time(SECOND / 2);
    }
    fixture.advance_time(4 * SECOND);
    let account = splitpass_protocol::AccountId::derive(fixture.get_cluster().get_id(), USERNAME);
    [4, 5]
        .map(|it| fixture.get_node(get_name(it)).report_attempts(&account).unwrap().attempts.len())
}

#[test]
fn logins_of_new_devices_do_not_fill_the_limit_at_slow_operators_without_peers() {
    let fixture = Fixture::new(0);
    assert_eq!(log_in_beside_slow_operators_without_peers(&fixture), [3; 2]);
    fixture.crash(get_name(1));
    fixture.measure_login(&fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest)));
}

/// Clients of 0.4.0 and earlier, and one that exits after its login, deliver no password proof.
#[test]
#[should_panic(expected = "correct logins fill the limit at slow operators")]
fn known_issue_logins_without_a_password_proof_do_not_fill_the_limit_at_slow_operators() {
    let count_evaluations = |is_proof_lost: bool| {
        let fixture = Fixture::new(0);
        fixture.delay_requests(move |_, request| {
            delay_if(is_proof_lost && matches!(request, Request::ProveAttempts { .. }), NEVER)
        });
        log_in_beside_slow_operators_without_peers(&fixture)
    };
    assert_eq!(count_evaluations(false), [3; 2]);
    let counts = count_evaluations(true);
    assert!(counts.iter().all(|it| *it <= 3), "correct logins fill the limit at slow operators");
}

/// Operators 3 to 5 are down when the login begins, and its relay forges `hint`.
#[track_caller]
fn assert_login_after_restart(seed: u64, hint: Hint, restarted_operators: &[u8]) {
    let fixture = Fixture::new(seed);
    let client = fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::FalseHint(hint)));
    (3..=5).for_each(|operator| fixture.crash(get_name(operator)));
    let restart = fixture
        .sleep(4 * SECOND - 100 * MILLISECOND)
        .map(|()| restarted_operators.iter().for_each(|it| fixture.start(get_name(*it))));
    let request = SessionRequest::default();
    let login = client.login(USERNAME, PASSWORD, &request, Default::default());
    let (result, ()) = fixture.block_on(futures::future::join(login, restart));
    assert!(result.is_ok(), "seed {seed}: {result:?}");
}

#[test]
fn forged_shedding_hints_do_not_keep_a_client_from_restarted_operators() {
    for (seed, hint) in (0..10).cartesian_product([Hint::Overloaded, Hint::RateLimited]) {
        assert_login_after_restart(seed, hint, &[3, 4, 5]);
    }
}

#[test]
fn forged_shedding_hints_do_not_keep_a_client_from_the_operators_that_it_did_not_probe() {
    for seed in 0..20 {
        // Operators 4 and 5 stay down, and operator 3 returns after its probe.
        assert_login_after_restart(seed, Hint::RateLimited, &[3]);
    }
}

#[test]
fn wrong_password_gets_the_later_answers_through_the_relay() {
    let fixture = Fixture::new(1);
    fixture.set_round_trips([10, 20, 35, 50, 60]);
    let (capture, client) = (
        fixture.capture_packets(),
        fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest)),
    );
    let (result, duration) = fixture.log_in_with(&client, "wrong", None);
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(duration < 200 * MILLISECOND, "{duration:?}");
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

/// Peers report the outage 10 s after the last answered heartbeat, which may precede the pause by 1 s.
#[test]
fn wrong_password_waits_for_an_outage_without_polling_and_is_reported_within_1_s_of_it() {
    for (pause_s, max_duration_ms, max_count) in [(3, 8000, 8), (6, 5000, 8), (13, 400, 4)] {
        let (fixture, hooks) = (Fixture::new(0), PostCounter::default());
        fixture.set_round_trips([10, 20, 35, 50, 60]);
        fixture.pause(get_name(1));
        fixture.advance_time(pause_s * SECOND);
        let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
        let platform =
            HookedPlatform { inner: fixture.create_client_driver(), hooks: hooks.clone() };
        let config = ClientConfig { relay, transport: Some(Carrier::Relay), ..Default::default() };
        let client = Client::new(fixture.get_cluster(), Arc::new(platform), config);
        let (result, duration) = fixture.log_in_with(&client, "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        let count = hooks.count.load(Ordering::Relaxed);
        assert!(
            duration <= max_duration_ms * MILLISECOND && count <= max_count,
            "{pause_s} s: {duration:?}, {count} requests"
        );
    }
}

#[test]
fn paused_relay_costs_200_ms_once_and_a_dead_one_nothing() {
    let relays = [(RelayBehavior::Paused, 200), (RelayBehavior::Dead, 0)];
    for ((relay, cost_ms), udp) in itertools::iproduct!(relays, [Udp::Open, Udp::Absent]) {
        let fixture = Fixture::new(2);
        let client = fixture.create_routed_client(udp, Some(relay));
        for cost_ms in [cost_ms, 0] {
            let duration = fixture.measure_login(&client);
            assert!(
                duration < 3 * ROUND_TRIP + cost_ms * MILLISECOND,
                "{relay:?}, {udp:?}: {duration:?}"
            );
        }
    }
}

#[test]
fn every_operation_succeeds_beside_any_relay_with_two_operators_paused() {
    for (relay, udp) in
        itertools::iproduct!(list_behaviors(), [Udp::Open, Udp::Blocked, Udp::Absent])
    {
        let fixture = Fixture::new(3);
        let client = fixture.create_routed_client(udp, Some(relay));
        fixture.rotate_keys();
        [1, 2].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
        let result = fixture.block_on(async {
            let request = SessionRequest::default();
            client.login(USERNAME, PASSWORD, &request, Default::default()).await?;
            let client = client.with_empty_route_cache();
            client.register("bob", PASSWORD, Default::default()).await?;
            let client = client.with_empty_route_cache();
            client.change_password("bob", PASSWORD, NEW_PASSWORD, Default::default()).await
        });
        assert!(result.is_ok(), "{relay:?}, {udp:?}: {result:?}");
    }
}

#[test]
fn relay_that_chooses_two_liars_cannot_reject_the_password() {
    let forgery =
        Behavior::ForgedEnvelope { username: USERNAME.to_owned(), password: "x".to_owned() };
    for (behavior, udp, stretch_ms) in itertools::iproduct!(
        [Behavior::WrongEvaluation, forgery],
        [Udp::Open, Udp::Blocked, Udp::Absent],
        [0, 1700]
    ) {
        let fixture = Fixture::new(4);
        Coalition::new(&fixture, &[1, 2].map(get_operator), behavior.clone()).install();
        let relay = Some(RelayBehavior::Censoring([4, 5].map(get_operator)));
        let client = fixture.create_slow_client(udp, relay, stretch_ms * MILLISECOND);
        let result = fixture.log_in_with(&client, PASSWORD, None).0;
        assert!(result.is_ok(), "{behavior:?}, {udp:?}, {stretch_ms}: {result:?}");
    }
}

#[test]
fn silence_on_a_relay_and_on_blocked_datagrams_does_not_exclude_an_operator() {
    let fixture = Fixture::new(4);
    fixture.set_round_trips([20, 20, 20, 400, 400]);
    Coalition::new(&fixture, &[1, 2].map(get_operator), Behavior::ForeignEnvelope).install();
    let relay = Some(RelayBehavior::Censoring([4, 5].map(get_operator)));
    let client = fixture.create_slow_client(Udp::Blocked, relay, 1700 * MILLISECOND);
    fixture.measure_login(&client);
}

#[test]
fn forged_hint_does_not_apply_the_refusal_of_an_earlier_timestamp_to_the_new_one() {
    let fixture = Fixture::new(4);
    fixture.set_round_trips([20, 20, 20, 20, 80]);
    Coalition::new(&fixture, &[1, 2].map(get_operator), Behavior::ForeignEnvelope).install();
    let driver = fixture.create_client_driver();
    driver.clock.set_wall_offset(100_000);
    let client = Client::new(fixture.get_cluster(), driver, ClientConfig::default());
    let first_id = Mutex::new(None);
    fixture.intercept_packets(move |network, transmission| {
        let id = transmission.packet.get_id();
        let is_shed = transmission.destination == get_name(5)
            && *first_id.lock().get_or_insert(id) != id
            && transmission.carrier == Carrier::Datagram;
        match is_shed {
            true => answer_with_hint(&transmission, Hint::Overloaded),
            false => network.transmit_packet(transmission),
        }
    });
    fixture.measure_login(&client);
}

/// The coalition's envelope opens for its guess, so a difference would be a test of the password.
#[test]
fn relay_and_two_operators_see_the_same_packets_whether_or_not_they_guessed_the_password() {
    let record_packets = |password: &str| {
        let fixture = Fixture::new(5);
        let (username, guess) = (USERNAME.to_owned(), "guess one".to_owned());
        let behavior = Behavior::ForgedEnvelope { username, password: guess };
        Coalition::new(&fixture, &[1, 2].map(get_operator), behavior).install();
        [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
        let (capture, client) = (
            fixture.capture_packets(),
            fixture.create_routed_client(Udp::Open, Some(RelayBehavior::Honest)),
        );
        let (result, duration) = fixture.log_in_with(&client, password, None);
        fixture.block_on(client.wait_until_idle());
        let packets = capture.0.lock();
        let describe = |(time, it): &(Duration, Transmission)| {
            (*time, it.carrier, it.destination, it.packet.encode(0).len())
        };
        (result.unwrap_err(), duration, packets.iter().map(describe).collect_vec())
    };
    let view = record_packets("guess one");
    assert!(view.2.iter().any(|packet| packet.1 == Carrier::Https));
    assert_eq!(view, record_packets("guess two"));
}

#[test]
fn change_of_route_repeats_the_sealed_start() {
    let fixture = Fixture::new(6);
    let capture = fixture.capture_packets();
    fixture
        .measure_login(&fixture.create_routed_client(Udp::Open, Some(RelayBehavior::FalseError)));
    let starts = capture.list_transmissions().into_iter().filter(|it| get_counter(it) == 0);
    let starts = starts.filter(|it| it.destination == get_name(1)).collect_vec();
    assert_eq!(
        starts.iter().map(|it| it.carrier).collect_vec(),
        [Carrier::Relay, Carrier::Datagram]
    );
    assert_eq!(starts[0].packet, starts[1].packet);
    assert_eq!(fixture.list_starts().len(), 5);
}

#[test]
fn relay_that_operators_rate_limit_is_left_for_a_direct_route() {
    for udp in [Udp::Open, Udp::Absent] {
        let fixture = Fixture::new(7);
        let capture = fixture.capture_packets();
        fixture.edit_replies(move |operator, reply| {
            let mut transmissions = capture.list_transmissions().into_iter();
            let latest = transmissions.rfind(|it| it.destination == get_name(operator)).unwrap();
            let is_copy =
                |it: &Transmission| it.packet == latest.packet && it.carrier == Carrier::Relay;
            if capture.list_transmissions().iter().any(is_copy) {
                reply.result = Err(Refusal::RateLimited("20 per second".to_owned()));
            }
        });
        let client = fixture.create_routed_client(udp, Some(RelayBehavior::Honest));
        assert!(fixture.measure_login(&client) < SECOND);
    }
}

#[test]
fn false_overload_does_not_lengthen_the_backoff_once_three_operators_have_replied() {
    let fixture = Fixture::new(8);
    let refusal_count = AtomicUsize::new(0);
    fixture.edit_replies(move |_, reply| {
        let is_finish = matches!(reply.result, Ok(Response::Finish(_)));
        if is_finish && refusal_count.fetch_add(1, Ordering::Relaxed) < 20 {
            reply.result = Err(Refusal::UnknownHandshake);
        }
    });
    let relay = Some(RelayBehavior::FalseHint(Hint::Overloaded));
    let duration = fixture.measure_login(&fixture.create_routed_client(Udp::Absent, relay));
    // The client leaves the relay after 2 s, and a backoff of up to 1 s may be in progress.
    assert!(duration < 3500 * MILLISECOND, "{duration:?}");
}
