//! A client's write request.

use std::sync::Arc;
use std::time::Duration;

use splitpass_crypto::{Element, VerifyingKey, validate_element};

use super::Record;
use super::driver::drive_instance;
use super::proposal::verify_authorization;
use super::proposer::Candidate;
use crate::Epochs;
use crate::account::WriteValue;
use crate::message::{Refusal, Response, WriteRequest};
use crate::node::{Node, repair};
use crate::statement::Authorization;

/// How long a request waits for the decision. It exceeds the lifetime of an authorization by the time
/// that an abort takes.
const DECISION_TIMEOUT: Duration = Duration::from_secs(7);

/// Proposes the value and reports the instance's outcome once that is durable at this node.
pub(in crate::node) async fn submit(
    node: &Arc<Node>,
    request: WriteRequest,
) -> Result<Response, Refusal> {
    let WriteRequest { authorization, value } = request;
    let Authorization { instance, intent, .. } = authorization.statement;
    if value.compute_intent() != intent {
        return Err(Refusal::InvalidProof);
    }
    verify_authorization(node, &authorization, node.get_time())?;
    let read_position = || -> Result<(Record, Epochs), Refusal> {
        let guard = node.lock_account(&instance.account);
        let epochs = guard.check_serving()?;
        Ok((repair::read_record(node, &instance.account)?, epochs))
    };

    let (mut record, mut epochs) = read_position()?;
    if record.get_next_instance() < instance {
        repair::sync_account(node, instance.account).await;
        (record, epochs) = read_position()?;
    }
    if record.get_next_instance() <= instance {
        validate_value(node, &value)?;
        // After the expiry the node proposes an abort, which tells the client to deal again.
        if node.get_time() < authorization.statement.expiry {
            super::acceptor::check_key_epoch(node, &value)?;
        }
        // A node that lacks the predecessor leaves this check to the acceptors.
        if record.get_next_instance() == instance {
            record.state.apply_write(&instance.account, &value)?;
        }
        let candidate = Candidate { authorization, value: Some(value) };
        let completion = drive_instance(node, candidate, DECISION_TIMEOUT)?;
        (record, epochs) = read_position()?;
        if record.get_next_instance() <= instance {
            node.environment.run_with_timeout(DECISION_TIMEOUT, completion).await;
            (record, epochs) = read_position()?;
        } else {
            node.write.driven.complete_instances(record.get_next_instance());
        }
    }
    let outcome = record.find_outcome(&instance, &intent).ok_or(Refusal::Undecided)?;
    node.store.flush().await?;
    Ok(Response::Write { outcome, epochs })
}

/// Rejects a value with which its owner could not log in or reset.
fn validate_value(node: &Node, value: &WriteValue) -> Result<(), Refusal> {
    let (credential, recovery_key) = match value {
        WriteValue::Register { credential, recovery_key }
        | WriteValue::Reset { credential, recovery_key } => (credential, Some(recovery_key)),
        WriteValue::Change(credential) | WriteValue::Refresh(credential) => (credential, None),
        WriteValue::Delete(_) => return Ok(()),
    };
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
