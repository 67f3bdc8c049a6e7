//! Ages by two clocks: the wall clock may step, and the monotonic one stops in a suspension.

use std::time::Duration;

use crate::{Client, Timestamp};

/// A reading of both of this process's clocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ClockReading {
    pub wall_time: Timestamp,
    pub monotonic_time: Duration,
}

impl ClockReading {
    pub fn read(client: &Client) -> Self {
        let platform = client.get_platform();
        Self { wall_time: platform.get_wall_time(), monotonic_time: platform.get_monotonic_time() }
    }

    /// Returns the longer of the two ages at `now`. A backward step of the wall clock counts as age.
    pub fn get_max_age(self, now: Self) -> Duration {
        self.get_monotonic_age(now).max(now.wall_time.abs_diff(self.wall_time))
    }

    /// Returns the shorter of the two ages at `now`.
    pub fn get_min_age(self, now: Self) -> Duration {
        self.get_monotonic_age(now).min(now.wall_time.saturating_duration_since(self.wall_time))
    }

    pub fn get_monotonic_age(self, now: Self) -> Duration {
        now.monotonic_time.saturating_sub(self.monotonic_time)
    }
}
