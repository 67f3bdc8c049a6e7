//! Runs every check on every account.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::outages::Outages;
use crate::writes::{Writes, has_competitor};
use crate::{
    History, Operation, OperatorSet, Outcome, availability, guesses, linearizability, tickets,
    verifications,
};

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
    /// No window holds more wrong guesses than the bound.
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

/// Checks `history` against every [`Promise`]. It sorts the operations, and may move their starts.
pub fn check(history: &mut History) -> Report {
    history.operations.sort_unstable_by_key(|operation| {
        (operation.account, operation.action.is_verification(), operation.start_us)
    });
    let outages = Outages::new(&history.outages);
    let parameters = &history.parameters;
    let mut report =
        Report { operation_count: history.operations.len() as u64, ..Report::default() };
    for operations in history.operations.chunk_by_mut(|left, right| left.account == right.account) {
        let account = operations[0].account;
        let index = operations.partition_point(|operation| !operation.action.is_verification());
        let (operations, verifications) = operations.split_at_mut(index);
        if parameters.malicious_count > 0 {
            move_held_logins(&outages, operations);
        }
        let operations = &*operations;
        let guess_count = guesses::count_busiest_window(parameters, operations);
        report.account_count += 1;
        report.max_window_guess_count = report.max_window_guess_count.max(guess_count);
        let mut add_violation = |promise, detail| {
            report.add_violation(Violation { promise, account, detail });
        };
        let guess_bound = guesses::compute_bound(parameters);
        if guess_count > guess_bound {
            add_violation(
                Promise::GuessLimit,
                format!("{guess_count} guesses in one window; the bound is {guess_bound}"),
            );
        }
        for operation in operations.iter().filter(|operation| operation.outcome == Outcome::Invalid)
        {
            add_violation(Promise::Validity, format!("{operation:?}"));
        }
        let obligations = availability::Obligations::new(parameters, &outages, operations);
        let mut obligation_count = 0;
        for operation in operations.iter() {
            let is_refused = matches!(
                operation.outcome,
                Outcome::Throttled | Outcome::Unavailable | Outcome::Unknown
            ) && !obligations.is_unproven_rejection(operation);
            let must_serve = obligations.must_serve(operation);
            let is_false_conflict = || {
                operation.outcome == Outcome::Conflict
                    && !has_competitor(&outages, operations, operation)
            };
            obligation_count += u64::from(must_serve);
            if must_serve && (is_refused || is_false_conflict()) {
                add_violation(Promise::Availability, format!("{operation:?}"));
            }
            if let Some((promise, detail)) =
                tickets::find_violation(operations, operation, must_serve)
            {
                add_violation(promise, detail);
            }
        }
        for (write, operation) in list_revoked_successes(operations) {
            add_violation(Promise::Revocation, format!("{operation:?} after {write:?}"));
        }
        for (promise, detail) in
            verifications::list_violations(parameters, &outages, operations, verifications)
        {
            add_violation(promise, detail);
        }
        // `obligations` identifies an operation by its address, so it must not be given a copy.
        let judged = operations.iter().filter(|it| !obligations.may_be_false_rejection(it));
        let with_rejections: Vec<_> = (judged.clone())
            .map(|operation| match obligations.is_unproven_rejection(operation) {
                true => Operation { outcome: Outcome::Rejected, ..*operation },
                false => *operation,
            })
            .collect();
        if let Err(detail) = linearizability::check_account(parameters, &with_rejections) {
            // If the clients' own results have an order, a correct password was refused, not rejected.
            match linearizability::check_account(parameters, &judged.copied().collect::<Vec<_>>()) {
                Ok(()) => add_violation(Promise::Availability, detail),
                Err(detail) => add_violation(Promise::Linearizability, detail),
            }
        }
        report.obligation_count += obligation_count;
    }
    report
}

impl Report {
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

/// Orders a held login from before a write, if malicious and stale operators could sign it together.
fn move_held_logins(outages: &Outages, operations: &mut [Operation]) {
    let (writes, malicious) = (Writes::new(outages, operations), outages.list_permanent());
    for login in operations.iter_mut().filter(|it| it.operators & malicious != OperatorSet::EMPTY) {
        let start_us = writes.compute_earliest_start(login);
        login.held_us -= login.start_us - start_us;
        login.start_us = start_us;
    }
    operations.sort_by_key(|operation| operation.start_us);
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
