//! Erasing replaced credentials from staged copies, and from moved ones that await their deletion.
//!
//! No write reaches either, and both can outlast the time within which a credential must be erased.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{OperatorIndex, Partition};

use super::compare::Peer;
use super::follower::{MAX_PAGES_PER_POLL, fetch_feed_page, list_assignments};
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::records::{BucketRange, FeedCursor, Source};
use crate::{Node, PeerError};

const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// A start deletes most copies within this time, which spares their comparison.
const COMPARISON_DELAY: Duration = Duration::from_secs(30);

/// Follows the peers' feeds until [`list_unserved_partitions`] is empty.
pub(crate) async fn replace_stale_records(node: Arc<Node>) {
    // Each poll repeats the entries of the last, whose records may have been stored since.
    let mut cursors: BTreeMap<_, [Option<FeedCursor>; 2]> = BTreeMap::new();
    loop {
        let assignments = list_assignments(&node, list_unserved_partitions(&node));
        if assignments.is_empty() {
            return;
        }
        let polls = assignments.into_iter().map(|(key, (address, ranges))| {
            let peer = Peer { node: Arc::clone(&node), operator: key.0, address };
            let [earlier, later] = cursors.get(&key).copied().unwrap_or_default();
            async move {
                let poll = poll_feed(&peer, &ranges, earlier.or(later));
                match peer.node.environment.run_with_timeout(POLL_INTERVAL, poll).await {
                    Some(Ok(end)) => (key, [later, end]),
                    _ => (key, [earlier, later]),
                }
            }
        });
        cursors = join_all(Vec::from_iter(polls)).await.into_iter().collect();
        node.environment.sleep(POLL_INTERVAL).await;
    }
}

/// Compares the copies that have outlasted a restart with each peer's versions, once. The cursors are
/// lost, and a feed's last page may not cover the downtime.
pub(super) async fn compare_inherited_copies(node: Arc<Node>, partitions: Vec<Partition>) {
    let mut pending = Vec::from_iter(node.operator.iter_peers().map(|it| (it, partitions.clone())));
    while pending.iter().any(|(_, partitions)| !partitions.is_empty()) {
        node.environment.sleep(COMPARISON_DELAY).await;
        let comparisons =
            pending.into_iter().map(|(it, partitions)| compare_copies(&node, it, partitions));
        pending = join_all(comparisons).await;
    }
}

/// Returns `operator`, and those of `partitions` that are still to be compared with it.
async fn compare_copies(
    node: &Arc<Node>,
    operator: OperatorIndex,
    partitions: Vec<Partition>,
) -> (OperatorIndex, Vec<Partition>) {
    let mut failed_partitions = Vec::new();
    for partition in partitions {
        let cluster = node.get_cluster();
        let address = node.get_holder(&cluster, operator, partition).clone();
        let range = BucketRange::from_partition(partition, cluster.get_settings().partition_count);
        let peer = Peer { node: Arc::clone(node), operator, address };
        if is_unserved(node, &cluster, partition)
            && peer.copy_superseding_records(&[range], Source::Replacement).await.is_err()
        {
            failed_partitions.push(partition);
        }
    }
    (operator, failed_partitions)
}

/// Returns the partitions that this node has data of, and neither serves nor owns.
pub(crate) fn list_unserved_partitions(node: &Node) -> Vec<Partition> {
    let cluster = node.get_cluster();
    iter_partitions(&cluster).filter(|it| is_unserved(node, &cluster, *it)).collect()
}

fn is_unserved(node: &Node, cluster: &Cluster, partition: Partition) -> bool {
    node.ownership.partitions.get_data_state(partition) == DataState::Incomplete
        && !node.is_assigned(cluster, partition)
}

/// Replaces the stored records that the entries after `cursor` supersede. Returns the next cursor.
async fn poll_feed(
    peer: &Peer,
    ranges: &[BucketRange],
    mut cursor: Option<FeedCursor>,
) -> Result<Option<FeedCursor>, PeerError> {
    for _ in 0..MAX_PAGES_PER_POLL {
        let page = fetch_feed_page(peer, ranges, cursor).await?;
        peer.fetch_listed_records(&page.entries, Source::Replacement).await?;
        cursor = Some(page.cursor);
        if page.summary.is_some() {
            break;
        }
    }
    Ok(cursor)
}
