//! Connects a [`Scheduler`] to an operation's keys and to the platform's carriers and clock.

mod downloads;
mod relay;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use splitpass_crypto::Zeroizing;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::{Refusal, Reply};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, PACKET_PATH, PADDED_DATAGRAM_BYTES, RelayRequest, RelayResponse,
    ReplyBody, ReplyPacket, RequestBody, RequestId, RequestPacket, SealedRequest,
};
use splitpass_protocol::{NodeId, OperatorIndex, THRESHOLD};

pub(crate) use self::downloads::DownloadKind;
use self::downloads::Downloads;
use self::relay::{ResponseTime, post_to_relay, split_relay_url};
use crate::delivery::{
    Conditions, Delivery, Mode, Output, PerCarrier, RequestKind, Scheduler, Transmit,
};
use crate::error::sanitize_text;
use crate::operation::Operation;
use crate::{Carrier, CarrierError, Carriers, PlatformFuture};

/// The length of a packet's header, cookie, priority proof and tag.
const PACKET_OVERHEAD_BYTES: usize = 176;
/// The longest encoded request that fits a datagram.
pub(crate) const MAX_DATAGRAM_REQUEST_BYTES: usize = MAX_DATAGRAM_BYTES - PACKET_OVERHEAD_BYTES;
/// The most datagrams that one poll reads, so that a flood cannot starve the timers.
const MAX_DATAGRAM_BATCH_SIZE: usize = 64;

/// The outstanding requests of one phase of an operation.
pub(crate) struct Driver {
    /// The operators that get a channel in the operation's key exchange.
    operators: OperatorSet,
    pub scheduler: Scheduler,
    events: VecDeque<DriverEvent>,
    /// An earlier phase may still receive on the operation's `connections`.
    socket: Arc<dyn Carriers>,
    connections: Arc<dyn Carriers>,
    next_datagram: Option<PlatformFuture<Vec<u8>>>,
    posts: Vec<Post>,
    /// Whether a datagram or a finished post may have been delivered.
    has_sent: bool,
    timer: Option<(Duration, PlatformFuture<()>)>,
    downloads: Downloads,
}

pub(crate) enum DriverEvent {
    /// The operator's encoded reply to the request with this identifier.
    Reply(OperatorIndex, RequestId, Zeroizing<Vec<u8>>),
    /// Anyone may have claimed that the operator sheds the request.
    Shed(OperatorIndex, Hint),
    /// The client has newer keys or addresses than the operation. All pending requests are due.
    NewRoute,
}

/// An HTTP request in flight, and the packets in it.
struct Post {
    carrier: Carrier,
    requests: Vec<(OperatorIndex, RequestId)>,
    has_only_downloads: bool,
    response: PlatformFuture<Result<Vec<u8>, CarrierError>>,
}

impl Driver {
    pub fn new(operation: &Operation, operators: OperatorSet) -> Self {
        let socket: Arc<dyn Carriers> = operation.get_platform().open_carriers().into();
        let mut channels = operation.channels.lock();
        let allowed = [socket.has_datagrams(), false].map(|it| list_carriers(operation, it));
        let (routes, now) =
            (operation.client.routes.lock().clone(), operation.get_monotonic_time());
        let [jitter] = operation.client.shared.platform.generate_bytes();
        let (round_trips, timeout) = (channels.round_trips, operation.client.config.timeout);
        let elapsed_time = now.saturating_add(timeout).saturating_sub(operation.deadline);
        let has_relay_ranges =
            !allowed[0][Carrier::Datagram as usize] && split_relay_url(operation).is_some();
        let conditions = Conditions {
            round_trips,
            jitter,
            timeout,
            elapsed_time,
            has_relay_ranges,
            ..Default::default()
        };
        Self {
            operators,
            scheduler: Scheduler::new(now, routes, allowed, conditions),
            events: VecDeque::new(),
            connections: Arc::clone(channels.carriers.get_or_insert_with(|| Arc::clone(&socket))),
            socket,
            next_datagram: None,
            posts: Vec::new(),
            has_sent: false,
            timer: None,
            downloads: Downloads::default(),
        }
    }

