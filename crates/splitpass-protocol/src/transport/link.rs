//! What a relay and a node exchange: batches of packets, in datagrams or in HTTPS requests.
//!
//! The node keeps no state for a link. `docs/internals/relay-link.md` gives the reasons.

use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, PublicSealingKey, SymmetricKey};

use super::{MAX_DATAGRAM_BYTES, ReplyPacket, RequestPacket};
use crate::encoding::{DecodeError, encode_with_domain};
use crate::{ClusterId, NodeId, OperatorIndex};

/// The first byte of a link's messages, which share the port and the path of clients' packets.
pub const LINK_VERSION: u8 = 0x82;
/// The bytes of [`ForwardedPacket`]s that fit a datagram on every path.
pub const BATCH_CAPACITY_BYTES: usize = DatagramSize::Minimal.count_batch_bytes();
/// The bytes of [`ReplyPacket`]s that fit a datagram on every path.
pub const REPLY_CAPACITY_BYTES: usize = DatagramSize::Minimal.count_reply_bytes();
/// The largest encoded [`LinkRequest`].
pub const MAX_LINK_REQUEST_BYTES: usize = DatagramSize::Jumbo.count_bytes();
/// A probe is padded to at least this length, which no [`Welcome`] exceeds.
pub const PROBE_BYTES: usize = 128;

/// Keeps the time of [`group_packets`] linear in the burst that follows a stall.
const MAX_OPEN_GROUP_COUNT: usize = 64;

const MAC_LABEL: &str = "splitpass/2/link-batch";

/// A message from a relay to a node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkRequest {
    /// Random, and repeated in every reply, so that only a host on the path can forge one.
    pub link_id: u64,
    /// Who the relay claims to be.
    pub relay_key: Option<PublicSealingKey>,
    /// The request.
    pub body: LinkRequestBody,
}

/// What a [`LinkRequest`] holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkRequestBody {
    /// Answered by [`LinkReplyBody::Welcome`]. If the probe is padded to a larger [`DatagramSize`], so is
    /// the welcome. Release 0.4.1 drops such a probe.
    Probe(Probe),
    /// Answered by any number of [`LinkReplyBody::Packets`]. If the request has a `relay_key`, it
    /// ends with a MAC under the key from [`Welcome::sealed_key`].
    Batch {
        /// From a recent [`Welcome`].
        cookie: LinkCookie,
        /// Whether a reply may exceed [`REPLY_CAPACITY_BYTES`]. A datagram's never does.
        accepts_large_replies: bool,
        /// The packets.
        packets: Vec<ForwardedPacket>,
    },
    /// As `Batch`, in a datagram on a path that has carried a probe of `size` and its welcome.
    LargeBatch {
        /// From a recent [`Welcome`].
        cookie: LinkCookie,
        /// Bounds this datagram and those with its replies.
        size: DatagramSize,
        /// The packets.
        packets: Vec<ForwardedPacket>,
    },
}

/// The largest UDP payload that the path of a link carries without fragmentation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum DatagramSize {
    /// [`MAX_DATAGRAM_BYTES`]
    Minimal,
    /// For an MTU of 1,500 bytes, with IPv6 too.
    Ethernet,
    /// For an MTU of 8,500 bytes or more, as within and between many data centers.
    Jumbo,
}

/// Tests one of a node's addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// By the relay's clock.
    pub send_time_us: u64,
    /// The index of the address among those of the node's host name.
    pub address_index: u8,
}

/// A node's proof that a relay recently received a message at its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkCookie {
    /// By the node's monotonic clock.
    pub issue_time_s: u32,
    /// Covers the time and the address.
    pub mac: [u8; 16],
}

/// A client's packet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardedPacket {
    /// The client's address. A relay tells it only to a node that lists the relay.
    pub source: Option<IpAddr>,
    /// The packet.
    pub packet: RequestPacket,
}

/// A message from a node to a relay. It is not authenticated, because replies are sealed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkReply {
    /// From the request.
    pub link_id: u64,
    /// The reply.
    pub body: LinkReplyBody,
}

