//! The packets that wait for one node's replies. No sockets and no clock.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use splitpass_protocol::transport::link::{
    BATCH_CAPACITY_BYTES, ForwardedPacket, group_packets, measure_packet,
};
use splitpass_protocol::transport::{Hint, ReplyBody, RequestId};

use super::path::{Path, Route, Transmission};
use crate::metrics::LinkCounters;
use crate::round::{Reply, Waiter};

/// The most unanswered packets of one node. The oldest are evicted, so that packets which never get a
/// reply keep no others out.
pub(super) const MAX_PENDING_COUNT: usize = 8192;
/// The most replies of one node that wait to be fetched. The oldest is evicted.
const MAX_LATE_REPLY_COUNT: usize = 8192;
/// How long a late reply is kept, and how long one is awaited after the client's last request.
const LATE_REPLY_LIFETIME: Duration = Duration::from_secs(2);
/// The most requests that wait for one packet's reply. The oldest gets none.
const MAX_WAITER_COUNT: usize = 4;
/// How often pending packets are checked for timeouts.
pub(super) const TIMER_INTERVAL: Duration = Duration::from_millis(10);
/// The first retransmission allows this long for the node's work, beyond the round trip.
const SERVICE_TIME: Duration = Duration::from_millis(40);
/// A packet waits this long, beyond two round trips, for a node that is down to answer a probe.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct LinkState {
    pub(crate) path: Path,
    pending: HashMap<RequestId, Pending>,
    /// Pending packets to send at the next poll.
    send_queue: Vec<RequestId>,
    late_replies: HashMap<RequestId, Reply>,
    late_reply_times: VecDeque<(Duration, RequestId)>,
    next_timer_time: Duration,
    counters: LinkCounters,
}

struct Pending {
    packet: ForwardedPacket,
    waiters: Vec<Waiter>,
    first_submit_time: Duration,
    submit_time: Duration,
    progress: Progress,
    datagram_count: u32,
    has_large_reply: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Queued,
    /// Until there is a route.
    Held,
    Sent {
        retransmit_time: Duration,
    },
    Posted,
}

impl LinkState {
    pub(crate) fn new(path: Path, counters: LinkCounters) -> Self {
        Self {
            path,
            pending: HashMap::new(),
            send_queue: Vec::new(),
            late_replies: HashMap::new(),
            late_reply_times: VecDeque::new(),
            next_timer_time: Duration::ZERO,
            counters,
        }
    }

    pub(crate) fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub(crate) fn has_queued_packets(&self) -> bool {
        !self.send_queue.is_empty()
    }

    /// Makes `waiter` receive the reply to `packet`. A packet that is pending is not sent again.
    pub(crate) fn submit_packet(&mut self, packet: ForwardedPacket, waiter: Waiter, now: Duration) {
        let id = packet.packet.get_id();
        if let Some(reply) = self.late_replies.remove(&id) {
            self.counters.late_reply_fetched.inc();
            waiter.add_reply(reply);
            return;
        }
        if self.pending.len() >= MAX_PENDING_COUNT {
            self.evict_oldest_packets();
        }
        match self.pending.entry(id) {
            Entry::Occupied(mut entry) if entry.get().packet.packet.body == packet.packet.body => {
                let pending = entry.get_mut();
                pending.waiters.retain(Waiter::is_waiting);
                if pending.waiters.len() == MAX_WAITER_COUNT {
                    pending.waiters.remove(0);
                }
                pending.waiters.push(waiter);
                pending.submit_time = now;
            }
            Entry::Vacant(entry) => {
                entry.insert(Pending {
                    packet,
                    waiters: vec![waiter],
                    first_submit_time: now,
                    submit_time: now,
                    progress: Progress::Queued,
                    datagram_count: 0,
                    has_large_reply: false,
                });
                self.send_queue.push(id);
                self.counters.forwarded.inc();
            }
            Entry::Occupied(_) => _ = waiter.add_reply(Reply::from_hint(id, Hint::Unreachable)),
        }
    }

    /// Passes `reply` to the rounds that wait for it, or keeps it for the client's next request.
    pub(crate) fn receive_reply(&mut self, reply: Reply, now: Duration) {
        let id = reply.packet.id;
        let Entry::Occupied(mut entry) = self.pending.entry(id) else { return };
        if reply.packet.body == ReplyBody::Hint(Hint::TooLarge) {
            let pending = entry.get_mut();
            if !std::mem::replace(&mut pending.has_large_reply, true) {
                pending.progress = Progress::Queued;
                self.send_queue.push(id);
            }
            return;
        }
        self.counters.answered.inc();
        let is_delivered = entry.remove().deliver_reply(&reply);
        if !is_delivered && !reply.is_hint() && reply.permit.is_none() {
            if self.late_reply_times.len() == MAX_LATE_REPLY_COUNT {
                self.remove_oldest_late_reply();
            }
            self.late_replies.insert(id, reply);
            self.late_reply_times.push_back((now, id));
        }
    }

