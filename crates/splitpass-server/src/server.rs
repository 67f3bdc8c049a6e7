//! Start-up, signals and shutdown of a node.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_node::admission::{Admission, AdmissionParameters};
use splitpass_node::{Node, NodeParameters};
use splitpass_protocol::store::Store;
use splitpass_store::DiskStore;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, Semaphore, watch};

use crate::audit_log::AuditLog;
use crate::check::check_start;
use crate::cluster_watch::watch_cluster;
use crate::datagrams::{Receiver, SOCKETS_PER_RECEIVER, WORKERS_PER_RECEIVER};
use crate::environment::SystemEnvironment;
use crate::files::{Credentials, build_store_options, load_cluster};
use crate::https::{bind_client_listeners, serve_clients};
use crate::ingress::{MAX_NEW_REQUEST_COUNT, serve_queue};
use crate::load_samples::sample_load;
use crate::metrics::Metrics;
use crate::monitoring::serve_monitoring;
use crate::peer::serve_peers;
use crate::relay_link::RelayLinks;
use crate::runtimes::{Executors, Runtimes, count_default_workers};
use crate::shutdown::Shutdown;
use crate::sockets::{
    BACKLOG, ConnectionLimit, bind_datagram_sockets, bind_listener, register_listener,
    reserve_client_descriptors,
};
use crate::state::Server;
use crate::tls::TlsContext;
use crate::{NodeConfig, PeerClient, ServerError, memory};

/// How often the TLS roots are compared with the node's `cluster.json`, which peers update.
const CLUSTER_POLL_INTERVAL: Duration = Duration::from_millis(100);
const FINAL_AUDIT_TIMEOUT: Duration = Duration::from_secs(1);
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves until SIGTERM or SIGINT, and reloads keys and certificates on SIGHUP.
///
/// Blocks, and installs the process's `tracing` subscriber. Must not be called inside a runtime.
pub fn run(mut config: NodeConfig) -> Result<(), ServerError> {
    memory::check_address_space()?;
    memory::apply_memory_limit(&mut config, memory::read_memory_limit_bytes());
    let audit_log = AuditLog::open(&config.files.audit_log)?;
    let _log_guard = crate::logging::install_subscriber(&config.log, Some(Arc::clone(&audit_log)))?;
    let worker_count = config.worker_threads.map_or_else(count_default_workers, NonZeroUsize::get);
    let runtimes = Runtimes::start(worker_count).map_err(ServerError::Runtime)?;
    let result = runtimes.background.block_on(serve_until_signal(
        config,
        runtimes.get_executors(),
        Arc::clone(&audit_log),
    ));
    if let Err(error) = runtimes.background.block_on(audit_log.sync()) {
        let line_count = audit_log.get_unwritten_count();
        tracing::error!(%error, line_count, "the last audit lines are lost");
    }
    runtimes.stop();
    result
}

async fn serve_until_signal(
    config: NodeConfig,
    executors: Executors,
    audit_log: Arc<AuditLog>,
) -> Result<(), ServerError> {
    let listen_for = |kind| signal(kind).map_err(ServerError::Runtime);
    let mut terminate = listen_for(SignalKind::terminate())?;
    let mut interrupt = listen_for(SignalKind::interrupt())?;
    let mut hangup = listen_for(SignalKind::hangup())?;
    let (server, _receivers) = Server::start(config, executors, audit_log)?;
    loop {
        tokio::select! {
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
            _ = hangup.recv() => drop(server.reload()),
            () = tokio::time::sleep(CLUSTER_POLL_INTERVAL) => server.refresh_tls_roots(),
        }
    }
    tracing::info!("shutting down");
    server.shutdown.drain().await;
    // Otherwise the next start would repeat the last lines.
    server.audit_log.detach_store();
    let settlement = server.audit_log.settle_backlog(&server.node);
    tokio::time::timeout(FINAL_AUDIT_TIMEOUT, settlement).await.ok();
    let flush = server.store.wait_until_durable(server.store.get_written_position());
    if !matches!(tokio::time::timeout(FINAL_FLUSH_TIMEOUT, flush).await, Ok(Ok(()))) {
        tracing::warn!("cannot flush the log; no acknowledged write is affected");
    }
    tracing::info!(target: "audit", "node stopped");
    Ok(())
}

