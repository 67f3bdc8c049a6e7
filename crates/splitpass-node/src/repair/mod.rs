//! Repair: bringing the operators' records up to date with each other. See `docs/internals/writes.md`.

mod catch_up;
mod compare;
mod download;
mod follower;
mod handover;
mod replacement;
mod scheduler;
mod serve;
mod sync;
mod unserved;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_protocol::Partition;
use splitpass_protocol::encoding::read_bounded_vec;
use splitpass_protocol::statement::{Certified, OperatorSignature};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, NodeId, OperatorIndex};

pub(super) use self::compare::copy_partition;
pub(super) use self::download::{download_partition, prefetch_partition};
pub(super) use self::follower::read_feeds;
pub(super) use self::handover::hand_over_records;
pub(super) use self::replacement::replace_partial_records;
pub(super) use self::serve::handle_peer_request;
pub(super) use self::sync::{announce_record, fetch_account, sync_account};
pub(super) use self::unserved::{list_unserved_partitions, replace_stale_records};
use super::{Node, NodeParameters};
use crate::records::{
    Attestation, BucketRange, FeedCursor, FeedPage, Record, RecordVersion, Summary,
};

/// The most records in one message: about 1.3 MB.
pub const MAX_RECORDS_PER_MESSAGE: usize = 1024;

/// A request about committed records. Lists of ranges are disjoint and ascending.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// A proposer's new decision. Answered by [`PeerResponse::Adopted`].
    Announce(Box<Record>),
    /// Answered by [`PeerResponse::Records`] with the account's record if it supersedes `held`.
    GetNewerRecord {
        /// The account.
        account: AccountId,
        /// The sender's version.
        held: Option<RecordVersion>,
    },
    /// Up to [`MAX_RECORDS_PER_MESSAGE`] records, ascending by account, for the adoption rule.
    /// Answered by [`PeerResponse::Adopted`] once they are durable.
    Offer(#[borsh(deserialize_with = "read_records")] Vec<Record>),
    /// Answered by [`PeerResponse::Records`] with one record per account.
    GetRecords(Vec<AccountId>),
    /// Answered by [`PeerResponse::Summaries`] if the node serves the ranges.
    GetSummaries(Vec<BucketRange>),
    /// Answered by [`PeerResponse::Versions`] if the node serves the ranges.
    ListVersions {
        /// The accounts to list.
        ranges: Vec<BucketRange>,
        /// The last account of the previous page.
        after: Option<AccountId>,
    },
    /// Answered by [`PeerResponse::Records`] if the node serves the ranges.
    ListRecords {
        /// The accounts to list.
        ranges: Vec<BucketRange>,
        /// The last account of the previous page.
        after: Option<AccountId>,
    },
    /// Answered by [`PeerResponse::Feed`].
    ReadFeed {
        /// The accounts that the sender holds.
        ranges: Vec<BucketRange>,
        /// From the previous page.
        cursor: Option<FeedCursor>,
    },
    /// Answered by [`PeerResponse::Attestation`] for the page that [`Self::ListRecords`] would return.
    AttestRecords {
        /// The accounts to attest.
        ranges: Vec<BucketRange>,
        /// The last account of the previous page.
        after: Option<AccountId>,
    },
    /// As [`Self::Offer`], with three operators' attestation of the records.
    OfferAttested(#[borsh(deserialize_with = "read_records")] Vec<Record>, Certified<Attestation>),
    /// Answered at once by [`PeerResponse::Load`].
    GetLoad,
}

/// The answer to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// The number of records that superseded the node's.
    Adopted(u32),
    /// Records, ascending by account in a page.
    Records {
        /// The records.
        #[borsh(deserialize_with = "read_records")]
        records: Vec<Record>,
        /// Whether no page follows.
        is_complete: bool,
    },
    /// One summary per range.
    Summaries(Vec<Summary>),
    /// Versions, ascending by account.
    Versions {
        /// The accounts and their versions.
        versions: Vec<(AccountId, RecordVersion)>,
        /// Whether no page follows.
        is_complete: bool,
    },
    /// A part of the node's feed.
    Feed(FeedPage),
    /// The node's attestation of a page, and its operator's signature.
    Attestation(Attestation, OperatorSignature),
    /// What a download must know to spare the node.
    Load {
        /// Whether clients' requests have to wait for a worker.
        is_backlogged: bool,
    },
}

/// Gauges over the partitions that a node serves, and its counters since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairStatistics {
    /// Records, tombstones included.
    pub record_count: u64,
    /// The sum of their versions, plus one for each 65,536 aborts. It is lower at an operator that has missed writes.
    pub version_sum: u64,
    /// Registered accounts by the epoch of the HPKE key that this operator's share is sealed to.
    pub account_counts_by_key_epoch: BTreeMap<u32, u64>,
    /// Registered accounts whose share this operator lacks, because it is missing or invalid.
    pub unreadable_share_count: u64,
    /// Records adopted from any source.
    pub adopted_count: u64,
    /// Adopted records whose certificates three peers attested, and this node did not verify.
    pub attested_count: u64,
    /// Records received from peers on this node's request.
    pub fetched_count: u64,
    /// Certified records whose version this node held with another state. Any is an alarm.
    pub conflict_count: u64,
    /// Background comparisons of range digests.
    pub comparison_count: u64,
    /// Pulls of one account.
    pub sync_count: u64,
    /// Pulls that the rate limit turned away.
    pub limited_sync_count: u64,
    /// By peer operator: the longest time since a follower reached the end of one of its feeds.
    pub feed_lags: BTreeMap<OperatorIndex, Duration>,
}

