//! The second round of a login: verify `KE3`, confirm the attempt, sign the statement.
//! [`super::batch`] calls the steps.

use splitpass_crypto::SymmetricKey;
use splitpass_protocol::HandshakeId;
use splitpass_protocol::account::{WriteIntent, WriteKind, is_outdated};
use splitpass_protocol::account_key::KeyReport;
use splitpass_protocol::message::{
    FinishPayload, FinishRequest, KeyPayload, Purpose, Refusal, Response,
};
use splitpass_protocol::statement::{OperatorSignature, Statement};

use super::context::{Context, check_freshness};
use super::handshake::{AccountFields, Handshake};
use super::{confirmation, credential, deferred_write, refresh};
use crate::Node;
use crate::records::{KeyState, build_outdated_client_refusal};

pub(super) type SignedStatement = (Statement, OperatorSignature);

/// A login whose password was correct, and whose attempt is removed from the log.
pub(super) struct ProvedLogin {
    id: HandshakeId,
    handshake: Box<Handshake>,
    session_key: SymmetricKey,
    /// Whether the answer is a [`KeyPayload`].
    has_key_access: bool,
    key_report: Option<Box<KeyReport>>,
}

impl ProvedLogin {
    /// Verifies `KE3` and removes the attempt. Also returns the statement to sign, which a deferred
    /// write lacks, or a refusal that must wait for the log as well.
    pub(super) fn confirm(
        context: &Context,
        request: &FinishRequest,
    ) -> Result<(Self, Result<Option<Statement>, Refusal>), Refusal> {
        let Context { node, limits, .. } = context;
        // `KE3` is verified first, so that only a holder of the password learns the account's state.
        let (mut handshake, session_key) = take_handshake(node, request)?;
        let (account, now) = (handshake.account, node.environment.get_monotonic_time());
        if let Some(signature) = request.signature {
            // Peers may ask for it. They verify it.
            let attempt = handshake.key.attempt;
            node.login.signatures.lock_shard(&attempt).insert(attempt, signature, now);
        }
        let guard = node.lock_account(&account);
        // The password was correct, so the attempt is no guess even if a check below fails.
        let credential = Some(handshake.credential_digest.into());
        confirmation::apply_locked(
            node,
            &handshake.key.to_confirmation(account),
            credential,
            limits,
        )?;
        guard.check_epochs(Some(handshake.epochs))?;
        let has_key_access = request.account_key.is_some();
        let sets_credential =
            matches!(handshake.purpose, Purpose::Write(intent) if intent.kind != WriteKind::Delete);
        let key_state = match has_key_access || sets_credential {
            true => KeyState::read(node, &account)?,
            false => None,
        };
        let statement = if let Purpose::Write(intent) = handshake.purpose {
            let record = credential::load_record(node, &account)?;
            drop(guard);
            handshake.update_fields(&record).and_then(|()| {
                node.check_key_access(request.account_key)?;
                if has_key_access && intent.is_deferred() {
                    return Ok(None);
                } else if !has_key_access && matches!(key_state, Some(KeyState::Stored(_))) {
                    return Err(build_outdated_client_refusal());
                }
                let (expiry, ticket) = (request.expiry, request.ticket.as_deref());
                let authorization =
                    handshake.authorize_write(node, intent, &record, expiry, ticket);
                Ok(Some(Statement::Write(authorization?)))
            })
        } else {
            // Under the lock, a write either precedes the version check or sees the lease.
            let result = match node.store.get_login_revision(&account.0) == handshake.revision {
                true => Ok(()),
                false => handshake.update_fields(&credential::load_record(node, &account)?),
            };
            result.and_then(|()| handshake.begin_session(context, request)).map(Some)
        };
        let key_report = key_state.map(|state| Box::new(state.build_password_report()));
        let id = request.handshake;
        Ok((Self { id, handshake, session_key, has_key_access, key_report }, statement))
    }

    /// Returns the answer. The removal of the attempt must be durable.
    pub(super) fn complete(
        self,
        context: &Context,
        signed_statement: Result<Option<SignedStatement>, Refusal>,
    ) -> Result<Response, Refusal> {
        let (Context { node, cluster, limits, .. }, handshake) = (context, &self.handshake);
        check_freshness(node, handshake.timestamp, limits).map_err(|refusal| match refusal {
            Refusal::ClockSkew => Refusal::UnknownHandshake,
            other => other,
        })?;
        let signed_statement = signed_statement?;
        let AccountFields { wrapped_device_key, key_epochs, argon2_profile, .. } =
            handshake.fields.ok_or(Refusal::InvalidProof)?;
        let refresh_interval = match handshake.purpose {
            Purpose::Session { .. } if is_outdated(cluster, argon2_profile, &key_epochs) => {
                refresh::count_login(node)
            }
            // No refresh follows a write's login, and that of a refresh is no further demand.
            _ => 1,
        };
        let Handshake { account, key, timestamp, .. } = &**handshake;
        let priority_token = node.login.priority_key.issue(account, &key.attempt, *timestamp);
        let is_deferred = signed_statement.is_none();
        let ciphertext = match signed_statement {
            Some((statement, signature)) if !self.has_key_access => FinishPayload {
                statement,
                signature,
                wrapped_device_key,
                key_epochs,
                refresh_interval,
                priority_token,
            }
            .encrypt(&self.session_key),
            signed_statement => KeyPayload {
                signed_statement,
                version: key.version,
                wrapped_device_key,
                key_epochs,
                refresh_interval,
                priority_token,
                key_report: self.key_report.map(|report| *report),
            }
            .encrypt(&self.session_key),
        };
        if let (true, Purpose::Write(WriteIntent { kind, .. })) = (is_deferred, &handshake.purpose)
        {
            let kind = *kind;
            deferred_write::defer_write(node, self.id, self.handshake, kind, self.session_key);
        }
        node.login.counters.count_finish();
        Ok(Response::Finish(ciphertext))
    }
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
