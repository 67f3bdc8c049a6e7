//! One node of one operator, with no sockets, disk, clock or global random number generator.
//!
//! [`Node`] connects the modules. Each of them uses only those in the rows below its own:
//!
//! | Module | Job |
//! |---|---|
//! | `pipeline` | A client's request, from its bytes to its reply. Drivers implement its [`Ingress`]. |
//! | `admission` | Which packets are served, and in which order |
//! | `balance` | Which partitions leave a slow or dead node |
//! | `takeover` | Rebuilds and resharding |
//! | `login`, `paxos` | Logins and the guess limit; deciding writes |
//! | `shares`, `tickets`, `pending_resets`, `lease` | Recovering shares; what permits or delays a write |
//! | `repair`, `stored_state` | Fetching the records that this node missed; the checks at a start |
//! | `records` | Certified records and their storage |
//! | `ownership` | Partitions, the clock and heartbeats |
//! | `expiring_map`, `audit_budget` | Bounded tables and counters |
//! | `pacer` | Pauses in background work |
//! | `environment` | What the driver provides |
//! | `table_scale` | Capacities under a memory limit |
//!
//! Two modules are outside the order. `peer` sends and dispatches the messages of all modules, and
//! `upcalls` lists what a module needs of a higher one.
//! `tools/testkit/tests/layers.rs` checks the imports.

pub mod admission;
mod audit_budget;
pub mod balance;
mod environment;
mod expiring_map;
mod lease;
pub mod login;
pub mod ownership;
mod pacer;
pub mod paxos;
mod peer;
mod pending_resets;
mod pipeline;
pub mod records;
pub mod repair;
pub mod shares;
mod stored_state;
mod table_scale;
pub mod takeover;
mod tickets;
mod upcalls;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::RwLock;
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::message::{Refusal, Reply, Response};
pub use splitpass_protocol::store::StoreOrigin;
use splitpass_protocol::store::{Store, StoreError};
use splitpass_protocol::{NodeId, OperatorIndex};

pub use self::environment::{
    AuditError, Environment, MAX_PEER_MESSAGE_BYTES, MIN_SLICE_RECORD_COUNT, NetworkError,
    PeerRequestClass,
};
pub use self::pacer::yield_to_scheduler;
pub use self::peer::{PeerError, PeerRequest};
pub use self::pipeline::{Ingress, Job, Responder};
pub use self::stored_state::check_stored_state;
pub use self::table_scale::TableScale;

/// What a node starts from.
pub struct NodeParameters {
    /// The node's operator.
    pub operator: OperatorIndex,
    /// The node's number within its operator.
    pub id: NodeId,
    /// The pinned `cluster.json`.
    pub cluster: Arc<Cluster>,
    /// The operator's private keys.
    pub keys: Arc<OperatorKeys>,
    /// What local checks found out about the data in `store`.
    pub store_origin: StoreOrigin,
    /// The node's storage.
    pub store: Arc<dyn Store>,
    /// Time, randomness, tasks and network.
    pub environment: Arc<dyn Environment>,
}

/// Who sent a client's request to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Hop {
    Client,
    Node,
}

/// The protocol logic of one node. All methods may be called from any thread.
pub struct Node {
    operator: OperatorIndex,
    id: NodeId,
    cluster: RwLock<Arc<Cluster>>,
    keys: RwLock<Arc<OperatorKeys>>,
    store: Arc<dyn Store>,
    environment: Arc<dyn Environment>,
    is_backlogged: AtomicBool,
    /// When the last task that has yielded to a backlog resumes.
    last_slice_time: parking_lot::Mutex<std::time::Duration>,
    load_monitor: parking_lot::Mutex<balance::LoadMonitor>,
    pending_resets: pending_resets::PendingResets,
    ticket_caps: tickets::Caps,
    registrar_keys: tickets::RegistrarKeys,
    leases: lease::Leases,
    channels: pipeline::Channels,
    forwarded_starts: pipeline::ForwardedStarts,
    write_halves: pipeline::WriteHalves,
    login: login::State,
    paxos: paxos::State,
    shares: shares::State,
    repair: repair::State,
    records: records::State,
    ownership: ownership::State,
    takeover: takeover::State,
}

impl Node {
    /// Loads the node's state and spawns its background tasks.
    pub fn start(mut parameters: NodeParameters) -> Result<Arc<Self>, StoreError> {
        parameters.cluster =
            check_stored_state(&*parameters.store, &parameters.cluster, &parameters.keys)?;
        if ownership::partitions::is_store_of_another_node(&parameters)? {
            tracing::warn!(target: "audit", "the data is another node's, and needs a takeover");
            parameters.store_origin = StoreOrigin::Suspect;
        }
        let was_store_empty = parameters.store.get_written_position().0 == 0;
        let table_scale = parameters.environment.get_table_scale();
        let node = Arc::new(Self {
            ownership: ownership::State::load(&parameters)?,
            takeover: takeover::State::load(&parameters, was_store_empty)?,
            channels: pipeline::Channels::new(table_scale.get_max_login_count()),
            leases: lease::Leases::new(table_scale),
            login: login::State::load(&parameters)?,
            paxos: paxos::State::load(&parameters)?,
            records: records::State::load(&parameters)?,
            repair: repair::State::load(&parameters)?,
            is_backlogged: AtomicBool::new(false),
            last_slice_time: Default::default(),
            write_halves: Default::default(),
            forwarded_starts: Default::default(),
            load_monitor: Default::default(),
            shares: Default::default(),
            pending_resets: Default::default(),
            ticket_caps: Default::default(),
            registrar_keys: Default::default(),
            operator: parameters.operator,
            id: parameters.id,
            cluster: RwLock::new(parameters.cluster),
            keys: RwLock::new(parameters.keys),
            store: parameters.store,
            environment: parameters.environment,
        });
        stored_state::record_owner(&node)?;
        ownership::membership::record_configured_updates(&node)?;
        takeover::spawn_tasks(&node);
        login::spawn_tasks(&node);
        paxos::spawn_tasks(&node);
        repair::spawn_tasks(&node);
        node.environment.spawn(Box::pin(pipeline::expire_channels(Arc::clone(&node))));
        Ok(node)
    }

    /// Adds this node's time and the identity of its `cluster.json` to `result`.
    pub fn build_reply(&self, result: Result<Response, Refusal>) -> Reply {
        let time = self.get_time();
        self.cluster.read().build_reply(time, result)
    }

    /// Returns the newest `cluster.json` that the node has accepted.
    pub fn get_cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.cluster.read())
    }

    /// Replaces the operator's private keys, after a rotation added some.
    pub fn set_keys(&self, keys: Arc<OperatorKeys>) {
        *self.keys.write() = keys;
    }

    /// Returns the operator's private keys.
    pub fn get_keys(&self) -> Arc<OperatorKeys> {
        Arc::clone(&self.keys.read())
    }
}
