//! What a client and a relay exchange: the packets of one round, in one HTTP request.

use borsh::{BorshDeserialize, BorshSerialize};

use super::packet::{decode_packet, encode_packet};
use super::{MAX_REQUEST_PACKET_BYTES, ReplyBody, ReplyPacket, RequestId, RequestPacket};
use crate::OPERATOR_COUNT;
use crate::encoding::DecodeError;

/// The path, below a relay's URL, that takes a [`RelayRequest`] and returns a [`RelayResponse`].
pub const RELAY_PATH: &str = "/v2/relay";
/// In a relay's URL, a client replaces this by the hexadecimal digit of [`Cluster::select_relay_range`].
///
/// [`Cluster::select_relay_range`]: crate::cluster::Cluster::select_relay_range
pub const RELAY_RANGE_PLACEHOLDER: &str = "{range}";
/// The number of values of [`RELAY_RANGE_PLACEHOLDER`].
pub const RELAY_RANGE_COUNT: u8 = 16;
/// The most packets in one [`RelayRequest`].
pub const MAX_RELAY_PACKET_COUNT: usize = 2 * OPERATOR_COUNT;
/// The largest encoded [`RelayRequest`].
pub const MAX_RELAY_REQUEST_BYTES: usize = MAX_RELAY_PACKET_COUNT * MAX_REQUEST_PACKET_BYTES;

/// Packets to forward. A client gets a later reply by sending the same packet again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayRequest {
    /// The relay responds once it has this many sealed replies, or expects no more.
    pub reply_count: u8,
    /// Only the replies to this many leading `packets` count towards `reply_count`.
    pub awaited_count: u8,
    /// At most [`MAX_RELAY_PACKET_COUNT`].
    pub packets: Vec<RequestPacket>,
}

/// The replies that a relay had when it responded, in any order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayResponse(pub Vec<ReplyPacket>);

impl RelayRequest {
    /// Encodes the request.
    pub fn encode(&self) -> Vec<u8> {
        encode_packet(self)
    }

    /// Reverses [`Self::encode`]. Callers bound `bytes` by [`MAX_RELAY_REQUEST_BYTES`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let request: Self = decode_packet(bytes)?;
        let packet_count = request.packets.len();
        (packet_count <= MAX_RELAY_PACKET_COUNT).then_some(request).ok_or_else(|| {
            DecodeError::Malformed(format!(
                "the request has {packet_count} packets; the maximum is {MAX_RELAY_PACKET_COUNT}"
            ))
        })
    }
}

impl RelayResponse {
    /// Encodes the response.
    pub fn encode(&self) -> Vec<u8> {
        encode_packet(self)
    }

    /// Encodes the response with a further [`ReplyBody::Cluster`] for each of the encoded `documents`,
    /// as chunks among which the documents appear uncopied.
    pub fn encode_with_documents<Chunk: AsRef<[u8]> + From<Vec<u8>>>(
        &self,
        documents: Vec<(RequestId, Chunk)>,
    ) -> Vec<Chunk> {
        let mut head = self.encode();
        // The number of packets follows the version.
        head[1..5].copy_from_slice(&((self.0.len() + documents.len()) as u32).to_le_bytes());
        let mut chunks = vec![head.into()];
        for (id, document) in documents {
            let packet = ReplyPacket { id, body: ReplyBody::Cluster(Vec::new()) };
            let mut head = borsh::to_vec(&packet).expect("writing to a Vec cannot fail");
            // The packet ends with the document's length.
            head.splice(head.len() - 4.., (document.as_ref().len() as u32).to_le_bytes());
            chunks.extend([head.into(), document]);
        }
        chunks
    }

    /// Reverses [`Self::encode`]. Memory use is proportional to `bytes.len()`, which callers bound.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_packet(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_with_documents_equal_the_plain_encoding() {
        let build_id = |counter| RequestId { channel: [7; 8], counter };
        let sealed = ReplyPacket { id: build_id(0), body: ReplyBody::Sealed(vec![1; 9]) };
        let documents = vec![(build_id(1), vec![2; 300]), (build_id(2), vec![3; 70_000])];
        let document_packets = (documents.iter().cloned())
            .map(|(id, bytes)| ReplyPacket { id, body: ReplyBody::Cluster(bytes) });
        let expected =
            RelayResponse([sealed.clone()].into_iter().chain(document_packets).collect());
        let chunks = RelayResponse(vec![sealed]).encode_with_documents(documents);
        assert_eq!(chunks.concat(), expected.encode());
    }
}
