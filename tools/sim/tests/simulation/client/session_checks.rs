//! A busy client's session checks, which go to the three fastest operators first.

use std::collections::BTreeSet;

use futures::future::{join, join_all, ready};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Certified, SessionClaims};
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket};
use splitpass_sim::workload::create_static_key_verifier;
use splitpass_verifier::{LoginRequest, VerifyError};

use super::*;

/// Operator N answers after N times this, and one [`ROUND_TRIP`].
const STEP: Duration = Duration::from_millis(20);

fn delay_by_index(operator: u8, _: &Request) -> Duration {
    STEP * operator.into()
}

/// Returns a fixture whose client has just asked all operators about the token.
fn prepare_check(seed: u64) -> (Fixture, Certified<SessionClaims>) {
    let fixture = Fixture::new(seed);
    let token = fixture.log_in(PASSWORD).0.unwrap().certified;
    fixture.advance_time(SECOND);
    fixture.delay_requests(delay_by_index);
    assert_eq!(check_session(&fixture, &token).0, (true, vec![1, 2, 3, 4, 5]));
    (fixture, token)
}

/// Returns the answer with the operators that were asked, and the duration.
fn check_session(
    fixture: &Fixture,
    token: &Certified<SessionClaims>,
) -> ((bool, Vec<u8>), Duration) {
    fixture.requests.lock().clear();
    let (result, duration) = fixture.measure(fixture.client.check_session(token));
    fixture.advance_time(5 * STEP);
    let mut operators = fixture.list_receivers(|it| matches!(it, Request::CheckSession(_)));
    operators.sort();
    operators.dedup();
    ((result.unwrap(), operators), duration)
}

#[test]
fn three_fastest_operators_get_the_checks_and_all_get_one_per_second() {
    let (fixture, token) = prepare_check(0);
    assert_eq!(check_session(&fixture, &token).0, (true, vec![1, 2, 3]));
    fixture.delay_requests(|operator, request| delay_by_index(6 - operator, request));
    fixture.advance_time(SECOND);
    assert_eq!(check_session(&fixture, &token).0, (true, vec![1, 2, 3, 4, 5]));
    assert_eq!(check_session(&fixture, &token).0, (true, vec![3, 4, 5]));
}

#[test]
fn two_paused_members_delay_one_check_briefly_and_are_replaced() {
    let (fixture, token) = prepare_check(1);
    (1..=2).for_each(|operator| fixture.pause(get_name(operator)));
    let ((is_current, _), duration) = check_session(&fixture, &token);
    assert!(is_current && duration < 15 * STEP, "{is_current}, {duration:?}");
    assert!(check_session(&fixture, &token).1 < 7 * STEP);
    assert_eq!(check_session(&fixture, &token).0, (true, vec![3, 4, 5]));
}

#[test]
fn two_members_that_begin_to_lie_or_to_refuse_change_no_answer() {
    for is_refusal in [false, true] {
        let (fixture, token) = prepare_check(2);
        fixture.intercept(delay_by_index, move |operator, reply| match &mut reply.result {
            _ if operator > 2 => {}
            _ if is_refusal => reply.result = Err(Refusal::InvalidProof),
            Ok(Response::CheckSession { is_current, .. }) => *is_current ^= true,
            _ => {}
        });
        let (answer, duration) = check_session(&fixture, &token);
        assert_eq!(answer, (true, vec![1, 2, 3, 4, 5]));
        // The third member and the fifth operator answer in turn, without a timeout between them.
        assert!(duration <= 8 * STEP + 2 * ROUND_TRIP, "{duration:?}");
    }
}

/// Begins a check every 10 ms for 10 s, and returns the results.
fn check_sessions_steadily(fixture: &Fixture, token: &Certified<SessionClaims>) -> Vec<bool> {
    let checks = (0..1000).map(|index| async move {
        fixture.sleep(Duration::from_millis(10) * index).await;
        fixture.client.check_session(token).await == Ok(true)
    });
    fixture.block_on(join_all(checks))
}

#[test]
fn checks_without_a_quorum_do_not_double_their_requests_and_then_recover() {
    let (fixture, token) = prepare_check(3);
    let count_requests = |expected_result| {
        fixture.requests.lock().clear();
        assert_eq!(check_sessions_steadily(&fixture, &token), [expected_result; 1000]);
        let receivers = fixture.list_receivers(|it| matches!(it, Request::CheckSession(_)));
        receivers.into_iter().filter(|operator| *operator == 3).count()
    };
    let healthy_count = count_requests(true);
    fixture.intercept(delay_by_index, |_, reply| reply.result = Err(Refusal::Overloaded));
    let overloaded_count = count_requests(false);
    assert!(overloaded_count < 2 * healthy_count, "{overloaded_count} against {healthy_count}");
    fixture.intercept(delay_by_index, |_, _| {});
    count_requests(true);
}

#[test]
fn burst_beyond_the_window_waits_for_a_few_round_trips() {
    let (fixture, token) = prepare_check(4);
    let checks = (0..500).map(|_| fixture.client.check_session(&token));
    let (results, duration) = fixture.measure(join_all(checks));
    assert_eq!(results, vec![Ok(true); 500]);
    assert!(duration < 5 * (3 * STEP + ROUND_TRIP), "{duration:?}");
}

