//! What only real sockets show. No test here has a deadline that a slow machine could miss.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant, SystemTime};

use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::transport::{MAX_DATAGRAM_BYTES, PriorityKey, RequestPacket};
use splitpass_protocol::{AccountId, AttemptId};
use splitpass_testkit::{TestCluster, wait_until};

use crate::raw_http::{
    RawConnection, build_post, build_start, connect_from, read_metric, start_single_node,
};
use crate::raw_packets::{RawChannel, RawSocket};

const SOURCE: Ipv4Addr = Ipv4Addr::LOCALHOST;
const OTHER_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

fn open_channel(cluster: &TestCluster) -> RawChannel {
    RawChannel::open(&cluster.read_cluster(), 1)
}

fn count_packets(cluster: &TestCluster, result: &str) -> f64 {
    let series = format!(r#"splitpass_packets_total{{source="unvalidated",result="{result}"}}"#);
    read_metric(cluster, &series)
}

#[test]
fn an_oversized_datagram_is_not_truncated_to_a_valid_one() {
    let cluster = start_single_node(|_| {});
    let packet = open_channel(&cluster).seal(&Request::GetStatus);
    RawSocket::connect(&cluster, SOURCE).send(&packet.encode(MAX_DATAGRAM_BYTES + 1));
    wait_until("the datagram is dropped", || count_packets(&cluster, "malformed") == 1.0);
}

#[test]
fn a_flood_on_connections_gets_a_bounded_number_of_refusals() {
    let cluster = start_single_node(|config| config.rate_limit = Default::default());
    let connections: Vec<_> =
        (0..150).map(|_| RawConnection::open_from(&cluster, OTHER_SOURCE, 1).unwrap()).collect();
    let start_time = Instant::now();
    for connection in connections {
        // The thread ends with the node.
        std::thread::spawn(move || connection.pipeline_until_closed(&Request::GetStatus));
    }
    let series = r#"splitpass_packets_total{source="validated",result="rate_limited"}"#;
    wait_until("the flood is refused", || read_metric(&cluster, series) > 3000.0);
    for _ in 0..20 {
        RawConnection::open_from(&cluster, SOURCE, 1)
            .unwrap()
            .post_request(&Request::GetStatus)
            .unwrap();
    }
    // 1,000 refusals a second with a burst of one second, and one a second per connection.
    let refusal_count = read_metric(&cluster, series);
    let max_count = (1000.0 + 150.0) * (start_time.elapsed().as_secs_f64() + 1.0);
    assert!(refusal_count <= max_count, "{refusal_count} refusals exceed {max_count}");
}

#[test]
fn a_request_outlives_its_connection_and_another_carrier_gets_its_reply() {
    let cluster = start_single_node(|_| {});
    let (mut connection, mut channel) =
        (RawConnection::open(&cluster).unwrap(), open_channel(&cluster));
    let bytes = channel.seal(&Request::Start(build_start())).encode(MAX_DATAGRAM_BYTES);
    connection.send_bytes(&build_post("", &bytes)).send_bytes(&build_post("", &bytes));
    cluster.pause_operator(1);
    drop(connection);
    cluster.resume_operator(1);
    let reply = RawSocket::connect(&cluster, OTHER_SOURCE).send(&bytes).receive();
    assert!(matches!(channel.open_reply(&reply), Ok(Response::Start(_))));
    let mut connection = RawConnection::open(&cluster).unwrap();
    assert_eq!(connection.send_bytes(&build_post("", &bytes)).read_response().body, reply);
    assert_eq!(read_metric(&cluster, "splitpass_evaluations_total"), 1.0);
}

#[cfg(target_os = "linux")]
#[test]
fn a_resumed_node_drops_old_starts_and_serves_the_logins_in_progress() {
    let cluster = start_single_node(|_| {});
    let (socket, mut channel) = (RawSocket::connect(&cluster, SOURCE), open_channel(&cluster));
    socket.send(&channel.seal(&Request::GetStatus).encode(MAX_DATAGRAM_BYTES)).receive();
    cluster.pause_operator(1);
    for _ in 0..20 {
        let packet = open_channel(&cluster).seal(&Request::Start(build_start()));
        socket.send(&packet.encode(MAX_DATAGRAM_BYTES));
    }
    let release = Request::Release { account: AccountId([1; 32]), attempt: AttemptId([1; 32]) };
    socket.send(&channel.seal(&release).encode(MAX_DATAGRAM_BYTES));
    std::thread::sleep(Duration::from_millis(1200));
    cluster.resume_operator(1);
    assert_eq!(channel.open_reply(&socket.receive()), Ok(Response::Done));
    wait_until("the starts are dropped", || count_packets(&cluster, "stale") == 20.0);
    assert_eq!(read_metric(&cluster, "splitpass_evaluations_total"), 0.0);
}

#[cfg(target_os = "linux")]
#[test]
fn every_socket_of_a_wildcard_listener_replies_from_the_address_that_was_asked() {
    let cluster = start_single_node(|config| {
        config.worker_threads = NonZeroUsize::new(4);
        config.listen.client.set_ip(Ipv4Addr::UNSPECIFIED.into());
    });
    let port = cluster.read_config(1, 1).listen.client.port();
    for host in 2..30 {
        let (socket, mut channel) = (RawSocket::connect(&cluster, SOURCE), open_channel(&cluster));
        socket.0.connect((Ipv4Addr::new(127, 0, 0, host), port)).unwrap();
        let bytes = channel.seal(&Request::GetStatus).encode(MAX_DATAGRAM_BYTES);
        channel.open_reply(&socket.send(&bytes).receive()).unwrap();
    }
}

#[test]
fn idle_connections_to_the_peer_and_metrics_ports_block_no_other_connection() {
    splitpass_server::reserve_descriptors(4096).unwrap();
    let cluster = start_single_node(|config| {
        config.limits.request_timeout_ms = NonZeroU32::new(60_000).unwrap();
    });
    let listen = cluster.read_config(1, 1).listen;
    let open_idle_connections = |source, address: SocketAddr, count| -> Vec<_> {
        (0..count).map(|_| connect_from(source, address).unwrap()).collect()
    };
    for source in [OTHER_SOURCE, Ipv4Addr::LOCALHOST] {
        let _connections = open_idle_connections(source, listen.peer, 600);
        cluster.run_node_command(1, 1, &["reload"]).assert_success();
        let _connections = open_idle_connections(source, listen.metrics.unwrap(), 64);
        let page = cluster.with_node(1, 1, |node| node.fetch_page("/livez"));
        assert!(page.starts_with("HTTP/1.1 200"), "{page}");
    }
}

#[test]
fn a_device_proves_a_new_token_of_its_last_login() {
    const PASSWORD: &str = "correct horse battery";
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.kill_operator(1);
    let keys = std::fs::read_to_string(cluster.read_config(1, 1).files.operator_keys).unwrap();
    let key = PriorityKey::new(OperatorKeys::from_file_text(&keys).unwrap().get_enumeration_key());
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

#[test]
fn the_metrics_count_the_tokens_that_pass_a_backlog() {
    let cluster = start_single_node(|_| {});
    let keys = std::fs::read_to_string(cluster.read_config(1, 1).files.operator_keys).unwrap();
    let key = PriorityKey::new(OperatorKeys::from_file_text(&keys).unwrap().get_enumeration_key());
    let socket = RawSocket::connect(&cluster, SOURCE);
    let build_datagram = |account_byte: Option<u8>| {
        let mut packet = open_channel(&cluster).seal(&Request::GetStatus);
        let time = SystemTime::now().into();
        packet.priority = account_byte.and_then(|byte| {
            key.issue(&AccountId([byte; 32]), &AttemptId([0; 32]), time).prove(&packet, time)
        });
        packet.encode(300)
    };
    let read_count = || read_metric(&cluster, "splitpass_priority_packets_total");
    socket.send(&build_datagram(Some(0))).receive();
    assert_eq!(read_count(), 0.0, "an idle node checks no token");
    // A worker can keep up with the receiver, so a burst does not always cause a backlog.
    let mut token_count = 0;
    wait_until("a token passes a backlog", || {
        let account_bytes = [None; 90].into_iter().chain((1..=10).map(Some));
        let datagrams: Vec<_> = account_bytes.map(build_datagram).collect();
        cluster.pause_operator(1);
        datagrams.iter().for_each(|bytes| _ = socket.send(bytes));
        cluster.resume_operator(1);
        token_count += 10;
        read_count() > 0.0
    });
    assert!(read_count() <= f64::from(token_count));
}
