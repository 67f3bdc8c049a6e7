//! HTTPS for clients, and plain HTTP for the proxies that terminate it.

mod client_hello;
mod connection;
mod head;
pub(crate) mod proxy;
mod response;

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::SockRef;
use splitpass_node::Ingress;
use splitpass_node::admission::{
    Origin, Rank, SourceClass, SourcePermit, Verdict, contains_address,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;

use self::client_hello::{peek_protocol, wait_for_protocol};
use self::connection::{Peer, serve_requests};
use self::proxy::read_proxy_header;
use crate::ServerError;
use crate::metrics::ConnectionResult;
use crate::sockets::{ConnectionPermit, accept_connection, bind_listeners, is_closed_by_peer};
use crate::state::Server;

/// The first byte of a TLS handshake. No HTTP request begins with it.
const TLS_HANDSHAKE_RECORD: u8 = 22;
/// Of a connection's unread input, and of its unsent output. By default the kernel keeps megabytes.
const SOCKET_QUEUE_BYTES: u32 = 16 << 10;

/// A connection that has a slot, and has not begun its handshake.
struct Accepted {
    socket: TcpStream,
    permit: ConnectionPermit,
}

/// As `bind_listeners`, and bounds the kernel's buffers of each accepted connection.
pub fn bind_client_listeners(
    address: SocketAddr,
    count: usize,
    backlog: i32,
) -> Result<Vec<std::net::TcpListener>, ServerError> {
    let listeners = bind_listeners(address, count, backlog)?;
    for socket in listeners.iter().map(SockRef::from) {
        socket.set_recv_buffer_size(SOCKET_QUEUE_BYTES as usize).map_err(ServerError::Runtime)?;
        // A small send buffer would also bound the bytes in flight, and so slow a large download.
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(SOCKET_QUEUE_BYTES).map_err(ServerError::Runtime)?;
    }
    Ok(listeners)
}

/// Serves the connections of `listener` on the calling worker.
///
/// A refusal must cost far less than a login, so it comes before the socket has a task or is
/// registered with the runtime.
pub(crate) async fn serve_clients(server: Arc<Server>, listener: AsyncFd<TcpListener>) {
    loop {
        tokio::task::unconstrained(async {
            for _ in 0..server.admission.get_accept_limit() {
                let accept = || listener.async_io(Interest::READABLE, TcpListener::accept);
                let (socket, address) = accept_connection(accept).await;
                start_connection(&server, socket, address.ip().to_canonical());
            }
        })
        .await;
        // As the queue's task does, so that the two alternate.
        tokio::task::yield_now().await;
    }
}

fn start_connection(server: &Arc<Server>, socket: TcpStream, address: IpAddr) {
    let Some(permit) = server.client_connections.try_acquire() else {
        return refuse_connection(server, &socket, ConnectionResult::TooMany);
    };
    let accepted = Accepted { socket, permit };
    if contains_address(&server.config.rate_limit.proxy_protocol_sources, address) {
        tokio::spawn(accepted.admit_proxied_source(Arc::clone(server), address));
    } else {
        accepted.admit_source(server, address);
    }
}

fn refuse_connection(server: &Server, socket: &TcpStream, result: ConnectionResult) {
    server.metrics.record_connection(result);
    // A reset leaves no state in the kernel.
    let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
}

impl Accepted {
    async fn admit_proxied_source(self, server: Arc<Server>, proxy_address: IpAddr) {
        let Self { socket, permit } = self;
        let read_header = async {
            let mut socket = tokio::net::TcpStream::from_std(socket.into())?;
            let address = read_proxy_header(&mut socket).await?;
            io::Result::Ok((TcpStream::from_std(socket.into_std()?), address))
        };
        let deadline = Instant::now() + server.config.limits.get_request_timeout();
        match timeout_at(deadline, read_header).await.map_err(io::Error::from).flatten() {
            Ok((socket, address)) => {
                Self { socket, permit }.admit_source(&server, address.unwrap_or(proxy_address));
            }
            Err(error) => {
                tracing::debug!(%proxy_address, %error, "no valid PROXY header");
                server.metrics.record_connection(ConnectionResult::InvalidProxyHeader);
            }
        }
    }

    fn admit_source(self, server: &Arc<Server>, address: IpAddr) {
        if contains_address(&server.config.rate_limit.trusted_proxies, address) {
            return self.spawn(
                server,
                Peer { address, is_trusted_proxy: true, is_admitted: false },
                None,
            );
        }
        let Some((rank, source_permit)) =
            server.admission.admit_connection(address, server.node.get_now())
        else {
            return refuse_connection(server, &self.socket, ConnectionResult::RateLimited);
        };
        // In an overload most clients leave while they wait in the kernel's queue.
        if is_closed_by_peer(&self.socket) {
            return refuse_connection(server, &self.socket, ConnectionResult::Abandoned);
        }
        // Without a backlog the order does not matter, so a token is neither read nor charged.
        match server.admission.get_load().has_backlog.then(|| peek_protocol(&self.socket)) {
            Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => {
                let server = Arc::clone(server);
                tokio::spawn(async move {
                    let Ok((socket, protocol)) = wait_for_protocol(self.socket).await else {
                        return server.metrics.record_connection(ConnectionResult::Shed);
                    };
                    let connection = Self { socket, permit: self.permit };
                    connection.enqueue_handshake(&server, address, rank, protocol, source_permit);
                });
            }
            result => {
                let protocol = result.and_then(Result::ok).flatten();
                self.enqueue_handshake(server, address, rank, protocol, source_permit);
            }
        }
    }

    fn enqueue_handshake(
        self,
        server: &Arc<Server>,
        address: IpAddr,
        mut rank: Rank,
        priority_protocol: Option<Vec<u8>>,
        source_permit: Option<SourcePermit>,
    ) {
        if let Some(protocol) = priority_protocol {
            rank = server.admission.rank_handshake(rank, &protocol, server.node.get_now());
        }
        let peer = Peer { address, is_trusted_proxy: false, is_admitted: true };
        let job = |server: &Arc<Server>, verdict: Verdict| match verdict {
            Ok(_) => self.spawn(server, peer, source_permit),
            Err(_) => refuse_connection(server, &self.socket, ConnectionResult::Shed),
        };
        server.enqueue_job(rank, Origin { address, class: SourceClass::Validated }, job);
        server.wake_workers();
    }

    fn spawn(self, server: &Arc<Server>, peer: Peer, source_permit: Option<SourcePermit>) {
        let (Self { socket, permit }, server) = (self, Arc::clone(server));
        tokio::spawn(async move {
            let address = peer.address;
            if let Err(error) = serve_connection(&server, socket, peer).await {
                tracing::debug!(%address, %error, "TLS handshake failed");
                server.metrics.record_connection(match error.kind() {
                    ErrorKind::TimedOut => ConnectionResult::HandshakeTimeout,
                    ErrorKind::UnexpectedEof => ConnectionResult::Abandoned,
                    _ => ConnectionResult::HandshakeFailed,
                });
            }
            drop((permit, source_permit));
        });
    }
}

/// Fails only before the connection is established.
async fn serve_connection(server: &Arc<Server>, socket: TcpStream, peer: Peer) -> io::Result<()> {
    let socket = tokio::net::TcpStream::from_std(socket.into())?;
    let deadline = Instant::now() + server.config.limits.get_request_timeout();
    let mut first_byte = [TLS_HANDSHAKE_RECORD];
    if peer.is_trusted_proxy {
        timeout_at(deadline, socket.peek(&mut first_byte)).await??;
    }
    if first_byte == [TLS_HANDSHAKE_RECORD] {
        let acceptor = TlsAcceptor::from(Arc::clone(&server.tls.borrow().client_config));
        let stream = timeout_at(deadline, acceptor.accept(socket)).await??;
        serve_requests(server, stream, peer).await;
    } else {
        serve_requests(server, socket, peer).await;
    }
    Ok(())
}
