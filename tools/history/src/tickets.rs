//! Whether operators accepted exactly the tickets that they had to.

use crate::account::Account;
use crate::writes::Write;
use crate::{Excuse, Operation, Outcome, Promise, TicketUse};

/// How far a write's recorded time may be from its client's call: the lifetime of an authorization,
/// and the difference between clocks that operators trust.
const TIME_TOLERANCE_US: u64 = 6_000_000;

impl Operation {
    /// Returns whether this is a write with a forged or postdated ticket, which no operator accepts.
    pub(crate) fn has_false_ticket(&self) -> bool {
        self.get_write_ticket().is_some_and(|TicketUse { issued_us, is_authentic }| {
            !is_authentic || issued_us > self.end_us.saturating_add(TIME_TOLERANCE_US)
        })
    }

    fn get_write_ticket(&self) -> Option<TicketUse> {
        self.ticket.filter(|_| self.action.is_write())
    }
}

impl Account<'_> {
    /// Returns the promise that the verdict on the ticket of `operation` breaks, if any.
    pub(crate) fn find_ticket_violation(&self, operation: &Operation) -> Option<(Promise, String)> {
        match (operation.outcome, operation.get_write_ticket()) {
            (Outcome::Ok { .. }, _) if operation.has_false_ticket() => {
                Some((Promise::Authority, format!("{operation:?}")))
            }
            (Outcome::Ok { .. }, _) => (self.find_voiding_write(&self.writes, operation))
                .map(|write| (Promise::Authority, format!("{operation:?} after {write:?}"))),
            (Outcome::TicketRefused, Some(TicketUse { issued_us, is_authentic: true }))
                if issued_us <= operation.start_us =>
            {
                let may_void = |write: &Write<'_>| {
                    issued_us <= write.operation.end_us.saturating_add(self.get_time_tolerance())
                };
                (!self.iter_started_writes(operation).any(may_void))
                    .then(|| (Promise::Availability, format!("{operation:?}")))
            }
            _ => None,
        }
    }

    /// Returns an acknowledged one of `writes` that precedes `operation` and has voided its ticket.
    pub(crate) fn find_voiding_write<'b>(
        &self,
        writes: &[Write<'b>],
        operation: &Operation,
    ) -> Option<&'b Operation> {
        let issued_us = operation.get_write_ticket()?.issued_us;
        writes.iter().map(|write| write.operation).find(|write| {
            let is_earlier = match (write.outcome, operation.outcome) {
                (Outcome::Ok { version: first }, Outcome::Ok { version: second }) => first < second,
                (Outcome::Ok { .. }, _) => write.end_us < operation.start_us,
                _ => false,
            };
            let call_us = write.start_us.saturating_sub(self.get_time_tolerance());
            is_earlier
                && issued_us <= write.get_write_ticket().map_or(0, |it| it.issued_us).max(call_us)
        })
    }

    fn get_time_tolerance(&self) -> u64 {
        if self.permits(Excuse::TicketTime) { TIME_TOLERANCE_US } else { 0 }
    }
}
