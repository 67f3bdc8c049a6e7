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
use crate::records::shares::find_rows;
use crate::records::summary::ShareStatus;

pub(super) async fn prove_shares(
    node: &Node,
    requester: OperatorIndex,
    batch: &Batch,
) -> Result<PeerResponse, Refusal> {
    let (session, keys) = (open_session(node, requester, batch)?, node.get_keys());
    let (shares, holdings) = read_shares(node, &keys, &batch.states).await;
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
    let (shares, _) = read_shares(node, &keys, &batch.states).await;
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
    let is_verified = batch.absent.is_none();
    tracing::info!(target: "audit", %requester, account_count, %first_account, is_verified, "helped to recover shares");
    Ok(PeerResponse::Terms(sealed))
}

fn open_session(node: &Node, requester: OperatorIndex, batch: &Batch) -> Result<Session, Refusal> {
    let session = Session::new(node.get_cluster(), requester, batch)?;
    if !session.recovery.get_helpers().contains(&node.operator) {
        return Err(Refusal::InvalidRequest(format!("operator {} is not a helper", node.operator)));
    }
    let consent_expiry = node.shares.consent_expiries.lock()[requester.to_offset()];
    if let Some(absent) = batch.absent
        && node.environment.get_monotonic_time() >= consent_expiry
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

/// Returns the shares that this node has of `states`, and what it has of each.
async fn read_shares(
    node: &Node,
    keys: &OperatorKeys,
    states: &[StateId],
) -> (Vec<Share>, Vec<Holding>) {
    let (mut shares, mut holdings) =
        (Vec::with_capacity(states.len()), Vec::with_capacity(states.len()));
    let mut pacer = Pacer::for_bulk_work(node);
    for id in states {
        let rows = find_rows(node, id);
        let status = rows.as_ref().and_then(|(row, _)| row.get_share_status());
        let share = rows.and_then(|(_, login)| login.account?.decrypt_share(keys, &id.account));
        holdings.push(match (&share, status) {
            (Some(_), _) => Holding::Share,
            (None, Some(ShareStatus::Invalid)) => Holding::InvalidShare,
            (None, _) => Holding::Nothing,
        });
        shares.extend(share);
        pacer.add_cost(2 * ROW_COST).await;
    }
    (shares, holdings)
}
