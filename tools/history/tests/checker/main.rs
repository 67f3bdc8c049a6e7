//! Each check accepts a correct history and rejects the nearest wrong one.

mod availability;
mod excuses;
mod malicious;
mod tickets;
mod verifications;

use splitpass_history::Action::{Change, Delete, Guess, Login, Register, Reset};
use splitpass_history::Outcome::{Abandoned, Conflict, Invalid, Rejected, Taken};
use splitpass_history::Promise::{Availability, GuessLimit, Linearizability, Revocation, Validity};
use splitpass_history::{
    Action, History, Operation, OperatorSet, Outage, OutageKind, Outcome, Promise, TicketUse, check,
};
use splitpass_protocol::cluster::{Settings, ShardMap};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

/// An action, its outcome, and its start and end in seconds.
type Row = (Action, Outcome, u64, u64);

const OLD_LOGIN: Action = Login { password: 0 };
const NEW_LOGIN: Action = Login { password: 1 };
const CHANGE: Action = Change { password: 0, new_password: 1 };

fn succeed(version: u64) -> Outcome {
    Outcome::Ok { version }
}

fn build_history(rows: &[Row]) -> History {
    let mut history = History::new(&Settings::default(), Some(0));
    history.operations.extend(rows.iter().map(|&(action, outcome, start_s, end_s)| Operation {
        outcome,
        end_us: end_s * 1_000_000,
        ..Operation::new(7, action, start_s * 1_000_000)
    }));
    history
}

fn build_set(numbers: &[u8]) -> OperatorSet {
    numbers.iter().copied().map(get_operator).collect()
}

fn get_operator(number: u8) -> OperatorIndex {
    OperatorIndex::try_from(number).expect("the number is from 1 to 5")
}

fn add_outages(history: &mut History, numbers: &[u8], kind: OutageKind, start_s: u64, end_s: u64) {
    let (start_us, end_us) = (start_s * 1_000_000, end_s * 1_000_000);
    let build_outage = |number: &u8| Outage::new(get_operator(*number), start_us, end_us, kind);
    history.outages.extend(numbers.iter().map(build_outage));
}

fn list_broken_promises(mut history: History) -> Vec<Promise> {
    check(&mut history).violation_counts.into_keys().collect()
}

#[track_caller]
fn assert_broken(rows: &[Row], expected: &[Promise]) {
    assert_eq!(list_broken_promises(build_history(rows)), expected);
}

#[test]
fn old_password_ends_with_the_acknowledgement() {
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (OLD_LOGIN, succeed(1), 2, 5)], &[]);
    assert_broken(
        &[(CHANGE, succeed(2), 1, 3), (OLD_LOGIN, succeed(1), 4, 5)],
        &[Linearizability, Revocation],
    );
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (NEW_LOGIN, Rejected, 4, 5)], &[Linearizability]);
}

#[test]
fn account_without_writes_keeps_its_password() {
    assert_broken(&[(OLD_LOGIN, succeed(1), 1, 2), (NEW_LOGIN, Rejected, 1, 2)], &[]);
    assert_broken(&[(OLD_LOGIN, Rejected, 1, 2)], &[Linearizability]);
    assert_broken(&[(NEW_LOGIN, succeed(1), 1, 2)], &[Linearizability]);
    assert_broken(&[(OLD_LOGIN, Invalid, 1, 2)], &[Validity]);
}

#[test]
fn abandoned_write_takes_effect_at_most_once_and_is_never_undone() {
    let (old, new) = (succeed(1), succeed(2));
    assert_broken(&[(CHANGE, Abandoned, 1, 2), (OLD_LOGIN, old, 3, 4)], &[]);
    assert_broken(
        &[(CHANGE, Abandoned, 1, 2), (OLD_LOGIN, old, 3, 4), (NEW_LOGIN, new, 5, 6)],
        &[],
    );
    assert_broken(
        &[(CHANGE, Abandoned, 1, 2), (NEW_LOGIN, new, 3, 4), (OLD_LOGIN, old, 5, 6)],
        &[Linearizability],
    );
    assert_broken(
        &[(CHANGE, Conflict, 1, 2), (NEW_LOGIN, new, 3, 4)],
        &[Linearizability, Availability],
    );
}

#[test]
fn one_of_competing_writes_wins() {
    let rival = Change { password: 0, new_password: 2 };
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (rival, Conflict, 1, 3)], &[]);
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (rival, succeed(3), 1, 3)], &[Linearizability]);
    let next = Change { password: 1, new_password: 2 };
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (next, succeed(2), 4, 5)], &[Linearizability]);
}

