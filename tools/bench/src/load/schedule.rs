//! The times at which operations are due, independently of how earlier ones end.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, make_rng};

use super::workload::{Step, Workload};
use crate::Shard;
use crate::report::Kind;

/// One generator's arrivals in ascending order, as offsets from the start of the run.
///
/// Each step is a Poisson process conditioned on its number of arrivals, so that the totals over all
/// generators are exactly rate times duration.
pub struct Schedule {
    steps: std::vec::IntoIter<(Duration, KindCounts)>,
    remaining_counts: KindCounts,
    time_s: f64,
    step_end: Duration,
    rng: SmallRng,
}

type KindCounts = Vec<(Kind, u64)>;

impl Schedule {
    /// Returns the arrivals of part `generator` of `workload`.
    pub fn new(workload: &Workload, generator: Shard) -> Self {
        let count_arrivals = |step: &Step| {
            let counts = list_rates(workload, step).map(|(kind, rate)| {
                let total = (rate * f64::from(step.duration_s)).round() as u64;
                (kind, generator.split_count(total))
            });
            (Duration::from_secs(step.duration_s.into()), counts.to_vec())
        };
        Self {
            steps: workload.steps.iter().map(count_arrivals).collect::<Vec<_>>().into_iter(),
            remaining_counts: Vec::new(),
            time_s: 0.0,
            step_end: Duration::ZERO,
            rng: make_rng(),
        }
    }

    /// Returns the number of arrivals of `kind` in the steps that have not begun.
    pub fn count_arrivals(&self, kind: Kind) -> u64 {
        self.iter_counts().filter(|(other, _)| *other == kind).map(|(_, count)| count).sum()
    }

    /// As [`Self::count_arrivals`], for all kinds.
    pub fn count_all_arrivals(&self) -> u64 {
        self.iter_counts().map(|(_, count)| count).sum()
    }

    fn iter_counts(&self) -> impl Iterator<Item = &(Kind, u64)> {
        self.steps.as_slice().iter().flat_map(|(_, counts)| counts)
    }
}

impl Iterator for Schedule {
    type Item = (Duration, Kind);

    fn next(&mut self) -> Option<Self::Item> {
        let remaining_count = loop {
            match self.remaining_counts.iter().map(|(_, count)| count).sum::<u64>() {
                0 => {
                    let (duration, counts) = self.steps.next()?;
                    self.time_s = self.step_end.as_secs_f64();
                    self.step_end += duration;
                    self.remaining_counts = counts;
                }
                count => break count,
            }
        };
        // The minimum of `remaining_count` times that are uniform over the rest of the step.
        let fraction = 1.0 - self.rng.random::<f64>().powf(1.0 / remaining_count as f64);
        self.time_s += fraction * (self.step_end.as_secs_f64() - self.time_s);
        let time =
            Duration::from_secs_f64(self.time_s).min(self.step_end - Duration::from_nanos(1));

        let mut rank = self.rng.random_range(0..remaining_count);
        let (kind, count) = self.remaining_counts.iter_mut().find(|(_, count)| {
            rank.checked_sub(*count).inspect(|difference| rank = *difference).is_none()
        })?;
        *count -= 1;
        Some((time, *kind))
    }
}

fn list_rates(workload: &Workload, step: &Step) -> [(Kind, f64); 13] {
    let Workload { change_rate, mix, botnet, returning, .. } = workload;
    [
        (Kind::Login, step.login_rate),
        (Kind::Change, *change_rate),
        (Kind::Typo, step.login_rate * mix.typo_fraction),
        (Kind::UnknownUsername, step.login_rate * mix.unknown_username_fraction),
        (Kind::AbandonedLogin, step.login_rate * mix.abandoned_fraction),
        (Kind::DefaultProfileLogin, step.login_rate * mix.default_profile_fraction),
        (Kind::Guess, botnet.guesses_per_hour / 3600.0),
        (Kind::AttackedOwnerLogin, botnet.owner_login_rate),
        (Kind::ReturningLogin, returning.login_rate),
        (Kind::SessionCheck, workload.session_check_rate),
        (Kind::Stuffing, step.stuffing_rate),
        (Kind::Refresh, workload.refresh_rate),
        (Kind::Userinfo, workload.userinfo_rate),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_generators_together_keep_each_steps_rate() {
        let steps = [(2, 5000.0), (1, 0.0), (2, 500.5)].map(|(duration_s, login_rate)| Step {
            duration_s,
            login_rate,
            ..Step::default()
        });
        let workload = Workload { steps: steps.to_vec(), change_rate: 7.0, ..Workload::default() };
        let (mut login_counts, mut change_count) = ([0_u64; 5], 0);
        for generator in Shard::iter_all(12) {
            let arrivals: Vec<_> = Schedule::new(&workload, generator).collect();
            assert!(arrivals.is_sorted_by_key(|(time, _)| *time));
            for (time, kind) in arrivals {
                login_counts[time.as_secs() as usize] += u64::from(kind == Kind::Login);
                change_count += u64::from(kind == Kind::Change);
            }
        }
        let [first, second, idle, fourth, fifth] = login_counts;
        assert_eq!((first + second, idle, fourth + fifth, change_count), (10_000, 0, 1001, 35));
        // Ten standard deviations.
        assert!(first.abs_diff(5000) < 500, "{login_counts:?}");
    }
}
