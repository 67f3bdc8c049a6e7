//! Resets and erasures in progress, which take precedence over writes by a weaker authority.
//!
//! A thief who writes faster than the owner's round trip would otherwise take every version that the
//! reset is authorized for. Once three operators have seen the reset's proof, no quorum authorizes
//! another write by password. The table is advisory: each retry of the reset fills it again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::PublicSigningKey;
use splitpass_protocol::message::{MAX_AUTHORIZATION_LIFETIME, Refusal};
use splitpass_protocol::{AccountId, Timestamp};

use super::Node;
use crate::records::History;

/// The most pending resets, at about 100 bytes each. A further one gets no precedence.
const MAX_PENDING_COUNT: usize = 1 << 16;
/// The precedence of a ticket. It leaves time to fetch another ticket and to run Argon2id again.
const TICKET_PRECEDENCE: Duration = Duration::from_secs(8);
/// From this age a voided ticket takes no precedence.
const MAX_VOIDED_TICKET_AGE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct PendingResets {
    /// The expiry of each precedence, on the monotonic clock.
    expiries: Mutex<BTreeMap<(AccountId, Precedence), Duration>>,
    /// The issue time of each account's latest voided `reset` or `erase` ticket.
    voided_times: Mutex<BTreeMap<AccountId, Timestamp>>,
}

/// The part of an account's state that a pending write replaces, which ends its precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Precedence {
    /// A reset by this recovery key, or by an approval, over writes by password.
    RecoveryKey([u8; 32]),
    /// The provider's write after this many, over writes by password or recovery code.
    Provider(u32),
}

impl Precedence {
    pub(super) fn of_provider(history: Option<History>) -> Self {
        Self::Provider(History::get_provider_writes(history).count)
    }
}

impl Node {
    /// Records a valid proof for a reset or an erasure of `account`.
    pub(super) fn add_pending_reset(&self, account: AccountId, precedence: Precedence) {
        let lifetime = match precedence {
            Precedence::RecoveryKey(_) => MAX_AUTHORIZATION_LIFETIME,
            Precedence::Provider(_) => TICKET_PRECEDENCE,
        };
        let (key, mut resets) = ((account, precedence), self.pending_resets.expiries.lock());
        if resets.len() < self.get_max_pending_count() || resets.contains_key(&key) {
            resets.insert(key, self.environment.get_monotonic_time() + lifetime);
        }
    }

    /// Records a voided ticket for `account`, and returns whether it takes precedence.
    ///
    /// Only a ticket that follows another voided one does, and only once. The provider is then losing a
    /// race. Otherwise the holder of one voided ticket could delay the owner's writes.
    pub(super) fn record_voided_ticket(&self, account: AccountId, issued_at: Timestamp) -> bool {
        if self.get_time() >= issued_at + MAX_VOIDED_TICKET_AGE {
            return false;
        }
        let mut times = self.pending_resets.voided_times.lock();
        if times.len() >= self.get_max_pending_count() && !times.contains_key(&account) {
            return true;
        }
        let latest_time = times.entry(account).or_insert(issued_at);
        std::mem::replace(latest_time, issued_at.max(*latest_time)) < issued_at
    }

    /// Fails while a write to `account` has `precedence`.
    pub(super) fn check_no_precedence(
        &self,
        account: &AccountId,
        precedence: Precedence,
    ) -> Result<(), Refusal> {
        match self.pending_resets.expiries.lock().get(&(*account, precedence)) {
            Some(expiry) if self.environment.get_monotonic_time() < *expiry => {
                Err(Refusal::ResetPending)
            }
            _ => Ok(()),
        }
    }

    /// Fails while any write has precedence over those by the password of `account`.
    pub(super) fn check_no_pending_reset(
        &self,
        account: &AccountId,
        recovery_key: &PublicSigningKey,
        history: Option<History>,
    ) -> Result<(), Refusal> {
        self.check_no_precedence(account, Precedence::RecoveryKey(recovery_key.0))?;
        self.check_no_precedence(account, Precedence::of_provider(history))
    }

    /// Frees the memory of expired resets.
    pub(super) fn remove_expired_resets(&self) {
        let now = self.environment.get_monotonic_time();
        self.pending_resets.expiries.lock().retain(|_, expiry| now < *expiry);
        let oldest_time = self.get_time() - MAX_VOIDED_TICKET_AGE;
        self.pending_resets.voided_times.lock().retain(|_, time| *time > oldest_time);
    }

    fn get_max_pending_count(&self) -> usize {
        self.environment.get_table_scale().scale_capacity(MAX_PENDING_COUNT)
    }
}
