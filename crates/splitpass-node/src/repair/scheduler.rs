//! Decides which source sends the next slice of a download, and when.
//!
//! Each source has a rate, which rises by a constant and is halved when logins would notice the copy:
//! when either node is busy, or a round trip between the two is longer than usual. The round trip
//! also shows the queues of both machines' networks, which neither node can see. See `journal/download.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use splitpass_protocol::{NodeId, OperatorIndex, THRESHOLD};

use super::compare::{Peer, SHORT_TIMEOUT};
use super::{PeerRequest, PeerResponse};
use crate::{Node, PeerError, upcalls};

/// The slices that a node fetches or adopts at once. Each takes up to 3 MB.
const MAX_SLICE_COUNT: usize = 32;
/// The same under the lowest memory limit.
const MIN_SLICE_COUNT: usize = 4;
/// The slices in progress from one source: at first, and at most.
const INITIAL_WINDOW: usize = 2;
const MAX_WINDOW: usize = 12;
/// A page that takes longer shrinks its source's window, so that a slow link times no request out.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(1);

/// Records per second from one source.
const MIN_RATE: u32 = 500;
const INITIAL_RATE: u32 = 2500;
pub(super) const MAX_RATE: u32 = 16_000;
/// A rate rises by this, or by its limit divided by [`RATE_INCREMENT_DIVISOR`] if that is less.
const MAX_RATE_INCREMENT: u32 = 500;
const RATE_INCREMENT_DIVISOR: u32 = 4;
/// A source that has been busy in this many successive probes is overloaded.
const MIN_BUSY_PROBE_COUNT: u32 = 5;
/// The time between its slices while two others are not. Those may be liars, so it gets some.
const OVERLOADED_SLICE_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two probes of one source.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// By how much two successive round trips may exceed the shortest. One page can delay a probe by half that.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(25);
/// By how much the shortest round trip grows with each probe, because routes change.
const BASE_DELAY_DRIFT: Duration = Duration::from_micros(100);
/// After this long without a download, or since a failed attestation, a source counts as new.
const SOURCE_STATE_LIFETIME: Duration = Duration::from_secs(20);

/// What a node's concurrent downloads share.
#[derive(Default)]
pub(super) struct Scheduler {
    sources: Mutex<BTreeMap<(OperatorIndex, NodeId), SourceState>>,
    last_turn: Mutex<Option<oneshot::Receiver<()>>>,
}

struct SourceState {
    slice_count: usize,
    window: usize,
    rate: u32,
    max_rate: u32,
    /// When the last slice began, and its records.
    last_slice: Option<(Duration, u32)>,
    /// When a download last considered the source.
    use_time: Duration,
    busy_probe_count: u32,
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
/// or else without the slowest. Returns none if that needs an overloaded one.
pub(super) fn select_attesters<'a>(node: &Node, peers: &'a [Peer]) -> Vec<&'a Peer> {
    let (sources, now) =
        (node.repair.scheduler.sources.lock(), node.environment.get_monotonic_time());
    let mut candidates: Vec<_> =
        peers.iter().filter_map(|peer| Some((peer, sources.get(&get_key(peer))?))).collect();
    candidates.retain(|(_, source)| !source.is_overloaded());
    candidates.sort_by_key(|(_, SourceState { attestation_failure_time, rate, .. })| {
        (
            attestation_failure_time.filter(|time| now < *time + SOURCE_STATE_LIFETIME),
            Reverse(*rate),
        )
    });
    candidates.get(..THRESHOLD).into_iter().flatten().map(|(peer, _)| *peer).collect()
}

pub(super) fn record_failed_attestation(peer: &Peer) {
    let now = peer.node.environment.get_monotonic_time();
    update_source(peer, |source| source.attestation_failure_time = Some(now));
}

