//! Background repair: one follower for each peer node that shares partitions with this node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all, try_join_all};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{Table, WriteBatch};
use splitpass_protocol::{NodeId, OperatorIndex, Partition};

use super::compare::{Coverage, Peer, SHORT_TIMEOUT, build_invalid_response};
use super::{MAX_RECORDS_PER_MESSAGE, PeerRequest, PeerResponse};
use crate::ownership::partitions::{DataState, iter_partitions};
use crate::records::summary::contains_account;
use crate::records::{
    BucketRange, FeedCursor, FeedPage, MAX_VERSIONS_PER_MESSAGE, Source, Summary,
};
use crate::{Node, PeerError};

/// The time between two reads of a peer's feed that reached its end.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two checks of which peer nodes to follow.
const ASSIGNMENT_INTERVAL: Duration = Duration::from_secs(2);
/// The least time between two comparisons with one peer. Writes in flight make digests differ.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
/// The most pages of a feed that one poll reads. A malicious peer's feed may be endless.
pub(super) const MAX_PAGES_PER_POLL: usize = 16;
/// How long a follower waits for another to fetch records, which are probably the same ones.
const FETCH_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that a slow peer or a long downtime delays a node in [`read_feeds`].
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1500);

/// The peer node and the complete ranges that this node shares with it.
type Assignment = (NodeAddress, Vec<BucketRange>);

/// Starts and stops followers as partitions move.
pub(super) async fn follow_peers(node: Arc<Node>) {
    let mut followers: BTreeMap<_, (Assignment, RemoteHandle<()>)> = BTreeMap::new();
    loop {
        let assignments = list_assignments(&node, node.list_served_partitions());
        followers.retain(|key, (assignment, _)| assignments.get(key) == Some(assignment));
        node.repair.feed_end_times.lock().retain(|key, _| assignments.contains_key(key));
        for (key, assignment) in assignments {
            followers.entry(key).or_insert_with(|| {
                let now = node.environment.get_monotonic_time();
                node.repair.feed_end_times.lock().entry(key).or_insert(now);
                let (address, ranges) = assignment.clone();
                let peer = Peer { node: Arc::clone(&node), operator: key.0, address };
                let (task, handle) = follow_peer(peer, ranges).remote_handle();
                node.environment.spawn(Box::pin(task));
                (assignment, handle)
            });
        }
        // Partitions become served within moments of a start.
        let interval = if followers.is_empty() { POLL_INTERVAL / 4 } else { ASSIGNMENT_INTERVAL };
        node.environment.sleep(interval).await;
    }
}

/// Adopts what the reachable peers have adopted since this node last read their feeds.
///
/// A node does that before it answers again, because a rollback of its machine by a few seconds loses
/// writes that no signed position covers yet. Those are the first entries after its cursors.
pub(crate) async fn read_feeds(node: &Arc<Node>) {
    let partitions = iter_partitions(&node.get_cluster())
        .filter(|it| node.ownership.partitions.get_data_state(*it) == DataState::Complete);
    let polls = (list_assignments(node, partitions).into_iter())
        .filter(|((operator, id), _)| node.is_reachable(*operator, *id))
        .map(|((operator, _), (address, ranges))| async move {
            poll_feed(&Peer { node: Arc::clone(node), operator, address }, &ranges).await
        });
    node.environment.run_with_timeout(CATCH_UP_TIMEOUT, join_all(Vec::from_iter(polls))).await;
}

pub(super) fn list_assignments(
    node: &Node,
    partitions: impl IntoIterator<Item = Partition>,
) -> BTreeMap<(OperatorIndex, NodeId), Assignment> {
    let cluster = node.get_cluster();
    let mut assignments = BTreeMap::new();
    for partition in partitions {
        let range = BucketRange::from_partition(partition, cluster.get_settings().partition_count);
        for operator in node.operator.iter_peers() {
            let holder = node.get_holder(&cluster, operator, partition);
            let (_, ranges) = assignments
                .entry((operator, holder.id))
                .or_insert_with(|| (holder.clone(), Vec::new()));
            range.append_to(ranges);
        }
    }
    assignments
}

