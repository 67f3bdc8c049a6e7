//! How a record is split between `Table::Logins` and `Table::Records`, and the indexes that follow it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_crypto::{Digest, SealedShare};
use splitpass_protocol::account::{Credential, LiveAccount, WriteIntent, WriteKind};
use splitpass_protocol::encoding::{DecodeError, decode, read_extension, write_extension};
use splitpass_protocol::store::{Row, Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{AccountId, Epochs, OPERATOR_COUNT, OperatorIndex};

use super::attestation::AttestedRecord;
use super::bucket_tree::BucketTree;
use super::encoding::read_last_field;
use super::feed::FeedCursor;
use super::lineage::{
    ExportedLineage, LatestWrites, Lineage, MAX_BALLOT_SKEW, TicketRefreshes, write_lineage,
};
use super::login_record::{LocalShare, OpenedCredential};
use super::share_copies::ShareCopies;
use super::summary::{Bucket, BucketRange, ShareStatus, Summary, get_bucket};
use super::{
    AccountState, Certificate, KeyState, LoginCredential, LoginRecord, RecentWrite, Record,
    RecordVersion,
};
use crate::{Node, NodeParameters};

/// Lost digests are computed from this many scans, because all records may exceed the memory.
const REBUILD_PART_COUNT: usize = 256;

/// The value in [`Table::Records`]: what the account's [`LoginRecord`] lacks.
#[derive(Clone, Debug)]
pub(crate) struct RecordRow {
    version: u64,
    digest: Digest,
    pub(super) account_key: Option<KeyState>,
    predecessor: Option<Digest>,
    recent_writes: Vec<RecentWrite>,
    write_certificate: Option<Certificate>,
    abort_certificate: Option<Certificate>,
    shares: Option<(ShareStatus, [SealedShare; OPERATOR_COUNT])>,
    pub(crate) share_copies: ShareCopies,
    pub(crate) lineage: Option<Lineage>,
}

impl BorshSerialize for RecordRow {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.digest).serialize(writer)?;
        write_extension(writer, &self.account_key, &self.predecessor)?;
        (&self.recent_writes, self.write_certificate, self.abort_certificate).serialize(writer)?;
        let share_copies = Some(&self.share_copies).filter(|copies| !copies.is_empty());
        write_extension(writer, &share_copies, &self.shares)?;
        write_lineage(&self.lineage, writer)
    }
}

impl BorshDeserialize for RecordRow {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, digest) = BorshDeserialize::deserialize_reader(reader)?;
        let (account_key, predecessor) = read_extension(reader)?;
        let (recent_writes, write_certificate, abort_certificate) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (share_copies, shares) = read_extension(reader)?;
        Ok(Self {
            version,
            digest,
            account_key,
            predecessor,
            recent_writes,
            write_certificate,
            abort_certificate,
            shares,
            share_copies: share_copies.unwrap_or_default(),
            lineage: read_last_field(reader)?,
        })
    }
}

/// The node's digests and the end of its feed, as last written to the store.
pub(crate) struct Index {
    buckets: Mutex<BucketTree>,
    /// The total of [`Bucket::count_missing_shares`], which logins read without the lock.
    missing_share_count: AtomicU64,
    /// Held while writing, so that the feed's order is the log's order.
    feed_end: Mutex<FeedCursor>,
}

/// Changes to records, with the matching changes to the indexes. The creator holds the lock of the
/// records' partition from the first read until [`Self::commit`], and changes each account once.
pub(crate) struct RecordBatch<'a> {
    node: &'a Node,
    pub(crate) batch: WriteBatch,
    buckets: BTreeMap<u16, Bucket>,
    pub(crate) feed_entries: Vec<(AccountId, RecordVersion)>,
}

impl RecordRow {
    pub(crate) fn read(node: &Node, account: &AccountId) -> Result<Option<Self>, StoreError> {
        node.store.read(Table::Records, &account.0)
    }

    /// Returns the first `limit` rows in `accounts`.
    pub(crate) fn scan(
        node: &Node,
        accounts: &RangeInclusive<AccountId>,
        limit: usize,
    ) -> Result<Vec<(AccountId, Self)>, StoreError> {
        let rows =
            node.store.scan(Table::Records, &accounts.start().0, &accounts.end().0, limit)?;
        rows.iter().map(Self::decode_row).collect()
    }

