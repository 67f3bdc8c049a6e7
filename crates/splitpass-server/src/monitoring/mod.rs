//! Plain HTTP on the private port: `/metrics`, `/livez` and `/readyz`.

mod snapshot;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::anonymous_connections::AnonymousConnections;
use crate::sockets::accept_connection;
use crate::state::Server;

const MAX_CONNECTIONS: usize = 32;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A process that has a monitoring port.
pub trait Monitored: Send + Sync + 'static {
    /// Returns whether it should receive requests.
    fn is_ready(&self) -> bool;

    /// Returns the mistakes in its configuration that do not end its readiness.
    fn list_warnings(&self) -> Vec<String> {
        Vec::new()
    }

    /// Returns the response to `GET /readyz`.
    fn describe_readiness(&self) -> (StatusCode, String) {
        let (status, line) = match self.is_ready() {
            true => (StatusCode::OK, "ready\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        };
        let warnings = self.list_warnings().into_iter().map(|text| format!("warning: {text}\n"));
        (status, std::iter::once(line.to_owned()).chain(warnings).collect())
    }

    /// Adds its current metrics to `registry`.
    fn register_metrics(&self, registry: &mut Registry);
}

/// Serves the three paths. A connection has `timeout` for its one request.
pub async fn serve_monitoring(
    server: Arc<impl Monitored>,
    listener: TcpListener,
    timeout: Duration,
) {
    let connections = AnonymousConnections::new(MAX_CONNECTIONS, timeout);
    loop {
        let (stream, address) = accept_connection(|| listener.accept()).await;
        let mut slot = connections.acquire_slot(address.ip(), None);
        let server = Arc::clone(&server);
        tokio::spawn(async move {
            let service = service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(build_response(
                    &*server,
                    request.uri().path(),
                )))
            });
            let connection = http1::Builder::new()
                .keep_alive(false)
                .serve_connection(TokioIo::new(stream), service);
            let _ = slot.run(connection).await;
        });
    }
}

fn build_response(server: &impl Monitored, path: &str) -> Response<Full<Bytes>> {
    let (status, body) = match path {
        "/metrics" => (StatusCode::OK, render_metrics(server)),
        "/livez" => (StatusCode::OK, "live\n".to_owned()),
        "/readyz" => server.describe_readiness(),
        _ => (StatusCode::NOT_FOUND, "the paths are /metrics, /livez and /readyz\n".to_owned()),
    };
    let content_type = if path == "/metrics" { METRICS_CONTENT_TYPE } else { "text/plain" };
    let mut response = Response::new(Full::from(body));
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn render_metrics(server: &impl Monitored) -> String {
    let mut registry = Registry::with_prefix("splitpass");
    let version = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    registry.register("build", "The program's version", version);
    server.register_metrics(&mut registry);
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}

impl Monitored for Server {
    fn is_ready(&self) -> bool {
        Server::is_ready(self)
    }

    fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
        snapshot::register_snapshot(self, registry);
    }
}
