//! Restoring this operator's shares from the copies at its peers. One peer suffices.

use futures::future::join_all;
use splitpass_protocol::store::StoreError;

use super::requester::Requester;
use super::{PeerRequest, PeerResponse};
use crate::pacer::{Pacer, ROW_COST};
use crate::records::share_copies::CopyKey;
use crate::records::shares::read_login;
use crate::records::summary::ShareStatus;
use crate::records::{ShareCopy, StateId};

/// Restores those of `states`, which ascend within one partition, whose share is still missing.
pub(super) async fn restore_shares(
    requester: &mut Requester<'_>,
    states: &[StateId],
) -> Result<(), StoreError> {
    let (node, mut missing_states) = (requester.node, Vec::new());
    let mut pacer = Pacer::for_bulk_work(node);
    for id in states {
        let status = read_login(node, id)?.and_then(|(status, _)| status);
        missing_states.extend(status.is_some_and(ShareStatus::is_missing).then_some(*id));
        pacer.add_cost(2 * ROW_COST).await;
    }
    let Some(first_id) = missing_states.first() else { return Ok(()) };
    let request = PeerRequest::GetCopies(missing_states.clone());
    let call_peer = |peer| requester.call_helper(peer, &first_id.account, &request);
    let responses = join_all(node.operator.iter_peers().map(call_peer)).await;
    let lists = Vec::from_iter(responses.into_iter().filter_map(|response| match response {
        Ok(PeerResponse::Copies(copies)) => Some(copies),
        _ => None,
    }));

    let keys = node.get_keys();
    let copy_keys = Vec::from_iter(keys.iter_sealing_keys().map(|it| CopyKey::derive(&keys, it)));
    // A reallocation would leave copies of the shares in freed memory.
    let mut shares = Vec::with_capacity(missing_states.len());
    for (index, id) in missing_states.iter().enumerate() {
        let decrypt = |copy: &ShareCopy| {
            copy_keys.iter().find(|key| key.id == copy.key_id)?.decrypt_share(id, copy)
        };
        let mut holdings = lists.iter().filter_map(|list| list.get(index));
        if let Some(share) = holdings.clone().find_map(|it| decrypt(it.copy.as_ref()?)) {
            shares.push((*id, share));
        } else if holdings.any(|it| it.is_possibly_invalid) {
            requester.possibly_invalid_states.insert(id.account, *id);
        }
        pacer.add_cost(ROW_COST).await;
    }
    requester.store_recovered_shares(&shares).await
}
