//! Client connections: admission, TLS, and HTTP/1.1 or HTTP/2.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::server::NoServerSessionStorage;
use rustls::sign::SingleCertAndKey;
use rustls::{CipherSuite, ServerConfig};
use socket2::SockRef;
use splitpass_server::service::{
    ConnectionPermit, SourcePermit, accept_connection, contains_address, load_certified_key,
};
use splitpass_server::{PublicCertificateConfig, ServerError};
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use crate::relay::Relay;
use crate::request::serve_request;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection closes this long after its last request began. It exceeds the 60 s for which common
/// proxies keep an idle connection, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_HEADER_BYTES: u32 = 32 << 10;
const MAX_STREAM_COUNT: u32 = 256;
/// How long the relay reads on after its last response, so that no reset destroys that.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// What an HTTP/2 client can send before the relay reads it.
const RECEIVE_WINDOW_BYTES: u32 = 64 << 10;
/// In refused connections. A pass takes a few milliseconds, which bounds the delay of logins in progress.
const MAX_PASS_COST: usize = 256;
const HANDSHAKE_COST: usize = 64;
/// Of each worker's listener. A worker serves these in about 200 ms, after which a client retransmits.
pub(crate) const LISTEN_BACKLOG: i32 = 512;
/// A backlog that lasts longer is an overload.
const BURST_DURATION: Duration = Duration::from_millis(250);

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

/// Serves the connections of `listener` on the calling worker.
///
/// Each pass through the run queue begins a few handshakes, so logins in progress come first. In an
/// overload the kernel's queue fills, and the kernel drops further SYN packets. Accepting and resetting
/// those connections would take most of the worker: see `journal/relay-overload.md`.
pub(crate) async fn serve_clients(relay: Arc<Relay>, listener: TcpListener) {
    loop {
        let mut connection = Some(accept_connection(|| listener.accept()).await);
        let (overload_time, mut cost) = (Instant::now() + BURST_DURATION, 0);
        while let Some((stream, address)) = connection {
            let address = address.ip().to_canonical();
            match admit_connection(&relay, address) {
                Ok(permits) => {
                    cost += HANDSHAKE_COST;
                    let relay = Arc::clone(&relay);
                    tokio::spawn(async move {
                        serve_connection(&relay, stream, address).await;
                        drop(permits);
                    });
                }
                Err(result) => {
                    cost += 1;
                    relay.metrics.count_connection(result);
                }
            }
            if Instant::now() > overload_time {
                relay.metrics.delayed_connections.inc();
            }
            if cost >= MAX_PASS_COST {
                cost = 0;
                tokio::task::yield_now().await;
            }
            connection = unconstrained(listener.accept()).now_or_never().and_then(Result::ok);
        }
    }
}

/// The error is the label of the refusal's metric.
fn admit_connection(
    relay: &Relay,
    address: IpAddr,
) -> Result<(ConnectionPermit, Option<SourcePermit>), &'static str> {
    let limits = relay.source_limits.as_ref();
    let limits = limits.filter(|_| !contains_address(&relay.trusted_proxies, address));
    let source_permit =
        limits.map(|it| it.admit_connection(address).ok_or("rate_limited")).transpose()?;
    Ok((relay.connections.try_acquire().ok_or("too_many")?, source_permit))
}

async fn serve_connection(relay: &Arc<Relay>, mut stream: TcpStream, address: IpAddr) {
    let acceptor = relay.tls.read().clone();
    let is_closed_by_client = match acceptor {
        None => {
            // The preface of HTTP/2 begins with "PRI", and no method that the relay serves with "PR".
            let mut start = [0; 2];
            let Ok(Ok(_)) = timeout(IDLE_TIMEOUT, stream.peek(&mut start)).await else { return };
            serve_http(relay, &mut stream, address, start == *b"PR").await
        }
        Some(acceptor) => match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(&mut stream)).await {
            Ok(Ok(mut stream)) => {
                let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
                serve_http(relay, &mut stream, address, is_http2).await
            }
            Ok(Err(error)) => {
                tracing::debug!(%address, %error, "TLS handshake failed");
                return relay.metrics.count_connection("handshake_failed");
            }
            Err(_) => return relay.metrics.count_connection("handshake_timeout"),
        },
    };
    if is_closed_by_client {
        // One packet, where TLS's alert, the FIN and its acknowledgement are three.
        reset_on_close(&stream);
    }
}

/// Returns whether the client closed the connection first, and so awaits no further byte.
async fn serve_http(
    relay: &Arc<Relay>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    address: IpAddr,
    is_http2: bool,
) -> bool {
    relay.metrics.count_connection("established");
    let deadline = Mutex::new(Instant::now() + IDLE_TIMEOUT);
    let service = service_fn(|request| {
        *deadline.lock() = Instant::now() + IDLE_TIMEOUT;
        let relay = Arc::clone(relay);
        async move { Ok::<_, Infallible>(serve_request(&relay, address, request).await) }
    });
    let io = TokioIo::new(&mut *stream);
    if is_http2 {
        let connection = http2::Builder::new(TokioExecutor::new())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            .max_header_list_size(MAX_HEADER_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .initial_stream_window_size(RECEIVE_WINDOW_BYTES)
            .serve_connection(io, service);
        run_until_deadline(Box::pin(connection), &deadline).await;
        return false;
    }
    let connection = http1::Builder::new()
        .max_buf_size(MAX_HEADER_BYTES as usize)
        .header_read_timeout(None)
        .serve_connection(io, service);
    run_until_deadline(connection.without_shutdown(), &deadline).await;
    if matches!(stream.read(&mut [0]).now_or_never(), Some(Ok(0) | Err(_))) {
        return true;
    }
    let close = async {
        stream.shutdown().await?;
        tokio::io::copy(stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(CLOSE_TIMEOUT, close).await;
    false
}

async fn run_until_deadline(connection: impl Future, deadline: &Mutex<Instant>) {
    let (mut connection, get_deadline) = (pin!(connection), || *deadline.lock());
    while get_deadline() > Instant::now() {
        tokio::select! {
            biased;
            _ = &mut connection => return,
            () = sleep_until(get_deadline()) => {}
        }
    }
}

fn reset_on_close(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
}
