//! The durable sliding log of one account's unconfirmed attempts.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::encoding::{decode, hash_with_domain};
use splitpass_protocol::statement::Confirmation;
use splitpass_protocol::store::{LogPosition, StoreError, Table, WriteBatch};
use splitpass_protocol::ticket::Action;
use splitpass_protocol::{AccountId, AttemptId};

use super::census::Expiries;
use super::proof::Proof;
use crate::Node;

/// The guess limit's parameters, derived from the cluster's settings.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    /// L: the most entries of all classes.
    pub total: usize,
    /// The most entries of [`Class::Open`].
    pub open: usize,
    /// The most entries of [`Class::Ticket`]. It is 0 unless a registrar has [`Action::Admit`].
    ticket: usize,
    /// How many of the last entries are held for the first login with a newly set password.
    held: usize,
    /// Below this many entries and reservations, a start is evaluated without a reservation.
    pub immediate: usize,
    /// How long an entry counts after its latest answer.
    pub attempt_lifetime: Duration,
    /// The largest difference between a start's timestamp and the node's time.
    pub context_lifetime: Duration,
}

/// The part of the guess limit that an entry occupies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Class {
    /// Available to any request.
    Open,
    /// Available only with a signature by the device key or the recovery key.
    Owner,
    /// Available only with an `admit` ticket.
    Ticket,
}

/// An account's entries and reservations in each class.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    open: usize,
    ticket: usize,
    owner: usize,
    /// Whether the entries that are held for a newly set password are available.
    is_new_password: bool,
}

/// What decides how much of the guess limit a start may use.
#[derive(Clone, Copy, Debug)]
pub(super) struct Access {
    /// The class that the start has a verified proof for.
    pub class: Class,
    /// The version that set the account's password, or 0 without an account.
    pub generation: u64,
}

/// Identifies an entry. Evaluations with equal keys test the same guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EntryKey {
    pub attempt: AttemptId,
    pub version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub key: EntryKey,
    pub class: Class,
    pub proof: Proof,
    /// Milliseconds on the aging clock.
    expiry_ms: u64,
    /// Whether more than one answer may depend on the entry, which forbids a rollback.
    is_renewed: bool,
}

/// The unexpired entries of one account: its row in [`Table::Attempts`]. The second field is what
/// the census has counted for that row.
#[derive(Debug, Default)]
pub(super) struct AttemptLog(Vec<Entry>, Expiries);

impl Limits {
    pub(super) fn new(settings: &Settings) -> Self {
        let total = settings.guess_limit as usize;
        let shared = total - total / 3;
        let open = if settings.has_action(Action::Admit) { total.div_ceil(2) } else { shared };
        Self {
            total,
            open,
            ticket: shared - open,
            // The owner's part must keep an entry for an unchanged password.
            held: usize::from(total / 3 >= 2),
            immediate: (total / 4).max(1),
            attempt_lifetime: settings.get_attempt_lifetime(),
            context_lifetime: settings.get_context_lifetime(),
        }
    }

    /// Returns whether `class` has capacity beside `usage`. That implies [`AttemptLog::permits`].
    pub(super) fn has_capacity(&self, class: Class, usage: &Usage) -> bool {
        let Usage { open, ticket, owner, is_new_password } = *usage;
        let used_count = open + ticket + owner;
        // Open entries exceed their part after a rebuild, and after tickets are first enabled.
        let free_ticket_count = self.ticket.saturating_sub(ticket + open.saturating_sub(self.open));
        let held_count = if is_new_password { 0 } else { self.held };
        match class {
            Class::Open => {
                open + owner < self.open
                    && open + ticket < self.get_shared_count()
                    && used_count < self.total
            }
            Class::Ticket => free_ticket_count > 0 && used_count < self.total,
            Class::Owner => used_count + free_ticket_count + held_count < self.total,
        }
    }

    /// Returns the most entries outside the owner's part.
    fn get_shared_count(&self) -> usize {
        self.open + self.ticket
    }
}

impl Class {
    /// Returns whether a start whose proof grants this class may use the part `class`.
    pub(super) fn includes(self, class: Self) -> bool {
        class == Self::Open || class == self
    }

    /// Returns the class of an entry that was admitted as both.
    fn merge(self, other: Self) -> Self {
        if self == Self::Open || other == Self::Owner { other } else { self }
    }
}

impl Usage {
    /// Counts `entries`, for a start at the password that `generation` set.
    ///
    /// An owner who fills the limit with typos and then resets must be able to log in. The held
    /// entries therefore open once a password is set, until an attempt at it uses the owner's part.
    pub(super) fn new(entries: &[&Entry], generation: u64) -> Self {
        let is_previous = |entry: &&Entry| entry.key.version < generation;
        let is_new_password = entries.iter().any(is_previous)
            && entries.iter().filter(|entry| entry.class == Class::Owner).all(is_previous);
        let mut usage = Self { open: 0, ticket: 0, owner: 0, is_new_password };
        entries.iter().for_each(|entry| *usage.get_count_mut(entry.class) += 1);
        usage
    }

