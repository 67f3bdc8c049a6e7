//! Decides which source sends the next slice of a download, and when.
//!
//! Each source has a rate, which rises by a constant and is halved when logins would notice the copy:
//! when either node's clients wait, or a round trip between the two is longer than usual. The round trip
//! also shows the queues of both machines' networks, which neither node can see. See `journal/download.md`.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use super::compare::{Peer, SHORT_TIMEOUT};
use super::{PeerRequest, PeerResponse};
use crate::Node;

/// The slices that a node fetches or adopts at once. Each takes up to 3 MB.
const MAX_SLICE_COUNT: usize = 32;
/// The same under the lowest memory limit.
const MIN_SLICE_COUNT: usize = 4;
/// The slices in progress from one operator: at first, and at most.
const INITIAL_WINDOW: usize = 2;
const MAX_WINDOW: usize = 12;
/// A page that takes longer shrinks its source's window, so that a slow link times no request out.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(1);

/// Records per second from one operator.
const MIN_RATE: u32 = 500;
const INITIAL_RATE: u32 = 2500;
const MAX_RATE: u32 = 16_000;
const RATE_INCREMENT: u32 = 500;
/// The least time between two probes of one source.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// By how much two successive round trips may exceed the shortest. One page can delay a probe by half that.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(25);
/// By how much the shortest round trip grows with each probe, because routes change.
const BASE_DELAY_DRIFT: Duration = Duration::from_micros(100);
/// After this long without a slice, or since a failed attestation, a source counts as new.
const SOURCE_STATE_LIFETIME: Duration = Duration::from_secs(20);

/// What a node's concurrent downloads share.
#[derive(Default)]
pub(super) struct Scheduler {
    /// By operator.
    sources: Mutex<[SourceState; OPERATOR_COUNT]>,
    last_turn: Mutex<Option<oneshot::Receiver<()>>>,
}

#[derive(Default)]
struct SourceState {
    slice_count: usize,
    window: usize,
    rate: u32,
    /// `None` before the first slice.
    next_slice_time: Option<Duration>,
    /// `Duration::MAX` while a probe is in progress.
    next_probe_time: Duration,
    base_round_trip: Duration,
    last_round_trip: Duration,
    attestation_failure_time: Option<Duration>,
}

/// One slice's part of its source's window.
pub(super) struct Permit {
    pub(super) peer: Peer,
}

impl Scheduler {
    /// Completes when all earlier callers have dropped their results. Partitions thus arrive in order,
    /// and one is claimed while the next is fetched.
    pub(super) async fn wait_for_turn(&self) -> oneshot::Sender<()> {
        let (guard, turn) = oneshot::channel();
        let previous_turn = self.last_turn.lock().replace(turn);
        if let Some(turn) = previous_turn {
            turn.await.ok();
        }
        guard
    }
}

/// Returns three of `peers`, without one that has just failed to attest, as release 0.4.1 always does,
/// or else without the slowest.
pub(super) fn select_attesters<'a>(node: &Node, peers: &'a [Peer]) -> Vec<&'a Peer> {
    let (sources, mut peers) = (node.repair.scheduler.sources.lock(), Vec::from_iter(peers));
    let now = node.environment.get_monotonic_time();
    peers.sort_by_key(|peer| {
        let SourceState { attestation_failure_time, rate, .. } = sources[peer.operator.to_offset()];
        (attestation_failure_time.filter(|time| now < *time + SOURCE_STATE_LIFETIME), Reverse(rate))
    });
    peers.truncate(THRESHOLD);
    peers
}

pub(super) fn record_failed_attestation(peer: &Peer) {
    let now = peer.node.environment.get_monotonic_time();
    update_source(peer, |source| source.attestation_failure_time = Some(now));
}

