//! The first start of a node: a partition begins empty only if the peers confirm that it is unused.
//!
//! An administrator's word that the cluster is new is necessary but not sufficient. Every write in
//! which an earlier store of this node took part reached two of the four peers, and so one of any
//! three. A partition that three peers do not report as unused gets an ordinary takeover.

use futures::future::join_all;
use futures::{StreamExt, stream};
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{LogPosition, Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{OperatorIndex, Partition, THRESHOLD};

use super::peers::{REQUEST_TIMEOUT, list_missing_partitions, list_reachable_peers};
use super::{PeerRequest, PeerResponse};
use crate::ownership::PartitionRange;
use crate::ownership::partitions::DataState;
use crate::records::storage::RecordRow;
use crate::records::{self, BucketRange, SignatureChecks};
use crate::{Node, paxos};

/// The row exists from [`declare_new_cluster`] until the node is first ready.
const DECLARATION_KEY: &[u8] = b"recovery/new-cluster";
const MAX_CONCURRENT_PARTITION_COUNT: usize = 256;
/// How often a peer that reports a partition as used is asked for a record.
const MAX_PROOF_REQUEST_COUNT: usize = 3;

/// Records in an empty `store` that its administrator believes the cluster to be new.
pub fn declare_new_cluster(store: &dyn Store) -> Result<LogPosition, StoreError> {
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, DECLARATION_KEY, &());
    store.write(batch)
}

pub(crate) fn delete_declaration(store: &dyn Store) -> Result<(), StoreError> {
    if store.get(Table::Metadata, DECLARATION_KEY)?.is_some() {
        let mut batch = WriteBatch::default();
        batch.delete(Table::Metadata, DECLARATION_KEY);
        store.write(batch)?;
    }
    Ok(())
}

/// Starts to serve each missing partition that is unused, if the store has the declaration.
pub(super) async fn start_unused_partitions(node: &Node) -> Result<(), StoreError> {
    if !is_declared_new(node)? {
        return Ok(());
    }
    let cluster = node.get_cluster();
    let mut partitions = list_missing_partitions(node);
    partitions.retain(|partition| cluster.get_initial_owner(node.operator, *partition) == node.id);
    let mut results = stream::iter(partitions)
        .map(|partition| async move { (partition, is_unused_at_peers(node, partition).await) })
        .buffer_unordered(MAX_CONCURRENT_PARTITION_COUNT);
    let mut unconfirmed_count = 0;
    while let Some((partition, is_unused)) = results.next().await {
        unconfirmed_count += usize::from(!is_unused);
        let mut guard = node.lock_partition(partition);
        // A heartbeat may have disproved the declaration while the peers answered.
        if is_unused && is_declared_new(node)? && guard.get_epochs().get(node.operator) == 0 {
            guard.set_data_state(DataState::Complete)?;
            node.takeover.claimants.remove_links(node, partition)?;
        }
    }
    if unconfirmed_count > 0 {
        tracing::warn!(
            unconfirmed_count,
            "partitions of a new cluster start when three other operators run and none holds data"
        );
    }
    node.store.flush().await
}

/// Reports whether `partition` is used. Refuses if the node may have lost the evidence.
pub(super) fn report_usage(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    PartitionRange::from_partition(partition).validate(&cluster)?;
    let partition_count = cluster.get_settings().partition_count;
    let range = BucketRange::from_partition(partition, partition_count);
    let accounts = partition.get_account_range(partition_count);
    // Instances precede records, so that one which is decided in between is in the records.
    let is_used = !paxos::export_instances(node, accounts, 1)?.is_empty()
        || node.records.index.summarize_ranges(&[range]).record_count > 0
        || node.lock_partition(partition).get_epochs().get(sender) > 0;
    if !is_used && !is_declared_new(node)? {
        node.lock_partition(partition).check_serving()?;
    }
    Ok(PeerResponse::Usage { is_used })
}

pub(super) fn read_first_record(
    node: &Node,
    partition: Partition,
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    PartitionRange::from_partition(partition).validate(&cluster)?;
    let accounts = partition.get_account_range(cluster.get_settings().partition_count);
    let _guard = node.lock_partition(partition);
    let row = RecordRow::scan(node, &accounts, 1)?.pop();
    let record = row.map(|(account, _)| records::read_record(node, &account)).transpose()?;
    Ok(PeerResponse::FirstRecord(record.map(Box::new)))
}

/// A position that an earlier store of this node signed disproves the declaration.
pub(crate) fn is_declared_new(node: &Node) -> Result<bool, StoreError> {
    Ok(node.ownership.positions.get_rollback_count() == 0
        && node.store.get(Table::Metadata, DECLARATION_KEY)?.is_some())
}

/// Returns whether three peers report `partition` as unused, and the fourth does not disprove that.
async fn is_unused_at_peers(node: &Node, partition: Partition) -> bool {
    let request = crate::PeerRequest::Takeover(PeerRequest::GetUsage(partition));
    let fetch_usage =
        async |peer| match node.call_owner(peer, partition, &request, REQUEST_TIMEOUT).await {
            Ok(PeerResponse::Usage { is_used }) => Some((peer, is_used)),
            _ => None,
        };
    let usages = join_all(list_reachable_peers(node, partition).into_iter().map(fetch_usage)).await;
    let (users, others): (Vec<_>, Vec<_>) = usages.into_iter().flatten().partition(|it| it.1);
    others.len() >= THRESHOLD
        && match users.first() {
            Some((peer, _)) => !may_have_certified_record(node, *peer, partition).await,
            None => true,
        }
}

/// A peer that does not answer may hold the last copy.
async fn may_have_certified_record(node: &Node, peer: OperatorIndex, partition: Partition) -> bool {
    let request = crate::PeerRequest::Takeover(PeerRequest::GetFirstRecord(partition));
    for _ in 0..MAX_PROOF_REQUEST_COUNT {
        if let Ok(PeerResponse::FirstRecord(record)) =
            node.call_owner(peer, partition, &request, REQUEST_TIMEOUT).await
        {
            let cluster = node.get_cluster();
            let mut checks = SignatureChecks::new(node, &cluster, KeyPolicy::Historical);
            return record.is_some_and(|record| {
                cluster.get_partition(&record.account) == partition
                    && record.write_certificate.or(record.abort_certificate).is_some()
                    && record.add_checks(record.compute_version().digest, &mut checks).is_ok()
                    && checks.verify().is_ok()
            });
        }
    }
    true
}
