//! The delivery of requests to one operator, as a state machine without I/O.
//!
//! A request starts on the first [`Carrier`] that can take it, and silence or an error adds the
//! next. Only a reply that opens ends it, so nothing else can change more than routes and timing.

mod request;
mod timing;

use std::time::Duration;

use splitpass_protocol::NodeId;
use splitpass_protocol::cluster::UpdatesPage;
use splitpass_protocol::transport::{
    Hint, ReplyBody, ReplyPacket, RequestBody, RequestId, RequestPacket,
};

pub use self::request::RequestKind;
use self::request::{Request, Schedule, State};
use super::conditions::{Conditions, ConnectionPolicy, PerCarrier};
use super::route::Route;
use super::timers::*;
use crate::Carrier::{self, Datagram, Https, Relay};

/// A cookie causes an immediate retransmission only of a datagram that was sent at most this often.
const MAX_COOKIE_COUNT: u32 = 3;

/// What the caller knows about its latest request to one operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reachability {
    /// The request has its reply.
    #[default]
    Idle,
    /// The request may be replaced from `due_time` on.
    Pending { due_time: Duration },
    /// Every carrier was tried, the last has failed, and the others had time.
    Unreachable,
}

/// What a packet means to the caller.
pub enum Output<R> {
    /// The request's identifier, the time since it was submitted, and the opened reply.
    Reply(RequestId, Duration, R),
    Hint(NodeId, Hint),
    /// The answer to an unsealed request, which anyone may have written.
    Document(RequestId, Vec<u8>),
    /// The same for a page of updates.
    Page(RequestId, Option<UpdatesPage>),
}

/// A request that is due on one carrier.
pub(super) struct Transmission {
    pub carrier: Carrier,
    pub packet: RequestPacket,
    /// Present if `packet` is the second half of a write.
    pub first_half: Option<RequestPacket>,
    /// Whether a relay should wait for the reply: the packet is new, and the operator is not silent.
    pub is_awaited: bool,
}

/// The requests of one phase of an operation to one operator. All times are monotonic.
pub struct Delivery {
    pub route: Route,
    /// The carriers for requests that fit a datagram, and for the others.
    allowed: [PerCarrier<bool>; 2],
    /// Requests use the allowed carriers up to the first from this one on.
    fallback: Carrier,
    /// When the silence began or `fallback` last changed.
    pub fallback_time: Duration,
    /// When the phase began.
    start_time: Duration,
    requests: Vec<Request>,
    pub pending: Option<Pending>,
    /// The carrier of the last reply.
    pub reply_carrier: Option<Carrier>,
    /// The last request that was answered on another carrier than by datagram.
    overtaken_id: Option<RequestId>,
    /// Whether a datagram has brought a reply, even one that another carrier had overtaken.
    has_datagram_reply: bool,
    avoids_relay: bool,
    /// Whether the last packet, or before any the route's last reply, came without the relay.
    has_direct_packet: bool,
    /// This operator's position, from 1, among those whose connections show if hints are forged.
    pub(super) probe_number: Option<u32>,
    /// When the scheduler last added HTTPS.
    pub(super) connection_time: Option<Duration>,
    /// Whether a retry waits until another operator has answered its own.
    pub(super) defers_retry: bool,
    /// Whether the pending request is a claim, whose loss would leave entries at other operators.
    pub has_claim: bool,
    pub silence: Silence,
}

/// The latest awaited request, until its reply.
#[derive(Clone, Copy)]
pub struct Pending {
    /// `None` if it could not be sealed.
    pub id: Option<RequestId>,
    /// `None` once it is obsolete, and so due at once.
    pub send_time: Option<Duration>,
    /// How many requests directly before it have timed out.
    pub timeout_count: u32,
    /// When the first of the consecutive unanswered requests was submitted.
    pub silent_since: Duration,
}

