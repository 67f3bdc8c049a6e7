//! The first round of a login: admit, record, evaluate, sync, answer. [`super::batch`] calls the steps.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use splitpass_crypto::{Digest, StartJob, StartOutput, Zeroizing};
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::context::{build_opaque_context, build_owner_proof_input};
use splitpass_protocol::message::{
    Evaluation, MAX_AUDIENCE_BYTES, OwnerProof, Purpose, Refusal, StartRequest, StartResponse,
};
use splitpass_protocol::store::{LogPosition, StoreError};
use splitpass_protocol::ticket::Action;
use splitpass_protocol::{AttemptId, Epochs, HandshakeId};

use super::admission::{self, Admission, AdmissionRequest};
use super::attempts::{Access, AttemptLog, Class, Entry, EntryClass, EntryKey, classify_entry};
use super::check_schedule::schedule_check;
use super::context::{Context, check_freshness};
use super::credential::EvaluationInput;
use super::evaluations::CredentialId;
use super::handshake::{AccountFields, Handshake};
use super::proof::Proof;
use super::{confirmation, credential, refresh};
use crate::records::LoginRecord;
use crate::{records, repair, tickets};

/// How long a start waits for capacity before it is refused as busy.
const MAX_WAIT: Duration = Duration::from_millis(500);

/// One start in progress. Dropping it undoes what no answer depends on.
pub(super) struct Start {
    context: Arc<Context>,
    request: StartRequest,
    attempt: AttemptId,
    needs_reservation: bool,
    progress: Progress,
    verification: Option<Verification>,
    may_wait: bool,
    /// What [`Start::advance`] resumes after [`Wait::Padding`].
    renewal: Option<Box<Admitted>>,
    /// When the node began to read the account's record. Real and fake credentials take different
    /// times, and a client could average out the noise over results that cost no guess.
    read_time: Duration,
}

/// Fresh random bytes for an evaluation, and for the identifier of its handshake.
pub(super) type Seeds = [[u8; 32]; 2];

/// What a [`Start`] needs next.
#[expect(clippy::large_enum_variant, reason = "nearly every start has the large variant")]
pub(super) enum Step {
    /// Its attempt is recorded. The evaluation may leave once the log has that record.
    Evaluate(StartJob, RecordedAttempt),
    /// It holds a reservation.
    Reserve(StartResponse),
    /// It leaves its batch until [`Start::wait`] completes.
    Park(Wait),
}

/// Why a [`Start`] is parked.
pub(super) enum Wait {
    /// The client asked the node to fetch the account's newest record first.
    Repair,
    /// The account has no capacity until another login finishes.
    Capacity(oneshot::Receiver<()>),
    /// The attempt has an entry already, so a client can time any number of its evaluations.
    Padding,
}

/// What a [`Start`] keeps between the append of its entry and its answer.
pub(super) struct RecordedAttempt {
    /// The position that must be durable before the answer.
    pub position: LogPosition,
    handshake: HandshakeId,
    key: EntryKey,
    credential_digest: Digest,
    version_tag: Digest,
    epochs: Epochs,
    argon2_profile: u8,
    key_epoch: u32,
    fields: Option<AccountFields>,
    revision: u64,
}

/// A start that holds capacity for an evaluation.
struct Admitted {
    snapshot: Snapshot,
    input: EvaluationInput,
    class: Class,
}

enum Progress {
    NothingToUndo,
    HoldsCapacity,
    Recorded(Entry),
}

/// The account's state at the time of an admission decision.
struct Snapshot {
    record: LoginRecord,
    /// The revision just before the record was read.
    revision: u64,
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

impl Start {
    /// Refuses what needs no account state. With `needs_reservation`, a new attempt is not evaluated at once.
    pub(super) fn new(
        context: &Arc<Context>,
        request: StartRequest,
        needs_reservation: bool,
    ) -> Result<Box<Self>, Refusal> {
        let Context { node, cluster, limits, .. } = &**context;
        validate_purpose(&request.purpose)?;
        check_freshness(node, request.timestamp, limits)?;
        let blinded_element = request.ke1.get_blinded_element();
        let attempt = AttemptId::derive(cluster.get_id(), &request.account, &blinded_element);
        if matches!(request.purpose, Purpose::Write(WriteIntent { kind: WriteKind::Refresh, .. })) {
            refresh::check_refresh(node, &attempt)?;
        }
        Ok(Box::new(Self {
            context: Arc::clone(context),
            request,
            attempt,
            needs_reservation,
            progress: Progress::NothingToUndo,
            verification: None,
            may_wait: true,
            renewal: None,
            read_time: Duration::ZERO,
        }))
    }

