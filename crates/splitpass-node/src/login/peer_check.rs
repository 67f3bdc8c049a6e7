//! Asks the peers whether this node's unconfirmed attempts, and the reservations that block a start,
//! proved the password elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{join, join_all};
use splitpass_crypto::ClientSignature;
use splitpass_protocol::cluster::{Cluster, KeyPolicy};
use splitpass_protocol::statement::{Confirmation, OperatorSignature};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{AttemptId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::attempts::{AttemptLog, Entry, EntryKey, Limits};
use super::check_schedule::{Check, FIRST_DELAY};
use super::evaluations::CredentialId;
use super::{PeerRequest, PeerResponse, confirmation, password_proof};
use crate::pacer::{Pacer, QUORUM_COST, ROW_COST, TABLE_COST};
use crate::{Node, PeerError};

/// The most requests to one peer node that a round has in progress.
const MAX_BATCH_COUNT: usize = 8;
/// The longest delay after peers did not know an attempt. They remember one for twice as long.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// The delay after too few peers answered.
const UNREACHABLE_DELAY: Duration = Duration::from_secs(3);
/// The time between two rounds, if a handshake or a check is outstanding.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The cost of scheduling one check.
const CHECK_COST: usize = 4 * TABLE_COST;

/// One round's state for one attempt that is still in the log, or has a reservation.
struct PeerQuery {
    check: Check,
    /// Whether every context of the attempt has expired, so that no peer can still confirm it.
    is_final: bool,
    holding: Holding,
    signatures: Vec<OperatorSignature>,
    /// For a residual evaluation: the credential that the attempt has proved to each of these peers.
    credentials: Vec<(OperatorIndex, CredentialId)>,
    client_signatures: Vec<ClientSignature>,
    answer_count: usize,
}

/// What an attempt occupies at this node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Holding {
    Entry,
    /// A residual evaluation, and no entry.
    Residual,
    /// Only a reservation.
    Reservation,
}

/// Checks unfinished handshakes and scheduled entries, and expires handshakes after their check.
pub(super) async fn run_checks(node: Arc<Node>) {
    let (state, pacer) = (&node.login, &mut Pacer::new(&*node.environment));
    let mut checked_until = Duration::ZERO;
    loop {
        let is_idle = state.checks.count_checks() == 0 && state.handshakes.count_entries() == 0;
        node.environment.sleep(if is_idle { FIRST_DELAY } else { ROUND_INTERVAL }).await;

        let now = node.environment.get_monotonic_time();
        let period = checked_until..now.saturating_sub(FIRST_DELAY);
        checked_until = period.end;
        let unfinished = state.handshakes.collect_period(period, pacer, |_, handshake| {
            handshake.key.to_confirmation(handshake.account)
        });
        for confirmation in unfinished.await {
            let check = Check { confirmation, delay: FIRST_DELAY, first_time: Some(now) };
            state.checks.insert(now, check);
            pacer.add_cost(CHECK_COST).await;
        }

        let limits = Limits::new(node.get_cluster().get_settings());
        // A timestamp may be one context lifetime ahead of the answer.
        let expiry_cutoff = now.saturating_sub(2 * limits.context_lifetime);
        state.handshakes.remove_older_than(expiry_cutoff.min(checked_until), pacer).await;
        run_round(&node, &limits, now, pacer).await;
    }
}

/// Runs the checks that are due at `now`. Batches overlap, so a silent peer costs one timeout.
async fn run_round(node: &Arc<Node>, limits: &Limits, now: Duration, pacer: &mut Pacer<'_>) {
    let mut batches = Vec::new();
    for _ in 0..MAX_BATCH_COUNT {
        let mut queries = Vec::new();
        for check in node.login.checks.take_due(now) {
            let is_unproved =
                |_: &_| confirmation::get_version(node, &check.confirmation.attempt).is_none();
            let Some(first_time) = check.first_time.filter(is_unproved) else {
                queries.extend(read_query(node, limits, Check { first_time: None, ..check }));
                pacer.add_cost(ROW_COST).await;
                continue;
            };
            let is_final = now.saturating_sub(first_time) > 2 * limits.context_lifetime;
            queries.push(PeerQuery::new(check, is_final, Holding::Entry));
            pacer.add_cost(CHECK_COST).await;
        }
        if !queries.is_empty() {
            let (task, batch) = ask_peers(Arc::clone(node), queries).remote_handle();
            node.environment.spawn(Box::pin(task));
            batches.push(batch);
        }
    }
    for batch in batches {
        let (queries, cluster) = (batch.await, node.get_cluster());
        for query in queries {
            let may_verify =
                query.signatures.len() >= THRESHOLD || !query.client_signatures.is_empty();
            match query.holding {
                Holding::Residual => finish_residual_query(node, &query),
                Holding::Entry | Holding::Reservation => finish_query(node, &cluster, query),
            }
            pacer.add_cost(if may_verify { QUORUM_COST } else { CHECK_COST }).await;
        }
    }
}

