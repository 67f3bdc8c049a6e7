//! The ranges of time through which the node's clock has run, between its steps.
//!
//! A write that is dated in the future is from clocks that were fast, or the clocks are slow now. Only
//! in the first case has the node's time skipped the present. All values are milliseconds.

use borsh::{BorshDeserialize, BorshSerialize};

/// The key of the [`TimeRanges`] in [`splitpass_protocol::store::Table::Metadata`].
pub(super) const TIME_RANGES_KEY: &[u8] = b"recovery/time-ranges";
/// Beyond this count, the two earliest ranges are joined.
const MAX_RANGE_COUNT: usize = 16;
/// For this long after a step back that repeats time, the clocks may be slow: 30 days.
const MAX_SLOW_DURATION_MS: i64 = 30 * 24 * 3600 * 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TimeRanges {
    /// The first and last time of each range that a step has ended. Ascending and disjoint. The first
    /// range starts at 0, because the node knows nothing about the time before its first start. They
    /// include the times that [`Self::record_possible_lag`] adds.
    ended: Vec<(i64, i64)>,
    /// The time after the last step.
    current_start: i64,
}

impl TimeRanges {
    /// Records that the time went from `old_time` to `new_time` in one step.
    pub(super) fn record_step(&mut self, old_time: i64, new_time: i64) {
        let start = std::mem::replace(&mut self.current_start, new_time);
        self.add_range(start.min(old_time), start.max(old_time));
    }

    /// Leaves no gap for [`MAX_SLOW_DURATION_MS`] after `old_time`, if the recorded step back to
    /// `new_time` repeats more than `tolerance_ms` of a range.
    ///
    /// Such a step undoes no step forward, so it may have made the clocks slow. Their correction then
    /// skips times that have really passed, and at which tickets were issued.
    pub(super) fn record_possible_lag(&mut self, old_time: i64, new_time: i64, tolerance_ms: i64) {
        let is_repeated = |&(start, end): &(i64, i64)| {
            start <= new_time && new_time + tolerance_ms < end.min(old_time)
        };
        if self.ended.iter().any(is_repeated) {
            self.add_range(old_time, old_time + MAX_SLOW_DURATION_MS);
        }
    }

    fn add_range(&mut self, start: i64, end: i64) {
        self.ended.push((start, end));
        self.ended.sort_unstable();
        self.ended.dedup_by(|next, previous| {
            let is_overlapping = next.0 <= previous.1;
            if is_overlapping {
                previous.1 = previous.1.max(next.1);
            }
            is_overlapping
        });
        if self.ended.len() > MAX_RANGE_COUNT {
            self.ended[0].1 = self.ended.remove(1).1;
        }
    }

    /// Returns the end of the gap that contains `time`, if the clock had been beyond `time` without
    /// having shown it before its last step.
    pub(super) fn find_gap_end(&self, time: i64) -> Option<i64> {
        let (start, _) = *self.ended.iter().find(|(_, end)| time <= *end)?;
        (time < start).then_some(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_lasts_until_a_step_ends_the_range_that_covers_it() {
        let mut ranges = TimeRanges::default();
        ranges.record_step(100, 1000);
        ranges.record_step(1010, 110);
        let gap_ends = [100, 101, 999, 1000, 1011].map(|time| ranges.find_gap_end(time));
        assert_eq!(gap_ends, [None, Some(1000), Some(1000), None, None]);
        ranges.record_step(500, 200);
        ranges.record_step(210, 150);
        assert_eq!([300, 500, 501].map(|time| ranges.find_gap_end(time)), [None, None, Some(1000)]);
    }

    #[test]
    fn only_a_step_back_that_repeats_time_closes_later_gaps() {
        let find_gaps = |steps: &[(i64, i64)]| {
            let mut ranges = TimeRanges::default();
            for &(old_time, new_time) in steps.iter().chain(&[(5000, i64::MAX / 2)]) {
                ranges.record_step(old_time, new_time);
                ranges.record_possible_lag(old_time, new_time, 15);
            }
            ranges.record_step(i64::MAX / 2, 5001);
            [6000, 6000 + MAX_SLOW_DURATION_MS].map(|time| ranges.find_gap_end(time).is_some())
        };
        assert_eq!(find_gaps(&[(100, 84)]), [false, true]);
        assert_eq!(find_gaps(&[(100, 85)]), [true, true]);
        assert_eq!(find_gaps(&[(100, 1000), (1010, 110)]), [true, true]);
    }

    #[test]
    fn excess_ranges_close_the_earliest_gaps() {
        let mut ranges = TimeRanges::default();
        (0..=MAX_RANGE_COUNT as i64).for_each(|it| ranges.record_step(it * 10 + 1, it * 10 + 10));
        assert_eq!([5, 15].map(|time| ranges.find_gap_end(time)), [None, Some(20)]);
    }

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<TimeRanges>("version-6/row-time-ranges");
    }
}
