//! The state that the session checks of `quorum_check` share, for each set of owners.

mod window;

use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{NodeId, OPERATOR_COUNT, THRESHOLD};

pub(crate) use self::window::Slot;
use self::window::Window;
use crate::delivery::timers::add_sample;

/// After this long, one check asks all operators again.
const QUORUM_LIFETIME: Duration = Duration::from_secs(1);
/// With more windows, those without a check in progress are dropped.
const MAX_WINDOW_COUNT: usize = 1024;

/// The nodes of one account, by operator.
pub(crate) type Owners = [NodeId; OPERATOR_COUNT];

/// The fastest quorum and the window of each set of owners that a recent check has asked.
#[derive(Default)]
pub(crate) struct QuorumCache {
    quorums: Mutex<Vec<(Owners, Quorum)>>,
    windows: Mutex<Vec<(Owners, Window)>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Quorum {
    pub members: OperatorSet,
    /// The moving average of the time until their agreement.
    pub latency: Duration,
    /// The first check from this monotonic time on asks all operators.
    expiry: Duration,
}

impl QuorumCache {
    pub fn get_window(&self, owners: Owners) -> Window {
        let mut windows = self.windows.lock();
        if let Some((_, window)) = windows.iter().find(|it| it.0 == owners) {
            return window.clone();
        }
        if windows.len() >= MAX_WINDOW_COUNT {
            windows.retain(|it| !it.1.is_unused());
        }
        let window = Window::new();
        windows.push((owners, window.clone()));
        window
    }

    /// Returns `None` if the caller must ask all operators. Concurrent checks keep the old quorum.
    pub fn select_quorum(&self, owners: Owners, now: Duration) -> Option<Quorum> {
        let mut quorums = self.quorums.lock();
        let (_, quorum) = quorums.iter_mut().find(|it| it.0 == owners)?;
        if quorum.expiry <= now {
            quorum.expiry = now + QUORUM_LIFETIME;
            return None;
        }
        Some(*quorum)
    }

    /// Without a `latency`, the quorum has failed and so expires.
    pub fn record_latency(&self, owners: Owners, latency: Option<Duration>) {
        let mut quorums = self.quorums.lock();
        let Some((_, quorum)) = quorums.iter_mut().find(|it| it.0 == owners) else { return };
        match latency {
            Some(latency) => quorum.latency = add_sample(Some(quorum.latency), latency),
            None => quorum.expiry = Duration::ZERO,
        }
    }

    pub fn insert_quorum(
        &self,
        owners: Owners,
        members: OperatorSet,
        latency: Duration,
        now: Duration,
    ) {
        let mut quorums = self.quorums.lock();
        quorums.retain(|it| it.0 != owners && now < it.1.expiry);
        // More operators have voted only after a conflict of their epochs.
        if members.count() == THRESHOLD {
            quorums.push((owners, Quorum { members, latency, expiry: now + QUORUM_LIFETIME }));
        }
    }
}
