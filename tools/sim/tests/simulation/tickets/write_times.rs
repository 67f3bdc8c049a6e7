//! Writes whose recorded time must not void a ticket: refreshes, and writes under fast clocks.

use splitpass_crypto::Argon2Profile;

use super::*;

const DAY_MS: i64 = 86_400_000;

fn outdate_credential(fixture: &Fixture) {
    fixture.change_settings(|settings| {
        let index = settings.argon2_profiles.len() as u8;
        let memory_kib = 16 * u32::from(index);
        settings.argon2_profiles.push(Argon2Profile { memory_kib, ..Argon2Profile::MINIMAL });
        settings.current_argon2_profile = index;
    });
    fixture.block_on(fixture.client.update_cluster()).unwrap();
}

/// Refreshes the credential with a new `change` ticket, which it returns.
fn refresh_with_ticket(fixture: &Fixture) -> Ticket {
    outdate_credential(fixture);
    let ticket = fixture.issue_ticket(Action::Change);
    let version = fixture.log_in(PASSWORD, Some(&ticket)).unwrap().certified.statement.version;
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(fixture.log_in(PASSWORD, None).unwrap().certified.statement.version, version + 1);
    ticket
}

fn set_wall_offsets(fixture: &Fixture, operator_count: u8, offset_ms: i64) {
    (1..=operator_count).for_each(|it| fixture.get_clock(get_name(it)).set_wall_offset(offset_ms));
    fixture.advance_time(10 * SECOND);
    fixture.block_on(fixture.wait_until_ready());
}

fn restart_nodes(fixture: &Fixture) {
    fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
    fixture.block_on(fixture.wait_until_ready());
    fixture.advance_time(10 * SECOND);
}

#[test]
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
fn refreshes_void_only_their_own_tickets() {
    for action in [Action::Change, Action::RecoveryCode, Action::Reset, Action::Erase] {
        let fixture = Fixture::new(1);
        fixture.require_change_tickets();
        let voided_ticket = fixture.issue_ticket(action);
        fixture.write_with_new_ticket(Action::Change).unwrap();
        let ticket = fixture.issue_ticket(action);
        fixture.advance_time(7 * SECOND);
        let used_tickets = [(); 2].map(|()| refresh_with_ticket(&fixture));
        fixture.advance_time(10 * SECOND);
        restart_nodes(&fixture);
        for used_ticket in &used_tickets {
            assert_eq!(fixture.change_password(Some(used_ticket)), Err(SUPERSEDED), "{action}");
        }
        assert_eq!(fixture.write(action, &voided_ticket), Err(SUPERSEDED), "{action}");
        assert_eq!(fixture.write(action, &ticket).map(|it| it.version), Ok(5), "{action}");
        assert!(fixture.write(action, &ticket).is_err(), "{action}");
    }
}

/// Such a refresh would not raise the state's time, so nothing would record its ticket.
#[test]
fn ticket_from_before_a_refresh_permits_no_further_refresh() {
    let fixture = Fixture::new(2);
    fixture.require_change_tickets();
    let ticket = fixture.issue_ticket(Action::Change);
    refresh_with_ticket(&fixture);
    outdate_credential(&fixture);
    fixture.log_in(PASSWORD, Some(&ticket)).unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(fixture.change_password(Some(&ticket)).map(|it| it.version), Ok(3));
}

#[test]
fn write_while_three_clocks_are_a_day_ahead_voids_no_later_ticket() {
    let fixture = Fixture::new(5);
    set_wall_offsets(&fixture, 3, DAY_MS);
    fixture.change_password(None).unwrap();
    set_wall_offsets(&fixture, 3, 0);
    let result = fixture.write_with_new_ticket(Action::Reset);
    assert_ne!(result, Err(SUPERSEDED), "a write under fast clocks voids a later ticket");
    result.unwrap();
}

#[test]
fn tickets_keep_their_order_after_a_write_under_fast_clocks() {
    for (operator_count, offset_ms) in [(3, DAY_MS), (5, DAY_MS), (3, 300_000)] {
        let fixture = Fixture::new(6);
        let voided_ticket = fixture.issue_ticket(Action::Reset);
        set_wall_offsets(&fixture, operator_count, offset_ms);
        fixture.change_password(None).unwrap();
        set_wall_offsets(&fixture, operator_count, 0);
        restart_nodes(&fixture);
        assert_eq!(fixture.write(Action::Reset, &voided_ticket), Err(SUPERSEDED));
        // Within a ticket's lifetime, the fast change may have used any `change` ticket.
        let actions = [Action::Reset, Action::Change, Action::Erase, Action::Register];
        for action in actions.into_iter().filter(|it| *it != Action::Change || offset_ms == DAY_MS)
        {
            fixture.advance_time(2 * SECOND);
            let ticket = fixture.issue_ticket(action);
            fixture.write(action, &ticket).unwrap();
            if matches!(action, Action::Reset | Action::Change) {
                assert_eq!(fixture.write(action, &ticket), Err(SUPERSEDED), "{action}");
            }
        }
    }
}

