//! What an operator that sees a ticket, a modified client or a malicious provider cannot do.

use splitpass_client_core::{Password, build_credential};
use splitpass_protocol::account::{Credential, WriteValue};
use splitpass_protocol::context::build_ticket_proof_input;
use splitpass_protocol::message::{AuthorizeRequest, Evidence, WriteRequest};
use splitpass_protocol::statement::Certified;
use splitpass_sim::guesser::{SUBSETS, Verdict};
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

fn deal_credential(fixture: &Fixture, password: &str) -> Credential {
    let (username, password) =
        (Username::parse(USERNAME).unwrap(), Password::parse(password).unwrap());
    let (cluster, key) = (fixture.get_cluster(), &fixture.device_key);
    fixture
        .scheduler
        .sample(|rng| build_credential(&cluster, &username, &password, key, rng))
        .unwrap()
}

fn build_reset(fixture: &Fixture) -> WriteValue {
    let recovery_key = fixture.device_key.get_public_key();
    WriteValue::ProviderReset { credential: deal_credential(fixture, PASSWORD), recovery_key }
}

fn build_request(
    fixture: &Fixture,
    value: &WriteValue,
    ticket: &Ticket,
    lifetime: Duration,
) -> AuthorizeRequest {
    let (account, intent, expiry) =
        (fixture.account, value.compute_intent(), fixture.get_time() + lifetime);
    let input = build_ticket_proof_input(fixture.get_cluster().get_id(), &account, &intent, expiry);
    let evidence = Evidence::Ticket(ticket.build_proof(&input));
    AuthorizeRequest { account, intent, expiry, epochs: None, sync: false, evidence }
}

/// Commits `value` with an authorization that expires after `lifetime`.
fn commit_value(fixture: &Fixture, value: WriteValue, ticket: &Ticket, lifetime: Duration) {
    let request = Request::Authorize(build_request(fixture, &value, ticket, lifetime));
    let replies = SUBSETS[0].map(|operator| match fixture.send(operator, &request) {
        Ok(Response::Authorize { authorization, signature }) => (authorization, signature),
        other => panic!("{other:?}"),
    });
    let authorization =
        Certified { statement: replies[0].0.clone(), signatures: replies.map(|reply| reply.1) };
    fixture.send(ALL[0], &Request::Write(Box::new(WriteRequest { authorization, value }))).unwrap();
    fixture.advance_time(SECOND);
}

#[test]
fn operator_that_sees_a_ticket_cannot_use_it() {
    let fixture = Fixture::new(1);
    fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default())).unwrap();
    let ticket = fixture.issue_ticket(Action::Reset);
    let seen = build_request(&fixture, &build_reset(&fixture), &ticket, 3 * SECOND);
    let Evidence::Ticket(proof) = seen.evidence else { panic!("{seen:?}") };
    let own_intent = build_reset(&fixture).compute_intent();
    let cluster_id = *fixture.get_cluster().get_id();
    let mut own_proof = proof;
    own_proof.claims.holder = fixture.device_key.get_public_key();
    own_proof.holder_signature = fixture.device_key.sign(&build_ticket_proof_input(
        &cluster_id,
        &seen.account,
        &own_intent,
        seen.expiry,
    ));
    let other_account = fixture.issue_ticket_at("bob", Action::Reset, fixture.get_time());
    for forged in [
        AuthorizeRequest { intent: own_intent, ..seen.clone() },
        AuthorizeRequest {
            intent: own_intent,
            evidence: Evidence::Ticket(own_proof),
            ..seen.clone()
        },
        AuthorizeRequest { expiry: seen.expiry + SECOND / 2, ..seen.clone() },
        build_request(&fixture, &build_reset(&fixture), &other_account, 3 * SECOND),
    ] {
        let result = fixture.send(ALL[0], &Request::Authorize(forged));
        assert_eq!(result, Err(TicketError::InvalidSignature.into()));
    }
    assert!(fixture.send(ALL[0], &Request::Authorize(seen)).is_ok());
}

