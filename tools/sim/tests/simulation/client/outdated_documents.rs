//! Clients and operators whose `cluster.json` is outdated, or holds an update that nobody published.

use splitpass_client_core::InputError;
use splitpass_crypto::{Argon2Profile, ExchangeKey};
use splitpass_protocol::cluster::{Cluster, Settings, SignedUpdate};
use splitpass_protocol::message::Refusal;
use splitpass_verifier::internal::OfflineVerifier;

use super::*;
use crate::support::get_operator;

/// Returns the fixture's cluster with a settings update that no node has.
fn sign_settings(fixture: &Fixture, edit: impl FnOnce(&mut Settings)) -> Cluster {
    let cluster = fixture.get_cluster();
    let mut settings = cluster.get_settings().clone();
    edit(&mut settings);
    let update = cluster.propose_settings(settings);
    let signatures = [1, 2, 3].map(|it| fixture.get_keys(get_operator(it)).sign(&cluster, &update));
    cluster.append_settings_update(SignedUpdate { update, signatures: signatures.into() }).unwrap()
}

fn sign_argon2_profile(fixture: &Fixture, iterations: u32) -> Cluster {
    sign_settings(fixture, |settings| {
        settings.argon2_profiles.push(Argon2Profile { iterations, ..Argon2Profile::MINIMAL });
        settings.current_argon2_profile = 1;
    })
}

fn create_client_from(fixture: &Fixture, cluster: Cluster) -> Client {
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    Client::new(Arc::new(cluster), fixture.create_client_driver(), config)
}

fn verify_session(fixture: &Fixture, session: &Session, audience: &str, key: &ExchangeKey) {
    let now = fixture.get_clock(get_name(1)).get_wall_time();
    let verifier = OfflineVerifier::new(fixture.get_cluster(), audience);
    verifier.verify(&session.encode_token(), &session.compute_proof(), key, now).unwrap();
}

/// Gives `cluster` to all operators but the fifth, which is cut off, and stops the first two.
fn publish_without_fifth_operator(fixture: &Fixture, cluster: Cluster) {
    fixture.partition(&[get_name(5)]);
    for operator in 1..=4 {
        fixture.get_node(get_name(operator)).update_cluster(cluster.get_document()).unwrap();
    }
    fixture.set_cluster(Arc::new(cluster));
    [1, 2].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
}

#[test]
fn change_by_a_client_with_an_abandoned_argon2_profile_uses_the_published_one() {
    let fixture = Fixture::new(0);
    let client = create_client_from(&fixture, sign_argon2_profile(&fixture, 2));
    fixture.publish_cluster(sign_argon2_profile(&fixture, 3));
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    fixture.log_in_with(&fixture.create_client(), NEW_PASSWORD, None).0.unwrap();
}

#[test]
fn change_with_an_argon2_profile_that_only_two_operators_list_is_refused() {
    let fixture = Fixture::new(1);
    let abandoned = sign_argon2_profile(&fixture, 2);
    fixture.partition(&[get_name(1), get_name(2)]);
    fixture.get_node(get_name(1)).update_cluster(abandoned.get_document()).unwrap();
    fixture.advance_time(3 * SECOND);
    let client = create_client_from(&fixture, abandoned);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let error = fixture.block_on(change).unwrap_err();
    assert!(matches!(&error, ClientError::Unavailable(it) if it.contains("Argon2")), "{error}");
    fixture.log_in(PASSWORD).0.unwrap();
}

#[test]
fn change_waits_for_a_third_operator_that_lists_the_argon2_profile() {
    let fixture = Fixture::new(2);
    let updated = sign_argon2_profile(&fixture, 2);
    fixture.partition(&[get_name(5)]);
    fixture.get_node(get_name(1)).update_cluster(updated.get_document()).unwrap();
    fixture.advance_time(3 * SECOND);
    fixture.delay_requests(|operator, _| delay_if(operator <= 2, SECOND / 2));
    let client = create_client_from(&fixture, updated);
    fixture.block_on(client.register("bob", PASSWORD, Default::default())).unwrap();
}

