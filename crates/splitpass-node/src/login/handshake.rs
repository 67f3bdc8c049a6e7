//! What a node keeps between the rounds of a login.

use splitpass_crypto::{Digest, ServerHandshake, WrappedDeviceKey};
use splitpass_protocol::account::{Instance, WriteIntent};
use splitpass_protocol::message::{FinishRequest, MAX_AUTHORIZATION_LIFETIME, Purpose, Refusal};
use splitpass_protocol::statement::{Authorization, SessionClaims, Statement};
use splitpass_protocol::ticket::TicketProof;
use splitpass_protocol::{AccountId, Epochs, OPERATOR_COUNT, Subject, Timestamp};

use super::attempts::EntryKey;
use super::context::Context;
use super::credential;
use crate::Node;
use crate::records::{History, LoginRecord};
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
    pub(super) wrapped_device_key: WrappedDeviceKey,
    pub(super) key_epochs: [u32; OPERATOR_COUNT],
    pub(super) argon2_profile: u8,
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
    pub(super) fn begin_session(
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

fn validate_expiry(node: &Node, expiry: Option<Timestamp>) -> Result<Timestamp, Refusal> {
    let expiry = expiry.ok_or_else(|| {
        Refusal::InvalidRequest("the finish request of a write has no expiry".to_owned())
    })?;
    let now = node.get_trusted_time()?;
    (now < expiry && expiry <= now + MAX_AUTHORIZATION_LIFETIME)
        .then_some(expiry)
        .ok_or(Refusal::ClockSkew)
}