impl Server {
    /// Must be called inside the background runtime, which then runs the node's own tasks.
    fn start(
        config: NodeConfig,
        executors: Executors,
        audit_log: Arc<AuditLog>,
    ) -> Result<(Arc<Self>, Vec<Receiver>), ServerError> {
        let pinned_cluster = Arc::new(load_cluster(&config)?);
        let credentials = Credentials::load(&config)?;
        // First, so that a refused start leaves the data as the previous release needs it.
        check_start(&config, &credentials, &pinned_cluster)?;
        let max_connections = reserve_client_descriptors(config.limits.max_connections.get())
            .map_err(ServerError::Runtime)?;
        let store = Arc::new(DiskStore::open(&build_store_options(&config))?);

        // Until here connections are refused, which clients and peers handle faster than silence.
        let worker_count = executors.workers.len();
        let client_listeners = bind_client_listeners(config.listen.client, worker_count, BACKLOG)?;
        let datagram_sockets = (executors.workers.iter().step_by(WORKERS_PER_RECEIVER))
            .map(|worker| {
                Ok((worker, bind_datagram_sockets(config.listen.client, SOCKETS_PER_RECEIVER)?))
            })
            .collect::<Result<Vec<_>, ServerError>>()?;
        let peer_listener = bind_listener(config.listen.peer)?;
        let metrics_listener = config.listen.metrics.map(bind_listener).transpose()?;

        let tls = TlsContext::new(credentials.identity.clone(), &pinned_cluster);
        let tls = watch::Sender::new(Arc::new(tls));
        let table_scale = memory::compute_table_scale(&config.limits, worker_count);
        let peers = PeerClient::with_executors(tls.subscribe(), executors.clone(), table_scale);
        let environment = SystemEnvironment::new(
            worker_count,
            table_scale,
            peers.clone(),
            Arc::clone(&audit_log),
        );
        let node = Node::start(NodeParameters {
            operator: config.operator,
            id: config.node,
            cluster: pinned_cluster,
            keys: Arc::clone(&credentials.keys),
            store_origin: store.get_origin(),
            store: Arc::clone(&store) as _,
            environment: Arc::new(environment.map_err(ServerError::Runtime)?),
        })
        .map_err(ServerError::for_file(&config.files.data_directory))?;
        audit_log.attach_store(&node);
        node.tolerate_missing_shares(config.tolerated_missing_shares.unwrap_or(0));
        if config.account_keys {
            node.enable_account_keys();
        }
        store.acknowledge_origin()?;
        // The store may hold updates that the pinned file lacks, such as the certificate's root.
        tls.send_replace(Arc::new(credentials.verify(&config, &node.get_cluster())?));

        let server = Arc::new(Self {
            client_connections: ConnectionLimit::new(max_connections),
            free_response_bytes: Semaphore::new(memory::compute_response_budget(&config.limits)),
            new_requests: ConnectionLimit::new(table_scale.scale_capacity(MAX_NEW_REQUEST_COUNT)),
            admission: Admission::new(AdmissionParameters {
                node: (config.operator, config.node),
                enumeration_key: node.get_keys().get_enumeration_key(),
                local_key: UnwrapErr(SysRng).random(),
                rate_limit: &config.rate_limit,
                worker_count,
                overload_timeout: config.limits.get_target_queueing_delay(),
                batch_delay: config.limits.get_busy_poll_interval(),
            })
            .scale_queue(table_scale),
            worker_wakeups: (0..worker_count).map(|_| Notify::new()).collect(),
            shutdown: Shutdown::new(config.limits.get_shutdown_grace_period()),
            relay_links: RelayLinks::new(&config, node.get_cluster().get_id())?,
            metrics: Metrics::default(),
            audit_log,
            config,
            node,
            store,
            tls,
        });
        for (index, (worker, listener)) in
            executors.workers.iter().zip(client_listeners).enumerate()
        {
            let _context = worker.enter();
            worker.spawn(serve_clients(Arc::clone(&server), register_listener(listener)?));
            worker.spawn(serve_queue(Arc::clone(&server), index));
        }
        let receivers = (datagram_sockets.into_iter())
            .map(|(worker, sockets)| Receiver::start(Arc::clone(&server), sockets, worker.clone()))
            .collect::<Result<_, _>>()
            .map_err(ServerError::Runtime)?;
        let background = &executors.background;
        let peer_listener = TcpListener::from_std(peer_listener).map_err(ServerError::Runtime)?;
        background.spawn(serve_peers(
            Arc::clone(&server),
            executors.clone(),
            peers.clone(),
            peer_listener,
        ));
        background.spawn(Arc::clone(&server.audit_log).follow_backlog(Arc::clone(&server.node)));
        background.spawn(sample_load(Arc::clone(&server), Arc::clone(&executors.workers)));
        background.spawn(watch_cluster(Arc::clone(&server.node), peers, server.config.operator));
        if let Some(listener) = metrics_listener {
            let listener = TcpListener::from_std(listener).map_err(ServerError::Runtime)?;
            let timeout = server.config.limits.get_request_timeout();
            background.spawn(serve_monitoring(Arc::clone(&server), listener, timeout));
        }

        let NodeConfig { operator, node, listen, limits, storage, .. } = &server.config;
        let origin = server.store.get_origin();
        tracing::info!(target: "audit", version = env!("CARGO_PKG_VERSION"), ?origin, "node started");
        tracing::info!(
            %operator, node = node.0, client_address = %listen.client, peer_address = %listen.peer,
            worker_count, max_connections, memory_mib = limits.memory_mib,
            memory_budget_mib = storage.memory_budget_mib, "listening"
        );
        Ok((server, receivers))
    }
}
