//! Expected failures: wrong or late results beside stale, slow and malicious operators.

use futures::future::pending;
use splitpass_node::{PeerRequest, paxos};
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;
use crate::support::{decode_peer_call, get_operator};

fn change_password(fixture: &Fixture, operators: &[u8]) -> Result<(), ClientError> {
    let client = fixture.create_client_through(operators);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).map(drop)
}

#[test]
#[should_panic(expected = "a wrong password gets no verdict from four current operators")]
fn wrong_password_is_rejected_beside_a_stale_operator() {
    let fixture = Fixture::new(1);
    fixture.partition(&[get_name(5)]);
    change_password(&fixture, &[1, 2, 3, 4]).unwrap();
    assert_eq!(
        fixture.log_in("wrong").0.unwrap_err(),
        ClientError::InvalidCredentials,
        "a wrong password gets no verdict from four current operators"
    );
}

#[test]
#[should_panic(expected = "an abandoned change commits after a login with the old password")]
fn change_with_an_unknown_outcome_does_not_commit_after_a_later_login() {
    let fixture = Fixture::new(2);
    // Operators accept the write, and no proposer learns of that.
    fixture.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Write(paxos::PeerRequest::Accept { .. }))) => {
            network.transmit(call).then(|_| pending()).boxed()
        }
        _ => network.transmit(call),
    });
    let result = change_password(&fixture, &[1, 2, 3, 4, 5]);
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    fixture.log_in(PASSWORD).0.unwrap();
    fixture.network.clear_interceptor();
    fixture.advance_time(2 * TIMEOUT);
    assert!(
        fixture.log_in(NEW_PASSWORD).0.is_err(),
        "an abandoned change commits after a login with the old password"
    );
}

#[test]
#[should_panic(expected = "one malicious and two stale operators accept the old password")]
fn old_password_fails_beside_one_malicious_and_two_stale_operators() {
    let fixture = Fixture::new(4);
    let coalition = Coalition::new(&fixture, &[get_operator(1)], Behavior::OldVersion);
    fixture.partition(&[get_name(4), get_name(5)]);
    change_password(&fixture, &[1, 2, 3]).unwrap();
    fixture.advance_time(6 * TIMEOUT);
    coalition.install();
    let client = fixture.create_client_through(&[1, 4, 5]);
    assert!(
        fixture.log_in_with(&client, PASSWORD, None).0.is_err(),
        "one malicious and two stale operators accept the old password"
    );
}

#[test]
#[should_panic(expected = "a username and its upper case are two accounts")]
fn username_with_a_final_sigma_before_a_full_stop_equals_its_upper_case() {
    let (fixture, username) = (Fixture::new(6), "νικος.παπας@example.gr");
    fixture.block_on(fixture.client.register(username, PASSWORD, Default::default())).unwrap();
    let (username, request) = (username.to_uppercase(), SessionRequest::default());
    let login = fixture.client.login(&username, PASSWORD, &request, Default::default());
    assert_ne!(
        fixture.block_on(login).err(),
        Some(ClientError::InvalidCredentials),
        "a username and its upper case are two accounts"
    );
}

#[test]
#[should_panic(expected = "two liars make a login outlast its timeout")]
fn login_beside_two_liars_ends_within_its_timeout() {
    let fixture = Fixture::new(7);
    let client = liars::create_slow_client(&fixture, TIMEOUT);
    Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::WrongEvaluation).install();
    fixture.pause(get_name(5));
    let resume = fixture.sleep(TIMEOUT - SECOND).map(|()| fixture.resume(get_name(5)));
    let request = SessionRequest::default();
    let login = client.login(USERNAME, PASSWORD, &request, Default::default());
    let ((result, ()), duration) = fixture.measure(futures::future::join(login, resume));
    result.unwrap();
    assert!(duration <= TIMEOUT, "two liars make a login outlast its timeout");
}

#[test]
#[should_panic(expected = "a wrong password takes the whole timeout")]
fn wrong_password_beside_two_silent_operators_is_reported_before_the_timeout() {
    let fixture = Fixture::new(8);
    [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
    let (result, duration) = fixture.log_in("wrong");
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(duration < TIMEOUT, "a wrong password takes the whole timeout");
}

/// Operators 4 and 5 have yet to get the change, and the verifier reaches only them and operator 1.
#[test]
#[should_panic(expected = "three operators that a write splits give no verdict")]
fn session_is_checked_while_a_write_reaches_the_operators() {
    let fixture = Fixture::new(9);
    let (session, client) =
        (fixture.log_in(PASSWORD).0.unwrap(), fixture.create_client_through(&[1, 4, 5]));
    let check_session = || fixture.block_on(client.check_session(&session.certified));
    fixture.partition(&[get_name(4), get_name(5)]);
    assert_eq!(check_session(), Ok(true));
    change_password(&fixture, &[1, 2, 3]).unwrap();
    let result = check_session();
    let is_unavailable = matches!(result, Err(ClientError::Unavailable(_)));
    assert!(!is_unavailable, "three operators that a write splits give no verdict");
    assert_eq!(result, Ok(false));
}