impl Permit {
    /// Selects the one of `peers` that has been ready for longest, for a slice of about `record_count`.
    pub(super) fn try_acquire(node: &Node, peers: &[Peer], record_count: u32) -> Option<Self> {
        let now = node.environment.get_monotonic_time();
        let max_slice_count = node.environment.get_table_scale().scale_capacity(MAX_SLICE_COUNT);
        let mut sources = node.repair.scheduler.sources.lock();
        let slice_count: usize = sources.iter().map(|source| source.slice_count).sum();
        let get_source = |peer: &Peer| &sources[peer.operator.to_offset()];
        let peer = (peers.iter().filter(|_| slice_count < max_slice_count.max(MIN_SLICE_COUNT)))
            .filter(|peer| get_source(peer).is_ready(now))
            .min_by_key(|peer| get_source(peer).next_slice_time)?;
        let is_probe_due = sources[peer.operator.to_offset()].begin_slice(now, record_count);
        drop(sources);
        if is_probe_due {
            node.environment.spawn(Box::pin(probe_source(peer.clone())));
        }
        Some(Self { peer: peer.clone() })
    }

    /// Takes the duration of a page's request, or `None` if that failed.
    pub(super) fn update_window(&self, duration: Option<Duration>) {
        let is_fast = duration.is_some_and(|duration| duration <= MAX_PAGE_DURATION);
        update_source(&self.peer, |SourceState { window, .. }| {
            *window = if is_fast { *window + 1 } else { *window - 1 }.clamp(1, MAX_WINDOW);
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        update_source(&self.peer, |source| source.slice_count -= 1);
    }
}

impl SourceState {
    fn is_ready(&self, now: Duration) -> bool {
        self.next_slice_time.is_none_or(|time| time <= now && self.slice_count < self.window)
    }

    /// Returns whether the caller must send a probe.
    fn begin_slice(&mut self, now: Duration, record_count: u32) -> bool {
        if self.next_slice_time.is_none_or(|time| time + SOURCE_STATE_LIFETIME < now) {
            (self.window, self.rate) = (INITIAL_WINDOW, INITIAL_RATE);
            (self.base_round_trip, self.last_round_trip) = (SHORT_TIMEOUT, Duration::ZERO);
        }
        self.slice_count += 1;
        self.next_slice_time = Some(now + Duration::from_secs(record_count.into()) / self.rate);
        let is_probe_due = self.next_probe_time <= now;
        if is_probe_due {
            self.next_probe_time = Duration::MAX;
        }
        is_probe_due
    }

    fn update_rate(&mut self, round_trip: Duration, is_backlogged: bool) {
        self.base_round_trip = round_trip.min(self.base_round_trip + BASE_DELAY_DRIFT);
        let delay = round_trip.min(std::mem::replace(&mut self.last_round_trip, round_trip));
        let is_congested = is_backlogged || delay > self.base_round_trip + MAX_EXTRA_DELAY;
        let rate = if is_congested { self.rate / 2 } else { self.rate + RATE_INCREMENT };
        self.rate = rate.clamp(MIN_RATE, MAX_RATE);
    }
}

async fn probe_source(peer: Peer) {
    let environment = &peer.node.environment;
    let start_time = environment.get_monotonic_time();
    // The refusal of release 0.4.1 measures the round trip too.
    let response = peer.call(PeerRequest::GetLoad, SHORT_TIMEOUT).await;
    let round_trip = environment.get_monotonic_time() - start_time;
    let is_backlogged = peer.node.is_backlogged.load(Relaxed)
        || matches!(
            response,
            Ok(PeerResponse::Load { is_backlogged: true }) | Err(crate::PeerError::Unreachable(_))
        );
    update_source(&peer, |source| {
        source.update_rate(round_trip, is_backlogged);
        source.next_probe_time = start_time + PROBE_INTERVAL;
    });
}

fn update_source(peer: &Peer, update: impl FnOnce(&mut SourceState)) {
    update(&mut peer.node.repair.scheduler.sources.lock()[peer.operator.to_offset()]);
}
