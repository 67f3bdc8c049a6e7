//! The byte strings that clients and nodes bind into OPRF inputs, handshakes and proofs.

use splitpass_crypto::Digest;

use crate::account::WriteIntent;
use crate::encoding::encode_with_domain;
use crate::message::{Purpose, StartRequest};
use crate::{AccountId, AttemptId, ClusterId, Epochs, OperatorIndex, Timestamp};

/// Returns the OPRF context. Only answers under equal contexts combine.
///
/// It binds the owner proof, so that the three operators of one guess all saw the same proof.
pub fn build_oprf_context(
    cluster_id: &ClusterId,
    request: &StartRequest,
    version: u64,
    credential_digest: &Digest,
    epochs: &Epochs,
) -> Vec<u8> {
    let StartRequest { account, timestamp, owner_proof, .. } = request;
    let fields = (cluster_id, account, version, credential_digest, timestamp, epochs, owner_proof);
    encode_with_domain("splitpass/1/oprf", &fields)
}

/// Returns the OPAQUE context string of one operator's handshake.
pub fn build_opaque_context(
    account: &AccountId,
    purpose: &Purpose,
    timestamp: Timestamp,
    epochs: &Epochs,
    operator: OperatorIndex,
) -> Vec<u8> {
    encode_with_domain("splitpass/1/login", &(account, purpose, timestamp, epochs, operator))
}

/// Returns the HPKE associated data of the share for `operator`.
pub fn build_share_context(
    cluster_id: &ClusterId,
    account: &AccountId,
    operator: OperatorIndex,
    credential_digest: &Digest,
) -> Vec<u8> {
    encode_with_domain("splitpass/1/share", &(cluster_id, account, operator, credential_digest))
}

/// Returns what a device key, a recovery key or the holder of an `admit` ticket signs to use a
/// reserved part of the guess limit. `attempt` binds the cluster, the account and the blinded element.
pub fn build_owner_proof_input(attempt: &AttemptId, timestamp: Timestamp) -> Vec<u8> {
    encode_with_domain("splitpass/1/reserve", &(attempt, timestamp))
}

/// Returns what a credential's client key signs to remove the entries of `attempt`.
pub fn build_password_proof_input(attempt: &AttemptId) -> Vec<u8> {
    encode_with_domain("splitpass/5/password-proof", attempt)
}

/// Returns what a recovery key, or a key that administrators approved, signs to request a reset.
pub fn build_reset_proof_input(
    cluster_id: &ClusterId,
    account: &AccountId,
    intent: &WriteIntent,
    expiry: Timestamp,
) -> Vec<u8> {
    encode_with_domain("splitpass/1/reset", &(cluster_id, account, intent, expiry))
}

/// Returns what a ticket's holder signs to revoke that ticket and the earlier ones.
pub fn build_revocation_input(cluster_id: &ClusterId, account: &AccountId) -> Vec<u8> {
    encode_with_domain("splitpass/6/ticket-revocation", &(cluster_id, account))
}

/// Returns what a ticket's holder signs to write one value. `expiry` is the authorization's.
pub fn build_ticket_proof_input(
    cluster_id: &ClusterId,
    account: &AccountId,
    intent: &WriteIntent,
    expiry: Timestamp,
) -> Vec<u8> {
    encode_with_domain("splitpass/1/ticket-proof", &(cluster_id, account, intent, expiry))
}
