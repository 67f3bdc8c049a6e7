//! Channels that a provider's successive session checks and imported rows share, which saves their
//! key exchanges.
//!
//! A reply is bound to its request's counter, so that of an earlier operation answers no later one.
//! Users' operations get new channels, which no observer can link.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::PublicSealingKey;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::transport::ClientChannel;

/// A node keeps a channel for 60 s, and afterwards would repeat the key exchange.
const MAX_AGE: Duration = Duration::from_secs(50);
const MAX_IDLE_COUNT: usize = 1024;

pub(crate) type ChannelEntries = Vec<((OperatorIndex, u32, PublicSealingKey), ClientChannel)>;

/// The channels of finished operations, each set with the monotonic time of its first use.
#[derive(Clone, Default)]
pub(crate) struct ChannelPool(Arc<Mutex<Vec<(Duration, ChannelEntries)>>>);

/// Where one operation returns its channels. No other uses them until then.
pub(super) struct PoolSlot {
    pool: ChannelPool,
    creation_time: Duration,
}

impl ChannelPool {
    /// Removes the most recently used channels that are young enough. There may be none.
    pub(super) fn take_entries(&self, now: Duration) -> (PoolSlot, ChannelEntries) {
        let mut idle = self.0.lock();
        let (creation_time, entries) = std::iter::from_fn(|| idle.pop())
            .find(|(creation_time, _)| now.saturating_sub(*creation_time) < MAX_AGE)
            .unwrap_or((now, Vec::new()));
        (PoolSlot { pool: self.clone(), creation_time }, entries)
    }
}

impl PoolSlot {
    pub(super) fn return_entries(self, entries: ChannelEntries) {
        let mut idle = self.pool.0.lock();
        if idle.len() < MAX_IDLE_COUNT {
            idle.push((self.creation_time, entries));
        }
    }
}
