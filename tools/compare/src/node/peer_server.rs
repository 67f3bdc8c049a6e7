//! The peer: a plain `opaque-ke` + axum + rustls login server that keeps everything in memory.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use opaque_ke::rand::Rng;
use opaque_ke::{
    CredentialFinalization, CredentialRequest, ServerLogin, ServerRegistration, ServerSetup,
};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::PeerSuite;
use crate::peer::{create_rng, register_account};

pub(super) const SERVER_NAME: &str = "peer.test";
pub(super) const LOGIN_ID_BYTES: usize = 16;

/// The options of the peer server's process, which the comparison starts.
#[derive(Clone, Debug, clap::Args)]
pub struct PeerServerArguments {
    /// The number of accounts to register before serving.
    account_count: u64,
    /// Threads that serve clients.
    worker_threads: usize,
}

/// The line that the server prints when it is ready.
#[derive(Serialize, Deserialize)]
pub(super) struct Endpoint {
    pub(super) address: SocketAddr,
    pub(super) certificate: Vec<u8>,
}

struct Server {
    setup: ServerSetup<PeerSuite>,
    records: HashMap<[u8; 8], Vec<u8>>,
    logins: Mutex<HashMap<[u8; LOGIN_ID_BYTES], ServerLogin<PeerSuite>>>,
}

/// Serves until standard input ends. An account's username and password are both its index.
pub fn run_peer_server(arguments: PeerServerArguments) -> Result<()> {
    splitpass_server::reserve_descriptors(super::PEER_DESCRIPTOR_COUNT)?;
    let setup = ServerSetup::new(&mut create_rng());
    let records = (0..arguments.account_count)
        .into_par_iter()
        .map(u64::to_be_bytes)
        .map(|name| Ok((name, register_account(&setup, &name, &name)?)))
        .collect::<Result<_>>()?;
    let router = Router::new()
        .route("/login/start", post(start_login))
        .route("/login/finish", post(finish_login))
        .with_state(Arc::new(Server { setup, records, logins: Mutex::default() }));

    let identity = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])?;
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], key)?;
    // Tickets would cost the peer CPU time, and no client of the comparison resumes a session.
    config.send_tls13_tickets = 0;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(arguments.worker_threads)
        .enable_all()
        .build()?;
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let endpoint =
        Endpoint { address: listener.local_addr()?, certificate: identity.cert.der().to_vec() };
    runtime.spawn(serve_connections(listener, Arc::new(config).into(), router));
    println!("{}", serde_json::to_string(&endpoint)?);
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    Ok(())
}

async fn serve_connections(listener: TcpListener, acceptor: TlsAcceptor, router: Router) {
    while let Ok((stream, _)) = listener.accept().await {
        let (acceptor, service) = (acceptor.clone(), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            stream.set_nodelay(true)?;
            let stream = TokioIo::new(acceptor.accept(stream).await?);
            anyhow::Ok(http1::Builder::new().serve_connection(stream, service).await?)
        });
    }
}

/// Maps `username || KE1` to `login identifier || KE2`.
async fn start_login(
    State(server): State<Arc<Server>>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let (name, ke1) = body.split_first_chunk().ok_or(StatusCode::BAD_REQUEST)?;
    let ke1 = CredentialRequest::deserialize(ke1).map_err(|_| StatusCode::BAD_REQUEST)?;
    let record = server.records.get(name).map(|bytes| ServerRegistration::deserialize(bytes));
    let record = record.transpose().map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    let mut rng = create_rng();
    let start = ServerLogin::start(&mut rng, &server.setup, record, ke1, name, Default::default())
        .map_err(|_| StatusCode::BAD_REQUEST)?;
    let id: [u8; LOGIN_ID_BYTES] = rng.r#gen();
    server.logins.lock().insert(id, start.state);
    Ok([&id[..], &start.message.serialize()].concat())
}

/// Verifies `login identifier || KE3`.
async fn finish_login(State(server): State<Arc<Server>>, body: Bytes) -> Result<(), StatusCode> {
    let (id, ke3) = body.split_first_chunk().ok_or(StatusCode::BAD_REQUEST)?;
    let ke3 = CredentialFinalization::deserialize(ke3).map_err(|_| StatusCode::BAD_REQUEST)?;
    let login = server.logins.lock().remove(id).ok_or(StatusCode::NOT_FOUND)?;
    login.finish(ke3, Default::default()).map(drop).map_err(|_| StatusCode::UNAUTHORIZED)
}
