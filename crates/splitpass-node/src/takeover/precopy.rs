//! The first half of a takeover: copying records and attempts before anything is fenced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::try_join;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{OperatorIndex, Partition};

use super::pages::Source;
use super::peers::{
    PROBE_STEP, REQUEST_TIMEOUT, TakeoverError, collect_quorum, is_missing, list_reachable_peers,
    record_reported_claims,
};
use super::{PeerRequest, PeerResponse, attempts, call};
use crate::ownership::SourceRule;
use crate::ownership::partitions::DataState;
use crate::peer::{build_response_error, build_variant_error};
use crate::{Node, PeerError, repair, shares};

/// How long one peer is the only one with which a partition is compared.
const FIRST_SOURCE_TIMEOUT: Duration = Duration::from_secs(30);
/// Ends a copy that two failed peers prolong, so that the next pass can use a recovered one.
const COPY_TIMEOUT: Duration = Duration::from_secs(120);

/// The peers that would grant a claim to one partition.
pub(super) struct Sources {
    pub(super) rule: SourceRule,
    pub(super) by_peer: BTreeMap<OperatorIndex, ProbedNode>,
    /// The most records that one of them reports, so that no liar can lower it.
    pub(super) record_count: u64,
}

/// The node that answered a probe for its operator, and its report.
pub(super) struct ProbedNode {
    pub(super) address: NodeAddress,
    epoch: u32,
    record_count: u64,
}

impl Sources {
    pub(super) fn list_peers(&self) -> Vec<OperatorIndex> {
        self.by_peer.keys().copied().collect()
    }
}

/// Copies the records and attempts of `partition` from enough sources that accept this node as its
/// owner. A claim is signed only afterwards, so that it is likely to be granted at once.
pub(super) async fn copy_partition(
    node: Arc<Node>,
    partition: Partition,
) -> Result<(), TakeoverError> {
    let node = &node;
    if !is_missing(node, &node.get_cluster(), partition) {
        return Err(TakeoverError::Superseded);
    }
    node.lock_partition(partition).set_data_state(DataState::Incomplete)?;
    let sources = probe_peers(node, partition).await?;
    let (rule, mut peers) = (sources.rule, sources.list_peers());
    let get_source = |operator| {
        let ProbedNode { ref address, epoch, .. } = sources.by_peer[&operator];
        Source { node, partition, rule, operator, address, epoch }
    };

    let mut record_counts = Vec::from_iter(sources.by_peer.values().map(|it| it.record_count));
    record_counts.sort_unstable();
    let addresses = sources.by_peer.iter().map(|(peer, it)| (*peer, it.address.clone())).collect();
    // No single liar moves the median.
    let record_count = record_counts[(record_counts.len() - 1) / 2];
    let slow_copy_counts = &node.takeover.takeovers.slow_copy_counts;
    for peer in repair::download_partition(node, partition, addresses, record_count).await {
        slow_copy_counts[peer.to_offset()].fetch_add(1, SeqCst);
    }

    // One source first, so that each record that is still missing is transferred and verified once. The
    // others then only compare digests.
    let first_index = usize::from(partition.0) % peers.len();
    peers.rotate_left(first_index);
    peers.sort_by_cached_key(|peer| slow_copy_counts[peer.to_offset()].load(SeqCst));
    let first_source = get_source(peers[0]);
    let first_copy = first_source.copy_records();
    let first_result = node.environment.run_with_timeout(FIRST_SOURCE_TIMEOUT, first_copy).await;
    let copied_peer = matches!(first_result, Some(Ok(()))).then_some(peers[0]);
    if copied_peer.is_none() {
        slow_copy_counts[peers[0].to_offset()].fetch_add(1, SeqCst);
    }

    let copy_from = |peer| {
        let source = get_source(peer);
        async move {
            let copy_records = async {
                if copied_peer == Some(peer) { Ok(()) } else { source.copy_records().await }
            };
            try_join(copy_records, attempts::copy_attempts(&source)).await
        }
    };
    let source_count = rule.get_source_count();
    let copies = collect_quorum(node, "copy", &peers, copy_from, |done| done.len() >= source_count);
    let result = node.environment.run_with_timeout(COPY_TIMEOUT, copies).await;
    result.ok_or(TakeoverError::Timeout("copy"))??;

    attempts::copy_predecessor_attempts(node, partition).await?;

    // The previous owner offers its shares again before it deletes them, so a failure only leaves
    // this operator absent for some accounts until then.
    let cluster = node.get_cluster();
    let holder = node.get_holder(&cluster, node.operator, partition);
    if holder.id != node.id
        && node.is_reachable(node.operator, holder.id)
        && let Err(error) = shares::copy_shares(node, partition, holder).await
    {
        tracing::debug!(partition = partition.0, %error, "cannot copy the previous owner's shares");
    }
    Ok(())
}

