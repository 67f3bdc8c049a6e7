//! Digests of account ranges, maintained with every change of a record.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::encoding::hash_with_domain;
use splitpass_protocol::store::DamagedRange;
use splitpass_protocol::{AccountId, OperatorIndex, Partition};

use super::encoding::read_last_field;
use super::{KeyId, RecordVersion};

/// An inclusive range of buckets. A bucket holds the accounts with equal first two bytes, so it lies
/// in one partition and has about 600 of 40 million accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketRange {
    /// The lowest bucket.
    pub first: u16,
    /// The highest bucket.
    pub last: u16,
}

/// A sum over a set of records. Equal sets have equal summaries, whatever their certificates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The number of records, tombstones included.
    pub record_count: u64,
    /// Grows with every decision, so that a node can tell that a peer is behind.
    pub progress: u64,
    /// The sum of the records' hashes, in two lanes.
    pub checksum: [u128; 2],
}

/// The value in `Table::Digests`, by big-endian bucket number.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bucket {
    pub(crate) summary: Summary,
    /// Registered accounts by the state of this operator's share.
    pub(crate) share_counts: BTreeMap<ShareStatus, u32>,
    #[borsh(serialize_with = "write_copy_counts", deserialize_with = "read_copy_counts")]
    pub(crate) copy_counts: CopyCounts,
}

/// The numbers of [`super::ShareCopy`]s, by their owner and key.
type CopyCounts = BTreeMap<(OperatorIndex, KeyId), u32>;

/// Whether this operator holds its share of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum ShareStatus {
    /// The login row has it. `key_epoch` is the one to which the client sealed it.
    Opened { key_epoch: u32 },
    /// The node lacks the key to which it is sealed, and has yet to recover it. Format versions 1
    /// and 2 also store this in place of `Invalid`.
    Unreadable,
    /// The client dealt no share that this operator's keys could open.
    Invalid,
    /// As `Opened`, but an earlier release recovered it from three helpers. It may be wrong, or make a
    /// spliced credential look consistent, so it helps no recovery without a commitment.
    Unverified { key_epoch: u32 },
    /// As `Unreadable`, but the client may be at fault: the helpers contradict each other, one has an
    /// invalid share, or the record arrived after its key was erased. It does not end the node's readiness.
    PossiblyInvalid,
}

impl ShareStatus {
    /// Returns whether the share awaits recovery.
    pub(crate) fn is_missing(self) -> bool {
        matches!(self, Self::Unreadable | Self::PossiblyInvalid)
    }

    /// Returns the epoch to which the client sealed the share, if the node holds it.
    pub(crate) fn get_key_epoch(self) -> Option<u32> {
        match self {
            Self::Opened { key_epoch } | Self::Unverified { key_epoch } => Some(key_epoch),
            Self::Unreadable | Self::Invalid | Self::PossiblyInvalid => None,
        }
    }
}

pub(crate) fn get_bucket(account: &AccountId) -> u16 {
    u16::from_be_bytes([account.0[0], account.0[1]])
}

impl BucketRange {
    pub(crate) const ALL: Self = Self { first: 0, last: u16::MAX };

    /// Returns the buckets of `partition`, which must be below `partition_count`.
    pub fn from_partition(partition: Partition, partition_count: u16) -> Self {
        let accounts = partition.get_account_range(partition_count);
        Self { first: get_bucket(accounts.start()), last: get_bucket(accounts.end()) }
    }

    /// Returns the buckets that cover `range`, whose keys are accounts or bucket numbers.
    pub(crate) fn from_damaged_range(range: &DamagedRange) -> Self {
        let parse_bucket = |key: &[u8]| key.first_chunk().copied().map(u16::from_be_bytes);
        Self {
            first: parse_bucket(&range.first_key).unwrap_or(0),
            last: range.end_key.as_deref().and_then(parse_bucket).unwrap_or(u16::MAX),
        }
    }

    /// Returns the buckets that both ranges hold.
    pub(crate) fn intersect(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }

    /// Returns the lowest and the highest account in the range.
    pub fn get_accounts(self) -> RangeInclusive<AccountId> {
        let build_account = |bucket: u16, fill: u8| {
            let mut account = [fill; 32];
            account[..2].copy_from_slice(&bucket.to_be_bytes());
            AccountId(account)
        };
        build_account(self.first, 0)..=build_account(self.last, 0xff)
    }

    pub(crate) fn count_buckets(self) -> u64 {
        u64::from(self.last - self.first) + 1
    }

    /// Divides the range into at most `part_count` ascending parts.
    pub(crate) fn split(self, part_count: usize) -> Vec<Self> {
        let length = (self.count_buckets() as usize).div_ceil(part_count);
        let build_part = |first: u16| Self {
            first,
            last: first.saturating_add((length - 1) as u16).min(self.last),
        };
        (self.first..=self.last).step_by(length).map(build_part).collect()
    }

    /// Adds the range to the ascending `ranges`, joining it to an adjacent last element.
    pub(crate) fn append_to(self, ranges: &mut Vec<Self>) {
        match ranges.last_mut() {
            Some(previous) if previous.last.checked_add(1) == Some(self.first) => {
                previous.last = self.last;
            }
            _ => ranges.push(self),
        }
    }
}

