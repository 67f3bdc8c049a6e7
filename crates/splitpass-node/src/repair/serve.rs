//! Answers to peers' repair requests.

use std::sync::Arc;

use splitpass_crypto::Digest;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::Certified;
use splitpass_protocol::store::{StoreError, Table};
use splitpass_protocol::{AccountId, OperatorIndex, Partition};

use super::{MAX_RECORDS_PER_MESSAGE, PeerRequest, PeerResponse};
use crate::ownership::SourceRule;
use crate::records::adoption::adopt_in_chunks;
use crate::records::signatures::{check_distinct_signers, verify_signature};
use crate::records::storage::RecordRow;
use crate::records::{
    Attestation, BucketRange, MAX_VERSIONS_PER_MESSAGE, Record, Source, feed, read_record,
};
use crate::{Node, upcalls};

/// Rows read between two yields.
const SCAN_CHUNK_SIZE: usize = 128;

pub(crate) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::Announce(record) => {
            adopt_offer(node, &[*record], Source::Live, &[]).await.map(PeerResponse::Adopted)
        }
        PeerRequest::Offer(records) => adopt_page(node, &records, &[]).await,
        PeerRequest::OfferAttested(records, Certified { statement, signatures }) => {
            check_distinct_signers(signatures.map(|signature| signature.operator))?;
            for signature in &signatures {
                verify_signature(node, &statement, signature.operator, signature)?;
            }
            adopt_page(node, &records, &statement.0).await
        }
        PeerRequest::GetNewerRecord { account, held } => {
            let read_time = node.environment.get_monotonic_time();
            let record = lock_and_read_record(node, &account)?;
            let is_newer = record.compute_version().supersedes(held.as_ref());
            node.environment.pad_duration(read_time).await;
            Ok(PeerResponse::Records {
                records: Vec::from_iter(is_newer.then_some(record)),
                is_complete: true,
            })
        }
        PeerRequest::GetRecords(accounts) => {
            check_length("accounts", accounts.len())?;
            let mut records = Vec::with_capacity(accounts.len());
            for chunk in accounts.chunks(SCAN_CHUNK_SIZE) {
                for account in chunk {
                    records.push(lock_and_read_record(node, account)?);
                }
                node.yield_to_logins().await;
            }
            Ok(PeerResponse::Records { records, is_complete: true })
        }
        PeerRequest::GetSummaries(ranges) => {
            check_source(node, sender, &ranges)?;
            let summarize = |range: &BucketRange| node.records.index.summarize_ranges(&[*range]);
            Ok(PeerResponse::Summaries(ranges.iter().map(summarize).collect()))
        }
        PeerRequest::ListVersions { ranges, after } => {
            let convert = |account, row: RecordRow| Ok((account, row.get_version()));
            let versions =
                read_page(node, sender, &ranges, after, MAX_VERSIONS_PER_MESSAGE, convert).await?;
            let is_complete = versions.len() < MAX_VERSIONS_PER_MESSAGE;
            Ok(PeerResponse::Versions { versions, is_complete })
        }
        PeerRequest::ListRecords { ranges, after } => {
            // The lock is needed only for a record that changed since its row was scanned.
            let convert = |account: AccountId, row: RecordRow| {
                let login = node.store.read(Table::Logins, &account.0)?;
                let record = login.and_then(|login| row.join_record(account, login));
                record.map_or_else(|| lock_and_read_record(node, &account), Ok)
            };
            let records =
                read_page(node, sender, &ranges, after, MAX_RECORDS_PER_MESSAGE, convert).await?;
            let is_complete = records.len() < MAX_RECORDS_PER_MESSAGE;
            Ok(PeerResponse::Records { records, is_complete })
        }
        PeerRequest::AttestRecords { ranges, after } => {
            let convert = |account, row: RecordRow| Ok(row.to_attested_record(account));
            let page =
                read_page(node, sender, &ranges, after, MAX_RECORDS_PER_MESSAGE, convert).await?;
            let attestation = Attestation::from_page(&page);
            let signature = node.get_keys().sign(&node.get_cluster(), &attestation);
            Ok(PeerResponse::Attestation(attestation, signature))
        }
        PeerRequest::GetLoad => Ok(PeerResponse::Load { is_backlogged: upcalls::is_busy(node) }),
        PeerRequest::ReadFeed { ranges, cursor } => {
            check_ranges(&ranges)?;
            feed::read_feed(node, &ranges, cursor).await.map(PeerResponse::Feed)
        }
    }
}

