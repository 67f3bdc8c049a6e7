//! The single use, the lifetime and the lease of a verifier's challenge.

use splitpass_protocol::{Nonce, Partition};
use splitpass_sim::Scheduler;
use splitpass_verifier::{
    Challenge, ExpiringStore, LoginRequest, MAX_CLUSTER_AGE, StoreFuture, SymmetricKey, Verifier,
    VerifierConfig, VerifyError,
};

use super::verifier::{SharedStore, create_verifier, log_in_for, verify_request};
use super::*;

/// A modified client can compute the proof of one token for both keys, so no token may have both uses.
#[test]
fn token_for_a_challenge_is_not_accepted_under_the_static_key() {
    let fixture = Fixture::new(0);
    let verifier = create_verifier(&fixture);
    let request = log_in_for(&fixture, &verifier);
    verify_request(&fixture, &verifier, &request).unwrap();

    let used_nonce = request.token.decode().unwrap().statement.nonce;
    for (nonce, expected) in
        [(used_nonce, Err(VerifyError::UnknownChallenge)), (Nonce([7; 32]), Ok(()))]
    {
        let request = SessionRequest { nonce: Some(nonce), ..Default::default() };
        let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
        let session = fixture.block_on(login).unwrap();
        let request = LoginRequest::new(session.encode_token(), session.compute_proof());
        assert_eq!(verify_request(&fixture, &verifier, &request), expected);
    }
}

#[test]
fn challenge_expires_after_five_minutes_in_a_store_that_keeps_it() {
    let fixture = Fixture::new(1);
    let store = Arc::new(SharedStore::default());
    let [issuer, other] = [(); 2].map(|()| {
        let config = VerifierConfig { store: Some(Arc::clone(&store) as _), ..Default::default() };
        Verifier::new(fixture.create_client(), config)
    });
    for verifier in [&issuer, &other] {
        for (age_s, expected) in [(298, Ok(())), (301, Err(VerifyError::UnknownChallenge))] {
            let request = log_in_for(&fixture, &issuer);
            fixture.advance_time(age_s * SECOND);
            assert_eq!(verify_request(&fixture, verifier, &request), expected);
        }
    }
}

#[test]
fn first_login_of_a_verifier_needs_no_operator_within_its_lease() {
    // With three operators paused from the start, the first update of cluster.json fails too.
    for is_cut_off in [false, true] {
        let fixture = Fixture::new(2);
        if is_cut_off {
            fixture.delay_requests(|operator, request| match request {
                Request::GetCluster | Request::GetClusterUpdates(_) if operator <= 3 => NEVER,
                _ => Duration::ZERO,
            });
        }
        let verifier = create_verifier(&fixture);
        let request = log_in_for(&fixture, &verifier);
        (1..=3).for_each(|operator| fixture.pause(get_name(operator)));
        fixture.advance_time(Duration::from_millis(2200));
        let (result, duration) = fixture.measure(verifier.verify(&request));
        assert_eq!(result.map(drop), Ok(()));
        assert!(is_cut_off || duration.is_zero(), "{duration:?}");
    }
}

#[test]
fn verifier_that_is_cut_off_accepts_a_login_only_within_its_lease() {
    let fixture = Fixture::new(6);
    fixture.delay_requests(|_, request| {
        let is_update = is_download(request) || *request == Request::GetStatus;
        delay_if(is_update || matches!(request, Request::CheckSession(_)), NEVER)
    });
    let verifier = create_verifier(&fixture);
    let request = log_in_for(&fixture, &verifier);
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let race = futures::future::select(verifier.verify(&request).boxed(), change.boxed());
    let futures::future::Either::Left((result, _)) = fixture.block_on(race) else {
        panic!("the verification outlasts the acknowledgement of a change");
    };
    result.unwrap();
}

#[test]
fn idle_verifier_accepts_a_login_while_other_partitions_lack_a_quorum() {
    let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
    let fixture = Fixture::with_config(8, config);
    let verifiers = [(); 8].map(|()| create_verifier(&fixture));
    let cluster = fixture.get_cluster();
    let partition = cluster.get_partition(&fixture.get_account());
    for operator in OperatorIndex::ALL.into_iter().skip(2) {
        let owner = cluster.get_owner(operator, partition).id;
        let mut owners = (0..cluster.get_settings().partition_count)
            .map(|index| cluster.get_owner(operator, Partition(index)).id);
        fixture.crash(NodeName { operator, id: owners.find(|id| *id != owner).unwrap() });
    }
    fixture.advance_time(MAX_CLUSTER_AGE);
    for verifier in &verifiers {
        verify_request(&fixture, verifier, &log_in_for(&fixture, verifier)).unwrap();
    }
}

#[test]
fn login_whose_lease_ends_in_a_slow_store_is_checked_and_can_be_sent_again() {
    struct SlowStore(SharedStore, Arc<Scheduler>);
    impl ExpiringStore for SlowStore {
        fn add(&self, key: &str, value: &str, lifetime: Duration) -> StoreFuture<bool> {
            self.0.add(key, value, lifetime)
        }

        fn get(&self, key: &str) -> StoreFuture<Option<String>> {
            self.0.get(key)
        }

        fn delete(&self, key: &str) -> StoreFuture<bool> {
            let result = self.0.delete(key);
            self.1.sleep(5 * SECOND).then(|()| result).boxed()
        }
    }
    let fixture = Fixture::new(9);
    let store = Arc::new(SlowStore(SharedStore::default(), Arc::clone(&fixture.scheduler)));
    let config = VerifierConfig { store: Some(store), ..Default::default() };
    let verifier = Verifier::new(fixture.create_client(), config);

    let request = log_in_for(&fixture, &verifier);
    fixture.delay_requests(|_, it| delay_if(matches!(it, Request::CheckSession(_)), NEVER));
    let result = verify_request(&fixture, &verifier, &request);
    assert!(matches!(result, Err(VerifyError::Unavailable(_))), "{result:?}");
    fixture.delay_requests(|_, _| Duration::ZERO);
    verify_request(&fixture, &verifier, &request).unwrap();

    let request = log_in_for(&fixture, &verifier);
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, receipt) =
        fixture.block_on(futures::future::join(verifier.verify(&request), change));
    assert_eq!((result.err(), receipt.unwrap().version), (Some(VerifyError::Revoked), 2));
}

