//! The attempts about which the peers will be asked, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::AttemptId;
use splitpass_protocol::statement::Confirmation;

use crate::{Node, TableScale};

/// The most attempts in one request.
pub(super) const MAX_CHECKS_PER_REQUEST: usize = 1024;
/// The most scheduled checks, at about 150 bytes each. The one that is due last is dropped.
const MAX_SCHEDULED_COUNT: usize = 1 << 17;
/// The time from an answer to the first check of its unfinished handshake.
pub(super) const FIRST_DELAY: Duration = Duration::from_secs(1);

/// The scheduled checks, by due time and attempt.
pub(super) struct Schedule {
    checks: Mutex<BTreeMap<(Duration, AttemptId, u64), Check>>,
    capacity: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Check {
    pub(super) confirmation: Confirmation,
    pub(super) delay: Duration,
    /// When an unfinished handshake was first checked. Until a proof arrives, its attempt has an entry
    /// of known age, so the log need not be read. A flood's attempts are checked five times each.
    pub(super) first_time: Option<Duration>,
}

impl Schedule {
    pub(super) fn new(scale: TableScale) -> Self {
        Self { checks: Mutex::default(), capacity: scale.scale_capacity(MAX_SCHEDULED_COUNT) }
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.count_checks() > self.capacity / 2
    }

    pub(super) fn count_checks(&self) -> usize {
        self.checks.lock().len()
    }

    pub(super) fn insert(&self, due_time: Duration, check: Check) {
        let mut checks = self.checks.lock();
        checks.insert((due_time, check.confirmation.attempt, check.confirmation.version), check);
        if checks.len() > self.capacity {
            checks.pop_last();
        }
    }

    pub(super) fn take_due(&self, now: Duration) -> Vec<Check> {
        let mut checks = self.checks.lock();
        let take_first = || {
            checks.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
        };
        std::iter::from_fn(take_first).take(MAX_CHECKS_PER_REQUEST).collect()
    }
}

/// Schedules a check of an entry or a reservation that has no handshake at this node.
pub(super) fn schedule_check(node: &Node, confirmation: Confirmation) {
    let check = Check { confirmation, delay: FIRST_DELAY, first_time: None };
    node.login.checks.insert(node.environment.get_monotonic_time(), check);
}
