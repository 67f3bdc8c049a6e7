//! One client connection: its handshake, its timeouts and the detection of a departed client.

use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use super::{reset_connection, service};
use crate::monitoring::ConnectionResult;
use crate::server::Server;

/// Bounds the head of a request.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// Starts the ALPN entry that a native client sends on its connections to all five operators.
const GROUP_PROTOCOL_PREFIX: &[u8] = b"splitpass/";

/// What the transport, the request handler and the timer of one connection share.
pub(super) struct Connection {
    pub(super) server: Arc<Server>,
    pub(super) address: IpAddr,
    pub(super) progress: Mutex<Progress>,
}

pub(super) struct Progress {
    pub(super) phase: Phase,
    /// The client has closed or reset the connection.
    pub(super) is_closed: bool,
    pub(super) has_served_start: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Phase {
    Idle {
        since: Instant,
    },
    ReceivingHead {
        since: Instant,
    },
    /// A request handler exists. It applies its own timeout to the body.
    Handling,
}

/// Reports reads to [`Progress`], and hides the end of the stream from hyper while a handler exists.
///
/// hyper would drop the handler, perhaps before its first poll. But a client may send `KE3` and exit,
/// so the handler decides: hyper polls it after every read, and it then sees `is_closed`.
struct ObservedStream {
    stream: TlsStream<TcpStream>,
    connection: Arc<Connection>,
}

pub(super) async fn serve_connection(server: Arc<Server>, stream: TcpStream, address: IpAddr) {
    let request_timeout = server.config.limits.get_request_timeout();
    let mut timer = pin!(tokio::time::sleep(request_timeout));
    let stream = tokio::select! {
        biased;
        stream = accept_tls(&server, stream, address) => stream,
        () = &mut timer => {
            server.metrics.record_connection(ConnectionResult::HandshakeTimeout);
            None
        }
    };
    let Some(stream) = stream else { return };

    let phase = Phase::Idle { since: Instant::now() };
    let progress = Mutex::new(Progress { phase, is_closed: false, has_served_start: false });
    let connection = Arc::new(Connection { server, address, progress });
    let stream = TokioIo::new(ObservedStream { stream, connection: Arc::clone(&connection) });
    let service = service_fn(|request| service::begin_request(&connection, request));
    let mut http = pin!(
        http1::Builder::new()
            .header_read_timeout(None)
            .auto_date_header(false)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(stream, service)
    );
    // One timer per connection, not per request: it fires at most `request_timeout` apart.
    loop {
        tokio::select! {
            biased;
            _ = &mut http => return,
            () = &mut timer => {}
        }
        let now = Instant::now();
        match connection.get_deadline(request_timeout) {
            Some(deadline) if deadline <= now => return,
            Some(deadline) => timer.as_mut().reset(deadline.min(now + request_timeout)),
            None => timer.as_mut().reset(now + request_timeout),
        }
    }
}

async fn accept_tls(
    server: &Server,
    stream: TcpStream,
    address: IpAddr,
) -> Option<TlsStream<TcpStream>> {
    let record_failure = |error: io::Error| {
        tracing::debug!(%address, %error, "TLS handshake failed");
        server.metrics.record_connection(ConnectionResult::HandshakeFailed);
    };
    // After a pause, the backlog holds mostly connections whose clients have left.
    if stream.ready(Interest::READABLE).await.map_err(record_failure).ok()?.is_read_closed() {
        server.metrics.record_connection(ConnectionResult::Abandoned);
        return None;
    }
    let acceptor = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), stream);
    let handshake = acceptor.await.map_err(record_failure).ok()?;
    let group = (handshake.client_hello().alpn())
        .and_then(|mut protocols| protocols.find(|name| name.starts_with(GROUP_PROTOCOL_PREFIX)));
    let should_shed = match (group, address.to_canonical()) {
        (Some(group), _) => server.overload.should_shed_connection(group),
        (None, IpAddr::V4(address)) => server.overload.should_shed_connection(&address.octets()),
        (None, IpAddr::V6(address)) => {
            server.overload.should_shed_connection(&address.octets()[..8])
        }
    };
    if should_shed {
        reset_connection(server, handshake.io, ConnectionResult::Shed);
        return None;
    }
    let config = {
        let tls = server.tls.borrow();
        Arc::clone(if group.is_some() { &tls.pinned_config } else { &tls.public_config })
    };
    let stream = handshake.into_stream(config).await.map_err(record_failure).ok()?;
    server.metrics.record_connection(ConnectionResult::Established);
    Some(stream)
}

impl Connection {
    fn get_deadline(&self, request_timeout: Duration) -> Option<Instant> {
        let idle_timeout = self.server.config.limits.get_idle_timeout();
        match self.progress.lock().phase {
            Phase::Idle { since } if self.server.client_connections.is_nearly_full() => {
                Some(since + idle_timeout.min(request_timeout))
            }
            Phase::Idle { since } => Some(since + idle_timeout),
            Phase::ReceivingHead { since } => Some(since + request_timeout),
            Phase::Handling => None,
        }
    }
}

impl AsyncRead for ObservedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let result = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        let mut progress = self.connection.progress.lock();
        progress.is_closed |= result.is_err() || buffer.filled().len() == previous_length;
        match progress.phase {
            Phase::Handling if progress.is_closed => return Poll::Pending,
            Phase::Idle { .. } => progress.phase = Phase::ReceivingHead { since: Instant::now() },
            _ => {}
        }
        Poll::Ready(result)
    }
}

impl AsyncWrite for ObservedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.connection.progress.lock().is_closed {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
