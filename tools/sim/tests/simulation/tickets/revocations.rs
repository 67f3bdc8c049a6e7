//! A registrar's revocation of its tickets for one account.

use splitpass_protocol::context::build_revocation_input;

use super::*;

const WRITE_ACTIONS: [Action; 4] =
    [Action::Reset, Action::Change, Action::RecoveryCode, Action::Erase];

fn revoke_through(fixture: &Fixture, operators: &[OperatorIndex]) -> Result<(), ClientError> {
    let (client, ticket) =
        (fixture.create_client_for(operators), fixture.issue_ticket(Action::Reset));
    fixture.block_on(client.revoke_tickets(USERNAME, &ticket))
}

#[test]
fn revocation_voids_earlier_tickets_and_keeps_the_password() {
    let fixture = Fixture::new(1);
    let tickets = WRITE_ACTIONS.map(|action| (action, fixture.issue_ticket(action)));
    let admit_ticket = fixture.issue_ticket(Action::Admit);
    revoke_through(&fixture, &ALL).unwrap();
    for (action, ticket) in &tickets {
        assert_eq!(fixture.write(*action, ticket), Err(SUPERSEDED), "{action}");
    }
    let session = fixture.log_in(PASSWORD, Some(&admit_ticket)).unwrap();
    assert_eq!(session.certified.statement.version, 1);
    fixture.write_with_new_ticket(Action::Reset).unwrap();
}

#[test]
fn revocation_at_three_operators_survives_power_loss_and_lost_disks() {
    let fixture = Fixture::new(2);
    let ticket = fixture.issue_ticket(Action::Reset);
    revoke_through(&fixture, &ALL[..3]).unwrap();
    fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
    fixture.block_on(fixture.wait_until_ready());
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
    for name in [1, 2, 3].map(get_name) {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
        assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED), "{name:?}");
    }
}

#[test]
fn revocation_is_unavailable_with_two_operators() {
    let fixture = Fixture::new(3);
    (3..=5).for_each(|operator| fixture.crash(get_name(operator)));
    let result = revoke_through(&fixture, &ALL);
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
}

#[test]
fn revocation_needs_the_holder_of_a_reset_ticket_for_that_account() {
    let fixture = Fixture::new(4);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.advance_time(SECOND);
    let foreign_ticket = fixture.issue_ticket_at("bob", Action::Reset, fixture.get_time());
    for (other_ticket, expected) in [
        (fixture.issue_ticket(Action::Change), TicketError::WrongAction),
        (foreign_ticket, TicketError::InvalidSignature),
    ] {
        let result = fixture.block_on(fixture.client.revoke_tickets(USERNAME, &other_ticket));
        assert_eq!(result, Err(expected.into()));
    }
    // An operator has seen only signatures over other inputs.
    let proof = fixture.issue_ticket(Action::Reset).build_proof(b"another input");
    for operator in ALL {
        let request = Request::RevokeTickets { account: fixture.account, proof };
        assert_eq!(fixture.send(operator, &request), Err(TicketError::InvalidSignature.into()));
    }
    fixture.write(Action::Reset, &ticket).unwrap();
}

#[test]
fn replay_of_an_earlier_revocation_revives_no_ticket() {
    let fixture = Fixture::new(5);
    let input = build_revocation_input(fixture.get_cluster().get_id(), &fixture.account);
    let proof = fixture.issue_ticket(Action::Reset).build_proof(&input);
    fixture.advance_time(SECOND);
    let ticket = fixture.issue_ticket(Action::Reset);
    revoke_through(&fixture, &ALL).unwrap();
    for operator in ALL {
        fixture
            .send(operator, &Request::RevokeTickets { account: fixture.account, proof })
            .unwrap();
    }
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
}

#[test]
fn revocation_voids_no_ticket_of_another_registrar() {
    let mut fixture = Fixture::new(6);
    let (ticket, other_registrar) =
        (fixture.issue_ticket(Action::Reset), SigningKey::from_seed(&[8; 32]));
    fixture.change_settings(|it| it.put_registrar(other_registrar.get_public_key(), &Action::ALL));
    fixture.registrar = other_registrar;
    revoke_through(&fixture, &ALL).unwrap();
    fixture.write(Action::Reset, &ticket).unwrap();
}

/// The provider suspends the account while operators 3 to 5 are down.
#[test]
#[should_panic(expected = "a ticket outlasts a revocation that reached two operators")]
fn known_issue_revocation_during_an_outage_of_three_operators_voids_an_earlier_ticket() {
    let fixture = Fixture::new(7);
    let ticket = fixture.issue_ticket(Action::Reset);
    (3..=5).for_each(|operator| fixture.crash(get_name(operator)));
    // The command reports a failure as a warning.
    drop(revoke_through(&fixture, &ALL));
    (3..=5).for_each(|operator| fixture.start(get_name(operator)));
    fixture.block_on(fixture.wait_until_ready());
    fixture.advance_time(60 * SECOND);
    let result = fixture.write(Action::Reset, &ticket);
    assert!(result.is_err(), "a ticket outlasts a revocation that reached two operators");
    assert_eq!(result, Err(SUPERSEDED));
}