/// Returns once the records of a preload are durable.
async fn adopt_page(
    node: &Node,
    records: &[Record],
    attested_digests: &[Digest],
) -> Result<PeerResponse, Refusal> {
    let adopted_count = adopt_offer(node, records, Source::Bulk, attested_digests).await?;
    if adopted_count > 0 {
        *node.repair.last_offer_time.lock() = Some(node.environment.get_monotonic_time());
    }
    node.store.flush().await?;
    Ok(PeerResponse::Adopted(adopted_count))
}

async fn adopt_offer(
    node: &Node,
    records: &[Record],
    source: Source,
    attested_digests: &[Digest],
) -> Result<u32, Refusal> {
    let cluster = node.get_cluster();
    for Record { account, .. } in records {
        // The next owner of a moving partition takes records too, so that its copy stays current.
        if cluster.get_owner(node.operator, cluster.get_partition(account)).id != node.id {
            node.lock_account(account).check_serving()?;
        }
    }
    Ok(adopt_in_chunks(node, records, source, attested_digests).await? as u32)
}

pub(super) fn lock_and_read_record(node: &Node, account: &AccountId) -> Result<Record, StoreError> {
    let _guard = node.lock_account(account);
    read_record(node, account)
}

/// As [`scan_rows`], if this node is a source for `sender`.
async fn read_page<T>(
    node: &Node,
    sender: OperatorIndex,
    ranges: &[BucketRange],
    after: Option<AccountId>,
    limit: usize,
    convert: impl Fn(AccountId, RecordRow) -> Result<T, StoreError>,
) -> Result<Vec<T>, Refusal> {
    check_source(node, sender, ranges)?;
    let page = scan_rows(node, ranges, after, limit, convert).await?;
    // A partition that moved away meanwhile may have been deleted in part.
    check_source(node, sender, ranges)?;
    Ok(page)
}

/// Converts the first `limit` rows in `ranges` whose accounts are above `after`.
pub(super) async fn scan_rows<T>(
    node: &Node,
    ranges: &[BucketRange],
    mut after: Option<AccountId>,
    limit: usize,
    convert: impl Fn(AccountId, RecordRow) -> Result<T, StoreError>,
) -> Result<Vec<T>, Refusal> {
    let mut page = Vec::new();
    for accounts in ranges.iter().map(|range| range.get_accounts()) {
        let mut has_more_rows = true;
        while has_more_rows && page.len() < limit && after < Some(*accounts.end()) {
            let first_account = after.map_or(*accounts.start(), |it| it.max(*accounts.start()));
            let rows = RecordRow::scan(node, &(first_account..=*accounts.end()), SCAN_CHUNK_SIZE)?;
            has_more_rows = rows.len() == SCAN_CHUNK_SIZE;
            for (account, row) in rows {
                if page.len() < limit && after < Some(account) {
                    page.push(convert(account, row)?);
                    after = Some(account);
                }
            }
            node.yield_to_logins().await;
        }
    }
    Ok(page)
}

/// Fails unless this node serves all of `ranges`, which is what makes its answer complete, or has
/// accepted their loss. A takeover's last export tells the two cases apart. A node of this operator
/// gets whatever this one holds.
fn check_source(node: &Node, sender: OperatorIndex, ranges: &[BucketRange]) -> Result<(), Refusal> {
    check_ranges(ranges)?;
    if sender == node.operator {
        return Ok(());
    }
    let partition_count = node.get_cluster().get_settings().partition_count;
    for accounts in ranges.iter().map(|range| range.get_accounts()) {
        let [first, last] =
            [accounts.start(), accounts.end()].map(|it| it.get_partition(partition_count).0);
        for partition in (first..=last).map(Partition) {
            node.lock_account(partition.get_account_range(partition_count).start())
                .check_source(SourceRule::AllWithLoss)?;
        }
    }
    Ok(())
}

fn check_ranges(ranges: &[BucketRange]) -> Result<(), Refusal> {
    let is_valid = ranges.iter().all(|range| range.first <= range.last)
        && ranges.is_sorted_by(|left, right| left.last < right.first);
    let reason = "ranges must be nonempty, disjoint and ascending";
    is_valid.then_some(()).ok_or_else(|| Refusal::InvalidRequest(reason.to_owned()))
}

fn check_length(name: &str, length: usize) -> Result<(), Refusal> {
    if length > MAX_RECORDS_PER_MESSAGE {
        return Err(Refusal::InvalidRequest(format!(
            "the request has {length} {name}; the maximum is {MAX_RECORDS_PER_MESSAGE}"
        )));
    }
    Ok(())
}
