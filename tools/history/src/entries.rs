//! An upper bound on the entries that an attempt leaves in each operator's attempt log.

use splitpass_protocol::cluster::Settings;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::outages::Outages;
use crate::writes::{SYNC_DELAY_US, Writes};
use crate::{Action, Operation, OperatorSet, Outage, OutageKind, Outcome, Parameters, PasswordId};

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
    /// An attacker's guess, which does not fit in the owner's part of the limit.
    Guess,
    /// An attempt that may carry an owner proof.
    Owner,
    /// An evaluation that combined with no two others, so its client claimed no reservation for it.
    Unreserved,
}

/// Equal entries that one attempt may have left.
pub(crate) struct Entries<'a> {
    pub(crate) attempt: &'a Operation,
    pub(crate) kind: EntryKind,
    count: usize,
    /// How many of them can refuse the attempt itself: those at versions that a write replaced.
    own_count: usize,
    end_times: EndTimes,
}

/// Derives [`Entries`] from the results of attempts.
pub(crate) struct EntryModel<'a> {
    outages: &'a Outages,
    writes: &'a Writes,
    initial_password: Option<PasswordId>,
    replay_route: Option<(OperatorIndex, OperatorIndex)>,
    context_lifetime_us: u64,
    /// W + 3C. It does not come from `Settings::get_attempt_lifetime`, which it checks.
    attempt_lifetime_us: u64,
}

impl Entries<'_> {
    /// Returns how many of the entries `operator` may count against `operation`.
    pub(crate) fn count_against(&self, operator: OperatorIndex, operation: &Operation) -> usize {
        let is_live = self.attempt.get_call_time() <= operation.end_us
            && self.end_times[operator.to_offset()] >= Some(operation.get_call_time());
        match is_live {
            false => 0,
            true if std::ptr::eq(self.attempt, operation) => self.own_count,
            true => self.count,
        }
    }
}

impl<'a> EntryModel<'a> {
    pub(crate) fn new(parameters: &Parameters, outages: &'a Outages, writes: &'a Writes) -> Self {
        let settings =
            Settings { guess_window_s: parameters.guess_window_s, ..Settings::default() };
        let context_lifetime_us = settings.get_context_lifetime().as_micros() as u64;
        let window_us = settings.get_guess_window().as_micros() as u64;
        let attempt_lifetime_us = window_us + 3 * context_lifetime_us;
        let Parameters { initial_password, replay_route, .. } = *parameters;
        Self {
            outages,
            writes,
            initial_password,
            replay_route,
            context_lifetime_us,
            attempt_lifetime_us,
        }
    }