    /// Ends the packet of a [`Transmission::HttpsPacket`] if the response did not answer it.
    pub(crate) fn finish_post(&mut self, id: RequestId, is_large: bool) {
        if let Entry::Occupied(entry) = self.pending.entry(id)
            && entry.get().progress == Progress::Posted
            && entry.get().has_large_reply == is_large
        {
            self.counters.unreachable.inc();
            entry.remove().deliver_reply(&Reply::from_hint(id, Hint::Unreachable));
        }
    }

    /// Appends everything that is due to `output`, and returns when to poll again at the latest.
    pub(crate) fn poll_transmissions(
        &mut self,
        now: Duration,
        output: &mut Vec<Transmission>,
    ) -> Duration {
        self.path.poll_probes(now, !self.pending.is_empty(), output);
        if now >= self.next_timer_time {
            self.next_timer_time = now + TIMER_INTERVAL;
            self.check_timeouts(now);
        }
        self.send_queued_packets(now, output);
        match self.pending.is_empty() {
            true => self.path.get_next_probe_time(false),
            false => self.next_timer_time,
        }
    }

    fn check_timeouts(&mut self, now: Duration) {
        let is_expired = |time: Duration| time + LATE_REPLY_LIFETIME <= now;
        while self.late_reply_times.front().is_some_and(|(time, _)| is_expired(*time)) {
            self.remove_oldest_late_reply();
        }
        let route = self.path.get_route();
        let recovery_timeout = RECOVERY_TIMEOUT + 2 * self.path.get_round_trip_time();
        self.pending.retain(|&id, pending| {
            if route == Route::Down && pending.submit_time + recovery_timeout <= now {
                self.counters.unreachable.inc();
                pending.deliver_reply(&Reply::from_hint(id, Hint::Unreachable));
                return false;
            }
            // A packet for which no client waits is not sent again, so a slow node gets no more load.
            if !pending.waiters.iter().any(Waiter::is_waiting) && pending.progress != Progress::Held
            {
                return !is_expired(pending.submit_time);
            }
            let is_due = match pending.progress {
                Progress::Held => matches!(route, Route::Datagram(_) | Route::Https),
                Progress::Sent { retransmit_time } => retransmit_time <= now,
                Progress::Queued | Progress::Posted => false,
            };
            if is_due {
                pending.progress = Progress::Queued;
                self.send_queue.push(id);
            }
            true
        });
    }

    fn send_queued_packets(&mut self, now: Duration, output: &mut Vec<Transmission>) {
        let (route, mut packets) = (self.path.get_route(), Vec::new());
        let timeout = self.path.get_round_trip_time() * 5 / 4 + SERVICE_TIME;
        for id in self.send_queue.drain(..) {
            let Some(pending) = self.pending.get_mut(&id) else { continue };
            if pending.progress != Progress::Queued {
                continue;
            }
            let is_large = pending.has_large_reply;
            pending.progress = match route {
                Route::Connecting | Route::Down => Progress::Held,
                Route::Datagram(_)
                    if !is_large && measure_packet(&pending.packet) <= BATCH_CAPACITY_BYTES =>
                {
                    packets.push(pending.packet.clone());
                    self.counters.retransmitted.inc_by((pending.datagram_count > 0).into());
                    let factor = 1 << pending.datagram_count.min(4);
                    pending.datagram_count += 1;
                    Progress::Sent { retransmit_time: now + timeout * factor }
                }
                Route::Datagram(_) | Route::Https => {
                    let body = self.path.encode_batch(vec![pending.packet.clone()], is_large);
                    output.push(Transmission::HttpsPacket { id, body, is_large });
                    self.counters.posted.inc();
                    Progress::Posted
                }
            };
        }
        if let Route::Datagram(address) = route {
            for batch in group_packets(packets, BATCH_CAPACITY_BYTES) {
                output.push(Transmission::Datagram(address, self.path.encode_batch(batch, false)));
                self.counters.datagram.inc();
            }
        }
    }

    /// Evicts a quarter at once, so that the search for the oldest is rare.
    fn evict_oldest_packets(&mut self) {
        let entries = self.pending.iter().map(|(id, pending)| (pending.first_submit_time, *id));
        let mut entries: Vec<_> = entries.collect();
        for (_, id) in entries.select_nth_unstable(MAX_PENDING_COUNT / 4).0 {
            if let Some(pending) = self.pending.remove(id) {
                self.counters.queue_full.inc();
                pending.deliver_reply(&Reply::from_hint(*id, Hint::Overloaded));
            }
        }
        self.send_queue.retain(|id| self.pending.contains_key(id));
    }

    fn remove_oldest_late_reply(&mut self) {
        if let Some((_, id)) = self.late_reply_times.pop_front() {
            self.late_replies.remove(&id);
        }
    }
}

impl Pending {
    /// Returns whether `reply` is part of any response.
    fn deliver_reply(&self, reply: &Reply) -> bool {
        self.waiters.iter().filter(|waiter| waiter.add_reply(reply.clone())).count() > 0
    }
}
