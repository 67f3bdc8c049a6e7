//! What the peer port does with frames that no node of this release sends.

mod limits;

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use splitpass_node::{MAX_PEER_MESSAGE_BYTES, PeerRequest, repair, takeover};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::build_operator_tls_name;
use splitpass_protocol::encoding::encode;
use splitpass_server::AdminRequest;
use splitpass_testkit::{TIMEOUT, TestCluster};

use crate::raw_http::{read_peak_memory_bytes, start_single_node};

const INTERACTIVE_LANE: u8 = 0;
const BULK_LANE: u8 = 1;
const KEEPALIVE_FRAME: u8 = 0;
const REQUEST_FRAME: u8 = 1;
const ADMIN_FRAME: u8 = 2;
const MIB: usize = 1 << 20;
/// A write that makes no progress for this long shows that the node has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

type Stream = StreamOwned<ClientConnection, TcpStream>;

/// Connects to operator 1 with the certificate of node 1 of `operator`. The preamble names
/// `claimed_operator`.
fn connect_as(cluster: &TestCluster, operator: u8, claimed_operator: u8, lane: u8) -> Stream {
    connect_with_version(cluster, [operator, claimed_operator], lane, 2)
}

fn connect_with_version(
    cluster: &TestCluster,
    operators: [u8; 2],
    lane: u8,
    version: u8,
) -> Stream {
    let socket = TcpStream::connect(cluster.read_config(1, 1).listen.peer).unwrap();
    open_stream(cluster, socket, operators, lane, version)
}

/// Sends the preamble on `socket`. The first read or write makes the TLS handshake.
fn open_stream(
    cluster: &TestCluster,
    mut socket: TcpStream,
    [operator, claimed_operator]: [u8; 2],
    lane: u8,
    version: u8,
) -> Stream {
    let (mut roots, document) = (RootCertStore::empty(), cluster.read_cluster());
    let callee = OperatorIndex::ALL[0];
    roots.add_parsable_certificates(document.get_operator(callee).iter_tls_roots().map(Into::into));
    let path = cluster.read_config(operator, 1).files.certificate;
    let chain = CertificateDer::pem_file_iter(&path).unwrap().map(Result::unwrap).collect();
    let mut config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(&path).unwrap())
        .unwrap();
    config.alpn_protocols = vec![format!("splitpass-peer/{version}/{claimed_operator}/1").into()];
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(&[1, lane, claimed_operator]).unwrap();
    let name = build_operator_tls_name(callee).try_into().unwrap();
    StreamOwned::new(ClientConnection::new(Arc::new(config), name).unwrap(), socket)
}

fn connect(cluster: &TestCluster, operator: u8, lane: u8) -> Stream {
    connect_as(cluster, operator, operator, lane)
}

fn build_frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&[kind][..], &[1; 8], &(payload.len() as u32).to_be_bytes(), payload].concat()
}

fn build_identify_frame() -> Vec<u8> {
    build_frame(REQUEST_FRAME, &encode(&PeerRequest::Takeover(takeover::PeerRequest::Identify)))
}

/// Sends `frame`, and returns whether a response follows.
fn is_answered(mut stream: Stream, frame: &[u8]) -> bool {
    let mut exchange_frames = || {
        stream.write_all(frame)?;
        let mut header = [0; 13];
        stream.read_exact(&mut header)?;
        while header[0] == KEEPALIVE_FRAME {
            // The node closes a silent connection, also while its response is pending.
            stream.write_all(&header)?;
            stream.read_exact(&mut header)?;
        }
        io::Result::Ok(())
    };
    exchange_frames().is_ok()
}

#[test]
fn a_node_of_release_0_1_0_is_refused_in_the_handshake() {
    let cluster = start_single_node(|_| {});
    let mut stream = connect_with_version(&cluster, [2, 2], BULK_LANE, 1);
    let error = stream.conn.complete_io(&mut stream.sock).unwrap_err();
    assert!(error.to_string().contains("NoApplicationProtocol"), "{error}");
}

/// The interactive lane admits 8,192 requests at once, on the threads that serve logins.
#[test]
fn a_bulk_request_is_served_only_on_the_bulk_lane() {
    let cluster = start_single_node(|_| {});
    let request = PeerRequest::Repair(repair::PeerRequest::GetRecords(Vec::new()));
    let frame = build_frame(REQUEST_FRAME, &encode(&request));
    assert!(is_answered(connect(&cluster, 2, BULK_LANE), &frame));
    assert!(!is_answered(connect(&cluster, 2, INTERACTIVE_LANE), &frame));
}

#[test]
fn an_admin_frame_from_another_operators_node_is_refused() {
    let cluster = start_single_node(|_| {});
    let destination = cluster.build_path("backup");
    let request = AdminRequest::Backup { destination: destination.clone() };
    let frame = build_frame(ADMIN_FRAME, &encode(&request));
    assert!(is_answered(connect(&cluster, 2, BULK_LANE), &build_identify_frame()));
    for (claimed_operator, lane) in [(2, BULK_LANE), (2, INTERACTIVE_LANE), (1, BULK_LANE)] {
        assert!(!is_answered(connect_as(&cluster, 2, claimed_operator, lane), &frame));
    }
    assert!(!std::fs::exists(&destination).unwrap());

    assert!(is_answered(connect(&cluster, 1, BULK_LANE), &frame));
    assert!(std::fs::exists(&destination).unwrap());
}

/// One operator may occupy 128 MiB per lane. The limit of the test leaves room for the allocator.
#[test]
fn incomplete_frames_on_many_connections_occupy_bounded_memory_and_block_no_other_operator() {
    let cluster = start_single_node(|_| {});
    let initial_bytes = read_peak_memory_bytes(&cluster);
    let mut frame = build_frame(REQUEST_FRAME, &vec![1; MAX_PEER_MESSAGE_BYTES]);
    frame.pop();
    let send_frame = || {
        let mut stream = connect(&cluster, 2, BULK_LANE);
        stream.sock.set_write_timeout(Some(WRITE_TIMEOUT)).unwrap();
        let is_sent = stream.write_all(&frame).is_ok();
        (stream, is_sent)
    };
    let streams: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..128).map(|_| scope.spawn(send_frame)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(is_answered(connect(&cluster, 3, BULK_LANE), &build_identify_frame()));
    assert!(streams.iter().any(|(_, is_sent)| *is_sent));
    let added_mib = (read_peak_memory_bytes(&cluster) - initial_bytes) / MIB;
    assert!(added_mib < 384, "1,024 MiB of frames added {added_mib} MiB");
}

#[test]
fn a_peer_that_reads_no_response_is_no_longer_read() {
    let cluster = start_single_node(|_| {});
    let initial_bytes = read_peak_memory_bytes(&cluster);
    let frames = build_identify_frame().repeat(4096);
    let mut stream = connect(&cluster, 2, INTERACTIVE_LANE);
    stream.write_all(&frames).unwrap();
    stream.sock.set_write_timeout(Some(WRITE_TIMEOUT)).unwrap();
    // The sockets' buffers hold a few MiB of requests and responses.
    let is_blocked = (0..64 * MIB / frames.len()).any(|_| stream.write_all(&frames).is_err());
    assert!(is_blocked, "the node read 64 MiB of requests");
    assert!(is_answered(connect(&cluster, 3, INTERACTIVE_LANE), &build_identify_frame()));
    let added_mib = (read_peak_memory_bytes(&cluster) - initial_bytes) / MIB;
    assert!(added_mib < 128, "unread responses added {added_mib} MiB");
}
