//! Operations that two malicious operators and an outage of a third must not fail.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join;
use itertools::Itertools;
use splitpass_client_core::{LoginOptions, Platform};
use splitpass_crypto::{Argon2Profile, OprfOutput, SigningKey};
use splitpass_protocol::Epochs;
use splitpass_protocol::message::{Refusal, WriteOutcome};
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks, StretchFuture};
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

const STRETCH_DURATION: Duration = Duration::from_millis(450);

struct SlowStretch(Duration);

impl PlatformHooks for SlowStretch {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        let output = inner.stretch(oprf_output, profile);
        inner.sleep(self.0).then(|()| output).boxed()
    }
}

pub(super) fn create_slow_client(fixture: &Fixture, timeout: Duration) -> Client {
    create_client_with_stretch(fixture, timeout, STRETCH_DURATION)
}

fn create_client_with_stretch(fixture: &Fixture, timeout: Duration, duration: Duration) -> Client {
    let hooks = SlowStretch(duration);
    let platform = HookedPlatform { inner: fixture.create_client_driver(), hooks };
    let config = ClientConfig { timeout, ..Simulation::build_client_config(&OperatorIndex::ALL) };
    Client::new(fixture.get_cluster(), Arc::new(platform), config)
}

/// Runs `future` while operators 1 and 2 lie, and operator 5 is paused for most of [`TIMEOUT`].
fn run_with_late_honest_quorum<T>(fixture: &Fixture, future: impl Future<Output = T>) -> T {
    Coalition::new(fixture, &OperatorIndex::ALL[..2], Behavior::WrongEvaluation).install();
    fixture.pause(get_name(5));
    let resume = fixture.sleep(TIMEOUT - SECOND).map(|()| fixture.resume(get_name(5)));
    let ((output, ()), duration) = fixture.measure(join(future, resume));
    assert!(duration > TIMEOUT, "the search must outlast the timeout, but took {duration:?}");
    output
}

#[test]
fn login_completes_after_a_subset_search_that_outlasts_the_timeout() {
    let fixture = Fixture::new(0);
    let (client, request) = (create_slow_client(&fixture, TIMEOUT), SessionRequest::default());
    let login = client.login(USERNAME, PASSWORD, &request, Default::default());
    run_with_late_honest_quorum(&fixture, login).unwrap();
}

#[test]
fn change_completes_after_a_subset_search_that_outlasts_the_timeout() {
    let fixture = Fixture::new(1);
    let client = create_slow_client(&fixture, TIMEOUT);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    assert_eq!(run_with_late_honest_quorum(&fixture, change).unwrap().version, 2);
}

/// Installs two liars whose evaluations arrive first, so that every search takes several Argon2id runs.
fn install_fast_liars(fixture: &Fixture) {
    Coalition::new(fixture, &OperatorIndex::ALL[..2], Behavior::WrongEvaluation).install();
    for operator in 3..=5 {
        let latency = Duration::from_millis(3 * u64::from(operator));
        fixture.get_disk(get_name(operator)).set_sync_latency(latency);
    }
}

/// Runs `change`, and publishes `rotated` during its first search. The client learns that document too
/// late for its first value, and so logs in again. Returns the output and the total duration.
fn run_with_late_rotation<T>(
    fixture: &Fixture,
    change: impl Future<Output = T>,
    rotated: splitpass_protocol::cluster::Cluster,
    stretch_duration: Duration,
) -> (T, Duration) {
    let (mut change, delay) = (Box::pin(change), stretch_duration * 3 / 2);
    drop(fixture.block_on(futures::future::select(&mut change, Box::pin(fixture.sleep(delay)))));
    fixture.publish_cluster(rotated);
    let (output, duration) = fixture.measure(change);
    (output, delay + duration)
}

#[test]
fn change_that_deals_again_completes_after_a_second_search_that_outlasts_the_timeout() {
    let fixture = Fixture::new(4);
    // The second credential and the second login's two runs take 3.3 s, more than one extension.
    let stretch_duration = Duration::from_millis(1100);
    let client = create_client_with_stretch(&fixture, TIMEOUT, stretch_duration);
    let [_, activated, _] = fixture.prepare_rotation(OperatorIndex::ALL[4]);
    install_fast_liars(&fixture);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, _) = run_with_late_rotation(&fixture, change, activated, stretch_duration);
    assert_eq!(result.unwrap().version, 2);
}

