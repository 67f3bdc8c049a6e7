//! The choice of a preloaded account for each operation.

use std::ops::Range;

use rand::{Rng, RngExt};

use super::workload::{Botnet, Popularity, Workload};
use crate::Shard;

/// The focused accounts are this fraction of the attacked ones.
const FOCUS_DIVISOR: u64 = 1000;

/// One generator's accounts.
///
/// The busy accounts come first and are shared. Each generator has one range of the others, with the
/// popular accounts at its start and the attacked ones at its end. Only that generator sends wrong
/// passwords for them, so its own history suffices to check the guess limit.
#[derive(Clone, Debug)]
pub struct AccountSelector {
    range: Range<u64>,
    attacked_count: u64,
    popularity: Popularity,
    botnet: Botnet,
}

/// Returns whether the owner of preloaded account `index` logs in with a device key.
///
/// This depends on the index alone, so an owner whom an earlier run attacked can still log in.
pub fn has_device_key(index: u64) -> bool {
    index % 2 == 1
}

impl AccountSelector {
    /// Returns the accounts of `generator`. `workload` must be valid.
    pub fn new(workload: &Workload, generator: Shard) -> Self {
        let Workload { account_count, popularity, botnet, .. } = *workload;
        Self {
            range: generator.split_range(popularity.busy_account_count..account_count),
            attacked_count: generator.split_count(botnet.account_count),
            popularity,
            botnet,
        }
    }

    /// Chooses an account by popularity.
    pub fn choose_popular(&self, rng: &mut impl Rng) -> u64 {
        if rng.random_bool(self.popularity.busy_fraction) {
            return rng.random_range(0..self.popularity.busy_account_count);
        }
        // The inverse of the distribution function of a continuous power law.
        let fraction = rng.random::<f64>().powf(1.0 / (1.0 - self.popularity.zipf_exponent));
        let length = self.range.end - self.range.start;
        self.range.start + ((fraction * length as f64) as u64).min(length - 1)
    }

    /// Chooses uniformly. Typos by popularity would rightly lock the popular accounts.
    pub fn choose_uniform(&self, rng: &mut impl Rng) -> u64 {
        rng.random_range(self.range.clone())
    }

    /// Chooses an attacked account.
    pub fn choose_attacked(&self, rng: &mut impl Rng) -> u64 {
        let is_focused = rng.random_bool(self.botnet.focus_fraction);
        let count = self.attacked_count.div_ceil(if is_focused { FOCUS_DIVISOR } else { 1 });
        let last_index = self.range.end - 1 - u64::from(!has_device_key(self.range.end - 1));
        last_index - 2 * rng.random_range(0..count)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn build_workload() -> Workload {
        Workload {
            account_count: 10_007,
            popularity: Popularity {
                zipf_exponent: 0.5,
                busy_account_count: 7,
                busy_fraction: 0.1,
            },
            botnet: Botnet { account_count: 20, focus_fraction: 0.1, ..Botnet::default() },
            ..Workload::default()
        }
    }

    #[test]
    fn each_attacked_account_has_a_device_key_and_one_generator() {
        let (mut attacked, mut rng) = (BTreeSet::new(), SmallRng::seed_from_u64(1));
        for generator in Shard::iter_all(3) {
            let selector = AccountSelector::new(&build_workload(), generator);
            for _ in 0..1000 {
                let index = selector.choose_attacked(&mut rng);
                assert!(has_device_key(index) && selector.range.contains(&index));
                attacked.insert(index);
            }
        }
        assert_eq!(attacked.len(), 20);
    }

    #[test]
    fn logins_follow_the_configured_popularity() {
        let selector = AccountSelector::new(&build_workload(), Shard::WHOLE);
        let mut rng = SmallRng::seed_from_u64(1);
        let indices: Vec<_> = (0..100_000).map(|_| selector.choose_popular(&mut rng)).collect();
        let count_in = |range: Range<u64>| indices.iter().filter(|it| range.contains(it)).count();
        assert!(count_in(0..7).abs_diff(10_000) < 500);
        // At exponent 0.5, the top 1% of the other accounts gets 10% of the other logins.
        assert!(count_in(7..107).abs_diff(9_000) < 500);
        assert_eq!(count_in(0..10_007), indices.len());
    }
}