/// Follows the peer's feed, and compares digests when the summaries still differ at its end. That
/// covers what a feed lacks: evicted entries, and partitions that moved or were rebuilt on either side.
async fn follow_peer(peer: Peer, ranges: Vec<BucketRange>) {
    let node = &peer.node;
    let mut last_comparison_time = None;
    loop {
        let repair = async {
            let Some(remote) = poll_feed(&peer, &ranges).await? else {
                return Ok(());
            };
            // During a preload the offers bring the records, and a comparison would duplicate them.
            let last_offer_time = *node.repair.last_offer_time.lock();
            let now = node.environment.get_monotonic_time();
            node.repair.feed_end_times.lock().insert((peer.operator, peer.address.id), now);
            let is_due = last_comparison_time
                .max(last_offer_time)
                .is_none_or(|time| now >= time + COMPARISON_INTERVAL);
            if is_due && remote != node.records.index.summarize_ranges(&ranges) {
                last_comparison_time = Some(now);
                node.repair.counters.comparison_count.fetch_add(1, Ordering::Relaxed);
                peer.compare_ranges(ranges.clone(), Coverage::SkipLagging).await?;
            }
            Ok::<_, PeerError>(())
        };
        if let Err(error) = repair.await {
            tracing::debug!(peer = %peer.operator, peer_node = peer.address.id.0, %error, "repair failed");
        }
        node.environment.sleep(POLL_INTERVAL).await;
    }
}

/// Adopts what the feed lists after the stored cursor. Returns the peer's summary at the feed's end.
async fn poll_feed(peer: &Peer, ranges: &[BucketRange]) -> Result<Option<Summary>, PeerError> {
    let node = &peer.node;
    let cursor_key = format!("repair/cursor/{}/{}", peer.operator, peer.address.id.0).into_bytes();
    for _ in 0..MAX_PAGES_PER_POLL {
        let cursor: Option<FeedCursor> =
            node.store.read(Table::Metadata, &cursor_key).map_err(Refusal::from)?;
        let page = fetch_feed_page(peer, ranges, cursor).await?;
        if !page.entries.is_empty() {
            let lock = node.repair.fetch_lock.lock();
            let _guard = node.environment.run_with_timeout(FETCH_LOCK_TIMEOUT, lock).await;
            // A page has up to four parts, which share their round trips and the cores.
            let parts = page.entries.chunks(MAX_RECORDS_PER_MESSAGE);
            try_join_all(parts.map(|part| peer.fetch_listed_records(part, Source::Live))).await?;
        }
        // The log is ordered, so the cursor is never durable before the records that it passes.
        if page.cursor.sequence > 0 && cursor != Some(page.cursor) {
            let mut batch = WriteBatch::default();
            batch.put(Table::Metadata, &cursor_key, &page.cursor);
            node.store.write(batch).map_err(Refusal::from)?;
        }
        if page.summary.is_some() {
            return Ok(page.summary);
        }
    }
    Ok(None)
}

pub(super) async fn fetch_feed_page(
    peer: &Peer,
    ranges: &[BucketRange],
    cursor: Option<FeedCursor>,
) -> Result<FeedPage, PeerError> {
    let request = PeerRequest::ReadFeed { ranges: ranges.to_vec(), cursor };
    match peer.call(request, SHORT_TIMEOUT).await? {
        PeerResponse::Feed(page)
            if page.entries.len() <= MAX_VERSIONS_PER_MESSAGE
                && page.entries.iter().all(|entry| contains_account(ranges, &entry.0)) =>
        {
            Ok(page)
        }
        _ => Err(build_invalid_response("a page of the feed within the ranges")),
    }
}
