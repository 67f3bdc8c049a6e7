//! Limits the refreshes that logins cause. After a key rotation every credential is outdated, and a
//! write for each login would exceed any cluster's capacity: see `journal/refresh-rate.md`.

use std::time::Duration;

use parking_lot::Mutex;

/// The refreshes per second that one node asks for.
const TARGET_REFRESH_RATE: u32 = 100;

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
    /// Counts one such login, and returns its [`crate::message::FinishPayload::refresh_interval`].
    pub(super) fn count_login(&self, now: Duration) -> u32 {
        let (mut counts, second) = (self.0.lock(), now.as_secs());
        if second > counts.second {
            let previous_count = if second == counts.second + 1 { counts.current_count } else { 0 };
            *counts = Counts { second, current_count: 0, previous_count };
        }
        counts.current_count = counts.current_count.saturating_add(1);
        counts.current_count.max(counts.previous_count).div_ceil(TARGET_REFRESH_RATE)
    }
}
