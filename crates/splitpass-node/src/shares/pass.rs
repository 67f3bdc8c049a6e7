//! Finding the missing shares of the served partitions, and retrying until none is left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, Partition};

use super::MAX_BATCH_SIZE;
use super::recovery::recover_states;
use super::requester::Outcome;
use crate::Node;
use crate::pacer::{Pacer, ROW_COST};
use crate::records::shares::reopen_share;
use crate::records::storage::RecordRow;
use crate::records::summary::{Bucket, ShareStatus};
use crate::records::{BucketRange, StateId};

/// The partitions that are recovered at once. Each holds one batch, about 4 MB, in memory.
const CONCURRENT_PARTITION_COUNT: usize = 8;
const SCAN_CHUNK_SIZE: usize = 128;
/// The delay after a pass. It doubles with each one that resolves no share.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

/// Runs until no served partition lacks a share. The store is its only state, so it resumes after a
/// restart.
pub(crate) async fn recover_shares(node: Arc<Node>) {
    let (mut cursors, mut delay) = (BTreeMap::new(), MIN_RETRY_DELAY);
    while let partitions = list_incomplete_partitions(&node)
        && !partitions.is_empty()
    {
        let outcomes: Vec<_> = stream::iter(partitions)
            .map(|partition| {
                let (task_node, cursor) = (Arc::clone(&node), cursors.get(&partition).copied());
                node.environment.run_in_task(async move {
                    (partition, recover_partition(&task_node, partition, cursor).await)
                })
            })
            .buffer_unordered(CONCURRENT_PARTITION_COUNT)
            .collect()
            .await;
        cursors = outcomes
            .iter()
            .filter_map(|(partition, it)| Some((*partition, it.interruption?)))
            .collect();
        if outcomes.iter().any(|(_, outcome)| outcome.resolved_count > 0) {
            delay = MIN_RETRY_DELAY;
        } else {
            delay = MAX_RETRY_DELAY.min(2 * delay);
            if let Some((account, reason)) = outcomes.into_iter().find_map(|(_, it)| it.failure) {
                let missing_count = node.count_shares().missing_count;
                tracing::warn!(missing_count, %account, ?reason, "the recovery of shares will be retried");
            }
        }
        node.environment.sleep(delay).await;
    }
}

/// Returns the first [`MAX_BATCH_SIZE`] states of `partition` above `after` whose share is missing.
pub(super) async fn list_missing_states(
    node: &Node,
    partition: Partition,
    after: Option<AccountId>,
) -> Result<Vec<StateId>, StoreError> {
    list_states(node, partition, ShareStatus::is_missing, after).await
}

/// Returns the first [`MAX_BATCH_SIZE`] states of `partition` above `after` whose share `is_selected`.
pub(super) async fn list_states(
    node: &Node,
    partition: Partition,
    is_selected: impl Fn(ShareStatus) -> bool + Copy,
    after: Option<AccountId>,
) -> Result<Vec<StateId>, StoreError> {
    let counts = node.records.index.count_by_bucket(get_range(node, partition), |bucket| {
        bucket.share_counts.keys().copied().any(is_selected).into()
    });
    let is_row_selected = |row: &RecordRow| row.get_share_status().is_some_and(is_selected);
    list_bucket_states(node, &Vec::from_iter(counts.into_keys()), is_row_selected, after).await
}

/// Returns the first [`MAX_BATCH_SIZE`] states above `after` in the ascending `buckets` whose row `is_selected`.
pub(super) async fn list_bucket_states(
    node: &Node,
    buckets: &[u16],
    is_selected: impl Fn(&RecordRow) -> bool,
    mut after: Option<AccountId>,
) -> Result<Vec<StateId>, StoreError> {
    let (mut states, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    for &bucket in buckets {
        let (first, last) = BucketRange { first: bucket, last: bucket }.get_accounts().into_inner();
        let mut row_count = SCAN_CHUNK_SIZE;
        while row_count == SCAN_CHUNK_SIZE && after < Some(last) {
            let accounts = after.map_or(first, |after| after.max(first))..=last;
            let rows = RecordRow::scan(node, &accounts, SCAN_CHUNK_SIZE)?;
            row_count = rows.len();
            for (account, row) in rows {
                if after.replace(account) < Some(account) && is_selected(&row) {
                    states.push(StateId { account, digest: row.get_version().digest });
                    if states.len() == MAX_BATCH_SIZE {
                        return Ok(states);
                    }
                }
            }
            pacer.add_cost(ROW_COST * (row_count + 1)).await;
        }
    }
    Ok(states)
}

/// Returns the total of the buckets of `partition`.
pub(super) fn sum_partition(node: &Node, partition: Partition) -> Bucket {
    node.records.index.sum_ranges(&[get_range(node, partition)])
}

pub(super) fn get_range(node: &Node, partition: Partition) -> BucketRange {
    BucketRange::from_partition(partition, node.get_cluster().get_settings().partition_count)
}

fn list_incomplete_partitions(node: &Node) -> Vec<Partition> {
    let mut partitions = node.list_served_partitions();
    partitions.retain(|partition| sum_partition(node, *partition).count_missing_shares() > 0);
    partitions
}

/// Continues after `cursor` to the partition's end, or to the first list that resolves no share. So
/// a try costs one batch while the helpers fail, and no account can keep the others from their turn.
async fn recover_partition(
    node: &Node,
    partition: Partition,
    mut cursor: Option<AccountId>,
) -> Outcome {
    let mut total = Outcome::default();
    while node.is_serving(partition) {
        let outcome =
            recover_next_states(node, partition, &mut cursor).await.unwrap_or_else(|error| {
                let account = *get_range(node, partition).get_accounts().start();
                Outcome { failure: Some((account, error.to_string())), ..Outcome::default() }
            });
        total.resolved_count += outcome.resolved_count;
        total.failure = outcome.failure;
        if cursor.is_none() || outcome.resolved_count == 0 || outcome.interruption.is_some() {
            total.interruption = outcome.interruption.or(cursor);
            break;
        }
    }
    total
}

/// Recovers the list after `cursor`, and sets `cursor` to its last account, or to `None` at the end.
async fn recover_next_states(
    node: &Node,
    partition: Partition,
    cursor: &mut Option<AccountId>,
) -> Result<Outcome, StoreError> {
    let listed = list_missing_states(node, partition, cursor.take()).await?;
    *cursor = listed.get(MAX_BATCH_SIZE - 1).map(|id| id.account);
    let (mut states, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    for id in &listed {
        let is_reopened = reopen_share(node, &id.account)?;
        states.extend((!is_reopened).then_some(*id));
        pacer.add_cost(if is_reopened { 16 * ROW_COST } else { ROW_COST }).await;
    }
    let reopened_count = listed.len() - states.len();
    let mut outcome = recover_states(node, states).await?;
    outcome.resolved_count += reopened_count;
    Ok(outcome)
}
