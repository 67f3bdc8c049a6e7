//! Assigns the terms of a [`GroupBatch`] to lanes. It reads only the batch's public structure.

use super::vector::LANE_COUNT;
use crate::backend::GroupBatch;

// Measured cost of one pass over eight lanes, relative to each other.
const SINGLE_COST: usize = 100;
const SUMMED_COST: usize = 133;
const SHARED_COST: usize = 158;

/// The terms that one lane computes. `second` is `None` if a single term occupies an idle lane.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    pub(super) first: usize,
    pub(super) second: Option<usize>,
}

/// Every term of a batch, in exactly one of four lists.
#[derive(Default)]
pub(super) struct Schedule {
    /// Two terms of one sum, which share their doublings.
    pub(super) summed: Vec<Lane>,
    /// Two terms with one base, which share their tables.
    pub(super) shared: Vec<Lane>,
    /// Other variable-base terms.
    pub(super) single: Vec<Lane>,
    /// Multiples of the generator.
    pub(super) fixed: Vec<usize>,
}

impl Schedule {
    pub(super) fn new(batch: &GroupBatch) -> Self {
        let mut schedule = Self::pair_terms(batch);
        // A partly filled pass costs as much as a full one, so splitting its pairs can be cheaper.
        let list_options = |lanes: &[Lane]| [lanes.len(), lanes.len() - lanes.len() % LANE_COUNT];
        let (summed_options, shared_options) =
            (list_options(&schedule.summed), list_options(&schedule.shared));
        let (summed_count, shared_count) = summed_options
            .into_iter()
            .flat_map(|summed_count| {
                shared_options.map(|shared_count| (summed_count, shared_count))
            })
            .min_by_key(|&(summed_count, shared_count)| {
                schedule.estimate_cost(summed_count, shared_count)
            })
            .unwrap_or_default();

        let Self { summed, shared, single, .. } = &mut schedule;
        for lane in summed.drain(summed_count..).chain(shared.drain(shared_count..)) {
            let terms = [Some(lane.first), lane.second].into_iter().flatten();
            single.extend(terms.map(|first| Lane { first, second: None }));
        }
        for lanes in [summed, shared] {
            let idle_count = lanes.len().next_multiple_of(LANE_COUNT) - lanes.len();
            lanes.extend(single.drain(single.len().saturating_sub(idle_count)..));
        }
        schedule
    }

    fn pair_terms(batch: &GroupBatch) -> Self {
        let mut schedule = Self::default();
        let get_base = |term: usize| batch.terms[term].base;
        for sum in &batch.sums {
            for term in sum.clone() {
                if get_base(term) == GroupBatch::GENERATOR {
                    schedule.fixed.push(term);
                    continue;
                }
                let pair_with = |lane: Lane| Lane { second: Some(term), ..lane };
                let single = &mut schedule.single;
                if let Some(lane) = single.pop_if(|lane| sum.contains(&lane.first)) {
                    schedule.summed.push(pair_with(lane));
                } else if let Some(lane) =
                    single.pop_if(|lane| get_base(lane.first) == get_base(term))
                {
                    schedule.shared.push(pair_with(lane));
                } else {
                    single.push(Lane { first: term, second: None });
                }
            }
        }
        schedule
    }

    /// Returns the cost if only the first `summed_count` and `shared_count` pairs are kept.
    fn estimate_cost(&self, summed_count: usize, shared_count: usize) -> usize {
        let split_count = self.summed.len() - summed_count + self.shared.len() - shared_count;
        let lane_count = summed_count + shared_count + self.single.len() + 2 * split_count;
        let summed_passes = summed_count.div_ceil(LANE_COUNT);
        let shared_passes = shared_count.div_ceil(LANE_COUNT);
        let single_passes =
            lane_count.div_ceil(LANE_COUNT).saturating_sub(summed_passes + shared_passes);
        summed_passes * SUMMED_COST + shared_passes * SHARED_COST + single_passes * SINGLE_COST
    }
}
