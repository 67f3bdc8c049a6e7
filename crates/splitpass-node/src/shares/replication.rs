//! Keeping a copy of this operator's share at every peer, for each record that seals it to a retired key.
//!
//! The two sides compare their counts per bucket, so a pass needs no stored state, and also makes up for
//! a peer's takeover or rollback.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{Epochs, OperatorIndex, Partition};

use super::pass::{get_range, list_bucket_states, sum_partition};
use super::requester::call_holder;
use super::{PeerRequest, PeerResponse};
use crate::pacer::{Pacer, ROW_COST};
use crate::peer::build_variant_error;
use crate::records::share_copies::CopyKey;
use crate::records::shares::read_login;
use crate::records::storage::RecordRow;
use crate::records::summary::{Bucket, ShareStatus};
use crate::records::{KeyId, ShareCopy, StateId};
use crate::{Node, PeerError};

const PASS_INTERVAL: Duration = Duration::from_secs(3);
/// How often a partition is compared although its [`Inputs`] are unchanged.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(300);
const WARNING_INTERVAL: Duration = Duration::from_secs(300);
/// Per peer.
const CONCURRENT_COMPARISON_COUNT: usize = 64;
const CONCURRENT_TRANSFER_COUNT: usize = 2;

/// The partitions of which one peer had all copies, with the monotonic time of that result. The lock is
/// held during a pass.
pub(super) type CompletePartitions = futures::lock::Mutex<BTreeMap<Partition, (Inputs, Duration)>>;

/// The values whose change usually leaves a peer without some copies of a partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Inputs {
    key_id: KeyId,
    oldest_active_epoch: u32,
    ownership_epochs: Epochs,
    missing_count: u64,
}

/// Why [`Node::replicate_shares`] is incomplete. It may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "operator {peer} lacks copies of this operator's shares of partition {}: {cause}",
    .partition.0
)]
pub struct ReplicationError {
    peer: OperatorIndex,
    partition: Partition,
    cause: PeerError,
}

impl Node {
    /// Returns once each peer durably has a copy, under the current key, of each share that this node
    /// holds and whose record seals it to a retired key.
    pub async fn replicate_shares(self: &Arc<Self>) -> Result<(), ReplicationError> {
        let passes = self.operator.iter_peers().map(|peer| run_pass(self, peer, Duration::ZERO));
        join_all(passes).await.into_iter().collect()
    }
}

/// Returns whether any share can need a copy.
pub(crate) fn has_retired_keys(node: &Node) -> bool {
    node.get_cluster().get_operator(node.operator).get_oldest_active_epoch() > 0
}

/// Never returns. Each peer has its own loop, so that one that stalls delays no other.
pub(crate) async fn maintain_copies(node: Arc<Node>) {
    let maintain = async |peer| {
        let mut next_warning_time = Duration::ZERO;
        loop {
            let result = run_pass(&node, peer, COMPARISON_INTERVAL).await;
            let now = node.environment.get_monotonic_time();
            if let (Err(error), true) = (result, now >= next_warning_time) {
                tracing::warn!(%error, "the replication of shares will be retried");
                next_warning_time = now + WARNING_INTERVAL;
            }
            node.environment.sleep(PASS_INTERVAL).await;
        }
    };
    join_all(node.operator.iter_peers().map(&maintain)).await;
}

