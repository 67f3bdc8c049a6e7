//! Registrations, resets, approvals, deletions and refreshes.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use splitpass_client_core::{ClientError, RecoveryCode, Session, WriteReceipt};
use splitpass_crypto::{Argon2Profile, SigningKey};
use splitpass_node::StoreOrigin;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{Settings, SignUp, SignedUpdate};
use splitpass_protocol::context::{build_reset_proof_input, build_ticket_proof_input};
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, Refusal, Request, Response, WriteOutcome, WriteRequest,
};
use splitpass_protocol::statement::Certified;
use splitpass_protocol::ticket::{Action, TicketClaims, TicketError, TicketProof};
use splitpass_protocol::{AccountId, Timestamp};

use super::fixture::*;

const HOUR: Duration = Duration::from_secs(3600);

fn reset(
    fixture: &Fixture,
    code: &RecoveryCode,
    password: &str,
) -> Result<WriteReceipt, ClientError> {
    fixture.block_on(fixture.create_client().reset(USERNAME, code, password, Default::default()))
}

fn approve(fixture: &Fixture, operators: &[u8], code: &RecoveryCode) {
    let reset_key = code.derive_key(&fixture.account).get_public_key();
    for node in operators.iter().map(|operator| fixture.get_node(get_name(*operator))) {
        assert_eq!(fixture.block_on(node.approve_reset(fixture.account, reset_key, HOUR)), Ok(()));
    }
}

fn log_in(fixture: &Fixture, password: &str) -> Session {
    fixture.log_in(&ALL_OPERATORS, password).expect("the password is current")
}

fn is_current(fixture: &Fixture, session: &Session) -> bool {
    fixture
        .block_on(fixture.create_client().check_session(&session.certified))
        .expect("three reply")
}

fn build_request(
    account: AccountId,
    value: &WriteValue,
    expiry: Timestamp,
    evidence: Evidence,
) -> AuthorizeRequest {
    AuthorizeRequest {
        account,
        intent: value.compute_intent(),
        expiry,
        epochs: None,
        sync: false,
        evidence,
    }
}

/// Has operators 3, 4 and 5 authorize `value`.
fn request_authorization(
    fixture: &Fixture,
    request: &AuthorizeRequest,
    value: &WriteValue,
) -> Result<WriteRequest, Refusal> {
    let request = Request::Authorize(request.clone());
    let send = |operator| match fixture.block_on(fixture.send_request(operator, &request))? {
        Response::Authorize { authorization, signature } => {
            Ok::<_, Refusal>((authorization, signature))
        }
        response => panic!("expected an authorization, got {response:?}"),
    };
    let ((statement, first), (_, second), (_, third)) = (send(3)?, send(4)?, send(5)?);
    let authorization = Certified { statement, signatures: [first, second, third] };
    Ok(WriteRequest { authorization, value: value.clone() })
}

#[test]
fn lifecycle_works_with_any_one_operator_down() {
    for absent in ALL_OPERATORS {
        let fixture = Fixture::new(absent.into());
        let (client, first_session) = (fixture.create_client(), log_in(&fixture, OLD_PASSWORD));
        fixture.crash(get_name(absent));

        let change =
            client.change_password(USERNAME, OLD_PASSWORD, NEW_PASSWORD, Default::default());
        assert_eq!(fixture.block_on(change).map(|receipt| receipt.version), Ok(2));
        assert!(!is_current(&fixture, &first_session));
        let receipt = reset(&fixture, &fixture.recovery_code, OTHER_PASSWORD);
        assert_eq!(receipt.map(|receipt| receipt.version), Ok(3));
        let reset_session = log_in(&fixture, OTHER_PASSWORD);
        assert_eq!(
            reset_session.certified.statement.subject,
            first_session.certified.statement.subject
        );

        assert!(
            fixture.block_on(client.delete(USERNAME, OTHER_PASSWORD, Default::default())).is_ok()
        );
        assert!(!is_current(&fixture, &reset_session));
        assert_eq!(
            fixture.log_in(&ALL_OPERATORS, OTHER_PASSWORD).err(),
            Some(ClientError::InvalidCredentials)
        );
        let registration =
            fixture.block_on(client.register(USERNAME, NEW_PASSWORD, Default::default()));
        assert_eq!(registration.map(|receipt| receipt.version), Ok(5));
        let subject = log_in(&fixture, NEW_PASSWORD).certified.statement.subject;
        assert_ne!(subject, first_session.certified.statement.subject);

        fixture.start(get_name(absent));
        fixture.assert_password(NEW_PASSWORD);
    }
}

