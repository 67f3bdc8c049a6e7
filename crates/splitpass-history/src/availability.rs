//! Refusals that neither an outage nor the guess limit explains.

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::{Action, Operation, Outage, Outcome, Parameters};

/// Each operator's outages.
pub(crate) struct Outages([Vec<Outage>; OPERATOR_COUNT]);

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

/// Returns the refused operations of one account that the cluster had to serve.
pub(crate) fn list_wrong_refusals<'a>(
    parameters: &Parameters,
    outages: &Outages,
    operations: &'a [Operation],
) -> Vec<&'a Operation> {
    let is_refused = |operation: &&Operation| {
        operation.action != Action::Guess
            && matches!(
                operation.outcome,
                Outcome::Throttled | Outcome::Unavailable | Outcome::Unknown
            )
            && outages.has_quorum(operation)
    };
    let mut refused: Vec<_> = operations.iter().filter(is_refused).collect();
    if refused.is_empty() {
        return refused;
    }
    // A refusal that is itself a violation does not excuse the next one.
    let may_leave_entry = |operation: &&Operation| {
        operation.action.is_attempt()
            && match operation.outcome {
                Outcome::Rejected | Outcome::Abandoned => true,
                Outcome::Unavailable => !is_refused(operation),
                _ => operation.action == Action::Guess,
            }
    };
    let reserve_count = parameters.guess_limit as usize / 3;
    let open_count = parameters.guess_limit as usize - reserve_count;
    // Throttled logins may leave entries at an operator that still evaluates at once.
    let immediate_count = (parameters.guess_limit as usize / 4).max(1);
    let find_nth_start = |count: usize, needs_device_key: bool| {
        let attempts = operations.iter().filter(may_leave_entry);
        let mut attempts = attempts.filter(|attempt| attempt.has_device_key || !needs_device_key);
        attempts.nth(count.saturating_sub(1)).map(|attempt| attempt.start_us)
    };
    let open_full_us = find_nth_start(open_count.saturating_sub(immediate_count), false);
    let reserve_full_us = find_nth_start(reserve_count, reserve_count > 0);
    refused.retain(|operation| {
        let has_begun =
            |time_us: Option<u64>| time_us.is_some_and(|time_us| time_us <= operation.end_us);
        let may_be_at_limit =
            has_begun(open_full_us) && (!operation.has_device_key || has_begun(reserve_full_us));
        !(operation.action.is_attempt() && operation.outcome != Outcome::Unknown && may_be_at_limit)
    });
    refused
}
