//! The stored state of undecided instances, and its transfer to a rebuilding node.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Ballot;
use super::proposal::{Accepted, verify_authorization};
use crate::account::Instance;
use crate::cluster::KeyPolicy;
use crate::encoding::decode;
use crate::message::Refusal;
use crate::node::{Node, StoreError, Table, WriteBatch, repair};
use crate::statement::{Authorization, Certified};
use crate::{AccountId, Timestamp};

/// The value in [`Table::Instances`]: an acceptor's state in an account's undecided instance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptorState {
    /// The first authorization shown. After its expiry this node drives the instance to a decision.
    pub authorization: Certified<Authorization>,
    /// The acceptor's time at its first promise.
    pub opened_at: Timestamp,
    /// The highest ballot promised or accepted.
    pub promised: Ballot,
    /// The latest accept.
    pub accepted: Option<Accepted>,
}

/// One account's undecided Paxos state, as a rebuilding node receives it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportedInstance {
    /// The account.
    pub account: AccountId,
    /// The exporting node's state.
    pub state: AcceptorState,
}

impl AcceptorState {
    pub(in crate::node) fn get_instance(&self) -> Instance {
        self.authorization.statement.instance
    }

    pub(in crate::node) fn read(
        node: &Node,
        account: &AccountId,
    ) -> Result<Option<Self>, StoreError> {
        node.store.read(Table::Instances, &account.0)
    }

    /// Stores the state. The caller holds the account's lock.
    pub(super) fn write(&self, node: &Node) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Instances, &self.get_instance().account.0, self);
        node.store.write(batch).map(drop)
    }
}

/// Returns the first `limit` undecided instances in `accounts`.
pub(in crate::node) fn export_instances(
    node: &Node,
    accounts: RangeInclusive<AccountId>,
    limit: usize,
) -> Result<Vec<ExportedInstance>, Refusal> {
    let rows = node.store.scan(Table::Instances, &accounts.start().0, &accounts.end().0, limit)?;
    let decode_row = |value: &[u8]| {
        let state: AcceptorState = decode(value).map_err(StoreError::from)?;
        Ok(ExportedInstance { account: state.get_instance().account, state })
    };
    rows.iter().map(|(_, value)| decode_row(value)).collect()
}

/// Verifies a peer's instances and keeps, per account, the highest promise and the latest accept of
/// the newest undecided instance. The partition is not being served.
///
/// Copy a peer's records after its instances: an instance that it decides meanwhile is then in one of
/// the two. An error means that the peer's state is incomplete here.
pub(in crate::node) fn import_instances(
    node: &Arc<Node>,
    instances: Vec<ExportedInstance>,
) -> Result<(), Refusal> {
    for ExportedInstance { account, mut state } in instances {
        let instance = state.get_instance();
        verify_import(node, &account, &state)?;
        state.opened_at = state.opened_at.min(node.get_time());

        let _guard = node.lock_account(&account);
        if instance < repair::read_record(node, &account)?.get_next_instance() {
            continue;
        }
        match AcceptorState::read(node, &account)? {
            Some(held) if held.get_instance() > instance => continue,
            Some(held) if held.get_instance() == instance => {
                let accepts = held.accepted.into_iter().chain(state.accepted);
                state.accepted = accepts.max_by_key(|accepted| accepted.ballot);
                state.promised = state.promised.max(held.promised);
            }
            _ => {}
        }
        state.write(node)?;
    }
    Ok(())
}

fn verify_import(node: &Node, account: &AccountId, state: &AcceptorState) -> Result<(), Refusal> {
    let now = node.get_trusted_time()?;
    // A promise far in the future would keep this node out of the instance until that time.
    if state.promised.time > now + node.get_cluster().get_settings().get_context_lifetime() {
        return Err(Refusal::ClockSkew);
    }
    let is_consistent = |accepted: &Accepted| {
        accepted.get_instance() == state.get_instance() && accepted.ballot <= state.promised
    };
    if state.get_instance().account != *account || !state.accepted.iter().all(is_consistent) {
        return Err(Refusal::InvalidProof);
    }
    verify_authorization(node, &state.authorization, now)?;
    state.accepted.iter().try_for_each(|it| it.verify_proposal(node, KeyPolicy::Historical))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<AcceptorState>("version-1/row-instance");
    }
}
