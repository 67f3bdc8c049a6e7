//! One pass of a worker: it serves a batch of jobs without I/O.

use std::sync::Arc;

use futures::FutureExt as _;
use splitpass_crypto::{SymmetricKey, decapsulate_batch};
use splitpass_protocol::message::{Refusal, Reply, Request, Response};
use splitpass_protocol::statement::{Certified, SessionClaims};
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket, RequestBody, RequestPacket};

use super::channels::{self, Channel, KeySource, Plaintext, ReplySlot};
use super::{BoxedResponder, Ingress};
use crate::admission::{
    Arrival, Origin, PacketResult, Permit, Rank, Rejection, SourceClass, Verdict,
};
use crate::login::{self, Round};

/// Work that waits in the queue of the [`Ingress`] `I`.
pub struct Job<I>(pub(super) JobKind<I>);

pub(super) enum JobKind<I> {
    Packet(Box<QueuedPacket>),
    /// It came first because it names a channel, but begins a new operation.
    Request(Box<OpenedRequest>),
    Callback(Callback<I>),
}

type Callback<I> = Box<dyn FnOnce(&Arc<I>, Verdict) + Send>;

pub(super) struct QueuedPacket {
    pub packet: RequestPacket,
    pub origin: Origin,
    /// Present if the packet comes first only because it names this channel, and so has no rank.
    pub channel: Option<Arc<Channel>>,
    pub respond: BoxedResponder,
}

/// The first copy of a request.
pub(super) struct OpenedRequest {
    request: Request,
    /// What contained it.
    packet: RequestPacket,
    sender: Sender,
}

/// Where the reply to an opened request goes.
struct Sender {
    origin: Origin,
    slot: ReplySlot,
}

/// A request that has passed every limit, and awaits its result.
struct Exchange<I: Ingress> {
    sender: Sender,
    state: I::RequestState,
    /// Whether a write follows a successful reply.
    is_authorization: bool,
}

struct Pass<'a, I: Ingress> {
    ingress: &'a Arc<I>,
    /// The starts and finishes for this node's partitions.
    rounds: Vec<(Exchange<I>, Round)>,
    /// The session checks for them.
    checks: Vec<(Exchange<I>, Certified<SessionClaims>)>,
}

type Nonce = [u8; SymmetricKey::NONCE_LENGTH];

/// Serves the jobs that have left the queue together.
pub(super) fn serve_jobs<I: Ingress>(ingress: &Arc<I>, jobs: Vec<(Job<I>, Verdict)>) {
    let node = ingress.get_node();
    let mut pass = Pass { ingress, rounds: Vec::with_capacity(jobs.len()), checks: Vec::new() };
    let (mut first_packets, mut key_exchanges) = (Vec::new(), Vec::new());
    for (job, verdict) in jobs {
        match (job.0, verdict) {
            (JobKind::Packet(queued), Ok(permit)) => match &queued.packet.body {
                RequestBody::Sealed(sealed) => {
                    match channels::find_keys(node, sealed, queued.channel.clone()) {
                        Some(KeySource::KeyExchange(job)) => {
                            key_exchanges.push(job);
                            first_packets.push((queued, permit));
                        }
                        Some(KeySource::Channel(channel)) => {
                            let plaintext = channels::open_request(node, channel, sealed);
                            pass.accept_packet(*queued, permit, plaintext);
                        }
                        None => pass.accept_packet(*queued, permit, None),
                    }
                }
                unsealed => {
                    let body = unsealed.answer_unsealed(&node.get_cluster());
                    queued.answer(&**ingress, PacketResult::Served, body);
                }
            },
            (JobKind::Request(opened), Ok(permit)) => pass.admit_request(*opened, permit),
            (kind, verdict) => Job(kind).end(ingress, verdict),
        }
    }

    for ((queued, permit), keys) in first_packets.into_iter().zip(decapsulate_batch(&key_exchanges))
    {
        let plaintext = match (&queued.packet.body, keys) {
            (RequestBody::Sealed(sealed), Some(keys)) => channels::open_channel(node, keys, sealed),
            _ => None,
        };
        pass.accept_packet(*queued, permit, plaintext);
    }

    if !pass.rounds.is_empty() {
        for results in login::serve_rounds(node, pass.rounds) {
            let ingress = Arc::clone(ingress);
            let end = async move { end_exchanges(&*ingress, results.await.into_iter()) };
            node.environment.spawn(Box::pin(end));
        }
    }
    // Checks write nothing, so they run while the log syncs.
    if !pass.checks.is_empty() {
        let results = login::check_sessions(node, pass.checks.iter().map(|(_, token)| token));
        end_exchanges(&**ingress, pass.checks.into_iter().map(|it| it.0).zip(results));
    }
}

