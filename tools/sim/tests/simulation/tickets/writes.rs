//! The writes that tickets permit, and the rule that voids a ticket.

use splitpass_crypto::Digest;
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::cluster::SignUp;
use splitpass_protocol::message::{FinishRequest, Purpose};
use splitpass_sim::guesser::Verdict;

use super::*;

/// The actions of the writes to a registered account.
const WRITE_ACTIONS: [Action; 4] =
    [Action::RecoveryCode, Action::Change, Action::Reset, Action::Erase];
const MISSING: ClientError = ClientError::InvalidTicket(TicketError::Missing);

#[test]
fn reset_ticket_replaces_the_password_and_the_code_and_ends_sessions() {
    let fixture = Fixture::new(1);
    let old_session = fixture.log_in(PASSWORD, None).unwrap().certified;
    let ticket = fixture.issue_ticket(Action::Reset);
    let reset =
        fixture.client.reset_with_ticket(USERNAME, NEW_PASSWORD, build_options(Some(&ticket)));
    let new_code = fixture.block_on(reset).unwrap().recovery_code.unwrap();
    assert_eq!(fixture.block_on(fixture.client.check_session(&old_session)), Ok(false));
    assert_eq!(fixture.log_in(PASSWORD, None).unwrap_err(), ClientError::InvalidCredentials);
    let claims = fixture.log_in(NEW_PASSWORD, None).unwrap().certified.statement;
    assert_eq!(claims.subject, old_session.statement.subject);
    let reset =
        |code| fixture.block_on(fixture.client.reset(USERNAME, code, PASSWORD, Default::default()));
    assert_eq!(reset(&fixture.recovery_code), Err(ClientError::InvalidCredentials));
    reset(&new_code).unwrap();
}

#[test]
fn recovery_code_ticket_needs_the_password_and_keeps_sessions() {
    let fixture = Fixture::new(2);
    let session = fixture.log_in(PASSWORD, None).unwrap().certified;
    let ticket = fixture.issue_ticket(Action::RecoveryCode);
    let replace_code = |password| {
        let options = build_options(Some(&ticket));
        fixture.block_on(fixture.client.replace_recovery_code(USERNAME, password, options))
    };
    assert_eq!(replace_code(NEW_PASSWORD), Err(ClientError::InvalidCredentials));
    let new_code = replace_code(PASSWORD).unwrap().recovery_code.unwrap();
    assert_eq!(fixture.block_on(fixture.client.check_session(&session)), Ok(true));
    let reset =
        |code| fixture.block_on(fixture.client.reset(USERNAME, code, PASSWORD, Default::default()));
    assert_eq!(reset(&fixture.recovery_code), Err(ClientError::InvalidCredentials));
    reset(&new_code).unwrap();
}

#[test]
fn password_alone_does_not_replace_the_recovery_code() {
    let fixture = Fixture::new(3);
    let expected = Err(Refusal::InvalidTicket(TicketError::Missing));
    assert_eq!(finish_without_ticket(&fixture, WriteKind::ReplaceRecoveryCode), expected);
    assert!(finish_without_ticket(&fixture, WriteKind::Refresh).is_ok());
}

#[test]
fn repetition_returns_the_same_recovery_code() {
    let fixture = Fixture::new(4);
    let storage = std::sync::Arc::new(crate::support::MemoryStorage::default());
    let client = fixture.client.with_storage(Some(storage));
    let ticket = fixture.issue_ticket(Action::Reset);
    let reset = || {
        fixture.block_on(client.reset_with_ticket(USERNAME, PASSWORD, build_options(Some(&ticket))))
    };
    assert_eq!(reset().unwrap(), reset().unwrap());
    let ticket = fixture.issue_ticket(Action::RecoveryCode);
    let replace = || {
        fixture.block_on(client.replace_recovery_code(
            USERNAME,
            PASSWORD,
            build_options(Some(&ticket)),
        ))
    };
    assert_eq!(replace().unwrap(), replace().unwrap());
}

#[test]
fn ticket_works_once() {
    for action in WRITE_ACTIONS {
        let fixture = Fixture::new(5);
        let ticket = fixture.issue_ticket(action);
        fixture.write(action, &ticket).unwrap();
        if action == Action::Erase {
            assert_eq!(fixture.write(action, &ticket), Err(ClientError::InvalidCredentials));
            fixture.write_with_new_ticket(Action::Register).unwrap();
        }
        assert_eq!(fixture.write(action, &ticket), Err(SUPERSEDED), "{action}");
    }
}

