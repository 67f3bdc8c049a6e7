//! The highest rank that the workers of an overloaded node reach. See `journal/rank-threshold.md`.
//!
//! Ranks are uniform, so it is the share of the first requests that they serve. Operators of equal
//! capacity find the same one, and thus serve the same logins.

/// Each interval contributes this share to the averages.
const AVERAGE_WEIGHT: f64 = 0.25;
/// Ranks up to this multiple of the threshold are queued, so that it rises when the capacity does.
const CUTOFF_FACTOR: f64 = 1.5;
/// Another operator may shed the ranks above this multiple of the threshold.
const MARGINAL_FACTOR: f64 = 0.8;
/// From this share on, the averages cannot tell whether any rank is shed.
const MAX_SIGNIFICANT_SHARE: f64 = 0.95;

#[derive(Default)]
pub(super) struct RankThreshold {
    current: Flow,
    average: Flow,
}

/// The first requests of one interval.
#[derive(Default)]
struct Flow {
    arrival_count: f64,
    served_count: f64,
}

impl RankThreshold {
    pub(super) fn count_arrival(&mut self) {
        self.current.arrival_count += 1.0;
    }

    /// Counts work that was, or could have been, that of `request_count` first requests.
    pub(super) fn count_served(&mut self, request_count: usize) {
        self.current.served_count += request_count as f64;
    }

    pub(super) fn end_interval(&mut self) {
        let (flow, average) = (std::mem::take(&mut self.current), &mut self.average);
        average.arrival_count += AVERAGE_WEIGHT * (flow.arrival_count - average.arrival_count);
        average.served_count += AVERAGE_WEIGHT * (flow.served_count - average.served_count);
    }

    pub(super) fn includes(&self, hash: u64) -> bool {
        !self.is_exceeded(hash, 1.0)
    }

    pub(super) fn is_far_above(&self, hash: u64) -> bool {
        self.is_exceeded(hash, CUTOFF_FACTOR)
    }

    /// Returns whether other overloaded operators probably serve `hash` too.
    pub(super) fn is_far_below(&self, hash: u64) -> bool {
        self.compute_share() < MAX_SIGNIFICANT_SHARE && !self.is_exceeded(hash, MARGINAL_FACTOR)
    }

    fn is_exceeded(&self, hash: u64, factor: f64) -> bool {
        hash as f64 / u64::MAX as f64 > factor * self.compute_share()
    }

    fn compute_share(&self) -> f64 {
        ((self.average.served_count + 1.0) / (self.average.arrival_count + 1.0)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::super::queue::{Level, Outcome, Queue, Rank};

    /// Runs a starved worker, which takes 32 jobs every 100 ms, for 10 s. The interval between arrivals
    /// changes after 5 s. Returns the hashes that it serves, and how many it sheds, from 7 s on.
    fn run_worker(phase_ms: u64, intervals_ms: [u64; 2]) -> (BTreeSet<u64>, usize) {
        let mut queue = Queue::new(1, Duration::from_millis(60), Duration::ZERO);
        let (mut rng, mut hashes, mut shed_count) = (StdRng::seed_from_u64(1), BTreeSet::new(), 0);
        for time_ms in 0..10_000 {
            let (now, hash) = (Duration::from_millis(time_ms), rng.random());
            if time_ms % intervals_ms[usize::from(time_ms >= 5000)] == 0 {
                assert_eq!(queue.push(Rank { level: Level::First, hash }, (), now), None);
            }
            let jobs = if time_ms % 100 == phase_ms { queue.take_pass(0, now) } else { Vec::new() };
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
