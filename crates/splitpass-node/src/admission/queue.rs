//! The jobs that await a worker: their order, their batches, and when they are shed.
//!
//! The queue sheds only in an overload, which is a backlog that has grown for a whole second in which
//! the workers ran, has grown beyond a second's work, or has lasted that long and lets first requests
//! expire. A stall adds its backlog at once, so it is none. See `journal/admission.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::rank::{Level, Rank};
use super::threshold::RankThreshold;

/// The jobs that fill the SIMD lanes. A TLS handshake costs about as much as such a batch.
pub const BATCH_LENGTH: usize = 8;
/// The batches that a worker takes at once. More would lengthen every step of a login in progress.
pub(super) const PASS_BATCH_COUNT: usize = 4;
/// If no worker has been woken or has taken a pass for this long, those that are awake are stalled.
const BUSY_DURATION: Duration = Duration::from_millis(2);
/// If passes are further apart than this, a hint does not wait for the next.
const MAX_HINT_DELAY: Duration = Duration::from_millis(5);
/// While packets wait too, one batch in this many is a TLS handshake.
const CONNECTION_PERIOD: usize = 16;
/// How long a request is of use. By then its client has retransmitted it, or has finished without it.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(1);
/// Exceeds what one worker serves in [`REQUEST_LIFETIME`], so an overflow proves an overload too.
const MAX_LENGTH_PER_WORKER: usize = 16_384;
/// The unit of measurement. While jobs wait only a worker ends an interval, so any stall spans at most two.
const INTERVAL: Duration = Duration::from_millis(100);
/// A backlog that has lasted this many intervals is served by rank, and a shorter one by arrival.
const RANKING_INTERVAL_COUNT: u32 = 3;
/// A backlog that has grown for this many intervals is an overload.
const OVERLOAD_INTERVAL_COUNT: u32 = 10;

/// A request within the [`RankThreshold`] may wait this many times longer than others. Operators
/// take their passes at different moments, and would otherwise each serve what had just arrived.
const PROTECTED_TIMEOUT_FACTOR: u32 = 5;
/// Ranks up to this [demand](RankThreshold::compute_demand) are queued, so that the threshold rises
/// when the capacity does.
pub(super) const CUTOFF_DEMAND: f64 = 1.5;
/// Another operator may shed the ranks above this demand.
const MARGINAL_DEMAND: f64 = 0.8;

/// What becomes of a job that leaves the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// If it `is_marginal`, other operators may be shedding its login.
    Served {
        is_marginal: bool,
    },
    Shed,
    Expired,
}

/// The jobs of one interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// All that arrived.
    pub arrival_count: u64,
    /// Those that a worker took.
    pub served_count: u64,
    /// Those that were shed.
    pub shed_count: u64,
    /// The sum of the served jobs' times in the queue.
    pub total_delay: Duration,
}

/// What the queue has measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The last complete interval.
    pub counts: Counts,
    /// Whether the node sheds.
    pub is_overloaded: bool,
    /// Whether a backlog has lasted so long that it is served by rank.
    pub is_ranked: bool,
    /// Whether a new job would have to wait for a later pass.
    pub has_backlog: bool,
    /// How long the driver lets datagrams collect in its sockets. It is zero if few jobs arrive.
    pub batch_delay: Duration,
    pub(super) threshold: RankThreshold,
}

pub(super) struct Queue<T> {
    continuations: Lane<T>,
    packets: Lane<T>,
    connections: Lane<T>,
    pub(super) max_lane_length: usize,
    is_worker_awake: Vec<bool>,
    /// When a worker was last woken, or took jobs.
    activity_time: Duration,
    overload_timeout: Duration,
    max_batch_delay: Duration,
    sequence_number: u64,
    batches_since_connection: usize,
    load: Load,
    counts: Counts,
    interval_start: Duration,
    /// The intervals since a worker last found room in its pass, and how many of the last saw growth.
    backlog_interval_count: u32,
    growth_interval_count: u32,
    /// The jobs that were shed on arrival. A worker sends their hints.
    shed_jobs: Vec<(Rank, T, Outcome)>,
}