#[test]
fn second_search_extends_the_timeout_although_the_first_did_not() {
    let fixture = Fixture::new(5);
    // A change that moves an unconfirmed code logs in again only for the new keys, and searches anew.
    let storage = Arc::new(crate::support::MemoryStorage::default());
    let client = create_slow_client(&fixture, TIMEOUT).with_storage(Some(storage));
    fixture.block_on(client.register("bob", PASSWORD, Default::default())).unwrap();
    let [_, activated, _] = fixture.prepare_rotation(OperatorIndex::ALL[4]);
    let scheduler = Arc::clone(&fixture.scheduler);
    // The timeout begins after the first credential's Argon2id run, so this precedes the deadline.
    let arrival_time = scheduler.get_elapsed_time() + TIMEOUT + STRETCH_DURATION / 2;
    let has_finished = AtomicBool::new(false);
    let get_delay = move |operator, request: &Request| {
        let is_second_login = has_finished.fetch_or(is_finish(request), Ordering::Relaxed)
            && matches!(request, Request::Start(_));
        let delay = arrival_time.saturating_sub(scheduler.get_elapsed_time());
        delay_if(is_second_login && operator == 5, delay)
    };
    fixture.intercept(get_delay, corrupt_evaluations(2));
    let change = client.change_password("bob", PASSWORD, NEW_PASSWORD, Default::default());
    let (result, duration) = run_with_late_rotation(&fixture, change, activated, STRETCH_DURATION);
    assert_eq!(result.unwrap().version, 2);
    assert!(duration > TIMEOUT + STRETCH_DURATION, "{duration:?}");
}

#[test]
fn repeated_aborts_extend_the_timeout_at_most_three_times() {
    let fixture = Fixture::new(6);
    let scheduler = Arc::clone(&fixture.scheduler);
    // Every write is aborted after 2 s until then. Without a limit the change would succeed.
    let recovery_time = scheduler.get_elapsed_time() + 3 * TIMEOUT;
    fixture.network.set_interceptor(move |network, mut call| {
        if call.source != Host::Client {
            return network.transmit(call);
        }
        let operator = call.destination.operator.get();
        let is_aborted = matches!(decode(&call.request), Ok(Request::Write(_)))
            && scheduler.get_elapsed_time() < recovery_time;
        if is_aborted {
            call.request = encode(&Request::GetCluster);
        }
        // The liar is among the first three answers, so each login takes several Argon2id runs.
        let delay = delay_if(is_aborted, 2 * SECOND) + delay_if(operator >= 4, ROUND_TRIP);
        let response = join(network.transmit(call), scheduler.sleep(delay + 2 * ROUND_TRIP));
        let edit_reply = move |bytes: Vec<u8>| {
            let mut reply = decode(&bytes).unwrap();
            corrupt_evaluations(1)(operator, &mut reply);
            if is_aborted {
                let (outcome, epochs) = (WriteOutcome::Aborted, Epochs::default());
                reply.result = Ok(Response::Write { outcome, epochs });
            }
            encode(&reply)
        };
        response.map(move |(result, ())| result.map(edit_reply)).boxed()
    });
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, duration) = fixture.measure(change);
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    // The logins at about 8.7, 10.9 and 13 s each leave 3 s. The one at 15.2 s does not.
    assert!((15 * SECOND..17 * SECOND).contains(&duration), "{duration:?}");
}

#[test]
fn single_argon2_run_does_not_extend_the_timeout() {
    let fixture = Fixture::new(2);
    let client = create_slow_client(&fixture, SECOND);
    fixture.delay_requests(|_, request| delay_if(is_finish(request), NEVER));
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert_eq!(duration, SECOND);
}