    /// Seals the encoded `request` for `node`, or else for the account's owner, and returns its
    /// identifier. [`Self::poll_event`] sends it.
    pub fn send(
        &mut self,
        operation: &Operation,
        (operator, node): (OperatorIndex, Option<NodeId>),
        request: &[u8],
        kind: RequestKind,
    ) -> Option<RequestId> {
        let target = (operator, node.unwrap_or_else(|| operation.get_owner(operator).id));
        let sealed = operation.channels.lock().seal_request(
            operation.get_platform(),
            &operation.view,
            self.operators,
            target,
            request,
            kind.is_for_document(),
        );
        let packet = sealed.map(|sealed| build_sealed_packet(operation, target, sealed));
        let id = packet.as_ref().map(RequestPacket::get_id);
        let is_large = kind == RequestKind::Download || request.len() > MAX_DATAGRAM_REQUEST_BYTES;
        let (now, Scheduler { deliveries, conditions, .. }) =
            (operation.get_monotonic_time(), &mut self.scheduler);
        let delivery = &mut deliveries[operator.to_offset()];
        delivery.submit_request(now, kind, packet, is_large, conditions);
        if id.is_none() {
            delivery.silence.error = Some("cluster.json lists no transport key".to_owned());
            self.queue_download(operation, target, DownloadKind::Unsealed);
        }
        self.scheduler.update_conditions(now);
        id
    }

    /// Lets the large write `id` to `operator` travel as the encoded `halves`, unless that has refused one.
    pub fn add_halves(
        &mut self,
        operation: &Operation,
        (operator, id): (OperatorIndex, RequestId),
        halves: &[Vec<u8>; 2],
    ) {
        let target = (operator, operation.get_owner(operator).id);
        // One lock keeps the counters consecutive.
        let mut channels = operation.channels.lock();
        if channels.refuses_halves[operator.to_offset()] {
            return;
        }
        let mut seal_half = |half: &[u8]| {
            let sealed = channels.seal_request(
                operation.get_platform(),
                &operation.view,
                self.operators,
                target,
                half,
                false,
            )?;
            Some(build_sealed_packet(operation, target, sealed))
        };
        if let Some(first) = seal_half(&halves[0])
            && let Some(second) = seal_half(&halves[1])
        {
            self.scheduler.deliveries[operator.to_offset()].add_halves(id, [first, second]);
        }
    }

    /// Transmits what is due and returns the next event, or `None` from `wake_time` on.
    ///
    /// Nothing is transmitted while an event is ready, so that one relay request carries a round.
    /// `wake_time` is computed anew after each packet, because a hint can move a due time.
    pub fn poll_event(
        &mut self,
        operation: &Operation,
        context: &mut Context<'_>,
        mode: Mode,
        get_wake_time: impl Fn(&Self) -> Duration,
    ) -> Poll<Option<DriverEvent>> {
        loop {
            if self.events.is_empty() {
                self.receive(operation, context);
            }
            if let Some(event) = self.events.pop_front() {
                return Poll::Ready(Some(event));
            }
            self.scheduler.conditions.mode = mode;
            let now = operation.get_monotonic_time();
            let download_time = self.advance_downloads(operation, now);
            let wake_time = get_wake_time(self);
            // The caller may act on its timer, and then needs no retransmission.
            if wake_time <= now && mode == Mode::Blocked {
                self.scheduler.conditions.mode = Mode::Idle;
            }
            if self.transmit(operation, now) {
                continue;
            } else if wake_time <= now {
                return Poll::Ready(None);
            }
            let time = wake_time.min(self.scheduler.poll_timeout().unwrap_or(Duration::MAX));
            let time = time.min(download_time);
            if time == Duration::MAX {
                return Poll::Pending;
            }
            // An earlier timer is kept, because waking up once is cheaper than replacing it often.
            let (_, sleep) = match &mut self.timer {
                Some(timer) if timer.0 <= time => timer,
                timer => {
                    timer.insert((time, operation.get_platform().sleep(time.saturating_sub(now))))
                }
            };
            ready!(sleep.poll_unpin(context));
            self.timer = None;
        }
    }

