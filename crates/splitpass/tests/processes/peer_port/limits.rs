//! What one operator, or many addresses without a certificate, can occupy at a peer port.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::time::Instant;

use splitpass_node::ownership::{self, Claim, HeartbeatRequest, PartitionRange, SignedClaim};
use splitpass_protocol::{NodeId, Partition};
use splitpass_testkit::ClusterOptions;

use super::*;
use crate::raw_http::connect_from;

const PARTITION_COUNT: u16 = 1024;
const RESPONSE_FRAME: u8 = 4;

/// Reads frames up to the next response, and returns its length.
fn read_response(stream: &mut Stream) -> io::Result<u64> {
    let mut header = [0; 13];
    loop {
        stream.read_exact(&mut header)?;
        if header[0] == RESPONSE_FRAME {
            let length = u32::from_be_bytes(*header.last_chunk().unwrap());
            return io::copy(&mut stream.take(length.into()), &mut io::sink());
        }
        stream.write_all(&header)?;
    }
}

/// Starts a node at which operator 2 has made one claim per partition. Returns a frame with a
/// heartbeat, whose response lists all those claims.
fn start_node_with_claims(memory_mib: Option<NonZeroU32>) -> (TestCluster, Vec<u8>) {
    let mut options = ClusterOptions::default();
    options.settings.partition_count = PARTITION_COUNT;
    let cluster = TestCluster::create(options);
    cluster.edit_config(1, 1, |config| config.limits.memory_mib = memory_mib);
    cluster.start_node(1, 1);
    let (directory, node) = (cluster.open_operator(2), NodeId(1));
    let mut stream = connect(&cluster, 2, INTERACTIVE_LANE);
    for partition in (0..PARTITION_COUNT).map(Partition) {
        let (operator, partitions) =
            (directory.get_operator(), PartitionRange::from_partition(partition));
        let claim = Claim { operator, node, partitions, epoch: 1, nonce: [0; 16] };
        let signature = directory.get_keys().sign(directory.get_cluster(), &claim);
        let request = takeover::PeerRequest::AnnounceClaim(SignedClaim { claim, signature });
        let payload = encode(&PeerRequest::Takeover(request));
        stream.write_all(&build_frame(REQUEST_FRAME, &payload)).unwrap();
        read_response(&mut stream).unwrap();
    }
    let request = ownership::PeerRequest::Heartbeat(Box::new(HeartbeatRequest {
        node,
        partitions: Some(PartitionRange {
            first: Partition(0),
            last: Partition(PARTITION_COUNT - 1),
        }),
        claims_revision: None,
        position: None,
        checked_position: None,
    }));
    let frame = build_frame(REQUEST_FRAME, &encode(&PeerRequest::Ownership(request)));
    stream.write_all(&frame).unwrap();
    assert!(read_response(&mut stream).unwrap() > 90_000);
    (cluster, frame)
}

/// Returns the processor time of the node's worker threads.
fn read_worker_time(cluster: &TestCluster) -> Duration {
    let process_id = cluster.with_node(1, 1, |process| Ok(process.get_id()));
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    let read_ticks = |thread: io::Result<std::fs::DirEntry>| {
        let text = std::fs::read_to_string(thread.ok()?.path().join("stat")).ok()?;
        let fields = text.split_once("(worker-")?.1.split(' ');
        // `utime` and `stime`, in hundredths of a second.
        fields.skip(12).take(2).map(|field| field.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    Duration::from_millis(10 * threads.filter_map(read_ticks).sum::<u64>())
}

/// Returns the MiB that large responses add to a node if their operator does not read them.
fn measure_unread_responses(memory_mib: Option<NonZeroU32>) -> usize {
    let (cluster, frame) = start_node_with_claims(memory_mib);
    let initial_bytes = read_peak_memory_bytes(&cluster);
    let (mut stream, frames) = (connect(&cluster, 2, INTERACTIVE_LANE), frame.repeat(4096));
    stream.write_all(&frames).unwrap();
    stream.sock.set_write_timeout(Some(WRITE_TIMEOUT)).unwrap();
    assert!((0..64 * MIB / frames.len()).any(|_| stream.write_all(&frames).is_err()));
    let mut last_time = Duration::MAX;
    splitpass_testkit::wait_until("the node has built the responses", || {
        std::thread::sleep(Duration::from_millis(500));
        let time = read_worker_time(&cluster);
        std::mem::replace(&mut last_time, time) == time
    });
    assert!(is_answered(connect(&cluster, 3, INTERACTIVE_LANE), &frame));
    (read_peak_memory_bytes(&cluster) - initial_bytes) / MIB
}

/// One operator's large responses may occupy 128 MiB per lane.
#[test]
fn large_responses_that_an_operator_does_not_read_occupy_bounded_memory() {
    let added_mib = measure_unread_responses(None);
    assert!(added_mib < 384, "unread responses added {added_mib} MiB");
}

#[test]
fn unread_responses_occupy_at_most_a_quarter_of_the_least_memory_limit() {
    let added_mib = measure_unread_responses(NonZeroU32::new(256));
    assert!(added_mib < 64, "unread responses added {added_mib} MiB");
}

/// One of the node's two workers serves peers.
#[test]
fn requests_on_many_connections_get_at_most_half_of_the_peer_threads() {
    let (cluster, frame) = start_node_with_claims(None);
    let (start_time, initial_time) = (Instant::now(), read_worker_time(&cluster));
    let send_requests = || {
        let mut stream = connect(&cluster, 2, INTERACTIVE_LANE);
        while start_time.elapsed() < Duration::from_secs(4) {
            stream.write_all(&frame.repeat(8)).unwrap();
            (0..8).for_each(|_| _ = read_response(&mut stream).unwrap());
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(send_requests))));
    let used_time = read_worker_time(&cluster) - initial_time;
    let elapsed = start_time.elapsed();
    let limit = elapsed / 2 + Duration::from_millis(750);
    assert!(used_time < limit, "the requests took {used_time:?} in {elapsed:?}");
}

#[test]
fn connections_from_hundreds_of_addresses_evict_no_handshake_of_a_known_peer() {
    let cluster = start_single_node(|_| {});
    let address = cluster.read_config(1, 1).listen.peer;
    let open_peer_stream = || {
        let socket = connect_from(Ipv4Addr::new(127, 3, 0, 1), address).unwrap();
        open_stream(&cluster, socket, [2, 2], INTERACTIVE_LANE, 2)
    };
    assert!(is_answered(open_peer_stream(), &build_identify_frame()));
    let stream = open_peer_stream();
    let mut flood: Vec<_> = (0..600)
        .map(|index| Ipv4Addr::from_bits(Ipv4Addr::new(127, 4, 0, 1).to_bits() + index))
        .map(|source| connect_from(source, address).unwrap())
        .collect();
    // The node has evicted the oldest ones.
    assert_eq!(flood[0].read(&mut [0]).unwrap_or(0), 0);
    assert!(is_answered(stream, &build_identify_frame()));
}
