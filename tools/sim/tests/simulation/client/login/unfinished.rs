//! A correct password leaves no entry, however its login ends after the evaluations have arrived.

use std::pin::pin;

use futures::future::select;

use super::*;
use crate::support::MemoryStorage;

/// The default L.
const LIMIT: usize = 12;

fn count_entries(fixture: &Fixture) -> [usize; 5] {
    [1, 2, 3, 4, 5].map(|operator| fixture.count_attempts(operator))
}

fn is_start(request: &Request) -> bool {
    matches!(request, Request::Start(_))
}

/// Delivers only the first round of a login.
fn block_second_round(fixture: &Fixture) {
    fixture.delay_requests(|_, request| delay_if(!is_start(request), NEVER));
}

fn unblock_requests(fixture: &Fixture) {
    fixture.delay_requests(|_, _| Duration::ZERO);
}

/// Drops a login of `client` after `duration`.
fn cancel_login(fixture: &Fixture, client: &Client, password: &str, duration: Duration) {
    let request = SessionRequest::default();
    let login = pin!(client.login(USERNAME, password, &request, Default::default()));
    fixture.block_on(select(login, pin!(fixture.sleep(duration))));
}

#[test]
fn logins_whose_finishes_are_lost_leave_no_entry() {
    let fixture = Fixture::new(1);
    fixture.delay_requests(|_, request| delay_if(is_finish(request), NEVER));
    for _ in 0..LIMIT {
        assert!(matches!(fixture.log_in(PASSWORD).0, Err(ClientError::Unavailable(_))));
    }
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(count_entries(&fixture), [0; 5]);
}

#[test]
fn stored_proofs_unlock_an_account_after_its_handshakes_have_expired() {
    let (fixture, storage) = (Fixture::new(2), Arc::new(MemoryStorage::default()));
    let create_process = || fixture.create_client().with_storage(Some(storage.clone()));
    fixture.log_in_with(&create_process(), PASSWORD, None).0.unwrap();
    fixture.advance_time(SECOND);
    block_second_round(&fixture);
    for _ in 0..LIMIT {
        fixture.log_in_with(&create_process(), PASSWORD, None).0.unwrap_err();
    }
    fixture.advance_time(12 * TIMEOUT);
    assert_eq!(count_entries(&fixture), [LIMIT - 1; 5]);
    unblock_requests(&fixture);
    fixture.log_in_with(&create_process(), PASSWORD, None).0.unwrap();
    fixture.advance_time(SECOND);
    assert_eq!(count_entries(&fixture), [0; 5]);
    assert!(!storage.items.lock().keys().any(|key| key.ends_with(".proofs")));
}

#[test]
fn proof_is_stored_while_the_second_round_stalls() {
    let (fixture, storage) = (Fixture::new(3), Arc::new(MemoryStorage::default()));
    block_second_round(&fixture);
    let (client, request) =
        (fixture.client.with_storage(Some(storage.clone())), SessionRequest::default());
    let mut login = pin!(client.login(USERNAME, PASSWORD, &request, Default::default()));
    fixture.block_on(select(login.as_mut(), pin!(fixture.sleep(2 * SECOND))));
    // The login is neither polled nor dropped, as in a process that was killed.
    unblock_requests(&fixture);
    let next_process = fixture.create_client().with_storage(Some(storage));
    fixture.log_in_with(&next_process, PASSWORD, None).0.unwrap();
    fixture.advance_time(SECOND);
    assert_eq!(count_entries(&fixture), [0; 5]);
}

#[test]
fn next_login_removes_an_entry_whose_proof_no_peer_remembers() {
    let fixture = Fixture::new(4);
    fixture
        .delay_requests(|operator, request| delay_if(operator == 5 && !is_start(request), NEVER));
    let client = fixture.create_client_through(&[1, 2, 3, 5]);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    fixture.advance_time(SECOND / 10);
    (1..=3).for_each(|operator| fixture.crash(get_name(operator)));
    (1..=3).for_each(|operator| fixture.start(get_name(operator)));
    fixture.advance_time(12 * TIMEOUT);
    assert_eq!(count_entries(&fixture), [0, 0, 0, 0, 1]);
    unblock_requests(&fixture);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    fixture.advance_time(SECOND);
    assert_eq!(count_entries(&fixture), [0; 5]);
}

