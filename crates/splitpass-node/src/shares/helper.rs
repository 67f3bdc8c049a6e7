//! Helping another operator to recover its shares. A helper keeps no state between the rounds.

use std::sync::atomic::Ordering;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use splitpass_crypto::{CryptoError, Share, Zeroizing, seal};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::message::Refusal;

use super::{Batch, Holding, PeerResponse, Session, SignedProof};
use crate::Node;
use crate::pacer::{Pacer, QUORUM_COST, ROW_COST};
use crate::records::StateId;
use crate::records::shares::read_login;
use crate::records::summary::ShareStatus;

/// What a helper has of a list of states.
struct Shares {
    /// Only those with which it may help.
    shares: Vec<Share>,
    /// One element per share.
    is_verified: Vec<bool>,
    /// One element per state.
    holdings: Vec<Holding>,
}

pub(super) async fn prove_shares(
    node: &Node,
    requester: OperatorIndex,
    batch: &Batch,
) -> Result<PeerResponse, Refusal> {
    let (session, keys) = (open_session(node, requester, batch)?, node.get_keys());
    let Shares { shares, holdings, .. } = read_shares(node, &keys, requester, &batch.states).await;
    Ok(match shares.len() == batch.states.len() {
        true => PeerResponse::Proof(session.prove_shares(&keys, &shares)),
        false => PeerResponse::Holdings(holdings),
    })
}

/// Sends this operator's terms only if the proofs show that all helpers hold shares of one dealing.
///
/// Whoever can write an account could otherwise commit an honest operator's sealed share of a victim's
/// earlier credential among shares of its own, and compute that share from the sum of the terms.
pub(super) async fn contribute_terms(
    node: &Node,
    requester: OperatorIndex,
    batch: &Batch,
    proofs: &[SignedProof],
) -> Result<PeerResponse, Refusal> {
    let (session, keys) = (open_session(node, requester, batch)?, node.get_keys());
    let mut signers = std::iter::zip(session.recovery.get_helpers(), proofs);
    if !signers.all(|(helper, signed)| session.is_signed_by(*helper, signed))
        || !session.verify_proofs(proofs)
    {
        return Err(Refusal::InvalidProof);
    }
    let Shares { shares, is_verified, .. } =
        read_shares(node, &keys, requester, &batch.states).await;
    if shares.len() < batch.states.len() {
        return Err(Refusal::NotReady("a state has changed since the proof".to_owned()));
    }

    let convert_error = |error: CryptoError| Refusal::InvalidRequest(error.to_string());
    let pair_keys = session.derive_pair_keys(&keys).map_err(convert_error)?;
    let mut writer = session.recovery.create_term_writer(node.operator, &pair_keys);
    let mut pacer = Pacer::for_bulk_work(node);
    let mut terms =
        Zeroizing::new(Vec::with_capacity(shares.len() * session.recovery.get_terms_length()));
    pacer.add_cost(4 * QUORUM_COST).await;
    for share in &shares {
        writer.write_terms(share, &mut terms);
        pacer.add_cost(ROW_COST).await;
    }
    let rng = &mut ChaCha20Rng::from_seed(node.environment.generate_bytes());
    let associated_data = session.build_associated_data(node.operator);
    let sealed = seal(&session.recipient, &associated_data, &terms, rng).map_err(convert_error)?;

    let (account_count, first_account) = (shares.len(), batch.states[0].account);
    node.shares.contributed_count.fetch_add(account_count as u64, Ordering::Relaxed);
    let has_consent = has_consent(node, requester);
    tracing::info!(target: "audit", %requester, account_count, %first_account, has_consent, "helped to recover shares");
    Ok(PeerResponse::Terms { sealed, is_verified })
}

fn open_session(node: &Node, requester: OperatorIndex, batch: &Batch) -> Result<Session, Refusal> {
    let session = Session::new(node.get_cluster(), requester, batch)?;
    if !session.recovery.get_helpers().contains(&node.operator) {
        return Err(Refusal::InvalidRequest(format!("operator {} is not a helper", node.operator)));
    }
    if let Some(absent) = batch.absent
        && !has_consent(node, requester)
    {
        return Err(Refusal::NotReady(format!(
            "a recovery without operator {absent} needs `splitpass operator allow-recovery {requester}`"
        )));
    }
    // The masks of any other key would not cancel.
    node.get_keys()
        .validate(&session.cluster)
        .map_err(|error| Refusal::NotReady(error.to_string()))?;
    Ok(session)
}

fn has_consent(node: &Node, requester: OperatorIndex) -> bool {
    node.environment.get_monotonic_time()
        < node.shares.consent_expiries.lock()[requester.to_offset()]
}

async fn read_shares(
    node: &Node,
    keys: &OperatorKeys,
    requester: OperatorIndex,
    states: &[StateId],
) -> Shares {
    // A reallocation would leave copies of the shares in freed memory.
    let shares = Vec::with_capacity(states.len());
    let mut result = Shares { shares, is_verified: Vec::new(), holdings: Vec::new() };
    let (has_consent, mut pacer) = (has_consent(node, requester), Pacer::for_bulk_work(node));
    for id in states {
        // A corrupt row concerns only its own account.
        let (status, login) = read_login(node, id).ok().flatten().unwrap_or_default();
        let share =
            login.account.and_then(|credential| credential.decrypt_share(keys, &id.account));
        result.holdings.push(match (share, status) {
            (_, Some(ShareStatus::Invalid)) => Holding::InvalidShare,
            (_, Some(ShareStatus::Unverified { .. })) if !has_consent => Holding::UnverifiedShare,
            (Some(share), _) => {
                result.shares.push(share);
                result.is_verified.push(matches!(status, Some(ShareStatus::Opened { .. })));
                Holding::Share
            }
            (None, _) => Holding::Nothing,
        });
        pacer.add_cost(2 * ROW_COST).await;
    }
    result
}
