//! Taking over partitions: after an empty or old disk, as a replacement, or in a resharding.
//!
//! A partition is first copied while its previous owner may still serve ([`precopy`]). The node
//! then signs a claim, has three peers record it, and takes their remaining state ([`fence`]).
//! Only the last step stores anything that permits serving, and every step may be repeated, so a
//! crash at any point costs only the time to compare what was already copied.
//!
//! After an accepted loss, all four peers take the place of the three: see [`crate::ownership::SourceRule`].

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use futures::channel::mpsc;
use futures::future::{join, join_all, try_join_all};
use futures::stream;
use futures::{FutureExt, StreamExt};
use splitpass_protocol::{OPERATOR_COUNT, Partition};

use super::peers::{
    FOURTH_PEER_TIMEOUT, REQUEST_TIMEOUT, TakeoverError, is_missing, list_missing_partitions,
};
use super::precopy::probe_peers;
use super::predecessors::get_required_predecessor;
use super::{PeerRequest, PeerResponse, call, fence, new_cluster, precopy};
use crate::Node;
use crate::ownership::loss_epoch::compute_claim_epoch;
use crate::ownership::{Claim, PartitionRange, SignedClaim};

/// The records that a pass copies at once, unless that is too few partitions.
const WINDOW_RECORD_COUNT: u64 = 8192;
/// The least and the most partitions that are copied at once.
const MIN_WINDOW: usize = 8;
const MAX_WINDOW: usize = 1024;
/// Partitions that have this many records together may also be copied at once, up to 1/128 of all.
/// Their downloads are paced, and only their round trips overlap.
const PACED_WINDOW_RECORD_COUNT: u64 = 65_536;
/// This many partitions, or 1/64 of all, are claimed from another node at once, and so become
/// unavailable at this operator.
const MIN_MOVING_PARTITION_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Takeovers {
    /// By operator: how often it failed to finish a first copy in time.
    pub(super) slow_copy_counts: [AtomicU64; OPERATOR_COUNT],
    /// Consecutive passes in which a transfer failed. Each halves the window twice, because the
    /// transfers may have timed out by competing with each other.
    failed_pass_count: AtomicU32,
    /// Partitions that are served, but that a power loss would make incomplete again.
    pub(super) unsynced_count: AtomicU64,
    pub(super) takeover_count: AtomicU64,
    pub(super) failure_count: AtomicU64,
}

impl Takeovers {
    /// Returns whether every completed takeover survives a power loss.
    pub(super) fn is_durable(&self) -> bool {
        self.unsynced_count.load(SeqCst) == 0
    }
}

/// Tries once to take over each missing partition.
pub(super) async fn run_pass(node: Arc<Node>) {
    if !is_at_own_address(&node).await {
        tracing::warn!(node = node.id.0, "this node's address does not reach this process");
        return;
    }
    if let Err(error) = new_cluster::start_unused_partitions(&node).await {
        tracing::warn!(%error, "the start of a new cluster's partitions will be retried");
        return;
    }
    // Two operators that claim one partition at the same time each need all three others, so they
    // start at different partitions.
    let mut partitions = list_missing_partitions(&node);
    let first_index = partitions.len() * node.operator.to_offset() / OPERATOR_COUNT;
    partitions.rotate_left(first_index);

    let window = select_window(&node, &partitions).await;
    let (sender, receiver) = mpsc::channel(2 * window);
    let copies = stream::iter(partitions)
        .map(|partition| {
            let copy =
                node.environment.run_in_task(precopy::copy_partition(Arc::clone(&node), partition));
            copy.map(move |result| Ok((partition, result)))
        })
        .buffer_unordered(window)
        .forward(sender);
    let takeovers = &node.takeover.takeovers;
    let claims = async {
        let (mut batches, mut errors) = (receiver.ready_chunks(2 * window), Vec::new());
        while let Some(batch) = batches.next().await {
            let batch_errors = claim_batch(&node, batch).await;
            takeovers.failure_count.fetch_add(batch_errors.len() as u64, SeqCst);
            errors.extend(batch_errors);
        }
        errors
    };
    let (_, errors) = join(copies, claims).await;
    // `errors` already says why these partitions are missing.
    stream::iter(list_missing_partitions(&node))
        .for_each_concurrent(get_max_moving_count(&node), |partition| {
            fence::complete_from_predecessor(&node, partition).map(drop)
        })
        .await;

    let failed_pass_count = match errors.iter().any(TakeoverError::is_in_transfer) {
        true => takeovers.failed_pass_count.load(SeqCst).saturating_add(1),
        false => 0,
    };
    takeovers.failed_pass_count.store(failed_pass_count, SeqCst);
    if let Some(error) = errors.last() {
        let missing_partition_count = list_missing_partitions(&node).len();
        tracing::warn!(missing_partition_count, %error, "the takeover will be retried");
    }
}