#[test]
fn verification_waits_for_operators_for_one_timeout() {
    // The update fails, or succeeds just before its timeout.
    for update_delay in [NEVER, TIMEOUT - 2 * SECOND] {
        let fixture = Fixture::new(7);
        let session = fixture.log_in(PASSWORD).0.unwrap();
        let request = LoginRequest::new(session.encode_token(), session.compute_proof());
        fixture.delay_requests(move |_, request| match request {
            Request::CheckSession(_) => NEVER,
            _ => update_delay,
        });
        let (result, duration) = fixture.measure(create_verifier(&fixture).verify(&request));
        assert!(matches!(result, Err(VerifyError::Unavailable(_))), "{result:?}");
        assert!(duration <= TIMEOUT + SECOND / 4, "{duration:?}");
    }
}

#[test]
fn static_key_accepts_no_token_twice_across_a_restart() {
    let fixture = Fixture::new(3);
    let session = fixture.log_in(PASSWORD).0.unwrap();
    let request = LoginRequest::new(session.encode_token(), session.compute_proof());
    let verify_after_restart = |store: Option<Arc<SharedStore>>| {
        let (application_key, store) =
            (Some(fixture.application_key.clone()), store.map(|it| it as _));
        let config = VerifierConfig { application_key, store, ..Default::default() };
        fixture.advance_time(10 * SECOND);
        verify_request(&fixture, &Verifier::new(fixture.create_client(), config), &request)
    };
    let result = verify_after_restart(None);
    assert!(matches!(result, Err(VerifyError::Store(_))), "{result:?}");
    let store = Some(Arc::default());
    assert_eq!(verify_after_restart(store.clone()), Ok(()));
    assert_eq!(verify_after_restart(store), Err(VerifyError::Replayed));
}

/// Such a verifier cannot tell an active key from a retired one.
#[test]
fn verifier_without_three_answers_for_two_minutes_accepts_no_token() {
    let fixture = Fixture::new(4);
    let verifier = create_verifier(&fixture);
    verify_request(&fixture, &verifier, &log_in_for(&fixture, &verifier)).unwrap();
    fixture.delay_requests(|operator, request| {
        let is_update = is_download(request) || *request == Request::GetStatus;
        delay_if(operator <= 3 && is_update, NEVER)
    });
    fixture.advance_time(MAX_CLUSTER_AGE / 2);
    verify_request(&fixture, &verifier, &log_in_for(&fixture, &verifier)).unwrap();
    fixture.advance_time(MAX_CLUSTER_AGE / 2);
    for _ in 0..2 {
        let request = log_in_for(&fixture, &verifier);
        let result = verify_request(&fixture, &verifier, &request);
        assert!(matches!(result, Err(VerifyError::Unavailable(_))), "{result:?}");
    }
    let request = log_in_for(&fixture, &verifier);
    verify_request(&fixture, &verifier, &request).unwrap_err();
    fixture.delay_requests(|_, _| Duration::ZERO);
    verify_request(&fixture, &verifier, &request).unwrap();
}

fn answer_challenge(fixture: &Fixture, challenge: &Challenge) -> LoginRequest {
    let request = SessionRequest::from_challenge("default", challenge).unwrap();
    let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
    let session = fixture.block_on(login).unwrap();
    LoginRequest::new(session.encode_token(), session.compute_proof())
}

#[test]
fn derived_challenge_is_leased_and_expires_at_each_verifier_with_its_secret() {
    let (fixture, secrets) = (Fixture::new(9), [SymmetricKey::from_bytes(&[1; 32])]);
    let [issuer, other] = [(); 2].map(|()| create_verifier(&fixture));
    // Another verifier's clock may be a second off.
    for (age_ms, expected_leases, expected) in [
        (0, [true, true], Ok(())),
        (2200, [true, false], Ok(())),
        (3000, [false, false], Ok(())),
        (301_000, [false, false], Err(VerifyError::UnknownChallenge)),
    ] {
        let challenge = issuer.derive_challenge(&secrets[0]);
        let request = answer_challenge(&fixture, &challenge);
        fixture.advance_time(Duration::from_millis(age_ms));
        assert_eq!(
            [&issuer, &other].map(|it| it.is_leased(challenge.nonce, &secrets)),
            expected_leases
        );
        for verifier in [&issuer, &other] {
            assert_eq!(
                fixture.block_on(verifier.verify_derived(&request, &secrets)).map(drop),
                expected
            );
        }
    }
}

#[test]
fn derived_challenge_with_a_changed_nonce_is_refused() {
    let (fixture, secrets) = (Fixture::new(10), [SymmetricKey::from_bytes(&[1; 32])]);
    let verifier = create_verifier(&fixture);
    for index in 0..32 {
        let mut challenge = verifier.derive_challenge(&secrets[0]);
        challenge.nonce.0[index] ^= 1;
        let request = answer_challenge(&fixture, &challenge);
        let result = fixture.block_on(verifier.verify_derived(&request, &secrets));
        assert_eq!(result.map(drop), Err(VerifyError::UnknownChallenge));
    }
}
