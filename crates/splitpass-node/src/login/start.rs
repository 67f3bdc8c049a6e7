//! The first round of a login: admit, record, evaluate, sync, answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::oneshot;
use splitpass_crypto::{Digest, Ke1, StartJob, Zeroizing};
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::context::{build_opaque_context, build_owner_proof_input};
use splitpass_protocol::message::{
    Evaluation, MAX_AUDIENCE_BYTES, OwnerProof, Purpose, Refusal, Response, StartRequest,
    StartResponse,
};
use splitpass_protocol::store::{LogPosition, StoreError};
use splitpass_protocol::ticket::Action;
use splitpass_protocol::{AccountId, AttemptId, Epochs, HandshakeId, Timestamp};

use super::admission::{self, Admission, AdmissionRequest};
use super::attempts::{Access, AttemptLog, Class, Entry, EntryClass, EntryKey, Limits};
use super::evaluations::CredentialId;
use super::finish::Handshake;
use super::proof::{Proof, classify_entry};
use super::{confirmation, credential};
use crate::pacer::yield_to_scheduler;
use crate::records::LoginRecord;
use crate::{Hop, Node, records, repair, tickets};

/// How long a start waits for capacity before it is refused as busy.
const MAX_WAIT: Duration = Duration::from_millis(500);

/// Serves a [`StartRequest`]. With `needs_reservation`, a new attempt is not evaluated at once.
pub(crate) async fn start(
    node: &Arc<Node>,
    request: StartRequest,
    needs_reservation: bool,
    hop: Hop,
) -> Result<Response, Refusal> {
    let result = serve_start(node, request, needs_reservation, hop).await;
    node.login.counters.count_start(&result);
    result.map(|response| Response::Start(Box::new(response)))
}

/// Fails unless the node trusts its time and `timestamp` is within one context lifetime of it.
pub(super) fn check_freshness(
    node: &Node,
    timestamp: Timestamp,
    limits: &Limits,
) -> Result<(), Refusal> {
    let is_fresh = node.get_trusted_time()?.abs_diff(timestamp) <= limits.context_lifetime;
    is_fresh.then_some(()).ok_or(Refusal::ClockSkew)
}

/// One start in progress. Dropping it undoes what no answer depends on.
struct Start<'a> {
    node: &'a Node,
    cluster: Arc<Cluster>,
    keys: Arc<OperatorKeys>,
    limits: Limits,
    account: AccountId,
    attempt: AttemptId,
    needs_reservation: bool,
    hop: Hop,
    progress: Progress,
    /// When the node began to read the account's record. Real and fake credentials take different
    /// times, and a client could average out the noise over results that cost no guess.
    read_time: Duration,
}

enum Progress {
    NothingToUndo,
    HoldsCapacity,
    Recorded(Entry),
}

/// The account's state at the time of an admission decision.
struct Snapshot {
    record: LoginRecord,
    epochs: Epochs,
    /// Whether the attempt is in the log already, so that an evaluation costs no further guess.
    has_entry: bool,
}

/// The class that a request's owner proof grants under the keys of one version.
#[derive(Clone, Copy)]
struct Verification {
    version: u64,
    class: Class,
}

enum Decision {
    Admitted(Admission),
    NeedsProof,
    Wait(oneshot::Receiver<()>),
    Throttle { retry_after_s: u32 },
}

async fn serve_start(
    node: &Arc<Node>,
    request: StartRequest,
    needs_reservation: bool,
    hop: Hop,
) -> Result<StartResponse, Refusal> {
    validate_purpose(&request.purpose)?;
    let cluster = node.get_cluster();
    let limits = Limits::new(cluster.get_settings());
    check_freshness(node, request.timestamp, &limits)?;

    let account = request.account;
    let blinded_element = request.ke1.get_blinded_element();
    let attempt = AttemptId::derive(cluster.get_id(), &account, &blinded_element);
    if matches!(request.purpose, Purpose::Write(WriteIntent { kind: WriteKind::Refresh, .. })) {
        if node.is_backlogged.load(Relaxed) {
            return Err(Refusal::InvalidRequest(
                "the node has no capacity for a refresh".to_owned(),
            ));
        }
        let now = node.environment.get_monotonic_time();
        node.login.refresh_limiter.check_refresh(&attempt, now)?;
    }
    let (keys, progress, read_time) = (node.get_keys(), Progress::NothingToUndo, Duration::ZERO);
    let mut start = Start {
        node,
        cluster,
        keys,
        limits,
        account,
        attempt,
        needs_reservation,
        hop,
        progress,
        read_time,
    };
    if request.sync {
        Box::pin(repair::sync_account(node, account)).await;
    }

    if node.store.prefetch_login(&account.0) {
        // The other starts of this batch begin their reads before this one blocks on its own.
        yield_to_scheduler().await;
    }
    let result = start.build_response(request).await;
    let read_time = start.read_time;
    drop(start);
    node.environment.pad_duration(read_time).await;
    result
}