/// Reads what the attempt occupies. Returns `None` if the peers need not be asked in this round.
fn read_query(node: &Node, limits: &Limits, check: Check) -> Option<PeerQuery> {
    let key = EntryKey::from(&check.confirmation);
    let Ok(log) = AttemptLog::load(node, &check.confirmation.account) else {
        repeat_after_failure(node, check.confirmation);
        return None;
    };
    let entry = log.get_entries().iter().find(|entry| entry.key == key);
    if entry.is_some() && confirmation::is_confirmed(node, &check.confirmation) {
        // An earlier removal met a storage error. Another error schedules the check again.
        let _ = confirmation::apply(node, &check.confirmation);
        return None;
    }
    let residual = log.iter_residual().filter(|it| it.attempt == key.attempt);
    let expiry = entry.map(Entry::get_expiry).or(residual.map(|it| it.get_expiry()).max());
    let (account, now) = (&check.confirmation.account, node.environment.get_monotonic_time());
    let holding = match (entry, expiry) {
        (Some(_), _) => Holding::Entry,
        (None, Some(_)) => Holding::Residual,
        _ if node.login.admission.has_reservation(account, &key.attempt, now) => {
            Holding::Reservation
        }
        _ => return None,
    };
    let is_final = expiry.is_some_and(|expiry| {
        let age = expiry.abs_diff(node.get_aging_stamp() + limits.attempt_lifetime);
        age > 2 * limits.context_lifetime + FIRST_DELAY
    });
    Some(PeerQuery::new(check, is_final, holding))
}

/// Collects the peers' signatures or credentials, and the client's signatures from peers that form no
/// quorum.
async fn ask_peers(node: Arc<Node>, mut queries: Vec<PeerQuery>) -> Vec<PeerQuery> {
    let build_request = |it| PeerRequest::GetProvedCredentials(list_attempts(it));
    let (signatures, credentials) = join(
        call_peers(
            &node,
            &queries,
            |it, _| it.holding != Holding::Residual,
            PeerRequest::SignConfirmations,
        ),
        call_peers(&node, &queries, |it, _| it.holding == Holding::Residual, build_request),
    )
    .await;
    for (operator, indices, result) in signatures {
        let Ok(PeerResponse::Signatures(signatures)) = result else { continue };
        for (index, signature) in indices.into_iter().zip(signatures) {
            queries[index].add_answer(operator, signature);
        }
    }
    for (operator, indices, result) in credentials {
        let Ok(PeerResponse::ProvedCredentials(credentials)) = result else { continue };
        for (index, credential) in indices.into_iter().zip(credentials) {
            queries[index].answer_count += 1;
            queries[index].credentials.extend(credential.map(|it| (operator, it)));
        }
    }
    let is_asked = |query: &PeerQuery, operator| match query.holding {
        Holding::Reservation => false,
        Holding::Residual => {
            query.credentials.iter().any(|it| it.0 == operator && !query.has_quorum(it.1))
        }
        // Three signatures that have not ended an earlier round may be forged.
        Holding::Entry => {
            (query.signatures.len() < THRESHOLD || query.check.delay > FIRST_DELAY)
                && query.signatures.iter().any(|it| it.operator == operator)
        }
    };
    let build_request = |it| PeerRequest::GetClientSignatures(list_attempts(it));
    for (_, indices, result) in call_peers(&node, &queries, is_asked, build_request).await {
        let Ok(PeerResponse::ClientSignatures(signatures)) = result else { continue };
        for (index, signature) in indices.into_iter().zip(signatures) {
            queries[index].client_signatures.extend(signature);
        }
    }
    queries
}

fn list_attempts(confirmations: Vec<Confirmation>) -> Vec<AttemptId> {
    confirmations.iter().map(|it| it.attempt).collect()
}

/// Sends one request to each peer node that holds any account of the `queries` that `is_asked`
/// selects for its operator. Returns each result with the indices of its queries.
async fn call_peers(
    node: &Node,
    queries: &[PeerQuery],
    is_asked: fn(&PeerQuery, OperatorIndex) -> bool,
    build_request: fn(Vec<Confirmation>) -> PeerRequest,
) -> Vec<(OperatorIndex, Vec<usize>, Result<PeerResponse, PeerError>)> {
    let cluster = &*node.get_cluster();
    let mut groups = BTreeMap::new();
    for (index, query) in queries.iter().enumerate() {
        let partition = cluster.get_partition(&query.check.confirmation.account);
        for operator in node.operator.iter_peers().filter(|it| is_asked(query, *it)) {
            let address = node.get_holder(cluster, operator, partition);
            let group = groups.entry((operator, address.id));
            group.or_insert_with(|| (address, Vec::new())).1.push(index);
        }
    }
    let calls = groups.into_iter().map(|((operator, _), (address, indices))| {
        let confirmations = indices.iter().map(|index| queries[*index].check.confirmation);
        let request = crate::PeerRequest::Login(build_request(confirmations.collect()));
        async move {
            (operator, indices, node.call_node(operator, address, &request, REQUEST_TIMEOUT).await)
        }
    });
    join_all(calls.collect::<Vec<_>>()).await
}

