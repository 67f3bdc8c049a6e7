//! HTTP requests to relays and nodes, through the proxy that the environment names.

use std::collections::HashMap;
use std::error::Error;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use hyper_util::client::proxy::matcher::Matcher;
use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use splitpass_client_core::CarrierError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The time after which a silent HTTP/2 connection is probed, and then the time until it is closed.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Includes the TLS handshake. A connection attempt outlasts a request that another connection has
/// served, so [`RequestLimits`] does not bound the attempts to a server that has stopped accepting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Connections, which close when the pool and its requests are dropped.
pub(crate) struct Pool {
    source_address: Option<IpAddr>,
    /// Created at the first request, which most logins never make.
    client: OnceLock<Result<reqwest::Client, CarrierError>>,
}

/// Bounds the requests in progress to each URL.
pub(crate) struct RequestLimits {
    max_count: usize,
    semaphores: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Accepts every server. Requests and replies are sealed to the operator's key, so TLS only carries
/// them through networks that allow nothing else, and a client needs no certificate authority.
#[derive(Debug)]
struct UnauthenticatedServer;

impl Pool {
    pub fn new(source_address: Option<IpAddr>) -> Self {
        Self { source_address, client: OnceLock::new() }
    }

    pub async fn post(
        &self,
        url: &str,
        body: Vec<u8>,
        max_bytes: usize,
    ) -> Result<Vec<u8>, CarrierError> {
        let request = self.get_client(url)?.post(url).body(body);
        let mut response = request.send().await.map_err(describe_error)?;
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
            if bytes.len() + chunk.len() > max_bytes {
                return Err(CarrierError(format!("the response exceeds {max_bytes} bytes")));
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }

    /// Leaves a connection to the server of `url` in the pool, if one can be made.
    pub async fn connect(&self, url: &str) {
        if let Ok(client) = self.get_client(url) {
            let request = client.request(reqwest::Method::OPTIONS, url).timeout(KEEP_ALIVE_TIMEOUT);
            request.send().await.ok();
        }
    }

    fn get_client(&self, url: &str) -> Result<&reqwest::Client, CarrierError> {
        static TLS_CONFIG: LazyLock<rustls::ClientConfig> = LazyLock::new(build_tls_config);
        static PROXIES: LazyLock<Matcher> = LazyLock::new(Matcher::from_env);
        check_proxy(&PROXIES, url)?;
        let build_client = || {
            reqwest::Client::builder()
                .tls_backend_preconfigured(TLS_CONFIG.clone())
                .local_address(self.source_address)
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(CONNECT_TIMEOUT)
                .http2_keep_alive_interval(KEEP_ALIVE_TIMEOUT)
                .http2_keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
                .build()
                .map_err(describe_error)
        };
        self.client.get_or_init(build_client).as_ref().map_err(Clone::clone)
    }
}

impl RequestLimits {
    pub fn new(max_count: usize) -> Self {
        Self { max_count: max_count.min(Semaphore::MAX_PERMITS), semaphores: Mutex::default() }
    }

    pub fn acquire_permit(&self, url: &str) -> Result<OwnedSemaphorePermit, CarrierError> {
        let mut semaphores = self.semaphores.lock();
        let semaphore = semaphores.get(url).cloned().unwrap_or_else(|| {
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            let semaphore = Arc::new(Semaphore::new(self.max_count));
            semaphores.insert(url.to_owned(), Arc::clone(&semaphore));
            semaphore
        });
        (semaphore.try_acquire_owned())
            .map_err(|_| CarrierError(format!("{} requests to it are in progress", self.max_count)))
    }
}

/// Refuses a proxy that is reached over TLS, whose credentials would go to an unverified server.
fn check_proxy(proxies: &Matcher, url: &str) -> Result<(), CarrierError> {
    let proxy = url.parse().ok().and_then(|uri| proxies.intercept(&uri));
    if proxy.is_some_and(|proxy| proxy.uri().scheme_str() == Some("https")) {
        let reason = "the proxy's URL begins with https://; only http:// proxies are supported";
        return Err(CarrierError(reason.to_owned()));
    }
    Ok(())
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
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // A ticket would link the operations of one process.
    config.resumption = rustls::client::Resumption::disabled();
    config
}

/// Returns the innermost cause, because the outer errors name only the step that failed.
fn describe_error(error: reqwest::Error) -> CarrierError {
    let causes = std::iter::successors(Some(&error as &dyn Error), |error| (*error).source());
    CarrierError(causes.last().map(ToString::to_string).unwrap_or_default())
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connection_attempt_ends_if_the_server_never_accepts() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (pool, url) = (Pool::new(None), format!("https://{}", listener.local_addr().unwrap()));
        let result =
            tokio::time::timeout(2 * CONNECT_TIMEOUT, pool.post(&url, Vec::new(), 0)).await;
        assert!(matches!(result, Ok(Err(_))), "{result:?}");
    }

    #[test]
    fn only_a_proxy_that_needs_tls_is_refused() {
        let check = |proxy: &str, url| {
            check_proxy(&Matcher::builder().https(proxy).no("direct.test").build_lossy(), url)
        };
        assert!(check("https://user:secret@proxy.test", "https://node.test/v2/packet").is_err());
        assert_eq!(
            check("https://user:secret@proxy.test", "https://direct.test/v2/packet"),
            Ok(())
        );
        assert_eq!(check("http://proxy.test", "https://node.test/v2/packet"), Ok(()));
    }
}