pub(super) struct State {
    sync_limiter: sync::SyncLimiter,
    scheduler: scheduler::Scheduler,
    /// Makes followers fetch one at a time, so that each skips what the last one adopted.
    fetch_lock: futures::lock::Mutex<()>,
    /// The monotonic time of the last [`PeerRequest::Offer`] that brought a record.
    last_offer_time: Mutex<Option<Duration>>,
    /// The monotonic time at which each follower started or last reached the end of its feed.
    feed_end_times: Mutex<BTreeMap<(OperatorIndex, NodeId), Duration>>,
    counters: Counters,
}

#[derive(Default)]
struct Counters {
    fetched_count: AtomicU64,
    comparison_count: AtomicU64,
    sync_count: AtomicU64,
    limited_sync_count: AtomicU64,
}

impl State {
    pub(super) fn load(_: &NodeParameters) -> Result<Self, StoreError> {
        Ok(Self {
            sync_limiter: Mutex::default(),
            scheduler: scheduler::Scheduler::default(),
            fetch_lock: futures::lock::Mutex::new(()),
            last_offer_time: Mutex::default(),
            feed_end_times: Mutex::default(),
            counters: Counters::default(),
        })
    }
}

impl Node {
    /// Returns the buckets of the partitions that this node serves.
    pub(crate) fn list_served_ranges(&self) -> Vec<BucketRange> {
        let partition_count = self.get_cluster().get_settings().partition_count;
        self.list_served_ranges_in(BucketRange::ALL, partition_count)
    }

    /// Returns, without locking, the buckets of `bounds` in the partitions that this node serves.
    pub(crate) fn list_served_ranges_in(
        &self,
        bounds: BucketRange,
        partition_count: u16,
    ) -> Vec<BucketRange> {
        let accounts = bounds.get_accounts();
        let [first, last] =
            [accounts.start(), accounts.end()].map(|it| it.get_partition(partition_count).0);
        let mut ranges = Vec::new();
        for partition in (first..=last).map(Partition).filter(|it| self.is_serving(*it)) {
            let BucketRange { first, last } =
                BucketRange::from_partition(partition, partition_count);
            BucketRange { first: first.max(bounds.first), last: last.min(bounds.last) }
                .append_to(&mut ranges);
        }
        ranges
    }

    /// Returns the record counts and the counters of repair.
    pub fn get_repair_statistics(&self) -> RepairStatistics {
        let ranges = self.list_served_ranges();
        let (index, counters) = (&self.records.index, &self.repair.counters);
        let summary = index.summarize_ranges(&ranges);
        let mut statistics = RepairStatistics {
            record_count: summary.record_count,
            version_sum: summary.progress >> 16,
            adopted_count: self.records.counters.adopted_count.load(Ordering::Relaxed),
            attested_count: self.records.counters.attested_count.load(Ordering::Relaxed),
            fetched_count: counters.fetched_count.load(Ordering::Relaxed),
            conflict_count: self.records.counters.conflict_count.load(Ordering::Relaxed),
            comparison_count: counters.comparison_count.load(Ordering::Relaxed),
            sync_count: counters.sync_count.load(Ordering::Relaxed),
            limited_sync_count: counters.limited_sync_count.load(Ordering::Relaxed),
            ..RepairStatistics::default()
        };
        let now = self.environment.get_monotonic_time();
        for (&(operator, _), &time) in self.repair.feed_end_times.lock().iter() {
            let lag = statistics.feed_lags.entry(operator).or_default();
            *lag = now.saturating_sub(time).max(*lag);
        }
        for (status, count) in index.sum_ranges(&ranges).share_counts {
            match status.get_key_epoch() {
                Some(key_epoch) => {
                    *statistics.account_counts_by_key_epoch.entry(key_epoch).or_default() +=
                        u64::from(count);
                }
                None => statistics.unreadable_share_count += u64::from(count),
            }
        }
        statistics
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {
    node.environment.spawn(Box::pin(follower::follow_peers(Arc::clone(node))));
    let partitions = list_unserved_partitions(node);
    if !partitions.is_empty() {
        let comparison = unserved::compare_inherited_copies(Arc::clone(node), partitions);
        node.environment.spawn(Box::pin(comparison));
    }
}

fn read_records(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Record>> {
    read_bounded_vec::<MAX_RECORDS_PER_MESSAGE, _>(reader)
}

#[cfg(test)]
mod tests {
    use splitpass_protocol::encoding::{decode, encode};

    use super::*;

    #[test]
    fn message_with_too_many_records_is_not_decoded() {
        let (account, state) = (AccountId([0; 32]), Default::default());
        let record = Record { account, state, write_certificate: None, abort_certificate: None };
        for length in [MAX_RECORDS_PER_MESSAGE, MAX_RECORDS_PER_MESSAGE + 1] {
            let (records, is_valid) =
                (vec![record.clone(); length], length == MAX_RECORDS_PER_MESSAGE);
            let request = encode(&PeerRequest::Offer(records.clone()));
            assert_eq!(decode::<PeerRequest>(&request).is_ok(), is_valid);
            let response = encode(&PeerResponse::Records { records, is_complete: true });
            assert_eq!(decode::<PeerResponse>(&response).is_ok(), is_valid);
        }
    }
}
