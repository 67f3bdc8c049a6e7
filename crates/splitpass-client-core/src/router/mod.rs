//! Delivery of sealed requests: the choice of carriers, retransmission and hints.
//!
//! A request starts on the first carrier that can take it, in the order of [`Carrier`]. Silence, an
//! error or a hint adds the next one. Only a reply that opens ends a delivery, so nothing else can
//! change more than routes and timing. `docs/internals/transport.md` explains the timers.

mod cache;
mod channels;
mod receive;
mod transmit;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use splitpass_crypto::Zeroizing;
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{Hint, RequestBody, RequestId, RequestPacket};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

pub(crate) use self::cache::RouteCache;
pub(crate) use self::channels::Channels;
pub(crate) use self::transmit::preconnect;
use self::transmit::{is_allowed, select_carrier};
use crate::operation::Operation;
use crate::{Carrier, CarrierError, Carriers, PlatformFuture};

/// How long an operator is silent before a failed connection marks it as unreachable.
const UNREACHABLE_DELAY: Duration = Duration::from_millis(1500);
/// The longest encoded request that fits a datagram together with its header, cookie, priority proof
/// and tag.
const MAX_DATAGRAM_REQUEST_BYTES: usize = splitpass_protocol::transport::MAX_DATAGRAM_BYTES - 176;

/// The outstanding requests of one phase of an operation.
pub(crate) struct Router {
    /// The operators that get a channel in the operation's key exchange.
    operators: OperatorSet,
    deliveries: Vec<Delivery>,
    delivery_count: u32,
    states: [OperatorState; OPERATOR_COUNT],
    events: VecDeque<RouterEvent>,
    posts: Vec<Post>,
    socket: Option<Arc<dyn Carriers>>,
    next_datagram: Option<PlatformFuture<Vec<u8>>>,
    timer: Option<(Duration, PlatformFuture<()>)>,
}

/// How a request relates to the others to its operator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestKind {
    /// Ends the retransmission of earlier requests, whose replies still count.
    Awaited,
    /// Is retransmitted until the next [`Self::Awaited`] request, which it must not overtake.
    Notification,
    /// Asks for `cluster.json`, which does not fit a datagram.
    Document,
}

/// What the phase does while the router runs. Only a phase that waits needs more routes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// It needs no further reply now. Datagrams are still retransmitted.
    Idle,
    /// Its result is known, and it wants late replies.
    Lingering,
    Waiting,
}

/// Each number is one that [`Router::send`] returned.
pub(crate) enum RouterEvent {
    /// The operator's encoded reply.
    Reply(OperatorIndex, u32, Zeroizing<Vec<u8>>),
    /// The operator seems to shed the request, by this hint or by its silence beside another
    /// operator's. The datagram is not retransmitted, and its reply may still follow.
    Shed(OperatorIndex, u32, Option<Hint>),
    /// The client has newer keys or addresses than the operation.
    NewRoute,
}

/// Why the latest request to an operator has no reply. Anyone on the path can cause these.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum RouteError {
    #[error(transparent)]
    Hint(Hint),
    #[error(transparent)]
    Https(CarrierError),
    #[error("the relay failed: {0}")]
    Relay(CarrierError),
    #[error("cluster.json lists no transport key")]
    NoTransportKey,
    #[error("the transport is limited to a relay, but none is configured")]
    NoRelay,
}

#[derive(Default)]
struct OperatorState {
    /// The last carrier that its requests use from the start. It never decreases within a phase.
    carrier: Option<Carrier>,
    error: Option<RouteError>,
    has_replied: bool,
    /// Whether its last reply came through the relay, and whether later requests avoid the relay.
    is_relayed: bool,
    avoids_relay: bool,
    /// Whether a datagram has had a shedding hint since its last reply.
    is_shedding: bool,
    /// The same for a packet through the relay.
    is_shedding_by_relay: bool,
    /// The earliest time of another connection for a request that fits a datagram.
    next_connection_time: Duration,
    /// See [`Router::get_last_carrier_time`].
    last_carrier_time: Option<Duration>,
}

