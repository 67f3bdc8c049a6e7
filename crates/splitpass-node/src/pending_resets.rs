//! Resets in progress, which take precedence over writes by password.
//!
//! A thief who writes faster than the owner's round trip would otherwise take every version that the
//! reset is authorized for. Once three operators have seen the reset's proof, no quorum authorizes
//! another write by password. The table is advisory: each retry of the reset fills it again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::PublicSigningKey;
use splitpass_protocol::AccountId;
use splitpass_protocol::message::{MAX_AUTHORIZATION_LIFETIME, Refusal};

use super::Node;

/// The most pending resets, at about 100 bytes each. A further one gets no precedence.
const MAX_PENDING_COUNT: usize = 1 << 16;

/// The accounts for which this node has recently verified a reset proof.
#[derive(Default)]
pub(super) struct PendingResets(Mutex<BTreeMap<AccountId, PendingReset>>);

struct PendingReset {
    /// The key that the reset replaces, which ends its precedence.
    recovery_key: PublicSigningKey,
    /// On the monotonic clock.
    expiry: Duration,
}

impl Node {
    /// Records a valid proof for the reset of `account`, whose current key is `recovery_key`.
    pub(super) fn add_pending_reset(&self, account: AccountId, recovery_key: PublicSigningKey) {
        let expiry = self.environment.get_monotonic_time() + MAX_AUTHORIZATION_LIFETIME;
        let mut resets = self.pending_resets.0.lock();
        if resets.len() < MAX_PENDING_COUNT || resets.contains_key(&account) {
            resets.insert(account, PendingReset { recovery_key, expiry });
        }
    }

    /// Fails while a reset of `account`, whose current key is `recovery_key`, is pending.
    pub(super) fn check_no_pending_reset(
        &self,
        account: &AccountId,
        recovery_key: &PublicSigningKey,
    ) -> Result<(), Refusal> {
        let now = self.environment.get_monotonic_time();
        match self.pending_resets.0.lock().get(account) {
            Some(reset) if reset.recovery_key == *recovery_key && now < reset.expiry => {
                Err(Refusal::ResetPending)
            }
            _ => Ok(()),
        }
    }

    /// Frees the memory of expired resets.
    pub(super) fn remove_expired_resets(&self) {
        let now = self.environment.get_monotonic_time();
        self.pending_resets.0.lock().retain(|_, reset| now < reset.expiry);
    }
}
