//! Whether outages and the guess limit explain the refusal of an operation.

use std::cell::OnceCell;

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::entries::{Entries, EntryKind, EntryModel};
use crate::outages::Outages;
use crate::writes::Writes;
use crate::{Action, Operation, OperatorSet, Outage, OutageKind, Outcome, Parameters};

/// How long after an outage a client may need to retry and finish. An earlier outage permits no refusal.
pub(crate) const RETRY_DELAY_US: u64 = 6_000_000;

/// How long after its client's result a reset may keep operators from authorizing other writes.
const RESET_PRECEDENCE_US: u64 = 5_000_000;
/// The same for a `reset` or `erase` ticket.
const TICKET_PRECEDENCE_US: u64 = 9_000_000;

/// Tells which operations on one account the cluster had to serve.
pub(crate) struct Obligations<'a> {
    parameters: &'a Parameters,
    outages: &'a Outages,
    operations: &'a [Operation],
    /// Never computed for a history that permits all refusals.
    entries: OnceCell<Vec<Entries<'a>>>,
}

impl<'a> Obligations<'a> {
    pub(crate) fn new(
        parameters: &'a Parameters,
        outages: &'a Outages,
        operations: &'a [Operation],
    ) -> Self {
        Self { parameters, outages, operations, entries: OnceCell::new() }
    }

    /// Returns whether three of the operation's operators worked and were certainly under the limit.
    pub(crate) fn must_serve(&self, operation: &Operation) -> bool {
        let needs_capacity = match operation.outcome {
            // A write that was sent has passed the guess limit.
            Outcome::Unknown | Outcome::Conflict => false,
            // Without a fault, a full limit is reported as such.
            Outcome::Unavailable
                if self.outages.list_participants(operation) == operation.operators =>
            {
                false
            }
            _ => operation.action.is_attempt(),
        };
        let can_serve = |operator: &OperatorIndex| {
            !needs_capacity || self.has_capacity(*operator, operation, operation.has_device_key)
        };
        operation.action != Action::Guess
            && !self.may_await_reset(operation, compute_retry_time(operation))
            && self.list_working(operation).iter().filter(can_serve).count() >= THRESHOLD
    }

    /// Returns whether `operation` is refused although three operators had to evaluate it, because
    /// another may have withheld the evaluation that proves its password wrong. The password must
    /// then have been wrong.
    pub(crate) fn is_unproven_rejection(&self, operation: &Operation) -> bool {
        if !matches!(operation.outcome, Outcome::Throttled | Outcome::Unavailable)
            || !operation.action.is_attempt()
            || operation.operators.count() == THRESHOLD
            || !self.must_serve(operation)
        {
            return false;
        }
        let writes = Writes::new(self.outages, self.operations);
        let may_throttle = |operator| {
            // A stale operator does not know the device key.
            let is_stale = writes.list_divergent(operation).contains(operator);
            self.outages.list_permanent().contains(operator)
                || !self.has_capacity(operator, operation, operation.has_device_key && !is_stale)
        };
        let password = writes.find_password(operation, self.parameters.initial_password);
        password != operation.action.get_password()
            && match operation.outcome {
                Outcome::Throttled => operation.operators.iter().any(may_throttle),
                _ => self.outages.may_withhold_evaluation(operation, compute_retry_time(operation)),
            }
    }

    /// Returns whether a malicious operator may have made a correct password look wrong, because
    /// fewer than three honest operators replied.
    pub(crate) fn may_be_false_rejection(&self, operation: &Operation) -> bool {
        self.parameters.malicious_count > 0
            && operation.action.is_attempt()
            && operation.outcome == Outcome::Rejected
            && operation.operators & self.outages.list_permanent() != OperatorSet::EMPTY
            && (operation.action == Action::Guess
                || self.list_working(operation).count() < THRESHOLD)
    }

    /// Returns the operation's operators that worked for long enough before its end.
    fn list_working(&self, operation: &Operation) -> OperatorSet {
        operation.operators
            & self.outages.list_working(compute_retry_time(operation), operation.end_us)
    }

