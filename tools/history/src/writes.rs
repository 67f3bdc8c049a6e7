//! Which writes of an account may have taken effect, and when each operator may lack them.

use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::account::Account;
use crate::{Action, Excuse, Operation, OperatorSet, Outcome, PasswordId};

/// How long after a client's result a working operator may need to apply and sync it.
pub(crate) const SYNC_DELAY_US: u64 = 250_000;
/// How long an operator that missed a write may need, with two peers, to fetch it.
const REPAIR_DELAY_US: u64 = 3_000_000;
/// How long three operators may need to decide a write that has no result.
const SETTLEMENT_DELAY_US: u64 = 10_000_000;

/// A write that was acknowledged, or that has no result and could have committed.
pub(crate) struct Write<'a> {
    pub(crate) operation: &'a Operation,
    /// The time after which three operators have the write, or it can no longer take effect.
    pub(crate) settlement_us: u64,
    /// The time after which each operator certainly has the write, if it took effect.
    pub(crate) repair_times: [u64; OPERATOR_COUNT],
}

impl Write<'_> {
    pub(crate) fn list_stale(&self, time_us: u64) -> OperatorSet {
        OperatorSet::ALL.iter().filter(|it| time_us <= self.repair_times[it.to_offset()]).collect()
    }

    pub(crate) fn is_acknowledged(&self) -> bool {
        self.operation.outcome.get_version().is_some()
    }

    /// Returns whether the write cannot take effect after the version that `success` reports.
    pub(crate) fn precedes(&self, success: &Operation) -> bool {
        match self.operation.outcome {
            Outcome::Ok { version } => Some(version) <= success.outcome.get_version(),
            // An authorization is for one version, which a later write passes.
            _ if success.action.is_write() => self.operation.end_us < success.start_us,
            _ => self.settlement_us < success.get_call_time(),
        }
    }
}

