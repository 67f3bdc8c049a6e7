//! The TLS handshake of one client connection.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use super::reset_connection;
use crate::monitoring::ConnectionResult;
use crate::server::Server;

/// Starts the ALPN entry that a native client sends on its connections to all five operators.
const GROUP_PROTOCOL_PREFIX: &[u8] = b"splitpass/";

pub(super) async fn accept_tls(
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
