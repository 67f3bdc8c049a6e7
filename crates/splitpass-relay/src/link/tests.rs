//! A link under a virtual clock.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use splitpass_crypto::{SealingKey, seal};
use splitpass_protocol::transport::link::{
    ForwardedPacket, LinkCookie, LinkRequest, LinkRequestBody, Probe, Welcome,
};
use splitpass_protocol::transport::{
    Hint, MAX_DATAGRAM_BYTES, ReplyBody, ReplyPacket, RequestBody, RequestId, RequestPacket,
};
use splitpass_protocol::{NodeId, OperatorIndex};

use super::path::{Path, Route, Transmission};
use super::state::{LinkState, MAX_PENDING_COUNT, TIMER_INTERVAL};
use crate::round::{Reply, Round};

const KEY_CONTEXT: &[u8] = b"this node";

/// A link whose node answers probes at once, at `open_address`.
struct Fixture {
    state: LinkState,
    now: Duration,
    open_address: Option<SocketAddr>,
    has_https: bool,
    sealed_key: Option<[u8; 80]>,
}

fn build_address(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 443).into()
}

fn build_id(counter: u32) -> RequestId {
    RequestId { channel: [1; 8], counter }
}

pub(crate) fn build_packet(counter: u32) -> RequestPacket {
    let (body, operator) = (RequestBody::GetCluster(build_id(counter)), OperatorIndex::ALL[0]);
    RequestPacket { operator, node: NodeId(1), cookie: None, priority: None, body }
}

fn get_relay_key() -> SealingKey {
    SealingKey::from_seed(&[2; 32])
}

impl Fixture {
    fn new(open_address: Option<SocketAddr>) -> Self {
        let mut path = Path::new(7, Some(get_relay_key()), KEY_CONTEXT.to_vec());
        path.set_addresses([build_address(1), build_address(2)]);
        let (state, now) = (LinkState::new(path, Default::default()), Duration::ZERO);
        let mut fixture = Self { state, now, open_address, has_https: false, sealed_key: None };
        fixture.advance_time(10);
        fixture
    }

    fn submit_packet(&mut self, counter: u32) -> Arc<Round> {
        let packet = build_packet(counter);
        let packet = ForwardedPacket { source: Some([198, 51, 100, 1].into()), packet };
        let round = Round::new(1, 1);
        self.state.submit_packet(packet, round.create_waiter(true), self.now);
        round
    }

    fn receive_reply(&mut self, counter: u32, body: ReplyBody) {
        let packet = ReplyPacket { id: build_id(counter), body };
        self.state.receive_reply(Reply { packet, permit: None }, self.now);
    }

    /// Returns the transmissions other than probes.
    fn advance_time(&mut self, milliseconds: u64) -> Vec<Transmission> {
        let (end, mut batches) = (self.now + Duration::from_millis(milliseconds), Vec::new());
        while self.now < end {
            let mut output = Vec::new();
            self.state.poll_transmissions(self.now, &mut output);
            batches.extend(output.into_iter().filter(|it| !self.answer_probe(it)));
            self.now += TIMER_INTERVAL;
        }
        batches
    }

    fn answer_probe(&mut self, transmission: &Transmission) -> bool {
        let LinkRequestBody::Probe(probe) = decode_request(transmission).body else { return false };
        let welcome = self.build_welcome(probe);
        match transmission {
            Transmission::Datagram(address, _) if Some(*address) != self.open_address => {}
            Transmission::Datagram(..) => self.state.path.receive_welcome(&welcome, self.now),
            _ => self.state.path.finish_https_probe(self.has_https.then_some(&welcome)),
        }
        true
    }

    fn build_welcome(&self, probe: Probe) -> Welcome {
        let cookie = LinkCookie { issue_time_s: 0, mac: [3; 16] };
        Welcome { probe, cookie, sealed_key: self.sealed_key }
    }
}

fn decode_request(transmission: &Transmission) -> LinkRequest {
    let (Transmission::Datagram(_, body)
    | Transmission::HttpsProbe(body)
    | Transmission::HttpsPacket { body, .. }) = transmission;
    LinkRequest::decode(body).unwrap()
}

fn list_packets(transmissions: &[Transmission]) -> Vec<ForwardedPacket> {
    let get_packets = |transmission| match decode_request(transmission).body {
        LinkRequestBody::Batch { packets, .. } => packets,
        LinkRequestBody::Probe(_) => Vec::new(),
    };
    transmissions.iter().flat_map(get_packets).collect()
}

fn take_bodies(round: &Round) -> Vec<ReplyBody> {
    round.take_replies().into_iter().map(|reply| reply.packet.body).collect()
}

