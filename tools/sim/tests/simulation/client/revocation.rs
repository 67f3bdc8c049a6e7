//! After the acknowledgement, no application accepts the old password.

use splitpass_protocol::Nonce;
use splitpass_protocol::message::WriteOutcome;
use splitpass_sim::Driver;
use splitpass_sim::malicious::{Behavior, Coalition};
use splitpass_sim::workload::HeldLogin;
use splitpass_verifier::{
    Challenge, CheckOptions, LoginRequest, Verifier, VerifierConfig, VerifyError,
};

use super::verifier::{SharedStore, create_verifier, log_in_for, verify_request};
use super::*;
use crate::support::{MemoryStorage, get_operator};

/// Returns how long the change took.
fn change_password(fixture: &Fixture, client: &Client) -> Duration {
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, duration) = fixture.measure(change);
    result.unwrap();
    duration
}

fn count_checks(fixture: &Fixture) -> usize {
    fixture.list_receivers(|request| matches!(request, Request::CheckSession(_))).len()
}

fn create_back_end(fixture: &Fixture, store: &Arc<SharedStore>) -> (Verifier, Arc<Driver>) {
    let driver = fixture.create_client_driver();
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    let client = Client::new(fixture.get_cluster(), Arc::clone(&driver) as _, config);
    let config = VerifierConfig { store: Some(Arc::clone(store) as _), ..Default::default() };
    (Verifier::new(client, config), driver)
}

/// Operator 1 signs before the change, and the two that miss the change sign after it.
#[test]
fn login_that_is_held_open_across_a_change_is_refused() {
    for (has_challenge, delay) in
        [(true, Duration::ZERO), (true, 55 * SECOND - LEASE_DURATION), (false, SECOND)]
    {
        let fixture = Fixture::new(3);
        let verifier = create_verifier(&fixture);
        let mut challenge = fixture.block_on(verifier.create_challenge()).unwrap();
        if !has_challenge {
            let public_key = fixture.application_key.get_public_key();
            challenge = Challenge { nonce: Nonce([0; 32]), public_key, ..challenge };
        }
        let (cluster, driver) = (fixture.get_cluster(), fixture.create_client_driver());
        let mut login = HeldLogin::new(cluster, driver, USERNAME, PASSWORD, challenge);
        login.guess.request.timestamp = login.guess.request.timestamp + 29 * SECOND;
        assert!(fixture.block_on(login.open_envelope(&[1, 2, 3].map(get_operator))));
        fixture.block_on(login.collect_signature(get_operator(1))).unwrap();

        fixture.partition(&[get_name(4), get_name(5)]);
        change_password(&fixture, &fixture.create_client_through(&[1, 2, 3]));
        fixture.advance_time(delay);
        for operator in [4, 5].map(get_operator) {
            fixture.block_on(login.collect_signature(operator)).unwrap();
        }
        let (_, request) = login.build_request().unwrap();
        assert_eq!(verify_request(&fixture, &verifier, &request), Err(VerifyError::Revoked));
    }
}

#[test]
fn change_is_acknowledged_if_its_signers_retire_their_keys_during_the_lease() {
    let fixture = Fixture::new(3);
    log_in_for(&fixture, &create_verifier(&fixture));
    let mut change = fixture
        .client
        .change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default())
        .boxed();
    let delay = fixture.scheduler.sleep(SECOND / 2);
    drop(fixture.block_on(futures::future::select(&mut change, delay)));
    fixture.rotate_keys();
    assert_eq!(fixture.block_on(change).unwrap().version, 2);
}