/// Voids a ticket by a change, and presents it after `operator_count` clocks have stepped back.
fn present_voided_ticket(
    fixture: &Fixture,
    operator_count: u8,
    delay: Duration,
) -> Result<WriteReceipt, ClientError> {
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.advance_time(delay);
    fixture.change_password(None).unwrap();
    set_wall_offsets(fixture, operator_count, -(delay.as_millis() as i64) - 200_000);
    restart_nodes(fixture);
    // The operators' time is then between the ticket's issue time and the write's.
    fixture.advance_time(240 * SECOND);
    fixture.write(Action::Reset, &ticket)
}

#[test]
fn clocks_that_step_back_revive_no_voided_ticket() {
    // The longer delay exceeds the ticket's lifetime.
    for (operator_count, delay_s, has_been_fast) in
        itertools::iproduct!([5, 4, 3], [200, 900], [false, true])
    {
        let fixture = Fixture::new(7);
        if has_been_fast {
            set_wall_offsets(&fixture, 3, DAY_MS);
            fixture.change_password(None).unwrap();
            set_wall_offsets(&fixture, 3, 0);
        }
        let result = present_voided_ticket(&fixture, operator_count, delay_s * SECOND);
        assert_eq!(result, Err(SUPERSEDED), "{operator_count}, {delay_s} s, {has_been_fast}");
    }
}

#[test]
fn clocks_that_are_set_back_during_an_outage_revive_no_voided_ticket() {
    for has_been_fast in [false, true] {
        let fixture = Fixture::new(9);
        if has_been_fast {
            set_wall_offsets(&fixture, 3, DAY_MS);
            set_wall_offsets(&fixture, 3, 0);
        }
        let ticket = fixture.issue_ticket(Action::Reset);
        fixture.advance_time(200 * SECOND);
        fixture.change_password(None).unwrap();
        for name in fixture.list_nodes() {
            fixture.crash(name);
            fixture.get_clock(name).set_wall_offset(-400_000);
        }
        fixture.list_nodes().into_iter().for_each(|name| fixture.start(name));
        fixture.advance_time(250 * SECOND);
        assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED), "{has_been_fast}");
    }
}

/// Makes `operator_count` clocks 400 s slow during an outage of all nodes that lasts for `downtime`.
fn set_clocks_back_during_outage(fixture: &Fixture, operator_count: u8, downtime: Duration) {
    fixture.list_nodes().into_iter().for_each(|name| fixture.crash(name));
    fixture.advance_time(downtime);
    (1..=operator_count).for_each(|it| fixture.get_clock(get_name(it)).set_wall_offset(-400_000));
    fixture.list_nodes().into_iter().for_each(|name| fixture.start(name));
    fixture.advance_time(10 * SECOND);
}

/// Presents a ticket that is issued while `operator_count` clocks are slow, and voided while they are
/// correct. They become slow under running nodes, or during `downtime`. If that exceeds 400 s, no node
/// sees a step back, so to the operators those clocks were fast during the write.
fn present_ticket_of_a_skipped_time(
    operator_count: u8,
    downtime: Option<Duration>,
) -> Result<WriteReceipt, ClientError> {
    let fixture = Fixture::new(10);
    match downtime {
        Some(downtime) => set_clocks_back_during_outage(&fixture, operator_count, downtime),
        None => set_wall_offsets(&fixture, operator_count, -400_000),
    }
    fixture.advance_time(200 * SECOND);
    let issue_time = fixture.get_time() + 400 * SECOND;
    let ticket = fixture.issue_ticket_at(USERNAME, Action::Reset, issue_time);
    fixture.advance_time(200 * SECOND);
    set_wall_offsets(&fixture, operator_count, 0);
    fixture.change_password(None).unwrap();
    set_wall_offsets(&fixture, operator_count, -400_000);
    fixture.advance_time(230 * SECOND);
    fixture.write(Action::Reset, &ticket)
}

#[test]
fn one_correct_clock_keeps_a_ticket_void_whose_time_the_others_skipped() {
    let result = present_ticket_of_a_skipped_time(4, Some(500 * SECOND));
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
}

#[test]
fn write_voids_a_ticket_that_was_issued_after_the_clocks_stepped_back() {
    for (operator_count, downtime) in itertools::iproduct!([5, 4, 3], [None, Some(60 * SECOND)]) {
        let result = present_ticket_of_a_skipped_time(operator_count, downtime);
        assert_eq!(result, Err(SUPERSEDED), "{operator_count}, {downtime:?}");
    }
}