    pub(super) fn get_count_mut(&mut self, class: Class) -> &mut usize {
        match class {
            Class::Open => &mut self.open,
            Class::Ticket => &mut self.ticket,
            Class::Owner => &mut self.owner,
        }
    }
}

impl Entry {
    /// Returns whether no operator can have admitted this entry's guess to [`Class::Owner`].
    fn is_unproved(&self) -> bool {
        self.class != Class::Owner && self.proof == Proof::Absent
    }

    /// Returns the end of the entry's lifetime on the aging clock.
    pub(super) fn get_expiry(&self) -> Duration {
        Duration::from_millis(self.expiry_ms)
    }

    /// Returns how far the latest answer is from `stamp`, the current [`Node::get_aging_stamp`].
    pub(super) fn get_age(&self, limits: &Limits, stamp: Duration) -> Duration {
        self.get_expiry().abs_diff(stamp + limits.attempt_lifetime)
    }
}

impl AttemptLog {
    /// Reads the log of `account`. A caller that stores it again holds the account's lock.
    pub(super) fn load(node: &Node, account: &AccountId) -> Result<Self, StoreError> {
        match node.store.get(Table::Attempts, &account.0)? {
            Some(bytes) => Self::decode(&bytes, node.get_aging_time()),
            None => Ok(Self::default()),
        }
    }

    /// Decodes a row without the entries that have expired at `aging_time`.
    pub(super) fn decode(bytes: &[u8], aging_time: Duration) -> Result<Self, StoreError> {
        let mut entries: Vec<Entry> = decode(bytes)?;
        entries.retain(|entry| entry.get_expiry() > aging_time);
        let expiries = Expiries::new(&entries);
        Ok(Self(entries, expiries))
    }

    /// Writes the log, or deletes its row if it is empty.
    pub(super) fn store(
        &mut self,
        node: &Node,
        account: &AccountId,
    ) -> Result<LogPosition, StoreError> {
        let mut batch = WriteBatch::default();
        if self.0.is_empty() {
            batch.delete(Table::Attempts, &account.0);
        } else {
            batch.put(Table::Attempts, &account.0, &self.0);
        }
        let position = node.store.write(batch)?;
        let old_expiries = std::mem::replace(&mut self.1, Expiries::new(&self.0));
        let limits = Limits::new(node.get_cluster().get_settings());
        node.login.counters.census.record_write(account, &old_expiries, &self.1, &limits);
        Ok(position)
    }

    pub(super) fn get_entries(&self) -> &[Entry] {
        &self.0
    }

    pub(super) fn find_entry(&self, key: &EntryKey) -> Option<&Entry> {
        self.0.iter().find(|entry| entry.key == *key)
    }

    /// Returns the entries other than `key` that occupy capacity. Unproved ones count only as far
    /// as they fit outside the owner's part.
    ///
    /// A rebuild imports three peers' entries, but this operator cannot have answered more unproved
    /// ones than that. Counting them all would let a botnet fill the owner's part.
    pub(super) fn list_counted(&self, key: Option<EntryKey>, limits: &Limits) -> Vec<&Entry> {
        let mut entries: Vec<_> = self.0.iter().filter(|entry| Some(entry.key) != key).collect();
        if entries.len() > limits.get_shared_count() {
            keep_latest(&mut entries, limits.get_shared_count(), Entry::is_unproved);
        }
        entries
    }

    /// Returns whether `key` may be evaluated in `class`. This rule alone bounds the guesses.
    ///
    /// It applies to renewals too. After a rebuild the log can exceed the limit with entries that
    /// only peers evaluated, and renewing those would give this operator more than L answers.
    pub(super) fn permits(&self, key: EntryKey, class: Class, limits: &Limits) -> bool {
        let entries = self.list_counted(Some(key), limits);
        let shared_entries = entries.iter().filter(|entry| entry.class != Class::Owner);
        entries.len() < limits.total
            && (class == Class::Owner || shared_entries.count() < limits.get_shared_count())
    }

    /// Adds or renews the entry of `key`, so that it lasts until at least `expiry`.
    pub(super) fn record(
        &mut self,
        key: EntryKey,
        class: Class,
        proof: Proof,
        expiry: Duration,
    ) -> Entry {
        let expiry_ms = u64::try_from(expiry.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX);
        let entry = Entry { key, class, proof, expiry_ms, is_renewed: false };
        match self.0.iter_mut().find(|existing| existing.key == key) {
            Some(existing) => {
                let expiry_ms = expiry_ms.max(existing.expiry_ms);
                let class = existing.class.merge(class);
                let proof = existing.proof.merge(proof, &key.attempt);
                *existing = Entry { key, class, proof, expiry_ms, is_renewed: true };
                *existing
            }
            None => {
                self.0.push(entry);
                entry
            }
        }
    }

    /// Moves the entry of `old_key` to `new_key`, which tests the same guess.
    pub(super) fn replace_key(&mut self, old_key: EntryKey, new_key: EntryKey) {
        for entry in self.0.iter_mut().filter(|entry| entry.key == old_key) {
            entry.key = new_key;
        }
    }

