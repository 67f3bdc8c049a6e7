//! What clients, nodes and verifiers share: messages, encodings, `cluster.json` and tokens.
//!
//! The crate has no sockets, disk, clock or global random number generator. `docs/internals/protocol.md`
//! specifies the bytes.

pub mod account;
pub mod account_key;
pub mod cluster;
pub mod context;
pub mod encoding;
mod epochs;
mod finish;
mod identifiers;
pub mod json;
pub mod message;
pub mod session;
pub mod statement;
pub mod store;
pub mod subsets;
pub mod ticket;
mod time;
pub mod transport;

pub use epochs::{EpochSelector, Epochs};
pub use identifiers::{
    AccountId, AttemptId, ClusterId, HandshakeId, NodeId, Nonce, Partition, Subject,
};
pub use splitpass_crypto::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};
pub use time::Timestamp;
