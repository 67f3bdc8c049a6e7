//! TCP and UDP proxies in front of every node of a loopback cluster, which can block any direction.
//!
//! A node listens on its own ports of 127.0.0.2, and its proxies on those of 127.0.0.1, which
//! `cluster.json` names. Blocked bytes wait, as they do in TCP's retransmission queue.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::transport::{MAX_WRITE_DATAGRAM_BYTES, ReplyPacket, RequestPacket};
use splitpass_server::ListenConfig;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::clients::{MAX_FRESH_CONNECTION_COUNT, MAX_POOLED_CONNECTION_COUNT};

const NODE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// The bound on clients' connections to one operator. Idle ones, and those that a client abandons
/// during a fault, would use up the process's descriptors.
const MAX_CLIENT_CONNECTION_COUNT: usize = MAX_POOLED_CONNECTION_COUNT + MAX_FRESH_CONNECTION_COUNT;
/// How long after the node's last bytes a connection counts as idle, and not as in its handshake.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(300);
/// The channels in one generation of a UDP proxy's table.
const MAX_CHANNEL_COUNT: usize = 1 << 15;
/// One in this many datagrams is lost, and one is duplicated.
const DATAGRAM_FAULT_INTERVAL: u32 = 500;

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Host {
    Client,
    /// All nodes of one operator.
    Operator(u8),
    /// An operator's command.
    Administrator,
}

/// The source and the destination of bytes.
pub(super) type Link = (Host, Host);

pub(super) struct Network {
    runtime: Handle,
    /// The blocked links, by the operator whose fault they are.
    blocked_links: watch::Sender<BTreeMap<u8, BTreeSet<Link>>>,
    /// By operator, the oldest first.
    client_connections: [Mutex<Vec<Connection>>; OPERATOR_COUNT],
    /// The process of each node, by operator and node.
    pub(super) process_ids: Mutex<BTreeMap<(u8, u16), u32>>,
}

/// When the node last sent bytes on a connection, or `None` if the other end has sent some since.
type ReplyTime = Mutex<Option<Instant>>;

struct Connection {
    task: JoinHandle<Result<()>>,
    reply_time: Arc<ReplyTime>,
}

impl Connection {
    fn is_idle(&self) -> bool {
        self.reply_time.lock().is_some_and(|time| time.elapsed() >= MIN_IDLE_DURATION)
    }
}

impl Network {
    pub(super) fn new(runtime: Handle) -> Self {
        Self {
            runtime,
            client_connections: Default::default(),
            blocked_links: watch::Sender::default(),
            process_ids: Mutex::default(),
        }
    }

    /// Starts proxies on the addresses in `listen`, and replaces these with the node's new ones.
    pub(super) fn add_proxies(
        self: &Arc<Self>,
        operator: u8,
        listen: &mut ListenConfig,
    ) -> Result<()> {
        let public = self.runtime.block_on(UdpSocket::bind(listen.client))?;
        let private = self.runtime.block_on(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let node_address = SocketAddr::from((NODE_IP, listen.client.port()));
        self.runtime.spawn(Arc::clone(self).forward_datagrams(
            [public, private],
            operator,
            node_address,
        ));
        for (address, is_for_peers) in [(&mut listen.client, false), (&mut listen.peer, true)] {
            let listener = self.runtime.block_on(TcpListener::bind(*address))?;
            address.set_ip(NODE_IP.into());
            let (network, address) = (Arc::clone(self), *address);
            self.runtime.spawn(async move {
                loop {
                    let (stream, _) = listener.accept().await.expect("the proxy can accept");
                    if !is_for_peers {
                        network.wait_for_capacity(operator).await;
                    }
                    let reply_time = Arc::default();
                    let task = tokio::spawn(Arc::clone(&network).forward(
                        stream,
                        is_for_peers,
                        (operator, address),
                        Arc::clone(&reply_time),
                    ));
                    if !is_for_peers {
                        network.lock_connections(operator).push(Connection { task, reply_time });
                    }
                }
            });
        }
        Ok(())
    }

    /// Replaces the links that are blocked as a fault of `operator`.
    pub(super) fn set_blocked_links(&self, operator: u8, links: BTreeSet<Link>) {
        self.blocked_links.send_modify(|blocked_links| drop(blocked_links.insert(operator, links)));
    }

    /// Waits until `operator` has fewer client connections than the bound, and closes idle ones for
    /// that. The clients' pools keep them for a minute, which would be an outage that no history records.
    async fn wait_for_capacity(&self, operator: u8) {
        loop {
            {
                let mut connections = self.lock_connections(operator);
                connections.retain(|connection| !connection.task.is_finished());
                if connections.len() < MAX_CLIENT_CONNECTION_COUNT {
                    return;
                }
                if let Some(index) = connections.iter().position(Connection::is_idle) {
                    return connections.remove(index).task.abort();
                }
            }
            tokio::time::sleep(MIN_IDLE_DURATION / 10).await;
        }
    }

    fn lock_connections(&self, operator: u8) -> MutexGuard<'_, Vec<Connection>> {
        self.client_connections[usize::from(operator) - 1].lock()
    }

