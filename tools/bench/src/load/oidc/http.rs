//! The connections of browsers and of the application to the service's instances.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use futures::FutureExt as _;
use futures::future::BoxFuture;
use http::{Request, Response, Uri};
use http_body_util::{BodyExt as _, Full};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use rustls::pki_types::{CertificateDer, pem::PemObject as _};
use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};
use splitpass_sim::hooks::PlatformHooks;
use tokio::net::TcpStream;

use super::socket::{ClosedBeforeWrite, Socket};

/// After it, a connection tries the next instance.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an instance is the last choice after a failed connection.
const FAILURE_MEMORY: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: u32 = 4;

/// Creates the pools of browsers and applications.
pub(super) struct PoolFactory {
    browser_connector: HttpsConnector<Balancer>,
    application_connector: HttpsConnector<Balancer>,
}

/// The connections of one browser or application.
#[derive(Clone)]
pub(super) struct Pool(Client<HttpsConnector<Balancer>, Full<Bytes>>);

/// Stands for a TCP load balancer that prefers the instance with the fewest connections.
#[derive(Clone)]
struct Balancer {
    instances: Arc<[Arc<Instance>]>,
    /// See [`Socket::checks_closure`].
    checks_closure: bool,
}

/// Each open [`Socket`] holds a reference, so their count is that of the connections.
pub(super) struct Instance {
    address: SocketAddr,
    failure_time: Mutex<Option<Instant>>,
}

impl PoolFactory {
    pub(super) fn new(addresses: Vec<SocketAddr>, ca_path: Option<&Path>) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        if let Some(path) = ca_path {
            let certificates: Result<Vec<_>, _> =
                CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
            roots.add_parsable_certificates(certificates.context("cannot read --ca")?);
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        tls.resumption = rustls::client::Resumption::disabled();
        let create_builder =
            || HttpsConnectorBuilder::new().with_tls_config(tls.clone()).https_or_http();
        let create_balancer = |checks_closure| {
            let create_instance =
                |&address| Arc::new(Instance { address, failure_time: Mutex::default() });
            Balancer { instances: addresses.iter().map(create_instance).collect(), checks_closure }
        };
        Ok(Self {
            browser_connector: create_builder()
                .enable_all_versions()
                .wrap_connector(create_balancer(false)),
            application_connector: create_builder()
                .enable_http1()
                .wrap_connector(create_balancer(true)),
        })
    }

    /// With TLS, it uses HTTP/2.
    pub(super) fn create_browser_pool(&self) -> Pool {
        Pool(Client::builder(TokioExecutor::new()).build(self.browser_connector.clone()))
    }

    pub(super) fn create_application_pool(&self) -> Pool {
        Pool(Client::builder(TokioExecutor::new()).build(self.application_connector.clone()))
    }
}

impl Pool {
    /// It repeats only a request that the server cannot have begun to process.
    pub(super) async fn send(&self, request: Request<Full<Bytes>>) -> Result<Response<Bytes>> {
        let mut attempt_count = 1;
        let (head, body) = loop {
            match self.0.request(request.clone()).await.map_err(anyhow::Error::from) {
                Err(error) if is_unprocessed(&error) && attempt_count < MAX_ATTEMPT_COUNT => {
                    attempt_count += 1;
                    // The pool learns from the connection's task that it has closed.
                    tokio::time::sleep(Duration::from_millis(1 << attempt_count)).await;
                }
                result => break result?.into_parts(),
            }
        };
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

/// Returns whether `error` is a graceful GOAWAY below the request's stream (RFC 9113, section 8.7),
/// or prevented the request's write.
fn is_unprocessed(error: &anyhow::Error) -> bool {
    let is_graceful = |it: &h2::Error| {
        it.is_go_away() && it.is_remote() && it.reason() == Some(h2::Reason::NO_ERROR)
    };
    let is_unsent =
        |it: &std::io::Error| it.get_ref().is_some_and(|it| it.is::<ClosedBeforeWrite>());
    error.chain().any(|cause| {
        cause.downcast_ref().is_some_and(is_graceful) || cause.downcast_ref().is_some_and(is_unsent)
    })
}

/// The page's requests to the relay share its connection.
impl PlatformHooks for Pool {
    fn wrap_carriers(&self, _native: Box<dyn Carriers>) -> Box<dyn Carriers> {
        Box::new(self.clone())
    }
}

impl Carriers for Pool {
    fn has_datagrams(&self) -> bool {
        false
    }

    fn send_datagram(&self, _address: &str, _datagram: &[u8]) {}

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        Box::pin(std::future::pending())
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let (pool, request) = (self.clone(), Request::post(url).body(body.into()));
        let exchange = async move { anyhow::Ok(pool.send(request?).await?.into_body().into()) };
        Box::pin(exchange.map(|result| result.map_err(|error| CarrierError(format!("{error:#}")))))
    }
}

impl tower::Service<Uri> for Balancer {
    type Response = TokioIo<Socket>;
    type Error = std::io::Error;
    type Future = BoxFuture<'static, std::io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut std::task::Context) -> std::task::Poll<std::io::Result<()>> {
        Ok(()).into()
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let Self { instances, checks_closure } = self.clone();
        let mut indices: Vec<_> = (0..instances.len()).collect();
        indices.shuffle(&mut rand::rng());
        indices.sort_by_cached_key(|index| {
            let failure_time = *instances[*index].failure_time.lock();
            let has_failed = failure_time.is_some_and(|time| time.elapsed() < FAILURE_MEMORY);
            (has_failed, Arc::strong_count(&instances[*index]))
        });
        // One instance can return, and the next one stop, between two attempts.
        indices.extend_from_within(..);
        Box::pin(async move {
            let last_index = indices.pop().ok_or(std::io::ErrorKind::AddrNotAvailable)?;
            let (stream, _instance) = 'connection: {
                for instance in indices.into_iter().map(|index| Arc::clone(&instances[index])) {
                    let attempt = TcpStream::connect(instance.address);
                    if let Ok(Ok(stream)) = tokio::time::timeout(CONNECT_TIMEOUT, attempt).await {
                        break 'connection (stream, instance);
                    }
                    *instance.failure_time.lock() = Some(Instant::now());
                }
                let instance = Arc::clone(&instances[last_index]);
                (TcpStream::connect(instance.address).await?, instance)
            };
            stream.set_nodelay(true)?;
            // Closed connections would otherwise use up the generator's ports within seconds.
            stream.set_zero_linger()?;
            Ok(TokioIo::new(Socket { stream, checks_closure, _instance }))
        })
    }
}
