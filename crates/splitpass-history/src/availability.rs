//! Whether an outage or the guess limit explains the refusal of an operation.

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::{Action, Operation, Outage, Outcome, Parameters};

/// How long after a login's result an operator may not yet have synced the removal of its entry.
const SYNC_DELAY_US: u64 = 250_000;
/// How long after its outage an operator may need to ask its peers about an entry: two tries.
const PEER_CHECK_DELAY_US: u64 = 5_000_000;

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

    /// Iterates over the outages of `operator` that overlap the interval.
    fn iter_overlapping(
        &self,
        operator: OperatorIndex,
        start_us: u64,
        end_us: u64,
    ) -> impl Iterator<Item = &Outage> {
        let outages = self.0[operator.to_offset()].iter();
        outages.filter(move |outage| outage.start_us <= end_us && start_us <= outage.end_us)
    }

    /// Iterates over the operation's operators that worked from its call to its end.
    fn iter_working(&self, operation: &Operation) -> impl Iterator<Item = OperatorIndex> {
        let (call_us, end_us) = (operation.get_call_time(), operation.end_us);
        OperatorIndex::ALL.into_iter().filter(move |operator| {
            operation.operators.contains(*operator)
                && self.iter_overlapping(*operator, call_us, end_us).next().is_none()
        })
    }

    fn has_quorum(&self, operation: &Operation) -> bool {
        self.iter_working(operation).count() >= THRESHOLD
    }

    /// Returns whether a proof of the password may have left an entry that nothing can remove.
    ///
    /// That needs an operator that missed the proof through an outage, or imported the entry, and a
    /// loss of memory after which fewer than three operators certainly remember the proof.
    fn may_lose_proof(&self, attempt: &Operation) -> bool {
        let (call_us, sync_us) =
            (attempt.get_call_time(), attempt.end_us.saturating_add(SYNC_DELAY_US));
        let recovery_us = (OperatorIndex::ALL.into_iter())
            .flat_map(|operator| self.iter_overlapping(operator, call_us, sync_us))
            .filter(|outage| outage.loses_memory || attempt.operators.contains(outage.operator))
            .map(|outage| outage.end_us)
            .filter(|end_us| *end_us != u64::MAX)
            .max();
        let Some(recovery_us) = recovery_us else { return false };
        let check_us = recovery_us.max(sync_us).saturating_add(PEER_CHECK_DELAY_US);
        let forgets = |operator: &OperatorIndex| {
            attempt.operators.contains(*operator)
                && self.iter_overlapping(*operator, call_us, check_us).any(|it| it.loses_memory)
        };
        OperatorIndex::ALL.iter().any(forgets)
            && self.iter_working(attempt).filter(|it| !forgets(it)).count() < THRESHOLD
    }
}

impl<'a> Obligations<'a> {
    /// `operations` are sorted by their start.
    pub(crate) fn new(
        parameters: &Parameters,
        outages: &'a Outages,
        operations: &[Operation],
    ) -> Self {
        let writes: Vec<_> = operations.iter().filter(|it| it.action.is_write()).collect();
        let count_entries = |attempt: &Operation| {
            let overlapping_writes = writes.iter().filter(|write| {
                matches!(write.outcome, Outcome::Ok { .. } | Outcome::Unknown | Outcome::Abandoned)
                    && write.start_us <= attempt.end_us
                    && attempt.get_call_time() <= write.end_us
            });
            let has_failed = attempt.action == Action::Guess
                || matches!(attempt.outcome, Outcome::Rejected | Outcome::Abandoned)
                || attempt.outcome == Outcome::Unavailable && !outages.has_quorum(attempt);
            match attempt.outcome {
                // An attempt leaves one entry for each version at which it is evaluated.
                _ if has_failed => 1 + overlapping_writes.count(),
                // A refusal that is itself a violation does not excuse the next one.
                Outcome::Unavailable => 0,
                // Its password may have been wrong for the version before a write.
                Outcome::Throttled => overlapping_writes.count(),
                _ => usize::from(outages.may_lose_proof(attempt)),
            }
        };
        let find_nth_start = |count: usize, includes_guesses: bool| {
            (operations.iter().filter(|operation| operation.action.is_attempt()))
                .filter(|attempt| includes_guesses || attempt.action != Action::Guess)
                .flat_map(|attempt| {
                    std::iter::repeat_n(attempt.get_call_time(), count_entries(attempt))
                })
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
