//! Verification of a provider's tickets, and this operator's cap on its resets and erasures.

mod caps;
pub(crate) mod revocations;
mod voiding;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use splitpass_crypto::{PublicSigningKey, Signature, VerifyJob, VerifyingKey, verify_batch};
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_ticket_proof_input;
use splitpass_protocol::message::{AUTHORIZATION_LIFETIME, MAX_AUTHORIZATION_LIFETIME, Refusal};
use splitpass_protocol::ticket::{Action, TicketError, TicketProof};
use splitpass_protocol::{AccountId, Timestamp};

pub(crate) use self::caps::{Caps, ExportedTicket};
use crate::Node;
use crate::records::LoginRecord;

/// The parsed key of each listed registrar that has signed a ticket. A key that is kept has a
/// table, with which a verification is faster.
#[derive(Default)]
pub(crate) struct RegistrarKeys(Mutex<BTreeMap<[u8; 32], Option<VerifyingKey>>>);

/// What a ticket's holder signs to request a write.
#[derive(Clone, Copy)]
pub(crate) struct WriteTerms {
    pub account: AccountId,
    pub intent: WriteIntent,
    /// The expiry of the authorization.
    pub expiry: Timestamp,
}

/// Fails unless `cluster` permits `action` to `registrar`, and this operator has not suspended it.
pub(crate) fn check_registrar(
    node: &Node,
    cluster: &Cluster,
    registrar: &PublicSigningKey,
    action: Action,
) -> Result<(), TicketError> {
    if !cluster.get_settings().get_actions(registrar).contains(&action) {
        Err(TicketError::NotPermitted)
    } else if cluster.get_operator(node.operator).get_registrar_limits(registrar).is_suspended {
        Err(TicketError::Suspended)
    } else {
        Ok(())
    }
}

/// Verifies that `proof` is a current ticket for `action` on `account`, whose holder signed `input`.
/// Nothing here depends on the account's state.
pub(crate) fn verify_ticket(
    node: &Node,
    proof: &TicketProof,
    action: Action,
    account: &AccountId,
    input: &[u8],
) -> Result<(), Refusal> {
    let (claims, cluster, now) = (&proof.claims, node.get_cluster(), node.get_trusted_time()?);
    if claims.action != action {
        return Err(TicketError::WrongAction.into());
    }
    check_registrar(node, &cluster, &claims.registrar, action)?;
    if now >= claims.expiry || claims.issued_at > now + MAX_AUTHORIZATION_LIFETIME {
        return Err(TicketError::OutsideValidity.into());
    }
    // The registrar's clock is slightly ahead, so the client's retry will succeed. An `admit` ticket
    // works at once, because it orders no write.
    if claims.issued_at > now && action != Action::Admit {
        return Err(Refusal::ClockSkew);
    }
    let is_signed = is_ticket_signed(node, proof, account, input);
    is_signed.then_some(()).ok_or(TicketError::InvalidSignature.into())
}

/// Verifies both signatures of `proof`, whose registrar `cluster.json` must list.
fn is_ticket_signed(node: &Node, proof: &TicketProof, account: &AccountId, input: &[u8]) -> bool {
    let TicketProof { claims, registrar_signature, holder_signature } = proof;
    let ticket_input = claims.build_signing_input(node.get_cluster().get_id(), account);
    node.registrar_keys.is_signed_by(&claims.registrar, &ticket_input, registrar_signature)
        && is_signed_by(&claims.holder, input, holder_signature)
}

pub(crate) fn is_signed_by(key: &PublicSigningKey, message: &[u8], signature: &Signature) -> bool {
    VerifyingKey::parse(key).and_then(|key| key.verify(message, signature)).is_ok()
}

impl RegistrarKeys {
    /// `cluster.json` must list `key`, which bounds the map.
    fn is_signed_by(&self, key: &PublicSigningKey, message: &[u8], signature: &Signature) -> bool {
        let parse = || VerifyingKey::parse(key).ok();
        let key = self.0.lock().entry(key.0).or_insert_with(parse).clone();
        key.is_some_and(|key| verify_batch(&[VerifyJob { key: &key, message, signature }])[0])
    }
}

impl WriteTerms {
    /// As [`verify_ticket`], for the action that the kind of this write needs.
    pub(crate) fn verify_ticket(&self, node: &Node, proof: &TicketProof) -> Result<(), Refusal> {
        let Self { account, intent, expiry } = self;
        let input = build_ticket_proof_input(node.get_cluster().get_id(), account, intent, *expiry);
        verify_ticket(node, proof, intent.kind.get_action(), account, &input)
    }

    /// Checks the ticket, or the lack of one, beside a valid password or recovery code.
    pub(crate) fn check_accompanying_ticket(
        &self,
        node: &Node,
        proof: Option<&TicketProof>,
        record: &LoginRecord,
    ) -> Result<(), Refusal> {
        let cluster = node.get_cluster();
        let is_required = cluster.get_settings().is_change_ticket_required();
        let Some(proof) = proof else {
            let is_missing = is_required || self.intent.kind == WriteKind::ReplaceRecoveryCode;
            return if is_missing { Err(TicketError::Missing.into()) } else { Ok(()) };
        };
        self.verify_ticket(node, proof)?;
        // A new recovery code comes with a new credential, whose password operators cannot see.
        if is_required {
            check_registrar(node, &cluster, &proof.claims.registrar, Action::Change)?;
        }
        self.check_unused(node, &proof.claims, record)
    }

    /// Returns the write's [`splitpass_protocol::statement::Authorization::time`]. It is never
    /// before the issue time of its `ticket`, so that no clock lets the ticket work twice.
    pub(crate) fn compute_time(&self, ticket: Option<&TicketProof>) -> Option<Timestamp> {
        let is_refresh = self.intent.kind == WriteKind::Refresh;
        let request_time = (!is_refresh).then(|| self.expiry - AUTHORIZATION_LIFETIME);
        request_time.max(ticket.map(|ticket| ticket.claims.issued_at))
    }
}

/// Returns whether no difference between trusted clocks explains a write at `write_time`.
pub(crate) fn is_future_dated(node: &Node, write_time: Timestamp) -> bool {
    write_time > node.get_time() + node.get_cluster().get_settings().get_context_lifetime()
}
