//! Ownership epochs, which fence a replaced, moved or rebuilt node without leases.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::subsets::{OperatorSet, iter_quorums};
use crate::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

/// One partition's ownership epoch at each operator.
///
/// A node that takes over a partition first has three peers record a higher epoch. Contexts,
/// statements and votes bind all five epochs, and any quorum with the previous owner includes one of
/// those peers, so nothing that the previous owner signs afterwards completes a quorum.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Epochs(pub [u32; OPERATOR_COUNT]);

impl Epochs {
    /// An epoch that no node holds. It excludes an operator that keeps changing its epoch.
    pub const EXCLUDED: u32 = u32::MAX;

    /// Returns the epoch of `operator`.
    pub fn get(&self, operator: OperatorIndex) -> u32 {
        self.0[operator.to_offset()]
    }

    /// Returns whether `operator`, having recorded `self`, may act under `requested`: its own epoch
    /// must match and no other may be older.
    pub fn permits(&self, operator: OperatorIndex, requested: &Self) -> bool {
        self.get(operator) == requested.get(operator)
            && self.0.iter().zip(requested.0).all(|(recorded, requested)| requested >= *recorded)
    }

    /// Returns epochs that every operator in `reports` permits, given what each has recorded, or
    /// `None` if one of them has fenced another. Operators outside `reports` are excluded.
    pub fn reconcile(reports: &[(OperatorIndex, Self)]) -> Option<Self> {
        let mut epochs = Self([Self::EXCLUDED; OPERATOR_COUNT]);
        for (operator, recorded) in reports {
            epochs.0[operator.to_offset()] = recorded.get(*operator);
        }
        reports
            .iter()
            .all(|(operator, recorded)| recorded.permits(*operator, &epochs))
            .then_some(epochs)
    }
}

/// Selects the epochs for the retries of a client or a proposer, from what operators have recorded.
#[derive(Clone, Default)]
pub struct EpochSelector {
    reports: [Option<Epochs>; OPERATOR_COUNT],
    /// The number of selections since an operator first reported.
    selection_count: usize,
}

impl EpochSelector {
    /// Stores the epochs that `operator` says it has recorded.
    pub fn add_report(&mut self, operator: OperatorIndex, recorded: Epochs) {
        if self.reports[operator.to_offset()].replace(recorded).is_none() {
            self.selection_count = 0;
        }
    }

    /// Returns whether two operators have reported different epochs.
    pub fn has_disagreement(&self) -> bool {
        self.reports.iter().flatten().min() != self.reports.iter().flatten().max()
    }

    /// Returns the next epochs that three operators permit, `required_member` among them.
    ///
    /// A fenced operator looks like one that a liar calls fenced, so successive calls give the largest
    /// consistent set of operators and then each consistent triple. One of those is honest.
    pub fn select_next(&mut self, required_member: Option<OperatorIndex>) -> Option<Epochs> {
        let get_report = |it: OperatorIndex| Some((it, self.reports[it.to_offset()]?));
        let candidates: Vec<_> = iter_quorums(OperatorSet::from_fn(|it| get_report(it).is_some()))
            .filter(|members| required_member.is_none_or(|it| members.contains(it)))
            .filter_map(|members| {
                let reports: Vec<_> = members.iter().filter_map(get_report).collect();
                Some((members.count(), Epochs::reconcile(&reports)?))
            })
            .enumerate()
            .filter(|(index, (member_count, _))| *index == 0 || *member_count == THRESHOLD)
            .map(|(_, (_, epochs))| epochs)
            .collect();
        let index = self.selection_count.checked_rem(candidates.len())?;
        self.selection_count += 1;
        Some(candidates[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selections_give_the_largest_consistent_set_and_then_each_triple() {
        const X: u32 = Epochs::EXCLUDED;
        let mut selector = EpochSelector::default();
        for operator in OperatorIndex::ALL {
            selector.add_report(operator, Epochs::default());
        }
        assert!(!selector.has_disagreement());
        // The first operator calls the second one fenced.
        selector.add_report(OperatorIndex::ALL[0], Epochs([0, 1, 0, 0, 0]));
        assert!(selector.has_disagreement());
        let selections = [(); 5].map(|()| selector.select_next(Some(OperatorIndex::ALL[1])));
        let expected =
            [[X, 0, 0, 0, 0], [X, 0, 0, 0, X], [X, 0, 0, X, 0], [X, 0, X, 0, 0], [X, 0, 0, 0, 0]];
        assert_eq!(selections, expected.map(|epochs| Some(Epochs(epochs))));
    }
}
