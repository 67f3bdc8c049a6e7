//! Malicious operators permit a wrong result only within the threat model's limits.

use splitpass_history::OutageKind::Unreachable;
use splitpass_history::Outcome::{Abandoned, Rejected, Throttled, Unavailable};
use splitpass_history::Promise::{Availability, Linearizability, Revocation};
use splitpass_history::{Action, History, Outage};

use crate::{
    CHANGE, OLD_LOGIN, Row, add_outages, build_history, build_set, get_operator,
    list_broken_promises, succeed,
};

/// Returns a history in which the first `malicious_count` operators are malicious.
fn build_malicious_history(rows: &[Row], malicious_count: u8) -> History {
    let mut history = build_history(rows);
    history.parameters.malicious_count = malicious_count;
    history.outages.extend((1..=malicious_count).map(get_operator).map(Outage::build_permanent));
    history
}

#[test]
fn held_handshake_survives_a_change_only_at_three_malicious_or_stale_operators() {
    let all = &[1, 2, 3, 4, 5][..];
    for (malicious_count, stale, outage_end_s, operators, held_s, is_permitted) in [
        (1, &[4, 5][..], 30, all, 10, true),
        (2, &[5], 30, all, 10, true),
        (0, &[3, 4, 5], 30, all, 10, false),
        (1, &[5], 30, all, 10, false),
        (2, &[], 30, all, 10, false),
        // The stale operators had time for their repair.
        (1, &[4, 5], 14, all, 10, false),
        // The client did not contact a malicious operator, or a stale one.
        (1, &[3, 4, 5], 30, &[3, 4, 5], 10, false),
        (2, &[5], 30, &[1, 2, 3], 10, false),
        // The login was called after the acknowledgement.
        (1, &[4, 5], 30, all, 5, false),
    ] {
        let rows = [(CHANGE, succeed(2), 11, 13), (OLD_LOGIN, succeed(1), 20, 21)];
        let mut history = build_malicious_history(&rows, malicious_count);
        add_outages(&mut history, stale, Unreachable, 11, outage_end_s);
        history.operations[1].held_us = held_s * 1_000_000;
        history.operations[1].operators = build_set(operators);
        let expected = if is_permitted { vec![] } else { vec![Linearizability, Revocation] };
        assert_eq!(list_broken_promises(history), expected, "{malicious_count}, {stale:?}");
    }
}

#[test]
fn abandoned_write_permits_no_handshake_that_is_held_across_another() {
    let rival = Action::Change { password: 0, new_password: 2 };
    let rows =
        [(rival, Abandoned, 9, 10), (CHANGE, succeed(2), 11, 13), (OLD_LOGIN, succeed(1), 15, 16)];
    let mut history = build_malicious_history(&rows, 2);
    history.operations[2].held_us = 5_000_000;
    assert_eq!(list_broken_promises(history), [Linearizability, Revocation]);
}

#[test]
fn correct_password_is_rejected_only_by_a_malicious_operator_and_fewer_than_three_honest_ones() {
    for (unreachable, operators, expected) in [
        (&[4, 5][..], &[1, 2, 3, 4, 5][..], vec![]),
        (&[], &[1, 2, 3], vec![]),
        (&[5], &[1, 2, 3, 4, 5], vec![Linearizability]),
        (&[4, 5], &[2, 3, 4], vec![Linearizability]),
    ] {
        let mut history = build_malicious_history(&[(OLD_LOGIN, Rejected, 10, 11)], 1);
        add_outages(&mut history, unreachable, Unreachable, 5, 20);
        history.operations[0].operators = build_set(operators);
        assert_eq!(list_broken_promises(history), expected, "{unreachable:?}, {operators:?}");
    }
}

#[test]
fn full_guess_limit_permits_throttling_but_no_rejection_of_the_correct_password() {
    for (outcome, expected) in [(Throttled, vec![]), (Rejected, vec![Linearizability])] {
        let mut rows = vec![(Action::Guess, Rejected, 1, 2); 8];
        rows.push((OLD_LOGIN, outcome, 100, 100));
        assert_eq!(list_broken_promises(build_malicious_history(&rows, 1)), expected);
    }
}

#[test]
fn malicious_operator_throttles_only_a_wrong_password() {
    for (password, malicious_count, expected) in
        [(9, 1, vec![]), (0, 1, vec![Availability]), (9, 0, vec![Availability])]
    {
        let rows = [(Action::Login { password }, Throttled, 10, 11)];
        assert_eq!(list_broken_promises(build_malicious_history(&rows, malicious_count)), expected);
    }
}

#[test]
fn refusal_of_a_password_that_proves_correct_later_violates_availability() {
    for (outcome, expected) in [(Unavailable, Availability), (Rejected, Linearizability)] {
        let rows = [
            (CHANGE, Abandoned, 1, 2),
            (OLD_LOGIN, outcome, 100, 110),
            (OLD_LOGIN, succeed(1), 120, 121),
        ];
        assert_eq!(list_broken_promises(build_malicious_history(&rows, 1)), [expected]);
    }
}
