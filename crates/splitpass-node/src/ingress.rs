//! The way of a packet from any carrier through [admission](crate::admission) to its reply.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use splitpass_protocol::message::{Reply, Request};
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, MAX_WRITE_DATAGRAM_BYTES, ReplyBody, ReplyPacket, RequestBody,
    RequestPacket,
};

use crate::Node;
use crate::admission::{
    Admission, Arrival, Load, Now, Origin, PacketResult, Permit, Rank, Rejection, SourceClass,
    Verdict,
};
use crate::endpoint::Channel;

/// Background work yields while jobs wait longer than this on average. It exceeds the wait for a batch.
const MAX_MEAN_DELAY: Duration = Duration::from_millis(10);

/// Work that waits in the queue of the [`Ingress`] `I`. It must not block.
pub type Job<I> = Box<dyn FnOnce(&Arc<I>, Verdict) + Send>;

/// Takes a packet's reply, or `None` for silence. It is called once.
pub trait Responder: FnOnce(Option<ReplyPacket>) + Send + 'static {}

impl<F: FnOnce(Option<ReplyPacket>) + Send + 'static> Responder for F {}

/// A node's driver. It provides the first methods, and passes its packets to the others.
///
/// It must call [`Self::wake_workers`] after it has submitted packets.
pub trait Ingress: Send + Sync + Sized + 'static {
    /// Returns the node.
    fn get_node(&self) -> &Arc<Node>;

    /// Returns the node's limits and queue.
    fn get_admission(&self) -> &Admission<Job<Self>>;

    /// Makes that worker call [`Self::run_pass`] until it returns `false`.
    fn wake_worker(&self, worker_index: usize);

    /// Counts what became of a packet.
    fn record_packet(&self, class: SourceClass, result: PacketResult);

    /// Counts a request that is over its source's limit.
    fn record_refusal(&self, _request: &Request, _reply: &Reply) {}

    /// Calls [`Node::handle_request`] for a request that has passed every limit.
    fn serve_request(&self, request: Request) -> impl Future<Output = Result<Reply, Hint>> + Send;

    /// Takes a client's datagram, which has waited for `age` in the socket.
    fn submit_datagram(
        self: &Arc<Self>,
        bytes: &[u8],
        address: IpAddr,
        age: Duration,
        send: impl FnOnce(Vec<u8>) + Send + 'static,
    ) {
        let packet = (bytes.len() <= MAX_WRITE_DATAGRAM_BYTES)
            .then(|| RequestPacket::decode(bytes).ok())
            .flatten()
            .filter(|it| bytes.len() <= MAX_DATAGRAM_BYTES || bytes.len() == it.encode(0).len());
        // `cluster.json` never fits, so no client asks for it this way.
        let Some(packet) = packet.filter(|it| !matches!(it.body, RequestBody::GetCluster(_)))
        else {
            return self.record_packet(SourceClass::Unvalidated, PacketResult::Malformed);
        };
        let (admission, now) =
            (self.get_admission(), self.get_node().environment.get_monotonic_time());
        let origin = admission.identify_datagram(address, packet.cookie, now);
        let max_length = if origin.class == SourceClass::Validated {
            MAX_DATAGRAM_BYTES
        } else {
            bytes.len().min(MAX_DATAGRAM_BYTES)
        };
        let cookie = admission.issue_cookie(address, now);
        let respond = move |reply: Option<ReplyPacket>| {
            let Some(reply) = reply else { return };
            let mut bytes = reply.encode();
            if bytes.len() > max_length {
                let hint = if bytes.len() > MAX_DATAGRAM_BYTES {
                    Hint::TooLarge
                } else {
                    Hint::Cookie(cookie)
                };
                bytes = ReplyPacket { body: ReplyBody::Hint(hint), ..reply }.encode();
            }
            if bytes.len() <= max_length {
                send(bytes);
            }
        };
        self.submit_packet(packet, origin, Some(age), |_| true, respond);
    }

    /// Queues or refuses `packet`. An admitted request runs to completion, whatever happens to its carrier.
    ///
    /// `admit_carrier` is a limit of the whole carrier, of which a source's refused packets take nothing.
    fn submit_packet(
        self: &Arc<Self>,
        packet: RequestPacket,
        origin: Origin,
        datagram_age: Option<Duration>,
        admit_carrier: impl FnOnce(&mut Rank) -> bool,
        respond: impl Responder,
    ) {
        let node = self.get_node();
        let arrival =
            Arrival { origin, datagram_age, has_channel: node.count_channel_packet(&packet) };
        let mut rank = self.get_admission().admit_packet(&packet, arrival, node.get_now());
        if rank.as_mut().is_ok_and(|rank| !admit_carrier(rank)) {
            rank =
                Err(Rejection { result: PacketResult::RateLimited, hint: Some(Hint::RateLimited) });
        }
        let is_ranked = !arrival.has_channel;
        let job =
            move |ingress: &Arc<Self>, verdict: Verdict| match verdict {
                Ok(permit) => {
                    let permit = is_ranked.then_some(permit);
                    let task = serve_packet(Arc::clone(ingress), packet, origin, permit, respond);
                    ingress.get_node().environment.spawn(Box::pin(task));
                }
                Err(rejection) => {
                    ingress.record_packet(origin.class, rejection.result);
                    respond(rejection.hint.map(|hint| ReplyPacket {
                        id: packet.get_id(),
                        body: ReplyBody::Hint(hint),
                    }));
                }
            };
        match rank {
            Ok(rank) => self.enqueue_job(rank, origin, Box::new(job)),
            Err(rejection) => job(self, Err(rejection)),
        }
    }

    /// Adds `job` to the queue.
    fn enqueue_job(self: &Arc<Self>, rank: Rank, origin: Origin, job: Job<Self>) {
        let now = self.get_node().environment.get_monotonic_time();
        if let Some((job, verdict)) = self.get_admission().enqueue(rank, origin, job, now) {
            job(self, verdict);
        }
    }

    /// Wakes as many workers as the queue needs, and slows background work if they are too few.
    fn wake_workers(&self) {
        let now = self.get_node().environment.get_monotonic_time();
        while let Some(worker_index) = self.get_admission().poll_worker(now) {
            self.wake_worker(worker_index);
        }
        let Load { counts, is_overloaded, .. } = self.get_admission().get_load();
        let is_slow = counts.total_delay > MAX_MEAN_DELAY.mul_f64(counts.served_count as f64);
        self.get_node().set_backlogged(is_overloaded || is_slow);
    }

    /// Begins a worker's next jobs, and returns whether there were any. Their tasks must run before the next call.
    fn run_pass(self: &Arc<Self>, worker_index: usize) -> bool {
        let now = self.get_node().environment.get_monotonic_time();
        let jobs = self.get_admission().take_pass(worker_index, now);
        let has_jobs = !jobs.is_empty();
        jobs.into_iter().for_each(|(job, verdict)| job(self, verdict));
        has_jobs
    }
}

