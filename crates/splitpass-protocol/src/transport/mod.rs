//! Sealed packets, which any carrier may deliver, drop, duplicate, reorder or replay.
//!
//! A client opens one channel per operation and operator with a [`ClientChannel`], and the node
//! answers through a [`NodeChannel`]. `docs/internals/transport.md` specifies the bytes.

mod channel;
pub mod link;
mod packet;
mod priority;
mod relay;
mod write_half;

pub use self::channel::{ClientChannel, NodeChannel, build_channel_info};
pub use self::packet::{
    Cookie, Hint, MAX_DATAGRAM_BYTES, MAX_REQUEST_PACKET_BYTES, MAX_WRITE_DATAGRAM_BYTES,
    PACKET_PATH, PACKET_VERSION, PADDED_DATAGRAM_BYTES, ReplyBody, ReplyPacket, RequestBody,
    RequestId, RequestPacket, SealedRequest,
};
pub use self::priority::{
    PRIORITY_PROTOCOL_PREFIX, PRIORITY_TOKEN_LIFETIME, PriorityKey, PriorityProof, PriorityToken,
    PriorityUse,
};
pub use self::relay::{
    MAX_RELAY_PACKET_COUNT, MAX_RELAY_REQUEST_BYTES, RELAY_PATH, RELAY_RANGE_COUNT,
    RELAY_RANGE_PLACEHOLDER, RelayRequest, RelayResponse,
};
pub use self::write_half::{MAX_WRITE_HALF_BYTES, WriteHalf};
