//! Filling the empty parts of a partition from all its sources at once.
//!
//! A partition is divided into slices of about one page. Each goes to a source that has room in its
//! window, so a distant or busy source takes fewer. The download promises nothing: the comparison with
//! each source that follows it fetches whatever a failure or a liar has left out.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, join_all, select};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex, Partition, THRESHOLD};

use super::compare::{PAGE_TIMEOUT, Peer, build_invalid_response};
use super::{PeerRequest, PeerResponse};
use crate::records::adoption::adopt_in_chunks;
use crate::records::signatures::verify_signature;
use crate::records::{Attestation, BucketRange, Source};
use crate::{Node, PeerError};

/// A slice has from this to twice as many records, or is one bucket. A smaller partition is only compared.
const MIN_SLICE_RECORD_COUNT: u64 = 448;
/// The slices that a node fetches or adopts at once. Each takes up to 3 MB.
const MAX_SLICE_COUNT: usize = 32;
/// The same while clients' requests wait, and under the lowest memory limit.
const MIN_SLICE_COUNT: usize = 4;
/// The slices in progress from one operator: at first, and at most.
const INITIAL_WINDOW: usize = 2;
const MAX_WINDOW: usize = 12;
/// A page that takes longer shrinks its source's window, so that a slow link times no request out.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(1);
const SLICE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a page that has arrived waits for its attestations.
const ATTESTATION_TIMEOUT: Duration = Duration::from_millis(250);

/// What a node's concurrent downloads share.
#[derive(Default)]
pub(super) struct Scheduler(Mutex<Schedule>);

#[derive(Default)]
struct Schedule {
    /// By operator.
    sources: [SourceState; OPERATOR_COUNT],
    /// The number of slices that have begun.
    dispatch_count: u64,
    /// Completes when the latest download has begun all its slices. Partitions thus arrive in order, and
    /// one is claimed while the next is fetched.
    last_dispatch: Option<oneshot::Receiver<()>>,
    wakers: Vec<Waker>,
}

struct SourceState {
    slice_count: usize,
    window: usize,
    /// [`Schedule::dispatch_count`] at its last slice.
    last_dispatch_number: u64,
    failed_attestation_count: u64,
}

/// One slice's part of its source's window.
struct Permit {
    peer: Peer,
}

impl Default for SourceState {
    fn default() -> Self {
        let window = INITIAL_WINDOW;
        Self { slice_count: 0, window, last_dispatch_number: 0, failed_attestation_count: 0 }
    }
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
    let max_slice_count = record_count / MIN_SLICE_RECORD_COUNT;
    if max_slice_count == 0 {
        return Vec::new();
    }
    let mut slices = range.split(max_slice_count as usize);
    slices.retain(|slice| node.records.index.summarize_ranges(&[*slice]).record_count == 0);
    let build_peer = |(operator, address)| Peer { node: Arc::clone(node), operator, address };
    let all_peers: Arc<[_]> = sources.into_iter().map(build_peer).collect();

    let (dispatch_guard, dispatch) = oneshot::channel();
    let previous_dispatch = node.repair.scheduler.0.lock().last_dispatch.replace(dispatch);
    if let Some(dispatch) = previous_dispatch {
        dispatch.await.ok();
    }
    let (mut peers, mut transfers) = (all_peers.to_vec(), FuturesUnordered::new());
    let mut results = Vec::new();
    for slice in slices {
        let acquire_permit = poll_fn(|context| {
            // A source that fails at once would otherwise get every slice.
            while let Poll::Ready(Some(result)) = transfers.poll_next_unpin(context) {
                peers.retain(|peer| result != Err(peer.operator));
                results.push(result);
            }
            Permit::poll_acquire(node, &peers, context)
        });
        let Some(permit) = acquire_permit.await else { break };
        let min_record_count =
            record_count.saturating_mul(slice.count_buckets()) / (2 * range.count_buckets());
        let transfer = transfer_slice(permit, Arc::clone(&all_peers), slice, min_record_count);
        transfers.push(node.environment.run_in_task(transfer));
    }
    drop(dispatch_guard);
    results.extend(transfers.collect::<Vec<_>>().await);
    results.into_iter().filter_map(Result::err).collect()
}

