//! Removal of attempts that proved the password: by `KE3`, or by three operators' signatures.

use splitpass_protocol::account::WriteKind;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::{Refusal, Response};
use splitpass_protocol::statement::{Certified, Confirmation, OperatorSignature, Statement};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AccountId, AttemptId};

use super::attempts::{AttemptLog, EntryKey, Limits};
use super::check_schedule::{MAX_CHECKS_PER_REQUEST, schedule_check};
use super::evaluations::CredentialId;
use super::{admission, sign_statements};
use crate::ownership::loss_epoch::SigningContext;
use crate::pacer::yield_to_scheduler;
use crate::{Node, records};

/// The most signatures for a peer between two batches of logins.
const SIGNATURE_CHUNK_LENGTH: usize = 16;

/// What a recent attempt has proved.
#[derive(Clone, Copy)]
pub(super) struct ConfirmedAttempt {
    /// The highest version whose password it proved.
    pub version: u64,
    /// The latest credential under which this node has verified a proof itself.
    pub credential: Option<CredentialId>,
}

/// Removes the attempt of a statement that three operators signed.
pub(crate) fn confirm(node: &Node, certified: &Certified<Statement>) -> Result<Response, Refusal> {
    let confirmation = certified.statement.get_confirmation().ok_or_else(|| {
        Refusal::InvalidRequest("the statement names no attempt to confirm".to_owned())
    })?;
    // The statement is not verified yet, so this condition must not read the account that it names.
    if get_version(node, &confirmation.attempt) != Some(confirmation.version) {
        (node.get_cluster().verify_quorum(certified, KeyPolicy::Active))
            .map_err(|_| Refusal::InvalidProof)?;
        // After an accepted loss, the statement's version may belong to another password.
        let epochs = node.lock_account(&confirmation.account).get_epochs();
        if SigningContext::from_statement(certified).precedes_loss(&epochs) {
            return Ok(Response::Done);
        }
        apply(node, &confirmation)?;
    }
    Ok(Response::Done)
}

/// Returns whether a recent proof of the password covers the evaluation that `entry` names.
pub(super) fn is_confirmed(node: &Node, entry: &Confirmation) -> bool {
    get_version(node, &entry.attempt)
        .is_some_and(|version| is_covered(node, &entry.account, entry.into(), version))
}

/// Returns the highest version whose password `attempt` recently proved.
pub(super) fn get_version(node: &Node, attempt: &AttemptId) -> Option<u64> {
    node.login.confirmed.lock_shard(attempt).get(attempt).map(|it| it.version)
}

/// Returns the credential whose password `attempt` recently proved to this node itself.
pub(super) fn get_credential(node: &Node, attempt: &AttemptId) -> Option<CredentialId> {
    node.login.confirmed.lock_shard(attempt).get(attempt)?.credential
}

/// Answers [`super::PeerRequest::GetProvedCredentials`].
pub(super) fn list_credentials(
    node: &Node,
    attempts: &[AttemptId],
) -> Result<Vec<Option<CredentialId>>, Refusal> {
    check_count(attempts.len(), MAX_CHECKS_PER_REQUEST)?;
    let retention = &node.login.retention;
    retention.check_loaded()?;
    let find_credential = |attempt| {
        get_credential(node, attempt).or_else(|| retention.get_attempt(attempt)?.credential)
    };
    Ok(attempts.iter().map(find_credential).collect())
}

/// Returns whether a proof at `proved_version` shows that the same attempt was no guess at `key`.
///
/// An older version is covered only if this node knows that a holder of its password replaced it.
/// Otherwise whoever can reset or erase the account could alternate between a copied credential and
/// one of its own, and free each guess at the first with a login to the second.
pub(super) fn is_covered(
    node: &Node,
    account: &AccountId,
    key: EntryKey,
    proved_version: u64,
) -> bool {
    key.version == proved_version
        || key.version < proved_version
            && records::read_write_kind(node, account, key.version + 1).is_ok_and(|kind| {
                kind.is_some_and(|kind| kind.is_by_password() || kind == WriteKind::Register)
            })
}

/// Removes a proven attempt's entries and reservation, and remembers it for late starts and peers.
pub(super) fn apply(node: &Node, confirmation: &Confirmation) -> Result<(), StoreError> {
    let limits = Limits::new(node.get_cluster().get_settings());
    let _guard = node.lock_account(&confirmation.account);
    apply_locked(node, confirmation, None, &limits)
}

/// As [`apply`], for a caller that holds the account's lock. `credential` is the one under which this
/// node has verified the proof, if any.
pub(super) fn apply_locked(
    node: &Node,
    confirmation: &Confirmation,
    credential: Option<CredentialId>,
    limits: &Limits,
) -> Result<(), StoreError> {
    let Confirmation { account, attempt, version } = confirmation;
    let credential = credential.or_else(|| get_credential(node, attempt));
    {
        let mut shard = node.login.confirmed.lock_shard(attempt);
        let version = shard.get(attempt).map_or(*version, |known| known.version.max(*version));
        let confirmed = ConfirmedAttempt { version, credential };
        shard.insert(*attempt, confirmed, node.environment.get_monotonic_time());
    }
    let remove_entries = || {
        let mut log = AttemptLog::load(node, account)?;
        let is_removed = |key| is_covered(node, account, key, *version);
        if log.apply_proof(attempt, credential, is_removed, limits) {
            log.store(node, account)?;
            if log.iter_residual().any(|it| it.attempt == *attempt) {
                schedule_check(node, *confirmation);
            }
        }
        admission::release_locked(node, account, attempt, &log, limits);
        Ok(())
    };
    remove_entries().inspect_err(|_| schedule_check(node, *confirmation))
}

/// Signs each of a peer's `confirmations` for which this node has seen proof of the password.
pub(super) async fn sign_confirmations(
    node: &Node,
    confirmations: &[Confirmation],
) -> Result<Vec<Option<OperatorSignature>>, Refusal> {
    if confirmations.len() > MAX_CHECKS_PER_REQUEST {
        return Err(Refusal::InvalidRequest(format!(
            "the request has {} confirmations; the maximum is {MAX_CHECKS_PER_REQUEST}",
            confirmations.len()
        )));
    }
    let retention = &node.login.retention;
    retention.check_loaded()?;
    let is_known = |index: &usize| {
        let entry = &confirmations[*index];
        is_confirmed(node, entry)
            || retention
                .get_attempt(&entry.attempt)
                .is_some_and(|it| is_covered(node, &entry.account, entry.into(), it.version))
    };
    let indices: Vec<_> = (0..confirmations.len()).filter(is_known).collect();

    let cluster = node.get_cluster();
    let mut signatures = vec![None; confirmations.len()];
    for chunk in indices.chunks(SIGNATURE_CHUNK_LENGTH) {
        let statements = chunk.iter().map(|index| &confirmations[*index]);
        for (index, signature) in chunk.iter().zip(sign_statements(node, &cluster, statements)) {
            signatures[*index] = Some(signature);
        }
        yield_to_scheduler().await;
    }
    Ok(signatures)
}

pub(super) fn check_count(count: usize, max_count: usize) -> Result<(), Refusal> {
    (count <= max_count).then_some(()).ok_or_else(|| {
        Refusal::InvalidRequest(format!(
            "the request has {count} attempts; the maximum is {max_count}"
        ))
    })
}
