//! What all connections of a node share, and its reload.

use std::sync::Arc;

use splitpass_node::admission::Admission;
use splitpass_node::{Job, Node};
use splitpass_protocol::cluster::Cluster;
use splitpass_store::DiskStore;
use tokio::sync::{Notify, Semaphore, watch};

use crate::audit_log::AuditLog;
use crate::files::{Credentials, load_cluster};
use crate::metrics::Metrics;
use crate::relay_link::RelayLinks;
use crate::shutdown::Shutdown;
use crate::sockets::ConnectionLimit;
use crate::tls::TlsContext;
use crate::{NodeConfig, ServerError};

/// What all connections of a node share.
pub(crate) struct Server {
    pub(crate) config: NodeConfig,
    pub(crate) node: Arc<Node>,
    pub(crate) store: Arc<DiskStore>,
    pub(crate) tls: watch::Sender<Arc<TlsContext>>,
    pub(crate) client_connections: Arc<ConnectionLimit>,
    /// One permit for each byte of the large responses that are being sent.
    pub(crate) free_response_bytes: Semaphore,
    pub(crate) new_requests: Arc<ConnectionLimit>,
    pub(crate) admission: Admission<Job<Self>>,
    pub(crate) worker_wakeups: Vec<Notify>,
    pub(crate) relay_links: RelayLinks,
    pub(crate) shutdown: Shutdown,
    pub(crate) metrics: Metrics,
    pub(crate) audit_log: Arc<AuditLog>,
}

impl Server {
    pub(crate) fn is_ready(&self) -> bool {
        self.node.can_join_quorum()
            && !self.node.is_awaiting_shares()
            && !self.shutdown.is_draining()
    }

    /// Reopens the audit log, and reads `cluster.json`, the private keys and the certificates again.
    /// After an error the node keeps its keys and certificates.
    pub(crate) fn reload(&self) -> Result<(), ServerError> {
        self.audit_log.reopen();
        let result = self.replace_credentials();
        self.metrics.has_reload_failed.set(result.is_err().into());
        match &result {
            Ok(()) => tracing::info!(target: "audit", "reloaded keys and certificates"),
            Err(error) => tracing::error!(target: "audit", %error, "reload failed"),
        }
        result
    }

    fn replace_credentials(&self) -> Result<(), ServerError> {
        let credentials = Credentials::load(&self.config)?;
        // The node would report shares that it cannot decrypt, and never recover them.
        if credentials.keys.get_storage_key() != self.node.get_keys().get_storage_key() {
            return Err(ServerError::for_file(&self.config.files.operator_keys)(
                "the storage key has changed; after a replacement of the operator, restart the node \
                 with an empty data directory",
            ));
        }
        (self.node.reload_cluster(load_cluster(&self.config)?.get_document()))
            .map_err(ServerError::for_file(&self.config.files.cluster))?;
        let tls = credentials.verify(&self.config, &self.node.get_cluster())?;
        self.node.set_keys(credentials.keys);
        self.tls.send_replace(Arc::new(tls));
        Ok(())
    }

    /// Makes TLS trust the roots in the newest `cluster.json` that the node has accepted.
    pub(crate) fn refresh_tls_roots(&self) {
        self.tls.send_if_modified(|tls| {
            let cluster = self.node.get_cluster();
            let is_outdated = !Cluster::have_same_chains(&tls.cluster_digest, cluster.get_digest());
            if is_outdated {
                *tls = Arc::new(TlsContext::new(tls.identity.clone(), &cluster));
            }
            is_outdated
        });
    }
}
