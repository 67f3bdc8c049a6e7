//! A device that has only HTTPS proves its priority token in the ClientHello.

use std::io::Write as _;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::server::Acceptor;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::message::Request;
use splitpass_protocol::transport::PriorityKey;
use splitpass_protocol::{AccountId, AttemptId, NodeId, OperatorIndex};
use splitpass_testkit::{TestCluster, wait_until};

use crate::raw_http::{connect_from, read_metric, start_single_node};
use crate::raw_packets::{RawChannel, RawSocket};

fn read_priority_key(cluster: &TestCluster) -> PriorityKey {
    let keys = std::fs::read_to_string(cluster.read_config(1, 1).files.operator_keys).unwrap();
    PriorityKey::new(OperatorKeys::from_file_text(&keys).unwrap().get_enumeration_key())
}

fn build_client_hello(protocol: String) -> Vec<u8> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let mut config =
        builder.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec(), protocol.into_bytes()];
    let mut connection = ClientConnection::new(config.into(), Ipv4Addr::LOCALHOST.into()).unwrap();
    let mut bytes = Vec::new();
    connection.write_tls(&mut bytes).unwrap();
    bytes
}

#[test]
fn a_returning_device_proves_its_token_in_the_client_hello() {
    const PASSWORD: &str = "correct horse battery";
    let cluster = TestCluster::start();
    cluster.register("alice", PASSWORD).assert_result("ok");
    let state_directory = cluster.build_path("device");
    let arguments = ["login", "alice", "--transport", "https", "--state-dir", &state_directory];
    cluster.run_client(&arguments, &[PASSWORD]).assert_result("ok");
    cluster.kill_operator(1);
    let mock = TcpListener::bind(cluster.read_config(1, 1).listen.client).unwrap();
    cluster.run_client(&arguments, &[PASSWORD]).assert_result("ok");
    let (mut socket, mut acceptor) = (mock.accept().unwrap().0, Acceptor::default());
    acceptor.read_tls(&mut socket).unwrap();
    let accepted = acceptor.accept().map_err(|(error, _)| error).unwrap().unwrap();
    let (key, node) = (read_priority_key(&cluster), (OperatorIndex::ALL[0], NodeId(1)));
    let is_proof =
        |name: &&[u8]| key.verify_connection(name, node, SystemTime::now().into()).is_some();
    assert_eq!(accepted.client_hello().alpn().unwrap().filter(is_proof).count(), 1);
}

#[test]
fn a_handshake_with_a_token_passes_a_backlog() {
    let cluster = start_single_node(|_| {});
    let (key, address) = (read_priority_key(&cluster), cluster.read_config(1, 1).listen.client);
    let (document, socket) =
        (cluster.read_cluster(), RawSocket::connect(&cluster, Ipv4Addr::LOCALHOST));
    let build_packet = || RawChannel::open(&document, 1).seal(&Request::GetStatus);
    let build_hello = |account_byte| {
        let time = SystemTime::now().into();
        let token = key.issue(&AccountId([account_byte; 32]), &AttemptId([0; 32]), time);
        build_client_hello(token.prove_connection(&build_packet(), time).unwrap())
    };
    let other_hello = build_client_hello("splitpass-priority/00".to_owned());
    // Returns how many handshakes have had priority so far.
    let send_burst = |token_count| {
        let datagrams: Vec<_> = (0..90).map(|_| build_packet().encode(300)).collect();
        let hellos: Vec<_> = std::iter::repeat_n(other_hello.clone(), 90)
            .chain((0..token_count).map(build_hello))
            .collect();
        cluster.pause_operator(1);
        datagrams.iter().for_each(|bytes| _ = socket.send(bytes));
        let connect = |hello: &Vec<u8>| {
            let mut connection = connect_from(Ipv4Addr::LOCALHOST, address).unwrap();
            connection.write_all(hello).unwrap();
            connection
        };
        let connections: Vec<_> = hellos.iter().map(connect).collect();
        cluster.resume_operator(1);
        // Each connection gets the server's handshake or a reset.
        connections.iter().for_each(|connection| _ = connection.peek(&mut [0]));
        read_metric(&cluster, "splitpass_priority_packets_total")
    };
    assert_eq!(send_burst(0), 0.0, "a handshake without a valid proof has had priority");
    // A worker can keep up with a burst, so that does not always cause a backlog.
    let mut token_count = 0;
    wait_until("a handshake passes a backlog", || {
        token_count += 10;
        let priority_count = send_burst(10);
        assert!(priority_count <= f64::from(token_count), "{priority_count} of {token_count}");
        priority_count > 0.0
    });
}
