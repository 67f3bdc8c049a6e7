//! The Splitpass protocol: messages, encodings, and the logic of clients and nodes.
//!
//! The crate has no sockets, disk, clock or global random number generator. [`node::Node`] and the
//! [`client`] flows reach them through traits, which the server, the client library and the
//! deterministic simulator implement. `docs/protocol.md` specifies the bytes.

pub mod account;
pub mod client;
pub mod cluster;
pub mod context;
pub mod encoding;
mod epochs;
mod identifiers;
pub mod json;
pub mod message;
pub mod node;
pub mod session;
pub mod statement;
mod subsets;
mod time;

pub use epochs::Epochs;
pub use identifiers::{
    AccountId, AttemptId, ClusterId, HandshakeId, NodeId, Nonce, Partition, Subject,
};
pub use splitpass_crypto::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};
pub use time::Timestamp;