#[test]
fn one_peer_that_remembers_the_proof_removes_an_entry() {
    let fixture = Fixture::new(10);
    fixture.delay_requests(|operator, request| delay_if(operator > 3 && !is_start(request), NEVER));
    fixture.log_in(PASSWORD).0.unwrap();
    (1..=2).for_each(|operator| fixture.crash(get_name(operator)));
    assert_eq!([4, 5].map(|operator| fixture.count_attempts(operator)), [1, 1]);
    fixture.advance_time(5 * SECOND);
    assert_eq!([4, 5].map(|operator| fixture.count_attempts(operator)), [0, 0]);
}

#[test]
fn cancelled_login_leaves_an_entry_only_for_a_wrong_password() {
    let fixture = Fixture::new(5);
    for quarter_count in 1..=8 {
        cancel_login(&fixture, &fixture.client, PASSWORD, ROUND_TRIP * quarter_count / 4);
        fixture.advance_time(TIMEOUT);
        assert_eq!(count_entries(&fixture), [0; 5], "{quarter_count}");
    }
    cancel_login(&fixture, &fixture.client, "wrong", ROUND_TRIP / 2);
    fixture.advance_time(TIMEOUT);
    assert_eq!(count_entries(&fixture), [1; 5]);
}

#[test]
fn claims_that_are_answered_after_the_timeout_leave_no_entry() {
    let fixture = Fixture::new(6);
    for _ in 0..3 {
        fixture.log_in("wrong").0.unwrap_err();
    }
    let is_claim =
        |request: &Request| matches!(request, Request::Start(it) if it.claim_reservation);
    fixture.delay_requests(move |_, request| delay_if(is_claim(request), 2 * SECOND));
    let client = fixture.configure_client(|config| config.timeout = SECOND / 2);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap_err();
    fixture.advance_time(TIMEOUT);
    assert_eq!(count_entries(&fixture), [3; 5]);
}

#[test]
fn crash_right_after_a_finish_restores_no_entry() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        fixture.network.set_conditions(NetworkConditions {
            minimum_delay: Duration::ZERO,
            maximum_delay: Duration::ZERO,
            ..Default::default()
        });
        fixture.log_in_with(&fixture.create_client_through(&[1, 2, 3]), PASSWORD, None).0.unwrap();
        (1..=3).for_each(|operator| fixture.crash(get_name(operator)));
        (1..=3).for_each(|operator| fixture.start(get_name(operator)));
        assert_eq!(count_entries(&fixture), [0; 5], "seed {seed}");
    }
}

/// Operator 1 watches the elements, and its accomplice types guesses at the owner's page.
#[test]
fn repeated_element_reveals_a_comparison_only_after_three_operators_have_counted_it() {
    let fixture = Fixture::new(8);
    let page = fixture.configure_client(|config| config.is_single_user = true);
    let list_elements = || {
        let starts = fixture.list_starts();
        let mut elements = Vec::from_iter(starts.iter().map(|it| it.ke1.get_blinded_element()));
        elements.dedup();
        elements
    };
    fixture.delay_requests(|operator, _| delay_if(operator > 2, NEVER));
    for password in [PASSWORD, "first guess", PASSWORD, "second guess"] {
        fixture.log_in_with(&page, password, None).0.unwrap_err();
    }
    let owner_elements = list_elements();
    assert_eq!(owner_elements.len(), 1, "operator 1 can tell a guess from the owner's password");

    unblock_requests(&fixture);
    let result = fixture.log_in_with(&page, "third guess", None).0;
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(matches!(list_elements()[..], [first, _] if first == owner_elements[0]));
    fixture.log_in_with(&page, PASSWORD, None).0.unwrap();
    fixture.advance_time(TIMEOUT);
    assert_eq!(count_entries(&fixture), [2; 5]);
}

#[test]
fn correct_password_logs_in_after_an_undecided_typo() {
    let fixture = Fixture::new(9);
    let page = fixture.configure_client(|config| config.is_single_user = true);
    fixture.delay_requests(|operator, _| delay_if(operator > 2, NEVER));
    fixture.log_in_with(&page, "typo", None).0.unwrap_err();
    unblock_requests(&fixture);
    fixture.log_in_with(&page, PASSWORD, None).0.unwrap();
    fixture.advance_time(TIMEOUT);
    assert_eq!(count_entries(&fixture), [1; 5]);
}

#[test]
fn login_that_reached_no_operator_is_not_completed_by_the_next() {
    let fixture = Fixture::new(12);
    let page = fixture.configure_client(|config| config.is_single_user = true);
    fixture.delay_requests(|_, _| NEVER);
    fixture.log_in_with(&page, PASSWORD, None).0.unwrap_err();
    unblock_requests(&fixture);
    fixture.log_in_with(&page, "typo", None).0.unwrap_err();
    assert_eq!(count_entries(&fixture), [1; 5]);
}
