//! UDP for clients. A thread of its own empties the sockets, so a busy or stalled worker loses no datagram.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use splitpass_node::Ingress;
use splitpass_protocol::transport::link::LINK_VERSION;
use splitpass_store::CommitSchedule;
use tokio::runtime::Handle;

use crate::relay_link::LinkCarrier;
use crate::sockets::count_dropped_datagrams;
use crate::state::Server;

/// The workers that one receiver supplies.
pub(crate) const WORKERS_PER_RECEIVER: usize = 8;
/// The kernel bounds the buffer of each socket, so several hold the datagrams of a longer stall.
pub(crate) const SOCKETS_PER_RECEIVER: usize = 4;
/// A busy receiver reads this fraction of the commit interval before a commit, which leaves the workers
/// time to append their entries. See `journal/commit-cadence.md`.
const COMMIT_LEAD_DIVISOR: u32 = 3;
/// Holds the datagrams of one source that the kernel has coalesced.
const RECEIVE_BUFFER_BYTES: usize = (1 << 16) + 64;
const DROP_COUNT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a receiver waits for a datagram while the queue is empty, and while it is not.
const IDLE_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
const BUSY_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// A thread that passes datagrams to the node's admission until it is dropped.
pub(crate) struct Receiver {
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// The way back to the sender of a datagram.
struct ReturnPath {
    socket: Arc<DatagramSocket>,
    remote_address: SocketAddr,
    /// A client ignores a reply from any other of this machine's addresses.
    local_address: Option<IpAddr>,
}

impl Receiver {
    /// `worker` runs the tasks that a datagram needs before its admission.
    pub(crate) fn start(
        server: Arc<Server>,
        sockets: Vec<UdpSocket>,
        worker: Handle,
    ) -> io::Result<Self> {
        let configure = |socket: UdpSocket| {
            Ok(Arc::new(DatagramSocket { state: UdpSocketState::new((&socket).into())?, socket }))
        };
        let sockets = sockets.into_iter().map(configure).collect::<io::Result<Vec<_>>>()?;
        let is_stopped = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_stopped);
        let thread = std::thread::Builder::new().name("receiver".to_owned()).spawn(move || {
            let _context = worker.enter();
            receive_datagrams(&server, &sockets, &flag);
        })?;
        Ok(Self { is_stopped, thread: Some(thread) })
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

impl ReturnPath {
    /// Drops the datagram if the socket's buffer is full, as a router would.
    fn send(&self, contents: &[u8]) {
        let (destination, src_ip) = (self.remote_address, self.local_address);
        let transmit = Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
        if let Err(error) = self.socket.state.try_send((&self.socket.socket).into(), &transmit) {
            tracing::debug!(%destination, %error, "cannot send a datagram");
        }
    }
}

fn receive_datagrams(
    server: &Arc<Server>,
    sockets: &[Arc<DatagramSocket>],
    is_stopped: &AtomicBool,
) {
    let mut storage = vec![0; BATCH_SIZE * RECEIVE_BUFFER_BYTES];
    let mut buffers: Vec<_> =
        storage.chunks_mut(RECEIVE_BUFFER_BYTES).map(IoSliceMut::new).collect();
    let mut metadata = [RecvMeta::default(); BATCH_SIZE];
    let mut events: Vec<_> =
        sockets.iter().map(|it| PollFd::new(&it.socket, PollFlags::IN)).collect();
    let (mut drop_count, mut drop_count_time) = (0_u32, Instant::now());
    while !is_stopped.load(Relaxed) {
        if drop_count_time.elapsed() >= DROP_COUNT_INTERVAL {
            let counts = sockets.iter().filter_map(|it| count_dropped_datagrams(&it.socket).ok());
            let new_count = counts.fold(0, u32::wrapping_add);
            server.metrics.dropped_datagrams.inc_by(new_count.wrapping_sub(drop_count).into());
            (drop_count, drop_count_time) = (new_count, Instant::now());
        }
        let timeout =
            if server.admission.count_jobs() == 0 { &IDLE_TIMEOUT } else { &BUSY_TIMEOUT };
        // After an interruption the events are old, and a socket may be empty.
        let _ = poll(&mut events, Some(timeout));
        let mut is_drained = true;
        for (socket, _) in
            sockets.iter().zip(&events).filter(|(_, event)| !event.revents().is_empty())
        {
            let count = socket
                .state
                .recv((&socket.socket).into(), &mut buffers, &mut metadata)
                .unwrap_or(0);
            is_drained &= count < BATCH_SIZE;
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            for (buffer, metadata) in buffers.iter().zip(&metadata[..count]) {
                let age = now.saturating_sub(metadata.timestamp.unwrap_or(now));
                for bytes in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                    let (remote_address, local_address) = (metadata.addr, metadata.dst_ip);
                    let path =
                        ReturnPath { socket: Arc::clone(socket), remote_address, local_address };
                    submit_datagram(server, bytes, path, age);
                }
            }
        }
        server.wake_workers();
        if is_drained {
            let CommitSchedule { next_time, interval } = server.store.get_commit_schedule();
            let min_interval = server.config.storage.get_commit_interval();
            // Slow commits lengthen the batches by as much as they stretch the interval.
            let max_delay = match server.admission.get_load().batch_delay {
                Duration::ZERO => Duration::ZERO,
                delay => delay + interval.saturating_sub(min_interval),
            };
            let delay = compute_read_delay(next_time, interval.max(min_interval), Instant::now());
            std::thread::sleep(delay.min(max_delay));
        }
    }
}

/// Returns the time until just before a commit, given that they repeat at `interval` from
/// `commit_time`. An earlier read would make smaller batches, whose replies would leave no sooner.
fn compute_read_delay(commit_time: Instant, interval: Duration, now: Instant) -> Duration {
    if interval.is_zero() {
        return Duration::MAX;
    }
    let lead_time = now + interval / COMMIT_LEAD_DIVISOR;
    let remainder =
        |duration: Duration| Duration::from_nanos_u128(duration.as_nanos() % interval.as_nanos());
    match commit_time.checked_duration_since(lead_time) {
        Some(delay) => remainder(delay),
        None => interval - remainder(lead_time - commit_time),
    }
}

fn submit_datagram(server: &Arc<Server>, bytes: &[u8], path: ReturnPath, age: Duration) {
    let (address, send) = (path.remote_address.ip(), move |reply: Vec<u8>| path.send(&reply));
    if bytes.first() == Some(&LINK_VERSION) {
        server.serve_link_message(bytes, address, LinkCarrier::Datagram { age }, send);
    } else {
        server.submit_datagram(bytes, address.to_canonical(), age, send);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_precedes_the_next_commit_that_it_can_reach_by_a_third_of_the_interval() {
        let (origin, interval) = (Instant::now(), Duration::from_millis(3));
        let get_time = |time_us| origin + Duration::from_micros(time_us);
        for (commit_us, expected_delay_us) in
            [(11_500, 500), (10_500, 2500), (5500, 500), (17_500, 500)]
        {
            let delay = compute_read_delay(get_time(commit_us), interval, get_time(10_000));
            assert_eq!(delay.as_micros(), expected_delay_us, "commit at {commit_us} us");
        }
    }
}
