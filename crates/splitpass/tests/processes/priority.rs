//! The order in which a node with a backlog serves requests, and the tokens that change it.

use std::net::{Ipv4Addr, UdpSocket};
use std::num::NonZeroUsize;
use std::time::SystemTime;

use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::message::Request;
use splitpass_protocol::transport::{PriorityKey, ReplyPacket, RequestPacket};
use splitpass_protocol::{AccountId, AttemptId, Timestamp};
use splitpass_testkit::TestCluster;

use crate::raw_http::build_start;
use crate::raw_packets::{RawChannel, RawSocket};

const PASSWORD: &str = "correct horse battery";
/// That many datagrams fit a socket's default buffer.
const BACKLOG_LENGTH: u32 = 64;
const DATAGRAM_BYTES: usize = 300;

fn load_priority_key(cluster: &TestCluster, operator: u8) -> PriorityKey {
    let text = std::fs::read_to_string(cluster.read_config(operator, 1).files.operator_keys);
    PriorityKey::new(OperatorKeys::from_file_text(&text.unwrap()).unwrap().get_enumeration_key())
}

fn start_operators(operators: &[u8]) -> TestCluster {
    let cluster = TestCluster::create(Default::default());
    for &operator in operators {
        cluster.edit_config(operator, 1, |config| config.worker_threads = NonZeroUsize::new(1));
        cluster.start_node(operator, 1);
    }
    cluster
}

/// Returns one packet for each shedding tag below [`BACKLOG_LENGTH`], after adding `first_tag`.
fn build_backlog(cluster: &TestCluster, operator: u8, first_tag: u32) -> Vec<RequestPacket> {
    let document = cluster.read_cluster();
    let build_packet = |tag| {
        let mut channel = RawChannel::open(&document, operator);
        channel.shedding_tag = first_tag + tag;
        channel.seal(&Request::GetStatus)
    };
    (0..BACKLOG_LENGTH).map(build_packet).collect()
}

/// Sends `packets` while the node is paused, and returns their indices in the order of the replies.
fn list_service_order(
    cluster: &TestCluster,
    operator: u8,
    packets: &[RequestPacket],
) -> Vec<usize> {
    let socket = RawSocket::connect(cluster, Ipv4Addr::LOCALHOST);
    socket.0.connect(cluster.read_config(operator, 1).listen.client).unwrap();
    cluster.pause_operator(operator);
    // Each thread stops only when it next runs.
    std::thread::sleep(std::time::Duration::from_millis(200));
    packets.iter().for_each(|packet| _ = socket.send(&packet.encode(DATAGRAM_BYTES)));
    cluster.resume_operator(operator);
    let find_index = |_| {
        let id = ReplyPacket::decode(&socket.receive()).unwrap().id;
        packets.iter().position(|packet| packet.get_id() == id).unwrap()
    };
    packets.iter().map(find_index).collect()
}

#[test]
fn a_backlog_waits_for_logins_in_progress_and_then_for_valid_tokens() {
    let cluster = start_operators(&[1]);
    let mut channel = RawChannel::open(&cluster.read_cluster(), 1);
    let start = build_start();
    let first_packet = channel.seal(&Request::Start(start.clone())).encode(DATAGRAM_BYTES);
    RawSocket::connect(&cluster, Ipv4Addr::LOCALHOST).send(&first_packet).receive();

    let (mut packets, now) = (build_backlog(&cluster, 1, 0), SystemTime::now().into());
    // Another operator issues the tokens.
    let key = load_priority_key(&cluster, 2);
    for (index, packet) in (0..).zip(&mut packets).skip(56) {
        let token = key.issue(&AccountId([index; 32]), &AttemptId([0; 32]), now);
        packet.priority = token.prove(packet, now);
    }
    for index in 48..56 {
        packets[index].priority = packets[index + 8].priority.clone();
    }
    let release = Request::Release { account: start.account, attempt: AttemptId([0; 32]) };
    packets.push(channel.seal(&release));

    let mut order = list_service_order(&cluster, 1, &packets);
    order[..9].sort_unstable();
    assert_eq!(order[..9], [56, 57, 58, 59, 60, 61, 62, 63, 64], "{order:?}");
    let series = "splitpass_priority_packets_total";
    assert_eq!(crate::raw_http::read_metric(&cluster, series), 8.0);
}

