//! Recovering shares of credentials with a commitment. Any three honest helpers suffice.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use splitpass_crypto::{DealingCommitment, Element, HelperSet, OpaqueRecord};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex, THRESHOLD};

use super::requester::{Requester, describe_holding, is_dealing_invalid};
use super::{Batch, COMMITMENT_COST, Holding, PeerRequest, PeerResponse, Session};
use crate::pacer::Pacer;
use crate::peer::build_variant_error;
use crate::records::StateId;
use crate::{Node, PeerError};

/// A state whose dealing three helpers have reproduced.
struct FoundState {
    id: StateId,
    dealing: DealingCommitment,
    /// The commitment to this operator's share.
    commitment: Element,
}

/// Recovers the shares of `states`, which ascend within one partition.
pub(super) async fn recover_batch(
    requester: &mut Requester<'_>,
    states: &[(StateId, OpaqueRecord)],
) -> Result<(), PeerError> {
    let (found_states, helpers) = find_dealings(requester, states).await?;
    if found_states.is_empty() {
        return Ok(());
    }
    collect_terms(requester, &found_states, &helpers).await
}

/// The first round. Also returns the helpers that answered it.
async fn find_dealings(
    requester: &mut Requester<'_>,
    states: &[(StateId, OpaqueRecord)],
) -> Result<(Vec<FoundState>, Vec<OperatorIndex>), PeerError> {
    let (node, account) = (requester.node, &states[0].0.account);
    let request = PeerRequest::GetCommitments(states.iter().map(|(id, _)| *id).collect());
    let calls = node.operator.iter_peers().map(|it| requester.call_helper(it, account, &request));
    let (mut lists, mut errors) = (Vec::new(), Vec::new());
    for (helper, response) in node.operator.iter_peers().zip(join_all(calls).await) {
        match response {
            Ok(PeerResponse::Commitments(list)) if list.len() == states.len() => {
                lists.push((helper, list));
            }
            Ok(_) => errors.push(format!("operator {helper}: {}", build_variant_error())),
            Err(error) => errors.push(format!("operator {helper}: {error}")),
        }
    }

    let (mut found_states, mut invalid_states) = (Vec::new(), Vec::new());
    let (mut lacking_index, mut pacer) = (None, Pacer::for_bulk_work(node));
    for (index, (id, record)) in states.iter().enumerate() {
        let commitments =
            Vec::from_iter(lists.iter().filter_map(|(it, list)| Some((*it, list[index].ok()?))));
        let found = DealingCommitment::find(record, &commitments).and_then(|dealing| {
            let commitment = dealing.get_share_commitment(record, node.operator)?;
            Some(FoundState { id: *id, dealing, commitment })
        });
        if let Some(found) = found {
            found_states.push(found);
        } else if commitments.len() >= THRESHOLD {
            requester.report_dispute(&[*id]);
        } else if is_dealing_invalid(lists.iter().filter_map(|(_, list)| list[index].err())) {
            invalid_states.push((*id, ()));
        } else {
            lacking_index = Some(index);
            if lists.iter().any(|(_, list)| list[index] == Err(Holding::InvalidShare)) {
                requester.possibly_invalid_states.insert(id.account, *id);
            }
        }
        pacer.add_cost(2 * COMMITMENT_COST).await;
    }
    if let Some(index) = lacking_index {
        errors.extend(lists.iter().filter_map(|(helper, list): &(_, Vec<Result<_, Holding>>)| {
            Some(format!("operator {helper}: {}", describe_holding(list[index].err()?)))
        }));
        requester.outcome.failure = Some((states[index].0.account, errors.join("; ")));
    }
    requester.store_invalid_shares(&invalid_states).await.map_err(Refusal::from)?;
    Ok((found_states, lists.into_iter().map(|(helper, _)| helper).collect()))
}

