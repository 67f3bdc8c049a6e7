//! Audit lines of changes to the store, whose rows are in the batches of those changes.
//!
//! A crash therefore keeps both a change and its line, or neither.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::PublicSigningKey;
use splitpass_protocol::{AccountId, Timestamp};

use crate::ownership::SourceRule;

/// A change other than the decision of a write. See [`super::audit_backlog::StagedEvent`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum AuditEvent {
    ClusterUpdate {
        revision: u64,
    },
    Takeover {
        partition: u16,
        epoch: u32,
        rule: SourceRule,
    },
    ResetApproval {
        account: AccountId,
        reset_key: PublicSigningKey,
        generation: u64,
        expiry: Timestamp,
    },
}

impl AuditEvent {
    pub(super) fn emit(&self, is_repeated: Option<bool>) {
        match self {
            Self::ClusterUpdate { revision } => {
                tracing::info!(target: "audit", revision, is_repeated, "cluster.json updated");
            }
            Self::Takeover { partition, epoch, rule } => {
                tracing::info!(target: "audit", partition, epoch, ?rule, is_repeated, "partition taken over");
            }
            Self::ResetApproval { account, reset_key, generation, expiry } => {
                tracing::info!(
                    target: "audit",
                    %account, %reset_key, generation, expiry_ms = expiry.0, is_repeated,
                    "approved a reset"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<AuditEvent>("version-6/row-audit-event");
    }
}
