//! What a client and a relay exchange: the packets of one round, in one HTTP request.

use borsh::{BorshDeserialize, BorshSerialize};

use super::packet::{decode_packet, encode_packet};
use super::{MAX_REQUEST_PACKET_BYTES, ReplyPacket, RequestPacket};
use crate::OPERATOR_COUNT;
use crate::encoding::DecodeError;

/// The path, below a relay's URL, that takes a [`RelayRequest`] and returns a [`RelayResponse`].
pub const RELAY_PATH: &str = "/v2/relay";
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

    /// Reverses [`Self::encode`]. Memory use is proportional to `bytes.len()`, which callers bound.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_packet(bytes)
    }
}
