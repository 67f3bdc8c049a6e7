//! The TLS handshake of one client connection.

use std::io;
use std::sync::Arc;

use rustls::NamedGroup;
use rustls::server::Acceptor;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::{StartHandshake, TlsStream};

use crate::server::Server;
use crate::tls::PreparedExchange;

/// Starts the ALPN entry that a native client sends on one operation's five connections.
const OPERATION_PREFIX: &[u8] = b"splitpass/";
/// Starts an X25519 key share: the group and the length.
const KEY_SHARE_PREFIX: &[u8] = &[0x00, 0x1d, 0x00, 0x20];

/// Finds the operation's identifier in a `ClientHello`, at a fraction of the cost of parsing it.
pub(super) fn find_operation_id(hello: &[u8]) -> Option<&[u8; 8]> {
    find_after_prefix(hello, OPERATION_PREFIX)
}

/// `first_bytes` have been read from `socket` already.
pub(super) async fn accept_tls(
    server: &Server,
    mut socket: mio::net::TcpStream,
    first_bytes: Vec<u8>,
) -> io::Result<TlsStream<TcpStream>> {
    let mut acceptor = Acceptor::default();
    let mut unread_bytes = &first_bytes[..];
    while !unread_bytes.is_empty() && acceptor.read_tls(&mut unread_bytes)? > 0 {}
    let accepted = acceptor.accept().map_err(|(error, mut alert)| {
        let _ = alert.write_all(&mut socket);
        io::Error::other(error)
    })?;
    let socket = TcpStream::from_std(socket.into())?;
    let handshake = match accepted {
        Some(accepted) => StartHandshake::from_parts(accepted, socket),
        None => Box::pin(LazyConfigAcceptor::new(acceptor, socket)).await?,
    };

    let hello = handshake.client_hello();
    let is_native =
        hello.alpn().into_iter().flatten().any(|name| name.starts_with(OPERATION_PREFIX));
    let prefers_x25519 = matches!(hello.named_groups(), Some([NamedGroup::X25519, ..]));
    // rustls does not expose key shares. A false match wastes the result, which is bound to the key.
    let exchange = match find_after_prefix(&first_bytes, KEY_SHARE_PREFIX) {
        Some(peer_key) if prefers_x25519 => PreparedExchange::compute(*peer_key).await,
        _ => PreparedExchange::default(),
    };
    drop(first_bytes);
    let config = {
        let tls = server.tls.borrow();
        Arc::clone(if is_native { &tls.pinned_config } else { &tls.public_config })
    };
    exchange.offer_during(|| handshake.into_stream(config)).await
}

fn find_after_prefix<'a, const N: usize>(bytes: &'a [u8], prefix: &[u8]) -> Option<&'a [u8; N]> {
    let offset = bytes.windows(prefix.len()).position(|window| window == prefix)?;
    bytes[offset + prefix.len()..].first_chunk()
}
