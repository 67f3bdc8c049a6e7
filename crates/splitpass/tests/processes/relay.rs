//! `splitpass relay` in front of real nodes. `relay_link` tests the nodes' end of its links.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use splitpass_protocol::cluster::UpdatesRequest;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::Request;
use splitpass_protocol::transport::{
    Hint, MAX_RELAY_REQUEST_BYTES, RelayRequest, RelayResponse, ReplyBody, RequestBody, RequestId,
    RequestPacket,
};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::{
    CommandOutput, RelayProcess, Signal, TestCluster, get_binary_path, run_command, wait_until,
};

use crate::operations::{NEW_PASSWORD, PASSWORD};
use crate::raw_http::{connect_from, parse_metric, read_metric};
use crate::raw_packets::RawChannel;

fn seal_packet(cluster: &TestCluster, operator: u8, request: &Request) -> RequestPacket {
    RawChannel::open(&cluster.read_cluster(), operator).seal(request)
}

pub fn read_relay_metric(relay: &RelayProcess, name: &str) -> f64 {
    let page = relay.process.fetch_page("/metrics").unwrap();
    parse_metric(&page, &format!("splitpass_relay_{name}")).unwrap()
}

/// Returns the head and the body of the response to `request_line` from `source`.
pub fn send_request(
    url: &str,
    source: Ipv4Addr,
    request_line: &str,
    header_lines: &str,
    body: &[u8],
) -> (String, Vec<u8>) {
    let address = url.trim_start_matches("http://").parse().unwrap();
    let (mut stream, length) = (connect_from(source, address).unwrap(), body.len());
    let head = format!(
        "{request_line} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Content-Length: {length}\r\n{header_lines}\r\n"
    );
    stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    let head_length = response.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4;
    let body = response.split_off(head_length);
    (String::from_utf8(response).unwrap().to_lowercase(), body)
}

fn post_packets(
    relay: &RelayProcess,
    (source, header_lines): (Ipv4Addr, &str),
    reply_count: u8,
    packets: &[RequestPacket],
) -> Vec<ReplyBody> {
    let request = RelayRequest { reply_count, awaited_count: 5, packets: packets.to_vec() };
    let (_, body) =
        send_request(&relay.url, source, "POST /v2/relay", header_lines, &request.encode());
    RelayResponse::decode(&body).unwrap().0.into_iter().map(|reply| reply.body).collect()
}

const DIRECT: (Ipv4Addr, &str) = (Ipv4Addr::LOCALHOST, "");

pub fn run_relayed(
    cluster: &TestCluster,
    url: &str,
    command: &str,
    secrets: &[&str],
) -> CommandOutput {
    cluster.run_client(&[command, "alice", "--relay", url, "--transport", "relay"], secrets)
}

