//! The accounts whose passwords a run changes.
//!
//! Each run registers its own, so that preloaded passwords never change and no state passes between
//! runs or generators. See `journal/load-generator.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::driver::User;

/// One generator's changing accounts. An operation takes an account out and then returns it.
pub(super) struct ChangePool {
    /// The least recently used first.
    idle: VecDeque<User>,
    /// Changed, and not yet logged in to with the new password. Each has the time of that login.
    changed: VecDeque<(Instant, User)>,
    login_delay: Duration,
}

impl ChangePool {
    pub(super) fn new(login_delay_s: u32) -> Self {
        let login_delay = Duration::from_secs(login_delay_s.into());
        Self { idle: VecDeque::new(), changed: VecDeque::new(), login_delay }
    }

    pub(super) fn take_for_change(&mut self) -> Option<User> {
        self.idle.pop_front().or_else(|| Some(self.changed.pop_front()?.1))
    }

    /// Gives the next scheduled login to a new password whose delay has passed.
    pub(super) fn take_for_login(&mut self) -> Option<User> {
        Some(self.changed.pop_front_if(|(time, _)| *time <= Instant::now())?.1)
    }

    pub(super) fn add_idle(&mut self, user: User) {
        self.idle.push_back(user);
    }

    pub(super) fn add_changed(&mut self, user: User) {
        self.changed.push_back((Instant::now() + self.login_delay, user));
    }
}
