//! Logins with slow, stale, lying and absent operators.

pub(super) mod outages;
mod token_lifetime;
mod unfinished;

use itertools::Itertools;
use splitpass_node::NetworkError;
use splitpass_protocol::Epochs;
use splitpass_protocol::message::Refusal;
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

/// Two round trips and the operators' disk syncs.
const LOGIN_TIME: Duration = Duration::from_millis(60);

#[test]
fn login_takes_two_round_trips_with_any_two_operators_paused() {
    for paused in (1..=5).combinations(2) {
        let fixture = Fixture::new(0);
        paused.iter().for_each(|operator| fixture.pause(get_name(*operator)));
        let (result, duration) = fixture.log_in(PASSWORD);
        assert!(result.unwrap().get_operators().iter().all(|it| !paused.contains(&it.get())));
        assert!(duration < LOGIN_TIME, "{duration:?}");
    }
}

#[test]
fn late_operators_replace_two_that_stop_between_the_rounds() {
    let fixture = Fixture::new(1);
    fixture.delay_requests(|operator, request| match is_finish(request) {
        true => delay_if(operator <= 2, NEVER),
        false => delay_if(operator >= 4, ROUND_TRIP),
    });
    let (result, duration) = fixture.log_in(PASSWORD);
    assert_eq!(result.unwrap().get_operators().map(u8::from), [3, 4, 5]);
    assert!(duration < LOGIN_TIME + ROUND_TRIP, "{duration:?}");
}

#[test]
fn operator_that_answers_after_the_result_gets_ke3_and_one_that_refuses_it_gets_the_token() {
    let fixture = Fixture::new(2);
    fixture.intercept(
        |operator, request| delay_if(operator == 5 && !is_finish(request), 10 * ROUND_TRIP),
        |operator, reply| {
            if operator == 4 && matches!(reply.result, Ok(Response::Finish(_))) {
                reply.result = Err(Refusal::UnknownHandshake);
            }
        },
    );
    fixture.log_in(PASSWORD).0.unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(fixture.list_receivers(is_finish).last(), Some(&5));
    assert_eq!(fixture.list_receivers(|request| matches!(request, Request::Confirm(_))), [4]);
    assert_eq!((1..=5).map(|operator| fixture.count_attempts(operator)).sum::<usize>(), 0);
}

#[test]
fn two_valid_macs_cause_the_same_requests_as_a_wrong_password() {
    let record_login = |password| {
        let fixture = Fixture::new(3);
        fixture.edit_replies(|operator, reply| {
            if let Some(evaluation) = get_evaluation(reply).filter(|_| operator >= 3) {
                evaluation.ke2.0[319] ^= 1;
            }
        });
        let (result, duration) = fixture.log_in(password);
        fixture.advance_time(TIMEOUT);
        assert!(fixture.list_receivers(is_finish).is_empty());
        (result.unwrap_err(), duration, fixture.list_receivers(|_| true))
    };
    assert_eq!(record_login(PASSWORD), record_login("wrong"));
}

#[test]
fn two_signatures_give_no_session() {
    let fixture = Fixture::new(4);
    fixture
        .delay_requests(|operator, request| delay_if(operator >= 3 && is_finish(request), NEVER));
    let (result, duration) = fixture.log_in(PASSWORD);
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert_eq!(duration, TIMEOUT);
}

#[test]
fn wrong_password_is_reported_after_five_answers_or_300_ms_of_an_outage() {
    let (fixture, mut device) = (Fixture::new(5), DeviceState::default());
    let mut measure_failure = || {
        let (result, duration) = fixture.log_in_with(&fixture.client, "wrong", Some(&mut device));
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        duration.as_millis()
    };
    assert!((20..40).contains(&measure_failure()));
    fixture.pause(get_name(1));
    fixture.advance_time(outages::OUTAGE_DURATION);
    assert_eq!(measure_failure(), 300);
    assert_eq!(measure_failure(), TIMEOUT.as_millis(), "the previous login had four answers");
}

#[test]
fn fast_liar_beside_two_slow_operators_blocks_no_login() {
    let (fixture, mut device) = (Fixture::new(6), DeviceState::default());
    fixture.intercept(|operator, _| delay_if(operator >= 4, 4 * SECOND), corrupt_evaluations(1));
    fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
}

