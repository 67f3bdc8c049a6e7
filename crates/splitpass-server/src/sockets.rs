//! Listening sockets and the descriptor limit.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::ServerError;

/// The kernel lowers this to its own maximum.
pub(crate) const BACKLOG: i32 = 4096;
/// Holds about 3,500 datagrams. Linux lowers it to `net.core.rmem_max` and `wmem_max`.
const DATAGRAM_BUFFER_BYTES: usize = 4 << 20;
/// The delay after an error such as an exhausted descriptor table, which would otherwise spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Descriptors for peer connections and files, unless that is over a quarter of the limit.
const RESERVED_DESCRIPTOR_COUNT: u64 = 4096;

/// Bounds a number of open connections.
pub struct ConnectionLimit {
    open_count: AtomicUsize,
    max_count: usize,
}

/// One open connection in a [`ConnectionLimit`].
pub struct ConnectionPermit(Arc<ConnectionLimit>);

impl ConnectionLimit {
    /// Allows `max_count` connections.
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self { open_count: AtomicUsize::new(0), max_count })
    }

    /// Returns `None` at the limit.
    pub fn try_acquire(self: &Arc<Self>) -> Option<ConnectionPermit> {
        let previous_count = self.open_count.fetch_add(1, Ordering::Relaxed);
        let permit = ConnectionPermit(Arc::clone(self));
        (previous_count < self.max_count).then_some(permit)
    }

    /// Returns the number of permits that exist.
    pub fn get_open_count(&self) -> usize {
        self.open_count.load(Ordering::Relaxed)
    }

    /// Returns the limit.
    pub fn get_max_count(&self) -> usize {
        self.max_count
    }

    pub(crate) fn is_nearly_full(&self) -> bool {
        self.get_open_count() >= self.max_count - self.max_count / 8
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.0.open_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Raises the limit to up to `count` descriptors in this process, and returns how many it may open.
///
/// Linux doubles a descriptor table on demand, and every thread that opens a socket meanwhile waits
/// for an RCU grace period. Growing the table here keeps those stalls out of a burst of connections.
pub fn reserve_descriptors(count: u64) -> io::Result<u64> {
    let count = rlimit::increase_nofile_limit(count)?.min(count);
    // Other systems refuse a descriptor above a maximum of their own, whatever the limit is.
    if cfg!(target_os = "linux") {
        let highest_descriptor = i32::try_from(count - 1).map_err(io::Error::other)?;
        rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest_descriptor)?;
    }
    Ok(count)
}

/// Returns how many client connections the descriptor limit allows, at most `max_connections`.
pub fn reserve_client_descriptors(max_connections: usize) -> io::Result<usize> {
    let count =
        reserve_descriptors(RESERVED_DESCRIPTOR_COUNT * 4 + max_connections.min(1 << 20) as u64)?;
    Ok(max_connections.min((count - RESERVED_DESCRIPTOR_COUNT.min(count / 4)) as usize))
}

