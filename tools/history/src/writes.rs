//! When each operator may lack the writes of one account.

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::outages::Outages;
use crate::{Action, Operation, OperatorSet, Outcome, PasswordId};

/// How long after a client's result a working operator may need to apply and sync it.
pub(crate) const SYNC_DELAY_US: u64 = 250_000;
/// How long an operator that missed a write may need, with two peers, to fetch it.
const REPAIR_DELAY_US: u64 = 3_000_000;
/// How long three operators may need to decide a write that has no result.
const SETTLEMENT_DELAY_US: u64 = 10_000_000;

/// The writes of one account that may have taken effect.
pub(crate) struct Writes(Vec<Write>);

pub(crate) struct Write {
    pub(crate) operation: Operation,
    /// The time after which each operator certainly has the write, if it took effect.
    repair_times: [u64; OPERATOR_COUNT],
}

impl Writes {
    pub(crate) fn new(outages: &Outages, operations: &[Operation]) -> Self {
        let build_write = |operation: &Operation| {
            let sync_us = operation.end_us.saturating_add(SYNC_DELAY_US);
            let working = outages.list_working(operation.start_us, sync_us);
            let repair_times = OperatorIndex::ALL.map(|operator| match operation.outcome {
                Outcome::Ok { .. } if working.contains(operator) => sync_us,
                Outcome::Ok { .. } => {
                    outages.find_quorum_contact(operator, operation.end_us, REPAIR_DELAY_US)
                }
                _ => outages.find_quorum_contact(operator, operation.end_us, SETTLEMENT_DELAY_US),
            });
            Write { operation: *operation, repair_times }
        };
        let may_take_effect = |it: &&Operation| {
            it.action.is_write()
                && matches!(it.outcome, Outcome::Ok { .. } | Outcome::Unknown | Outcome::Abandoned)
        };
        Self(operations.iter().filter(may_take_effect).map(build_write).collect())
    }

    /// Returns the number of other writes that were in progress during `attempt`.
    pub(crate) fn count_overlapping(&self, attempt: &Operation) -> usize {
        let is_overlapping = |write: &&Write| attempt.get_call_time() <= write.operation.end_us;
        self.iter_begun(attempt).filter(is_overlapping).count()
    }

    /// Returns the password that the account certainly had during `attempt`.
    pub(crate) fn find_password(
        &self,
        attempt: &Operation,
        initial_password: Option<PasswordId>,
    ) -> Option<PasswordId> {
        let get_version = |write: &&Write| write.operation.outcome.get_version();
        let iter_writes =
            || self.iter_begun(attempt).filter(|it| it.operation.action.ends_generation());
        let latest = iter_writes()
            .filter(|it| get_version(it).is_some() && it.operation.end_us < attempt.get_call_time())
            .max_by_key(get_version);
        let is_superseded = |write: &Write| {
            latest.is_some_and(|latest| match get_version(&write) {
                Some(version) => Some(version) <= get_version(&latest),
                None => write.operation.end_us < latest.operation.start_us,
            })
        };
        let password = latest.map_or(initial_password, |it| it.operation.action.get_new_password());
        password.filter(|_| iter_writes().all(is_superseded))
    }

    /// Returns the operators that may have evaluated `attempt` at another version than its result's.
    pub(crate) fn list_divergent(&self, attempt: &Operation) -> OperatorSet {
        let stale_sets = self.iter_begun(attempt).map(|it| it.list_stale(attempt.get_call_time()));
        stale_sets.fold(OperatorSet::EMPTY, |all, stale| all | stale) & attempt.operators
    }

    /// Returns the earliest time from which a held `login` with a malicious operator may be ordered.
    ///
    /// It may precede a write that three of its operators lacked or ignored at its `start_us`, but
    /// no other acknowledged write.
    pub(crate) fn compute_earliest_start(&self, login: &Operation) -> u64 {
        let (mut start_us, mut minimum_us) = (login.start_us, login.get_call_time());
        for write in self.iter_begun(login) {
            if (write.list_stale(login.start_us) & login.operators).count() >= THRESHOLD {
                start_us = start_us.min(write.operation.start_us);
            } else if matches!(write.operation.outcome, Outcome::Ok { .. }) {
                minimum_us = minimum_us.max(write.operation.end_us.saturating_add(1));
            }
        }
        start_us.max(minimum_us).min(login.start_us)
    }

    /// Iterates over the writes that began by `time_us` and may have ended `generation`.
    pub(crate) fn iter_successors(
        &self,
        generation: u64,
        time_us: u64,
    ) -> impl Iterator<Item = &Write> {
        self.0.iter().filter(move |Write { operation, .. }| {
            operation.start_us <= time_us
                && operation.action.ends_generation()
                && !matches!(operation.outcome, Outcome::Ok { version } if version <= generation)
        })
    }

    /// Iterates over the writes other than `operation` that began before its end.
    fn iter_begun(&self, operation: &Operation) -> impl Iterator<Item = &Write> {
        (self.0.iter())
            .filter(|it| it.operation.start_us <= operation.end_us && it.operation != *operation)
    }
}

/// Returns whether another of the account's `operations` may have won against `write`.
///
/// No write loses against a refresh, no reset against a change, and a provider's write only
/// against another of those.
pub(crate) fn has_competitor(
    outages: &Outages,
    operations: &[Operation],
    write: &Operation,
) -> bool {
    let mut writes = Writes::new(outages, operations);
    if matches!(write.action, Action::Reset { .. }) {
        writes.0.retain(|it| !matches!(it.operation.action, Action::Change { .. }));
    }
    if write.action.is_by_provider() {
        writes.0.retain(|it| it.operation.action.is_by_provider());
    }
    writes.list_divergent(write) & !outages.list_permanent() != OperatorSet::EMPTY
}

impl Write {
    pub(crate) fn list_stale(&self, time_us: u64) -> OperatorSet {
        OperatorSet::ALL.iter().filter(|it| time_us <= self.repair_times[it.to_offset()]).collect()
    }
}
