//! TLS 1.3 configurations for clients and for other nodes.

mod certificates;
mod key_exchange;
mod key_schedule;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};
use splitpass_crypto::Digest;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::Cluster;

pub(crate) use self::key_exchange::PreparedExchange;
use crate::{FileConfig, NodeConfig, ServerError, read_private_file};

/// The certificates and private keys that a node presents.
#[derive(Clone)]
pub(crate) struct TlsIdentity {
    pub(crate) operator: OperatorIndex,
    node_key: Arc<CertifiedKey>,
    public_key: Option<Arc<CertifiedKey>>,
}

/// Everything that depends on a [`TlsIdentity`] and on one revision of `cluster.json`.
pub(crate) struct TlsContext {
    pub(crate) identity: TlsIdentity,
    pub(crate) cluster_digest: Digest,
    /// For clients that pin the roots in `cluster.json`.
    pub(crate) pinned_config: Arc<ServerConfig>,
    /// For all other clients.
    pub(crate) public_config: Arc<ServerConfig>,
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

impl TlsContext {
    pub(crate) fn new(identity: TlsIdentity, cluster: &Cluster) -> Self {
        let build_config = |key: &Arc<CertifiedKey>| {
            build_server_config(key, WebPkiClientVerifier::no_client_auth(), b"http/1.1".to_vec())
        };
        let operators =
            OperatorIndex::ALL.map(|operator| OperatorTls::new(&identity, cluster, operator));
        Self {
            cluster_digest: *cluster.get_digest(),
            pinned_config: build_config(&identity.node_key),
            public_config: build_config(identity.public_key.as_ref().unwrap_or(&identity.node_key)),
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
                &identity.node_key,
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
fn build_peer_protocol(caller: OperatorIndex, callee: OperatorIndex) -> Vec<u8> {
    format!("splitpass-peer/1/{caller}/{callee}").into_bytes()
}

fn build_server_config(
    key: &Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    protocol: Vec<u8>,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(build_resolver(key));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.alpn_protocols = vec![protocol];
    Arc::new(config)
}

fn build_resolver(key: &Arc<CertifiedKey>) -> Arc<SingleCertAndKey> {
    Arc::new(SingleCertAndKey::from(Arc::clone(key)))
}

fn build_provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::{cipher_suite, kx_group};
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            SupportedCipherSuite::Tls13(&key_schedule::AES_128_GCM_SHA256),
            cipher_suite::TLS13_AES_256_GCM_SHA384,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![
            kx_group::X25519MLKEM768,
            &key_exchange::BatchedX25519,
            kx_group::SECP256R1,
            kx_group::SECP384R1,
        ],
        ..aws_lc_rs::default_provider()
    })
}

fn strip_byte_order_mark(text: &str) -> &[u8] {
    text.trim_start_matches('\u{feff}').as_bytes()
}

fn load_certified_key(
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
