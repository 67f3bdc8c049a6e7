//! One worker's waiting jobs, in order of rank. It has no clock and runs nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::Rank;

/// A full queue sheds its last job. A datagram takes about 1 KB here.
pub(super) const MAX_LENGTH: usize = 8192;
/// A backlog that has lasted this long is an overload, and not a burst.
const ONSET_DURATION: Duration = Duration::from_millis(200);
/// A pass adds at most this much to the backlog's duration, so that a stall is not an overload.
const MAX_PASS_DURATION: Duration = Duration::from_millis(25);
/// How long a job may wait during a burst.
const BURST_TIMEOUT: Duration = Duration::from_secs(1);

/// The rank, then the order of arrival.
type Key = (Rank, u64);

/// How long a job may wait.
#[derive(Clone, Copy)]
pub(super) enum Timeout {
    /// Briefly during an overload, so that its client learns of that before it retransmits.
    Adaptive,
    /// Always [`BURST_TIMEOUT`].
    Long,
}

pub(super) struct Queue<T> {
    jobs: BTreeMap<Key, (Instant, T)>,
    /// By [`Timeout`], the arrival times in ascending order, also of jobs that have left.
    arrivals: [VecDeque<(Instant, Key)>; 2],
    arrival_count: u64,
    /// When the last pass ended, if it left a job.
    pass_time: Option<Instant>,
    backlog_duration: Duration,
}

impl<T> Queue<T> {
    pub(super) fn new() -> Self {
        Self {
            jobs: BTreeMap::new(),
            arrivals: Default::default(),
            arrival_count: 0,
            pass_time: None,
            backlog_duration: Duration::ZERO,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub(super) fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.backlog_duration >= ONSET_DURATION
    }

    /// Adds `job`. Returns the last job if the queue is full.
    pub(super) fn push(&mut self, rank: Rank, timeout: Timeout, job: T, now: Instant) -> Option<T> {
        self.arrival_count += 1;
        self.jobs.insert((rank, self.arrival_count), (now, job));
        self.arrivals[timeout as usize].push_back((now, (rank, self.arrival_count)));
        if self.jobs.len() > MAX_LENGTH { self.jobs.pop_last().map(|(_, it)| it.1) } else { None }
    }

    /// Removes the first job, and returns it with its arrival time.
    pub(super) fn pop(&mut self) -> Option<(Instant, T)> {
        self.jobs.pop_first().map(|(_, entry)| entry)
    }

    /// Removes the jobs that have waited too long: for `overload_timeout` during an overload.
    pub(super) fn end_pass(&mut self, now: Instant, overload_timeout: Duration) -> Vec<T> {
        let pass_duration = self.pass_time.map_or(Duration::ZERO, |time| now - time);
        self.backlog_duration += pass_duration.min(MAX_PASS_DURATION);
        self.pass_time = Some(now);
        if self.jobs.is_empty() {
            (self.pass_time, self.backlog_duration) = (None, Duration::ZERO);
            self.arrivals.iter_mut().for_each(VecDeque::clear);
        }
        let timeout = if self.is_overloaded() { overload_timeout } else { BURST_TIMEOUT };
        let keys = self.arrivals.iter_mut().zip([timeout, BURST_TIMEOUT]).flat_map(
            |(arrivals, timeout)| {
                arrivals.drain(..arrivals.partition_point(|(time, _)| *time + timeout <= now))
            },
        );
        keys.filter_map(|(_, key)| Some(self.jobs.remove(&key)?.1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::overload::Level;

    const TIMEOUT: Duration = Duration::from_millis(20);
    const PASS_CAPACITY: usize = 16;

    /// A worker whose passes take 1 ms.
    struct Worker {
        queue: Queue<Rank>,
        now: Instant,
        served: Vec<Rank>,
        shed: Vec<Rank>,
    }

    impl Worker {
        fn new() -> Self {
            Self { queue: Queue::new(), now: Instant::now(), served: vec![], shed: vec![] }
        }

        fn run_passes(&mut self, pass_count: usize, mut list_arrivals: impl FnMut() -> Vec<Rank>) {
            (self.served, self.shed) = (vec![], vec![]);
            for _ in 0..pass_count {
                for rank in list_arrivals() {
                    self.shed.extend(self.queue.push(rank, Timeout::Adaptive, rank, self.now));
                }
                let jobs = std::iter::from_fn(|| self.queue.pop()).take(PASS_CAPACITY);
                self.served.extend(jobs.map(|(_, rank)| rank));
                self.shed.extend(self.queue.end_pass(self.now, TIMEOUT));
                self.now += Duration::from_millis(1);
            }
        }
    }

    fn draw_ranks(rng: &mut StdRng, level: Level, count: usize) -> Vec<Rank> {
        (0..count).map(|_| Rank::from_hash(level, rng.random())).collect()
    }

    #[test]
    fn an_overload_serves_tokens_and_then_the_lowest_ranks_and_ends_with_its_load() {
        let (mut worker, rng) = (Worker::new(), &mut StdRng::seed_from_u64(1));
        let mut list_arrivals =
            || [draw_ranks(rng, Level::Ordinary, 156), draw_ranks(rng, Level::Token, 4)].concat();
        worker.run_passes(300, &mut list_arrivals);
        worker.run_passes(1000, &mut list_arrivals);
        assert_eq!(worker.served.len(), 1000 * PASS_CAPACITY);
        assert!(worker.shed.iter().all(|rank| rank.level == Level::Ordinary));
        // Another operator with the same load has the same cutoff, so it serves the same logins.
        let is_above_cutoff = |rank: &&Rank| rank.get_fraction() > 12.0 / 156.0;
        let ordinary = worker.served.iter().filter(|rank| rank.level == Level::Ordinary);
        assert!(ordinary.filter(is_above_cutoff).count() < worker.served.len() / 25);

        worker.run_passes(200, || draw_ranks(rng, Level::Ordinary, 14));
        worker.run_passes(1000, || draw_ranks(rng, Level::Ordinary, 14));
        assert_eq!(worker.shed, []);
    }

    #[test]
    fn a_job_with_the_long_timeout_outlasts_a_short_overload() {
        let (mut worker, rng) = (Worker::new(), &mut StdRng::seed_from_u64(4));
        let rank = Rank::from_hash(Level::Handshake, 0);
        worker.queue.push(rank, Timeout::Long, rank, worker.now);
        worker.run_passes(500, || draw_ranks(rng, Level::Ordinary, 40));
        assert!(!worker.shed.is_empty() && !worker.served.contains(&rank));
        worker.run_passes(100, Vec::new);
        assert!(worker.served.contains(&rank));
    }

    #[test]
    fn a_burst_and_a_stall_shed_nothing() {
        let (mut worker, rng) = (Worker::new(), &mut StdRng::seed_from_u64(2));
        worker.run_passes(1, || draw_ranks(rng, Level::Ordinary, 150 * PASS_CAPACITY));
        worker.now += Duration::from_millis(500);
        worker.run_passes(149, Vec::new);
        assert!(worker.shed.is_empty() && worker.queue.is_empty());
    }

    #[test]
    fn a_full_queue_sheds_its_last_job() {
        let (mut worker, rng) = (Worker::new(), &mut StdRng::seed_from_u64(3));
        let levels = [(Level::Unvalidated, 5), (Level::Ordinary, MAX_LENGTH)];
        worker
            .run_passes(1, || levels.map(|(level, count)| draw_ranks(rng, level, count)).concat());
        let shed_levels: Vec<_> = worker.shed.iter().map(|rank| rank.level).collect();
        assert_eq!(shed_levels, [Level::Unvalidated; 5]);
    }
}
