//! Requests to applications, webhooks and a separate relay. Only administrators supply their URLs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, anyhow};
use bytes::Bytes;
use futures::FutureExt as _;
use http::header::USER_AGENT;
use http::{HeaderValue, Request, StatusCode};
use http_body_util::{BodyExt as _, Full, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tower::util::ServiceFn;

const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// Node.js and Apache close an idle connection after 5 s, and a request must not meet that.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

type Addresses = std::vec::IntoIter<std::net::SocketAddr>;
type Lookup = fn(Name) -> futures::future::BoxFuture<'static, std::io::Result<Addresses>>;

/// It follows no redirect.
#[derive(Clone)]
pub struct HttpClient(Client<HttpsConnector<HttpConnector<ServiceFn<Lookup>>>, Full<Bytes>>);

impl HttpClient {
    /// Returns the response's status and body.
    pub async fn send(
        &self,
        mut request: Request<Full<Bytes>>,
        timeout: Duration,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        request.headers_mut().insert(USER_AGENT, HeaderValue::from_static("splitpass-login"));
        let exchange = async {
            let (head, body) = self.0.request(request).await?.into_parts();
            let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await;
            Ok((head.status, body.map_err(|error| anyhow!(error))?.to_bytes()))
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        result.with_context(|| format!("no response within {timeout:?}"))?
    }
}

impl Default for HttpClient {
    fn default() -> Self {
        // An unanswered name then occupies one thread, and delays no other name.
        let look_up: Lookup = |name| {
            async move { Ok(splitpass_resolver::resolve_host(name.as_str(), 0).await?.into_iter()) }
                .boxed()
        };
        let mut connector = HttpConnector::new_with_resolver(tower::service_fn(look_up));
        connector.enforce_http(false);
        connector.set_nodelay(true);
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        Self(
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(IDLE_TIMEOUT)
                .build(builder.enable_http1().wrap_connector(connector)),
        )
    }
}
