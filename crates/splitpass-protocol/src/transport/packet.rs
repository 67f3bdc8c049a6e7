//! The cleartext framing of requests and replies, which is the same on every carrier.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{EncapsulatedKey, define_byte_array};

use super::PriorityProof;
use crate::cluster::{Cluster, UpdatesPage, UpdatesRequest};
use crate::encoding::{DecodeError, encode};
use crate::message::MAX_REQUEST_BYTES;
use crate::{NodeId, OperatorIndex};

/// The first byte of every packet.
pub const PACKET_VERSION: u8 = 2;
/// The HTTP path at which a node takes one [`RequestPacket`] and returns one [`ReplyPacket`].
pub const PACKET_PATH: &str = "/v2/packet";
/// The largest UDP payload in either direction, apart from a write's. It fits the smallest IPv6 MTU.
pub const MAX_DATAGRAM_BYTES: usize = 1200;
/// The largest datagram that holds a write, which has no padding. IP may fragment or drop it, so it only
/// accompanies a connection.
pub const MAX_WRITE_DATAGRAM_BYTES: usize = 2400;
/// The length to which a client pads a datagram. Every reply but `cluster.json` is shorter.
pub const PADDED_DATAGRAM_BYTES: usize = 900;
/// The largest encoded [`RequestPacket`].
pub const MAX_REQUEST_PACKET_BYTES: usize = MAX_REQUEST_BYTES + 256;

define_byte_array!(
    /// A node's stateless proof that a source address receives its datagrams.
    Cookie, 16
);

/// A request with its routing. A sealed `body` opens only at the intended operator and node. The
/// other fields may differ between transmissions of one request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestPacket {
    /// The operator that a relay forwards the packet to.
    pub operator: OperatorIndex,
    /// The node that a relay forwards the packet to.
    pub node: NodeId,
    /// From that node's [`Hint::Cookie`].
    pub cookie: Option<Cookie>,
    /// Lets the request precede others at an overloaded node.
    pub priority: Option<PriorityProof>,
    /// The request.
    pub body: RequestBody,
}

/// What a [`RequestPacket`] asks for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestBody {
    /// Answered by [`ReplyBody::Sealed`].
    Sealed(SealedRequest),
    /// For a client that knows none of the operator's transport keys. Answered by
    /// [`ReplyBody::Cluster`].
    GetCluster(RequestId),
    /// As `GetCluster`, in pages that fit a datagram. Answered by [`ReplyBody::ClusterUpdates`].
    /// Release 0.4.1 drops the datagram, relay request or batch that holds it.
    GetClusterUpdates(RequestId, UpdatesRequest),
}

/// An encrypted [`crate::message::Request`]. Changing any field makes it fail to open.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedRequest {
    /// The epoch of the operator's transport key.
    pub key_epoch: u32,
    /// Random and equal for all operators, so that overloaded ones refuse the same logins.
    pub shedding_tag: u32,
    /// Names the channel. A node that remembers it skips the key exchange.
    pub encapsulated_key: EncapsulatedKey,
    /// The number of earlier requests on the channel.
    pub counter: u32,
    /// The encoded request and its tag.
    #[borsh(deserialize_with = "read_ciphertext")]
    pub ciphertext: Vec<u8>,
}

/// Matches a reply to its request. Nobody who has not seen the request can guess it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestId {
    /// The first bytes of the encapsulated key, or random ones for an unsealed request.
    pub channel: [u8; 8],
    /// As [`SealedRequest::counter`].
    pub counter: u32,
}

/// The answer to a [`RequestPacket`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyPacket {
    /// From the request.
    pub id: RequestId,
    /// The answer.
    pub body: ReplyBody,
}

/// What a [`ReplyPacket`] holds. Only [`Self::Sealed`] says anything about an operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReplyBody {
    /// A random nonce, an encrypted [`crate::message::Reply`] and its tag.
    Sealed(Vec<u8>),
    /// The request was not served.
    Hint(Hint),
    /// An encoded [`crate::cluster::ClusterDocument`], which anyone may have written.
    Cluster(Vec<u8>),
    /// From [`Cluster::build_updates_page`]. Anyone may have written it.
    ClusterUpdates(Option<UpdatesPage>),
}

/// Why a packet has no sealed reply. Anyone on the path can forge a hint, so it may change a
/// client's route and timing, and never its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Hint {
    /// Send the datagram again with this cookie.
    #[error("the node requires a cookie")]
    Cookie(Cookie),
    /// The reply does not fit a datagram. Send the same request by another carrier.
    #[error("the reply does not fit a datagram")]
    TooLarge,
    /// The request does not open under an unretired transport key. Fetch `cluster.json`.
    #[error("the request does not open under the operator's transport keys")]
    UnknownKey,
    /// The node sheds this shedding tag.
    #[error("the node is overloaded")]
    Overloaded,
    /// The source address is over its request rate.
    #[error("the source address is over its rate limit")]
    RateLimited,
    /// A relay has no link to the node.
    #[error("the relay cannot reach the node")]
    Unreachable,
}

