//! Limits the refreshes that logins cause. After a key rotation every credential is outdated, and a
//! write for each login would exceed any cluster's capacity: see `journal/refresh-rate.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt as _;
use parking_lot::Mutex;
use splitpass_protocol::AttemptId;
use splitpass_protocol::message::Refusal;

use crate::Node;

/// The refreshes per second that a node asks for, even without spare capacity.
const MIN_REFRESH_RATE: u32 = 100;
/// How many times its own rate a node serves. Operators' counts differ, as their shard maps do.
const TOLERANCE_FACTOR: u32 = 2;
/// The share of the workers' cores up to which refreshes fill the node. The rest is for bursts of
/// logins, and for the kernel's network stack.
const TARGET_UTILIZATION: f64 = 0.6;
/// About twice the CPU time of a refresh, so that each adjustment closes half of the gap.
const STEP_COST: Duration = Duration::from_millis(2);

/// Counts the logins with an outdated credential, and sets the rate of their refreshes.
#[derive(Default)]
pub(super) struct RefreshLimiter(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    second: u64,
    current_count: u32,
    previous_count: u32,
    /// The refreshes per second above [`MIN_REFRESH_RATE`].
    extra_rate: u32,
    /// From the beginning of the current second. It has a backlog if the node has had one since.
    usage: Usage,
}

/// What a node has used by one moment.
#[derive(Clone, Copy, Default)]
struct Usage {
    time: Duration,
    /// `None` if the driver cannot measure it.
    cpu_time: Option<Duration>,
    worker_count: usize,
    /// Whether requests wait for a worker, or bulk writes for the disk.
    has_backlog: bool,
}

/// Counts a login with an outdated credential, and returns its
/// [`splitpass_protocol::message::FinishPayload::refresh_interval`].
pub(super) fn count_login(node: &Node) -> u32 {
    let mut counts = node.login.refresh_limiter.0.lock();
    counts.advance_to_now(node);
    counts.current_count = counts.current_count.saturating_add(1);
    counts.compute_interval()
}

/// Refuses the refresh of a login that this node did not ask for, and all refreshes in a backlog.
///
/// A client follows the lowest interval that it receives, so that two operators cannot prevent
/// refreshes. This check keeps one operator from removing the limit in turn.
pub(super) fn check_refresh(node: &Node, attempt: &AttemptId) -> Result<(), Refusal> {
    let mut counts = node.login.refresh_limiter.0.lock();
    counts.advance_to_now(node);
    let message = if node.is_backlogged.load(Relaxed) {
        "the node has no capacity for a refresh"
    } else if !attempt.is_selected_for_refresh(counts.compute_interval() / TOLERANCE_FACTOR) {
        "the refresh exceeds the node's refresh rate"
    } else {
        return Ok(());
    };
    Err(Refusal::InvalidRequest(message.to_owned()))
}

impl Counts {
    fn advance_to_now(&mut self, node: &Node) {
        let (time, is_backlogged) =
            (node.environment.get_monotonic_time(), node.is_backlogged.load(Relaxed));
        self.usage.has_backlog |= is_backlogged;
        if time.as_secs() > self.second {
            self.begin_second(Usage {
                time,
                cpu_time: node.environment.get_cpu_time(),
                worker_count: node.environment.get_worker_count(),
                has_backlog: node.store.wait_for_capacity().now_or_never().is_none(),
            });
        }
    }

    fn begin_second(&mut self, usage: Usage) {
        let second = usage.time.as_secs();
        let previous_count = if second == self.second + 1 { self.current_count } else { 0 };
        let extra_rate = match (self.usage.cpu_time, usage.cpu_time) {
            _ if self.usage.has_backlog || usage.has_backlog => self.extra_rate / 2,
            (Some(start), Some(end)) => {
                let used_cores = (end - start).div_duration_f64(usage.time - self.usage.time);
                let spare_cores = TARGET_UTILIZATION * usage.worker_count as f64 - used_cores;
                self.extra_rate
                    .saturating_add_signed((spare_cores / STEP_COST.as_secs_f64()) as i32)
            }
            _ => 0,
        };
        // A rate above the demand is untested, and a burst of logins would use it at once.
        let extra_rate = extra_rate.min(previous_count);
        *self = Self { second, current_count: 0, previous_count, extra_rate, usage };
    }

    fn compute_interval(&self) -> u32 {
        self.current_count.max(self.previous_count).div_ceil(MIN_REFRESH_RATE + self.extra_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOGIN_COST: Duration = Duration::from_micros(130);
    const REFRESH_COST: Duration = Duration::from_millis(1);

    /// Runs a node with four workers for `duration_s`, and returns the last second's refreshes.
    fn run_logins(counts: &mut Counts, login_rate: u32, has_backlog: bool, duration_s: u32) -> u32 {
        let mut refresh_count = 0;
        for _ in 0..duration_s {
            counts.current_count = login_rate;
            refresh_count = login_rate / counts.compute_interval();
            let cpu_time = LOGIN_COST * login_rate + REFRESH_COST * refresh_count;
            counts.begin_second(Usage {
                time: counts.usage.time + Duration::from_secs(1),
                cpu_time: Some(counts.usage.cpu_time.unwrap_or_default() + cpu_time),
                worker_count: 4,
                has_backlog,
            });
        }
        refresh_count
    }

    #[test]
    fn refreshes_use_the_capacity_that_logins_leave() {
        let counts = &mut Counts::default();
        assert_eq!(run_logins(counts, 800, false, 5), 800);
        assert!((1400..=2000).contains(&run_logins(counts, 5000, false, 10)));
        assert!((360..=540).contains(&run_logins(counts, 15_000, false, 10)));
        assert_eq!(run_logins(counts, 25_000, false, 5), MIN_REFRESH_RATE);
    }

    #[test]
    fn backlog_lowers_the_rate_although_the_process_gets_little_cpu_time() {
        let counts = &mut Counts::default();
        run_logins(counts, 5000, false, 10);
        assert!(run_logins(counts, 5000, true, 7) <= 130);
    }

    #[test]
    fn quiet_period_saves_no_rate_for_a_burst() {
        let counts = &mut Counts::default();
        run_logins(counts, 10, false, 100);
        assert!(run_logins(counts, 10_000, false, 1) <= 110);
    }
}
