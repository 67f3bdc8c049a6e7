//! Removal of attempts that the credential's client key has signed.
//!
//! That key also computes `KE3`, so a signature removes exactly what a handshake at the current
//! version would. No operator can forge one, so a single peer's copy suffices.

use splitpass_crypto::{ClientSignature, FakeCredential};
use splitpass_protocol::context::build_password_proof_input;
use splitpass_protocol::message::{MAX_PASSWORD_PROOF_COUNT, PasswordProof, Refusal, Response};
use splitpass_protocol::statement::Confirmation;
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, AttemptId};

use super::attempts::{AttemptLog, Limits};
use super::check_schedule::MAX_CHECKS_PER_REQUEST;
use super::confirmation::check_count;
use super::{admission, confirmation, credential};
use crate::Node;
use crate::records::LoginRecord;

/// Serves [`splitpass_protocol::message::Request::ProveAttempts`].
pub(crate) async fn prove_attempts(
    node: &Node,
    account: AccountId,
    proofs: &[PasswordProof],
) -> Result<Response, Refusal> {
    check_count(proofs.len(), MAX_PASSWORD_PROOF_COUNT)?;
    let (cluster, read_time) = (node.get_cluster(), node.environment.get_monotonic_time());
    let limits = Limits::new(cluster.get_settings());
    {
        let guard = node.lock_account(&account);
        guard.check_serving()?;
        let log = AttemptLog::load(node, &account)?;
        let mut attempts: Vec<_> = (log.get_entries().iter().map(|entry| entry.key.attempt))
            .chain(log.iter_residual().map(|it| it.attempt))
            .collect();
        let record = credential::load_record(node, &account)?;
        for PasswordProof { blinded_element, signature } in proofs {
            let attempt = AttemptId::derive(cluster.get_id(), &account, blinded_element);
            if attempts.extract_if(.., |other| *other == attempt).count() == 0 {
                continue;
            }
            // Only a holder of the password can cause more than one verification.
            if !is_signed(node, &account, &record, &attempt, signature) {
                break;
            }
            let confirmation = Confirmation { account, attempt, version: record.version };
            let credential = Some(credential::get_digest(&record).into());
            confirmation::apply_locked(node, &confirmation, credential, &limits)?;
        }
    }
    // The client discards its proofs, and an earlier request may have removed their entries.
    node.store.flush().await?;
    node.environment.pad_duration(read_time).await;
    Ok(Response::Done)
}

/// Answers [`super::PeerRequest::GetClientSignatures`].
pub(super) fn list_signatures(
    node: &Node,
    attempts: &[AttemptId],
) -> Result<Vec<Option<ClientSignature>>, Refusal> {
    check_count(attempts.len(), MAX_CHECKS_PER_REQUEST)?;
    let get_signature = |attempt| node.login.signatures.lock_shard(attempt).get(attempt).copied();
    Ok(attempts.iter().map(get_signature).collect())
}

/// Removes the entry of `attempt` if one of the peers' `signatures` proves it. Returns whether it did.
///
/// The attempt does not become a confirmed one. A malicious source can list another account's attempt
/// in its own account's log, and that attempt would then be evaluated without an entry.
pub(super) fn apply_signatures(
    node: &Node,
    Confirmation { account, attempt, .. }: &Confirmation,
    signatures: &[ClientSignature],
) -> Result<bool, StoreError> {
    let limits = Limits::new(node.get_cluster().get_settings());
    let _guard = node.lock_account(account);
    let record = credential::load_record(node, account)?;
    if !signatures.iter().any(|signature| is_signed(node, account, &record, attempt, signature)) {
        return Ok(false);
    }
    let mut log = AttemptLog::load(node, account)?;
    let is_covered = |key| confirmation::is_covered(node, account, key, record.version);
    let credential = Some(credential::get_digest(&record).into());
    let is_removed = log.apply_proof(attempt, credential, is_covered, &limits);
    if is_removed {
        log.store(node, account)?;
        admission::release_locked(node, account, attempt, &log, &limits);
    }
    Ok(is_removed)
}

/// An unknown account has a client key that nobody knows, so the verification takes equally long.
fn is_signed(
    node: &Node,
    account: &AccountId,
    record: &LoginRecord,
    attempt: &AttemptId,
    signature: &ClientSignature,
) -> bool {
    let opaque_record =
        record.account.as_ref().map(|real| real.header.record).unwrap_or_else(|| {
            FakeCredential::derive(node.get_keys().get_enumeration_key(), &account.0, node.operator)
                .record
        });
    opaque_record.verify(&build_password_proof_input(attempt), signature).is_ok()
}
