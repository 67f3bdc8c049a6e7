//! What the tests of several topics share. Operators are numbered from 1.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{pending, ready};
use parking_lot::Mutex;
use splitpass_client_core::{Client, PlatformFuture, Storage, StorageError};
use splitpass_node::PeerRequest;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::encoding::decode;
use splitpass_sim::{Call, Host, NodeName, Simulation};

pub const USERNAME: &str = "alice";
pub const SECOND: Duration = Duration::from_secs(1);

/// The storage of one device.
#[derive(Default)]
pub struct MemoryStorage {
    pub items: Mutex<BTreeMap<String, Vec<u8>>>,
    pub is_full: bool,
}

impl Storage for MemoryStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        ready(Ok(self.items.lock().get(key).cloned())).boxed()
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        if self.is_full {
            return ready(Err(StorageError("full".to_owned()))).boxed();
        }
        self.items.lock().insert(key.to_owned(), value);
        ready(Ok(())).boxed()
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.items.lock().remove(key);
        ready(Ok(())).boxed()
    }
}

/// Returns the first node of `operator`.
pub fn get_name(operator: u8) -> NodeName {
    NodeName::new(operator, 1)
}

pub fn get_operator(operator: u8) -> OperatorIndex {
    get_name(operator).operator
}

/// Returns a client that contacts only `operators`.
pub fn create_client(simulation: &Simulation, operators: &[u8]) -> Client {
    let operators: Vec<_> = operators.iter().copied().map(get_operator).collect();
    simulation.create_client_for(&operators)
}

/// Returns the sender and the request if `call` is between nodes.
pub fn decode_peer_call(call: &Call) -> Option<(NodeName, PeerRequest)> {
    let Host::Node(sender) = call.source else { return None };
    Some((sender, decode(&call.request).expect("nodes send valid requests")))
}

/// Drops the requests between nodes for which `is_dropped(sender, receiver, request)` holds.
pub fn drop_peer_requests(
    simulation: &Simulation,
    is_dropped: impl Fn(NodeName, NodeName, &PeerRequest) -> bool + Send + Sync + 'static,
) {
    simulation.network.set_interceptor(move |network, call| match decode_peer_call(&call) {
        Some((sender, request)) if is_dropped(sender, call.destination, &request) => {
            pending().boxed()
        }
        _ => network.transmit(call),
    });
}