/// What has happened since the operator's last reply. Anyone on the path can cause all of it.
#[derive(Default)]
pub struct Silence {
    /// The latest error or hint of the last carrier in use.
    pub error: Option<String>,
    pub has_connection_failed: bool,
    pub is_shed: PerCarrier<bool>,
    /// When an awaited request first used the last allowed carrier, outside congestion.
    pub last_carrier_time: Option<Duration>,
    /// The node and the time of the last connection for a request that fits a datagram.
    connection: Option<(NodeId, Duration)>,
    /// The last of the carriers that awaited requests have used, and when they first did.
    newest_carrier: Option<(Carrier, Duration)>,
    /// Whether a hint has arrived that only a running node sends.
    pub has_hint: bool,
}

impl Delivery {
    pub fn new(route: Route, allowed: [PerCarrier<bool>; 2], now: Duration) -> Self {
        Self {
            fallback: route.get_carrier(now),
            fallback_time: now,
            start_time: now,
            has_direct_packet: route.get_carrier(now) != Relay,
            route,
            allowed,
            requests: Vec::new(),
            pending: None,
            reply_carrier: None,
            overtaken_id: None,
            has_datagram_reply: false,
            avoids_relay: false,
            probe_number: None,
            connection_time: None,
            defers_retry: false,
            has_claim: false,
            silence: Silence::default(),
        }
    }

    /// Takes over a request. Without a `packet`, it only becomes due for a retry.
    pub fn submit_request(
        &mut self,
        now: Duration,
        kind: RequestKind,
        packet: Option<RequestPacket>,
        is_large: bool,
        conditions: &Conditions,
    ) {
        if self.pending.is_none() {
            self.fallback_time = now;
        }
        if kind == RequestKind::Awaited {
            let timeout_count = (self.pending)
                .filter(|it| it.send_time.is_some() && self.get_due_time(conditions) <= Some(now))
                .map_or(0, |it| it.timeout_count + 1);
            self.has_claim = false;
            let silent_since = self.pending.map_or(now, |it| it.silent_since);
            let id = packet.as_ref().map(RequestPacket::get_id);
            self.pending = Some(Pending { id, send_time: Some(now), timeout_count, silent_since });
        }
        for other in self.requests.iter_mut().filter(|it| !it.kind.is_for_document()) {
            other.is_superseded |= kind == RequestKind::Awaited;
        }
        self.requests.extend(packet.map(|packet| Request {
            kind,
            packet,
            is_large,
            halves: None,
            is_superseded: false,
            submit_time: now,
            schedules: Default::default(),
        }));
    }

    /// Returns whether a packet with `id` is for [`Self::handle_packet`].
    pub fn expects_packet(&self, id: RequestId) -> bool {
        self.find_request(id).is_some() || self.overtaken_id == Some(id)
    }