    /// Returns whether the account's record needs a disk read, which the store then begins.
    pub(super) fn prefetch_record(&self) -> bool {
        self.context.node.store.prefetch_login(&self.request.account.0)
    }

    /// Returns the time from which the answer must be padded.
    pub(super) fn get_read_time(&self) -> Duration {
        self.read_time
    }

    /// Obtains capacity and records the attempt. It verifies the request's proof, and waits, only if
    /// there is no capacity without.
    pub(super) fn advance(&mut self, seeds: &Seeds) -> Result<Step, Refusal> {
        if std::mem::take(&mut self.request.sync) {
            return Ok(Step::Park(Wait::Repair));
        }
        if let Some(admitted) = self.renewal.take() {
            return self.begin_evaluation(*admitted, seeds);
        }
        self.read_time = self.context.node.environment.get_monotonic_time();
        loop {
            let (snapshot, decision) = self.decide()?;
            match decision {
                Decision::Admitted(admission) => {
                    return self.use_capacity(snapshot, admission, seeds);
                }
                Decision::NeedsProof => {
                    let (version, class) =
                        (snapshot.record.version, self.verify_proof(&snapshot.record)?);
                    self.verification = Some(Verification { version, class });
                }
                Decision::Wait(receiver) => {
                    self.may_wait = false;
                    return Ok(Step::Park(Wait::Capacity(receiver)));
                }
                Decision::Throttle { retry_after_s } => {
                    let (_, version_tag) = self.build_context(&snapshot);
                    return Err(Refusal::Throttled { retry_after_s, version_tag });
                }
            }
        }
    }

    /// Completes when [`Self::advance`] may be called again.
    pub(super) async fn wait(&self, wait: Wait) {
        let environment = &self.context.node.environment;
        match wait {
            Wait::Repair => repair::sync_account(&self.context.node, self.request.account).await,
            Wait::Capacity(receiver) => {
                environment.pad_duration(self.read_time).await;
                environment.run_with_timeout(MAX_WAIT, receiver).await;
            }
            Wait::Padding => environment.pad_duration(self.read_time).await,
        }
    }

    /// Stores the handshake and returns the answer. The position of `recorded` must be durable.
    pub(super) fn complete(
        mut self,
        recorded: &RecordedAttempt,
        StartOutput { ke2, state }: StartOutput,
    ) -> Result<StartResponse, Refusal> {
        let Context { node, limits, .. } = &*self.context;
        let StartRequest { account, timestamp, ref purpose, .. } = self.request;
        // The entry's lifetime covers only an answer that leaves while its context is fresh.
        check_freshness(node, timestamp, limits)?;
        let RecordedAttempt { handshake: id, key, credential_digest, epochs, .. } = *recorded;
        let purpose = purpose.clone();
        let handshake = Box::new(Handshake {
            state,
            account,
            key,
            credential_digest,
            timestamp,
            epochs,
            purpose,
            fields: recorded.fields,
            revision: recorded.revision,
        });
        let now = node.environment.get_monotonic_time();
        node.login.handshakes.lock_shard(&id).insert(id, handshake, now);
        self.progress = Progress::NothingToUndo;
        let RecordedAttempt { version_tag, argon2_profile, key_epoch, .. } = *recorded;
        let evaluation = Some(Evaluation { handshake: id, ke2, argon2_profile, key_epoch });
        Ok(StartResponse { version_tag, epochs, evaluation })
    }

