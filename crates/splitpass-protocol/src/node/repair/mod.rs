//! Committed records and their repair.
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
/// Pulls `account` from the peers. Bounded in time and rate; failures are ignored.
pub(super) async fn sync_account(node: &Arc<Node>, account: AccountId) {
    todo!()
}
/// Adopts every record of `partition` that `peer` held when the call began and that is newer than this node's.
pub(super) async fn copy_partition(
    node: &Arc<Node>,
    partition: Partition,
    peer: OperatorIndex,
) -> Result<(), PeerError> {
    todo!()
}
