//! Recovering shares of credentials without a commitment. All four helpers must take part and agree.

use futures::future::{join_all, try_join_all};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::message::Refusal;

use super::requester::{Requester, describe_holding, is_dealing_invalid};
use super::{Batch, Holding, PeerRequest, PeerResponse, Session, SignedProof};
use crate::PeerError;
use crate::pacer::{Pacer, ROW_COST};
use crate::peer::{build_response_error, build_variant_error};
use crate::records::StateId;

/// Ends the search for inconsistent states in one list, which a liar could make as long as the list.
const MAX_DISPUTE_COUNT: usize = 16;

struct Recovery<'a, 'b> {
    requester: &'a mut Requester<'b>,
    /// The lists that remain. The last is next.
    lists: Vec<Vec<StateId>>,
    dispute_count: usize,
}

/// Recovers the shares of `states`, which is not empty.
pub(super) async fn recover_states(requester: &mut Requester<'_>, states: Vec<StateId>) {
    let mut recovery = Recovery { requester, lists: vec![states], dispute_count: 0 };
    while let Some(states) = recovery.lists.pop() {
        let batch = Batch { absent: None, states };
        if let Err(error) = recovery.run_batch(&batch).await {
            recovery.requester.outcome.failure = Some((batch.states[0].account, error.to_string()));
        }
        if recovery.dispute_count >= MAX_DISPUTE_COUNT {
            recovery.requester.outcome.interruption = batch.states.last().map(|id| id.account);
            break;
        }
    }
}

impl Recovery<'_, '_> {
    /// Recovers `batch`, or adds shorter lists in its place.
    async fn run_batch(&mut self, batch: &Batch) -> Result<(), PeerError> {
        let (node, account) = (self.requester.node, &batch.states[0].account);
        let session = Session::new(node.get_cluster(), node.operator, batch)?;
        let (helpers, request) =
            (session.recovery.get_helpers(), PeerRequest::Prove(batch.clone()));
        let calls = helpers.iter().map(|it| self.requester.call_helper(*it, account, &request));
        let responses = join_all(calls).await;
        let (state_count, mut proofs, mut holdings) = (batch.states.len(), Vec::new(), Vec::new());
        for (helper, response) in std::iter::zip(helpers, responses) {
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
                    let reason = response.err().unwrap_or_else(error).to_string();
                    (vec![Holding::Nothing; state_count], 0, reason)
                }
            };
            holdings.push(list);
            let reason = format!(
                "a credential without a commitment needs four helpers; operator {helper}: {reason}"
            );
            self.requester.outcome.failure = Some((batch.states[index].account, reason));
        }

        if !holdings.is_empty() {
            return self.remove_lacking_states(batch, &holdings).await;
        }
        if session.verify_proofs(&proofs) {
            return self.collect_terms(&session, batch, proofs).await;
        }
        match batch.states.split_at(state_count / 2) {
            ([], _) => {
                self.dispute_count += 1;
                self.requester.report_dispute(&batch.states);
            }
            (first_half, second_half) => {
                self.lists.extend([second_half, first_half].map(Vec::from))
            }
        }
        Ok(())
    }

    /// Adds the list of the states of which every helper has a share. `holdings` are those of the
    /// helpers that lack at least one, so that list is shorter than `batch`.
    async fn remove_lacking_states(
        &mut self,
        batch: &Batch,
        holdings: &[Vec<Holding>],
    ) -> Result<(), PeerError> {
        let (mut states, mut invalid_states) = (Vec::new(), Vec::new());
        for (index, id) in batch.states.iter().enumerate() {
            if holdings.iter().all(|list| list[index] == Holding::Share) {
                states.push(*id);
            } else if is_dealing_invalid(holdings.iter().map(|list| list[index])) {
                invalid_states.push((*id, ()));
            } else if holdings.iter().any(|list| list[index] == Holding::InvalidShare) {
                self.requester.possibly_invalid_states.insert(id.account, *id);
            }
        }
        self.lists.extend((!states.is_empty()).then_some(states));
        Ok(self.requester.store_invalid_shares(&invalid_states).await.map_err(Refusal::from)?)
    }

    /// The second round: stores each share on which all sets of helpers agree.
    async fn collect_terms(
        &mut self,
        session: &Session,
        batch: &Batch,
        proofs: Vec<SignedProof>,
    ) -> Result<(), PeerError> {
        let (requester, account) = (&*self.requester, &batch.states[0].account);
        let (state_count, terms_length) = (batch.states.len(), session.recovery.get_terms_length());
        let request = PeerRequest::Contribute(batch.clone(), proofs);
        let fetch_terms = async |helper: OperatorIndex| match requester
            .call_helper(helper, account, &request)
            .await?
        {
            PeerResponse::Terms { is_verified, .. } if is_verified.contains(&false) => {
                Err(build_response_error(&format!("operator {helper} used an unverified share")))
            }
            PeerResponse::Terms { sealed, .. } => {
                requester.open_terms((helper, session), &sealed, state_count)
            }
            _ => Err(build_variant_error()),
        };
        let helpers = session.recovery.get_helpers().iter().copied();
        let responses = try_join_all(helpers.map(&fetch_terms)).await?;

        let (mut shares, mut disputed_states) = (Vec::with_capacity(state_count), Vec::new());
        let mut pacer = Pacer::for_bulk_work(requester.node);
        for (index, id) in batch.states.iter().enumerate() {
            let terms = responses.iter().map(|it| &it[index * terms_length..][..terms_length]);
            match session.recovery.combine_terms(&Vec::from_iter(terms)) {
                Some(share) => shares.push((*id, (share, true))),
                None => disputed_states.push(*id),
            }
            pacer.add_cost(ROW_COST).await;
        }
        if !disputed_states.is_empty() {
            self.dispute_count += 1;
            self.requester.report_dispute(&disputed_states);
        }
        Ok(self.requester.store_recovered_shares(&shares).await.map_err(Refusal::from)?)
    }
}
