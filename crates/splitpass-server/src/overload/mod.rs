//! Orders new work by rank, and sheds what exceeds the node's capacity.
//!
//! Each worker begins a few jobs per pass through its run queue, lowest rank first, so the work in
//! progress always comes before new work. A login needs three operators, so a rank is a keyed hash
//! that is equal at all of them, and they serve the same logins. See `journal/overload-control.md`.

mod meter;
mod queue;
mod recent;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siphasher::sip::SipHasher24;
use splitpass_crypto::SymmetricKey;
use splitpass_protocol::Timestamp;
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
const HINTS_PER_SERVED_PACKET: f32 = 4.0;
/// A real client answers silence with retransmissions and connections, which cost more than hints.
const HINTS_PER_SHED_HANDSHAKE: f32 = 64.0;
/// The part of the earlier shed handshakes that still counts after one interval.
const HANDSHAKE_DECAY: f32 = 0.98;
/// Below this served fraction, a datagram without a cookie ranks last. The retries of an ordinary
/// overload must not reach it, because a cookie doubles their packets.
const FLOOD_FRACTION: f32 = 0.03;

thread_local! {
    static WORKER: Arc<Mutex<Worker>> =
        Arc::new(Mutex::new(Worker { queue: Queue::new(), has_dispatcher: false }));
}

/// The ranking and the measurements, shared by all workers.
pub(crate) struct OverloadControl {
    timeout: Duration,
    hasher: SipHasher24,
    used_hashes: RecentHashes,
    /// Packets without a token, whose served fraction is the rank at which shedding begins.
    packets: Meter,
    /// Those, and TLS handshakes.
    jobs: Meter,
    /// The bits of an `f32`: shed ranks up to this fraction get a hint.
    hint_fraction: AtomicU32,
    /// The sources that have a write to send, which does not fit a datagram.
    writers: RecentHashes,
}