    /// Handles a packet from any source. `open` authenticates a sealed reply.
    pub fn handle_packet<R>(
        &mut self,
        now: Duration,
        carrier: Carrier,
        ReplyPacket { id, body }: ReplyPacket,
        conditions: &mut Conditions,
        open: impl FnOnce(&[u8]) -> Option<R>,
    ) -> Option<Output<R>> {
        let Some(index) = self.find_request(id) else {
            // A node answers all copies of a request after one disk sync, so the faster carrier can lose.
            if let (Datagram, ReplyBody::Sealed(reply)) = (carrier, &body)
                && self.route.get_carrier(now) == Https
                && open(reply).is_some()
            {
                self.route.record_carrier(now, Datagram);
                self.record_datagram(now);
            }
            return None;
        };
        self.has_direct_packet = carrier != Relay;
        let is_shed = matches!(body, ReplyBody::Hint(Hint::Overloaded | Hint::RateLimited));
        if carrier == Https && !is_shed {
            (conditions.has_connected, self.silence.connection) = (true, None);
        }
        let is_last_carrier = self.select_carrier(&self.requests[index]) == Some(carrier);
        let request = &mut self.requests[index];
        let (is_first_half, id) = (request.find_half(id) == Some(0), request.packet.get_id());
        let (node, schedule) = (request.packet.node, &mut request.schedules[carrier as usize]);
        match body {
            ReplyBody::Sealed(reply) => {
                let Some(reply) = open(&reply) else {
                    self.bypass_faulty_relay(now, carrier);
                    return None;
                };
                if request.kind.is_passive() {
                    let age = now - self.requests.remove(index).submit_time;
                    return Some(Output::Reply(id, age, reply));
                }
                // After a loss the sample is too long, which only delays later retransmissions.
                if let Some(time) = schedule.first_time.filter(|_| !request.is_large) {
                    let average = &mut self.route.round_trips[carrier as usize];
                    *average = Some(add_sample(*average, now - time));
                    let longest = &mut conditions.round_trips[carrier as usize];
                    *longest = (*longest).max(Some(add_sample(None, now - time)));
                    if !(carrier == Https && self.has_datagram_reply) {
                        self.route.record_carrier(now, carrier);
                    }
                }
                match carrier {
                    Datagram => self.record_datagram(now),
                    _ => self.overtaken_id = Some(id),
                }
                (self.reply_carrier, self.silence) = (Some(carrier), Silence::default());
                self.pending.take_if(|pending| pending.id == Some(id));
                Some(Output::Reply(id, now - self.requests.remove(index).submit_time, reply))
            }
            _ if request.is_superseded || schedule.count == 0 => None,
            ReplyBody::Cluster(bytes) if request.kind == RequestKind::Download => {
                schedule.state = State::Stopped;
                Some(Output::Document(id, bytes))
            }
            ReplyBody::ClusterUpdates(page)
                if matches!(request.packet.body, RequestBody::GetClusterUpdates(..)) =>
            {
                self.requests.remove(index);
                Some(Output::Page(id, page))
            }
            ReplyBody::Cluster(_) | ReplyBody::ClusterUpdates(_) => None,
            ReplyBody::Hint(hint @ Hint::Cookie(cookie)) if carrier == Datagram => {
                self.route.record_cookie(node, cookie);
                self.silence.has_hint |= !request.kind.is_passive();
                if schedule.count <= MAX_COOKIE_COUNT {
                    schedule.state = State::Due;
                    // A cookie with each retry must not postpone a rationed connection forever.
                    if !conditions.has_datagram_path {
                        self.fallback_time = now;
                    }
                }
                Some(Output::Hint(node, hint))
            }
            // A relay may give up on it, because it has no reply.
            ReplyBody::Hint(_) if is_first_half => None,
            ReplyBody::Hint(hint) if request.kind.is_passive() => {
                schedule.state = State::Stopped;
                (!is_shed).then_some(Output::Hint(node, hint))
            }
            ReplyBody::Hint(hint) => {
                self.silence.has_hint |= hint != Hint::Unreachable;
                conditions.has_shed_datagram |= is_shed && carrier == Datagram;
                conditions.has_datagram_path |= conditions.has_shed_datagram;
                schedule.state = State::Stopped;
                if matches!((hint, carrier), (Hint::TooLarge, Datagram)) {
                    (request.is_large, request.halves) = (true, None);
                }
                self.silence.is_shed[carrier as usize] |= is_shed;
                if is_last_carrier {
                    self.silence.error = Some(hint.to_string());
                    self.silence.has_connection_failed = false;
                }
                // An honest relay fetches a large reply by HTTPS.
                if hint == Hint::TooLarge {
                    self.bypass_faulty_relay(now, carrier);
                }
                (is_last_carrier || matches!(hint, Hint::UnknownKey))
                    .then_some(Output::Hint(node, hint))
            }
        }
    }

