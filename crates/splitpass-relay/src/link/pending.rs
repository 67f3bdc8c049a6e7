//! The packets that wait for one node's replies, and the replies that wait for a client's next
//! request. No sockets and no clock.
//!
//! The client is responsible for delivery. The link repeats a transmission at most once, and only if
//! its round needs the reply, because that repairs a loss sooner: see `journal/relay-link.md`.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use splitpass_protocol::transport::link::ForwardedPacket;
use splitpass_protocol::transport::{Hint, ReplyBody, RequestId};

use crate::metrics::LinkCounters;
use crate::round::{Reply, Waiter};

/// The oldest entry is evicted, so that packets which never get a reply keep no others out.
const MAX_ENTRY_COUNT: usize = 8192;
/// A link keeps this many entries even if the other links have used up the [`EntryBudget`].
const MIN_ENTRY_COUNT: usize = 16;
/// Bounds the timeout of a slow node. A node drops a request that has waited this long.
const MAX_SLOW_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after its last transmission a packet's reply can be fetched. It exceeds the revocation
/// lease, for which the reply to a write may wait.
const ENTRY_LIFETIME: Duration = Duration::from_secs(4);
/// The most requests that wait for one packet's reply. The oldest gets none.
const MAX_WAITER_COUNT: usize = 4;

/// Bounds the entries of all links together.
pub(crate) struct EntryBudget {
    count: AtomicUsize,
    max_count: usize,
}

/// One entry's part of an [`EntryBudget`].
struct EntryPermit(Arc<EntryBudget>);

pub(crate) struct PendingPackets {
    entries: HashMap<RequestId, Entry>,
    /// Each transmission within [`ENTRY_LIFETIME`], the oldest first.
    send_times: VecDeque<(Duration, RequestId)>,
    /// The datagram transmissions that [`Self::poll_lost_packets`] has yet to examine.
    recent_send_times: VecDeque<(Duration, RequestId)>,
    /// The moving average of the time until the reply to a first-round packet.
    reply_time: Duration,
    budget: Arc<EntryBudget>,
    counters: LinkCounters,
}

struct Entry {
    packet: ForwardedPacket,
    first_send_time: Duration,
    send_time: Duration,
    waiters: Vec<Waiter>,
    /// A reply that missed its response.
    late_reply: Option<Reply>,
    /// Whether the reply exceeds a datagram, so that an HTTPS request fetches it.
    has_large_reply: bool,
    _permit: EntryPermit,
}

impl EntryBudget {
    pub(crate) fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self { count: AtomicUsize::new(0), max_count })
    }

    fn acquire_permit(self: &Arc<Self>) -> EntryPermit {
        self.count.fetch_add(1, Relaxed);
        EntryPermit(Arc::clone(self))
    }

    fn is_exhausted(&self) -> bool {
        self.count.load(Relaxed) >= self.max_count
    }
}

impl Drop for EntryPermit {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Relaxed);
    }
}

impl PendingPackets {
    pub(crate) fn new(budget: Arc<EntryBudget>, counters: LinkCounters) -> Self {
        Self {
            entries: HashMap::new(),
            send_times: VecDeque::new(),
            recent_send_times: VecDeque::new(),
            reply_time: Duration::ZERO,
            budget,
            counters,
        }
    }

    pub(crate) fn count_unanswered(&self) -> usize {
        self.entries.values().filter(|entry| entry.late_reply.is_none()).count()
    }

    /// Makes `waiter` receive the reply to `packet`, and returns whether to send the packet.
    ///
    /// That is unnecessary if the reply is here, or if a copy was sent less than `timeout` ago. For
    /// HTTPS, which loses nothing, `timeout` is [`Duration::MAX`]. Nor is a first-round packet sent
    /// again if its request does not await it: the client only asks whether the reply has arrived.
    pub(super) fn add_packet(
        &mut self,
        packet: &ForwardedPacket,
        waiter: Waiter,
        timeout: Duration,
        now: Duration,
    ) -> bool {
        self.remove_old_entries(now);
        let timeout = self.extend_timeout(timeout);
        let id = packet.packet.get_id();
        match self.entries.get_mut(&id) {
            None => {
                let (packet, waiters) = (packet.clone(), vec![waiter]);
                let entry = Entry {
                    packet,
                    first_send_time: now,
                    send_time: now,
                    waiters,
                    late_reply: None,
                    has_large_reply: false,
                    _permit: self.budget.acquire_permit(),
                };
                self.entries.insert(id, entry);
            }
            Some(entry) if entry.packet.packet.body != packet.packet.body => {
                waiter.add_reply(Reply::from_hint(id, Hint::Unreachable));
                return false;
            }
            Some(entry) => {
                if let Some(reply) = entry.late_reply.take() {
                    self.counters.late_reply_fetched.inc();
                    self.entries.remove(&id);
                    waiter.add_reply(reply);
                    return false;
                }
                if entry.waiters.len() == MAX_WAITER_COUNT {
                    entry.waiters.remove(0);
                }
                let is_spare = id.counter == 0 && !waiter.is_awaited();
                entry.waiters.push(waiter);
                if is_spare || entry.has_large_reply || now - entry.send_time < timeout {
                    return false;
                }
                self.counters.retransmitted.inc();
                entry.send_time = now;
            }
        }
        self.send_times.push_back((now, id));
        if timeout != Duration::MAX {
            self.recent_send_times.push_back((now, id));
        }
        true
    }