#[test]
fn login_uses_an_application_key_that_was_added_or_replaced_since_its_cluster_json() {
    for audience in [Settings::DEFAULT_AUDIENCE, "shop"] {
        let fixture = Fixture::new(3);
        let key = fixture.scheduler.sample(ExchangeKey::generate);
        fixture.publish_cluster(sign_settings(&fixture, |settings| {
            settings.applications.insert(audience.to_owned(), key.get_public_key());
        }));
        // The document arrives after the signatures.
        fixture.delay_requests(|_, request| delay_if(is_download(request), SECOND / 2));
        let request = SessionRequest { audience: audience.to_owned(), ..Default::default() };
        let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
        verify_session(&fixture, &fixture.block_on(login).unwrap(), audience, &key);
    }
}

#[test]
fn login_that_cannot_download_cluster_json_uses_the_current_application_key() {
    for audience in [None, Some(Settings::DEFAULT_AUDIENCE), Some("shop")] {
        let fixture = Fixture::new(8);
        let mut key = fixture.application_key.clone();
        fixture.publish_cluster(sign_settings(&fixture, |settings| {
            settings.min_password_length += 1;
            if let Some(audience) = audience {
                key = fixture.scheduler.sample(ExchangeKey::generate);
                settings.applications.insert(audience.to_owned(), key.get_public_key());
            }
        }));
        fixture.delay_requests(|_, request| delay_if(is_download(request), NEVER));
        let audience = audience.unwrap_or(Settings::DEFAULT_AUDIENCE);
        let request = SessionRequest { audience: audience.to_owned(), ..Default::default() };
        let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
        verify_session(&fixture, &fixture.block_on(login).unwrap(), audience, &key);
    }
}

#[test]
fn login_takes_the_application_key_from_cluster_json_unless_three_operators_name_one() {
    for is_refused in [false, true] {
        let fixture = Fixture::new(9);
        let [key, false_key] = [(); 2].map(|()| fixture.scheduler.sample(ExchangeKey::generate));
        let audience = Settings::DEFAULT_AUDIENCE;
        fixture.publish_cluster(sign_settings(&fixture, |settings| {
            settings.applications.insert(audience.to_owned(), key.get_public_key());
        }));
        fixture.intercept(
            |_, request| delay_if(is_download(request), SECOND / 2),
            move |operator, reply| match &mut reply.result {
                Ok(Response::ApplicationKey(named)) if operator <= 2 => {
                    *named = Some(false_key.get_public_key());
                }
                result @ Ok(Response::ApplicationKey(_)) if is_refused => {
                    *result = Err(Refusal::InvalidRequest("an earlier release".to_owned()));
                }
                _ => {}
            },
        );
        verify_session(&fixture, &fixture.log_in(PASSWORD).0.unwrap(), audience, &key);
    }
}

#[test]
fn login_for_a_removed_application_is_refused() {
    let fixture = Fixture::new(4);
    fixture.publish_cluster(sign_settings(&fixture, |settings| settings.applications.clear()));
    let expected = InputError::UnknownAudience(Settings::DEFAULT_AUDIENCE.to_owned());
    assert_eq!(fixture.log_in(PASSWORD).0.unwrap_err(), expected.into());
}

#[test]
fn login_succeeds_through_an_operator_that_missed_a_new_token_lifetime() {
    for (token_lifetime_s, expected_s) in [(120, 120), (600, 300)] {
        let fixture = Fixture::new(5);
        let updated = sign_settings(&fixture, |it| it.token_lifetime_s = token_lifetime_s);
        publish_without_fifth_operator(&fixture, updated);
        let claims = fixture.log_in(PASSWORD).0.unwrap().certified.statement;
        assert_eq!(claims.expires_at - claims.issued_at, expected_s);
    }
}

/// Logs in with the initial `cluster.json`, after the fifth operator has missed `step` of a rotation.
fn log_in_after_missed_rotation(step: usize) {
    let fixture = Fixture::new(6);
    let rotated = fixture.prepare_rotation(get_operator(3))[step].clone();
    publish_without_fifth_operator(&fixture, rotated);
    let result = fixture.log_in(PASSWORD).0;
    assert!(
        !matches!(result, Err(ClientError::Unavailable(_))),
        "three operators refuse a login, because only two confirm a key"
    );
    verify_session(
        &fixture,
        &result.unwrap(),
        Settings::DEFAULT_AUDIENCE,
        &fixture.application_key,
    );
}

