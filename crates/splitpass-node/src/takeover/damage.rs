//! Replacing corrupt rows while the node serves. Until then, reads of a [`DamagedRange`] fail.
//!
//! `docs/internals/storage.md` states the rule for each table.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use splitpass_protocol::Partition;
use splitpass_protocol::store::{DamagedRange, StoreError, Table};

use super::pass;
use super::peers::{TakeoverError, list_missing_partitions};
use super::source::LEAVING_TIMEOUT;
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::ownership::{membership, position};
use crate::records::BucketRange;
use crate::repair;
use crate::{Node, records};

/// The monotonic time at which this process first saw each damaged range.
pub(super) type DetectionTimes = Mutex<BTreeMap<DamagedRange, Duration>>;

/// Tries once to repair each damaged range, and then to take over the missing partitions. The two
/// must not overlap: a takeover would count on rows that a repair is about to give up.
pub(super) async fn run_pass(node: Arc<Node>) {
    let ranges = node.store.list_damaged_ranges();
    // A repair may wait for peers, and a successor must not count on its rows meanwhile.
    let results: Vec<_> = ranges.iter().map(|range| clear_fenced_epochs(&node, range)).collect();
    if let Some(error) = results.into_iter().find_map(Result::err) {
        tracing::warn!(%error, "a corrupt row is not replaced yet");
        return;
    }
    node.takeover.detection_times.lock().retain(|range, _| ranges.contains(range));
    for range in &ranges {
        if let Err(error) = repair_range(&node, range).await {
            tracing::warn!(table = ?range.table, %error, "a corrupt row is not replaced yet");
        }
    }
    if !list_missing_partitions(&node).is_empty() {
        pass::run_pass(node).await;
    }
}

async fn repair_range(node: &Node, range: &DamagedRange) -> Result<(), TakeoverError> {
    let list_partitions = || iter_parts(node, range).map(|(partition, _)| partition).collect();
    match range.table {
        // Comparisons of digests cover the feed, and the loss of the others only refuses more.
        Table::Feed | Table::Confirmations | Table::Approvals => {}
        Table::Metadata => rewrite_metadata(node)?,
        Table::Attempts if have_attempts_expired(node, range) => {}
        // Only a new epoch voids the votes and evaluations that the lost row recorded.
        Table::Attempts | Table::Instances => give_up_partitions(node, list_partitions()).await?,
        Table::Logins | Table::Records | Table::Digests => {
            if may_lack_both_rows(node, range)? {
                give_up_partitions(node, list_partitions()).await?;
            }
            for (partition, part) in iter_parts(node, range) {
                let is_complete = is_complete(node, partition);
                // A claim may have come since the pass began.
                node.lock_partition(partition).clear_fenced_epoch()?;
                repair::replace_partial_records(node, part, is_complete).await?;
            }
        }
    }
    if range.table == Table::Attempts {
        // The lost rows may have come from a takeover's copy.
        iter_parts(node, range)
            .for_each(|(it, _)| node.takeover.attempt_copies.remove_partition(it));
    }
    node.store.flush().await?;
    // A crash before the range is cleared repeats the repair, and this line.
    tracing::info!(target: "audit", table = ?range.table, "corrupt row replaced");
    node.persist_audit_lines().await;
    Ok(node.store.clear_damaged_range(range)?)
}

/// Iterates over the partitions that `range` of a table of accounts overlaps, and their buckets in it.
fn iter_parts(
    node: &Node,
    range: &DamagedRange,
) -> impl Iterator<Item = (Partition, BucketRange)> + use<> {
    let (cluster, buckets) = (node.get_cluster(), BucketRange::from_damaged_range(range));
    let partition_count = cluster.get_settings().partition_count;
    iter_partitions(&cluster).filter_map(move |partition| {
        Some((
            partition,
            BucketRange::from_partition(partition, partition_count).intersect(buckets)?,
        ))
    })
}

/// Ends this node's role as a complete predecessor of the partitions whose state `range` may have held.
fn clear_fenced_epochs(node: &Node, range: &DamagedRange) -> Result<(), StoreError> {
    match range.table {
        // A node that serves continues without these rows too.
        Table::Feed | Table::Confirmations | Table::Approvals | Table::Metadata => Ok(()),
        Table::Attempts | Table::Instances | Table::Logins | Table::Records | Table::Digests => {
            // Each takes effect in memory even if the store refuses it.
            let clear_epoch = |(partition, _)| node.lock_partition(partition).clear_fenced_epoch();
            Vec::from_iter(iter_parts(node, range).map(clear_epoch)).into_iter().collect()
        }
    }
}

fn have_attempts_expired(node: &Node, range: &DamagedRange) -> bool {
    let now = node.environment.get_monotonic_time();
    let detection_time = *node.takeover.detection_times.lock().entry(range.clone()).or_insert(now);
    // An attempt's lifetime begins after the downtime that awaits the peers' agreement.
    let pending_downtime = node.get_aging_stamp().saturating_sub(node.get_aging_time());
    now > detection_time
        + node.get_cluster().get_settings().get_attempt_lifetime()
        + pending_downtime
}

/// Returns whether an account in `range` may have lost both its rows, and with them its version.
fn may_lack_both_rows(node: &Node, range: &DamagedRange) -> Result<bool, StoreError> {
    let other_table = match range.table {
        Table::Logins => Table::Records,
        Table::Records => Table::Logins,
        _ => return Ok(false),
    };
    let last_key = range.end_key.as_deref().unwrap_or(&[0xff; 32]);
    // The read finds the corrupt rows that no request has met yet.
    node.store.scan_remaining(other_table, &range.first_key, last_key)?;
    Ok(node.store.list_damaged_ranges().iter().any(|other| {
        other.overlaps(other_table, &range.first_key, last_key) && *other.first_key != *last_key
    }))
}

/// Stops serving `partitions`, so that a takeover follows, once three peers can be its sources. As in
/// a resharding, the mark makes the last of three operators wait.
pub(super) async fn give_up_partitions(
    node: &Node,
    partitions: Vec<Partition>,
) -> Result<(), TakeoverError> {
    let complete_partitions = partitions.iter().copied().filter(|it| is_complete(node, *it));
    for partition in complete_partitions.clone() {
        node.lock_partition(partition).set_leaving_for(LEAVING_TIMEOUT);
    }
    try_join_all(complete_partitions.map(|it| super::precopy::probe_peers(node, it))).await?;
    for partition in partitions {
        let mut guard = node.lock_partition(partition);
        guard.set_leaving_for(Duration::ZERO);
        match guard.get_row().data {
            DataState::Complete => guard.set_data_state(DataState::Incomplete)?,
            // A claim may have come during the probes.
            _ => guard.clear_fenced_epoch()?,
        }
    }
    Ok(())
}

fn is_complete(node: &Node, partition: Partition) -> bool {
    node.ownership.partitions.get_data_state(partition) == DataState::Complete
}

/// Writes the rows of [`Table::Metadata`] again from memory. The others, cursors and peers'
/// positions, may be lost.
fn rewrite_metadata(node: &Node) -> Result<(), StoreError> {
    for partition in iter_partitions(&node.get_cluster()) {
        node.lock_partition(partition).rewrite_row()?;
    }
    node.takeover.claimants.rewrite_rows(node)?;
    position::rewrite_rows(node)?;
    records::rewrite_feed_end(node)?;
    membership::rewrite_cluster(node)
}
