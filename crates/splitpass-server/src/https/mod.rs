//! HTTPS for clients.

mod connection;
mod handshake;
pub(crate) mod request;
mod response;

use std::io::{ErrorKind, Read};
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;

use mio::net::{TcpListener, TcpStream};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use self::connection::Connection;
use self::handshake::{accept_tls, find_operation_id};
use crate::monitoring::ConnectionResult;
use crate::overload::requeue_task;
use crate::rate_limit::SourcePermit;
use crate::server::Server;
use crate::sockets::{ConnectionPermit, accept_connection};

/// The most connections accepted in one pass through the run queue. It exceeds what a worker can
/// serve within the target delay, so a backlog forms in the run queue, where it is measured.
const MAX_ACCEPTS_PER_PASS: usize = 1024;
/// Holds a browser's `ClientHello` with a post-quantum key share.
const FIRST_READ_BYTES: usize = 4096;

/// Serves the connections of `listener` on the calling worker.
///
/// A refusal must cost far less than a login, so it comes before the socket has a task or is
/// registered with the runtime.
pub(crate) async fn serve_clients(server: Arc<Server>, listener: AsyncFd<TcpListener>) {
    let mut buffer = [0; FIRST_READ_BYTES];
    loop {
        tokio::task::unconstrained(async {
            for _ in 0..MAX_ACCEPTS_PER_PASS {
                let accept = || listener.async_io(Interest::READABLE, TcpListener::accept);
                let (socket, address) = accept_connection(accept).await;
                start_connection(&server, socket, address.ip().to_canonical(), &mut buffer);
            }
        })
        .await;
        requeue_task().await;
    }
}

fn start_connection(server: &Arc<Server>, socket: TcpStream, address: IpAddr, buffer: &mut [u8]) {
    // On Linux the listener reports a connection only once its first bytes have arrived.
    let first_bytes = match (&socket).read(buffer) {
        Ok(length @ 1..) => &buffer[..length],
        Err(error) if error.kind() == ErrorKind::WouldBlock => &[],
        _ => return server.metrics.record_connection(ConnectionResult::Abandoned),
    };
    match admit_connection(server, address, first_bytes) {
        Ok(permits) => {
            let (server, first_bytes) = (Arc::clone(server), first_bytes.to_vec());
            tokio::spawn(async move {
                serve_connection(&server, socket, address, first_bytes).await;
                drop(permits);
            });
        }
        Err(result) => {
            server.metrics.record_connection(result);
            // A reset tells the client to give up. After an orderly close it retries.
            if matches!(result, ConnectionResult::RateLimited) || server.overload.is_persistent() {
                let _ = SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO));
            }
        }
    }
}

fn admit_connection(
    server: &Server,
    address: IpAddr,
    first_bytes: &[u8],
) -> Result<(ConnectionPermit, Option<SourcePermit>), ConnectionResult> {
    if server.overload.should_shed_connection(&server.node, address, find_operation_id(first_bytes))
    {
        return Err(ConnectionResult::Shed);
    }
    let limiter = server.rate_limiter.as_ref().filter(|limiter| !limiter.is_trusted_proxy(address));
    let source_permit = limiter
        .map(|limiter| limiter.admit_connection(address).ok_or(ConnectionResult::RateLimited))
        .transpose()?;
    Ok((server.client_connections.try_acquire().ok_or(ConnectionResult::TooMany)?, source_permit))
}

async fn serve_connection(
    server: &Server,
    socket: TcpStream,
    address: IpAddr,
    first_bytes: Vec<u8>,
) {
    // After a pause, the backlog holds mostly connections whose clients have left.
    if !socket
        .peek(&mut [0])
        .map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |length| length > 0)
    {
        return server.metrics.record_connection(ConnectionResult::Abandoned);
    }
    let mut timer = pin!(tokio::time::sleep(server.config.limits.get_request_timeout()));
    let mut result = tokio::select! {
        biased;
        result = accept_tls(server, socket, first_bytes) => result,
        () = &mut timer => return server.metrics.record_connection(ConnectionResult::HandshakeTimeout),
    };
    match &mut result {
        Ok(stream) => {
            server.metrics.record_connection(ConnectionResult::Established);
            let _ = Connection::new(server, stream, address).serve_requests(timer).await;
        }
        Err(error) => {
            tracing::debug!(%address, %error, "TLS handshake failed");
            server.metrics.record_connection(ConnectionResult::HandshakeFailed);
        }
    }
}
