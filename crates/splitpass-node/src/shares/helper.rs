//! Helping another operator to recover its shares. A helper keeps no state between the rounds.
//!
//! It sends terms only for a share that belongs to one dealing with the other helpers'. Whoever can write
//! an account could otherwise commit an honest operator's sealed share of a victim's earlier credential
//! among shares of its own, and compute that share from the sum of the terms.

use std::sync::atomic::Ordering;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use splitpass_crypto::{
    CryptoError, DealingCommitment, Element, OpaqueRecord, Share, Zeroizing, commit_to_shares, seal,
};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::message::Refusal;

use super::session::check_states;
use super::{Batch, COMMITMENT_COST, Holding, PeerResponse, Session, SignedProof};
use crate::Node;
use crate::pacer::{Pacer, QUORUM_COST, ROW_COST};
use crate::records::StateId;
use crate::records::shares::read_login;
use crate::records::summary::ShareStatus;

/// The commitments that are computed at once, which fills the processor's lanes.
const COMMITMENT_CHUNK_SIZE: usize = 8;

/// A helper's share of one state.
struct HeldShare {
    share: Share,
    is_verified: bool,
    record: OpaqueRecord,
}

/// Answers [`super::PeerRequest::GetCommitments`].
pub(super) async fn list_commitments(
    node: &Node,
    states: &[StateId],
) -> Result<PeerResponse, Refusal> {
    check_states(states)?;
    let shares = read_shares(node, states).await;
    Ok(PeerResponse::Commitments(compute_commitments(node, &shares).await))
}