impl Permit {
    /// Selects the one of `peers` that has been ready for longest, for a slice of about `record_count`.
    /// None sends more than `max_rate` records per second.
    pub(super) fn try_acquire(
        node: &Node,
        peers: &[Peer],
        record_count: u32,
        max_rate: u32,
    ) -> Option<Self> {
        let now = node.environment.get_monotonic_time();
        let max_slice_count = node.environment.get_table_scale().scale_capacity(MAX_SLICE_COUNT);
        let mut sources = node.repair.scheduler.sources.lock();
        sources.retain(|_, it| it.slice_count > 0 || now <= it.use_time + SOURCE_STATE_LIFETIME);
        for peer in peers {
            let source = sources.entry(get_key(peer)).or_default();
            (source.use_time, source.max_rate) = (now, max_rate.max(1));
            source.rate = source.rate.min(source.max_rate);
            if source.next_probe_time <= now {
                source.next_probe_time = Duration::MAX;
                node.environment.spawn(Box::pin(probe_source(peer.clone())));
            }
        }
        let slice_count: usize = sources.values().map(|source| source.slice_count).sum();
        let get_source = |peer| &sources[&get_key(peer)];
        let has_alternatives =
            peers.iter().filter(|it| !get_source(it).is_overloaded()).count() >= 2;
        let (_, peer) =
            (peers.iter().filter(|_| slice_count < max_slice_count.max(MIN_SLICE_COUNT)))
                .filter(|peer| get_source(peer).slice_count < get_source(peer).window)
                .map(|peer| (get_source(peer).compute_ready_time(has_alternatives), peer))
                .filter(|(ready_time, _)| *ready_time <= now)
                .min_by_key(|(ready_time, _)| *ready_time)?;
        let source = sources.get_mut(&get_key(peer))?;
        (source.slice_count, source.last_slice) =
            (source.slice_count + 1, Some((now, record_count)));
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

impl Default for SourceState {
    fn default() -> Self {
        Self {
            slice_count: 0,
            window: INITIAL_WINDOW,
            rate: INITIAL_RATE,
            max_rate: MAX_RATE,
            last_slice: None,
            use_time: Duration::ZERO,
            busy_probe_count: 0,
            next_probe_time: Duration::ZERO,
            base_round_trip: SHORT_TIMEOUT,
            last_round_trip: Duration::ZERO,
            attestation_failure_time: None,
        }
    }
}

impl SourceState {
    fn is_overloaded(&self) -> bool {
        self.busy_probe_count >= MIN_BUSY_PROBE_COUNT
    }

    fn compute_ready_time(&self, has_alternatives: bool) -> Duration {
        let Some((time, record_count)) = self.last_slice else { return Duration::ZERO };
        let interval = Duration::from_secs(record_count.into()) / self.rate;
        let is_spared = has_alternatives && self.is_overloaded();
        time + if is_spared { interval.max(OVERLOADED_SLICE_INTERVAL) } else { interval }
    }

    fn update_rate(&mut self, round_trip: Duration, is_busy: bool) {
        self.base_round_trip = round_trip.min(self.base_round_trip + BASE_DELAY_DRIFT);
        let delay = round_trip.min(std::mem::replace(&mut self.last_round_trip, round_trip));
        let is_congested = is_busy || delay > self.base_round_trip + MAX_EXTRA_DELAY;
        let increment = self.max_rate.div_ceil(RATE_INCREMENT_DIVISOR).min(MAX_RATE_INCREMENT);
        let rate = if is_congested { self.rate / 2 } else { self.rate + increment };
        self.rate = rate.clamp(MIN_RATE.min(self.max_rate.div_ceil(4)), self.max_rate);
    }
}

async fn probe_source(peer: Peer) {
    let environment = &peer.node.environment;
    let start_time = environment.get_monotonic_time();
    // The refusal of release 0.4.1 measures the round trip too.
    let response = peer.call(PeerRequest::GetLoad, SHORT_TIMEOUT).await;
    let round_trip = environment.get_monotonic_time() - start_time;
    let is_source_busy = matches!(
        response,
        Ok(PeerResponse::Load { is_backlogged: true }) | Err(PeerError::Unreachable(_))
    );
    let is_busy = is_source_busy || upcalls::is_busy(&peer.node);
    update_source(&peer, |source| {
        source.update_rate(round_trip, is_busy);
        source.busy_probe_count = if is_source_busy { source.busy_probe_count + 1 } else { 0 };
        source.next_probe_time = start_time + PROBE_INTERVAL;
    });
}

fn update_source(peer: &Peer, update: impl FnOnce(&mut SourceState)) {
    peer.node.repair.scheduler.sources.lock().get_mut(&get_key(peer)).map(update);
}

fn get_key(peer: &Peer) -> (OperatorIndex, NodeId) {
    (peer.operator, peer.address.id)
}