/// One request until its reply opens. All times are monotonic.
struct Delivery {
    sequence: u32,
    kind: RequestKind,
    packet: RequestPacket,
    /// The index in [`Channels`], or `None` for an unsealed request.
    channel: Option<usize>,
    /// Whether the request or its reply does not fit a datagram.
    is_large: bool,
    is_superseded: bool,
    send_time: Duration,
    /// `send_time` of the first of the consecutive unanswered requests to the operator.
    silent_since: Duration,
    /// The last carrier in use, and since when it is.
    carrier: Carrier,
    carrier_time: Duration,
    /// Whether `carrier` has failed, so that the next one need not wait for a timeout.
    has_failed: bool,
    /// Whether a cookie has arrived since the last datagram.
    has_new_cookie: bool,
    /// In the order of [`Carrier`].
    schedules: [Schedule; 3],
}

/// The transmissions of one request on one carrier.
#[derive(Clone, Copy)]
struct Schedule {
    count: u32,
    first_time: Duration,
    /// [`Duration::MAX`] if none is planned.
    next_time: Duration,
}

/// An HTTP request in flight.
struct Post {
    carrier: Carrier,
    send_time: Duration,
    /// The deliveries in it.
    sequences: Vec<u32>,
    /// Whether the time until its response is a round trip.
    is_sample: bool,
    response: PlatformFuture<Result<Vec<u8>, CarrierError>>,
}

impl Router {
    pub fn new(operators: OperatorSet) -> Self {
        Self {
            operators,
            deliveries: Vec::new(),
            delivery_count: 0,
            states: Default::default(),
            events: VecDeque::new(),
            posts: Vec::new(),
            socket: None,
            next_datagram: None,
            timer: None,
        }
    }

    /// Seals the encoded `request` for `node`, and returns its number. [`Self::poll_event`] sends it.
    pub fn send(
        &mut self,
        operation: &Operation,
        (operator, node): (OperatorIndex, NodeId),
        request: &[u8],
        kind: RequestKind,
    ) -> u32 {
        let sealed = operation.channels.lock().seal_request(
            operation,
            self.operators,
            (operator, node),
            request,
        );
        match sealed {
            Some((channel, sealed)) => {
                let is_large =
                    kind == RequestKind::Document || request.len() > MAX_DATAGRAM_REQUEST_BYTES;
                let body = RequestBody::Sealed(sealed);
                self.add_delivery(operation, (operator, node), body, Some(channel), kind, is_large);
            }
            None => {
                self.states[operator.to_offset()].error = Some(RouteError::NoTransportKey);
                self.fetch_document(operation, (operator, node));
                self.delivery_count += 1;
            }
        }
        self.delivery_count
    }

    /// Asks `node` for `cluster.json` without a seal, unless the client has just asked its operator.
    /// Returns whether it did.
    pub fn fetch_document(
        &mut self,
        operation: &Operation,
        (operator, node): (OperatorIndex, NodeId),
    ) -> bool {
        let is_due = operation.client.shared.begin_unsealed_fetch(operator);
        if is_due {
            let id = RequestId {
                channel: operation.client.shared.platform.generate_bytes(),
                counter: 0,
            };
            let (body, kind) = (RequestBody::GetCluster(id), RequestKind::Document);
            self.add_delivery(operation, (operator, node), body, None, kind, true);
        }
        is_due
    }

