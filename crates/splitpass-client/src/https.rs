//! HTTP requests to relays and nodes.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::error::Error;
use std::net::IpAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::future::{Either, join, select};
use http::header::{AUTHORIZATION, PROXY_AUTHORIZATION};
use http::uri::Authority;
use http::{Method, Request, Uri};
use http_body_util::{BodyExt as _, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::capture_connection;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use scopeguard::ScopeGuard;
use splitpass_client_core::CarrierError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};
use tower::util::BoxCloneSyncService;
use tower::{BoxError, service_fn};
use url::{Position, Url};

use crate::connector::{PROXIES, Stream, connect};

/// The time after which a silent HTTP/2 connection is probed, and then the time until it is closed.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Includes the TLS handshake. A connection attempt outlasts a request that another connection has
/// served, so [`RequestLimits`] does not bound the attempts to a server that has stopped accepting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Nodes close an idle connection after 60 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
/// How long a request waits for any response from its server before the idle connections are
/// dropped, unless four times the least latency is longer. The first retry follows after 1 s.
const SERVER_SILENCE_TIMEOUT: Duration = Duration::from_millis(750);
/// The same if the server answers other requests. An overloaded node delays a refusal by over 1 s.
const REQUEST_SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);

tokio::task_local! {
    /// The further ALPN name of a connection that the current request opens. hyper passes its
    /// connector only the URI, but calls it while the request is polled.
    pub(crate) static EXTRA_PROTOCOL: Option<String>;
}

/// Connections, which close when the pool and its requests are dropped.
pub(crate) struct Pool {
    source_address: Option<IpAddr>,
    /// For each server, the time of its last response, and the client that its requests share
    /// with that client's least latency. A slow response may be due to a lease or a paused process.
    ///
    /// Before a response, each request has a client of its own. hyper gives a connection to the oldest
    /// waiting request, so a login's second round would follow all obsolete copies of its first.
    clients: Mutex<HashMap<Option<Authority>, SharedClient>>,
}

/// Bounds the requests in progress to each URL.
pub(crate) struct RequestLimits {
    max_count: usize,
    semaphores: Mutex<HashMap<String, Arc<Semaphore>>>,
}

type SharedClient = (Instant, Duration, Arc<HttpClient>);

struct HttpClient {
    inner: Client<BoxCloneSyncService<Uri, Stream, BoxError>, Full<Bytes>>,
    /// How many connections it has ever begun.
    connection_count: Arc<AtomicUsize>,
}

impl Pool {
    pub fn new(source_address: Option<IpAddr>) -> Self {
        Self { source_address, clients: Mutex::default() }
    }

    /// Posts `body`, and returns once the head of the response has arrived.
    pub async fn send_request(&self, url: &str, body: Vec<u8>) -> Result<Incoming, CarrierError> {
        let mut request = build_request(url, body).map_err(|error| describe_error(&*error))?;
        let authority = request.uri().authority().cloned();
        let shared_client = self.find_client(&authority);
        let is_new = shared_client.is_none();
        let (latency, client) =
            shared_client.unwrap_or_else(|| (Duration::ZERO, Arc::new(self.create_client())));
        let (mut connection, send_time) = (capture_connection(&mut request), OnceLock::new());
        let (start_time, response) = (Instant::now(), client.inner.request(request));
        let record_send_time = async {
            drop(connection.wait_for_connection_metadata().await);
            send_time.get_or_init(Instant::now);
        };
        let eviction = join(record_send_time, self.evict_silent_client(&client, latency));
        // The request may be dropped before `eviction` is due, if its call has a short timeout.
        let cancellation = scopeguard::guard((), |()| {
            let delay = (2 * latency).max(SERVER_SILENCE_TIMEOUT);
            if send_time.get().is_some_and(|time| time.elapsed() >= delay) {
                self.evict_client(&client, start_time);
            }
        });
        let response = match select(response, Box::pin(eviction)).await {
            Either::Left((response, _)) => response,
            Either::Right((_, response)) => response.await,
        };
        ScopeGuard::into_inner(cancellation);
        let body = response.map_err(|error| match describe_error(&error) {
            CarrierError(cause) if error.is_connect() => CarrierError::from_connect_failure(&cause),
            other => other,
        })?;
        let body = body.into_body();
        let (now, latency) = (Instant::now(), start_time.elapsed());
        match self.clients.lock().entry(authority) {
            Entry::Occupied(mut entry) => {
                let (response_time, min_latency, _) = entry.get_mut();
                (*response_time, *min_latency) = (now, latency.min(*min_latency));
            }
            Entry::Vacant(entry) if is_new || client.connection_count.load(Relaxed) == 1 => {
                entry.insert((now, latency, client));
            }
            // Only one of this evicted client's connections has shown that it works.
            Entry::Vacant(_) => {}
        }
        Ok(body)
    }

