//! Copying what a peer has and this node lacks, guided by range digests.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::encoding::DecodeError;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex, Partition};

use super::{MAX_RECORDS_PER_MESSAGE, PeerRequest, PeerResponse};
use crate::records::adoption::adopt_in_chunks;
use crate::records::storage::read_version;
use crate::records::summary::contains_account;
use crate::records::{BucketRange, MAX_VERSIONS_PER_MESSAGE, Record, RecordVersion, Source};
use crate::{Node, PeerError};

/// The timeout of a request whose response is small and read from memory or a few rows.
pub(super) const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a request for a page, which a peer may have to read from disk.
pub(super) const PAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// A fetch of at most this many records from a feed has [`SHORT_TIMEOUT`].
const MAX_SMALL_FETCH_COUNT: usize = 16;
/// The number of parts into which one request divides a differing range.
const FANOUT: usize = 64;
/// A differing range with at most this many records is listed and not divided.
const MAX_LISTED_RECORD_COUNT: u64 = 64;
/// A locally empty range with at most this many records is copied and not divided.
const MAX_COPIED_RECORD_COUNT: u64 = 4096;

/// Another node, with which this node compares its records.
#[derive(Clone)]
pub(super) struct Peer {
    pub(super) node: Arc<Node>,
    pub(super) operator: OperatorIndex,
    pub(super) address: NodeAddress,
}

/// Which differing ranges a comparison lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Coverage {
    /// All, so that this node ends with every record of the peer.
    Complete,
    /// Not those in which the peer is behind. It pulls first, and a later comparison takes the rest.
    SkipLagging,
}

/// Adopts every record of `partition` that the node at `address` held when the call began and that
/// supersedes this node's. It takes one round trip if the two are equal.
pub(crate) async fn copy_partition(
    node: &Arc<Node>,
    partition: Partition,
    operator: OperatorIndex,
    address: &NodeAddress,
) -> Result<(), PeerError> {
    let cluster = node.get_cluster();
    let range = BucketRange::from_partition(partition, cluster.get_settings().partition_count);
    let peer = Peer { node: Arc::clone(node), operator, address: address.clone() };
    peer.compare_ranges(vec![range], Coverage::Complete).await
}

impl Peer {
    pub(super) async fn call(
        &self,
        request: PeerRequest,
        timeout: Duration,
    ) -> Result<PeerResponse, PeerError> {
        let request = crate::PeerRequest::Repair(request);
        self.node.call_node(self.operator, &self.address, &request, timeout).await
    }

    /// Adopts the peer's superseding records in `ranges`.
    pub(super) async fn compare_ranges(
        &self,
        mut ranges: Vec<BucketRange>,
        coverage: Coverage,
    ) -> Result<(), PeerError> {
        let summarize = |part: &BucketRange| self.node.records.index.summarize_ranges(&[*part]);
        // The summaries of a small range's parts would be larger than a list of its records.
        let mut is_small = coverage == Coverage::Complete
            && self.node.records.index.summarize_ranges(&ranges).record_count
                <= MAX_LISTED_RECORD_COUNT;
        while let Some(range) = ranges.pop() {
            let parts = range.split(if std::mem::take(&mut is_small) { 1 } else { FANOUT });
            let earlier_summaries: Vec<_> = parts.iter().map(summarize).collect();
            let request = PeerRequest::GetSummaries(parts.clone());
            let summaries = match self.call(request, SHORT_TIMEOUT).await? {
                PeerResponse::Summaries(summaries) if summaries.len() == parts.len() => summaries,
                _ => return Err(build_invalid_response("one summary per range")),
            };
            let (mut large_parts, mut empty_parts, mut differing_parts) = (vec![], vec![], vec![]);
            for ((part, earlier), remote) in parts.into_iter().zip(earlier_summaries).zip(summaries)
            {
                // Writes continue during the request, so the peer's summary may match either.
                let local = summarize(&part);
                let is_skipped =
                    coverage == Coverage::SkipLagging && remote.progress < earlier.progress;
                if is_skipped || remote == earlier || remote == local || remote.record_count == 0 {
                    continue;
                }
                let (leaves, max_record_count) = match local.record_count {
                    0 => (&mut empty_parts, MAX_COPIED_RECORD_COUNT),
                    _ => (&mut differing_parts, MAX_LISTED_RECORD_COUNT),
                };
                if part.first < part.last && remote.record_count > max_record_count {
                    large_parts.push(part);
                } else {
                    part.append_to(leaves);
                }
            }
            // The comparisons with the four peers start at different parts, and so share the work.
            let first_index = large_parts.len() * self.operator.to_offset() / OPERATOR_COUNT;
            large_parts.rotate_left(first_index);
            ranges.append(&mut large_parts);
            self.copy_all_records(&empty_parts).await?;
            self.copy_superseding_records(&differing_parts, Source::Bulk).await?;
        }
        Ok(())
    }