    /// Returns whether `operation` is a write that a reset or an erasure may have held back at
    /// `time_us` or later, because that did not succeed or had to wait for its third operator.
    fn may_await_reset(&self, operation: &Operation, time_us: u64) -> bool {
        let is_by_password = operation.action.is_write() && operation.action.is_attempt();
        (is_by_password || matches!(operation.action, Action::Reset { .. }))
            && self.operations.iter().any(|reset| {
                let precedence_us = match (reset.action, reset.outcome) {
                    // A wrong code takes no precedence, and a replaced one has lost it.
                    (Action::Reset { .. }, Outcome::Rejected) => return false,
                    (Action::Reset { .. }, _) if is_by_password => RESET_PRECEDENCE_US,
                    (action, _) if action.is_by_provider() => TICKET_PRECEDENCE_US,
                    _ => return false,
                };
                let end_us = match reset.outcome {
                    Outcome::Ok { .. }
                        if self.outages.list_participants(reset).count() >= THRESHOLD =>
                    {
                        return false;
                    }
                    Outcome::Ok { .. } => reset.end_us,
                    _ => reset.end_us.saturating_add(precedence_us),
                };
                reset.start_us <= operation.end_us && time_us <= end_us
            })
    }

    /// Returns whether no attempt can have used the entry that is held for a newly set password:
    /// without any outage, `operation` follows the account's second write, and all others precede it.
    fn is_first_with_new_password(&self, operation: &Operation) -> bool {
        let earlier: Vec<_> = (self.operations.iter())
            .filter(|it| it.get_call_time() <= operation.end_us && !std::ptr::eq(*it, operation))
            .collect();
        let [registration, attempts @ .., reset] = &earlier[..] else { return false };
        let is_between = |it: &&Operation| {
            !it.action.is_write() && registration.end_us < it.start_us && it.end_us < reset.start_us
        };
        matches!((reset.action, reset.outcome), (Action::Reset { .. }, Outcome::Ok { .. }))
            && reset.end_us < operation.get_call_time()
            && attempts.iter().all(is_between)
            && self.outages.iter_overlapping(0, operation.end_us).next().is_none()
    }

    /// Returns whether attempts cannot have filled the part of the limit of `operator`
    /// that is open to `operation`.
    fn has_capacity(
        &self,
        operator: OperatorIndex,
        operation: &Operation,
        has_device_key: bool,
    ) -> bool {
        let count_where = |predicate: &dyn Fn(&Entries<'_>) -> bool| -> usize {
            (self.entries.get_or_init(|| self.list_entries()).iter())
                .filter(|it| predicate(it))
                .map(|it| it.count_against(operator, operation))
                .sum()
        };
        let count_entries = |kind| count_where(&|it| it.kind == kind);
        let guess_limit = self.parameters.guess_limit as usize;
        let (open_limit, ticket_limit) = self.parameters.compute_parts();
        let is_takeover = |outage: &&Outage| outage.kind == OutageKind::Takeover;
        let iter_takeovers =
            || self.outages.iter_overlapping(0, operation.end_us).filter(is_takeover);
        // A takeover imports the unreserved entries that every peer has by then.
        let has_imports = iter_takeovers().filter(|it| it.operator == operator).any(|takeover| {
            let is_imported = |it: &Entries<'_>| {
                it.kind == EntryKind::Unreserved && it.attempt.get_call_time() <= takeover.end_us
            };
            count_where(&is_imported) > 0
        });
        let log_count = if has_imports { OPERATOR_COUNT } else { 1 };
        let unreserved_limit = log_count * (guess_limit / 4).max(1);
        let unreserved_count = count_entries(EntryKind::Unreserved).min(unreserved_limit);
        let open_count = (count_entries(EntryKind::Guess) + unreserved_count).min(open_limit);
        let entry_count = open_count + count_entries(EntryKind::Owner);
        let held_count = usize::from(guess_limit / 3 >= 2);
        // Entries that a takeover imports can fill the ticket holders' part.
        let has_ticket_capacity = || {
            operation
                .ticket
                .is_some_and(|ticket| ticket.is_authentic && !operation.action.is_write())
                && count_where(&|it| it.attempt.ticket.is_some()) < ticket_limit
                && iter_takeovers().next().is_none()
        };
        match has_device_key {
            true => {
                entry_count + ticket_limit < guess_limit - held_count
                    || held_count > 0 && self.is_first_with_new_password(operation)
            }
            false => entry_count < open_limit || has_ticket_capacity(),
        }
    }

    fn list_entries(&self) -> Vec<Entries<'a>> {
        let writes = Writes::new(self.outages, self.operations);
        let model = EntryModel::new(self.parameters, self.outages, &writes);
        let attempts = self.operations.iter().filter(|operation| operation.action.is_attempt());
        attempts.flat_map(|attempt| model.list_entries(attempt)).collect()
    }
}

/// Returns the time from which working operators suffice to serve `operation`.
fn compute_retry_time(operation: &Operation) -> u64 {
    operation.get_call_time().max(operation.end_us.saturating_sub(RETRY_DELAY_US))
}
