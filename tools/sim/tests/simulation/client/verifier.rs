//! What an application accepts.

use std::collections::BTreeMap;
use std::future::ready;

use splitpass_client_core::InputError;
use splitpass_crypto::{Digest, ExchangeKey};
use splitpass_protocol::cluster::SignatureError;
use splitpass_protocol::session::Token;
use splitpass_protocol::{Nonce, Subject, Timestamp};
use splitpass_sim::workload::create_static_key_verifier;
use splitpass_verifier::internal::OfflineVerifier;
use splitpass_verifier::{
    DEFAULT_CLOCK_TOLERANCE, ExpiringStore, LoginRequest, MAX_CLUSTER_AGE, StoreFuture,
    VerifiedSession, Verifier, VerifierConfig, VerifyError,
};

use super::*;

/// The arguments of [`OfflineVerifier::verify`].
struct Presentation {
    verifier: OfflineVerifier,
    token: Token,
    proof: Digest,
    key: ExchangeKey,
    nonce: Nonce,
    now: Timestamp,
}

/// Logs in for a new application key and nonce, applies `edit`, and verifies.
fn verify_login(
    fixture: &Fixture,
    edit: impl FnOnce(&mut Presentation, Session),
) -> Result<VerifiedSession, VerifyError> {
    let (key, nonce) = (fixture.scheduler.sample(ExchangeKey::generate), Nonce([7; 32]));
    let application_key = Some(key.get_public_key());
    let request =
        SessionRequest { audience: "shop".to_owned(), nonce: Some(nonce), application_key };
    let session = fixture
        .block_on(fixture.client.login(USERNAME, PASSWORD, &request, Default::default()))
        .unwrap();
    let session_key = session.session_key.clone();
    let mut presentation = Presentation {
        verifier: OfflineVerifier::new(fixture.get_cluster(), "shop"),
        token: session.encode_token(),
        proof: session.compute_proof(),
        now: Timestamp(1000 * session.certified.statement.issued_at),
        key,
        nonce,
    };
    edit(&mut presentation, session);
    let Presentation { verifier, token, proof, key, nonce, now } = presentation;
    (verifier.with_expected_nonce(nonce).verify(&token, &proof, &key, now))
        .inspect(|verified| assert_eq!(verified.session_key, session_key))
}

#[test]
fn token_is_worthless_without_the_proof_of_its_own_session() {
    let fixture = Fixture::new(0);
    let other_proof = fixture.log_in(PASSWORD).0.unwrap().compute_proof();
    verify_login(&fixture, |_, _| {}).unwrap();
    let result = verify_login(&fixture, |it, _| it.proof = other_proof);
    assert_eq!(result.unwrap_err(), VerifyError::InvalidProof);
    let result = verify_login(&fixture, |it, _| it.key = fixture.application_key.clone());
    assert_eq!(result.unwrap_err(), VerifyError::InvalidProof);
}

#[test]
fn token_needs_three_distinct_signatures_over_its_claims() {
    let fixture = Fixture::new(1);
    let result = verify_login(&fixture, |it, _| {
        it.token.signatures[2] = it.token.signatures[0].clone();
    });
    assert!(matches!(result, Err(VerifyError::Signature(SignatureError::DuplicateSigner(_)))));
    let result = verify_login(&fixture, |it, mut session| {
        let (cluster, certified) = (fixture.get_cluster(), &mut session.certified);
        certified.statement.subject = Subject([0; 16]);
        for signature in &mut certified.signatures[..2] {
            *signature = fixture.get_keys(signature.operator).sign(&cluster, &certified.statement);
        }
        it.token = session.encode_token();
    });
    assert!(matches!(result, Err(VerifyError::Signature(SignatureError::Invalid(_)))));
    let result = verify_login(&fixture, |it, _| it.token.payload.push('='));
    assert!(matches!(result, Err(VerifyError::Malformed(_))));
}

#[test]
fn token_is_bound_to_its_cluster_audience_and_nonce() {
    let (fixture, other_cluster) = (Fixture::new(2), Simulation::new(3).get_cluster());
    let result =
        verify_login(&fixture, |it, _| it.verifier = OfflineVerifier::new(other_cluster, "shop"));
    assert_eq!(result.unwrap_err(), VerifyError::WrongCluster);
    let verifier = OfflineVerifier::new(fixture.get_cluster(), "bank");
    let result = verify_login(&fixture, |it, _| it.verifier = verifier);
    assert_eq!(result.unwrap_err(), VerifyError::WrongAudience("shop".to_owned()));
    let result = verify_login(&fixture, |it, _| it.nonce = Nonce([8; 32]));
    assert_eq!(result.unwrap_err(), VerifyError::WrongNonce);
}

