//! The accounts whose passwords a run changes.
//!
//! Each run registers its own, so that preloaded passwords never change and no state passes between
//! runs or generators. See `journal/load-generator.md`.

use std::collections::VecDeque;

use super::driver::User;

/// One generator's changing accounts. An operation takes an account out and then returns it.
#[derive(Default)]
pub(super) struct ChangePool {
    /// The least recently used first.
    idle: VecDeque<User>,
    /// Changed, and not yet logged in to with the new password.
    changed: VecDeque<User>,
}

impl ChangePool {
    pub(super) fn take_for_change(&mut self) -> Option<User> {
        self.idle.pop_front().or_else(|| self.changed.pop_front())
    }

    /// Gives the next scheduled login to a password that was just acknowledged.
    pub(super) fn take_for_login(&mut self) -> Option<User> {
        self.changed.pop_front()
    }

    pub(super) fn add_idle(&mut self, user: User) {
        self.idle.push_back(user);
    }

    pub(super) fn add_changed(&mut self, user: User) {
        self.changed.push_back(user);
    }
}
