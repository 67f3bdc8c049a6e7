//! Orders new work by rank, and sheds what exceeds the node's capacity.
//!
//! Each worker begins a few jobs per pass through its run queue, lowest rank first, so the work in
//! progress always comes before new work. A login needs three operators, so a rank is a keyed hash
//! that is equal at all of them, and they serve the same logins. See `journal/overload-control.md`.

mod meter;
mod queue;
mod recent;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siphasher::sip::SipHasher24;
use splitpass_crypto::SymmetricKey;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, Timestamp};
use tokio::sync::oneshot;

use self::meter::Meter;
use self::queue::{Queue, Timeout};
pub(crate) use self::recent::RecentHashes;

/// The cost of the jobs that begin in one pass. Eight packets fill the SIMD lanes. More would
/// lengthen each of the passes that a login in progress takes.
const PASS_BUDGET: u32 = 8;
/// A TLS handshake's cost, where a packet's is 1.
const HANDSHAKE_COST: u32 = 8;
/// How long the rank of a tag or an address holds.
const TIME_BUCKET_MS: u64 = 2000;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A rank above this multiple of the served fraction that had to wait may be shed by other operators.
const MARGINAL_FACTOR: f32 = 0.8;
/// A rank above this multiple of the served fraction is shed without waiting. Its client then learns
/// that datagrams work before it turns to HTTPS.
const CUTOFF_FACTOR: f32 = 2.0;
/// The hints that each served packet pays for. Sending costs more than receiving, so hints to all
/// of a flood would take most of the node's time.
const HINTS_PER_SERVED_PACKET: f32 = 1.0;
/// Three of the five operators answer a first request, so that its client knows that no quorum is
/// left. It would otherwise retransmit and connect, which costs far more.
const MIN_HINT_FRACTION: f32 = 0.6;
/// Retries compete with first requests while these alone exceed this multiple of the served packets.
/// Such an overload lasts anyway, and a user's retries improve the odds against bots that try once.
const EXCESS_FACTOR: f32 = 1.5;
/// Below this served fraction, a datagram without a cookie ranks last. An ordinary overload must not
/// reach it, because a cookie doubles its packets.
const FLOOD_FRACTION: f32 = 0.03;
/// For how many consecutive intervals it must be below that, so that a stall is no flood.
const FLOOD_INTERVAL_COUNT: u32 = 5;
/// Under such a flood, the ranks up to this multiple of the served fraction get a cookie.
const COOKIE_FACTOR: f32 = 4.0;

thread_local! {
    static WORKER: Arc<Mutex<Worker>> =
        Arc::new(Mutex::new(Worker { queue: Queue::new(), has_dispatcher: false }));
}

/// The ranking and the measurements, shared by all workers.
pub(crate) struct OverloadControl {
    timeout: Duration,
    hasher: SipHasher24,
    used_hashes: RecentHashes,
    /// By [`Class`]. The served fraction of packets is the rank at which their shedding begins.
    meters: [Meter; 3],
    totals: Meter,
    /// The bits of an `f32`: the fraction of the shed packets whose hints are paid for.
    hint_fraction: AtomicU32,
    /// See [`EXCESS_FACTOR`].
    has_excess_demand: AtomicBool,
    /// The consecutive intervals below [`FLOOD_FRACTION`].
    flood_interval_count: AtomicU32,
    /// The sources that have a write to send, which does not fit a datagram.
    writers: RecentHashes,
}

/// A position in the order of service. The lowest is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub(crate) level: Level,
    hash: u64,
    /// Whether this is a later request of an operation, which does not continue admitted work.
    is_retry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    /// The request has a valid priority token.
    Token,
    Ordinary,
    /// The retries that an overload leaves behind would sustain it if they competed with first requests.
    Retry,
    /// TLS handshakes, except those of writes. Clients turn to HTTPS when a node is slow, and serving
    /// them like packets would keep it slow.
    Handshake,
    /// The source address may be forged, and the node is flooded.
    Unvalidated,
}

