//! Proof of a password to three operators, for a session or for a write.
//!
//! Until three operators' answers open one envelope and their MACs verify, nothing that the client
//! does depends on the password. No step waits for a particular operator.

mod handshake;
mod retry;

use std::time::Duration;

use splitpass_crypto::{
    ClientSession, Digest, OpenedEnvelope, PublicSigningKey, Signature, SigningKey, SymmetricKey,
    WrappedDeviceKey,
};

pub(super) use self::handshake::Handshake;
use self::handshake::{Candidate, SearchResult};
use super::exchange::{Event, Exchange, OperatorReply};
use super::operation::{Failure, Operation};
use super::quorum::SignatureCollector;
use super::{ChannelError, ClientError, DeviceState};
use crate::context::{build_opaque_context, build_owner_proof_input};
use crate::encoding::encode;
use crate::message::{
    FinishPayload, FinishRequest, OwnerProof, Purpose, Refusal, Request, Response, StartRequest,
    StartResponse,
};
use crate::statement::{Certified, Statement};
use crate::subsets::OperatorSet;
use crate::{AttemptId, Epochs, OPERATOR_COUNT, OperatorIndex, THRESHOLD, Timestamp};

/// What three operators returned for the password.
pub(super) struct Proof {
    pub certified: Certified<Statement>,
    /// The key epochs that the credential is sealed to.
    pub key_epochs: [u32; OPERATOR_COUNT],
    pub argon2_profile: u8,
    /// The lowest of the signers' values, so that two operators cannot prevent refreshes. Not zero.
    pub refresh_interval: u32,
    pub wrapped_device_key: WrappedDeviceKey,
    pub handshake: Handshake,
    envelope: OpenedEnvelope,
}

/// The request that a reply belongs to.
pub(super) enum Step {
    Start(Context),
    /// Holds the OPAQUE session key.
    Finish(SymmetricKey),
}

/// The part of a start request that answers must share to be combined.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Context {
    timestamp: Timestamp,
    epochs: Option<Epochs>,
    /// The key that signs the owner proof.
    owner_key: Option<PublicSigningKey>,
}

struct Login {
    exchange: Exchange<Step>,
    handshake: Handshake,
    attempt: AttemptId,
    purpose: Purpose,
    context: Context,
    /// The monotonic times at which the login began, and at which `context` did.
    start_time: Duration,
    context_time: Duration,
    /// The last is in use. The others are tried if the login is throttled.
    owner_keys: Vec<OwnerKey>,
    /// Whether a rejection is final only once every operator has answered.
    requires_all_answers: bool,
    /// Each operator's latest answer under `context`.
    offers: [Option<Offer>; OPERATOR_COUNT],
    /// Each operator's latest version tag under `context`. It outlasts the release of a reservation.
    version_tags: [Option<Digest>; OPERATOR_COUNT],
    /// Whether each operator has replied to any request of the login.
    has_replied: [bool; OPERATOR_COUNT],
    /// Whether each operator may hold an attempt or a reservation that no `KE3` has removed.
    may_hold_room: [bool; OPERATOR_COUNT],
    has_new_evaluation: bool,
    /// Whether operators have answered with different version tags.
    has_disagreement: bool,
    rejection: Option<Rejection>,
    /// The envelope and its Argon2 profile, once three operators have proved to hold it.
    opened: Option<(OpenedEnvelope, u8)>,
    expiry: Option<Timestamp>,
    payloads: SignatureCollector<Statement, CredentialDetails>,
    refresh_interval: u32,
}

/// A key that may admit the login to the reserved part of the guess limit.
type OwnerKey = (SigningKey, fn(Signature) -> OwnerProof);
type CredentialDetails = (WrappedDeviceKey, [u32; OPERATOR_COUNT]);

struct Offer {
    /// Equal for answers that combine.
    group: (Digest, Epochs),
    stage: Stage,
}

enum Stage {
    Reserved,
    Claimed,
    Evaluated(Box<Candidate>),
    Finished,
}

/// The latest search, in which the password opened nothing.
#[derive(Clone, Copy)]
struct Rejection {
    context: Context,
    version_tag: Digest,
    members: OperatorSet,
    is_consistent: bool,
    /// The monotonic time of the login's first such search.
    first_time: Duration,
}