#[test]
fn excluded_argon2_run_postpones_the_timeout_by_its_duration() {
    let fixture = Fixture::new(2);
    let client = create_slow_client(&fixture, SECOND).with_config(ClientConfig {
        timeout: SECOND,
        exclude_argon2_from_timeout: true,
        ..Simulation::build_client_config(&OperatorIndex::ALL)
    });
    fixture.delay_requests(|_, request| delay_if(is_finish(request), NEVER));
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert_eq!(duration, SECOND + STRETCH_DURATION);
}

/// Restarts operator 5 during a slow client's Argon2id run, when it must hold `expected_count` attempts.
async fn restart_between_rounds(fixture: &Fixture, expected_count: usize) {
    fixture.sleep(STRETCH_DURATION / 2).await;
    assert_eq!(fixture.count_attempts(5), expected_count);
    fixture.crash(get_name(5));
    fixture.sleep(2 * SECOND).await;
    fixture.start(get_name(5));
}

#[test]
fn restart_between_the_rounds_leaves_no_entry_while_two_operators_throttle() {
    let fixture = Fixture::new(3);
    let client = create_slow_client(&fixture, TIMEOUT);
    Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::FalseThrottling).install();
    let restart = restart_between_rounds(&fixture, 1);
    let request = SessionRequest::default();
    let (result, ()) = fixture
        .block_on(join(client.login(USERNAME, PASSWORD, &request, Default::default()), restart));
    assert_eq!(result.unwrap().get_operators().map(u8::from), [3, 4, 5]);
    assert_eq!(fixture.count_attempts(5), 0);
}

