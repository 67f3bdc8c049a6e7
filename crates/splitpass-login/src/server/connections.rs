//! Runs TLS and HTTP on a connection.

use std::convert::Infallible;
use std::io::Cursor;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::response::Response;
use http::header::CONNECTION;
use http::{HeaderValue, Request, Version};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::server::NoServerSessionStorage;
use rustls::sign::SingleCertAndKey;
use rustls::{CipherSuite, ServerConfig};
use splitpass_server::service::load_certified_key;
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use super::Server;
use super::preface::PrefaceBuffer;
use super::requests::{OVERLOAD_RETRY_DELAY, Peer, serve_request};
use crate::config::TlsConfig;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A load balancer must be the one that closes an idle connection. Google's waits for 600 s.
const PROXY_IDLE_TIMEOUT: Duration = Duration::from_secs(620);
const KEEP_ALIVE_HEADER: HeaderValue = HeaderValue::from_static("timeout=620");
/// With TLS, each browser has a connection. This covers the typing of a password.
const BROWSER_IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// The idle timeout while few connections are free, or before a connection's first request.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long an idle HTTP/1.1 connection stays open after a stop, for its client to use it once more
/// and get `Connection: close`, and again after [`CLOSING_NOTICE`].
const DRAIN_DELAY: Duration = Duration::from_secs(1);
/// HTTP/1.1 has no GOAWAY, and a request that crosses a close is lost. A pool discards an idle
/// connection that receives anything, and a request that crosses this interim response is still
/// served (RFC 9110, section 15.2). See `journal/bug-login-06-request-crosses-close.md`.
const CLOSING_NOTICE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
/// How long a closing connection waits for its responses.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEADER_BYTES: u32 = 20 << 10;
/// Each can hold a partial request in memory. A page without cached files has seven.
const MAX_STREAM_COUNT: u32 = 32;

pub fn load_tls_acceptor(files: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let key = load_certified_key(&files.certificate_file, &files.key_file)?;
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // Its SHA-384 has no instructions on x86, and every TLS 1.3 client has AES-128 with SHA-256.
    provider.cipher_suites.retain(|suite| suite.suite() != CipherSuite::TLS13_AES_256_GCM_SHA384);
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
    // A browser rarely returns to the same instance while a ticket is valid.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}

/// With `is_refused`, the connection can begin no login at first.
pub async fn serve_connection(
    server: Arc<Server>,
    stream: TcpStream,
    address: IpAddr,
    is_refused: bool,
) {
    let refusal_end_time = is_refused.then(|| Instant::now() + OVERLOAD_RETRY_DELAY);
    let peer = Peer { address, refusal_end_time };
    let Some(acceptor) = server.tls.load_full() else {
        return serve_http(server, stream, peer, false).await;
    };
    // The state of a handshake is large, and an idle connection should not keep its memory.
    let handshake = Box::pin(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)));
    if let Ok(Ok(stream)) = handshake.await {
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        serve_http(server, Box::new(stream), peer, is_http2).await;
    }
}

