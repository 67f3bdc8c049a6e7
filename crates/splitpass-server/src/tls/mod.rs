//! TLS 1.3 configurations for clients and for other nodes.

mod certificates;
mod local;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use splitpass_crypto::Digest;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::Cluster;

use crate::{FileConfig, NodeConfig, ServerError, read_private_file};

/// The certificates and private keys that a node presents.
#[derive(Clone, Debug)]
pub(crate) struct TlsIdentity {
    pub(crate) operator: OperatorIndex,
    node_key: Arc<CertifiedKey>,
    public_key: Option<Arc<CertifiedKey>>,
}

/// Everything that depends on a [`TlsIdentity`] and on one revision of `cluster.json`.
pub(crate) struct TlsContext {
    pub(crate) identity: TlsIdentity,
    pub(crate) cluster_digest: Digest,
    /// For the client port.
    pub(crate) client_config: Arc<ServerConfig>,
    /// See [`Self::trust_local_node`].
    pub(crate) is_local: bool,
    /// `None` for an operator without a usable root, which must not affect the others.
    operators: Vec<Option<OperatorTls>>,
}

/// Mutual TLS with the nodes of one operator.
pub(crate) struct OperatorTls {
    pub(crate) inbound_config: Arc<ServerConfig>,
    pub(crate) outbound_config: Arc<ClientConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl TlsIdentity {
    pub(crate) fn load(config: &NodeConfig) -> Result<Self, ServerError> {
        let public_key = (config.public_certificate.as_ref())
            .map(|public| load_certified_key(&public.certificate, &public.certificate_key));
        let FileConfig { certificate, certificate_key, .. } = &config.files;
        let identity = Self::load_pair(config.operator, certificate, certificate_key)?;
        Ok(Self { public_key: public_key.transpose()?, ..identity })
    }

    pub(crate) fn load_pair(
        operator: OperatorIndex,
        certificate_path: &Path,
        key_path: &Path,
    ) -> Result<Self, ServerError> {
        let node_key = load_certified_key(certificate_path, key_path)?;
        Ok(Self { operator, node_key, public_key: None })
    }
}

/// Selects the client port's certificate.
impl ResolvesServerCert for TlsIdentity {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        // A native client of format version 1 pins the node's certificate, and must read its refusal.
        let is_version_1 =
            hello.alpn().into_iter().flatten().any(|it| it.starts_with(b"splitpass/"));
        let public_key = self.public_key.as_ref().filter(|_| !is_version_1);
        Some(Arc::clone(public_key.unwrap_or(&self.node_key)))
    }
}

impl TlsContext {
    pub(crate) fn new(identity: TlsIdentity, cluster: &Cluster) -> Self {
        let client_config = build_server_config(
            Arc::new(identity.clone()),
            WebPkiClientVerifier::no_client_auth(),
            b"http/1.1".to_vec(),
        );
        let operators =
            OperatorIndex::ALL.map(|operator| OperatorTls::new(&identity, cluster, operator));
        Self {
            cluster_digest: *cluster.get_digest(),
            client_config,
            is_local: false,
            operators: operators.into(),
            identity,
        }
    }

    pub(crate) fn get_operator(&self, operator: OperatorIndex) -> Result<&OperatorTls, String> {
        (self.operators[operator.to_offset()].as_ref())
            .ok_or_else(|| format!("operator {operator} has no valid TLS root in cluster.json"))
    }

    /// Checks that `chain` is valid under a current root of `operator`, `delay` from now.
    pub(crate) fn verify_chain(
        &self,
        operator: OperatorIndex,
        chain: &[CertificateDer<'_>],
        delay: Duration,
    ) -> Result<(), String> {
        let (leaf, intermediates) = chain.split_first().ok_or("the certificate chain is empty")?;
        let verifier = &self.get_operator(operator)?.verifier;
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + delay;
        match verifier.verify_client_cert(leaf, intermediates, UnixTime::since_unix_epoch(time)) {
            Ok(_) => Ok(()),
            Err(error) => Err(format!(
                "not valid under the TLS roots of operator {operator} in cluster.json: {error}"
            )),
        }
    }

    /// Checks that other nodes will accept this node's certificate, `delay` from now.
    pub(crate) fn verify_own_chain(&self, delay: Duration) -> Result<(), String> {
        self.verify_chain(self.identity.operator, &self.identity.node_key.cert, delay)
    }
}

impl OperatorTls {
    fn new(identity: &TlsIdentity, cluster: &Cluster, operator: OperatorIndex) -> Option<Self> {
        let mut roots = RootCertStore::empty();
        let certificates = cluster.get_operator(operator).iter_tls_roots();
        roots.add_parsable_certificates(certificates.map(CertificateDer::from));
        let roots = Arc::new(roots);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), build_provider())
                .clear_root_hint_subjects()
                .build()
                .ok()?;

        let mut outbound_config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_root_certificates(roots)
            .with_client_cert_resolver(build_resolver(&identity.node_key));
        outbound_config.resumption = rustls::client::Resumption::disabled();
        outbound_config.alpn_protocols = vec![build_peer_protocol(identity.operator, operator)];

        let inbound_protocol = build_peer_protocol(operator, identity.operator);
        Some(Self {
            inbound_config: build_server_config(
                build_resolver(&identity.node_key),
                Arc::clone(&verifier),
                inbound_protocol,
            ),
            outbound_config: Arc::new(outbound_config),
            verifier,
        })
    }
}

/// Binds both operators into the handshake. One operator can list another's root as its own, so a
/// certificate alone does not say on whose behalf a node speaks.
///
/// The number is the version of the peers' messages, so that nodes which would misread each other
/// fail the handshake.
fn build_peer_protocol(caller: OperatorIndex, callee: OperatorIndex) -> Vec<u8> {
    format!("splitpass-peer/2/{caller}/{callee}").into_bytes()
}

fn build_server_config(
    resolver: Arc<dyn ResolvesServerCert>,
    verifier: Arc<dyn ClientCertVerifier>,
    protocol: Vec<u8>,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(resolver);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.alpn_protocols = vec![protocol];
    Arc::new(config)
}

fn build_resolver(key: &Arc<CertifiedKey>) -> Arc<SingleCertAndKey> {
    Arc::new(SingleCertAndKey::from(Arc::clone(key)))
}

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn strip_byte_order_mark(text: &str) -> &[u8] {
    text.trim_start_matches('\u{feff}').as_bytes()
}

/// Reads a certificate chain and its private key, both in PEM.
pub fn load_certified_key(
    certificate_path: &Path,
    key_path: &Path,
) -> Result<Arc<CertifiedKey>, ServerError> {
    let text = std::fs::read_to_string(certificate_path)
        .map_err(ServerError::for_file(certificate_path))?;
    let chain = CertificateDer::pem_slice_iter(strip_byte_order_mark(&text))
        .collect::<Result<Vec<_>, _>>()
        .map_err(ServerError::for_file(certificate_path))?;
    // The parser's error may quote the file, which is secret.
    let key = PrivateKeyDer::from_pem_slice(strip_byte_order_mark(&read_private_file(key_path)?))
        .map_err(|_| "the file holds no private key in PEM format")
        .map_err(ServerError::for_file(key_path))?;
    CertifiedKey::from_der(chain, key, &build_provider()).map(Arc::new).map_err(|error| {
        let certificate_path = certificate_path.display();
        ServerError::for_file(key_path)(format!("not a key for {certificate_path}: {error}"))
    })
}