fn validate_purpose(purpose: &Purpose) -> Result<(), Refusal> {
    let message = match purpose {
        Purpose::Session { audience, .. } if audience.len() > MAX_AUDIENCE_BYTES => {
            format!("audience has {} bytes; the maximum is {MAX_AUDIENCE_BYTES}", audience.len())
        }
        Purpose::Write(intent) if !intent.kind.is_by_password() => {
            format!("a login cannot authorize a write of kind {:?}", intent.kind)
        }
        _ => return Ok(()),
    };
    Err(Refusal::InvalidRequest(message))
}

impl Start<'_> {
    async fn build_response(&mut self, request: StartRequest) -> Result<StartResponse, Refusal> {
        let (snapshot, admission) = self.admit(&request).await?;
        let (oprf_context, version_tag) = self.build_context(&request, &snapshot);
        // If a reservation's claim failed here, the client's other claims would be entries without
        // a quorum. So a reservation needs a writable store and a share that opens.
        if matches!(admission, Admission::Reserve) {
            self.node.store.check_writable()?;
        }
        let input = credential::open_credential(
            self.node,
            &self.cluster,
            &self.keys,
            &self.account,
            &snapshot.record,
        )?;
        let evaluation = match admission {
            Admission::Evaluate(class) => {
                if snapshot.has_entry {
                    self.node.environment.pad_duration(self.read_time).await;
                }
                Some(self.evaluate(request, &snapshot, input, class, oprf_context).await?)
            }
            Admission::Reserve => None,
        };
        self.progress = Progress::NothingToUndo;
        Ok(StartResponse { version_tag, epochs: snapshot.epochs, evaluation })
    }

    /// Returns the OPRF context and its version tag.
    fn build_context(&self, request: &StartRequest, snapshot: &Snapshot) -> (Vec<u8>, Digest) {
        let Snapshot { record, epochs, .. } = snapshot;
        let context = credential::build_evaluation_context(&self.cluster, request, record, epochs);
        let version_tag = credential::compute_version_tag(&self.keys, &context, &request.ke1);
        (context, version_tag)
    }

    /// Refuses a write's start that would leave an entry which no client confirms.
    fn check_unconfirmed_write(&self, intent: &WriteIntent) -> Result<(), Refusal> {
        let message = if intent.kind == WriteKind::Refresh {
            // A refresh runs unattended, and its password may have been replaced.
            "a refresh must reuse the KE1 of a recent login at the current version"
        } else if records::is_committed(self.node, &self.account, intent)? {
            // A delayed start would test the old password against the version that it created.
            "the write is already committed"
        } else {
            return Ok(());
        };
        Err(Refusal::InvalidRequest(message.to_owned()))
    }

    /// Obtains capacity, verifying the request's proof and waiting only if there is none without.
    async fn admit(&mut self, request: &StartRequest) -> Result<(Snapshot, Admission), Refusal> {
        let mut verification = None;
        let mut may_wait = true;
        self.read_time = self.node.environment.get_monotonic_time();
        loop {
            let (snapshot, decision) = self.decide(request, verification, may_wait)?;
            match decision {
                Decision::Admitted(admission) => return Ok((snapshot, admission)),
                Decision::NeedsProof => {
                    let class = self.verify_proof(request, &snapshot.record)?;
                    verification = Some(Verification { version: snapshot.record.version, class });
                }
                Decision::Wait(receiver) => {
                    may_wait = false;
                    self.node.environment.pad_duration(self.read_time).await;
                    self.node.environment.run_with_timeout(MAX_WAIT, receiver).await;
                    self.read_time = self.node.environment.get_monotonic_time();
                }
                Decision::Throttle { retry_after_s } => {
                    let (_, version_tag) = self.build_context(request, &snapshot);
                    return Err(Refusal::Throttled { retry_after_s, version_tag });
                }
            }
        }
    }

    /// Returns the class that the request's owner proof grants.
    fn verify_proof(&self, request: &StartRequest, record: &LoginRecord) -> Result<Class, Refusal> {
        let Some(OwnerProof::Ticket(ticket)) = &request.owner_proof else {
            let is_valid = Proof::new(request, record).resolve(&self.attempt) == Proof::Valid;
            return Ok(if is_valid { Class::Owner } else { Class::Open });
        };
        let input = build_owner_proof_input(&self.attempt, request.timestamp);
        match tickets::verify_ticket(self.node, ticket, Action::Admit, &self.account, &input) {
            Ok(()) => Ok(Class::Ticket),
            Err(Refusal::InvalidTicket(_)) => Ok(Class::Open),
            Err(refusal) => Err(refusal),
        }
    }

    fn decide(
        &mut self,
        request: &StartRequest,
        verification: Option<Verification>,
        may_wait: bool,
    ) -> Result<(Snapshot, Decision), Refusal> {
        let (node, account, limits) = (self.node, &self.account, &self.limits);
        let guard = node.lock_account(account);
        let epochs = guard.check_epochs(request.epochs)?;
        let record = credential::load_record(node, account)?;
        // A write may have replaced the keys while the start waited.
        let verification = verification.filter(|it| it.version == record.version);
        let confirmed_version = confirmation::get_version(node, &self.attempt);
        let mut snapshot = Snapshot { record, epochs, has_entry: false };
        let is_outdated_claim = (request.reservation_tag)
            .is_some_and(|tag| tag != self.build_context(request, &snapshot).1);
        let record = &snapshot.record;
        // A claim names its version by its tag.
        let precedes_last_write = !request.claim_reservation
            && node.records.write_times.is_written_after(
                *account,
                record.version,
                request.timestamp,
            );
        let mut log = AttemptLog::load(node, account)?;
        let credential = credential::get_digest(record).into();
        let residual_count = (log.iter_residual())
            .filter(|it| it.credential == credential && it.attempt != self.attempt)
            .count();
        let admission_request = AdmissionRequest {
            residual_count,
            key: EntryKey { attempt: self.attempt, version: record.version },
            timestamp: request.timestamp,
            access: Access {
                class: verification.map_or(Class::Open, |it| it.class),
                generation: record.account.as_ref().map_or(0, |real| real.generation),
            },
            is_claim: request.claim_reservation && !is_outdated_claim,
            // The attempt may have proved another version's password, and its client finished.
            needs_reservation: confirmed_version.is_some()
                || precedes_last_write
                || self.needs_reservation
                || is_outdated_claim,
        };
        let key = admission_request.key;
        if confirmed_version.is_some_and(|it| confirmation::is_covered(node, account, key, it)) {
            let is_immediate = admission_request.is_claim
                || residual_count < limits.immediate
                || confirmation::get_credential(node, &self.attempt) == Some(credential);
            let admission =
                if is_immediate { Admission::Evaluate(Class::Open) } else { Admission::Reserve };
            return Ok((snapshot, Decision::Admitted(admission)));
        }
        if let Purpose::Write(intent) = &request.purpose {
            self.check_unconfirmed_write(intent)?;
        }

        snapshot.has_entry = log.find_entry(&self.attempt).is_some();
        if admission_request.access.class != Class::Open && log.resolve_proofs(limits) {
            log.store(node, account)?;
        }
        let now = node.environment.get_monotonic_time();
        let decision = node.login.admission.update_queue(account, |queue, is_full| {
            let admission_request = AdmissionRequest {
                is_claim: admission_request.is_claim || is_full,
                ..admission_request
            };
            if let Some(admission) = queue.admit(&admission_request, &log, limits, now) {
                return Ok(Decision::Admitted(admission));
            }
            if request.owner_proof.is_some() && verification.is_none() {
                return Ok(Decision::NeedsProof);
            }
            match admission::compute_retry_delay(node, &admission_request, &log, limits) {
                Some(retry_after_s) => Ok(Decision::Throttle { retry_after_s }),
                None if may_wait => {
                    queue.add_waiter(&admission_request).map(Decision::Wait).ok_or(Refusal::Busy)
                }
                None => Err(Refusal::Busy),
            }
        })?;
        if matches!(decision, Decision::Admitted(_) | Decision::Wait(_)) {
            self.progress = Progress::HoldsCapacity;
        }
        let expiries = log.list_expiries_with_residual(Some(self.attempt), credential, limits);
        if matches!(decision, Decision::Admitted(_)) && expiries.len() >= limits.total {
            let retry_after_s = admission::compute_expiry_delay(node, expiries, limits);
            let retry_after_s = retry_after_s.ok_or(Refusal::Busy)?;
            return Ok((snapshot, Decision::Throttle { retry_after_s }));
        }
        Ok((snapshot, decision))
    }

    /// Records the attempt, evaluates, and waits until the record is durable. An invalid `KE1` rolls its entry back.
    async fn evaluate(
        &mut self,
        request: StartRequest,
        snapshot: &Snapshot,
        input: credential::EvaluationInput,
        class: Class,
        oprf_context: Vec<u8>,
    ) -> Result<Evaluation, Refusal> {
        let proof = Proof::new(&request, &snapshot.record);
        let class = classify_entry(&self.cluster, &request, &self.attempt, class);
        let StartRequest { account, ke1, timestamp, purpose, .. } = request;
        let (Snapshot { record, epochs, .. }, environment) = (snapshot, &self.node.environment);
        let (key_epoch, epoch_keys) = self.keys.get_current(&self.cluster);
        let operator = self.node.operator;
        let job = StartJob {
            ke1,
            share: input.share,
            oprf_context,
            record: input.record,
            opaque_context: build_opaque_context(&account, &purpose, timestamp, epochs, operator),
            server_key: Arc::clone(&epoch_keys.exchange_key),
            cluster_id: self.cluster.get_id().0,
            seed: Zeroizing::new(environment.generate_bytes()),
        };

        let key = EntryKey { attempt: self.attempt, version: record.version };
        let credential_digest = credential::get_digest(record);
        let target = (key, credential_digest.into());
        let position = self.record_attempt(&ke1, target, class, timestamp, proof, *epochs)?;
        let output = (environment.evaluate(job).await)
            .map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
        self.node.store.wait_until_durable(position).await?;
        // The entry's lifetime covers only an answer that leaves while its context is fresh.
        check_freshness(self.node, timestamp, &self.limits)?;

        let id = HandshakeId(environment.generate_bytes());
        // The node that forwards the finish may run an earlier release.
        let id = if self.hop == Hop::Client { id.mark_for_signature() } else { id };
        let state = output.state;
        let handshake = Handshake {
            state,
            account,
            key,
            credential_digest,
            timestamp,
            epochs: *epochs,
            purpose,
        };
        let mut shard = self.node.login.handshakes.lock_shard(&id);
        shard.insert(id, Box::new(handshake), environment.get_monotonic_time());
        let argon2_profile = input.argon2_profile;
        Ok(Evaluation { handshake: id, ke2: output.ke2, argon2_profile, key_epoch })
    }

    /// Turns the capacity into an entry. Returns the position that must be durable before the answer.
    fn record_attempt(
        &mut self,
        ke1: &Ke1,
        (key, credential): (EntryKey, CredentialId),
        class: EntryClass,
        timestamp: Timestamp,
        proof: Proof,
        epochs: Epochs,
    ) -> Result<LogPosition, Refusal> {
        let (node, account, limits) = (self.node, &self.account, &self.limits);
        let guard = node.lock_account(account);
        // A fence or a pause may have come between the admission and here.
        guard.check_epochs(Some(epochs))?;
        let expiry = node.get_aging_stamp() + limits.attempt_lifetime;
        check_freshness(node, timestamp, limits)?;

        let mut log = AttemptLog::load(node, account)?;
        let is_confirmed = confirmation::is_confirmed(node, &key.to_confirmation(*account));
        let is_proved =
            is_confirmed && confirmation::get_credential(node, &key.attempt) == Some(credential);
        // Only a new entry can be rolled back, so only it leaves the validation to the evaluation.
        if log.find_entry(&key.attempt).is_some()
            || log.get_evaluations().has_attempt(&key.attempt)
            || is_confirmed && !is_proved
        {
            ke1.validate().map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
        }
        let (position, progress) = if is_proved {
            (node.store.get_written_position(), Progress::NothingToUndo)
        } else if log.permits_evaluation(key.attempt, credential, is_confirmed, limits)
            && (is_confirmed || log.permits(key.attempt, class.get_class(), limits))
        {
            let is_covered = |key, version| confirmation::is_covered(node, account, key, version);
            let entry = (!is_confirmed).then(|| log.record(key, class, proof, expiry, is_covered));
            log.get_evaluations_mut().record(key.attempt, credential, expiry);
            if is_confirmed {
                super::peer_check::schedule(node, key.to_confirmation(*account));
            }
            (log.store(node, account)?, entry.map_or(Progress::NothingToUndo, Progress::Recorded))
        } else {
            return Err(Refusal::Busy);
        };
        admission::release_locked(node, account, &key.attempt, &log, limits);
        self.progress = progress;
        Ok(position)
    }

    /// Returns whether `entry` was removed.
    fn roll_back(&self, entry: &Entry) -> Result<bool, StoreError> {
        let _guard = self.node.lock_account(&self.account);
        let mut log = AttemptLog::load(self.node, &self.account)?;
        let is_removed = log.roll_back(entry);
        if is_removed {
            log.store(self.node, &self.account)?;
            admission::release_locked(self.node, &self.account, &self.attempt, &log, &self.limits);
        }
        Ok(is_removed)
    }
}

impl Drop for Start<'_> {
    fn drop(&mut self) {
        match &self.progress {
            Progress::NothingToUndo => {}
            // After a storage error the reservation expires by itself.
            Progress::HoldsCapacity => {
                drop(admission::release(self.node, self.account, self.attempt))
            }
            Progress::Recorded(entry) => {
                if self.roll_back(entry) != Ok(true) {
                    super::peer_check::schedule(self.node, entry.key.to_confirmation(self.account));
                }
            }
        }
    }
}
