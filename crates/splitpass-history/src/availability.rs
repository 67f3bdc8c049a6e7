//! Whether outages and the guess limit explain the refusal of an operation.

use std::cell::OnceCell;

use splitpass_protocol::{OperatorIndex, THRESHOLD};

use crate::entries::{Entries, EntryKind, EntryModel};
use crate::outages::Outages;
use crate::writes::Writes;
use crate::{Action, Operation, Outcome, Parameters};

/// How long after an outage a client may need to retry and finish. An earlier outage is no excuse.
const RETRY_DELAY_US: u64 = 6_000_000;

/// Tells which operations on one account the cluster had to serve.
pub(crate) struct Obligations<'a> {
    parameters: &'a Parameters,
    outages: &'a Outages,
    operations: &'a [Operation],
    /// Never computed for a history that excuses all refusals.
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
        // A write that was sent has passed the guess limit.
        let needs_room = operation.action.is_attempt()
            && !matches!(operation.outcome, Outcome::Unknown | Outcome::Conflict);
        let can_serve =
            |operator: &OperatorIndex| !needs_room || self.has_room(*operator, operation);
        let start_us =
            operation.get_call_time().max(operation.end_us.saturating_sub(RETRY_DELAY_US));
        let working = operation.operators & self.outages.list_working(start_us, operation.end_us);
        operation.action != Action::Guess && working.iter().filter(can_serve).count() >= THRESHOLD
    }

    /// Returns whether attempts cannot have filled the part of the limit of `operator`
    /// that is open to `operation`.
    fn has_room(&self, operator: OperatorIndex, operation: &Operation) -> bool {
        let count_entries = |kind| -> usize {
            (self.entries.get_or_init(|| self.list_entries()).iter())
                .filter(|it| it.kind == kind)
                .map(|it| it.count_against(operator, operation))
                .sum()
        };
        let guess_limit = self.parameters.guess_limit as usize;
        let (open_limit, unreserved_limit) =
            (guess_limit - guess_limit / 3, (guess_limit / 4).max(1));
        let unreserved_count = count_entries(EntryKind::Unreserved).min(unreserved_limit);
        let open_count = (count_entries(EntryKind::Guess) + unreserved_count).min(open_limit);
        let entry_count = open_count + count_entries(EntryKind::Owner);
        entry_count < if operation.has_device_key { guess_limit } else { open_limit }
    }

    fn list_entries(&self) -> Vec<Entries<'a>> {
        let writes = Writes::new(self.outages, self.operations);
        let model = EntryModel::new(self.parameters, self.outages, &writes);
        let attempts = self.operations.iter().filter(|operation| operation.action.is_attempt());
        attempts.flat_map(|attempt| model.list_entries(attempt)).collect()
    }
}