#[test]
fn every_operation_works_through_a_relay_with_two_operators_paused() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    run_relayed(&cluster, &relay.url, "register", &[PASSWORD]).assert_result("ok");
    assert!(read_relay_metric(&relay, r#"requests_total{result="ok"}"#) > 0.0);
    cluster.pause_operator(1);
    cluster.pause_operator(4);
    run_relayed(&cluster, &relay.url, "login", &[PASSWORD]).assert_result("ok");
    run_relayed(&cluster, &relay.url, "passwd", &[PASSWORD, NEW_PASSWORD]).assert_result("ok");
    run_relayed(&cluster, &relay.url, "login", &[PASSWORD]).assert_result("invalid_credentials");

    // A restarted node has new cookie and link keys.
    cluster.resume_operator(1);
    cluster.kill_node(2, 1);
    cluster.start_node(2, 1);
    cluster.pause_operator(3);
    run_relayed(&cluster, &relay.url, "login", &[NEW_PASSWORD]).assert_result("ok");
    assert_eq!(read_relay_metric(&relay, r#"listed_links{operator="2"}"#), 1.0);
}

#[test]
fn a_relay_reaches_nodes_that_get_no_datagrams() {
    let cluster = TestCluster::create(Default::default());
    for operator in 1..=5 {
        let listener = TcpListener::bind(cluster.read_config(operator, 1).listen.client).unwrap();
        let address = cluster.reserve_address().parse().unwrap();
        cluster.edit_config(operator, 1, |config| config.listen.client = address);
        std::thread::spawn(move || forward_connections(&listener, address));
    }
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    let relay = cluster.start_relay(&[]);
    run_relayed(&cluster, &relay.url, "register", &[PASSWORD]).assert_result("ok");
    run_relayed(&cluster, &relay.url, "login", &[PASSWORD]).assert_result("ok");
    assert_eq!(read_relay_metric(&relay, r#"links{operator="1",route="https"}"#), 1.0);
    assert_eq!(read_relay_metric(&relay, r#"listed_links{operator="1"}"#), 1.0);
}

/// Passes TCP, as a load balancer without UDP does. Returns when `address` refuses a connection.
fn forward_connections(listener: &TcpListener, address: SocketAddr) -> std::io::Result<()> {
    loop {
        let (client, server) = (listener.accept()?.0, TcpStream::connect(address)?);
        for (mut from, mut to) in [(client.try_clone()?, server.try_clone()?), (server, client)] {
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        }
    }
}

#[test]
fn a_client_passes_a_paused_or_dead_relay() {
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    let RelayProcess { url, mut process } = cluster.start_relay(&[]);
    process.send_signal(Signal::STOP).unwrap();
    cluster.run_client(&["login", "alice", "--relay", &url], &[PASSWORD]).assert_result("ok");
    assert!(process.stop().unwrap().success());
    cluster.run_client(&["login", "alice", "--relay", &url], &[PASSWORD]).assert_result("ok");
}

#[cfg(target_os = "linux")]
#[test]
fn a_stalled_relay_serves_its_backlog_stops_listening_meanwhile_and_then_listens_again() {
    let cluster = TestCluster::start();
    let mut relay = cluster.start_relay(&["--no-rate-limit"]);
    let address = relay.url.trim_start_matches("http://").parse().unwrap();
    let open_stream = || {
        let mut stream = TcpStream::connect_timeout(&address, Duration::from_secs(2)).ok()?;
        stream.write_all(b"GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n").ok()?;
        Some(stream)
    };
    let is_served =
        |stream| std::io::read_to_string(stream).is_ok_and(|it| it.starts_with("HTTP/1.1 404"));
    assert_eq!(read_relay_metric(&relay, "refusing_seconds_total"), 0.0);
    relay.process.send_signal(Signal::STOP).unwrap();
    let mut streams = std::iter::from_fn(open_stream);
    let first_streams: Vec<_> = streams.by_ref().take(200).collect();
    let connection_count = first_streams.len() + streams.take(2000).count();
    relay.process.send_signal(Signal::CONT).unwrap();
    assert!((512..1100).contains(&connection_count), "{connection_count} wait for two workers");
    assert!(first_streams.into_iter().all(is_served));
    wait_until("a worker has stopped listening", || {
        read_relay_metric(&relay, "refusing_seconds_total") > 0.0
    });
    wait_until("the relay listens again", || open_stream().is_some_and(is_served));
}

#[test]
fn the_response_comes_after_three_replies_and_later_ones_can_be_fetched() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    let packets = [1, 2, 3, 4, 5].map(|it| seal_packet(&cluster, it, &Request::GetStatus));
    cluster.pause_operator(4);
    cluster.pause_operator(5);
    let replies = post_packets(&relay, DIRECT, 3, &packets);
    assert!(matches!(
        replies[..],
        [ReplyBody::Sealed(_), ReplyBody::Sealed(_), ReplyBody::Sealed(_)]
    ));
    assert_eq!(
        post_packets(&relay, DIRECT, 1, &packets[4..]),
        [ReplyBody::Hint(Hint::Unreachable)]
    );
    assert_eq!(read_relay_metric(&relay, r#"pending_packets{operator="5"}"#), 0.0);
    cluster.resume_operator(4);
    wait_until("the late reply arrives", || {
        matches!(post_packets(&relay, DIRECT, 1, &packets[3..4])[..], [ReplyBody::Sealed(_)])
    });

    // The document does not fit a datagram.
    let replies =
        post_packets(&relay, DIRECT, 1, &[seal_packet(&cluster, 1, &Request::GetCluster)]);
    let document_length = encode(cluster.read_cluster().get_document()).len();
    assert!(matches!(&replies[..], [ReplyBody::Sealed(bytes)] if bytes.len() > document_length));
}

#[test]
fn a_relay_answers_for_cluster_json_from_its_copy_while_it_can_follow_the_updates() {
    let cluster = TestCluster::start();
    let (relay, document) = (cluster.start_relay(&[]), cluster.read_cluster());
    let id = RequestId { channel: [1; 8], counter: 0 };
    let request =
        UpdatesRequest { lengths: document.get_document().get_chain_lengths(), page_index: 0 };
    let template = seal_packet(&cluster, 1, &Request::GetStatus);
    let packets = [RequestBody::GetClusterUpdates(id, request), RequestBody::GetCluster(id)]
        .map(|body| RequestPacket { body, ..template.clone() });
    let whole_document = ReplyBody::Cluster(encode(document.get_document()));
    let page = ReplyBody::ClusterUpdates(document.build_updates_page(&request));
    cluster.kill_operator(1);
    wait_until("the relay answers", || {
        post_packets(&relay, DIRECT, 2, &packets) == [page.clone(), whole_document.clone()]
    });

    (2..=3).for_each(|operator| cluster.kill_operator(operator));
    let (operator, node) = (OperatorIndex::ALL[4], NodeId(7));
    let packets = [RequestPacket { operator, node, ..packets[0].clone() }];
    wait_until("the relay asks a node", || {
        post_packets(&relay, DIRECT, 1, &packets) == std::slice::from_ref(&whole_document)
    });
}

#[test]
fn a_busy_link_uses_large_datagrams() {
    let cluster = TestCluster::start();
    let (relay, document) = (cluster.start_relay(&["--no-rate-limit"]), cluster.read_cluster());
    let count_datagrams =
        || read_relay_metric(&relay, r#"link_events_total{operator="1",event="datagram"}"#);
    wait_until("ten packets of over 300 bytes share a datagram", || {
        let request = Request::GetApplicationKey("a".repeat(255));
        let packets = [(); 10].map(|()| RawChannel::open(&document, 1).seal(&request));
        let initial_count = count_datagrams();
        let replies = post_packets(&relay, DIRECT, 5, &packets);
        count_datagrams() == initial_count + 1.0
            && replies.len() >= 5
            && replies.iter().all(|reply| matches!(reply, ReplyBody::Sealed(_)))
    });
}

#[test]
fn idle_connections_give_way_to_new_ones() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&["--max-connections=8"]);
    let open_connection = || {
        let mut stream = TcpStream::connect(relay.url.trim_start_matches("http://")).ok()?;
        stream.write_all(b"OPTIONS /v2/relay HTTP/1.1\r\nHost: a\r\n\r\n").ok()?;
        stream.read_exact(&mut [0; 12]).ok().map(|()| stream)
    };
    let (start_time, mut streams) = (std::time::Instant::now(), Vec::new());
    wait_until("three times the limit are served", || {
        streams.extend(open_connection());
        streams.len() == 24
    });
    assert!(start_time.elapsed() < Duration::from_secs(75), "the connections only timed out");
    assert!(read_relay_metric(&relay, "open_connections") <= 8.0);
}

#[test]
fn a_relay_forwards_only_to_nodes_that_three_operators_list() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    // The seal is for node 1, so node 2 answers with `UnknownKey`, which no relay makes up.
    let packets =
        [RequestPacket { node: NodeId(2), ..seal_packet(&cluster, 1, &Request::GetStatus) }];
    let address = cluster.reserve_address();
    let socket = UdpSocket::bind(&address).unwrap();

    // Only operators 1 and 2 learn of the new node.
    (3..=5).for_each(|operator| cluster.kill_operator(operator));
    // The command itself signs nothing without a third operator.
    let nodes = vec![splitpass_setup::parse_node_address(NodeId(2), &address).unwrap()];
    let change = splitpass_protocol::cluster::OperatorChange::PutNodes(nodes);
    cluster.open_operator(1).change_entry(change).unwrap();
    cluster.run_operator(1, &["add-node", &address]).assert_success();
    wait_until("the node has the update", || {
        read_metric(&cluster, "splitpass_cluster_revision") > 0.0
    });
    socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    for _ in 0..6 {
        assert_eq!(post_packets(&relay, DIRECT, 1, &packets), [ReplyBody::Hint(Hint::Unreachable)]);
        let mut first_byte = [0];
        let _ = socket.recv(&mut first_byte);
        assert_ne!(first_byte, [splitpass_protocol::transport::link::LINK_VERSION]);
    }
    assert_eq!(read_relay_metric(&relay, "cluster_revision"), 0.0);

    drop(socket);
    cluster.start_operators(&[3, 4, 5]);
    cluster.start_node(1, 2);
    wait_until("the relay reaches the new node", || {
        post_packets(&relay, DIRECT, 1, &packets) == [ReplyBody::Hint(Hint::UnknownKey)]
    });
}

#[test]
fn a_relay_gets_cluster_json_for_a_client_that_names_a_removed_node() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    let body = RequestBody::GetCluster(RequestId { channel: [1; 8], counter: 0 });
    let packets =
        [RequestPacket { node: NodeId(7), body, ..seal_packet(&cluster, 1, &Request::GetStatus) }];
    let expected = [ReplyBody::Cluster(encode(cluster.read_cluster().get_document()))];
    wait_until("the relay answers", || post_packets(&relay, DIRECT, 1, &packets) == expected);
}

#[test]
fn a_relay_believes_forwarded_addresses_only_from_listed_proxies() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&["--operations-per-second=1", "--trusted-proxy=127.0.0.2"]);
    let packets = [1, 2, 3, 4, 5].map(|it| seal_packet(&cluster, it, &Request::GetStatus));
    let is_limited = |host: u8, client: u8| {
        let header_lines = format!("X-Forwarded-For: 192.0.2.1, 198.51.100.{client}\r\n");
        let replies = post_packets(&relay, ([127, 0, 0, host].into(), &header_lines), 1, &packets);
        replies.contains(&ReplyBody::Hint(Hint::RateLimited))
    };
    assert!((0..100).any(|client| is_limited(3, client)));
    assert!((0..100).any(|_| is_limited(2, 200)));
    assert!(!(0..100).any(|client| is_limited(2, client)));
}

#[test]
fn bad_requests_are_refused_with_the_reason() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    let packets = vec![seal_packet(&cluster, 1, &Request::GetStatus); 11];
    let too_many = RelayRequest { reply_count: 1, awaited_count: 1, packets }.encode();
    for (request_line, body, expected_status, expected_text) in [
        ("POST /v2/relay", &b"\x01old"[..], 400, "version"),
        ("POST /v2/relay", &too_many, 400, "the maximum is 10"),
        ("POST /v2/relay", &vec![2; MAX_RELAY_REQUEST_BYTES + 1], 413, "exceeds"),
        ("POST /1/v1/request", b"", 404, "/v2/relay"),
        ("GET /v2/relay", b"", 405, "POST"),
        ("GET /metrics", b"", 404, "/v2/relay"),
        ("OPTIONS /v2/relay", b"", 204, ""),
        ("GET /readyz", b"", 200, "ready"),
    ] {
        let (head, body) = send_request(&relay.url, DIRECT.0, request_line, "", body);
        assert!(head.starts_with(&format!("http/1.1 {expected_status}")), "{request_line}: {head}");
        assert!(head.contains("access-control-allow-origin: *"), "{head}");
        assert!(head.contains("content-type: application/octet-stream"), "{head}");
        assert!(String::from_utf8(body).unwrap().contains(expected_text), "{request_line}");
    }
    (1..=3).for_each(|operator| cluster.kill_operator(operator));
    wait_until("the relay is not ready", || !relay.process.is_ready());
}

#[test]
fn a_relay_that_cannot_bind_names_the_address() {
    let cluster = TestCluster::create(Default::default());
    let occupied = TcpListener::bind(cluster.reserve_address()).unwrap();
    let (occupied_address, free_address) =
        (occupied.local_addr().unwrap().to_string(), cluster.reserve_address());
    // The links need 64 sockets.
    for (address, expected_address) in
        [(&occupied_address, &*occupied_address), (&free_address, "0.0.0.0:0")]
    {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", r#"ulimit -n 64; exec "$0" "$@""#]).arg(get_binary_path());
        command.args(["relay", "--worker-threads", "1", "--listen", address, "--cluster"]);
        command.arg(cluster.get_directory().get_cluster_path());
        run_command(&mut command, "").assert_error(&format!("cannot listen on {expected_address}"));
    }
}

#[test]
fn a_huge_content_length_is_refused_before_the_body() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    for length in [MAX_RELAY_REQUEST_BYTES as u64 + 1, 1 << 60] {
        let mut stream = TcpStream::connect(relay.url.trim_start_matches("http://")).unwrap();
        write!(stream, "POST /v2/relay HTTP/1.1\r\nHost: a\r\nContent-Length: {length}\r\n\r\n")
            .unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 413"), "{response}");
    }
}

#[test]
fn an_unlisted_relay_and_an_unlisted_proxy_show_in_the_health_check_and_the_log() {
    let cluster = TestCluster::create(Default::default());
    cluster.edit_config(2, 1, |config| config.relays.clear());
    cluster.start_operators(&[1, 2, 3, 4, 5]);
    let relay = cluster.start_relay(&["--trusted-proxy=127.0.0.2"]);
    let log_path =
        cluster.build_path(&format!("relay-{}.log", relay.url.rsplit(':').next().unwrap()));
    let read_health =
        || String::from_utf8(send_request(&relay.url, DIRECT.0, "GET /readyz", "", b"").1).unwrap();
    let wait_for_warning = |text| {
        wait_until("the relay warns", || {
            let pages = [read_health(), relay.process.fetch_page("/readyz").unwrap()];
            pages.iter().all(|page| {
                page.contains("ready\nwarning: ")
                    && !page.contains("not ready")
                    && page.contains(text)
            }) && std::fs::read_to_string(&log_path).unwrap().contains(text)
        });
    };
    wait_for_warning("does not list this relay");
    let packets = [seal_packet(&cluster, 1, &Request::GetStatus)];
    let header_lines = "X-Forwarded-For: 192.0.2.1\r\n";
    post_packets(&relay, DIRECT, 1, &packets);
    post_packets(&relay, ([127, 0, 0, 2].into(), header_lines), 1, &packets);
    let health = read_health();
    assert!(health.contains("warning: operator 2") && health.lines().count() == 2, "{health}");
    post_packets(&relay, ([127, 0, 0, 3].into(), header_lines), 1, &packets);
    wait_for_warning("--trusted-proxy");
}

#[splitpass_prerequisites::requires_program("curl")]
#[test]
fn a_client_that_has_only_http_2_is_served() {
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&[]);
    let mut command = std::process::Command::new("curl");
    command.args(["--http2-prior-knowledge", "--noproxy", "*", "--write-out", "%{http_version}"]);
    command.arg(format!("{}/readyz", relay.url));
    assert_eq!(run_command(&mut command, "").stdout, "ready\n2");
}

