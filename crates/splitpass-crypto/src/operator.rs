//! Operator indices, which are also the Shamir evaluation points.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Number of operators in a cluster.
pub const OPERATOR_COUNT: usize = 5;
/// Number of operators that a login or a write needs.
pub const THRESHOLD: usize = 3;

/// An operator's index, from 1 to 5.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize, Deserialize,
)]
#[serde(try_from = "u8", into = "u8")]
pub struct OperatorIndex(u8);

/// An operator index outside the range 1 to 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("operator index {0} is not in the range 1 to 5")]
pub struct InvalidOperatorIndex(pub u8);

impl OperatorIndex {
    /// Every operator, in ascending order.
    pub const ALL: [Self; OPERATOR_COUNT] = [Self(1), Self(2), Self(3), Self(4), Self(5)];

    /// Returns the one-based index.
    pub const fn get(self) -> u8 {
        self.0
    }

    /// Returns the zero-based offset into an array with one element per operator.
    pub const fn to_offset(self) -> usize {
        self.0 as usize - 1
    }

    /// Iterates over the other four operators.
    pub fn iter_peers(self) -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(move |operator| *operator != self)
    }
}

impl TryFrom<u8> for OperatorIndex {
    type Error = InvalidOperatorIndex;

    fn try_from(index: u8) -> Result<Self, Self::Error> {
        Self::ALL
            .into_iter()
            .find(|operator| operator.0 == index)
            .ok_or(InvalidOperatorIndex(index))
    }
}

impl From<OperatorIndex> for u8 {
    fn from(operator: OperatorIndex) -> u8 {
        operator.0
    }
}

impl fmt::Display for OperatorIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl BorshDeserialize for OperatorIndex {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(u8::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
