//! UDP for clients: one socket per worker.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use splitpass_protocol::transport::link::LINK_VERSION;
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, ReplyBody, ReplyPacket, RequestBody, RequestPacket,
};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::ingress::{Origin, SourceClass};
use crate::monitoring::PacketResult;
use crate::overload::requeue_task;
use crate::relay_link::LinkCarrier;
use crate::server::Server;

/// Holds the datagrams of one source that the kernel has coalesced.
const RECEIVE_BUFFER_BYTES: usize = (1 << 16) + 64;
/// The most batches read in one pass through the run queue. It far exceeds what a pass serves, so a
/// backlog forms in the overload queue, which knows priorities, and not in the socket.
const MAX_BATCHES_PER_PASS: usize = 32;
/// A datagram that waited longer in the socket has been retransmitted, or its client has left.
const MAX_SOCKET_DELAY: Duration = Duration::from_secs(1);

/// A worker's socket.
pub(crate) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// The way back to the sender of a datagram.
#[derive(Clone)]
pub(crate) struct ReturnPath {
    socket: Arc<DatagramSocket>,
    pub(crate) remote_address: SocketAddr,
    /// A client ignores a reply from any other of this machine's addresses.
    local_address: Option<IpAddr>,
}

impl DatagramSocket {
    /// Registers `socket` with the current runtime.
    pub(crate) fn new(socket: std::net::UdpSocket) -> io::Result<Arc<Self>> {
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Arc::new(Self { socket: UdpSocket::from_std(socket)?, state }))
    }
}

impl ReturnPath {
    /// Drops the datagram if the socket's buffer is full, as a router would.
    pub(crate) fn send(&self, contents: &[u8]) {
        let (destination, src_ip) = (self.remote_address, self.local_address);
        let transmit = Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
        if let Err(error) = self.socket.state.try_send((&self.socket.socket).into(), &transmit) {
            tracing::debug!(%destination, %error, "cannot send a datagram");
        }
    }
}

/// Serves the datagrams of `socket` on the calling worker.
pub(crate) async fn serve_datagrams(server: Arc<Server>, socket: Arc<DatagramSocket>) {
    let mut storage = vec![0; BATCH_SIZE * RECEIVE_BUFFER_BYTES];
    let mut buffers: Vec<_> =
        storage.chunks_mut(RECEIVE_BUFFER_BYTES).map(IoSliceMut::new).collect();
    let mut metadata = [RecvMeta::default(); BATCH_SIZE];
    while socket.socket.readable().await.is_ok() {
        for _ in 0..MAX_BATCHES_PER_PASS {
            let receive =
                || socket.state.recv((&socket.socket).into(), &mut buffers, &mut metadata);
            let Ok(count) = socket.socket.try_io(Interest::READABLE, receive) else { break };
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            for (buffer, metadata) in buffers.iter().zip(&metadata[..count]) {
                let is_stale = metadata.timestamp.is_some_and(|time| time + MAX_SOCKET_DELAY < now);
                for bytes in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                    let path = ReturnPath {
                        socket: Arc::clone(&socket),
                        remote_address: metadata.addr,
                        local_address: metadata.dst_ip,
                    };
                    handle_datagram(&server, bytes, path, is_stale);
                }
            }
        }
        requeue_task().await;
    }
}

fn handle_datagram(server: &Arc<Server>, bytes: &[u8], path: ReturnPath, is_stale: bool) {
    if bytes.first() == Some(&LINK_VERSION) && bytes.len() <= MAX_DATAGRAM_BYTES {
        let (address, carrier) = (path.remote_address.ip(), LinkCarrier::Datagram { is_stale });
        return server.serve_link_message(bytes, address, carrier, move |reply| path.send(&reply));
    }
    let packet = (bytes.len() <= MAX_DATAGRAM_BYTES).then(|| RequestPacket::decode(bytes).ok());
    let Some(packet) = packet.flatten() else {
        return server.metrics.record_packet(SourceClass::Unvalidated, PacketResult::Malformed);
    };
    let address = path.remote_address.ip().to_canonical();
    let (class, max_length) = match packet.cookie {
        Some(cookie) if server.cookies.verify(address, &cookie) => {
            (SourceClass::Validated, MAX_DATAGRAM_BYTES)
        }
        _ => (SourceClass::Unvalidated, bytes.len()),
    };
    let RequestBody::Sealed(sealed) = &packet.body else {
        // `cluster.json` never fits, so no client asks for it this way.
        return server.metrics.record_packet(class, PacketResult::Malformed);
    };
    // A late finish still frees guess budget. A late start would only spend it.
    if is_stale && !server.node.has_channel(sealed) {
        return server.metrics.record_packet(class, PacketResult::Stale);
    }
    let cookies = Arc::clone(&server.cookies);
    server.submit_packet(packet, Origin { address, class }, move |reply| {
        let issue_hint = || Hint::Cookie(cookies.issue(address));
        if let Some(bytes) = reply.and_then(|reply| encode_within(reply, max_length, issue_hint)) {
            path.send(&bytes);
        }
    });
}

/// Encodes `reply`, or else a hint that says how to get it, in at most `max_length` bytes.
fn encode_within(
    reply: ReplyPacket,
    max_length: usize,
    issue_cookie: impl FnOnce() -> Hint,
) -> Option<Vec<u8>> {
    let mut bytes = reply.encode();
    if bytes.len() > max_length {
        let hint = if bytes.len() > MAX_DATAGRAM_BYTES { Hint::TooLarge } else { issue_cookie() };
        bytes = ReplyPacket { id: reply.id, body: ReplyBody::Hint(hint) }.encode();
    }
    (bytes.len() <= max_length).then_some(bytes)
}
