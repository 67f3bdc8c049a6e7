//! Each excuse has a limit in the threat model, a history that needs it, and corrupted histories
//! beyond its time and scope. L is 12, of which 8 are open, and W + 3C is 3690 s.

use splitpass_history::Action::{Erase, ProviderReset, ReplaceCode, Verify};
use splitpass_history::OutageKind::{Restart, Stopped, Suspension, Takeover, Unreachable};
use splitpass_history::Outcome::{Throttled, TicketRefused, Unavailable};
use splitpass_history::Promise::Authority;
use splitpass_history::{Excuse, check_without};

use super::*;

const ALL: &[u8] = &[1, 2, 3, 4, 5];
const WRONG_LOGIN: Action = Login { password: 9 };
const PROVIDER_RESET: Action = ProviderReset { new_password: 2 };
const VERIFY: Action = Verify { generation: 1 };
/// A time after the expiry of every entry in these histories.
const AFTER_EXPIRY_S: u64 = 3900;

/// A change to a history: its description, a promise that it breaks, and the function that makes it.
type Corruption = (&'static str, Promise, fn(&mut History));

#[test]
fn threat_model_states_the_limit_of_each_excuse() {
    let threat_model = include_str!("../../../../docs/threat-model.md");
    for excuse in Excuse::ALL {
        let heading = format!("**{}.**", excuse.get_limit_name());
        assert_eq!(threat_model.matches(&heading).count(), 1, "{excuse:?} names {heading}");
    }
}

#[test]
fn each_excuse_permits_its_example_and_no_corruption_of_it() {
    for &excuse in Excuse::ALL {
        let (history, corruptions) = build_example(excuse);
        assert_eq!(check(&mut history.clone()).examples, [], "{excuse:?}");
        let report = check_without(&mut history.clone(), Some(excuse));
        assert_ne!(report.count_violations(), 0, "the example does not need {excuse:?}");
        for (description, promise, corrupt) in corruptions {
            let mut history = history.clone();
            corrupt(&mut history);
            let broken = list_broken_promises(history);
            assert!(broken.contains(&promise), "{excuse:?}: {description}: only {broken:?}");
        }
    }
}

/// Returns a history whose last operation needs `excuse`.
fn build_example(excuse: Excuse) -> (History, Vec<Corruption>) {
    let mut history = build_history(&[]);
    let build = match excuse {
        Excuse::NoQuorum => build_no_quorum,
        Excuse::WrongPassword => build_wrong_password,
        Excuse::UnfinishedLogin => build_unfinished_login,
        Excuse::UnreservedEvaluation => build_unreserved_evaluation,
        Excuse::LoginDuringWrite => build_login_during_write,
        Excuse::LostProof => build_lost_proof,
        Excuse::ImportedEntries => build_imported_entries,
        Excuse::DelayedExpiry => build_delayed_expiry,
        Excuse::ReplayedStart => build_replayed_start,
        Excuse::SimultaneousLogins => build_simultaneous_logins,
        Excuse::UnprovenRejection => build_unproven_rejection,
        Excuse::FalseRejection => build_false_rejection,
        Excuse::PendingReset => build_pending_reset,
        Excuse::VoidedTicket => build_voided_ticket,
        Excuse::CompetingWrite => build_competing_write,
        Excuse::UnsettledWrite => build_unsettled_write,
        Excuse::StaleQuorum => build_stale_quorum,
        Excuse::VerificationDuringWrite => build_verification_during_write,
        Excuse::TicketTime => build_ticket_time,
        Excuse::UncountedAnswers => build_uncounted_answers,
    };
    let corruptions = build(&mut history);
    (history, corruptions)
}

const ONE_ATTEMPT_FEWER: Corruption =
    ("one attempt fewer", Availability, |it| _ = it.operations.remove(0));
const EXPIRED: Corruption =
    ("the entries have expired", Availability, |it| move_last(it, AFTER_EXPIRY_S));
const OTHER_OPERATORS: Corruption = ("the client avoids operator 1", Availability, |it| {
    get_last(it).operators = build_set(&[2, 4, 5])
});
const OTHER_PARTITION: Corruption = ("the outages are in another partition", Availability, |it| {
    it.partitions.insert(7, Partition(3));
    it.outages.iter_mut().for_each(|it| it.partitions = Some((Partition(4), Partition(9))));
});

fn build_no_quorum(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (OLD_LOGIN, Unavailable, 10, 20), ALL);
    add_outages(history, &[1, 2, 3], Unreachable, 0, 14);
    vec![
        ("a quorum worked for the last 6 s", Availability, |it| it.outages[0].end_us -= 1),
        ("a quorum worked for the first 6 s", Availability, |it| {
            (it.outages[0].start_us, it.outages[0].end_us) = (16_000_001, 30_000_000)
        }),
        ("a login has no result", Availability, |it| get_last(it).outcome = Outcome::Unknown),
        ("a ticket is required", Availability, |it| get_last(it).outcome = TicketRefused),
        ("only two operators are down", Availability, |it| _ = it.outages.pop()),
        ("an empty guess limit throttles", Availability, |it| get_last(it).outcome = Throttled),
        ("the password is rejected", Linearizability, |it| get_last(it).outcome = Rejected),
        ("a write conflicts with none", Availability, |it| {
            add_rows(it, 1, (CHANGE, Conflict, 10, 20), ALL)
        }),
        OTHER_PARTITION,
    ]
}

