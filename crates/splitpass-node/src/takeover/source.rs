//! A peer's side of a takeover: granting the claim and exporting the partition's state.

use std::ops::RangeInclusive;
use std::time::Duration;

use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex, Partition};

use super::{ExportRequest, PeerResponse};
use crate::ownership::{PartitionRange, SignedClaim, SourceRule};
use crate::records::BucketRange;
use crate::{Node, paxos};

/// The number of instances in a full page.
pub(super) const INSTANCE_PAGE_SIZE: usize = 128;
/// Ends the notice of a successor that crashed before its claim.
pub(super) const LEAVING_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) async fn answer_probe(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
    rule: SourceRule,
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    PartitionRange::from_partition(partition).validate(&cluster)?;
    let range = BucketRange::from_partition(partition, cluster.get_settings().partition_count);
    let record_count = node.records.index.summarize_ranges(&[range]).record_count;
    let response = {
        let guard = node.lock_partition(partition);
        guard.check_source(rule)?;
        PeerResponse::Probe {
            owner: cluster.get_owner(sender, partition).id,
            is_leaving: guard.is_leaving(),
            record_count,
            claims: Box::new(guard.get_row().claims.clone()),
        }
    };
    node.store.flush().await?;
    Ok(response)
}

pub(super) fn set_leaving(
    node: &Node,
    sender: OperatorIndex,
    partitions: PartitionRange,
    is_leaving: bool,
) -> Result<PeerResponse, Refusal> {
    partitions.validate(&node.get_cluster())?;
    if sender != node.operator {
        return Err(Refusal::InvalidRequest(format!(
            "operator {sender} cannot succeed a node of operator {}",
            node.operator
        )));
    }
    let duration = if is_leaving { LEAVING_TIMEOUT } else { Duration::ZERO };
    for partition in partitions.iter_partitions() {
        node.lock_partition(partition).set_leaving_for(duration);
    }
    Ok(PeerResponse::Done)
}

/// Durably records `signed` for `partition`. From then on this node takes part in no quorum with
/// the previous owner, so what it exports afterwards covers every quorum that they shared.
pub(super) async fn grant_claim(
    node: &Node,
    sender: OperatorIndex,
    partition: Partition,
    rule: SourceRule,
    signed: &SignedClaim,
) -> Result<PeerResponse, Refusal> {
    let cluster = node.get_cluster();
    let claim = &signed.claim;
    signed.verify(node, KeyPolicy::Active)?;
    if claim.operator != sender
        || sender == node.operator
        || !claim.partitions.contains(partition)
        || cluster.get_owner(sender, partition).id != claim.node
    {
        return Err(Refusal::InvalidRequest(format!(
            "node {} of operator {sender} cannot claim partition {} at cluster.json revision {}",
            claim.node.0,
            partition.0,
            cluster.get_revision()
        )));
    }
    let response = {
        let mut guard = node.lock_partition(partition);
        guard.check_source(rule)?;
        guard.record_claim(signed)?;
        let claims = Box::new(guard.get_row().claims.clone());
        PeerResponse::Grant { is_granted: guard.is_granted(signed), claims }
    };
    node.store.flush().await?;
    Ok(response)
}

pub(super) async fn export_instances(
    node: &Node,
    sender: OperatorIndex,
    request: ExportRequest,
) -> Result<PeerResponse, Refusal> {
    let read_page = async |accounts| paxos::export_instances(node, accounts, INSTANCE_PAGE_SIZE);
    export_page(node, sender, request, read_page).await.map(PeerResponse::Instances)
}

/// A node of this operator gets whatever this one holds.
pub(super) async fn export_page<T>(
    node: &Node,
    sender: OperatorIndex,
    request: ExportRequest,
    read_page: impl AsyncFnOnce(RangeInclusive<AccountId>) -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    let partition = node.get_partition(&request.first_account);
    let accounts = partition.get_account_range(node.get_cluster().get_settings().partition_count);
    let page = read_page(request.first_account..=*accounts.end()).await?;
    if sender != node.operator {
        // A node never serves an epoch again after it stopped, so it served it since the grant.
        let epochs = node.lock_partition(partition).check_source(request.rule)?;
        if epochs.get(node.operator) != request.source_epoch {
            return Err(Refusal::StaleEpochs(epochs));
        }
    }
    Ok(page)
}
