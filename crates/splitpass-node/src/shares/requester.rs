//! Recovering one list of this operator's shares from the peers.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use futures::future::{join_all, try_join_all};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, OperatorIndex, THRESHOLD};

use super::{BATCH_TIMEOUT, Batch, Holding, PeerRequest, PeerResponse, Session, SignedProof};
use crate::pacer::{Pacer, ROW_COST};
use crate::peer::{build_response_error, build_variant_error};
use crate::records::login_record::LocalShare;
use crate::records::shares::store_shares;
use crate::records::{EncryptedShare, LoginCredential, StateId};
use crate::{NetworkError, Node, PeerError};

/// The shares that are stored under one hold of the partition's lock, for which logins may wait.
const STORE_CHUNK_SIZE: usize = 16;
/// Ends the search for inconsistent states in one list, which a liar could make as long as the list.
const MAX_DISPUTE_COUNT: usize = 16;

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

struct Requester<'a> {
    node: &'a Node,
    /// The batches that remain. The last is next.
    batches: Vec<Batch>,
    dispute_count: usize,
    outcome: Outcome,
}

/// Recovers the shares of `states`, which ascend within one partition and fit in one [`Batch`].
pub(super) async fn recover_states(node: &Node, states: Vec<StateId>) -> Outcome {
    let batches = vec![Batch { absent: None, states }];
    let mut requester = Requester { node, batches, dispute_count: 0, outcome: Outcome::default() };
    while let Some(batch) = requester.batches.pop() {
        if let Err(error) = requester.run_batch(&batch).await {
            requester.outcome.failure = Some((batch.states[0].account, error.to_string()));
        }
        if requester.dispute_count >= MAX_DISPUTE_COUNT {
            requester.outcome.interruption = batch.states.last().map(|id| id.account);
            break;
        }
    }
    requester.outcome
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

impl Requester<'_> {
    /// Recovers `batch`, or adds smaller batches in its place.
    async fn run_batch(&mut self, batch: &Batch) -> Result<(), PeerError> {
        let session = Session::new(self.node.get_cluster(), self.node.operator, batch)?;
        let helpers = session.recovery.get_helpers();
        let request = crate::PeerRequest::Shares(PeerRequest::Prove(batch.clone()));
        let calls = helpers.iter().map(|helper| call_helper(self.node, *helper, batch, &request));
        let (state_count, mut proofs, mut holdings) = (batch.states.len(), Vec::new(), Vec::new());
        for (helper, response) in std::iter::zip(helpers, join_all(calls).await) {
            let find_lacking = |list: &[Holding]| list.iter().position(|it| *it != Holding::Share);
            let (list, index, reason) = match response {
                Ok(PeerResponse::Proof(signed)) if session.is_signed_by(*helper, &signed) => {
                    proofs.push(signed);
                    continue;
                }
                Ok(PeerResponse::Holdings(list))
                    if list.len() == state_count && find_lacking(&list).is_some() =>
                {
                    let index = find_lacking(&list).unwrap_or_default();
                    let reason = describe_holding(list[index]).to_owned();
                    (list, index, reason)
                }
                response => {
                    let error = || build_response_error("expected a proof under the current keys");
                    (
                        vec![Holding::Nothing; state_count],
                        0,
                        response.err().unwrap_or_else(error).to_string(),
                    )
                }
            };
            holdings.push((*helper, list));
            // The reason why four helpers were too few comes first, and says more.
            if batch.absent.is_none() || self.outcome.failure.is_none() {
                let reason = format!("operator {helper}: {reason}");
                self.outcome.failure = Some((batch.states[index].account, reason));
            }
        }

        if !holdings.is_empty() {
            return Ok(self.regroup_states(batch, &holdings).await.map_err(Refusal::from)?);
        }
        if session.verify_proofs(&proofs) {
            return self.collect_terms(&session, batch, proofs).await;
        }
        match batch.states.split_at(state_count / 2) {
            ([], states) => self.report_dispute(states[0].account, 1),
            (first_half, second_half) => self.batches.extend(
                [second_half, first_half]
                    .map(|it| Batch { absent: batch.absent, states: it.to_vec() }),
            ),
        }
        Ok(())
    }

    /// Adds a batch for each set of helpers that has shares of some states. `holdings` are those of
    /// the helpers that lack at least one, so each new batch has fewer states or fewer helpers.
    async fn regroup_states(
        &mut self,
        batch: &Batch,
        holdings: &[(OperatorIndex, Vec<Holding>)],
    ) -> Result<(), StoreError> {
        let (mut groups, mut invalid_states) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (index, id) in batch.states.iter().enumerate() {
            let lacking = holdings.iter().filter(|(_, list)| list[index] != Holding::Share);
            // One of three is honest, so the client is at fault and nobody can ever log in.
            if lacking.clone().filter(|(_, list)| list[index] == Holding::InvalidShare).count()
                >= THRESHOLD
            {
                invalid_states.push((*id, ()));
            }
            let mut absent = lacking.map(|(helper, _)| *helper).chain(batch.absent);
            if let (first, None) = (absent.next(), absent.next()) {
                groups.entry(first).or_default().push(*id);
            }
        }
        self.batches
            .extend(groups.into_iter().rev().map(|(absent, states)| Batch { absent, states }));
        self.outcome.resolved_count +=
            store_in_chunks(self.node, &invalid_states, |_, _, ()| LocalShare::Invalid).await?;
        Ok(())
    }

    /// The second round: stores each share on which all sets of helpers agree.
    async fn collect_terms(
        &mut self,
        session: &Session,
        batch: &Batch,
        proofs: Vec<SignedProof>,
    ) -> Result<(), PeerError> {
        let (node, keys) = (self.node, self.node.get_keys());
        let transport_key = &keys.get_current(&session.cluster).1.transport_key;
        let (state_count, terms_length) = (batch.states.len(), session.recovery.get_terms_length());
        let request = crate::PeerRequest::Shares(PeerRequest::Contribute(batch.clone(), proofs));
        let fetch_terms = async |helper: OperatorIndex| {
            let PeerResponse::Terms { sealed, is_verified } =
                call_helper(node, helper, batch, &request).await?
            else {
                return Err(build_variant_error());
            };
            match transport_key.open(&session.build_associated_data(helper), &sealed) {
                Ok(terms)
                    if terms.len() == state_count * terms_length
                        && is_verified.len() == state_count =>
                {
                    Ok((terms, is_verified))
                }
                _ => Err(build_response_error(&format!(
                    "the terms of operator {helper} do not open"
                ))),
            }
        };
        let helpers = session.recovery.get_helpers().iter().copied();
        let responses = try_join_all(helpers.map(&fetch_terms)).await?;

        let (mut shares, mut disputed_accounts) =
            (Vec::with_capacity(batch.states.len()), Vec::new());
        let mut pacer = Pacer::for_bulk_work(node);
        for (index, id) in batch.states.iter().enumerate() {
            let terms =
                responses.iter().map(|(terms, _)| &terms[index * terms_length..][..terms_length]);
            let is_verified =
                batch.absent.is_none() && responses.iter().all(|(_, flags)| flags[index]);
            match session.recovery.combine_terms(&Vec::from_iter(terms)) {
                Some(share) => shares.push((*id, (share, is_verified))),
                None => disputed_accounts.push(id.account),
            }
            pacer.add_cost(ROW_COST).await;
        }
        if let Some(account) = disputed_accounts.first() {
            self.report_dispute(*account, disputed_accounts.len());
        }
        let stored_count =
            store_in_chunks(node, &shares, |account, credential, (share, is_verified)| {
                // The nonce of an opened share would repeat if this one were wrong.
                let nonce = node.environment.generate_bytes();
                let share = EncryptedShare::encrypt(
                    &keys,
                    account,
                    &credential.credential_digest,
                    share,
                    &nonce,
                );
                LocalShare::Held(EncryptedShare { is_verified: *is_verified, ..share })
            });
        let stored_count = stored_count.await.map_err(Refusal::from)?;
        node.shares.recovered_count.fetch_add(stored_count as u64, Ordering::Relaxed);
        self.outcome.resolved_count += stored_count;
        Ok(())
    }

    /// Nothing shows which helper is at fault, or whether the account's client is.
    fn report_dispute(&mut self, first_account: AccountId, account_count: usize) {
        let reason = "the helpers' shares contradict each other";
        self.dispute_count += 1;
        self.node.shares.dispute_count.fetch_add(account_count as u64, Ordering::Relaxed);
        self.outcome.failure = Some((first_account, reason.to_owned()));
    }
}

fn describe_holding(holding: Holding) -> &'static str {
    match holding {
        Holding::Share => "it has its share",
        Holding::Nothing => "it lacks its own share, or has another version",
        Holding::InvalidShare => "the account's client dealt it an invalid share",
        Holding::UnverifiedShare => {
            "its share is unverified, so it must run `splitpass operator allow-recovery`"
        }
    }
}

async fn call_helper(
    node: &Node,
    helper: OperatorIndex,
    batch: &Batch,
    request: &crate::PeerRequest,
) -> Result<PeerResponse, PeerError> {
    let cluster = node.get_cluster();
    let holder = node.get_holder(&cluster, helper, node.get_partition(&batch.states[0].account));
    if !node.is_reachable(helper, holder.id) {
        return Err(NetworkError("it missed the last heartbeat".to_owned()).into());
    }
    node.call_node(helper, holder, request, BATCH_TIMEOUT).await
}
