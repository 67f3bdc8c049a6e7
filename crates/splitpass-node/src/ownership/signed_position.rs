//! A store's log position, as its node signs it.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::statement::OperatorSignature;
use splitpass_protocol::store::LogPosition;
use splitpass_protocol::{NodeId, implement_signable};

use super::PartitionRange;

/// A node's statement that its store durably held a prefix of its log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// The node, within the signer's operator.
    pub node: NodeId,
    /// The run in which the log reached `log_position`.
    pub run: RunId,
    /// A durable position.
    pub log_position: LogPosition,
    /// The partitions that the node served, with their epochs. The statement concerns only a store
    /// that still serves one of them under that epoch, so a takeover voids it.
    pub served: Vec<(PartitionRange, u32)>,
}

/// A [`Position`] with its operator's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPosition {
    /// The statement.
    pub position: Position,
    /// By the node's operator.
    pub signature: OperatorSignature,
}

/// Names a stretch of a store's log that began with a start-up or a suspension.
///
/// After a rollback the log position grows again, but in a run with another nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunId {
    /// The number of earlier runs.
    pub index: u64,
    /// Random.
    pub nonce: [u8; 16],
}

implement_signable!(Position, "splitpass/1/position");
