//! Plain HTTP on the private port: `/metrics`, `/livez` and `/readyz`.

mod metrics;
mod snapshot;

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

pub(crate) use self::metrics::{ConnectionResult, Metrics, PacketResult, RequestKind};
use crate::anonymous_connections::AnonymousConnections;
use crate::server::Server;
use crate::sockets::accept_connection;

const MAX_CONNECTIONS: usize = 32;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn serve_monitoring(server: Arc<Server>, listener: TcpListener) {
    let timeout = server.config.limits.get_request_timeout();
    let connections = AnonymousConnections::new(MAX_CONNECTIONS, timeout);
    loop {
        let (stream, address) = accept_connection(|| listener.accept()).await;
        let mut slot = connections.acquire_slot(address.ip());
        let server = Arc::clone(&server);
        tokio::spawn(async move {
            let service = service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(build_response(
                    &server,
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

fn build_response(server: &Server, path: &str) -> Response<Full<Bytes>> {
    let (status, body) = match path {
        "/metrics" => (StatusCode::OK, render_metrics(server)),
        "/livez" => (StatusCode::OK, "live\n".to_owned()),
        "/readyz" if server.is_ready() => (StatusCode::OK, "ready\n".to_owned()),
        "/readyz" => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".to_owned()),
        _ => (StatusCode::NOT_FOUND, "the paths are /metrics, /livez and /readyz\n".to_owned()),
    };
    let content_type = if path == "/metrics" { METRICS_CONTENT_TYPE } else { "text/plain" };
    let mut response = Response::new(Full::from(body));
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn render_metrics(server: &Server) -> String {
    let mut registry = Registry::with_prefix("splitpass");
    server.metrics.register(&mut registry);
    snapshot::register_snapshot(server, &mut registry);
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}

impl Server {
    pub(crate) fn is_ready(&self) -> bool {
        self.node.is_ready() && !self.shutdown.is_draining()
    }
}
