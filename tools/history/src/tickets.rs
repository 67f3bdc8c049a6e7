//! Whether operators accepted exactly the tickets that they had to.

use crate::{Operation, Outcome, Promise, TicketUse};

/// How far a write's recorded time may be from its client's call: the lifetime of an authorization,
/// and the difference between clocks that operators trust.
const TIME_TOLERANCE_US: u64 = 6_000_000;

/// Returns the promise that the verdict on the ticket of `write` breaks, if any. With `must_serve`,
/// three of its operators worked.
pub(crate) fn find_violation(
    operations: &[Operation],
    write: &Operation,
    must_serve: bool,
) -> Option<(Promise, String)> {
    let TicketUse { issued_us, is_authentic } = write.ticket.filter(|_| write.action.is_write())?;
    let mut others =
        (operations.iter()).filter(|it| it.action.is_write() && !std::ptr::eq(*it, write));
    match write.outcome {
        Outcome::Ok { .. } if !is_authentic || issued_us > write.end_us + TIME_TOLERANCE_US => {
            Some((Promise::Authority, format!("{write:?}")))
        }
        Outcome::Ok { version } => {
            let predecessor = others.find(|other| {
                let ticket_us = other.ticket.map_or(0, |ticket| ticket.issued_us);
                matches!(other.outcome, Outcome::Ok { version: it } if it < version)
                    && issued_us <= ticket_us.max(other.start_us.saturating_sub(TIME_TOLERANCE_US))
            })?;
            Some((Promise::Authority, format!("{write:?} after {predecessor:?}")))
        }
        Outcome::TicketRefused if must_serve && is_authentic && issued_us <= write.start_us => {
            let may_void = |other: &Operation| {
                matches!(other.outcome, Outcome::Ok { .. } | Outcome::Unknown | Outcome::Abandoned)
                    && other.start_us <= write.end_us
                    && issued_us <= other.end_us + TIME_TOLERANCE_US
            };
            (!others.any(may_void)).then(|| (Promise::Availability, format!("{write:?}")))
        }
        _ => None,
    }
}