#[test]
fn crash_between_the_rounds_does_not_keep_a_throttled_login_from_trying_its_next_key() {
    let (fixture, mut device) = (Fixture::new(7), DeviceState::default());
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
    // The state after a write with an unknown outcome that took effect.
    device.pending_device_key = device.device_key.replace(SigningKey::from_seed(&[1; 32]));
    // Fills the open part of the guess limit at operators 1 and 2 only.
    for third_operator in (3..=5).cycle().take(8) {
        let guesser = fixture.create_client_through(&[1, 2, third_operator]);
        let (result, _) = fixture.log_in_with(&guesser, "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    }
    fixture.advance_time(TIMEOUT);

    let (client, request) = (create_slow_client(&fixture, TIMEOUT), SessionRequest::default());
    let crash = fixture.sleep(STRETCH_DURATION / 2).map(|()| fixture.crash(get_name(5)));
    let login = client.login(
        USERNAME,
        PASSWORD,
        &request,
        LoginOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(join(login, crash)).0.unwrap();
}

#[test]
fn login_keeps_its_valid_key_while_it_waits_for_a_crashed_operator() {
    let (fixture, mut device) = (Fixture::new(7), DeviceState::default());
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
    // Fills the open part of the guess limit everywhere, and the reserve at operators 1 and 2.
    for _ in 0..8 {
        fixture.log_in("wrong").0.unwrap_err();
        fixture.advance_time(TIMEOUT);
    }
    for third_operator in [3, 4, 3] {
        let client = fixture.create_client_through(&[1, 2, third_operator]);
        let (result, _) = fixture.log_in_with(&client, "wrong", Some(&mut device.clone()));
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        fixture.advance_time(TIMEOUT);
    }
    // The state after a write with an unknown outcome that had no effect.
    device.pending_device_key = Some(SigningKey::from_seed(&[1; 32]));
    let previous_count = fixture.count_attempts(5);

    let (client, request) = (create_slow_client(&fixture, TIMEOUT), SessionRequest::default());
    let login = client.login(
        USERNAME,
        PASSWORD,
        &request,
        LoginOptions { device: Some(&mut device), ..Default::default() },
    );
    let restart = restart_between_rounds(&fixture, previous_count + 1);
    fixture.block_on(join(login, restart)).0.unwrap();
    assert_eq!(fixture.count_attempts(5), previous_count);
}

#[test]
fn any_two_lies_do_not_hide_a_distant_honest_operator() {
    for behaviors in Behavior::list_all().into_iter().combinations_with_replacement(2) {
        let fixture = Fixture::new(8);
        let members = OperatorIndex::ALL.into_iter().zip(behaviors.clone()).collect();
        Coalition::with_behaviors(&fixture, members).install();
        for delay_ms in [40, 100, 700] {
            fixture.network.set_client_delay(get_name(5).operator, Duration::from_millis(delay_ms));
            let result = fixture.log_in(PASSWORD).0;
            assert!(result.is_ok(), "{behaviors:?}, {delay_ms} ms: {result:?}");
            fixture.advance_time(TIMEOUT);
        }
    }
}

#[test]
fn lies_beside_honest_operators_at_their_limit_give_throttled() {
    for (liar_count, full_operators) in [(1, &[4, 5][..]), (2, &[4, 5]), (2, &[5])] {
        for behavior in [Behavior::WrongEvaluation, Behavior::ForeignEnvelope] {
            let fixture = Fixture::new(9);
            let others = (1..=5).filter(|it| !full_operators.contains(it)).cycle();
            for others in &others
                .chunks(3 - full_operators.len())
                .into_iter()
                .map(Vec::from_iter)
                .take(8)
                .collect_vec()
            {
                let guesser = fixture.create_client_through(&[full_operators, others].concat());
                fixture.log_in_with(&guesser, "wrong", None).0.unwrap_err();
            }
            Coalition::new(&fixture, &OperatorIndex::ALL[..liar_count], behavior).install();
            // The full operators first reply as busy, and later as throttled.
            for timeout in [SECOND, TIMEOUT] {
                let client = fixture.configure_client(|config| config.timeout = timeout);
                let result = fixture.log_in_with(&client, PASSWORD, None).0;
                let is_throttled = matches!(result, Err(ClientError::Throttled { .. }));
                assert!(is_throttled, "{liar_count}, {full_operators:?}: {result:?}");
            }
        }
    }
}

#[test]
fn two_liars_do_not_hide_a_stale_fifth_operator() {
    let fixture = Fixture::new(10);
    fixture.partition(&[get_name(5)]);
    let client = fixture.create_client_through(&[1, 2, 3, 4]);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::ForeignEnvelope).install();
    let heal = fixture.sleep(3 * SECOND).map(|()| fixture.network.heal());
    let request = SessionRequest::default();
    let login = fixture.client.login(USERNAME, NEW_PASSWORD, &request, Default::default());
    fixture.block_on(join(login, heal)).0.unwrap();
}

#[test]
fn stale_operator_that_answers_and_crashes_does_not_prevent_a_rejection() {
    let fixture = Fixture::new(10);
    fixture.partition(&[get_name(5)]);
    let client = fixture.create_client_through(&[1, 2, 3, 4]);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    let crash = fixture.sleep(SECOND).map(|()| {
        assert_eq!(fixture.count_attempts(5), 1);
        fixture.crash(get_name(5));
    });
    let request = SessionRequest::default();
    let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
    let ((result, ()), duration) = fixture.measure(join(login, crash));
    assert!(matches!(result, Err(ClientError::InvalidCredentials)), "{result:?}");
    assert!(duration < TIMEOUT, "{duration:?}");
}

#[test]
fn liar_does_not_exploit_a_timestamp_that_two_honest_operators_refuse() {
    let fixture = Fixture::new(11);
    let driver = fixture.create_client_driver();
    driver.clock.set_wall_offset(29_500);
    let client = Client::new(fixture.get_cluster(), driver, ClientConfig::default());
    let scheduler = Arc::clone(&fixture.scheduler);
    let retry_time = scheduler.get_elapsed_time() + 3 * ROUND_TRIP / 2;
    fixture.edit_replies(move |operator, reply| {
        corrupt_evaluations(1)(operator, reply);
        if operator >= 4 && scheduler.get_elapsed_time() < retry_time {
            reply.result = Err(Refusal::ClockSkew);
        }
    });
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
}

#[test]
fn timeout_does_not_reject_a_password_that_an_operator_in_service_has_not_evaluated() {
    let fixture = Fixture::new(12);
    fixture.edit_replies(|operator, reply| {
        corrupt_evaluations(2)(operator, reply);
        if operator == 5 {
            reply.result = Err(Refusal::Overloaded);
        }
    });
    let result = fixture.log_in(PASSWORD).0;
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
}

#[test]
fn timeout_is_throttled_if_the_third_honest_operator_had_capacity_too_late() {
    let fixture = Fixture::new(13);
    let scheduler = Arc::clone(&fixture.scheduler);
    let capacity_time = scheduler.get_elapsed_time() + 2 * SECOND;
    fixture.edit_replies(move |operator, reply| {
        corrupt_evaluations(2)(operator, reply);
        // After `capacity_time` it reserves, and no claim completes.
        match &mut reply.result {
            _ if operator < 5 => {}
            Ok(Response::Start(response)) if scheduler.get_elapsed_time() >= capacity_time => {
                response.evaluation = None;
            }
            result => *result = Err(Refusal::Busy),
        }
    });
    assert_eq!(fixture.log_in(PASSWORD).0.err(), Some(ClientError::Throttled { retry_after_s: 1 }));
}

#[test]
fn search_that_proves_a_lie_leaves_time_to_retry_the_third_honest_operator() {
    let fixture = Fixture::new(14);
    let scheduler = Arc::clone(&fixture.scheduler);
    let recovery_time = scheduler.get_elapsed_time() + SECOND;
    fixture.edit_replies(move |operator, reply| {
        corrupt_evaluations(2)(operator, reply);
        if operator == 5 && scheduler.get_elapsed_time() < recovery_time {
            reply.result = Err(Refusal::Overloaded);
        }
    });
    // The four subsets of operators 1 to 4 take longer than the timeout.
    let client = create_slow_client(&fixture, 3 * STRETCH_DURATION);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
}

#[test]
fn proven_liars_do_not_delay_the_rejection_of_a_wrong_password() {
    for behavior in [Behavior::EchoedElement, Behavior::IdentityElement, Behavior::UnpinnedProfile]
    {
        let fixture = Fixture::new(15);
        Coalition::new(&fixture, &OperatorIndex::ALL[..2], behavior.clone()).install();
        let (result, duration) = fixture.log_in("wrong");
        assert_eq!(result.err(), Some(ClientError::InvalidCredentials), "{behavior:?}");
        assert!(duration < 2 * ROUND_TRIP, "{behavior:?}: {duration:?}");
    }
}

#[test]
fn correct_password_is_not_rejected_because_the_busy_third_honest_operator_restarts() {
    use splitpass_protocol::message::Refusal;

    let fixture = Fixture::new(20);
    let (scheduler, corrupt_evaluation) = (Arc::clone(&fixture.scheduler), corrupt_evaluations(2));
    let restart_time = scheduler.get_elapsed_time() + 8 * SECOND;
    fixture.edit_replies(move |operator, reply| {
        corrupt_evaluation(operator, reply);
        if operator == 5 {
            reply.result = Err(match scheduler.get_elapsed_time() < restart_time {
                true => Refusal::Busy,
                false => Refusal::NotReady("the node has restarted".to_owned()),
            });
        }
    });
    let error = fixture.log_in(PASSWORD).0.unwrap_err();
    assert!(matches!(error, ClientError::Throttled { .. }), "{error:?}");
}

/// The liar and two near operators answer first, and the earliest of three times is the liar's.
#[test]
fn liar_whose_time_is_early_does_not_keep_a_change_expiring() {
    let fixture = Fixture::new(30);
    fixture.intercept(
        |operator, request| match operator {
            1 => delay_if(is_finish(request), 3 * ROUND_TRIP),
            _ => delay_if(operator >= 4, 2 * SECOND / 5),
        },
        |operator, reply| {
            if operator == 1 {
                reply.time = reply.time - Duration::from_millis(2900);
            }
        },
    );
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, duration) = fixture.measure(change);
    assert_eq!(result.map(|receipt| receipt.version), Ok(2));
    let write_count = fixture.list_receivers(|it| matches!(it, Request::Write(_))).len();
    assert!(write_count <= 10, "{write_count} requests in {duration:?}");
}