    /// Handles the end of an HTTP request that has not answered `id`: an `error`, or a relay's
    /// response with other replies. Returns the request's age at its first failure on the last carrier.
    pub fn handle_response(
        &mut self,
        now: Duration,
        carrier: Carrier,
        id: RequestId,
        error: Option<&str>,
    ) -> Option<Duration> {
        let index = self.find_request(id).filter(|it| !self.requests[*it].is_superseded)?;
        if error.is_some() && self.select_carrier(&self.requests[index]) == Some(carrier) {
            self.silence.error = error.map(str::to_owned);
            self.silence.has_connection_failed = carrier == Https;
        }
        let is_last = self.iter_carriers(&self.requests[index]).last() == Some(carrier);
        let Request { kind, submit_time, schedules, .. } = &mut self.requests[index];
        let schedule =
            Some(&mut schedules[carrier as usize]).filter(|it| it.state != State::Stopped)?;
        schedule.state = if error.is_some() { State::Failed } else { State::Late };
        schedule.first_time = None;
        (is_last && schedule.count == 1 && *kind == RequestKind::Awaited)
            .then(|| now - *submit_time)
    }

    /// Adds the carriers that are due.
    pub fn handle_timeout(&mut self, now: Duration, conditions: &Conditions) {
        while let Some((_, fallback)) = self.get_fallback(conditions).filter(|it| it.0 <= now) {
            (self.fallback, self.fallback_time) = (fallback, now);
        }
        if self.is_congested(conditions) {
            // Hints may keep requests from the operator, so its silence proves nothing.
            self.silence.last_carrier_time = None;
        }
    }

    /// Returns the next transmission that is due.
    pub(super) fn poll_transmit(
        &mut self,
        now: Duration,
        conditions: &Conditions,
    ) -> Option<Transmission> {
        let (_, index, carrier) = self.iter_transmissions(conditions).find(|it| it.0 <= now)?;
        let is_last = self.iter_carriers(&self.requests[index]).last() == Some(carrier);
        if is_last
            && self.requests[index].kind == RequestKind::Awaited
            && !self.is_congested(conditions)
        {
            self.silence.last_carrier_time.get_or_insert(now);
        }
        let fits_datagrams = self.requests[index].fits_datagrams();
        let Request { kind, packet, halves, submit_time, schedules, .. } =
            &mut self.requests[index];
        if *kind == RequestKind::Awaited
            && self.silence.newest_carrier.is_none_or(|it| it.0 < carrier)
        {
            self.silence.newest_carrier = Some((carrier, now));
        }
        let (mut first_half, mut packet) = match halves.as_deref().filter(|_| carrier != Https) {
            Some([first, second]) => (Some(first.clone()), second.clone()),
            None => (None, packet.clone()),
        };
        let schedule = &mut schedules[carrier as usize];
        let is_new = schedule.count == 0;
        let first_time = if is_new { Some(now) } else { schedule.first_time };
        let (count, is_in_flight) = (schedule.count + 1, carrier != Datagram);
        *schedule =
            Schedule { state: State::Sent, count, first_time, last_time: now, is_in_flight };
        match carrier {
            Datagram => {
                packet.cookie = self.route.get_cookie(packet.node);
                first_half.iter_mut().for_each(|half| half.cookie = packet.cookie);
            }
            Https if fits_datagrams && !kind.is_passive() => {
                self.silence.connection = Some((packet.node, now))
            }
            Relay | Https => {}
        }
        let is_silent = self.pending.is_some_and(|it| it.silent_since < *submit_time);
        let is_awaited = is_new && !is_silent && !kind.is_for_document();
        Some(Transmission { carrier, packet, first_half, is_awaited })
    }

    /// Returns when to call [`Self::handle_timeout`] and [`Self::poll_transmit`] next.
    pub fn poll_timeout(&self, conditions: &Conditions) -> Option<Duration> {
        let times = self.iter_transmissions(conditions).map(|it| it.0);
        times.chain(self.get_fallback(conditions).map(|it| it.0)).min()
    }

