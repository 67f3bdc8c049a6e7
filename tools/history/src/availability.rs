//! Whether outages, resets and the guess limit explain the refusal of an operation.

use splitpass_protocol::{OperatorIndex, THRESHOLD};

use crate::account::Account;
use crate::{Action, Excuse, Operation, OperatorSet, Outcome};

/// How long three working operators may need to serve a request, with the client's retries.
pub(crate) const SERVICE_TIME_US: u64 = 6_000_000;
/// How long after its client's result a reset may keep operators from authorizing other writes.
const RESET_PRECEDENCE_US: u64 = 5_000_000;
/// The same for a `reset` or `erase` ticket.
const TICKET_PRECEDENCE_US: u64 = 9_000_000;
/// The age from which a voided ticket takes no precedence.
const MAX_VOIDED_TICKET_AGE_US: u64 = 300_000_000;

/// A time in which three working operators suffice to serve an operation.
#[derive(Clone, Copy)]
pub(crate) struct Interval {
    pub(crate) start_us: u64,
    pub(crate) end_us: u64,
}

impl Account<'_> {
    /// Returns whether, for some interval, three of the operation's operators worked and were
    /// certainly under the limit.
    pub(crate) fn must_serve(&self, operation: &Operation) -> bool {
        let precedences = self.list_precedences(operation);
        let must_serve_in = |interval: Interval| {
            let working = self.list_working(operation, interval);
            let needs_capacity = match operation.outcome {
                // A write that was sent has passed the guess limit, but may have waited for it.
                Outcome::Unknown | Outcome::Conflict if interval.end_us == operation.end_us => {
                    false
                }
                // Without a recent fault, a full limit is reported as such.
                Outcome::Unavailable
                    if working == operation.operators && interval.end_us == operation.end_us =>
                {
                    false
                }
                _ => operation.action.is_attempt(),
            };
            let can_serve = |operator: &OperatorIndex| {
                !needs_capacity
                    || self.has_capacity(*operator, operation, operation.has_device_key, 0)
            };
            // Of the writes that were sent, precedence stops only a deletion.
            let is_authorized = operation.outcome == Outcome::Unknown
                && interval.end_us == operation.end_us
                && !matches!(operation.action, Action::Delete { .. });
            let overlaps =
                |it: &Interval| it.start_us <= interval.end_us && interval.start_us <= it.end_us;
            working.count() >= THRESHOLD
                && (is_authorized || !precedences.iter().any(overlaps))
                && working.iter().filter(can_serve).count() >= THRESHOLD
        };
        operation.action != Action::Guess && self.iter_intervals(operation).any(must_serve_in)
    }

    /// Iterates over the intervals of [`SERVICE_TIME_US`] that end with `operation`, or start with it
    /// or after an outage or a precedence. A shorter operation is one interval.
    pub(crate) fn iter_intervals(&self, operation: &Operation) -> impl Iterator<Item = Interval> {
        let (call_us, end_us) = (operation.get_call_time(), operation.end_us);
        let last_start_us = call_us.max(end_us.saturating_sub(SERVICE_TIME_US));
        let recovery_times = (self.outages.iter_overlapping(call_us, end_us).map(|it| it.end_us))
            .chain(self.list_precedences(operation).into_iter().map(|it| it.end_us))
            .map(|end_us| end_us.saturating_add(1));
        let earlier_starts = (std::iter::once(call_us).chain(recovery_times))
            .filter(move |it| (call_us..last_start_us).contains(it));
        (std::iter::once(last_start_us).chain(earlier_starts)).map(move |start_us| Interval {
            start_us,
            end_us: end_us.min(start_us.saturating_add(SERVICE_TIME_US)),
        })
    }

    /// Returns whether `operation` got a refusal that nothing permits, given [`Self::must_serve`].
    pub(crate) fn is_wrongly_refused(&self, operation: &Operation, must_serve: bool) -> bool {
        match operation.outcome {
            _ if operation.action == Action::Guess => false,
            Outcome::Conflict => !self.has_competitor(operation),
            Outcome::Throttled | Outcome::Unavailable if must_serve => {
                !self.is_unproven_rejection(operation)
            }
            Outcome::Throttled => !self.may_be_throttled(operation),
            Outcome::Unknown => must_serve || !operation.action.is_write(),
            // `find_ticket_violation` judges the refusal of a write's ticket.
            Outcome::TicketRefused => operation.ticket.is_none() || operation.has_admit_ticket(),
            _ => false,
        }
    }

    /// Returns whether any operator may have lacked capacity for `operation`. An outage by itself
    /// permits only a timeout.
    fn may_be_throttled(&self, operation: &Operation) -> bool {
        let are_outages_unknown = self.outages.list_permanent() == OperatorSet::ALL;
        are_outages_unknown
            || operation.action.is_attempt()
                && (self.may_be_misled(operation)
                    || self.may_be_full(operation, self.count_reservations(operation)))
    }

    /// Returns whether any of the operation's operators may have had no capacity for it.
    fn may_be_full(&self, operation: &Operation, reservation_count: usize) -> bool {
        // A stale operator does not know the device key.
        let stale = self.list_divergent(operation);
        operation.operators.iter().any(|operator| {
            let has_device_key = operation.has_device_key && !stale.contains(operator);
            !self.has_capacity(operator, operation, has_device_key, reservation_count)
        })
    }

    /// Returns whether `operation` is refused although three operators had to evaluate it, because
    /// another may have withheld the evaluation that proves its password wrong. The password must
    /// then have been wrong.
    pub(crate) fn is_unproven_rejection(&self, operation: &Operation) -> bool {
        matches!(operation.outcome, Outcome::Throttled | Outcome::Unavailable)
            && self.permits(Excuse::UnprovenRejection)
            && operation.action.is_attempt()
            && operation.operators.count() > THRESHOLD
            && operation.has_evaluations != Some(false)
            && self.must_serve(operation)
            && !self.is_password_correct(operation)
            && match operation.outcome {
                Outcome::Throttled => {
                    self.has_malicious_operator(operation) || self.may_be_full(operation, 0)
                }
                _ => self
                    .iter_intervals(operation)
                    .all(|it| self.outages.may_withhold_evaluation(operation, it)),
            }
    }

    /// Returns whether a malicious operator may have made the correct password look wrong.
    pub(crate) fn may_be_false_rejection(&self, operation: &Operation) -> bool {
        operation.outcome == Outcome::Rejected
            && operation.action.is_attempt()
            && self.may_be_misled(operation)
    }

    /// Returns whether the client contacted a malicious operator, and never had three honest ones.
    fn may_be_misled(&self, operation: &Operation) -> bool {
        self.permits(Excuse::FalseRejection)
            && self.has_malicious_operator(operation)
            && self
                .iter_intervals(operation)
                .all(|it| self.list_working(operation, it).count() < THRESHOLD)
    }

    /// Returns the operation's operators that had no outage in `interval`.
    pub(crate) fn list_working(&self, operation: &Operation, interval: Interval) -> OperatorSet {
        match self.permits(Excuse::NoQuorum) {
            true => {
                operation.operators & self.outages.list_working(interval.start_us, interval.end_us)
            }
            false => operation.operators,
        }
    }

    /// Returns when resets and erasures may have had precedence over `operation`.
    fn list_precedences(&self, operation: &Operation) -> Vec<Interval> {
        let is_by_password = operation.action.is_write() && operation.action.is_attempt();
        // Precedence withholds authorizations, but no evaluation.
        let may_wait = operation.outcome != Outcome::Throttled
            && (is_by_password || matches!(operation.action, Action::Reset { .. }));
        let is_stronger = |reset: &&Operation| {
            reset.start_us <= operation.end_us
                && (reset.action.is_by_provider()
                    || is_by_password && matches!(reset.action, Action::Reset { .. }))
        };
        let build_interval = |reset: &Operation| {
            Some(Interval { start_us: reset.start_us, end_us: self.find_precedence_end(reset)? })
        };
        let resets = if may_wait { self.operations } else { &[] };
        resets.iter().filter(is_stronger).filter_map(build_interval).collect()
    }

    /// Returns until when `reset`, which may be an erasure, can have held other writes back.
    fn find_precedence_end(&self, reset: &Operation) -> Option<u64> {
        let is_voided = reset.outcome == Outcome::TicketRefused
            || self.find_voiding_write(&self.writes, reset).is_some();
        let end_us = match reset.outcome {
            Outcome::Rejected if reset.action.is_by_provider() => return None,
            _ if reset.has_false_ticket() || !self.may_have_secret(&self.writes, reset) => {
                return None;
            }
            _ if is_voided => return self.find_voided_precedence_end(reset),
            // A success held nothing back unless it had to wait for its third operator.
            Outcome::Ok { .. } if self.outages.list_participants(reset).count() >= THRESHOLD => {
                return None;
            }
            // A rejected code that was current at first has been replaced by then.
            Outcome::Ok { .. } | Outcome::Rejected => reset.end_us,
            _ if reset.action.is_by_provider() => reset.end_us.saturating_add(TICKET_PRECEDENCE_US),
            _ => reset.end_us.saturating_add(RESET_PRECEDENCE_US),
        };
        self.permits(Excuse::PendingReset).then_some(end_us)
    }

    /// A provider's ticket takes precedence while it is recent, if only the owner has voided it and an
    /// earlier ticket was presented too.
    fn find_voided_precedence_end(&self, reset: &Operation) -> Option<u64> {
        let expiry_us = reset.ticket?.issued_us.saturating_add(MAX_VOIDED_TICKET_AGE_US);
        let is_used = self.writes.iter().any(|write| {
            write.operation.action.is_by_provider()
                && self.find_voiding_write(std::slice::from_ref(write), reset).is_some()
                && (write.list_stale(reset.start_us) & !self.outages.list_permanent())
                    == OperatorSet::EMPTY
        });
        let has_predecessor = self.operations.iter().any(|other| {
            other.action.is_by_provider()
                && other.start_us <= reset.end_us
                && !other.has_false_ticket()
                && other.ticket.zip(reset.ticket).is_some_and(|it| it.0.issued_us < it.1.issued_us)
        });
        let has_precedence = reset.action.is_by_provider()
            && reset.start_us <= expiry_us
            && has_predecessor
            && !is_used;
        (has_precedence && self.permits(Excuse::VoidedTicket))
            .then_some(reset.end_us.min(expiry_us).saturating_add(TICKET_PRECEDENCE_US))
    }
}