    /// Drops the idle connections of `client` once a request that begins now is overdue. A firewall
    /// may have forgotten them all, and each retry would take another.
    async fn evict_silent_client(&self, client: &Arc<HttpClient>, min_latency: Duration) {
        let start_time = Instant::now();
        // A request that opens a connection takes three round trips.
        let [first_delay, last_delay] = [SERVER_SILENCE_TIMEOUT, REQUEST_SILENCE_TIMEOUT]
            .map(|minimum| (4 * min_latency).clamp(minimum, CONNECT_TIMEOUT));
        sleep_until(start_time + first_delay).await;
        self.evict_client(client, start_time);
        sleep_until(start_time + last_delay).await;
        self.evict_client(client, Instant::now());
    }

    /// Stops sharing `client`, unless its server has responded after `time`.
    fn evict_client(&self, client: &Arc<HttpClient>, time: Instant) {
        (self.clients.lock()).retain(|_, (response_time, _, other)| {
            *response_time > time || !Arc::ptr_eq(other, client)
        });
    }

    fn find_client(&self, authority: &Option<Authority>) -> Option<(Duration, Arc<HttpClient>)> {
        let (mut clients, now) = (self.clients.lock(), Instant::now());
        clients.retain(|_, (time, ..)| now - *time < IDLE_TIMEOUT);
        clients.get(authority).map(|(_, latency, client)| (*latency, client.clone()))
    }

