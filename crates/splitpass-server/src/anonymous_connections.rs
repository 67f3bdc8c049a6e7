//! Shares a port's slots for unauthenticated connections among their sources.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The IPv6 prefix that one subscriber may hold.
const SITE_PREFIX_LENGTH: u8 = 48;

/// A network, and the operator that is known to use it.
type Source = (Option<OperatorIndex>, IpNet);

/// A bounded set of connections with deadlines. When it is full, a new connection replaces the oldest
/// one of the source that has the most. A source therefore cannot keep another from connecting.
///
/// Each operator's known sources form a group, and so do all others. Only the largest group loses a
/// connection, so no number of unknown sources keeps an operator from connecting.
pub(crate) struct AnonymousConnections {
    max_count: usize,
    timeout: Duration,
    state: Mutex<State>,
}

/// One connection in [`AnonymousConnections`].
pub(crate) struct Slot {
    connections: Arc<AnonymousConnections>,
    source: Source,
    id: u64,
    deadline: Instant,
    eviction: oneshot::Receiver<()>,
}

#[derive(Default)]
struct State {
    /// Dropping a sender evicts its connection. No inner map is empty.
    sources: HashMap<Source, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    next_id: u64,
}

impl AnonymousConnections {
    pub(crate) fn new(max_count: usize, timeout: Duration) -> Arc<Self> {
        Arc::new(Self { max_count, timeout, state: Mutex::default() })
    }

    pub(crate) fn acquire_slot(
        self: &Arc<Self>,
        address: IpAddr,
        operator: Option<OperatorIndex>,
    ) -> Slot {
        let network = match address.to_canonical() {
            address @ IpAddr::V4(_) => IpNet::from(address),
            address @ IpAddr::V6(_) => IpNet::new_assert(address, SITE_PREFIX_LENGTH).trunc(),
        };
        let source = (operator, network);
        let (sender, eviction) = oneshot::channel();
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.count += 1;
        state.sources.entry(source).or_default().insert(id, sender);
        if state.count > self.max_count {
            state.evict_connection();
        }
        let deadline = Instant::now() + self.timeout;
        Slot { connections: Arc::clone(self), source, id, deadline, eviction }
    }
}

impl Slot {
    /// Awaits `future`, unless the deadline passes or the connection is evicted first. After that
    /// error, the caller must drop the slot.
    pub(crate) async fn run<T>(&mut self, future: impl Future<Output = T>) -> std::io::Result<T> {
        tokio::select! {
            biased;
            _ = &mut self.eviction => Err(std::io::Error::other("a newer connection took its slot")),
            result = tokio::time::timeout_at(self.deadline, future) => Ok(result?),
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.connections.state.lock().remove_connection(self.source, self.id);
    }
}

impl State {
    fn evict_connection(&mut self) {
        let get_group = |source: &Source| source.0.map_or(OPERATOR_COUNT, OperatorIndex::to_offset);
        let mut group_counts = [0; OPERATOR_COUNT + 1];
        for (source, senders) in &self.sources {
            group_counts[get_group(source)] += senders.len();
        }
        let candidates = self.sources.iter().filter_map(|(source, senders)| {
            let counts = (group_counts[get_group(source)], senders.len());
            Some((counts, Reverse(*senders.first_key_value()?.0), *source))
        });
        if let Some((_, Reverse(id), source)) = candidates.max() {
            self.remove_connection(source, id);
        }
    }

    fn remove_connection(&mut self, source: Source, id: u64) {
        let Some(senders) = self.sources.get_mut(&source) else { return };
        self.count -= usize::from(senders.remove(&id).is_some());
        if senders.is_empty() {
            self.sources.remove(&source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_source_evicts_only_its_own_oldest_connections_and_all_have_a_deadline() {
        let connections = AnonymousConnections::new(4, Duration::from_secs(3));
        let acquire_slot =
            |address: String| connections.acquire_slot(address.parse().unwrap(), None);
        let mut slot = acquire_slot("192.0.2.1".to_owned());
        let flood: Vec<_> =
            (0..10).map(|net| acquire_slot(format!("2001:db8:0:{net}::"))).collect();
        for (index, mut slot) in flood.into_iter().enumerate() {
            assert_eq!(slot.run(async {}).await.is_ok(), index >= 7, "{index}");
        }
        let error = slot.run(std::future::pending::<()>()).await.unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
        drop(slot);
        assert!(connections.state.lock().sources.is_empty());
    }
}