    fn use_capacity(
        &mut self,
        snapshot: Snapshot,
        admission: Admission,
        seeds: &Seeds,
    ) -> Result<Step, Refusal> {
        let Context { node, cluster, keys, .. } = &*self.context;
        // If a reservation's claim failed here, the client's other claims would be entries without
        // a quorum. So a reservation needs a writable store and a share that opens.
        if matches!(admission, Admission::Reserve) {
            node.store.check_writable()?;
        }
        let account = &self.request.account;
        let input = credential::open_credential(node, cluster, keys, account, &snapshot.record)?;
        match admission {
            Admission::Evaluate(class) if snapshot.has_entry => {
                self.renewal = Some(Box::new(Admitted { snapshot, input, class }));
                Ok(Step::Park(Wait::Padding))
            }
            Admission::Evaluate(class) => {
                self.begin_evaluation(Admitted { snapshot, input, class }, seeds)
            }
            Admission::Reserve => {
                self.progress = Progress::NothingToUndo;
                let (_, version_tag) = self.build_context(&snapshot);
                let epochs = snapshot.epochs;
                Ok(Step::Reserve(StartResponse { version_tag, epochs, evaluation: None }))
            }
        }
    }

    /// Returns the OPRF context and its version tag.
    fn build_context(&self, Snapshot { record, epochs, .. }: &Snapshot) -> (Vec<u8>, Digest) {
        let (Context { cluster, keys, .. }, request) = (&*self.context, &self.request);
        let context = credential::build_evaluation_context(cluster, request, record, epochs);
        let version_tag = credential::compute_version_tag(keys, &context, &request.ke1);
        (context, version_tag)
    }

    /// Refuses a write's start that would leave an entry which no client confirms.
    fn check_unconfirmed_write(&self, intent: &WriteIntent) -> Result<(), Refusal> {
        let message = if intent.kind == WriteKind::Refresh {
            // A refresh runs unattended, and its password may have been replaced.
            "a refresh must reuse the KE1 of a recent login at the current version"
        } else if records::is_committed(&self.context.node, &self.request.account, intent)? {
            // A delayed start would test the old password against the version that it created.
            "the write is already committed"
        } else {
            return Ok(());
        };
        Err(Refusal::InvalidRequest(message.to_owned()))
    }

    /// Returns the class that the request's owner proof grants.
    fn verify_proof(&self, record: &LoginRecord) -> Result<Class, Refusal> {
        let (node, request) = (&self.context.node, &self.request);
        let Some(OwnerProof::Ticket(ticket)) = &request.owner_proof else {
            let is_valid = Proof::new(request, record).resolve(&self.attempt) == Proof::Valid;
            return Ok(if is_valid { Class::Owner } else { Class::Open });
        };
        let input = build_owner_proof_input(&self.attempt, request.timestamp);
        match tickets::verify_ticket(node, ticket, Action::Admit, &request.account, &input) {
            Ok(()) => Ok(Class::Ticket),
            Err(Refusal::InvalidTicket(_)) => Ok(Class::Open),
            Err(refusal) => Err(refusal),
        }
    }

