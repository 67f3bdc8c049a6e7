//! Sizes, cookies, duplicates and old datagrams.

use splitpass_node::admission::REQUEST_LIFETIME;
use splitpass_protocol::cluster::{NodeAddress, OperatorChange, UpdatesRequest};
use splitpass_protocol::transport::link::REPLY_CAPACITY_BYTES;
use splitpass_protocol::transport::{ReplyBody, RequestBody, RequestId};
use splitpass_protocol::{AccountId, AttemptId, NodeId};

use super::*;

#[test]
fn a_reply_to_an_unvalidated_address_is_never_larger_than_its_request() {
    let fixture = Fixture::without_limits();
    let mut channel = fixture.open_channel(1);
    let mut packet = channel.seal(&Request::Start(fixture.generate_start()));
    let expect_cookie = |bytes: Vec<u8>, address| {
        let reply = fixture.exchange_bytes(&bytes, address).unwrap();
        assert!(reply.len() <= bytes.len());
        let Err(Failure::Hint(Hint::Cookie(cookie))) = channel.open_reply(&reply) else { panic!() };
        cookie
    };
    let cookie = expect_cookie(packet.encode(0), SOURCE);
    let reply = fixture.exchange_bytes(&packet.encode(MAX_DATAGRAM_BYTES), SOURCE).unwrap();
    assert!(matches!(channel.open_reply(&reply), Ok(Response::Start(_))));
    assert_eq!(fixture.exchange_bytes(&packet.encode(reply.len()), SOURCE).unwrap(), reply);
    expect_cookie(packet.encode(reply.len() - 1), SOURCE);

    packet.cookie = Some(cookie);
    assert_eq!(fixture.exchange_bytes(&packet.encode(0), SOURCE).unwrap(), reply);
    expect_cookie(packet.encode(0), OTHER_SOURCE);
    assert_eq!(fixture.count_evaluations(), 1);
}

#[test]
fn no_datagram_exceeds_1200_bytes_and_bad_ones_get_silence() {
    let fixture = Fixture::without_limits();
    let mut channel = fixture.open_channel(1);
    let packet = channel.seal(&Request::GetStatus);
    let oversized_bytes = packet.encode(MAX_DATAGRAM_BYTES + 1);
    let body = RequestBody::GetCluster(RequestId { channel: [1; 8], counter: 0 });
    let unsealed_bytes = RequestPacket { body, ..packet }.encode(MAX_DATAGRAM_BYTES);
    for bytes in [oversized_bytes, unsealed_bytes, vec![], vec![1; 100], vec![2; 100]] {
        assert_eq!(fixture.exchange_bytes(&bytes, SOURCE), None);
    }
    assert_eq!(fixture.ingresses[0].count_packets(PacketResult::Malformed), 5);

    let packet = channel.seal(&Request::GetCluster);
    assert_eq!(
        fixture.exchange_packet(&channel, &packet, SOURCE),
        Err(Failure::Hint(Hint::TooLarge))
    );
}

#[test]
fn a_forged_packet_gets_a_hint_and_changes_no_state() {
    let fixture = Fixture::without_limits();
    let mut channel = fixture.open_channel(1);
    let packet = channel.seal(&Request::Start(fixture.generate_start()));
    let mut forged_bytes = packet.encode(0);
    *forged_bytes.last_mut().unwrap() ^= 1;
    for bytes in [forged_bytes, fixture.open_channel(2).seal(&Request::GetStatus).encode(0)] {
        let reply = fixture.exchange_bytes(&bytes, SOURCE).unwrap();
        assert_eq!(channel.open_reply(&reply), Err(Failure::Hint(Hint::UnknownKey)));
    }
    assert_eq!(fixture.ingresses[0].node.get_login_statistics().attempt_count, 0);
    fixture.exchange_packet(&channel, &packet, SOURCE).unwrap();
}

#[test]
fn a_resumed_node_drops_old_starts_and_serves_the_logins_in_progress() {
    let fixture = Fixture::without_limits();
    let (ingress, mut channel) = (&fixture.ingresses[0], fixture.open_channel(1));
    let packet = channel.seal(&Request::GetStatus);
    fixture.exchange_packet(&channel, &packet, SOURCE).unwrap();
    let send_after = |age, packet: RequestPacket| {
        fixture.simulation.block_on(ingress.send_datagram(
            &packet.encode(MAX_DATAGRAM_BYTES),
            SOURCE,
            age,
        ))
    };
    let seal_start = || fixture.open_channel(1).seal(&Request::Start(fixture.generate_start()));
    assert_eq!(send_after(REQUEST_LIFETIME + PASS_DURATION, seal_start()), None);
    assert_eq!((ingress.count_packets(PacketResult::Stale), fixture.count_evaluations()), (1, 0));

    let release = Request::Release { account: AccountId([1; 32]), attempt: AttemptId([1; 32]) };
    let reply = send_after(20 * SECOND, channel.seal(&release)).unwrap();
    assert_eq!(channel.open_reply(&reply), Ok(Response::Done));
    send_after(REQUEST_LIFETIME, seal_start()).unwrap();
    assert_eq!(fixture.count_evaluations(), 1);
}

#[test]
fn missing_cluster_updates_travel_by_datagram_without_amplification() {
    let fixture = Fixture::without_limits();
    let (old_cluster, operator) = (fixture.simulation.get_cluster(), get_operator(2));
    let nodes = (7..40).map(|id| NodeAddress::build_placeholder(operator, NodeId(id))).collect();
    let keys = fixture.simulation.get_keys(operator);
    let cluster = old_cluster.change_own_entry(&keys, OperatorChange::PutNodes(nodes)).unwrap();
    fixture.ingresses[0].node.update_cluster(cluster.get_document()).unwrap();

    let (lengths, mut channel) =
        (old_cluster.get_document().get_chain_lengths(), fixture.open_channel(1));
    let fetch_page = |page_index| {
        let request = UpdatesRequest { lengths, page_index };
        let sealed = channel.seal(&Request::GetClusterUpdates(request));
        let body = RequestBody::GetClusterUpdates(sealed.get_id(), request);
        let unsealed = RequestPacket { body, ..sealed.clone() };
        for bytes in [sealed.encode(0), unsealed.encode(0)] {
            assert!(fixture.exchange_bytes(&bytes, SOURCE).unwrap().len() <= bytes.len());
        }
        let [sealed_reply, unsealed_reply] = [sealed, unsealed]
            .map(|it| fixture.exchange_bytes(&it.encode(MAX_DATAGRAM_BYTES), SOURCE).unwrap());
        assert!(sealed_reply.len() <= REPLY_CAPACITY_BYTES);
        let Ok(Response::ClusterUpdates(page)) = channel.open_reply(&sealed_reply) else {
            panic!("expected page {page_index}")
        };
        let unsealed_body = ReplyPacket::decode(&unsealed_reply).unwrap().body;
        assert_eq!(unsealed_body, ReplyBody::ClusterUpdates(page.clone()));
        page.unwrap()
    };
    let pages: Vec<_> = (0..4).map(fetch_page).collect();
    assert!(pages[0].page_count > 1);
    assert_eq!(old_cluster.apply_updates(&pages).as_ref(), Some(cluster.get_document()));
}
