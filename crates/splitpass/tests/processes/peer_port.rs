//! What the peer port does with frames that no node of this release sends.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::build_operator_tls_name;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::node::{PeerRequest, repair};
use splitpass_testkit::{TIMEOUT, TestCluster};

use crate::raw_http::start_single_node;

const INTERACTIVE_LANE: u8 = 0;
const BULK_LANE: u8 = 1;
const KEEPALIVE_FRAME: u8 = 0;
const REQUEST_FRAME: u8 = 1;

/// Sends `request` from operator 2 to operator 1 on `lane`. Returns whether a response follows.
fn is_answered(cluster: &TestCluster, lane: u8, request: &PeerRequest) -> bool {
    let (mut roots, document) = (RootCertStore::empty(), cluster.read_cluster());
    let callee = OperatorIndex::ALL[0];
    roots.add_parsable_certificates(document.get_operator(callee).iter_tls_roots().map(Into::into));
    let path = cluster.open_operator(2).get_admin_identity_path();
    let chain = CertificateDer::pem_file_iter(&path).unwrap().map(Result::unwrap).collect();
    let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(&path).unwrap())
        .unwrap();
    let mut socket = TcpStream::connect(cluster.read_config(1, 1).listen.peer).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(&[1, lane, 2]).unwrap();
    let name = build_operator_tls_name(callee).try_into().unwrap();
    let mut stream =
        StreamOwned::new(ClientConnection::new(Arc::new(config), name).unwrap(), socket);

    let payload = encode(request);
    let length = (payload.len() as u32).to_be_bytes();
    stream.write_all(&[&[REQUEST_FRAME][..], &[1; 8], &length, &payload].concat()).unwrap();
    let mut header = [KEEPALIVE_FRAME; 13];
    while header[0] == KEEPALIVE_FRAME {
        if stream.read_exact(&mut header).is_err() {
            return false;
        }
    }
    true
}

/// The interactive lane admits 8,192 requests at once, on the threads that serve logins.
#[test]
fn a_bulk_request_is_served_only_on_the_bulk_lane() {
    let cluster = start_single_node(|_| {});
    let request = PeerRequest::Repair(repair::PeerRequest::GetRecords(Vec::new()));
    assert!(is_answered(&cluster, BULK_LANE, &request));
    assert!(!is_answered(&cluster, INTERACTIVE_LANE, &request));
}
