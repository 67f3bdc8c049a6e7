//! One node's address, TLS trust and idle connections.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName};
use splitpass_client_core::{Channel, ChannelError, PlatformFuture};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, NodeAddress, build_operator_tls_name};
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;

use crate::certificate::MemoizingVerifier;
use crate::coalescing::CoalescingStream;
use crate::connection::{Connection, connect_tcp};
use crate::{ConnectionMode, NativeOptions};

/// A connection is closed instead of pooled unless one in this many of its operator's permits is
/// free. Idle connections to one node would otherwise starve the operator's other nodes.
const FREE_PERMIT_RATIO: usize = 8;

pub(crate) struct Endpoint {
    /// The last update to the operator's entry in `cluster.json`.
    pub head: splitpass_crypto::Digest,
    address: Arc<str>,
    server_name: ServerName<'static>,
    connector: TlsConnector,
    options: NativeOptions,
    connection_limit: Arc<Semaphore>,
    shared_pool: Arc<Pool>,
}

#[derive(Clone)]
pub(crate) struct NativeChannel {
    endpoint: Arc<Endpoint>,
    pool: Arc<Pool>,
    operation_id: u32,
}

/// Idle connections, the most recently used last.
#[derive(Default)]
struct Pool(Mutex<Vec<Connection>>);

impl Endpoint {
    pub fn new(
        cluster: &Cluster,
        operator: OperatorIndex,
        node: &NodeAddress,
        options: NativeOptions,
        connection_limit: Arc<Semaphore>,
    ) -> Self {
        let entry = cluster.get_operator(operator);
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(entry.iter_tls_roots().map(CertificateDer::from));
        // OPAQUE's own group is not post-quantum, so a hybrid key exchange would only cost CPU.
        let provider = CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        };
        let (provider, roots) = (Arc::new(provider), Arc::new(roots));
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut config = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 cipher suite")
            .with_root_certificates(roots)
            .with_no_client_auth();
        // Without a valid root there is no verifier, and the default one rejects every chain.
        if let Ok(verifier) = verifier.build() {
            config.dangerous().set_certificate_verifier(Arc::new(MemoizingVerifier::new(verifier)));
        }
        config.resumption = rustls::client::Resumption::disabled();
        Self {
            head: *entry.get_head(),
            address: node.client_address.as_str().into(),
            server_name: (build_operator_tls_name(operator).try_into())
                .expect("an operator's TLS name is a DNS name"),
            connector: Arc::new(config).into(),
            options,
            connection_limit,
            shared_pool: Arc::default(),
        }
    }

    pub fn open_channel(self: Arc<Self>, operation_id: u32) -> NativeChannel {
        let pool = match self.options.connections {
            ConnectionMode::Fresh => Arc::default(),
            ConnectionMode::Reused => Arc::clone(&self.shared_pool),
        };
        NativeChannel { endpoint: self, pool, operation_id }
    }

    async fn connect(&self, operation_id: u32) -> std::io::Result<Connection> {
        let permit = Arc::clone(&self.connection_limit)
            .try_acquire_owned()
            .map_err(|_| std::io::Error::other("max_connections_per_operator is reached"))?;
        // The second protocol selects the pinned certificate, and is what overloaded nodes shed by.
        let protocols = vec![b"http/1.1".to_vec(), format!("splitpass/{operation_id:08x}").into()];
        let socket = CoalescingStream::new(connect_tcp(&self.address).await?);
        let connector = self.connector.with_alpn(protocols);
        Connection::start(connector.connect(self.server_name.clone(), socket).await?, permit).await
    }

    fn has_free_permits(&self) -> bool {
        let minimum = self.options.max_connections_per_operator / FREE_PERMIT_RATIO;
        self.connection_limit.available_permits() >= minimum
    }
}

impl NativeChannel {
    async fn take_connection(&self) -> Result<Connection, ChannelError> {
        while let Some(mut connection) = self.pool.pop_connection() {
            if connection.wait_until_ready().await {
                return Ok(connection);
            }
        }
        // The handshake's state is large, and a request on a pooled connection does not need it.
        Box::pin(self.endpoint.connect(self.operation_id)).await.map_err(|error| {
            match error.kind() {
                std::io::ErrorKind::ConnectionReset => ChannelError::Shed,
                _ => ChannelError::NotSent(format!("{}: {error}", self.endpoint.address)),
            }
        })
    }

    async fn post(self, request: Vec<u8>) -> Result<Vec<u8>, ChannelError> {
        let Self { endpoint, pool, .. } = &self;
        let mut connection = self.take_connection().await?;
        let reply = (connection.post(&endpoint.address, request).await)
            .map_err(|error| ChannelError::Interrupted(format!("{}: {error}", endpoint.address)))?;
        if endpoint.options.connections == ConnectionMode::Fresh || endpoint.has_free_permits() {
            pool.0.lock().push(connection);
        }
        Ok(reply)
    }
}

impl Channel for NativeChannel {
    fn send(&self, request: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, ChannelError>> {
        Box::pin(self.clone().post(request))
    }
}

impl Pool {
    fn pop_connection(&self) -> Option<Connection> {
        self.0.lock().pop()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.get_mut().drain(..).for_each(Connection::reset);
    }
}
