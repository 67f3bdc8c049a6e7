//! The second round of a login: verify `KE3`, confirm the attempt, sign the statement.

use std::sync::Arc;

use splitpass_crypto::{Digest, ServerHandshake, SymmetricKey};
use splitpass_protocol::account::{Instance, is_outdated};
use splitpass_protocol::cluster::{Cluster, KeyPolicy, SignatureError};
use splitpass_protocol::message::{
    FinishPayload, FinishRequest, MAX_AUTHORIZATION_LIFETIME, Purpose, Refusal, Response,
};
use splitpass_protocol::statement::{Authorization, Certified, SessionClaims, Statement};
use splitpass_protocol::transport::PriorityToken;
use splitpass_protocol::{AccountId, Epochs, Timestamp};

use super::attempts::{EntryKey, Limits};
use super::start::check_freshness;
use super::{confirmation, credential, sign_statement};
use crate::Node;
use crate::records::storage::RecordRow;
use crate::records::{History, LoginCredential};
use crate::takeover::SigningContext;
use crate::tickets::WriteTerms;

/// What a node keeps between the two rounds.
pub(super) struct Handshake {
    pub state: ServerHandshake,
    pub account: AccountId,
    pub key: EntryKey,
    pub credential_digest: Digest,
    pub timestamp: Timestamp,
    pub epochs: Epochs,
    pub purpose: Purpose,
}

/// Serves a [`FinishRequest`].
pub(crate) async fn finish(node: &Arc<Node>, request: FinishRequest) -> Result<Response, Refusal> {
    // `KE3` is verified first, so that only a holder of the password learns the account's state.
    let (handshake, session_key) = take_handshake(node, &request)?;
    let cluster = node.get_cluster();
    let limits = Limits::new(cluster.get_settings());
    let record = {
        let guard = node.lock_account(&handshake.account);
        // The password was correct, so the attempt is no guess even if a check below fails.
        let confirmation = handshake.key.to_confirmation(handshake.account);
        let credential = Some(handshake.credential_digest.into());
        confirmation::apply_locked(node, &confirmation, credential, &limits)?;
        guard.check_epochs(Some(handshake.epochs))?;
        let record = credential::load_record(node, &handshake.account)?;
        // Under the lock, a write either precedes the version check or sees the lease.
        if let (Purpose::Session { .. }, Some(credential)) = (&handshake.purpose, &record.account)
            && record.version == handshake.key.version
        {
            let now = node.environment.get_monotonic_time();
            node.leases.record_session(&handshake.account, credential.generation, now);
        }
        record
    };
    // The reply tells the client that the entry is gone, so a crash must not restore it.
    node.store.flush().await?;
    check_freshness(node, handshake.timestamp, &limits).map_err(|refusal| match refusal {
        Refusal::ClockSkew => Refusal::UnknownHandshake,
        other => other,
    })?;
    // A malicious operator can certify two states for one version, of which one replaces the other.
    if record.version != handshake.key.version
        || credential::get_digest(&record) != handshake.credential_digest
    {
        return Err(Refusal::UnknownHandshake);
    }
    let credential = record.account.as_ref().ok_or(Refusal::InvalidProof)?;

    let statement = match handshake.purpose {
        Purpose::Write(intent) => {
            let (account, ticket) = (handshake.account, request.ticket.as_deref());
            node.check_no_pending_reset(&account, &credential.recovery_key, record.history)?;
            let expiry = validate_expiry(node, request.expiry)?;
            let terms = WriteTerms { account, intent, expiry };
            terms.check_accompanying_ticket(node, ticket, &record)?;
            let (version, abort_count) = (record.version + 1, record.abort_count);
            Statement::Write(Authorization {
                instance: Instance { account, version, abort_count },
                intent,
                expiry,
                time: terms.compute_time(ticket),
                attempt: Some(handshake.key.attempt),
                epochs: handshake.epochs,
            })
        }
        Purpose::Session { ref audience, nonce, client_key } => {
            let issued_at = handshake.timestamp.0 / 1000;
            let expires_at = issued_at + cluster.get_settings().get_token_lifetime().as_secs();
            let reset_version = History::get_provider_writes(record.history).reset_version;
            Statement::Session(SessionClaims {
                cluster_id: *cluster.get_id(),
                subject: credential.subject,
                audience: audience.clone(),
                issued_at,
                expires_at: request.expiry.map_or(expires_at, |it| expires_at.min(it.0 / 1000)),
                attempt: handshake.key.attempt,
                nonce,
                client_key,
                account: handshake.account,
                version: record.version,
                generation: credential.generation,
                epochs: handshake.epochs,
                provider_reset_version: (reset_version > 0).then_some(reset_version),
            })
        }
    };
    let priority_token = (node.login.priority_key).issue(
        &handshake.account,
        &handshake.key.attempt,
        handshake.timestamp,
    );
    let payload = build_payload(node, &cluster, statement, credential, priority_token).await;
    node.login.counters.count_finish();
    Ok(Response::Finish(payload.encrypt(&session_key)))
}

