//! A node's machine: cores whose speed follows a schedule, and a disk with group commit.

use std::ops::Range;
use std::time::Duration;

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

use super::scenario::{Fault, Scenario};

const SHORT_STALL_DURATIONS: Range<Duration> =
    Duration::from_millis(20)..Duration::from_millis(100);
const SHORT_STALL_GAPS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);
const LONG_STALL_DURATION: Duration = Duration::from_millis(500);
const LONG_STALL_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Host {
    /// The speed from each time on, in ascending order of time. A stall has speed 0.
    speeds: Vec<(Duration, f64)>,
    /// When each core has finished the work that it was given.
    idle_times: Vec<Duration>,
    /// The start and the end of the latest commit.
    commit: Range<Duration>,
}

impl Host {
    /// The stalls depend only on `seed` and `operator`, so that all versions of the code meet the same.
    pub fn new(scenario: &Scenario, operator: usize, seed: u64) -> Self {
        let mut faults: Vec<_> =
            scenario.faults.iter().filter(|it| it.operator == operator).cloned().collect();
        if scenario.has_stalls {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            rng.set_stream(1 + operator as u64);
            let mut add_stall = |start, duration| {
                faults.push(Fault { operator, period: start..start + duration, speed: 0.0 });
            };
            let mut time = rng.random_range(Duration::ZERO..SHORT_STALL_GAPS.end);
            while time < scenario.get_duration() {
                add_stall(time, rng.random_range(SHORT_STALL_DURATIONS));
                time += rng.random_range(SHORT_STALL_GAPS);
            }
            let mut time = rng.random_range(Duration::ZERO..LONG_STALL_INTERVAL);
            while time < scenario.get_duration() {
                add_stall(time, LONG_STALL_DURATION);
                time += LONG_STALL_INTERVAL;
            }
        }
        let mut times: Vec<_> =
            faults.iter().flat_map(|it| [it.period.start, it.period.end]).collect();
        times.push(Duration::ZERO);
        times.sort();
        let full_speed = scenario.speed * scenario.machine_speeds[operator];
        let get_speed = |time| {
            let active_faults = faults.iter().filter(|it| it.period.contains(&time));
            (time, active_faults.map(|it| it.speed).product::<f64>() * full_speed)
        };
        Self {
            speeds: times.into_iter().map(get_speed).collect(),
            idle_times: vec![Duration::ZERO; scenario.core_count],
            commit: Duration::ZERO..Duration::ZERO,
        }
    }

    /// Returns the first time from `time` on at which the host runs.
    pub fn skip_stall(&self, time: Duration) -> Duration {
        self.compute_end_time(time, 0.0)
    }

    /// Runs `cost` microseconds of work on the first idle core, and returns when it ends.
    pub fn run_work(&mut self, now: Duration, cost: f64) -> Duration {
        let core = (0..self.idle_times.len()).min_by_key(|core| self.idle_times[*core]);
        let core = core.expect("core_count is not 0");
        self.idle_times[core] = self.compute_end_time(self.idle_times[core].max(now), cost);
        self.idle_times[core]
    }

    /// Returns when a log entry that is written at `now` is durable.
    pub fn join_commit(&mut self, now: Duration, costs: &super::Costs) -> Duration {
        if self.commit.start < now {
            let start = now.max(self.commit.start + costs.commit_interval).max(self.commit.end);
            // The commit's start may be in the future, and no core can be reserved for then.
            let cpu_time = self.run_work(now, costs.commit);
            self.commit = start..self.skip_stall(start.max(cpu_time) + costs.sync_latency);
        }
        self.commit.end
    }

    fn compute_end_time(&self, mut time: Duration, mut cost: f64) -> Duration {
        let mut index = self.speeds.partition_point(|it| it.0 <= time);
        loop {
            let speed = self.speeds[index - 1].1;
            let change_time = self.speeds.get(index).map_or(Duration::MAX, |it| it.0);
            if speed > 0.0 {
                let end_time = time + Duration::from_nanos((1e3 * cost / speed) as u64);
                if end_time < change_time {
                    return end_time;
                }
                cost = (cost - speed * 1e6 * (change_time - time).as_secs_f64()).max(0.0);
            }
            (time, index) = (change_time, index + 1);
        }
    }
}