/// A position in the order of service. The lowest is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub(crate) level: Level,
    hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    /// The request has a valid priority token.
    Token,
    Ordinary,
    /// Most TLS handshakes. Clients turn to HTTPS when a node is slow, and serving them like packets
    /// would keep it slow.
    Handshake,
    /// The source address may be forged, and the node is flooded.
    Unvalidated,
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
        Self { level, hash }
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
            packets: Meter::default(),
            jobs: Meter::default(),
            hint_fraction: AtomicU32::new(1.0_f32.to_bits()),
            writers: RecentHashes::new(),
        })
    }

    pub(crate) fn rank_tag(&self, level: Level, shedding_tag: u32, time: Timestamp) -> Rank {
        self.compute_rank(level, [0, shedding_tag.into()], time)
    }

    /// Ranks a connection, whose shedding tag is known only after the TLS handshake.
    ///
    /// Its chance to rank among the packets is in inverse proportion to its cost.
    pub(crate) fn rank_address(&self, address: IpAddr, time: Timestamp) -> Rank {
        if self.writers.remove(self.hash_writer(address)) {
            return Rank::from_hash(Level::Ordinary, 0);
        }
        let rank = self.compute_rank(Level::Handshake, group_address(address), time);
        let scaled_hash = rank.hash.checked_mul(HANDSHAKE_COST.into());
        scaled_hash.map_or(rank, |hash| Rank::from_hash(Level::Ordinary, hash))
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
            self.shed_jobs([job]);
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

    /// Returns whether to tell the sender of a shed packet.
    pub(crate) fn can_afford_hint(&self, rank: Rank) -> bool {
        rank.level == Level::Token
            || rank.get_fraction() <= f32::from_bits(self.hint_fraction.load(Relaxed))
    }

    /// Returns whether a new job of the calling worker may have to wait for a later pass.
    pub(crate) fn has_backlog(&self) -> bool {
        let job_count = WORKER.with(|worker| worker.lock().queue.count_jobs());
        self.is_shedding() || job_count >= (PASS_BUDGET / 2) as usize
    }

    pub(crate) fn is_shedding(&self) -> bool {
        self.get_served_fraction() < 1.0
    }

    pub(crate) fn is_flooded(&self) -> bool {
        self.get_served_fraction() < FLOOD_FRACTION
    }

    pub(crate) fn get_shed_fraction(&self) -> f64 {
        1.0 - f64::from(self.jobs.get_served_fraction())
    }

    /// Returns the mean time for which the served jobs waited.
    pub(crate) fn get_queueing_delay(&self) -> Duration {
        self.jobs.get_delay()
    }

    pub(crate) async fn run_measurements(self: Arc<Self>) {
        let mut handshake_count = 0.0;
        loop {
            tokio::time::sleep(MEASUREMENT_INTERVAL).await;
            self.end_interval(&mut handshake_count);
        }
    }

    /// `handshake_count` is the moving average of the handshakes shed per interval.
    fn end_interval(&self, handshake_count: &mut f32) {
        let [served_count, shed_count] = self.packets.end_interval();
        let [_, shed_job_count] = self.jobs.end_interval();
        *handshake_count +=
            (1.0 - HANDSHAKE_DECAY) * (shed_job_count - shed_count - *handshake_count);
        let hint_count = HINTS_PER_SERVED_PACKET * served_count
            + HINTS_PER_SHED_HANDSHAKE * handshake_count.max(0.0);
        let fraction = (hint_count + 1.0) / (served_count + shed_count + 1.0);
        self.hint_fraction.store(fraction.to_bits(), Relaxed);
    }

    fn get_served_fraction(&self) -> f32 {
        self.packets.get_served_fraction()
    }

    fn is_far_beyond_cutoff(&self, job: &Job) -> bool {
        let last_level = if self.is_flooded() { Level::Unvalidated } else { Level::Ordinary };
        (job.rank.level, job.cost) == (last_level, 1)
            && job.rank.get_fraction() > CUTOFF_FACTOR * self.get_served_fraction()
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
            if !expired_jobs.is_empty() {
                self.shed_jobs(expired_jobs);
            }
            if is_done {
                return;
            }
            requeue_task().await;
        }
    }

    fn select_jobs(&self, queue: &mut Queue<Job>, now: Instant) -> Vec<(Job, Admission)> {
        let (mut jobs, mut cost, mut total_delay) = (Vec::new(), 0, Duration::ZERO);
        while cost < PASS_BUDGET
            && let Some((arrival_time, job)) = queue.pop()
        {
            if job.is_single_use && !self.used_hashes.insert(job.rank.hash) {
                let job = Job { rank: Rank::draw(job.rank.level), is_single_use: false, ..job };
                queue.push(job.rank, job.timeout, job, now);
                continue;
            }
            if job.rank.level != Level::Token {
                total_delay += now - arrival_time;
            }
            cost += job.cost;
            let fraction = self.get_served_fraction();
            let is_marginal = fraction < 1.0
                && job.rank.level != Level::Token
                && job.rank.get_fraction() > MARGINAL_FACTOR * fraction
                && now - arrival_time > self.timeout / 8;
            jobs.push((job, if is_marginal { Admission::Marginal } else { Admission::Clear }));
        }
        let (packet_count, job_count) = count_metered_jobs(jobs.iter().map(|(job, _)| job));
        self.packets.record_served(packet_count, Duration::ZERO);
        self.jobs.record_served(job_count, total_delay);
        jobs
    }

    fn shed_jobs(&self, jobs: impl AsRef<[Job]> + IntoIterator<Item = Job>) {
        let (packet_count, job_count) = count_metered_jobs(jobs.as_ref().iter());
        self.packets.record_shed(packet_count);
        self.jobs.record_shed(job_count);
        jobs.into_iter().for_each(|job| (job.run)(Verdict::Shed));
    }
}

/// Returns the family, and the IPv4 address or the IPv6 /64.
fn group_address(address: IpAddr) -> [u64; 2] {
    match address {
        IpAddr::V4(address) => [4, address.to_bits().into()],
        IpAddr::V6(address) => [6, (address.to_bits() >> 64) as u64],
    }
}

