//! Whether an operator certainly had capacity for an attempt, by the upper bound on its entries.

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

use crate::account::Account;
use crate::entries::{Entry, EntryKind};
use crate::{Action, Excuse, Operation, OutageKind, Outcome};

/// How long after its client's result an attempt may hold a reservation.
const RESERVATION_LIFETIME_US: u64 = 3_000_000;

impl Account<'_> {
    /// Returns whether entries and `reservation_count` reservations cannot have filled the parts of
    /// the limit of `operator` that are open to `operation`.
    pub(crate) fn has_capacity(
        &self,
        operator: OperatorIndex,
        operation: &Operation,
        has_device_key: bool,
        reservation_count: usize,
    ) -> bool {
        let entries: Vec<_> = (self.entries.get_or_init(|| self.list_entries()).iter())
            .filter_map(|entry| Some((entry, entry.get_kind(operator, operation)?)))
            .collect();
        let count_entries = |kind| entries.iter().filter(|(_, other)| *other == kind).count();
        let guess_limit = self.parameters.guess_limit as usize;
        let (open_limit, ticket_limit) = self.parameters.compute_parts();
        // One operator admits this many unreserved entries, but a takeover imports every peer's.
        let unreserved_limit = (guess_limit / 4).max(1);
        let (unreserved_import_count, reserved_import_count) =
            self.count_imports(operator, operation, &entries);
        let unreserved_import_count =
            unreserved_import_count.min(OPERATOR_COUNT * unreserved_limit);
        let unreserved_count =
            count_entries(EntryKind::Unreserved).min(unreserved_limit).max(unreserved_import_count);
        let open_count = (count_entries(EntryKind::Shared) + unreserved_count).min(open_limit);
        let used_count = open_count + count_entries(EntryKind::Owner) + reservation_count;

        // Only imported entries with an owner's key exceed the open part, into that of the ticket holders.
        let proved_count = entries.iter().filter(|(it, _)| it.attempt.may_have_owner_key()).count();
        let excess_count = (reserved_import_count + unreserved_import_count)
            .saturating_sub(open_limit)
            .min(proved_count);
        let ticket_count = entries.iter().filter(|(it, _)| it.attempt.has_admit_ticket()).count();
        let held_count = usize::from(guess_limit / 3 >= 2);
        used_count < open_limit
            || operation.has_admit_ticket()
                && ticket_count + excess_count + reservation_count < ticket_limit
            || has_device_key
                && (used_count + ticket_limit + held_count < guess_limit
                    || held_count > 0 && self.is_first_with_new_password(operation))
    }

    /// Returns how many of the unreserved and of the other `entries` can have existed when
    /// `operator` last took over the account's partition.
    fn count_imports(
        &self,
        operator: OperatorIndex,
        operation: &Operation,
        entries: &[(&Entry<'_>, EntryKind)],
    ) -> (usize, usize) {
        let import_us = (self.outages.iter_overlapping(0, operation.end_us))
            .filter(|it| it.operator == operator && it.kind == OutageKind::Takeover)
            .map(|takeover| takeover.end_us)
            .max()
            .filter(|_| self.permits(Excuse::ImportedEntries));
        let imports =
            || entries.iter().filter(|it| Some(it.0.attempt.get_call_time()) <= import_us);
        let unreserved_count = imports().filter(|it| it.1 == EntryKind::Unreserved).count();
        (unreserved_count, imports().count() - unreserved_count)
    }

    /// Returns the number of other attempts that may have held a reservation during `operation`.
    pub(crate) fn count_reservations(&self, operation: &Operation) -> usize {
        let is_simultaneous = |it: &&Operation| {
            it.action.is_attempt()
                && !std::ptr::eq(*it, operation)
                && it.get_call_time() <= operation.end_us
                && operation.get_call_time() <= it.end_us.saturating_add(RESERVATION_LIFETIME_US)
        };
        match self.permits(Excuse::SimultaneousLogins) {
            true => self.operations.iter().filter(is_simultaneous).count(),
            false => 0,
        }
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
}
