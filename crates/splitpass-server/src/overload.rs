//! Measures how long runnable tasks wait, and sheds the load that exceeds the node's capacity.
//!
//! A login needs three operators, so shedding at random wastes most of the admitted work. Both
//! mechanisms therefore compare the shed fraction with a hash that is equal at all operators:
//! - A new connection is reset before its TLS handshake, which is most of its cost.
//! - A start request on an older connection is refused by the node, before any cryptography.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::task::Poll;
use std::time::{Duration, Instant};

use splitpass_crypto::SymmetricKey;
use splitpass_node::Node;

const CONTROL_INTERVAL: Duration = Duration::from_millis(50);
const BUSY_PROBE_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Shedding begins after this many consecutive intervals above the target, so bursts are queued.
const ONSET_INTERVAL_COUNT: u32 = 4;
/// The change of the logarithm of the admitted fraction, per second of change in the delay.
const PROPORTIONAL_GAIN: f64 = 3.0;
/// The same per interval, per second of delay above the target.
const INTEGRAL_GAIN: f64 = 0.5;
/// The same per interval while there is no queue. Full recovery takes at most 3 s.
const RECOVERY_STEP: f64 = 0.05;
/// Admits at least 5%.
const MIN_LOG_ADMITTED_FRACTION: f64 = -3.0;
/// An overload is persistent once this fraction has been shed for [`PERSISTENT_INTERVAL_COUNT`].
const PERSISTENT_FRACTION: f64 = 0.25;
const PERSISTENT_INTERVAL_COUNT: u32 = 40;
/// How long the decision about one connection group holds.
const TIME_BUCKET_MS: u64 = 2000;

/// The measurements and the decision, shared by all threads.
pub(crate) struct OverloadControl {
    target_delay: Duration,
    worker_delays_us: Box<[AtomicU64]>,
    /// The shed fraction times `u32::MAX`.
    shed_threshold: AtomicU32,
    is_persistent: AtomicBool,
    first_start_count: AtomicU32,
    later_start_count: AtomicU32,
}

/// A proportional-integral controller of the queueing delay.
#[derive(Default)]
struct Controller {
    log_admitted_fraction: f64,
    previous_delay: f64,
    late_interval_count: u32,
    /// Consecutive intervals in which at least [`PERSISTENT_FRACTION`] was shed.
    shedding_interval_count: u32,
}

impl OverloadControl {
    pub(crate) fn new(worker_count: usize, target_delay: Duration) -> Arc<Self> {
        Arc::new(Self {
            target_delay,
            worker_delays_us: (0..worker_count).map(|_| AtomicU64::new(0)).collect(),
            shed_threshold: AtomicU32::new(0),
            is_persistent: AtomicBool::new(false),
            first_start_count: AtomicU32::new(0),
            later_start_count: AtomicU32::new(0),
        })
    }

    /// Returns whether to reset a new connection. One client's five connections rank equally.
    pub(crate) fn should_shed_connection(
        &self,
        node: &Node,
        address: IpAddr,
        operation_id: Option<&[u8; 8]>,
    ) -> bool {
        let threshold = self.shed_threshold.load(Relaxed);
        if threshold == 0 {
            return false;
        }
        let group = match (operation_id, address) {
            (Some(id), _) => u64::from_be_bytes(*id),
            (None, IpAddr::V4(address)) => address.to_bits().into(),
            (None, IpAddr::V6(address)) => (address.to_bits() >> 64) as u64,
        };
        let time_bucket = node.get_time().0 / TIME_BUCKET_MS;
        compute_rank(node.get_keys().get_enumeration_key(), group, time_bucket) < threshold
    }

    /// Returns whether the overload is more than a burst, so that retries cannot all be served.
    pub(crate) fn is_persistent(&self) -> bool {
        self.is_persistent.load(Relaxed)
    }

    pub(crate) fn record_start(&self, is_first_on_connection: bool) {
        let count =
            if is_first_on_connection { &self.first_start_count } else { &self.later_start_count };
        count.fetch_add(1, Relaxed);
    }

    pub(crate) fn get_shed_fraction(&self) -> f64 {
        f64::from(self.shed_threshold.load(Relaxed)) / f64::from(u32::MAX)
    }

    /// Returns the mean over the workers.
    pub(crate) fn get_queueing_delay(&self) -> Duration {
        let sum: u64 = self.worker_delays_us.iter().map(|delay| delay.load(Relaxed)).sum();
        Duration::from_micros(sum / self.worker_delays_us.len() as u64)
    }

    /// Times passes through the calling worker's run queue.
    ///
    /// The lateness of a timer would also count the time for which an idle thread is not scheduled,
    /// which shedding cannot reduce. The minimum of two passes ignores a single stall or pause.
    pub(crate) async fn run_probe(self: Arc<Self>, worker_index: usize) {
        let mut previous_delay = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            requeue_task().await;
            let delay = start_time.elapsed();
            let sustained_delay = delay.min(previous_delay).as_micros() as u64;
            self.worker_delays_us[worker_index].store(sustained_delay, Relaxed);
            previous_delay = delay;
            if delay < BUSY_PROBE_INTERVAL {
                let is_idle = delay < BUSY_PROBE_INTERVAL / 10 && self.get_shed_fraction() == 0.0;
                let interval = if is_idle { IDLE_PROBE_INTERVAL } else { BUSY_PROBE_INTERVAL };
                tokio::time::sleep(interval).await;
            }
        }
    }

    pub(crate) async fn run_controller(self: Arc<Self>, node: Arc<Node>) {
        let mut controller = Controller::default();
        loop {
            tokio::time::sleep(CONTROL_INTERVAL).await;
            let fraction = controller.update(self.get_queueing_delay(), self.target_delay);
            self.shed_threshold.store((fraction * f64::from(u32::MAX)) as u32, Relaxed);
            self.is_persistent.store(controller.is_persistent(), Relaxed);

            // The first start on a connection has passed the shedding of connections already.
            let first_count = f64::from(self.first_start_count.swap(0, Relaxed));
            let later_count = f64::from(self.later_start_count.swap(0, Relaxed));
            let unfiltered_share = 1.0 - first_count / (first_count + later_count).max(1.0);
            node.set_shed_fraction((fraction * unfiltered_share) as f32);
        }
    }
}

