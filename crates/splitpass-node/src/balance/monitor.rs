//! For how long a node has lagged, been healthy and been connected.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// How often the driver calls [`crate::Node::record_load`].
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time without a sample is a pause, and without a lagging one ends the lag.
const MAX_GAP: Duration = Duration::from_secs(5);
/// A sample lags if its queueing delay, its fraction of dropped packets or the average utilization
/// exceeds these. Without the last, a slow node would keep so much that it sheds now and then.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(25);
const MAX_DROPPED_FRACTION: f32 = 0.01;
const MAX_UTILIZATION: f32 = 0.9;
/// For how long a lag counts as recent.
const LAG_MEMORY: Duration = Duration::from_secs(600);
/// Each sample contributes this share to the averages.
const AVERAGE_WEIGHT: f32 = 0.3;
/// The same for the long average of the utilization.
const LONG_AVERAGE_WEIGHT: f32 = 0.05;

/// What a node's driver has measured since the last sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoadSample {
    /// Clients' packets that were answered.
    pub served_count: u64,
    /// Those that were shed, expired, or dropped by the kernel.
    pub dropped_count: u64,
    /// The mean time for which a served packet waited for a worker.
    pub queueing_delay: Duration,
    /// The fraction of the wall time in which the workers had work, whether or not they had a core.
    pub utilization: f32,
}

/// A summary of the samples. All durations end at the last one.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LoadHistory {
    /// For how long samples have lagged, with gaps of at most 5 s. It is 0 after a longer gap, and
    /// during a takeover, which may be the cause.
    pub lag_s: u32,
    /// The time since the last lagging sample, the node's start or a pause.
    pub health_s: u32,
    /// The time since the node started, was paused, or reached fewer than two other operators.
    pub connection_s: u32,
    /// The time since it began or ceased to serve a partition.
    pub stability_s: u32,
    /// The higher of the averages of [`LoadSample::utilization`] over about 3 and 20 s.
    pub utilization: f32,
    /// The average fraction of the packets that were dropped.
    pub dropped_fraction: f32,
}

/// The times are on the monotonic clock.
#[derive(Default)]
pub(crate) struct LoadMonitor {
    history: LoadHistory,
    sample_time: Option<Duration>,
    /// The first and the last lagging sample of the current lag.
    lag_times: Option<(Duration, Duration)>,
    last_lag_time: Option<Duration>,
    /// Whether the last sample has dropped or delayed packets.
    is_shedding: bool,
    health_start: Duration,
    connection_start: Duration,
    stability_start: Duration,
    served_partition_count: usize,
    utilization: f32,
    long_utilization: f32,
}

/// What the node does at the time of a sample.
#[derive(Clone, Copy)]
pub(super) struct Activity {
    pub(super) served_partition_count: usize,
    pub(super) is_connected: bool,
    pub(super) is_taking_over: bool,
}

impl LoadMonitor {
    pub(super) fn add_sample(
        &mut self,
        sample: LoadSample,
        Activity { served_partition_count, is_connected, is_taking_over }: Activity,
        now: Duration,
    ) {
        if self.sample_time.replace(now).is_none_or(|time| now > time + MAX_GAP) {
            (self.health_start, self.connection_start, self.stability_start) = (now, now, now);
        }
        if !is_connected {
            self.connection_start = now;
        }
        if std::mem::replace(&mut self.served_partition_count, served_partition_count)
            != served_partition_count
        {
            self.stability_start = now;
        }
        let packet_count = sample.served_count + sample.dropped_count;
        let dropped_fraction = sample.dropped_count as f32 / packet_count.max(1) as f32;
        self.lag_times =
            self.lag_times.filter(|(_, last)| now <= *last + MAX_GAP && !is_taking_over);
        let update_average =
            |average: f32, value: f32| average + AVERAGE_WEIGHT * (value - average);
        self.utilization = update_average(self.utilization, sample.utilization);
        self.long_utilization += LONG_AVERAGE_WEIGHT * (sample.utilization - self.long_utilization);
        self.is_shedding =
            dropped_fraction > MAX_DROPPED_FRACTION || sample.queueing_delay > MAX_QUEUEING_DELAY;
        if self.is_shedding || self.utilization > MAX_UTILIZATION {
            self.lag_times = Some((self.lag_times.map_or(now, |(first, _)| first), now));
            (self.last_lag_time, self.health_start) = (Some(now), now);
        }
        let count_seconds = |duration: Duration| duration.as_secs() as u32;
        self.history = LoadHistory {
            lag_s: self.lag_times.map_or(0, |(first, last)| count_seconds(last - first)),
            health_s: count_seconds(now - self.health_start),
            connection_s: count_seconds(now - self.connection_start),
            stability_s: count_seconds(now - self.stability_start),
            utilization: self.utilization.max(self.long_utilization),
            dropped_fraction: update_average(self.history.dropped_fraction, dropped_fraction),
        };
    }