/// Nodes serve pooled channels last, so an overload can shed all of them and few first requests.
#[test]
fn verifier_accepts_a_login_while_session_checks_are_shed_and_fill_the_window() {
    for check_count in [0, 1000] {
        let (fixture, token) = prepare_check(5);
        let session = fixture.log_in_with_known_application_key().unwrap();
        let request = LoginRequest::new(session.encode_token(), session.compute_proof());
        let verifier =
            create_static_key_verifier(fixture.client.clone(), fixture.application_key.clone());
        for _ in 0..4 {
            fixture.block_on(join_all((0..200).map(|_| fixture.client.check_session(&token))));
            fixture.advance_time(SECOND);
        }
        fixture.network.set_packet_interceptor(|network, transmission| {
            let (id, body) = (transmission.packet.get_id(), ReplyBody::Hint(Hint::Overloaded));
            match id.counter {
                0 => network.transmit_packet(transmission),
                _ => ready(Ok(Some(ReplyPacket { id, body }))).boxed(),
            }
        });
        let checks = (0..check_count).map(|index| {
            let delay = fixture.sleep(Duration::from_millis(2) * index);
            delay.then(|()| fixture.client.check_session(&token))
        });
        let verification = async {
            fixture.sleep(SECOND).await;
            let deadline = fixture.scheduler.get_elapsed_time() + SECOND;
            let result = verifier.verify(&request).await;
            (result.map(drop), fixture.scheduler.get_elapsed_time() < deadline)
        };
        let (_, outcome) = fixture.block_on(join(join_all(checks), verification));
        assert_eq!(outcome, (Ok(()), true), "{check_count} checks");
    }
}

/// Operators answer a key epoch that they do not know with `NotReady`, which the client retries.
#[test]
fn forged_tokens_that_no_operator_decides_delay_no_other_check() {
    let (fixture, token) = prepare_check(6);
    let mut forged = token.clone();
    forged.signatures[0].key_epoch = 99;
    let client = fixture.configure_client(|config| config.timeout = 2 * SECOND);
    let checks = (0..400).map(|index| {
        let (fixture, client) = (&fixture, &client);
        let token = if index % 10 == 0 { &token } else { &forged };
        async move {
            fixture.sleep(Duration::from_millis(10) * index).await;
            let deadline = fixture.scheduler.get_elapsed_time() + 10 * STEP;
            client.check_session(token).await == Ok(true)
                && fixture.scheduler.get_elapsed_time() < deadline
        }
    });
    let results = fixture.block_on(join_all(checks));
    assert_eq!(results.into_iter().filter(|is_timely| *is_timely).count(), 40);
}

#[test]
fn forged_token_with_an_unknown_key_epoch_is_sent_at_most_four_times() {
    let (fixture, mut token) = prepare_check(7);
    token.signatures[0].key_epoch = 99;
    fixture.requests.lock().clear();
    let (result, duration) = fixture.measure(fixture.client.check_session(&token));
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    let receivers = fixture.list_receivers(|it| matches!(it, Request::CheckSession(_)));
    let request_count = receivers.into_iter().filter(|operator| *operator == 1).count();
    assert!(request_count <= 4 && duration < 2 * SECOND, "{request_count} in {duration:?}");
}

#[test]
fn valid_token_is_repeated_while_the_operators_are_not_ready() {
    let (fixture, token) = prepare_check(8);
    let scheduler = Arc::clone(&fixture.scheduler);
    let ready_time = scheduler.get_elapsed_time() + 5 * SECOND;
    fixture.edit_replies(move |_, reply| {
        if scheduler.get_elapsed_time() < ready_time {
            reply.result = Err(Refusal::NotReady("the node is starting".to_owned()));
        }
    });
    assert_eq!(fixture.block_on(fixture.client.check_session(&token)), Ok(true));
}

/// Each check is late, and its repetition on new channels is a channel's first request.
#[test]
fn replays_of_a_login_cause_one_check_outside_the_window() {
    let (fixture, token) = prepare_check(9);
    let session = fixture.log_in_with_known_application_key().unwrap();
    let request = LoginRequest::new(session.encode_token(), session.compute_proof());
    let verifier =
        create_static_key_verifier(fixture.client.clone(), fixture.application_key.clone());
    fixture.block_on(verifier.verify(&request)).unwrap();
    for _ in 0..4 {
        fixture.block_on(join_all((0..200).map(|_| fixture.client.check_session(&token))));
        fixture.advance_time(SECOND);
    }
    let (channels, scheduler) = (Arc::new(Mutex::new(BTreeSet::new())), fixture.scheduler.clone());
    let new_channels = Arc::clone(&channels);
    fixture.network.set_packet_interceptor(move |network, transmission| {
        let id = transmission.packet.get_id();
        if id.counter == 0 && transmission.destination == get_name(1) {
            new_channels.lock().insert(id.channel);
        }
        let reply = network.transmit_packet(transmission);
        join(reply, scheduler.sleep(SECOND * 7 / 10)).map(|it| it.0).boxed()
    });
    let results = fixture.block_on(join_all((0..20).map(|_| verifier.verify(&request))));
    assert!(results.iter().all(|it| matches!(it, Err(VerifyError::Replayed))));
    assert_eq!(channels.lock().len(), 1);
}