fn build_wrong_password(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 8, (WRONG_LOGIN, Rejected, 10, 10), ALL);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 3701, 3701), ALL);
    vec![
        ONE_ATTEMPT_FEWER,
        ("the entries expired a second ago", Availability, |it| move_last(it, 3702)),
        ("the attempts come later", Availability, |it| move_last(it, 9)),
        ("a login times out long after an outage", Availability, |it| {
            add_outages(it, &[1], Unreachable, 100, 101);
            add_rows(it, 1, (OLD_LOGIN, Unavailable, 100, 110), ALL);
        }),
        ("refused attempts prolong the lockout", Availability, |it| {
            move_last(it, AFTER_EXPIRY_S);
            add_rows(it, 8, (Guess, Throttled, 3000, 3000), ALL);
            add_rows(it, 8, (WRONG_LOGIN, Throttled, 3000, 3000), ALL);
            it.operations[17..].iter_mut().for_each(|it| it.has_evaluations = Some(false));
        }),
        ("the device has the key", Availability, |it| get_last(it).has_device_key = true),
        ("attempts without a key fill the owner's part", Availability, |it| {
            add_rows(it, 5, (WRONG_LOGIN, Rejected, 10, 10), ALL);
            it.operations.iter_mut().for_each(|it| it.lacks_owner_key = it.outcome == Rejected);
            it.operations[8].has_device_key = true;
        }),
        ("an attempt counts again for a write that it overlaps", Availability, |it| {
            it.operations.remove(0);
            add_rows(it, 1, (Reset { recovery_code: 0, new_password: 0 }, succeed(2), 9, 11), ALL);
        }),
    ]
}

fn build_unfinished_login(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 8, (OLD_LOGIN, Abandoned, 10, 11), ALL);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 50, 50), ALL);
    vec![
        ONE_ATTEMPT_FEWER,
        EXPIRED,
        ("no quorum could have reserved", Availability, |it| {
            add_outages(it, &[3, 4, 5], Stopped, 0, 20)
        }),
    ]
}

fn build_unreserved_evaluation(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 5, (Guess, Rejected, 40, 40), ALL);
    add_rows(history, 50, (OLD_LOGIN, Unavailable, 10, 20), ALL);
    add_outages(history, &[3, 4, 5], Stopped, 5, 30);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 50, 50), ALL);
    vec![ONE_ATTEMPT_FEWER, EXPIRED]
}

