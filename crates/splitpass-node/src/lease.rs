//! Leases: an application may accept a session without asking for [`LEASE_DURATION`] after its
//! challenge, so a node that signed the session acknowledges no later password before then.
//!
//! The table is in memory and bounded. A record that it lacks, after a restart, a takeover or an
//! eviction, counts as made at the latest possible time. `docs/internals/writes.md` gives the argument.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use splitpass_protocol::AccountId;
use splitpass_protocol::session::LEASE_DURATION;

use crate::TableScale;

const SHARD_COUNT: usize = 64;
/// With [`SHARD_COUNT`], enough for 76,000 accounts a second, in at most 37 MiB.
const MAX_PERIOD_ACCOUNT_COUNT: usize = 3584;

/// The recent session signatures of one node. Times are monotonic.
///
/// Call both methods under the account's lock, and record the generation that was read under it.
pub(super) struct Leases([Mutex<Shard>; SHARD_COUNT]);

/// Holds the accounts of two periods. No method iterates over them.
#[derive(Default)]
struct Shard {
    /// The most accounts of one period.
    capacity: usize,
    current: HashMap<AccountId, AccountLeases>,
    previous: HashMap<AccountId, AccountLeases>,
    period_start: Duration,
    /// The latest expiry in `current`, in `previous`, and of all evicted leases.
    current_expiry: Duration,
    previous_expiry: Duration,
    evicted_expiry: Duration,
}

#[derive(Clone, Copy, Default)]
struct AccountLeases {
    /// The generation of the latest session.
    generation: u64,
    expiry: Duration,
    /// The expiry of the latest lease on any other generation.
    earlier_expiry: Duration,
}

impl Leases {
    pub(super) fn new(scale: TableScale) -> Self {
        let capacity = scale.scale_capacity(MAX_PERIOD_ACCOUNT_COUNT);
        Self(std::array::from_fn(|_| Mutex::new(Shard { capacity, ..Default::default() })))
    }

    /// Records that the node signs a session for `generation` of `account`.
    pub(super) fn record_session(&self, account: &AccountId, generation: u64, now: Duration) {
        let mut shard = self.lock_shard(account);
        if now >= shard.period_start + LEASE_DURATION || shard.current.len() >= shard.capacity {
            shard.start_period(now);
        }
        let earlier_expiry = shard.get_ended_expiry(account, generation);
        let expiry = now + LEASE_DURATION;
        shard.current_expiry = shard.current_expiry.max(expiry);
        shard.current.insert(*account, AccountLeases { generation, expiry, earlier_expiry });
    }

    /// Returns a time by which every lease on a generation below `version` has expired.
    pub(super) fn get_ended_expiry(&self, account: &AccountId, version: u64) -> Duration {
        self.lock_shard(account).get_ended_expiry(account, version)
    }

    fn lock_shard(&self, account: &AccountId) -> MutexGuard<'_, Shard> {
        // The first bytes select the partition, and a node may serve few partitions.
        self.0[usize::from(account.0[31]) % SHARD_COUNT].lock()
    }
}

impl Shard {
    fn start_period(&mut self, now: Duration) {
        std::mem::swap(&mut self.current, &mut self.previous);
        self.current.clear();
        self.evicted_expiry = std::mem::replace(&mut self.previous_expiry, self.current_expiry);
        self.period_start = now;
    }

    fn get_ended_expiry(&self, account: &AccountId, version: u64) -> Duration {
        match self.current.get(account).or_else(|| self.previous.get(account)) {
            Some(leases) if leases.generation >= version => leases.earlier_expiry,
            Some(leases) => leases.expiry,
            None => self.evicted_expiry,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// All accounts are in one shard.
    fn build_account(index: usize) -> AccountId {
        let mut bytes = [0; 32];
        bytes[..size_of::<usize>()].copy_from_slice(&index.to_le_bytes());
        AccountId(bytes)
    }

    #[test]
    fn only_sessions_of_ended_generations_delay_an_acknowledgement() {
        let (leases, account) = (Leases::new(TableScale::default()), build_account(0));
        leases.record_session(&account, 1, 10 * SECOND);
        assert_eq!(leases.get_ended_expiry(&account, 1), Duration::ZERO);
        assert_eq!(leases.get_ended_expiry(&build_account(1), u64::MAX), Duration::ZERO);
        for time in [11, 12, 13] {
            assert_eq!(leases.get_ended_expiry(&account, 2), 10 * SECOND + LEASE_DURATION);
            leases.record_session(&account, 2, time * SECOND);
        }
        assert_eq!(leases.get_ended_expiry(&account, u64::MAX), 13 * SECOND + LEASE_DURATION);
    }

    #[test]
    fn full_table_stays_bounded_and_shortens_no_lease() {
        let (leases, account_count) =
            (Leases::new(TableScale::default()), 5 * MAX_PERIOD_ACCOUNT_COUNT);
        let get_time = |index| SECOND + Duration::from_micros(index as u64);
        for index in 0..account_count {
            leases.record_session(&build_account(index), 1, get_time(index));
        }
        // A session of the next generation must not hide the evicted one.
        leases.record_session(&build_account(0), 2, get_time(account_count));
        for index in 0..account_count {
            let expiry = leases.get_ended_expiry(&build_account(index), 2);
            assert!(expiry >= get_time(index) + LEASE_DURATION, "account {index}");
        }
        let shard = leases.lock_shard(&build_account(0));
        assert!(shard.current.len().max(shard.previous.len()) <= MAX_PERIOD_ACCOUNT_COUNT);
    }

    #[test]
    fn peak_load_delays_no_other_account() {
        let leases = Leases::new(TableScale::default());
        let interval = SECOND * SHARD_COUNT as u32 / 30_000;
        for index in 1..20_000 {
            leases.record_session(&build_account(index as usize), 1, index * interval);
            assert!(leases.get_ended_expiry(&build_account(0), u64::MAX) <= index * interval);
        }
    }
}
