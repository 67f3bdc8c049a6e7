//! Filling the empty parts of a partition from all its sources at once.
//!
//! A partition is divided into slices of about one page. The [`super::scheduler`] selects a source
//! for each, so a distant or busy one takes fewer. The download promises nothing: the comparison with
//! each source that follows it fetches whatever a failure or a liar has left out.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join_all, select};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{AccountId, OperatorIndex, Partition, THRESHOLD};

use super::compare::{Coverage, PAGE_TIMEOUT, Peer, SHORT_TIMEOUT, build_invalid_response};
use super::scheduler::{MAX_RATE, Permit, record_failed_attestation, select_attesters};
use super::{PeerRequest, PeerResponse};
use crate::records::adoption::adopt_in_chunks;
use crate::records::signatures::verify_signature;
use crate::records::{Attestation, BucketRange, Source};
use crate::{NetworkError, Node, PeerError};

/// A bucket of 260 million accounts. Liars who overstate a partition delay its next slice only by these.
const MAX_PACED_RECORD_COUNT: u64 = 4096;
/// How often a download looks for a source that is ready.
const POLL_INTERVAL: Duration = Duration::from_millis(4);
const SLICE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a page that has arrived waits for its attestations.
const ATTESTATION_TIMEOUT: Duration = Duration::from_millis(250);

/// What a download may cost its sources.
#[derive(Clone, Copy)]
struct Limits {
    /// Records per second from each.
    max_rate: u32,
    /// Attestations move work from this node to them.
    uses_attestations: bool,
}

/// Adopts the records of those slices of `partition` in which this node has none. `record_count` is
/// the expected size of the partition. Returns the source of each slice that failed.
pub(crate) async fn download_partition(
    node: &Arc<Node>,
    partition: Partition,
    sources: BTreeMap<OperatorIndex, NodeAddress>,
    record_count: u64,
) -> Vec<OperatorIndex> {
    let range =
        BucketRange::from_partition(partition, node.get_cluster().get_settings().partition_count);
    let build_peer = |(operator, address)| Peer { node: Arc::clone(node), operator, address };
    let limits = Limits { max_rate: MAX_RATE, uses_attestations: true };
    download_range(node, range, sources.into_iter().map(build_peer).collect(), record_count, limits)
        .await
}

/// Adopts most records of `partition` from its owners at the other operators, at up to `max_rate` records
/// per second from each. Several nodes of this operator share those sources, so each verifies for itself.
pub(crate) async fn prefetch_partition(
    node: &Arc<Node>,
    partition: Partition,
    max_rate: u32,
) -> Result<(), PeerError> {
    let cluster = node.get_cluster();
    let range = BucketRange::from_partition(partition, cluster.get_settings().partition_count);
    let count_records = async |operator| {
        let address = cluster.get_owner(operator, partition).clone();
        node.is_reachable(operator, address.id).then_some(())?;
        let peer = Peer { node: Arc::clone(node), operator, address };
        match peer.call(PeerRequest::GetSummaries(vec![range]), SHORT_TIMEOUT).await {
            Ok(PeerResponse::Summaries(summaries)) => Some((summaries.first()?.record_count, peer)),
            _ => None,
        }
    };
    let results = join_all(node.operator.iter_peers().map(count_records)).await;
    let (mut record_counts, mut peers): (Vec<_>, Vec<_>) = results.into_iter().flatten().unzip();
    if peers.len() < THRESHOLD {
        return Err(NetworkError("fewer than three other operators serve it".to_owned()).into());
    }
    record_counts.sort_unstable();
    // No single liar moves the median.
    let record_count = record_counts[(record_counts.len() - 1) / 2];
    let limits = Limits { max_rate: max_rate.min(MAX_RATE), uses_attestations: false };
    let failed_peers = download_range(node, range, peers[..].into(), record_count, limits).await;
    if record_count >= node.environment.get_min_slice_record_count() && failed_peers.is_empty() {
        return Ok(());
    }
    let first_index = usize::from(partition.0) % peers.len();
    peers.rotate_left(first_index);
    peers.sort_by_key(|peer| failed_peers.contains(&peer.operator));
    let mut result = Ok(());
    for peer in peers {
        let comparison = peer.compare_ranges(vec![range], Coverage::Complete);
        let timeout_error = || NetworkError(format!("no copy within {SLICE_TIMEOUT:?}")).into();
        let outcome = node.environment.run_with_timeout(SLICE_TIMEOUT, comparison).await;
        result = outcome.unwrap_or_else(|| Err(timeout_error()));
        if result.is_ok() {
            break;
        }
    }
    result
}

