//! Proof of a password to three operators, for a session or for a write.
//!
//! Until three operators' answers open one envelope and their MACs verify, nothing that the client
//! does depends on the password. No step waits for a particular operator.

mod cleanup;
mod decision;
mod deferred_write;
mod evaluations;
mod handshake;
mod older_keys;
mod outage;
mod pending_proofs;
mod replies;
mod state;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use splitpass_crypto::{
    ClientSignature, Digest, OpenedEnvelope, SigningKey, SymmetricKey, WrappedDeviceKey,
};
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::context::build_owner_proof_input;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{OwnerProof, Purpose, Request, StartRequest};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_protocol::subsets::{OperatorSet, select_by_rank};
use splitpass_protocol::ticket::Action as TicketAction;
use splitpass_protocol::transport::PriorityToken;
use splitpass_protocol::{
    AttemptId, HandshakeId, OPERATOR_COUNT, OperatorIndex, THRESHOLD, Timestamp,
};

use self::cleanup::Outcome;
use self::decision::{
    Action, KeyChange, Retry, SLOW_REPLY_DELAY, Verdict, find_awaited_operator,
    get_connection_time, select_action,
};
use self::deferred_write::DeferredReply;
pub(super) use self::deferred_write::SuspendedLogin;
use self::handshake::ElementOrigin;
pub(super) use self::handshake::Handshake;
use self::older_keys::{split_keys, try_older_keys};
use self::outage::OutageQuery;
use self::pending_proofs::deliver_proofs;
use self::state::{Context, Phase, Stage, State};
use super::account_key::OpenedReport;
use super::delivery::{ConnectionPolicy, Scheduler};
use super::device::Device;
use super::exchange::{Event, Exchange};
use super::operation::Operation;
use super::quorum::{SignatureCollector, TicketRefusals};
use super::{Carrier, ClientError, DeviceState, PlatformFuture, Ticket};

/// What a login asks of the operators.
#[derive(Clone)]
pub(super) struct Goal {
    pub purpose: Purpose,
    /// Present to get the account key's report. A deferred intent needs it.
    pub key_access: Option<KeyAccess>,
}

/// What three operators returned for the password.
pub(super) struct Proof {
    /// `None` for a deferred intent.
    pub certified: Option<Certified<Statement>>,
    /// The account version whose password was proved.
    pub version: u64,
    /// The key epochs that the credential is sealed to.
    pub key_epochs: [u32; OPERATOR_COUNT],
    pub argon2_profile: u8,
    /// The lowest of the signers' values, so that two operators cannot prevent refreshes. Not zero.
    pub refresh_interval: u32,
    pub wrapped_device_key: WrappedDeviceKey,
    pub key_report: Option<Box<OpenedReport>>,
    pub handshake: Handshake,
    pub envelope: OpenedEnvelope,
}

/// The request that a reply belongs to.
enum Step {
    /// Also holds whether its intent was deferred.
    Start(Context, bool),
    Finish(FinishStep),
    /// Holds what the operator's answer to the finish has said.
    Value(CredentialDetails),
}

struct FinishStep {
    handshake: HandshakeId,
    /// The OPAQUE session key.
    session_key: SymmetricKey,
    is_deferred: bool,
    /// Present if the request asked for the account key. It is that of this handshake's envelope,
    /// because a later search may open the envelope of another version.
    export_key: Option<SymmetricKey>,
}

/// Performs the actions that [`select_action`] returns, and records their results in `state`.
struct Login {
    state: State,
    exchange: Exchange,
    /// Of each request in `exchange`, until its reply.
    steps: Vec<Option<Step>>,
    handshake: Handshake,
    attempt: AttemptId,
    purpose: Purpose,
    key_access: Option<KeyAccess>,
    /// The answers to deferred finishes that no value has followed yet, at most one per operator.
    deferred_replies: Vec<DeferredReply>,
    /// The private halves of [`State::owner_keys`].
    owner_keys: Vec<(SigningKey, OwnerKeyKind)>,
    /// The ticket of a write.
    ticket: Option<Box<Ticket>>,
    ticket_refusals: TicketRefusals,
    /// The envelope and its Argon2 profile, once three operators have proved to hold it.
    opened: Option<(OpenedEnvelope, u8)>,
    signature: Option<ClientSignature>,
    expiry: Option<Timestamp>,
    payloads: SignatureCollector<Statement, CredentialDetails>,
    refresh_interval: u32,
    priority_tokens: [Option<PriorityToken>; OPERATOR_COUNT],
    /// Runs beside `exchange`, and sets [`State::stalled`] and [`State::outages`].
    outage_query: Option<PlatformFuture<Option<Box<OutageQuery>>>>,
    /// Whether a proof of the attempt is among the client's pending ones.
    has_saved_proof: bool,
    /// Whether the attempt was offered to the next login, as [`crate::attempts::UndecidedAttempt`].
    is_undecided: bool,
}