    /// Returns whether logins have suffered in the last sample. The utilization does not show that: on busy
    /// hosts it is often above 80% without a queue.
    pub(crate) fn is_busy(&self, now: Duration) -> bool {
        self.sample_time.is_some_and(|time| now <= time + MAX_GAP) && self.is_shedding
    }

    pub(crate) fn has_lagged_recently(&self, now: Duration) -> bool {
        self.last_lag_time.is_some_and(|time| now < time + LAG_MEMORY)
    }

    /// After a pause, the history is empty until the next sample.
    pub(super) fn get_history(&self, now: Duration) -> LoadHistory {
        let is_current = self.sample_time.is_some_and(|time| now <= time + MAX_GAP);
        if is_current { self.history } else { LoadHistory::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a sample at each of `seconds`, and sheds a tenth where `is_lagging`.
    fn record_samples(
        seconds: impl Iterator<Item = u64>,
        is_lagging: impl Fn(u64) -> bool,
    ) -> LoadHistory {
        let (mut monitor, mut now) = (LoadMonitor::default(), Duration::ZERO);
        for second in seconds {
            let dropped_count = if is_lagging(second) { 100 } else { 0 };
            now = Duration::from_secs(second);
            let sample = LoadSample { served_count: 900, dropped_count, ..LoadSample::default() };
            let activity = Activity {
                served_partition_count: 1,
                is_connected: true,
                is_taking_over: second >= 1000,
            };
            monitor.add_sample(sample, activity, now);
        }
        monitor.get_history(now)
    }

    #[test]
    fn shedding_in_pulses_is_one_lag_and_a_longer_gap_ends_it() {
        assert_eq!(record_samples(0..=40, |second| second % 4 == 0).lag_s, 40);
        assert_eq!(record_samples(0..=40, |second| second % 8 == 0).lag_s, 0);
        let history = record_samples(0..=50, |second| second <= 40);
        assert_eq!((history.lag_s, history.health_s, history.connection_s), (0, 10, 50));
    }

    #[test]
    fn shedding_during_a_takeover_ends_the_health_but_is_no_lag() {
        let history = record_samples(990..1100, |_| true);
        assert_eq!((history.lag_s, history.health_s), (0, 0));
    }

    #[test]
    fn a_high_utilization_alone_slows_no_download() {
        for (dropped_count, expected) in [(0, false), (100, true)] {
            let mut monitor = LoadMonitor::default();
            let sample = LoadSample {
                served_count: 900,
                dropped_count,
                utilization: 0.95,
                ..LoadSample::default()
            };
            let activity =
                Activity { served_partition_count: 1, is_connected: true, is_taking_over: false };
            (0..20).for_each(|it| monitor.add_sample(sample, activity, Duration::from_secs(it)));
            assert_eq!(monitor.is_busy(Duration::from_secs(20)), expected);
        }
    }

    #[test]
    fn a_pause_counts_neither_as_lag_nor_as_health() {
        let history = record_samples((0..10).chain(400..403), |second| [9, 400].contains(&second));
        assert_eq!((history.lag_s, history.health_s, history.connection_s), (0, 2, 2));
    }
}
