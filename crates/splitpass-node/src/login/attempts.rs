//! The durable sliding log of one account's unconfirmed attempts.

mod entry;
mod expiries;
mod limits;
mod row;

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::time::Duration;

use splitpass_protocol::store::{LogPosition, Mutation, StoreError, Table, WriteBatch};
use splitpass_protocol::{AccountId, AttemptId};

use self::entry::UNCONFIRMABLE_BIT;
pub(crate) use self::entry::classify_entry;
pub(super) use self::entry::{Entry, EntryClass, EntryKey};
pub(crate) use self::expiries::Expiries;
pub(super) use self::limits::{Access, Class, Limits, Usage};
use self::row::Row;
use super::evaluations::{CredentialId, Evaluations, UnprovedEvaluation};
use super::proof::Proof;
use crate::Node;

/// From this many times L evaluations on, an entry stays for as long as its evaluation. The account's
/// holder could otherwise add L of them with each write.
const MAX_EVALUATION_FACTOR: usize = 8;

/// The unexpired entries and evaluations of one account. The second field is what the gauges have
/// counted for its row.
///
/// An attempt has one entry, at however many versions it is evaluated: one blinded element tests the
/// same password under every key.
#[derive(Debug, Default)]
pub(super) struct AttemptLog(Row, Expiries);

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
        let mut row = Row::decode_value(bytes)?;
        row.entries.retain(|entry| entry.get_expiry() > aging_time);
        row.evaluations.remove_where(|it| it.get_expiry() <= aging_time);
        let expiries = Expiries::new(&row.entries);
        Ok(Self(row, expiries))
    }

    /// Writes the log, or deletes its row if it is empty.
    pub(super) fn store(
        &mut self,
        node: &Node,
        account: &AccountId,
    ) -> Result<LogPosition, StoreError> {
        let position = node.store.write(WriteBatch(vec![self.build_mutation(account)]))?;
        self.update_gauges(node, account, &Limits::new(node.get_cluster().get_settings()));
        Ok(position)
    }

    /// As [`Self::store`] for each of `logs`, in one batch.
    pub(super) fn store_all(node: &Node, logs: Vec<(AccountId, Self)>) -> Result<(), StoreError> {
        if !logs.is_empty() {
            let mutations = logs.iter().map(|(account, log)| log.build_mutation(account));
            node.store.write(WriteBatch(mutations.collect()))?;
        }
        let limits = Limits::new(node.get_cluster().get_settings());
        logs.into_iter().for_each(|(account, mut log)| log.update_gauges(node, &account, &limits));
        Ok(())
    }

    fn build_mutation(&self, account: &AccountId) -> Mutation {
        let value = (!self.is_empty()).then(|| self.0.encode_value());
        Mutation { table: Table::Attempts, key: account.0.to_vec(), value }
    }

    fn update_gauges(&mut self, node: &Node, account: &AccountId, limits: &Limits) {
        let old_expiries = std::mem::replace(&mut self.1, Expiries::new(&self.0.entries));
        node.login.counters.gauges.record_write(account, &old_expiries, &self.1, limits);
    }

    pub(super) fn get_entries(&self) -> &[Entry] {
        &self.0.entries
    }

    pub(super) fn get_evaluations(&self) -> &Evaluations {
        &self.0.evaluations
    }

    pub(super) fn get_evaluations_mut(&mut self) -> &mut Evaluations {
        &mut self.0.evaluations
    }

    pub(super) fn clear(&mut self) {
        self.0 = Row::default();
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.entries.is_empty() && self.0.evaluations.get_all().is_empty()
    }

    /// Iterates over the evaluations whose entries were removed.
    pub(super) fn iter_residual(&self) -> impl Iterator<Item = &UnprovedEvaluation> {
        self.0.evaluations.get_all().iter().filter(|it| self.find_entry(&it.attempt).is_none())
    }

    /// Returns the expiries of all that counts against L, except `attempt`, if that includes a residual
    /// evaluation at `credential`. Otherwise the entries alone decide, and the result is empty.
    pub(super) fn list_expiries_with_residual(
        &self,
        attempt: Option<AttemptId>,
        credential: CredentialId,
        limits: &Limits,
    ) -> Vec<Duration> {
        let mut expiries: Vec<_> = (self.iter_residual())
            .filter(|it| it.credential == credential && Some(it.attempt) != attempt)
            .map(UnprovedEvaluation::get_expiry)
            .collect();
        if !expiries.is_empty() {
            expiries.extend(self.list_counted(attempt, limits).into_iter().map(Entry::get_expiry));
        }
        expiries
    }

    /// Returns whether `attempt` may be evaluated at `credential`, beside the residual evaluations.
    ///
    /// An attempt that `is_confirmed` gets no entry, so [`Self::permits`] does not apply to it.
    pub(super) fn permits_evaluation(
        &self,
        attempt: AttemptId,
        credential: CredentialId,
        is_confirmed: bool,
        limits: &Limits,
    ) -> bool {
        let evaluations = &self.0.evaluations;
        let has_no_new_entry = is_confirmed || evaluations.has_attempt(&attempt);
        let is_new = !evaluations.contains(&attempt, credential);
        self.list_expiries_with_residual(Some(attempt), credential, limits).len() < limits.total
            && (!is_confirmed || self.permits(attempt, Class::Owner, limits))
            && !(has_no_new_entry && is_new && self.has_max_evaluations(limits))
    }

    fn has_max_evaluations(&self, limits: &Limits) -> bool {
        self.0.evaluations.get_all().len() >= MAX_EVALUATION_FACTOR * limits.total
    }

    pub(super) fn find_entry(&self, attempt: &AttemptId) -> Option<&Entry> {
        self.0.entries.iter().find(|entry| entry.key.attempt == *attempt)
    }

    /// Returns the entries that occupy capacity, except that of `attempt`. Unproved ones count only
    /// as far as they fit outside the owner's part, and anonymous ones as far as they fit in the open one.
    ///
    /// A rebuild imports three peers' entries, but this operator cannot have answered more of them
    /// than that. Counting them all would let a botnet fill the reserved parts.
    pub(super) fn list_counted(&self, attempt: Option<AttemptId>, limits: &Limits) -> Vec<&Entry> {
        let mut entries: Vec<_> =
            self.0.entries.iter().filter(|entry| Some(entry.key.attempt) != attempt).collect();
        if entries.len() > limits.open {
            keep_latest(&mut entries, limits.open, Entry::is_anonymous);
            keep_latest(&mut entries, limits.get_shared_count(), Entry::is_unproved);
        }
        entries
    }

    /// Returns whether `attempt` may be evaluated in `class`. This rule alone bounds the guesses.
    ///
    /// It applies to renewals too. After a rebuild the log can exceed a part of the limit with
    /// entries that only peers evaluated, and renewing those would add to this operator's answers.
    pub(super) fn permits(&self, attempt: AttemptId, class: Class, limits: &Limits) -> bool {
        let Usage { open, ticket, owner, .. } =
            Usage::new(&self.list_counted(Some(attempt), limits), 0);
        open + ticket + owner < limits.total
            && (class == Class::Owner || open + ticket < limits.get_shared_count())
            && (class != Class::Open || open < limits.open)
    }

    /// Adds or renews the entry of `key.attempt`, so that it lasts until at least `expiry`. The entry
    /// moves to `class`, because only that part has admitted the renewal.
    ///
    /// `is_covered(key, version)` tells whether a proof at `version` would remove an entry with `key`.
    pub(super) fn record(
        &mut self,
        key: EntryKey,
        class: EntryClass,
        proof: Proof,
        expiry: Duration,
        is_covered: impl Fn(EntryKey, u64) -> bool,
    ) -> Entry {
        let expiry_ms = u64::try_from(expiry.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX);
        let is_renewed = self.0.evaluations.has_attempt(&key.attempt);
        let mut entry = Entry { key, class, proof, expiry_ms, is_renewed };
        // A row of release 0.2.0 has one entry for each version.
        for existing in
            self.0.entries.extract_if(.., |existing| existing.key.attempt == key.attempt)
        {
            entry = Entry {
                key: existing.key.merge(entry.key, &is_covered),
                class: existing.class.merge(entry.class),
                proof: existing.proof.merge(entry.proof, &key.attempt),
                expiry_ms: existing.expiry_ms.max(entry.expiry_ms),
                is_renewed: true,
            };
        }
        self.0.entries.push(entry);
        entry
    }

    /// Verifies the proofs of a log that a rebuild has overfilled, so that false ones stop counting.
    /// Returns whether the log changed.
    pub(super) fn resolve_proofs(&mut self, limits: &Limits) -> bool {
        let is_shared = |entry: &&mut Entry| entry.class != EntryClass::Owner;
        let shared_entries: Vec<_> = self.0.entries.iter_mut().filter(is_shared).collect();
        let open_count = shared_entries.iter().filter(|it| it.class != EntryClass::Ticket).count();
        if shared_entries.len() <= limits.get_shared_count() && open_count <= limits.open {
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
        let is_removed = self.remove_where(|entry| entry == recorded && !entry.is_renewed);
        self.0.evaluations.remove_where(|it| is_removed && it.attempt == recorded.key.attempt);
        is_removed
    }

    /// Applies a proof of `attempt`, which covers the entries that `is_covered` accepts, and the
    /// evaluation at `credential` if it names one. Returns whether the log changed.
    pub(super) fn apply_proof(
        &mut self,
        attempt: &AttemptId,
        credential: Option<CredentialId>,
        is_covered: impl Fn(EntryKey) -> bool,
        limits: &Limits,
    ) -> bool {
        let is_changed = credential.is_some_and(|it| self.0.evaluations.remove_proved(attempt, it));
        if self.has_max_evaluations(limits) && self.0.evaluations.has_attempt(attempt) {
            return is_changed;
        }
        self.remove_confirmed(|key| key.attempt == *attempt && is_covered(*key)) || is_changed
    }

    /// Removes the entries for which `is_confirmed` holds. Returns whether there were any.
    fn remove_confirmed(&mut self, is_confirmed: impl Fn(&EntryKey) -> bool) -> bool {
        self.remove_where(|entry| is_confirmed(&entry.key))
    }

    /// Keeps the `count` entries that expire last. They count in full, even with false proofs, so
    /// they block every request until the dropped ones have expired. They become
    /// unconfirmable: a source could otherwise list logins of its own.
    pub(super) fn truncate(&mut self, count: usize) {
        if self.0.entries.len() > count {
            keep_latest(&mut self.0.entries, count, |_| true);
            for entry in &mut self.0.entries {
                entry.class = EntryClass::Owner;
                entry.key.version |= UNCONFIRMABLE_BIT;
            }
        }
    }

    fn remove_where(&mut self, predicate: impl Fn(&Entry) -> bool) -> bool {
        self.0.entries.extract_if(.., |entry| predicate(entry)).count() > 0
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

impl Node {
    /// Returns the number of unconfirmed attempts that count against `account` at this node.
    pub fn count_attempts(&self, account: &AccountId) -> Result<usize, StoreError> {
        Ok(AttemptLog::load(self, account)?.0.entries.len())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use splitpass_crypto::Digest;
    use splitpass_protocol::cluster::Settings;

    use super::*;

    pub const EXPIRY: Duration = Duration::from_secs(3690);

    pub fn build_key(index: u8) -> EntryKey {
        EntryKey { attempt: AttemptId([index; 32]), version: 1 }
    }

    /// Records `key` for an account whose every write was a reset.
    fn record(log: &mut AttemptLog, key: EntryKey, class: Class) -> Entry {
        log.record(key, class.into(), Proof::Absent, EXPIRY, |key, version| key.version == version)
    }

    pub fn build_log(open_count: u8, owner_count: u8) -> AttemptLog {
        let mut log = AttemptLog::default();
        for index in 0..open_count + owner_count {
            let class = if index < open_count { Class::Open } else { Class::Owner };
            record(&mut log, build_key(index), class);
        }
        log
    }

    #[test]
    fn overfull_log_permits_only_the_owners_part() {
        let limits = Limits::new(&Settings::default());
        assert!(build_log(8, 4).permits(build_key(0).attempt, Class::Open, &limits));
        assert!(!build_log(9, 0).permits(build_key(0).attempt, Class::Open, &limits));
        assert!(build_log(24, 3).permits(build_key(0).attempt, Class::Owner, &limits));
        assert!(!build_log(24, 4).permits(build_key(0).attempt, Class::Owner, &limits));
        assert!(!build_log(0, 13).permits(build_key(0).attempt, Class::Owner, &limits));
    }

    #[test]
    fn renewed_entry_is_not_rolled_back() {
        let mut log = AttemptLog::default();
        let first = record(&mut log, build_key(0), Class::Open);
        let second = record(&mut log, build_key(0), Class::Open);
        assert!(!log.roll_back(&first) && !log.roll_back(&second));
        let other = record(&mut log, build_key(1), Class::Open);
        assert!(log.roll_back(&other));
        assert_eq!(log.get_entries(), [second]);
    }

    #[test]
    fn renewal_merges_the_entries_that_release_0_2_0_kept_for_each_version() {
        let mut log = build_log(1, 0);
        let key = EntryKey { version: 2, ..build_key(0) };
        log.0.entries.push(Entry { key, ..log.0.entries[0] });
        let entry = record(&mut log, key, Class::Open);
        assert_eq!(log.get_entries(), [entry]);
        assert!(!log.remove_confirmed(|key| key.version <= 2));
    }

    #[test]
    fn evaluations_at_ever_new_credentials_fill_a_bounded_row() {
        let (limits, mut log) = (Limits::new(&Settings::default()), AttemptLog::default());
        for index in 0..=u8::MAX {
            let (key, credential) = (build_key(index), Digest([index; 32]).into());
            if log.permits(key.attempt, Class::Owner, &limits) {
                assert!(log.permits_evaluation(key.attempt, credential, false, &limits));
                record(&mut log, key, Class::Owner);
                log.0.evaluations.record(key.attempt, credential, EXPIRY);
                log.apply_proof(&key.attempt, None, |_| true, &limits);
            }
        }
        assert_eq!(log.0.evaluations.get_all().len(), 9 * limits.total - 1);
        let (attempt, credential) = (build_key(0).attempt, Digest([1; 32]).into());
        assert!(!log.permits_evaluation(attempt, credential, false, &limits));
    }
}
