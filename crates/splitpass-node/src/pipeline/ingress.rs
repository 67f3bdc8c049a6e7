//! What a node's driver provides, and the way of a packet from any carrier into the queue.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::message::{Reply, Request};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, MAX_WRITE_DATAGRAM_BYTES, ReplyBody, ReplyPacket, RequestBody,
    RequestPacket,
};

use super::Responder;
use super::pass::{self, Job, JobKind, QueuedPacket};
use crate::Node;
use crate::admission::{
    Admission, Arrival, Load, Origin, PacketResult, Rank, Rejection, SourceClass, Verdict,
};

/// Background work yields while jobs wait longer than this on average. It exceeds the wait for a batch.
const MAX_MEAN_DELAY: Duration = Duration::from_millis(10);

/// A node's driver. It provides the first methods, and passes its packets to the others.
///
/// It must call [`Self::wake_workers`] after it has submitted packets.
pub trait Ingress: Send + Sync + Sized + 'static {
    /// What the driver keeps while a request is in progress.
    type RequestState: Send;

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

    /// Begins a request that has passed every limit, or refuses it.
    fn begin_request(&self, request: &Request) -> Result<Self::RequestState, Hint>;

    /// Returns the reply to a request that has begun, if the driver answers it in place of the node.
    fn intercept_request(&self, _request: &Request) -> Option<BoxFuture<'static, Reply>> {
        None
    }

    /// Ends a request, just before its reply leaves.
    fn end_request(&self, _state: Self::RequestState, _reply: &Reply) {}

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
        let channel = node.channels.find_packet_channel(&packet);
        let has_channel = channel.as_ref().is_some_and(|channel| channel.count_packet());
        let arrival = Arrival { origin, datagram_age, has_channel };
        let mut rank = self.get_admission().admit_packet(&packet, arrival, node.get_now());
        if rank.as_mut().is_ok_and(|rank| !admit_carrier(rank)) {
            rank =
                Err(Rejection { result: PacketResult::RateLimited, hint: Some(Hint::RateLimited) });
        }
        let (channel, respond) = (channel.filter(|_| has_channel), Box::new(respond));
        let packet = QueuedPacket { packet, origin, channel, respond };
        match rank {
            Ok(rank) => Job(JobKind::Packet(Box::new(packet))).enqueue(self, rank, origin),
            Err(rejection) => packet.reject(&**self, rejection),
        }
    }

    /// Adds work of the driver's own to the queue. `job` must not block.
    fn enqueue_job(
        self: &Arc<Self>,
        rank: Rank,
        origin: Origin,
        job: impl FnOnce(&Arc<Self>, Verdict) + Send + 'static,
    ) {
        Job(JobKind::Callback(Box::new(job))).enqueue(self, rank, origin);
    }

    /// Wakes as many workers as the queue needs, and slows background work if they are too few.
    fn wake_workers(&self) {
        let now = self.get_node().environment.get_monotonic_time();
        while let Some(worker_index) = self.get_admission().poll_worker(now) {
            self.wake_worker(worker_index);
        }
        let Load { counts, is_overloaded, is_ranked, .. } = self.get_admission().get_load();
        if is_ranked {
            self.get_admission()
                .set_unreachable_operators(list_unreachable_operators(self.get_node()));
        }
        let is_slow = counts.total_delay > MAX_MEAN_DELAY.mul_f64(counts.served_count as f64);
        self.get_node().set_backlogged(is_overloaded || is_slow);
    }

    /// Serves a worker's next jobs, and returns whether there were any. The tasks that it spawns
    /// must get a turn before the next call.
    fn run_pass(self: &Arc<Self>, worker_index: usize) -> bool {
        let now = self.get_node().environment.get_monotonic_time();
        let jobs = self.get_admission().take_pass(worker_index, now);
        let has_jobs = !jobs.is_empty();
        pass::serve_jobs(self, jobs);
        has_jobs
    }
}

fn list_unreachable_operators(node: &Node) -> OperatorSet {
    let is_unreachable = |operator: &OperatorIndex| {
        let (reachable_count, count) = node.ownership.links.count_nodes(*operator);
        reachable_count < count
    };
    node.operator.iter_peers().filter(is_unreachable).collect()
}
