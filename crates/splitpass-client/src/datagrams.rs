//! One operation's datagrams, and its choice among the addresses of a host name.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::transport::{RequestId, RequestPacket};
use splitpass_resolver::{get_cached_addresses, resolve_host};
use tokio::sync::mpsc;

use crate::sockets::{Receiver, SharedSocket, SocketPool};

/// The most received datagrams that wait for one operation.
const MAX_QUEUE_LENGTH: usize = 64;
/// How long a datagram waits for the first lookup of its host name. A retry has replaced it by then.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// The most addresses of one name that get a datagram.
const MAX_ADDRESS_COUNT: usize = 4;
/// The most reply sources that one operation remembers.
const MAX_SOURCE_COUNT: usize = 32;

pub(crate) struct Datagrams {
    pool: Arc<SocketPool>,
    /// For IPv4 and IPv6, each selected at its first use.
    sockets: [OnceLock<Option<Arc<SharedSocket>>>; 2],
    /// The requests whose replies those sockets pass to `sender`.
    ids: Mutex<Vec<RequestId>>,
    sender: Receiver,
    queue: Mutex<mpsc::Receiver<(SocketAddr, Vec<u8>)>>,
    /// The addresses behind host names that have been sent to, and whether each has replied.
    named_addresses: Mutex<Vec<(SocketAddr, bool)>>,
}

impl Datagrams {
    pub fn new(pool: Arc<SocketPool>) -> Self {
        let (sender, queue) = mpsc::channel(MAX_QUEUE_LENGTH);
        let (sockets, ids, named_addresses) = Default::default();
        Self { pool, sockets, ids, sender, queue: Mutex::new(queue), named_addresses }
    }

    pub fn send(self: &Arc<Self>, address: &str, datagram: &[u8]) {
        if let Ok(address) = address.parse() {
            self.send_to(address, datagram);
            return;
        }
        let Ok((host, port)) = NodeAddress::split_host_and_port(address) else { return };
        if let Some(addresses) = get_cached_addresses(host, port) {
            return self.send_to_name(&addresses, datagram);
        }
        let (datagrams, host, datagram) = (Arc::clone(self), host.to_owned(), datagram.to_vec());
        tokio::spawn(tokio::time::timeout(LOOKUP_TIMEOUT, async move {
            if let Ok(addresses) = resolve_host(&host, port).await {
                datagrams.send_to_name(&addresses, &datagram);
            }
        }));
    }

    pub async fn receive(self: Arc<Self>) -> Vec<u8> {
        let received = poll_fn(|context| {
            // In a busy runtime the socket's task runs late, and a waiting reply must not time out.
            self.iter_sockets().for_each(SharedSocket::dispatch_datagrams);
            self.queue.lock().poll_recv(context)
        });
        let (source, datagram) = received.await.expect("self.sender keeps the queue open");
        let mut used = self.named_addresses.lock();
        used.iter_mut().for_each(|(address, has_replied)| *has_replied |= *address == source);
        datagram
    }

    fn iter_sockets(&self) -> impl Iterator<Item = &SharedSocket> {
        self.sockets.iter().filter_map(|socket| socket.get()?.as_deref())
    }

    /// Sends to an address that has replied. Before any has, the first datagram goes to the first
    /// address that has a route, and later ones to all: the first may drop packets.
    fn send_to_name(&self, addresses: &[SocketAddr], datagram: &[u8]) {
        let addresses = &addresses[..addresses.len().min(MAX_ADDRESS_COUNT)];
        let mut used = self.named_addresses.lock();
        if let Some(address) = addresses.iter().find(|it| used.contains(&(**it, true))) {
            self.send_to(*address, datagram);
            return;
        }
        let is_first = !addresses.iter().any(|it| used.contains(&(*it, false)));
        for &address in addresses {
            let is_sent = self.send_to(address, datagram);
            if !used.contains(&(address, false)) && used.len() < MAX_SOURCE_COUNT {
                used.push((address, false));
            }
            if is_sent && is_first {
                return;
            }
        }
    }

    /// Returns whether the operating system took the datagram.
    fn send_to(&self, address: SocketAddr, datagram: &[u8]) -> bool {
        let socket = self.sockets[usize::from(address.is_ipv6())]
            .get_or_init(|| self.pool.select_socket(address).ok());
        let (Some(socket), Ok(packet)) = (socket, RequestPacket::decode(datagram)) else {
            return false;
        };
        if socket.receivers.lock().insert(packet.get_id(), self.sender.clone()).is_none() {
            self.ids.lock().push(packet.get_id());
        }
        socket.send_to(address, datagram)
    }
}