    /// Prepares the caller's retry: a new rank at nodes that shed, and the search for moved nodes.
    ///
    /// An old `cluster.json` may name only removed nodes as the account's owners. So while fewer than
    /// three operators have replied, those that refuse connections or time out twice are asked elsewhere.
    pub fn prepare_retry(&mut self, operation: &Operation) {
        self.renew_shedding_tag(operation);
        let (silent, now) = (operation.list_silent_operators(), operation.get_monotonic_time());
        for operator in silent.iter().filter(|_| !operation.has_quorum_without(silent)) {
            let Delivery { silence, pending, .. } =
                &self.scheduler.deliveries[operator.to_offset()];
            let has_timed_out = pending.is_some_and(|it| it.timeout_count > 0)
                && self.scheduler.get_due_time(operator) <= Some(now);
            if (silence.has_connection_failed || has_timed_out)
                && !silence.is_shed[Carrier::Datagram as usize]
            {
                self.start_search(operation, operator);
            }
        }
    }

    /// Gives the next requests another rank, if a node has shed one.
    pub fn renew_shedding_tag(&self, operation: &Operation) {
        if self.scheduler.deliveries.iter().any(|it| it.silence.is_shed.contains(&true)) {
            operation.channels.lock().shedding_tag = None;
        }
    }

    /// Returns whether no reply can arrive any more.
    pub fn is_idle(&self) -> bool {
        self.events.is_empty()
            && self.posts.is_empty()
            && self.scheduler.poll_timeout().is_none()
            && self.scheduler.list_operators(Delivery::awaits_datagram).is_empty()
    }

    /// Returns whether every request so far has failed before its first byte.
    pub fn has_sent_nothing(&self) -> bool {
        !self.has_sent && self.posts.is_empty()
    }

    /// Returns the status of an operator that has not replied.
    pub fn describe_silence(&self, operator: OperatorIndex) -> String {
        let error = self.scheduler.deliveries[operator.to_offset()].silence.error.as_ref();
        error.map_or("no reply".to_owned(), |error| format!("no reply: {error}"))
    }

    /// Sends the packets that are due. Returns whether there is a new future to poll.
    fn transmit(&mut self, operation: &Operation, now: Duration) -> bool {
        let counts = (self.posts.len(), self.next_datagram.is_some());
        for transmit in self.scheduler.poll_transmits(now) {
            let (carrier, response, packets) = match transmit {
                Transmit::Relay(request) => {
                    let (body, time) = (request.encode(), self.predict_response_time(&request));
                    let response = post_to_relay(operation, &self.connections, body, time);
                    (Carrier::Relay, response, request.packets)
                }
                Transmit::Direct(carrier, packet) => {
                    let entry = operation.get_route(packet.operator).get_operator(packet.operator);
                    let Some(node) = entry.get_node(packet.node) else { continue };
                    if carrier == Carrier::Datagram {
                        self.has_sent = true;
                        // A node's reply must not exceed the request.
                        let datagram = packet.encode(match self.get_kind(&packet) {
                            Some(RequestKind::Page) => MAX_DATAGRAM_BYTES,
                            _ => PADDED_DATAGRAM_BYTES,
                        });
                        self.socket.send_datagram(&node.client_address, &datagram);
                        self.next_datagram.get_or_insert_with(|| self.socket.receive_datagram());
                        continue;
                    }
                    let protocol = (operation.priority_token.as_ref()).and_then(|token| {
                        token.prove_connection(&packet, operation.estimate_time())
                    });
                    let (url, body) = (build_url(&node.client_address), packet.encode(0));
                    (
                        carrier,
                        self.connections.post_with_protocol(&url, body, protocol),
                        vec![packet],
                    )
                }
            };
            let requests = packets.iter().map(|it| (it.operator, it.get_id())).collect();
            let has_only_downloads =
                packets.iter().all(|it| self.get_kind(it) == Some(RequestKind::Download));
            self.posts.push(Post { carrier, requests, has_only_downloads, response });
        }
        counts != (self.posts.len(), self.next_datagram.is_some())
    }

    fn predict_response_time(&self, request: &RelayRequest) -> ResponseTime {
        let is_for_document =
            |packet| self.get_kind(packet).is_some_and(RequestKind::is_for_document);
        // A write's replies may wait for a lease.
        let is_large = |packet: &RequestPacket| {
            self.scheduler.deliveries[packet.operator.to_offset()].is_large(packet.get_id())
        };
        // A relay answers a download from its own copy, and one reply ends the request.
        if request.reply_count == 0
            || request.reply_count == 1 && request.packets.iter().any(is_for_document)
        {
            ResponseTime::Immediate
        } else if self.scheduler.conditions.has_relay_ranges
            && usize::from(request.reply_count) >= THRESHOLD
            && !request.packets.iter().any(is_large)
        {
            ResponseTime::Round
        } else {
            ResponseTime::Unknown
        }
    }

