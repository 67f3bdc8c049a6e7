//! One link to each node in `cluster.json`, and to nothing else.

mod driver;
mod network;
mod path;
mod pending;
mod threads;

use std::cell::RefCell;
use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use quinn_udp::RecvMeta;
use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_crypto::SealingKey;
use splitpass_protocol::cluster::{Cluster, NodeAddress};
use splitpass_protocol::transport::RequestPacket;
use splitpass_protocol::transport::link::{ForwardedPacket, LinkReply, build_link_key_context};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex};
use splitpass_server::ServerError;
use splitpass_server::service::count_dropped_datagrams;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

pub(crate) use self::driver::Link;
use self::driver::LinkState;
use self::network::{LinkSocket, Network};
use self::path::Path;
pub(crate) use self::path::Route;
#[cfg(test)]
pub(crate) use self::pending::tests::build_packet;
use self::pending::{EntryBudget, PendingPackets};
use crate::memory::MemoryLimits;
use crate::metrics::{LinkCounters, Metrics};
use crate::round::Waiter;

/// The least time between two batches. The first packets after an idle period are sent at once.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// The datagrams that one system call reads. The sockets are many, so each holds few.
const RECEIVE_BATCH_SIZE: usize = 4;
/// Holds the datagrams of one node that the kernel has coalesced.
const RECEIVE_BUFFER_BYTES: usize = 1 << 16;

pub(crate) struct Links {
    table: RwLock<Table>,
    network: Arc<Network>,
    relay_key: Option<SealingKey>,
    entry_budget: Arc<EntryBudget>,
    counters: [LinkCounters; OPERATOR_COUNT],
    runtimes: Vec<Handle>,
    batch: Mutex<Batch>,
}

/// The links that have packets to send or to watch. A task is due to poll them, unless there are none.
struct Batch {
    links: Vec<Arc<Link>>,
    earliest_time: Instant,
}

#[derive(Default)]
struct Table {
    by_node: HashMap<(OperatorIndex, NodeId), Arc<Link>>,
    by_id: HashMap<u64, (Arc<Link>, AbortHandle)>,
}

impl Links {
    /// Binds the sockets, and starts the threads that `worker_count` workers need.
    pub(crate) fn start(
        relay_key: Option<SealingKey>,
        worker_count: usize,
        limits: &MemoryLimits,
        metrics: &Metrics,
    ) -> Result<Arc<Self>, ServerError> {
        let links = Arc::new(Self {
            table: RwLock::default(),
            network: Arc::new(Network::bind(limits)?),
            relay_key,
            entry_budget: EntryBudget::new(limits.pending_packet_count),
            counters: OperatorIndex::ALL.map(|operator| metrics.get_link_counters(operator)),
            runtimes: threads::start_threads(worker_count).map_err(ServerError::Runtime)?,
            batch: Mutex::new(Batch { links: Vec::new(), earliest_time: Instant::now() }),
        });
        for (socket, runtime) in links.network.iter_sockets().zip(links.runtimes.iter().cycle()) {
            let _context = runtime.enter();
            let registration = socket.socket.try_clone().and_then(UdpSocket::from_std);
            let registration = registration.map_err(ServerError::Runtime)?;
            runtime.spawn(Arc::clone(&links).receive_datagrams(Arc::clone(socket), registration));
        }
        Ok(links)
    }

    pub(crate) fn find_link(&self, packet: &RequestPacket) -> Option<Arc<Link>> {
        self.table.read().by_node.get(&(packet.operator, packet.node)).cloned()
    }

    /// Returns a link to any reachable node of `operator`.
    pub(crate) fn find_working_link(&self, operator: OperatorIndex) -> Option<Arc<Link>> {
        let table = self.table.read();
        let mut links = table.by_node.values().filter(|link| link.operator == operator);
        links.find(|link| link.state.lock().path.get_route() != Route::Down).cloned()
    }

    /// Forwards `packet` of the client at `source`, and makes `waiter` receive its reply.
    ///
    /// Returns the expected round trip, which is [`Duration::MAX`] unless a datagram carries it.
    pub(crate) fn forward_packet(
        self: &Arc<Self>,
        link: Arc<Link>,
        source: IpAddr,
        packet: RequestPacket,
        waiter: Option<Waiter>,
    ) -> Duration {
        let packet = RequestPacket { cookie: None, ..packet };
        let packet = ForwardedPacket { source: Some(source), packet };
        let (round_trip, was_idle) = link.submit_packet(packet, waiter);
        if was_idle {
            self.schedule_link(link);
        }
        round_trip
    }

