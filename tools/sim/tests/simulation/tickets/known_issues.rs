//! Expected failures: valid tickets that are refused, and what a ticket or a thief can still do.

use super::*;

#[test]
#[should_panic(expected = "a thief's deletion defeats the recovery code")]
fn recovery_code_restores_an_account_that_a_password_thief_has_deleted() {
    let fixture = Fixture::new(6);
    let thief = fixture.create_client();
    fixture.block_on(thief.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    let code = &fixture.recovery_code;
    let reset = fixture.client.reset(USERNAME, code, NEW_PASSWORD, Default::default());
    let result = fixture.block_on(reset);
    assert_ne!(
        result,
        Err(ClientError::InvalidCredentials),
        "a thief's deletion defeats the recovery code"
    );
    result.unwrap();
}

#[test]
#[should_panic(expected = "a further voided ticket delays the owner's change")]
fn second_voided_ticket_delays_no_change() {
    let fixture = Fixture::new(2);
    let tickets = [(); 2].map(|()| {
        fixture.advance_time(SECOND);
        fixture.issue_ticket(Action::Reset)
    });
    fixture.change_password(None).unwrap();
    tickets.iter().for_each(|it| assert_eq!(fixture.write(Action::Reset, it), Err(SUPERSEDED)));
    let start_time = fixture.get_time();
    fixture.change_password(None).unwrap();
    let duration = fixture.get_time().abs_diff(start_time);
    assert!(
        duration < LEASE_DURATION + SECOND,
        "a further voided ticket delays the owner's change"
    );
}

/// The operators' clocks are 2 s ahead of the provider's.
#[test]
#[should_panic(expected = "a write voids a ticket that followed it")]
fn ticket_that_follows_a_write_by_a_second_works() {
    let fixture = Fixture::new(3);
    fixture.change_password(None).unwrap();
    fixture.advance_time(SECOND);
    let ticket = fixture.issue_ticket_at(USERNAME, Action::Reset, fixture.get_time() - 2 * SECOND);
    let result = fixture.write(Action::Reset, &ticket);
    assert_ne!(result, Err(SUPERSEDED), "a write voids a ticket that followed it");
    result.unwrap();
}

/// The provider's clock is 2 s ahead of the operators'.
#[test]
#[should_panic(expected = "a ticket that preceded a write works")]
fn write_voids_a_ticket_that_precedes_it_by_a_second() {
    let fixture = Fixture::new(4);
    let ticket = fixture.issue_ticket_at(USERNAME, Action::Reset, fixture.get_time() + 2 * SECOND);
    fixture.advance_time(SECOND);
    fixture.change_password(None).unwrap();
    let result = fixture.write(Action::Reset, &ticket);
    assert!(result.is_err(), "a ticket that preceded a write works");
}

#[test]
#[should_panic(expected = "a stolen registrar key takes the account")]
fn registrar_key_alone_takes_no_account_over() {
    let fixture = Fixture::new(7);
    let (thief, ticket) = (fixture.create_client(), fixture.issue_ticket(Action::Reset));
    let reset = thief.reset_with_ticket(USERNAME, NEW_PASSWORD, build_options(Some(&ticket)));
    // A refusal is the correct result.
    drop(fixture.block_on(reset));
    let result = fixture.log_in(NEW_PASSWORD, None);
    assert!(result.is_err(), "a stolen registrar key takes the account");
}