/// Why a key may admit the login to a reserved part of the guess limit.
enum OwnerKeyKind {
    Device,
    Recovery,
    Ticket(Box<Ticket>),
}

/// The unsigned part of a finish's answer, on which three operators must agree too.
#[derive(Clone, PartialEq)]
struct CredentialDetails {
    wrapped_device_key: WrappedDeviceKey,
    key_epochs: [u32; OPERATOR_COUNT],
    key_report: Option<Box<OpenedReport>>,
}

/// Proves the password in `handshake`. The attempt's cleanup continues in the background, also if
/// the future is dropped. For a deferred intent, the login is returned and continues when it is resumed.
pub(super) async fn prove_password(
    operation: &mut Operation,
    handshake: Handshake,
    goal: Goal,
    device: &mut Device<'_>,
    ticket: Option<&Ticket>,
) -> Result<(Proof, Option<SuspendedLogin>), ClientError> {
    operation.priority_token.clone_from(&device.get_state().priority_token);
    deliver_proofs(operation, true).await;
    let mut outcome = loop {
        let state = device.get_state();
        let login = Login::new(operation.clone(), &handshake, goal.clone(), state, ticket);
        let outcome = login.run_to_completion().await;
        operation.clone_from(&outcome.operation);
        let is_throttled = matches!(outcome.result, Err(ClientError::Throttled { .. }))
            && operation.get_monotonic_time() < operation.deadline;
        let has_new_key = is_throttled && device.load_lost_keys().await;
        if !outcome.needs_own_element && !has_new_key {
            break outcome;
        }
        // A node prefers only the first attempt of a channel.
        operation.channels = Arc::default();
    };
    let state = device.get_state();
    if matches!(outcome.result, Err(ClientError::Throttled { .. })) {
        let retry = try_older_keys(operation, &handshake, &goal, state, ticket);
        outcome = Box::pin(retry).await.unwrap_or(outcome);
    }
    record_outcome(operation, outcome, device)
}