    fn create_client(&self) -> HttpClient {
        let (source, connection_count) = (self.source_address, Arc::<AtomicUsize>::default());
        let counter = Arc::clone(&connection_count);
        let connector = service_fn(move |uri: Uri| {
            counter.fetch_add(1, Relaxed);
            let protocol = EXTRA_PROTOCOL.try_with(Clone::clone).unwrap_or_default();
            async move { timeout(CONNECT_TIMEOUT, connect(uri, &PROXIES, source, protocol)).await? }
        });
        let inner = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http2_keep_alive_interval(KEEP_ALIVE_TIMEOUT)
            .http2_keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
            .build(BoxCloneSyncService::new(connector));
        HttpClient { inner, connection_count }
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

pub(crate) async fn read_body(body: Incoming, max_bytes: usize) -> Result<Vec<u8>, CarrierError> {
    match Limited::new(body, max_bytes).collect().await {
        Ok(body) => Ok(body.to_bytes().into()),
        Err(error) if error.is::<LengthLimitError>() => {
            Err(CarrierError(format!("the response exceeds {max_bytes} bytes")))
        }
        Err(error) => Err(describe_error(&*error)),
    }
}

/// Moves the credentials in `url` to a header.
fn build_request(url: &str, body: Vec<u8>) -> Result<Request<Full<Bytes>>, BoxError> {
    let url = Url::parse(url)?;
    if !matches!(url.scheme(), "http" | "https") {
        return Err("the URL must begin with https:// or http://".into());
    }
    let uri: Uri =
        [url.scheme(), "://", &url[Position::BeforeHost..Position::AfterQuery]].concat().parse()?;
    let mut request = Request::builder().method(Method::POST).uri(&uri);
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
    use std::pin::pin;

    use futures::future::{join, join_all, select_all};
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    use super::*;

    impl Pool {
        async fn post(
            &self,
            url: &str,
            body: Vec<u8>,
            max_bytes: usize,
        ) -> Result<Vec<u8>, CarrierError> {
            read_body(self.send_request(url, body).await?, max_bytes).await
        }
    }

    async fn answer_request(stream: &mut TcpStream, expected_path: &str) {
        let mut head = [0; 1024];
        let length = stream.read(&mut head).await.unwrap();
        let head = String::from_utf8_lossy(&head[..length]);
        assert!(head.starts_with(&format!("POST {expected_path} ")), "{head}");
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok").await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn connection_attempt_ends_if_the_server_never_accepts() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (pool, url) = (Pool::new(None), format!("https://{}", listener.local_addr().unwrap()));
        let result =
            tokio::time::timeout(2 * CONNECT_TIMEOUT, pool.post(&url, Vec::new(), 0)).await;
        assert!(matches!(result, Ok(Err(_))), "{result:?}");
    }

    /// Returns a pool with `count` idle connections to `listener`, and their other ends.
    async fn fill_pool(listener: &TcpListener, url: &str, count: usize) -> (Pool, Vec<TcpStream>) {
        let (pool, mut streams) = (Pool::new(None), Vec::new());
        for request_count in [1, count] {
            let posts = join_all((0..request_count).map(|_| pool.post(url, Vec::new(), 2)));
            let answer_requests = async {
                while streams.len() < request_count {
                    streams.push(listener.accept().await.unwrap().0);
                }
                join_all(streams.iter_mut().map(|stream| answer_request(stream, "/"))).await;
            };
            assert!(join(posts, answer_requests).await.0.iter().all(Result::is_ok));
            tokio::task::yield_now().await;
        }
        (pool, streams)
    }

    async fn expect_new_connection(pool: &Pool, listener: &TcpListener, url: &str) {
        let serve_connection =
            async { answer_request(&mut listener.accept().await.unwrap().0, "/").await };
        let exchange = join(pool.post(url, Vec::new(), 2), serve_connection);
        timeout(CONNECT_TIMEOUT, exchange).await.expect("no new connection").0.unwrap();
    }

    #[tokio::test]
    async fn retry_takes_a_new_connection_if_the_idle_ones_are_silent() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, _streams) = fill_pool(&listener, &url, 8).await;
        timeout(Duration::from_secs(1), pool.post(&url, Vec::new(), 2)).await.unwrap_err();
        expect_new_connection(&pool, &listener, &url).await;
    }

