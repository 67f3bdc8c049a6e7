//! Logins and the guess limit. `docs/internals/guess-limit.md` gives the rules and the argument for the bound.
//!
//! Only the durable log in `attempts` enforces the limit. Everything in `State` is advisory or
//! recomputable: losing it fails some logins in progress and never frees a guess.

mod admission;
mod attempts;
mod batch;
mod check_schedule;
mod confirmation;
mod context;
mod credential;
mod deferred_write;
mod evaluations;
mod finish;
mod gauges;
mod handshake;
mod password_proof;
mod peer_check;
mod proof;
mod refresh;
mod report;
mod retention;
mod session;
mod start;
mod statistics;
mod sweep;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{ClientSignature, SignJob, sign_batch};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Confirmation, OperatorSignature, Signable};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::transport::PriorityKey;
use splitpass_protocol::{AttemptId, HandshakeId, OperatorIndex};

pub(super) use self::admission::release;
pub(super) use self::batch::{Round, serve_round, serve_rounds};
use self::check_schedule::{MAX_CHECKS_PER_REQUEST, Schedule};
pub(super) use self::confirmation::confirm;
pub use self::credential::{build_evaluation_context, compute_version_tag};
pub(super) use self::deferred_write::authorize_value;
pub use self::evaluations::CredentialId;
use self::handshake::Handshake;
pub(super) use self::password_proof::prove_attempts;
pub use self::report::{AttemptReport, AttemptSummary, Capacity};
pub(super) use self::session::check_sessions;
pub use self::statistics::LoginStatistics;
pub use self::transfer::ExportedAttempts;
pub(super) use self::transfer::{delete_attempts, export_attempts, import_attempts};
use super::{Node, NodeParameters};
use crate::expiring_map::ExpiringMap;
use crate::pacer::Pacer;

/// The most confirmed attempts in memory, at about 90 bytes each. The oldest is evicted.
const MAX_CONFIRMED_COUNT: usize = 1 << 20;
/// The most client signatures in memory, at about 120 bytes each. The oldest is evicted.
const MAX_SIGNATURE_COUNT: usize = 1 << 18;
/// How long a confirmed attempt stays in memory: at least two context lifetimes.
const CONFIRMED_LIFETIME: Duration = Duration::from_secs(60);
/// The interval between two passes over the in-memory state.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// A request from a node of another operator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Asks for a signature over each attempt for which the peer has seen proof of the password.
    SignConfirmations(Vec<Confirmation>),
    /// Asks for the signatures that clients sent with their `KE3`.
    GetClientSignatures(Vec<AttemptId>),
    /// Asks for the credential whose password each attempt proved to the peer itself.
    GetProvedCredentials(Vec<AttemptId>),
}

