//! Start-up, reload and shutdown of a relay, and what its connections share.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::RwLock;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use splitpass_client::{Client, ClientConfig, create_client};
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};
use splitpass_server::ServerError;
use splitpass_server::service::{
    ConnectionLimit, Executors, Monitored, Runtimes, Shutdown, bind_listener, bind_listeners,
    install_diagnostic_log, reserve_client_descriptors, serve_monitoring,
};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;
use tokio_rustls::TlsAcceptor;

use crate::RelayConfig;
use crate::connection::{LISTEN_BACKLOG, load_tls_acceptor, serve_clients};
use crate::limits::SourceLimits;
use crate::link::{Links, Route};
use crate::metrics::{Label, Metrics};
use crate::warnings::{self, ProxyWarning};

/// How often the operators are asked for `cluster.json`.
const CLUSTER_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// The same, while clients name nodes that the relay does not know.
const MIN_CLUSTER_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MONITORING_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Relay {
    pub(crate) links: Arc<Links>,
    pub(crate) tls: RwLock<Option<TlsAcceptor>>,
    pub(crate) connections: Arc<ConnectionLimit>,
    pub(crate) trusted_proxies: Vec<IpNet>,
    pub(crate) source_limits: Option<SourceLimits>,
    pub(crate) proxy_warning: ProxyWarning,
    pub(crate) has_unknown_node: Notify,
    pub(crate) shutdown: Shutdown,
    pub(crate) metrics: Metrics,
    /// Follows `cluster.json`.
    pub(crate) client: Client,
}

/// Serves until SIGTERM or SIGINT, and reloads the certificate on SIGHUP.
///
/// Blocks, and installs the process's `tracing` subscriber. Must not be called inside a runtime.
pub fn run(config: &RelayConfig) -> Result<(), ServerError> {
    let _log_guard = install_diagnostic_log(&config.log)?;
    let worker_count = (config.worker_threads.or(std::thread::available_parallelism().ok()))
        .map_or(1, NonZeroUsize::get);
    let runtimes = Runtimes::start(worker_count).map_err(ServerError::Runtime)?;
    let result = runtimes.background.block_on(serve_until_signal(config, runtimes.get_executors()));
    runtimes.stop();
    result
}

async fn serve_until_signal(config: &RelayConfig, executors: Executors) -> Result<(), ServerError> {
    let listen_for = |kind| signal(kind).map_err(ServerError::Runtime);
    let mut terminate = listen_for(SignalKind::terminate())?;
    let mut interrupt = listen_for(SignalKind::interrupt())?;
    let mut hangup = listen_for(SignalKind::hangup())?;
    let relay = Relay::start(config, &executors)?;
    loop {
        tokio::select! {
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
            _ = hangup.recv() => relay.reload_certificate(config),
        }
    }
    tracing::info!("shutting down");
    relay.shutdown.drain().await;
    Ok(())
}

impl Relay {
    /// Must be called inside the background runtime.
    fn start(config: &RelayConfig, executors: &Executors) -> Result<Arc<Self>, ServerError> {
        let tls = config.certificate.as_ref().map(load_tls_acceptor).transpose()?;
        let max_connections = reserve_client_descriptors(config.max_connections.get())
            .map_err(ServerError::Runtime)?;
        let listeners =
            bind_listeners(config.listen_address, executors.workers.len(), LISTEN_BACKLOG)?;
        let metrics_listener = config.metrics_address.map(bind_listener).transpose()?;
        let metrics = Metrics::default();
        let links = Links::start(config.relay_key.clone(), executors.workers.len(), &metrics)?;
        links.follow_cluster(&config.cluster);

        let relay = Arc::new(Self {
            links,
            tls: RwLock::new(tls),
            connections: ConnectionLimit::new(max_connections),
            trusted_proxies: config.trusted_proxies.clone(),
            source_limits: config.operations_per_second.map(SourceLimits::new),
            proxy_warning: ProxyWarning::default(),
            has_unknown_node: Notify::new(),
            shutdown: Shutdown::new(Duration::ZERO),
            metrics,
            client: create_client(Arc::new(config.cluster.clone()), ClientConfig::default()),
        });

        for (worker, listener) in std::iter::zip(executors.workers.iter(), listeners) {
            let _context = worker.enter();
            let listener = TcpListener::from_std(listener).map_err(ServerError::Runtime)?;
            worker.spawn(serve_clients(Arc::clone(&relay), listener));
        }
        if let Some(listener) = metrics_listener {
            let listener = TcpListener::from_std(listener).map_err(ServerError::Runtime)?;
            tokio::spawn(serve_monitoring(Arc::clone(&relay), listener, MONITORING_TIMEOUT));
        }
        tokio::spawn(Arc::clone(&relay).follow_cluster());
        tracing::info!(
            address = %config.listen_address, has_tls = config.certificate.is_some(),
            public_key = config.relay_key.as_ref().map(|key| key.get_public_key().to_string()),
            worker_count = executors.workers.len(), max_connections, "listening"
        );
        Ok(relay)
    }

