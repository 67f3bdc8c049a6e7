//! The one entry point for the packets of every carrier.
//!
//! Each refusal comes as early as it can: the limits that need no plaintext and the overload queue
//! precede the key exchange.

mod cookies;
mod priorities;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use splitpass_protocol::Timestamp;
use splitpass_protocol::message::{Refusal, Reply, Request};
use splitpass_protocol::transport::{
    Hint, ReplyBody, ReplyPacket, RequestBody, RequestId, RequestPacket,
};

pub(crate) use self::cookies::Cookies;
pub(crate) use self::priorities::Priorities;
use crate::monitoring::{PacketResult, RequestKind};
use crate::overload::{Admission, Job, Level, Rank, Verdict};
use crate::rate_limit::Excess;
use crate::server::Server;

/// The most requests in progress, apart from those that complete an operation. They accumulate
/// only while the disk or another node stalls.
pub(crate) const MAX_NEW_REQUEST_COUNT: usize = 1 << 15;

/// Where a packet came from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    /// The address whose limits apply.
    pub(crate) address: IpAddr,
    pub(crate) class: SourceClass,
}

/// Why the node believes a source address. Each class has budgets of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum SourceClass {
    /// A datagram without a cookie: the address may be forged.
    Unvalidated,
    /// A datagram with a cookie, or a TCP connection.
    Validated,
    /// A listed relay reported the address.
    Relayed,
}

/// Takes a packet's reply, or `None` for silence.
pub(crate) trait Responder: FnOnce(Option<ReplyPacket>) + Send + 'static {}

impl<F: FnOnce(Option<ReplyPacket>) + Send + 'static> Responder for F {}

impl Server {
    /// Serves or refuses `packet` on the calling worker, and calls `respond` once.
    ///
    /// An admitted request runs to completion, whatever happens to its carrier.
    pub(crate) fn submit_packet(
        self: &Arc<Self>,
        packet: RequestPacket,
        origin: Origin,
        respond: impl Responder,
    ) {
        self.submit_admitted_packet(packet, origin, None, respond);
    }

    /// As [`Self::submit_packet`]. With an `admission`, the packet does not wait in the queue.
    pub(crate) fn submit_admitted_packet(
        self: &Arc<Self>,
        packet: RequestPacket,
        origin: Origin,
        admission: Option<Admission>,
        respond: impl Responder,
    ) {
        let has_channel = matches!(&packet.body, RequestBody::Sealed(sealed) if self.node.count_channel_packet(sealed));
        if let Err(excess) = self.check_packet_limits(&packet, origin, has_channel) {
            return respond(self.refuse_excess(packet.get_id(), origin, excess));
        }
        self.schedule_packet(packet, origin, has_channel, admission, respond);
    }

    /// Serves or sheds a packet that has passed [`Self::check_packet_limits`].
    pub(crate) fn schedule_packet(
        self: &Arc<Self>,
        packet: RequestPacket,
        origin: Origin,
        has_channel: bool,
        admission: Option<Admission>,
        respond: impl Responder,
    ) {
        if has_channel || admission.is_some() {
            return self.spawn_request(packet, origin, admission, respond);
        }
        let (server, rank) = (Arc::clone(self), self.rank_packet(&packet, origin));
        self.overload.enqueue(Job::for_packet(rank, move |verdict| match verdict {
            Verdict::Serve(admission) => {
                server.spawn_request(packet, origin, Some(admission), respond);
            }
            Verdict::Shed => {
                let hint = server.select_shedding_hint(rank, origin);
                respond(server.refuse_packet(packet.get_id(), origin, PacketResult::Shed, hint));
            }
        }));
    }

    pub(crate) fn check_packet_limits(
        &self,
        packet: &RequestPacket,
        origin: Origin,
        has_channel: bool,
    ) -> Result<(), Excess> {
        let Some(limiter) = &self.rate_limiter else { return Ok(()) };
        match packet.body {
            RequestBody::Sealed(_) if has_channel => limiter.admit_channel_packet(origin),
            RequestBody::Sealed(_) => limiter.admit_key_exchange(origin),
            RequestBody::GetCluster(_) => limiter.admit_unsealed_request(origin),
        }
    }

    fn rank_packet(&self, packet: &RequestPacket, origin: Origin) -> Rank {
        let (time, is_retry) = (self.node.get_time(), packet.get_id().counter > 0);
        let level = match origin.class {
            _ if self.has_priority(packet, time) => Level::Token,
            SourceClass::Unvalidated if self.overload.is_flooded() => Level::Unvalidated,
            _ if is_retry => self.overload.select_retry_level(),
            _ => Level::Ordinary,
        };
        match &packet.body {
            RequestBody::Sealed(sealed) => self.overload.rank_tag(level, sealed.shedding_tag, time),
            RequestBody::GetCluster(_) => Rank::draw(level),
        }
        .with_retry(is_retry)
    }

    /// Without a backlog the order does not matter, so the token is neither checked nor charged.
    fn has_priority(&self, packet: &RequestPacket, time: Timestamp) -> bool {
        let has_priority = packet.priority.is_some()
            && (packet.operator, packet.node) == (self.config.operator, self.config.node)
            && self.overload.has_backlog()
            && self.priorities.admit(packet, time);
        if has_priority {
            self.metrics.priority_packets.inc();
        }
        has_priority
    }

