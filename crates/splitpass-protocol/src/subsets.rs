//! Sets of operators.

use crate::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

/// A set of operators, as a bit mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperatorSet(u8);

/// Iterates over the subsets of `operators` with at least three members, the largest first.
pub fn iter_quorums(operators: OperatorSet) -> impl Iterator<Item = OperatorSet> {
    (THRESHOLD..=operators.count()).rev().flat_map(move |size| iter_subsets(operators, size))
}

/// Returns the element that sorting `values`, one per operator, would put at `index`.
///
/// Each use of the standard library's sort would add over a kilobyte to the npm package.
pub fn select_by_rank<T: Copy + Ord>(values: &[T], index: usize) -> Option<T> {
    let count_up_to = |bound: &T| values.iter().filter(|value| *value <= bound).count();
    values.iter().copied().filter(|value| count_up_to(value) > index).min()
}

/// Iterates over the subsets of `operators` with `size` members.
pub fn iter_subsets(operators: OperatorSet, size: usize) -> impl Iterator<Item = OperatorSet> {
    (0..1 << OPERATOR_COUNT)
        .map(OperatorSet)
        .filter(move |subset| subset.count() == size && (*subset - operators).is_empty())
}

impl OperatorSet {
    /// Returns the operators for which `is_member` holds.
    pub fn from_fn(mut is_member: impl FnMut(OperatorIndex) -> bool) -> Self {
        OperatorIndex::ALL.into_iter().filter(|operator| is_member(*operator)).collect()
    }

    /// Returns whether `operator` is a member.
    pub fn contains(self, operator: OperatorIndex) -> bool {
        self.0 & (1 << operator.to_offset()) != 0
    }

    /// Returns the number of members.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether the set has no member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the members in ascending order.
    pub fn iter(self) -> impl Iterator<Item = OperatorIndex> + Clone {
        OperatorIndex::ALL.into_iter().filter(move |operator| self.contains(*operator))
    }
}

impl FromIterator<OperatorIndex> for OperatorSet {
    fn from_iter<I: IntoIterator<Item = OperatorIndex>>(operators: I) -> Self {
        Self(operators.into_iter().fold(0, |mask, operator| mask | 1 << operator.to_offset()))
    }
}

impl std::ops::Sub for OperatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn selection_by_rank_equals_sorting() {
        for digits in 0..5_u32.pow(5) {
            let values = [0, 1, 2, 3, 4].map(|exponent| digits / 5_u32.pow(exponent) % 5);
            let mut sorted = values;
            sorted.sort_unstable();
            for index in 0..=values.len() {
                assert_eq!(super::select_by_rank(&values, index), sorted.get(index).copied());
            }
        }
    }
}