    /// Passes datagrams between clients and one node. It drops those of a blocked link, and drops or
    /// duplicates a few others.
    async fn forward_datagrams(
        self: Arc<Self>,
        [public, private]: [UdpSocket; 2],
        operator: u8,
        node_address: SocketAddr,
    ) -> Result<()> {
        // The clients of recent channels, in two generations. The relay's batches have no channel.
        let mut clients = [HashMap::new(), HashMap::new()];
        let [mut request, mut reply] = [[0; MAX_WRITE_DATAGRAM_BYTES]; 2];
        loop {
            let (socket, bytes, destination, link) = tokio::select! {
                result = public.recv_from(&mut request) => {
                    let (length, client) = result?;
                    if clients[0].len() == MAX_CHANNEL_COUNT {
                        clients = [HashMap::new(), std::mem::take(&mut clients[0])];
                    }
                    let channel = RequestPacket::decode(&request[..length]).ok().map(|it| it.get_id().channel);
                    clients[0].insert(channel, client);
                    (&private, &request[..length], node_address, (Host::Client, Host::Operator(operator)))
                }
                result = private.recv(&mut reply) => {
                    let bytes = &reply[..result?];
                    let channel = ReplyPacket::decode(bytes).ok().map(|it| it.id.channel);
                    let Some(&client) = clients.iter().find_map(|it| it.get(&channel)) else { continue };
                    (&public, bytes, client, (Host::Operator(operator), Host::Client))
                }
            };
            let is_blocked = self.blocked_links.borrow().values().any(|set| set.contains(&link));
            let copy_count = match rand::random_range(0..DATAGRAM_FAULT_INTERVAL) {
                _ if is_blocked => 0,
                0 => 0,
                1 => 2,
                _ => 1,
            };
            for _ in 0..copy_count {
                socket.send_to(bytes, destination).await?;
            }
        }
    }

    async fn forward(
        self: Arc<Self>,
        mut incoming: TcpStream,
        is_for_peers: bool,
        (operator, node_address): (u8, SocketAddr),
        reply_time: Arc<ReplyTime>,
    ) -> Result<()> {
        let Ok(mut outgoing) = TcpStream::connect(node_address).await else {
            // Closing with unread bytes sends a reset, which tells a client that the node sheds load.
            incoming.shutdown().await?;
            tokio::io::copy(&mut incoming, &mut tokio::io::sink()).await?;
            return Ok(());
        };
        let mut source = Host::Client;
        if is_for_peers {
            let network = Arc::clone(&self);
            let ports = [incoming.peer_addr()?.port(), incoming.local_addr()?.port()];
            source = tokio::task::spawn_blocking(move || network.find_source(ports)).await??;
        }
        incoming.set_nodelay(true)?;
        outgoing.set_nodelay(true)?;
        let destination = Host::Operator(operator);
        let ((source_reader, source_writer), (node_reader, node_writer)) =
            (incoming.split(), outgoing.split());
        futures::try_join!(
            self.copy_bytes(source_reader, node_writer, (source, destination), || *reply_time
                .lock() =
                None),
            self.copy_bytes(node_reader, source_writer, (destination, source), || *reply_time
                .lock() =
                Some(Instant::now())),
        )?;
        Ok(())
    }

    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        link: Link,
        record_read: impl Fn(),
    ) -> Result<()> {
        let (mut blocked_links, mut buffer) = (self.blocked_links.subscribe(), vec![0; 16 << 10]);
        loop {
            let result = reader.read(&mut buffer).await;
            record_read();
            blocked_links.wait_for(|sets| sets.values().all(|set| !set.contains(&link))).await?;
            match result? {
                0 => return Ok(writer.shutdown().await?),
                length => writer.write_all(&buffer[..length]).await?,
            }
        }
    }

    /// Returns the owner of the socket with these local and remote `ports`. TLS 1.3 encrypts the
    /// client's certificate, so only the operating system can tell.
    fn find_source(&self, ports: [u16; 2]) -> Result<Host> {
        let name = format!("socket:[{}]", find_socket_inode(ports)?);
        let owns_socket = |process_id: u32| {
            let descriptors = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten();
            (descriptors.flatten().flat_map(|descriptor| fs::read_link(descriptor.path())))
                .any(|target| target.as_os_str() == name.as_str())
        };
        let process_ids = self.process_ids.lock().clone();
        let owner = process_ids.into_iter().find(|(_, process_id)| owns_socket(*process_id));
        Ok(owner.map_or(Host::Administrator, |((operator, _), _)| Host::Operator(operator)))
    }
}