#[test]
fn ticket_permits_only_its_own_action() {
    let fixture = Fixture::new(2);
    for action in Action::ALL.into_iter().filter(|action| *action != Action::Admit) {
        // A write by password takes an `admit` ticket for its start.
        let is_other = |other: &Action| {
            *other != action && (*other, action) != (Action::Admit, Action::Change)
        };
        for other in Action::ALL.into_iter().filter(is_other) {
            let result = fixture.write(action, &fixture.issue_ticket(other));
            assert!(matches!(result, Err(ClientError::InvalidTicket(_))), "{other} for {action}");
        }
    }
    assert_eq!(fixture.log_in(PASSWORD, None).unwrap().certified.statement.version, 1);
}

#[test]
fn provider_has_only_the_actions_that_operators_approved() {
    let fixture = Fixture::new(3);
    let tickets = [Action::RecoveryCode, Action::Change, Action::Reset, Action::Erase]
        .map(|action| (action, fixture.issue_ticket(action)));
    // These are the settings of format version 1.
    fixture.change_settings(|settings| settings.tickets = None);
    for (action, ticket) in &tickets {
        assert_eq!(fixture.write(*action, ticket), Err(TicketError::NotPermitted.into()));
    }
    fixture.block_on(fixture.client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    fixture.write_with_new_ticket(Action::Register).unwrap();
}

#[test]
fn ticket_alone_authorizes_no_write_that_tokens_would_not_show() {
    let fixture = Fixture::new(4);
    let (credential, recovery_key) =
        (deal_credential(&fixture, PASSWORD), fixture.device_key.get_public_key());
    for value in [
        WriteValue::Change(credential.clone()),
        WriteValue::Refresh(credential.clone()),
        WriteValue::Reset { credential: credential.clone(), recovery_key },
        WriteValue::ReplaceRecoveryCode { credential, recovery_key },
        WriteValue::Delete([0; 16]),
    ] {
        for action in Action::ALL {
            let request = build_request(&fixture, &value, &fixture.issue_ticket(action), SECOND);
            let result = fixture.send(ALL[0], &Request::Authorize(request));
            assert!(matches!(result, Err(Refusal::InvalidRequest(_))), "{result:?}");
        }
    }
}

#[test]
fn backdated_write_still_uses_up_its_ticket() {
    let fixture = Fixture::new(5);
    let ticket = fixture.issue_ticket(Action::Reset);
    commit_value(&fixture, build_reset(&fixture), &ticket, SECOND);
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
}

/// An operator can give the provider a copy of any credential of the username.
#[test]
fn provider_gets_no_extra_guesses_at_a_copied_credential() {
    for is_erasing in [false, true] {
        let fixture = Fixture::new(6);
        let install_credential = |credential| {
            fixture.advance_time(LEASE_DURATION);
            let recovery_key = fixture.device_key.get_public_key();
            let (action, value) = match is_erasing {
                true => {
                    fixture.write_with_new_ticket(Action::Erase).unwrap();
                    fixture.advance_time(LEASE_DURATION);
                    (Action::Register, WriteValue::Register { credential, recovery_key })
                }
                false => (Action::Reset, WriteValue::ProviderReset { credential, recovery_key }),
            };
            commit_value(&fixture, value, &fixture.issue_ticket(action), 3 * SECOND);
        };
        let copied = deal_credential(&fixture, "the password of someone else");
        let mut guess_count = 0;
        for index in 0..12 {
            install_credential(copied.clone());
            let password = format!("guess {index}");
            let mut guess = fixture.guesser.prepare_guess(USERNAME, &password).unwrap();
            fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
            guess_count += usize::from(guess.is_decided());

            install_credential(deal_credential(&fixture, &password));
            guess.add_device_proof(&fixture.device_key);
            fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
            assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
            for operator in SUBSETS[0] {
                let (request, _) = guess.build_finish(operator).unwrap();
                fixture.send(operator, &Request::Finish(request)).unwrap();
            }
        }
        assert_eq!(guess_count, 6, "is_erasing: {is_erasing}");
    }
}

#[test]
fn refused_ticket_is_reported_beside_two_liars_that_answer_first() {
    let fixture = Fixture::new(7);
    let ticket = fixture.issue_ticket(Action::Change);
    fixture.change_password(None).unwrap();
    let behaviors = [ALL[0], ALL[1]].map(|operator| (operator, Behavior::IdentityElement));
    Coalition::with_behaviors(&fixture, behaviors.into()).install();
    for operator in &ALL[2..] {
        fixture.network.set_client_delay(*operator, Duration::from_millis(70));
    }
    assert_eq!(fixture.change_password(Some(&ticket)), Err(SUPERSEDED));
}
