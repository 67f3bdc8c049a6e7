//! Expected failures: valid tickets that are refused, and what a ticket or a thief can still do.

use splitpass_sim::guesser::SUBSETS;

use super::*;

#[test]
#[should_panic(expected = "a rebuilt node throttles an unused ticket holders' part")]
fn rebuilt_node_admits_a_ticket_after_an_outsiders_guesses() {
    let fixture = Fixture::new(1);
    for subset in SUBSETS {
        let mut guess = fixture.guesser.prepare_guess(USERNAME, "wrong").unwrap();
        fixture.block_on(guess.request_evaluations(&subset));
    }
    let log_in = || {
        let (client, ticket) =
            (fixture.create_client_for(&ALL[..3]), fixture.issue_ticket(Action::Admit));
        let options = LoginOptions { ticket: Some(&ticket), ..Default::default() };
        fixture.block_on(client.login(USERNAME, PASSWORD, &Default::default(), options))
    };
    log_in().unwrap();
    fixture.wipe(get_name(1));
    fixture.start(get_name(1));
    fixture.block_on(fixture.wait_until_ready());
    let result = log_in();
    assert!(
        !matches!(result, Err(ClientError::Throttled { .. })),
        "a rebuilt node throttles an unused ticket holders' part"
    );
    result.unwrap();
}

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