    /// Verifies the proofs of a log that a rebuild has overfilled, so that false ones stop counting.
    /// Returns whether the log changed.
    pub(super) fn resolve_proofs(&mut self, limits: &Limits) -> bool {
        let is_shared = |entry: &&mut Entry| entry.class != Class::Owner;
        let shared_entries: Vec<_> = self.0.iter_mut().filter(is_shared).collect();
        if shared_entries.len() <= limits.get_shared_count() {
            return false;
        }
        let mut is_changed = false;
        for entry in shared_entries {
            is_changed |= matches!(entry.proof, Proof::Unverified { .. });
            entry.proof = entry.proof.resolve(&entry.key.attempt);
        }
        is_changed
    }

    /// Removes `recorded`, whose answer never left, unless another answer may depend on it.
    pub(super) fn roll_back(&mut self, recorded: &Entry) -> bool {
        self.remove_where(|entry| entry == recorded && !entry.is_renewed)
    }

    /// Removes the entries for which `is_confirmed` holds. Returns whether there were any.
    pub(super) fn remove_confirmed(&mut self, is_confirmed: impl Fn(&EntryKey) -> bool) -> bool {
        self.remove_where(|entry| is_confirmed(&entry.key))
    }

    /// Keeps the `count` entries that expire last. They count in full, even with false proofs, so
    /// they block every request until the dropped ones have expired. Their attempts are replaced
    /// by hashes that nothing confirms: a source could otherwise list logins of its own.
    pub(super) fn truncate(&mut self, count: usize) {
        if self.0.len() > count {
            keep_latest(&mut self.0, count, |_| true);
            for entry in &mut self.0 {
                entry.class = Class::Owner;
                entry.key.attempt =
                    AttemptId(hash_with_domain("splitpass/1/overflow", &entry.key).0);
            }
        }
    }

    fn remove_where(&mut self, predicate: impl Fn(&Entry) -> bool) -> bool {
        self.0.extract_if(.., |entry| predicate(entry)).count() > 0
    }
}

/// Removes the entries that satisfy `predicate`, except for the `count` that expire last.
fn keep_latest(entries: &mut Vec<impl Borrow<Entry>>, count: usize, predicate: fn(&Entry) -> bool) {
    entries.sort_by_key(|entry| Reverse(entry.borrow().expiry_ms));
    let mut match_count = 0;
    entries.retain(|entry| {
        let is_match = predicate(entry.borrow());
        match_count += usize::from(is_match);
        !is_match || match_count <= count
    });
}

impl EntryKey {
    /// Returns the confirmation that removes this entry of `account`.
    pub(super) fn to_confirmation(self, account: AccountId) -> Confirmation {
        Confirmation { account, attempt: self.attempt, version: self.version }
    }
}

impl From<&Confirmation> for EntryKey {
    fn from(confirmation: &Confirmation) -> Self {
        Self { attempt: confirmation.attempt, version: confirmation.version }
    }
}

impl Node {
    /// Returns the number of unconfirmed attempts that count against `account` at this node.
    pub fn count_attempts(&self, account: &AccountId) -> Result<usize, StoreError> {
        Ok(AttemptLog::load(self, account)?.0.len())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub const EXPIRY: Duration = Duration::from_secs(3690);

    pub fn build_key(index: u8) -> EntryKey {
        EntryKey { attempt: AttemptId([index; 32]), version: 1 }
    }

    pub fn build_log(open_count: u8, owner_count: u8) -> AttemptLog {
        let mut log = AttemptLog::default();
        for index in 0..open_count + owner_count {
            let class = if index < open_count { Class::Open } else { Class::Owner };
            log.record(build_key(index), class, Proof::Absent, EXPIRY);
        }
        log
    }

    #[test]
    fn overfull_log_permits_only_the_owners_part() {
        let limits = Limits::new(&Settings::default());
        assert!(build_log(8, 4).permits(build_key(0), Class::Open, &limits));
        assert!(!build_log(9, 0).permits(build_key(0), Class::Open, &limits));
        assert!(build_log(24, 3).permits(build_key(0), Class::Owner, &limits));
        assert!(!build_log(24, 4).permits(build_key(0), Class::Owner, &limits));
        assert!(!build_log(0, 13).permits(build_key(0), Class::Owner, &limits));
    }

    #[test]
    fn renewed_entry_is_not_rolled_back() {
        let mut log = AttemptLog::default();
        let first = log.record(build_key(0), Class::Open, Proof::Absent, EXPIRY);
        let second = log.record(build_key(0), Class::Open, Proof::Absent, EXPIRY);
        assert!(!log.roll_back(&first) && !log.roll_back(&second));
        let other = log.record(build_key(1), Class::Open, Proof::Absent, EXPIRY);
        assert!(log.roll_back(&other));
        assert_eq!(log.get_entries(), [second]);
    }

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Vec<Entry>>("version-1/row-attempts");
        splitpass_fixtures::check_encoding::<Vec<Entry>>("version-2/row-attempts");
        splitpass_fixtures::check_encoding::<Vec<EntryKey>>("version-1/row-confirmations");
    }
}