/// Updates the device's state with the result of a login.
fn record_outcome(
    operation: &Operation,
    outcome: Outcome,
    device: &mut Device<'_>,
) -> Result<(Proof, Option<SuspendedLogin>), ClientError> {
    let state = device.get_state();
    match &outcome.result {
        Ok(proof) => {
            operation.save_clock_correction();
            state.failed_on_partial_answers = false;
            state.priority_token = outcome.priority_token.or(state.priority_token.take());
            if let Some(device_key) = proof.unwrap_device_key() {
                device.record_current_key(proof.version, Some(device_key));
            }
        }
        Err(ClientError::InvalidCredentials) => {
            state.failed_on_partial_answers = !outcome.has_all_answers;
        }
        _ => {}
    }
    Ok((outcome.result?, outcome.suspended))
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
        handshake: &Handshake,
        Goal { purpose, key_access }: Goal,
        device: &DeviceState,
        ticket: Option<&Ticket>,
    ) -> Self {
        let mut owner_keys = Vec::new();
        let mut ticket = ticket.cloned().map(Box::new);
        if let Some(ticket) = ticket.take_if(|ticket| ticket.get_action() == TicketAction::Admit) {
            owner_keys.push((ticket.get_holder_key().clone(), OwnerKeyKind::Ticket(ticket)));
        }
        if let Some(code) = &device.recovery_code {
            owner_keys.push((code.derive_key(&operation.account), OwnerKeyKind::Recovery));
        }
        owner_keys.extend(split_keys(device).1.into_iter().map(|key| (key, OwnerKeyKind::Device)));
        let public_keys: Vec<_> = owner_keys.iter().map(|(key, _)| key.get_public_key()).collect();
        let undecided = (handshake.blind_seed.as_ref())
            .and_then(|_| operation.client.shared.undecided_attempt.lock().take())
            .filter(|it| it.account == operation.account && it.owner_keys == public_keys);
        let handshake =
            undecided.map_or_else(|| handshake.clone(), |it| handshake.repeat_attempt(&it));
        let blinded_element = handshake.get_ke1().get_blinded_element();
        let context = Context {
            timestamp: operation.estimate_time(),
            epochs: operation.epochs,
            owner_key: public_keys.last().copied(),
        };
        Self {
            state: State {
                start_time: operation.get_monotonic_time(),
                owner_keys: public_keys,
                requires_all_answers: device.failed_on_partial_answers,
                ..State::new(operation.get_operators(), context)
            },
            handshake,
            attempt: AttemptId::derive(
                operation.cluster.get_id(),
                &operation.account,
                &blinded_element,
            ),
            purpose,
            key_access,
            deferred_replies: Vec::new(),
            owner_keys,
            ticket,
            ticket_refusals: TicketRefusals::default(),
            opened: None,
            signature: None,
            expiry: None,
            payloads: SignatureCollector::default(),
            refresh_interval: u32::MAX,
            priority_tokens: Default::default(),
            outage_query: None,
            has_saved_proof: false,
            is_undecided: false,
            exchange: Exchange::new(operation),
            steps: Vec::new(),
        }
    }

    /// Ends as at a timeout once the sender of `cancellation` is dropped.
    async fn run(&mut self, mut cancellation: oneshot::Receiver<()>) -> Result<Proof, ClientError> {
        let is_resumed = !self.steps.is_empty();
        if !is_resumed {
            // With fewer than three operators to contact, a start would only use up the guess limit.
            self.exchange.check_permanent_failures()?;
            if let Purpose::Write(intent) = &self.purpose {
                self.exchange.expect_write(intent.kind);
            }
            self.send_start(self.state.contacted, None);
        }
        loop {
            if let Some(reply) = self.exchange.pop_reply() {
                self.handle_replies(reply);
            }
            if let Some(proof) = self.take_proof() {
                return Ok(proof);
            }
            self.ticket_refusals.check_count()?;
            if is_resumed {
                self.send_values();
            }
            self.update_state();
            if cancellation.try_recv().is_err() {
                return Err(self.build_error(Verdict::Unavailable));
            }
            match select_action(&self.state, self.exchange.get_time()) {
                Action::Claim(operators) => self.send_claim(operators),
                Action::ProcessEvaluations if self.needs_own_element() => {
                    return Err(self.build_error(Verdict::Unavailable));
                }
                Action::ProcessEvaluations => self.process_evaluations().await?,
                Action::Repeat(operators) => {
                    self.exchange.operation.adopt_cluster();
                    self.exchange.driver.renew_shedding_tag(&self.exchange.operation);
                    self.send_start(operators, None);
                }
                Action::FetchOutages(members) => {
                    let suspects = self.state.list_operators(|it| it.reply.is_none());
                    let operation = self.exchange.operation.clone();
                    self.state.outages = Some(OperatorSet::default());
                    let query = Box::new(OutageQuery::start(operation, members, suspects));
                    self.outage_query = Some(Box::pin(query.wait_for_change()));
                }
                Action::BackOff { release, key_change } => self.back_off(release, key_change)?,
                Action::Retry(retry) => self.retry(retry),
                Action::Wait(time) => match self.wait_for_event(time, &mut cancellation).await {
                    Some(Event::Reply(reply)) => self.handle_replies(reply),
                    Some(Event::Stall) => self.state.phase = Phase::Stalled,
                    Some(Event::Retry) => self.state.phase = Phase::RetryDue,
                    Some(Event::Deadline) => self.state.phase = Phase::Expired,
                    None => {}
                },
                Action::Fail(verdict) => return Err(self.build_error(verdict)),
            }
        }
    }

    async fn wait_for_event(
        &mut self,
        wake_time: Duration,
        cancellation: &mut oneshot::Receiver<()>,
    ) -> Option<Event> {
        let mut event = pin!(self.exchange.wait_for_event_until(wake_time));
        poll_fn(|context| {
            if let Some(query) = &mut self.outage_query
                && let Poll::Ready(query) = query.poll_unpin(context)
            {
                if let Some(query) = &query {
                    self.state.stalled = query.list_stalled();
                    self.state.outages = Some(query.list_outages());
                }
                self.outage_query = (query.filter(|it| it.list_outages().is_empty()))
                    .map(|it| Box::pin(it.wait_for_change()) as PlatformFuture<_>);
                return Poll::Ready(None);
            }
            match event.poll_unpin(context) {
                Poll::Pending => cancellation.poll_unpin(context).map(|_| Some(Event::Deadline)),
                event => event,
            }
        })
        .await
    }

    /// Returns whether three operators have counted the repeated element of another password.
    fn needs_own_element(&self) -> bool {
        self.handshake.origin == ElementOrigin::OtherPassword
            && self.state.find_search_members().is_some()
    }

    /// Copies into `state` what the exchange and the clock determine.
    fn update_state(&mut self) {
        let now = self.exchange.get_time();
        let Scheduler { deliveries, conditions, .. } = &mut self.exchange.driver.scheduler;
        for operator in self.state.contacted.iter() {
            let state = self.state.get_operator_mut(operator);
            let delivery = &deliveries[operator.to_offset()];
            state.reachability = delivery.get_reachability(now, conditions);
            state.is_slow |= delivery.silence.is_shed.contains(&true)
                || state.silent_since.is_some_and(|time| now >= time + SLOW_REPLY_DELAY);
            state.silent_since = delivery.pending.map(|it| it.silent_since);
            state.last_carrier_time = delivery.silence.last_carrier_time;
            state.silence_timeout = delivery.get_silence_timeout(conditions);
            state.has_hint = delivery.silence.has_hint;
            state.is_shedding = delivery.silence.is_shed[Carrier::Datagram as usize];
        }
        self.state.record_throttling();
        let operation = &mut self.exchange.operation;
        conditions.connection_policy = match self.state.rejection {
            None => ConnectionPolicy::Quorum,
            Some(rejection) => {
                let timeout = operation.client.config.timeout;
                ConnectionPolicy::Scheduled(
                    OperatorIndex::ALL
                        .map(|it| get_connection_time(&self.state, it, rejection, timeout)),
                )
            }
        };
        if let Some(operator) = find_awaited_operator(&self.state, now) {
            (self.state.awaited_operator, operation.has_four_rejections) = (Some(operator), true);
        }
        let max_age = operation.cluster.get_settings().get_context_lifetime() / 3;
        self.state.is_timestamp_fresh =
            operation.estimate_time().abs_diff(self.state.context.timestamp) <= max_age;
    }

    fn back_off(
        &mut self,
        release: OperatorSet,
        key_change: Option<KeyChange>,
    ) -> Result<(), ClientError> {
        self.exchange.check_permanent_failures()?;
        self.state.phase = Phase::Waiting;
        // The user may end the process while the second round stalls.
        if !self.has_saved_proof
            && let Some(task) = self.save_proof()
        {
            self.exchange.operation.client.spawn(task);
        }
        match key_change {
            Some(KeyChange::Rotate) => self.state.owner_keys.rotate_right(1),
            Some(KeyChange::Discard) => drop(self.state.owner_keys.pop()),
            None => {}
        }
        // Each key is new only once, and ten of them must fit the timeout.
        if self.state.owner_keys.last().is_some_and(|key| self.state.find_used_key(key).is_none()) {
            let now = self.exchange.get_time();
            self.exchange.driver.scheduler.reset_backoff(now);
        }
        let (account, attempt) = (self.exchange.operation.account, self.attempt);
        for operator in release.iter() {
            let state = self.state.get_operator_mut(operator);
            (state.offer, state.may_hold_capacity) = (None, false);
            self.exchange.notify(operator, &Request::Release { account, attempt });
        }
        Ok(())
    }

    fn retry(&mut self, retry: Retry) {
        self.state.phase = Phase::Waiting;
        let operation = &mut self.exchange.operation;
        operation.sync |= retry.needs_sync;
        operation.select_epochs(retry.is_epoch_refused);
        let (epochs, owner_key) = (operation.epochs, self.state.owner_keys.last().copied());
        let context = Context { epochs, owner_key, ..self.state.context };
        let mut operators = retry.operators;
        if retry.needs_timestamp || context != self.state.context {
            let timestamp = operation.estimate_time();
            self.state.replace_context(Context { timestamp, ..context });
            operators = self.state.contacted;
        }
        if matches!(self.purpose, Purpose::Session { .. }) {
            self.expiry = self.select_token_expiry();
        }
        // The other operators' evaluations may depend on an unanswered claim, which a node prefers.
        let has_use_for_claims = self.state.list_offers(|_| true).count() >= THRESHOLD
            || !self.state.list_evaluated().is_empty();
        if !retry.needs_sync && !self.state.is_opened && has_use_for_claims {
            let others =
                operators - self.state.list_offers(|it| matches!(it.stage, Stage::Claimed));
            self.send_claim(operators - others);
            operators = others;
        }
        for operator in operators.iter() {
            let offer = &mut self.state.get_operator_mut(operator).offer;
            offer.take_if(|offer| matches!(offer.stage, Stage::Claimed | Stage::Finished));
        }
        self.send_start(operators, None);
    }

    fn build_error(&self, verdict: Verdict) -> ClientError {
        match verdict {
            Verdict::InvalidCredentials => ClientError::InvalidCredentials,
            Verdict::Throttled { retry_after_s } => ClientError::Throttled { retry_after_s },
            Verdict::Unavailable => self.exchange.build_unavailable_error(),
        }
    }

    fn send_claim(&mut self, operators: OperatorSet) {
        // Only one group has three members.
        let mut reservation_tag = None;
        for operator in operators.iter() {
            let state = self.state.get_operator_mut(operator);
            state.set_stage(Stage::Claimed);
            state.may_have_evaluated = true;
            reservation_tag = state.offer.as_ref().map(|offer| offer.group.0);
        }
        self.send_start(operators, reservation_tag);
    }

    fn send_start(&mut self, operators: OperatorSet, reservation_tag: Option<Digest>) {
        if operators.is_empty() {
            return;
        }
        let context @ Context { timestamp, epochs, owner_key } = self.state.context;
        let mut owner_keys = self.owner_keys.iter();
        let owner_key = owner_keys.find(|(key, _)| Some(key.get_public_key()) == owner_key);
        let owner_proof = owner_key.map(|(key, kind)| {
            let input = build_owner_proof_input(&self.attempt, timestamp);
            match kind {
                OwnerKeyKind::Device => OwnerProof::Device(key.sign(&input)),
                OwnerKeyKind::Recovery => OwnerProof::Recovery(key.sign(&input)),
                OwnerKeyKind::Ticket(ticket) => OwnerProof::Ticket(ticket.build_proof(&input)),
            }
        });
        let request = encode(&Request::Start(StartRequest {
            account: self.exchange.operation.account,
            ke1: *self.handshake.get_ke1(),
            timestamp,
            purpose: self.purpose.clone(),
            epochs,
            sync: self.exchange.operation.sync && reservation_tag.is_none(),
            claim_reservation: reservation_tag.is_some(),
            reservation_tag,
            owner_proof,
        }));
        for operator in operators.iter() {
            self.exchange.send(operator, &request);
            self.exchange.driver.scheduler.deliveries[operator.to_offset()].has_claim =
                reservation_tag.is_some();
            self.steps.push(Some(Step::Start(context, self.is_deferred())));
        }
    }

    /// Returns the latest expiry that three operators will sign, once three have signed a token.
    ///
    /// Their lifetimes differ while one of them lacks an update of the settings. A lifetime that no
    /// version of the settings has is a lie.
    fn select_token_expiry(&self) -> Option<Timestamp> {
        let client = &self.exchange.operation.client;
        let mut clusters = client.shared.list_provisional_clusters();
        clusters.push(client.get_cluster());
        let is_listed = |lifetime_s: &u64| {
            (clusters.iter().flat_map(|cluster| cluster.get_document().iter_settings()))
                .any(|settings| settings.get_token_lifetime().as_secs() == *lifetime_s)
        };
        let lifetimes_s = self.payloads.get_statements().map(|statement| match statement? {
            Statement::Session(claims) => {
                claims.expires_at.checked_sub(claims.issued_at).filter(is_listed)
            }
            Statement::Write(_) => None,
        });
        let lifetime_s = select_by_rank(&lifetimes_s, OPERATOR_COUNT - THRESHOLD).flatten()?;
        let timestamp = self.state.context.timestamp;
        Some(Timestamp(timestamp.0.saturating_add(lifetime_s.saturating_mul(1000))))
    }
}