    /// Returns the rows in `range` that were not lost to corruption.
    pub(crate) fn scan_remaining(
        store: &dyn Store,
        range: BucketRange,
    ) -> Result<BTreeMap<AccountId, Self>, StoreError> {
        let (first, last) = range.get_accounts().into_inner();
        let rows = store.scan_remaining(Table::Records, &first.0, &last.0)?;
        rows.iter().map(Self::decode_row).collect()
    }

    fn decode_row((key, value): &Row) -> Result<(AccountId, Self), StoreError> {
        Ok((AccountId(parse_key(key)?), decode(value)?))
    }

    /// Divides `record`, whose state has `digest`, into its two rows.
    pub(crate) fn split_record(
        node: &Node,
        record: &Record,
        digest: Digest,
        OpenedCredential { share, credential_digest }: OpenedCredential,
    ) -> (Self, LoginRecord) {
        let Record { state, write_certificate, abort_certificate, .. } = record.clone();
        let AccountState { version, predecessor, recent_writes, live, account_key, history } =
            state;
        let shares = live.as_ref().map(|LiveAccount { credential, .. }| {
            (share.get_status(&credential.header, node.operator), credential.sealed_shares)
        });
        let account = live.map(|live| LoginCredential {
            subject: live.subject,
            generation: live.generation,
            recovery_key: live.recovery_key,
            credential_digest,
            header: live.credential.header,
            encrypted_share: share.into_ciphertext(),
        });
        let row = Self {
            version,
            digest,
            account_key,
            predecessor,
            recent_writes,
            write_certificate,
            abort_certificate,
            shares,
            share_copies: ShareCopies::new(),
            lineage: Some(Lineage::new(node)),
        };
        let abort_count = row.get_version().abort_count;
        (row, LoginRecord { version, abort_count, history, account })
    }

    /// Reverses [`Self::split_record`]. Returns `None` if the rows are from different versions.
    pub(crate) fn join_record(self, account: AccountId, login: LoginRecord) -> Option<Record> {
        let live = login.account.zip(self.shares).map(|(live, (_, sealed_shares))| LiveAccount {
            subject: live.subject,
            generation: live.generation,
            recovery_key: live.recovery_key,
            credential: Credential { header: live.header, sealed_shares },
        });
        let Self {
            version,
            account_key,
            predecessor,
            recent_writes,
            write_certificate,
            abort_certificate,
            ..
        } = self;
        let history = login.history;
        let state =
            AccountState { version, predecessor, recent_writes, live, account_key, history };
        (state.compute_digest() == self.digest).then_some(Record {
            account,
            state,
            write_certificate,
            abort_certificate,
        })
    }

    pub(crate) fn to_attested_record(&self, account: AccountId) -> AttestedRecord {
        let Self { digest: state_digest, write_certificate, abort_certificate, .. } = *self;
        AttestedRecord { account, state_digest, write_certificate, abort_certificate }
    }

    pub(crate) fn get_version(&self) -> RecordVersion {
        let (write, abort) = (self.write_certificate.as_ref(), self.abort_certificate.as_ref());
        RecordVersion::new(self.version, self.digest, write, abort)
    }

    fn build_bucket(&self, account: &AccountId) -> Bucket {
        let copies = self.share_copies.iter();
        Bucket {
            copy_counts: copies.map(|(owner, copy)| ((*owner, copy.key_id), 1)).collect(),
            ..Bucket::from_record(account, &self.get_version(), self.get_share_status())
        }
    }

    pub(crate) fn get_share_status(&self) -> Option<ShareStatus> {
        self.shares.as_ref().map(|(status, _)| *status)
    }

    /// Puts `share` into this row and into `login`, the other row of the same record.
    pub(crate) fn set_share(&mut self, node: &Node, login: &mut LoginRecord, share: LocalShare) {
        if let (Some((status, _)), Some(credential)) = (&mut self.shares, &mut login.account) {
            *status = share.get_status(&credential.header, node.operator);
            credential.encrypted_share = share.into_ciphertext();
        }
    }
}

impl RecordRow {
    /// Returns the epochs of the earliest known ballot that decided the state's generation.
    pub(crate) fn get_generation_epochs(&self, node: &Node) -> Option<Epochs> {
        (self.lineage.as_ref())
            .and_then(|lineage| lineage.find_generation_epochs(node.operator))
            .or(self.get_version().decided_at.map(|(_, ballot)| ballot.epochs))
    }

