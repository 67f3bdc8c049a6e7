//! Reserve proofs, which admit a start to the owner's part of the guess limit.
//!
//! An entry keeps its request's proof even if it needed none, because another operator may have
//! admitted the same guess to the owner's part and lose its disk. The proof is verified only if
//! the outcome matters, which is almost never.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{FakeCredential, VerifyingKey};

use super::attempts::EntryKey;
use crate::cluster::OperatorKeys;
use crate::context::build_reserve_proof_input;
use crate::message::{ReserveProof, StartRequest};
use crate::node::write::LoginRecord;
use crate::{AccountId, Timestamp};

/// Whether any request for an attempt had a valid reserve proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Proof {
    Absent,
    Unverified(ReserveProof, Timestamp),
    /// Valid, or for a version whose keys are no longer known.
    Accepted,
}

/// Verifies the proofs of one account.
pub(super) struct ProofVerifier<'a> {
    pub keys: &'a OperatorKeys,
    pub account: &'a AccountId,
    pub record: &'a LoginRecord,
}

impl From<&StartRequest> for Proof {
    fn from(request: &StartRequest) -> Self {
        request.reserve_proof.map_or(Self::Absent, |it| Self::Unverified(it, request.timestamp))
    }
}

impl ProofVerifier<'_> {
    /// Returns [`Proof::Absent`] or [`Proof::Accepted`] for the `proof` of the entry `key`.
    ///
    /// An unknown account has a public key whose private key nobody knows, so the verification takes
    /// equally long.
    pub(super) fn resolve_proof(&self, key: &EntryKey, proof: Proof) -> Proof {
        let Proof::Unverified(proof, timestamp) = proof else { return proof };
        if key.version != self.record.version {
            return Proof::Accepted;
        }
        let (enumeration_key, operator) =
            (self.keys.get_enumeration_key(), self.keys.get_operator());
        let fake = FakeCredential::derive(enumeration_key, &self.account.0, operator);
        let (public_key, signature) = match (&self.record.account, proof) {
            (Some(real), ReserveProof::Device(signature)) => (&real.header.device_key, signature),
            (Some(real), ReserveProof::Recovery(signature)) => (&real.recovery_key, signature),
            (None, ReserveProof::Device(signature) | ReserveProof::Recovery(signature)) => {
                (&fake.device_key, signature)
            }
        };
        let message = build_reserve_proof_input(&key.attempt, timestamp);
        match VerifyingKey::parse(public_key).and_then(|key| key.verify(&message, &signature)) {
            Ok(()) => Proof::Accepted,
            Err(_) => Proof::Absent,
        }
    }

    /// Returns a proof for the entry `key` that is valid exactly if `known` or `other` is.
    pub(super) fn merge_proofs(&self, key: &EntryKey, known: Proof, other: Proof) -> Proof {
        match known {
            Proof::Absent => other,
            Proof::Unverified(..)
                if other != known && self.resolve_proof(key, other) == Proof::Accepted =>
            {
                Proof::Accepted
            }
            _ => known,
        }
    }
}
