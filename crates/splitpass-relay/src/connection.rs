//! Client connections: admission, TLS, and HTTP/1.1 or HTTP/2.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use http::{Request, Response, StatusCode};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::server::NoServerSessionStorage;
use rustls::sign::SingleCertAndKey;
use rustls::{CipherSuite, ServerConfig};
use socket2::SockRef;
use splitpass_server::service::{
    ConnectionPermit, SourcePermit, contains_address, load_certified_key,
};
use splitpass_server::{PublicCertificateConfig, ServerError};
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;

use crate::ResponseBody;
use crate::state::Server;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection closes this long after its last request. It exceeds the 60 s for which common
/// proxies keep an idle connection, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A connection that has been idle for this long gives way to a new one, once few permits are left.
/// Browsers keep theirs after a login.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
const MAX_HEADER_BYTES: u32 = 32 << 10;
const MAX_STREAM_COUNT: u32 = 100;
/// How long the relay reads on after its last response, so that no reset destroys that.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// What an HTTP/2 client can send before the relay reads it.
const RECEIVE_WINDOW_BYTES: u32 = 64 << 10;

/// The requests of one connection.
struct Activity {
    in_progress_count: usize,
    /// When the last one ended.
    last_time: Instant,
}

/// A request in progress.
struct ActiveRequest(Arc<Mutex<Activity>>);

pub(crate) fn load_tls_acceptor(
    files: &PublicCertificateConfig,
) -> Result<TlsAcceptor, ServerError> {
    let key = load_certified_key(&files.certificate, &files.certificate_key)?;
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // Its SHA-384 has no instructions on x86, and every TLS 1.3 client has AES-128 with SHA-256.
    provider.cipher_suites.retain(|suite| suite.suite() != CipherSuite::TLS13_AES_256_GCM_SHA384);
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
    // A client rarely returns to the same relay while a ticket is valid, and each costs a packet.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    // A login's requests are sequential, so HTTP/2 would only add packets and CPU time.
    config.alpn_protocols = vec![b"http/1.1".to_vec(), b"h2".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}

/// The error is the label of the refusal's metric.
pub(crate) fn admit_connection(
    server: &Server,
    address: IpAddr,
) -> Result<(ConnectionPermit, Option<SourcePermit>), &'static str> {
    let limits = server.relay.source_limits.as_ref();
    let limits = limits.filter(|_| !contains_address(&server.trusted_proxies, address));
    let source_permit =
        limits.map(|it| it.admit_connection(address).ok_or("rate_limited")).transpose()?;
    let max_count = server.connections.get_max_count();
    if server.connections.get_open_count() >= max_count - max_count / 4 {
        server.eviction.notify_one();
    }
    Ok((server.connections.try_acquire().ok_or("too_many")?, source_permit))
}

pub(crate) async fn serve_connection(server: &Arc<Server>, mut stream: TcpStream, address: IpAddr) {
    let acceptor = server.tls.read().clone();
    let is_closed_by_client = match acceptor {
        None => {
            // The preface of HTTP/2 begins with "PRI", and no method that the relay serves with "PR".
            let mut start = [0; 2];
            let activity = Activity::create();
            let Some(Ok(_)) = run_until_idle(server, stream.peek(&mut start), &activity).await
            else {
                return;
            };
            serve_http(server, &mut stream, address, start == *b"PR").await
        }
        Some(acceptor) => match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(&mut stream)).await {
            Ok(Ok(mut stream)) => {
                let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
                serve_http(server, &mut stream, address, is_http2).await
            }
            Ok(Err(error)) => {
                tracing::debug!(%address, %error, "TLS handshake failed");
                return server.metrics.count_connection("handshake_failed");
            }
            Err(_) => return server.metrics.count_connection("handshake_timeout"),
        },
    };
    if is_closed_by_client {
        // One packet, where TLS's alert, the FIN and its acknowledgement are three.
        reset_on_close(&stream);
    }
}