/// The repetition learns of the commit by a login, which no operator delays.
#[test]
fn held_token_is_refused_after_the_repetition_of_an_interrupted_reset() {
    let fixture = Fixture::new(12);
    let client = fixture.client.with_storage(Some(Arc::new(MemoryStorage::default())));
    let verifier = create_verifier(&fixture);
    fixture.block_on(client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    let receipt = fixture.block_on(client.register(USERNAME, PASSWORD, Default::default()));
    let code = receipt.unwrap().recovery_code.unwrap();
    let request = log_in_for(&fixture, &verifier);

    let reset = || client.reset(USERNAME, &code, NEW_PASSWORD, Default::default()).boxed();
    let interruption = fixture.scheduler.sleep(SECOND / 2);
    drop(fixture.block_on(futures::future::select(reset(), interruption)));
    fixture.block_on(reset()).unwrap();
    assert_eq!(verify_request(&fixture, &verifier, &request), Err(VerifyError::Revoked));
}

#[test]
fn held_token_is_refused_after_a_change_reset_or_deletion() {
    for kind in ["change", "reset", "delete"] {
        let fixture = Fixture::new(4);
        let (client, verifier) = (&fixture.client, create_verifier(&fixture));
        fixture.block_on(client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
        let receipt = fixture.block_on(client.register(USERNAME, PASSWORD, Default::default()));
        let code = receipt.unwrap().recovery_code.unwrap();
        let request = log_in_for(&fixture, &verifier);
        let result = fixture.block_on(async {
            match kind {
                "change" => {
                    client
                        .change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default())
                        .await
                }
                "reset" => client.reset(USERNAME, &code, NEW_PASSWORD, Default::default()).await,
                _ => client.delete(USERNAME, PASSWORD, Default::default()).await,
            }
        });
        result.unwrap();
        let result = verify_request(&fixture, &verifier, &request);
        assert_eq!(result, Err(VerifyError::Revoked), "{kind}");
    }
}

#[test]
fn operator_that_forgot_its_signature_waits_for_a_whole_lease() {
    for is_wiped in [false, true] {
        let fixture = Fixture::new(5);
        if is_wiped {
            fixture.wipe(get_name(1));
        } else {
            fixture.crash(get_name(1));
        }
        fixture.start(get_name(1));
        fixture.block_on(fixture.wait_until_ready());
        let duration = change_password(&fixture, &fixture.create_client_through(&[1, 4, 5]));
        assert!(duration > LEASE_DURATION - SECOND / 2, "{duration:?}");
    }
}

#[test]
fn change_waits_only_for_the_rest_of_a_lease_and_even_with_a_short_timeout() {
    let idle_fixture = Fixture::new(6);
    let idle_duration = change_password(&idle_fixture, &idle_fixture.client);
    assert!(idle_duration < 10 * ROUND_TRIP, "{idle_duration:?}");
    for age in [Duration::ZERO, 2 * SECOND, LEASE_DURATION] {
        let fixture = Fixture::new(6);
        fixture.log_in(PASSWORD).0.unwrap();
        fixture.advance_time(age);
        let client = fixture.configure_client(|config| config.timeout = SECOND);
        let duration = change_password(&fixture, &client);
        let expected = idle_duration.max(LEASE_DURATION - age);
        assert!(duration.abs_diff(expected) <= ROUND_TRIP, "{age:?}: {duration:?}");
    }
}

#[test]
fn ordinary_login_takes_two_round_trips_and_its_verification_none() {
    let fixture = Fixture::new(7);
    let verifier = create_verifier(&fixture);
    verify_request(&fixture, &verifier, &log_in_for(&fixture, &verifier)).unwrap();
    // The second login begins the update of cluster.json.
    for _ in 0..2 {
        fixture.advance_time(40 * SECOND);
        let start_time = fixture.scheduler.get_elapsed_time();
        let request = log_in_for(&fixture, &verifier);
        let login_time = fixture.scheduler.get_elapsed_time();
        assert!(login_time - start_time < 3 * ROUND_TRIP);
        verify_request(&fixture, &verifier, &request).unwrap();
        assert_eq!(fixture.scheduler.get_elapsed_time(), login_time);
    }
    assert_eq!(count_checks(&fixture), 0);
}

#[test]
fn old_challenge_needs_three_operators_and_survives_their_absence() {
    let fixture = Fixture::new(8);
    let verifier = create_verifier(&fixture);
    let request = log_in_for(&fixture, &verifier);
    fixture.advance_time(LEASE_DURATION);
    fixture.delay_requests(|operator, _| delay_if(operator >= 3, NEVER));
    let result = verify_request(&fixture, &verifier, &request);
    assert!(matches!(result, Err(VerifyError::Unavailable(_))), "{result:?}");
    fixture.delay_requests(|operator, _| delay_if(operator >= 4, NEVER));
    verify_request(&fixture, &verifier, &request).unwrap();
}

#[test]
fn lease_ends_by_either_clock_and_earlier_for_another_back_end() {
    for (is_issuer, age_ms, wall_offset_ms, is_checked) in [
        (true, 2800, 0, false),
        (true, 3000, -3000, true),
        (true, 0, 3000, true),
        (false, 1800, 0, false),
        (false, 3000, -1000, true),
        (false, 0, -3000, true),
    ] {
        let (fixture, store) = (Fixture::new(9), Arc::default());
        let back_ends = [(); 2].map(|()| create_back_end(&fixture, &store));
        let request = log_in_for(&fixture, &back_ends[0].0);
        let (verifier, driver) = &back_ends[usize::from(!is_issuer)];
        fixture.advance_time(Duration::from_millis(age_ms));
        driver.clock.set_wall_offset(wall_offset_ms);
        verify_request(&fixture, verifier, &request).unwrap();
        assert_eq!(
            count_checks(&fixture) > 0,
            is_checked,
            "{is_issuer}, {age_ms}, {wall_offset_ms}"
        );
    }
}

fn is_current(
    fixture: &Fixture,
    verifier: &Verifier,
    request: &LoginRequest,
    max_age: Duration,
) -> Result<bool, VerifyError> {
    fixture.block_on(verifier.is_current(&request.token, &CheckOptions { max_age }))
}

#[test]
fn session_outlasts_the_retirement_of_its_keys_but_not_a_change() {
    let fixture = Fixture::new(10);
    let verifier = create_verifier(&fixture);
    let request = log_in_for(&fixture, &verifier);
    fixture.rotate_keys();
    assert_eq!(is_current(&fixture, &verifier, &request, Duration::ZERO), Ok(true));
    change_password(&fixture, &fixture.client);
    assert_eq!(is_current(&fixture, &verifier, &request, Duration::ZERO), Ok(false));
}

#[test]
fn revocation_check_fails_closed_and_is_reused_only_within_its_max_age() {
    let fixture = Fixture::new(11);
    let verifier = create_verifier(&fixture);
    let request = log_in_for(&fixture, &verifier);
    let check = |max_age| is_current(&fixture, &verifier, &request, max_age);
    (0..100).for_each(|_| assert_eq!(check(60 * SECOND), Ok(true)));
    assert_eq!(count_checks(&fixture), 5);

    fixture.delay_requests(|operator, _| delay_if(operator >= 3, NEVER));
    assert!(matches!(check(Duration::ZERO), Err(VerifyError::Unavailable(_))));
    fixture.delay_requests(|operator, _| delay_if(operator >= 4, NEVER));
    change_password(&fixture, &fixture.client);
    assert_eq!(check(60 * SECOND), Ok(true));
    assert_eq!(check(10 * SECOND), Ok(false));
    assert_eq!(check(60 * SECOND), Ok(false));
}

/// The double signs in place of operator 1's node, which therefore holds no lease.
fn hold_login_beside_a_liar(fixture: &Fixture, verifier: &Verifier) -> HeldLogin {
    let challenge = fixture.block_on(verifier.create_challenge()).unwrap();
    Coalition::new(fixture, &[get_operator(1)], Behavior::OldVersion).install();
    let (cluster, driver) = (fixture.get_cluster(), fixture.create_client_driver());
    let mut login = HeldLogin::new(cluster, driver, USERNAME, PASSWORD, challenge);
    let signers = [1, 4, 5].map(get_operator);
    assert!(fixture.block_on(login.open_envelope(&signers)));
    for operator in signers {
        fixture.block_on(login.collect_signature(operator)).unwrap();
    }
    fixture.network.clear_interceptor();
    login
}

#[test]
fn operator_that_ignores_its_lease_does_not_prolong_the_old_password() {
    let fixture = Fixture::new(3);
    let verifier = create_verifier(&fixture);
    let login = hold_login_beside_a_liar(&fixture, &verifier);
    change_password(&fixture, &fixture.create_client_through(&[1, 2, 3]));
    assert!(
        verify_request(&fixture, &verifier, &login.build_request().unwrap().1).is_err(),
        "an application accepts the old password after the acknowledgement"
    );
}

/// A client from before 0.3.0 reports its change at that moment.
#[test]
#[should_panic(expected = "an application accepts the old password after three acknowledgements")]
fn known_issue_operator_that_ignores_its_lease_prolongs_no_password_past_three_acknowledgements() {
    let fixture = Fixture::new(3);
    let verifier = create_verifier(&fixture);
    let login = hold_login_beside_a_liar(&fixture, &verifier);
    let acknowledgers = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
    let recorded = Arc::clone(&acknowledgers);
    fixture.edit_replies(move |operator, reply| {
        if matches!(reply.result, Ok(Response::Write { outcome: WriteOutcome::Committed, .. })) {
            recorded.lock().insert(operator);
        }
    });
    let client = fixture.create_client_through(&[1, 2, 3]);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let wait = fixture.wait_until(TIMEOUT, || acknowledgers.lock().len() == 3);
    drop(fixture.block_on(futures::future::select(change.boxed(), std::pin::pin!(wait))));
    assert_eq!(acknowledgers.lock().len(), 3);
    assert!(
        verify_request(&fixture, &verifier, &login.build_request().unwrap().1).is_err(),
        "an application accepts the old password after three acknowledgements"
    );
}

/// With two malicious operators, the fifth may be the only honest signer of a session.
#[test]
fn change_waits_for_the_fifth_operator_or_for_a_lease() {
    for (delay, expected) in [(SECOND / 2, SECOND / 2), (NEVER, LEASE_DURATION)] {
        let fixture = Fixture::new(13);
        fixture.delay_requests(move |operator, request| {
            delay_if(operator == 5 && matches!(request, Request::Write(_)), delay)
        });
        let duration = change_password(&fixture, &fixture.client);
        assert!((expected..expected + SECOND / 2).contains(&duration), "{duration:?}");
    }
}

#[test]
fn checks_of_one_batch_each_get_the_answer_for_their_own_token() {
    let fixture = Fixture::new(3);
    let old_token = fixture.log_in(PASSWORD).0.unwrap().certified;
    change_password(&fixture, &fixture.client);
    let token = fixture.log_in(NEW_PASSWORD).0.unwrap().certified;
    let [mut forged_token, mut repeated_signer] = [(); 2].map(|()| token.clone());
    forged_token.signatures[2].signature.0[0] ^= 1;
    repeated_signer.signatures[2] = repeated_signer.signatures[0];

    fixture.network.set_batch_delay(Duration::from_millis(20));
    let tokens = [&repeated_signer, &token, &forged_token, &old_token, &token];
    let checks = tokens.map(|token| fixture.client.check_session(token));
    let invalid = || Err(ClientError::InvalidCredentials);
    let expected_results = [invalid(), Ok(true), invalid(), Ok(false), Ok(true)];
    assert_eq!(fixture.block_on(futures::future::join_all(checks)), expected_results);
}
