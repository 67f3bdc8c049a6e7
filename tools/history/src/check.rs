//! Runs every check on every account.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::guesses::Attacker;
use crate::outages::Outages;
use crate::{Excuse, History, Operation, Outcome};

/// The most violations that a [`Report`] describes.
const MAX_EXAMPLE_COUNT: usize = 20;

/// A property that a history must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Each account behaves as one register: no acknowledged write is lost or undone, no failed one
    /// takes effect, and of competing writes at most one wins.
    Linearizability,
    /// No client and no application accepts a password after the acknowledgement of the write that
    /// replaced it.
    Revocation,
    /// No request is refused while three of its operators work and the account is under its limit.
    Availability,
    /// Every session that a client accepts is one that an application accepts, unless a later write
    /// may have replaced its password.
    Validity,
    /// No window holds more wrong guesses than the bound for the means that they used.
    GuessLimit,
    /// A ticket permits only its own action on its own account, once, and only if it was issued
    /// after the account's last write.
    Authority,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The account.
    pub account: u64,
    /// The operations that show it.
    pub detail: String,
}

/// The result of [`check`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The number of operations checked.
    pub operation_count: u64,
    /// The number of operations whose refusal no outage and no guess limit would have permitted.
    pub obligation_count: u64,
    /// The number of distinct accounts.
    pub account_count: u64,
    /// The most wrong guesses on one account in one window.
    pub max_window_guess_count: u64,
    /// The number of violations of each promise that has any.
    pub violation_counts: BTreeMap<Promise, u64>,
    /// The first violations.
    pub examples: Vec<Violation>,
}

/// Checks `history` against every [`Promise`]. It sorts the records.
pub fn check(history: &mut History) -> Report {
    check_without(history, None)
}

/// As [`check`], without `removed_excuse`. The difference shows which results need that excuse.
pub fn check_without(history: &mut History, removed_excuse: Option<Excuse>) -> Report {
    let History { parameters, operations, outages, partitions } = history;
    operations.sort_unstable_by_key(|it| (it.account, it.action.is_verification(), it.start_us));
    outages.sort_by_key(|outage| outage.end_us);
    let mut report = Report { operation_count: operations.len() as u64, ..Report::default() };
    for operations in operations.chunk_by(|left, right| left.account == right.account) {
        let id = operations[0].account;
        let outages = Outages::new(outages, partitions.get(&id).copied());
        let index = operations.partition_point(|operation| !operation.action.is_verification());
        let (mut operations, verifications) = operations.split_at(index);
        let moved_operations;
        if parameters.malicious_count > 0 {
            moved_operations =
                move_held_logins(&Account::new(parameters, outages, operations, removed_excuse));
            operations = &moved_operations;
        }
        let account = Account::new(parameters, outages, operations, removed_excuse);
        report.add_account(id, &account, verifications);
    }
    report
}

impl Report {
    fn add_account(&mut self, id: u64, account: &Account<'_>, verifications: &[Operation]) {
        let guess_count = account.count_busiest_window(Attacker::KeyHolder) as u64;
        self.account_count += 1;
        self.max_window_guess_count = self.max_window_guess_count.max(guess_count);
        let guess_violations = account.list_guess_violations().into_iter();
        let mut violations: Vec<_> = guess_violations.map(|it| (Promise::GuessLimit, it)).collect();
        for operation in account.operations {
            let must_serve = account.must_serve(operation);
            self.obligation_count += u64::from(must_serve);
            if operation.outcome == Outcome::Invalid {
                violations.push((Promise::Validity, format!("{operation:?}")));
            }
            if account.is_wrongly_refused(operation, must_serve) {
                violations.push((Promise::Availability, format!("{operation:?}")));
            }
            violations.extend(account.find_ticket_violation(operation));
        }
        for (write, operation) in list_revoked_successes(account.operations) {
            violations.push((Promise::Revocation, format!("{operation:?} after {write:?}")));
        }
        violations.extend(verifications.iter().filter_map(|it| account.find_verdict_violation(it)));
        violations.extend(account.find_order_violation());
        for (promise, detail) in violations {
            self.add_violation(Violation { promise, account: id, detail });
        }
    }

    /// Returns the number of violations of all promises.
    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    /// Adds the report of a history of other accounts.
    pub fn merge(&mut self, other: Self) {
        self.operation_count += other.operation_count;
        self.obligation_count += other.obligation_count;
        self.account_count += other.account_count;
        self.max_window_guess_count = self.max_window_guess_count.max(other.max_window_guess_count);
        for (promise, count) in other.violation_counts {
            *self.violation_counts.entry(promise).or_default() += count;
        }
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }

    /// Records a violation.
    pub fn add_violation(&mut self, violation: Violation) {
        *self.violation_counts.entry(violation.promise).or_default() += 1;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(violation);
        }
    }
}

/// Returns the account's operations, with each held login at its earliest permitted start.
fn move_held_logins(account: &Account<'_>) -> Vec<Operation> {
    let move_start = |operation: &Operation| {
        let start_us = account.compute_earliest_start(operation);
        Operation { start_us, held_us: start_us - operation.get_call_time(), ..*operation }
    };
    let mut operations: Vec<_> = account.operations.iter().map(move_start).collect();
    operations.sort_by_key(|operation| operation.start_us);
    operations
}

/// Returns each success with a password generation older than a write acknowledged before it began.
fn list_revoked_successes(operations: &[Operation]) -> Vec<(&Operation, &Operation)> {
    let iter_successes = || {
        operations.iter().filter_map(|operation| match operation.outcome {
            Outcome::Ok { version } => Some((operation, version)),
            _ => None,
        })
    };
    let mut writes: Vec<_> =
        iter_successes().filter(|(operation, _)| operation.action.ends_generation()).collect();
    writes.sort_by_key(|(write, _)| write.end_us);
    let mut writes = writes.into_iter().peekable();
    let mut newest_write = None;
    let mut revoked = Vec::new();
    for (operation, version) in iter_successes() {
        while let Some(write) = writes.next_if(|(write, _)| write.end_us < operation.start_us) {
            newest_write =
                newest_write.into_iter().chain([write]).max_by_key(|(_, version)| *version);
        }
        if let Some((write, _)) =
            newest_write.filter(|(_, newest_version)| version < *newest_version)
        {
            revoked.push((write, operation));
        }
    }
    revoked
}