    fn get_kind(&self, packet: &RequestPacket) -> Option<RequestKind> {
        self.scheduler.deliveries[packet.operator.to_offset()].get_kind(packet.get_id())
    }

    /// Passes everything that has arrived to the deliveries.
    fn receive(&mut self, operation: &Operation, context: &mut Context<'_>) {
        for count in 1..=MAX_DATAGRAM_BATCH_SIZE {
            let Some(future) = &mut self.next_datagram else { break };
            let Poll::Ready(datagram) = future.poll_unpin(context) else { break };
            *future = self.socket.receive_datagram();
            if let Ok(packet) = ReplyPacket::decode(&datagram) {
                self.handle_packet(operation, Carrier::Datagram, packet);
            }
            if count == MAX_DATAGRAM_BATCH_SIZE {
                context.waker().wake_by_ref();
            }
        }
        for mut post in std::mem::take(&mut self.posts) {
            match post.response.poll_unpin(context) {
                Poll::Ready(response) => self.handle_response(operation, &post, response),
                Poll::Pending => self.posts.push(post),
            }
        }
        self.scheduler.update_conditions(operation.get_monotonic_time());
    }

    fn handle_response(
        &mut self,
        operation: &Operation,
        post: &Post,
        response: Result<Vec<u8>, CarrierError>,
    ) {
        self.has_sent |= !response.as_ref().is_err_and(CarrierError::is_unsent);
        let packets = response.and_then(|bytes| decode_response(post.carrier, &bytes));
        let error = packets.as_ref().err().map(|error| match post.carrier {
            Carrier::Relay => format!("the relay failed: {error}"),
            _ => error.to_string(),
        });
        let (mut has_reply, now) = (false, operation.get_monotonic_time());
        for &(operator, id) in &post.requests {
            self.scheduler.deliveries[operator.to_offset()].finish_post(post.carrier, id);
        }
        // A relay could otherwise have the client verify any number of documents.
        for packet in packets.unwrap_or_default().into_iter().take(post.requests.len()) {
            has_reply |= self.handle_packet(operation, post.carrier, packet);
        }
        for &(operator, id) in post.requests.iter().filter(|_| has_reply || error.is_some()) {
            let delivery = &mut self.scheduler.deliveries[operator.to_offset()];
            if delivery.find_half(id) == Some(0) {
                continue;
            }
            let age = delivery.handle_response(now, post.carrier, id, error.as_deref());
            if let Some(age) = age.filter(|_| error.is_some()) {
                operation.get_platform().report_reply(operator, age, error.as_deref());
            }
        }
    }