#[test]
fn rejection_by_exactly_three_operators_waits_for_a_slow_fourth() {
    let fixture = Fixture::new(23);
    fixture.crash(get_name(4));
    let delay = Duration::from_millis(1500);
    fixture.intercept(move |operator, _| delay_if(operator == 5, delay), corrupt_evaluations(1));
    assert_eq!(fixture.log_in(PASSWORD).0.unwrap().get_operators().map(u8::from), [2, 3, 5]);
}

#[test]
fn rejection_by_exactly_three_operators_waits_for_one_that_is_busy() {
    let fixture = Fixture::new(24);
    fixture.crash(get_name(4));
    let scheduler = Arc::clone(&fixture.scheduler);
    let end_time = scheduler.get_elapsed_time() + 5 * SECOND;
    let corrupt_evaluation = corrupt_evaluations(1);
    fixture.intercept(
        |operator, _| delay_if(operator == 5, SECOND / 2),
        move |operator, reply| {
            corrupt_evaluation(operator, reply);
            if operator == 5 && scheduler.get_elapsed_time() < end_time {
                reply.result = Err(Refusal::Busy);
            }
        },
    );
    assert_eq!(fixture.log_in(PASSWORD).0.unwrap().get_operators().map(u8::from), [2, 3, 5]);
}

#[test]
fn wrong_password_with_two_stopped_operators_takes_two_seconds_once_the_others_report_them() {
    // A refused connection is no faster, because anyone on the path can forge it.
    let fixture = Fixture::new(25);
    [4, 5].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
    // Until the others report them, they look like slow ones, which get their connections late.
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(duration < TIMEOUT / 2, "{duration:?}");
    fixture.advance_time(outages::OUTAGE_DURATION - duration);
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!((7 * SECOND / 4..2 * SECOND).contains(&duration), "{duration:?}");
}