#[test]
fn only_the_first_packets_of_a_channel_precede_a_token() {
    let cluster = start_operators(&[1]);
    let mut channel = RawChannel::open(&cluster.read_cluster(), 1);
    let release = Request::Release { account: AccountId([1; 32]), attempt: AttemptId([0; 32]) };
    let socket = RawSocket::connect(&cluster, Ipv4Addr::LOCALHOST);
    let bytes = channel.seal(&release).encode(DATAGRAM_BYTES);
    (0..40).for_each(|_| _ = socket.send(&bytes).receive());

    let (mut packets, now) = (build_backlog(&cluster, 1, 0), SystemTime::now().into());
    let key = load_priority_key(&cluster, 1);
    for (index, packet) in (0..).zip(&mut packets).skip(16) {
        let token = key.issue(&AccountId([index; 32]), &AttemptId([0; 32]), now);
        packet.priority = token.prove(packet, now);
    }
    packets.push(channel.seal(&release));
    let order = list_service_order(&cluster, 1, &packets);
    assert!(!order[..16].contains(&64), "{order:?}");
}

#[test]
fn retries_follow_all_first_requests() {
    let cluster = start_operators(&[1]);
    let document = cluster.read_cluster();
    let mut packets = build_backlog(&cluster, 1, 0);
    for (tag, packet) in (BACKLOG_LENGTH..).zip(&mut packets[..32]) {
        let mut channel = RawChannel::open(&document, 1);
        channel.shedding_tag = tag;
        channel.seal(&Request::GetStatus);
        *packet = channel.seal(&Request::GetStatus);
    }
    let order = list_service_order(&cluster, 1, &packets);
    assert!(order[..32].iter().all(|index| *index >= 32), "{order:?}");
}

#[test]
fn operators_serve_a_backlog_in_the_same_order() {
    let cluster = start_operators(&[1, 2]);
    let get_time_bucket = || Timestamp::from(SystemTime::now()).0 / 2000;
    // Ranks change with the time bucket, so only a trial within one counts.
    let mut trials = (0..100).filter_map(|trial| {
        let backlogs = [1, 2].map(|it| (it, build_backlog(&cluster, it, trial * BACKLOG_LENGTH)));
        let time_bucket = get_time_bucket();
        let orders = backlogs.map(|(it, packets)| list_service_order(&cluster, it, &packets));
        std::thread::sleep(std::time::Duration::from_millis(100));
        (get_time_bucket() == time_bucket).then_some(orders)
    });
    let [first_order, second_order] = trials.next().unwrap();
    assert!(!first_order.is_sorted());
    assert_eq!(first_order, second_order);
}

#[test]
fn a_device_proves_a_new_token_of_its_last_login() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_operator(1);
    let key = load_priority_key(&cluster, 1);
    let mock = UdpSocket::bind(cluster.read_config(1, 1).listen.client).unwrap();
    mock.set_nonblocking(true).unwrap();
    let capture_start = || {
        let arguments = ["login", "alice", "--state-dir", &cluster.build_path("device")];
        cluster.run_client(&arguments, &[PASSWORD]).assert_result("ok");
        let mut bytes = [0; 1200];
        let mut receive = || mock.recv(&mut bytes).ok().map(|length| bytes[..length].to_vec());
        let datagrams: Vec<_> = std::iter::from_fn(&mut receive).collect();
        RequestPacket::decode(&datagrams[0]).unwrap()
    };
    let packets = [(); 3].map(|()| capture_start());
    assert_eq!(packets[0].priority, None);
    let tokens = [&packets[1], &packets[2]].map(|packet| {
        assert!(key.verify(packet, SystemTime::now().into()).is_some());
        splitpass_protocol::encoding::encode(&packet.priority)[..18].to_vec()
    });
    assert_ne!(tokens[0], tokens[1], "an observer could link the logins");
}