    /// Returns whether `packet` is an operator's reply to an outstanding request.
    fn handle_packet(
        &mut self,
        operation: &Operation,
        carrier: Carrier,
        packet: ReplyPacket,
    ) -> bool {
        let (id, now) = (packet.id, operation.get_monotonic_time());
        let owners = self.scheduler.list_operators(|it| it.expects_packet(id));
        let Some(operator) = owners.iter().next() else { return false };
        let Scheduler { deliveries, conditions, .. } = &mut self.scheduler;
        let delivery = &mut deliveries[operator.to_offset()];
        let open = |reply: &_| operation.channels.lock().open_reply(id, reply);
        // Release 0.4.1 cannot decode a half. It has then not seen the write.
        if let ReplyBody::Sealed(reply) = &packet.body
            && delivery.find_half(id).is_some()
            && open(reply).is_some_and(|reply| is_invalid_request(&reply))
        {
            operation.channels.lock().refuses_halves[operator.to_offset()] = true;
            delivery.discard_halves(now);
            return true;
        }
        let kind = delivery.get_kind(id);
        let output = delivery.handle_packet(now, carrier, packet, conditions, open);
        operation.channels.lock().round_trips = conditions.round_trips;
        if operation.client.config.transport.is_none() || carrier == Carrier::Datagram {
            operation.client.routes.lock()[operator.to_offset()].clone_from(&delivery.route);
        }
        match output {
            Some(Output::Reply(id, _, reply)) if kind == Some(RequestKind::Probe) => {
                self.handle_probe_reply(operation, id, &reply);
            }
            Some(Output::Reply(id, _, reply)) if kind == Some(RequestKind::Page) => {
                if self.handle_sealed_page(operation, (operator, id), &reply) {
                    self.events.push_back(DriverEvent::Reply(operator, id, reply));
                }
                return true;
            }
            Some(Output::Page(id, page)) => {
                self.handle_unsealed_page(operation, (operator, id), page)
            }
            Some(Output::Hint(..)) if kind == Some(RequestKind::Page) => {
                self.download_whole_document(operation, id)
            }
            Some(Output::Reply(id, duration, reply)) => {
                operation.get_platform().report_reply(operator, duration, None);
                self.events.push_back(DriverEvent::Reply(operator, id, reply));
                self.cancel_unsealed_downloads(operator);
                return true;
            }
            Some(Output::Hint(_, hint @ (Hint::Overloaded | Hint::RateLimited))) => {
                self.events.push_back(DriverEvent::Shed(operator, hint));
            }
            Some(Output::Hint(node, Hint::UnknownKey)) if !self.detect_new_route(operation) => {
                match kind {
                    Some(RequestKind::Probe) => self.replace_probe(operation, id),
                    _ => self.queue_download(operation, (operator, node), DownloadKind::Unsealed),
                }
            }
            Some(Output::Document(id, bytes)) => {
                if let Ok(document) = decode(&bytes) {
                    operation.client.shared.record_unsealed_document(operator, &document);
                }
                let is_new = self.detect_new_route(operation);
                self.handle_document(operator, is_new, now);
                // A relay may serve an old document.
                if is_new || carrier != Carrier::Relay {
                    self.scheduler.deliveries[operator.to_offset()].cancel_request(id);
                }
            }
            _ => {}
        }
        false
    }

    /// Returns whether the client has a newer route, and then makes the pending requests due.
    fn detect_new_route(&mut self, operation: &Operation) -> bool {
        let is_new = operation.has_newer_cluster();
        if is_new {
            self.scheduler
                .deliveries
                .iter_mut()
                .flat_map(|it| &mut it.pending)
                .for_each(|it| it.send_time = None);
            self.events.push_back(DriverEvent::NewRoute);
        }
        is_new
    }
}

/// Returns the carriers that the configuration allows for a request.
fn list_carriers(operation: &Operation, fits_datagram: bool) -> PerCarrier<bool> {
    let has_relay = operation.client.config.relay.is_some();
    match operation.client.config.transport {
        None => [has_relay, fits_datagram, true],
        Some(Carrier::Relay) => [has_relay, false, false],
        Some(Carrier::Datagram) => [false, fits_datagram, !fits_datagram],
        Some(Carrier::Https) => [false, false, true],
    }
}

fn build_packet((operator, node): (OperatorIndex, NodeId), body: RequestBody) -> RequestPacket {
    RequestPacket { operator, node, cookie: None, priority: None, body }
}

fn build_sealed_packet(
    operation: &Operation,
    target: (OperatorIndex, NodeId),
    sealed: SealedRequest,
) -> RequestPacket {
    let mut packet = build_packet(target, RequestBody::Sealed(sealed));
    let token = operation.priority_token.as_ref();
    packet.priority = token.and_then(|it| it.prove(&packet, operation.estimate_time()));
    packet
}

fn is_invalid_request(reply: &[u8]) -> bool {
    decode(reply).is_ok_and(|it: Reply| matches!(it.result, Err(Refusal::InvalidRequest(_))))
}

fn build_url(address: &str) -> String {
    ["https://", address, PACKET_PATH].concat()
}

/// The error quotes the start of a body that is not a packet, such as a proxy's error page.
fn decode_response(carrier: Carrier, body: &[u8]) -> Result<Vec<ReplyPacket>, CarrierError> {
    let packets = match carrier {
        Carrier::Relay => RelayResponse::decode(body).map(|response| response.0),
        _ => ReplyPacket::decode(body).map(|packet| vec![packet]),
    };
    packets.map_err(|_| {
        let text = String::from_utf8_lossy(&body[..body.len().min(120)]);
        let prefix = "the response is not a packet of version 2: ";
        CarrierError([prefix, &sanitize_text(text.trim())].concat())
    })
}