impl Controller {
    /// Returns the fraction to shed during the next interval.
    fn update(&mut self, delay: Duration, target_delay: Duration) -> f64 {
        let (delay, target_delay) = (delay.as_secs_f64(), target_delay.as_secs_f64());
        self.late_interval_count =
            if delay > target_delay { self.late_interval_count.saturating_add(1) } else { 0 };
        if self.log_admitted_fraction == 0.0 && self.late_interval_count < ONSET_INTERVAL_COUNT {
            self.previous_delay = target_delay;
            return 0.0;
        }
        let recovery = if delay < target_delay / 4.0 { RECOVERY_STEP } else { 0.0 };
        let change = recovery
            - PROPORTIONAL_GAIN * (delay - self.previous_delay)
            - INTEGRAL_GAIN * (delay - target_delay);
        self.previous_delay = delay;
        self.log_admitted_fraction =
            (self.log_admitted_fraction + change).clamp(MIN_LOG_ADMITTED_FRACTION, 0.0);
        let fraction = 1.0 - self.log_admitted_fraction.exp();
        self.shedding_interval_count = match fraction >= PERSISTENT_FRACTION {
            true => self.shedding_interval_count.saturating_add(1),
            false => 0,
        };
        fraction
    }

    fn is_persistent(&self) -> bool {
        self.shedding_interval_count >= PERSISTENT_INTERVAL_COUNT
    }
}

/// Moves the calling task to the back of the run queue.
pub(crate) async fn requeue_task() {
    let mut is_requeued = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// The hash is keyed, so that a client cannot choose a `group` that is never shed.
fn compute_rank(key: &SymmetricKey, group: u64, time_bucket: u64) -> u32 {
    let parts = [&time_bucket.to_be_bytes()[..], &group.to_be_bytes()];
    let [a, b, c, d, ..] = key.compute_mac("splitpass/1/shed-connection", &parts).0;
    u32::from_be_bytes([a, b, c, d])
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET_DELAY: Duration = Duration::from_millis(20);

    /// A queue that is measured one interval late.
    #[derive(Default)]
    struct Queue {
        controller: Controller,
        delay: f64,
        shed_fraction: f64,
    }

    impl Queue {
        /// Offers `load` times the capacity. Returns the utilization and the largest delay.
        fn simulate(&mut self, load: f64, seconds: u32) -> (f64, f64) {
            let interval = CONTROL_INTERVAL.as_secs_f64();
            let (mut busy_time, mut max_delay) = (0.0, 0.0_f64);
            for _ in 0..seconds * 20 {
                let measured_delay = Duration::from_secs_f64(self.delay);
                let work = self.delay + load * (1.0 - self.shed_fraction) * interval;
                busy_time += work.min(interval);
                self.delay = (work - interval).max(0.0);
                max_delay = max_delay.max(self.delay);
                self.shed_fraction = self.controller.update(measured_delay, TARGET_DELAY);
            }
            (busy_time / f64::from(seconds), max_delay)
        }
    }

    #[test]
    fn holds_the_delay_at_three_times_capacity_and_recovers() {
        let mut queue = Queue::default();
        queue.simulate(0.9, 5);
        assert_eq!(queue.shed_fraction, 0.0);

        queue.simulate(3.0, 1);
        assert!(queue.shed_fraction > 0.5 && !queue.controller.is_persistent());
        queue.simulate(3.0, 4);
        assert!(queue.controller.is_persistent());
        let (utilization, max_delay) = queue.simulate(3.0, 55);
        assert!(utilization > 0.95, "utilization {utilization}");
        assert!(max_delay < 0.1, "max_delay {max_delay}");

        queue.simulate(0.7, 4);
        assert_eq!(queue.shed_fraction, 0.0);
        assert!(!queue.controller.is_persistent());
    }

    #[test]
    fn a_short_burst_sheds_nothing() {
        let mut controller = Controller::default();
        for delay_ms in [500, 300, 100, 0, 500, 300, 100, 0] {
            assert_eq!(controller.update(Duration::from_millis(delay_ms), TARGET_DELAY), 0.0);
        }
    }

    #[test]
    fn ranks_are_uniform_and_change_with_time() {
        let key = SymmetricKey::from_bytes(&[1; 32]);
        let is_shed = |group, bucket| compute_rank(&key, group, bucket) < 1 << 31;
        let shed_count = (0..4000).filter(|group| is_shed(*group, 1)).count();
        let twice_count =
            (0..4000).filter(|group| is_shed(*group, 1) && is_shed(*group, 2)).count();
        assert!((1800..2200).contains(&shed_count), "{shed_count}");
        assert!((850..1150).contains(&twice_count), "{twice_count}");
    }
}
