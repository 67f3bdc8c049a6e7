//! An upper bound on each operator's attempt log: where and until when an attempt may have an entry.

use splitpass_protocol::cluster::Settings;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::account::Account;
use crate::availability::Interval;
use crate::writes::{SYNC_DELAY_US, Write};
use crate::{Action, Excuse, Operation, OperatorSet, Outage, OutageKind, Outcome};

/// How long after a client's result a working operator may still answer one of its starts.
const ANSWER_DELAY_US: u64 = 1_000_000;
/// How long an operator may need to ask working peers about an entry: two tries.
const PEER_CHECK_DELAY_US: u64 = 5_000_000;
/// How long a restarted operator may need to compare its clock with two working peers'.
const CLOCK_CHECK_DELAY_US: u64 = 2_000_000;
/// The most aging that a restart undoes if no peers confirm the downtime.
const CLOCK_STORE_INTERVAL_US: u64 = 10_000_000;

/// The time until which each operator may hold an entry.
type EndTimes = [Option<u64>; OPERATOR_COUNT];

/// What limits the number of entries of one kind at an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryKind {
    /// An attempt without an owner's key, which does not fit in the owner's part of the limit.
    Shared,
    /// An attempt that may have had an owner's key.
    Owner,
    /// An evaluation that combined with no two others, so its client claimed no reservation for it.
    Unreserved,
}

/// The one entry that an attempt may have left at each operator.
pub(crate) struct Entry<'a> {
    pub(crate) attempt: &'a Operation,
    /// For an evaluation that the client may have claimed.
    end_times: EndTimes,
    /// For [`EntryKind::Unreserved`].
    unreserved_end_times: EndTimes,
}

impl Entry<'_> {
    /// Returns the kind of the entry, if `operator` may count it against `operation`.
    pub(crate) fn get_kind(
        &self,
        operator: OperatorIndex,
        operation: &Operation,
    ) -> Option<EntryKind> {
        let is_live = |end_times: &EndTimes| {
            end_times[operator.to_offset()] >= Some(operation.get_call_time())
        };
        if self.attempt.get_call_time() > operation.end_us || std::ptr::eq(self.attempt, operation)
        {
            None
        } else if !is_live(&self.end_times) {
            is_live(&self.unreserved_end_times).then_some(EntryKind::Unreserved)
        } else if self.attempt.may_have_owner_key() {
            Some(EntryKind::Owner)
        } else {
            Some(EntryKind::Shared)
        }
    }
}

