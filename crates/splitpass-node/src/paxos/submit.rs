//! A client's write request.

use std::sync::Arc;
use std::time::Duration;

use splitpass_crypto::{Element, VerifyingKey, validate_element};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{KeyPolicy, SignatureError};
use splitpass_protocol::message::{Refusal, Response, WriteOutcome, WriteRequest};
use splitpass_protocol::session::LEASE_DURATION;
use splitpass_protocol::statement::{Authorization, Certified};
use splitpass_protocol::{AccountId, Epochs};

use super::driver::drive_instance;
use super::proposal::verify_authorization;
use super::proposer::Candidate;
use crate::records::Record;
use crate::{Node, records, repair};

/// How long a request waits for the decision. It exceeds the lifetime of an authorization by the time
/// that an abort takes.
const DECISION_TIMEOUT: Duration = Duration::from_secs(7);

/// Proposes the value and reports the instance's outcome once that is durable at this node, and
/// the leases on the passwords that it replaced have expired.
pub(crate) async fn submit(node: &Arc<Node>, request: WriteRequest) -> Result<Response, Refusal> {
    let WriteRequest { authorization, value } = request;
    let Authorization { instance, intent, time, .. } = authorization.statement;
    if value.compute_intent() != intent {
        return Err(Refusal::InvalidProof);
    }
    // A signer may retire its key while the write is under way. The client then learns an outcome that
    // exists, and otherwise repeats the request until the expiry, from which an abort is proposed.
    let has_retired_signer = verify_authorization(node, &authorization, node.get_time()).is_err();
    if has_retired_signer {
        verify_authorization(node, &authorization, authorization.statement.expiry)
            .map_err(|refusal| find_unknown_key(node, &authorization).unwrap_or(refusal))?;
    }
    let read_position = || -> Result<(Record, Epochs), Refusal> {
        let guard = node.lock_account(&instance.account);
        let epochs = guard.check_serving()?;
        Ok((records::read_record(node, &instance.account)?, epochs))
    };
    let read_revision = || {
        let _guard = node.lock_account(&instance.account);
        node.store.get_login_revision(&instance.account.0)
    };

    let revision = read_revision();
    let (mut record, mut epochs) = read_position()?;
    if record.get_next_instance() < instance {
        repair::sync_account(node, instance.account).await;
        (record, epochs) = read_position()?;
    }
    if record.get_next_instance() <= instance {
        if has_retired_signer {
            return Err(Refusal::NotReady("a signer of the write has retired its key".to_owned()));
        }
        validate_value(node, &value)?;
        // After the expiry the node proposes an abort, which tells the client to deal again.
        if node.get_time() < authorization.statement.expiry {
            super::retired_keys::check_key_epochs(node, &value)?;
            node.check_key_creation(&record.state, &value)?;
        }
        // A node that lacks the predecessor leaves this check to the acceptors.
        if record.get_next_instance() == instance {
            record.state.apply_write(&instance.account, &value, time)?;
        }
        let candidate = Candidate { authorization, value: Some(value) };
        let completion = drive_instance(node, candidate, DECISION_TIMEOUT)?;
        // A decision since the last read has not completed the instance, which was not driven yet.
        if read_revision() != revision {
            (record, epochs) = read_position()?;
        }
        if record.get_next_instance() <= instance {
            node.environment.run_with_timeout(DECISION_TIMEOUT, completion).await;
            (record, epochs) = read_position()?;
        } else {
            node.paxos.driven.complete_instances(record.get_next_instance());
        }
    }
    let outcome = record.find_outcome(&instance, &intent).ok_or(Refusal::Undecided)?;
    node.store.flush().await?;
    if outcome == WriteOutcome::Committed && !intent.kind.keeps_password() {
        wait_for_leases(node, &instance.account, instance.version).await?;
    }
    Ok(Response::Write { outcome, epochs })
}

/// Returns a refusal that the client retries, if a signer's key is newer than this node's `cluster.json`.
/// The node may have been cut off during a rotation.
fn find_unknown_key(node: &Node, authorization: &Certified<Authorization>) -> Option<Refusal> {
    let cluster = node.get_cluster();
    authorization.signatures.iter().find_map(|signature| {
        let error = cluster.get_verifying_key(signature, KeyPolicy::Historical).err()?;
        matches!(error, SignatureError::UnknownKeyEpoch(..))
            .then(|| Refusal::NotReady(error.to_string()))
    })
}

/// Waits until no application can accept, without asking, a session that this operator signed for
/// a generation of `account` below `version`. That takes at most [`LEASE_DURATION`].
async fn wait_for_leases(node: &Node, account: &AccountId, version: u64) -> Result<(), Refusal> {
    let expiry = {
        let guard = node.lock_account(account);
        guard.check_serving()?;
        // The first generation has no predecessor.
        if version == 1 {
            return Ok(());
        }
        // An earlier process or owner may have signed until this one began to serve.
        let inherited_expiry = guard.get_serving_start() + LEASE_DURATION;
        node.leases.get_ended_expiry(account, version).max(inherited_expiry)
    };
    let remaining = expiry.saturating_sub(node.environment.get_monotonic_time());
    if !remaining.is_zero() {
        node.environment.sleep(remaining).await;
    }
    Ok(())
}

/// Rejects a value with which its owner could not log in or reset.
fn validate_value(node: &Node, value: &WriteValue) -> Result<(), Refusal> {
    let Some(credential) = value.get_credential() else { return Ok(()) };
    let recovery_key = value.get_recovery_key();
    let keys =
        [("device_key", Some(&credential.header.device_key)), ("recovery_key", recovery_key)];
    for (name, key) in keys {
        if let Some(Err(error)) = key.map(VerifyingKey::parse) {
            return Err(Refusal::InvalidRequest(format!("{name}: {error}")));
        }
    }
    let client_key = Element(std::array::from_fn(|offset| credential.header.record.0[offset]));
    validate_element(&client_key, "client_public_key")
        .map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
    // The client may have a newer cluster.json than this node, so it should retry.
    let profile = credential.header.argon2_profile;
    if usize::from(profile) >= node.get_cluster().get_settings().argon2_profiles.len() {
        return Err(Refusal::NotReady(format!("cluster.json has no argon2_profile {profile}")));
    }
    Ok(())
}