    /// After an error the relay keeps its certificate.
    fn reload_certificate(&self, config: &RelayConfig) {
        let result = config.certificate.as_ref().map(load_tls_acceptor).transpose();
        self.metrics.has_reload_failed.set(result.is_err().into());
        match result {
            Ok(tls) => {
                *self.tls.write() = tls;
                tracing::info!("reloaded the certificate");
            }
            Err(error) => tracing::error!(%error, "reload failed"),
        }
    }

    /// Adopts the updates that three operators hold, as every client does.
    async fn follow_cluster(self: Arc<Self>) {
        loop {
            if let Err(error) = self.client.update_cluster().await {
                tracing::warn!(%error, "cannot fetch updates of cluster.json");
            }
            self.links.follow_cluster(&self.client.get_cluster());
            tokio::time::sleep(MIN_CLUSTER_POLL_INTERVAL).await;
            let _ =
                tokio::time::timeout(CLUSTER_POLL_INTERVAL, self.has_unknown_node.notified()).await;
        }
    }
}

impl Monitored for Relay {
    /// Returns whether nodes of three operators answer.
    fn is_ready(&self) -> bool {
        let mut is_reachable = [false; OPERATOR_COUNT];
        for link in self.links.list_links() {
            let route = link.state.lock().path.get_route();
            is_reachable[link.operator.to_offset()] |=
                matches!(route, Route::Datagram(_) | Route::Https);
        }
        is_reachable.iter().filter(|it| **it).count() >= THRESHOLD && !self.shutdown.is_draining()
    }

    fn list_warnings(&self) -> Vec<String> {
        let links = self.links.list_links().into_iter();
        let operators: BTreeSet<_> = links
            .filter(|link| link.state.lock().path.is_unlisted())
            .map(|link| link.operator)
            .collect();
        let unlisted = operators.iter().map(|it| format!("operator {it}: {}", warnings::UNLISTED));
        unlisted.chain(self.proxy_warning.is_active().then(|| warnings::PROXY.to_owned())).collect()
    }

    fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("relay");
        self.metrics.register(registry);
        for (name, help, value) in [
            ("ready", "Whether three operators answer", u64::from(self.is_ready())),
            (
                "cluster_revision",
                "The revision of cluster.json",
                self.client.get_cluster().get_revision(),
            ),
            ("open_connections", "Client connections", self.connections.get_open_count() as u64),
            ("max_connections", "The limit on them", self.connections.get_max_count() as u64),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }

        let routes = Family::<(Label<u32>, Label<&'static str>), Gauge>::default();
        let [listed_counts, pending_counts, round_trip_times] =
            [(); 3].map(|()| Family::<Label<u32>, Gauge>::default());
        for link in self.links.list_links() {
            let (state, operator) = (link.state.lock(), [("operator", link.operator.get().into())]);
            let route = match state.path.get_route() {
                Route::Datagram(_) => "datagram",
                Route::Https => "https",
                Route::Down => "down",
            };
            for name in ["datagram", "https", "down"] {
                routes.get_or_create(&(operator, [("route", name)])).inc_by((name == route).into());
            }
            listed_counts.get_or_create(&operator).inc_by(state.path.is_listed().into());
            pending_counts.get_or_create(&operator).inc_by(state.pending.count_unanswered() as i64);
            let longest = round_trip_times.get_or_create(&operator);
            longest.set(longest.get().max(state.path.get_round_trip_time().as_micros() as i64));
        }
        registry.register("links", "Nodes by the route that reaches them", routes);
        registry.register("listed_links", "Nodes that list this relay's key", listed_counts);
        registry.register("pending_packets", "Packets that await a reply", pending_counts);
        let help = "The longest smoothed round trip to a node";
        registry.register("round_trip_microseconds", help, round_trip_times);
    }
}
