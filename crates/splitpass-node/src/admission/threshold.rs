//! The highest rank that the workers of an overloaded node reach. See `journal/rank-threshold.md`.
//!
//! Hashes are uniform, so the arrival rates of the levels give the demand that precedes each rank.
//! Operators of equal capacity find the same threshold, and thus serve the same logins.

use super::rank::{Level, Rank};

/// Each interval contributes this share to the averages.
const AVERAGE_WEIGHT: f64 = 0.25;
/// The levels that compete for what continuations and tokens leave, in their order.
const RANKED_LEVELS: [Level; 8] = [
    Level::First,
    Level::Fourth,
    Level::Fifth,
    Level::Retry,
    Level::Pooled,
    Level::Redundant,
    Level::Late,
    Level::Low,
];
/// The demand of the first requests at which retries begin to rank with them, and at which that ends.
const EQUAL_RETRY_DEMANDS: [f64; 2] = [1.5, 1.2];
/// Retries that need less than this share of the capacity also rank with first requests. A wrong
/// password needs all five operators, and retries at those that have left it to the others.
const MAX_FEW_RETRY_DEMAND: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RankThreshold {
    current: Flow,
    average: Flow,
    /// Whether the overload would last without retries, which then improve a user's odds against bots.
    pub(super) are_retries_equal: bool,
    /// See [`MAX_FEW_RETRY_DEMAND`].
    pub(super) are_retries_few: bool,
    /// The same for [`Level::Pooled`], which a small excess of first requests would otherwise starve.
    are_pooled_few: bool,
}

/// The requests of one interval.
#[derive(Clone, Copy, Debug, Default)]
struct Flow {
    /// In the order of [`RANKED_LEVELS`].
    arrival_counts: [f64; RANKED_LEVELS.len()],
    served_count: f64,
}

impl RankThreshold {
    pub(super) fn count_arrival(&mut self, level: Level) {
        if let Some(index) = find_index(level) {
            self.current.arrival_counts[index] += 1.0;
        }
    }

    /// Counts work that was, or could have been, that of `request_count` first requests.
    pub(super) fn count_served(&mut self, request_count: usize) {
        self.current.served_count += request_count as f64;
    }

    pub(super) fn end_interval(&mut self, is_overloaded: bool) {
        let (flow, average) = (std::mem::take(&mut self.current), &mut self.average);
        let averages = average.arrival_counts.iter_mut().chain([&mut average.served_count]);
        for (average, count) in averages.zip(flow.arrival_counts.iter().chain([&flow.served_count]))
        {
            *average += AVERAGE_WEIGHT * (count - *average);
        }
        // One interval with few first requests suffices, so that the state does not outlast the overload.
        let first_count = average.arrival_counts[0].min(2.0 * flow.arrival_counts[0]);
        let demand = first_count / (average.served_count + 1.0);
        [self.are_retries_few, self.are_pooled_few] = [Level::Retry, Level::Pooled].map(|level| {
            let count = average.arrival_counts[find_index(level).expect("it is ranked")];
            count < MAX_FEW_RETRY_DEMAND * average.served_count
        });
        self.are_retries_equal =
            is_overloaded && demand > EQUAL_RETRY_DEMANDS[usize::from(self.are_retries_equal)];
    }

    /// Returns the level among whose jobs one of `level` waits.
    pub(super) fn merge_level(&self, level: Level) -> Level {
        match level {
            Level::Retry if self.are_retries_equal || self.are_retries_few => Level::First,
            Level::Pooled if self.are_retries_equal || self.are_pooled_few => Level::First,
            _ => level,
        }
    }

    /// Returns the rate of the requests that precede `rank`, as a multiple of the rate that is served.
    /// The threshold is the rank for which it is 1.
    pub(super) fn compute_demand(&self, Rank { level, hash }: Rank) -> f64 {
        if find_index(level).is_none() {
            return 0.0;
        }
        let (level, fraction) = (self.merge_level(level), hash as f64 / u64::MAX as f64);
        let counts = RANKED_LEVELS.iter().zip(self.average.arrival_counts);
        let preceding_counts = counts.map(|(other, count)| match self.merge_level(*other) {
            other if other < level => count,
            other if other == level => count * fraction,
            _ => 0.0,
        });
        preceding_counts.sum::<f64>() / (self.average.served_count + 1.0)
    }

    /// Returns the demand at which the three operators that decide a login rank its request.
    pub(super) fn compute_quorum_demand(&self, rank: Rank) -> f64 {
        match rank.level {
            Level::Fourth | Level::Fifth => {
                self.compute_demand(Rank { level: Level::First, ..rank })
            }
            _ => self.compute_demand(rank),
        }
    }
}

fn find_index(level: Level) -> Option<usize> {
    RANKED_LEVELS.iter().position(|it| *it == level)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::super::queue::{Outcome, Queue};
    use super::super::rank::{Level, Rank};

    /// Runs a starved worker, which takes 32 jobs every 100 ms, for 10 s. The interval between arrivals
    /// changes after 5 s. Returns the hashes that it serves, and how many it sheds, from 7 s on.
    fn run_worker(phase_ms: u64, intervals_ms: [u64; 2]) -> (BTreeSet<u64>, usize) {
        let mut queue = Queue::new(1, Duration::from_millis(60), Duration::ZERO);
        let (mut rng, mut hashes, mut shed_count) = (StdRng::seed_from_u64(1), BTreeSet::new(), 0);
        for time_ms in 0..10_000 {
            let (now, hash) = (Duration::from_millis(time_ms), rng.random());
            let mut jobs = Vec::new();
            if time_ms % intervals_ms[usize::from(time_ms >= 5000)] == 0 {
                let rank = Rank { level: Level::First, hash };
                jobs.extend(queue.push(rank, (), now, |_| true));
            }
            if time_ms % 100 == phase_ms {
                jobs.extend(queue.take_pass(0, now));
            }
            for (rank, (), outcome) in jobs.into_iter().filter(|_| time_ms >= 7000) {
                match outcome {
                    Outcome::Served { .. } => _ = hashes.insert(rank.hash),
                    Outcome::Shed | Outcome::Expired => shed_count += 1,
                }
            }
        }
        (hashes, shed_count)
    }

    #[test]
    fn starved_operators_serve_the_same_requests_although_their_passes_alternate() {
        let [(first, _), (second, _)] = [0, 50].map(|phase_ms| run_worker(phase_ms, [1, 1]));
        let common_count = first.intersection(&second).count();
        assert!(first.len() > 900, "{} are served", first.len());
        assert!(100 * common_count >= 85 * first.len(), "{common_count} of {}", first.len());
    }

    #[test]
    fn nothing_is_shed_two_seconds_after_the_load_has_fallen() {
        assert_eq!(run_worker(0, [1, 4]).1, 0);
    }
}