    /// Takes what applies to `record`, which this row stores, from the `held` row that it replaces.
    pub(super) fn inherit_lineage(&mut self, node: &Node, record: &Record, held: &Self) {
        let (state, held_digest) = (&record.state, held.get_version().digest);
        if self.get_version().digest == held_digest {
            self.lineage = held.lineage.clone().or(self.lineage.take());
            return;
        }
        // A row that is lost to corruption must not prevent its own repair.
        let held_login = node.store.read::<LoginRecord>(Table::Logins, &record.account.0);
        let (Some(RecentWrite { kind, .. }), Some(certificate), Ok(Some(held_login)), true) = (
            state.recent_writes.first().copied(),
            record.write_certificate,
            held_login,
            state.predecessor == Some(held_digest),
        ) else {
            return;
        };
        let [held_time, new_time] = [held_login.history, state.history]
            .map(|history| history.map(|it| it.write_time).unwrap_or_default());
        let Lineage { refreshes, latest_writes, .. } = held.lineage.clone().unwrap_or_default();
        let lineage = self.lineage.get_or_insert_with(|| Lineage::new(node));

        // A `write_time` that is ahead of the ballot hides the time of the write and of its ticket.
        let ballot_time = certificate.ballot.time;
        let time = if new_time > held_time { new_time } else { ballot_time };
        lineage.latest_writes = Some(LatestWrites::add_write(latest_writes, held_time, time, kind));
        if kind == WriteKind::Refresh && new_time <= ballot_time + MAX_BALLOT_SKEW {
            lineage.refreshes = TicketRefreshes::add_refresh(refreshes, held_time, new_time);
        }
        if kind.keeps_password() {
            lineage.generation_epochs =
                Vec::from_iter(held.get_generation_epochs(node).map(|it| (node.operator, it)));
        }
    }

    /// Returns the generation epochs, if the row's certificate does not have them.
    pub(crate) fn export_lineage(
        &self,
        node: &Node,
        account: AccountId,
    ) -> Option<ExportedLineage> {
        let (version, generation_epochs) = (self.get_version(), self.get_generation_epochs(node)?);
        let exported = ExportedLineage { account, digest: version.digest, generation_epochs };
        (version.decided_at?.1.epochs != generation_epochs).then_some(exported)
    }
}

impl KeyState {
    /// Returns the account's key. The caller holds the account's lock.
    ///
    /// It is in `Table::Records`, which a login reads only if it asks for the key.
    pub(crate) fn read(node: &Node, account: &AccountId) -> Result<Option<Self>, StoreError> {
        Ok(RecordRow::read(node, account)?.and_then(|row| row.account_key))
    }
}

/// Returns the account's record, which is [`Record::new`] for an unused name. The caller holds the
/// account's lock.
pub(crate) fn read_record(node: &Node, account: &AccountId) -> Result<Record, StoreError> {
    let Some(row) = RecordRow::read(node, account)? else {
        return Ok(Record::new(*account));
    };
    let login = node.store.read(Table::Logins, &account.0)?;
    login.and_then(|login| row.join_record(*account, login)).ok_or_else(|| {
        DecodeError::Malformed(format!("the record of account {account} fails its digest")).into()
    })
}

/// Returns the sealed shares in a stored value of [`Table::Records`], for an audit of a node's files.
pub fn decode_sealed_shares(value: &[u8]) -> Option<[SealedShare; OPERATOR_COUNT]> {
    Some(decode::<RecordRow>(value).ok()?.shares?.1)
}

/// As [`decode_sealed_shares`], for the account key.
pub fn decode_key_state(value: &[u8]) -> Option<KeyState> {
    decode::<RecordRow>(value).ok()?.account_key
}

/// Returns the position of the account's record in the adoption order.
pub(crate) fn read_version(
    node: &Node,
    account: &AccountId,
) -> Result<Option<RecordVersion>, StoreError> {
    Ok(RecordRow::read(node, account)?.map(|row| row.get_version()))
}

/// Returns the kind of the write that created `version`, if it is among the account's recent ones.
pub(crate) fn read_write_kind(
    node: &Node,
    account: &AccountId,
    version: u64,
) -> Result<Option<WriteKind>, StoreError> {
    Ok(RecordRow::read(node, account)?.and_then(|row| {
        let index = usize::try_from(row.version.checked_sub(version)?).ok()?;
        Some(row.recent_writes.get(index)?.kind)
    }))
}

/// Returns whether `intent` is among the account's recent writes.
pub(crate) fn is_committed(
    node: &Node,
    account: &AccountId,
    intent: &WriteIntent,
) -> Result<bool, StoreError> {
    let row = RecordRow::read(node, account)?;
    Ok(row.is_some_and(|row| row.recent_writes.contains(&RecentWrite::from(intent))))
}

