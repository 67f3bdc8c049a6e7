//! One operation's UDP sockets, and the resolution of the names that it sends to.

use std::collections::HashMap;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::time::Instant;

/// How long a resolved name is used.
const NAME_LIFETIME: Duration = Duration::from_secs(60);
/// The most addresses of one name that get a datagram.
const MAX_ADDRESS_COUNT: usize = 4;
/// The most reply sources that one operation remembers.
const MAX_SOURCE_COUNT: usize = 32;

/// Recently resolved names, with the time of their resolution.
#[derive(Default)]
pub(crate) struct NameCache(Mutex<HashMap<String, Resolution>>);

type Resolution = (Instant, Arc<[SocketAddr]>);

/// An operation has its own source port, so nobody can link two operations by it.
pub(crate) struct Datagrams {
    names: Arc<NameCache>,
    source_address: Option<SocketAddr>,
    /// For IPv4 and IPv6, each created at its first use.
    sockets: [OnceLock<Option<UdpSocket>>; 2],
    /// Wakes the receiver when a socket is created.
    receiver: AtomicWaker,
    /// The addresses behind host names that have been sent to, and whether each has replied.
    named_addresses: Mutex<Vec<(SocketAddr, bool)>>,
}

impl Datagrams {
    pub fn new(names: Arc<NameCache>, source_address: Option<SocketAddr>) -> Self {
        Self {
            names,
            source_address,
            sockets: Default::default(),
            receiver: AtomicWaker::new(),
            named_addresses: Mutex::default(),
        }
    }

    pub fn send(self: &Arc<Self>, address: &str, datagram: &[u8]) {
        if let Ok(address) = address.parse() {
            self.send_to(address, datagram);
        } else if let Some(addresses) = self.names.get(address) {
            self.send_to_name(&addresses, datagram);
        } else {
            let (datagrams, name, datagram) =
                (Arc::clone(self), address.to_owned(), datagram.to_vec());
            tokio::spawn(async move {
                if let Some(addresses) = datagrams.names.resolve(name).await {
                    datagrams.send_to_name(&addresses, &datagram);
                }
            });
        }
    }

    pub async fn receive(self: Arc<Self>) -> Vec<u8> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// Sends to an address that has replied. Before any has, the first datagram goes to the first
    /// address that has a route, and later ones to all: the first may drop packets.
    fn send_to_name(&self, addresses: &[SocketAddr], datagram: &[u8]) {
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
            .get_or_init(|| self.create_socket(Domain::for_address(address)).ok());
        self.receiver.wake();
        // Tokio's own call would fail until its reactor has reported a new socket as writable.
        socket
            .as_ref()
            .is_some_and(|it| SockRef::from(it).send_to(datagram, &address.into()).is_ok())
    }

    fn create_socket(&self, domain: Domain) -> std::io::Result<UdpSocket> {
        let socket = Socket::new(domain, Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        if let Some(address) = self.source_address {
            socket.bind(&address.into())?;
        }
        UdpSocket::from_std(socket.into())
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Vec<u8>> {
        self.receiver.register(context.waker());
        let mut bytes = [MaybeUninit::uninit(); MAX_DATAGRAM_BYTES];
        for socket in self.sockets.iter().filter_map(|socket| socket.get()?.as_ref()) {
            let mut buffer = ReadBuf::uninit(&mut bytes);
            match socket.poll_recv_from(context, &mut buffer) {
                Poll::Ready(Ok(source)) => {
                    let mut used = self.named_addresses.lock();
                    used.iter_mut()
                        .for_each(|(address, has_replied)| *has_replied |= *address == source);
                    return Poll::Ready(buffer.filled().to_vec());
                }
                // Windows reports ICMP messages as errors. They say nothing about an operator.
                Poll::Ready(Err(_)) => context.waker().wake_by_ref(),
                Poll::Pending => {}
            }
        }
        Poll::Pending
    }
}

impl NameCache {
    fn get(&self, name: &str) -> Option<Arc<[SocketAddr]>> {
        let names = self.0.lock();
        let (time, addresses) = names.get(name)?;
        (time.elapsed() < NAME_LIFETIME).then(|| Arc::clone(addresses))
    }

    async fn resolve(&self, name: String) -> Option<Arc<[SocketAddr]>> {
        let addresses = tokio::net::lookup_host(&name).await.ok()?;
        let addresses: Arc<[_]> = addresses.take(MAX_ADDRESS_COUNT).collect();
        let mut names = self.0.lock();
        names.retain(|_, (time, _)| time.elapsed() < NAME_LIFETIME);
        names.insert(name, (Instant::now(), Arc::clone(&addresses)));
        Some(addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn bind_server(address: &str) -> (UdpSocket, SocketAddr) {
        let socket = UdpSocket::bind(address).await.unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    /// Returns the datagram that it has echoed.
    async fn echo_datagram(server: &UdpSocket) -> Vec<u8> {
        let mut bytes = [0; 16];
        let (length, source) = server.recv_from(&mut bytes).await.unwrap();
        server.send_to(&bytes[..length], source).await.unwrap();
        bytes[..length].to_vec()
    }

    #[tokio::test]
    async fn receiver_that_waits_before_the_first_send_gets_the_reply() {
        let (server, address) = bind_server("127.0.0.1:0").await;
        let datagrams = Arc::new(Datagrams::new(Arc::default(), None));
        let reply = tokio::spawn(Arc::clone(&datagrams).receive());
        tokio::task::yield_now().await;
        datagrams.send(&address.to_string(), b"one");
        echo_datagram(&server).await;
        assert_eq!(reply.await.unwrap(), b"one");
    }

    #[tokio::test]
    async fn name_whose_first_address_drops_packets_is_reached_by_its_second() {
        let (silent, silent_address) = bind_server("127.0.0.1:0").await;
        let (server, address) = bind_server("127.0.0.1:0").await;
        let names = Arc::new(NameCache::default());
        let entry = (Instant::now(), [silent_address, address].into());
        names.0.lock().insert("node.test:1".to_owned(), entry);
        let datagrams = Arc::new(Datagrams::new(names, None));

        datagrams.send("node.test:1", b"first");
        datagrams.send("node.test:1", b"again");
        assert_eq!(echo_datagram(&server).await, b"again");
        assert_eq!(Arc::clone(&datagrams).receive().await, b"again");
        datagrams.send("node.test:1", b"next");
        assert_eq!(echo_datagram(&server).await, b"next");

        for expected in [b"first", b"again"] {
            assert_eq!(echo_datagram(&silent).await, expected);
        }
        assert!(silent.try_recv(&mut [0; 16]).is_err());
    }
}
