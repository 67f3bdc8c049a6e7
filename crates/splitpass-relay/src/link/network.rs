//! The sockets and HTTPS connections that all links share.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use quinn_udp::{Transmit, UdpSocketState};
use splitpass_client::{NativeOptions, NativePlatform, Platform};
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use splitpass_server::ServerError;
use splitpass_server::service::set_datagram_buffers;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::memory::MemoryLimits;

/// Sockets per address family. A node's kernel assigns each source port to one worker, so many
/// ports spread a link over all workers, and over equal-cost paths.
const SOCKET_COUNT: usize = 64;
/// Holds the burst of replies that follows a stall of the relay or of a node.
const BUFFER_BYTES: usize = 2 << 20;
/// HTTPS requests in progress to one node. It is half of a node's default limit on one source.
const MAX_POST_COUNT: usize = 256;

/// A socket that never fragments a datagram.
pub(super) struct LinkSocket {
    pub(super) socket: UdpSocket,
    pub(super) state: UdpSocketState,
}

pub(crate) struct Network {
    /// The origin of the links' times.
    pub(super) start_time: Instant,
    ipv4_sockets: Vec<Arc<LinkSocket>>,
    ipv6_sockets: Vec<Arc<LinkSocket>>,
    small_reply_carriers: Box<dyn Carriers>,
    large_reply_carriers: Box<dyn Carriers>,
    large_reply_permits: [Arc<Semaphore>; OPERATOR_COUNT],
    /// For each operator, those of requests for small and for large replies.
    post_permits: [[Arc<Semaphore>; 2]; OPERATOR_COUNT],
}

impl Network {
    /// Fails unless the host has sockets of at least one address family.
    pub(crate) fn bind(limits: &MemoryLimits) -> Result<Self, ServerError> {
        let bind_sockets = |address: SocketAddr| -> io::Result<Vec<_>> {
            let bind_socket = |_| {
                let socket = UdpSocket::bind(address)?;
                set_datagram_buffers(&socket, BUFFER_BYTES)?;
                Ok(Arc::new(LinkSocket { state: UdpSocketState::new((&socket).into())?, socket }))
            };
            (0..SOCKET_COUNT).map(bind_socket).collect()
        };
        let ipv6_sockets = bind_sockets((Ipv6Addr::UNSPECIFIED, 0).into()).unwrap_or_default();
        let address = (Ipv4Addr::UNSPECIFIED, 0).into();
        let ipv4_sockets = match bind_sockets(address) {
            Err(reason) if ipv6_sockets.is_empty() => {
                let text = format!("cannot bind {SOCKET_COUNT} UDP ports for the links: {reason}");
                return Err(ServerError::Listen { address, reason: io::Error::other(text) });
            }
            result => result.unwrap_or_default(),
        };
        let options =
            NativeOptions { max_connections_per_operator: MAX_POST_COUNT, ..Default::default() };
        Ok(Self {
            start_time: Instant::now(),
            ipv4_sockets,
            ipv6_sockets,
            small_reply_carriers: NativePlatform::new(options)
                .with_max_response_bytes(MAX_DATAGRAM_BYTES)
                .open_carriers(),
            large_reply_carriers: NativePlatform::new(options).open_carriers(),
            large_reply_permits: std::array::from_fn(|_| {
                Arc::new(Semaphore::new(limits.large_reply_count))
            }),
            post_permits: std::array::from_fn(|_| {
                [(); 2].map(|()| Arc::new(Semaphore::new(limits.post_count)))
            }),
        })
    }

    pub(super) fn iter_sockets(&self) -> impl Iterator<Item = &Arc<LinkSocket>> {
        self.ipv4_sockets.iter().chain(&self.ipv6_sockets)
    }

    /// An error is a loss, which probes and retransmissions handle.
    pub(super) fn send_datagram(&self, destination: SocketAddr, contents: &[u8]) {
        let sockets = if destination.is_ipv4() { &self.ipv4_sockets } else { &self.ipv6_sockets };
        if let Some(socket) = sockets.get(rand::random_range(0..SOCKET_COUNT)) {
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None };
            let _ = socket.state.try_send((&socket.socket).into(), &transmit);
        }
    }

    /// Returns `None` if too many HTTPS requests to `operator` are in progress.
    pub(super) fn acquire_post_permit(
        &self,
        operator: OperatorIndex,
        is_large: bool,
    ) -> Option<OwnedSemaphorePermit> {
        let permits = &self.post_permits[operator.to_offset()][usize::from(is_large)];
        Arc::clone(permits).try_acquire_owned().ok()
    }

    pub(super) async fn reserve_large_reply(
        &self,
        operator: OperatorIndex,
    ) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.large_reply_permits[operator.to_offset()]).acquire_owned().await.ok()
    }

    pub(super) fn post_body(
        &self,
        url: &str,
        body: Vec<u8>,
        is_large: bool,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        match is_large {
            true => self.large_reply_carriers.post(url, body),
            false => self.small_reply_carriers.post(url, body),
        }
    }
}