#[splitpass_prerequisites::requires_program("curl")]
#[test]
fn a_relay_with_a_certificate_reloads_it_and_prefers_http_1() {
    let cluster = TestCluster::start();
    let [certificate_path, key_path] = ["relay.pem", "tls.key"].map(|it| cluster.build_path(it));
    let write_certificate = || {
        use splitpass_setup::files::{Access, write_file};
        let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        write_file(certificate_path.as_ref(), Access::Public, &pair.cert.pem()).unwrap();
        write_file(key_path.as_ref(), Access::Private, &pair.signing_key.serialize_pem()).unwrap();
    };
    write_certificate();
    let mut relay =
        cluster.start_relay(&["--certificate", &certificate_path, "--certificate-key", &key_path]);
    let url = relay.url.replace("http:", "https:");
    run_relayed(&cluster, &url, "register", &[PASSWORD]).assert_result("ok");

    write_certificate();
    relay.process.send_signal(Signal::HUP).unwrap();
    for (option, expected_output) in [("--http1.1", "ready\n1.1"), ("--http2", "ready\n1.1")] {
        wait_until("the relay presents the new certificate", || {
            let mut command = std::process::Command::new("curl");
            command.args([option, "--noproxy", "*", "--write-out", "%{http_version}", "--cacert"]);
            command.args([&certificate_path, &format!("{url}/readyz")]);
            run_command(&mut command, "").stdout == expected_output
        });
    }
}