async fn download_range(
    node: &Arc<Node>,
    range: BucketRange,
    all_peers: Arc<[Peer]>,
    record_count: u64,
    limits: Limits,
) -> Vec<OperatorIndex> {
    let max_slice_count = record_count / node.environment.get_min_slice_record_count();
    if max_slice_count == 0 {
        return Vec::new();
    }
    let mut slices = VecDeque::from(range.split(max_slice_count as usize));
    slices.retain(|slice| node.records.index.summarize_ranges(&[*slice]).record_count == 0);
    // The takeover of a staged partition must not wait for the turns of those that are being staged.
    if slices.is_empty() {
        return Vec::new();
    }
    let candidates = if limits.uses_attestations { Arc::clone(&all_peers) } else { Arc::default() };

    let turn = node.repair.scheduler.wait_for_turn().await;
    let (mut peers, mut transfers) = (all_peers.to_vec(), FuturesUnordered::new());
    let mut results = Vec::new();
    // Fewer sources could all be liars, who would set the pace.
    while let Some(&slice) = slices.front().filter(|_| peers.len() >= THRESHOLD) {
        let expected_count =
            record_count.saturating_mul(slice.count_buckets()) / range.count_buckets();
        let paced_count = expected_count.min(MAX_PACED_RECORD_COUNT) as u32;
        if let Some(permit) = Permit::try_acquire(node, &peers, paced_count, limits.max_rate) {
            let transfer =
                transfer_slice(permit, Arc::clone(&candidates), slice, expected_count / 2);
            transfers.push(node.environment.run_in_task(transfer));
            slices.pop_front();
        } else {
            node.environment.sleep(POLL_INTERVAL).await;
        }
        // A source that fails at once would otherwise get every slice.
        while let Some(Some(result)) = transfers.next().now_or_never() {
            peers.retain(|peer| result != Err(peer.operator));
            results.push(result);
        }
    }
    drop(turn);
    results.extend(transfers.collect::<Vec<_>>().await);
    results.into_iter().filter_map(Result::err).collect()
}

/// Returns the source if it failed, or sent fewer than `min_record_count` records. Three of `candidates` attest them.
async fn transfer_slice(
    permit: Permit,
    candidates: Arc<[Peer]>,
    slice: BucketRange,
    min_record_count: u64,
) -> Result<(), OperatorIndex> {
    let Peer { node, operator, .. } = &permit.peer;
    let transfer_pages = async {
        let (mut after, mut record_count, mut is_complete) = (None, 0, false);
        while !is_complete {
            let attesters = select_attesters(node, &candidates);
            let attestations = Mutex::new(BTreeMap::new());
            let fetch_attestations = join_all(attesters.iter().map(async |peer| {
                let attestation = fetch_attestation(peer, slice, after).await;
                attestations.lock().extend(attestation.map(|it| (peer.operator, it)));
            }));
            let fetch_page = async {
                let start_time = node.environment.get_monotonic_time();
                let page = permit.peer.fetch_page(&[slice], after).await;
                let duration = node.environment.get_monotonic_time() - start_time;
                permit.update_window(page.is_ok().then_some(duration));
                page
            };
            let (records, is_last_page) = match select(pin!(fetch_page), fetch_attestations).await {
                Either::Left((page, remaining)) => {
                    node.environment.run_with_timeout(ATTESTATION_TIMEOUT, remaining).await;
                    page?
                }
                Either::Right((_, page)) => page.await?,
            };
            let digests = intersect_attestations(&attesters, attestations.into_inner());
            node.repair.counters.fetched_count.fetch_add(records.len() as u64, Relaxed);
            adopt_in_chunks(node, &records, Source::Bulk, &digests).await?;
            record_count += records.len() as u64;
            (after, is_complete) = (records.last().map(|record| record.account), is_last_page);
        }
        (record_count >= min_record_count)
            .then_some(())
            .ok_or_else(|| build_invalid_response("half of the slice's expected records"))
    };
    let result = node.environment.run_with_timeout(SLICE_TIMEOUT, transfer_pages).await;
    result.ok_or(*operator)?.map_err(|error: PeerError| {
        tracing::debug!(%operator, ?slice, %error, "cannot download a slice");
        *operator
    })
}

async fn fetch_attestation(
    peer: &Peer,
    slice: BucketRange,
    after: Option<AccountId>,
) -> Option<Attestation> {
    let request = PeerRequest::AttestRecords { ranges: vec![slice], after };
    let Ok(PeerResponse::Attestation(attestation, signature)) =
        peer.call(request, PAGE_TIMEOUT).await
    else {
        return None;
    };
    verify_signature(&peer.node, &attestation, peer.operator, &signature).ok()?;
    Some(attestation)
}

/// Returns the digests that three operators have signed, and records the `attesters` that failed.
fn intersect_attestations(
    attesters: &[&Peer],
    attestations: BTreeMap<OperatorIndex, Attestation>,
) -> Vec<Digest> {
    // An attester that two others contradict lies, lags, or has other certificates.
    let count_equal = |own| attestations.values().filter(|other| *other == own).count();
    let has_majority = attestations.values().any(|attestation| count_equal(attestation) > 1);
    let has_failed = |peer: &&&Peer| {
        attestations.get(&peer.operator).is_none_or(|it| has_majority && count_equal(it) == 1)
    };
    for peer in attesters.iter().filter(has_failed) {
        record_failed_attestation(peer);
    }
    let Ok([first, second, third]) =
        <[_; THRESHOLD]>::try_from(Vec::from_iter(attestations.into_values()))
    else {
        return Vec::new();
    };
    let triples = first.0.into_iter().zip(second.0).zip(third.0);
    triples
        .filter(|((first, second), third)| first == second && first == third)
        .map(|it| it.1)
        .collect()
}
