//! A busy client's session checks, which go to the three fastest operators first.

use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Certified, SessionClaims};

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
    fixture.block_on(futures::future::join_all(checks))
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
    let (results, duration) = fixture.measure(futures::future::join_all(checks));
    assert_eq!(results, vec![Ok(true); 500]);
    assert!(duration < 5 * (3 * STEP + ROUND_TRIP), "{duration:?}");
}
