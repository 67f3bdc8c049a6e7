//! What the client connections share, and the HTTP paths that they serve.

use std::net::IpAddr;
use std::sync::Arc;

use http::{Method, Request, Response, StatusCode};
use hyper::body::Incoming;
use ipnet::IpNet;
use parking_lot::RwLock;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use splitpass_protocol::transport::RELAY_PATH;
use splitpass_server::service::{ConnectionLimit, Monitored, Shutdown, identify_source};
use tokio::sync::Notify;
use tokio_rustls::TlsAcceptor;

use crate::metrics::ServerMetrics;
use crate::request::RateLimited;
use crate::warnings::{self, ProxyWarning, has_proxy_header};
use crate::{Relay, ResponseBody};

/// What the client connections share.
pub(crate) struct Server {
    pub(crate) relay: Arc<Relay>,
    pub(crate) tls: RwLock<Option<TlsAcceptor>>,
    pub(crate) connections: Arc<ConnectionLimit>,
    /// Each notification closes the connection that has been idle for longest.
    pub(crate) eviction: Notify,
    pub(crate) trusted_proxies: Vec<IpNet>,
    pub(crate) metrics: ServerMetrics,
    pub(crate) proxy_warning: ProxyWarning,
    pub(crate) shutdown: Shutdown,
}

impl Monitored for Server {
    fn is_ready(&self) -> bool {
        self.relay.is_ready() && !self.shutdown.is_draining()
    }

    fn list_warnings(&self) -> Vec<String> {
        let proxy_warning = self.proxy_warning.is_active().then(|| warnings::PROXY.to_owned());
        self.relay.list_warnings().into_iter().chain(proxy_warning).collect()
    }

    fn register_metrics(&self, registry: &mut Registry) {
        self.relay.register_metrics(registry);
        let registry = registry.sub_registry_with_prefix("relay");
        self.metrics.register(registry);
        for (name, help, value) in [
            ("open_connections", "Client connections", self.connections.get_open_count()),
            ("max_connections", "The limit on them", self.connections.get_max_count()),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
    }
}

impl Server {
    pub(crate) async fn serve_request(
        &self,
        peer_address: IpAddr,
        request: Request<Incoming>,
    ) -> Response<ResponseBody> {
        match (request.method(), request.uri().path()) {
            (&Method::POST, RELAY_PATH) => self.serve_round(peer_address, request).await,
            // A client opens its connection ahead of a login with this request.
            (&Method::OPTIONS, RELAY_PATH) => {
                ResponseBody::default().into_response(StatusCode::NO_CONTENT)
            }
            (_, RELAY_PATH) => {
                let reason = "the method must be POST".to_owned();
                self.relay.refuse_request(StatusCode::METHOD_NOT_ALLOWED, reason)
            }
            (&Method::GET, "/readyz") => {
                let (status, text) = self.describe_readiness();
                ResponseBody::from(text).into_response(status)
            }
            _ => {
                let reason = format!("this Splitpass relay serves POST {RELAY_PATH}");
                self.relay.refuse_request(StatusCode::NOT_FOUND, reason)
            }
        }
    }

    async fn serve_round(
        &self,
        peer_address: IpAddr,
        request: Request<Incoming>,
    ) -> Response<ResponseBody> {
        let source = identify_source(&self.trusted_proxies, peer_address, request.headers());
        let has_proxy_header = has_proxy_header(request.headers());
        let _in_flight = self.shutdown.track_request();
        let response = self.relay.serve_body(source, request.into_body()).await;
        if source == peer_address && response.status().is_success() {
            let is_limited = response.extensions().get::<RateLimited>().is_some();
            self.proxy_warning.observe_request(source, has_proxy_header, is_limited);
        }
        response
    }
}