#[test]
fn every_later_write_voids_a_ticket() {
    for action in WRITE_ACTIONS {
        for later_write in 0..5 {
            let fixture = Fixture::new(6);
            let (client, ticket) = (&fixture.client, fixture.issue_ticket(action));
            let result = match later_write {
                0 => fixture.change_password(None),
                1 => fixture.block_on(client.reset(
                    USERNAME,
                    &fixture.recovery_code,
                    PASSWORD,
                    Default::default(),
                )),
                2 => fixture.write_with_new_ticket(Action::RecoveryCode),
                3 => fixture.write_with_new_ticket(Action::Reset),
                _ => fixture.block_on(async {
                    client.delete(USERNAME, PASSWORD, Default::default()).await?;
                    client.register(USERNAME, PASSWORD, Default::default()).await
                }),
            };
            result.unwrap();
            assert_eq!(fixture.write(action, &ticket), Err(SUPERSEDED), "{action}, {later_write}");
            fixture.write_with_new_ticket(action).unwrap();
        }
    }
}

#[test]
fn tombstone_voids_a_register_ticket() {
    let fixture = Fixture::new(7);
    fixture.change_settings(|settings| settings.sign_up = SignUp::Grant);
    let ticket = fixture.issue_ticket(Action::Register);
    assert_eq!(fixture.write(Action::Register, &ticket), Err(ClientError::UsernameTaken));
    fixture.block_on(fixture.client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    assert_eq!(fixture.write(Action::Register, &ticket), Err(SUPERSEDED));
    fixture.write_with_new_ticket(Action::Register).unwrap();
}

#[test]
fn refresh_voids_no_ticket() {
    let fixture = Fixture::new(8);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.rotate_keys();
    log_in_and_refresh(&fixture, None);
    assert_eq!(fixture.write(Action::Reset, &ticket).unwrap().version, 3);
}

#[test]
fn ticket_works_only_between_its_issue_time_and_its_expiry() {
    let fixture = Fixture::new(9);
    let issue_ahead =
        |lead| fixture.issue_ticket_at(USERNAME, Action::Reset, fixture.get_time() + lead);
    let (ticket, expected) = (issue_ahead(60 * SECOND), Err(TicketError::OutsideValidity.into()));
    assert_eq!(fixture.write(Action::Reset, &ticket), expected);
    fixture.advance_time(60 * SECOND + Ticket::DEFAULT_LIFETIME);
    assert_eq!(fixture.write(Action::Reset, &ticket), expected);
    // The client waits for a registrar whose clock is slightly ahead.
    let (start_time, ticket) = (fixture.get_time(), issue_ahead(2 * SECOND));
    fixture.write(Action::Reset, &ticket).unwrap();
    assert!(fixture.get_time() >= start_time + 2 * SECOND);
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
}

#[test]
fn required_change_ticket_guards_every_write_by_password_or_code() {
    let fixture = Fixture::new(10);
    fixture.require_change_tickets();
    let write = |index, ticket: Option<&Ticket>| {
        let (client, options) = (&fixture.client, build_options(ticket));
        match index {
            0 => fixture.change_password(ticket),
            1 => {
                fixture.block_on(client.reset(USERNAME, &fixture.recovery_code, PASSWORD, options))
            }
            _ => fixture.block_on(client.delete(USERNAME, PASSWORD, options)),
        }
    };
    for index in 0..3 {
        assert_eq!(write(index, None), Err(MISSING));
        let other = fixture.issue_ticket(Action::RecoveryCode);
        assert_eq!(write(index, Some(&other)), Err(TicketError::WrongAction.into()));
        write(index, Some(&fixture.issue_ticket(Action::Change))).unwrap();
    }
}

#[test]
fn required_change_ticket_guards_a_refresh_too() {
    let fixture = Fixture::new(11);
    fixture.require_change_tickets();
    let expected = Err(Refusal::InvalidTicket(TicketError::Missing));
    assert_eq!(finish_without_ticket(&fixture, WriteKind::Refresh), expected);
    fixture.rotate_keys();
    assert_eq!(log_in_and_refresh(&fixture, None), 1);
    let ticket = fixture.issue_ticket(Action::Change);
    assert_eq!(log_in_and_refresh(&fixture, Some(&ticket)), 2);
    assert_eq!(fixture.change_password(Some(&ticket)), Err(SUPERSEDED));
}

#[test]
fn required_change_ticket_is_not_bypassed_by_a_key_for_recovery_codes() {
    let fixture = Fixture::new(12);
    fixture.change_settings(|settings| {
        settings.put_registrar(fixture.registrar.get_public_key(), &[Action::RecoveryCode]);
        settings.put_registrar(fixture.device_key.get_public_key(), &[Action::Change]);
    });
    fixture.write_with_new_ticket(Action::RecoveryCode).unwrap();
    fixture.require_change_tickets();
    let result = fixture.write_with_new_ticket(Action::RecoveryCode);
    assert_eq!(result, Err(TicketError::NotPermitted.into()));
}

#[test]
fn approved_reset_needs_no_change_ticket() {
    let fixture = Fixture::new(13);
    fixture.require_change_tickets();
    let code = fixture.scheduler.sample(RecoveryCode::generate);
    let reset_key = code.derive_key(&fixture.account).get_public_key();
    for operator in 1..=3 {
        let node = fixture.get_node(get_name(operator));
        fixture.block_on(node.approve_reset(fixture.account, reset_key, 60 * SECOND)).unwrap();
    }
    fixture.block_on(fixture.client.reset(USERNAME, &code, PASSWORD, Default::default())).unwrap();
}

#[test]
fn tokens_carry_the_providers_last_reset_through_every_later_write() {
    let fixture = Fixture::new(14);
    let get_reset_version = || {
        let token = fixture.log_in(PASSWORD, None).unwrap().encode_token();
        token.decode().unwrap().statement.provider_reset_version
    };
    assert_eq!(get_reset_version(), None);
    let code = fixture.write_with_new_ticket(Action::Reset).unwrap().recovery_code.unwrap();
    assert_eq!(get_reset_version(), Some(2));
    fixture.block_on(fixture.client.reset(USERNAME, &code, PASSWORD, Default::default())).unwrap();
    for action in [Action::Change, Action::RecoveryCode, Action::Erase, Action::Register] {
        fixture.write_with_new_ticket(action).unwrap();
    }
    fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
    fixture.block_on(fixture.wait_until_ready());
    assert_eq!(get_reset_version(), Some(2));
    fixture.write_with_new_ticket(Action::Reset).unwrap();
    assert_eq!(get_reset_version(), Some(8));
}

/// Returns the account's version after a login and its background work.
fn log_in_and_refresh(fixture: &Fixture, ticket: Option<&Ticket>) -> u64 {
    fixture.block_on(fixture.client.update_cluster()).unwrap();
    fixture.log_in(PASSWORD, ticket).unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    fixture.log_in(PASSWORD, None).unwrap().certified.statement.version
}

/// Proves the password for a session, and then for a write of `kind`, as a modified client could.
fn finish_without_ticket(fixture: &Fixture, kind: WriteKind) -> Result<Response, Refusal> {
    let mut guess = fixture.guesser.prepare_guess(USERNAME, PASSWORD).unwrap();
    let intent = WriteIntent { kind, value_digest: Digest([1; 32]) };
    let results = [guess.request.purpose.clone(), Purpose::Write(intent)].map(|purpose| {
        guess.request.purpose = purpose;
        fixture.block_on(guess.request_evaluations(&ALL[..THRESHOLD]));
        assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
        let replies = [ALL[0], ALL[1], ALL[2]].map(|operator| {
            let (request, _) = guess.build_finish(operator).unwrap();
            let expiry = Some(fixture.get_time() + SECOND);
            fixture.send(operator, &Request::Finish(FinishRequest { expiry, ..request }))
        });
        replies[0].clone()
    });
    results[1].clone()
}

#[test]
fn erasure_stores_no_item_for_the_account() {
    let fixture = Fixture::new(9);
    let storage = std::sync::Arc::new(crate::support::MemoryStorage::default());
    let (client, ticket) =
        (fixture.client.with_storage(Some(storage.clone())), fixture.issue_ticket(Action::Erase));
    fixture.block_on(client.erase(USERNAME, build_options(Some(&ticket)))).unwrap();
    assert!(storage.items.lock().is_empty());
}