/// Jobs that share batches.
struct Lane<T> {
    /// With their arrival times.
    jobs: BTreeMap<Key, (Duration, Rank, T)>,
    /// In order of arrival, also of jobs that have left.
    arrivals: VecDeque<Key>,
    /// The same for jobs that have outlasted the ordinary timeout.
    protected_arrivals: VecDeque<Key>,
}

/// The level, the hash or zero, and the sequence number.
type Key = (Level, u64, u64);

impl<T> Queue<T> {
    pub(super) fn new(
        worker_count: usize,
        overload_timeout: Duration,
        max_batch_delay: Duration,
    ) -> Self {
        let build_lane = || Lane {
            jobs: BTreeMap::new(),
            arrivals: VecDeque::new(),
            protected_arrivals: VecDeque::new(),
        };
        Self {
            continuations: build_lane(),
            packets: build_lane(),
            connections: build_lane(),
            max_lane_length: MAX_LENGTH_PER_WORKER * worker_count,
            is_worker_awake: vec![false; worker_count],
            activity_time: Duration::ZERO,
            overload_timeout,
            max_batch_delay,
            sequence_number: 0,
            batches_since_connection: 0,
            load: Load::default(),
            counts: Counts::default(),
            interval_start: Duration::ZERO,
            backlog_interval_count: 0,
            growth_interval_count: 0,
            shed_jobs: Vec::new(),
        }
    }

    pub(super) fn count_jobs(&self) -> usize {
        self.continuations.jobs.len() + self.packets.jobs.len() + self.connections.jobs.len()
    }

    pub(super) fn get_load(&self) -> Load {
        let has_backlog =
            self.load.is_overloaded || self.count_jobs() >= PASS_BATCH_COUNT * BATCH_LENGTH;
        Load { has_backlog, is_ranked: self.is_ranked(), ..self.load }
    }

    fn is_ranked(&self) -> bool {
        self.load.is_overloaded || self.backlog_interval_count >= RANKING_INTERVAL_COUNT
    }

    /// Adds `job`, or sheds it if no worker would reach it. Returns a shed job, unless that is `job`,
    /// and it `needs_hint`: a worker then sends that, if the workers take their passes often.
    pub(super) fn push(
        &mut self,
        rank: Rank,
        job: T,
        now: Duration,
        needs_hint: impl FnOnce(&Load) -> bool,
    ) -> Option<(Rank, T, Outcome)> {
        self.sequence_number += 1;
        self.counts.arrival_count += 1;
        self.load.threshold.count_arrival(rank.level);
        let level = self.load.threshold.merge_level(rank.level);
        let key = (level, if self.is_ranked() { rank.hash } else { 0 }, self.sequence_number);
        if self.load.is_overloaded && self.is_out_of_reach(rank, key) {
            self.counts.shed_count += 1;
            // A new client that has heard nothing for 250 ms connects to all operators.
            let is_worker_prompt = now <= self.activity_time + MAX_HINT_DELAY
                && self.shed_jobs.len() < self.max_lane_length;
            if !is_worker_prompt || !needs_hint(&self.load) {
                return Some((rank, job, Outcome::Shed));
            }
            self.shed_jobs.push((rank, job, Outcome::Shed));
            return None;
        }
        let lane = match level {
            Level::Continuation => &mut self.continuations,
            Level::Connection => &mut self.connections,
            _ => &mut self.packets,
        };
        lane.jobs.insert(key, (now, rank, job));
        lane.arrivals.push_back(key);
        if lane.jobs.len() <= self.max_lane_length {
            return None;
        }
        if lane.arrivals.len() > 2 * lane.jobs.len() {
            lane.arrivals.retain(|key| lane.jobs.contains_key(key));
        }
        self.load.is_overloaded = true;
        self.counts.shed_count += 1;
        lane.jobs.pop_last().map(|(_, (_, rank, job))| (rank, job, Outcome::Shed))
    }

