//! A write in two datagrams.

use splitpass_node::admission::require_nonzero;
use splitpass_node::records::Record;
use splitpass_protocol::message::WriteOutcome;
use splitpass_protocol::transport::{MAX_WRITE_HALF_BYTES, PADDED_DATAGRAM_BYTES, WriteHalf};
use splitpass_sim::raw_channel::assert_refusal;

use super::*;
use crate::writes::fixture::{authorize_value, deal_registration};

fn split_registration(fixture: &Fixture) -> [Request; 2] {
    let registration = deal_registration(&fixture.simulation, "alice", "tulip anchor nine");
    let record = Record::new(registration.account);
    WriteHalf::split(&authorize_value(&fixture.simulation, &record, registration.value)).unwrap()
}

fn send_half(
    fixture: &Fixture,
    packet: &RequestPacket,
) -> impl Future<Output = Option<Vec<u8>>> + use<> {
    let bytes = packet.encode(PADDED_DATAGRAM_BYTES);
    assert!(bytes.len() <= MAX_DATAGRAM_BYTES);
    fixture.ingresses[0].send_datagram(&bytes, SOURCE, Duration::ZERO)
}

/// Sends `packets` with `delay` between them, and returns their replies.
fn exchange_halves(
    fixture: &Fixture,
    packets: [&RequestPacket; 2],
    delay: Duration,
) -> [Option<Vec<u8>>; 2] {
    let earlier_reply = send_half(fixture, packets[0]);
    fixture.simulation.advance_time(delay);
    let later_reply = send_half(fixture, packets[1]);
    fixture.simulation.block_on(async { [earlier_reply.await, later_reply.await] })
}

#[track_caller]
fn assert_committed(channel: &RawChannel, reply: &[u8]) {
    let result = channel.open_reply(reply);
    let Ok(Response::Write { outcome: WriteOutcome::Committed, .. }) = result else {
        panic!("{result:?}")
    };
}

#[test]
fn halves_commit_in_either_order_and_only_the_second_gets_a_reply() {
    for (earlier_index, later_index) in [(0, 1), (1, 0)] {
        let fixture = Fixture::without_limits();
        let mut channel = fixture.open_channel(1);
        let packets = split_registration(&fixture).map(|half| channel.seal(&half));
        let sent_packets = [&packets[earlier_index], &packets[later_index]];
        let replies = exchange_halves(&fixture, sent_packets, SECOND);
        assert_eq!(replies[earlier_index], None);
        assert_committed(&channel, replies[later_index].as_ref().unwrap());
        assert_eq!(exchange_halves(&fixture, sent_packets, SECOND), replies);
    }
}

#[test]
fn a_half_expires_after_four_seconds_and_a_retransmission_replaces_it() {
    for (earlier_index, later_index) in [(0, 1), (1, 0)] {
        let fixture = Fixture::without_limits();
        let mut channel = fixture.open_channel(1);
        let halves = [WriteHalf::First(vec![1]), WriteHalf::Second(vec![2])];
        let packets = halves.map(|half| channel.seal(&Request::WriteHalf(half)));
        let sent_packets = [&packets[earlier_index], &packets[later_index]];
        let delay = 4 * SECOND + 10 * PASS_DURATION;
        assert_eq!(exchange_halves(&fixture, sent_packets, delay), [None, None]);

        fixture.simulation.advance_time(delay);
        let replies = exchange_halves(&fixture, sent_packets, 4 * SECOND - 10 * PASS_DURATION);
        assert_refusal(channel.open_reply(replies[later_index].as_ref().unwrap()), "halves");
    }
}

#[test]
fn halves_of_different_channels_or_retries_do_not_join() {
    let fixture = Fixture::without_limits();
    let halves = split_registration(&fixture);
    let [mut channel, mut other_channel] = [(); 2].map(|()| fixture.open_channel(1));
    let [packets, retry_packets] = [(); 2].map(|()| halves.each_ref().map(|it| channel.seal(it)));
    let other_packets = halves.each_ref().map(|half| other_channel.seal(half));
    for second_half in [&other_packets[1], &retry_packets[1]] {
        let replies = exchange_halves(&fixture, [&packets[0], second_half], Duration::ZERO);
        assert_eq!(replies, [None, None]);
    }
}

#[test]
fn an_oversized_half_is_refused() {
    let fixture = Fixture::without_limits();
    let mut channel = fixture.open_channel(1);
    for build_half in [WriteHalf::First, WriteHalf::Second] {
        let half = build_half(vec![0; MAX_WRITE_HALF_BYTES + 1]);
        let packet = channel.seal(&Request::WriteHalf(half));
        assert_refusal(fixture.exchange_packet(&channel, &packet, SOURCE), "900 bytes");
    }
}

#[test]
fn each_half_counts_against_the_limit_of_its_source() {
    let fixture = Fixture::with_limits(&RateLimitConfig {
        requests_per_second: require_nonzero::<1>(),
        burst_seconds: require_nonzero::<2>(),
        ..Default::default()
    });
    let mut channel = fixture.open_channel(1);
    let halves = split_registration(&fixture);
    let [first_half, second_half, repeated_half] =
        [0, 1, 0].map(|index| channel.seal(&halves[index]));
    let replies = [first_half, second_half, repeated_half].map(|packet| {
        fixture.simulation.advance_time(5 * PASS_DURATION);
        fixture.ingresses[0].post_packet(packet, SOURCE)
    });
    let replies = fixture.simulation.block_on(futures::future::join_all(replies));
    assert_eq!(replies[0], None);
    assert_committed(&channel, &replies[1].as_ref().unwrap().encode());
    let refusal = channel.open_reply(&replies[2].as_ref().unwrap().encode());
    assert_refusal(refusal, "requests_per_second");
}