/// Sends `peer` the copies that it lacks. Skips each partition that had none less than `max_age` ago.
pub(super) async fn run_pass(
    node: &Arc<Node>,
    peer: OperatorIndex,
    max_age: Duration,
) -> Result<(), ReplicationError> {
    let mut complete_partitions = node.shares.complete_partitions[peer.to_offset()].lock().await;
    let (mut due_partitions, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    let (cluster, start) = (node.get_cluster(), node.environment.get_monotonic_time());
    let entry = cluster.get_operator(node.operator);
    for partition in node.list_served_partitions() {
        let total = sum_partition(node, partition);
        let inputs = Inputs {
            key_id: KeyId::new(&entry.get_current_keys().sealing_key),
            oldest_active_epoch: entry.get_oldest_active_epoch(),
            ownership_epochs: node.lock_partition(partition).get_epochs(),
            missing_count: total.count_missing_shares(),
        };
        let is_complete = (complete_partitions.get(&partition))
            .is_some_and(|(compared, time)| *compared == inputs && start < *time + max_age);
        if !is_complete && inputs.count_retired_shares(&total) > 0 {
            complete_partitions.remove(&partition);
            due_partitions.push((partition, inputs));
        }
        pacer.add_cost(ROW_COST).await;
    }

    // A transfer must not keep the responses to the comparisons waiting until their timeout.
    let comparisons: Vec<_> = stream::iter(due_partitions)
        .map(|(partition, inputs)| async move {
            (partition, inputs, list_lacking_buckets(node, peer, partition, inputs).await)
        })
        .buffer_unordered(CONCURRENT_COMPARISON_COUNT)
        .collect()
        .await;
    let mut transfers = stream::iter(comparisons)
        .map(|(partition, inputs, buckets)| async move {
            let transfer = async { send_copies(node, peer, partition, inputs, &buckets?).await };
            (partition, inputs, transfer.await)
        })
        .buffer_unordered(CONCURRENT_TRANSFER_COUNT);
    let mut result = Ok(());
    while let Some((partition, inputs, outcome)) = transfers.next().await {
        match outcome {
            Ok(()) => drop(complete_partitions.insert(partition, (inputs, start))),
            Err(cause) => result = Err(ReplicationError { peer, partition, cause }),
        }
    }
    result
}

impl Inputs {
    fn needs_copy(&self, status: ShareStatus) -> bool {
        status.get_key_epoch().is_some_and(|key_epoch| key_epoch < self.oldest_active_epoch)
    }

    fn count_retired_shares(&self, bucket: &Bucket) -> u32 {
        let counts = bucket.share_counts.iter().filter(|(status, _)| self.needs_copy(**status));
        counts.map(|(_, count)| count).sum()
    }
}

/// Returns the buckets of `partition` in which `peer` has too few copies.
async fn list_lacking_buckets(
    node: &Node,
    peer: OperatorIndex,
    partition: Partition,
    inputs: Inputs,
) -> Result<Vec<u16>, PeerError> {
    let request = PeerRequest::CountCopies { partition, key_id: inputs.key_id };
    let PeerResponse::CopyCounts(copy_counts) =
        call_holder(node, peer, partition, &request).await?
    else {
        return Err(build_variant_error());
    };
    let range = get_range(node, partition);
    let mut counts =
        node.records.index.count_by_bucket(range, |bucket| inputs.count_retired_shares(bucket));
    counts.retain(|bucket, count| copy_counts.get(bucket) < Some(count));
    Ok(counts.into_keys().collect())
}

/// Sends `peer` every copy that `buckets` need. Fails unless it has stored them all.
async fn send_copies(
    node: &Node,
    peer: OperatorIndex,
    partition: Partition,
    inputs: Inputs,
    buckets: &[u16],
) -> Result<(), PeerError> {
    let needs_copy =
        |row: &RecordRow| row.get_share_status().is_some_and(|it| inputs.needs_copy(it));
    let (mut after, mut has_all_states) = (None, true);
    while let states =
        list_bucket_states(node, buckets, needs_copy, after).await.map_err(Refusal::from)?
        && let Some(last) = states.last()
    {
        after = Some(last.account);
        let copies = build_copies(node, &states).await.map_err(Refusal::from)?;
        let copy_count = copies.len();
        if copy_count > 0 {
            let request = PeerRequest::HoldCopies { owner: node.operator, copies };
            match call_holder(node, peer, partition, &request).await? {
                PeerResponse::HeldCount(count) => has_all_states &= count as usize == copy_count,
                _ => return Err(build_variant_error()),
            }
        }
    }
    let error = || Refusal::NotReady("it has another version of a record".to_owned()).into();
    has_all_states.then_some(()).ok_or_else(error)
}

/// Returns the copy of each of `states` that is still current.
async fn build_copies(
    node: &Node,
    states: &[StateId],
) -> Result<Vec<(StateId, ShareCopy)>, StoreError> {
    let (keys, mut copies, mut pacer) = (node.get_keys(), Vec::new(), Pacer::for_bulk_work(node));
    let key = CopyKey::derive(&keys, &keys.get_current(&node.get_cluster()).1.sealing_key);
    for id in states {
        if let Some((status, login)) = read_login(node, id)?
            && let Some(share) = login.account.and_then(|it| it.decrypt_share(&keys, &id.account))
        {
            let is_verified = matches!(status, Some(ShareStatus::Opened { .. }));
            let nonce = node.environment.generate_bytes();
            copies.push((*id, key.encrypt_share(id, (&share, is_verified), &nonce)));
        }
        pacer.add_cost(3 * ROW_COST).await;
    }
    Ok(copies)
}
