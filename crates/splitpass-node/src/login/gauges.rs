//! Gauges of the number of unconfirmed attempts and of throttled accounts, current at every moment.
//!
//! Both are counted by the second in which they expire, and every write of a log updates the counts.
//! Each sweep recounts the table, which adds the rows that existed at start-up and corrects for
//! deleted partitions, a changed limit, and writes that raced with the previous sweep.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::AccountId;

use super::attempts::{AttemptLog, Expiries, Limits};

#[derive(Default)]
pub(super) struct AttemptGauges(Mutex<Counts>);

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub attempt_count: u64,
    pub throttled_account_count: u64,
}

#[derive(Default)]
struct Counts {
    current: Histogram,
    /// The counts of the sweep in progress.
    recount: Option<Histogram>,
    /// The last account that `recount` includes.
    last_recounted: Option<AccountId>,
}

/// What expires in each second.
#[derive(Default)]
struct Histogram(BTreeMap<u64, Totals>);

impl AttemptGauges {
    /// Records that the log of `account` was overwritten.
    pub(super) fn record_write(
        &self,
        account: &AccountId,
        old: &Expiries,
        new: &Expiries,
        limits: &Limits,
    ) {
        let Counts { current, recount, last_recounted } = &mut *self.0.lock();
        let recount = recount.as_mut().filter(|_| Some(*account) <= *last_recounted);
        for histogram in std::iter::once(current).chain(recount) {
            histogram.add_log(old, limits, -1);
            histogram.add_log(new, limits, 1);
        }
    }

    pub(super) fn start_recount(&self) {
        let mut counts = self.0.lock();
        (counts.recount, counts.last_recounted) = (Some(Histogram::default()), None);
    }

    /// Adds the next rows of the table to the recount. An empty `page` completes it.
    pub(super) fn recount_page(&self, page: &[(AccountId, AttemptLog)], limits: &Limits) {
        let Counts { current, recount, last_recounted } = &mut *self.0.lock();
        let Some(histogram) = recount else { return };
        for (account, log) in page {
            histogram.add_log(&Expiries::new(log.get_entries()), limits, 1);
            *last_recounted = Some(*account);
        }
        if let Some(histogram) = recount.take_if(|_| page.is_empty()) {
            *current = histogram;
        }
    }

    pub(super) fn compute_totals(&self, aging_time: Duration) -> Totals {
        let counts = self.0.lock();
        // After a restart, the first recount knows of more rows than `current` does.
        let totals = std::iter::once(&counts.current).chain(&counts.recount);
        (totals.map(|histogram| histogram.sum_unexpired(aging_time)))
            .max_by_key(|totals| totals.attempt_count)
            .unwrap_or_default()
    }
}

impl Histogram {
    /// Adds a log if `sign` is 1, and removes it if `sign` is -1.
    fn add_log(&mut self, expiries: &Expiries, limits: &Limits, sign: i64) {
        for (index, second) in expiries.0.iter().enumerate() {
            let Totals { attempt_count, throttled_account_count } =
                self.0.entry(*second).or_default();
            *attempt_count = attempt_count.saturating_add_signed(sign);
            // The account is throttled until this entry expires.
            if index + 1 == limits.open {
                *throttled_account_count = throttled_account_count.saturating_add_signed(sign);
            }
        }
    }

    fn sum_unexpired(&self, aging_time: Duration) -> Totals {
        let mut sum = Totals::default();
        for (_, totals) in self.0.range(aging_time.as_secs()..) {
            sum.attempt_count += totals.attempt_count;
            sum.throttled_account_count += totals.throttled_account_count;
        }
        sum
    }
}
