//! Copying the records of partitions that a balancer is about to give this node.
//!
//! Their owner keeps serving them and takes no part. A staged partition has only certified records, and
//! its takeover omits no step, so staging needs no argument for safety. It only leaves that takeover little to fetch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use splitpass_protocol::Partition;
use splitpass_protocol::message::Refusal;

use crate::ownership::PartitionRange;
use crate::{Node, PeerError, repair, shares};

/// A complete copy is deleted unless it is assigned within this time.
const COPY_LIFETIME: Duration = Duration::from_secs(120);
/// The partitions that are copied at once. Their downloads take turns, and only their round trips overlap.
const WINDOW: usize = 8;

#[derive(Default)]
pub(super) struct Staging {
    entries: Mutex<BTreeMap<Partition, Progress>>,
    /// Staged partitions whose copy failed or expired.
    pub(super) abandoned_count: AtomicU64,
}

#[derive(Clone, Copy)]
enum Progress {
    /// `max_rate` is in records per second from each source.
    Queued {
        time: Duration,
        max_rate: u32,
    },
    Copying,
    Copied {
        expiry: Duration,
    },
}

impl Node {
    /// Queues a copy of `partitions`, at up to `max_rate` records per second from each other operator.
    ///
    /// It skips those that are assigned to this node, and those of which it has anything.
    pub fn stage_partitions(&self, partitions: &[Partition], max_rate: u32) -> Result<(), Refusal> {
        let (cluster, time) = (self.get_cluster(), self.environment.get_monotonic_time());
        for &partition in partitions {
            PartitionRange::from_partition(partition).validate(&cluster)?;
        }
        let mut entries = self.takeover.staging.entries.lock();
        for &partition in partitions.iter().filter(|it| !self.is_assigned(&cluster, **it)) {
            if self.lock_partition(partition).begin_staging()? {
                entries.insert(partition, Progress::Queued { time, max_rate });
            }
        }
        Ok(())
    }

    /// Returns the staged partitions, and whether the copy of each is complete.
    pub(crate) fn list_staged_partitions(&self) -> Vec<(Partition, bool)> {
        let entries = self.takeover.staging.entries.lock();
        Vec::from_iter(
            entries.iter().map(|(key, it)| (*key, matches!(it, Progress::Copied { .. }))),
        )
    }
}

/// Leaves the assigned partitions to the takeover, and the expired ones to the deletion. Returns whether
/// any is queued.
pub(super) fn update_entries(node: &Node) -> bool {
    let (cluster, now) = (node.get_cluster(), node.environment.get_monotonic_time());
    let staging = &node.takeover.staging;
    let mut entries = staging.entries.lock();
    entries.retain(|&partition, progress| {
        let is_assigned = node.is_assigned(&cluster, partition);
        let is_expired = matches!(*progress, Progress::Copied { expiry } if expiry <= now);
        if is_assigned || is_expired {
            node.lock_partition(partition).end_staging();
            staging.abandoned_count.fetch_add((!is_assigned).into(), SeqCst);
        }
        !is_assigned && !is_expired
    });
    entries.values().any(|progress| matches!(progress, Progress::Queued { .. }))
}

/// Copies partitions until none is queued.
pub(super) async fn run_pass(node: Arc<Node>) {
    let mut copies = FuturesUnordered::new();
    loop {
        while copies.len() < WINDOW
            && let Some((partition, max_rate)) = dequeue_partition(&node)
        {
            let copy = stage_partition(Arc::clone(&node), partition, max_rate);
            copies.push(node.environment.run_in_task(copy));
        }
        if copies.next().await.is_none() {
            return;
        }
    }
}

fn dequeue_partition(node: &Node) -> Option<(Partition, u32)> {
    let mut entries = node.takeover.staging.entries.lock();
    let queue = entries.iter().filter_map(|(partition, progress)| match *progress {
        Progress::Queued { time, max_rate } => Some((time, *partition, max_rate)),
        _ => None,
    });
    let (_, partition, max_rate) = queue.min()?;
    entries.insert(partition, Progress::Copying);
    Some((partition, max_rate))
}

async fn stage_partition(node: Arc<Node>, partition: Partition, max_rate: u32) {
    let (result, staging) =
        (copy_partition(&node, partition, max_rate).await, &node.takeover.staging);
    let mut entries = staging.entries.lock();
    let Some(progress @ Progress::Copying) = entries.get_mut(&partition) else { return };
    *progress = Progress::Copied { expiry: node.environment.get_monotonic_time() + COPY_LIFETIME };
    if let Err(error) = result {
        tracing::warn!(partition = partition.0, %error, "cannot stage a partition");
        entries.remove(&partition);
        node.lock_partition(partition).end_staging();
        staging.abandoned_count.fetch_add(1, SeqCst);
    }
}

async fn copy_partition(
    node: &Arc<Node>,
    partition: Partition,
    max_rate: u32,
) -> Result<(), PeerError> {
    repair::prefetch_partition(node, partition, max_rate).await?;
    // Only the owner has the shares whose keys are erased. The takeover asks again.
    let cluster = node.get_cluster();
    let owner = cluster.get_owner(node.operator, partition);
    if owner.id != node.id {
        shares::copy_shares(node, partition, owner).await.ok();
    }
    Ok(())
}
