//! Giving a partition's new owner the records that it lacks, before this node deletes them.

use std::collections::BTreeMap;
use std::sync::Arc;

use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, Partition};

use super::compare::{PAGE_TIMEOUT, Peer, SHORT_TIMEOUT, build_invalid_response};
use super::serve::{lock_and_read_record, scan_rows};
use super::{MAX_RECORDS_PER_MESSAGE, PeerRequest, PeerResponse};
use crate::records::storage::RecordRow;
use crate::records::{BucketRange, RecordVersion};
use crate::{Node, PeerError};

/// Returns once `owner`, a node of this operator, durably has each of this node's records of
/// `partition`, or a later one. After an accepted loss they may be the only copy.
pub(crate) async fn hand_over_records(
    node: &Arc<Node>,
    partition: Partition,
    owner: &NodeAddress,
) -> Result<(), PeerError> {
    let partition_count = node.get_cluster().get_settings().partition_count;
    let ranges = vec![BucketRange::from_partition(partition, partition_count)];
    let peer = Peer { node: Arc::clone(node), operator: node.operator, address: owner.clone() };
    let response = peer.call(PeerRequest::GetSummaries(ranges.clone()), SHORT_TIMEOUT).await?;
    let summary = node.records.index.summarize_ranges(&ranges);
    if matches!(response, PeerResponse::Summaries(summaries) if summaries == [summary]) {
        return Ok(());
    }

    let (mut owner_versions, mut has_all_versions) = (BTreeMap::new(), false);
    let mut after = None;
    loop {
        let convert = |account, row: RecordRow| Ok((account, row.get_version()));
        let versions = scan_rows(node, &ranges, after, MAX_RECORDS_PER_MESSAGE, convert).await?;
        let Some(&(last_account, _)) = versions.last() else { return Ok(()) };
        while !has_all_versions && get_last_account(&owner_versions) < Some(last_account) {
            let after = get_last_account(&owner_versions).max(after);
            let request = PeerRequest::ListVersions { ranges: ranges.clone(), after };
            let PeerResponse::Versions { versions, is_complete } =
                peer.call(request, PAGE_TIMEOUT).await?
            else {
                return Err(build_invalid_response("a page of versions"));
            };
            owner_versions.extend(versions);
            has_all_versions = is_complete;
        }
        let records = (versions.iter())
            .filter(|(account, version)| is_lacking(version, owner_versions.get(account)))
            .map(|(account, _)| lock_and_read_record(node, account));
        let records: Vec<_> = records.collect::<Result<_, _>>().map_err(Refusal::from)?;
        if !records.is_empty() {
            peer.call(PeerRequest::Offer(records), PAGE_TIMEOUT).await?;
        }
        owner_versions = owner_versions.split_off(&last_account);
        after = Some(last_account);
    }
}

/// A write that an accepted loss discarded can have a higher version than a later write.
fn is_lacking(version: &RecordVersion, held: Option<&RecordVersion>) -> bool {
    let get_time = |version: &RecordVersion| version.decided_at.map(|(_, ballot)| ballot.time);
    version.supersedes(held) && held.and_then(get_time) <= get_time(version)
}

fn get_last_account(versions: &BTreeMap<AccountId, RecordVersion>) -> Option<AccountId> {
    versions.last_key_value().map(|(account, _)| *account)
}
