//! Collecting other operators' copies before a backup, and counting those that the backup lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::pass::list_bucket_states;
use super::{BATCH_TIMEOUT, PeerRequest, PeerResponse};
use crate::pacer::{Pacer, ROW_COST};
use crate::records::shares::{read_login, read_row};
use crate::records::storage::RecordRow;
use crate::records::{BucketRange, KeyId};
use crate::{Node, PeerError};

/// A [`BATCH_TIMEOUT`] with fewer new copies is a slow round. Their number is limited, so that an owner
/// cannot prevent backups.
const MIN_PROGRESS_COUNT: u32 = 4096;
/// An owner sends two partitions per round trip, so this allows a round trip of almost a second.
const PARTITIONS_PER_SLOW_ROUND: u16 = 32;
/// An owner refuses until a heartbeat has shown it this node.
const MAX_REFUSAL_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The copies that a node lacks, of the owners that have not confirmed the end of their transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MissingCopies {
    /// The operators of which a copy is missing.
    pub owners: BTreeSet<OperatorIndex>,
    /// Accounts that lack at least one copy.
    pub account_count: u64,
    /// Those for which the node's data gives fewer than [`THRESHOLD`] operators their shares.
    pub unrestorable_count: u64,
}

impl Node {
    /// Has each peer send all copies of its shares, which a takeover omits, and returns what is still
    /// missing. It must precede a backup.
    pub async fn collect_copies(&self) -> Result<MissingCopies, StoreError> {
        let (cluster, partitions) = (self.get_cluster(), self.list_served_partitions());
        let mut sources = BTreeMap::new();
        for owner in self.operator.iter_peers() {
            if cluster.get_operator(owner).get_oldest_active_epoch() > 0 {
                let holders = partitions.iter().map(|it| self.get_holder(&cluster, owner, *it));
                sources.extend(holders.map(|address| ((owner, address.id), address)));
            }
        }
        let collect = |((owner, _), address)| async move {
            let error = request_copies(self, owner, address).await.err()?;
            tracing::warn!(%owner, %error, "the backup may lack copies of the owner's shares");
            Some(owner)
        };
        let failed_owners = join_all(sources.into_iter().map(collect)).await;
        count_missing_copies(self, &failed_owners.into_iter().flatten().collect()).await
    }
}

async fn request_copies(
    node: &Node,
    owner: OperatorIndex,
    address: &NodeAddress,
) -> Result<(), PeerError> {
    let key_id = KeyId::new(&node.get_cluster().get_operator(owner).get_current_keys().sealing_key);
    let count_held_copies = || {
        let total = node.records.index.sum_ranges(&[BucketRange::ALL]);
        total.copy_counts.get(&(owner, key_id)).copied().unwrap_or_default()
    };
    let (request, mut refusal_count) = (crate::PeerRequest::Shares(PeerRequest::SendCopies), 0);
    let partition_count = node.get_cluster().get_settings().partition_count;
    let mut remaining_slow_rounds = partition_count.div_ceil(PARTITIONS_PER_SLOW_ROUND);
    loop {
        let previous_count = count_held_copies();
        let result = node.call_node::<PeerResponse>(owner, address, &request, BATCH_TIMEOUT).await;
        let new_count = count_held_copies().saturating_sub(previous_count);
        // The owner's pass covers this operator's other nodes too, whose copies are not counted here.
        let may_progress = new_count > 0
            || matches!(result, Err(PeerError::Unreachable(_)))
                && node.is_reachable(owner, address.id);
        match result {
            Ok(_) => return Ok(()),
            Err(_) if new_count >= MIN_PROGRESS_COUNT => {}
            Err(_) if may_progress && remaining_slow_rounds > 0 => remaining_slow_rounds -= 1,
            Err(PeerError::Refused(Refusal::NotReady(_))) if refusal_count < MAX_REFUSAL_COUNT => {
                refusal_count += 1;
                node.environment.sleep(RETRY_DELAY).await;
            }
            Err(error) => return Err(error),
        }
    }
}

/// Counts the missing copies of the `failed_owners`. Unless there are none, it reads every record.
async fn count_missing_copies(
    node: &Node,
    failed_owners: &BTreeSet<OperatorIndex>,
) -> Result<MissingCopies, StoreError> {
    let (cluster, mut missing) = (node.get_cluster(), MissingCopies::default());
    if failed_owners.is_empty() {
        return Ok(missing);
    }
    let list_owners_without_copy = |row: &RecordRow| {
        let lacks_copy = |owner: &OperatorIndex| {
            let key_id = KeyId::new(&cluster.get_operator(*owner).get_current_keys().sealing_key);
            row.share_copies.get(owner).is_none_or(|copy| copy.key_id != key_id)
        };
        Vec::from_iter(failed_owners.iter().copied().filter(lacks_copy))
    };
    let is_selected = |row: &RecordRow| !list_owners_without_copy(row).is_empty();
    let buckets =
        Vec::from_iter(node.list_served_ranges().iter().flat_map(|it| it.first..=it.last));
    let (mut after, mut pacer) = (None, Pacer::for_bulk_work(node));
    while let states = list_bucket_states(node, &buckets, is_selected, after).await?
        && let Some(last) = states.last()
    {
        after = Some(last.account);
        for id in &states {
            pacer.add_cost(3 * ROW_COST).await;
            let credential = read_login(node, id)?.and_then(|(_, login)| login.account);
            let Some((row, credential)) = read_row(node, id)?.zip(credential) else { continue };
            let mut owners = list_owners_without_copy(&row);
            owners.retain(|owner| {
                credential.header.key_epochs[owner.to_offset()]
                    < cluster.get_operator(*owner).get_oldest_active_epoch()
            });
            missing.account_count += u64::from(!owners.is_empty());
            missing.owners.extend(&owners);
            missing.unrestorable_count += u64::from(OPERATOR_COUNT - owners.len() < THRESHOLD);
        }
    }
    Ok(missing)
}
