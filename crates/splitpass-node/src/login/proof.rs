//! Owner proofs, which admit a start to the owner's part of the guess limit.
//!
//! An entry keeps its request's proof even if it needed none, because another operator may have
//! admitted the same guess to the owner's part and lose its disk. The proof is verified only if
//! the outcome matters, which is almost never. By then a write may have replaced the public key, so
//! the entry keeps that too.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{FakeCredential, PublicSigningKey, Signature, VerifyingKey};
use splitpass_protocol::context::build_owner_proof_input;
use splitpass_protocol::message::{OwnerProof, StartRequest};
use splitpass_protocol::{AttemptId, Timestamp};

use crate::records::LoginRecord;

/// Whether any request for an attempt had a valid owner proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Proof {
    Absent,
    Unverified { public_key: PublicSigningKey, signature: Signature, timestamp: Timestamp },
    Valid,
}

impl Proof {
    /// Returns the proof in `request`, with the key of `record` that it must verify under.
    ///
    /// An unknown account has a public key whose private key nobody knows, so the verification takes
    /// equally long.
    pub(super) fn new(request: &StartRequest, record: &LoginRecord) -> Self {
        let Some(proof) = request.owner_proof else { return Self::Absent };
        let (public_key, signature) = match (&record.account, proof) {
            (_, OwnerProof::Ticket(_)) => return Self::Absent,
            (Some(real), OwnerProof::Device(signature)) => (real.header.device_key, signature),
            (Some(real), OwnerProof::Recovery(signature)) => (real.recovery_key, signature),
            (None, OwnerProof::Device(signature) | OwnerProof::Recovery(signature)) => {
                (FakeCredential::get_device_key(), signature)
            }
        };
        Self::Unverified { public_key, signature, timestamp: request.timestamp }
    }

    /// Returns [`Self::Absent`] or [`Self::Valid`] for this proof of `attempt`.
    pub(super) fn resolve(self, attempt: &AttemptId) -> Self {
        let Self::Unverified { public_key, signature, timestamp } = self else { return self };
        let message = build_owner_proof_input(attempt, timestamp);
        match VerifyingKey::parse(&public_key).and_then(|key| key.verify(&message, &signature)) {
            Ok(()) => Self::Valid,
            Err(_) => Self::Absent,
        }
    }

    /// Returns a proof of `attempt` that is valid exactly if `self` or `other` is.
    pub(super) fn merge(self, other: Self, attempt: &AttemptId) -> Self {
        match self {
            Self::Absent => other,
            Self::Unverified { .. } if other != self && other.resolve(attempt) == Self::Valid => {
                Self::Valid
            }
            _ => self,
        }
    }
}