    /// Returns a worker to wake, if those that are awake are busy, or have more than a pass each to take.
    ///
    /// The lowest is preferred, so that the load fills the batches and caches of few workers.
    pub(super) fn poll_worker(&mut self, now: Duration) -> Option<usize> {
        if self.count_jobs() == 0 {
            self.end_interval_if_due(now);
        }
        let batch_count = self.continuations.count_batches()
            + self.packets.count_batches()
            + self.connections.jobs.len()
            + self.shed_jobs.len().div_ceil(PASS_BATCH_COUNT * BATCH_LENGTH);
        let awake_count = self.is_worker_awake.iter().filter(|is_awake| **is_awake).count();
        let index = self.is_worker_awake.iter().position(|is_awake| !is_awake)?;
        let running_count = if now > self.activity_time + BUSY_DURATION { 0 } else { awake_count };
        (batch_count > PASS_BATCH_COUNT * running_count).then(|| {
            (self.is_worker_awake[index], self.activity_time) = (true, now);
            index
        })
    }

    /// Removes a worker's next jobs, and those that have waited too long. If there are none, the worker
    /// sleeps until [`Self::poll_worker`] returns it.
    pub(super) fn take_pass(
        &mut self,
        worker_index: usize,
        now: Duration,
    ) -> Vec<(Rank, T, Outcome)> {
        self.end_interval_if_due(now);
        let is_overloaded = self.load.is_overloaded;
        let is_backlog_lasting = self.backlog_interval_count > OVERLOAD_INTERVAL_COUNT;
        let (mut jobs, outcome) = (
            std::mem::take(&mut self.shed_jobs),
            if is_overloaded { Outcome::Shed } else { Outcome::Expired },
        );
        let timeout = if is_overloaded { self.overload_timeout } else { REQUEST_LIFETIME };
        // On a shared core a node can stand still for most of the timeout. It would then shed the
        // tokens that it has the capacity for.
        let do_tokens_fit_pass = (self.packets.jobs.keys().nth(PASS_BATCH_COUNT * BATCH_LENGTH))
            .is_none_or(|key| key.0 > Level::Token);
        let protected_timeout = (timeout * PROTECTED_TIMEOUT_FACTOR).min(REQUEST_LIFETIME);
        let threshold = &mut self.load.threshold;
        let is_protected = |rank: Rank| {
            matches!(rank.level, Level::First | Level::Retry | Level::Pooled)
                && threshold.compute_demand(rank) <= 1.0
        };
        for (lane, timeout) in [
            (&mut self.continuations, Duration::MAX),
            (&mut self.packets, timeout),
            (&mut self.connections, REQUEST_LIFETIME),
        ] {
            while let Some((delay, rank, job)) =
                lane.pop_expired(now, [timeout, protected_timeout], is_protected)
            {
                if rank.level == Level::Token && do_tokens_fit_pass && delay < REQUEST_LIFETIME {
                    self.counts.served_count += 1;
                    self.counts.total_delay += delay;
                    jobs.push((rank, job, Outcome::Served { is_marginal: false }));
                    continue;
                }
                // An overload in pulses does not grow in every interval, but it lets requests expire.
                self.counts.shed_count +=
                    u64::from(is_overloaded || is_backlog_lasting && rank.level <= Level::First);
                jobs.push((rank, job, outcome));
            }
        }
        for _ in 0..PASS_BATCH_COUNT {
            self.batches_since_connection += 1;
            let lane = [&mut self.continuations, &mut self.packets]
                .into_iter()
                .find(|lane| !lane.jobs.is_empty());
            let has_packet = lane.is_some();
            let has_connection = !self.connections.jobs.is_empty();
            let (lane, length) = match lane {
                Some(lane)
                    if !has_connection || self.batches_since_connection < CONNECTION_PERIOD =>
                {
                    (lane, BATCH_LENGTH)
                }
                _ if has_connection => {
                    self.batches_since_connection = 0;
                    (&mut self.connections, 1)
                }
                _ => {
                    (self.backlog_interval_count, self.growth_interval_count) = (0, 0);
                    break;
                }
            };
            for ((level, ..), (arrival_time, rank, job)) in
                std::iter::from_fn(|| lane.jobs.pop_first()).take(length)
            {
                let delay = now.saturating_sub(arrival_time);
                self.counts.served_count += 1;
                self.counts.total_delay += delay;
                // Later levels only get capacity that the first requests have left.
                threshold.count_served(match level {
                    Level::Connection if !has_packet => BATCH_LENGTH,
                    Level::Continuation | Level::Token | Level::Needed | Level::Connection => 0,
                    _ => 1,
                });
                // In an overload only the ranks near the last one served wait, unless the node is starved.
                let max_demand =
                    if delay > self.overload_timeout / 2 { MARGINAL_DEMAND } else { 1.0 };
                let is_marginal =
                    is_overloaded && threshold.compute_quorum_demand(rank) > max_demand;
                jobs.push((rank, job, Outcome::Served { is_marginal }));
            }
        }
        self.is_worker_awake[worker_index] = !jobs.is_empty();
        if !jobs.is_empty() {
            self.activity_time = now;
        }
        jobs
    }