#[test]
fn second_write_under_fast_clocks_voids_no_later_ticket() {
    let fixture = write_under_fast_clocks();
    set_wall_offsets(&fixture, 3, 2 * DAY_MS);
    fixture.change_password(None).unwrap();
    set_wall_offsets(&fixture, 3, 0);
    fixture.write_with_new_ticket(Action::Reset).unwrap();
}

/// The issuer's clock was fast too, so the ticket is later than the true time of its own write.
#[test]
fn ticket_that_was_used_under_fast_clocks_stays_used() {
    // Further writes push the ticket's write out of the lineage, and takeovers drop the lineage.
    for (action, write_count, is_rebuilt) in
        itertools::iproduct!([Action::Reset, Action::Change], [0, 1, 9], [false, true])
    {
        let fixture = Fixture::new(8);
        let issue_time = fixture.get_time() + 300 * SECOND;
        let ticket = fixture.issue_ticket_at(USERNAME, action, issue_time);
        set_wall_offsets(&fixture, 3, 800_000);
        fixture.write(action, &ticket).unwrap();
        for _ in 0..write_count {
            fixture.advance_time(20 * SECOND);
            fixture.change_password(None).unwrap();
        }
        set_wall_offsets(&fixture, 3, 0);
        for name in fixture.list_nodes().into_iter().filter(|_| is_rebuilt) {
            fixture.wipe(name);
            fixture.start(name);
            fixture.block_on(fixture.wait_until_ready());
        }
        fixture.advance_time(issue_time.saturating_duration_since(fixture.get_time()) + 5 * SECOND);
        let result = fixture.write(action, &ticket);
        assert_eq!(result, Err(SUPERSEDED), "{action}, {write_count}, {is_rebuilt}");
    }
}

#[test]
#[should_panic(expected = "a ticket that five slow clocks date after the write works")]
fn known_issue_write_voids_a_ticket_that_was_issued_while_all_clocks_were_slow() {
    let result = present_ticket_of_a_skipped_time(5, Some(500 * SECOND));
    assert!(result.is_err(), "a ticket that five slow clocks date after the write works");
}

fn write_under_fast_clocks() -> Fixture {
    let fixture = Fixture::new(11);
    set_wall_offsets(&fixture, 3, DAY_MS);
    fixture.change_password(None).unwrap();
    set_wall_offsets(&fixture, 3, 0);
    fixture
}

#[test]
#[should_panic(expected = "the ticket needs all five operators")]
fn known_issue_ticket_after_a_write_under_fast_clocks_works_beside_a_stopped_operator() {
    let fixture = write_under_fast_clocks();
    fixture.crash(get_name(5));
    fixture.advance_time(10 * SECOND);
    let result = fixture.write_with_new_ticket(Action::Reset);
    let is_unavailable = matches!(result, Err(ClientError::Unavailable(_)));
    assert!(!is_unavailable, "the ticket needs all five operators");
    result.unwrap();
}

#[test]
#[should_panic(expected = "rebuilt nodes void a later ticket")]
fn known_issue_ticket_after_a_write_under_fast_clocks_works_after_three_rebuilds() {
    let fixture = write_under_fast_clocks();
    rebuild_three_nodes(&fixture);
    fixture.advance_time(10 * SECOND);
    let result = fixture.write_with_new_ticket(Action::Reset);
    assert_ne!(result, Err(SUPERSEDED), "rebuilt nodes void a later ticket");
    result.unwrap();
}

#[test]
fn clocks_that_step_back_before_three_rebuilds_revive_no_voided_ticket() {
    let fixture = Fixture::new(12);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.advance_time(200 * SECOND);
    fixture.change_password(None).unwrap();
    set_wall_offsets(&fixture, 5, -400_000);
    rebuild_three_nodes(&fixture);
    fixture.advance_time(220 * SECOND);
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
}

fn rebuild_three_nodes(fixture: &Fixture) {
    for name in [1, 2, 3].map(get_name) {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
    }
}

/// The first correction repeats 20 s, so the nodes take it for a step to slow clocks.
#[test]
#[should_panic(expected = "an earlier correction of the clocks voids a later ticket")]
fn known_issue_ticket_after_a_write_under_fast_clocks_works_after_an_earlier_correction() {
    let fixture = Fixture::new(13);
    set_wall_offsets(&fixture, 3, 20_000);
    fixture.advance_time(30 * SECOND);
    set_wall_offsets(&fixture, 3, 0);
    set_wall_offsets(&fixture, 3, DAY_MS);
    fixture.change_password(None).unwrap();
    set_wall_offsets(&fixture, 3, 0);
    let result = fixture.write_with_new_ticket(Action::Reset);
    assert_ne!(result, Err(SUPERSEDED), "an earlier correction of the clocks voids a later ticket");
    result.unwrap();
}