/// Binds `count` sockets, among which Linux distributes the datagrams to `address` by source.
///
/// Must follow [`bind_listeners`], which fails if another node has the port.
pub(crate) fn bind_datagram_sockets(
    address: SocketAddr,
    count: usize,
) -> Result<Vec<std::net::UdpSocket>, ServerError> {
    let bind_one = |_| {
        let socket = open_socket(address, Type::DGRAM)?;
        socket.set_reuse_port(true)?;
        set_datagram_buffers(&socket, DATAGRAM_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        Ok(socket.into())
    };
    let sockets = (0..count).map(bind_one).collect::<io::Result<_>>();
    sockets.map_err(|reason| ServerError::Listen { address, reason })
}

/// Asks for buffers of `byte_count` each, and warns once per process if the kernel grants less.
pub fn set_datagram_buffers(socket: &impl AsFd, byte_count: usize) -> io::Result<()> {
    static WARNING: Once = Once::new();
    let socket = SockRef::from(socket);
    socket.set_recv_buffer_size(byte_count)?;
    socket.set_send_buffer_size(byte_count)?;
    // Linux reports twice what it has granted.
    let divisor = if cfg!(target_os = "linux") { 2 } else { 1 };
    let granted_bytes = socket.recv_buffer_size()?.min(socket.send_buffer_size()?) / divisor;
    if granted_bytes < byte_count {
        WARNING.call_once(|| {
            tracing::warn!(
                "a UDP buffer has {granted_bytes} bytes, so a short stall drops datagrams; set \
                 net.core.rmem_max and net.core.wmem_max to {byte_count} on the host"
            );
        });
    }
    Ok(())
}

/// Returns how many datagrams the kernel has dropped for `socket`. The count wraps around.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "socket2 and rustix lack SO_MEMINFO")]
pub fn count_dropped_datagrams(socket: &impl AsFd) -> io::Result<u32> {
    use std::os::fd::AsRawFd;
    const DROPS_INDEX: usize = libc::SK_MEMINFO_DROPS as usize;
    let mut values = [0_u32; DROPS_INDEX + 1];
    let (descriptor, mut length) =
        (socket.as_fd().as_raw_fd(), size_of_val(&values) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `values` has `length` bytes that outlive the call.
    let result = unsafe {
        let values = values.as_mut_ptr().cast();
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, values, &raw mut length)
    };
    if result == 0 { Ok(values[DROPS_INDEX]) } else { Err(io::Error::last_os_error()) }
}

/// Only Linux reports that.
#[cfg(not(target_os = "linux"))]
pub fn count_dropped_datagrams(_socket: &impl AsFd) -> io::Result<u32> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns whether the peer has closed `socket`, even if its data is still unread.
#[cfg(target_os = "linux")]
pub(crate) fn is_closed_by_peer(socket: impl AsFd) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

/// Only Linux reports that.
#[cfg(not(target_os = "linux"))]
pub(crate) fn is_closed_by_peer(_socket: impl AsFd) -> bool {
    false
}

/// Binds a nonblocking listener whose connections inherit `TCP_NODELAY`.
pub fn bind_listener(address: SocketAddr) -> Result<std::net::TcpListener, ServerError> {
    create_socket(address)
        .and_then(|socket| listen(socket, address, BACKLOG))
        .map_err(|reason| ServerError::Listen { address, reason })
}

/// Binds `count` listeners, among which the kernel distributes the connections to `address`.
#[cfg(target_os = "linux")]
pub fn bind_listeners(
    address: SocketAddr,
    count: usize,
    backlog: i32,
) -> Result<Vec<std::net::TcpListener>, ServerError> {
    let bind_all = || {
        // `SO_REUSEPORT` alone would silently share the port with another node of the same user.
        create_socket(address)?.bind(&address.into())?;
        let bind_one = |_| {
            let socket = create_socket(address)?;
            socket.set_reuse_port(true)?;
            let listener = listen(socket, address, backlog)?;
            // Acknowledgements then travel with replies. `listen` resets this option.
            SockRef::from(&listener).set_tcp_quickack(false)?;
            defer_accepts(&listener)?;
            Ok(listener)
        };
        (0..count).map(bind_one).collect::<io::Result<_>>()
    };
    bind_all().map_err(|reason| ServerError::Listen { address, reason })
}

/// Makes `listener` report a connection when its first bytes arrive, or after about 5 s.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "socket2 lacks TCP_DEFER_ACCEPT")]
fn defer_accepts(listener: &std::net::TcpListener) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let seconds: libc::c_int = 5;
    let (value, length) = ((&raw const seconds).cast(), size_of_val(&seconds) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` bytes that outlive the call.
    let result = unsafe {
        libc::setsockopt(
            listener.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_DEFER_ACCEPT,
            value,
            length,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns `count` descriptors of one listener: only Linux balances `SO_REUSEPORT` sockets.
#[cfg(not(target_os = "linux"))]
pub fn bind_listeners(
    address: SocketAddr,
    count: usize,
    backlog: i32,
) -> Result<Vec<std::net::TcpListener>, ServerError> {
    let listener = create_socket(address).and_then(|socket| listen(socket, address, backlog));
    let listener = listener.map_err(|reason| ServerError::Listen { address, reason })?;
    (0..count).map(|_| listener.try_clone().map_err(ServerError::Runtime)).collect()
}

/// Registers `listener` with the current runtime, but not the connections that it accepts.
#[allow(unsafe_code, reason = "tokio cannot check that a value owns its descriptor")]
pub(crate) fn register_listener(
    listener: std::net::TcpListener,
) -> Result<AsyncFd<mio::net::TcpListener>, ServerError> {
    let listener = mio::net::TcpListener::from_std(listener);
    // SAFETY: `listener` owns its descriptor, and no caller takes a mutable reference to replace it.
    unsafe { AsyncFd::register_with_interest(listener, Interest::READABLE) }
        .map_err(|error| ServerError::Runtime(error.into()))
}

/// Returns the next connection, retrying after errors.
pub async fn accept_connection<T, F>(accept: impl Fn() -> F) -> T
where
    F: Future<Output = io::Result<T>>,
{
    loop {
        match accept().await {
            Ok(connection) => return connection,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Returns `0.0.0.0` in place of `[::]`, which stands for both families, on a kernel without IPv6.
pub(crate) fn adapt_wildcard(address: SocketAddr) -> SocketAddr {
    match address.ip() == Ipv6Addr::UNSPECIFIED && open_socket(address, Type::STREAM).is_err() {
        true => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        false => address,
    }
}

fn open_socket(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = open_socket(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    Ok(socket)
}

fn listen(socket: Socket, address: SocketAddr, backlog: i32) -> io::Result<std::net::TcpListener> {
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.bind(&address.into())?;
    socket.listen(backlog)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn detects_a_closed_connection_behind_its_unread_data() {
        use std::io::Write as _;

        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(b"data").unwrap();
        let (socket, _) = listener.accept().unwrap();
        socket.peek(&mut [0]).unwrap();
        assert!(!is_closed_by_peer(&socket));
        drop(client);
        assert!((0..10_000).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            is_closed_by_peer(&socket)
        }));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn counts_the_datagrams_that_overflow_a_buffer() {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(socket.local_addr().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        SockRef::from(&socket).set_recv_buffer_size(8192).unwrap();
        (0..100).for_each(|_| assert_eq!(socket.send(&[0; 1000]).unwrap(), 1000));
        let received_count = std::iter::from_fn(|| socket.recv(&mut [0]).ok()).count() as u32;
        assert!(received_count < 100);
        assert_eq!(count_dropped_datagrams(&socket).unwrap(), 100 - received_count);
    }

    #[test]
    fn a_second_node_cannot_share_the_client_port() {
        let listeners = bind_listeners("127.0.0.1:0".parse().unwrap(), 1, BACKLOG).unwrap();
        let error = bind_listeners(listeners[0].local_addr().unwrap(), 2, BACKLOG).unwrap_err();
        assert!(matches!(error, ServerError::Listen { .. }), "{error}");
    }
}