    /// Returns whether a job is far above the threshold, and a whole pass precedes it.
    fn is_out_of_reach(&self, rank: Rank, key: Key) -> bool {
        let mut keys = self.packets.jobs.keys();
        self.load.threshold.compute_demand(rank) > CUTOFF_DEMAND
            && keys.nth(PASS_BATCH_COUNT * BATCH_LENGTH - 1).is_some_and(|it| *it < key)
    }

    fn end_interval_if_due(&mut self, now: Duration) {
        if now < self.interval_start + INTERVAL {
            return;
        }
        let counts = std::mem::take(&mut self.counts);
        let duration = now - std::mem::replace(&mut self.interval_start, now);
        self.backlog_interval_count =
            if self.count_jobs() > 0 { self.backlog_interval_count + 1 } else { 0 };
        self.growth_interval_count = if counts.arrival_count > counts.served_count {
            self.growth_interval_count + 1
        } else {
            0
        };
        let lifetime_count =
            counts.served_count as f64 * REQUEST_LIFETIME.div_duration_f64(duration);
        let will_requests_expire = self.growth_interval_count >= RANKING_INTERVAL_COUNT
            && self.count_jobs() as f64 > lifetime_count;
        let is_overloaded = counts.shed_count > 0
            || will_requests_expire
            || self.growth_interval_count > OVERLOAD_INTERVAL_COUNT;
        self.load.threshold.end_interval(is_overloaded);
        // Waiting pays only if at least two more jobs arrive meanwhile.
        let is_busy = self.max_batch_delay.mul_f64(counts.arrival_count as f64) >= 2 * duration;
        self.load = Load {
            counts,
            is_overloaded,
            batch_delay: if is_busy { self.max_batch_delay } else { Duration::ZERO },
            ..self.load
        };
    }
}

impl<T> Lane<T> {
    /// Counts the full batches, and a partial one if it is alone.
    fn count_batches(&self) -> usize {
        (self.jobs.len() / BATCH_LENGTH).max(usize::from(!self.jobs.is_empty()))
    }

    /// Returns a job that has waited for the first of `timeouts`, or for the second if it
    /// `is_protected`, and how long it has waited.
    fn pop_expired(
        &mut self,
        now: Duration,
        [timeout, protected_timeout]: [Duration; 2],
        is_protected: impl Fn(Rank) -> bool,
    ) -> Option<(Duration, Rank, T)> {
        let pop_due = |arrivals: &mut VecDeque<Key>, timeout: Duration| loop {
            let key = *arrivals.front()?;
            let job = self.jobs.get(&key);
            if job.is_some_and(|(time, ..)| now.saturating_sub(*time) < timeout) {
                return None;
            }
            arrivals.pop_front();
            if let Some((_, rank, _)) = job {
                return Some((key, *rank));
            }
        };
        let key = loop {
            match pop_due(&mut self.arrivals, timeout) {
                Some((key, rank)) if is_protected(rank) => self.protected_arrivals.push_back(key),
                Some((key, _)) => break key,
                None => break pop_due(&mut self.protected_arrivals, protected_timeout)?.0,
            }
        };
        self.jobs.remove(&key).map(|(time, rank, job)| (now.saturating_sub(time), rank, job))
    }
}