#[test]
fn wrong_password_with_two_silent_operators_is_reported_at_the_timeout() {
    let fixture = Fixture::new(25);
    [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!((result.unwrap_err(), duration), (ClientError::InvalidCredentials, TIMEOUT));
}

#[test]
fn second_wrong_password_with_silent_operators_waits_until_the_timeout() {
    let quick = 3 * SECOND / 10..=3 * SECOND / 10;
    // An operator that runs, and only fails this client's requests, is awaited both times.
    let cases = [
        (5, true, quick),
        (5, false, TIMEOUT..=TIMEOUT),
        (4, true, TIMEOUT..=TIMEOUT),
        (4, false, TIMEOUT..=TIMEOUT),
    ];
    for (first_silent_operator, is_paused, first_durations) in cases {
        let (fixture, mut device) = (Fixture::new(28), DeviceState::default());
        (first_silent_operator..=5)
            .filter(|_| is_paused)
            .for_each(|it| fixture.pause(get_name(it)));
        fixture.advance_time(outages::OUTAGE_DURATION);
        fixture.network.set_interceptor(move |network, call| {
            match call.source == Host::Client
                && call.destination.operator.get() >= first_silent_operator
            {
                true => futures::future::err(NetworkError("Failed to fetch".to_owned())).boxed(),
                false => network.transmit(call),
            }
        });
        let mut measure_failure = || {
            let (result, duration) =
                fixture.log_in_with(&fixture.client, "wrong", Some(&mut device));
            assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
            duration
        };
        let duration = measure_failure();
        assert!(first_durations.contains(&duration), "{duration:?}");
        assert_eq!(measure_failure(), TIMEOUT, "the previous login lacked an answer");
    }
}

#[test]
fn rejection_whose_retry_with_sync_is_throttled_is_reported_as_throttled() {
    let fixture = Fixture::new(26);
    let scheduler = Arc::clone(&fixture.scheduler);
    let retry_time = scheduler.get_elapsed_time() + 3 * ROUND_TRIP / 2;
    fixture.edit_replies(move |operator, reply| {
        corrupt_evaluations(1)(operator, reply);
        let Ok(Response::Start(response)) = &mut reply.result else { return };
        // Two stale operators make the client retry after its rejection.
        response.version_tag.0[0] ^= u8::from(operator >= 4);
        if scheduler.get_elapsed_time() > retry_time {
            let version_tag = response.version_tag;
            reply.result = Err(Refusal::Throttled { retry_after_s: 100, version_tag });
        }
    });
    let error = fixture.log_in(PASSWORD).0.unwrap_err();
    assert_eq!(error, ClientError::Throttled { retry_after_s: 100 });
}

#[test]
fn inconsistent_answers_make_the_client_wait_for_a_slow_honest_operator() {
    let fixture = Fixture::new(7);
    fixture.intercept(|operator, _| delay_if(operator == 5, 3 * SECOND), corrupt_evaluations(2));
    assert_eq!(fixture.log_in(PASSWORD).0.unwrap().get_operators().map(u8::from), [3, 4, 5]);
}

#[test]
fn disagreeing_tags_are_retried_with_sync_and_reported_as_unavailable() {
    let fixture = Fixture::new(8);
    fixture.edit_replies(|operator, reply| {
        if let Ok(Response::Start(response)) = &mut reply.result {
            response.version_tag.0[0] ^= operator / 2;
        }
    });
    assert!(matches!(fixture.log_in("wrong").0, Err(ClientError::Unavailable(_))));
    let starts = fixture.list_starts();
    assert!(starts.len() > 10);
    assert!(starts.iter().enumerate().all(|(index, start)| start.sync == (index >= 5)));
    assert!(starts.iter().map(|start| start.ke1).all_equal());
    assert_eq!(fixture.count_attempts(1), 1);
}

#[test]
fn change_between_the_rounds_is_followed_by_a_new_start() {
    for (new_password, is_ok) in [(PASSWORD, true), (NEW_PASSWORD, false)] {
        let fixture = Fixture::new(9);
        fixture.delay_requests(|_, request| {
            let is_session =
                matches!(request, Request::Finish(finish) if finish.account_key.is_none());
            delay_if(is_session, SECOND / 2)
        });
        let (client, request) = (&fixture.client, SessionRequest::default());
        let (login, change) = fixture.block_on(futures::future::join(
            client.login(USERNAME, PASSWORD, &request, Default::default()),
            client.change_password(USERNAME, PASSWORD, new_password, Default::default()),
        ));
        change.unwrap();
        let expected = if is_ok { Ok(2) } else { Err(ClientError::InvalidCredentials) };
        assert_eq!(login.map(|session| session.certified.statement.version), expected);
    }
}

#[test]
fn wrong_clock_costs_one_retry_and_no_budget() {
    for offset_ms in [-86_400_000, 86_400_000] {
        let fixture = Fixture::new(10);
        let driver = fixture.create_client_driver();
        driver.clock.set_wall_offset(offset_ms);
        let client = Client::new(fixture.get_cluster(), driver, ClientConfig::default());
        // Two operators report a time that would make the client's error worse.
        fixture.edit_replies(move |operator, reply| {
            reply.time.0 = reply.time.0.saturating_add_signed(i64::from(operator <= 2) * offset_ms);
        });
        fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
        assert_eq!(fixture.list_starts().len(), 10);
        fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
        assert_eq!(fixture.list_starts().len(), 15, "the correction is kept");
        fixture.advance_time(SECOND);
        assert_eq!(fixture.count_attempts(3), 0);
    }
}

#[test]
fn reservations_without_a_quorum_are_released_and_never_claimed() {
    let fixture = Fixture::new(11);
    (0..3).for_each(|_| assert!(fixture.log_in("wrong").0.is_err()));
    (3..=5).for_each(|operator| fixture.crash(get_name(operator)));
    fixture.edit_replies(|_, _| {});
    assert!(matches!(fixture.log_in(PASSWORD).0, Err(ClientError::Unavailable(_))));
    fixture.block_on(fixture.client.wait_until_idle());
    assert!(!fixture.list_starts().iter().any(|start| start.claim_reservation));
    let requests = fixture.requests.lock();
    let (_, last) = requests.iter().rfind(|(name, _)| *name == get_name(1)).unwrap();
    assert!(matches!(last, Request::Release { .. }), "{last:?}");
    assert_eq!(fixture.count_attempts(1), 3);
}

#[test]
fn lost_request_is_repeated_within_five_seconds_however_long_the_outage() {
    let fixture = Fixture::new(15);
    let client = fixture.configure_client(|config| config.timeout = 6 * TIMEOUT);
    let scheduler = Arc::clone(&fixture.scheduler);
    let recovery_time = scheduler.get_elapsed_time() + 18 * SECOND;
    fixture.delay_requests(move |operator, _| {
        delay_if(operator >= 3 && scheduler.get_elapsed_time() < recovery_time, NEVER)
    });
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    result.unwrap();
    assert!(duration < 23 * SECOND, "{duration:?}");
}

#[test]
fn retry_after_is_when_three_operators_have_capacity() {
    let fixture = Fixture::new(12);
    fixture.edit_replies(|operator, reply| {
        if let (2.., Ok(Response::Start(response))) = (operator, &reply.result) {
            let (retry_after_s, version_tag) = (100 * u32::from(operator), response.version_tag);
            reply.result = Err(Refusal::Throttled { retry_after_s, version_tag });
        }
    });
    assert_eq!(
        fixture.log_in(PASSWORD).0.unwrap_err(),
        ClientError::Throttled { retry_after_s: 300 }
    );
}

#[test]
fn login_right_after_the_limit_was_filled_is_throttled_with_a_short_timeout() {
    for timeout in [SECOND, 2 * SECOND, 3 * SECOND] {
        let fixture = Fixture::new(29);
        (0..8).for_each(|_| assert!(fixture.log_in("wrong").0.is_err()));
        let client = fixture.configure_client(|config| config.timeout = timeout);
        let result = fixture.log_in_with(&client, PASSWORD, None).0;
        assert!(matches!(result, Err(ClientError::Throttled { .. })), "{timeout:?}: {result:?}");
    }
}

fn rebuild_fifth_operator(fixture: &Fixture) {
    fixture.wipe(get_name(5));
    fixture.start(get_name(5));
    let rebuilt = fixture.get_node(get_name(5));
    assert!(fixture.block_on(fixture.wait_until(12 * TIMEOUT, || rebuilt.is_ready())));
}

#[test]
fn operator_that_missed_a_rebuild_joins_a_quorum_with_the_rebuilt_one() {
    let fixture = Fixture::new(13);
    fixture.partition(&[get_name(1)]);
    rebuild_fifth_operator(&fixture);
    let client = fixture.create_client_through(&[1, 4, 5]);
    let session = fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    let Epochs(epochs) = session.certified.statement.epochs;
    assert_eq!(epochs[..4], [0, Epochs::EXCLUDED, Epochs::EXCLUDED, 0]);
    assert!(epochs[4] > 0);
}

#[test]
fn two_operators_that_lie_about_epochs_do_not_block_three_that_need_reconciling() {
    for lie in [[0, 0, 9, 0, 0], [0, 0, 9, 9, 9], [7, 8, 0, 0, 1]] {
        let fixture = Fixture::new(14);
        fixture.partition(&[get_name(3)]);
        rebuild_fifth_operator(&fixture);
        fixture.edit_replies(move |operator, reply| {
            if operator <= 2 {
                reply.result = Err(Refusal::StaleEpochs(Epochs(lie)));
            }
        });
        assert_eq!(fixture.log_in(PASSWORD).0.unwrap().get_operators().map(u8::from), [3, 4, 5]);
    }
}

#[test]
fn unknown_format_version_is_named_and_never_a_wrong_password() {
    for (newer_count, expected) in [(2, None), (3, Some(ClientError::UnknownFormatVersion(9)))] {
        let fixture = Fixture::new(15);
        fixture.edit_replies(move |operator, reply| {
            if operator <= newer_count {
                reply.result = Err(Refusal::UnknownFormatVersion(9));
            }
        });
        let (result, duration) = fixture.log_in(PASSWORD);
        assert_eq!(result.err(), expected);
        assert!(duration < SECOND);
    }
}

#[test]
fn operators_text_is_bounded_and_has_no_control_characters() {
    let fixture = Fixture::new(16);
    fixture.edit_replies(|_, reply| {
        reply.result = Err(Refusal::InvalidRequest("\u{1b}[2J\n".repeat(10_000)));
    });
    let text = fixture.log_in(PASSWORD).0.unwrap_err().to_string();
    assert!(text.len() < 2000 && !text.contains(char::is_control), "{text:?}");
}

#[test]
fn logins_survive_loss_duplication_and_long_delays() {
    for (seed, maximum_delay) in (0..20).zip([ROUND_TRIP, SECOND].into_iter().cycle()) {
        let fixture = Fixture::new(seed);
        fixture.network.set_conditions(NetworkConditions {
            minimum_delay: maximum_delay / 2,
            maximum_delay,
            loss_probability: if maximum_delay < SECOND { 0.1 } else { 0.0 },
            duplication_probability: 0.2,
            replay_probability: 0.2,
            forged_hint_probability: 0.0,
        });
        (0..5).for_each(|_| drop(fixture.log_in(PASSWORD).0.unwrap()));
    }
}

#[test]
fn liar_and_a_slow_sync_do_not_turn_the_password_into_a_wrong_one() {
    // With three attempts on record, the stale operator's answer is a reservation.
    for attempt_count in [0, 3] {
        let fixture = Fixture::new(18);
        (0..attempt_count).for_each(|_| assert!(fixture.log_in("wrong").0.is_err()));
        fixture.crash(get_name(5));
        fixture.partition(&[get_name(4)]);
        let client = fixture.create_client_through(&[1, 2, 3]);
        fixture
            .block_on(client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()))
            .unwrap();
        fixture.edit_replies(corrupt_evaluations(1));
        let heal = async {
            fixture.sleep(3 * SECOND).await;
            fixture.network.heal();
        };
        let request = SessionRequest::default();
        let login = fixture.client.login(USERNAME, NEW_PASSWORD, &request, Default::default());
        let (result, ()) = fixture.block_on(futures::future::join(login, heal));
        assert!(result.unwrap().get_operators().contains(&get_name(4).operator));
    }
}

