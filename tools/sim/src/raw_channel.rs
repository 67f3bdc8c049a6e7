//! Sealed packets with exactly the contents that a test gives them.

use rand::{CryptoRng, RngExt as _};
use splitpass_crypto::{ExchangeKey, Ke1};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Purpose, Refusal, Reply, Request, Response, StartRequest};
use splitpass_protocol::transport::{
    ClientChannel, Hint, ReplyBody, ReplyPacket, RequestBody, RequestPacket,
};
use splitpass_protocol::{AccountId, NodeId, Nonce, OperatorIndex, Timestamp};

/// A channel to node 1 of an operator.
pub struct RawChannel {
    operator: OperatorIndex,
    channel: ClientChannel,
    /// The tag of the next packets.
    pub shedding_tag: u32,
}

/// Why a reply has no response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// It is not sealed.
    Hint(Hint),
    /// It is sealed.
    Refusal(Refusal),
}

impl RawChannel {
    /// Opens a channel with random keys.
    pub fn open(cluster: &Cluster, operator: u8) -> Self {
        Self::open_with_rng(cluster, operator, &mut rand::rng())
    }

    /// Opens a channel whose keys and shedding tag come from `rng`.
    pub fn open_with_rng(cluster: &Cluster, operator: u8, rng: &mut impl CryptoRng) -> Self {
        let operator = OperatorIndex::ALL[usize::from(operator) - 1];
        let entry = cluster.get_operator(operator);
        let key_epoch = entry.get_newest_key_epoch();
        let key = entry.get_transport_key(key_epoch).expect("the operator has a transport key");
        let mut channels =
            ClientChannel::open_all(cluster.get_id(), &[(operator, key_epoch, *key)], rng);
        Self {
            operator,
            channel: channels.remove(0).expect("the key is valid"),
            shedding_tag: rng.random(),
        }
    }

    /// Returns the next packet.
    pub fn seal(&mut self, request: &Request) -> RequestPacket {
        self.seal_bytes(&encode(request))
    }

    /// As [`Self::seal`], for a plaintext that need not be a request.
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

    /// Opens an encoded reply. Panics if it is not one to this channel.
    pub fn open_reply(&self, bytes: &[u8]) -> Result<Response, Failure> {
        let ReplyPacket { id, body } = ReplyPacket::decode(bytes).expect("the packet is valid");
        match body {
            ReplyBody::Sealed(sealed) => {
                let plaintext =
                    self.channel.open_reply(id.counter, &sealed).expect("the reply opens");
                decode::<Reply>(&plaintext)
                    .expect("the reply is valid")
                    .result
                    .map_err(Failure::Refusal)
            }
            ReplyBody::Hint(hint) => Err(Failure::Hint(hint)),
            ReplyBody::Cluster(_) | ReplyBody::ClusterUpdates(_) => {
                panic!("a sealed request got an unsealed cluster")
            }
        }
    }
}

/// Returns a valid start for a random account.
pub fn generate_start(timestamp: Timestamp, rng: &mut impl CryptoRng) -> StartRequest {
    let element = ExchangeKey::generate(rng).get_public_key();
    StartRequest {
        account: AccountId(rng.random()),
        ke1: Ke1([element.0; 3].as_flattened().try_into().expect("KE1 has three elements")),
        timestamp,
        purpose: Purpose::Session {
            audience: "default".into(),
            nonce: Nonce(rng.random()),
            client_key: element,
        },
        epochs: None,
        sync: false,
        claim_reservation: false,
        reservation_tag: None,
        owner_proof: None,
    }
}

/// Panics unless `result` is a sealed refusal whose message contains `expected_text`.
#[track_caller]
pub fn assert_refusal(result: Result<Response, Failure>, expected_text: &str) {
    let Err(Failure::Refusal(refusal)) = result else { panic!("{result:?}") };
    assert!(refusal.to_string().contains(expected_text), "{refusal}");
}
