//! Writes: one Paxos instance per account and version.
#![allow(missing_docs, unused)]

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::*;

use super::*;
use crate::{account::*, message::*, statement::*, *};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    Placeholder,
}
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    Placeholder,
}

pub(super) struct State {}

impl State {
    pub(super) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        Ok(Self {})
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    todo!()
}
pub(super) async fn authorize(
    node: &Arc<Node>,
    request: AuthorizeRequest,
) -> Result<Response, Refusal> {
    todo!()
}
pub(super) async fn submit(node: &Arc<Node>, request: WriteRequest) -> Result<Response, Refusal> {
    todo!()
}

/// The value in `Table::Logins`: what a login needs of a committed record.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LoginRecord {
    pub version: u64,
    /// Of the next instance.
    pub abort_count: u32,
    /// `None` for a tombstone, or for a free name with aborts.
    pub account: Option<LoginCredential>,
}
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LoginCredential {
    pub subject: Subject,
    pub generation: u64,
    pub recovery_key: PublicSigningKey,
    pub header: CredentialHeader,
    pub credential_digest: Digest,
    /// This operator's share under its storage key; `None` if the sealed share did not open.
    pub encrypted_share: Option<Vec<u8>>,
}

/// One account's undecided Paxos state, as a rebuilding node receives it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportedInstance {
    pub account: AccountId,
}
/// Returns the first `limit` undecided instances in `accounts`.
pub(super) fn export_instances(
    node: &Node,
    accounts: std::ops::RangeInclusive<AccountId>,
    limit: usize,
) -> Result<Vec<ExportedInstance>, Refusal> {
    todo!()
}
/// Verifies a peer's instances and merges them into this node's. The partition is not being served.
pub(super) fn import_instances(
    node: &Arc<Node>,
    instances: Vec<ExportedInstance>,
) -> Result<(), Refusal> {
    todo!()
}

impl Node {
    /// Records this operator's approval that `reset_key` may reset `account` once.
    pub async fn approve_reset(
        self: &Arc<Self>,
        account: AccountId,
        reset_key: PublicSigningKey,
        lifetime: std::time::Duration,
    ) -> Result<(), Refusal> {
        todo!()
    }
}