#[test]
fn token_is_accepted_within_the_clock_tolerance_and_not_beyond() {
    let fixture = Fixture::new(4);
    let verify_early = |lead| verify_login(&fixture, |it, _| it.now = it.now - lead);
    verify_early(SECOND).unwrap();
    verify_early(DEFAULT_CLOCK_TOLERANCE).unwrap();
    let result = verify_early(DEFAULT_CLOCK_TOLERANCE + SECOND);
    assert!(matches!(result, Err(VerifyError::NotYetValid(_))));

    let limit = fixture.get_cluster().get_settings().get_token_lifetime() + DEFAULT_CLOCK_TOLERANCE;
    let verify_late = |age| verify_login(&fixture, |it, _| it.now = it.now + age);
    verify_late(limit - SECOND).unwrap();
    assert!(matches!(verify_late(limit), Err(VerifyError::Expired(_))));
}

/// A store for several verifiers, whose entries outlast every test.
#[derive(Default)]
pub(super) struct SharedStore(Mutex<BTreeMap<String, String>>);

impl ExpiringStore for SharedStore {
    fn add(&self, key: &str, value: &str, _: Duration) -> StoreFuture<bool> {
        ready(Ok(self.0.lock().insert(key.to_owned(), value.to_owned()).is_none())).boxed()
    }

    fn get(&self, key: &str) -> StoreFuture<Option<String>> {
        ready(Ok(self.0.lock().get(key).cloned())).boxed()
    }

    fn delete(&self, key: &str) -> StoreFuture<bool> {
        ready(Ok(self.0.lock().remove(key).is_some())).boxed()
    }
}

/// Returns a verifier that also has the static key.
pub(super) fn create_verifier(fixture: &Fixture) -> Verifier {
    create_static_key_verifier(fixture.create_client(), fixture.application_key.clone())
}

fn build_request(session: &Session) -> LoginRequest {
    LoginRequest::new(session.encode_token(), session.compute_proof())
}

/// Answers a new challenge of `verifier` with a new client.
pub(super) fn log_in_for(fixture: &Fixture, verifier: &Verifier) -> LoginRequest {
    let (client, challenge) =
        (fixture.create_client(), fixture.block_on(verifier.create_challenge()));
    let request = SessionRequest::from_challenge("default", &challenge.unwrap()).unwrap();
    let login = client.login(USERNAME, PASSWORD, &request, Default::default());
    build_request(&fixture.block_on(login).unwrap())
}

pub(super) fn verify_request(
    fixture: &Fixture,
    verifier: &Verifier,
    request: &LoginRequest,
) -> Result<(), VerifyError> {
    fixture.block_on(verifier.verify(request)).map(drop)
}

#[test]
fn login_is_accepted_once_and_only_a_valid_one_uses_up_its_challenge() {
    let fixture = Fixture::new(5);
    let verifier = create_verifier(&fixture);
    let static_request = build_request(&fixture.log_in(PASSWORD).0.unwrap());
    for request in [log_in_for(&fixture, &verifier), static_request] {
        let verify_edited = |edit: fn(&mut LoginRequest)| {
            let mut request = request.clone();
            edit(&mut request);
            verify_request(&fixture, &verifier, &request).unwrap_err()
        };
        assert_eq!(verify_edited(|it| it.proof.0[0] ^= 1), VerifyError::InvalidProof);
        assert_eq!(verify_edited(|it| it.nonce = Some(Nonce([0; 32]))), VerifyError::WrongNonce);
        assert_eq!(
            verify_edited(|it| it.username = Some("bob".into())),
            VerifyError::WrongUsername
        );
        fixture.advance_time(LEASE_DURATION);
        let both = futures::future::join_all([(); 2].map(|()| verifier.verify(&request)));
        let errors: Vec<_> = fixture.block_on(both).into_iter().filter_map(Result::err).collect();
        assert_eq!(errors, [VerifyError::Replayed]);
        fixture.advance_time(fixture.get_cluster().get_settings().get_token_lifetime());
        verify_request(&fixture, &verifier, &request).unwrap_err();
    }
}