/// Writes the end of the feed again.
pub(crate) fn rewrite_feed_end(node: &Node) -> Result<(), StoreError> {
    let feed_end = node.records.index.feed_end.lock();
    let mut batch = WriteBatch::default();
    feed_end.append_entries(&[], &mut batch);
    node.store.write(batch).map(drop)
}

fn compute_buckets<'a>(
    rows: impl Iterator<Item = (&'a AccountId, &'a RecordRow)>,
) -> BTreeMap<u16, Bucket> {
    let mut buckets = BTreeMap::<_, Bucket>::new();
    for (account, row) in rows {
        buckets.entry(get_bucket(account)).or_default().add_bucket(&row.build_bucket(account));
    }
    buckets
}

impl Index {
    pub(crate) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let rows = parameters.store.scan_remaining(Table::Digests, &[0; 2], &[0xff; 2])?;
        let mut buckets = BucketTree::default();
        for (key, value) in rows {
            buckets.set_bucket(u16::from_be_bytes(parse_key(&key)?), &decode(&value)?);
        }
        for range in parameters.store.list_damaged_ranges() {
            let parts = BucketRange::from_damaged_range(&range).split(REBUILD_PART_COUNT);
            for range in parts.into_iter().filter(|_| range.table == Table::Digests) {
                let rows = RecordRow::scan_remaining(&*parameters.store, range)?;
                for (number, bucket) in compute_buckets(rows.iter()) {
                    buckets.set_bucket(number, &bucket);
                }
            }
        }
        let feed_end = FeedCursor::load_end(parameters)?;
        let missing_share_count =
            buckets.sum_ranges(&[BucketRange::ALL]).count_missing_shares().into();
        Ok(Self {
            buckets: Mutex::new(buckets),
            missing_share_count,
            feed_end: Mutex::new(feed_end),
        })
    }

    pub(crate) fn get_feed_end(&self) -> FeedCursor {
        *self.feed_end.lock()
    }

    /// Returns the summary of the records in `ranges`.
    pub(crate) fn summarize_ranges(&self, ranges: &[BucketRange]) -> Summary {
        let mut total = Summary::default();
        self.buckets.lock().visit_ranges(ranges, |it| total = total.add_summary(it.summary));
        total
    }

    /// Returns the total of the buckets in `ranges`.
    pub(crate) fn sum_ranges(&self, ranges: &[BucketRange]) -> Bucket {
        self.buckets.lock().sum_ranges(ranges)
    }

    /// Returns, without locking, whether any share in the store awaits recovery.
    pub(crate) fn has_missing_shares(&self) -> bool {
        self.missing_share_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the result of `get_count` for each bucket in `range` for which it is not 0.
    pub(crate) fn count_by_bucket(
        &self,
        range: BucketRange,
        get_count: impl Fn(&Bucket) -> u32,
    ) -> BTreeMap<u16, u32> {
        let buckets = self.buckets.lock();
        let counts = buckets.iter_buckets(range).map(|(number, it)| (number, get_count(it)));
        counts.filter(|(_, count)| *count > 0).collect()
    }

    /// See [`BucketTree::find_group`].
    pub(crate) fn find_group(
        &self,
        account: &AccountId,
        min_account_count: u64,
        select_ranges: impl Fn(BucketRange) -> Vec<BucketRange>,
    ) -> Bucket {
        self.buckets.lock().find_group(get_bucket(account), min_account_count, select_ranges)
    }
}

impl<'a> RecordBatch<'a> {
    pub(crate) fn new(node: &'a Node) -> Self {
        let batch = WriteBatch::default();
        Self { node, batch, buckets: BTreeMap::new(), feed_entries: Vec::new() }
    }

    /// Replaces the account's `held` row with `rows`, or deletes its record.
    pub(crate) fn replace_record(
        &mut self,
        account: &AccountId,
        held: Option<&RecordRow>,
        rows: Option<(&RecordRow, &LoginRecord)>,
    ) {
        let bucket = self.load_bucket(account);
        if let Some(held) = held {
            bucket.subtract_bucket(&held.build_bucket(account));
        }
        let key = &account.0;
        if let Some((row, login)) = rows {
            bucket.add_bucket(&row.build_bucket(account));
            self.batch.put(Table::Records, key, row).put(Table::Logins, key, login);
        } else {
            self.batch.delete(Table::Records, key).delete(Table::Logins, key);
        }
    }

