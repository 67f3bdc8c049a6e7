//! Logins and the guess limit.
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
pub(super) async fn start(node: &Arc<Node>, request: StartRequest) -> Result<Response, Refusal> {
    todo!()
}
pub(super) async fn finish(node: &Arc<Node>, request: FinishRequest) -> Result<Response, Refusal> {
    todo!()
}
pub(super) fn release(
    node: &Node,
    account: AccountId,
    attempt: AttemptId,
) -> Result<Response, Refusal> {
    todo!()
}
pub(super) fn confirm(node: &Node, certified: &Certified<Statement>) -> Result<Response, Refusal> {
    todo!()
}
pub(super) async fn check_session(
    node: &Arc<Node>,
    certified: &Certified<SessionClaims>,
) -> Result<Response, Refusal> {
    todo!()
}

/// One account's unconfirmed attempts, with remaining lifetimes, as a rebuilding node receives them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportedAttempts {
    pub account: AccountId,
}
/// Returns the attempts of the first `limit` accounts in `accounts` that have a row. Fewer than `limit` means the end.
pub(super) fn export_attempts(
    node: &Node,
    accounts: std::ops::RangeInclusive<AccountId>,
    limit: usize,
) -> Result<Vec<ExportedAttempts>, Refusal> {
    todo!()
}
/// Adds a peer's attempts to this node's. The partition is not being served.
pub(super) fn import_attempts(node: &Node, attempts: Vec<ExportedAttempts>) -> Result<(), Refusal> {
    todo!()
}

impl Node {
    /// Sets the fraction of start requests, from 0 to 1, to refuse before any cryptography.
    pub fn set_shed_fraction(&self, fraction: f32) {
        todo!()
    }
}
