//! The credentials at which an account's attempts were evaluated without a proof of their password.
//!
//! Tokens and peers' confirmations name only a version, and a malicious operator can certify two
//! credentials for one. So they remove an attempt's entry, but its evaluation keeps counting against the
//! evaluated credential until a proof names that credential.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;
use splitpass_protocol::AttemptId;

/// The first half of a credential's digest. A copy of the credential has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CredentialId([u8; 16]);

/// An attempt that this node has evaluated at one credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct UnprovedEvaluation {
    pub attempt: AttemptId,
    pub credential: CredentialId,
    /// Milliseconds on the aging clock.
    expiry_ms: u64,
}

/// The unexpired evaluations of one account. Since format version 6.
#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Evaluations(Vec<UnprovedEvaluation>);

impl From<Digest> for CredentialId {
    fn from(digest: Digest) -> Self {
        Self(std::array::from_fn(|offset| digest.0[offset]))
    }
}

impl UnprovedEvaluation {
    /// Returns the end of the evaluation's lifetime on the aging clock.
    pub(super) fn get_expiry(&self) -> Duration {
        Duration::from_millis(self.expiry_ms)
    }
}

impl Evaluations {
    pub(super) fn get_all(&self) -> &[UnprovedEvaluation] {
        &self.0
    }

    pub(super) fn has_attempt(&self, attempt: &AttemptId) -> bool {
        self.0.iter().any(|it| it.attempt == *attempt)
    }

    pub(super) fn contains(&self, attempt: &AttemptId, credential: CredentialId) -> bool {
        self.0.iter().any(|it| (it.attempt, it.credential) == (*attempt, credential))
    }

    /// Adds or renews an evaluation, so that it lasts until at least `expiry`.
    pub(super) fn record(
        &mut self,
        attempt: AttemptId,
        credential: CredentialId,
        expiry: Duration,
    ) {
        let expiry_ms = u64::try_from(expiry.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX);
        match self.0.iter_mut().find(|it| (it.attempt, it.credential) == (attempt, credential)) {
            Some(existing) => existing.expiry_ms = existing.expiry_ms.max(expiry_ms),
            None => self.0.push(UnprovedEvaluation { attempt, credential, expiry_ms }),
        }
    }

    /// Removes the evaluations that `predicate` accepts. Returns whether there were any.
    pub(super) fn remove_where(&mut self, predicate: impl Fn(&UnprovedEvaluation) -> bool) -> bool {
        self.0.extract_if(.., |it| predicate(it)).count() > 0
    }

    /// Removes the evaluation of `attempt` at `credential`. Returns whether there was one.
    pub(super) fn remove_proved(&mut self, attempt: &AttemptId, credential: CredentialId) -> bool {
        self.remove_where(|it| (it.attempt, it.credential) == (*attempt, credential))
    }
}
