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
    assert!(fixture.block_on(reset).is_ok(), "a thief's deletion defeats the recovery code");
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