/// Returns the peers that would grant a claim, and records the claims that they hold.
pub(super) async fn probe_peers(
    node: &Node,
    partition: Partition,
) -> Result<Sources, TakeoverError> {
    let probe = |rule| find_sources(node, partition, rule);
    let result = probe(SourceRule::ThreeServing).await;
    if result.is_err() && node.lock_partition(partition).is_loss_accepted() {
        return probe(SourceRule::AllWithLoss).await;
    }
    result
}

async fn find_sources(
    node: &Node,
    partition: Partition,
    rule: SourceRule,
) -> Result<Sources, TakeoverError> {
    let peers = match rule {
        SourceRule::ThreeServing => list_reachable_peers(node, partition),
        SourceRule::AllWithLoss => {
            let cluster = node.get_cluster();
            let is_reachable = |peer: &OperatorIndex| {
                [node.get_holder(&cluster, *peer, partition), cluster.get_owner(*peer, partition)]
                    .iter()
                    .any(|address| node.is_reachable(*peer, address.id))
            };
            node.operator.iter_peers().filter(is_reachable).collect()
        }
    };
    let probe = |peer| probe_peer(node, partition, rule, peer);
    let source_count = rule.get_source_count();
    let probes =
        collect_quorum(node, PROBE_STEP, &peers, probe, |done| done.len() >= source_count).await?;
    let record_count = probes.iter().map(|(_, it)| it.record_count).max().unwrap_or_default();
    Ok(Sources { rule, by_peer: probes.into_iter().collect(), record_count })
}

/// Returns the node of `peer` that qualifies as a source: the holder if it serves, and after an
/// accepted loss otherwise the owner, which has merged all copies of its operator.
async fn probe_peer(
    node: &Node,
    partition: Partition,
    rule: SourceRule,
    peer: OperatorIndex,
) -> Result<ProbedNode, PeerError> {
    let cluster = node.get_cluster();
    let holder = node.get_holder(&cluster, peer, partition);
    let owner = cluster.get_owner(peer, partition);
    let probe = |rule, address| probe_node(node, partition, rule, peer, address);
    if rule == SourceRule::ThreeServing {
        return probe(rule, holder).await;
    }
    if holder.id != owner.id
        && node.is_reachable(peer, holder.id)
        && let Ok(probed) = probe(SourceRule::ThreeServing, holder).await
    {
        return Ok(probed);
    }
    probe(rule, owner).await
}

async fn probe_node(
    node: &Node,
    partition: Partition,
    rule: SourceRule,
    peer: OperatorIndex,
    address: &NodeAddress,
) -> Result<ProbedNode, PeerError> {
    let request = PeerRequest::Probe(partition, rule);
    let PeerResponse::Probe { owner, is_leaving, record_count, claims } =
        call(node, peer, address, request, REQUEST_TIMEOUT).await?
    else {
        return Err(build_variant_error());
    };
    record_reported_claims(node, partition, &claims)?;
    let epoch = claims[peer.to_offset()].as_ref().map_or(0, |signed| signed.claim.epoch);
    if is_leaving || epoch != node.lock_partition(partition).get_epochs().get(peer) {
        return Err(build_response_error("it is being succeeded by another node"));
    }
    if owner != node.id {
        return Err(build_response_error(&format!(
            "its shard map names node {} as owner",
            owner.0
        )));
    }
    Ok(ProbedNode { address: address.clone(), epoch, record_count })
}
