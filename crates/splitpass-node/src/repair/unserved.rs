//! Erasing replaced credentials from staged copies, and from moved ones that await their deletion.
//!
//! No write reaches either, and both can outlast the time within which a credential must be erased.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use splitpass_protocol::Partition;
use splitpass_protocol::message::Refusal;

use super::compare::Peer;
use super::follower::{MAX_PAGES_PER_POLL, fetch_feed_page, list_assignments};
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::records::storage::read_version;
use crate::records::{BucketRange, FeedCursor, Source};
use crate::{Node, PeerError};

const POLL_INTERVAL: Duration = Duration::from_secs(10);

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

/// Returns the partitions that this node has data of, and neither serves nor owns.
pub(crate) fn list_unserved_partitions(node: &Node) -> Vec<Partition> {
    let cluster = node.get_cluster();
    let is_unserved = |partition: &Partition| {
        node.ownership.partitions.get_data_state(*partition) == DataState::Incomplete
            && !node.is_assigned(&cluster, *partition)
    };
    iter_partitions(&cluster).filter(is_unserved).collect()
}

/// Replaces the stored records that the entries after `cursor` supersede. Returns the next cursor.
async fn poll_feed(
    peer: &Peer,
    ranges: &[BucketRange],
    mut cursor: Option<FeedCursor>,
) -> Result<Option<FeedCursor>, PeerError> {
    for _ in 0..MAX_PAGES_PER_POLL {
        let (page, mut held_entries) = (fetch_feed_page(peer, ranges, cursor).await?, Vec::new());
        for entry in page.entries {
            if read_version(&peer.node, &entry.0).map_err(Refusal::from)?.is_some() {
                held_entries.push(entry);
            }
        }
        peer.fetch_listed_records(&held_entries, Source::Replacement).await?;
        cursor = Some(page.cursor);
        if page.summary.is_some() {
            break;
        }
    }
    Ok(cursor)
}
