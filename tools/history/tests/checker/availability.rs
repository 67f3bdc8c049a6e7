//! Which refusals outages and the guess limit permit. L is 12, of which 8 are open, and W + 3C is 3690 s.

use splitpass_history::Action::{Change, Delete, Guess, Login, Reset};
use splitpass_history::OutageKind::{
    Restart, RestartWithWrongClock, Stopped, Suspension, Takeover, Unreachable,
};
use splitpass_history::Outcome::{Abandoned, Conflict, Rejected, Throttled, Unavailable, Unknown};
use splitpass_history::Promise::Availability;
use splitpass_history::{History, Operation};

use crate::{
    CHANGE, NEW_LOGIN, OLD_LOGIN, add_outages, assert_broken, build_history, build_set,
    get_operator, list_broken_promises, succeed,
};

const ALL: &[u8] = &[1, 2, 3, 4, 5];

/// Returns whether `history` permits a login that the operators in `numbers` throttle at `time_s`.
#[track_caller]
fn is_permitted(history: &History, numbers: &[u8], time_s: u64, has_device_key: bool) -> bool {
    let login = build_history(&[(OLD_LOGIN, Throttled, time_s, time_s)]).operations[0];
    let mut history = history.clone();
    assert_eq!(list_broken_promises(history.clone()), []);
    history.operations.push(Operation { operators: build_set(numbers), has_device_key, ..login });
    list_broken_promises(history) != [Availability]
}

/// Returns a history whose guesses fill the open part of the limit at the operators in `numbers`.
fn build_guesses(numbers: &[u8]) -> History {
    let mut history = build_history(&[(Guess, Rejected, 10, 10); 8]);
    history.operations.iter_mut().for_each(|guess| guess.operators = build_set(numbers));
    history
}

fn build_successes() -> History {
    build_history(&[(OLD_LOGIN, succeed(1), 10, 11); 8])
}

#[test]
fn refusal_needs_three_outages_in_its_last_six_seconds() {
    for row in [(OLD_LOGIN, Unavailable, 10, 20), (CHANGE, Unknown, 10, 20)] {
        for (outage_count, end_s, expected) in
            [(3, 14, vec![]), (2, 14, vec![Availability]), (3, 13, vec![Availability])]
        {
            let mut history = build_history(&[row]);
            add_outages(&mut history, &ALL[..outage_count], Unreachable, 0, end_s);
            assert_eq!(list_broken_promises(history), expected);
        }
    }
}

#[test]
fn conflict_needs_a_competing_write() {
    let rival = Change { password: 0, new_password: 2 };
    assert_broken(&[(CHANGE, Conflict, 30, 31)], &[Availability]);
    assert_broken(&[(CHANGE, Conflict, 30, 31), (rival, Conflict, 30, 31)], &[Availability]);
    assert_broken(&[(CHANGE, Conflict, 30, 31), (rival, Abandoned, 25, 26)], &[]);
    assert_broken(&[(CHANGE, Conflict, 30, 31), (rival, Abandoned, 5, 6)], &[Availability]);
    // The refresh that a login may start wins against no write.
    assert_broken(&[(CHANGE, Conflict, 30, 31), (OLD_LOGIN, succeed(1), 28, 29)], &[Availability]);
}

#[test]
fn reset_loses_only_against_a_reset_or_a_deletion() {
    let reset = Reset { recovery_code: 0, new_password: 3 };
    let rivals = [
        (CHANGE, &[Availability][..]),
        (Delete { password: 0 }, &[]),
        (Reset { recovery_code: 0, new_password: 4 }, &[]),
    ];
    for (rival, expected) in rivals {
        assert_broken(&[(reset, Conflict, 30, 31), (rival, Abandoned, 30, 31)], expected);
    }
}

#[test]
fn only_a_recent_reset_permits_a_refused_change() {
    let reset = Reset { recovery_code: 0, new_password: 3 };
    assert_broken(&[(CHANGE, Unavailable, 30, 31), (reset, Abandoned, 27, 28)], &[]);
    assert_broken(&[(CHANGE, Unavailable, 30, 31), (reset, Abandoned, 20, 21)], &[Availability]);
    let wrong_reset = (Reset { recovery_code: 9, new_password: 3 }, Rejected, 27, 28);
    assert_broken(&[(CHANGE, Unavailable, 30, 31), wrong_reset], &[Availability]);
}

