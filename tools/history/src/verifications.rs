//! The application's verdicts on the sessions of one account.

use splitpass_protocol::THRESHOLD;
use splitpass_protocol::session::LEASE_DURATION;

use crate::availability::RETRY_DELAY_US;
use crate::outages::Outages;
use crate::writes::Writes;
use crate::{Action, Operation, Outcome, Parameters, Promise};

/// Returns the promise that each wrong verdict breaks. `operations` are the account's others.
pub(crate) fn list_violations(
    parameters: &Parameters,
    outages: &Outages,
    operations: &[Operation],
    verifications: &[Operation],
) -> Vec<(Promise, String)> {
    if verifications.is_empty() {
        return Vec::new();
    }
    let writes = Writes::new(outages, operations);
    let judge = |verification: &Operation| {
        let Operation { action: Action::Verify { generation }, start_us, end_us, .. } =
            *verification
        else {
            return None;
        };
        let mut successors = writes.iter_successors(generation, end_us);
        let promise = match verification.outcome {
            Outcome::Ok { .. } => {
                // A malicious operator can acknowledge at once, and deny a write to a verifier.
                let is_permitted = |write: &Operation, stale_count| {
                    let lease_expiry_us = write.end_us + LEASE_DURATION.as_micros() as u64;
                    parameters.malicious_count > 0
                        && (start_us < lease_expiry_us || stale_count >= THRESHOLD)
                };
                let write = successors.find(|write| {
                    matches!(write.operation.outcome, Outcome::Ok { .. })
                        && write.operation.end_us < start_us
                        && !is_permitted(&write.operation, write.list_stale(start_us).count())
                })?;
                let detail = format!("{verification:?} after {:?}", write.operation);
                return Some((Promise::Revocation, detail));
            }
            Outcome::Abandoned => return None,
            // Operators that disagree about a write may give no answer.
            Outcome::Rejected | Outcome::Unavailable if successors.next().is_some() => return None,
            Outcome::Unavailable => {
                let start_us = start_us.max(end_us.saturating_sub(RETRY_DELAY_US));
                let working = verification.operators & outages.list_working(start_us, end_us);
                (working.count() >= THRESHOLD).then_some(Promise::Availability)?
            }
            _ => Promise::Validity,
        };
        Some((promise, format!("{verification:?}")))
    };
    verifications.iter().filter_map(judge).collect()
}