/// Returns how many of `partitions` to copy at once, so that small ones share their round trips.
/// Accounts are spread evenly, so one partition's size stands for all.
async fn select_window(node: &Node, partitions: &[Partition]) -> usize {
    let (moving_window, is_moving) =
        (get_max_moving_count(node) / 2, partitions.iter().any(|it| has_other_holder(node, *it)));
    if partitions.len() <= MIN_WINDOW || is_moving && moving_window == MIN_WINDOW {
        return MIN_WINDOW;
    }
    let Ok(sources) = probe_peers(node, partitions[0]).await else { return MIN_WINDOW };
    let failed_pass_count = node.takeover.takeovers.failed_pass_count.load(SeqCst);
    let count_partitions = |record_count| (record_count / sources.record_count.max(1)) as usize;
    let mut window = count_partitions(PACED_WINDOW_RECORD_COUNT).min(moving_window);
    if !is_moving {
        window = window.max(count_partitions(WINDOW_RECORD_COUNT).min(MAX_WINDOW));
    }
    window.unbounded_shr(failed_pass_count.saturating_mul(2)).max(MIN_WINDOW)
}

fn get_max_moving_count(node: &Node) -> usize {
    let partition_count = node.get_cluster().get_settings().partition_count;
    MIN_MOVING_PARTITION_COUNT.max(usize::from(partition_count) / 64)
}

/// Returns whether a claim to `partition` may fence a node that serves it, reachable or not.
fn has_other_holder(node: &Node, partition: Partition) -> bool {
    node.get_holder(&node.get_cluster(), node.operator, partition).id != node.id
}

/// Claims and completes the partitions whose copy succeeded. Returns all errors.
async fn claim_batch(
    node: &Arc<Node>,
    copies: Vec<(Partition, Result<(), TakeoverError>)>,
) -> Vec<TakeoverError> {
    let (mut partitions, mut errors) = (Vec::new(), Vec::new());
    for (partition, result) in copies {
        match result {
            Ok(()) => partitions.push((partition, ())),
            Err(error) => errors.push(error),
        }
    }
    // The probes may have revealed a holder that was unknown when the window was selected.
    let is_moving = partitions.iter().any(|(partition, ())| has_other_holder(node, *partition));
    let chunk_size = if is_moving { get_max_moving_count(node) } else { usize::MAX };
    for chunk in partitions.chunks_mut(chunk_size) {
        chunk.sort_unstable();
        let ranges = PartitionRange::coalesce(chunk.to_vec());
        let claims = ranges.into_iter().map(|(range, ())| claim_range(node, range));
        errors.extend(join_all(claims).await.into_iter().flatten());
    }
    errors
}

/// Returns false if another process has this node's number, as after a replacement. Without this
/// check the two would take the partitions from each other forever.
async fn is_at_own_address(node: &Node) -> bool {
    let cluster = node.get_cluster();
    let Some(address) = cluster.get_operator(node.operator).get_node(node.id) else { return false };
    match call(node, node.operator, address, PeerRequest::Identify, REQUEST_TIMEOUT).await {
        Ok(PeerResponse::Identity(nonce)) => nonce == node.takeover.process_nonce,
        // Behind address translation a node may be unable to reach itself.
        _ => !node.ownership.partitions.has_duplicate_node_id.load(SeqCst),
    }
}