impl RequestPacket {
    /// Returns the identifier that the reply carries.
    pub fn get_id(&self) -> RequestId {
        match &self.body {
            RequestBody::Sealed(sealed) => sealed.get_id(),
            RequestBody::GetCluster(id) | RequestBody::GetClusterUpdates(id, _) => *id,
        }
    }

    /// Encodes the packet, and appends zeros up to `min_length`.
    ///
    /// A node never sends an unvalidated address more bytes than it received.
    pub fn encode(&self, min_length: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(min_length.max(PADDED_DATAGRAM_BYTES));
        borsh::to_writer(&mut bytes, &(PACKET_VERSION, self))
            .expect("writing to a Vec cannot fail");
        bytes.resize(bytes.len().max(min_length), 0);
        bytes
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_REQUEST_PACKET_BYTES {
            return Err(DecodeError::Malformed(format!(
                "the packet has {} bytes; the maximum is {MAX_REQUEST_PACKET_BYTES}",
                bytes.len()
            )));
        }
        decode_packet(bytes)
    }
}

impl RequestBody {
    /// Returns the reply to an unsealed request from `cluster`, or `None` for a sealed one.
    pub fn answer_unsealed(&self, cluster: &Cluster) -> Option<ReplyBody> {
        match self {
            Self::Sealed(_) => None,
            Self::GetCluster(_) => Some(ReplyBody::Cluster(encode(cluster.get_document()))),
            Self::GetClusterUpdates(_, request) => {
                Some(ReplyBody::ClusterUpdates(cluster.build_updates_page(request)))
            }
        }
    }
}

impl SealedRequest {
    /// Returns the identifier that the reply carries.
    pub fn get_id(&self) -> RequestId {
        let channel = std::array::from_fn(|offset| self.encapsulated_key.0[offset]);
        RequestId { channel, counter: self.counter }
    }
}

impl ReplyPacket {
    /// Returns the `id` of an encoded packet, without reading its body.
    pub fn decode_id(bytes: &[u8]) -> Result<RequestId, DecodeError> {
        decode_packet(bytes)
    }

    /// Encodes the packet.
    pub fn encode(&self) -> Vec<u8> {
        encode_packet(self)
    }

    /// Reverses [`Self::encode`]. Memory use is proportional to `bytes.len()`, which callers bound.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_packet(bytes)
    }
}

pub(super) fn encode_packet(packet: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(PACKET_VERSION, packet)).expect("writing to a Vec cannot fail")
}

/// Ignores the bytes after the packet, which are padding.
pub(super) fn decode_packet<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&PACKET_VERSION, mut body)) => {
            T::deserialize(&mut body).map_err(|error| DecodeError::Malformed(error.to_string()))
        }
        Some((&found, _)) => Err(DecodeError::UnknownVersion { found, supported: PACKET_VERSION }),
        None => Err(DecodeError::Malformed("the packet is empty".to_owned())),
    }
}

/// Checks the length first. Borsh would zero up to 1 MiB for it, which costs more than a key exchange.
fn read_ciphertext(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_REQUEST_PACKET_BYTES {
        return Err(io::Error::other("the ciphertext's length exceeds that of a packet"));
    }
    let mut ciphertext = vec![0; length];
    reader.read_exact(&mut ciphertext)?;
    Ok(ciphertext)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_packet() -> RequestPacket {
        let body = RequestBody::GetCluster(RequestId { channel: [7; 8], counter: 1 });
        RequestPacket {
            operator: OperatorIndex::ALL[1],
            node: NodeId(3),
            cookie: None,
            priority: None,
            body,
        }
    }

    #[test]
    fn packet_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<RequestPacket>("version-2/request-packet");
        splitpass_fixtures::check_encoding::<ReplyPacket>("version-2/reply-packet");
        splitpass_fixtures::check_encoding::<RequestPacket>("version-7/request-packet");
        splitpass_fixtures::check_encoding::<ReplyPacket>("version-7/reply-packet");
    }

    #[test]
    fn padding_does_not_change_the_packet() {
        let bytes = build_packet().encode(600);
        assert_eq!((bytes.len(), RequestPacket::decode(&bytes)), (600, Ok(build_packet())));
    }

    #[test]
    fn ciphertext_length_is_refused_before_its_buffer_is_allocated() {
        let error = borsh::from_slice::<SealedRequest>(&[0xff; 60]).unwrap_err();
        assert!(error.to_string().contains("exceeds that of a packet"), "{error}");
    }

    #[test]
    fn oversized_packet_and_other_version_are_refused() {
        let mut bytes = build_packet().encode(MAX_REQUEST_PACKET_BYTES + 1);
        assert!(matches!(RequestPacket::decode(&bytes), Err(DecodeError::Malformed(_))));
        bytes[0] = 1;
        let message = RequestPacket::decode(&bytes[..100]).unwrap_err().to_string();
        assert_eq!(message, "unknown format version 1; this release reads version 2");
    }
}