/// The jobs that one [`Meter`] counts. Those with a token are in none.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    FirstRequest,
    Retry,
    Handshake,
}

/// Work that waits for its turn.
pub(crate) struct Job {
    rank: Rank,
    cost: u32,
    timeout: Timeout,
    /// A client that has found a low rank must not use it again.
    is_single_use: bool,
    /// Must not block.
    run: Box<dyn FnOnce(Verdict) + Send>,
}

pub(crate) enum Verdict {
    Serve(Admission),
    Shed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Clear,
    /// Other operators may shed this login, so an evaluation could cost guess budget in vain.
    Marginal,
}

struct Worker {
    queue: Queue<Job>,
    has_dispatcher: bool,
}

impl Rank {
    /// Returns a rank on which operators need not agree.
    pub(crate) fn draw(level: Level) -> Self {
        Self::from_hash(level, rand::random())
    }

    fn from_hash(level: Level, hash: u64) -> Self {
        Self { level, hash, is_retry: false }
    }

    pub(crate) fn with_retry(self, is_retry: bool) -> Self {
        Self { is_retry, ..self }
    }

    /// Returns the expected fraction of its level that precedes this rank.
    fn get_fraction(self) -> f32 {
        self.hash as f32 / u64::MAX as f32
    }
}

impl Job {
    pub(crate) fn for_packet(rank: Rank, run: impl FnOnce(Verdict) + Send + 'static) -> Self {
        Self { rank, cost: 1, timeout: Timeout::Adaptive, is_single_use: true, run: Box::new(run) }
    }

    pub(crate) fn for_handshake(rank: Rank, run: impl FnOnce(Verdict) + Send + 'static) -> Self {
        Self {
            rank,
            cost: HANDSHAKE_COST,
            timeout: Timeout::Long,
            is_single_use: false,
            run: Box::new(run),
        }
    }

    fn get_class(&self) -> Option<Class> {
        match self.rank.level {
            Level::Token => None,
            _ if self.cost == HANDSHAKE_COST => Some(Class::Handshake),
            _ if self.rank.is_retry => Some(Class::Retry),
            _ => Some(Class::FirstRequest),
        }
    }
}

impl OverloadControl {
    /// All operators have the same `shared_key`, and no client has it.
    pub(crate) fn new(shared_key: &SymmetricKey, timeout: Duration) -> Arc<Self> {
        let key = shared_key.derive("splitpass/2/rank", &[]);
        let key = key.expose_secret().first_chunk().expect("a key has 32 bytes");
        Arc::new(Self {
            timeout,
            hasher: SipHasher24::new_with_key(key),
            used_hashes: RecentHashes::new(),
            meters: Default::default(),
            totals: Meter::default(),
            hint_fraction: AtomicU32::new(1.0_f32.to_bits()),
            has_excess_demand: AtomicBool::new(false),
            flood_interval_count: AtomicU32::new(0),
            writers: RecentHashes::new(),
        })
    }

    pub(crate) fn rank_tag(&self, level: Level, shedding_tag: u32, time: Timestamp) -> Rank {
        self.compute_rank(level, [0, shedding_tag.into()], time)
    }

    pub(crate) fn select_retry_level(&self) -> Level {
        if self.has_excess_demand.load(Relaxed) { Level::Ordinary } else { Level::Retry }
    }

    /// Ranks a connection, whose shedding tag is known only after the TLS handshake.
    pub(crate) fn rank_address(&self, address: IpAddr, time: Timestamp) -> Rank {
        if self.writers.remove(self.hash_writer(address)) {
            return Rank::from_hash(Level::Ordinary, 0);
        }
        self.compute_rank(Level::Handshake, group_address(address), time)
    }

    /// Lets the next connection from `address` precede the packets without a token.
    pub(crate) fn expect_write(&self, address: IpAddr) {
        self.writers.insert(self.hash_writer(address));
    }

