//! The buckets in memory, with totals over aligned groups so that a range costs few additions.

use std::collections::BTreeMap;

use super::summary::{Bucket, BucketRange};

/// Each entry above level 0 is the total of `1 << GROUP_BITS` entries of the level below.
const GROUP_BITS: usize = 4;
const LEVEL_COUNT: usize = u16::BITS as usize / GROUP_BITS;

/// Level 0 holds the buckets by number. An entry without records is absent.
#[derive(Default)]
pub(crate) struct BucketTree([BTreeMap<u32, Bucket>; LEVEL_COUNT]);

impl BucketTree {
    pub(crate) fn get_bucket(&self, number: u16) -> Bucket {
        self.0[0].get(&number.into()).cloned().unwrap_or_default()
    }

    /// Returns the buckets in `range` that have records.
    pub(crate) fn list_numbers(&self, range: BucketRange) -> Vec<u16> {
        self.iter_buckets(range).map(|(number, _)| number).collect()
    }

    /// As [`Self::list_numbers`], with each bucket.
    pub(crate) fn iter_buckets(&self, range: BucketRange) -> impl Iterator<Item = (u16, &Bucket)> {
        let entries = self.0[0].range(u32::from(range.first)..=u32::from(range.last));
        entries.map(|(number, bucket)| (*number as u16, bucket))
    }

    /// Returns the bucket that `bucket` replaces.
    pub(crate) fn set_bucket(&mut self, number: u16, bucket: &Bucket) -> Bucket {
        let previous = self.get_bucket(number);
        for (level, entries) in self.0.iter_mut().enumerate() {
            let key = u32::from(number) >> (level * GROUP_BITS);
            let total = entries.entry(key).or_default();
            total.add_bucket(bucket);
            total.subtract_bucket(&previous);
            if total.summary.record_count == 0 {
                entries.remove(&key);
            }
        }
        previous
    }

    /// Returns the total of the smallest group around bucket `number` that has `min_account_count`
    /// accounts, or else of all buckets. Of each group, only the result of `select_ranges` counts.
    pub(crate) fn find_group(
        &self,
        number: u16,
        min_account_count: u64,
        select_ranges: impl Fn(BucketRange) -> Vec<BucketRange>,
    ) -> Bucket {
        let sum_group = |group| self.sum_ranges(&select_ranges(group));
        let mut totals = (0..LEVEL_COUNT).map(|level| {
            let mask = (1 << (level * GROUP_BITS)) - 1;
            sum_group(BucketRange { first: number & !mask, last: number | mask })
        });
        let total = totals.find(|it| it.count_accounts() >= min_account_count);
        total.unwrap_or_else(|| sum_group(BucketRange::ALL))
    }

    /// Returns the total of `ranges`.
    pub(crate) fn sum_ranges(&self, ranges: &[BucketRange]) -> Bucket {
        let mut total = Bucket::default();
        self.visit_ranges(ranges, |bucket| total.add_bucket(bucket));
        total
    }

    /// Calls `visit` with entries, about 100 per range at most, that together cover `ranges` exactly.
    pub(crate) fn visit_ranges(&self, ranges: &[BucketRange], mut visit: impl FnMut(&Bucket)) {
        for range in ranges {
            let (mut start, mut end) = (u32::from(range.first), u32::from(range.last) + 1);
            for (level, entries) in self.0.iter().enumerate() {
                let mut visit_keys = |keys| entries.range(keys).for_each(|(_, total)| visit(total));
                let (group_start, group_end) = (start.div_ceil(1 << GROUP_BITS), end >> GROUP_BITS);
                if level + 1 == LEVEL_COUNT || group_start >= group_end {
                    visit_keys(start..end);
                    break;
                }
                visit_keys(start..group_start << GROUP_BITS);
                visit_keys(group_end << GROUP_BITS..end);
                (start, end) = (group_start, group_end);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::summary::{ShareStatus, Summary};
    use super::*;

    fn build_bucket(number: u16, record_count: u32) -> Bucket {
        let checksum = [u128::MAX - u128::from(number), u128::from(number).pow(3)];
        let status = ShareStatus::Opened { key_epoch: record_count };
        Bucket {
            summary: Summary { record_count: record_count.into(), progress: 1, checksum },
            share_counts: BTreeMap::from([(status, record_count)]),
            ..Bucket::default()
        }
    }

    #[test]
    fn group_is_the_smallest_with_enough_accounts_in_its_selected_ranges() {
        let mut tree = BucketTree::default();
        (0..=u16::MAX).for_each(|number| drop(tree.set_bucket(number, &build_bucket(number, 1))));
        let count_accounts = |min_account_count, first_selected: u16| {
            let select_ranges = |group: BucketRange| {
                vec![BucketRange { first: group.first.max(first_selected), ..group }]
            };
            tree.find_group(250, min_account_count, select_ranges).count_accounts()
        };
        assert_eq!(
            [1, 2, 64, 257, 4097].map(|it| count_accounts(it, 0)),
            [1, 16, 256, 4096, 65_536]
        );
        assert_eq!([56, 64, 70_000].map(|it| count_accounts(it, 200)), [56, 3896, 65_336]);
    }

    #[test]
    fn range_total_equals_the_sum_of_its_buckets_and_visits_few_entries() {
        let mut tree = BucketTree::default();
        (0..=u16::MAX).for_each(|number| drop(tree.set_bucket(number, &build_bucket(number, 1))));
        (0..=u16::MAX).step_by(7).for_each(|it| drop(tree.set_bucket(it, &build_bucket(it, 2))));
        (4000..4400).for_each(|number| drop(tree.set_bucket(number, &Bucket::default())));

        let bounds = [0, 1, 15, 16, 17, 255, 256, 4095, 4096, 4390, 32_767, 65_534, u16::MAX];
        for (index, first) in bounds.into_iter().enumerate() {
            for &last in &bounds[index..] {
                let (mut expected, mut total) = (Bucket::default(), Bucket::default());
                (first..=last).for_each(|number| expected.add_bucket(&tree.get_bucket(number)));
                let mut visit_count = 0;
                tree.visit_ranges(&[BucketRange { first, last }], |entry| {
                    total.add_bucket(entry);
                    visit_count += 1;
                });
                assert_eq!(total, expected, "buckets {first} to {last}");
                assert!(visit_count <= 106, "{visit_count} entries for {first} to {last}");
            }
        }
    }
}