    /// Returns when the caller may replace the pending request. A shed request backs off further.
    pub fn get_due_time(&self, conditions: &Conditions) -> Option<Duration> {
        let Pending { send_time, timeout_count, .. } = self.pending?;
        let mut timeout = back_off(REQUEST_TIMEOUT, timeout_count, 4 * REQUEST_TIMEOUT);
        let is_shed = self.silence.is_shed.contains(&true);
        if is_shed && matches!(conditions.connection_policy, ConnectionPolicy::Scheduled(_)) {
            // Few logins need more than a quorum, and their retries cost less than their connections.
            timeout = REQUEST_TIMEOUT;
        } else if is_shed || self.is_congested(conditions) {
            let factor = 1 + u32::from(timeout_count > 0);
            timeout = add_jitter(timeout * factor, conditions.jitter);
        }
        let Some(send_time) = send_time else { return Some(Duration::ZERO) };
        let mut due_time = send_time + timeout;
        // A long backoff must not outlast the operation, whose overload may have ended.
        let deadline = self.get_deadline(conditions);
        let lead = LAST_RETRY_LEAD.min(conditions.timeout / 5);
        if send_time + 2 * lead <= deadline {
            due_time = due_time.min(deadline - lead);
        }
        // A retry could not leave before the relay's response, which may well have the reply.
        if self.awaits_only_relay() {
            due_time = due_time.max(self.get_relay_timeout(conditions));
        }
        Some(due_time)
    }

    pub(super) fn get_deadline(&self, conditions: &Conditions) -> Duration {
        self.start_time.saturating_add(conditions.get_phase_timeout())
    }

    pub fn get_reachability(&self, now: Duration, conditions: &Conditions) -> Reachability {
        let Some((pending, due_time)) = self.pending.zip(self.get_due_time(conditions)) else {
            return Reachability::Idle;
        };
        match self.silence.has_connection_failed && now >= pending.silent_since + UNREACHABLE_DELAY
        {
            true => Reachability::Unreachable,
            false => Reachability::Pending { due_time },
        }
    }

    /// Sends later requests directly, if the last reply came through the relay. A relay can provoke
    /// some sealed refusals, and would win the race against another carrier.
    pub fn avoid_relay(&mut self) {
        if self.reply_carrier == Some(Relay) {
            (self.avoids_relay, self.fallback) = (true, self.fallback.max(Datagram));
        }
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        self.requests.retain(|request| request.packet.get_id() != id);
    }

    /// Lets the write `id` travel as `halves`, whose replies count as its own.
    pub fn add_halves(&mut self, id: RequestId, halves: [RequestPacket; 2]) {
        if let Some(index) = self.find_request(id) {
            self.requests[index].halves = Some(Box::new(halves));
        }
    }

    /// Returns 0 if `id` is that of a write's first half, and 1 for the second.
    pub fn find_half(&self, id: RequestId) -> Option<usize> {
        self.requests.iter().find_map(|request| request.find_half(id))
    }

    /// Sends each write whole, because the node has refused a half.
    pub fn discard_halves(&mut self, now: Duration) {
        for request in &mut self.requests {
            if request.halves.take().is_some() {
                request.schedules[..Https as usize].fill(Schedule::default());
            }
        }
        self.fallback_time = now;
    }

    pub fn get_kind(&self, id: RequestId) -> Option<RequestKind> {
        self.find_request(id).map(|index| self.requests[index].kind)
    }

    /// Returns whether the request `id` or its reply exceeds a datagram.
    pub fn is_large(&self, id: RequestId) -> bool {
        self.find_request(id).is_some_and(|index| self.requests[index].is_large)
    }

    /// Returns whether requests go to the node by HTTPS from the start.
    pub fn needs_connection(&self) -> bool {
        self.fallback == Https
            || self.allowed[0][..Https as usize] == [false; 2]
            || self.reply_carrier == Some(Https)
    }

    /// Records that the HTTP request that carried `id` has ended, with or without its reply.
    pub fn finish_post(&mut self, carrier: Carrier, id: RequestId) {
        if let Some(index) = self.find_request(id) {
            self.requests[index].schedules[carrier as usize].is_in_flight = false;
        }
    }