    /// Appends the packets to `output` that have had no reply for `timeout` and that a round needs.
    ///
    /// Returns whether a later call may find more.
    pub(super) fn poll_lost_packets(
        &mut self,
        timeout: Duration,
        now: Duration,
        output: &mut Vec<ForwardedPacket>,
    ) -> bool {
        let timeout = self.extend_timeout(timeout);
        while let Some(&(send_time, id)) = self.recent_send_times.front() {
            let entry = self.entries.get_mut(&id).filter(|entry| {
                entry.send_time == send_time && !entry.has_large_reply && entry.late_reply.is_none()
            });
            if let Some(entry) = entry {
                if now < send_time + timeout {
                    return true;
                }
                let mut is_needed = false;
                entry.waiters.iter_mut().for_each(|waiter| is_needed |= waiter.report_loss());
                if is_needed {
                    self.counters.retransmitted.inc();
                    output.push(entry.packet.clone());
                }
            }
            self.recent_send_times.pop_front();
        }
        false
    }

    /// Passes `reply` to the requests that wait for it, or keeps it for the client's next one.
    ///
    /// Returns the packet if an HTTPS request must fetch its reply.
    pub(super) fn receive_reply(&mut self, reply: Reply, now: Duration) -> Option<ForwardedPacket> {
        let id = reply.packet.id;
        let entry = self.entries.get_mut(&id).filter(|entry| entry.late_reply.is_none())?;
        if reply.packet.body == ReplyBody::Hint(Hint::TooLarge) {
            let is_new = !std::mem::replace(&mut entry.has_large_reply, true);
            return is_new.then(|| entry.packet.clone());
        }
        match reply.packet.body {
            ReplyBody::Hint(Hint::Unreachable) => self.counters.unreachable.inc(),
            _ => self.counters.answered.inc(),
        };
        if id.counter == 0 {
            let sample = (now - entry.first_send_time).min(MAX_SLOW_TIMEOUT);
            self.reply_time = (15 * self.reply_time + sample) / 16;
        }
        if entry.deliver_reply(&reply) || reply.is_hint() || reply.permit.is_some() {
            self.entries.remove(&id);
        } else {
            entry.late_reply = Some(reply);
        }
        None
    }

    /// Lengthens the path's `timeout` while the node is slow. Copies would only add to its load.
    fn extend_timeout(&self, timeout: Duration) -> Duration {
        let excess = self.reply_time.saturating_sub(timeout);
        timeout.saturating_add(3 * excess).min(MAX_SLOW_TIMEOUT).max(timeout)
    }

    /// Answers every unanswered packet with [`Hint::Unreachable`].
    pub(super) fn fail_packets(&mut self) {
        for (id, mut entry) in self.entries.extract_if(|_, entry| entry.late_reply.is_none()) {
            self.counters.unreachable.inc();
            entry.deliver_reply(&Reply::from_hint(id, Hint::Unreachable));
        }
    }

    /// Removes the entries that have expired, and makes room for another.
    pub(super) fn remove_old_entries(&mut self, now: Duration) {
        while let Some(&(send_time, id)) = self.send_times.front() {
            let is_expired = send_time + ENTRY_LIFETIME <= now;
            let max_count =
                if self.budget.is_exhausted() { MIN_ENTRY_COUNT } else { MAX_ENTRY_COUNT };
            if !is_expired && self.entries.len() < max_count {
                return;
            }
            self.send_times.pop_front();
            if self.entries.get(&id).is_some_and(|entry| entry.send_time == send_time)
                && let Some(mut entry) = self.entries.remove(&id)
                && !is_expired
                && entry.deliver_reply(&Reply::from_hint(id, Hint::Overloaded))
            {
                self.counters.queue_full.inc();
            }
        }
    }
}