    fn decide(&mut self) -> Result<(Snapshot, Decision), Refusal> {
        let (Context { node, limits, .. }, request) = (&*self.context, &self.request);
        let account = &request.account;
        // The read precedes the lock, so that a wait for the disk or for a processor blocks no other worker.
        let early_revision = node.store.get_login_revision(&account.0);
        let early_record = credential::load_record(node, account);
        let guard = node.lock_account(account);
        let epochs = guard.check_epochs(request.epochs)?;
        let revision = node.store.get_login_revision(&account.0);
        let record = match revision == early_revision {
            true => early_record?,
            false => credential::load_record(node, account)?,
        };
        // A write may have replaced the keys while the start waited.
        let verification = self.verification.filter(|it| it.version == record.version);
        let confirmed_version = confirmation::get_version(node, &self.attempt);
        let mut snapshot = Snapshot { record, revision, epochs, has_entry: false };
        let is_outdated_claim =
            (request.reservation_tag).is_some_and(|tag| tag != self.build_context(&snapshot).1);
        let record = &snapshot.record;
        // A claim names its version by its tag.
        let precedes_last_write = !request.claim_reservation
            && node.records.write_times.is_written_after(
                *account,
                record.version,
                self.attempt,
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
        let now = node.get_now();
        let decision = node.login.admission.update_queue(account, |queue, is_full| {
            let is_claim = admission_request.is_claim;
            let admission_request =
                AdmissionRequest { is_claim: is_claim || is_full, ..admission_request };
            if let Some(admission) = queue.admit(&admission_request, &log, limits, now) {
                return Ok(Decision::Admitted(admission));
            }
            if request.owner_proof.is_some() && verification.is_none() {
                return Ok(Decision::NeedsProof);
            }
            match admission::compute_retry_delay(node, &admission_request, &log, limits) {
                Some(retry_after_s) => Ok(Decision::Throttle { retry_after_s }),
                None if self.may_wait => {
                    for attempt in queue.take_unchecked() {
                        let key = EntryKey { attempt, version: record.version };
                        schedule_check(node, key.to_confirmation(*account));
                    }
                    if is_claim && !is_full {
                        queue.add_claim(&admission_request, now);
                    }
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

    /// Records the attempt, and returns its evaluation's job. An invalid `KE1` rolls its entry back.
    fn begin_evaluation(
        &mut self,
        admitted: Admitted,
        [seed, id]: &Seeds,
    ) -> Result<Step, Refusal> {
        let Admitted { snapshot, input, class } = admitted;
        let (Context { node, cluster, keys, .. }, request) = (&*self.context, &self.request);
        let StartRequest { account, ke1, timestamp, purpose, .. } = request;
        let (oprf_context, version_tag) = self.build_context(&snapshot);
        let Snapshot { record, revision, epochs, .. } = snapshot;
        let (key_epoch, epoch_keys) = keys.get_current(cluster);
        let job = StartJob {
            ke1: *ke1,
            share: input.share,
            oprf_context,
            record: input.record,
            opaque_context: build_opaque_context(
                account,
                purpose,
                *timestamp,
                &epochs,
                node.operator,
            ),
            server_key: Arc::clone(&epoch_keys.exchange_key),
            cluster_id: cluster.get_id().0,
            seed: Zeroizing::new(*seed),
        };
        let handshake = HandshakeId(std::array::from_fn(|offset| id[offset])).mark_extensions();

        let key = EntryKey { attempt: self.attempt, version: record.version };
        let credential_digest = credential::get_digest(&record);
        let proof = Proof::new(request, &record);
        let class = classify_entry(cluster, request, &self.attempt, class);
        let position = self.record_attempt(key, credential_digest.into(), class, proof, epochs)?;
        let argon2_profile = input.argon2_profile;
        Ok(Step::Evaluate(
            job,
            RecordedAttempt {
                position,
                handshake,
                key,
                credential_digest,
                version_tag,
                epochs,
                argon2_profile,
                key_epoch,
                fields: AccountFields::new(&record),
                revision,
            },
        ))
    }

    /// Turns the capacity into an entry. Returns the position that must be durable before the answer.
    fn record_attempt(
        &mut self,
        key: EntryKey,
        credential: CredentialId,
        class: EntryClass,
        proof: Proof,
        epochs: Epochs,
    ) -> Result<LogPosition, Refusal> {
        let Context { node, limits, .. } = &*self.context;
        let StartRequest { ref account, ref ke1, timestamp, .. } = self.request;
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
                schedule_check(node, key.to_confirmation(*account));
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
        let (Context { node, limits, .. }, account) = (&*self.context, &self.request.account);
        let _guard = node.lock_account(account);
        let mut log = AttemptLog::load(node, account)?;
        let is_removed = log.roll_back(entry);
        if is_removed {
            log.store(node, account)?;
            admission::release_locked(node, account, &self.attempt, &log, limits);
        }
        Ok(is_removed)
    }
}

impl Drop for Start {
    fn drop(&mut self) {
        let (node, account) = (&self.context.node, self.request.account);
        match &self.progress {
            Progress::NothingToUndo => {}
            Progress::HoldsCapacity if node.login.admission.has_claim(&account, &self.attempt) => {}
            // After a storage error the reservation expires by itself.
            Progress::HoldsCapacity => drop(admission::release(node, account, self.attempt)),
            Progress::Recorded(entry) => {
                if self.roll_back(entry) != Ok(true) {
                    schedule_check(node, entry.key.to_confirmation(account));
                }
            }
        }
    }
}
