//! The third round of a write by password, which names the value that the second round did not.
//!
//! A new credential depends on what only a login reveals: the inherited key and the account key.

use std::time::Duration;

use splitpass_crypto::SymmetricKey;
use splitpass_protocol::HandshakeId;
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::message::{
    MAX_AUTHORIZATION_LIFETIME, Refusal, Response, ValueRequest, ValueTerms,
};

use super::credential;
use super::handshake::Handshake;
use crate::Node;
use crate::records::signatures::sign_statement;

/// How long after its finish a handshake accepts a value.
pub(super) const DEFERRAL_LIFETIME: Duration = MAX_AUTHORIZATION_LIFETIME;
/// The most deferred writes in memory, at about 700 bytes each. The oldest is evicted.
pub(super) const MAX_DEFERRED_COUNT: usize = 1 << 14;

/// A handshake that has proved the password, and has authorized nothing yet.
pub(super) struct DeferredWrite {
    handshake: Box<Handshake>,
    kind: WriteKind,
    session_key: SymmetricKey,
    /// On the monotonic clock.
    expiry: Duration,
}

/// Keeps `handshake`, whose finish is being answered, for one [`ValueRequest`].
pub(super) fn defer_write(
    node: &Node,
    id: HandshakeId,
    handshake: Box<Handshake>,
    kind: WriteKind,
    session_key: SymmetricKey,
) {
    let now = node.environment.get_monotonic_time();
    let write = DeferredWrite { handshake, kind, session_key, expiry: now + DEFERRAL_LIFETIME };
    node.login.deferred_writes.lock_shard(&id).insert(id, Box::new(write), now);
}

/// Signs the authorization that the finish would have given now, had its start named the value.
pub(crate) fn authorize_value(node: &Node, request: &ValueRequest) -> Result<Response, Refusal> {
    let DeferredWrite { mut handshake, kind, .. } = *take_write(node, request)?;
    let guard = node.lock_account(&handshake.account);
    guard.check_epochs(Some(handshake.epochs))?;
    let record = credential::load_record(node, &handshake.account)?;
    drop(guard);
    handshake.update_fields(&record)?;
    let ValueTerms { value_digest, expiry, ref ticket } = request.terms;
    let intent = WriteIntent { kind, value_digest };
    let authorization =
        handshake.authorize_write(node, intent, &record, Some(expiry), ticket.as_deref())?;
    Ok(Response::Authorize { signature: sign_statement(node, &authorization), authorization })
}

/// Removes the write if `request` is its client's. Any other request leaves it in place.
fn take_write(node: &Node, request: &ValueRequest) -> Result<Box<DeferredWrite>, Refusal> {
    let now = node.environment.get_monotonic_time();
    let mut shard = node.login.deferred_writes.lock_shard(&request.handshake);
    let write = (shard.get(&request.handshake))
        .filter(|write| write.handshake.account == request.account && now < write.expiry)
        .ok_or(Refusal::UnknownHandshake)?;
    if !request.terms.verify_mac(&write.session_key, &request.mac) {
        return Err(Refusal::InvalidProof);
    }
    shard.remove(&request.handshake).ok_or(Refusal::UnknownHandshake)
}