impl Entry {
    /// Returns whether `reply` is part of any response.
    fn deliver_reply(&mut self, reply: &Reply) -> bool {
        self.waiters.drain(..).map(|it| it.add_reply(reply.clone())).filter(|it| *it).count() > 0
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use splitpass_protocol::transport::{ReplyPacket, RequestBody, RequestPacket};
    use splitpass_protocol::{NodeId, OperatorIndex};

    use super::*;
    use crate::round::Round;

    const TIMEOUT: Duration = Duration::from_millis(50);

    fn create_table() -> PendingPackets {
        PendingPackets::new(EntryBudget::new(usize::MAX), LinkCounters::default())
    }

    fn build_id(counter: u32) -> RequestId {
        RequestId { channel: [1; 8], counter }
    }

    pub(crate) fn build_packet(counter: u32) -> RequestPacket {
        let (body, operator) = (RequestBody::GetCluster(build_id(counter)), OperatorIndex::ALL[0]);
        RequestPacket { operator, node: NodeId(1), cookie: None, priority: None, body }
    }

    /// Returns the request's round, and whether the packet is sent.
    fn add_packet(pending: &mut PendingPackets, counter: u32, time_ms: u64) -> (Arc<Round>, bool) {
        let packet = ForwardedPacket { source: None, packet: build_packet(counter) };
        let (round, now) = (Round::new(1, 1), Duration::from_millis(time_ms));
        let is_sent = pending.add_packet(&packet, round.create_waiter(true), TIMEOUT, now);
        (round, is_sent)
    }

    fn build_reply(counter: u32, body: ReplyBody) -> Reply {
        Reply { packet: ReplyPacket { id: build_id(counter), body }, permit: None }
    }

    fn take_bodies(round: &Round) -> Vec<ReplyBody> {
        round.take_replies().into_iter().map(|reply| reply.packet.body).collect()
    }

    #[test]
    fn late_reply_is_fetched_without_the_node_and_then_expires() {
        let pending = &mut create_table();
        for counter in 0..2 {
            add_packet(pending, counter, 0);
            pending.receive_reply(build_reply(counter, ReplyBody::Sealed(vec![5])), TIMEOUT);
        }
        let (round, is_sent) = add_packet(pending, 0, 3999);
        assert_eq!((take_bodies(&round), is_sent), (vec![ReplyBody::Sealed(vec![5])], false));
        let (round, is_sent) = add_packet(pending, 1, 4000);
        assert_eq!((take_bodies(&round), is_sent), (vec![], true));
    }

    #[test]
    fn repeated_packet_is_sent_at_most_once_per_timeout_and_every_request_gets_the_reply() {
        let pending = &mut create_table();
        let requests = [0, 49, 50, 99].map(|time_ms| add_packet(pending, 0, time_ms));
        assert_eq!(requests.each_ref().map(|(_, is_sent)| *is_sent), [true, false, true, false]);
        pending.receive_reply(build_reply(0, ReplyBody::Sealed(vec![5])), TIMEOUT);
        for (round, _) in requests {
            assert_eq!(take_bodies(&round), [ReplyBody::Sealed(vec![5])]);
        }
        assert!(pending.entries.is_empty());
    }

    #[test]
    fn link_repeats_a_packet_once_and_only_while_a_request_waits_for_it() {
        let pending = &mut create_table();
        let _requests = [0, 1].map(|counter| add_packet(pending, counter, 0));
        add_packet(pending, 2, 0);
        pending.receive_reply(build_reply(0, ReplyBody::Sealed(vec![5])), TIMEOUT);
        let polls = [49, 50, 3000].map(|time_ms| {
            let mut output = Vec::new();
            let has_more =
                pending.poll_lost_packets(TIMEOUT, Duration::from_millis(time_ms), &mut output);
            (output.iter().map(|it| it.packet.get_id().counter).collect::<Vec<_>>(), has_more)
        });
        assert_eq!(polls, [(vec![], true), (vec![1], false), (vec![], false)]);
    }

    fn count_repetitions(pending: &mut PendingPackets, time_ms: u64) -> usize {
        let mut output = Vec::new();
        pending.poll_lost_packets(TIMEOUT, Duration::from_millis(time_ms), &mut output);
        output.len()
    }

    #[test]
    fn links_repeat_only_the_packets_that_the_quorum_needs() {
        let (round, mut tables) = (Round::new(5, 3), [(); 6].map(|()| create_table()));
        let packet = ForwardedPacket { source: None, packet: build_packet(0) };
        for (index, pending) in tables.iter_mut().enumerate() {
            pending.add_packet(&packet, round.create_waiter(index < 5), TIMEOUT, Duration::ZERO);
        }
        // The first packet turns out to be only late, and the last is not awaited.
        assert_eq!(count_repetitions(&mut tables[0], 50), 0);
        tables[0].receive_reply(build_reply(0, ReplyBody::Sealed(vec![5])), TIMEOUT);
        let counts = tables.each_mut().map(|pending| count_repetitions(pending, 50));
        assert_eq!(counts, [0, 0, 0, 1, 1, 0]);
    }

    #[test]
    fn slow_node_gets_no_copies_until_it_is_fast_again() {
        let (pending, mut time_ms) = (&mut create_table(), 0);
        for (reply_time_ms, expected_count) in [(300, 0), (10, 2)] {
            for _ in 0..100 {
                let _request = add_packet(pending, 0, time_ms);
                time_ms += reply_time_ms;
                let reply = build_reply(0, ReplyBody::Sealed(vec![5]));
                pending.receive_reply(reply, Duration::from_millis(time_ms));
            }
            // Both the link and the client repeat a packet that has had no reply for 400 ms.
            let _request = add_packet(pending, 0, time_ms);
            time_ms += 400;
            let link_count = count_repetitions(pending, time_ms);
            assert_eq!(link_count + usize::from(add_packet(pending, 0, time_ms).1), expected_count);
            pending.fail_packets();
        }
    }

    #[test]
    fn first_round_packet_is_sent_again_only_if_it_is_awaited() {
        let (pending, round) = (&mut create_table(), Round::new(0, 0));
        let are_sent = [0, 1].map(|counter| {
            add_packet(pending, counter, 0);
            let packet = ForwardedPacket { source: None, packet: build_packet(counter) };
            pending.add_packet(&packet, round.create_waiter(false), TIMEOUT, 2 * TIMEOUT)
        });
        assert_eq!(are_sent, [false, true]);
        assert!(add_packet(pending, 0, 100).1);
    }

    #[test]
    fn links_share_one_budget_and_each_keeps_a_minimum() {
        let budget = EntryBudget::new(100);
        let mut tables = [(); 2].map(|()| PendingPackets::new(budget.clone(), Default::default()));
        for pending in &mut tables {
            (0..1000).for_each(|counter| assert!(add_packet(pending, counter, 0).1));
        }
        assert_eq!(tables.each_ref().map(|it| it.entries.len()), [100, MIN_ENTRY_COUNT]);
        drop(tables);
        assert_eq!(budget.count.load(Relaxed), 0);
    }

    #[test]
    fn unanswered_packets_are_bounded_and_keep_no_new_packet_out() {
        let pending = &mut create_table();
        let requests: Vec<_> =
            (1..=MAX_ENTRY_COUNT as u32).map(|counter| add_packet(pending, counter, 0)).collect();
        let (round, is_sent) = add_packet(pending, 0, 10);
        assert!(is_sent && pending.count_unanswered() <= MAX_ENTRY_COUNT);
        assert_eq!(take_bodies(&requests[0].0), [ReplyBody::Hint(Hint::Overloaded)]);
        pending.receive_reply(build_reply(0, ReplyBody::Sealed(vec![5])), TIMEOUT);
        assert_eq!(take_bodies(&round), [ReplyBody::Sealed(vec![5])]);
    }

    #[test]
    fn large_reply_is_fetched_once_and_a_failed_link_answers_its_packets() {
        let pending = &mut create_table();
        let (round, _) = add_packet(pending, 0, 0);
        let hint = build_reply(0, ReplyBody::Hint(Hint::TooLarge));
        assert!(pending.receive_reply(hint.clone(), TIMEOUT).is_some());
        assert!(pending.receive_reply(hint, TIMEOUT).is_none());
        assert!(!add_packet(pending, 0, 1000).1);
        pending.fail_packets();
        assert_eq!(take_bodies(&round), [ReplyBody::Hint(Hint::Unreachable)]);
    }
}
