//! Session checks: whether the password of an earlier login is still current.

use std::sync::Arc;

use splitpass_protocol::cluster::{KeyPolicy, SignatureError};
use splitpass_protocol::message::{Refusal, Response};
use splitpass_protocol::statement::{Certified, SessionClaims};

use super::credential;
use crate::Node;
use crate::records::storage::RecordRow;
use crate::takeover::SigningContext;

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