/// Returns the source if it failed, or sent fewer than `min_record_count` records.
async fn transfer_slice(
    permit: Permit,
    all_peers: Arc<[Peer]>,
    slice: BucketRange,
    min_record_count: u64,
) -> Result<(), OperatorIndex> {
    let Peer { node, operator, .. } = &permit.peer;
    let transfer_pages = async {
        let (mut after, mut record_count, mut is_complete) = (None, 0, false);
        while !is_complete {
            let attesters = select_attesters(node, &all_peers);
            let attestations = Mutex::new(BTreeMap::new());
            let fetch_attestations = join_all(attesters.iter().map(async |peer| {
                let attestation = fetch_attestation(peer, slice, after).await;
                attestations.lock().extend(attestation.map(|it| (peer.operator, it)));
            }));
            let fetch_page = async {
                let start_time = node.environment.get_monotonic_time();
                let page = permit.peer.fetch_page(&[slice], after).await;
                let duration = node.environment.get_monotonic_time() - start_time;
                permit.update_window(page.is_ok() && duration <= MAX_PAGE_DURATION);
                page
            };
            let (records, is_last_page) = match select(pin!(fetch_page), fetch_attestations).await {
                Either::Left((page, remaining)) => {
                    node.environment.run_with_timeout(ATTESTATION_TIMEOUT, remaining).await;
                    page?
                }
                Either::Right((_, page)) => page.await?,
            };
            let digests = intersect_attestations(node, &attesters, attestations.into_inner());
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

/// Returns the three of `peers` that have failed least often, as a node of release 0.4.1 always does.
fn select_attesters<'a>(node: &Node, peers: &'a [Peer]) -> Vec<&'a Peer> {
    let (schedule, mut peers) = (node.repair.scheduler.0.lock(), Vec::from_iter(peers));
    peers.sort_by_key(|peer| schedule.sources[peer.operator.to_offset()].failed_attestation_count);
    peers.truncate(THRESHOLD);
    peers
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

/// Returns the digests that three operators have signed, and counts the `attesters` that failed.
fn intersect_attestations(
    node: &Node,
    attesters: &[&Peer],
    attestations: BTreeMap<OperatorIndex, Attestation>,
) -> Vec<Digest> {
    for peer in attesters.iter().filter(|peer| !attestations.contains_key(&peer.operator)) {
        let sources = &mut node.repair.scheduler.0.lock().sources;
        sources[peer.operator.to_offset()].failed_attestation_count += 1;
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

impl Permit {
    /// Selects the least recently used of `peers` that has room. Returns `None` if all of `peers` could be
    /// liars, who would set the pace.
    fn poll_acquire(node: &Node, peers: &[Peer], context: &Context<'_>) -> Poll<Option<Self>> {
        if peers.len() < THRESHOLD {
            return Poll::Ready(None);
        }
        let max_slice_count = match node.is_backlogged.load(Relaxed) {
            true => MIN_SLICE_COUNT,
            false => node.environment.get_table_scale().scale_capacity(MAX_SLICE_COUNT),
        };
        let Schedule { sources, dispatch_count, wakers, .. } = &mut *node.repair.scheduler.0.lock();
        let slice_count: usize = sources.iter().map(|source| source.slice_count).sum();
        let get_source = |peer: &Peer| &sources[peer.operator.to_offset()];
        let peer = (peers.iter().filter(|_| slice_count < max_slice_count.max(MIN_SLICE_COUNT)))
            .filter(|peer| get_source(peer).slice_count < get_source(peer).window)
            .min_by_key(|peer| get_source(peer).last_dispatch_number);
        let Some(peer) = peer else {
            wakers.push(context.waker().clone());
            return Poll::Pending;
        };
        *dispatch_count += 1;
        let source = &mut sources[peer.operator.to_offset()];
        (source.slice_count, source.last_dispatch_number) =
            (source.slice_count + 1, *dispatch_count);
        Poll::Ready(Some(Self { peer: peer.clone() }))
    }

    fn update_window(&self, is_fast: bool) {
        let sources = &mut self.peer.node.repair.scheduler.0.lock().sources;
        let window = &mut sources[self.peer.operator.to_offset()].window;
        *window = if is_fast { *window + 1 } else { *window - 1 }.clamp(1, MAX_WINDOW);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let wakers = {
            let mut schedule = self.peer.node.repair.scheduler.0.lock();
            schedule.sources[self.peer.operator.to_offset()].slice_count -= 1;
            std::mem::take(&mut schedule.wakers)
        };
        wakers.into_iter().for_each(Waker::wake);
    }
}
