//! Whether an outage or the guess limit explains the refusal of an operation.

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::{Action, Operation, Outage, Outcome, Parameters};

/// Each operator's outages.
pub(crate) struct Outages([Vec<Outage>; OPERATOR_COUNT]);

/// Tells which operations on one account the cluster had to serve.
pub(crate) struct Obligations<'a> {
    outages: &'a Outages,
    /// The earliest time at which enough attempts had failed to fill the open part of the limit.
    open_full_us: u64,
    /// The same for the part that is reserved for the owner's devices.
    reserve_full_us: u64,
}

impl Outages {
    pub(crate) fn new(outages: &[Outage]) -> Self {
        Self(OperatorIndex::ALL.map(|operator| {
            outages.iter().copied().filter(|outage| outage.operator == operator).collect()
        }))
    }

    /// Returns whether three of the operation's operators worked from its start to its end.
    fn has_quorum(&self, operation: &Operation) -> bool {
        let overlaps = |outage: &Outage| {
            outage.start_us <= operation.end_us && operation.start_us <= outage.end_us
        };
        let is_working = |operator: &OperatorIndex| {
            operation.operators.contains(*operator)
                && !self.0[operator.to_offset()].iter().any(overlaps)
        };
        OperatorIndex::ALL.into_iter().filter(is_working).count() >= THRESHOLD
    }
}

impl<'a> Obligations<'a> {
    /// `operations` are sorted by their start.
    pub(crate) fn new(
        parameters: &Parameters,
        outages: &'a Outages,
        operations: &[Operation],
    ) -> Self {
        // A refusal that is itself a violation does not excuse the next one.
        let may_leave_entry = |operation: &&Operation| {
            operation.action.is_attempt()
                && match operation.outcome {
                    Outcome::Rejected | Outcome::Abandoned => true,
                    Outcome::Unavailable if !outages.has_quorum(operation) => true,
                    _ => operation.action == Action::Guess,
                }
        };
        // An attempt leaves one entry for each version at which it is evaluated.
        let count_entries = |attempt: &Operation| {
            let may_change_version = |write: &&Operation| {
                write.action.is_write()
                    && matches!(
                        write.outcome,
                        Outcome::Ok { .. } | Outcome::Unknown | Outcome::Abandoned
                    )
                    && write.start_us <= attempt.end_us
                    && attempt.start_us <= write.end_us
            };
            1 + operations.iter().filter(may_change_version).count()
        };
        let find_nth_start = |count: usize, includes_guesses: bool| {
            (operations.iter().filter(may_leave_entry))
                .filter(|attempt| includes_guesses || attempt.action != Action::Guess)
                .flat_map(|attempt| std::iter::repeat_n(attempt.start_us, count_entries(attempt)))
                .nth(count.saturating_sub(1))
                .unwrap_or(u64::MAX)
        };
        let guess_limit = parameters.guess_limit as usize;
        let reserve_count = guess_limit / 3;
        // Throttled logins may leave entries at an operator that still evaluates at once.
        let immediate_count = (guess_limit / 4).max(1);
        Self {
            outages,
            open_full_us: find_nth_start(
                (guess_limit - reserve_count).saturating_sub(immediate_count),
                true,
            ),
            reserve_full_us: find_nth_start(reserve_count, reserve_count == 0),
        }
    }

    /// Returns whether three operators worked and the account was certainly under its limit.
    pub(crate) fn must_serve(&self, operation: &Operation) -> bool {
        let may_be_at_limit = operation.action.is_attempt()
            && operation.outcome != Outcome::Unknown
            && self.open_full_us <= operation.end_us
            && (!operation.has_device_key || self.reserve_full_us <= operation.end_us);
        operation.action != Action::Guess && !may_be_at_limit && self.outages.has_quorum(operation)
    }
}