fn build_login_during_write(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 5, (Guess, Rejected, 45, 45), ALL);
    add_rows(history, 1, (Reset { recovery_code: 0, new_password: 1 }, succeed(2), 21, 22), ALL);
    add_outages(history, &[1], Unreachable, 20, 40);
    add_rows(history, 8, (NEW_LOGIN, succeed(2), 30, 31), ALL);
    add_rows(history, 1, (NEW_LOGIN, Throttled, 50, 50), &[1, 2, 3]);
    vec![
        ONE_ATTEMPT_FEWER,
        EXPIRED,
        OTHER_OPERATORS,
        ("operator 1 missed a change", Availability, |it| it.operations[5].action = CHANGE),
        ("operator 1 had time for its repair", Availability, |it| {
            it.outages[0].end_us = 25_000_000
        }),
    ]
}

fn build_lost_proof(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 8, (OLD_LOGIN, succeed(1), 10, 11), ALL);
    add_outages(history, &[1], Unreachable, 10, 20);
    add_outages(history, &[2, 3], Restart, 15, 16);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 50, 50), &[1, 2, 3]);
    vec![
        ONE_ATTEMPT_FEWER,
        EXPIRED,
        OTHER_OPERATORS,
        ("each of three operators has finished", Availability, |it| {
            it.outages[0].kind = Restart;
            it.operations[..8].iter_mut().for_each(|it| it.operators = build_set(&[1, 2, 3]));
        }),
        ("three peers remember the proof", Availability, |it| _ = it.outages.pop()),
        ("operator 1 failed after the logins", Availability, |it| {
            it.outages[0].start_us = 12_000_000
        }),
    ]
}

/// Eight imported guesses, two of them with the device key, fill the open part of 6 and the ticket holders' part of 2.
fn build_imported_entries(history: &mut History) -> Vec<Corruption> {
    history.parameters.has_ticket_part = true;
    add_rows(history, 4, (Guess, Unavailable, 10, 10), &[2, 3]);
    add_rows(history, 4, (Guess, Unavailable, 10, 10), &[4, 5]);
    history.operations[6..8].iter_mut().for_each(|it| it.has_device_key = true);
    add_outages(history, &[1], Takeover, 30, 31);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 50, 50), &[1, 2, 3]);
    set_last_ticket(history, 50);
    vec![
        ONE_ATTEMPT_FEWER,
        EXPIRED,
        OTHER_OPERATORS,
        OTHER_PARTITION,
        ("only one guess has the device key", Availability, |it| {
            it.operations[7].has_device_key = false
        }),
        ("operator 1 only restarts", Availability, |it| it.outages[0].kind = Restart),
        ("the guesses follow the takeover", Availability, |it| {
            (it.outages[0].start_us, it.outages[0].end_us) = (1, 2);
            it.operations[..8].iter_mut().for_each(|it| it.operators = OperatorSet::ALL);
        }),
    ]
}

fn build_delayed_expiry(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 8, (Guess, Rejected, 10, 10), ALL);
    add_outages(history, &[1], Suspension, 100, 200);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 3801, 3801), &[1, 2, 3]);
    vec![
        OTHER_OPERATORS,
        ("the delay exceeds the suspension", Availability, |it| move_last(it, 3802)),
        ("an outage delays the starts by more than 2C", Availability, |it| {
            it.outages.clear();
            add_outages(it, &[1], Unreachable, 5, 200);
            move_last(it, 3761);
        }),
        ("peers confirm the downtime", Availability, |it| it.outages[0].kind = Restart),
    ]
}

fn build_replayed_start(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 8, (Guess, Unavailable, 10, 10), &[3]);
    history.parameters.replay_route = Some((get_operator(3), get_operator(1)));
    add_rows(history, 1, (OLD_LOGIN, Throttled, 50, 50), &[1, 2, 4]);
    vec![
        ONE_ATTEMPT_FEWER,
        EXPIRED,
        OTHER_OPERATORS,
        ("the replaying operator missed one", Availability, |it| {
            it.operations[0].operators = build_set(&[5])
        }),
    ]
}