/// Proves the password in `handshake`. The attempt's cleanup continues in the background.
pub(super) async fn prove_password(
    operation: &mut Operation,
    handshake: Handshake,
    purpose: Purpose,
    device: Option<&mut DeviceState>,
) -> Result<Proof, ClientError> {
    let mut login = Login::new(operation.clone(), handshake, purpose, device.as_deref());
    let result = login.run().await;
    operation.clone_from(&login.exchange.operation);
    match (&result, device) {
        (Ok(proof), Some(device)) => {
            device.failed_on_partial_answers = false;
            if let Some(device_key) = proof.unwrap_device_key() {
                device.set_device_key(Some(device_key));
            }
        }
        (Err(ClientError::InvalidCredentials), Some(device)) => {
            device.failed_on_partial_answers = !login.has_all_answers();
        }
        _ => {}
    }
    if result.is_ok() {
        operation.save_clock_correction();
    }
    let certified = result.as_ref().ok().map(|proof| proof.certified.clone());
    operation.client.spawn(login.clean_up(certified));
    result
}

impl Proof {
    /// Returns `None` if the credential's author wrapped no key under its export key.
    pub fn unwrap_device_key(&self) -> Option<SigningKey> {
        let export_key = self.envelope.get_export_key();
        splitpass_crypto::unwrap_device_key(&export_key, &self.wrapped_device_key).ok()
    }
}

impl Login {
    fn new(
        operation: Operation,
        handshake: Handshake,
        purpose: Purpose,
        device: Option<&DeviceState>,
    ) -> Self {
        let blinded_element = handshake.get_ke1().get_blinded_element();
        let mut owner_keys: Vec<OwnerKey> = Vec::new();
        if let Some(device) = device {
            if let Some(code) = &device.recovery_code {
                owner_keys.push((code.derive_key(&operation.account), OwnerProof::Recovery));
            }
            for key in [&device.pending_device_key, &device.device_key].into_iter().flatten() {
                owner_keys.push((key.clone(), OwnerProof::Device));
            }
        }
        let now = operation.get_platform().get_monotonic_time();
        Self {
            handshake,
            attempt: AttemptId::derive(
                operation.cluster.get_id(),
                &operation.account,
                &blinded_element,
            ),
            purpose,
            context: Context {
                timestamp: operation.estimate_time(),
                epochs: operation.epochs,
                owner_key: owner_keys.last().map(|(key, _)| key.get_public_key()),
            },
            start_time: now,
            context_time: now,
            owner_keys,
            requires_all_answers: device.is_some_and(|device| device.failed_on_partial_answers),
            offers: Default::default(),
            version_tags: Default::default(),
            has_replied: Default::default(),
            may_hold_room: Default::default(),
            has_new_evaluation: false,
            has_disagreement: false,
            rejection: None,
            opened: None,
            expiry: None,
            payloads: SignatureCollector::default(),
            refresh_interval: u32::MAX,
            exchange: Exchange::new(operation),
        }
    }

    async fn run(&mut self) -> Result<Proof, ClientError> {
        // With fewer than three operators to contact, a start would only use up the guess limit.
        self.exchange.check_permanent_failures()?;
        let operators = self.exchange.operation.get_operators();
        self.send_start(operators, false);
        loop {
            match self.exchange.wait_for_event().await {
                Event::Reply(reply) => {
                    self.handle_replies(reply);
                    if let Some(proof) = self.take_proof() {
                        return Ok(proof);
                    }
                    self.claim_reservations();
                    self.process_evaluations().await?;
                }
                Event::Stall => self.handle_stall()?,
                Event::Retry => self.retry()?,
                Event::Deadline => return Err(self.build_deadline_error()),
            }
        }
    }

    fn send_start(&mut self, operators: OperatorSet, claim_reservation: bool) {
        if operators.is_empty() {
            return;
        }
        let Context { timestamp, epochs, .. } = self.context;
        let owner_proof = self.owner_keys.last().map(|(key, build_proof)| {
            build_proof(key.sign(&build_owner_proof_input(&self.attempt, timestamp)))
        });
        let request = encode(&Request::Start(StartRequest {
            account: self.exchange.operation.account,
            ke1: *self.handshake.get_ke1(),
            timestamp,
            purpose: self.purpose.clone(),
            epochs,
            sync: self.exchange.operation.sync && !claim_reservation,
            claim_reservation,
            owner_proof,
        }));
        for operator in operators.iter() {
            self.exchange.send(operator, request.clone(), Step::Start(self.context));
        }
    }

