//! The second round of a login: verify `KE3`, confirm the attempt, sign the statement.
//! [`super::batch`] calls the steps.

use splitpass_crypto::{Digest, ServerHandshake, SymmetricKey, WrappedDeviceKey};
use splitpass_protocol::account::{Instance, WriteIntent, WriteKind, is_outdated};
use splitpass_protocol::account_key::KeyReport;
use splitpass_protocol::message::{
    FinishPayload, FinishRequest, KeyPayload, MAX_AUTHORIZATION_LIFETIME, Purpose, Refusal,
    Response,
};
use splitpass_protocol::statement::{Authorization, OperatorSignature, SessionClaims, Statement};
use splitpass_protocol::ticket::TicketProof;
use splitpass_protocol::{AccountId, Epochs, HandshakeId, OPERATOR_COUNT, Subject, Timestamp};

use super::attempts::EntryKey;
use super::batch::Context;
use super::start::check_freshness;
use super::{confirmation, credential, deferred_write, refresh};
use crate::Node;
use crate::records::{History, KeyState, LoginRecord, build_outdated_client_refusal};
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
    /// `None` for a fake credential.
    pub fields: Option<AccountFields>,
    /// `fields` are current for as long as the account's record has this revision.
    pub revision: u64,
}

/// What the answer to a session's finish takes from the account's record.
#[derive(Clone, Copy)]
pub(super) struct AccountFields {
    subject: Subject,
    generation: u64,
    provider_reset_version: u64,
    wrapped_device_key: WrappedDeviceKey,
    key_epochs: [u32; OPERATOR_COUNT],
    argon2_profile: u8,
}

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

impl AccountFields {
    pub(super) fn new(record: &LoginRecord) -> Option<Self> {
        record.account.as_ref().map(|credential| Self {
            subject: credential.subject,
            generation: credential.generation,
            provider_reset_version: History::get_provider_writes(record.history).reset_version,
            wrapped_device_key: credential.header.wrapped_device_key,
            key_epochs: credential.header.key_epochs,
            argon2_profile: credential.header.argon2_profile,
        })
    }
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

impl Handshake {
    /// Takes the fields of the current `record`. Fails if a write has replaced the password.
    pub(super) fn update_fields(&mut self, record: &LoginRecord) -> Result<(), Refusal> {
        // A malicious operator can certify two states for one version, of which one replaces the other.
        let is_current = record.version == self.key.version
            && credential::get_digest(record) == self.credential_digest;
        self.fields = AccountFields::new(record);
        is_current.then_some(()).ok_or(Refusal::UnknownHandshake)
    }

    /// Returns the authorization of `intent` at the current `record`, unless a rule forbids the write.
    pub(super) fn authorize_write(
        &self,
        node: &Node,
        intent: WriteIntent,
        record: &LoginRecord,
        expiry: Option<Timestamp>,
        ticket: Option<&TicketProof>,
    ) -> Result<Authorization, Refusal> {
        let credential = record.account.as_ref().ok_or(Refusal::InvalidProof)?;
        let account = self.account;
        node.check_no_pending_reset(&account, &credential.recovery_key, record.history)?;
        let expiry = validate_expiry(node, expiry)?;
        let terms = WriteTerms { account, intent, expiry };
        terms.check_accompanying_ticket(node, ticket, record)?;
        let (version, abort_count) = (record.version + 1, record.abort_count);
        Ok(Authorization {
            instance: Instance { account, version, abort_count },
            intent,
            expiry,
            time: terms.compute_time(ticket),
            attempt: Some(self.key.attempt),
            epochs: self.epochs,
        })
    }

    /// Records the session's lease, and returns its claims. The caller holds the account's lock.
    fn begin_session(
        &self,
        Context { node, cluster, .. }: &Context,
        request: &FinishRequest,
    ) -> Result<Statement, Refusal> {
        let (Purpose::Session { audience, nonce, client_key }, Some(fields)) =
            (&self.purpose, self.fields)
        else {
            return Err(Refusal::InvalidProof);
        };
        let now = node.environment.get_monotonic_time();
        node.leases.record_session(&self.account, fields.generation, now);
        let issued_at = self.timestamp.0 / 1000;
        let expires_at = issued_at + cluster.get_settings().get_token_lifetime().as_secs();
        Ok(Statement::Session(SessionClaims {
            cluster_id: *cluster.get_id(),
            subject: fields.subject,
            audience: audience.clone(),
            issued_at,
            expires_at: request.expiry.map_or(expires_at, |it| expires_at.min(it.0 / 1000)),
            attempt: self.key.attempt,
            nonce: *nonce,
            client_key: *client_key,
            account: self.account,
            version: self.key.version,
            generation: fields.generation,
            epochs: self.epochs,
            provider_reset_version: Some(fields.provider_reset_version).filter(|it| *it > 0),
        }))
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

fn validate_expiry(node: &Node, expiry: Option<Timestamp>) -> Result<Timestamp, Refusal> {
    let expiry = expiry.ok_or_else(|| {
        Refusal::InvalidRequest("the finish request of a write has no expiry".to_owned())
    })?;
    let now = node.get_trusted_time()?;
    (now < expiry && expiry <= now + MAX_AUTHORIZATION_LIFETIME)
        .then_some(expiry)
        .ok_or(Refusal::ClockSkew)
}