impl Drop for Datagrams {
    fn drop(&mut self) {
        for socket in self.iter_sockets() {
            let mut receivers = socket.receivers.lock();
            self.ids.lock().iter().for_each(|id| drop(receivers.remove(id)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use futures::FutureExt;
    use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket, RequestBody};
    use splitpass_protocol::{NodeId, OperatorIndex};
    use tokio::net::UdpSocket;

    use super::*;
    use crate::sockets::{MAX_SOCKET_COUNT, OPERATIONS_PER_SOCKET};

    async fn bind_server() -> (UdpSocket, SocketAddr) {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    fn build_request(counter: u32) -> Vec<u8> {
        let body = RequestBody::GetCluster(RequestId { channel: [1; 8], counter });
        let (operator, node) = (OperatorIndex::ALL[0], NodeId(1));
        RequestPacket { operator, node, cookie: None, priority: None, body }.encode(0)
    }

    fn build_reply(request: &[u8]) -> ReplyPacket {
        let id = RequestPacket::decode(request).unwrap().get_id();
        ReplyPacket { id, body: ReplyBody::Hint(Hint::TooLarge) }
    }

    /// Returns the counter and the source of the request that it has answered.
    async fn answer_request(server: &UdpSocket) -> (u32, SocketAddr) {
        let mut bytes = [0; 64];
        let (length, source) = server.recv_from(&mut bytes).await.unwrap();
        let reply = build_reply(&bytes[..length]);
        server.send_to(&reply.encode(), source).await.unwrap();
        (reply.id.counter, source)
    }

    async fn receive_counter(datagrams: Arc<Datagrams>) -> u32 {
        ReplyPacket::decode(&datagrams.receive().await).unwrap().id.counter
    }

    #[tokio::test]
    async fn concurrent_operations_share_a_bounded_number_of_sockets_and_get_their_own_replies() {
        let ((server, address), pool) = (bind_server().await, Arc::new(SocketPool::new(None)));
        let (mut operations, mut sources) = (Vec::new(), HashSet::new());
        for counter in 0..2000 {
            let datagrams = Arc::new(Datagrams::new(Arc::clone(&pool)));
            datagrams.send(&address.to_string(), &build_request(counter));
            sources.insert(answer_request(&server).await.1);
            operations.push(datagrams);
            let expected_count = operations.len().div_ceil(OPERATIONS_PER_SOCKET);
            assert_eq!(sources.len(), expected_count.min(MAX_SOCKET_COUNT));
        }
        let socket = Arc::downgrade(operations[0].sockets[0].get().unwrap().as_ref().unwrap());
        for (counter, datagrams) in (0..).zip(operations) {
            assert_eq!(receive_counter(datagrams).await, counter);
        }
        assert!(socket.upgrade().unwrap().receivers.lock().is_empty());
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(socket.strong_count(), 0, "an unused socket closes");
    }

    /// The last task stands for an operation whose timer has expired.
    #[test]
    fn operation_gets_its_reply_before_the_task_of_the_socket_has_run() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().event_interval(1).build().unwrap().block_on(async {
            let server = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            let datagrams = Arc::new(Datagrams::new(Arc::new(SocketPool::new(None))));
            datagrams.send(&server.local_addr().unwrap().to_string(), &build_request(7));
            tokio::spawn(async move {
                let mut bytes = [0; 64];
                let (length, source) = server.recv_from(&mut bytes).unwrap();
                server.send_to(&build_reply(&bytes[..length]).encode(), source).unwrap();
            });
            let counter = tokio::spawn(async { receive_counter(datagrams).now_or_never() });
            assert_eq!(counter.await.unwrap(), Some(7));
        });
    }

    #[tokio::test]
    async fn receiver_that_waits_before_the_first_send_gets_the_reply() {
        let (server, address) = bind_server().await;
        let datagrams = Arc::new(Datagrams::new(Arc::new(SocketPool::new(None))));
        let counter = tokio::spawn(receive_counter(Arc::clone(&datagrams)));
        tokio::task::yield_now().await;
        datagrams.send(&address.to_string(), &build_request(7));
        answer_request(&server).await;
        assert_eq!(counter.await.unwrap(), 7);
    }

    #[tokio::test]
    async fn name_whose_first_address_drops_packets_is_reached_by_its_second() {
        let ((silent, silent_address), (server, address)) =
            (bind_server().await, bind_server().await);
        let datagrams = Arc::new(Datagrams::new(Arc::new(SocketPool::new(None))));

        datagrams.send_to_name(&[silent_address, address], &build_request(0));
        datagrams.send_to_name(&[silent_address, address], &build_request(1));
        assert_eq!(answer_request(&server).await.0, 1);
        assert_eq!(receive_counter(Arc::clone(&datagrams)).await, 1);
        datagrams.send_to_name(&[silent_address, address], &build_request(2));
        assert_eq!(answer_request(&server).await.0, 2);

        for expected in [0, 1] {
            assert_eq!(answer_request(&silent).await.0, expected);
        }
        assert!(silent.try_recv(&mut [0; 16]).is_err());
    }
}