    fn select_shedding_hint(&self, rank: Rank, origin: Origin) -> Option<Hint> {
        if self.overload.can_afford_cookie(rank) {
            return Some(Hint::Cookie(self.cookies.issue(origin.address)));
        }
        // A relay responds only after three hints, and one message of its link carries many.
        let is_relayed = origin.class == SourceClass::Relayed;
        (is_relayed || self.overload.can_afford_hint(rank, self.config.operator))
            .then_some(Hint::Overloaded)
    }

    /// An unvalidated source gets a cookie, because someone else may have used its budget.
    pub(crate) fn refuse_excess(
        &self,
        id: RequestId,
        origin: Origin,
        excess: Excess,
    ) -> Option<ReplyPacket> {
        let hint = match origin.class {
            SourceClass::Unvalidated => (excess == Excess::Limited || !self.overload.is_shedding())
                .then(|| Hint::Cookie(self.cookies.issue(origin.address))),
            _ => (excess == Excess::Limited).then_some(Hint::RateLimited),
        };
        self.refuse_packet(id, origin, PacketResult::RateLimited, hint)
    }

    fn refuse_packet(
        &self,
        id: RequestId,
        origin: Origin,
        result: PacketResult,
        hint: Option<Hint>,
    ) -> Option<ReplyPacket> {
        self.metrics.record_packet(origin.class, result);
        hint.map(|hint| ReplyPacket { id, body: ReplyBody::Hint(hint) })
    }

    fn spawn_request(
        self: &Arc<Self>,
        packet: RequestPacket,
        origin: Origin,
        admission: Option<Admission>,
        respond: impl Responder,
    ) {
        let server = Arc::clone(self);
        tokio::spawn(async move {
            let _in_flight = server.shutdown.track_request();
            let serve = |request| server.serve_request(&packet, request, origin, admission);
            let reply = server.node.handle_packet(&packet, serve).await;
            let result = match reply.as_ref().map(|reply| &reply.body) {
                Some(ReplyBody::Hint(Hint::UnknownKey)) => {
                    server.rate_limiter.iter().for_each(|limiter| limiter.record_refusal(origin));
                    PacketResult::UnknownKey
                }
                Some(ReplyBody::Hint(Hint::Overloaded)) => PacketResult::Shed,
                Some(ReplyBody::Hint(_)) => PacketResult::RateLimited,
                _ => PacketResult::Served,
            };
            server.metrics.record_packet(origin.class, result);
            respond(reply);
        });
    }

    /// `admission` is `None` for a packet that skipped the queue because it named a channel.
    async fn serve_request(
        self: &Arc<Self>,
        packet: &RequestPacket,
        mut request: Request,
        origin: Origin,
        mut admission: Option<Admission>,
    ) -> Result<Reply, Hint> {
        let RequestBody::Sealed(sealed) = &packet.body else { return Err(Hint::UnknownKey) };
        if admission.is_none() && !self.node.is_continuation(sealed, &request) {
            let rank = self.rank_packet(packet, origin);
            admission = Some(self.overload.wait_for_turn(rank).await.ok_or(Hint::Overloaded)?);
        }
        let (kind, start_time) = (RequestKind::from(&request), Instant::now());
        if let Some(limiter) = &self.rate_limiter
            && let Err(refusal) =
                limiter.admit_request(origin, &sealed.encapsulated_key, &mut request)
        {
            if origin.class == SourceClass::Unvalidated {
                return Err(Hint::Cookie(self.cookies.issue(origin.address)));
            }
            let reply = self.node.build_reply(Err(refusal));
            self.metrics.record_request(kind, &reply, start_time.elapsed());
            return Ok(reply);
        }
        if let (Some(Admission::Marginal), Request::Start(start)) = (admission, &request) {
            request = Request::Reserve(start.clone());
        }
        let _permit = (kind.begins_operation())
            .then(|| self.new_requests.try_acquire().ok_or(Hint::Overloaded))
            .transpose()?;
        let is_authorization = kind == RequestKind::Authorize
            || matches!(&request, Request::Finish(finish) if finish.expiry.is_some());
        let reply = if kind.is_first_round() && !self.shutdown.admit_start() {
            self.node.build_reply(Err(Refusal::NotReady("the node is shutting down".to_owned())))
        } else {
            self.node.handle_request(request).await
        };
        if is_authorization && reply.result.is_ok() {
            self.overload.expect_write(origin.address);
        }
        self.metrics.record_request(kind, &reply, start_time.elapsed());
        Ok(reply)
    }
}

impl RequestKind {
    /// Returns whether the request begins a login, a registration or a reset.
    fn is_first_round(self) -> bool {
        matches!(self, Self::Start | Self::Authorize)
    }

    /// The others free guess budget or complete a write, which may wait for a lease.
    fn begins_operation(self) -> bool {
        !matches!(self, Self::Finish | Self::Release | Self::Confirm | Self::Write)
    }
}