    /// Fetches and adopts those of the `listed` records that supersede this node's. Fails if the peer
    /// does not deliver what it listed.
    pub(super) async fn fetch_listed_records(
        &self,
        listed: &[(AccountId, RecordVersion)],
        source: Source,
    ) -> Result<(), PeerError> {
        for listed in listed.chunks(MAX_RECORDS_PER_MESSAGE) {
            let missing = self.find_missing_records(listed, source)?;
            let mut accounts: Vec<_> = missing.iter().map(|(account, _)| *account).collect();
            accounts.sort_unstable();
            accounts.dedup();
            if accounts.is_empty() {
                self.node.yield_to_logins().await;
                continue;
            }
            // A follower waits for the whole timeout if its request is lost.
            let is_small = source == Source::Live && accounts.len() <= MAX_SMALL_FETCH_COUNT;
            let timeout = if is_small { SHORT_TIMEOUT } else { PAGE_TIMEOUT };
            match self.call(PeerRequest::GetRecords(accounts.clone()), timeout).await? {
                PeerResponse::Records { records, .. }
                    if records.iter().map(|record| record.account).eq(accounts) =>
                {
                    self.adopt_page(records, source).await?;
                }
                _ => return Err(build_invalid_response("the requested records")),
            }
            if !self.find_missing_records(&missing, source)?.is_empty() {
                return Err(build_invalid_response("records at the listed versions"));
            }
        }
        Ok(())
    }

    /// For [`Source::Replacement`], it leaves out the accounts that have no stored record.
    fn find_missing_records(
        &self,
        listed: &[(AccountId, RecordVersion)],
        source: Source,
    ) -> Result<Vec<(AccountId, RecordVersion)>, Refusal> {
        let mut missing = Vec::new();
        for (account, version) in listed {
            let stored = read_version(&self.node, account)?;
            if version.supersedes(stored.as_ref())
                && (stored.is_some() || source != Source::Replacement)
            {
                missing.push((*account, *version));
            }
        }
        Ok(missing)
    }

    /// Transfers `ranges` without listing them first. Each page is fetched while the last is adopted.
    async fn copy_all_records(&self, ranges: &[BucketRange]) -> Result<(), PeerError> {
        let (mut page, mut is_complete) = (Vec::<Record>::new(), ranges.is_empty());
        while !is_complete {
            let after = page.last().map(|record| record.account);
            let (next_page, adoption) =
                join(self.fetch_page(ranges, after), self.adopt_page(page, Source::Bulk)).await;
            adoption?;
            (page, is_complete) = next_page?;
        }
        self.adopt_page(page, Source::Bulk).await
    }

    /// Returns the unverified records of `ranges` that follow `after`, and whether they are the last.
    pub(super) async fn fetch_page(
        &self,
        ranges: &[BucketRange],
        after: Option<AccountId>,
    ) -> Result<(Vec<Record>, bool), PeerError> {
        let request = PeerRequest::ListRecords { ranges: ranges.to_vec(), after };
        let PeerResponse::Records { records, is_complete } =
            self.call(request, PAGE_TIMEOUT).await?
        else {
            return Err(build_invalid_response("a page of records"));
        };
        let entries = records
            .iter()
            .map(|it| (it.account, it.write_certificate.or(it.abort_certificate).is_some()));
        check_page(ranges, after, entries, is_complete, MAX_RECORDS_PER_MESSAGE)?;
        Ok((records, is_complete))
    }

    pub(super) async fn copy_superseding_records(
        &self,
        ranges: &[BucketRange],
        source: Source,
    ) -> Result<(), PeerError> {
        let (mut after, mut is_complete) = (None, ranges.is_empty());
        while !is_complete {
            let request = PeerRequest::ListVersions { ranges: ranges.to_vec(), after };
            let PeerResponse::Versions { versions, is_complete: is_last_page } =
                self.call(request, PAGE_TIMEOUT).await?
            else {
                return Err(build_invalid_response("a page of versions"));
            };
            let entries = versions.iter().map(|(account, it)| (*account, it.supersedes(None)));
            check_page(ranges, after, entries, is_last_page, MAX_VERSIONS_PER_MESSAGE)?;
            self.fetch_listed_records(&versions, source).await?;
            (after, is_complete) = (versions.last().map(|(account, _)| *account), is_last_page);
        }
        Ok(())
    }

    /// Adopts `records` on a task of their own, so that concurrent copies use several cores.
    async fn adopt_page(&self, records: Vec<Record>, source: Source) -> Result<(), PeerError> {
        if records.is_empty() {
            return Ok(());
        }
        let node = Arc::clone(&self.node);
        node.repair.counters.fetched_count.fetch_add(records.len() as u64, Ordering::Relaxed);
        let adoption = async move { adopt_in_chunks(&node, &records, source, &[]).await };
        Ok(self.node.environment.run_in_task(adoption).await.map(drop)?)
    }
}

/// Checks that a page makes progress through `ranges`. Each entry is an account and whether it has a
/// decision. Only real accounts have one, so a malicious peer cannot prolong a copy without limit.
fn check_page(
    ranges: &[BucketRange],
    mut after: Option<AccountId>,
    mut entries: impl ExactSizeIterator<Item = (AccountId, bool)>,
    is_last_page: bool,
    page_size: usize,
) -> Result<(), PeerError> {
    let has_valid_length =
        entries.len() <= page_size && is_last_page == (entries.len() < page_size);
    let has_valid_entries = entries.all(|(account, has_decision)| {
        after.replace(account) < Some(account) && has_decision && contains_account(ranges, &account)
    });
    (has_valid_length && has_valid_entries)
        .then_some(())
        .ok_or_else(|| build_invalid_response("a full, ascending page within the ranges"))
}

pub(super) fn build_invalid_response(expected: &str) -> PeerError {
    DecodeError::Malformed(format!("expected {expected}")).into()
}
