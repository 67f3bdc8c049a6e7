//! The client port: bad input, slow senders, CORS, TLS and limits.

use std::io::{Read, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use splitpass_crypto::{Ke1, Ke3};
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{FinishRequest, Request, Response, StartRequest};
use splitpass_protocol::transport::{Hint, MAX_REQUEST_PACKET_BYTES};
use splitpass_protocol::{AttemptId, HandshakeId, Timestamp};
use splitpass_testkit::wait_until;

use crate::raw_http::{
    ORIGIN, RawConnection, build_post, build_start, connect_tcp, read_metric, start_single_node,
};
use crate::raw_packets::{Failure, assert_refusal};

#[test]
fn bad_http_gets_a_typed_error_with_cors_headers() {
    let cluster = start_single_node(|_| {});
    let build_head = |line: &str| format!("{line} HTTP/1.1\r\nOrigin: {ORIGIN}\r\n\r\n").into();
    let max_length = format!("{MAX_REQUEST_PACKET_BYTES} bytes");
    let build_framed = |lines: &str| {
        format!("POST /v2/packet HTTP/1.1\r\nOrigin: {ORIGIN}\r\n{lines}\r\n\r\n").into_bytes()
    };
    let build_cookie = |length| build_post(&format!("Cookie: {}\r\n", "a".repeat(length)), b"");
    for (bytes, expected_status, expected_text) in [
        (build_head("POST /other"), 404, "/v2/packet"),
        (build_head("GET /v2/packet"), 405, "POST"),
        (build_head("POST"), 400, "not HTTP/1.1"),
        (build_post("no colon\r\n", b""), 400, "not HTTP/1.1"),
        (build_post("Content-Length: 1\r\n", b"ab"), 400, "Content-Length"),
        (build_framed("Content-Length: 1, 1"), 400, "Content-Length"),
        (build_framed("Content-Length: +1"), 400, "Content-Length"),
        (build_framed("Content-Length:"), 400, "Content-Length"),
        (build_framed("Content-Length : 1"), 400, "Content-Length"),
        (build_framed("A: b\r\n Content-Length: 1"), 400, "Content-Length"),
        (build_framed("Content-Length: 18446744073709551617"), 400, "Content-Length"),
        (
            build_framed(&format!("Content-Length: {}", MAX_REQUEST_PACKET_BYTES + 1)),
            413,
            &max_length,
        ),
        (build_post("Transfer-Encoding: chunked\r\n", b""), 411, "Content-Length"),
        (build_framed("Content-Length: 1\r\nTransfer-Encoding: chunked"), 411, "Content-Length"),
        (build_post("", b""), 400, "empty"),
        (build_post("", &[9, 8]), 400, "unknown format version 9"),
        (build_post("", &[2, 1]), 400, "malformed"),
        (build_post("", &[0; 1 << 20]), 413, &max_length),
        (build_cookie(20_000), 431, "16384 bytes"),
        (build_cookie(200_000), 431, "16384 bytes"),
        (build_head(&format!("POST /v2/packet?{}", "a".repeat(20_000))), 431, "16384 bytes"),
        (build_post(&"A: b\r\n".repeat(62), b""), 431, "64 headers"),
    ] {
        for is_first_request in [true, false] {
            let mut connection = RawConnection::open(&cluster).unwrap();
            if !is_first_request {
                connection.post_request(&Request::GetStatus).unwrap();
            }
            let response = connection.send_bytes(&bytes).read_response();
            response.assert_error(expected_status, expected_text);
            connection.wait_until_closed();
        }
    }
}

#[test]
fn plain_http_gets_a_tls_alert() {
    let cluster = start_single_node(|_| {});
    let mut socket = connect_tcp(&cluster).unwrap();
    socket.write_all(&build_post("", b"")).unwrap();
    let mut record_type = [0];
    socket.read_exact(&mut record_type).unwrap();
    assert_eq!(record_type, [21]);
}

#[test]
fn a_source_over_its_limit_gets_a_readable_retry_after() {
    let cluster = start_single_node(|config| {
        config.rate_limit.enabled = true;
        config.rate_limit.requests_per_second = NonZeroU32::MIN;
    });
    let mut connection = RawConnection::open(&cluster).unwrap();
    let head = format!("OPTIONS /v2/packet HTTP/1.1\r\nOrigin: {ORIGIN}\r\n\r\n");
    let responses =
        std::iter::repeat_with(|| connection.send_bytes(head.as_bytes()).read_response());
    let refusal = responses.take(1000).find(|response| response.status != 204).unwrap();
    refusal.assert_error(429, "rate limit");
}

#[test]
fn bad_messages_get_typed_errors_and_keep_the_connection() {
    let cluster = start_single_node(|_| {});
    let mut connection = RawConnection::open(&cluster).unwrap();
    let encode_start = |start| encode(&Request::Start(start));
    let valid_bytes = encode_start(build_start());
    let finish = FinishRequest {
        account_key: None,
        ticket: None,
        account: build_start().account,
        handshake: HandshakeId(rand::random()),
        ke3: Ke3([0; 64]),
        signature: None,
        expiry: None,
    };
    for (body, expected_text) in [
        (vec![], "empty"),
        (vec![9, 8], "unknown format version 9"),
        (vec![1, 200], "malformed"),
        (valid_bytes[..50].to_vec(), "malformed"),
        ([&valid_bytes[..], &[0]].concat(), "malformed"),
        (encode_start(StartRequest { ke1: Ke1([0; 96]), ..build_start() }), "element"),
        (encode_start(StartRequest { ke1: Ke1([255; 96]), ..build_start() }), "element"),
        (encode_start(StartRequest { timestamp: Timestamp(0), ..build_start() }), "time"),
        (encode(&Request::Finish(finish.clone())), "handshake"),
    ] {
        assert_refusal(connection.post_with_headers("", &body), expected_text);
    }
    assert_eq!(read_metric(&cluster, "splitpass_evaluations_total"), 0.0);

    let start = StartRequest { account: finish.account, ..build_start() };
    let result = connection.post_request(&Request::Start(start));
    let Ok(Response::Start(response)) = result else { panic!("{result:?}") };
    let finish = FinishRequest { handshake: response.evaluation.unwrap().handshake, ..finish };
    assert_refusal(connection.post_request(&Request::Finish(finish)), "proof");
}

#[test]
fn starts_that_cost_no_guess_take_at_least_a_millisecond() {
    let cluster = start_single_node(|_| {});
    let mut connection = RawConnection::open(&cluster).unwrap();
    let (cluster_id, account) = (*cluster.read_cluster().get_id(), build_start().account);
    let (mut reservation_count, mut refusal_count) = (0, 0);
    for claim_reservation in [false, true].into_iter().cycle().take(200) {
        let start = StartRequest { account, claim_reservation, ..build_start() };
        let attempt = AttemptId::derive(&cluster_id, &account, &start.ke1.get_blinded_element());
        let (request, mut start_time) = (Request::Start(start), Instant::now());
        match connection.post_request(&request) {
            Ok(Response::Start(response)) if response.evaluation.is_some() => {
                start_time = Instant::now();
                connection.post_request(&request).unwrap();
            }
            Ok(_) => reservation_count += 1,
            Err(_) => refusal_count += 1,
        }
        assert!(start_time.elapsed() >= Duration::from_millis(1));
        connection.post_request(&Request::Release { account, attempt }).unwrap();
    }
    assert!(reservation_count > 0 && refusal_count > 0, "{reservation_count} {refusal_count}");
}

#[test]
fn only_listed_origins_can_read_responses() {
    let cluster = start_single_node(|_| {});
    let mut connection = RawConnection::open(&cluster).unwrap();
    for (origin, is_allowed) in
        [(ORIGIN, true), ("https://app.example.com", false), ("null", false)]
    {
        let head = format!("OPTIONS /v2/packet HTTP/1.1\r\nOrigin: {origin}\r\n\r\n");
        let response = connection.send_bytes(head.as_bytes()).read_response();
        assert_eq!(response.status, 204);
        let allowed_origin = response.headers.get("access-control-allow-origin");
        assert_eq!(allowed_origin.map(String::as_str), is_allowed.then_some(origin));
    }
}

#[test]
fn requests_may_be_split_or_pipelined() {
    let cluster = start_single_node(|_| {});
    let mut connection = RawConnection::open(&cluster).unwrap();
    let mut channel = connection.open_channel();
    let mut build =
        |header_lines, request| build_post(header_lines, &channel.seal(&request).encode(0));
    let status_bytes = build("", Request::GetStatus);
    let start_bytes = build("", Request::Start(build_start()));
    let last_bytes = build("Connection: close\r\n", Request::GetCluster);
    status_bytes.chunks(7).for_each(|chunk| _ = connection.send_bytes(chunk));
    assert_eq!(connection.read_response().status, 200);

    connection.send_bytes(&[start_bytes, status_bytes].concat()).send_bytes(&last_bytes);
    let results = [(); 3].map(|()| channel.open_reply(&connection.read_response().body).unwrap());
    assert!(matches!(results, [Response::Start(_), Response::Status { .. }, Response::Cluster(_)]));
    connection.wait_until_closed();
}

#[test]
fn slow_and_idle_clients_are_disconnected() {
    let cluster = start_single_node(|config| {
        config.limits.request_timeout_ms = NonZeroU32::new(3_000).unwrap();
        config.limits.idle_timeout_ms = NonZeroU32::new(4_000).unwrap();
    });
    let bytes = build_post("", &encode(&Request::GetStatus));
    let mut slow_connections = [bytes.len() - 1, bytes.len() - 10].map(|length| {
        let mut connection = RawConnection::open(&cluster).unwrap();
        connection.send_bytes(&bytes[..length]);
        connection
    });
    let mut idle_connection = RawConnection::open(&cluster).unwrap();
    let mut slow_handshake = connect_tcp(&cluster).unwrap();
    slow_handshake.write_all(&[22, 3, 1]).unwrap();

    for connection in &mut slow_connections {
        connection.read_response().assert_error(408, "3s");
        connection.wait_until_closed();
    }
    idle_connection.wait_until_closed();
    assert_eq!(slow_handshake.read(&mut [0]).unwrap(), 0);
    assert_eq!(
        read_metric(&cluster, r#"splitpass_connections_total{result="handshake_timeout"}"#),
        1.0
    );
}

#[test]
fn a_slow_head_does_not_get_the_idle_timeout() {
    let cluster = start_single_node(|config| {
        config.limits.request_timeout_ms = NonZeroU32::new(3_000).unwrap();
        config.limits.idle_timeout_ms = NonZeroU32::MAX;
    });
    let [mut idle_connection, mut connection] =
        [(); 2].map(|()| RawConnection::open(&cluster).unwrap());
    connection.send_bytes(b"POST /v2/pa").read_response().assert_status(408);
    connection.wait_until_closed();
    idle_connection.post_request(&Request::GetStatus).unwrap();
}

#[test]
fn browsers_get_the_public_certificate_and_version_1_clients_a_refusal() {
    let cluster = start_single_node(|_| {});
    let node_certificate = RawConnection::open(&cluster).unwrap().get_certificate();
    // Another operator's certificate stands in for one from a public authority.
    let files = cluster.read_config(2, 1).files;
    cluster.stop_node(1, 1);
    cluster.edit_config(1, 1, |config| {
        config.public_certificate = Some(splitpass_server::PublicCertificateConfig {
            certificate: files.certificate,
            certificate_key: files.certificate_key,
        });
    });
    cluster.start_node(1, 1);
    assert_ne!(RawConnection::open(&cluster).unwrap().get_certificate(), node_certificate);
    let protocols = ["http/1.1", "splitpass/0123abcd"];
    let socket = connect_tcp(&cluster).unwrap();
    let mut connection = RawConnection::start_tls(&cluster, 1, socket, &protocols).unwrap();
    assert_eq!(connection.get_certificate(), node_certificate);
    let response = connection.send_bytes(b"POST /v1/request HTTP/1.1\r\n\r\n").read_response();
    assert_eq!((response.status, response.body[0]), (400, 2));
}

#[test]
fn open_connections_are_bounded_in_total_and_per_source() {
    for result in ["too_many", "rate_limited"] {
        let cluster = start_single_node(|config| {
            config.limits.request_timeout_ms = NonZeroU32::new(60_000).unwrap();
            if result == "too_many" {
                config.limits.max_connections = NonZeroUsize::new(3).unwrap();
            } else {
                config.rate_limit.enabled = true;
                config.rate_limit.max_open_connections = NonZeroU32::new(3).unwrap();
            }
        });
        let connections = [(); 3].map(|()| RawConnection::open(&cluster).unwrap());
        assert!(RawConnection::open(&cluster).is_err());
        let series = format!("splitpass_connections_total{{result=\"{result}\"}}");
        assert_eq!(read_metric(&cluster, &series), 1.0);
        drop(connections);
        wait_until("a connection is accepted", || RawConnection::open(&cluster).is_ok());
    }
}

#[test]
fn starts_are_limited_per_source_and_only_a_trusted_proxy_names_the_source() {
    for (trusted_network, is_trusted) in [("127.0.0.0/8", true), ("10.0.0.0/8", false)] {
        let cluster = start_single_node(|config| {
            config.rate_limit.enabled = true;
            config.rate_limit.starts_per_second = NonZeroU32::MIN;
            config.rate_limit.trusted_proxies = vec![trusted_network.parse().unwrap()];
        });
        let mut connection = RawConnection::open(&cluster).unwrap();
        let mut post = |source: &str, request: &Request| {
            let header = format!("X-Forwarded-For: 198.51.100.7, {source}\r\n");
            connection.post_with_headers(&header, &encode(request))
        };
        let mut post_starts = |get_source: &dyn Fn(u8) -> String| -> Vec<_> {
            (0..200).map(|index| post(&get_source(index), &Request::Start(build_start()))).collect()
        };
        let responses = post_starts(&|_| "192.0.2.1".to_owned());
        assert!(responses[..10].iter().all(Result::is_ok), "the burst");
        assert_refusal(responses.into_iter().find(Result::is_err).unwrap(), "this address");

        let responses = post_starts(&|index| format!("203.0.113.{index}"));
        assert_eq!(responses.iter().all(Result::is_ok), is_trusted);
        wait_until("the source's other requests are served", || {
            let result = post("192.0.2.1", &Request::GetStatus);
            result != Err(Failure::Hint(Hint::RateLimited)) && result.map(|_| true).unwrap()
        });
    }
}
