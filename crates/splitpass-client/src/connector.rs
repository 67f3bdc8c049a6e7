//! TCP and TLS connections to relays and nodes, through the proxy that the environment names.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use http::Uri;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tower::{BoxError, ServiceExt as _, service_fn};

/// RFC 8305's delay between the attempts to successive addresses of one host name.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

pub(crate) static PROXIES: LazyLock<Matcher> = LazyLock::new(Matcher::from_env);
static ATTEMPT_COUNT: AtomicU64 = AtomicU64::new(0);
static TLS_CONNECTOR: LazyLock<TlsConnector> =
    LazyLock::new(|| Arc::new(build_tls_config()).into());

/// A connection with or without TLS, and what hyper must know about it.
pub(crate) struct Stream {
    io: Pin<Box<dyn Io>>,
    is_http2: bool,
    /// Whether it leads to a proxy that needs absolute URLs.
    is_proxied: bool,
}

trait Io: Read + Write + Send {}
impl<T: Read + Write + Send> Io for T {}

/// Accepts every server. Requests and replies are sealed to the operator's key, so TLS only carries
/// them through networks that allow nothing else, and a client needs no certificate authority.
#[derive(Debug)]
struct UnauthenticatedServer;

/// Returns how many TCP connections this process has begun. The load generator reports it.
#[doc(hidden)]
pub fn count_connection_attempts() -> u64 {
    ATTEMPT_COUNT.load(Ordering::Relaxed)
}

/// Connects to the origin of `uri`, from the local address `source`. TLS also offers `extra_protocol`.
pub(crate) async fn connect(
    uri: Uri,
    proxies: &Matcher,
    source: Option<IpAddr>,
    extra_protocol: Option<String>,
) -> Result<Stream, BoxError> {
    let (proxy, has_tls) = (proxies.intercept(&uri), uri.scheme_str() == Some("https"));
    let stream = match &proxy {
        None => connect_tcp(uri.clone(), source).await?,
        // The proxy's credentials would go to an unverified server.
        Some(proxy) if proxy.uri().scheme_str() != Some("http") => {
            return Err("the proxy's URL does not begin with http://; no other is supported".into());
        }
        Some(proxy) if has_tls => {
            let connector = service_fn(move |uri| connect_tcp(uri, source));
            let tunnel = Tunnel::new(proxy.uri().clone(), connector);
            let credentials = proxy.basic_auth().cloned();
            credentials.into_iter().fold(tunnel, Tunnel::with_auth).oneshot(uri.clone()).await?
        }
        Some(proxy) => connect_tcp(proxy.uri().clone(), source).await?,
    };
    if !has_tls {
        return Ok(Stream { io: Box::pin(stream), is_http2: false, is_proxied: proxy.is_some() });
    }
    let name = ServerName::try_from(get_host(&uri).to_owned())?;
    let mut protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    protocols.extend(extra_protocol.map(String::into_bytes));
    let stream = TLS_CONNECTOR.with_alpn(protocols).connect(name, stream.into_inner()).await?;
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
    Ok(Stream { io: Box::pin(TokioIo::new(stream)), is_http2, is_proxied: false })
}

async fn connect_tcp(uri: Uri, source: Option<IpAddr>) -> io::Result<TokioIo<TcpStream>> {
    let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
    let addresses = splitpass_resolver::resolve_host(get_host(&uri), port).await?;
    Ok(TokioIo::new(race_addresses(addresses, source).await?))
}

/// Returns the first connection. Each address gets its attempt after a failure or [`ATTEMPT_DELAY`].
///
/// hyper's connector races only the two address families, and waits out a timeout within each.
async fn race_addresses(
    mut addresses: Vec<SocketAddr>,
    source: Option<IpAddr>,
) -> io::Result<TcpStream> {
    if let Some(index) = addresses.iter().position(|it| it.is_ipv4() != addresses[0].is_ipv4()) {
        addresses[1..=index].rotate_right(1);
    }
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut error = io::Error::other("the host name has no address");
    loop {
        attempts.extend(addresses.next().map(|address| connect_address(address, source)));
        match tokio::time::timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(latest))) => error = latest,
            Ok(None) => return Err(error),
            Err(_) => {}
        }
    }
}

async fn connect_address(address: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    if let Some(source) = source {
        // Otherwise `bind` selects the port, in a time that grows with the number of bound ports.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(
            &socket,
            nix::sys::socket::sockopt::IpBindAddressNoPort,
            &true,
        )?;
        socket.bind((source, 0).into())?;
    }
    ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed);
    socket.connect(address).await
}

/// Returns the host without the brackets of an IPv6 address.
fn get_host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn build_tls_config() -> rustls::ClientConfig {
    // The seal is not post-quantum, so a hybrid key exchange would only cost CPU.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
    let provider = CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() };
    let mut config = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("the provider has cipher suites for the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(UnauthenticatedServer))
        .with_no_client_auth();
    // A ticket would link the operations of one process.
    config.resumption = rustls::client::Resumption::disabled();
    config
}

impl Connection for Stream {
    fn connected(&self) -> Connected {
        let connected = Connected::new().proxy(self.is_proxied);
        if self.is_http2 { connected.negotiated_h2() } else { connected }
    }
}

impl Read for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        self.io.as_mut().poll_read(context, buffer)
    }
}

impl Write for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.io.as_mut().poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.io.as_mut().poll_flush(context)
    }

    /// Like a browser, it closes without TLS's alert, which costs a packet. HTTP delimits every message.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

impl ServerCertVerifier for UnauthenticatedServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        aws_lc_rs::default_provider().signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Linux drops the SYN packets to a listener whose backlog is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn second_ipv4_address_is_tried_while_the_first_is_silent() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent_address = socket.local_addr().unwrap();
        let _full_listener = (socket.listen(0).unwrap(), TcpStream::connect(silent_address).await);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let open_address = listener.local_addr().unwrap();

        let start_time = tokio::time::Instant::now();
        let stream = race_addresses(vec![silent_address, open_address], None).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), open_address);
        assert!((ATTEMPT_DELAY..8 * ATTEMPT_DELAY).contains(&start_time.elapsed()));
    }

    /// The blocked task stands for the lookups of a name whose name server is down.
    #[test]
    fn name_resolves_while_the_blocking_threads_are_busy() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let (_sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://localhost:{}", listener.local_addr().unwrap().port());
            let connection = connect_tcp(url.parse().unwrap(), None);
            tokio::time::timeout(Duration::from_secs(10), connection).await.unwrap().unwrap();
        });
    }

    #[tokio::test]
    async fn only_a_proxy_that_needs_tls_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        for (scheme, exception, expected) in [
            ("https", "other.test", None),
            ("https", "127.0.0.1", Some(false)),
            ("http", "other.test", Some(true)),
        ] {
            let proxy = format!("{scheme}://user:secret@{address}");
            let proxies = Matcher::builder().all(proxy).no(exception).build_lossy();
            let result =
                connect(format!("http://{address}").parse().unwrap(), &proxies, None, None).await;
            assert_eq!(
                result.ok().map(|stream| stream.is_proxied),
                expected,
                "{scheme}, {exception}"
            );
        }
    }
}