fn end_exchanges<I: Ingress>(
    ingress: &I,
    results: impl ExactSizeIterator<Item = (Exchange<I>, Result<Response, Refusal>)>,
) {
    let (node, mut nonces) = (ingress.get_node(), vec![Nonce::default(); results.len()]);
    node.environment.fill_random(nonces.as_flattened_mut());
    for ((exchange, result), nonce) in results.zip(&nonces) {
        exchange.end(ingress, &node.build_reply(result), nonce);
    }
}

impl<I: Ingress> Pass<'_, I> {
    /// Passes on the first copy of a request. `plaintext` is `None` if the packet did not open.
    fn accept_packet(
        &mut self,
        queued: QueuedPacket,
        permit: Permit,
        plaintext: Option<Plaintext>,
    ) {
        let ingress = &**self.ingress;
        let (node, admission) = (ingress.get_node(), ingress.get_admission());
        let Some((channel, request)) = plaintext else {
            admission.record_invalid_packet(queued.origin, node.environment.get_monotonic_time());
            let body = ReplyBody::Hint(Hint::UnknownKey);
            return queued.answer(ingress, PacketResult::UnknownKey, Some(body));
        };
        let QueuedPacket { packet, origin, respond, .. } = queued;
        let (id, is_ranked) = (packet.get_id(), queued.channel.is_none());
        let Some(slot) = ReplySlot::claim(channel, id, respond) else {
            return ingress.record_packet(origin.class, PacketResult::Served);
        };
        let sender = Sender { origin, slot };
        let request = match request {
            Ok(request) => request,
            Err(error) => {
                let reply = node.build_reply(Err(error.into()));
                return sender.send_reply(ingress, &reply, &node.environment.generate_bytes());
            }
        };
        let channel = sender.slot.get_channel();
        channel.record_start(&request);
        if is_ranked || channel.is_continuation(id.counter, &request) {
            let permit = Permit { needs_reservation: is_ranked && permit.needs_reservation };
            return self.admit_request(OpenedRequest { request, packet, sender }, permit);
        }
        let arrival = Arrival { origin, datagram_age: None, has_channel: false };
        let rank = admission.rank_packet(&packet, arrival, node.get_now());
        let job = Job(JobKind::Request(Box::new(OpenedRequest { request, packet, sender })));
        // The calling worker takes another pass.
        job.enqueue(self.ingress, rank, origin);
    }

    /// Applies the limits of the request's source, unless a start has paid for it.
    fn admit_request(&mut self, opened: OpenedRequest, permit: Permit) {
        let (OpenedRequest { mut request, packet, sender }, ingress) = (opened, &**self.ingress);
        let (node, admission) = (ingress.get_node(), ingress.get_admission());
        let (channel, origin) = (sender.slot.get_channel(), sender.origin);
        if !channel.spend_credit(&request) {
            let now = node.environment.get_monotonic_time();
            let source_permit = match admission.admit_request(origin, &request, now) {
                Ok(permit) => permit,
                Err(_) if origin.class == SourceClass::Unvalidated => {
                    let hint = Hint::Cookie(admission.issue_cookie(origin.address, now));
                    return sender.send_hint(ingress, hint);
                }
                Err(refusal) => {
                    let reply = node.build_reply(Err(refusal));
                    ingress.record_refusal(&request, &reply);
                    return sender.send_reply(ingress, &reply, &node.environment.generate_bytes());
                }
            };
            channel.grant_credits(&request);
            if let Request::Start(start) = &request
                && (permit.needs_reservation || source_permit.needs_reservation)
            {
                request = Request::Reserve(start.clone());
            }
        }
        if !matches!(request, Request::WriteHalf(_)) {
            return self.dispatch_request(request, sender);
        }
        let ingress = Arc::clone(self.ingress);
        node.environment.spawn(Box::pin(async move {
            let Some(write) = ingress.get_node().join_write_halves(&packet, request).await else {
                ingress.record_packet(origin.class, PacketResult::Served);
                return sender.slot.send_once(None);
            };
            Pass { ingress: &ingress, rounds: Vec::new(), checks: Vec::new() }
                .dispatch_request(write, sender);
        }));
    }

    /// Adds a start, a finish or a session check to the batch, and spawns a task for anything else.
    fn dispatch_request(&mut self, request: Request, sender: Sender) {
        let is_authorization = match &request {
            Request::Finish(finish) => finish.expiry.is_some(),
            other => matches!(
                other,
                Request::Authorize(_) | Request::AuthorizeWithKey(..) | Request::AuthorizeValue(_)
            ),
        };
        let exchange = match self.ingress.begin_request(&request) {
            Ok(state) => Exchange { sender, state, is_authorization },
            Err(hint) => return sender.send_hint(&**self.ingress, hint),
        };
        let node = self.ingress.get_node();
        let is_local =
            request.get_account().is_some_and(|it| node.is_serving(node.get_partition(&it)));
        let reply = match (self.ingress.intercept_request(&request), request) {
            (Some(reply), _) => reply,
            (None, Request::Start(request)) if is_local => {
                let round = Round::Start { request, needs_reservation: false };
                return self.rounds.push((exchange, round));
            }
            (None, Request::Reserve(request)) if is_local => {
                let round = Round::Start { request, needs_reservation: true };
                return self.rounds.push((exchange, round));
            }
            (None, Request::Finish(request)) if is_local => {
                return self.rounds.push((exchange, Round::Finish(request)));
            }
            // A task would run after this pass's later starts, and undo a retry's reservation.
            (None, Request::Release { account, attempt })
                if is_local
                    && !self.rounds.iter().any(|(_, round)| round.is_start_of(&account)) =>
            {
                let reply = node.build_reply(login::release(node, account, attempt));
                return exchange.end(self.ingress, &reply, &node.environment.generate_bytes());
            }
            (None, Request::CheckSession(token)) if is_local => {
                return self.checks.push((exchange, token));
            }
            (None, request) => {
                let node = Arc::clone(node);
                async move { node.handle_request(request).await }.boxed()
            }
        };
        let ingress = Arc::clone(self.ingress);
        node.environment.spawn(Box::pin(async move {
            let reply = reply.await;
            exchange.end(&ingress, &reply, &ingress.get_node().environment.generate_bytes());
        }));
    }
}