    /// Transmits what is due and returns the next event, or `None` from `wake_time` on.
    ///
    /// Nothing is transmitted while an event is ready, so that one relay request carries a round.
    pub fn poll_event(
        &mut self,
        operation: &Operation,
        context: &mut Context<'_>,
        urgency: Urgency,
        wake_time: Duration,
    ) -> Poll<Option<RouterEvent>> {
        loop {
            if self.events.is_empty() {
                self.receive(operation, context);
            }
            if let Some(event) = self.events.pop_front() {
                return Poll::Ready(Some(event));
            }
            let now = operation.get_monotonic_time();
            // The caller may act on its timer, and then needs no retransmission.
            let urgency = if wake_time <= now { Urgency::Idle } else { urgency };
            let (post_count, had_socket) = (self.posts.len(), self.socket.is_some());
            let time = self.transmit(operation, urgency, now).min(wake_time);
            if self.posts.len() > post_count
                || self.socket.is_some() != had_socket
                || !self.events.is_empty()
            {
                continue;
            }
            if wake_time <= now {
                return Poll::Ready(None);
            }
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
            std::task::ready!(sleep.poll_unpin(context));
            self.timer = None;
        }
    }

    /// Returns whether no request awaits a reply.
    pub fn is_idle(&self) -> bool {
        self.events.is_empty() && self.deliveries.is_empty()
    }

    /// Restarts the timeouts after which outstanding requests get another carrier.
    pub fn postpone_rerouting(&mut self, now: Duration) {
        self.deliveries.iter_mut().for_each(|delivery| delivery.carrier_time = now);
    }

    /// Sends later requests to `operator` directly, if its last reply came through the relay.
    ///
    /// A relay can provoke some sealed refusals, and would win the race against another carrier.
    pub fn avoid_relay(&mut self, operator: OperatorIndex) {
        let state = &mut self.states[operator.to_offset()];
        if state.is_relayed {
            (state.avoids_relay, state.carrier) =
                (true, state.carrier.max(Some(Carrier::Datagram)));
        }
    }

    /// Returns the latest error since the last reply of `operator`.
    pub fn get_error(&self, operator: OperatorIndex) -> Option<&RouteError> {
        self.states[operator.to_offset()].error.as_ref()
    }

    /// Returns whether a datagram to `operator` has had a shedding hint since its last reply.
    pub fn is_shedding(&self, operator: OperatorIndex) -> bool {
        self.states[operator.to_offset()].is_shedding
    }

    /// Returns whether fewer than three operators have replied, and a datagram was shed or three
    /// operators that shed through the relay have also refused a connection.
    ///
    /// Silence then more likely means shedding than loss or blocked UDP: a flooded node sends hints
    /// for only a part of what it sheds.
    pub fn is_overloaded(&self) -> bool {
        let is_refusing = |state: &&OperatorState| {
            state.is_shedding_by_relay && matches!(state.error, Some(RouteError::Https(_)))
        };
        (self.states.iter().any(|state| state.is_shedding)
            || self.states.iter().filter(is_refusing).count() >= THRESHOLD)
            && !self.has_three_replies()
    }

    /// Returns whether three operators shed datagrams, of which one is honest.
    pub fn has_three_hints(&self) -> bool {
        self.states.iter().filter(|state| state.is_shedding).count() >= THRESHOLD
    }

    /// Returns the status of an operator that has not replied.
    pub fn describe_silence(&self, operator: OperatorIndex) -> String {
        self.get_error(operator).map_or("no reply".to_owned(), |error| format!("no reply: {error}"))
    }

    /// Returns when an awaited request to `operator` first used the last allowed carrier, unless
    /// a reply has arrived since. Silence before that may be the fault of a relay or of UDP.
    pub fn get_last_carrier_time(&self, operator: OperatorIndex) -> Option<Duration> {
        self.states[operator.to_offset()].last_carrier_time
    }

    /// Returns whether every carrier was tried, the last has failed, and the others had time.
    pub fn is_unreachable(&self, operator: OperatorIndex, now: Duration) -> bool {
        matches!(self.get_error(operator), Some(RouteError::Https(_)))
            && self.deliveries.iter().any(|delivery| {
                delivery.is_latest(operator) && now >= delivery.silent_since + UNREACHABLE_DELAY
            })
    }