    /// Returns whether an HTTP request carries `id`, or will without having failed before.
    pub fn expects_response(&self, id: RequestId) -> bool {
        self.find_request(id).map(|index| &self.requests[index]).is_some_and(|request| {
            self.iter_carriers(request).any(|carrier| {
                let Schedule { state, is_in_flight, .. } = request.schedules[carrier as usize];
                let is_planned = matches!(
                    (carrier, state),
                    (_, State::Due | State::Late) | (Relay | Datagram, State::Sent)
                );
                is_in_flight || is_planned && !request.is_superseded
            })
        })
    }

    /// Returns whether the latest awaited request has its reply.
    pub fn is_settled(&self) -> bool {
        self.pending.is_none() && self.reply_carrier.is_some()
    }

    /// Returns whether a datagram may still get a reply.
    pub fn awaits_datagram(&self) -> bool {
        self.requests.iter().any(|it| it.schedules[Datagram as usize].state == State::Sent)
    }

    /// Returns whether the pending request has gone to the relay alone, and may have reached the node.
    pub fn awaits_only_relay(&self) -> bool {
        let index = self.pending.and_then(|pending| self.find_request(pending.id?));
        index.map(|it| self.requests[it].schedules).is_some_and(|[relay, datagram, https]| {
            relay.count > 0 && relay.state != State::Stopped && datagram.count + https.count == 0
        })
    }

    pub fn find_request(&self, id: RequestId) -> Option<usize> {
        self.requests.iter().position(|it| it.packet.get_id() == id || it.find_half(id).is_some())
    }

    /// Returns whether the last carrier that needs no connection to the operator had a shedding hint.
    pub(super) fn is_shed(&self) -> bool {
        self.silence.is_shed
            [if self.allowed[0][Datagram as usize] { Datagram } else { Relay } as usize]
    }

    /// Returns whether a datagram from the node shows that its silence is an overload.
    pub(super) fn is_overloaded(&self, conditions: &Conditions) -> bool {
        self.silence.is_shed[Datagram as usize]
            || conditions.has_shed_datagram && self.has_datagram_reply
    }

    pub(super) fn has_recent_datagram(&self, now: Duration) -> bool {
        self.allowed[0][Datagram as usize] && self.route.has_recent_datagram(now)
    }

    /// Adds HTTPS to the carriers of this phase's requests.
    pub(super) fn add_connection(&mut self, now: Duration) {
        (self.fallback, self.fallback_time, self.connection_time) = (Https, now, Some(now));
        self.has_datagram_reply = false;
    }

    /// Records a sealed datagram, after which further requests need no connection.
    fn record_datagram(&mut self, now: Duration) {
        (self.route.datagram_time, self.has_datagram_reply) = (Some(now), true);
        self.fallback = self.fallback.min(Datagram);
    }

    /// Adds the next carrier if `carrier`, which has delivered an invalid packet, is the relay.
    fn bypass_faulty_relay(&mut self, now: Duration, carrier: Carrier) {
        if carrier == Relay && self.fallback == Relay {
            (self.fallback, self.fallback_time) = (Datagram, now);
        }
    }

    fn is_congested(&self, conditions: &Conditions) -> bool {
        conditions.is_congested && self.reply_carrier.is_none()
    }

    fn iter_carriers(&self, request: &Request) -> impl Iterator<Item = Carrier> + use<> {
        let allowed = self.allowed[usize::from(!request.fits_datagrams())];
        Carrier::ALL.into_iter().filter(move |carrier| allowed[*carrier as usize])
    }

    /// Returns the last carrier that `request` uses now.
    fn select_carrier(&self, request: &Request) -> Option<Carrier> {
        let carrier = self.iter_carriers(request).find(|carrier| *carrier >= self.fallback);
        carrier.or_else(|| self.iter_carriers(request).last())
    }
}

impl Reachability {
    pub fn get_due_time(self) -> Option<Duration> {
        if let Self::Pending { due_time } = self { Some(due_time) } else { None }
    }
}
