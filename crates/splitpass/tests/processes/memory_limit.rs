//! A node's tables and connections under a memory limit.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;

use splitpass_protocol::message::Request;
use splitpass_protocol::transport::{MAX_DATAGRAM_BYTES, RequestBody, RequestId, RequestPacket};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::raw_http::{
    RawConnection, build_post, count_socket_bytes, read_peak_memory_bytes, start_single_node,
};
use crate::raw_packets::{RawChannel, RawSocket};

const WINDOW_LENGTH: usize = 50;
const LIMIT_MIB: u32 = 256;
/// Just under what [`LIMIT_MIB`] allows.
const CONNECTION_COUNT: usize = 500;
/// The connections between two reads of the kernel's socket table, which are slow.
const SAMPLE_INTERVAL: usize = 50;

/// Pipelines downloads of a `cluster.json` with `application_count` long audiences on each of many
/// connections, and reads no response. Counts what a control group would.
fn assert_unread_downloads_are_bounded(application_count: usize) {
    splitpass_server::reserve_descriptors(4 * CONNECTION_COUNT as u64).unwrap();
    let mut options = ClusterOptions::default();
    let key = splitpass_crypto::ExchangeKey::from_seed(&[1; 32]).get_public_key();
    let applications = (0..application_count).map(|index| (format!("{index:0255}"), key));
    options.settings.applications.extend(applications);
    let cluster = TestCluster::create(options);
    cluster.edit_config(1, 1, |config| config.limits.memory_mib = NonZeroU32::new(LIMIT_MIB));
    cluster.start_node(1, 1);
    let packet = RequestPacket {
        operator: OperatorIndex::ALL[0],
        node: NodeId(1),
        cookie: None,
        priority: None,
        body: RequestBody::GetCluster(RequestId { channel: [0; 8], counter: 0 }),
    };
    let request = build_post("", &packet.encode(0));
    let (requests, port) = (request.repeat(5000), cluster.read_config(1, 1).listen.client.port());

    let (mut connections, mut socket_mib) = (Vec::new(), 0);
    wait_until("all connections are open", || {
        while connections.len() < CONNECTION_COUNT
            && let Ok(connection) = RawConnection::open(&cluster)
        {
            connections.push_mut(connection).send_until_blocked(&requests);
            if connections.len() % SAMPLE_INTERVAL == 0 {
                socket_mib = socket_mib.max(count_socket_bytes(port) >> 20);
            }
        }
        connections.len() == CONNECTION_COUNT
    });
    let resident_mib = read_peak_memory_bytes(&cluster) >> 20;
    println!("{resident_mib} MiB are resident, and {socket_mib} MiB in sockets");
    assert!(resident_mib + socket_mib < LIMIT_MIB as usize);

    drop(connections);
    wait_until("the node sends cluster.json again", || {
        RawConnection::open(&cluster).is_ok_and(|mut connection| {
            connection.send_bytes(&request).read_response().status == 200
        })
    });
}

#[test]
fn unread_downloads_of_a_small_document_fill_no_large_socket_buffers() {
    assert_unread_downloads_are_bounded(0);
}

#[test]
fn unread_downloads_of_a_large_document_are_shed() {
    assert_unread_downloads_are_bounded(1500);
}

#[test]
fn new_channels_stop_adding_memory_once_their_table_is_full() {
    let cluster = start_single_node(|config| config.limits.memory_mib = NonZeroU32::new(LIMIT_MIB));
    let (document, socket) =
        (cluster.read_cluster(), RawSocket::connect(&cluster, Ipv4Addr::LOCALHOST));
    let open_channels = |channel_count: usize| {
        for _ in 0..channel_count / WINDOW_LENGTH {
            for _ in 0..WINDOW_LENGTH {
                let packet = RawChannel::open(&document, 1).seal(&Request::GetStatus);
                socket.send(&packet.encode(MAX_DATAGRAM_BYTES));
            }
            (0..WINDOW_LENGTH).for_each(|_| drop(socket.receive()));
        }
        read_peak_memory_bytes(&cluster)
    };
    let full_bytes = open_channels(10_000);
    // The kernel's peak is approximate, and can decrease. Without the limit, these add about 20 MiB.
    let added_mib = open_channels(30_000).saturating_sub(full_bytes) >> 20;
    assert!(added_mib < 8, "30,000 more channels added {added_mib} MiB");
}