/// Returns whether the client closed the connection first, and so awaits no further byte.
async fn serve_http(
    server: &Arc<Server>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    address: IpAddr,
    is_http2: bool,
) -> bool {
    server.metrics.count_connection("established");
    let activity = Activity::create();
    let service = service_fn(|request| {
        let (active_request, server) = (ActiveRequest::begin(&activity), Arc::clone(server));
        async move {
            let _active_request = active_request;
            Ok::<_, Infallible>(match is_http2 {
                true => serve_stream(&server, address, request).await,
                false => server.serve_request(address, request).await,
            })
        }
    });
    let io = TokioIo::new(&mut *stream);
    if is_http2 {
        let connection = http2::Builder::new(TokioExecutor::new())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            .max_header_list_size(MAX_HEADER_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .initial_stream_window_size(RECEIVE_WINDOW_BYTES)
            .serve_connection(io, service);
        run_until_idle(server, Box::pin(connection), &activity).await;
        return false;
    }
    let connection = http1::Builder::new()
        .max_buf_size(MAX_HEADER_BYTES as usize)
        .header_read_timeout(None)
        .serve_connection(io, service);
    let is_idle = run_until_idle(server, connection.without_shutdown(), &activity).await.is_none();
    if matches!(stream.read(&mut [0]).now_or_never(), Some(Ok(0) | Err(_))) {
        return true;
    }
    let close = async {
        stream.shutdown().await?;
        tokio::io::copy(stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(if is_idle { Duration::ZERO } else { CLOSE_TIMEOUT }, close).await;
    false
}

/// A request of HTTP/2 occupies as much memory as a connection, so it counts as one. It leaves the last
/// eighth of the limit to real connections.
async fn serve_stream(
    server: &Server,
    address: IpAddr,
    request: Request<Incoming>,
) -> Response<ResponseBody> {
    let max_count = server.connections.get_max_count();
    let has_room = server.connections.get_open_count() < max_count - max_count / 8;
    match has_room.then(|| server.connections.try_acquire()).flatten() {
        Some(permit) => {
            server.serve_request(address, request).await.map(|body| body.hold_permit(permit))
        }
        None => {
            server.eviction.notify_one();
            let reason = format!("the relay is near its limit of {max_count} connections");
            server.relay.refuse_request(StatusCode::SERVICE_UNAVAILABLE, reason)
        }
    }
}

/// Returns `None` after [`IDLE_TIMEOUT`] without a request, or if the idle connection is evicted.
async fn run_until_idle<T>(
    server: &Server,
    connection: impl Future<Output = T>,
    activity: &Mutex<Activity>,
) -> Option<T> {
    let wait_until_idle = async {
        loop {
            tokio::time::sleep(MIN_IDLE_DURATION).await;
            let get_idle_time = || activity.lock().get_idle_time();
            let Some(time) = get_idle_time().filter(|it| it.elapsed() >= MIN_IDLE_DURATION) else {
                continue;
            };
            let eviction = timeout_at(time + IDLE_TIMEOUT, server.eviction.notified()).await;
            if get_idle_time() == Some(time) {
                return;
            } else if eviction.is_ok() {
                server.eviction.notify_one();
            }
        }
    };
    tokio::select! {
        biased;
        output = connection => Some(output),
        () = wait_until_idle => None,
    }
}

fn reset_on_close(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

impl Activity {
    fn create() -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { in_progress_count: 0, last_time: Instant::now() }))
    }

    /// Returns since when no request has been in progress.
    fn get_idle_time(&self) -> Option<Instant> {
        (self.in_progress_count == 0).then_some(self.last_time)
    }
}

impl ActiveRequest {
    fn begin(activity: &Arc<Mutex<Activity>>) -> Self {
        activity.lock().in_progress_count += 1;
        Self(Arc::clone(activity))
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        activity.in_progress_count -= 1;
        activity.last_time = Instant::now();
    }
}
