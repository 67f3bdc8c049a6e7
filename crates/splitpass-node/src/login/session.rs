//! Session checks: whether the password of an earlier login is still current.

use splitpass_protocol::cluster::{KeyPolicy, SignatureError};
use splitpass_protocol::message::{Refusal, Response};
use splitpass_protocol::statement::{Certified, SessionClaims};

use super::credential;
use crate::Node;
use crate::ownership::loss_epoch::SigningContext;
use crate::records::storage::RecordRow;

/// Reports for each token whether this operator knows of no later password, reset or deletion.
pub(crate) fn check_sessions<'a>(
    node: &Node,
    tokens: impl Iterator<Item = &'a Certified<SessionClaims>> + Clone,
) -> Vec<Result<Response, Refusal>> {
    let cluster = node.get_cluster();
    // Without the quorum, anyone could probe an account's existence and generation. A session outlasts
    // the keys that signed its token, and may be newer than this node's.
    let statements = tokens.clone().map(|token| (&token.statement, &token.signatures[..]));
    let results = cluster.verify_statements(statements, KeyPolicy::Historical);
    // The disk reads of all valid tokens overlap.
    let prefetch_record = |(token, result): (&'a Certified<SessionClaims>, _)| match result {
        _ if token.statement.cluster_id != *cluster.get_id() => Err(Refusal::InvalidProof),
        Err(error @ SignatureError::UnknownKeyEpoch(..)) => {
            Err(Refusal::NotReady(error.to_string()))
        }
        Err(_) => Err(Refusal::InvalidProof),
        Ok(()) => {
            node.store.prefetch_login(&token.statement.account.0);
            Ok(token)
        }
    };
    let valid_tokens: Vec<_> = tokens.zip(results).map(prefetch_record).collect();
    valid_tokens.into_iter().map(|token| check_generation(node, token?)).collect()
}

fn check_generation(
    node: &Node,
    certified: &Certified<SessionClaims>,
) -> Result<Response, Refusal> {
    let claims = &certified.statement;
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
