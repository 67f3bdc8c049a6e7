//! Assigns the terms of a [`GroupBatch`] to lanes. It reads only the batch's public structure.

use super::paired::PAIR_COUNT;
use super::vector::LANE_COUNT;
use crate::backend::GroupBatch;

// Measured cost of one pass over all lanes, relative to each other.
const SINGLE_COST: usize = 100;
const SUMMED_COST: usize = 133;
const SHARED_COST: usize = 158;
// The same for a pass over pairs of lanes.
const PAIRED_SINGLE_COST: usize = 65;
const PAIRED_SUMMED_COST: usize = 78;

/// The terms that one lane computes. `second` is `None` if a single term occupies an idle lane.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    pub(super) first: usize,
    pub(super) second: Option<usize>,
}

/// Every term of a batch, in exactly one of five lists.
#[derive(Default)]
pub(super) struct Schedule {
    /// Two terms of one sum, which share their doublings.
    pub(super) summed: Vec<Lane>,
    /// Two terms with one base, which share their tables.
    pub(super) shared: Vec<Lane>,
    /// Other variable-base terms.
    pub(super) single: Vec<Lane>,
    /// A last pass of `summed` or `single` that would leave at least half of its lanes idle.
    pub(super) paired: Vec<Lane>,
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

        let Self { summed, shared, single, paired, .. } = &mut schedule;
        for lane in summed.drain(summed_count..).chain(shared.drain(shared_count..)) {
            let terms = [Some(lane.first), lane.second].into_iter().flatten();
            single.extend(terms.map(|first| Lane { first, second: None }));
        }
        for lanes in [shared, &mut *summed] {
            let idle_count = count_idle_lanes(lanes.len());
            lanes.extend(single.drain(single.len().saturating_sub(idle_count)..));
        }
        for lanes in [summed, single] {
            paired.extend(lanes.drain(lanes.len() - count_paired_lanes(lanes.len())..));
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
        let single_count =
            (self.single.len() + 2 * split_count).saturating_sub(count_idle_lanes(shared_count));
        let moved_count = single_count.min(count_idle_lanes(summed_count));
        let estimate_passes =
            |lane_count: usize, cost: usize, paired_cost: usize| match count_paired_lanes(
                lane_count,
            ) {
                0 => lane_count.div_ceil(LANE_COUNT) * cost,
                _ => lane_count / LANE_COUNT * cost + paired_cost,
            };
        shared_count.div_ceil(LANE_COUNT) * SHARED_COST
            + estimate_passes(summed_count + moved_count, SUMMED_COST, PAIRED_SUMMED_COST)
            + estimate_passes(single_count - moved_count, SINGLE_COST, PAIRED_SINGLE_COST)
    }
}

fn count_idle_lanes(lane_count: usize) -> usize {
    lane_count.next_multiple_of(LANE_COUNT) - lane_count
}

/// Returns how many of `lane_count` lanes form a last pass that fits in pairs of lanes.
fn count_paired_lanes(lane_count: usize) -> usize {
    Some(lane_count % LANE_COUNT).filter(|count| *count <= PAIR_COUNT).unwrap_or(0)
}