async fn serve_http(
    server: Arc<Server>,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    peer: Peer,
    is_http2: bool,
) {
    let has_proxy = server.service.config.tls.is_none() || server.is_trusted_proxy(peer.address);
    let state = Arc::new(ConnectionState {
        last_request_time: Mutex::new(None),
        is_closing: AtomicBool::new(false),
        is_reusable: AtomicBool::new(true),
        server,
        peer,
        has_proxy,
    });
    let create_service = || service_fn(|request| Box::pin(Arc::clone(&state).respond(request)));
    let idle_timeout = if has_proxy { PROXY_IDLE_TIMEOUT } else { BROWSER_IDLE_TIMEOUT };
    let idleness = wait_until_idle(&state.server, &state.last_request_time, idle_timeout);
    let end = state.server.service.shutdown.run_until_cancelled(idleness);
    if is_http2 {
        let end = async {
            end.await;
            // Some clients repeat a request after a GOAWAY only on a connection that they have used.
            if state.last_request_time.lock().is_none() {
                sleep(DRAIN_DELAY).await;
            }
        };
        let connection = http2::Builder::new(TokioExecutor::new())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            .max_header_list_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(PrefaceBuffer::new(stream)), create_service());
        return run_until(Box::pin(connection).as_mut(), end, |it| it.graceful_shutdown()).await;
    }
    let mut builder = http1::Builder::new();
    builder.max_buf_size(MAX_HEADER_BYTES as usize).header_read_timeout(None);
    let mut connection = builder.serve_connection(TokioIo::new(stream), create_service());
    let end = async {
        end.await;
        state.is_closing.store(true, Relaxed);
        sleep(DRAIN_DELAY).await;
    };
    tokio::select! {
        biased;
        _ = &mut connection => return,
        () = end => {}
    }
    // nginx would take the notice for the final response.
    if has_proxy || !state.is_reusable.load(Relaxed) {
        let delay = sleep(DRAIN_DELAY);
        return run_until(Pin::new(&mut connection), delay, |it| it.graceful_shutdown()).await;
    }
    let serve_last_request = async {
        Pin::new(&mut connection).graceful_shutdown();
        let parts = timeout(CLOSE_TIMEOUT, connection.without_shutdown()).await.ok()?.ok()?;
        let (reader, mut writer) = tokio::io::split(parts.io.into_inner());
        if !state.is_reusable.load(Relaxed) {
            return timeout(CLOSE_TIMEOUT, writer.shutdown()).await.ok()?.ok();
        }
        let send_notice =
            async { writer.write_all(CLOSING_NOTICE).await.and(writer.flush().await) };
        timeout(CLOSE_TIMEOUT, send_notice).await.ok()?.ok()?;
        let stream = tokio::io::join(Cursor::new(parts.read_buf).chain(reader), writer);
        let connection = builder.serve_connection(TokioIo::new(stream), create_service());
        run_until(pin!(connection), sleep(2 * DRAIN_DELAY), |it| it.graceful_shutdown()).await;
        Some(())
    };
    Box::pin(serve_last_request).await;
}

/// What a connection's requests share.
struct ConnectionState {
    server: Arc<Server>,
    peer: Peer,
    has_proxy: bool,
    last_request_time: Mutex<Option<Instant>>,
    is_closing: AtomicBool,
    /// Whether an HTTP/1.1 client may send another request.
    is_reusable: AtomicBool,
}

impl ConnectionState {
    async fn respond(self: Arc<Self>, request: Request<Incoming>) -> Result<Response, Infallible> {
        *self.last_request_time.lock() = Some(Instant::now());
        let is_http11 = request.version() == Version::HTTP_11;
        self.is_reusable.store(false, Relaxed);
        let mut response = serve_request(&self.server, self.peer, request).await;
        let headers = response.headers_mut();
        if is_http11 && self.is_closing.load(Relaxed) {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        } else if is_http11 {
            self.is_reusable.store(true, Relaxed);
            self.has_proxy.then(|| headers.insert("keep-alive", KEEP_ALIVE_HEADER));
        }
        Ok(response)
    }
}

async fn run_until<Connection: Future>(
    mut connection: Pin<&mut Connection>,
    end: impl Future,
    start_closing: impl FnOnce(Pin<&mut Connection>),
) {
    tokio::select! {
        biased;
        _ = &mut connection => return,
        _ = end => start_closing(connection.as_mut()),
    }
    let _ = timeout(CLOSE_TIMEOUT, connection).await;
}

async fn wait_until_idle(
    server: &Server,
    last_request_time: &Mutex<Option<Instant>>,
    idle_timeout: Duration,
) {
    let mut check_time = Instant::now() + SHORT_IDLE_TIMEOUT;
    loop {
        sleep_until(check_time).await;
        let limit = &server.connections;
        let is_crowded = limit.get_open_count() > limit.get_max_count() / 4 * 3;
        let timeout = if is_crowded { SHORT_IDLE_TIMEOUT } else { idle_timeout };
        if last_request_time.lock().is_none_or(|time| time.elapsed() >= timeout) {
            return;
        }
        check_time = Instant::now() + SHORT_IDLE_TIMEOUT;
    }
}