/// Asks Linux's `sock_diag` for one loopback TCP socket. Reading `/proc/net/tcp` instead takes a
/// tenth of a second per connection on a busy machine.
#[cfg(target_os = "linux")]
fn find_socket_inode([local_port, remote_port]: [u16; 2]) -> Result<u32> {
    use anyhow::Context;
    use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

    const REQUEST_BYTES: u32 = 72;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const AF_INET: u8 = 2;
    const IPPROTO_TCP: u8 = 6;
    const INODE_OFFSET: usize = 84;
    let address = [&Ipv4Addr::LOCALHOST.octets()[..], &[0; 12]].concat();
    let request: [&[u8]; _] = [
        // struct nlmsghdr
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        // struct inet_diag_req_v2, for any state, interface and cookie
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &[0xff; 4],
        &local_port.to_be_bytes(),
        &remote_port.to_be_bytes(),
        &address,
        &address,
        &[0; 4],
        &[0xff; 8],
    ];
    let socket = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    rustix::net::send(&socket, &request.concat(), SendFlags::empty())?;
    let mut response = [0; 256];
    rustix::net::recv(&socket, &mut response, RecvFlags::empty())?;
    let is_found = response[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    let inode = response[INODE_OFFSET..].first_chunk().filter(|_| is_found);
    Ok(u32::from_ne_bytes(*inode.context("the socket is closed")?))
}

#[cfg(not(target_os = "linux"))]
fn find_socket_inode(_: [u16; 2]) -> Result<u32> {
    anyhow::bail!("finding the process of a connection needs Linux")
}

#[cfg(test)]
mod tests {
    use std::io::{Read as _, Write as _};
    use std::net::{TcpListener, TcpStream};

    use splitpass_testkit::{PortRange, TIMEOUT};

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn idle_connections_do_not_keep_a_new_one_from_the_node() {
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let (runtime, ports) =
            (tokio::runtime::Runtime::new().unwrap(), PortRange::reserve().unwrap());
        let get_address = |offset| (Ipv4Addr::LOCALHOST, ports.get_first_port() + offset).into();
        let mut listen =
            ListenConfig { client: get_address(0), peer: get_address(1), metrics: None };
        Arc::new(Network::new(runtime.handle().clone())).add_proxies(1, &mut listen).unwrap();
        let node = TcpListener::bind(listen.client).unwrap();
        std::thread::spawn(move || {
            let greet = |mut stream: TcpStream| stream.write_all(&[1]).map(|()| stream);
            node.incoming().flatten().map(greet).collect::<Vec<_>>()
        });
        let connect = |_| {
            let mut stream = TcpStream::connect::<SocketAddr>(get_address(0)).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            stream.read_exact(&mut [0]).unwrap();
            stream
        };
        let mut streams: Vec<_> = (0..=MAX_CLIENT_CONNECTION_COUNT).map(connect).collect();
        assert_eq!(streams[0].read(&mut [0]).unwrap(), 0, "the oldest connection is closed");
    }
}