#[test]
fn recovery_code_works_once_and_is_replaced() {
    let fixture = Fixture::new(0);
    let wrong_code = fixture.scheduler.sample(RecoveryCode::generate);
    assert_eq!(reset(&fixture, &wrong_code, NEW_PASSWORD), Err(ClientError::InvalidCredentials));
    let receipt =
        reset(&fixture, &fixture.recovery_code, OTHER_PASSWORD).expect("the code is current");
    assert_eq!(
        reset(&fixture, &fixture.recovery_code, OLD_PASSWORD),
        Err(ClientError::InvalidCredentials)
    );
    assert!(
        reset(&fixture, &receipt.recovery_code.expect("a reset has one"), NEW_PASSWORD).is_ok()
    );
    fixture.assert_password(NEW_PASSWORD);
}

#[test]
fn reset_proof_and_authorization_serve_one_password_once() {
    let fixture = Fixture::new(0);
    let [value, other_value] = [NEW_PASSWORD, OTHER_PASSWORD].map(|password| WriteValue::Reset {
        credential: fixture.deal_credential(password),
        recovery_key: fixture.scheduler.sample(SigningKey::generate).get_public_key(),
    });
    let (account, expiry) = (fixture.account, fixture.get_time() + Duration::from_secs(3));
    let input = build_reset_proof_input(
        fixture.get_cluster().get_id(),
        &account,
        &value.compute_intent(),
        expiry,
    );
    let evidence = Evidence::Reset(fixture.recovery_code.derive_key(&account).sign(&input));
    let authorize = |value| {
        request_authorization(&fixture, &build_request(account, value, expiry, evidence), value)
    };
    assert_eq!(authorize(&other_value), Err(Refusal::InvalidProof));

    let request = authorize(&value).expect("the proof is valid");
    let substituted = WriteRequest { value: other_value.clone(), ..request.clone() };
    assert_eq!(fixture.submit(&ALL_OPERATORS, &substituted), vec![Err(Refusal::InvalidProof); 5]);
    assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![Ok(WriteOutcome::Committed); 5]);
    assert_eq!(fixture.submit(&ALL_OPERATORS, &substituted), vec![Err(Refusal::InvalidProof); 5]);
    assert_eq!(authorize(&value), Err(Refusal::InvalidProof));
    fixture.assert_password(NEW_PASSWORD);
}

#[test]
fn writes_without_a_password_cannot_change_or_delete() {
    let fixture = Fixture::new(0);
    let (account, expiry) = (fixture.account, fixture.get_time() + Duration::from_secs(3));
    for value in
        [WriteValue::Change(fixture.deal_credential(NEW_PASSWORD)), WriteValue::Delete([0; 16])]
    {
        let request = build_request(account, &value, expiry, Evidence::OpenSignUp);
        assert!(matches!(
            request_authorization(&fixture, &request, &value),
            Err(Refusal::InvalidRequest(_))
        ));
    }
}

#[test]
fn authorization_lasts_a_few_seconds_at_most() {
    let fixture = Fixture::new(0);
    let bob = deal_registration(&fixture, "bob", NEW_PASSWORD);
    for (lifetime_s, expected) in
        [(0, Err(Refusal::ClockSkew)), (5, Err(Refusal::ClockSkew)), (3, Ok(()))]
    {
        let expiry = fixture.get_time() + Duration::from_secs(lifetime_s);
        let request = build_request(bob.account, &bob.value, expiry, Evidence::OpenSignUp);
        assert_eq!(request_authorization(&fixture, &request, &bob.value).map(drop), expected);
    }
}