#[test]
#[should_panic(expected = "three operators refuse a login, because only two confirm a key")]
fn known_issue_outdated_client_logs_in_through_an_operator_that_cannot_learn_of_a_rotation() {
    log_in_after_missed_rotation(1);
}

#[test]
#[should_panic(expected = "three operators refuse a login, because only two confirm a key")]
fn known_issue_outdated_client_logs_in_through_an_operator_that_cannot_learn_of_a_retirement() {
    log_in_after_missed_rotation(2);
}

/// `rotate activate` establishes this, unless it is run with `--immediately`.
#[test]
fn operator_that_has_only_the_prepared_keys_serves_logins_and_session_checks() {
    for step in [1, 2] {
        let fixture = Fixture::new(12);
        let steps = fixture.prepare_rotation(get_operator(3));
        fixture.publish_cluster(steps[0].clone());
        publish_without_fifth_operator(&fixture, steps[step].clone());
        let session = fixture.log_in(PASSWORD).0.unwrap();
        verify_session(&fixture, &session, Settings::DEFAULT_AUDIENCE, &fixture.application_key);
        let result = fixture.block_on(fixture.client.check_session(&session.certified));
        assert_eq!(result, Ok(true), "step {step}");
    }
}

#[test]
fn login_accepts_no_key_that_two_liars_hold_while_the_honest_operators_are_slow() {
    let fixture = Fixture::new(8);
    let liars = [get_operator(1), get_operator(2)];
    splitpass_sim::equivocation::Equivocation::PrivateKeys.install(&fixture, &liars);
    [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
    let resume = async {
        fixture.sleep(2 * SECOND).await;
        [4, 5].into_iter().for_each(|operator| fixture.resume(get_name(operator)));
    };
    let request = SessionRequest::default();
    let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
    let session = fixture.block_on(futures::future::join(login, resume)).0.unwrap();
    verify_session(&fixture, &session, Settings::DEFAULT_AUDIENCE, &fixture.application_key);
}

#[test]
fn login_accepts_no_key_that_only_its_owner_holds() {
    let fixture = Fixture::new(7);
    fixture.partition(&[get_name(3)]);
    let [_, activated, _] = fixture.prepare_rotation(get_operator(3));
    fixture.get_node(get_name(3)).update_cluster(activated.get_document()).unwrap();
    [1, 2].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
    fixture.edit_replies(|_, reply| reply.accepted_epochs.0.fill((0, u32::MAX)));
    assert!(matches!(fixture.log_in(PASSWORD).0, Err(ClientError::Unavailable(_))));
}

#[test]
#[should_panic(expected = "three operators refuse a login, because two lack the third one's key")]
fn known_issue_login_succeeds_through_two_operators_that_cannot_learn_of_a_rotation() {
    let fixture = Fixture::new(10);
    fixture.partition(&[get_name(4), get_name(5)]);
    let [_, activated, _] = fixture.prepare_rotation(get_operator(3));
    for operator in 1..=3 {
        fixture.get_node(get_name(operator)).update_cluster(activated.get_document()).unwrap();
    }
    [1, 2].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
    let result = fixture.log_in(PASSWORD).0;
    assert!(
        !matches!(result, Err(ClientError::Unavailable(_))),
        "three operators refuse a login, because two lack the third one's key"
    );
    result.unwrap();
}

#[test]
#[should_panic(expected = "an operator that lacks a signer's key checks no session")]
fn known_issue_session_is_checked_through_an_operator_that_cannot_learn_of_a_rotation() {
    let fixture = Fixture::new(11);
    let [_, activated, _] = fixture.prepare_rotation(get_operator(3));
    publish_without_fifth_operator(&fixture, activated);
    let client = fixture.create_client();
    let session = fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    let result = fixture.block_on(client.check_session(&session.certified));
    assert!(
        !matches!(result, Err(ClientError::Unavailable(_))),
        "an operator that lacks a signer's key checks no session"
    );
    assert_eq!(result, Ok(true));
}