fn finish_query(node: &Node, cluster: &Cluster, query: PeerQuery) {
    let PeerQuery { check: check @ Check { confirmation, .. }, is_final, .. } = query;
    let mut signature_count = query.signatures.len();
    if signature_count >= THRESHOLD {
        let is_valid = |signature: &&OperatorSignature| {
            cluster.verify_signature(&confirmation, signature, KeyPolicy::Active).is_ok()
        };
        signature_count = query.signatures.iter().filter(is_valid).take(THRESHOLD).count();
    }
    let silent_count = OPERATOR_COUNT - 1 - query.answer_count;
    if signature_count >= THRESHOLD {
        // A storage error schedules the check again.
        if confirmation::apply(node, &confirmation).is_ok() {
            node.login.counters.count_peer_confirmation();
        }
    } else if !query.client_signatures.is_empty()
        && password_proof::apply_signatures(node, &confirmation, &query.client_signatures)
            == Ok(true)
    {
        node.login.counters.count_peer_confirmation();
    } else if query.holding == Holding::Reservation {
        // The first repetition is in the next round. Retries can renew a reservation for long.
        let due_time = node.environment.get_monotonic_time() + check.delay - FIRST_DELAY;
        node.login.checks.insert(due_time, Check { delay: check.delay * 5 / 4, ..check });
    } else if signature_count + silent_count >= THRESHOLD {
        repeat_after_failure(node, confirmation);
    } else if !is_final {
        reschedule(node, Check { delay: (3 * check.delay).min(MAX_DELAY), ..check });
    }
}

/// Repeats the query until the attempt has no residual evaluation, or the peers have forgotten it.
fn finish_residual_query(node: &Node, query: &PeerQuery) {
    let check @ Check { confirmation, .. } = query.check;
    let mut is_removed = remove_evaluations(node, query) == Ok(true);
    if !is_removed && !query.client_signatures.is_empty() {
        let result =
            password_proof::apply_signatures(node, &confirmation, &query.client_signatures);
        is_removed = result == Ok(true);
    }
    if is_removed {
        return;
    }
    let silent_count = OPERATOR_COUNT - 1 - query.answer_count;
    if silent_count > 0 && query.credentials.len() + silent_count >= THRESHOLD {
        repeat_after_failure(node, confirmation);
    } else if !query.is_final {
        reschedule(node, Check { delay: (3 * check.delay).min(MAX_DELAY), ..check });
    }
}

/// Removes the evaluations at a credential that three peers name. Returns whether there were any.
fn remove_evaluations(node: &Node, query: &PeerQuery) -> Result<bool, StoreError> {
    let Confirmation { account, attempt, .. } = &query.check.confirmation;
    let _guard = node.lock_account(account);
    let mut log = AttemptLog::load(node, account)?;
    // A start since the query's beginning may be a guess that the peers' answers do not cover.
    let is_removed = log.find_entry(attempt).is_none()
        && (log.get_evaluations_mut())
            .remove_where(|it| it.attempt == *attempt && query.has_quorum(it.credential));
    if is_removed {
        log.store(node, account)?;
    }
    Ok(is_removed)
}

/// Such checks repeat for as long as the log has the attempt.
fn repeat_after_failure(node: &Node, confirmation: Confirmation) {
    reschedule(node, Check { confirmation, delay: UNREACHABLE_DELAY, first_time: None });
}

fn reschedule(node: &Node, check: Check) {
    node.login.checks.insert(node.environment.get_monotonic_time() + check.delay, check);
}

impl PeerQuery {
    fn new(check: Check, is_final: bool, holding: Holding) -> Self {
        Self {
            check,
            is_final,
            holding,
            credentials: Vec::new(),
            signatures: Vec::new(),
            client_signatures: Vec::new(),
            answer_count: 0,
        }
    }

    fn has_quorum(&self, credential: CredentialId) -> bool {
        self.credentials.iter().filter(|it| it.1 == credential).count() >= THRESHOLD
    }

    /// A peer counts only for itself, so the signers are distinct.
    fn add_answer(&mut self, operator: OperatorIndex, signature: Option<OperatorSignature>) {
        self.answer_count += 1;
        self.signatures.extend(signature.filter(|signature| signature.operator == operator));
    }
}