#[test]
fn wrong_password_after_a_proven_lie_is_reported_with_five_answers_or_at_the_timeout() {
    let fixture = Fixture::new(19);
    fixture.edit_replies(corrupt_evaluations(2));
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(duration < 2 * ROUND_TRIP);
    fixture.edit_replies(corrupt_evaluations(1));
    fixture.crash(get_name(5));
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!((result.unwrap_err(), duration), (ClientError::InvalidCredentials, TIMEOUT));
}

#[test]
fn start_that_arrives_after_its_change_is_committed_costs_no_attempt() {
    let fixture = Fixture::new(21);
    fixture.delay_requests(|operator, request| {
        delay_if(operator == 5 && matches!(request, Request::Start(_)), SECOND / 4)
    });
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    fixture.advance_time(TIMEOUT);
    assert_eq!(fixture.count_attempts(5), 0);
}

#[test]
fn duplicate_start_of_a_completed_login_costs_no_attempt_at_a_later_version() {
    for claim_reservation in [false, true] {
        let fixture = Fixture::new(22);
        fixture.log_in(PASSWORD).0.unwrap();
        let start = StartRequest { claim_reservation, ..fixture.list_starts().remove(0) };
        let change =
            fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        fixture.block_on(change).unwrap();
        fixture.advance_time(SECOND);
        let node = fixture.get_node(get_name(1));
        fixture.block_on(node.handle_request(Request::Start(start))).result.unwrap();
        assert_eq!(fixture.count_attempts(1), 0);
    }
}