/// Sends this operator's terms for each share that matches the commitment in its credential.
///
/// Without the term of one honest member, the masks hide the other terms of a set.
pub(super) async fn contribute_committed_terms(
    node: &Node,
    requester: OperatorIndex,
    batch: &Batch,
    dealings: &[DealingCommitment],
) -> Result<PeerResponse, Refusal> {
    let session = Session::for_commitments(node.get_cluster(), requester, batch)?;
    check_session(node, &session)?;
    if dealings.len() != batch.states.len() {
        let (dealing_count, state_count) = (dealings.len(), batch.states.len());
        let reason = format!("there are {dealing_count} dealings for {state_count} states");
        return Err(Refusal::InvalidRequest(reason));
    }
    let shares = read_shares(node, &batch.states).await;
    let commitments = compute_commitments(node, &shares).await;
    let (mut included_shares, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    for ((held, commitment), dealing) in shares.iter().zip(commitments).zip(dealings) {
        included_shares.push(held.as_ref().ok().zip(commitment.ok()).and_then(
            |(held, commitment)| {
                let expected = dealing.get_share_commitment(&held.record, node.operator)?;
                (commitment == expected).then_some(&held.share)
            },
        ));
        pacer.add_cost(COMMITMENT_COST).await;
    }
    let sealed = seal_terms(node, (requester, &session), batch, &included_shares).await?;
    let is_included = included_shares.iter().map(Option::is_some).collect();
    Ok(PeerResponse::CommittedTerms { sealed, is_included })
}

/// Answers [`super::PeerRequest::Prove`].
pub(super) async fn prove_shares(
    node: &Node,
    requester: OperatorIndex,
    batch: &Batch,
) -> Result<PeerResponse, Refusal> {
    let session = Session::new(node.get_cluster(), requester, batch)?;
    check_session(node, &session)?;
    Ok(match read_verified_shares(node, &batch.states).await {
        Ok(shares) => PeerResponse::Proof(session.prove_shares(&node.get_keys(), &shares)),
        Err(holdings) => PeerResponse::Holdings(holdings),
    })
}

/// Sends this operator's terms only if `proofs` show that four helpers hold shares of one dealing.
pub(super) async fn contribute_terms(
    node: &Node,
    requester: OperatorIndex,
    batch: &Batch,
    proofs: &[SignedProof],
) -> Result<PeerResponse, Refusal> {
    let session = Session::new(node.get_cluster(), requester, batch)?;
    check_session(node, &session)?;
    let mut signers = std::iter::zip(session.recovery.get_helpers(), proofs);
    if !signers.all(|(helper, signed)| session.is_signed_by(*helper, signed))
        || !session.verify_proofs(proofs)
    {
        return Err(Refusal::InvalidProof);
    }
    let Ok(shares) = read_verified_shares(node, &batch.states).await else {
        return Err(Refusal::NotReady("a state has changed since the proof".to_owned()));
    };
    let included_shares: Vec<_> = shares.iter().map(Some).collect();
    let sealed = seal_terms(node, (requester, &session), batch, &included_shares).await?;
    Ok(PeerResponse::Terms { sealed, is_verified: vec![true; shares.len()] })
}

/// Returns the sealed terms of `shares`, which has one element per state of `batch`.
async fn seal_terms(
    node: &Node,
    (requester, session): (OperatorIndex, &Session),
    batch: &Batch,
    shares: &[Option<&Share>],
) -> Result<Vec<u8>, Refusal> {
    let convert_error = |error: CryptoError| Refusal::InvalidRequest(error.to_string());
    let pair_keys = session.derive_pair_keys(&node.get_keys()).map_err(convert_error)?;
    let mut writer = session.recovery.create_term_writer(node.operator, &pair_keys);
    let mut pacer = Pacer::for_bulk_work(node);
    let mut terms =
        Zeroizing::new(Vec::with_capacity(shares.len() * session.recovery.get_terms_length()));
    pacer.add_cost(4 * QUORUM_COST).await;
    for share in shares {
        match share {
            Some(share) => writer.write_terms(share, &mut terms),
            None => writer.skip_share(),
        }
        pacer.add_cost(ROW_COST).await;
    }
    let rng = &mut ChaCha20Rng::from_seed(node.environment.generate_bytes());
    let associated_data = session.build_associated_data(node.operator);
    let sealed = seal(&session.recipient, &associated_data, &terms, rng).map_err(convert_error)?;

    let (account_count, first_account) = (shares.iter().flatten().count(), batch.states[0].account);
    node.shares.contributed_count.fetch_add(account_count as u64, Ordering::Relaxed);
    let budget = &node.shares.audit_budgets[requester.to_offset()];
    if let Some(omitted_count) = budget.admit_line(node.environment.get_monotonic_time()) {
        tracing::info!(
            target: "audit",
            %requester, account_count, %first_account, omitted_count, "helped to recover shares"
        );
        node.persist_audit_lines().await;
    }
    Ok(sealed)
}

fn check_session(node: &Node, session: &Session) -> Result<(), Refusal> {
    if !session.recovery.get_helpers().contains(&node.operator) {
        return Err(Refusal::InvalidRequest(format!("operator {} is not a helper", node.operator)));
    }
    // The masks of any other key would not cancel.
    node.get_keys().validate(&session.cluster).map_err(|error| Refusal::NotReady(error.to_string()))
}

/// Returns the commitment to each of `shares` whose credential has one.
async fn compute_commitments(
    node: &Node,
    shares: &[Result<HeldShare, Holding>],
) -> Vec<Result<Element, Holding>> {
    let (mut results, mut pacer) = (Vec::new(), Pacer::for_bulk_work(node));
    for chunk in shares.chunks(COMMITMENT_CHUNK_SIZE) {
        let shares = chunk.iter().map(|held| match held {
            Ok(held) if held.record.has_commitment() => Ok(&held.share),
            Ok(_) => Err(Holding::Nothing),
            Err(holding) => Err(*holding),
        });
        let mut commitments =
            commit_to_shares(&Vec::from_iter(shares.clone().flatten())).into_iter();
        results
            .extend(shares.map(|it| it.and_then(|_| commitments.next().ok_or(Holding::Nothing))));
        pacer.add_cost(COMMITMENT_COST * chunk.len()).await;
    }
    results
}

/// Returns the shares of all `states`, or the holding of each if one share is lacking or unverified.
async fn read_verified_shares(node: &Node, states: &[StateId]) -> Result<Vec<Share>, Vec<Holding>> {
    let shares = read_shares(node, states).await;
    let holdings = Vec::from_iter(shares.iter().map(|held| match held {
        Ok(held) if held.is_verified => Holding::Share,
        Ok(_) => Holding::UnverifiedShare,
        Err(holding) => *holding,
    }));
    if holdings.iter().any(|holding| *holding != Holding::Share) {
        return Err(holdings);
    }
    let mut result = Vec::with_capacity(shares.len());
    result.extend(shares.iter().flatten().map(|held| held.share.clone()));
    Ok(result)
}

async fn read_shares(node: &Node, states: &[StateId]) -> Vec<Result<HeldShare, Holding>> {
    // A reallocation would leave copies of the shares in freed memory.
    let mut shares = Vec::with_capacity(states.len());
    let (keys, mut pacer) = (node.get_keys(), Pacer::for_bulk_work(node));
    for id in states {
        // A corrupt row concerns only its own account.
        let (status, login) = read_login(node, id).ok().flatten().unwrap_or_default();
        let held = login.account.and_then(|credential| {
            let share = credential.decrypt_share(&keys, &id.account)?;
            let is_verified = matches!(status, Some(ShareStatus::Opened { .. }));
            Some(HeldShare { share, is_verified, record: credential.header.record })
        });
        shares.push(held.ok_or(match status {
            Some(ShareStatus::Invalid) => Holding::InvalidShare,
            _ => Holding::Nothing,
        }));
        pacer.add_cost(2 * ROW_COST).await;
    }
    shares
}