impl Node {
    /// Returns the time for [`Admission`].
    pub fn get_now(&self) -> Now {
        Now { monotonic_time: self.environment.get_monotonic_time(), wall_time: self.get_time() }
    }
}

/// `permit` is `None` for a packet that came first only because it names a channel.
async fn serve_packet<I: Ingress>(
    ingress: Arc<I>,
    packet: RequestPacket,
    origin: Origin,
    permit: Option<Permit>,
    respond: impl Responder,
) {
    let (ingress, packet, node) = (&ingress, &packet, ingress.get_node());
    let serve = async |mut request: Request, channel: Arc<Channel>| {
        let permit = match permit {
            Some(permit) => permit,
            None if channel.is_continuation(packet.get_id().counter, &request) => {
                Permit { needs_reservation: false }
            }
            None => wait_in_queue(ingress, packet, origin).await?,
        };
        if !channel.spend_credit(&request) {
            let (admission, now) = (ingress.get_admission(), node.environment.get_monotonic_time());
            let source_permit = match admission.admit_request(origin, &request, now) {
                Ok(permit) => permit,
                Err(_) if origin.class == SourceClass::Unvalidated => {
                    return Err(Some(Hint::Cookie(admission.issue_cookie(origin.address, now))));
                }
                Err(refusal) => {
                    let reply = node.build_reply(Err(refusal));
                    ingress.record_refusal(&request, &reply);
                    return Ok(reply);
                }
            };
            channel.grant_credits(&request);
            if let Request::Start(start) = &request
                && (permit.needs_reservation || source_permit.needs_reservation)
            {
                request = Request::Reserve(start.clone());
            }
        }
        let request = node.join_write_halves(packet, request).await.ok_or(None)?;
        let is_authorization = match &request {
            Request::Finish(finish) => finish.expiry.is_some(),
            other => matches!(other, Request::Authorize(_)),
        };
        let reply = ingress.serve_request(request).await?;
        if is_authorization && reply.result.is_ok() {
            ingress.get_admission().expect_write(origin.address);
        }
        Ok(reply)
    };
    let reply = node.answer_packet(packet, serve).await;
    let result = match reply.as_ref().map(|reply| &reply.body) {
        Some(ReplyBody::Hint(Hint::UnknownKey)) => {
            ingress
                .get_admission()
                .record_invalid_packet(origin, node.environment.get_monotonic_time());
            PacketResult::UnknownKey
        }
        Some(ReplyBody::Hint(Hint::Overloaded)) => PacketResult::Shed,
        Some(ReplyBody::Hint(_)) => PacketResult::RateLimited,
        _ => PacketResult::Served,
    };
    ingress.record_packet(origin.class, result);
    respond(reply);
}

/// Queues a packet again whose request begins a new operation on an old channel.
async fn wait_in_queue<I: Ingress>(
    ingress: &Arc<I>,
    packet: &RequestPacket,
    origin: Origin,
) -> Result<Permit, Hint> {
    let arrival = Arrival { origin, datagram_age: None, has_channel: false };
    let rank = ingress.get_admission().rank_packet(packet, arrival, ingress.get_node().get_now());
    let (sender, receiver) = oneshot::channel();
    ingress.enqueue_job(rank, origin, Box::new(|_, verdict| _ = sender.send(verdict)));
    ingress.wake_workers();
    receiver.await.ok().and_then(Result::ok).ok_or(Hint::Overloaded)
}
