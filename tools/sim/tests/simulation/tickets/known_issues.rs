//! Expected failures: valid tickets that are refused, and caps that do not hold.

use splitpass_crypto::Argon2Profile;
use splitpass_protocol::cluster::{OperatorChange, RegistrarLimits};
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
#[should_panic(expected = "the resets exceed five thirds of the hourly cap")]
fn hourly_cap_holds_for_operators_with_more_nodes_than_their_cap() {
    const HOURLY_CAP: u32 = 1;
    let config = SimulationConfig { node_counts: [4; 5], ..Default::default() };
    let fixture = Fixture::with_config(3, config);
    let registrar = fixture.registrar.get_public_key();
    let limits = RegistrarLimits { registrar, is_suspended: false, hourly_cap: HOURLY_CAP };
    for operator in ALL {
        let change = OperatorChange::LimitRegistrar(limits);
        let cluster = fixture.get_cluster().change_own_entry(&fixture.get_keys(operator), change);
        fixture.publish_cluster(cluster.unwrap());
    }
    let is_reset = |index: &u32| {
        let (client, username) = (&fixture.client, format!("user-{index}"));
        fixture.block_on(client.register(&username, PASSWORD, Default::default())).unwrap();
        let ticket = fixture.issue_ticket_at(&username, Action::Reset, fixture.get_time());
        let reset = client.reset_with_ticket(&username, NEW_PASSWORD, build_options(Some(&ticket)));
        fixture.block_on(reset).is_ok()
    };
    let reset_count = (0..12).filter(is_reset).count() as u32;
    assert!(reset_count <= 5 * HOURLY_CAP / 3, "the resets exceed five thirds of the hourly cap");
}

#[test]
#[should_panic(expected = "a login's refresh voids an earlier ticket")]
fn refresh_with_a_change_ticket_voids_no_earlier_ticket() {
    let fixture = Fixture::new(4);
    fixture.require_change_tickets();
    fixture.change_settings(|settings| {
        settings.argon2_profiles.push(Argon2Profile { memory_kib: 16, ..Argon2Profile::MINIMAL });
        settings.current_argon2_profile = 1;
    });
    fixture.block_on(fixture.client.update_cluster()).unwrap();
    fixture.advance_time(7 * SECOND);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.advance_time(7 * SECOND);
    fixture.log_in(PASSWORD, Some(&fixture.issue_ticket(Action::Change))).unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(fixture.log_in(PASSWORD, None).unwrap().certified.statement.version, 2);
    let result = fixture.write(Action::Reset, &ticket);
    assert_ne!(result, Err(SUPERSEDED), "a login's refresh voids an earlier ticket");
    result.unwrap();
}

#[test]
#[should_panic(expected = "a write under fast clocks voids a later ticket")]
fn write_while_three_clocks_are_a_day_ahead_voids_no_later_ticket() {
    let fixture = Fixture::new(5);
    let set_wall_offsets = |offset_ms| {
        (1..=3).for_each(|it| fixture.get_clock(get_name(it)).set_wall_offset(offset_ms));
        fixture.advance_time(10 * SECOND);
        fixture.block_on(fixture.wait_until_ready());
    };
    set_wall_offsets(86_400_000);
    fixture.change_password(None).unwrap();
    set_wall_offsets(0);
    let result = fixture.write_with_new_ticket(Action::Reset);
    assert_ne!(result, Err(SUPERSEDED), "a write under fast clocks voids a later ticket");
    result.unwrap();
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
