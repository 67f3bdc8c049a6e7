//! Loss epochs, which tell what operators signed before an accepted loss from what they sign after it.
//!
//! A loss makes the cluster issue version numbers again, and counted epochs too. So the claim that
//! accepts it takes its epoch from the clock, and each later claim to the partition is at least as
//! high. The signers of a statement all held its version, so the version is lost only if all of them
//! lost their data. Each of them then has a loss epoch before it serves again.

use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Certified, OperatorSignature, SessionClaims, Statement};
use splitpass_protocol::{Epochs, THRESHOLD, Timestamp};

use super::SourceRule;
use crate::Node;

/// Counting never reaches this epoch, and every Unix time in seconds since 2004 exceeds it.
const MIN_LOSS_EPOCH: u32 = 1 << 30;
/// How far a loss epoch is behind the claimant's time. Peers refuse an epoch that is ahead of theirs.
const LOSS_EPOCH_LAG_S: u64 = 60;
/// The most by which a statement's time is ahead of the time of any operator, or of a later write.
const MAX_STATEMENT_LEAD_S: u64 = 120;

/// When, by whom and under which epochs a verified statement was signed.
pub(crate) struct SigningContext<'a> {
    time_s: u64,
    epochs: Epochs,
    signatures: &'a [OperatorSignature; THRESHOLD],
}

impl<'a> SigningContext<'a> {
    pub(crate) fn from_session(certified: &'a Certified<SessionClaims>) -> Self {
        let Certified { statement, signatures } = certified;
        Self { time_s: statement.issued_at, epochs: statement.epochs, signatures }
    }

    pub(crate) fn from_statement(certified: &'a Certified<Statement>) -> Self {
        let (time_s, epochs) = match &certified.statement {
            Statement::Session(claims) => (claims.issued_at, claims.epochs),
            Statement::Write(authorization) => {
                (authorization.expiry.0 / 1000, authorization.epochs)
            }
        };
        Self { time_s, epochs, signatures: &certified.signatures }
    }

    /// Returns whether the statement is later than a write with the time `write_time`.
    pub(crate) fn follows_write(&self, write_time: Timestamp) -> bool {
        write_time.0 / 1000 + MAX_STATEMENT_LEAD_S < self.time_s
    }

    /// Returns whether `epochs` show that a signer took the partition over in or after a loss that
    /// may be later than the statement.
    pub(crate) fn precedes_loss(&self, epochs: &Epochs) -> bool {
        self.signatures.iter().any(|OperatorSignature { operator, .. }| {
            let epoch = epochs.get(*operator);
            epoch != Epochs::EXCLUDED
                && epoch > self.epochs.get(*operator)
                && u64::from(epoch) + LOSS_EPOCH_LAG_S + MAX_STATEMENT_LEAD_S >= self.time_s
        })
    }
}

/// Returns whether the `recorded` epochs of a partition show an accepted loss.
pub(crate) fn has_loss_epoch(recorded: &Epochs) -> bool {
    recorded.0.iter().any(|epoch| *epoch >= MIN_LOSS_EPOCH)
}

/// Returns the epoch of this node's next claim under `rule` to a partition with the epochs `recorded`.
pub(crate) fn compute_claim_epoch(
    node: &Node,
    recorded: Epochs,
    rule: SourceRule,
) -> Result<u32, Refusal> {
    let next_epoch = recorded.get(node.operator).saturating_add(1);
    let loss_epoch = match rule {
        SourceRule::AllWithLoss => u32::MAX,
        SourceRule::ThreeServing => recorded.0.into_iter().max().unwrap_or_default(),
    };
    if loss_epoch < MIN_LOSS_EPOCH {
        return Ok(next_epoch);
    }
    let clock_epoch = (node.get_trusted_time()?.0 / 1000).saturating_sub(LOSS_EPOCH_LAG_S);
    Ok(next_epoch.max(loss_epoch.min(u32::try_from(clock_epoch).unwrap_or(u32::MAX))))
}