#[test]
fn packets_share_datagrams_to_the_address_that_answers() {
    let mut link = Fixture::new(Some(build_address(2)));
    let _rounds: Vec<_> = (0..100).map(|counter| link.submit_packet(counter)).collect();
    let transmissions = link.advance_time(10);
    assert_eq!((transmissions.len(), list_packets(&transmissions).len()), (3, 100));
    for transmission in transmissions {
        assert!(matches!(transmission, Transmission::Datagram(address, bytes)
            if address == build_address(2) && bytes.len() <= MAX_DATAGRAM_BYTES));
    }
}

#[test]
fn late_reply_is_fetched_without_the_node_and_then_expires() {
    let mut link = Fixture::new(Some(build_address(1)));
    drop([0, 1].map(|counter| link.submit_packet(counter)));
    link.advance_time(10);
    (0..2).for_each(|counter| link.receive_reply(counter, ReplyBody::Sealed(vec![5])));
    assert_eq!(take_bodies(&link.submit_packet(0)), [ReplyBody::Sealed(vec![5])]);
    assert!(link.advance_time(3000).is_empty());
    assert_eq!(take_bodies(&link.submit_packet(1)), []);
    assert_eq!(link.advance_time(10).len(), 1);
}

#[test]
fn packet_is_retransmitted_with_backoff_and_only_while_a_client_waits() {
    let mut link = Fixture::new(Some(build_address(1)));
    let rounds = [link.submit_packet(0), link.submit_packet(0)];
    // At 0, 40, 120, 280 and 600 ms.
    assert_eq!(list_packets(&link.advance_time(1000)).len(), 5);
    drop(rounds);
    assert!(link.advance_time(2000).is_empty());
    assert_eq!(link.state.get_pending_count(), 0);
}

#[test]
fn unanswered_packets_are_bounded_and_keep_no_new_packet_out() {
    let mut link = Fixture::new(Some(build_address(1)));
    let rounds: Vec<_> = (1..=MAX_PENDING_COUNT as u32).map(|it| link.submit_packet(it)).collect();
    link.advance_time(10);
    let round = link.submit_packet(0);
    assert!(link.state.get_pending_count() <= MAX_PENDING_COUNT);
    assert_eq!(take_bodies(&rounds[0]), [ReplyBody::Hint(Hint::Overloaded)]);
    assert_eq!(list_packets(&link.advance_time(10)).len(), 1);
    link.receive_reply(0, ReplyBody::Sealed(vec![5]));
    assert_eq!(take_bodies(&round), [ReplyBody::Sealed(vec![5])]);
}

#[test]
fn paused_node_is_reported_and_gets_no_packet_until_it_resumes() {
    let mut link = Fixture::new(Some(build_address(1)));
    link.open_address = None;
    let round = link.submit_packet(0);
    link.advance_time(900);
    assert_eq!(take_bodies(&round), [ReplyBody::Hint(Hint::Unreachable)]);
    let round = link.submit_packet(1);
    assert!(link.advance_time(120).is_empty());
    assert_eq!(take_bodies(&round), [ReplyBody::Hint(Hint::Unreachable)]);
    link.advance_time(300);
    link.open_address = Some(build_address(1));
    let _round = link.submit_packet(2);
    assert_eq!(list_packets(&link.advance_time(30)).len(), 1);
}

#[test]
fn pause_of_the_relay_marks_no_node_as_down() {
    let mut link = Fixture::new(Some(build_address(1)));
    (link.open_address, link.now) = (None, Duration::from_secs(60));
    link.advance_time(100);
    assert_eq!(link.state.path.get_route(), Route::Datagram(build_address(1)));
}

#[test]
fn blocked_udp_and_large_replies_use_https() {
    let mut link = Fixture::new(None);
    link.has_https = true;
    let round = link.submit_packet(0);
    assert!(matches!(
        link.advance_time(700)[..],
        [Transmission::HttpsPacket { is_large: false, .. }]
    ));
    link.receive_reply(0, ReplyBody::Hint(Hint::TooLarge));
    link.state.finish_post(build_id(0), false);
    assert!(matches!(
        link.advance_time(10)[..],
        [Transmission::HttpsPacket { is_large: true, .. }]
    ));
    link.state.finish_post(build_id(0), true);
    assert_eq!(take_bodies(&round), [ReplyBody::Hint(Hint::Unreachable)]);

    link.open_address = Some(build_address(1));
    link.advance_time(1100);
    assert_eq!(link.state.path.get_route(), Route::Datagram(build_address(1)));
}

#[test]
fn client_addresses_go_only_to_a_node_that_sealed_a_key_for_itself() {
    for (context, is_listed) in [(KEY_CONTEXT, true), (b"another node", false)] {
        let mut link = Fixture::new(Some(build_address(1)));
        let sealed = seal(&get_relay_key().get_public_key(), context, &[4; 32], &mut rand::rng());
        link.sealed_key = Some(sealed.unwrap().try_into().unwrap());
        link.advance_time(1100);
        let _round = link.submit_packet(0);
        assert_eq!(list_packets(&link.advance_time(10))[0].source.is_some(), is_listed);
    }
}
