//! A relay under a memory limit sheds floods. The tests count what a control group would: the resident
//! set, and the bytes in the kernel's TCP buffers.

use std::io::Write as _;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use splitpass_protocol::transport::{
    MAX_RELAY_PACKET_COUNT, MAX_RELAY_REQUEST_BYTES, RelayRequest, RequestBody, RequestId,
    RequestPacket,
};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::TestCluster;

use crate::operations::PASSWORD;
use crate::raw_http::{count_socket_bytes, read_peak_resident_bytes};
use crate::relay::{read_relay_metric, run_relayed};

const LIMIT_MIB: usize = 256;
/// Four times what the limit allows.
const CONNECTION_COUNT: usize = 4096;
/// How often each connection fills its buffer.
const PASS_COUNT: usize = 20;

/// Returns a nonblocking socket with small buffers, or `None` if the relay refuses it.
fn open_connection(address: SocketAddr) -> Option<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    socket.set_send_buffer_size(32 << 10).unwrap();
    socket.connect_timeout(&address.into(), Duration::from_secs(2)).ok()?;
    socket.set_nonblocking(true).unwrap();
    Some(socket)
}

fn build_head(padding_length: usize, body_length: usize) -> Vec<u8> {
    let padding = "a".repeat(padding_length);
    format!("POST /v2/relay HTTP/1.1\r\nHost: {padding}\r\nContent-Length: {body_length}\r\n\r\n")
        .into_bytes()
}

/// Sends `bytes` on each of many connections, and reads no response.
fn assert_flood_is_shed(bytes: &[u8]) {
    let descriptor_count = 2 * CONNECTION_COUNT as u64;
    assert_eq!(splitpass_server::reserve_descriptors(descriptor_count).unwrap(), descriptor_count);
    let cluster = TestCluster::start();
    let relay = cluster.start_relay(&["--no-rate-limit", "--memory-mib", &LIMIT_MIB.to_string()]);
    run_relayed(&cluster, &relay.url, "register", &[PASSWORD]).assert_result("ok");
    let address: SocketAddr = relay.url.trim_start_matches("http://").parse().unwrap();
    let write_more = |(socket, offset): &mut (Socket, usize)| {
        *offset += socket.write(&bytes[*offset..]).unwrap_or(0);
    };

    let mut connections = Vec::new();
    for socket in (0..CONNECTION_COUNT).filter_map(|_| open_connection(address)) {
        write_more(connections.push_mut((socket, 0)));
    }
    let socket_bytes = (0..PASS_COUNT).map(|_| {
        connections.iter_mut().for_each(write_more);
        count_socket_bytes(address.port())
    });
    let socket_mib = socket_bytes.max().unwrap() >> 20;
    let resident_mib = read_peak_resident_bytes(relay.process.get_id()) >> 20;
    println!("{resident_mib} MiB are resident, and {socket_mib} MiB in sockets");
    assert!(resident_mib + socket_mib < LIMIT_MIB);
    assert!(read_relay_metric(&relay, r#"connections_total{result="too_many"}"#) > 0.0);

    drop(connections);
    run_relayed(&cluster, &relay.url, "login", &[PASSWORD]).assert_result("ok");
}

#[test]
fn flood_of_incomplete_requests_is_shed() {
    let head = build_head(30_000, MAX_RELAY_REQUEST_BYTES);
    assert_flood_is_shed(&[head, vec![0; MAX_RELAY_REQUEST_BYTES - 1]].concat());
}

#[test]
fn flood_of_pipelined_downloads_that_nobody_reads_is_shed() {
    let build_packet = |counter| RequestPacket {
        operator: OperatorIndex::ALL[0],
        node: NodeId(1),
        cookie: None,
        priority: None,
        body: RequestBody::GetCluster(RequestId { channel: [0; 8], counter }),
    };
    let packets = (0..MAX_RELAY_PACKET_COUNT as u32).map(build_packet).collect();
    let body = RelayRequest { reply_count: 1, awaited_count: 1, packets }.encode();
    assert_flood_is_shed(&[build_head(10_000, body.len()), body].concat().repeat(100));
}
