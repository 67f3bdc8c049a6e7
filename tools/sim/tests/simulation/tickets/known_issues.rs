//! Expected failures: valid tickets that are refused, and what a ticket or a thief can still do.

use super::*;

#[test]
#[should_panic(expected = "a voided ticket delays the owner's change")]
fn voided_ticket_delays_no_write() {
    let fixture = Fixture::new(2);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.change_password(None).unwrap();
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
    let start_time = fixture.get_time();
    fixture.change_password(None).unwrap();
    let duration = fixture.get_time().abs_diff(start_time);
    assert!(duration < LEASE_DURATION + SECOND, "a voided ticket delays the owner's change");
}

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
