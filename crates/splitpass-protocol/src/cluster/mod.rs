//! `cluster.json`: the operators' public keys and addresses, and the cluster's settings.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::statement::{Certified, OperatorSignature, Signable};
use crate::{AccountId, ClusterId, NodeId, OperatorIndex, Partition};

/// The unverified contents of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClusterDocument {}

/// A verified `cluster.json`.
pub struct Cluster {}

/// One operator's private keys, as its nodes hold them.
pub struct OperatorKeys {}

/// Parameters that all operators share.
pub struct Settings {
    /// Number of partitions, fixed at setup.
    pub partition_count: u16,
    /// L: unconfirmed attempts per account and operator.
    pub guess_limit: u32,
}

/// How to reach one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeAddress {
    /// The node's number within its operator.
    pub id: NodeId,
    /// `host:port` for clients.
    pub client_address: String,
    /// `host:port` for other nodes.
    pub peer_address: String,
}

/// Which of an operator's signing keys are acceptable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPolicy {
    /// Only keys that are not retired: for tokens, authorizations and votes.
    Active,
    /// Any key that the operator ever had: for stored commit certificates.
    Historical,
}

/// A signature or a quorum does not verify.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct SignatureError;

#[allow(missing_docs, unused_variables)]
impl Settings {
    pub fn get_guess_window(&self) -> Duration {
        todo!()
    }
    pub fn get_context_lifetime(&self) -> Duration {
        todo!()
    }
    pub fn get_token_lifetime(&self) -> Duration {
        todo!()
    }
}

#[allow(missing_docs, unused_variables)]
impl Cluster {
    pub fn get_id(&self) -> &ClusterId {
        todo!()
    }
    pub fn get_revision(&self) -> u64 {
        todo!()
    }
    pub fn get_document(&self) -> &ClusterDocument {
        todo!()
    }
    pub fn get_settings(&self) -> &Settings {
        todo!()
    }
    pub fn get_partition(&self, account: &AccountId) -> Partition {
        todo!()
    }
    pub fn get_owner(&self, operator: OperatorIndex, partition: Partition) -> &NodeAddress {
        todo!()
    }
    pub fn verify_signature(
        &self,
        statement: &impl Signable,
        signature: &OperatorSignature,
        policy: KeyPolicy,
    ) -> Result<(), SignatureError> {
        todo!()
    }
    pub fn verify_quorum(
        &self,
        certified: &Certified<impl Signable>,
        policy: KeyPolicy,
    ) -> Result<(), SignatureError> {
        todo!()
    }
}
