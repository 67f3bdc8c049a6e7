//! The second round of a login: verify `KE3`, confirm the attempt, sign the statement.
//! [`super::batch`] calls the steps.

use splitpass_crypto::{Digest, ServerHandshake, SymmetricKey};
use splitpass_protocol::account::{Instance, is_outdated};
use splitpass_protocol::message::{
    FinishPayload, FinishRequest, MAX_AUTHORIZATION_LIFETIME, Purpose, Refusal, Response,
};
use splitpass_protocol::statement::{Authorization, OperatorSignature, SessionClaims, Statement};
use splitpass_protocol::{AccountId, Epochs, Timestamp};

use super::attempts::EntryKey;
use super::batch::Context;
use super::start::check_freshness;
use super::{confirmation, credential};
use crate::Node;
use crate::records::{History, LoginCredential, LoginRecord};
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

pub(super) type SignedStatement = (Statement, OperatorSignature);

/// A login whose password was correct, and whose attempt is removed from the log.
pub(super) struct ProvedLogin {
    handshake: Box<Handshake>,
    session_key: SymmetricKey,
    record: LoginRecord,
}

impl ProvedLogin {
    /// Verifies `KE3`, removes the attempt, and begins the lease of a session.
    pub(super) fn confirm(context: &Context, request: &FinishRequest) -> Result<Self, Refusal> {
        let Context { node, limits, .. } = context;
        // `KE3` is verified first, so that only a holder of the password learns the account's state.
        let (handshake, session_key) = take_handshake(node, request)?;
        if let Some(signature) = request.signature {
            // Peers may ask for it. They verify it.
            let (attempt, now) = (handshake.key.attempt, node.environment.get_monotonic_time());
            node.login.signatures.lock_shard(&attempt).insert(attempt, signature, now);
        }
        let guard = node.lock_account(&handshake.account);
        // The password was correct, so the attempt is no guess even if a check below fails.
        let confirmation = handshake.key.to_confirmation(handshake.account);
        let credential = Some(handshake.credential_digest.into());
        confirmation::apply_locked(node, &confirmation, credential, limits)?;
        guard.check_epochs(Some(handshake.epochs))?;
        let record = credential::load_record(node, &handshake.account)?;
        // Under the lock, a write either precedes the version check or sees the lease.
        if let (Purpose::Session { .. }, Some(credential)) = (&handshake.purpose, &record.account)
            && record.version == handshake.key.version
        {
            let now = node.environment.get_monotonic_time();
            node.leases.record_session(&handshake.account, credential.generation, now);
        }
        Ok(Self { handshake, session_key, record })
    }

    /// Returns the statement to sign, unless a write has replaced the password.
    pub(super) fn build_statement(
        &self,
        context: &Context,
        request: &FinishRequest,
    ) -> Result<Statement, Refusal> {
        build_statement(context, &self.handshake, &self.record, request)
    }

    /// Returns the answer. The removal of the attempt must be durable.
    pub(super) fn complete(
        self,
        context: &Context,
        signed_statement: Result<SignedStatement, Refusal>,
    ) -> Result<Response, Refusal> {
        let (Context { node, cluster, limits, .. }, handshake) = (context, &self.handshake);
        check_freshness(node, handshake.timestamp, limits).map_err(|refusal| match refusal {
            Refusal::ClockSkew => Refusal::UnknownHandshake,
            other => other,
        })?;
        let (statement, signature) = signed_statement?;
        let header = &get_credential(&self.record)?.header;
        let refresh_interval = match is_outdated(cluster, header.argon2_profile, &header.key_epochs)
        {
            true => node.login.refresh_limiter.count_login(node.environment.get_monotonic_time()),
            false => 1,
        };
        let Handshake { account, key, timestamp, .. } = &**handshake;
        let payload = FinishPayload {
            statement,
            signature,
            wrapped_device_key: header.wrapped_device_key,
            key_epochs: header.key_epochs,
            refresh_interval,
            priority_token: node.login.priority_key.issue(account, &key.attempt, *timestamp),
        };
        node.login.counters.count_finish();
        Ok(Response::Finish(payload.encrypt(&self.session_key)))
    }
}

fn get_credential(record: &LoginRecord) -> Result<&LoginCredential, Refusal> {
    record.account.as_ref().ok_or(Refusal::InvalidProof)
}

fn build_statement(
    Context { node, cluster, .. }: &Context,
    handshake: &Handshake,
    record: &LoginRecord,
    request: &FinishRequest,
) -> Result<Statement, Refusal> {
    // A malicious operator can certify two states for one version, of which one replaces the other.
    if record.version != handshake.key.version
        || credential::get_digest(record) != handshake.credential_digest
    {
        return Err(Refusal::UnknownHandshake);
    }
    let credential = get_credential(record)?;

    Ok(match handshake.purpose {
        Purpose::Write(intent) => {
            let (account, ticket) = (handshake.account, request.ticket.as_deref());
            node.check_no_pending_reset(&account, &credential.recovery_key, record.history)?;
            let expiry = validate_expiry(node, request.expiry)?;
            let terms = WriteTerms { account, intent, expiry };
            terms.check_accompanying_ticket(node, ticket, record)?;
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
    })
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