#[test]
fn rejected_reset_held_a_change_back_only_while_its_code_was_current() {
    let reset = Reset { recovery_code: 0, new_password: 3 };
    let deletion = (Delete { password: 0 }, succeed(2), 33, 34);
    for (start_s, end_s, expected) in [(29, 35, &[][..]), (35, 36, &[Availability])] {
        let rows = [(CHANGE, Unavailable, 30, 40), deletion, (reset, Rejected, start_s, end_s)];
        let mut history = build_history(&rows);
        add_outages(&mut history, &[1, 2, 3], Unreachable, 37, 50);
        assert_eq!(list_broken_promises(history), expected, "{start_s}");
    }
}

#[test]
fn change_that_a_reset_delays_into_an_outage_may_have_no_result() {
    for (reset_start_s, expected) in [(38, vec![]), (20, vec![Availability])] {
        let reset = Reset { recovery_code: 0, new_password: 3 };
        let rows =
            [(reset, Abandoned, reset_start_s, reset_start_s + 8), (CHANGE, Unknown, 41, 55)];
        let mut history = build_history(&rows);
        add_outages(&mut history, &[1, 2, 3], Unreachable, 48, 60);
        assert_eq!(list_broken_promises(history), expected);
    }
}

#[test]
fn change_that_the_guess_limit_delays_into_an_outage_may_have_no_result() {
    for (guess_count, outage_count, expected) in
        [(8, 3, vec![]), (7, 3, vec![Availability]), (8, 2, vec![Availability])]
    {
        let mut rows = vec![(Guess, Rejected, 1, 2); guess_count];
        rows.push((CHANGE, Unknown, 3685, 3698));
        let mut history = build_history(&rows);
        add_outages(&mut history, &[1, 2, 3][..outage_count], Unreachable, 3694, 3710);
        assert_eq!(list_broken_promises(history), expected, "{guess_count} {outage_count}");
    }
}

#[test]
fn throttling_needs_a_full_open_part() {
    assert_broken(&[(OLD_LOGIN, Throttled, 1, 2); 50], &[Availability]);
    let mut history = build_guesses(ALL);
    assert!(is_permitted(&history, ALL, 20, false));
    assert!(!is_permitted(&history, ALL, 9, false));
    history.operations.pop();
    assert!(!is_permitted(&history, ALL, 20, false));
}

#[test]
fn device_key_is_throttled_only_by_the_owners_attempts() {
    let mut rows = vec![(Guess, Unavailable, 1, 2); 100];
    rows.extend([(OLD_LOGIN, Throttled, 3, 4); 3]);
    rows.extend([(NEW_LOGIN, Rejected, 3, 4); 2]);
    assert!(!is_permitted(&build_history(&rows), ALL, 20, true));
    rows.push((OLD_LOGIN, Abandoned, 3, 4));
    assert!(is_permitted(&build_history(&rows), ALL, 20, true));
}

#[test]
fn guesses_count_only_at_operators_that_received_or_imported_them() {
    let mut history = build_guesses(&[1, 2]);
    assert!(!is_permitted(&history, ALL, 50, false));
    assert!(is_permitted(&history, &[2, 3, 4], 50, false));
    add_outages(&mut history, &[3], Restart, 20, 21);
    assert!(!is_permitted(&history, ALL, 50, false));
    add_outages(&mut history, &[3], Takeover, 30, 31);
    assert!(is_permitted(&history, ALL, 50, false));
    assert!(!is_permitted(&history, ALL, 3702, false));
}

#[test]
fn permanent_lockout_is_a_violation() {
    let mut history = build_guesses(ALL);
    // Throttled retries must not prolong the lockout.
    let retries: Vec<_> =
        (1..37).map(|index| (OLD_LOGIN, Throttled, 100 * index, 100 * index)).collect();
    history.operations.extend(build_history(&retries).operations);
    assert!(is_permitted(&history, ALL, 3701, false));
    assert!(!is_permitted(&history, ALL, 3702, false));
    assert!(!is_permitted(&history, ALL, 1_000_000, false));
}