    /// Handles `first` and every other reply that has arrived.
    fn handle_replies(&mut self, first: OperatorReply<Step>) {
        let mut next = Some(first);
        while let Some(OperatorReply { operator, tag, result }) = next {
            self.has_replied[operator.to_offset()] |= !matches!(result, Err(Failure::Channel(_)));
            let outcome = match (tag, result) {
                (Step::Start(context), Ok(Response::Start(response))) => {
                    self.handle_start_response(operator, context, *response)
                }
                (Step::Finish(session_key), Ok(Response::Finish(ciphertext))) => {
                    self.handle_finish_response(operator, &session_key, &ciphertext)
                }
                (_, Ok(_)) => Err("does not answer the request"),
                (step, Err(failure)) => {
                    // Without an owner proof, the refusal does not depend on the version.
                    if let Failure::Refused(Refusal::Throttled { version_tag, .. }) = failure
                        && matches!(step, Step::Start(context) if context == self.context)
                        && self.context.owner_key.is_some()
                    {
                        self.record_version_tag(operator, version_tag);
                    }
                    self.may_hold_room[operator.to_offset()] |=
                        matches!(failure, Failure::Channel(ChannelError::Interrupted(_)));
                    self.offers[operator.to_offset()]
                        .take_if(|offer| matches!(offer.stage, Stage::Claimed));
                    Ok(())
                }
            };
            if let Err(reason) = outcome {
                self.exchange.reject_reply(operator, reason);
            }
            next = self.exchange.pop_reply();
        }
    }