/// Claims `partitions` under one new epoch and completes each. Returns the errors.
async fn claim_range(node: &Arc<Node>, partitions: PartitionRange) -> Vec<TakeoverError> {
    let cluster = node.get_cluster();
    if !partitions.iter_partitions().all(|partition| is_missing(node, &cluster, partition)) {
        return vec![TakeoverError::Superseded];
    }
    let is_required = |partition, id| get_required_predecessor(node, partition) == Some(id);
    let mut holders: Vec<_> = partitions
        .iter_partitions()
        .map(|partition| (partition, node.get_holder(&cluster, node.operator, partition)))
        .filter(|(partition, holder)| {
            holder.id != node.id && node.is_reachable(node.operator, holder.id)
                || is_required(*partition, holder.id)
        })
        .map(|(_, holder)| holder)
        .collect();
    holders.dedup();
    let notify_holders = |request: PeerRequest, timeout| {
        let send = |holder| call(node, node.operator, holder, request.clone(), timeout);
        join_all(holders.iter().copied().map(send))
    };

    // If three operators fenced their owners at once, none would find three peers as sources. Each
    // marks its owner before it probes the others, so the last of three sees two marks and waits.
    let request = PeerRequest::SetLeaving { partitions, is_leaving: true };
    let marks = notify_holders(request, REQUEST_TIMEOUT).await;
    let is_marked = |id| holders.iter().zip(&marks).any(|(it, mark)| it.id == id && mark.is_ok());
    let lacks_mark = |partition| {
        let holder = node.get_holder(&cluster, node.operator, partition).id;
        is_required(partition, holder) && !is_marked(holder)
    };
    let preparation = match partitions.iter_partitions().any(lacks_mark) {
        true => Err(TakeoverError::SilentPredecessor),
        false => prepare_claim(node, partitions).await,
    };
    let (signed, sources) = match preparation {
        Ok(prepared) => prepared,
        Err(error) => {
            let request = PeerRequest::SetLeaving { partitions, is_leaving: false };
            notify_holders(request, FOURTH_PEER_TIMEOUT).await;
            return vec![error];
        }
    };
    let completions = partitions
        .iter_partitions()
        .zip(sources)
        .map(|(partition, sources)| fence::complete_partition(node, partition, sources, &signed));
    // A previous owner that misses the announcement learns of the claim from its next heartbeat.
    let announcements =
        notify_holders(PeerRequest::AnnounceClaim(signed.clone()), FOURTH_PEER_TIMEOUT);
    let (results, _) = join(join_all(completions), announcements).await;
    results.into_iter().filter_map(Result::err).collect()
}

/// Checks that enough peers can grant a claim to `partitions`, then signs and stores it. Also returns
/// each partition's sources.
async fn prepare_claim(
    node: &Node,
    partitions: PartitionRange,
) -> Result<(SignedClaim, Vec<precopy::Sources>), TakeoverError> {
    let probe = |partition| probe_peers(node, partition);
    let sources = try_join_all(partitions.iter_partitions().map(probe)).await?;
    let mut epoch = 0;
    for (partition, sources) in partitions.iter_partitions().zip(&sources) {
        let recorded = node.lock_partition(partition).get_epochs();
        let result = compute_claim_epoch(node, recorded, sources.rule);
        epoch = epoch.max(result.map_err(TakeoverError::UntrustedTime)?);
    }
    let claim = Claim {
        operator: node.operator,
        node: node.id,
        partitions,
        epoch,
        nonce: node.environment.generate_bytes(),
    };
    let signed =
        SignedClaim { signature: node.get_keys().sign(&node.get_cluster(), &claim), claim };
    for partition in partitions.iter_partitions() {
        node.takeover.predecessors.record_claim(node, partition, &signed)?;
    }
    // A claim that a restart forgot could later fence this node.
    node.store.flush().await?;
    Ok((signed, sources))
}