#[test]
fn only_unconfirmed_downtime_postpones_expiry() {
    for (kind, numbers, has_peers, delay_s) in [
        (Unreachable, ALL, true, 0),
        (Restart, ALL, true, 0),
        (Takeover, &[1], true, 0),
        (Restart, &[1], false, 51),
        (Suspension, &[1], true, 100),
        (RestartWithWrongClock, &[1], true, 110),
    ] {
        let mut history = build_guesses(ALL);
        add_outages(&mut history, numbers, kind, 100, 200);
        if !has_peers {
            add_outages(&mut history, &[2, 3, 4], Unreachable, 150, 3750);
        }
        assert!(is_permitted(&history, &[1, 2, 3], 3701 + delay_s, false), "{kind:?}");
        assert!(!is_permitted(&history, &[1, 2, 3], 3702 + delay_s, false), "{kind:?}");
        assert_eq!(is_permitted(&history, ALL, 3702, false), !has_peers, "{kind:?}");
    }
}

#[test]
fn successes_count_only_if_fewer_than_three_peers_remember_them() {
    for (numbers, kind, start_s, expected) in [
        (&[1, 2, 3][..], Restart, 11, true),
        (&[1, 2], Restart, 11, false),
        (&[1, 2, 3], Restart, 12, false),
        (&[1, 2, 3], Unreachable, 11, false),
    ] {
        let mut history = build_successes();
        add_outages(&mut history, numbers, kind, start_s, 20);
        assert_eq!(is_permitted(&history, &[1, 2, 3], 50, false), expected, "{numbers:?} {kind:?}");
    }
}

#[test]
fn lost_proof_counts_only_at_the_operator_that_missed_it_and_expires() {
    let mut history = build_successes();
    add_outages(&mut history, &[1], Unreachable, 10, 20);
    add_outages(&mut history, &[2, 3], Restart, 15, 16);
    assert!(is_permitted(&history, &[1, 2, 3], 50, false));
    assert!(!is_permitted(&history, &[2, 3, 4], 50, false));
    assert!(!is_permitted(&history, ALL, 50, false));
    assert!(!is_permitted(&history, &[1, 2, 3], 3762, false));
}

#[test]
fn missed_proof_counts_only_until_three_peers_are_reachable() {
    let mut history = build_successes();
    add_outages(&mut history, &[1], Unreachable, 10, 20);
    assert!(!is_permitted(&history, &[1, 2, 3], 21, false));
    add_outages(&mut history, &[4, 5], Unreachable, 15, 100);
    assert!(is_permitted(&history, ALL, 50, false));
    assert!(!is_permitted(&history, &[1, 2, 3], 106, false));
}

#[test]
fn throttled_attempts_fill_the_owners_part_only_if_they_overlap_a_write() {
    for (change_end_s, expected) in [(15, true), (14, false)] {
        let mut history = build_guesses(ALL);
        let mut rows = vec![(NEW_LOGIN, Throttled, 15, 16); 4];
        rows.push((CHANGE, succeed(2), 12, change_end_s));
        history.operations.extend(build_history(&rows).operations);
        assert_eq!(is_permitted(&history, ALL, 20, true), expected);
    }
}

#[test]
fn login_does_not_count_against_itself_across_writes() {
    for (guess_count, expected) in [(8, vec![]), (7, vec![Availability])] {
        let mut rows = vec![(Guess, Rejected, 1, 2); guess_count];
        rows.push((Login { password: 9 }, Throttled, 10, 15));
        rows.extend((0..2).map(|id| {
            (Reset { recovery_code: id, new_password: id + 1 }, succeed(id + 2), 11 + id, 11 + id)
        }));
        assert_broken(&rows, &expected);
    }
}

#[test]
fn operator_that_missed_a_reset_keeps_at_most_three_successes() {
    for (guess_count, outage_end_s, expected) in [(5, 40, true), (4, 40, false), (5, 25, false)] {
        let mut rows = vec![(Guess, Rejected, 45, 45); guess_count];
        rows.push((Reset { recovery_code: 0, new_password: 1 }, succeed(2), 21, 22));
        rows.extend([(NEW_LOGIN, succeed(2), 30, 31); 8]);
        let mut history = build_history(&rows);
        add_outages(&mut history, &[1], Unreachable, 20, outage_end_s);
        assert_eq!(is_permitted(&history, &[1, 2, 3], 50, false), expected);
    }
}

