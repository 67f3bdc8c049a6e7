//! HTTP requests to relays and nodes.

use std::collections::HashMap;
use std::error::Error;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http::header::{AUTHORIZATION, PROXY_AUTHORIZATION};
use http::{Method, Request, Uri};
use http_body_util::{BodyExt as _, Full, LengthLimitError, Limited};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use splitpass_client_core::CarrierError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, service_fn};
use url::{Position, Url};

use crate::connector::{PROXIES, Stream, connect};

/// The time after which a silent HTTP/2 connection is probed, and then the time until it is closed.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Includes the TLS handshake. A connection attempt outlasts a request that another connection has
/// served, so [`RequestLimits`] does not bound the attempts to a server that has stopped accepting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Connections, which close when the pool and its requests are dropped.
pub(crate) struct Pool {
    source_address: Option<IpAddr>,
    /// Created at the first request, which most logins never make.
    client: OnceLock<HttpClient>,
}

/// Bounds the requests in progress to each URL.
pub(crate) struct RequestLimits {
    max_count: usize,
    semaphores: Mutex<HashMap<String, Arc<Semaphore>>>,
}

type HttpClient = Client<BoxCloneSyncService<Uri, Stream, BoxError>, Full<Bytes>>;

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
        let read_response = async {
            let request = build_request(Method::POST, url, body)?;
            let body = self.get_client().request(request).await?.into_body();
            Ok(Limited::new(body, max_bytes).collect().await?.to_bytes().into())
        };
        read_response.await.map_err(|error: BoxError| match error.is::<LengthLimitError>() {
            true => CarrierError(format!("the response exceeds {max_bytes} bytes")),
            false => describe_error(&*error),
        })
    }

    /// Leaves a connection to the server of `url` in the pool, if one can be made.
    pub async fn connect(&self, url: &str) {
        if let Ok(request) = build_request(Method::OPTIONS, url, Vec::new()) {
            timeout(KEEP_ALIVE_TIMEOUT, self.get_client().request(request)).await.ok();
        }
    }

    fn get_client(&self) -> &HttpClient {
        self.client.get_or_init(|| {
            let source = self.source_address;
            let connector = service_fn(move |uri| async move {
                timeout(CONNECT_TIMEOUT, connect(uri, &PROXIES, source)).await?
            });
            Client::builder(TokioExecutor::new())
                .timer(TokioTimer::new())
                .pool_timer(TokioTimer::new())
                .http2_keep_alive_interval(KEEP_ALIVE_TIMEOUT)
                .http2_keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
                .build(BoxCloneSyncService::new(connector))
        })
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

/// Moves the credentials in `url` to a header.
fn build_request(
    method: Method,
    url: &str,
    body: Vec<u8>,
) -> Result<Request<Full<Bytes>>, BoxError> {
    let url = Url::parse(url)?;
    if !matches!(url.scheme(), "http" | "https") {
        return Err("the URL must begin with https:// or http://".into());
    }
    let uri: Uri =
        [url.scheme(), "://", &url[Position::BeforeHost..Position::AfterQuery]].concat().parse()?;
    let mut request = Request::builder().method(method).uri(&uri);
    if !url.username().is_empty() || url.password().is_some() {
        let credentials = [url.username(), url.password().unwrap_or_default()].join(":");
        let credentials: Vec<u8> = percent_decode_str(&credentials).collect();
        request = request.header(AUTHORIZATION, format!("Basic {}", STANDARD.encode(credentials)));
    }
    // A tunnel has sent the proxy's credentials already, and the server must not see them.
    if let Some(proxy) = PROXIES.intercept(&uri).filter(|_| url.scheme() == "http")
        && let Some(credentials) = proxy.basic_auth()
    {
        request = request.header(PROXY_AUTHORIZATION, credentials);
    }
    Ok(request.body(body.into())?)
}

/// Returns the innermost cause, because the outer errors name only the step that failed.
fn describe_error(error: &(dyn Error + 'static)) -> CarrierError {
    let causes = std::iter::successors(Some(error), |error| (*error).source());
    CarrierError(causes.last().map(ToString::to_string).unwrap_or_default())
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
    fn credentials_in_the_url_become_a_header() {
        let request =
            build_request(Method::POST, "https://a:b%40c@relay.test/x", Vec::new()).unwrap();
        assert_eq!(request.uri(), "https://relay.test/x");
        assert_eq!(request.headers()[AUTHORIZATION], "Basic YTpiQGM=");
    }
}