impl<I: Ingress> Job<I> {
    /// Adds the job to the queue, which sheds another if it is full.
    pub(super) fn enqueue(self, ingress: &Arc<I>, rank: Rank, origin: Origin) {
        let now = ingress.get_node().environment.get_monotonic_time();
        if let Some((job, verdict)) = ingress.get_admission().enqueue(rank, origin, self, now) {
            job.end(ingress, verdict);
        }
    }

    /// Calls a callback, or tells a packet's sender that it is shed.
    fn end(self, ingress: &Arc<I>, verdict: Verdict) {
        match self.0 {
            JobKind::Packet(queued) => {
                queued.reject(&**ingress, verdict.expect_err("a pass serves admitted packets"));
            }
            JobKind::Request(opened) => opened.sender.send_hint(&**ingress, Hint::Overloaded),
            JobKind::Callback(callback) => callback(ingress, verdict),
        }
    }
}

impl QueuedPacket {
    pub(super) fn reject(self, ingress: &impl Ingress, Rejection { result, hint }: Rejection) {
        self.answer(ingress, result, hint.map(ReplyBody::Hint));
    }

    fn answer(self, ingress: &impl Ingress, result: PacketResult, body: Option<ReplyBody>) {
        ingress.record_packet(self.origin.class, result);
        (self.respond)(body.map(|body| ReplyPacket { id: self.packet.get_id(), body }));
    }
}

impl Sender {
    fn send_reply(self, ingress: &impl Ingress, reply: &Reply, nonce: &Nonce) {
        ingress.record_packet(self.origin.class, PacketResult::Served);
        self.slot.send_reply(reply, nonce);
    }

    fn send_hint(self, ingress: &impl Ingress, hint: Hint) {
        let result =
            if hint == Hint::Overloaded { PacketResult::Shed } else { PacketResult::RateLimited };
        ingress.record_packet(self.origin.class, result);
        self.slot.send_once(Some(ReplyBody::Hint(hint)));
    }
}

impl<I: Ingress> Exchange<I> {
    fn end(self, ingress: &I, reply: &Reply, nonce: &Nonce) {
        ingress.end_request(self.state, reply);
        if self.is_authorization && reply.result.is_ok() {
            ingress.get_admission().expect_write(self.sender.origin.address);
        }
        self.sender.send_reply(ingress, reply, nonce);
    }
}
