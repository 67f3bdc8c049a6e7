//! Sealed packets and datagrams with exactly the contents that a test gives them.

use std::net::{Ipv4Addr, UdpSocket};

use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Refusal, Reply, Request, Response};
use splitpass_protocol::transport::{
    ClientChannel, Hint, ReplyBody, ReplyPacket, RequestBody, RequestPacket,
};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::{TIMEOUT, TestCluster};

/// A channel to node 1 of an operator.
pub struct RawChannel {
    operator: OperatorIndex,
    channel: ClientChannel,
    pub shedding_tag: u32,
}

/// A socket that is connected to node 1 of operator 1.
pub struct RawSocket(pub UdpSocket);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    Hint(Hint),
    Refusal(Refusal),
}

impl RawChannel {
    pub fn open(cluster: &Cluster, operator: u8) -> Self {
        let operator = OperatorIndex::ALL[usize::from(operator) - 1];
        let entry = cluster.get_operator(operator);
        let key_epoch = entry.get_newest_key_epoch();
        let recipient = (operator, key_epoch, *entry.get_transport_key(key_epoch).unwrap());
        let mut channels =
            ClientChannel::open_all(cluster.get_id(), &[recipient], &mut rand::rng());
        Self { operator, channel: channels.remove(0).unwrap(), shedding_tag: rand::random() }
    }

    pub fn seal(&mut self, request: &Request) -> RequestPacket {
        self.seal_bytes(&encode(request))
    }

    pub fn seal_bytes(&mut self, plaintext: &[u8]) -> RequestPacket {
        let body =
            RequestBody::Sealed(self.channel.seal_request(NodeId(1), self.shedding_tag, plaintext));
        RequestPacket {
            operator: self.operator,
            node: NodeId(1),
            cookie: None,
            priority: None,
            body,
        }
    }

    pub fn open_reply(&self, bytes: &[u8]) -> Result<Response, Failure> {
        let ReplyPacket { id, body } = ReplyPacket::decode(bytes).unwrap();
        match body {
            ReplyBody::Sealed(sealed) => {
                let plaintext = self.channel.open_reply(id.counter, &sealed).unwrap();
                decode::<Reply>(&plaintext).unwrap().result.map_err(Failure::Refusal)
            }
            ReplyBody::Hint(hint) => Err(Failure::Hint(hint)),
            ReplyBody::Cluster(_) => panic!("a sealed request got an unsealed cluster"),
        }
    }
}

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

#[track_caller]
pub fn assert_refusal(result: Result<Response, Failure>, expected_text: &str) {
    let Err(Failure::Refusal(refusal)) = result else { panic!("{result:?}") };
    assert!(refusal.to_string().contains(expected_text), "{refusal}");
}