/// The second round: asks `helpers` for their terms, and stores each share that matches its commitment.
async fn collect_terms(
    requester: &mut Requester<'_>,
    states: &[FoundState],
    helpers: &[OperatorIndex],
) -> Result<(), PeerError> {
    let (node, cluster, account) =
        (requester.node, requester.node.get_cluster(), &states[0].id.account);
    let absent = node.operator.iter_peers().find(|peer| cluster.get_operator(*peer).is_forked());
    let batch = Batch { absent, states: states.iter().map(|state| state.id).collect() };
    let session = Session::for_commitments(cluster, node.operator, &batch)?;
    let dealings = states.iter().map(|state| state.dealing).collect();
    let request = PeerRequest::ContributeCommitted(batch, dealings);
    let fetch_terms = async |helper: OperatorIndex| {
        if !helpers.contains(&helper) {
            return Err(Refusal::NotReady("it did not answer the first round".to_owned()).into());
        }
        match requester.call_helper(helper, account, &request).await? {
            PeerResponse::CommittedTerms { sealed, is_included }
                if is_included.len() == states.len() =>
            {
                let included_count = is_included.iter().filter(|it| **it).count();
                Ok((
                    requester.open_terms((helper, &session), &sealed, included_count)?,
                    is_included,
                ))
            }
            _ => Err::<_, PeerError>(build_variant_error()),
        }
    };
    let members = session.recovery.get_helpers();
    let responses = join_all(members.iter().copied().map(&fetch_terms)).await;

    let terms_length = session.recovery.get_terms_length();
    let mut readers = Vec::from_iter(responses.iter().map(|response| {
        let (terms, is_included) = response.as_ref().ok()?;
        Some((terms.chunks(terms_length), is_included))
    }));
    let (mut shares, mut accounts_by_sets) = (Vec::with_capacity(states.len()), BTreeMap::new());
    let (mut lacking_index, mut pacer) = (None, Pacer::for_bulk_work(node));
    for (index, state) in states.iter().enumerate() {
        let terms =
            Vec::from_iter(readers.iter_mut().map(|reader| {
                reader.as_mut().filter(|(_, is_included)| is_included[index])?.0.next()
            }));
        let (share, failed_sets) =
            session.recovery.combine_committed_terms(&terms, &state.commitment);
        match share {
            Some(share) => shares.push((state.id, (share, true))),
            None => lacking_index = Some(index),
        }
        if !failed_sets.is_empty() {
            accounts_by_sets.entry(failed_sets).or_insert_with(Vec::new).push(state.id.account);
        }
        pacer.add_cost(COMMITMENT_COST).await;
    }
    accounts_by_sets.iter().for_each(|(sets, accounts)| report_lies(node, sets, accounts));
    if let Some(index) = lacking_index {
        let describe = |(helper, response): (_, &Result<(_, Vec<bool>), PeerError>)| match response
        {
            Ok((_, is_included)) if is_included[index] => String::new(),
            Ok(_) => format!("; operator {helper}: it has no share that matches the commitment"),
            Err(error) => format!("; operator {helper}: {error}"),
        };
        let details: String = members.iter().zip(&responses).map(describe).collect();
        let reason = format!("no three helpers sent correct terms{details}");
        requester.outcome.failure = Some((states[index].id.account, reason));
    }
    Ok(requester.store_recovered_shares(&shares).await.map_err(Refusal::from)?)
}

/// Reports that each of `failed_sets` gave a wrong share of `accounts`. No client can cause that,
/// because an honest helper checks its share first. If only one helper lies, it is among the suspects.
fn report_lies(node: &Node, failed_sets: &[HelperSet], accounts: &[AccountId]) {
    let (account_count, mut suspects) = (accounts.len() as u64, Vec::new());
    for peer in node.operator.iter_peers() {
        if failed_sets.iter().all(|set| set.contains(&peer)) {
            node.shares.suspect_counts[peer.to_offset()]
                .fetch_add(account_count, Ordering::Relaxed);
            suspects.push(peer.get());
        }
    }
    node.shares.dispute_count.fetch_add(account_count, Ordering::Relaxed);
    let failed_sets = Vec::from_iter(failed_sets.iter().map(|set| set.map(OperatorIndex::get)));
    tracing::error!(
        target: "audit",
        ?suspects, ?failed_sets, account_count, first_account = %accounts[0],
        "a helper in each of failed_sets sent wrong terms in a recovery of shares"
    );
}