    fn has_three_replies(&self) -> bool {
        self.states.iter().filter(|state| state.has_replied).count() >= THRESHOLD
    }

    /// Returns whether further packets to `operator` would probably only add to an overload.
    fn is_congested(&self, operator: OperatorIndex) -> bool {
        self.is_overloaded() && !self.states[operator.to_offset()].has_replied
    }

    fn add_delivery(
        &mut self,
        operation: &Operation,
        (operator, node): (OperatorIndex, NodeId),
        body: RequestBody,
        channel: Option<usize>,
        kind: RequestKind,
        is_large: bool,
    ) {
        self.delivery_count += 1;
        let now = operation.get_monotonic_time();
        let (mut silent_since, mut carrier_time) = (now, now);
        for other in self.deliveries.iter_mut().filter(|it| it.packet.operator == operator) {
            if kind == RequestKind::Awaited && other.is_latest(operator) {
                (silent_since, carrier_time) = (other.silent_since, other.carrier_time);
            }
            other.is_superseded |= match other.kind {
                RequestKind::Document => kind == RequestKind::Document,
                _ => kind == RequestKind::Awaited,
            };
        }
        let is_congested = self.is_congested(operator);
        let state = &mut self.states[operator.to_offset()];
        if is_congested {
            state.carrier = state.carrier.min(Some(Carrier::Datagram));
        }
        let cached_carrier = *(state.carrier)
            .get_or_insert_with(|| operation.client.routes.lock().get_carrier(operator, now));
        let Some(carrier) = select_carrier(operation, is_large, cached_carrier) else {
            state.error = Some(RouteError::NoRelay);
            return;
        };
        let schedules = Carrier::ALL.map(|other| {
            let is_avoided = other == Carrier::Relay && state.avoids_relay;
            let is_used = other == carrier
                || other < carrier && !is_avoided && is_allowed(operation, is_large, other);
            Schedule {
                count: 0,
                first_time: now,
                next_time: if is_used { now } else { Duration::MAX },
            }
        });
        let mut packet = RequestPacket { operator, node, cookie: None, priority: None, body };
        if let Some(token) = &operation.priority_token {
            packet.priority = token.prove(&packet, operation.estimate_time());
        }
        self.deliveries.push(Delivery {
            sequence: self.delivery_count,
            kind,
            packet,
            channel,
            is_large,
            is_superseded: false,
            send_time: now,
            silent_since,
            carrier,
            carrier_time,
            has_failed: false,
            has_new_cookie: false,
            schedules,
        });
        self.record_carrier(operation, self.deliveries.len() - 1, now);
    }

    /// Records that the delivery at `index` has begun to use its carrier.
    fn record_carrier(&mut self, operation: &Operation, index: usize, now: Duration) {
        let Delivery { kind, carrier, is_large, packet, .. } = &self.deliveries[index];
        if *kind == RequestKind::Awaited
            && select_carrier(operation, *is_large, Carrier::Https) == Some(*carrier)
        {
            self.states[packet.operator.to_offset()].last_carrier_time.get_or_insert(now);
        }
    }
}

impl Delivery {
    /// Returns whether this is the latest awaited request to `operator`.
    fn is_latest(&self, operator: OperatorIndex) -> bool {
        self.packet.operator == operator && self.kind == RequestKind::Awaited && !self.is_superseded
    }

    fn get_schedule(&mut self, carrier: Carrier) -> &mut Schedule {
        &mut self.schedules[carrier as usize]
    }
}

impl Schedule {
    /// Records a transmission, and plans the next after `timeout`, which doubles each time.
    fn record_transmission(&mut self, now: Duration, timeout: Duration) {
        if self.count == 0 {
            self.first_time = now;
        }
        self.next_time = now + timeout * (1 << self.count.min(5));
        self.count += 1;
    }
}