/// The response to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// One element per requested confirmation, in order.
    Signatures(#[borsh(deserialize_with = "read_answers")] Vec<Option<OperatorSignature>>),
    /// One element per requested attempt, in order.
    ClientSignatures(#[borsh(deserialize_with = "read_answers")] Vec<Option<ClientSignature>>),
    /// One element per requested attempt, in order.
    ProvedCredentials(#[borsh(deserialize_with = "read_answers")] Vec<Option<CredentialId>>),
}

pub(super) struct State {
    priority_key: PriorityKey,
    admission: admission::Queues,
    handshakes: ExpiringMap<HandshakeId, Box<Handshake>>,
    deferred_writes: ExpiringMap<HandshakeId, Box<deferred_write::DeferredWrite>>,
    confirmed: ExpiringMap<AttemptId, confirmation::ConfirmedAttempt>,
    signatures: ExpiringMap<AttemptId, ClientSignature>,
    retention: retention::Retention,
    checks: Schedule,
    refresh_limiter: refresh::RefreshLimiter,
    counters: statistics::Counters,
}

impl State {
    pub(super) fn load(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let scale = parameters.environment.get_table_scale();
        Ok(Self {
            priority_key: PriorityKey::new(parameters.keys.get_enumeration_key()),
            admission: admission::Queues::new(scale),
            handshakes: ExpiringMap::new(scale.get_max_login_count()),
            deferred_writes: ExpiringMap::new(
                scale.scale_capacity(deferred_write::MAX_DEFERRED_COUNT),
            ),
            confirmed: ExpiringMap::new(scale.scale_capacity(MAX_CONFIRMED_COUNT)),
            signatures: ExpiringMap::new(scale.scale_capacity(MAX_SIGNATURE_COUNT)),
            retention: retention::Retention::new(scale),
            checks: Schedule::new(scale),
            refresh_limiter: refresh::RefreshLimiter::default(),
            counters: statistics::Counters::default(),
        })
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {
    node.environment.spawn(Box::pin(run_maintenance(Arc::clone(node))));
    node.environment.spawn(Box::pin(sweep::run_sweeps(Arc::clone(node))));
    node.environment.spawn(Box::pin(peer_check::run_checks(Arc::clone(node))));
}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    _: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::SignConfirmations(confirmations) => {
            confirmation::sign_confirmations(node, &confirmations)
                .await
                .map(PeerResponse::Signatures)
        }
        PeerRequest::GetClientSignatures(attempts) => {
            password_proof::list_signatures(node, &attempts).map(PeerResponse::ClientSignatures)
        }
        PeerRequest::GetProvedCredentials(attempts) => {
            confirmation::list_credentials(node, &attempts).map(PeerResponse::ProvedCredentials)
        }
    }
}

async fn run_maintenance(node: Arc<Node>) {
    let pacer = &mut Pacer::new(&*node.environment);
    retention::load(&node, pacer).await;
    let mut retained_until = Duration::ZERO;
    loop {
        node.environment.sleep(MAINTENANCE_INTERVAL).await;
        let now = node.environment.get_monotonic_time();
        // After a pause of this node, the expiry below would remove what silent peers need.
        let result = retention::retain_for_silent_peers(&node, &mut retained_until, now, pacer);
        if let Err(error) = result.await {
            tracing::warn!(%error, "cannot store confirmations for a silent peer");
        }
        let cutoff = now.saturating_sub(CONFIRMED_LIFETIME);
        node.login.confirmed.remove_older_than(cutoff, pacer).await;
        node.login.signatures.remove_older_than(cutoff, pacer).await;
        let cutoff = now.saturating_sub(deferred_write::DEFERRAL_LIFETIME);
        node.login.deferred_writes.remove_older_than(cutoff, pacer).await;
        node.login.admission.remove_expired(now, pacer).await;
        node.records.write_times.remove_expired(now, pacer).await;
    }
}

/// Signs `statements` with the operator's current key, in one batch.
fn sign_statements<'a, S: Signable + 'a>(
    node: &Node,
    cluster: &Cluster,
    statements: impl Iterator<Item = &'a S>,
) -> Vec<OperatorSignature> {
    let (keys, operator) = (node.get_keys(), node.operator);
    let (key_epoch, epoch_keys) = keys.get_current(cluster);
    let build_job = |statement: &S| SignJob {
        key: Arc::clone(&epoch_keys.signing_key),
        message: statement.build_signing_input(cluster.get_id(), operator, key_epoch),
    };
    let signatures = sign_batch(&statements.map(build_job).collect::<Vec<_>>());
    let add_signer = |signature| OperatorSignature { operator, key_epoch, signature };
    signatures.into_iter().map(add_signer).collect()
}

fn read_answers<T: BorshDeserialize>(reader: &mut impl std::io::Read) -> std::io::Result<Vec<T>> {
    splitpass_protocol::encoding::read_bounded_vec::<{ MAX_CHECKS_PER_REQUEST }, T>(reader)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn response_with_more_answers_than_any_request_has_checks_is_not_decoded() {
        use splitpass_protocol::encoding::{decode, encode};
        for (length, is_valid) in [(1024, true), (1025, false)] {
            let signatures = PeerResponse::Signatures(vec![None; length]);
            for response in [signatures, PeerResponse::ClientSignatures(vec![None; length])] {
                assert_eq!(decode::<PeerResponse>(&encode(&response)).is_ok(), is_valid);
            }
        }
    }
}
