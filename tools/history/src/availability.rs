//! Whether outages, resets and the guess limit explain the refusal of an operation.

use splitpass_protocol::{OperatorIndex, THRESHOLD};

use crate::account::Account;
use crate::{Action, Excuse, Operation, OperatorSet, Outcome};

/// How long after an outage a client may need to retry and finish. An earlier outage permits no refusal.
pub(crate) const RETRY_DELAY_US: u64 = 6_000_000;
/// How long after its client's result a reset may keep operators from authorizing other writes.
const RESET_PRECEDENCE_US: u64 = 5_000_000;
/// The same for a `reset` or `erase` ticket.
const TICKET_PRECEDENCE_US: u64 = 9_000_000;
/// The age from which a voided ticket takes no precedence.
const MAX_VOIDED_TICKET_AGE_US: u64 = 300_000_000;

impl Account<'_> {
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
            !needs_capacity || self.has_capacity(*operator, operation, operation.has_device_key, 0)
        };
        let working = self.list_working(operation);
        operation.action != Action::Guess
            && working.count() >= THRESHOLD
            && !self.may_await_reset(operation)
            && working.iter().filter(can_serve).count() >= THRESHOLD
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
            Outcome::Unknown => must_serve,
            // `find_ticket_violation` judges the refusal of a write's ticket.
            Outcome::TicketRefused => {
                must_serve && (operation.ticket.is_none() || operation.has_admit_ticket())
            }
            _ => false,
        }
    }

    /// Returns whether any operator may have lacked capacity for `operation`. An outage by itself
    /// permits only a timeout.
    fn may_be_throttled(&self, operation: &Operation) -> bool {
        let are_outages_unknown = self.outages.list_permanent() == OperatorSet::ALL;
        are_outages_unknown
            || operation.action.is_attempt()
                && self.may_any_operator_throttle(operation, self.count_reservations(operation))
    }

    fn may_any_operator_throttle(&self, operation: &Operation, reservation_count: usize) -> bool {
        // A stale operator does not know the device key.
        let stale = self.list_divergent(operation);
        self.has_malicious_operator(operation)
            || operation.operators.iter().any(|operator| {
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
            && self.must_serve(operation)
            && !self.is_password_correct(operation)
            && match operation.outcome {
                Outcome::Throttled => self.may_any_operator_throttle(operation, 0),
                _ => self.outages.may_withhold_evaluation(operation, compute_retry_time(operation)),
            }
    }

    /// Returns whether a malicious operator may have made a correct password look wrong, because
    /// fewer than three honest operators replied.
    pub(crate) fn may_be_false_rejection(&self, operation: &Operation) -> bool {
        operation.outcome == Outcome::Rejected
            && self.permits(Excuse::FalseRejection)
            && operation.action.is_attempt()
            && self.has_malicious_operator(operation)
            && self.list_working(operation).count() < THRESHOLD
    }

    /// Returns the operation's operators that worked for long enough before its end.
    pub(crate) fn list_working(&self, operation: &Operation) -> OperatorSet {
        let working = self.outages.list_working(compute_retry_time(operation), operation.end_us);
        if self.permits(Excuse::NoQuorum) {
            operation.operators & working
        } else {
            operation.operators
        }
    }

    /// Returns whether a reset or an erasure may have had precedence over `operation` in its last
    /// [`RETRY_DELAY_US`].
    fn may_await_reset(&self, operation: &Operation) -> bool {
        let is_by_password = operation.action.is_write() && operation.action.is_attempt();
        let has_precedence = |reset: &Operation| {
            (reset.action.is_by_provider()
                || is_by_password && matches!(reset.action, Action::Reset { .. }))
                && reset.start_us <= operation.end_us
                && self.find_precedence_end(reset) >= Some(compute_retry_time(operation))
        };
        (is_by_password || matches!(operation.action, Action::Reset { .. }))
            && self.operations.iter().any(has_precedence)
    }

    /// Returns until when `reset`, which may be an erasure, can have held other writes back.
    fn find_precedence_end(&self, reset: &Operation) -> Option<u64> {
        let is_voided = reset.outcome == Outcome::TicketRefused
            || self.find_voiding_write(&self.writes, reset).is_some();
        let end_us = match reset.outcome {
            Outcome::Rejected => return None,
            _ if reset.has_false_ticket() || !self.may_have_secret(&self.writes, reset) => {
                return None;
            }
            _ if is_voided => return self.find_voided_precedence_end(reset),
            // A success held nothing back unless it had to wait for its third operator.
            Outcome::Ok { .. } if self.outages.list_participants(reset).count() >= THRESHOLD => {
                return None;
            }
            Outcome::Ok { .. } => reset.end_us,
            _ if reset.action.is_by_provider() => reset.end_us.saturating_add(TICKET_PRECEDENCE_US),
            _ => reset.end_us.saturating_add(RESET_PRECEDENCE_US),
        };
        self.permits(Excuse::PendingReset).then_some(end_us)
    }

    /// A provider's ticket takes precedence while it is recent and only the owner has voided it.
    fn find_voided_precedence_end(&self, reset: &Operation) -> Option<u64> {
        let expiry_us = reset.ticket?.issued_us.saturating_add(MAX_VOIDED_TICKET_AGE_US);
        let is_used = self.writes.iter().any(|write| {
            write.operation.action.is_by_provider()
                && self.find_voiding_write(std::slice::from_ref(write), reset).is_some()
                && (write.list_stale(reset.start_us) & !self.outages.list_permanent())
                    == OperatorSet::EMPTY
        });
        let has_precedence =
            reset.action.is_by_provider() && reset.start_us <= expiry_us && !is_used;
        (has_precedence && self.permits(Excuse::VoidedTicket))
            .then_some(reset.end_us.min(expiry_us).saturating_add(TICKET_PRECEDENCE_US))
    }
}

/// Returns the time from which working operators suffice to serve `operation`.
pub(crate) fn compute_retry_time(operation: &Operation) -> u64 {
    operation.get_call_time().max(operation.end_us.saturating_sub(RETRY_DELAY_US))
}
