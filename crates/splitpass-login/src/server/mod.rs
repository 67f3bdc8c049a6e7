//! The HTTP server: its state, routes, start and stop.

mod assets;
mod browsers;
mod connections;
mod device_cookies;
mod documents;
mod listener;
mod overload;
mod preface;
mod relay;
mod requests;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Context as _;
use arc_swap::ArcSwapOption;
use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use http::request::Parts;
use ipnet::IpNet;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use splitpass_server::service::{
    ConnectionLimit, Monitored, contains_address, read_memory_limit_bytes,
    reserve_client_descriptors, serve_monitoring,
};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::TaskTracker;

use self::assets::Assets;
pub use self::connections::{CLOSE_TIMEOUT, load_tls_acceptor};
use self::device_cookies::exchange_item;
use self::documents::{Documents, find_page_directory};
pub use self::listener::open_listener;
use self::listener::start_accepting;
use self::overload::OverloadControl;
use self::relay::Relay;
use self::requests::{SourceLimits, record_route, show_missing_page};
use crate::error::ApiError;
use crate::metrics::LabeledCounter;
use crate::service::Service;
use crate::threads::start_paced_thread;

const MAX_CONNECTION_COUNT: u64 = 200_000;
/// What a client can make one connection occupy: TLS records, a partial request and socket buffers.
const CONNECTION_BYTES: u64 = 128 << 10;
const MONITORING_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Server {
    pub service: Arc<Service>,
    /// `None` for plain HTTP.
    pub tls: ArcSwapOption<TlsAcceptor>,
    pub has_reload_failed: Gauge,
    router: Router,
    documents: Documents,
    relay: Relay,
    trusted_proxies: Vec<IpNet>,
    has_reported_proxy: AtomicBool,
    source_limits: SourceLimits,
    overload: Arc<OverloadControl>,
    connections: Arc<ConnectionLimit>,
    refusals: LabeledCounter,
    /// The listener, its connections, and the handlers that may outlast those.
    tasks: TaskTracker,
    assets: Assets,
}

impl Server {
    /// Serves until `service.shutdown` is cancelled.
    pub async fn start(service: &Arc<Service>) -> anyhow::Result<Arc<Self>> {
        let config = &service.config;
        let page_directory = find_page_directory(config)?;
        let memory_count = read_memory_limit_bytes().map(|bytes| bytes / 2 / CONNECTION_BYTES);
        let connection_count = memory_count.unwrap_or(u64::MAX).min(MAX_CONNECTION_COUNT);
        let (help, kinds) =
            ("Refusals in an overload", ["lookup", "page", "request", "connection"]);
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        let has_idled = Arc::<AtomicBool>::default();
        let workers = (0..worker_count)
            .map(|index| start_paced_thread(format!("worker-{index}"), Arc::clone(&has_idled)));
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        let server = Arc::new(Self {
            tls: ArcSwapOption::from_pointee(
                config.tls.as_ref().map(load_tls_acceptor).transpose()?,
            ),
            has_reload_failed: Gauge::default(),
            router: create_router().with_state(Arc::clone(service)),
            documents: Documents::read(&page_directory, service)?,
            assets: Assets::read(&page_directory.join("assets"))?,
            relay: Relay::start(service, worker_count)?,
            trusted_proxies: config.list_trusted_proxies(),
            has_reported_proxy: AtomicBool::new(false),
            source_limits: SourceLimits::new(&config.rate_limits),
            overload: OverloadControl::start(workers.clone(), has_idled)?,
            connections: ConnectionLimit::new(reserve_client_descriptors(
                connection_count as usize,
            )?),
            refusals: service.metrics.create_counter("refusals", help, "kind", kinds),
            tasks: TaskTracker::new(),
            service: Arc::clone(service),
        });
        let listener = open_listener(&config.host, config.port.get()).await;
        let listener = listener.context("host and port")?;
        if let Some(port) = config.metrics_port {
            let listener = open_listener(&config.metrics_host, port.get()).await;
            let listener = TcpListener::from_std(listener.context("metricsHost and metricsPort")?)?;
            tokio::spawn(serve_monitoring(Arc::clone(&server), listener, MONITORING_TIMEOUT));
        }
        start_accepting(&server, listener, &workers)?;
        Ok(server)
    }

    /// Returns when the requests in progress have their responses, after `service.shutdown`.
    pub async fn drain(&self) {
        self.tasks.close();
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.tasks.wait()).await;
    }

    fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        contains_address(&self.trusted_proxies, address)
    }

    fn find_file(&self, head: &Parts) -> Option<Response> {
        match head.uri.path() {
            "/cluster.json" => Some(self.documents.serve_cluster(&self.service, head)),
            path if path.starts_with("/branding/") => self.service.branding.find_file(head),
            path => self.assets.find(path.strip_prefix("/assets/")?, &head.headers),
        }
    }
}

impl Monitored for Server {
    fn is_ready(&self) -> bool {
        !self.service.shutdown.is_cancelled()
    }

    fn list_warnings(&self) -> Vec<String> {
        if let Relay::BuiltIn(relay) = &self.relay { relay.list_warnings() } else { Vec::new() }
    }

    fn register_metrics(&self, registry: &mut Registry) {
        if let Relay::BuiltIn(relay) = &self.relay {
            relay.register_metrics(registry);
        }
        let registry = registry.sub_registry_with_prefix("login");
        self.service.metrics.register(registry);
        let help = "Whether the last reload failed";
        registry.register("reload_failed", help, self.has_reload_failed.clone());
        for (name, help, value) in [
            ("open_connections", "Client connections", self.connections.get_open_count()),
            ("max_connections", "The limit on them", self.connections.get_max_count()),
            ("pending_requests", "Requests in progress", self.overload.get_pending_count()),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
    }
}

fn create_router() -> Router<Arc<Service>> {
    Router::new()
        .route("/healthz", get(check_health))
        .route(device_cookies::ROUTE, get(exchange_item).put(exchange_item))
        .merge(crate::api::create_router())
        .merge(crate::oidc::create_page_router())
        .route_layer(axum::middleware::from_fn(record_route))
        .merge(crate::oidc::create_application_router())
        .fallback(show_missing_page)
}

async fn check_health(State(service): State<Arc<Service>>) -> Result<&'static str, ApiError> {
    service.database.check().await?;
    Ok("ok\n")
}