/// Reports whether this operator knows of no password, reset or deletion later than the token's.
pub(crate) async fn check_session(
    node: &Arc<Node>,
    certified: &Certified<SessionClaims>,
) -> Result<Response, Refusal> {
    let (claims, cluster) = (&certified.statement, node.get_cluster());
    // Without the quorum, anyone could probe an account's existence and generation.
    if claims.cluster_id != *cluster.get_id() {
        return Err(Refusal::InvalidProof);
    }
    // A session outlasts the keys that signed its token, and may be newer than this node's.
    cluster.verify_quorum(certified, KeyPolicy::Historical).map_err(|error| match error {
        SignatureError::UnknownKeyEpoch(..) => Refusal::NotReady(error.to_string()),
        _ => Refusal::InvalidProof,
    })?;
    let guard = node.lock_account(&claims.account);
    let (epochs, record) =
        (guard.check_serving()?, credential::load_record(node, &claims.account)?);
    let has_generation = record.account.is_some_and(|credential| {
        credential.subject == claims.subject && credential.generation == claims.generation
    });
    let context = SigningContext::from_session(certified);
    let is_current = if context.precedes_loss(&epochs) {
        // The token's version may be lost, and a later write may have its generation.
        let row = RecordRow::read(node, &claims.account)?;
        let generation_epochs = row.and_then(|row| row.get_generation_epochs(node));
        // This needs no lineage: every write that sets a password has a time, and a refresh without a
        // ticket has none.
        let is_only_refreshed = record.version > claims.version
            && record.history.is_some_and(|history| context.follows_write(history.write_time));
        has_generation
            && (is_only_refreshed
                || generation_epochs.is_some_and(|it| !context.precedes_loss(&it)))
    } else {
        has_generation || record.version < claims.version
    };
    Ok(Response::CheckSession { is_current, epochs })
}

/// Removes the handshake if `request` completes it. Any other request leaves it in place.
fn take_handshake(
    node: &Node,
    request: &FinishRequest,
) -> Result<(Box<Handshake>, SymmetricKey), Refusal> {
    let mut shard = node.login.handshakes.lock_shard(&request.handshake);
    let handshake = (shard.get(&request.handshake))
        .filter(|handshake| handshake.account == request.account)
        .ok_or(Refusal::UnknownHandshake)?;
    let session_key = handshake.state.finish(&request.ke3).map_err(|_| Refusal::InvalidProof)?;
    Ok((shard.remove(&request.handshake).ok_or(Refusal::UnknownHandshake)?, session_key))
}

fn validate_expiry(node: &Node, expiry: Option<Timestamp>) -> Result<Timestamp, Refusal> {
    let expiry = expiry.ok_or_else(|| {
        Refusal::InvalidRequest("the finish request of a write has no expiry".to_owned())
    })?;
    let now = node.get_trusted_time()?;
    (now < expiry && expiry <= now + MAX_AUTHORIZATION_LIFETIME)
        .then_some(expiry)
        .ok_or(Refusal::ClockSkew)
}

async fn build_payload(
    node: &Node,
    cluster: &Cluster,
    statement: Statement,
    credential: &LoginCredential,
    priority_token: PriorityToken,
) -> FinishPayload {
    let header = &credential.header;
    let refresh_interval = match is_outdated(cluster, header.argon2_profile, &header.key_epochs) {
        true => node.login.refresh_limiter.count_login(node.environment.get_monotonic_time()),
        false => 1,
    };
    FinishPayload {
        signature: sign_statement(node, cluster, &statement).await,
        statement,
        wrapped_device_key: header.wrapped_device_key,
        key_epochs: header.key_epochs,
        refresh_interval,
        priority_token,
    }
}
