//! A provider's writes, the tickets that must not work, and those that must.

use splitpass_history::Action::{Erase, ProviderReset, ReplaceCode};
use splitpass_history::Outcome::{Throttled, TicketRefused};
use splitpass_history::Promise::Authority;

use super::*;

const RESET: Action = ProviderReset { new_password: 2 };

fn issue_at(issued_s: u64) -> Option<TicketUse> {
    Some(TicketUse { issued_us: issued_s * 1_000_000, is_authentic: true })
}

fn list_broken_with_tickets(rows: &[Row], tickets: &[Option<TicketUse>]) -> Vec<Promise> {
    let mut history = build_history(rows);
    history.parameters.has_ticket_part = true;
    for (operation, ticket) in history.operations.iter_mut().zip(tickets) {
        operation.ticket = *ticket;
    }
    list_broken_promises(history)
}

#[test]
fn ticket_must_follow_the_last_write_and_precede_its_own() {
    let rows = [(CHANGE, succeed(2), 20, 21), (RESET, succeed(3), 40, 41)];
    let check_ticket = |ticket| list_broken_with_tickets(&rows, &[None, ticket]);
    assert_eq!(check_ticket(issue_at(30)), []);
    assert_eq!(check_ticket(issue_at(10)), [Authority]);
    assert_eq!(check_ticket(issue_at(50)), [Authority]);
    assert_eq!(
        check_ticket(issue_at(30).map(|it| TicketUse { is_authentic: false, ..it })),
        [Authority]
    );
}

#[test]
fn ticket_works_once() {
    let rows = [(RESET, succeed(2), 10, 11), (Erase, succeed(3), 12, 13)];
    assert_eq!(list_broken_with_tickets(&rows, &[issue_at(10), issue_at(12)]), []);
    assert_eq!(list_broken_with_tickets(&rows, &[issue_at(10), issue_at(10)]), [Authority]);
}

#[test]
fn only_a_later_write_excuses_the_refusal_of_a_ticket() {
    let rows = [(CHANGE, succeed(2), 20, 21), (RESET, TicketRefused, 40, 41)];
    assert_eq!(list_broken_with_tickets(&rows, &[None, issue_at(10)]), []);
    assert_eq!(list_broken_with_tickets(&rows, &[None, issue_at(30)]), [Availability]);
}

#[test]
fn providers_writes_revoke_the_password_and_a_new_code_does_not() {
    for (action, expected) in [
        (RESET, &[Linearizability, Revocation][..]),
        (Erase, &[Linearizability, Revocation]),
        (ReplaceCode { password: 0, new_code: 1 }, &[]),
    ] {
        assert_broken(&[(action, succeed(2), 1, 2), (OLD_LOGIN, succeed(1), 3, 4)], expected);
    }
    let replacement = (ReplaceCode { password: 0, new_code: 1 }, succeed(2), 1, 2);
    let reset = |recovery_code| (Reset { recovery_code, new_password: 2 }, succeed(3), 3, 4);
    assert_broken(&[replacement, reset(1)], &[]);
    assert_broken(&[replacement, reset(0)], &[Linearizability]);
}

#[test]
fn only_guesses_with_tickets_excuse_throttling_a_ticket_holder() {
    let mut rows = vec![(OLD_LOGIN, Throttled, 30, 31)];
    rows.extend((0..8).map(|start_s| (Guess, Rejected, start_s, start_s + 1)));
    assert_eq!(list_broken_with_tickets(&rows, &[None]), []);
    assert_eq!(list_broken_with_tickets(&rows, &[issue_at(29), issue_at(0)]), [Availability]);
    assert_eq!(list_broken_with_tickets(&rows, &[issue_at(29), issue_at(0), issue_at(0)]), []);
}
