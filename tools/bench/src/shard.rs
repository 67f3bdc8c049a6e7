//! One process's part of a job that runs on several machines.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Part `index` of `count`, written `INDEX/COUNT`. The first index is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Below `count`.
    pub index: u32,
    /// The number of parts.
    pub count: u32,
}

impl Shard {
    /// The whole job.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Iterates over all `count` parts.
    pub fn iter_all(count: u32) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    /// Returns this shard's part of `range`. The parts are contiguous and differ by at most 1.
    pub fn split_range(self, range: Range<u64>) -> Range<u64> {
        let length = u128::from(range.end.saturating_sub(range.start));
        let get_start =
            |index: u32| range.start + (length * u128::from(index) / u128::from(self.count)) as u64;
        get_start(self.index)..get_start(self.index + 1)
    }

    /// Returns this shard's part of `total`.
    pub fn split_count(self, total: u64) -> u64 {
        let range = self.split_range(0..total);
        range.end - range.start
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (text.split_once('/'))
            .and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)))
            .filter(|(index, count)| index < count)
            .map(|(index, count)| Self { index, count })
            .ok_or_else(|| "expected INDEX/COUNT with 0 <= INDEX < COUNT, such as 0/4".to_owned())
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_cover_a_range_exactly_once() {
        for (count, range) in [(1, 5..9), (3, 5..105), (7, 2..5), (4, 3..3)] {
            let parts = Shard::iter_all(count).flat_map(|shard| shard.split_range(range.clone()));
            assert!(parts.eq(range.clone()));
        }
    }

    #[test]
    fn parsing_rejects_an_index_outside_the_count() {
        assert_eq!("2/3".parse(), Ok(Shard { index: 2, count: 3 }));
        for text in ["3/3", "0/0", "-1/2", "1", "a/b"] {
            assert!(text.parse::<Shard>().is_err(), "{text}");
        }
    }
}
