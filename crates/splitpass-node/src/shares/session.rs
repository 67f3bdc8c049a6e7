//! What the requester and each helper derive from a batch and from their own `cluster.json`.

use std::sync::Arc;

use borsh::BorshSerialize;
use splitpass_crypto::{
    CryptoError, Digest, PairKey, PublicSealingKey, Share, ShareProof, ShareRecovery,
};
use splitpass_protocol::cluster::{Cluster, KeyPolicy, OperatorKeys};
use splitpass_protocol::encoding::{encode_with_domain, hash_with_domain};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{OperatorIndex, implement_signable};

use super::{Batch, MAX_BATCH_SIZE, SignedProof};
use crate::records::StateId;

/// The recovery of one batch. If two parties disagree about a key, no proof or term of one is valid
/// for the other.
pub struct Session {
    /// The arithmetic.
    pub recovery: ShareRecovery,
    /// The requester's current transport key.
    pub recipient: PublicSealingKey,
    pub(super) cluster: Arc<Cluster>,
    context: Digest,
}

#[derive(BorshSerialize)]
struct ProofStatement {
    context: Digest,
    proof: ShareProof,
}

implement_signable!(ProofStatement, "splitpass/3/share-proof");

impl Session {
    /// Opens a session for credentials without a commitment. Fails if `batch` is malformed, or if the
    /// requester or a helper has forked its chain.
    pub fn new(
        cluster: Arc<Cluster>,
        requester: OperatorIndex,
        batch: &Batch,
    ) -> Result<Self, Refusal> {
        if let Some(absent) = batch.absent {
            return Err(Refusal::InvalidRequest(format!(
                "absent is operator {absent}, but a recovery without commitments needs four helpers"
            )));
        }
        Self::with_domain("splitpass/3/share-recovery", cluster, requester, batch)
    }

    /// As [`Self::new`], for credentials with a commitment. The two have no mask in common.
    pub fn for_commitments(
        cluster: Arc<Cluster>,
        requester: OperatorIndex,
        batch: &Batch,
    ) -> Result<Self, Refusal> {
        Self::with_domain("splitpass/5/share-recovery", cluster, requester, batch)
    }

    fn with_domain(
        domain: &str,
        cluster: Arc<Cluster>,
        requester: OperatorIndex,
        batch: &Batch,
    ) -> Result<Self, Refusal> {
        check_states(&batch.states)?;
        if batch.absent == Some(requester) {
            return Err(Refusal::InvalidRequest(format!(
                "absent is the requester, operator {requester}"
            )));
        }
        let mut keys = Vec::new();
        for operator in OperatorIndex::ALL.into_iter().filter(|it| Some(*it) != batch.absent) {
            let entry = cluster.get_operator(operator);
            if entry.is_forked() {
                return Err(Refusal::NotReady(format!("operator {operator} has forked its chain")));
            }
            keys.push((entry.get_key_epoch(), entry.get_current_keys().exchange_key));
        }
        let recipient = cluster.get_operator(requester).get_current_keys().transport_key;
        let recipient = recipient.ok_or_else(|| {
            Refusal::NotReady(format!("operator {requester} lists no transport key"))
        })?;
        let fields = (cluster.get_id(), requester, recipient, keys, batch);
        let context = hash_with_domain(domain, &fields);
        let recovery = ShareRecovery::new(context, requester, batch.absent);
        Ok(Self { recovery, recipient, cluster, context })
    }

    /// Returns the proof of the helper with `keys`, whose shares of the whole batch are `shares`.
    pub fn prove_shares(&self, keys: &OperatorKeys, shares: &[Share]) -> SignedProof {
        let proof = self.recovery.prove_shares(keys.get_operator(), shares);
        let statement = ProofStatement { context: self.context, proof };
        SignedProof { proof, signature: keys.sign(&self.cluster, &statement) }
    }

    /// Returns the secrets that the helper with `keys` has in common with each other helper.
    pub fn derive_pair_keys(&self, keys: &OperatorKeys) -> Result<Vec<PairKey>, CryptoError> {
        let own_key = &keys.get_current(&self.cluster).1.exchange_key;
        let get_public_key =
            |helper| self.cluster.get_operator(helper).get_current_keys().exchange_key;
        self.recovery.derive_pair_keys(keys.get_operator(), own_key, get_public_key)
    }

    /// Returns the associated data of the sealed terms of `helper`.
    pub fn build_associated_data(&self, helper: OperatorIndex) -> Vec<u8> {
        encode_with_domain("splitpass/3/share-terms", &(self.context, helper))
    }

    /// Returns whether `helper` made `signed` for this session.
    pub(super) fn is_signed_by(&self, helper: OperatorIndex, signed: &SignedProof) -> bool {
        let statement = ProofStatement { context: self.context, proof: signed.proof };
        signed.signature.operator == helper
            && self
                .cluster
                .verify_signature(&statement, &signed.signature, KeyPolicy::Active)
                .is_ok()
    }

    /// See [`ShareRecovery::verify_proofs`]. The signatures are not checked.
    pub(super) fn verify_proofs(&self, proofs: &[SignedProof]) -> bool {
        self.recovery.verify_proofs(&Vec::from_iter(proofs.iter().map(|signed| signed.proof)))
    }
}

pub(super) fn check_states(states: &[StateId]) -> Result<(), Refusal> {
    if (1..=MAX_BATCH_SIZE).contains(&states.len())
        && states.is_sorted_by(|left, right| left.account < right.account)
    {
        return Ok(());
    }
    Err(Refusal::InvalidRequest(format!(
        "states has {} elements; it must have 1 to {MAX_BATCH_SIZE}, ascending by account",
        states.len()
    )))
}
