//! The UDP sockets that a platform's operations share. Each reply finds its operation by its identifier.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use splitpass_protocol::transport::{MAX_DATAGRAM_BYTES, ReplyPacket, RequestId};
use tokio::net::UdpSocket;
use tokio::runtime::{self, Handle};
use tokio::sync::mpsc;
use tokio::task::coop::cooperative;

/// The most sockets per address family and Tokio runtime. Together they buffer some thousands of replies.
pub(crate) const MAX_SOCKET_COUNT: usize = 16;
/// The replies of this many operations fit a socket's default buffer.
pub(crate) const OPERATIONS_PER_SOCKET: usize = 16;
/// The operating system may grant less.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;
/// The most datagrams that one call reads, so that a flood cannot starve other tasks.
const MAX_DISPATCH_COUNT: usize = 256;
/// A socket that no operation uses closes within this time, so its port links no later operation.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Takes one operation's datagrams and their sources.
pub(crate) type Receiver = mpsc::Sender<(SocketAddr, Vec<u8>)>;

/// A socket belongs to the runtime that polls it. The other fields are `is_ipv6` and an index.
type SocketKey = (runtime::Id, bool, usize);

pub(crate) struct SocketPool {
    source_address: Option<IpAddr>,
    sockets: Mutex<HashMap<SocketKey, Weak<SharedSocket>>>,
}

pub(crate) struct SharedSocket {
    socket: UdpSocket,
    pub receivers: Mutex<HashMap<RequestId, Receiver>>,
}

impl SocketPool {
    pub fn new(source_address: Option<IpAddr>) -> Self {
        Self { source_address, sockets: Mutex::default() }
    }

    /// Returns the first socket with room that can send to `address`, or else a random one. Opens it if necessary.
    pub fn select_socket(&self, address: SocketAddr) -> io::Result<Arc<SharedSocket>> {
        let (runtime, mut sockets) = (Handle::current().id(), self.sockets.lock());
        let build_key = |index| (runtime, address.is_ipv6(), index);
        // The socket's task holds one reference.
        let has_room = |key: &SocketKey| {
            sockets.get(key).is_none_or(|socket| socket.strong_count() <= OPERATIONS_PER_SOCKET)
        };
        let key = ((0..MAX_SOCKET_COUNT).map(build_key).find(has_room))
            .unwrap_or_else(|| build_key(rand::random_range(0..MAX_SOCKET_COUNT)));
        if let Some(socket) = sockets.get(&key).and_then(Weak::upgrade) {
            return Ok(socket);
        }
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES).ok();
        if let Some(address) = self.source_address {
            socket.bind(&SocketAddr::from((address, 0)).into())?;
        }
        let socket = UdpSocket::from_std(socket.into())?;
        let socket = Arc::new(SharedSocket { socket, receivers: Mutex::default() });
        sockets.retain(|_, socket| socket.strong_count() > 0);
        sockets.insert(key, Arc::downgrade(&socket));
        tokio::spawn(run_socket(Arc::clone(&socket)));
        Ok(socket)
    }
}

impl SharedSocket {
    /// Returns whether the operating system took the datagram.
    pub fn send_to(&self, address: SocketAddr, datagram: &[u8]) -> bool {
        // Tokio's own call would fail until its reactor has reported a new socket as writable.
        SockRef::from(&self.socket).send_to(datagram, &address.into()).is_ok()
    }

    /// Passes the datagrams that have arrived to their operations. It makes no system call unless the
    /// runtime has found the socket readable.
    pub fn dispatch_datagrams(&self) {
        let mut bytes = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..MAX_DISPATCH_COUNT {
            // Windows reports ICMP messages as errors. They leave the socket readable.
            let Ok((length, source)) = self.socket.try_recv_from(&mut bytes) else { return };
            if let Ok(id) = ReplyPacket::decode_id(&bytes[..length])
                && let Some(receiver) = self.receivers.lock().get(&id)
            {
                // A full queue is a loss.
                receiver.try_send((source, bytes[..length].to_vec())).ok();
            }
        }
    }

    async fn receive_datagrams(&self) {
        while cooperative(self.socket.readable()).await.is_ok() {
            self.dispatch_datagrams();
        }
    }
}

/// Receives until no operation holds `socket`.
async fn run_socket(mut socket: Arc<SharedSocket>) {
    loop {
        tokio::time::timeout(IDLE_TIMEOUT, socket.receive_datagrams()).await.ok();
        match Arc::try_unwrap(socket) {
            Ok(_) => return,
            Err(shared) => socket = shared,
        }
    }
}
