//! When a relay forwards one client's packets and responds. Its own capacity has no limit.

use std::time::Duration;

use super::events::{Packet, Reply, World};

/// The values of `splitpass-relay`.
const ROUND_TIMEOUT: Duration = Duration::from_secs(4);
const SERVICE_TIME: Duration = Duration::from_millis(20);

/// What a relay holds for one login. It is next to the client, and its distance is part of each
/// packet's round trip.
#[derive(Default)]
pub(super) struct Relay {
    /// When the client's connection is established.
    connection_time: Option<Duration>,
    /// Each packet, when its reply is overdue, and the reply that no response has taken.
    forwards: Vec<(Packet, Duration, Option<Reply>)>,
    rounds: Vec<Round>,
}

/// One HTTP request.
struct Round {
    /// The awaited packets come first.
    packets: Vec<Packet>,
    awaited_count: usize,
    answer_count: usize,
    overdue_time: Duration,
    end_time: Duration,
}

impl Relay {
    /// The response waits for `answer_count` sealed replies to the first `awaited_count` of `packets`.
    pub fn post_packets(
        &mut self,
        world: &mut World,
        packets: Vec<Packet>,
        awaited_count: usize,
        answer_count: usize,
    ) {
        let handshake_end_time = world.now + 2 * world.scenario.relay_round_trip;
        let now = world.now.max(*self.connection_time.get_or_insert(handshake_end_time));
        let get_overdue_time = |packet: &Packet| now + packet.round_trip * 5 / 4 + SERVICE_TIME;
        for packet in &packets {
            self.forwards.retain(|it| !it.0.is_copy_of(packet) || it.2.is_some() || now < it.1);
            if !self.forwards.iter().any(|it| it.0.is_copy_of(packet)) {
                self.forwards.push((*packet, get_overdue_time(packet), None));
                world.send_request(now, *packet);
            }
        }
        let overdue_time = packets[..awaited_count].iter().map(get_overdue_time).max();
        let (overdue_time, end_time) = (overdue_time.unwrap_or(now), now + ROUND_TIMEOUT);
        self.rounds.push(Round { packets, awaited_count, answer_count, overdue_time, end_time });
    }

    pub fn handle_reply(&mut self, packet: Packet, reply: Reply) {
        if let Some(forward) = self.forwards.iter_mut().find(|it| it.0.is_copy_of(&packet)) {
            forward.2 = Some(reply);
        }
    }

    /// Returns the packets of a request whose response is due, with the replies in that response.
    pub fn poll_response(&mut self, now: Duration) -> Option<Vec<(Packet, Option<Reply>)>> {
        let index = self.rounds.iter().position(|round| self.is_complete(round, now))?;
        let packets = self.rounds.remove(index).packets;
        let response: Vec<_> = packets.iter().map(|it| (*it, self.find_reply(it))).collect();
        self.forwards
            .retain(|it| it.2.is_none() || !packets.iter().any(|other| it.0.is_copy_of(other)));
        Some(response)
    }

    /// Returns the next time after `now` at which a response may be due without another reply.
    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        let times = self.rounds.iter().flat_map(|round| [round.overdue_time, round.end_time]);
        times.filter(|time| *time > now).min()
    }

    fn find_reply(&self, packet: &Packet) -> Option<Reply> {
        self.forwards.iter().find(|it| it.0.is_copy_of(packet))?.2
    }

    fn is_complete(&self, round: &Round, now: Duration) -> bool {
        let count_replies = |packets: &[Packet], is_hint: bool| {
            let replies = packets.iter().filter_map(|packet| self.find_reply(packet));
            replies.filter(|reply| matches!(reply, Reply::Hint(_)) == is_hint).count()
        };
        let awaited = &round.packets[..round.awaited_count];
        count_replies(awaited, false) >= round.answer_count
            || awaited.len() - count_replies(awaited, true) < round.answer_count
            || now >= round.overdue_time && count_replies(&round.packets, false) > 0
            || now >= round.end_time
    }
}
