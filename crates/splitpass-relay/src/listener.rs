//! One worker's listener, and its queue of connections whose handshakes have not begun.
//!
//! In an overload the worker serves the newest connection first and resets those that have waited too
//! long, so new logins are fast as soon as the overload ends. `journal/relay-overload.md` compares the options.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use splitpass_server::service::{ConnectionPermit, SourcePermit, accept_connection};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{unconstrained, yield_now};
use tokio::time::Instant;

use crate::connection::{admit_connection, reset_on_close, serve_connection};
use crate::server::Server;

/// Of each worker's listener. It also bounds the TCP handshakes in progress without SYN cookies.
pub(crate) const LISTEN_BACKLOG: i32 = 512;
/// The handshakes that each pass through the run queue begins. Logins in progress so come first.
const PASS_HANDSHAKE_COUNT: usize = 4;
/// Each pass can empty the kernel's queue, which would otherwise delay new connections behind old ones.
const PASS_ACCEPT_COUNT: usize = LISTEN_BACKLOG as usize;
/// A connection that has waited this long shows an overload.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// After a third of its default timeout a client takes a request for lost, and opens another connection.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection whose handshake has not begun.
struct Accepted {
    stream: TcpStream,
    address: IpAddr,
    permits: (ConnectionPermit, Option<SourcePermit>),
}

/// Serves the connections of `socket` on the calling worker, which is one of `worker_count`.
pub(crate) async fn serve_clients(
    server: Arc<Server>,
    socket: std::net::TcpListener,
    worker_count: usize,
) {
    let listener = match TcpListener::from_std(socket) {
        Ok(listener) => listener,
        Err(error) => return tracing::error!(%error, "cannot register the listener"),
    };
    // Waiting connections must leave permits for new ones.
    let max_length = (server.connections.get_max_count() / 4 / worker_count).max(PASS_ACCEPT_COUNT);
    let mut backlog = Backlog::new(max_length);
    loop {
        let first = match backlog.is_empty() {
            true => Some(accept_connection(|| listener.accept()).await),
            false => None,
        };
        let try_accept = || unconstrained(listener.accept()).now_or_never()?.ok();
        let connections = first.into_iter().chain(std::iter::from_fn(try_accept));
        let (now, mut count) = (Instant::now(), 0);
        for (stream, address) in connections.take(PASS_ACCEPT_COUNT) {
            let address = address.ip().to_canonical();
            match admit_connection(&server, address) {
                Ok(permits) => backlog.push(Accepted { stream, address, permits }, now),
                Err(result) => server.metrics.count_connection(result),
            }
            count += 1;
        }
        while let Some(connection) = backlog.pop_expired(now) {
            reset_on_close(&connection.stream);
            server.metrics.count_connection("expired");
        }
        for _ in 0..PASS_HANDSHAKE_COUNT {
            let is_delayed = backlog.is_overloaded(now);
            let Some(Accepted { stream, address, permits }) = backlog.pop_next(now) else { break };
            if is_delayed {
                server.metrics.delayed_connections.inc();
            }
            let server = Arc::clone(&server);
            tokio::spawn(async move {
                serve_connection(&server, stream, address).await;
                drop(permits);
            });
        }
        // Connections that exceed a limit leave the queue empty.
        if !backlog.is_empty() || count == PASS_ACCEPT_COUNT {
            yield_now().await;
        }
    }
}

/// A queue that is first-in, first-out in a burst, and last-in, first-out in an overload.
struct Backlog<T> {
    /// With their arrival times, the oldest first.
    entries: VecDeque<(Instant, T)>,
    max_length: usize,
}

impl<T> Backlog<T> {
    fn new(max_length: usize) -> Self {
        Self { entries: VecDeque::new(), max_length }
    }

    fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.entries.front().is_some_and(|(time, _)| now - *time >= BURST_DURATION)
    }

    fn push(&mut self, entry: T, now: Instant) {
        self.entries.push_back((now, entry));
    }

    /// Removes the oldest entry if it has reached [`QUEUE_TIMEOUT`], or if the queue is too long.
    fn pop_expired(&mut self, now: Instant) -> Option<T> {
        let is_expired =
            now - self.entries.front()?.0 >= QUEUE_TIMEOUT || self.entries.len() > self.max_length;
        is_expired.then(|| self.entries.pop_front()).flatten().map(|(_, entry)| entry)
    }

    fn pop_next(&mut self, now: Instant) -> Option<T> {
        let entry = if self.is_overloaded(now) {
            self.entries.pop_back()
        } else {
            self.entries.pop_front()
        };
        entry.map(|(_, entry)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_serves_a_burst_in_order_and_an_overload_from_the_newest() {
        let (mut backlog, start_time) = (Backlog::new(8), Instant::now());
        (0..4).for_each(|index| backlog.push(index, start_time));
        assert_eq!(backlog.pop_next(start_time + BURST_DURATION / 2), Some(0));
        let now = start_time + BURST_DURATION;
        backlog.push(4, now);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| backlog.pop_next(now))), [4, 3, 2, 1]);
    }

    #[test]
    fn oldest_entries_expire_by_length_and_by_age() {
        let (mut backlog, start_time) = (Backlog::new(2), Instant::now());
        (0..3).for_each(|index| backlog.push(index, start_time + index * BURST_DURATION));
        let mut list_expired =
            |now| Vec::from_iter(std::iter::from_fn(|| backlog.pop_expired(now)));
        assert_eq!(list_expired(start_time + 2 * BURST_DURATION), [0]);
        assert_eq!(list_expired(start_time + BURST_DURATION + QUEUE_TIMEOUT), [1]);
    }
}