    /// Adds `job` to the calling worker's queue.
    pub(crate) fn enqueue(self: &Arc<Self>, job: Job) {
        let last_job = WORKER.with(|worker| {
            let mut state = worker.lock();
            if !std::mem::replace(&mut state.has_dispatcher, true) {
                tokio::spawn(Arc::clone(self).dispatch_jobs(Arc::clone(worker)));
            }
            if state.queue.is_overloaded() && self.is_far_beyond_cutoff(&job) {
                return Some(job);
            }
            state.queue.push(job.rank, job.timeout, job, Instant::now())
        });
        if let Some(job) = last_job {
            self.shed_job(job);
        }
    }

    /// Waits in the calling worker's queue. Returns `None` if the packet is shed.
    pub(crate) async fn wait_for_turn(self: &Arc<Self>, rank: Rank) -> Option<Admission> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue(Job::for_packet(rank, |verdict| drop(sender.send(verdict))));
        match receiver.await {
            Ok(Verdict::Serve(admission)) => Some(admission),
            _ => None,
        }
    }

    /// Returns whether `operator` tells the sender of a shed packet.
    ///
    /// The operators take turns by the hash, so their hints spread evenly over the shed logins.
    pub(crate) fn can_afford_hint(&self, rank: Rank, operator: OperatorIndex) -> bool {
        let offset = f32::from(rank.hash as u16) / 65_536.0;
        let position = (offset + operator.to_offset() as f32 / OPERATOR_COUNT as f32).fract();
        let fraction = f32::from_bits(self.hint_fraction.load(Relaxed));
        match rank.level {
            Level::Token => true,
            // Its client has had a hint, and takes silence for another.
            _ if rank.is_retry => fraction >= 1.0,
            _ => position < fraction.max(MIN_HINT_FRACTION),
        }
    }

    /// Returns whether a shed packet gets a cookie. All operators choose the same logins.
    pub(crate) fn can_afford_cookie(&self, rank: Rank) -> bool {
        rank.level == Level::Unvalidated
            && rank.get_fraction() <= COOKIE_FACTOR * self.get_cutoff(rank)
    }

    /// Returns whether a new job of the calling worker may have to wait for a later pass.
    pub(crate) fn has_backlog(&self) -> bool {
        let job_count = WORKER.with(|worker| worker.lock().queue.count_jobs());
        self.is_shedding() || job_count >= (PASS_BUDGET / 2) as usize
    }

    pub(crate) fn is_shedding(&self) -> bool {
        [Class::FirstRequest, Class::Retry].into_iter().any(|it| self.get_served_fraction(it) < 1.0)
    }

    pub(crate) fn is_flooded(&self) -> bool {
        self.flood_interval_count.load(Relaxed) >= FLOOD_INTERVAL_COUNT
    }

    pub(crate) fn get_shed_fraction(&self) -> f64 {
        1.0 - f64::from(self.totals.get_served_fraction())
    }

    /// Returns the mean time for which the served jobs waited.
    pub(crate) fn get_queueing_delay(&self) -> Duration {
        self.totals.get_delay()
    }

    pub(crate) async fn run_measurements(self: Arc<Self>) {
        loop {
            tokio::time::sleep(MEASUREMENT_INTERVAL).await;
            self.end_interval();
        }
    }

    fn end_interval(&self) {
        self.totals.end_interval();
        let [first, retries, _] = self.meters.each_ref().map(Meter::end_interval);
        let [served_count, shed_count] = [0, 1].map(|index| first[index] + retries[index]);
        let fraction = (HINTS_PER_SERVED_PACKET * served_count + 1.0) / (shed_count + 1.0);
        self.hint_fraction.store(fraction.to_bits(), Relaxed);
        let first_count: f32 = first.iter().sum();
        self.has_excess_demand.store(first_count > EXCESS_FACTOR * served_count, Relaxed);
        let is_flooded = served_count < FLOOD_FRACTION * (served_count + shed_count);
        let count = self.flood_interval_count.load(Relaxed).saturating_add(1);
        self.flood_interval_count.store(if is_flooded { count } else { 0 }, Relaxed);
    }

    fn get_served_fraction(&self, class: Class) -> f32 {
        self.meters[class as usize].get_served_fraction()
    }

    /// Returns the meters that count `job`.
    fn list_meters(&self, job: &Job) -> impl Iterator<Item = &Meter> {
        job.get_class().into_iter().flat_map(|class| [&self.meters[class as usize], &self.totals])
    }

    /// Returns the fraction of the level of `rank` that is served.
    fn get_cutoff(&self, rank: Rank) -> f32 {
        match rank.level {
            Level::Token => 1.0,
            Level::Ordinary | Level::Unvalidated => self.get_served_fraction(Class::FirstRequest),
            Level::Retry => self.get_served_fraction(Class::Retry),
            Level::Handshake => self.get_served_fraction(Class::Handshake),
        }
    }

    fn is_far_beyond_cutoff(&self, job: &Job) -> bool {
        // Under a flood, the measured cutoff is that of the last level.
        let is_exempt = job.rank.level == Level::Ordinary && self.is_flooded();
        job.cost != HANDSHAKE_COST
            && !is_exempt
            && job.rank.get_fraction() > CUTOFF_FACTOR * self.get_cutoff(job.rank)
    }

    fn hash_writer(&self, address: IpAddr) -> u64 {
        self.hasher.hash(group_address(address).map(u64::to_le_bytes).as_flattened())
    }

    fn compute_rank(&self, level: Level, [kind, value]: [u64; 2], time: Timestamp) -> Rank {
        let input = [kind, value, time.0 / TIME_BUCKET_MS].map(u64::to_le_bytes);
        Rank::from_hash(level, self.hasher.hash(input.as_flattened()))
    }

    /// Runs one pass after another until the worker's queue is empty.
    async fn dispatch_jobs(self: Arc<Self>, worker: Arc<Mutex<Worker>>) {
        loop {
            let now = Instant::now();
            let (served_jobs, expired_jobs, is_done) = {
                let mut state = worker.lock();
                let served_jobs = self.select_jobs(&mut state.queue, now);
                let expired_jobs = state.queue.end_pass(now, self.timeout);
                state.has_dispatcher = !state.queue.is_empty();
                (served_jobs, expired_jobs, !state.has_dispatcher)
            };
            for (job, admission) in served_jobs {
                (job.run)(Verdict::Serve(admission));
            }
            expired_jobs.into_iter().for_each(|job| self.shed_job(job));
            if is_done {
                return;
            }
            requeue_task().await;
        }
    }

    fn select_jobs(&self, queue: &mut Queue<Job>, now: Instant) -> Vec<(Job, Admission)> {
        let (mut jobs, mut cost) = (Vec::new(), 0);
        while cost < PASS_BUDGET
            && let Some((arrival_time, job)) = queue.pop()
        {
            if job.is_single_use && !self.used_hashes.insert(job.rank.hash) {
                let rank = Rank { hash: rand::random(), ..job.rank };
                let job = Job { rank, is_single_use: false, ..job };
                queue.push(job.rank, job.timeout, job, now);
                continue;
            }
            let delay = now - arrival_time;
            self.list_meters(&job).for_each(|meter| meter.record_served(delay));
            cost += job.cost;
            let fraction = self.get_cutoff(job.rank);
            let is_marginal = fraction < 1.0
                && job.rank.get_fraction() > MARGINAL_FACTOR * fraction
                && delay > self.timeout / 8;
            jobs.push((job, if is_marginal { Admission::Marginal } else { Admission::Clear }));
        }
        jobs
    }

    fn shed_job(&self, job: Job) {
        self.list_meters(&job).for_each(Meter::record_shed);
        (job.run)(Verdict::Shed);
    }
}

/// Returns the family, and the IPv4 address or the IPv6 /64.
fn group_address(address: IpAddr) -> [u64; 2] {
    match address {
        IpAddr::V4(address) => [4, address.to_bits().into()],
        IpAddr::V6(address) => [6, (address.to_bits() >> 64) as u64],
    }
}

/// Moves the calling task to the back of the run queue.
pub(crate) async fn requeue_task() {
    let mut is_requeued = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
