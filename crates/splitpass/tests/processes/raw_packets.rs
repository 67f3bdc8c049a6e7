//! Datagrams with exactly the contents that a test gives them.

use std::net::{Ipv4Addr, UdpSocket};

use splitpass_protocol::message::{Refusal, Response};
use splitpass_protocol::transport::Hint;
pub use splitpass_sim::raw_channel::{Failure, RawChannel, assert_refusal};
use splitpass_testkit::{TIMEOUT, TestCluster};

/// A socket that is connected to node 1 of operator 1.
pub struct RawSocket(pub UdpSocket);

impl RawSocket {
    /// Binds the loopback address `source`.
    pub fn connect(cluster: &TestCluster, source: Ipv4Addr) -> Self {
        let socket = UdpSocket::bind((source, 0)).unwrap();
        socket
            .connect((Ipv4Addr::LOCALHOST, cluster.read_config(1, 1).listen.client.port()))
            .unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self(socket)
    }

    pub fn send(&self, bytes: &[u8]) -> &Self {
        self.0.send(bytes).unwrap();
        self
    }

    pub fn receive(&self) -> Vec<u8> {
        let mut bytes = vec![0; 1 << 16];
        let length = self.0.recv(&mut bytes).unwrap();
        bytes.truncate(length);
        bytes
    }
}

pub fn is_rate_limited(result: &Result<Response, Failure>) -> bool {
    matches!(
        result,
        Err(Failure::Hint(Hint::RateLimited) | Failure::Refusal(Refusal::RateLimited(_)))
    )
}