#[test]
fn invalid_and_echoed_elements_are_named_in_the_error() {
    for (behavior, expected) in [
        (Behavior::EchoedElement, "operator 1: the reply echoes the blinded element"),
        (Behavior::IdentityElement, "operator 1: the reply holds the identity"),
        (Behavior::NonCanonicalElement, "or a non-canonical element"),
    ] {
        let fixture = Fixture::new(20);
        Coalition::new(&fixture, &[get_name(1).operator], behavior).install();
        let client = fixture.create_client_through(&[1, 2, 3]);
        let result = fixture.log_in_with(&client, PASSWORD, None).0;
        let is_named =
            matches!(&result, Err(ClientError::Unavailable(it)) if it.contains(expected));
        assert!(is_named, "{result:?}");
    }
}

#[test]
fn reservations_at_unequal_distances_coincide_while_two_near_operators_refuse() {
    for delays_ms in [[0, 0, 300], [0, 70, 70], [70, 200, 400]] {
        let fixture = Fixture::new(30);
        (0..3).for_each(|_| assert!(fixture.log_in("wrong").0.is_err()));
        Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::FalseThrottling).install();
        for (operator, delay_ms) in OperatorIndex::ALL[2..].iter().zip(delays_ms) {
            fixture.network.set_client_delay(*operator, Duration::from_millis(delay_ms));
        }
        // The backoff has reached its maximum when the third operator resumes.
        fixture.pause(get_name(5));
        let resume = fixture.sleep(3 * SECOND).map(|()| fixture.resume(get_name(5)));
        let request = SessionRequest::default();
        let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
        let (result, ()) = fixture.block_on(futures::future::join(login, resume));
        assert!(result.is_ok(), "{delays_ms:?}: {result:?}");
    }
}
