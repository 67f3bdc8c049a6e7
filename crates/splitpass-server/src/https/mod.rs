//! HTTPS for clients.

mod connection;
mod handshake;
mod request;
mod response;

use std::net::IpAddr;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};

use self::connection::Connection;
use crate::monitoring::ConnectionResult;
use crate::overload::requeue_task;
use crate::server::Server;
use crate::sockets::accept_connection;

/// The most connections accepted in one pass through the run queue. It exceeds what a worker can
/// serve within the target delay, so a backlog forms in the run queue, where it is measured.
const MAX_ACCEPTS_PER_PASS: usize = 1024;

/// Serves the connections of `listener` on the calling worker.
pub(crate) async fn serve_clients(server: Arc<Server>, listener: TcpListener) {
    loop {
        tokio::task::unconstrained(async {
            for _ in 0..MAX_ACCEPTS_PER_PASS {
                let (stream, address) = accept_connection(&listener).await;
                if let Err((stream, result)) = admit_connection(&server, stream, address.ip()) {
                    reset_connection(&server, stream, result);
                }
            }
        })
        .await;
        requeue_task().await;
    }
}

fn admit_connection(
    server: &Arc<Server>,
    stream: TcpStream,
    address: IpAddr,
) -> Result<(), (TcpStream, ConnectionResult)> {
    let limiter = server.rate_limiter.as_ref().filter(|limiter| !limiter.is_trusted_proxy(address));
    let source_permit = limiter.map(|limiter| limiter.admit_connection(address));
    if let Some(None) = source_permit {
        return Err((stream, ConnectionResult::RateLimited));
    }
    let Some(permit) = server.client_connections.try_acquire() else {
        return Err((stream, ConnectionResult::TooMany));
    };
    let server = Arc::clone(server);
    tokio::spawn(async move {
        serve_connection(&server, stream, address).await;
        drop((permit, source_permit));
    });
    Ok(())
}

async fn serve_connection(server: &Server, stream: TcpStream, address: IpAddr) {
    let mut timer = std::pin::pin!(tokio::time::sleep(server.config.limits.get_request_timeout()));
    let mut stream = tokio::select! {
        biased;
        stream = handshake::accept_tls(server, stream, address) => stream,
        () = &mut timer => return server.metrics.record_connection(ConnectionResult::HandshakeTimeout),
    };
    if let Some(stream) = &mut stream {
        let _ = Connection::new(server, stream, address).serve_requests(timer).await;
    }
}

/// A reset costs one packet and leaves no state in the kernel.
fn reset_connection(server: &Server, stream: TcpStream, result: ConnectionResult) {
    server.metrics.record_connection(result);
    let _ = stream.set_zero_linger();
}