impl<'a> Account<'a> {
    /// Computes [`Self::entries`].
    pub(crate) fn list_entries(&self) -> Vec<Entry<'a>> {
        let attempts = self.operations.iter().filter(|operation| operation.action.is_attempt());
        let may_exist = |entry: &Entry<'_>| {
            entry.end_times.iter().chain(&entry.unreserved_end_times).any(Option::is_some)
        };
        attempts.map(|attempt| self.build_entry(attempt)).filter(may_exist).collect()
    }

    fn build_entry(&self, attempt: &'a Operation) -> Entry<'a> {
        let expire_at = |excuse, holders| match self.permits(excuse) {
            true => self.compute_expiries(attempt, holders),
            false => EndTimes::default(),
        };
        let is_refused = matches!(attempt.outcome, Outcome::Throttled | Outcome::Unavailable);
        let (end_times, unreserved_end_times) = if attempt.action != Action::Guess
            && self.outages.list_responsive(attempt).count() < THRESHOLD
        {
            // A client claims no reservation without three answers, whatever its password.
            (EndTimes::default(), expire_at(Excuse::UnreservedEvaluation, attempt.operators))
        } else if let Some(excuse) = self.find_failure(attempt) {
            let replay_route = (self.parameters.replay_route).filter(|it| {
                attempt.operators.contains(it.0) && self.permits(Excuse::ReplayedStart)
            });
            let mut holders = attempt.operators;
            if attempt.action == Action::Guess && attempt.outcome == Outcome::Throttled {
                // Only a duplicate or a delayed copy of the refused start can be evaluated.
                holders = holders & !self.outages.list_participants(attempt);
            }
            let holders = holders.iter().chain(replay_route.map(|it| it.1)).collect();
            (expire_at(excuse, holders), EndTimes::default())
        } else if is_refused {
            (EndTimes::default(), expire_at(Excuse::UnreservedEvaluation, attempt.operators))
        } else {
            let expiries = expire_at(Excuse::LoginDuringWrite, self.list_divergent(attempt));
            (self.compute_removal_times(attempt), self.limit_to_repair(attempt, expiries))
        };
        Entry { attempt, end_times, unreserved_end_times }
    }

    /// Returns why `attempt` may have claimed its reservations and then proved no password.
    fn find_failure(&self, attempt: &Operation) -> Option<Excuse> {
        // Three operators may have evaluated a wrong password, or one of them lied.
        let may_be_rejected = || {
            attempt.operators.count() > THRESHOLD
                && (self.has_malicious_operator(attempt) || !self.is_password_correct(attempt))
        };
        let interval = Interval { start_us: attempt.get_call_time(), end_us: attempt.end_us };
        let may_withhold = || self.outages.may_withhold_evaluation(attempt, interval);
        match attempt.outcome {
            _ if attempt.action == Action::Guess => Some(Excuse::WrongPassword),
            Outcome::Rejected => Some(Excuse::WrongPassword),
            Outcome::Abandoned => Some(Excuse::UnfinishedLogin),
            Outcome::Unavailable if self.outages.list_participants(attempt).count() < THRESHOLD => {
                Some(Excuse::UnfinishedLogin)
            }
            _ if attempt.has_evaluations == Some(false) => None,
            // Its password may have been wrong for one of the versions.
            Outcome::Throttled | Outcome::Unavailable if self.overlaps_write(attempt) => {
                Some(Excuse::LoginDuringWrite)
            }
            Outcome::Unavailable if may_withhold() && may_be_rejected() => {
                Some(Excuse::WrongPassword)
            }
            Outcome::Throttled if may_be_rejected() => Some(Excuse::WrongPassword),
            _ => None,
        }
    }

    /// Shortens the `expiries` of a successful `attempt` at operators that only missed earlier writes
    /// by password. Its proof covers their entries once they have those writes.
    fn limit_to_repair(&self, attempt: &Operation, expiries: EndTimes) -> EndTimes {
        let is_covered = |write: &Write<'_>| {
            write.settlement_us < attempt.get_call_time()
                && (write.operation.action.is_attempt()
                    || matches!(write.operation.action, Action::Register { .. }))
        };
        OperatorIndex::ALL.map(|operator| {
            let expiry_us = expiries[operator.to_offset()]?;
            let mut repair_us = attempt.end_us;
            for write in self.iter_started_writes(attempt) {
                if write.list_stale(attempt.get_call_time()).contains(operator)
                    && !is_covered(write)
                {
                    return Some(expiry_us);
                }
                repair_us = repair_us.max(write.repair_times[operator.to_offset()]);
            }
            let check_us = self.find_peer_check(attempt, operator, repair_us).unwrap_or(u64::MAX);
            Some(expiry_us.min(check_us.saturating_add(PEER_CHECK_DELAY_US)))
        })
    }

    /// Returns when an entry of `attempt` expires at `holders`, and at operators that import it.
    fn compute_expiries(&self, attempt: &Operation, holders: OperatorSet) -> EndTimes {
        if holders == OperatorSet::EMPTY {
            return EndTimes::default();
        }
        let guess_window_s = self.parameters.guess_window_s;
        let settings = Settings { guess_window_s, ..Settings::default() };
        let context_lifetime_us = settings.get_context_lifetime().as_micros() as u64;
        // W + 3C. It does not come from `Settings::get_attempt_lifetime`, which it checks.
        let attempt_lifetime_us = u64::from(guess_window_s) * 1_000_000 + 3 * context_lifetime_us;
        let answer_us = attempt.end_us.saturating_add(ANSWER_DELAY_US);
        // A fault can delay a start for as long as its timestamp, up to C ahead, is fresh.
        let delayed_answer_us = attempt.end_us.saturating_add(2 * context_lifetime_us);
        let working = self.outages.list_working(attempt.get_call_time(), answer_us);
        let mut expiries = OperatorIndex::ALL.map(|operator| {
            let may_be_delayed = !working.contains(operator) && self.permits(Excuse::DelayedExpiry);
            let answer_us = if may_be_delayed { delayed_answer_us } else { answer_us };
            holders.contains(operator).then(|| answer_us.saturating_add(attempt_lifetime_us))
        });
        for outage in self.outages.iter_overlapping(attempt.get_call_time(), u64::MAX) {
            let offset = outage.operator.to_offset();
            let is_live = |expiry_us: &u64| outage.start_us <= *expiry_us;
            if outage.kind == OutageKind::Takeover && self.permits(Excuse::ImportedEntries) {
                let imported_us = expiries.into_iter().flatten().filter(is_live).max();
                expiries[offset] = expiries[offset].max(imported_us);
            }
            if let Some(expiry_us) = expiries[offset].filter(is_live) {
                expiries[offset] = Some(self.postpone_expiry(expiry_us, outage));
            }
        }
        expiries
    }

    /// Returns when an entry that is due at `expiry_us` expires after `outage` of its operator.
    fn postpone_expiry(&self, expiry_us: u64, outage: &Outage) -> u64 {
        let delayed_us = expiry_us.saturating_add(outage.end_us.saturating_sub(outage.start_us));
        let maximum_us = delayed_us.saturating_add(CLOCK_STORE_INTERVAL_US);
        match outage.kind {
            _ if !self.permits(Excuse::DelayedExpiry) => expiry_us,
            OutageKind::Unreachable | OutageKind::Stopped => expiry_us,
            OutageKind::Suspension => delayed_us,
            OutageKind::RestartWithWrongClock => maximum_us,
            // The downtime counts once two peers have confirmed the wall clock.
            OutageKind::Restart | OutageKind::Takeover => (self.outages)
                .find_quorum_contact(outage.operator, outage.end_us, CLOCK_CHECK_DELAY_US)
                .clamp(expiry_us, maximum_us),
        }
    }

    /// Returns until when each operator may hold the entry of an `attempt` that proved the password.
    ///
    /// An operator has one only if a fault made it miss the proof or import the
    /// entry. It keeps it only while it cannot reach three peers that remember the proof.
    fn compute_removal_times(&self, attempt: &Operation) -> EndTimes {
        let sync_us = attempt.end_us.saturating_add(SYNC_DELAY_US);
        let mut recovery_times = EndTimes::default();
        for outage in self.outages.iter_overlapping(attempt.get_call_time(), sync_us) {
            // With exactly three operators, each has signed and so has durably removed the entry.
            let may_lack_proof = attempt.operators.count() > THRESHOLD;
            if outage.kind == OutageKind::Takeover
                || may_lack_proof && attempt.operators.contains(outage.operator)
            {
                recovery_times[outage.operator.to_offset()] = outage.end_us.checked_add(1);
            }
        }
        let is_holder = |operator: &OperatorIndex| recovery_times[operator.to_offset()].is_some();
        let operators = OperatorSet::ALL.iter().filter(|_| self.permits(Excuse::LostProof));
        let holders = operators.filter(is_holder).collect();
        let expiries = self.compute_expiries(attempt, holders);
        OperatorIndex::ALL.map(|operator| {
            let expiry_us = expiries[operator.to_offset()]?;
            let recovery_us = recovery_times[operator.to_offset()]?.max(sync_us);
            match self.find_peer_check(attempt, operator, recovery_us) {
                Some(check_us) if check_us == recovery_us => None,
                Some(check_us) => Some(expiry_us.min(check_us + PEER_CHECK_DELAY_US)),
                None => Some(expiry_us),
            }
        })
    }

    /// Returns the first time from `earliest_us` on at which `operator` can certainly collect three
    /// peers' signatures for `attempt`.
    fn find_peer_check(
        &self,
        attempt: &Operation,
        operator: OperatorIndex,
        earliest_us: u64,
    ) -> Option<u64> {
        // Three of the operators saw the proof: the participants, and any of the others.
        let participants = self.outages.list_participants(attempt);
        let has_witnesses = |available: OperatorSet| {
            (participants & available).iter().filter(|it| *it != operator).count() >= THRESHOLD
                || attempt.operators & available == attempt.operators
        };
        let check_us = (self.outages).find_working_interval(
            operator,
            earliest_us,
            PEER_CHECK_DELAY_US,
            has_witnesses,
        )?;
        let end_us = check_us.saturating_add(PEER_CHECK_DELAY_US);
        let restarted: OperatorSet =
            (self.outages.iter_overlapping(attempt.get_call_time(), end_us))
                .filter(|outage| outage.kind.loses_memory())
                .map(|outage| outage.operator)
                .collect();
        has_witnesses(self.outages.list_working(check_us, end_us) & !restarted).then_some(check_us)
    }
}