impl<'a> Account<'a> {
    /// Computes [`Self::writes`].
    pub(crate) fn list_writes(&self) -> Vec<Write<'a>> {
        let may_have_committed = |it: &&Operation| {
            it.action.is_write()
                && (it.outcome.get_version().is_some() || it.is_pending() && !it.has_false_ticket())
        };
        let candidates: Vec<_> = self
            .operations
            .iter()
            .filter(may_have_committed)
            .map(|it| self.build_write(it))
            .collect();
        let is_possible = |write: &Write<'_>| {
            write.is_acknowledged()
                || self.may_have_secret(&candidates, write.operation)
                    && self.find_voiding_write(&candidates, write.operation).is_none()
        };
        candidates.iter().filter(|it| is_possible(it)).map(|it| Write { ..*it }).collect()
    }

    fn build_write(&self, operation: &'a Operation) -> Write<'a> {
        let Operation { start_us, end_us, outcome, .. } = *operation;
        let sync_us = end_us.saturating_add(SYNC_DELAY_US);
        let working = self.outages.list_working(start_us, sync_us);
        let repair_times = OperatorIndex::ALL.map(|operator| match outcome {
            Outcome::Ok { .. } if working.contains(operator) => sync_us,
            Outcome::Ok { .. } => {
                self.outages.find_quorum_contact(operator, end_us, REPAIR_DELAY_US)
            }
            _ => self.outages.find_quorum_contact(operator, end_us, SETTLEMENT_DELAY_US),
        });
        let mut sorted_times = repair_times;
        sorted_times.sort_unstable();
        let is_unsettled = operation.is_pending() && self.permits(Excuse::UnsettledWrite);
        let settlement_us = if is_unsettled { sorted_times[THRESHOLD - 1] } else { end_us };
        Write { operation, settlement_us, repair_times }
    }

    /// Returns whether an honest operator may have known the password or the recovery code of
    /// `operation` as the current one. Only `writes` can have set or replaced it.
    pub(crate) fn may_have_secret(&self, writes: &[Write<'_>], operation: &Operation) -> bool {
        type GetSecret = fn(Action) -> Option<PasswordId>;
        let (secret, get_new_secret, is_replacement): (_, GetSecret, fn(Action) -> bool) =
            match operation.action {
                Action::Reset { recovery_code, .. } => {
                    (recovery_code, Action::get_new_code, |it| !matches!(it, Action::Change { .. }))
                }
                action => match action.get_password() {
                    Some(password) => (password, Action::get_new_password, Action::ends_generation),
                    None => return true,
                },
            };
        let honest = !self.outages.list_permanent();
        // Only a write that every honest operator has leaves no doubt.
        let replacements = || {
            writes.iter().filter(|it| {
                it.is_acknowledged()
                    && is_replacement(it.operation.action)
                    && it.operation.end_us < operation.get_call_time()
                    && honest != OperatorSet::EMPTY
                    && it.list_stale(operation.get_call_time()) & honest == OperatorSet::EMPTY
            })
        };
        let is_source = |source: &Write<'_>| {
            get_new_secret(source.operation.action) == Some(secret)
                && source.operation.start_us <= operation.end_us
                && !replacements()
                    .any(|it| !std::ptr::eq(it, source) && source.precedes(it.operation))
        };
        self.parameters.initial_password == Some(secret) && replacements().next().is_none()
            || writes.iter().any(is_source)
    }

    /// Iterates over the writes other than `operation` that began before its end.
    pub(crate) fn iter_started_writes(
        &self,
        operation: &Operation,
    ) -> impl Iterator<Item = &Write<'a>> {
        self.writes.iter().filter(move |it| {
            it.operation.start_us <= operation.end_us && !std::ptr::eq(it.operation, operation)
        })
    }

    /// Returns whether another write may have replaced the password during `attempt`.
    pub(crate) fn overlaps_write(&self, attempt: &Operation) -> bool {
        self.iter_started_writes(attempt).any(|write| {
            write.operation.action.ends_generation()
                && attempt.get_call_time() <= write.settlement_us
        })
    }

    /// Returns whether the password of `attempt` was certainly the account's throughout: an earlier
    /// success shows it, and no write can have followed that success.
    pub(crate) fn is_password_correct(&self, attempt: &Operation) -> bool {
        let Some(password) = attempt.action.get_password() else { return false };
        let writes =
            || self.iter_started_writes(attempt).filter(|it| it.operation.action.ends_generation());
        let is_proof = |success: &Operation| {
            success.get_shown_password() == Some(password)
                && success.end_us < attempt.get_call_time()
                && writes().all(|write| write.precedes(success))
        };
        self.parameters.initial_password == Some(password) && writes().next().is_none()
            || self.operations.iter().any(is_proof)
    }

    /// Returns the operators that may have evaluated `attempt` at another version than its result's.
    pub(crate) fn list_divergent(&self, attempt: &Operation) -> OperatorSet {
        let stale_sets =
            self.iter_started_writes(attempt).map(|it| it.list_stale(attempt.get_call_time()));
        stale_sets.fold(OperatorSet::EMPTY, |all, stale| all | stale) & attempt.operators
    }

    /// Returns whether three of the operation's operators, a malicious one among them, may have
    /// lacked or ignored `write` at the operation's `start_us`.
    pub(crate) fn has_stale_quorum(&self, write: &Write<'_>, operation: &Operation) -> bool {
        self.permits(Excuse::StaleQuorum)
            && self.has_malicious_operator(operation)
            && (write.list_stale(operation.start_us) & operation.operators).count() >= THRESHOLD
    }

    /// Returns the earliest time from which a held `login` may be ordered. It may precede a write
    /// with a stale quorum, but no other acknowledged write.
    pub(crate) fn compute_earliest_start(&self, login: &Operation) -> u64 {
        let (mut start_us, mut minimum_us) = (login.start_us, login.get_call_time());
        for write in self.iter_started_writes(login) {
            if self.has_stale_quorum(write, login) {
                start_us = start_us.min(write.operation.start_us);
            } else if write.is_acknowledged() {
                minimum_us = minimum_us.max(write.operation.end_us.saturating_add(1));
            }
        }
        start_us.max(minimum_us).min(login.start_us)
    }

    /// Returns whether another write may have taken the version for which `loser` was authorized.
    pub(crate) fn has_competitor(&self, loser: &Operation) -> bool {
        self.permits(Excuse::CompetingWrite)
            && self.iter_started_writes(loser).any(|winner| {
                can_conflict(loser.action, winner.operation.action)
                    && (loser.start_us <= winner.settlement_us
                        || self.has_stale_quorum(winner, loser))
            })
    }
}

/// Returns whether `loser` ends in a conflict if `winner` takes its version. Otherwise the client
/// authorizes it again. This does not come from `WriteKind::overrides`, which it checks.
fn can_conflict(loser: Action, winner: Action) -> bool {
    match loser {
        Action::Change { .. } | Action::Delete { .. } => winner.ends_generation(),
        Action::ReplaceCode { .. } => true,
        Action::Reset { .. } => !matches!(winner, Action::Change { .. }),
        Action::ProviderReset { .. }
        | Action::Erase
        | Action::Register { .. }
        | Action::Login { .. }
        | Action::Guess
        | Action::Verify { .. } => false,
    }
}