    /// Returns the entries that `attempt` may have left.
    pub(crate) fn list_entries<'b>(&self, attempt: &'b Operation) -> Vec<Entries<'b>> {
        let kind =
            if attempt.action == Action::Guess { EntryKind::Guess } else { EntryKind::Owner };
        // An attempt leaves one entry for each version at which it is evaluated.
        let write_count = self.writes.count_overlapping(attempt);
        let build_entries = |kind, count, own_count, end_times| Entries {
            attempt,
            kind,
            count,
            own_count,
            end_times,
        };
        let compute_expiries = |holders| self.compute_expiries(attempt, holders);
        let (entries, unreserved_holders) = if self.outages.list_responsive(attempt).count()
            < THRESHOLD
            && attempt.action != Action::Guess
        {
            // A client claims no reservation without three answers, whatever its password.
            (build_entries(kind, 0, 0, EndTimes::default()), attempt.operators)
        } else if self.may_have_failed(attempt) {
            let replay = self.replay_route.filter(|it| attempt.operators.contains(it.0));
            let holders = attempt.operators.iter().chain(replay.map(|it| it.1)).collect();
            let expiries = compute_expiries(holders);
            let entries = build_entries(kind, 1 + write_count, write_count, expiries);
            (entries, self.writes.list_divergent(attempt))
        } else if matches!(attempt.outcome, Outcome::Throttled | Outcome::Unavailable) {
            // Its password may have been wrong for the version before a write.
            let expiries = compute_expiries(attempt.operators);
            (build_entries(kind, write_count, write_count, expiries), attempt.operators)
        } else {
            let entries = build_entries(kind, 1, 0, self.compute_removal_times(attempt));
            (entries, self.writes.list_divergent(attempt))
        };
        let unreserved =
            build_entries(EntryKind::Unreserved, 1, 0, compute_expiries(unreserved_holders));
        let may_exist = |it: &Entries<'_>| it.count > 0 && it.end_times.iter().any(Option::is_some);
        [entries, unreserved].into_iter().filter(may_exist).collect()
    }

    /// Returns whether `attempt` may have claimed its reservations and then proved no password.
    fn may_have_failed(&self, attempt: &Operation) -> bool {
        // Three operators may have evaluated a wrong password, or one of them lied.
        let may_be_rejected = || {
            attempt.operators.count() > THRESHOLD
                && (attempt.operators & self.outages.list_permanent() != OperatorSet::EMPTY
                    || self.writes.find_password(attempt, self.initial_password)
                        != attempt.action.get_password())
        };
        match attempt.outcome {
            _ if attempt.action == Action::Guess => true,
            Outcome::Rejected | Outcome::Abandoned => true,
            Outcome::Unavailable => {
                self.outages.list_participants(attempt).count() < THRESHOLD
                    || self.outages.may_withhold_evaluation(attempt, attempt.get_call_time())
                        && may_be_rejected()
            }
            Outcome::Throttled => may_be_rejected(),
            _ => false,
        }
    }

    /// Returns when an entry of `attempt` expires at `holders`, and at operators that import it.
    fn compute_expiries(&self, attempt: &Operation, holders: OperatorSet) -> EndTimes {
        if holders == OperatorSet::EMPTY {
            return EndTimes::default();
        }
        let answer_us = attempt.end_us.saturating_add(ANSWER_DELAY_US);
        // A fault can delay a start for as long as its timestamp, up to C ahead, is fresh.
        let delayed_answer_us = attempt.end_us.saturating_add(2 * self.context_lifetime_us);
        let working = self.outages.list_working(attempt.get_call_time(), answer_us);
        let mut expiries = OperatorIndex::ALL.map(|operator| {
            let answer_us = if working.contains(operator) { answer_us } else { delayed_answer_us };
            holders.contains(operator).then(|| answer_us.saturating_add(self.attempt_lifetime_us))
        });
        for outage in self.outages.iter_overlapping(attempt.get_call_time(), u64::MAX) {
            let offset = outage.operator.to_offset();
            let is_live = |expiry_us: &u64| outage.start_us <= *expiry_us;
            if outage.kind == OutageKind::Takeover {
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
    /// An operator has one only if a fault made it miss the proof, undo the removal or import the
    /// entry. It keeps it only while it cannot reach three peers that remember the proof.
    fn compute_removal_times(&self, attempt: &Operation) -> EndTimes {
        let sync_us = attempt.end_us.saturating_add(SYNC_DELAY_US);
        let mut recovery_times = EndTimes::default();
        for outage in self.outages.iter_overlapping(attempt.get_call_time(), sync_us) {
            // With exactly three operators, each has signed and so has seen the proof.
            let may_lack_proof =
                outage.kind.loses_memory() || attempt.operators.count() > THRESHOLD;
            if outage.kind == OutageKind::Takeover
                || may_lack_proof && attempt.operators.contains(outage.operator)
            {
                recovery_times[outage.operator.to_offset()] = outage.end_us.checked_add(1);
            }
        }
        let is_holder = |operator: &OperatorIndex| recovery_times[operator.to_offset()].is_some();
        let holders = OperatorSet::ALL.iter().filter(is_holder).collect();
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