fn build_simultaneous_logins(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 8, (OLD_LOGIN, succeed(1), 10, 11), ALL);
    add_outages(history, &[1, 2, 3], Unreachable, 12, 30);
    add_rows(history, 1, (OLD_LOGIN, Throttled, 12, 20), ALL);
    vec![
        ONE_ATTEMPT_FEWER,
        ("the reservations have expired", Availability, |it| move_last(it, 15)),
        ("three operators work", Availability, |it| _ = it.outages.pop()),
    ]
}

fn build_unproven_rejection(history: &mut History) -> Vec<Corruption> {
    add_outages(history, &[5], Unreachable, 90, 130);
    add_rows(history, 1, (WRONG_LOGIN, Unavailable, 100, 110), ALL);
    vec![
        ("the password is correct", Availability, |it| get_last(it).action = OLD_LOGIN),
        ("operator 5 worked for the last 6 s", Availability, |it| move_last(it, 127)),
        ("operator 5 worked for the first 6 s", Availability, |it| move_last(it, 83)),
        ("operator 5 is provably down", Availability, |it| it.outages[0].kind = Stopped),
        ("no three operators evaluated it", Availability, |it| {
            get_last(it).has_evaluations = Some(false)
        }),
        ("such refusals exceed the guess bound", GuessLimit, |it| {
            add_rows(it, 21, (WRONG_LOGIN, Unavailable, 100, 110), ALL);
            it.operations.iter_mut().for_each(|it| it.has_evaluations = Some(true));
        }),
        ("the client avoids operator 5", Availability, |it| {
            get_last(it).operators = build_set(&[1, 2, 3, 4])
        }),
        ("an empty guess limit throttles", Availability, |it| get_last(it).outcome = Throttled),
        ("a login showed that an abandoned change failed", Availability, |it| {
            get_last(it).action = OLD_LOGIN;
            add_rows(it, 1, (CHANGE, Abandoned, 1, 2), ALL);
            add_rows(it, 1, (OLD_LOGIN, succeed(1), 50, 51), ALL);
        }),
    ]
}

fn build_false_rejection(history: &mut History) -> Vec<Corruption> {
    add_malicious_operator(history);
    add_outages(history, &[4, 5], Unreachable, 5, 20);
    add_rows(history, 1, (OLD_LOGIN, Rejected, 10, 11), ALL);
    vec![
        ("operator 1 is only down", Linearizability, |it| it.parameters.malicious_count = 0),
        (OTHER_OPERATORS.0, Linearizability, OTHER_OPERATORS.2),
        ("three honest operators work", Linearizability, |it| _ = it.outages.pop()),
        ("the outages begin after 6 s", Linearizability, |it| {
            get_last(it).end_us = 20_000_000;
            it.outages[1..].iter_mut().for_each(|it| it.start_us = 19_000_000);
        }),
        ("the outages have ended", Linearizability, |it| move_last(it, 21)),
        ("a correct recovery code is rejected", Linearizability, |it| {
            get_last(it).action = Reset { recovery_code: 0, new_password: 1 };
        }),
    ]
}

fn build_pending_reset(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (PROVIDER_RESET, Abandoned, 27, 28), ALL);
    set_last_ticket(history, 27);
    add_rows(history, 1, (CHANGE, Unavailable, 37, 38), ALL);
    vec![
        ("the precedence has ended", Availability, |it| move_last(it, 38)),
        ("the reset comes after 6 s", Availability, |it| get_last(it).start_us = 20_000_000),
        ("a change that was sent has no result", Availability, |it| {
            get_last(it).outcome = Outcome::Unknown
        }),
        ("a quorum worked for 6 s between the precedence and an outage", Availability, |it| {
            delay_into_outage(it, Unavailable)
        }),
        ("the same for a change without a result", Availability, |it| {
            delay_into_outage(it, Outcome::Unknown)
        }),
        ("a login is refused", Availability, |it| get_last(it).action = OLD_LOGIN),
        ("a reset's ticket is forged", Availability, |it| forge_ticket(&mut it.operations[0])),
        ("an erasure's ticket is forged", Availability, |it| {
            (it.operations[0].action, it.operations[0].outcome) = (Erase, TicketRefused);
            forge_ticket(&mut it.operations[0]);
        }),
        ("the ticket is postdated", Availability, |it| {
            it.operations[0].ticket = Some(issue_ticket(3600))
        }),
        ("the reset has a wrong recovery code", Availability, |it| {
            it.operations[0].action = Reset { recovery_code: 9, new_password: 2 };
            move_last(it, 30);
        }),
    ]
}