#[test]
fn recovery_code_works_once_and_registration_needs_a_free_name() {
    let reset = |new_password| Reset { recovery_code: 0, new_password };
    assert_broken(&[(reset(1), succeed(2), 1, 2), (reset(2), Rejected, 3, 4)], &[]);
    assert_broken(
        &[(reset(1), succeed(2), 1, 2), (reset(2), succeed(3), 3, 4)],
        &[Linearizability],
    );
    let (delete, register) = (Delete { password: 0 }, Register { new_password: 1 });
    assert_broken(
        &[(register, Taken, 1, 2), (delete, succeed(2), 3, 4), (register, succeed(3), 5, 6)],
        &[],
    );
    assert_broken(&[(register, succeed(2), 1, 2)], &[Linearizability]);
    assert_broken(&[(delete, succeed(2), 1, 2), (register, Taken, 3, 4)], &[Linearizability]);
}

#[test]
fn busy_account_is_checked_whole() {
    let mut rows: Vec<_> =
        (0..200_000).map(|time| (OLD_LOGIN, succeed(1), time, time + 300)).collect();
    rows.push((CHANGE, Abandoned, 0, 1));
    assert_broken(&rows, &[]);
    rows.push((NEW_LOGIN, succeed(2), 100_000, 100_001));
    assert_broken(&rows, &[Linearizability]);
}

#[test]
fn overlapping_refusals_do_not_multiply_the_search() {
    let mut rows: Vec<_> =
        (2..100).map(|id| (Register { new_password: id }, Taken, 1, 9)).collect();
    rows.extend([(CHANGE, succeed(2), 1, 9), (NEW_LOGIN, Rejected, 2, 8)]);
    assert_broken(&rows, &[]);
    rows.push((NEW_LOGIN, succeed(2), 1, 1));
    assert_broken(&rows, &[Linearizability]);
}

#[test]
fn guess_bound_holds_in_sliding_windows() {
    let mut rows = vec![(NEW_LOGIN, Rejected, 3000, 3000); 20];
    rows.push((NEW_LOGIN, Rejected, 6601, 6601));
    assert_broken(&rows, &[]);
    rows.push((NEW_LOGIN, Rejected, 6599, 6599));
    assert_broken(&rows, &[GuessLimit]);
    let mut history = build_history(&rows);
    history.parameters.malicious_count = 1;
    assert_eq!(list_broken_promises(history), []);
}

#[test]
fn each_kind_of_attacker_has_its_own_bound() {
    for (has_ticket_part, has_ticket, has_device_key, bound) in [
        (true, false, false, 10),
        (true, true, false, 13),
        (false, false, false, 13),
        (true, true, true, 20),
    ] {
        for action in [Guess, NEW_LOGIN] {
            for (count, expected) in [(bound, vec![]), (bound + 1, vec![GuessLimit])] {
                let mut history = build_history(&vec![(action, Rejected, 10, 11); count]);
                history.parameters.has_ticket_part = has_ticket_part;
                for guess in &mut history.operations {
                    guess.ticket =
                        has_ticket.then_some(TicketUse { issued_us: 0, is_authentic: true });
                    (guess.has_device_key, guess.lacks_owner_key) =
                        (has_device_key, !has_device_key);
                }
                assert_eq!(list_broken_promises(history), expected, "{count} of {action:?}");
            }
        }
    }
}

#[test]
fn takeover_is_limited_to_moved_and_lost_partitions() {
    let build_map = |owners: [u16; 4]| ShardMap::from_owners(owners.map(NodeId));
    let (old_map, new_map) = (build_map([1, 1, 2, 2]), build_map([1, 3, 2, 2]));
    let list_takeovers = |new_map, lost_node| {
        let takeover = Outage::new(get_operator(1), 1, 2, OutageKind::Takeover);
        let outages = takeover.split_takeover(&old_map, new_map, lost_node).into_iter();
        let ranges = outages.filter(|it| it.kind == takeover.kind).filter_map(|it| it.partitions);
        ranges.map(|(first, last)| (first.0, last.0)).collect::<Vec<_>>()
    };
    assert_eq!(list_takeovers(&new_map, None), [(1, 1)]);
    assert_eq!(list_takeovers(&old_map, Some(NodeId(2))), [(2, 3)]);
}

#[test]
fn files_of_several_machines_concatenate() {
    let mut history = build_history(&[(CHANGE, succeed(2), 1, 3), (Guess, Rejected, 2, 5)]);
    history.partitions.insert(7, Partition(3));
    let mut bytes = Vec::new();
    for _ in 0..2 {
        history.write_to(&mut bytes).expect("a Vec accepts writes");
    }
    let joined = History::read_from(bytes.as_slice()).expect("the lines are valid");
    assert_eq!(joined.operations, history.operations.repeat(2));
    assert_eq!(joined.partitions, history.partitions);
    assert!(History::read_from(&b""[..]).is_err());
}
