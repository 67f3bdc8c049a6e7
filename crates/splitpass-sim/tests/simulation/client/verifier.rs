//! What an application accepts.

use splitpass_crypto::{Digest, ExchangeKey};
use splitpass_protocol::cluster::SignatureError;
use splitpass_protocol::session::Token;
use splitpass_protocol::{Nonce, Subject, Timestamp};
use splitpass_verifier::{
    DEFAULT_CLOCK_TOLERANCE, MAX_CLUSTER_AGE, OfflineVerifier, VerifiedSession, Verifier,
    VerifyError,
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
    let (key, nonce) = (fixture.scheduler.draw(ExchangeKey::generate), Nonce([7; 32]));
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
    (verifier.verify(&token, &proof, &key, Some(&nonce), now))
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

#[test]
fn revocation_check_fails_closed() {
    let fixture = Fixture::new(5);
    let (session, client) = (verify_login(&fixture, |_, _| {}).unwrap(), &fixture.client);
    let check = || fixture.block_on(session.check_revocation(client));
    assert_eq!(check(), Ok(()));
    fixture.delay_requests(|operator, _| delay_if(operator >= 3, NEVER));
    assert!(matches!(check(), Err(ClientError::Unavailable(_))));
    fixture.delay_requests(|operator, _| delay_if(operator >= 4, NEVER));
    fixture
        .block_on(client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()))
        .unwrap();
    assert_eq!(check(), Err(ClientError::InvalidCredentials));
}

/// Verifies `session` at the true time.
fn verify_session(
    fixture: &Fixture,
    verifier: &Verifier,
    session: &Session,
) -> Result<VerifiedSession, VerifyError> {
    let (token, proof) = (session.encode_token(), session.compute_proof());
    let now = fixture.get_clock(get_name(1)).get_wall_time();
    fixture.block_on(verifier.verify(&token, &proof, &fixture.application_key, None, now))
}

#[test]
fn new_and_running_verifiers_reject_retired_keys_with_two_operators_down() {
    let fixture = Fixture::new(20);
    let session = fixture.log_in(PASSWORD).0.unwrap();
    let [running, unused] = [(); 2].map(|()| Verifier::new(fixture.create_client(), "default"));
    verify_session(&fixture, &running, &session).unwrap();
    fixture.rotate_keys();
    fixture.pause(get_name(1));
    fixture.crash(get_name(2));

    let is_retired = |verifier| {
        let error = verify_session(&fixture, verifier, &session).err();
        matches!(error, Some(VerifyError::Signature(SignatureError::RetiredKeyEpoch(..))))
    };
    assert!(is_retired(&unused));
    fixture.advance_time(MAX_CLUSTER_AGE / 2);
    assert!(is_retired(&running));
}

#[test]
fn running_verifier_accepts_new_keys_and_works_without_operators() {
    let fixture = Fixture::new(21);
    let verifier = Verifier::new(fixture.create_client(), "default");
    verify_session(&fixture, &verifier, &fixture.log_in(PASSWORD).0.unwrap()).unwrap();
    fixture.rotate_keys();
    let session = fixture.log_in_with(&fixture.create_client(), PASSWORD, None).0.unwrap();
    fixture.advance_time(Duration::from_secs(1));
    verify_session(&fixture, &verifier, &session).unwrap();

    (1..=5).for_each(|operator| fixture.pause(get_name(operator)));
    fixture.advance_time(MAX_CLUSTER_AGE);
    verify_session(&fixture, &verifier, &session).unwrap();
    let start_time = fixture.scheduler.get_elapsed_time();
    verify_session(&fixture, &verifier, &session).unwrap();
    assert_eq!(fixture.scheduler.get_elapsed_time(), start_time, "the update was repeated");
}
