//! UDP on the client port: sizes, cookies, budgets, duplicates and pauses.

use std::net::Ipv4Addr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::transport::{
    Cookie, Hint, MAX_DATAGRAM_BYTES, RequestBody, RequestId, RequestPacket,
};
use splitpass_protocol::{AccountId, AttemptId};
use splitpass_testkit::{TestCluster, wait_until};

use crate::raw_http::{RawConnection, build_post, build_start, read_metric, start_single_node};
use crate::raw_packets::{Failure, RawChannel, RawSocket, assert_refusal};

const SOURCE: Ipv4Addr = Ipv4Addr::LOCALHOST;
const OTHER_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

fn open_channel(cluster: &TestCluster) -> RawChannel {
    RawChannel::open(&cluster.read_cluster(), 1)
}

fn expect_cookie(result: Result<Response, Failure>) -> Cookie {
    let Err(Failure::Hint(Hint::Cookie(cookie))) = result else { panic!("{result:?}") };
    cookie
}

fn count_packets(cluster: &TestCluster, result: &str) -> f64 {
    let series = format!(r#"splitpass_packets_total{{source="unvalidated",result="{result}"}}"#);
    read_metric(cluster, &series)
}

#[test]
fn a_reply_to_an_unvalidated_address_is_never_larger_than_its_request() {
    let cluster = start_single_node(|_| {});
    let [socket, other_socket] = [SOURCE, OTHER_SOURCE].map(|it| RawSocket::connect(&cluster, it));
    let mut channel = open_channel(&cluster);
    let mut packet = channel.seal(&Request::Start(build_start()));
    let cookie = expect_cookie(channel.open_reply(&socket.send(&packet.encode(0)).receive()));
    let reply = socket.send(&packet.encode(MAX_DATAGRAM_BYTES)).receive();
    assert!(matches!(channel.open_reply(&reply), Ok(Response::Start(_))));
    assert_eq!(socket.send(&packet.encode(reply.len())).receive(), reply);
    expect_cookie(channel.open_reply(&socket.send(&packet.encode(reply.len() - 1)).receive()));

    packet.cookie = Some(cookie);
    assert_eq!(socket.send(&packet.encode(0)).receive(), reply);
    expect_cookie(channel.open_reply(&other_socket.send(&packet.encode(0)).receive()));
    assert_eq!(read_metric(&cluster, "splitpass_evaluations_total"), 1.0);
}

#[test]
fn no_datagram_exceeds_1200_bytes_and_bad_ones_get_silence() {
    let cluster = start_single_node(|_| {});
    let (socket, mut channel) = (RawSocket::connect(&cluster, SOURCE), open_channel(&cluster));
    let packet = channel.seal(&Request::GetStatus);
    for bytes in [packet.encode(MAX_DATAGRAM_BYTES + 1), vec![], vec![1; 100], vec![2; 100]] {
        socket.send(&bytes);
    }
    let body = RequestBody::GetCluster(RequestId { channel: [1; 8], counter: 0 });
    socket.send(&RequestPacket { body, ..packet }.encode(MAX_DATAGRAM_BYTES));
    wait_until("the datagrams are dropped", || count_packets(&cluster, "malformed") >= 4.0);

    let packet = channel.seal(&Request::GetCluster);
    let reply = socket.send(&packet.encode(MAX_DATAGRAM_BYTES)).receive();
    assert_eq!(channel.open_reply(&reply), Err(Failure::Hint(Hint::TooLarge)));
}

#[test]
fn unvalidated_datagrams_cannot_use_up_the_limit_of_their_address() {
    let cluster = start_single_node(|config| {
        config.rate_limit.enabled = true;
        config.rate_limit.starts_per_second = NonZeroU32::MIN;
        config.rate_limit.requests_per_second = NonZeroU32::MIN;
    });
    let (socket, document) = (RawSocket::connect(&cluster, SOURCE), cluster.read_cluster());
    let builders: [fn() -> Request; 2] = [|| Request::Start(build_start()), || Request::GetStatus];
    for build_request in builders {
        let send = |channel: &RawChannel, packet: &RequestPacket| {
            channel.open_reply(&socket.send(&packet.encode(MAX_DATAGRAM_BYTES)).receive())
        };
        let mut exchanges = (0..1000).map(|_| {
            let mut channel = RawChannel::open(&document, 1);
            let packet = channel.seal(&build_request());
            (channel, packet)
        });
        let mut refused: Vec<_> = (exchanges.by_ref())
            .filter_map(|(channel, packet)| {
                let cookie = send(&channel, &packet).err().map(Err).map(expect_cookie)?;
                Some((channel, RequestPacket { cookie: Some(cookie), ..packet }))
            })
            .take(40)
            .collect();
        // The same packets get the whole validated burst, and then a refusal that names the limit.
        let results: Vec<_> = refused.drain(..).map(|(it, packet)| send(&it, &packet)).collect();
        assert!(results[..10].iter().all(Result::is_ok), "{results:?}");
        assert_refusal(results.into_iter().find(Result::is_err).unwrap(), "per_second is 1");
    }
}

#[test]
fn a_copy_from_a_limited_address_does_not_decide_the_reply() {
    let cluster = start_single_node(|config| {
        config.rate_limit.enabled = true;
        config.rate_limit.requests_per_second = NonZeroU32::MIN;
    });
    let mut connection = RawConnection::open_from(&cluster, OTHER_SOURCE, 1).unwrap();
    let mut refused_packets = (0..1000).filter_map(|_| {
        let mut channel = connection.open_channel();
        let bytes = channel.seal(&Request::GetStatus).encode(MAX_DATAGRAM_BYTES);
        let response = connection.send_bytes(&build_post("", &bytes)).read_response();
        channel.open_reply(&response.body).is_err().then_some((channel, bytes))
    });
    let (channel, bytes) = refused_packets.next().unwrap();
    channel.open_reply(&RawSocket::connect(&cluster, SOURCE).send(&bytes).receive()).unwrap();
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

#[test]
fn a_forged_packet_gets_a_hint_and_changes_no_state() {
    let cluster = start_single_node(|_| {});
    let (socket, mut channel) = (RawSocket::connect(&cluster, SOURCE), open_channel(&cluster));
    let packet = channel.seal(&Request::Start(build_start()));
    let mut forged_bytes = packet.encode(0);
    *forged_bytes.last_mut().unwrap() ^= 1;
    let other_operator_packet =
        RawChannel::open(&cluster.read_cluster(), 2).seal(&Request::GetStatus);
    for bytes in [forged_bytes, other_operator_packet.encode(0)] {
        let reply = socket.send(&bytes).receive();
        assert_eq!(channel.open_reply(&reply), Err(Failure::Hint(Hint::UnknownKey)));
    }
    assert_eq!(read_metric(&cluster, "splitpass_unconfirmed_attempts"), 0.0);
    channel.open_reply(&socket.send(&packet.encode(MAX_DATAGRAM_BYTES)).receive()).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_resumed_node_drops_old_starts_and_serves_the_logins_in_progress() {
    let cluster = start_single_node(|_| {});
    let (socket, mut channel) = (RawSocket::connect(&cluster, SOURCE), open_channel(&cluster));
    socket.send(&channel.seal(&Request::GetStatus).encode(MAX_DATAGRAM_BYTES)).receive();
    cluster.pause_operator(1);
    std::thread::sleep(Duration::from_millis(500));
    for _ in 0..20 {
        let packet = open_channel(&cluster).seal(&Request::Start(build_start()));
        socket.send(&packet.encode(MAX_DATAGRAM_BYTES));
    }
    let release = Request::Release { account: AccountId([1; 32]), attempt: AttemptId([1; 32]) };
    socket.send(&channel.seal(&release).encode(MAX_DATAGRAM_BYTES));
    std::thread::sleep(Duration::from_millis(1200));
    cluster.resume_operator(1);
    assert_eq!(channel.open_reply(&socket.receive()), Ok(Response::Done));
    assert_eq!(count_packets(&cluster, "stale"), 20.0);
    assert_eq!(read_metric(&cluster, "splitpass_evaluations_total"), 0.0);
}

#[cfg(target_os = "linux")]
#[test]
fn every_worker_of_a_wildcard_listener_replies_from_the_address_that_was_asked() {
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