/// Counts the packets and all jobs, except those with a token.
fn count_metered_jobs<'a>(jobs: impl Iterator<Item = &'a Job> + Clone) -> (usize, usize) {
    let jobs = jobs.filter(|job| job.rank.level != Level::Token);
    (jobs.clone().filter(|job| job.cost != HANDSHAKE_COST).count(), jobs.count())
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

#[cfg(test)]
mod tests {
    use super::*;

    fn build_control(key_byte: u8) -> Arc<OverloadControl> {
        OverloadControl::new(&SymmetricKey::from_bytes(&[key_byte; 32]), Duration::from_secs(1))
    }

    #[test]
    fn ranks_are_uniform_equal_at_all_operators_and_change_with_time_and_key() {
        let list_low_tags = |key_byte, time| -> Vec<_> {
            let control = build_control(key_byte);
            let rank_tag = |tag| control.rank_tag(Level::Ordinary, tag, Timestamp(time));
            (0..4000).filter(|tag| rank_tag(*tag).get_fraction() < 0.5).collect()
        };
        let tags = list_low_tags(1, 0);
        assert!((1800..2200).contains(&tags.len()), "{}", tags.len());
        assert_eq!(list_low_tags(1, TIME_BUCKET_MS - 1), tags);
        for other_tags in [list_low_tags(1, TIME_BUCKET_MS), list_low_tags(2, 0)] {
            let common_count = other_tags.iter().filter(|tag| tags.contains(tag)).count();
            assert!((850..1150).contains(&common_count), "{common_count}");
        }
    }

    #[tokio::test]
    async fn handshakes_take_no_more_of_an_overloaded_worker_than_as_many_packets() {
        let (control, order) = (build_control(1), Arc::new(Mutex::new(Vec::new())));
        for index in 0..2000 {
            let record = |cost: u32| {
                let order = Arc::clone(&order);
                move |_| order.lock().push(cost)
            };
            let rank = control.rank_address(IpAddr::V4(index.into()), Timestamp(0));
            control.enqueue(Job::for_handshake(rank, record(HANDSHAKE_COST)));
            control.enqueue(Job::for_packet(Rank::draw(Level::Ordinary), record(1)));
        }
        while order.lock().len() < 1000 {
            requeue_task().await;
        }
        let handshake_count = order.lock()[..1000].iter().filter(|cost| **cost > 1).count();
        assert!((70..160).contains(&handshake_count), "{handshake_count}");
    }

    #[test]
    fn a_flood_gets_few_hints_unless_silence_causes_connections() {
        let control = build_control(1);
        let can_hint = |shed_handshake_count: usize| {
            let mut handshake_count = 0.0;
            for _ in 0..10 {
                for (meter, extra_count) in
                    [(&control.packets, 0), (&control.jobs, shed_handshake_count)]
                {
                    meter.record_served(100, Duration::ZERO);
                    meter.record_shed(900 + extra_count);
                }
                control.end_interval(&mut handshake_count);
            }
            [4, 1].map(|divisor| {
                control.can_afford_hint(Rank::from_hash(Level::Ordinary, u64::MAX / divisor))
            })
        };
        assert_eq!((can_hint(0), can_hint(100)), ([true, false], [true, true]));
    }

    #[tokio::test]
    async fn an_overloaded_worker_sheds_a_high_rank_at_once() {
        let (control, shed_ranks) = (build_control(1), Arc::new(Mutex::new(Vec::new())));
        control.packets.record_served(100, Duration::ZERO);
        control.packets.record_shed(900);
        control.end_interval(&mut 0.0);
        let enqueue = |rank| {
            let shed_ranks = Arc::clone(&shed_ranks);
            control.enqueue(Job::for_packet(rank, move |_| shed_ranks.lock().push(rank)));
        };
        let high_rank = Rank::from_hash(Level::Ordinary, u64::MAX / 2);
        enqueue(high_rank);
        for index in 0..10 {
            let time = Instant::now() + index * Duration::from_millis(30);
            WORKER.with(|worker| worker.lock().queue.end_pass(time, Duration::from_secs(3600)));
        }
        enqueue(Rank::from_hash(Level::Ordinary, u64::MAX / 10));
        enqueue(Rank::from_hash(Level::Token, u64::MAX));
        enqueue(high_rank);
        assert_eq!(*shed_ranks.lock(), [high_rank]);
    }

    #[test]
    fn an_authorized_write_moves_one_connection_ahead() {
        let (control, address) = (build_control(1), IpAddr::from([192, 0, 2, 1]));
        control.expect_write(address);
        let ranks = [(); 2].map(|()| control.rank_address(address, Timestamp(0)));
        assert_eq!(ranks[0], Rank::from_hash(Level::Ordinary, 0));
        assert!(ranks[1] > ranks[0]);
    }

    #[tokio::test]
    async fn repeating_a_low_rank_buys_no_priority() {
        let (control, order) = (build_control(1), Arc::new(Mutex::new(Vec::new())));
        for is_repeated in [true, false].repeat(1000) {
            let low_rank = Rank::from_hash(Level::Ordinary, 1 << 30);
            let rank = if is_repeated { low_rank } else { Rank::draw(Level::Ordinary) };
            let order = Arc::clone(&order);
            control.enqueue(Job::for_packet(rank, move |_| order.lock().push(is_repeated)));
        }
        while order.lock().len() < 1000 {
            requeue_task().await;
        }
        let repeated_count = order.lock()[..1000].iter().filter(|it| **it).count();
        assert!((400..600).contains(&repeated_count), "{repeated_count}");
    }
}