    #[tokio::test]
    async fn one_slow_response_does_not_keep_silent_connections_in_the_pool() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, mut streams) = fill_pool(&listener, &url, 8).await;
        let answer_late = async {
            tokio::time::sleep(SERVER_SILENCE_TIMEOUT * 2 / 3).await;
            select_all(streams.iter_mut().map(|it| Box::pin(answer_request(it, "/")))).await;
        };
        join(pool.post(&url, Vec::new(), 2), answer_late).await.0.unwrap();
        timeout(Duration::from_secs(1), pool.post(&url, Vec::new(), 2)).await.unwrap_err();
        expect_new_connection(&pool, &listener, &url).await;
    }

    #[tokio::test]
    async fn call_with_a_short_timeout_evicts_the_silent_connections_of_a_slow_link() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, _streams) = fill_pool(&listener, &url, 8).await;
        let latency = Duration::from_millis(500);
        pool.clients.lock().values_mut().for_each(|entry| entry.1 = latency);
        timeout(3 * latency, pool.post(&url, Vec::new(), 2)).await.unwrap_err();
        expect_new_connection(&pool, &listener, &url).await;
    }

    #[tokio::test]
    #[should_panic(expected = "the retries of a call take silent connections")]
    async fn known_issue_silent_connections_of_a_slow_link_are_evicted_within_a_short_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, _streams) = fill_pool(&listener, &url, 8).await;
        pool.clients.lock().values_mut().for_each(|entry| entry.1 = Duration::from_millis(2600));
        let mut request = pin!(pool.post(&url, Vec::new(), 2));
        timeout(Duration::from_secs(2), &mut request).await.unwrap_err();
        assert!(pool.clients.lock().is_empty(), "the retries of a call take silent connections");
    }

    #[tokio::test]
    async fn request_that_is_cancelled_while_it_connects_evicts_no_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, _streams) = fill_pool(&listener, &url, 1).await;
        let latency = Duration::from_secs(1);
        pool.clients.lock().values_mut().for_each(|entry| entry.1 = latency);
        // It has the same server, but needs a new connection, whose TLS handshake gets no reply.
        let tls_url = url.replace("http:", "https:");
        timeout(5 * latency / 2, pool.post(&tls_url, Vec::new(), 2)).await.unwrap_err();
        assert_eq!(pool.clients.lock().len(), 1);
    }

    #[tokio::test]
    async fn requests_with_a_round_trip_of_one_second_share_a_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (pool, url) = (Pool::new(None), format!("http://{}", listener.local_addr().unwrap()));
        let post_three_times = async {
            for _ in 0..3 {
                pool.post(&url, Vec::new(), 2).await.expect("the connection was dropped");
                tokio::task::yield_now().await;
            }
        };
        let serve_one_connection = async {
            let mut stream = listener.accept().await.unwrap().0;
            for _ in 0..3 {
                assert_ne!(stream.peek(&mut [0]).await.unwrap(), 0, "the connection was dropped");
                tokio::time::sleep(Duration::from_secs(1)).await;
                answer_request(&mut stream, "/").await;
            }
        };
        timeout(CONNECT_TIMEOUT, join(post_three_times, serve_one_connection)).await.unwrap();
    }

    #[tokio::test]
    async fn only_connection_stays_in_the_pool_after_a_slow_response() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, mut streams) = fill_pool(&listener, &url, 1).await;
        for delay in [2 * SERVER_SILENCE_TIMEOUT, Duration::ZERO] {
            let answer_after_delay = async {
                assert_ne!(streams[0].peek(&mut [0]).await.unwrap(), 0, "it was dropped");
                tokio::time::sleep(delay).await;
                answer_request(&mut streams[0], "/").await;
            };
            join(pool.post(&url, Vec::new(), 2), answer_after_delay).await.0.unwrap();
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn working_connection_does_not_keep_silent_ones_in_the_pool() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (pool, mut streams) = fill_pool(&listener, &url, 8).await;
        let posts = join_all((0..2).map(|_| pool.post(&url, Vec::new(), 2)));
        let answer_one_request = async {
            select_all(streams.iter_mut().map(|it| Box::pin(answer_request(it, "/")))).await;
        };
        timeout(Duration::from_secs(3), join(posts, answer_one_request)).await.unwrap_err();
        expect_new_connection(&pool, &listener, &url).await;
    }

    /// Linux drops the SYN packets to a listener whose backlog is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn first_connection_serves_the_next_request_and_not_one_that_is_still_connecting() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, listener) = (socket.local_addr().unwrap(), socket.listen(0).unwrap());
        let pool = Pool::new(None);
        let post = async |path| pool.post(&format!("http://{address}{path}"), Vec::new(), 2).await;
        let post_rounds =
            async { [post("/start").await, post("/finish").await].map(Result::unwrap) };
        let serve_one_connection = async {
            let mut stream = listener.accept().await.unwrap().0;
            let _queued_stream = TcpStream::connect(address).await.unwrap();
            let answer_rounds = async {
                answer_request(&mut stream, "/start").await;
                answer_request(&mut stream, "/finish").await;
            };
            select(pin!(post("/copy")), pin!(answer_rounds)).await;
        };
        timeout(CONNECT_TIMEOUT, join(post_rounds, serve_one_connection)).await.unwrap();
    }

    #[test]
    fn credentials_in_the_url_become_a_header() {
        let request = build_request("https://a:b%40c@relay.test/x", Vec::new()).unwrap();
        assert_eq!(request.uri(), "https://relay.test/x");
        assert_eq!(request.headers()[AUTHORIZATION], "Basic YTpiQGM=");
    }
}