#[test]
fn reset_by_approval_needs_three_operators_and_works_once() {
    let fixture = Fixture::new(0);
    let code = fixture.scheduler.sample(RecoveryCode::generate);
    approve(&fixture, &[1, 2], &code);
    assert_eq!(reset(&fixture, &code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));
    approve(&fixture, &[4], &code);
    fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
    fixture.block_on(fixture.wait_until_ready());
    assert!(reset(&fixture, &code, NEW_PASSWORD).is_ok());
    for code in [&code, &fixture.recovery_code] {
        assert_eq!(reset(&fixture, code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));
    }
    fixture.assert_password(NEW_PASSWORD);
}

/// A modified client's reset keeps the recovery key.
#[test]
fn approval_works_once_although_the_reset_sets_the_old_recovery_key_again() {
    let fixture = Fixture::new(0);
    let code = fixture.scheduler.sample(RecoveryCode::generate);
    approve(&fixture, &ALL_OPERATORS, &code);
    let recovery_key = fixture.recovery_code.derive_key(&fixture.account).get_public_key();
    let value =
        WriteValue::Reset { credential: fixture.deal_credential(NEW_PASSWORD), recovery_key };
    let record = fixture.certify(&fixture.read_record(1), Some(&value), [1, 2, 3]);
    for operator in ALL_OPERATORS {
        fixture.offer(operator, std::slice::from_ref(&record)).expect("the record is certified");
    }
    assert_eq!(reset(&fixture, &code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));
}

/// Rebuilt nodes fetch the peers' copies after each start, and the peers keep those of used approvals.
#[test]
fn restart_restores_no_used_approval() {
    for change_count in [0, 1, splitpass_node::records::MAX_RECENT_WRITES + 1] {
        let fixture = Fixture::new(0);
        for name in fixture.list_nodes() {
            fixture.wipe(name);
            fixture.start(name);
            fixture.block_on(fixture.wait_until_ready());
        }
        let code = fixture.scheduler.sample(RecoveryCode::generate);
        approve(&fixture, &ALL_OPERATORS, &code);
        let recovery_key = fixture.recovery_code.derive_key(&fixture.account).get_public_key();
        let value =
            WriteValue::Reset { credential: fixture.deal_credential(NEW_PASSWORD), recovery_key };
        let record = fixture.certify(&fixture.read_record(1), Some(&value), [1, 2, 3]);
        for operator in ALL_OPERATORS {
            fixture.offer(operator, std::slice::from_ref(&record)).expect("it is certified");
        }
        let client = fixture.create_client();
        for _ in 0..change_count {
            let change =
                client.change_password(USERNAME, NEW_PASSWORD, NEW_PASSWORD, Default::default());
            fixture.block_on(change).expect("the password is correct");
        }
        fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
        fixture.advance_time(Duration::from_secs(120));
        assert_eq!(reset(&fixture, &code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));
    }
}

#[test]
fn approval_ends_with_its_lifetime_a_reset_by_code_and_a_deletion() {
    let fixture = Fixture::new(0);
    let code = fixture.scheduler.sample(RecoveryCode::generate);
    approve(&fixture, &ALL_OPERATORS, &code);
    fixture.advance_time(HOUR);
    assert_eq!(reset(&fixture, &code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));

    approve(&fixture, &ALL_OPERATORS, &code);
    reset(&fixture, &fixture.recovery_code, NEW_PASSWORD).expect("the code is current");
    assert_eq!(reset(&fixture, &code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));

    approve(&fixture, &ALL_OPERATORS, &code);
    let client = fixture.create_client();
    assert!(fixture.block_on(client.delete(USERNAME, NEW_PASSWORD, Default::default())).is_ok());
    assert!(fixture.block_on(client.register(USERNAME, NEW_PASSWORD, Default::default())).is_ok());
    assert_eq!(reset(&fixture, &code, OTHER_PASSWORD), Err(ClientError::InvalidCredentials));
}

