//! The relay as a process: start-up, reload and shutdown.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use splitpass_server::ServerError;
use splitpass_server::service::{
    ConnectionLimit, Executors, Runtimes, Shutdown, bind_client_listeners, bind_listener,
    install_diagnostic_log, reserve_client_descriptors, serve_monitoring,
};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

use crate::connection::load_tls_acceptor;
use crate::listener::{LISTEN_BACKLOG, serve_clients};
use crate::memory::MemoryLimits;
use crate::metrics::ServerMetrics;
use crate::state::Server;
use crate::warnings::ProxyWarning;
use crate::{Relay, RelayConfig, RelayOptions};

const MONITORING_TIMEOUT: Duration = Duration::from_secs(5);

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
    let server = Server::start(config, &executors)?;
    loop {
        tokio::select! {
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
            _ = hangup.recv() => server.reload_certificate(config),
        }
    }
    tracing::info!("shutting down");
    server.shutdown.drain().await;
    Ok(())
}

impl Server {
    /// Must be called inside the background runtime.
    fn start(config: &RelayConfig, executors: &Executors) -> Result<Arc<Self>, ServerError> {
        let tls = config.certificate.as_ref().map(load_tls_acceptor).transpose()?;
        let limits = MemoryLimits::read(config.memory_mib);
        let max_connections = config.max_connections.get().min(limits.connection_count);
        let max_connections =
            reserve_client_descriptors(max_connections).map_err(ServerError::Runtime)?;
        let worker_count = executors.workers.len();
        let listeners = bind_client_listeners(config.listen_address, worker_count, LISTEN_BACKLOG)?;
        let metrics_listener = config.metrics_address.map(bind_listener).transpose()?;
        let options = RelayOptions {
            cluster: config.cluster.clone(),
            relay_key: config.relay_key.clone(),
            operations_per_second: config.operations_per_second,
            worker_count,
        };
        let relay = Relay::start_with_limits(options, &limits)?;
        let server = Arc::new(Self {
            relay,
            tls: RwLock::new(tls),
            connections: ConnectionLimit::new(max_connections),
            eviction: Notify::new(),
            trusted_proxies: config.trusted_proxies.clone(),
            metrics: ServerMetrics::default(),
            proxy_warning: ProxyWarning::default(),
            shutdown: Shutdown::new(Duration::ZERO),
        });

        for (worker, listener) in std::iter::zip(executors.workers.iter(), listeners) {
            worker.spawn(serve_clients(Arc::clone(&server), listener));
        }
        if let Some(listener) = metrics_listener {
            let listener = TcpListener::from_std(listener).map_err(ServerError::Runtime)?;
            tokio::spawn(serve_monitoring(Arc::clone(&server), listener, MONITORING_TIMEOUT));
        }
        tracing::info!(
            address = %config.listen_address, has_tls = config.certificate.is_some(),
            public_key = config.relay_key.as_ref().map(|key| key.get_public_key().to_string()),
            worker_count, max_connections, "listening"
        );
        Ok(server)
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
}
