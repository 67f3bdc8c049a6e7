//! Queries on the injected faults.

use splitpass_protocol::{OperatorIndex, Partition, THRESHOLD};

use crate::availability::{Interval, SERVICE_TIME_US};
use crate::{Operation, OperatorSet, Outage, OutageKind};

/// The outages that affect one account.
#[derive(Clone, Copy)]
pub(crate) struct Outages<'a> {
    /// Those of all accounts, in ascending order of their end.
    all: &'a [Outage],
    /// Without it, every outage affects the account.
    partition: Option<Partition>,
}

impl<'a> Outages<'a> {
    /// `all` must be in ascending order of `end_us`.
    pub(crate) fn new(all: &'a [Outage], partition: Option<Partition>) -> Self {
        Self { all, partition }
    }

    /// Iterates over the outages that overlap the interval, in ascending order of their end.
    pub(crate) fn iter_overlapping(
        &self,
        start_us: u64,
        end_us: u64,
    ) -> impl Iterator<Item = &Outage> {
        let is_affected = |outage: &&Outage| {
            let scope = outage.partitions.zip(self.partition);
            scope.is_none_or(|((first, last), partition)| (first..=last).contains(&partition))
        };
        let first_index = self.all.partition_point(|outage| outage.end_us < start_us);
        self.all[first_index..].iter().filter(move |it| it.start_us <= end_us).filter(is_affected)
    }

    /// Returns the operators that have no outage in the interval.
    pub(crate) fn list_working(&self, start_us: u64, end_us: u64) -> OperatorSet {
        !self.iter_overlapping(start_us, end_us).map(|it| it.operator).collect::<OperatorSet>()
    }

    /// Returns the operation's operators that worked from its call to its end.
    pub(crate) fn list_participants(&self, operation: &Operation) -> OperatorSet {
        operation.operators & self.list_working(operation.get_call_time(), operation.end_us)
    }

    /// Returns the operation's operators that may have answered between its call and its end.
    pub(crate) fn list_responsive(&self, operation: &Operation) -> OperatorSet {
        let call_us = operation.get_call_time();
        let stopped = (self.iter_overlapping(call_us, call_us))
            .filter(|it| it.kind == OutageKind::Stopped && it.end_us > operation.end_us);
        operation.operators & !stopped.map(|it| it.operator).collect::<OperatorSet>()
    }

    /// Returns whether an operator with an outage in `interval` may have neither evaluated
    /// `operation` nor proved to be out of service. A stopped one proves that unless the timeout is short.
    pub(crate) fn may_withhold_evaluation(
        &self,
        operation: &Operation,
        interval: Interval,
    ) -> bool {
        let is_short = operation.end_us - operation.get_call_time() < SERVICE_TIME_US;
        let candidates =
            if is_short { operation.operators } else { self.list_responsive(operation) };
        candidates & !self.list_working(interval.start_us, interval.end_us) != OperatorSet::EMPTY
    }

    /// Returns the operators whose outage never ends, which include the malicious ones.
    pub(crate) fn list_permanent(&self) -> OperatorSet {
        !self.list_working(u64::MAX, u64::MAX)
    }

    /// Returns the start of the first interval of `duration_us` from `earliest_us` on in which
    /// `operator` works and the set of working operators satisfies `predicate`.
    pub(crate) fn find_working_interval(
        &self,
        operator: OperatorIndex,
        earliest_us: u64,
        duration_us: u64,
        predicate: impl Fn(OperatorSet) -> bool,
    ) -> Option<u64> {
        let recovery_times =
            self.iter_overlapping(earliest_us, u64::MAX).filter_map(|it| it.end_us.checked_add(1));
        std::iter::once(earliest_us).chain(recovery_times).find(|start_us| {
            let working = self.list_working(*start_us, start_us.saturating_add(duration_us));
            working.contains(operator) && predicate(working)
        })
    }

    /// Returns when `operator` and two peers have worked together for `duration_us` after
    /// `earliest_us`, or `u64::MAX`.
    pub(crate) fn find_quorum_contact(
        &self,
        operator: OperatorIndex,
        earliest_us: u64,
        duration_us: u64,
    ) -> u64 {
        self.find_working_interval(operator, earliest_us, duration_us, |it| it.count() >= THRESHOLD)
            .map_or(u64::MAX, |start_us| start_us.saturating_add(duration_us))
    }
}
