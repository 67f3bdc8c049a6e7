//! The requests that admitted starts have paid for.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::EncapsulatedKey;
use splitpass_protocol::AccountId;
use splitpass_protocol::message::Request;

const SHARD_COUNT: usize = 64;
/// A credit outlasts about 200,000 later starts, more than a node keeps handshakes for.
const MAX_GENERATION_LENGTH: usize = 3584;
/// A credit lasts at least this long, and at most three times as long. A source therefore cannot
/// save up credits for a flood.
const GENERATION_DURATION: Duration = Duration::from_secs(30);

/// A request that continues a login.
#[derive(Clone, Copy)]
pub(super) enum FollowUp {
    Claim,
    Finish,
    /// A release or a confirmation.
    Cleanup,
}

/// Credits by channel and account, so that they follow a login to another carrier or address.
pub(super) struct Credits {
    hasher: RandomState,
    shards: [Mutex<Shard>; SHARD_COUNT],
}

#[derive(Default)]
struct Shard {
    /// The current and the previous generation. A value holds one count per [`FollowUp`].
    generations: [HashMap<u64, [u16; 3]>; 2],
    rotation_time: Duration,
}

impl FollowUp {
    pub(super) fn classify(request: &Request) -> Option<Self> {
        match request {
            Request::Start(start) if start.claim_reservation => Some(Self::Claim),
            Request::Finish(_) => Some(Self::Finish),
            Request::Release { .. } | Request::Confirm(_) => Some(Self::Cleanup),
            _ => None,
        }
    }
}

impl Credits {
    pub(super) fn new() -> Self {
        Self { hasher: RandomState::new(), shards: std::array::from_fn(|_| Mutex::default()) }
    }

    /// Pays for one [`FollowUp`] of each kind.
    pub(super) fn grant(&self, channel: &EncapsulatedKey, account: &AccountId, now: Duration) {
        let key = self.hasher.hash_one((channel, account));
        let mut shard = self.shards[key as usize % SHARD_COUNT].lock();
        shard.rotate_if_due(now);
        let counts = shard.generations[0].entry(key).or_default();
        *counts = counts.map(|count| count.saturating_add(1));
    }

    /// Returns whether `follow_up` was paid for.
    pub(super) fn spend(
        &self,
        channel: &EncapsulatedKey,
        account: &AccountId,
        follow_up: FollowUp,
        now: Duration,
    ) -> bool {
        let key = self.hasher.hash_one((channel, account));
        let mut shard = self.shards[key as usize % SHARD_COUNT].lock();
        shard.rotate_if_due(now);
        // Spending the newest credit first would leave a later login with one that expires sooner.
        (shard.generations.iter_mut().rev())
            .filter_map(|generation| Some(&mut generation.get_mut(&key)?[follow_up as usize]))
            .find(|count| **count > 0)
            .map(|count| *count -= 1)
            .is_some()
    }
}

impl Shard {
    fn rotate_if_due(&mut self, now: Duration) {
        let age = now.saturating_sub(self.rotation_time);
        if age >= GENERATION_DURATION || self.generations[0].len() >= MAX_GENERATION_LENGTH {
            self.generations.swap(0, 1);
            let expired_count = if age >= 2 * GENERATION_DURATION { 2 } else { 1 };
            self.generations[..expired_count].iter_mut().for_each(HashMap::clear);
            self.rotation_time = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_credit_belongs_to_one_channel_and_expires() {
        let (credits, account) = (Credits::new(), AccountId([1; 32]));
        let [channel, other] = &[1, 2].map(|byte| EncapsulatedKey([byte; 32]));
        let spend = |channel, now| credits.spend(channel, &account, FollowUp::Finish, now);
        (0..2).for_each(|_| credits.grant(channel, &account, Duration::ZERO));
        assert!(!spend(other, GENERATION_DURATION));
        assert!(spend(channel, GENERATION_DURATION));
        assert!(!spend(channel, 3 * GENERATION_DURATION));
    }
}
