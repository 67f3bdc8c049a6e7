//! The transfer of undecided instances to a rebuilding node.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::AccountId;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table};

use super::proposal::verify_authorization;
use crate::records::{Accepted, AcceptorState};
use crate::{Node, records};

/// One account's undecided Paxos state, as a rebuilding node receives it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExportedInstance {
    /// The account.
    pub account: AccountId,
    /// The exporting node's state.
    pub state: AcceptorState,
}

/// Returns the first `limit` undecided instances in `accounts`.
pub(crate) fn export_instances(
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
pub(crate) fn import_instances(
    node: &Arc<Node>,
    instances: Vec<ExportedInstance>,
) -> Result<(), Refusal> {
    for ExportedInstance { account, mut state } in instances {
        let instance = state.get_instance();
        verify_import(node, &account, &state)?;
        state.opened_at = state.opened_at.min(node.get_time());

        let _guard = node.lock_account(&account);
        if instance < records::read_record(node, &account)?.get_next_instance() {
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
