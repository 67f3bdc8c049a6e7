//! The order in which a node with a backlog serves requests, and the tokens that change it.

use futures::stream::FuturesUnordered;
use splitpass_node::admission::BATCH_LENGTH;
use splitpass_protocol::transport::PriorityKey;
use splitpass_protocol::{AccountId, AttemptId};

use super::*;

/// A worker's pass takes this many packets, and the tasks of one pass run in any order.
const PASS_LENGTH: usize = 4 * BATCH_LENGTH;

fn build_backlog(fixture: &Fixture, length: usize) -> Vec<RequestPacket> {
    (0..length).map(|_| fixture.open_channel(1).seal(&Request::GetStatus)).collect()
}

fn load_priority_key(fixture: &Fixture, operator: u8) -> PriorityKey {
    PriorityKey::new(fixture.simulation.get_keys(get_operator(operator)).get_enumeration_key())
}

/// Gives each of `packets` a token of its own account, which another operator issued.
fn add_tokens(fixture: &Fixture, packets: &mut [RequestPacket]) {
    let (key, now) = (load_priority_key(fixture, 2), fixture.ingresses[0].node.get_now().wall_time);
    for (index, packet) in (0..).zip(packets) {
        packet.priority =
            key.issue(&AccountId([index; 32]), &AttemptId([0; 32]), now).prove(packet, now);
    }
}

/// Sends `packets` at once, and returns the indices of those that the first pass served.
fn list_first_pass(fixture: &Fixture, packets: &[RequestPacket]) -> Vec<usize> {
    let send = |(index, packet): (usize, &RequestPacket)| {
        let reply = fixture.ingresses[0].send_datagram(&packet.encode(300), SOURCE, Duration::ZERO);
        reply.map(move |reply| {
            reply.map(|_| (fixture.simulation.scheduler.get_elapsed_time(), index)).unwrap()
        })
    };
    let replies: FuturesUnordered<_> = packets.iter().enumerate().map(send).collect();
    let mut replies: Vec<_> = fixture.simulation.block_on(replies.collect());
    replies.sort_unstable();
    replies.iter().filter(|(time, _)| *time == replies[0].0).map(|(_, index)| *index).collect()
}

#[test]
fn a_backlog_waits_for_logins_in_progress_and_then_for_valid_tokens() {
    let fixture = Fixture::without_limits();
    let (mut channel, start) = (fixture.open_channel(1), fixture.generate_start());
    let packet = channel.seal(&Request::Start(start.clone()));
    fixture.exchange_packet(&channel, &packet, SOURCE).unwrap();

    let mut packets = build_backlog(&fixture, 80);
    add_tokens(&fixture, &mut packets[48..]);
    for index in 40..48 {
        packets[index].priority = packets[index + 8].priority.clone();
    }
    packets.push(
        channel.seal(&Request::Release { account: start.account, attempt: AttemptId([0; 32]) }),
    );
    // The continuation is a batch of its own.
    assert_eq!(list_first_pass(&fixture, &packets), Vec::from_iter((48..72).chain([80])));
    assert_eq!(fixture.ingresses[0].admission.count_priority_packets(), 32);
}

#[test]
fn a_question_about_peers_continues_a_start_for_the_same_account() {
    for is_same_account in [true, false] {
        let fixture = Fixture::without_limits();
        let (mut channel, start) = (fixture.open_channel(1), fixture.generate_start());
        let packet = channel.seal(&Request::Start(start.clone()));
        fixture.exchange_packet(&channel, &packet, SOURCE).unwrap();

        let mut packets = build_backlog(&fixture, 80);
        let account = if is_same_account { start.account } else { AccountId([1; 32]) };
        packets.push(channel.seal(&Request::GetPeerStatuses(account)));
        assert_eq!(list_first_pass(&fixture, &packets).contains(&80), is_same_account);
    }
}

#[test]
fn only_the_first_packets_of_a_channel_precede_a_token() {
    let fixture = Fixture::without_limits();
    let mut channel = fixture.open_channel(1);
    let release = Request::Release { account: AccountId([1; 32]), attempt: AttemptId([0; 32]) };
    let packet = channel.seal(&release);
    (0..40).for_each(|_| _ = fixture.exchange_packet(&channel, &packet, SOURCE).unwrap());

    let mut packets = build_backlog(&fixture, 2 * PASS_LENGTH);
    add_tokens(&fixture, &mut packets[PASS_LENGTH..]);
    packets.push(channel.seal(&release));
    assert_eq!(list_first_pass(&fixture, &packets), Vec::from_iter(PASS_LENGTH..2 * PASS_LENGTH));
}

#[test]
fn a_new_operation_on_an_old_channel_and_retries_follow_all_first_requests() {
    let fixture = Fixture::without_limits();
    let seal_retry = |is_channel_known: bool| {
        let mut channel = fixture.open_channel(1);
        let packet = channel.seal(&Request::GetStatus);
        if is_channel_known {
            fixture.exchange_packet(&channel, &packet, SOURCE).unwrap();
        }
        channel.shedding_tag += 1;
        channel.seal(&Request::GetStatus)
    };
    let mut packets: Vec<_> =
        (0..2 * BATCH_LENGTH).map(|index| seal_retry(index % 2 == 0)).collect();
    packets.extend(build_backlog(&fixture, PASS_LENGTH));
    // Opening the packets of the old channels took one of the four batches.
    assert_eq!(list_first_pass(&fixture, &packets), Vec::from_iter(16..40));
}

#[test]
#[should_panic(expected = "one operator's own tokens get priority at another")]
fn known_issue_tokens_that_one_operator_mints_without_a_login_get_no_priority() {
    let fixture = Fixture::without_limits();
    let mut packets = build_backlog(&fixture, 80);
    add_tokens(&fixture, &mut packets[48..]);
    list_first_pass(&fixture, &packets);
    let count = fixture.ingresses[0].admission.count_priority_packets();
    assert_eq!(count, 0, "one operator's own tokens get priority at another");
}
