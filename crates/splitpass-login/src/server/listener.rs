//! Accepts connections, and passes each to the worker with the shortest queue.
//!
//! A worker begins TLS handshakes only in the time that its logins in progress leave. In an overload it
//! answers a bounded number of further connections with 503. Beyond those, the queues fill and the kernel
//! drops SYN packets. A reset would also fail the applications that redeem codes on new connections.

use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use futures::future::select_all;
use splitpass_server::service::{ConnectionPermit, accept_connection, bind_listener};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::Server;
use super::connections::serve_connection;
use crate::threads::start_paced_thread;

/// For each worker, which serves these within about half a second.
const QUEUE_LENGTH: usize = 384;
const KERNEL_BACKLOG_PER_WORKER: usize = 256;
/// In one pass through a worker's run queue.
const HANDSHAKES_PER_PASS: usize = 2;
/// Without it, the handshakes of refused logins would keep the workers busy, and the refusals on.
const OVERLOAD_PASS_INTERVAL: Duration = Duration::from_millis(20);
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(300);
/// A delay above the maximum that lasts longer is an overload, and no pause of the process.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// A handshake and a 503 take about 0.3 ms, so refusals get an eighth of a worker's time.
const REFUSAL_INTERVAL: Duration = Duration::from_micros(2500);

/// A connection that no worker has begun to serve.
struct Accepted {
    stream: TcpStream,
    address: IpAddr,
    permit: ConnectionPermit,
    time: Instant,
}

/// Decides which of a worker's queued connections get a 503 in place of a login.
struct RefusalPolicy {
    /// Since when every connection's delay has exceeded [`MAX_QUEUEING_DELAY`].
    first_late_time: Option<Instant>,
    /// When the queue was last in an overload.
    overload_time: Option<Instant>,
    last_decision_time: Instant,
    next_refusal_time: Instant,
}

pub async fn open_listener(host: &str, port: u16) -> anyhow::Result<TcpListener> {
    let addresses = splitpass_resolver::resolve_host(host, port).await?;
    let address = addresses.first().with_context(|| format!("{host} has no address"))?;
    Ok(bind_listener(*address)?)
}

/// Serves `listener` on `workers` until the service stops.
pub fn start_accepting(
    server: &Arc<Server>,
    listener: TcpListener,
    workers: &[Handle],
) -> std::io::Result<()> {
    if server.service.config.tls.is_some() {
        rustix::net::listen(&listener, (KERNEL_BACKLOG_PER_WORKER * workers.len()) as i32)?;
    }
    // Acknowledgements then travel with responses. `listen` resets this option.
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_quickack(&listener, false)?;
    let start_worker = |worker| {
        let (sender, queue) = mpsc::channel(QUEUE_LENGTH);
        server.tasks.spawn_on(serve_queue(Arc::clone(server), queue), worker);
        sender
    };
    let queues = workers.iter().map(start_worker).collect();
    let acceptor = start_paced_thread("acceptor".to_owned(), Arc::default())?;
    let _context = acceptor.enter();
    let listener = tokio::net::TcpListener::from_std(listener)?;
    server.tasks.spawn(accept_connections(Arc::clone(server), listener, queues));
    Ok(())
}