/// Returns whether one of the ascending `ranges` holds `account`.
pub(crate) fn contains_account(ranges: &[BucketRange], account: &AccountId) -> bool {
    let bucket = get_bucket(account);
    let index = ranges.partition_point(|range| range.last < bucket);
    ranges.get(index).is_some_and(|range| range.first <= bucket)
}

impl Summary {
    fn from_record(account: &AccountId, version: &RecordVersion) -> Self {
        let fields = (account, version.digest, version.abort_count);
        let hash = hash_with_domain("splitpass/1/summary", &fields).0;
        Self {
            record_count: 1,
            progress: version.version << 16 | u64::from(version.abort_count.min(0xffff)),
            checksum: [0, 16]
                .map(|start| u128::from_le_bytes(std::array::from_fn(|at| hash[start + at]))),
        }
    }

    pub(crate) fn add_summary(self, other: Self) -> Self {
        Self {
            record_count: self.record_count.wrapping_add(other.record_count),
            progress: self.progress.wrapping_add(other.progress),
            checksum: [0, 1].map(|lane| self.checksum[lane].wrapping_add(other.checksum[lane])),
        }
    }

    fn negate(self) -> Self {
        Self {
            record_count: self.record_count.wrapping_neg(),
            progress: self.progress.wrapping_neg(),
            checksum: self.checksum.map(u128::wrapping_neg),
        }
    }
}

impl Bucket {
    /// Returns a bucket that holds one record.
    pub(crate) fn from_record(
        account: &AccountId,
        version: &RecordVersion,
        share: Option<ShareStatus>,
    ) -> Self {
        let share_counts = share.into_iter().map(|status| (status, 1)).collect();
        Self { summary: Summary::from_record(account, version), share_counts, ..Self::default() }
    }

    /// Returns the number of registered accounts.
    pub(crate) fn count_accounts(&self) -> u64 {
        self.share_counts.values().copied().map(u64::from).sum()
    }

    /// Returns the number of shares that await recovery.
    pub(crate) fn count_missing_shares(&self) -> u64 {
        self.count_shares(ShareStatus::Unreadable) + self.count_shares(ShareStatus::PossiblyInvalid)
    }

    pub(crate) fn count_shares(&self, status: ShareStatus) -> u64 {
        self.share_counts.get(&status).map_or(0, |count| u64::from(*count))
    }

    /// Returns the number of shares that derive from a recovery with only three helpers.
    pub(crate) fn count_unverified_shares(&self) -> u64 {
        (self.share_counts.iter())
            .filter(|(status, _)| matches!(status, ShareStatus::Unverified { .. }))
            .map(|(_, count)| u64::from(*count))
            .sum()
    }

    pub(crate) fn add_bucket(&mut self, other: &Self) {
        self.summary = self.summary.add_summary(other.summary);
        add_counts(&mut self.share_counts, &other.share_counts);
        add_counts(&mut self.copy_counts, &other.copy_counts);
    }

    /// Removes the records of `other`, which are all in this bucket.
    pub(crate) fn subtract_bucket(&mut self, other: &Self) {
        self.summary = self.summary.add_summary(other.summary.negate());
        subtract_counts(&mut self.share_counts, &other.share_counts);
        subtract_counts(&mut self.copy_counts, &other.copy_counts);
    }
}

fn add_counts<K: Copy + Ord>(counts: &mut BTreeMap<K, u32>, other: &BTreeMap<K, u32>) {
    for (key, count) in other {
        *counts.entry(*key).or_default() += count;
    }
}

fn subtract_counts<K: Ord>(counts: &mut BTreeMap<K, u32>, other: &BTreeMap<K, u32>) {
    counts.retain(|key, count| {
        *count -= other.get(key).unwrap_or(&0);
        *count > 0
    });
}

/// Writes the last field of a [`Bucket`], which is absent if it is empty, as in format version 5.
fn write_copy_counts(counts: &CopyCounts, writer: &mut impl Write) -> io::Result<()> {
    if counts.is_empty() { Ok(()) } else { Some(counts).serialize(writer) }
}

fn read_copy_counts(reader: &mut impl Read) -> io::Result<CopyCounts> {
    Ok(read_last_field(reader)?.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::Digest;

    use super::*;

    #[test]
    fn split_ranges_join_to_the_original() {
        for (first, last) in [(0, u16::MAX), (5, 5), (3, 70), (65_000, u16::MAX)] {
            let parts = BucketRange { first, last }.split(64);
            assert!(parts.len() <= 64);
            let mut joined = Vec::new();
            parts.into_iter().for_each(|part| part.append_to(&mut joined));
            assert_eq!(joined, [BucketRange { first, last }]);
        }
    }

    #[test]
    fn bucket_depends_on_its_records_and_not_on_their_history() {
        let account = AccountId([1; 32]);
        let first = RecordVersion::new(1, Digest([1; 32]), None, None);
        let second = RecordVersion { abort_count: 1, ..first };
        let original = Bucket::from_record(&account, &first, Some(ShareStatus::Unreadable));
        let copied = Bucket::from_record(&account, &second, None);
        assert_ne!(original.summary.checksum, copied.summary.checksum);
        let mut updated = original.clone();
        updated.subtract_bucket(&original);
        updated.add_bucket(&copied);
        assert_eq!(updated, copied);
    }
}