#[test]
fn reset_by_approval_wins_against_a_thief_who_keeps_changing_the_password() {
    for seed in 0..4 {
        let fixture = Fixture::new(seed);
        let code = fixture.scheduler.sample(RecoveryCode::generate);
        let (owner, thief) = (fixture.create_client(), fixture.create_client());
        let change =
            || thief.change_password(USERNAME, OLD_PASSWORD, OLD_PASSWORD, Default::default());
        for operator in [1, 3, 5] {
            approve(&fixture, &[operator], &code);
            fixture.block_on(change()).expect("the thief has the password");
        }
        let steal = async { while change().await.is_ok() {} };
        let reset = owner.reset(USERNAME, &code, NEW_PASSWORD, Default::default());
        match fixture.block_on(select(pin!(reset), pin!(steal))) {
            Either::Left((result, _)) => result,
            Either::Right(((), reset)) => fixture.block_on(reset),
        }
        .expect("three operators have approved");
        fixture.assert_password(NEW_PASSWORD);
    }
}

#[test]
fn ticket_registers_only_its_free_name_for_its_holder() {
    let [registrar, holder, stranger] = [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]));
    let fixture = Fixture::with_settings(0, |settings| {
        settings.sign_up = SignUp::Grant;
        settings.registrars = vec![registrar.get_public_key()];
    });
    let (cluster, expiry) = (fixture.get_cluster(), fixture.get_time() + Duration::from_secs(3));
    let issue_ticket = |signer: &SigningKey, account, expiry| {
        let (registrar, holder) = (signer.get_public_key(), holder.get_public_key());
        let issued_at = fixture.get_time() - 2 * HOUR;
        let claims =
            TicketClaims { registrar, action: Action::Register, holder, issued_at, expiry };
        (claims, signer.sign(&claims.build_signing_input(cluster.get_id(), &account)))
    };
    let [bob, hijacked] =
        [NEW_PASSWORD, OTHER_PASSWORD].map(|it| deal_registration(&fixture, "bob", it));
    let present = |(claims, registrar_signature), signer: &SigningKey, account| {
        let intent = bob.value.compute_intent();
        let input = build_ticket_proof_input(cluster.get_id(), &account, &intent, expiry);
        let proof =
            TicketProof { claims, registrar_signature, holder_signature: signer.sign(&input) };
        build_request(account, &bob.value, expiry, Evidence::Ticket(proof))
    };
    let present_for_bob = |ticket, signer| present(ticket, signer, bob.account);
    let ticket = issue_ticket(&registrar, bob.account, expiry + HOUR);
    let valid = present_for_bob(ticket, &holder);
    let substituted = (TicketClaims { holder: stranger.get_public_key(), ..ticket.0 }, ticket.1);
    let forged = Refusal::from(TicketError::InvalidSignature);
    for (request, expected) in [
        (
            AuthorizeRequest { evidence: Evidence::OpenSignUp, ..valid.clone() },
            Refusal::InvalidProof,
        ),
        (
            present_for_bob(issue_ticket(&stranger, bob.account, expiry + HOUR), &holder),
            TicketError::NotPermitted.into(),
        ),
        (
            present_for_bob(issue_ticket(&registrar, bob.account, expiry - HOUR), &holder),
            TicketError::OutsideValidity.into(),
        ),
        (
            present_for_bob(issue_ticket(&registrar, fixture.account, expiry + HOUR), &holder),
            forged.clone(),
        ),
        // What an operator that saw `valid` can send.
        (
            AuthorizeRequest { intent: hijacked.value.compute_intent(), ..valid.clone() },
            forged.clone(),
        ),
        (present_for_bob(ticket, &stranger), forged.clone()),
        (present_for_bob(substituted, &stranger), forged),
    ] {
        assert_eq!(request_authorization(&fixture, &request, &bob.value), Err(expected));
    }
    let existing =
        present(issue_ticket(&registrar, fixture.account, expiry), &holder, fixture.account);
    assert_eq!(request_authorization(&fixture, &existing, &bob.value), Err(Refusal::UsernameTaken));
    let request = request_authorization(&fixture, &valid, &bob.value).expect("the ticket is valid");
    assert_eq!(fixture.submit(&ALL_OPERATORS, &request), vec![Ok(WriteOutcome::Committed); 5]);
}