/// Ends the last operation with `outcome` in an outage that begins just over 6 s after the precedence.
fn delay_into_outage(history: &mut History, outcome: Outcome) {
    (get_last(history).outcome, get_last(history).end_us) = (outcome, 47_000_000);
    add_outages(history, &[1, 2, 3], Unreachable, 43, 60);
    assert_eq!(check(&mut history.clone()).examples, []);
    history.outages.iter_mut().for_each(|it| it.start_us += 2);
}

fn build_voided_ticket(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (CHANGE, succeed(2), 20, 21), ALL);
    add_rows(history, 1, (PROVIDER_RESET, TicketRefused, 305, 306), ALL);
    set_last_ticket(history, 10);
    add_rows(history, 1, (PROVIDER_RESET, TicketRefused, 30, 31), ALL);
    set_last_ticket(history, 3);
    add_rows(history, 1, (Delete { password: 1 }, Unavailable, 307, 310), ALL);
    vec![
        ("it is the only ticket", Availability, |it| _ = it.operations.remove(2)),
        ("the precedence has ended", Availability, |it| move_last(it, 316)),
        ("the ticket is older than 5 minutes", Availability, |it| {
            it.operations[1].ticket = Some(issue_ticket(4))
        }),
        ("the ticket is forged", Availability, |it| forge_ticket(&mut it.operations[1])),
        ("the provider's own write voided it", Availability, |it| {
            it.operations[0].action = ProviderReset { new_password: 1 };
        }),
    ]
}

fn build_competing_write(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (Change { password: 0, new_password: 2 }, succeed(2), 1, 3), ALL);
    add_rows(history, 1, (CHANGE, Conflict, 3, 4), ALL);
    vec![
        ("it starts after the acknowledgement", Availability, |it| get_last(it).start_us += 1),
        ("a login conflicts", Availability, |it| get_last(it).action = OLD_LOGIN),
        ("the winner keeps the password", Availability, |it| {
            it.operations[0].action = ReplaceCode { password: 0, new_code: 2 };
        }),
        ("the winner has a wrong password", Availability, |it| {
            (it.operations[0].action, it.operations[0].outcome) =
                (Delete { password: 9 }, Abandoned);
        }),
        ("the winner has a forged ticket", Availability, |it| {
            (it.operations[0].action, it.operations[0].outcome) = (Erase, Abandoned);
            forge_ticket(&mut it.operations[0]);
        }),
    ]
}

fn build_unsettled_write(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (PROVIDER_RESET, Abandoned, 1, 2), ALL);
    add_rows(history, 1, (Login { password: 2 }, succeed(2), 40, 41), ALL);
    add_rows(history, 1, (OLD_LOGIN, succeed(1), 11, 11), ALL);
    vec![
        ("it takes effect after 10 s", Linearizability, |it| move_last(it, 13)),
        ("it had failed", Linearizability, |it| it.operations[0].outcome = Conflict),
        ("its ticket is forged", Linearizability, |it| forge_ticket(&mut it.operations[0])),
    ]
}

