//! Bounds the API's connections that have shown no valid token, so that they exclude no caller.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use ipnet::IpNet;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::attempts::find_network;

pub(super) const MAX_ANONYMOUS_COUNT: usize = 256;

/// The oldest first. An entry of a closed or authenticated connection stays until the next insertion.
#[derive(Default)]
pub(super) struct AnonymousConnections(VecDeque<(IpNet, Weak<CancellationToken>)>);

pub(super) struct Connection {
    pub address: IpAddr,
    /// Is cancelled when the connection must close.
    pub eviction: CancellationToken,
    registration: Mutex<Option<Arc<CancellationToken>>>,
}

impl AnonymousConnections {
    /// Beyond [`MAX_ANONYMOUS_COUNT`], it evicts the oldest connection of the source with the most.
    pub fn add_connection(&mut self, address: IpAddr) -> Connection {
        let eviction = CancellationToken::new();
        let registration = Arc::new(eviction.clone());
        self.0.retain(|(_, token)| token.strong_count() > 0);
        self.0.push_back((find_network(address), Arc::downgrade(&registration)));
        if self.0.len() > MAX_ANONYMOUS_COUNT {
            let counts = self.0.iter().counts_by(|(network, _)| *network);
            let max_count = counts.values().max();
            let index = self.0.iter().position(|(network, _)| counts.get(network) == max_count);
            if let Some(token) = index.and_then(|index| self.0.remove(index)?.1.upgrade()) {
                token.cancel();
            }
        }
        Connection { address, eviction, registration: Mutex::new(Some(registration)) }
    }
}

impl Connection {
    /// Exempts the connection from eviction.
    pub fn mark_authenticated(&self) {
        self.registration.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_evicts_only_its_own_oldest_anonymous_connections() {
        let mut connections = AnonymousConnections::default();
        let mut connect = |address: &str| connections.add_connection(address.parse().unwrap());
        let (other, authenticated) = (connect("192.0.2.1"), connect("2001:db8::1"));
        authenticated.mark_authenticated();
        drop(connect("192.0.2.2"));
        let flood = (0..1000).map(|index| connect(&format!("2001:db8::{index}"))).collect_vec();
        assert!(!other.eviction.is_cancelled() && !authenticated.eviction.is_cancelled());
        let open_indices = flood.iter().positions(|it| !it.eviction.is_cancelled());
        itertools::assert_equal(open_indices, 1001 - MAX_ANONYMOUS_COUNT..1000);
    }
}
