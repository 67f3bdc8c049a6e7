//! One worker's listener, which refuses connections while the worker is overloaded.
//!
//! The worker then stops listening, so the kernel passes each SYN to another worker or answers it with a
//! reset. That costs two packets and no system call, and a load balancer or a client can try another
//! relay after one round trip. `journal/relay-overload.md` compares the options.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use socket2::SockRef;
use splitpass_server::service::{ConnectionPermit, SourcePermit, accept_connection};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{unconstrained, yield_now};
use tokio::time::{Instant, sleep};

use crate::connection::{admit_connection, serve_connection};
use crate::state::Server;

/// Of each worker's listener, and of its own queue. A worker serves these in about 200 ms.
pub(crate) const LISTEN_BACKLOG: i32 = 512;
/// The handshakes that each pass through the run queue begins. Logins in progress so come first.
const PASS_HANDSHAKE_COUNT: usize = 4;
/// A queue that stays nonempty for longer is an overload.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// In an overload the worker stops listening at this length of its queue.
const MAX_OVERLOAD_LENGTH: usize = 4 * PASS_HANDSHAKE_COUNT;
/// It listens again at this length.
const RESUME_LENGTH: usize = PASS_HANDSHAKE_COUNT;
const LISTEN_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A connection whose handshake has not begun.
struct Accepted {
    stream: TcpStream,
    address: IpAddr,
    permits: (ConnectionPermit, Option<SourcePermit>),
}

/// Serves the connections of `socket` on the calling worker.
pub(crate) async fn serve_clients(server: Arc<Server>, socket: std::net::TcpListener) {
    let mut backlog = Backlog { server, queue: VecDeque::new(), start_time: Instant::now() };
    loop {
        // Tokio never clears the readiness that a shutdown sets, so each period has its own registration.
        let listener = socket.try_clone().and_then(TcpListener::from_std);
        match listener {
            Ok(listener) => backlog.accept_until_overload(&listener).await,
            Err(error) => tracing::error!(%error, "cannot register the listener"),
        }
        let start_time = Instant::now();
        // Only Linux can shut a listener down. Elsewhere its backlog fills.
        let _ = SockRef::from(&socket).shutdown(Shutdown::Read);
        loop {
            backlog.begin_handshakes();
            yield_now().await;
            if backlog.queue.len() <= RESUME_LENGTH {
                break;
            }
        }
        while let Err(error) = resume_listening(&socket) {
            tracing::error!(%error, "cannot listen again after an overload");
            sleep(LISTEN_RETRY_DELAY).await;
        }
        backlog.server.metrics.refusing_seconds.inc_by(start_time.elapsed().as_secs_f64());
    }
}

struct Backlog {
    server: Arc<Server>,
    queue: VecDeque<Accepted>,
    /// When `queue` was last empty.
    start_time: Instant,
}

impl Backlog {
    async fn accept_until_overload(&mut self, listener: &TcpListener) {
        loop {
            if self.queue.is_empty() {
                let connection = accept_connection(|| listener.accept()).await;
                self.start_time = Instant::now();
                self.add_connection(connection);
            }
            let try_accept = || unconstrained(listener.accept()).now_or_never()?.ok();
            let connections = std::iter::from_fn(try_accept).take(LISTEN_BACKLOG as usize);
            let count = connections.map(|it| self.add_connection(it)).count();
            let is_burst = self.start_time.elapsed() < BURST_DURATION;
            let max_length = if is_burst { LISTEN_BACKLOG as usize } else { MAX_OVERLOAD_LENGTH };
            if self.queue.len() >= max_length {
                return;
            }
            self.begin_handshakes();
            // Connections that exceed a limit leave the queue empty.
            if !self.queue.is_empty() || count >= MAX_OVERLOAD_LENGTH {
                yield_now().await;
            }
        }
    }

    fn add_connection(&mut self, (stream, address): (TcpStream, SocketAddr)) {
        let address = address.ip().to_canonical();
        match admit_connection(&self.server, address) {
            Ok(permits) => self.queue.push_back(Accepted { stream, address, permits }),
            Err(result) => self.server.metrics.count_connection(result),
        }
    }

    fn begin_handshakes(&mut self) {
        let count = self.queue.len().min(PASS_HANDSHAKE_COUNT);
        if self.start_time.elapsed() >= BURST_DURATION {
            self.server.metrics.delayed_connections.inc_by(count as u64);
        }
        for Accepted { stream, address, permits } in self.queue.drain(..count) {
            let server = Arc::clone(&self.server);
            tokio::spawn(async move {
                serve_connection(&server, stream, address).await;
                drop(permits);
            });
        }
    }
}

fn resume_listening(socket: &std::net::TcpListener) -> io::Result<()> {
    SockRef::from(socket).listen(LISTEN_BACKLOG)?;
    // `listen` ends delayed acknowledgements.
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_quickack(false)?;
    Ok(())
}