fn build_stale_quorum(history: &mut History) -> Vec<Corruption> {
    add_malicious_operator(history);
    add_outages(history, &[4, 5], Unreachable, 11, 30);
    add_rows(history, 1, (CHANGE, succeed(2), 11, 13), ALL);
    add_rows(history, 1, (VERIFY, succeed(1), 20, 21), ALL);
    add_rows(history, 1, (OLD_LOGIN, succeed(1), 20, 21), ALL);
    get_last(history).held_us = 10_000_000;
    vec![
        ("operator 1 is only down", Revocation, |it| it.parameters.malicious_count = 0),
        (OTHER_OPERATORS.0, Revocation, OTHER_OPERATORS.2),
        ("one operator is stale", Revocation, |it| _ = it.outages.pop()),
        ("the login is called after the acknowledgement", Revocation, |it| {
            get_last(it).held_us = 0
        }),
        ("the session is verified after the repair", Revocation, |it| {
            it.operations.pop();
            move_last(it, 34);
        }),
    ]
}

fn build_verification_during_write(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (CHANGE, succeed(2), 11, 13), ALL);
    add_rows(history, 1, (VERIFY, Unavailable, 12, 14), ALL);
    vec![
        ("it starts after the write", Availability, |it| move_last(it, 14)),
        ("it ends before the write", Availability, |it| move_last(it, 8)),
        ("the operators agreed for its last 6 s", Availability, |it| {
            get_last(it).end_us = 20_000_000
        }),
        ("the write keeps the password", Availability, |it| {
            it.operations[0].action = ReplaceCode { password: 0, new_code: 2 };
        }),
    ]
}

fn build_ticket_time(history: &mut History) -> Vec<Corruption> {
    add_rows(history, 1, (CHANGE, succeed(2), 20, 21), ALL);
    add_rows(history, 1, (PROVIDER_RESET, TicketRefused, 40, 41), ALL);
    set_last_ticket(history, 27);
    vec![
        ("a ticket from 7 s after the write is refused", Availability, |it| {
            set_last_ticket(it, 28)
        }),
        ("a ticket from 6 s before the write works", Authority, |it| {
            get_last(it).outcome = succeed(3);
            set_last_ticket(it, 14);
        }),
        ("the write could not have committed", Availability, |it| {
            (it.operations[0].action, it.operations[0].outcome) =
                (Delete { password: 9 }, Abandoned);
        }),
    ]
}

fn build_uncounted_answers(history: &mut History) -> Vec<Corruption> {
    add_malicious_operator(history);
    add_rows(history, 16, (Guess, Rejected, 10, 10), ALL);
    vec![
        ("operator 1 is only down", GuessLimit, |it| it.parameters.malicious_count = 0),
        ("one guess more than twice the open part", GuessLimit, |it| {
            add_rows(it, 1, (Guess, Rejected, 9, 9), ALL)
        }),
    ]
}

/// Adds `count` copies of `row`, by clients that contact the operators in `numbers`.
fn add_rows(history: &mut History, count: usize, row: Row, numbers: &[u8]) {
    let operation = build_history(&[row]).operations[0];
    history
        .operations
        .extend(vec![Operation { operators: build_set(numbers), ..operation }; count]);
}

fn add_malicious_operator(history: &mut History) {
    history.parameters.malicious_count = 1;
    history.outages.push(Outage::build_permanent(get_operator(1)));
}

fn get_last(history: &mut History) -> &mut Operation {
    history.operations.last_mut().expect("the history has an operation")
}

/// Makes the last operation start at `start_s`, with the same duration.
fn move_last(history: &mut History, start_s: u64) {
    let operation = get_last(history);
    operation.end_us = start_s * 1_000_000 + operation.end_us - operation.start_us;
    operation.start_us = start_s * 1_000_000;
}

fn issue_ticket(issued_s: u64) -> TicketUse {
    TicketUse { issued_us: issued_s * 1_000_000, is_authentic: true }
}

fn set_last_ticket(history: &mut History, issued_s: u64) {
    get_last(history).ticket = Some(issue_ticket(issued_s));
}

fn forge_ticket(operation: &mut Operation) {
    operation.ticket = Some(TicketUse { issued_us: operation.start_us, is_authentic: false });
}
