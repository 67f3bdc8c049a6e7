//! One link to each node in `cluster.json`, and to nothing else.

mod driver;
mod network;
mod path;
mod state;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use splitpass_crypto::SealingKey;
use splitpass_protocol::cluster::{Cluster, NodeAddress};
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;
use splitpass_protocol::transport::link::{LinkReply, build_link_key_context};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex};
use splitpass_server::service::Executors;
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

pub(crate) use self::driver::Link;
use self::network::Network;
use self::path::Path;
pub(crate) use self::path::Route;
use self::state::LinkState;
use crate::metrics::{LinkCounters, Metrics};

pub(crate) struct Links {
    table: RwLock<Table>,
    network: Arc<Network>,
    relay_key: Option<SealingKey>,
    counters: [LinkCounters; OPERATOR_COUNT],
    executors: Executors,
}

#[derive(Default)]
struct Table {
    by_node: HashMap<(OperatorIndex, NodeId), Arc<Link>>,
    by_id: HashMap<u64, (Arc<Link>, AbortHandle)>,
}

impl Links {
    /// Binds the sockets, and spreads their readers over the workers.
    pub(crate) fn start(
        relay_key: Option<SealingKey>,
        executors: Executors,
        metrics: &Metrics,
    ) -> io::Result<Arc<Self>> {
        let links = Arc::new(Self {
            table: RwLock::default(),
            network: Arc::new(Network::bind()?),
            relay_key,
            counters: OperatorIndex::ALL.map(|operator| metrics.get_link_counters(operator)),
            executors,
        });
        for socket in links.network.iter_sockets() {
            let worker = links.executors.select_worker();
            let _context = worker.enter();
            let socket = UdpSocket::from_std(socket.try_clone()?)?;
            worker.spawn(Arc::clone(&links).receive_datagrams(socket));
        }
        Ok(links)
    }

    pub(crate) fn find_link(&self, operator: OperatorIndex, node: NodeId) -> Option<Arc<Link>> {
        self.table.read().by_node.get(&(operator, node)).cloned()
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
                    let link_id = rand::random();
                    let link = self.create_link(link_id, cluster, operator, node);
                    let task = self.executors.select_worker().spawn(Arc::clone(&link).run());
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
        Arc::new(Link {
            operator,
            node: node.id,
            address: node.client_address.clone(),
            state: Mutex::new(LinkState::new(path, self.counters[operator.to_offset()].clone())),
            network: Arc::clone(&self.network),
            has_work: Notify::new(),
        })
    }

    async fn receive_datagrams(self: Arc<Self>, socket: UdpSocket) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Ok(length) = socket.recv(&mut buffer).await
                && let Ok(reply) = LinkReply::decode(&buffer[..length])
                && let Some((link, _)) = self.table.read().by_id.get(&reply.link_id)
            {
                link.receive_datagram(reply.body);
            }
        }
    }
}