    /// Returns how many datagrams from nodes the kernel has dropped, where the system reports that.
    pub(crate) fn count_dropped_datagrams(&self) -> u64 {
        let counts = self.network.iter_sockets().flat_map(|it| count_dropped_datagrams(&it.socket));
        counts.map(u64::from).sum()
    }

    pub(crate) fn list_links(&self) -> Vec<Arc<Link>> {
        self.table.read().by_node.values().cloned().collect()
    }

    /// Closes the links to nodes that `cluster` lacks or has moved, and opens the missing ones.
    pub(crate) fn follow_cluster(&self, cluster: &Cluster) {
        let Table { by_node, by_id } = &mut *self.table.write();
        by_id.retain(|_, (link, task)| {
            let node = cluster.get_operator(link.operator).get_node(link.node);
            let is_current = node.is_some_and(|node| node.client_address == link.address);
            if !is_current {
                task.abort();
                by_node.remove(&(link.operator, link.node));
            }
            is_current
        });
        for operator in OperatorIndex::ALL {
            for node in cluster.get_operator(operator).iter_nodes() {
                by_node.entry((operator, node.id)).or_insert_with(|| {
                    let link_id = UnwrapErr(SysRng).random();
                    let link = self.create_link(link_id, cluster, operator, node);
                    let task = tokio::spawn(Arc::clone(&link).run());
                    by_id.insert(link_id, (Arc::clone(&link), task.abort_handle()));
                    link
                });
            }
        }
    }

    fn create_link(
        &self,
        link_id: u64,
        cluster: &Cluster,
        operator: OperatorIndex,
        node: &NodeAddress,
    ) -> Arc<Link> {
        let key_context = build_link_key_context(cluster.get_id(), operator, node.id);
        let path = Path::new(link_id, self.relay_key.clone(), key_context);
        let counters = self.counters[operator.to_offset()].clone();
        let pending = PendingPackets::new(Arc::clone(&self.entry_budget), counters.clone());
        Arc::new(Link {
            operator,
            node: node.id,
            address: node.client_address.clone(),
            state: Mutex::new(LinkState { path, pending, queue: Vec::new(), is_scheduled: false }),
            network: Arc::clone(&self.network),
            counters,
        })
    }

    fn schedule_link(self: &Arc<Self>, link: Arc<Link>) {
        let mut batch = self.batch.lock();
        if batch.links.is_empty() {
            let runtime = &self.runtimes[rand::random_range(0..self.runtimes.len())];
            runtime.spawn(Arc::clone(self).send_batches(batch.earliest_time));
        }
        batch.links.push(link);
    }

    async fn send_batches(self: Arc<Self>, time: Instant) {
        if time > Instant::now() {
            sleep_until(time).await;
        }
        let next_batch =
            Batch { links: Vec::new(), earliest_time: Instant::now() + BATCH_INTERVAL };
        let batch = std::mem::replace(&mut *self.batch.lock(), next_batch);
        for link in batch.links {
            if link.send_batches() {
                self.schedule_link(link);
            }
        }
    }

    async fn receive_datagrams(self: Arc<Self>, socket: Arc<LinkSocket>, registration: UdpSocket) {
        loop {
            let _ = registration.async_io(Interest::READABLE, || self.read_batch(&socket)).await;
        }
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] if it has emptied `socket`, which saves a system call.
    fn read_batch(&self, socket: &LinkSocket) -> io::Result<()> {
        thread_local! {
            static STORAGE: RefCell<Vec<u8>> =
                RefCell::new(vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES]);
        }
        STORAGE.with_borrow_mut(|storage| {
            let mut buffers: Vec<_> =
                storage.chunks_mut(RECEIVE_BUFFER_BYTES).map(IoSliceMut::new).collect();
            let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_SIZE];
            let count = socket.state.recv((&socket.socket).into(), &mut buffers, &mut metadata)?;
            for (buffer, metadata) in buffers.iter().zip(&metadata[..count]) {
                for bytes in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                    if let Ok(reply) = LinkReply::decode(bytes)
                        && let Some((link, _)) = self.table.read().by_id.get(&reply.link_id)
                    {
                        link.receive_datagram(reply.body, bytes.len());
                    }
                }
            }
            let is_empty = count < RECEIVE_BATCH_SIZE.min(quinn_udp::BATCH_SIZE);
            if is_empty { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        })
    }
}