#[test]
fn back_end_cannot_pass_on_the_challenge_of_another_application() {
    let fixture = Fixture::new(6);
    let config = VerifierConfig { audience: "bank".to_owned(), ..Default::default() };
    let bank = Verifier::new(fixture.create_client(), config);
    let mut challenge = fixture.block_on(bank.create_challenge()).unwrap();
    let result = SessionRequest::from_challenge("shop", &challenge);
    assert!(matches!(result, Err(InputError::WrongAudience { .. })));

    challenge.audience = "shop".to_owned();
    let request = SessionRequest::from_challenge("shop", &challenge).unwrap();
    let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
    let request = build_request(&fixture.block_on(login).unwrap());
    let result = verify_request(&fixture, &bank, &request);
    assert_eq!(result, Err(VerifyError::WrongAudience("shop".to_owned())));
}

#[test]
fn new_and_running_verifiers_reject_retired_keys_with_two_operators_down() {
    let fixture = Fixture::new(20);
    let request = build_request(&fixture.log_in(PASSWORD).0.unwrap());
    let [running, idle, unused] = [(); 3].map(|()| create_verifier(&fixture));
    let other_request = log_in_for(&fixture, &running);
    verify_request(&fixture, &running, &request).unwrap();
    verify_request(&fixture, &idle, &request).unwrap();
    fixture.advance_time(MAX_CLUSTER_AGE / 2);
    let local_request = log_in_for(&fixture, &running);
    fixture.rotate_keys();
    fixture.pause(get_name(1));
    fixture.crash(get_name(2));

    let is_retired = |verifier, request| {
        let error = verify_request(&fixture, verifier, request).err();
        matches!(error, Some(VerifyError::Signature(SignatureError::RetiredKeyEpoch(..))))
    };
    // This verification only begins the update.
    verify_request(&fixture, &running, &local_request).unwrap();
    assert!(is_retired(&unused, &request));
    fixture.advance_time(SECOND);
    assert!(is_retired(&running, &other_request));
    fixture.advance_time(MAX_CLUSTER_AGE / 2);
    assert!(is_retired(&idle, &request));
}

#[test]
fn running_verifier_accepts_new_keys_at_once_and_works_without_operators() {
    let fixture = Fixture::new(21);
    let verifier = create_verifier(&fixture);
    verify_request(&fixture, &verifier, &log_in_for(&fixture, &verifier)).unwrap();
    fixture.rotate_keys();
    verify_request(&fixture, &verifier, &log_in_for(&fixture, &verifier)).unwrap();

    fixture.advance_time(MAX_CLUSTER_AGE);
    let requests = [(); 2].map(|()| log_in_for(&fixture, &verifier));
    (1..=5).for_each(|operator| fixture.pause(get_name(operator)));
    verify_request(&fixture, &verifier, &requests[0]).unwrap();
    let start_time = fixture.scheduler.get_elapsed_time();
    verify_request(&fixture, &verifier, &requests[1]).unwrap();
    assert_eq!(fixture.scheduler.get_elapsed_time(), start_time, "the update was repeated");
}

#[test]
fn token_with_a_new_key_is_not_called_invalid_while_no_operator_can_name_the_key() {
    let fixture = Fixture::new(22);
    let verifier = create_verifier(&fixture);
    verify_request(&fixture, &verifier, &log_in_for(&fixture, &verifier)).unwrap();
    fixture.rotate_keys();
    let request = log_in_for(&fixture, &verifier);
    (1..=5).for_each(|operator| fixture.pause(get_name(operator)));
    let result = verify_request(&fixture, &verifier, &request);
    assert!(matches!(result, Err(VerifyError::Unavailable(_))), "{result:?}");
    (1..=5).for_each(|operator| fixture.resume(get_name(operator)));
    verify_request(&fixture, &verifier, &request).unwrap();
}

#[test]
fn challenge_that_the_store_refuses_is_not_issued() {
    struct RefusingStore;
    impl ExpiringStore for RefusingStore {
        fn add(&self, _: &str, _: &str, _: Duration) -> StoreFuture<bool> {
            ready(Ok(false)).boxed()
        }

        fn get(&self, _: &str) -> StoreFuture<Option<String>> {
            ready(Ok(None)).boxed()
        }

        fn delete(&self, _: &str) -> StoreFuture<bool> {
            ready(Ok(false)).boxed()
        }
    }
    let fixture = Fixture::new(1);
    let config = VerifierConfig { store: Some(Arc::new(RefusingStore)), ..Default::default() };
    let result =
        fixture.block_on(Verifier::new(fixture.create_client(), config).create_challenge());
    assert!(matches!(result, Err(VerifyError::Store(_))), "{result:?}");
}