async fn accept_connections(
    server: Arc<Server>,
    listener: tokio::net::TcpListener,
    mut queues: Vec<mpsc::Sender<Accepted>>,
) {
    let mut dispatch = async |stream: std::io::Result<TcpStream>, address: SocketAddr| {
        let (Ok(stream), Some(permit)) = (stream, server.connections.try_acquire()) else {
            return server.refusals.increment("connection");
        };
        // Among equal queues, each gets its turn.
        queues.rotate_left(1);
        let shortest = queues.iter().max_by_key(|queue| queue.capacity());
        let slot = match shortest.expect("there is a worker").try_reserve() {
            Ok(slot) => Ok(slot),
            Err(_) => select_all(queues.iter().map(|queue| Box::pin(queue.reserve()))).await.0,
        };
        let (address, time) = (address.ip().to_canonical(), Instant::now());
        slot.expect("a worker outlasts its queue").send(Accepted { stream, address, permit, time });
    };
    let accept_next = || accept_connection(|| listener.accept());
    while let Some((stream, address)) =
        server.service.shutdown.run_until_cancelled(accept_next()).await
    {
        dispatch(stream.into_std(), address).await;
    }
    // Closing the listener would reset the connections that the kernel has queued.
    let Ok(listener) = listener.into_std() else { return };
    let connections: Vec<_> = std::iter::from_fn(|| listener.accept().ok()).collect();
    drop(listener);
    for (stream, address) in connections {
        dispatch(stream.set_nonblocking(true).map(|()| stream), address).await;
    }
}

async fn serve_queue(server: Arc<Server>, mut queue: mpsc::Receiver<Accepted>) {
    let (mut policy, mut handshake_count) = (RefusalPolicy::new(Instant::now()), 0);
    let has_tls = server.service.config.tls.is_some();
    while let Some(Accepted { stream, address, permit, time }) = queue.recv().await {
        let is_refused = has_tls && policy.refuses(time, Instant::now());
        let task_server = Arc::clone(&server);
        server.tasks.spawn(async move {
            if let Ok(stream) = tokio::net::TcpStream::from_std(stream) {
                serve_connection(task_server, stream, address, is_refused).await;
            }
            drop(permit);
        });
        handshake_count += usize::from(has_tls && !is_refused);
        if handshake_count == HANDSHAKES_PER_PASS {
            handshake_count = 0;
            match server.overload.is_near_limit() {
                true => tokio::time::sleep(OVERLOAD_PASS_INTERVAL).await,
                false => tokio::task::yield_now().await,
            }
        }
    }
}

impl RefusalPolicy {
    fn new(now: Instant) -> Self {
        Self {
            first_late_time: None,
            overload_time: None,
            last_decision_time: now,
            next_refusal_time: now,
        }
    }

    fn refuses(&mut self, accept_time: Instant, now: Instant) -> bool {
        // After an idle period or a pause, a late connection begins a new burst.
        if now - std::mem::replace(&mut self.last_decision_time, now) > BURST_DURATION {
            self.first_late_time = None;
        }
        if now - accept_time < MAX_QUEUEING_DELAY {
            self.first_late_time = None;
            return false;
        }
        // Refusals shorten the delay, which must not make each further excess a new burst.
        if now - *self.first_late_time.get_or_insert(now) < BURST_DURATION
            && self.overload_time.is_none_or(|time| now - time > BURST_DURATION)
        {
            return false;
        }
        self.overload_time = Some(now);
        let is_due = self.next_refusal_time <= now + OVERLOAD_PASS_INTERVAL;
        if is_due {
            self.next_refusal_time = self.next_refusal_time.max(now) + REFUSAL_INTERVAL;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_only_in_a_lasting_overload_and_at_a_bounded_rate() {
        let start_time = Instant::now();
        let mut policy = RefusalPolicy::new(start_time);
        // One connection in each millisecond.
        let mut count_refusals = |times_ms: std::ops::Range<u64>, delay_ms: u64| {
            let convert = |time_ms| start_time + Duration::from_millis(time_ms);
            times_ms.filter(|it| policy.refuses(convert(it - delay_ms), convert(*it))).count()
        };
        assert_eq!(count_refusals(5000..5400, 5000), 0);
        assert_eq!(count_refusals(5400..6000, 299), 0);
        assert_eq!(count_refusals(6000..6500, 300), 0);
        assert_eq!(count_refusals(6500..7500, 300), 408);
        assert_eq!(count_refusals(7500..7600, 0), 0);
        assert_eq!(count_refusals(7600..7601, 300), 1);
        assert_eq!(count_refusals(9000..9400, 300), 0);
    }
}