    fn handle_start_response(
        &mut self,
        operator: OperatorIndex,
        context: Context,
        StartResponse { version_tag, epochs, evaluation }: StartResponse,
    ) -> Result<(), &'static str> {
        self.may_hold_room[operator.to_offset()] = true;
        if context.epochs.is_none() {
            self.exchange.operation.record_epochs(operator, epochs);
        }
        if context != self.context {
            return Ok(());
        }
        let group = (version_tag, epochs);
        self.record_version_tag(operator, version_tag);
        let operation = &self.exchange.operation;
        let offer = &mut self.offers[operator.to_offset()];
        let stage = match evaluation {
            Some(evaluation) => {
                self.handshake.prepare(&operation.cluster, operator, &evaluation)?;
                let (account, timestamp) = (&operation.account, context.timestamp);
                let context =
                    build_opaque_context(account, &self.purpose, timestamp, &epochs, operator);
                self.has_new_evaluation = true;
                Stage::Evaluated(Box::new(Candidate { operator, evaluation, context }))
            }
            // A duplicate is not claimed again: the operator could otherwise cause an endless loop.
            None if offer.as_ref().is_some_and(|offer| offer.group == group) => return Ok(()),
            None => Stage::Reserved,
        };
        *offer = Some(Offer { group, stage });
        Ok(())
    }

    fn record_version_tag(&mut self, operator: OperatorIndex, version_tag: Digest) {
        self.has_disagreement |= self.version_tags.iter().flatten().any(|it| *it != version_tag);
        self.version_tags[operator.to_offset()] = Some(version_tag);
    }

    fn handle_finish_response(
        &mut self,
        operator: OperatorIndex,
        session_key: &SymmetricKey,
        ciphertext: &[u8],
    ) -> Result<(), &'static str> {
        let payload = FinishPayload::decrypt(session_key, ciphertext).ok_or("does not decrypt")?;
        self.may_hold_room[operator.to_offset()] = false;
        self.refresh_interval = self.refresh_interval.min(payload.refresh_interval.max(1));
        let details = (payload.wrapped_device_key, payload.key_epochs);
        self.payloads.insert(operator, payload.statement, details, payload.signature)
    }

    fn take_proof(&mut self) -> Option<Proof> {
        let (certified, (wrapped_device_key, key_epochs)) =
            self.payloads.find_quorum(&mut self.exchange)?;
        let (envelope, argon2_profile) = self.opened.clone()?;
        let refresh_interval = self.refresh_interval;
        Some(Proof {
            certified,
            key_epochs,
            argon2_profile,
            refresh_interval,
            wrapped_device_key,
            handshake: self.handshake.clone(),
            envelope,
        })
    }

    fn list_offers(&self, predicate: impl Fn(&Offer) -> bool) -> OperatorSet {
        OperatorSet::from_fn(|operator| {
            self.offers[operator.to_offset()].as_ref().is_some_and(&predicate)
        })
    }

    /// Asks for evaluations, which cannot be taken back, only where three answers will combine.
    fn claim_reservations(&mut self) {
        let claimable = self.list_offers(|offer| {
            matches!(offer.stage, Stage::Reserved)
                && self.list_offers(|other| other.group == offer.group).count() >= THRESHOLD
        });
        for operator in claimable.iter() {
            self.set_stage(operator, Stage::Claimed);
        }
        self.send_start(claimable, true);
    }

    /// Finishes late evaluations of the opened envelope, and searches among the others.
    async fn process_evaluations(&mut self) -> Result<(), ClientError> {
        if !std::mem::take(&mut self.has_new_evaluation) {
            return Ok(());
        }
        self.finish_late_evaluations();

        let evaluations: Vec<_> = iter_evaluations(&self.offers)
            .map(|(group, candidate)| ((group, candidate.evaluation.argon2_profile), candidate))
            .collect();
        let select_equal = |key| evaluations.iter().filter(move |(other, _)| *other == key);
        let mut keys = evaluations.iter().map(|(key, _)| *key);
        let Some(key @ ((version_tag, _), profile_index)) =
            keys.find(|key| select_equal(*key).count() >= THRESHOLD)
        else {
            return Ok(());
        };
        let candidates: Vec<_> = select_equal(key).map(|(_, candidate)| *candidate).collect();
        let members = candidates.iter().map(|candidate| candidate.operator).collect();
        let settings = self.exchange.operation.cluster.get_settings();
        let profile = settings.argon2_profiles[usize::from(profile_index)];
        match self.handshake.search(&mut self.exchange, profile, &candidates).await? {
            SearchResult::Opened(envelope, sessions) => {
                (self.opened, self.rejection) = (Some((envelope, profile_index)), None);
                self.send_finish(members, sessions);
            }
            SearchResult::Rejected { is_consistent } => {
                let (context, now) = (self.context, self.exchange.get_time());
                let first_time = self.rejection.map_or(now, |previous| previous.first_time);
                self.rejection =
                    Some(Rejection { context, version_tag, members, is_consistent, first_time });
            }
        }
        Ok(())
    }

    fn finish_late_evaluations(&mut self) {
        let Some((envelope, _)) = &self.opened else { return };
        let candidates: Vec<_> = iter_evaluations(&self.offers).map(|(_, it)| it).collect();
        if !candidates.is_empty() {
            let operators = candidates.iter().map(|candidate| candidate.operator).collect();
            let sessions = self.handshake.finish(envelope, &candidates);
            self.send_finish(operators, sessions);
        }
    }

    /// Sends `KE3` to each of `operators` whose element of `sessions` is present.
    fn send_finish(&mut self, operators: OperatorSet, sessions: Vec<Option<ClientSession>>) {
        if matches!(self.purpose, Purpose::Write(_)) {
            self.expiry = Some(self.exchange.operation.select_expiry(self.expiry));
        }
        for (operator, session) in operators.iter().zip(sessions) {
            if let Some(ClientSession { ke3, session_key }) = session
                && let Some(Stage::Evaluated(candidate)) = self.set_stage(operator, Stage::Finished)
            {
                let request = Request::Finish(FinishRequest {
                    account: self.exchange.operation.account,
                    handshake: candidate.evaluation.handshake,
                    ke3,
                    expiry: self.expiry,
                });
                self.exchange.send(operator, encode(&request), Step::Finish(session_key));
            }
        }
    }

    /// Returns the previous stage.
    fn set_stage(&mut self, operator: OperatorIndex, stage: Stage) -> Option<Stage> {
        let offer = self.offers[operator.to_offset()].as_mut()?;
        Some(std::mem::replace(&mut offer.stage, stage))
    }

    /// Frees what the login holds at each operator: by `KE3`, by `certified`, or by a release.
    ///
    /// An operator that stays silent drops an abandoned start or asks its peers for signatures.
    async fn clean_up(mut self, certified: Option<Certified<Statement>>) {
        self.exchange.begin_linger();
        let (account, attempt) = (self.exchange.operation.account, self.attempt);
        let request = certified.map_or(Request::Release { account, attempt }, Request::Confirm);
        loop {
            if self.has_new_evaluation && self.opened.is_none() && self.rejection.is_none() {
                // The login timed out. Without a `KE3`, a correct password would count as a guess.
                self.process_evaluations().await.ok();
                self.exchange.begin_linger();
            } else if std::mem::take(&mut self.has_new_evaluation) {
                self.finish_late_evaluations();
            }
            let mut holders = OperatorSet::from_fn(|it| self.may_hold_room[it.to_offset()]);
            if matches!(request, Request::Release { .. }) {
                holders = holders - self.list_offers(|it| matches!(it.stage, Stage::Evaluated(_)));
            }
            for operator in (holders - self.exchange.list_outstanding()).iter() {
                self.may_hold_room[operator.to_offset()] = false;
                self.exchange.notify(operator, &request);
            }
            if matches!(request, Request::Confirm(_)) {
                // A silent operator must not keep the connections to the others open.
                let outstanding = self.exchange.list_outstanding();
                self.exchange.operation.retain_channels(outstanding);
            }
            let Some(reply) = self.exchange.wait_for_reply().await else { return };
            self.handle_replies(reply);
        }
    }
}

/// Iterates over the evaluations that no `KE3` has answered, in ascending order of operator.
fn iter_evaluations(
    offers: &[Option<Offer>],
) -> impl Iterator<Item = ((Digest, Epochs), &Candidate)> {
    offers.iter().flatten().filter_map(|offer| match &offer.stage {
        Stage::Evaluated(candidate) => Some((offer.group, &**candidate)),
        _ => None,
    })
}