#[test]
fn logins_that_fewer_than_three_operators_answer_cause_no_lockout() {
    for (stopped, stop_end_s, expected) in
        [(&[3, 4, 5][..], 30, false), (&[4, 5], 30, true), (&[3, 4, 5], 15, true)]
    {
        let mut history = build_history(&[(OLD_LOGIN, Unavailable, 10, 20); 50]);
        add_outages(&mut history, &[3, 4, 5], Unreachable, 5, 30);
        add_outages(&mut history, stopped, Stopped, 5, stop_end_s);
        assert_eq!(is_permitted(&history, ALL, 50, false), expected, "{stopped:?}, {stop_end_s}");
    }
}

#[test]
fn full_guess_limit_permits_throttled_but_not_unavailable() {
    for (outcome, expected) in [(Throttled, vec![]), (Unavailable, vec![Availability])] {
        let mut rows = vec![(Guess, Rejected, 10, 10); 8];
        rows.push((OLD_LOGIN, outcome, 10, 13));
        assert_broken(&rows, &expected);
    }
}

#[test]
fn only_a_wrong_password_may_be_unavailable_beside_an_operator_that_is_not_provably_down() {
    for (password, faulty, kind, end_s, is_permitted) in [
        (9, &[5][..], Unreachable, 20, true),
        (9, &[5], Unreachable, 36, true),
        (9, &[5], Unreachable, 37, false),
        (9, &[5], Stopped, 13, true),
        (9, &[5], Stopped, 20, false),
        (9, &[], Unreachable, 13, false),
        (0, &[5], Unreachable, 20, false),
        (0, &[5], Stopped, 13, false),
    ] {
        let mut history = build_history(&[(Login { password }, Unavailable, 10, end_s)]);
        add_outages(&mut history, faulty, kind, 0, 30);
        let expected = if is_permitted { vec![] } else { vec![Availability] };
        assert_eq!(list_broken_promises(history), expected, "{password}, {kind:?}, {end_s}");
    }
}

#[test]
fn takeover_may_import_more_unreserved_entries_than_one_operator_admits() {
    for (kind, start_s, expected) in
        [(Takeover, 30, true), (Takeover, 1, false), (Restart, 30, false)]
    {
        // Each login reaches two operators, so it claims no reservation.
        let mut history = build_history(&[(OLD_LOGIN, Abandoned, 10, 11); 8]);
        add_outages(&mut history, &[3, 4, 5], Stopped, 0, 20);
        add_outages(&mut history, &[1], kind, start_s, start_s + 1);
        assert_eq!(is_permitted(&history, &[1, 2, 3], 100, false), expected, "{kind:?}, {start_s}");
    }
}

#[test]
fn successful_reset_holds_back_a_change_only_while_it_waits_for_its_third_operator() {
    let reset = Reset { recovery_code: 0, new_password: 2 };
    for (operators, end_s, expected) in [
        (&[1, 2, 4][..], 25, vec![]),
        (&[1, 2, 4], 13, vec![Availability]),
        (ALL, 25, vec![Availability]),
    ] {
        let mut history =
            build_history(&[(reset, succeed(2), 11, end_s), (CHANGE, Unavailable, 10, 20)]);
        history.operations[0].operators = build_set(operators);
        add_outages(&mut history, &[4], Stopped, 0, end_s - 1);
        assert_eq!(list_broken_promises(history), expected, "{operators:?}, {end_s}");
    }
}

#[test]
fn replayed_guesses_count_at_their_receiver_only() {
    for (route, expected) in
        [(None, false), (Some((3, 1)), true), (Some((3, 5)), false), (Some((2, 1)), false)]
    {
        let mut history = build_guesses(&[3]);
        history.parameters.replay_route =
            route.map(|(source, receiver)| (get_operator(source), get_operator(receiver)));
        assert_eq!(is_permitted(&history, &[1, 2, 4], 100, false), expected, "{route:?}");
    }
}
