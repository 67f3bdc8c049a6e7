//! Recovering one list of this operator's shares: the steps that both kinds of credential have in common.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use splitpass_crypto::{Share, Zeroizing};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, OperatorIndex, Partition, THRESHOLD};

use super::{BATCH_TIMEOUT, Holding, PeerRequest, PeerResponse, Session};
use crate::pacer::{Pacer, ROW_COST};
use crate::peer::build_response_error;
use crate::records::login_record::LocalShare;
use crate::records::shares::store_shares;
use crate::records::{EncryptedShare, LoginCredential, StateId};
use crate::{NetworkError, Node, PeerError};

/// The shares that are stored under one hold of the partition's lock, for which logins may wait.
pub(super) const STORE_CHUNK_SIZE: usize = 16;

/// What became of one list.
#[derive(Default)]
pub(super) struct Outcome {
    /// The shares that are no longer missing.
    pub(super) resolved_count: usize,
    /// The account after which the next try should begin, if the recovery ended early.
    pub(super) interruption: Option<AccountId>,
    /// An account whose share is still missing, and why.
    pub(super) failure: Option<(AccountId, String)>,
}

pub(super) struct Requester<'a> {
    pub(super) node: &'a Node,
    pub(super) outcome: Outcome,
    /// The states that stay missing for a reason that their client can cause.
    pub(super) possibly_invalid_states: BTreeMap<AccountId, StateId>,
}

/// Sends `request` to the node of `peer` that holds `partition`.
pub(super) async fn call_holder(
    node: &Node,
    peer: OperatorIndex,
    partition: Partition,
    request: &PeerRequest,
) -> Result<PeerResponse, PeerError> {
    let cluster = node.get_cluster();
    let holder = node.get_holder(&cluster, peer, partition);
    if !node.is_reachable(peer, holder.id) {
        return Err(NetworkError("it missed the last heartbeat".to_owned()).into());
    }
    let request = crate::PeerRequest::Shares(request.clone());
    node.call_node(peer, holder, &request, BATCH_TIMEOUT).await
}

/// As [`store_shares`] for any number of shares, leaving the processor, the lock and the store's
/// capacity to logins.
pub(super) async fn store_in_chunks<T>(
    node: &Node,
    shares: &[(StateId, T)],
    build_share: impl Fn(&AccountId, &LoginCredential, &T) -> LocalShare,
) -> Result<usize, StoreError> {
    let (mut pacer, mut stored_count) = (Pacer::for_bulk_work(node), 0);
    for chunk in shares.chunks(STORE_CHUNK_SIZE) {
        node.store.wait_for_capacity().await;
        stored_count += store_shares(node, chunk, &build_share)?;
        pacer.add_cost(3 * ROW_COST * chunk.len()).await;
    }
    Ok(stored_count)
}

/// Returns whether three of `holdings` say that the client dealt an invalid share. One of three helpers is
/// honest, so the client is at fault and nobody can ever log in.
pub(super) fn is_dealing_invalid(holdings: impl Iterator<Item = Holding>) -> bool {
    holdings.filter(|holding| *holding == Holding::InvalidShare).count() >= THRESHOLD
}

pub(super) fn describe_holding(holding: Holding) -> &'static str {
    match holding {
        Holding::Share => "it has its share",
        Holding::Nothing => "it lacks its own share, or has another version",
        Holding::InvalidShare => "the account's client dealt it an invalid share",
        Holding::UnverifiedShare => "its share is unverified",
    }
}

impl Requester<'_> {
    /// Sends `request` to the node of `helper` that holds `account`.
    pub(super) async fn call_helper(
        &self,
        helper: OperatorIndex,
        account: &AccountId,
        request: &PeerRequest,
    ) -> Result<PeerResponse, PeerError> {
        call_holder(self.node, helper, self.node.get_partition(account), request).await
    }

    /// Returns the terms in `sealed`, which `helper` sent for `state_count` states.
    pub(super) fn open_terms(
        &self,
        (helper, session): (OperatorIndex, &Session),
        sealed: &[u8],
        state_count: usize,
    ) -> Result<Zeroizing<Vec<u8>>, PeerError> {
        let keys = self.node.get_keys();
        let transport_key = &keys.get_current(&session.cluster).1.transport_key;
        (transport_key.open(&session.build_associated_data(helper), sealed).ok())
            .filter(|terms| terms.len() == state_count * session.recovery.get_terms_length())
            .ok_or_else(|| {
                build_response_error(&format!("the terms of operator {helper} do not open"))
            })
    }

    /// Each share has its [`EncryptedShare::is_verified`].
    pub(super) async fn store_recovered_shares(
        &mut self,
        shares: &[(StateId, (Share, bool))],
    ) -> Result<(), StoreError> {
        let (node, keys) = (self.node, self.node.get_keys());
        let stored_count =
            store_in_chunks(node, shares, |account, credential, (share, is_verified)| {
                // The nonce of an opened share would repeat if this one differed from it.
                let (digest, nonce) =
                    (&credential.credential_digest, node.environment.generate_bytes());
                let share = EncryptedShare::encrypt(&keys, account, digest, share, &nonce);
                LocalShare::Held(EncryptedShare { is_verified: *is_verified, ..share })
            })
            .await?;
        node.shares.recovered_count.fetch_add(stored_count as u64, Ordering::Relaxed);
        self.outcome.resolved_count += stored_count;
        Ok(())
    }

    /// Ends the recovery of `states`, for which [`is_dealing_invalid`] holds.
    pub(super) async fn store_invalid_shares(
        &mut self,
        states: &[(StateId, ())],
    ) -> Result<(), StoreError> {
        self.outcome.resolved_count +=
            store_in_chunks(self.node, states, |_, _, ()| LocalShare::Invalid).await?;
        Ok(())
    }

    /// Counts the shares of `states`, which stay missing because helpers lie or their client is at fault.
    pub(super) fn report_dispute(&mut self, states: &[StateId]) {
        let reason = "the helpers' shares contradict each other";
        self.node.shares.dispute_count.fetch_add(states.len() as u64, Ordering::Relaxed);
        self.outcome.failure = states.first().map(|id| (id.account, reason.to_owned()));
        self.possibly_invalid_states.extend(states.iter().map(|id| (id.account, *id)));
    }
}
