//! Limits the refreshes that logins cause. After a key rotation every credential is outdated, and a
//! write for each login would exceed any cluster's capacity: see `journal/refresh-rate.md`.

use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::AttemptId;
use splitpass_protocol::message::Refusal;

/// The refreshes per second that one node asks for.
const TARGET_REFRESH_RATE: u32 = 100;
/// How many times that rate a node serves. Operators' counts differ, as their shard maps do.
const TOLERANCE_FACTOR: u32 = 2;

/// Counts the logins with an outdated credential.
#[derive(Default)]
pub(super) struct RefreshLimiter(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    second: u64,
    current_count: u32,
    previous_count: u32,
}

impl RefreshLimiter {
    /// Counts one such login, and returns its [`splitpass_protocol::message::FinishPayload::refresh_interval`].
    pub(super) fn count_login(&self, now: Duration) -> u32 {
        let mut counts = self.0.lock();
        counts.advance(now);
        counts.current_count = counts.current_count.saturating_add(1);
        counts.compute_interval()
    }

    /// Refuses the refresh of a login that this node did not ask for.
    ///
    /// A client follows the lowest interval that it receives, so that two operators cannot prevent
    /// refreshes. This check keeps one operator from removing the limit in turn.
    pub(super) fn check_refresh(&self, attempt: &AttemptId, now: Duration) -> Result<(), Refusal> {
        let mut counts = self.0.lock();
        counts.advance(now);
        if attempt.is_selected_for_refresh(counts.compute_interval() / TOLERANCE_FACTOR) {
            return Ok(());
        }
        Err(Refusal::InvalidRequest("the refresh exceeds the node's refresh rate".to_owned()))
    }
}

impl Counts {
    fn advance(&mut self, now: Duration) {
        let second = now.as_secs();
        if second > self.second {
            let previous_count = if second == self.second + 1 { self.current_count } else { 0 };
            *self = Self { second, current_count: 0, previous_count };
        }
    }

    fn compute_interval(&self) -> u32 {
        self.current_count.max(self.previous_count).div_ceil(TARGET_REFRESH_RATE)
    }
}
