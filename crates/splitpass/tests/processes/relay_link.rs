//! The node's end of a relay's link, with exactly the messages that a test gives it.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::time::Duration;

use splitpass_crypto::SymmetricKey;
use splitpass_protocol::cluster::parse_relay_key;
use splitpass_protocol::message::Request;
use splitpass_protocol::transport::link::{
    ForwardedPacket, LinkCookie, LinkReply, LinkReplyBody, LinkRequest, LinkRequestBody, Probe,
    build_link_key_context,
};
use splitpass_protocol::transport::{Hint, ReplyBody, RequestBody, RequestPacket, SealedRequest};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::TestCluster;

use crate::raw_http::{build_start, read_metric, start_single_node};
use crate::raw_packets::{RawChannel, RawSocket, is_rate_limited};

/// A link to node 1 of operator 1.
struct RawLink<'a> {
    cluster: &'a TestCluster,
    socket: RawSocket,
    cookie: LinkCookie,
    credentials: Option<(splitpass_crypto::PublicSealingKey, SymmetricKey)>,
}

impl<'a> RawLink<'a> {
    fn open(cluster: &'a TestCluster, is_listed: bool) -> Self {
        let text = std::fs::read_to_string(cluster.get_directory().get_relay_key_path()).unwrap();
        let key = parse_relay_key(&text).unwrap();
        let relay_key = is_listed.then(|| key.get_public_key());
        let body = LinkRequestBody::Probe(Probe { send_time_us: 0, address_index: 0 });
        let socket = RawSocket::connect(cluster, Ipv4Addr::new(127, 0, 0, 2));
        let reply =
            socket.send(&LinkRequest { link_id: 1, relay_key, body }.encode(None)).receive();
        let LinkReplyBody::Welcome(welcome) = LinkReply::decode(&reply).unwrap().body else {
            panic!("the reply to a probe is not a welcome");
        };
        let context = build_link_key_context(
            cluster.read_cluster().get_id(),
            OperatorIndex::ALL[0],
            NodeId(1),
        );
        let link_key = welcome.sealed_key.map(|sealed_key| {
            SymmetricKey::from_bytes(
                key.open(&context, &sealed_key).unwrap()[..].try_into().unwrap(),
            )
        });
        Self { cluster, socket, cookie: welcome.cookie, credentials: relay_key.zip(link_key) }
    }

    fn send_packet(&self, client: u8, packet: RequestPacket) {
        let packets =
            vec![ForwardedPacket { source: Some(IpAddr::from([192, 0, 2, client])), packet }];
        let body =
            LinkRequestBody::Batch { cookie: self.cookie, accepts_large_replies: false, packets };
        let (relay_key, link_key) = self.credentials.clone().unzip();
        self.socket.send(&LinkRequest { link_id: 1, relay_key, body }.encode(link_key.as_ref()));
    }

    fn receive_packet(&self) -> splitpass_protocol::transport::ReplyPacket {
        match LinkReply::decode(&self.socket.receive()).unwrap().body {
            LinkReplyBody::Packets(mut packets) => packets.remove(0),
            body => panic!("{body:?}"),
        }
    }

    /// Sends a start for each of `clients`, and returns how many are admitted.
    fn count_admitted(&self, clients: impl IntoIterator<Item = u8>) -> usize {
        let document = self.cluster.read_cluster();
        let is_admitted = |client: &u8| {
            let mut channel = RawChannel::open(&document, 1);
            self.send_packet(*client, channel.seal(&Request::Start(build_start())));
            !is_rate_limited(&channel.open_reply(&self.receive_packet().encode()))
        };
        clients.into_iter().filter(is_admitted).count()
    }
}

fn start_limited_node(relay_cap: u32) -> TestCluster {
    start_single_node(|config| {
        config.rate_limit.enabled = true;
        config.rate_limit.starts_per_second = NonZeroU32::MIN;
        config.rate_limit.session_checks_per_second = NonZeroU32::MIN;
        config.rate_limit.requests_per_second = NonZeroU32::MIN;
        // The clients' addresses are in this network. That exempts only their direct requests.
        config.rate_limit.providers = vec!["192.0.2.0/24".parse().unwrap()];
        config.relays[0].operations_per_second = relay_cap.try_into().unwrap();
    })
}

#[test]
fn only_a_listed_relay_is_believed_and_its_clients_have_separate_budgets() {
    let cluster = start_limited_node(50_000);
    assert!(RawLink::open(&cluster, false).count_admitted(0..60) < 30);
    assert_eq!(RawLink::open(&cluster, true).count_admitted(0..60), 60);
    assert!(RawLink::open(&cluster, true).count_admitted([100; 60]) < 30);
    assert_eq!(RawLink::open(&cluster, true).count_admitted([101]), 1);
}

#[test]
fn a_listed_relay_has_a_total_cap() {
    let cluster = start_limited_node(1);
    let link = RawLink::open(&cluster, true);
    assert!((1..30).contains(&link.count_admitted(0..60)));
    assert!(read_metric(&cluster, "splitpass_capped_relay_packets_total") > 30.0);
}

#[test]
fn a_client_over_its_own_limit_takes_nothing_of_the_cap() {
    let cluster = start_limited_node(100);
    let (link, document) = (RawLink::open(&cluster, true), cluster.read_cluster());
    let packet = RawChannel::open(&document, 1).seal(&Request::GetStatus);
    let RequestBody::Sealed(sealed) = &packet.body else { unreachable!() };
    // It does not open, so each copy needs a key exchange.
    let body = RequestBody::Sealed(SealedRequest { counter: 1, ..sealed.clone() });
    for _ in 0..500 {
        link.send_packet(0, RequestPacket { body: body.clone(), ..packet.clone() });
        link.receive_packet();
    }
    assert_eq!(read_metric(&cluster, "splitpass_capped_relay_packets_total"), 0.0);
}

#[test]
fn an_open_channel_does_not_evade_the_cap_for_long() {
    let cluster = start_limited_node(40);
    let link = RawLink::open(&cluster, true);
    let packet = RawChannel::open(&cluster.read_cluster(), 1).seal(&Request::GetStatus);
    for client in 0..=255 {
        link.send_packet(client, packet.clone());
        link.receive_packet();
    }
    assert!(read_metric(&cluster, "splitpass_capped_relay_packets_total") > 0.0);
}

#[cfg(target_os = "linux")]
#[test]
fn a_resumed_node_drops_the_new_channels_that_waited_in_its_socket() {
    let cluster = start_single_node(|_| {});
    let (link, document) = (RawLink::open(&cluster, true), cluster.read_cluster());
    let mut channel = RawChannel::open(&document, 1);
    link.send_packet(0, channel.seal(&Request::GetStatus));
    link.receive_packet();

    cluster.pause_operator(1);
    link.send_packet(1, RawChannel::open(&document, 1).seal(&Request::GetStatus));
    let packet = channel.seal(&Request::GetStatus);
    link.send_packet(0, packet.clone());
    std::thread::sleep(Duration::from_millis(1200));
    cluster.resume_operator(1);
    assert_eq!(link.receive_packet().id, packet.get_id());
    let series = r#"splitpass_packets_total{source="relayed",result="stale"}"#;
    assert_eq!(read_metric(&cluster, series), 1.0);

    link.send_packet(0, channel.seal(&Request::GetCluster));
    assert_eq!(link.receive_packet().body, ReplyBody::Hint(Hint::TooLarge));
}