#[test]
fn tombstone_survives_a_partition_and_a_restored_backup() {
    let fixture = Fixture::new(0);
    let backup = fixture.get_disk(get_name(3)).copy_image();
    fixture.partition(&[get_name(4), get_name(5)]);
    assert!(
        fixture
            .block_on(fixture.create_client().delete(USERNAME, OLD_PASSWORD, Default::default()))
            .is_ok()
    );
    fixture.replace_disk(get_name(3), backup, StoreOrigin::Suspect);
    fixture.start(get_name(3));
    assert!(fixture.log_in(&[3, 4, 5], OLD_PASSWORD).is_err());
    fixture.network.heal();
    fixture.block_on(fixture.wait_until_ready());
    assert_eq!(
        fixture.submit(&ALL_OPERATORS, &fixture.registration),
        vec![Ok(WriteOutcome::Committed); 5]
    );
    let state = fixture.wait_until_settled(&ALL_OPERATORS).state;
    assert_eq!((state.version, state.live), (2, None));
    assert_eq!(
        reset(&fixture, &fixture.recovery_code, NEW_PASSWORD),
        Err(ClientError::InvalidCredentials)
    );
    fixture.assert_password("no password");
}

#[test]
fn login_refreshes_an_outdated_argon2_profile_and_sessions_stay_current() {
    let fixture = Fixture::new(0);
    let (cluster, session) = (fixture.get_cluster(), log_in(&fixture, OLD_PASSWORD));
    let old = fixture.read_record(3).state.live.expect("the account is registered");
    let update = cluster.propose_settings(Settings {
        argon2_profiles: vec![Argon2Profile::MINIMAL; 2],
        current_argon2_profile: 1,
        ..cluster.get_settings().clone()
    });
    let signatures = fixture.sign([1, 2, 3], &update).to_vec();
    let cluster = cluster.append_settings_update(SignedUpdate { update, signatures });
    fixture.publish_cluster(cluster.expect("the update is valid"));

    log_in(&fixture, OLD_PASSWORD);
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    let new = fixture.wait_until_settled(&ALL_OPERATORS).state.live.expect("it is registered");
    assert_eq!(new.credential.header.argon2_profile, 1);
    assert_eq!(new.credential.header.device_key, old.credential.header.device_key);
    assert_eq!(
        (new.subject, new.generation, new.recovery_key),
        (old.subject, old.generation, old.recovery_key)
    );
    assert!(is_current(&fixture, &session));
    fixture.assert_password(OLD_PASSWORD);
}

#[test]
fn record_from_before_a_key_rotation_is_rebuilt_counted_and_refreshed() {
    let fixture = Fixture::new(0);
    let stale_request = fixture.authorize_change(OTHER_PASSWORD);
    fixture.rotate_keys();
    let refusal = Refusal::NotReady("a signer of the write has retired its key".to_owned());
    assert_eq!(fixture.submit(&ALL_OPERATORS, &stale_request), vec![Err(refusal); 5]);
    fixture.wipe(get_name(5));
    fixture.start(get_name(5));
    fixture.block_on(fixture.wait_until_ready());
    let count_accounts =
        || fixture.get_node(get_name(5)).get_repair_statistics().account_counts_by_key_epoch;
    assert_eq!(count_accounts(), BTreeMap::from([(0, 1)]));
    assert!(fixture.log_in(&[3, 4, 5], OLD_PASSWORD).is_ok());
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    assert_eq!(count_accounts(), BTreeMap::from([(1, 1)]));
    fixture.assert_password(OLD_PASSWORD);
}