/// What a [`LinkReply`] holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkReplyBody {
    /// The answer to a probe.
    Welcome(Welcome),
    /// Replies to some packets of a batch.
    Packets(Vec<ReplyPacket>),
}

/// What a relay needs to send batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// From the request.
    pub probe: Probe,
    /// For the relay's address.
    pub cookie: LinkCookie,
    /// The link's MAC key, sealed to the relay's key with [`build_link_key_context`], if the node
    /// lists that key.
    pub sealed_key: Option<[u8; 80]>,
}

/// Returns the associated data of [`Welcome::sealed_key`], so that no node can pass on another's.
pub fn build_link_key_context(
    cluster: &ClusterId,
    operator: OperatorIndex,
    node: NodeId,
) -> Vec<u8> {
    encode_with_domain("splitpass/2/link-key", &(cluster, operator, node))
}

/// Returns the number of bytes that `packet` adds to a batch or to a reply.
pub fn measure_packet(packet: &impl BorshSerialize) -> usize {
    borsh::object_length(packet).expect("a packet is far shorter than 4 GiB")
}

/// Puts each of `packets` into the first recent group that has room, with `capacity_bytes` in all.
/// A larger packet is alone.
pub fn group_packets<T: BorshSerialize>(
    packets: impl IntoIterator<Item = T>,
    capacity_bytes: usize,
) -> Vec<Vec<T>> {
    // With its free bytes.
    let mut groups = Vec::<(Vec<T>, usize)>::new();
    for packet in packets {
        let length = measure_packet(&packet);
        let first_index = groups.len().saturating_sub(MAX_OPEN_GROUP_COUNT);
        match groups[first_index..].iter_mut().find(|(_, free_bytes)| length <= *free_bytes) {
            Some((group, free_bytes)) => {
                group.push(packet);
                *free_bytes -= length;
            }
            None => groups.push((vec![packet], capacity_bytes.saturating_sub(length))),
        }
    }
    groups.into_iter().map(|(group, _)| group).collect()
}

impl DatagramSize {
    /// Returns the largest size that a datagram of `length` bytes has reached, and at least `Minimal`.
    pub fn from_length(length: usize) -> Self {
        let mut sizes = [Self::Jumbo, Self::Ethernet].into_iter();
        sizes.find(|size| length >= size.count_bytes()).unwrap_or(Self::Minimal)
    }

    /// Returns the length of the UDP payload.
    pub const fn count_bytes(self) -> usize {
        match self {
            Self::Minimal => MAX_DATAGRAM_BYTES,
            Self::Ethernet => 1452,
            Self::Jumbo => 8452,
        }
    }

    /// Returns the bytes of [`ForwardedPacket`]s that fit.
    pub const fn count_batch_bytes(self) -> usize {
        self.count_bytes() - 100
    }

    /// Returns the bytes of [`ReplyPacket`]s that fit.
    pub const fn count_reply_bytes(self) -> usize {
        self.count_bytes() - 14
    }
}

impl LinkRequest {
    /// Encodes the request, pads a probe, and appends the MAC under `link_key`.
    pub fn encode(&self, link_key: Option<&SymmetricKey>) -> Vec<u8> {
        let mut bytes = encode_message(self);
        if matches!(self.body, LinkRequestBody::Probe(_)) {
            bytes.resize(PROBE_BYTES, 0);
        }
        if let Some(link_key) = link_key {
            bytes.extend(link_key.compute_mac(MAC_LABEL, &[&bytes]).0);
        }
        bytes
    }

    /// Reverses [`Self::encode`], without [`Self::verify_mac`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_LINK_REQUEST_BYTES {
            return Err(DecodeError::Malformed(format!(
                "the link request has {} bytes; the maximum is {MAX_LINK_REQUEST_BYTES}",
                bytes.len()
            )));
        }
        decode_message(bytes)
    }

    /// Returns whether `bytes` ends with the MAC of the rest under `link_key`.
    #[must_use]
    pub fn verify_mac(bytes: &[u8], link_key: &SymmetricKey) -> bool {
        (bytes.split_last_chunk())
            .is_some_and(|(message, mac)| link_key.verify_mac(MAC_LABEL, &[message], &Digest(*mac)))
    }
}

