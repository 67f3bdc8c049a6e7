//! TCP proxies in front of every node of a loopback cluster, which can block any direction.
//!
//! A node listens on its own ports of 127.0.0.2, and its proxies on those of 127.0.0.1, which
//! `cluster.json` names. Blocked bytes wait, as they do in TCP's retransmission queue.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use splitpass_server::ListenConfig;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;

const NODE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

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
    /// The process of each node, by operator and node.
    pub(super) process_ids: Mutex<BTreeMap<(u8, u16), u32>>,
}

impl Network {
    pub(super) fn new(runtime: Handle) -> Self {
        Self { runtime, blocked_links: watch::Sender::default(), process_ids: Mutex::default() }
    }

    /// Starts proxies on the addresses in `listen`, and replaces these with the node's new ones.
    pub(super) fn add_proxies(
        self: &Arc<Self>,
        operator: u8,
        listen: &mut ListenConfig,
    ) -> Result<()> {
        for (address, is_for_peers) in [(&mut listen.client, false), (&mut listen.peer, true)] {
            let listener = self.runtime.block_on(TcpListener::bind(*address))?;
            address.set_ip(NODE_IP.into());
            let (network, address) = (Arc::clone(self), *address);
            self.runtime.spawn(async move {
                loop {
                    let (stream, _) = listener.accept().await.expect("the proxy can accept");
                    let network = Arc::clone(&network);
                    tokio::spawn(network.forward(stream, is_for_peers, operator, address));
                }
            });
        }
        Ok(())
    }

    /// Replaces the links that are blocked as a fault of `operator`.
    pub(super) fn set_blocked_links(&self, operator: u8, links: BTreeSet<Link>) {
        self.blocked_links.send_modify(|blocked_links| drop(blocked_links.insert(operator, links)));
    }

    async fn forward(
        self: Arc<Self>,
        mut incoming: TcpStream,
        is_for_peers: bool,
        operator: u8,
        node_address: SocketAddr,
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
            self.copy_bytes(source_reader, node_writer, (source, destination)),
            self.copy_bytes(node_reader, source_writer, (destination, source)),
        )?;
        Ok(())
    }

    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        link: Link,
    ) -> Result<()> {
        let (mut blocked_links, mut buffer) = (self.blocked_links.subscribe(), vec![0; 16 << 10]);
        loop {
            let result = reader.read(&mut buffer).await;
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
        let addresses = format!(" 0100007F:{:04X} 0100007F:{:04X} ", ports[0], ports[1]);
        let sockets = fs::read_to_string("/proc/net/tcp")?;
        let inode = (sockets.lines().find(|line| line.contains(&addresses)))
            .and_then(|line| line.split_whitespace().nth(9));
        let name = format!("socket:[{}]", inode.ok_or(std::io::Error::other("no socket"))?);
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
