//! The application's verdicts on the sessions of one account.

use splitpass_protocol::THRESHOLD;

use crate::account::Account;
use crate::availability::Interval;
use crate::writes::Write;
use crate::{Action, Excuse, Operation, Outcome, Promise};

impl Account<'_> {
    /// Returns the promise that the verdict of `verification` breaks, if any.
    pub(crate) fn find_verdict_violation(
        &self,
        verification: &Operation,
    ) -> Option<(Promise, String)> {
        let Action::Verify { generation } = verification.action else { return None };
        let mut successors = self
            .iter_started_writes(verification)
            .filter(|it| self.may_end_generation(it, generation));
        let promise = match verification.outcome {
            Outcome::Ok { .. } => {
                let write = successors.find(|write| self.has_revoked(write, verification))?;
                let detail = format!("{verification:?} after {:?}", write.operation);
                return Some((Promise::Revocation, detail));
            }
            Outcome::Abandoned => return None,
            Outcome::Rejected
                if successors.next().is_some()
                    && !self.has_later_login(verification, generation) =>
            {
                return None;
            }
            Outcome::Unavailable => {
                let successors: Vec<_> =
                    successors.filter(|_| self.permits(Excuse::VerificationDuringWrite)).collect();
                // A verdict needs three operators that agree.
                let has_quorum = |interval: Interval| {
                    let writes =
                        successors.iter().filter(|it| it.operation.start_us <= interval.end_us);
                    let working = self.list_working(verification, interval);
                    let agreeing = writes
                        .fold(working, |all, write| all & !write.list_stale(interval.start_us));
                    agreeing.count() >= THRESHOLD
                };
                self.iter_intervals(verification)
                    .any(has_quorum)
                    .then_some(Promise::Availability)?
            }
            _ => Promise::Validity,
        };
        Some((promise, format!("{verification:?}")))
    }

    /// Returns whether three honest operators signed for `generation` after `verification`.
    fn has_later_login(&self, verification: &Operation, generation: u64) -> bool {
        self.operations.iter().any(|login| {
            login.outcome == Outcome::Ok { version: generation }
                && verification.end_us < login.start_us
                && !self.has_malicious_operator(login)
        })
    }

    /// Returns whether `write` may have replaced the password that the version `generation` set.
    fn may_end_generation(&self, write: &Write<'_>, generation: u64) -> bool {
        let is_later_success = |it: &Operation| {
            it.get_shown_password().is_some()
                && it.outcome == Outcome::Ok { version: generation }
                && write.precedes(it)
        };
        write.operation.action.ends_generation()
            && match write.operation.outcome {
                Outcome::Ok { version } => generation < version,
                _ => !self.operations.iter().any(is_later_success),
            }
    }

    /// Returns whether `verification` had to refuse a session whose password `write` replaced.
    fn has_revoked(&self, write: &Write<'_>, verification: &Operation) -> bool {
        write.is_acknowledged()
            && write.operation.end_us < verification.start_us
            && !self.has_stale_quorum(write, verification)
    }
}