    /// Replaces the account's `held` row with `row`, which has the same state and the same login row.
    pub(crate) fn replace_row(&mut self, account: &AccountId, held: &RecordRow, row: &RecordRow) {
        let bucket = self.load_bucket(account);
        bucket.subtract_bucket(&held.build_bucket(account));
        bucket.add_bucket(&row.build_bucket(account));
        self.batch.put(Table::Records, &account.0, row);
    }

    fn load_bucket(&mut self, account: &AccountId) -> &mut Bucket {
        self.buckets
            .entry(get_bucket(account))
            .or_insert_with_key(|number| self.node.records.index.buckets.lock().get_bucket(*number))
    }

    /// Sets the digests of `range` to those of `rows`, which are all its records after this batch.
    pub(crate) fn recompute_buckets<'b>(
        &mut self,
        range: BucketRange,
        rows: impl Iterator<Item = (&'b AccountId, &'b RecordRow)>,
    ) {
        let held_numbers = self.node.records.index.buckets.lock().list_numbers(range);
        self.buckets.extend(held_numbers.into_iter().map(|number| (number, Bucket::default())));
        self.buckets.extend(compute_buckets(rows));
    }

    /// Writes the changes as one batch.
    pub(crate) fn commit(mut self) -> Result<(), StoreError> {
        if self.batch.0.is_empty() && self.buckets.is_empty() {
            return Ok(());
        }
        for (number, bucket) in &self.buckets {
            match bucket.summary.record_count {
                0 => self.batch.delete(Table::Digests, &number.to_be_bytes()),
                _ => self.batch.put(Table::Digests, &number.to_be_bytes(), bucket),
            };
        }
        let index = &self.node.records.index;
        if self.feed_entries.is_empty() {
            self.node.store.write(self.batch)?;
        } else {
            let mut feed_end = index.feed_end.lock();
            let new_end = feed_end.append_entries(&self.feed_entries, &mut self.batch);
            self.node.store.write(self.batch)?;
            *feed_end = new_end;
        }
        let mut buckets = index.buckets.lock();
        for (number, bucket) in &self.buckets {
            let previous_count = buckets.set_bucket(*number, bucket).count_missing_shares();
            let difference = bucket.count_missing_shares().wrapping_sub(previous_count);
            if difference != 0 {
                index.missing_share_count.fetch_add(difference, Ordering::Relaxed);
            }
        }
        Ok(())
    }
}

pub(crate) fn parse_key<const N: usize>(key: &[u8]) -> Result<[u8; N], DecodeError> {
    key.try_into()
        .map_err(|_| DecodeError::Malformed(format!("a key has {} bytes, not {N}", key.len())))
}

/// Stores what a node of `reporter` says about each state in `page` that this node holds.
pub(crate) fn import_lineages(
    node: &Node,
    reporter: OperatorIndex,
    page: Vec<ExportedLineage>,
) -> Result<(), StoreError> {
    for ExportedLineage { account, digest, generation_epochs } in page {
        let _guard = node.lock_account(&account);
        let row = RecordRow::read(node, &account)?;
        let Some(mut row) = row.filter(|row| row.get_version().digest == digest) else { continue };
        let reports = &mut row.lineage.get_or_insert_with(|| Lineage::new(node)).generation_epochs;
        if reports.iter().all(|(other, _)| *other != reporter) {
            reports.push((reporter, generation_epochs));
            let mut batch = WriteBatch::default();
            batch.put(Table::Records, &account.0, &row);
            node.store.write(batch)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_extended_encoding::<LoginRecord>("row-login", "history");
        for name in ["version-1/row-record", "version-2/row-record", "version-3/row-record"] {
            splitpass_fixtures::check_samples::<RecordRow>(
                name,
                ", share_copies: {}, lineage: None",
            );
        }
        splitpass_fixtures::check_samples::<RecordRow>(
            "version-5/row-record",
            ", share_copies: {}",
        );
        splitpass_fixtures::check_encoding::<RecordRow>("version-6/row-record");
        splitpass_fixtures::check_encoding::<RecordRow>("version-8/row-record");
        for name in ["version-1/row-digest", "version-3/row-digest"] {
            splitpass_fixtures::check_samples::<Bucket>(name, ", copy_counts: {}");
        }
        splitpass_fixtures::check_encoding::<Bucket>("version-6/row-digest");
        splitpass_fixtures::check_encoding::<FeedCursor>("version-1/row-feed-cursor");
        splitpass_fixtures::check_encoding::<(AccountId, RecordVersion)>("version-1/row-feed");
    }
}
