//! Ownership epochs, which fence a replaced, moved or rebuilt node without leases.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{OPERATOR_COUNT, OperatorIndex};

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