impl LinkReply {
    /// Encodes the reply.
    pub fn encode(&self) -> Vec<u8> {
        encode_message(self)
    }

    /// Reverses [`Self::encode`]. Memory use is proportional to `bytes.len()`, which callers bound.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_message(bytes)
    }
}

fn encode_message(message: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(LINK_VERSION, message)).expect("writing to a Vec cannot fail")
}

fn decode_message<T: BorshDeserialize>(mut bytes: &[u8]) -> Result<T, DecodeError> {
    match <(u8, T)>::deserialize(&mut bytes) {
        Ok((LINK_VERSION, message)) => Ok(message),
        Ok((found, _)) => Err(DecodeError::UnknownVersion { found, supported: LINK_VERSION }),
        Err(error) => Err(DecodeError::Malformed(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COOKIE: LinkCookie = LinkCookie { issue_time_s: 1, mac: [2; 16] };
    const PROBE: Probe = Probe { send_time_us: 3, address_index: 0 };

    fn build_request(body: LinkRequestBody) -> LinkRequest {
        LinkRequest { link_id: 4, relay_key: Some(PublicSealingKey([5; 32])), body }
    }

    fn encode_empty_batch(link_key: &SymmetricKey) -> Vec<u8> {
        let (cookie, packets) = (COOKIE, Vec::new());
        build_request(LinkRequestBody::Batch { cookie, accepts_large_replies: false, packets })
            .encode(Some(link_key))
    }

    #[test]
    fn link_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<LinkRequest>("version-2/link-request");
        splitpass_fixtures::check_encoding::<LinkReply>("version-2/link-reply");
        splitpass_fixtures::check_encoding::<LinkRequest>("version-7/link-request");
    }

    #[test]
    fn full_messages_fit_a_datagram_and_a_welcome_fits_its_probe() {
        let batch = encode_empty_batch(&SymmetricKey::from_bytes(&[6; 32]));
        assert_eq!(batch.len() + BATCH_CAPACITY_BYTES, MAX_DATAGRAM_BYTES);
        let (size, packets) = (DatagramSize::Jumbo, Vec::new());
        let large_batch =
            build_request(LinkRequestBody::LargeBatch { cookie: COOKIE, size, packets });
        assert_eq!(
            large_batch.encode(Some(&SymmetricKey::from_bytes(&[6; 32]))).len(),
            batch.len()
        );
        let measure_reply = |body| LinkReply { link_id: 4, body }.encode().len();
        let header_length = measure_reply(LinkReplyBody::Packets(Vec::new()));
        assert_eq!(header_length + REPLY_CAPACITY_BYTES, MAX_DATAGRAM_BYTES);
        let welcome = Welcome { probe: PROBE, cookie: COOKIE, sealed_key: Some([7; 80]) };
        assert!(measure_reply(LinkReplyBody::Welcome(welcome)) <= PROBE_BYTES);
        let probe = build_request(LinkRequestBody::Probe(PROBE));
        assert_eq!(probe.encode(None).len(), PROBE_BYTES);
        assert_eq!(LinkRequest::decode(&probe.encode(None)), Ok(probe));
    }

    #[test]
    fn mac_covers_every_byte() {
        let link_key = SymmetricKey::from_bytes(&[6; 32]);
        let bytes = encode_empty_batch(&link_key);
        assert!(LinkRequest::verify_mac(&bytes, &link_key));
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(!LinkRequest::verify_mac(&changed, &link_key), "byte {index}");
        }
    }

    #[test]
    fn groups_are_full_and_within_the_capacity() {
        // Each element has a length prefix of four bytes.
        let packets = [6, 6, 1, 30, 0].map(|length| vec![0u8; length]);
        let groups = group_packets(packets, 20);
        assert_eq!(groups.iter().map(Vec::len).collect::<Vec<_>>(), [2, 2, 1]);
    }
}
